//! Fetches bundles and answers from a cluster.
//!
//! One node plans a request. The client then reads the larger sections from all replicas at once, and
//! writes or evaluates them as they arrive.

mod export;
mod parts;
mod plan;
mod query;

pub use export::{fetch_bundle, start_export};
pub use query::{QueryReply, fetch_answer, start_query};

fn create_error(endpoint: &str, cause: impl ToString) -> cbb_api::ApiError {
    cbb_api::ApiError::InvalidResponse { endpoint: endpoint.into(), cause: cause.to_string() }
}
