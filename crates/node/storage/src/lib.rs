//! A node's [`Store`]: a grow-only set of verified segments, keyed by stream.
//!
//! Small live records are committed to a write-ahead log, collected in memory and flushed to a data
//! file of per-stream blocks. Backlog records are committed straight to a data file. Each data file
//! then gains an index, and indexes are merged into one search tree per stream. `docs/storage.md`
//! describes the files.

mod anchors;
mod block;
mod branching;
mod buffer_pool;
mod bulk_throttle;
mod cache;
mod catalog;
pub mod cold;
mod config;
mod digests;
mod directory;
mod error;
mod flush;
mod frame;
mod garbage;
mod index;
mod insert;
mod locate;
mod log_writer;
mod memtable;
mod ranges;
mod read;
mod recovery;
mod repair;
mod scattered;
mod scrub;
mod seals;
mod shared;
mod sparse_read;
mod stats;
mod store;
mod stream_index;
mod streams;
#[cfg(feature = "testing")]
pub mod testing;

pub use branching::Fork;
pub use cache::WeightedCache;
pub use config::StoreConfig;
pub use digests::DigestMatch;
pub use error::{DamageKind, DamageReport, StoreError};
pub use insert::{InsertOutcome, Priority};
pub use locate::ProvenRange;
pub use read::RecordPage;
pub use scrub::ScrubProgress;
pub use stats::{DiskHealth, StoreStats};
pub use store::Store;
pub use stream_index::{BlockSummary, SearchInterrupt, StreamIndex};
pub use streams::StreamStatus;
