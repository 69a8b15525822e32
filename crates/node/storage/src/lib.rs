//! A node's [`Store`]: a grow-only set of verified segments, keyed by stream.
//!
//! Small live records are committed to a write-ahead log, collected in memory and flushed to a data
//! file of per-stream blocks. Backlog records are committed straight to a data file. Each data file
//! then gains an index, and indexes are merged into one search tree per stream. `docs/storage.md`
//! describes the files.
//!
//! Each layer uses only those before it: `Disk` (files, caches, blocking jobs), `Tables` (streams, write queues,
//! catalog), the log writers and repair, `Reader` (searches and reads), inserts and maintenance, and [`Store`].

mod ancestry;
mod anchors;
mod block;
mod block_read;
mod branch_hashes;
mod branching;
mod buffer_pool;
mod cache;
mod catalog;
mod clock_order;
mod closing;
pub mod cold;
mod config;
mod damage_reports;
mod digests;
mod directory;
mod disk;
mod error;
mod extents;
mod flush;
mod fork;
mod frame;
mod garbage;
mod hot_copies;
mod index;
mod insert;
mod locate;
mod log_writer;
mod losses;
mod object_name;
mod range_clocks;
mod ranges;
mod read;
mod reader;
mod recovery;
mod repair;
mod repair_jobs;
mod reread;
mod robot_sizes;
mod scattered;
mod scrub;
mod seals;
mod search;
mod sparse_read;
mod stats;
mod store;
mod stream_index;
mod streams;
mod table;
mod tables;
#[cfg(feature = "testing")]
pub mod testing;
mod write_queue;

pub use ancestry::ExpiredHead;
pub use cache::WeightedCache;
pub use config::StoreConfig;
pub use digests::DigestMatch;
pub use error::{DamageKind, DamageReport, StoreError};
pub use fork::Fork;
pub use insert::InsertOutcome;
pub use locate::ProvenRange;
pub use read::RecordPage;
pub use scrub::ScrubProgress;
pub use stats::{DiskHealth, StoreStats};
pub use store::Store;
pub use stream_index::{BlockSummary, SearchInterrupt, StreamIndex};
pub use streams::StreamStatus;
pub use write_queue::Priority;
