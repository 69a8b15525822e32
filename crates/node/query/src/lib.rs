//! Answers investigations from the replicas.
//!
//! The node that receives a query does an *index lookup* on a quorum of each shard's replicas,
//! reads the data from one of them, saves what only one holds, and evaluates the result with
//! `cbb-evidence`, as the offline verifier does.
//!
//! Modules point one way. From the bottom: `messages` has the calls between nodes, and `service` with the modules
//! that extend it answers them from the store. `cluster`, `shard_client`, `fetch` and `planner` each add one step
//! of reading from other nodes. A `session` holds one of each for an attempt, and a `loader` its evidence.
//! `gather`, `explain` and `cluster_search` answer questions, `admission` admits them, and `engine` retries them.

mod admission;
mod alignment;
mod ancestor_loader;
mod ancestors;
mod branch_copies;
mod bundle_body;
mod client_query;
mod cluster;
mod cluster_search;
mod context;
mod context_budget;
mod count;
mod count_service;
mod early_proofs;
mod engine;
mod entry_hashes;
mod error;
mod event_list;
mod event_stream;
mod expired_copies;
mod expired_holes;
mod expiry;
mod explain;
mod export;
mod fetch;
mod field_condition;
mod field_tally;
mod file_export;
mod filter;
mod gather;
mod handlers;
mod hedge;
mod holders;
mod index_lookup;
mod irregularities;
mod late_records;
mod later_chains;
mod loader;
mod lost_ranges;
mod messages;
mod options;
mod parts;
mod path_search;
mod plan;
mod planner;
mod pose_search;
mod presence;
mod presence_proof;
mod proof_source;
mod reconcile;
mod render;
mod response;
mod retained_search;
mod revocation;
mod revocation_heads;
mod scan;
mod scan_expiry;
mod scope_filter;
mod seal_proofs;
mod search;
mod search_coverage;
mod search_prefix;
mod section_service;
mod service;
mod session;
mod shard_client;
mod site_scan;
mod site_slots;
mod slots;
mod statements;
mod stream_service;
mod streaming;
mod streams;
mod targets;
#[cfg(test)]
mod testing;
mod tickets;
mod timing;
mod type_filter;
mod views;
mod window_search;
mod zone_search;

pub use ancestors::{AncestorOptions, Horizon};
pub use count::CountField;
pub use engine::{QueryEngine, ScopedEngine};
pub use error::{QueryError, SizeExcess};
pub use event_list::EventList;
pub use event_stream::{StreamBatch, StreamCursor, StreamEvent, StreamFilter};
pub use explain::{EventReference, Question, Subject};
pub use export::{BundleSources, Prefetch};
pub use field_tally::FieldTally;
pub use file_export::encode_file;
pub use filter::EventFilter;
pub use options::{QueryOptions, QueryStats};
pub use parts::PartIssuer;
pub use render::{JsonLayout, QueryResult, encode_event_list, encode_json};
pub use response::Body;
pub use revocation::RECEIPT_MARGIN_NS;
pub use search::{Search, SearchOutput};
