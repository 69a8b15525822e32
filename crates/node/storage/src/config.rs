//! The store's settings.

use std::path::PathBuf;
use std::time::Duration;

/// The settings of a [`Store`](crate::Store). The defaults use about 1 GiB of memory at full load.
#[derive(Debug, Clone)]
pub struct StoreConfig {
    /// Holds the store's files and nothing else. It is created if it is missing.
    pub directory: PathBuf,
    /// The size at which live records are flushed from memory. Two such memtables can exist at once.
    pub memtable_bytes: u64,
    /// The size at which a bulk file is indexed. A restart rereads the unindexed ones.
    pub bulk_file_bytes: u64,
    /// The age at which a log is flushed or indexed, whatever its size.
    pub max_log_age: Duration,
    /// The shortest time between two syncs of a bulk file, unless a record is urgent or a frame is full.
    pub commit_interval: Duration,
    /// Live inserts are refused while this many live bytes are not yet durable.
    pub max_pending_live_bytes: u64,
    /// Bulk inserts are refused while this many bulk bytes are not yet durable.
    pub max_pending_bulk_bytes: u64,
    /// Memory for the metadata of recently written blocks.
    pub metadata_cache_bytes: usize,
    /// Memory for decoded index pages.
    pub index_cache_bytes: usize,
    /// Memory for decoded blocks of the cold tier.
    pub cold_cache_bytes: usize,
    /// Inserts are refused below this much free space, which flushes and the control plane need.
    pub reserved_disk_bytes: u64,
    /// The average read rate of the background scrubber. Zero disables it.
    pub scrub_bytes_per_second: u64,
    /// Whether data files bypass the page cache. Turn it off only for a file system without
    /// `O_DIRECT`: buffered writes cost a node about 12% more CPU (`journal/decisions/direct-writes.md`).
    pub use_direct_io: bool,
}

impl StoreConfig {
    /// Returns the default settings for a store in `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            memtable_bytes: 192 << 20,
            bulk_file_bytes: 256 << 20,
            max_log_age: Duration::from_secs(30),
            commit_interval: Duration::from_millis(30),
            max_pending_live_bytes: 96 << 20,
            max_pending_bulk_bytes: 256 << 20,
            metadata_cache_bytes: 160 << 20,
            index_cache_bytes: 96 << 20,
            cold_cache_bytes: 128 << 20,
            reserved_disk_bytes: 512 << 20,
            scrub_bytes_per_second: 16 << 20,
            use_direct_io: true,
        }
    }
}
