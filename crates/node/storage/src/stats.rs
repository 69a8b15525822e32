//! Counters and gauges.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

/// Whether the disk accepts inserts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskHealth {
    #[default]
    Healthy,
    /// Inserts are refused until space is free.
    Full,
    /// A write or sync has failed. Inserts are refused until the store is opened again.
    Failed,
}

/// A snapshot of the store's gauges, and of its counters since it was opened.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStats {
    pub health: DiskHealth,
    /// Bytes in data files, indexes, unflushed logs and the extents on this node's own disk.
    pub stored_bytes: u64,
    /// Bytes of this node's extents in a shared archive.
    pub archived_bytes: u64,
    /// The part of `stored_bytes` in indexes.
    pub index_bytes: u64,
    /// The memory of the cached metadata and index pages.
    pub cached_bytes: u64,
    /// Free space on the disk, at most a second old.
    pub available_bytes: u64,
    pub file_count: u64,
    /// Bytes that were accepted and are not yet durable.
    pub pending_bytes: u64,
    pub inserted_records: u64,
    pub inserted_bytes: u64,
    pub duplicate_records: u64,
    /// Syncs of logs and bulk files.
    pub commit_count: u64,
    /// Write-ahead logs that became data files, because the disk was too slow to rewrite them.
    pub kept_log_count: u64,
    pub written_bytes: u64,
    pub read_bytes: u64,
    pub scrubbed_bytes: u64,
    pub damage_count: u64,
}

/// The sources of the [`StoreStats`] with the same names.
#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub available_bytes: Counter,
    pub inserted_records: Counter,
    pub inserted_bytes: Counter,
    pub duplicate_records: Counter,
    pub commit_count: Counter,
    pub kept_log_count: Counter,
    pub scrubbed_bytes: Counter,
    pub damage_count: Counter,
}

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    /// Returns the new value.
    pub fn add(&self, amount: u64) -> u64 {
        self.0.fetch_add(amount, Ordering::Relaxed) + amount
    }

    pub fn subtract(&self, amount: u64) {
        self.0.fetch_sub(amount, Ordering::Relaxed);
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}
