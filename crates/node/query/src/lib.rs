//! Answers investigations from the replicas.
//!
//! The node that receives a query does an *index lookup* on a quorum of each shard's replicas,
//! reads the data from one of them, saves what only one holds, and evaluates the result with
//! `cbb-evidence`, as the offline verifier does.

mod alignment;
mod ancestor_loader;
mod ancestors;
mod bundle_body;
mod client_query;
mod context;
mod count;
mod count_service;
mod early_proofs;
mod engine;
mod error;
mod event_list;
mod expiry;
mod explain;
mod export;
mod fetch;
mod file_export;
mod filter;
mod gather;
mod hedge;
mod holders;
mod index_lookup;
mod loader;
mod messages;
mod parts;
mod path_search;
mod plan;
mod pose_search;
mod presence;
mod reconcile;
mod render;
mod response;
mod revocation;
mod scan;
mod seal_proofs;
mod search;
mod service;
mod session;
mod site_scan;
mod streaming;
mod targets;
#[cfg(test)]
mod testing;
mod tickets;
mod timing;
mod type_filter;
mod views;
mod window_search;

pub use ancestors::{AncestorOptions, Horizon};
pub use count::CountField;
pub use engine::{QueryEngine, QueryOptions, QueryStats, ScopedEngine};
pub use error::QueryError;
pub use event_list::EventList;
pub use explain::{EventReference, Question, Subject};
pub use export::{BundleSources, Prefetch};
pub use file_export::encode_file;
pub use filter::EventFilter;
pub use parts::PartIssuer;
pub use render::{JsonLayout, QueryResult, encode_event_list, encode_json};
pub use response::Body;
pub use search::{Search, SearchOutput};
