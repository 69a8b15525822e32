//! Answers investigations from the replicas.
//!
//! The node that receives a query does an *index lookup* on a quorum of each shard's replicas,
//! reads the data from one of them, saves what only one holds, and evaluates the result with
//! `cbb-evidence`, as the offline verifier does.
//!
//! Each group of modules imports only the groups above it in this list:
//!
//! | Group | Job |
//! |---|---|
//! | `response` | Holds an answer until its response ends, and encodes it |
//! | `matching` | Conditions on single events, and the tallies of their matches |
//! | `rpc` | Calls to a quorum of a shard's replicas, or to one of them |
//! | `lookup` | Searches of one stream's index, on a replica |
//! | `replica` | Answers the reads of other nodes from the local store |
//! | `reading` | Plans and fetches the records of each robot, on the coordinator |
//! | `evaluation` | One attempt at a query: loads what the evaluators request |
//! | `engine` | Admits queries, and retries their attempts |
//! | `operations`, `export`, `scan`, `explain`, `event_stream` | One kind of request each |
//! | `handlers` | Starts the engine, and registers every call between nodes |

mod engine;
mod error;
mod evaluation;
mod event_stream;
mod explain;
mod export;
mod handlers;
mod lookup;
mod matching;
mod operations;
mod options;
mod reading;
mod replica;
mod response;
mod rpc;
mod scan;
#[cfg(test)]
mod testing;

pub use cbb_convert::PayloadFormat;
pub use engine::{QueryEngine, ScopedEngine};
pub use error::{QueryError, SizeExcess};
pub use event_stream::{StreamBatch, StreamCursor, StreamEvent, StreamFilter, StreamSlot};
pub use explain::ancestors::{AncestorOptions, Horizon};
pub use explain::question::{EventReference, Question, Subject};
pub use export::evidence::{BundleSources, Prefetch};
pub use export::parts::PartIssuer;
pub use lookup::revoked_keys::RECEIPT_MARGIN_NS;
pub use matching::count::CountField;
pub use matching::field_statistics::FieldStatistics;
pub use matching::filter::{EventFilter, parse_selected_paths};
pub use matching::search::{Search, SearchOutput};
pub use operations::capture::PayloadRanges;
pub use options::{QueryOptions, QueryStats};
pub use response::body::Body;
pub use response::event_list::EventList;
pub use response::file_export::encode_file;
pub use response::render::{JsonLayout, QueryResult, encode_event_list, encode_json};
pub use scan::{RobotScan, ScanSlot};
