//! What passes have done.

use serde::{Deserialize, Serialize};

use crate::ExpiryCounts;

/// What a pass has committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassReport {
    pub written_objects: u64,
    pub written_bytes: u64,
    pub written_entries: u64,
    pub deleted_objects: u64,
    pub expiry: ExpiryCounts,
}

impl std::ops::AddAssign for PassReport {
    fn add_assign(&mut self, other: Self) {
        self.written_objects += other.written_objects;
        self.written_bytes += other.written_bytes;
        self.written_entries += other.written_entries;
        self.deleted_objects += other.deleted_objects;
        self.expiry += other.expiry;
    }
}

/// Counters since the node started.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ArchiveStats {
    pub totals: PassReport,
    pub read_requests: u64,
    pub read_bytes: u64,
    /// Scheduled passes and imports that failed.
    pub failure_count: u64,
    /// The error of the latest scheduled work, unless it succeeded.
    pub last_error: Option<String>,
    /// Why the node could not use the cluster's archive at the latest check.
    pub access_error: Option<String>,
}
