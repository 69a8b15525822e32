//! Fetches bundles and answers from a cluster.
//!
//! One node plans a request. The client then reads the larger sections from all replicas at once, and
//! writes or evaluates them as they arrive.

mod export;
mod output_file;
mod parts;
mod plan;
mod query;
mod warnings;
mod watermark;

pub use export::{fetch_bundle, start_export};
pub use output_file::{OutputFile, ProtectedFile};
pub use plan::build_plan_request;
pub use query::{QueryReply, fetch_answer, start_query, start_query_after_watermark};
pub use warnings::check_unknown_type;
pub use watermark::{WATERMARK_TIMEOUT, repeat_until_watermark};

fn create_error(endpoint: &str, cause: impl ToString) -> cbb_api::ApiError {
    cbb_api::ApiError::InvalidResponse { endpoint: endpoint.into(), cause: cause.to_string() }
}
