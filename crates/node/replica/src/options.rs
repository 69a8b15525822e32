//! Settings of the data plane.

use std::path::PathBuf;
use std::time::Duration;

/// Settings of a [`Replica`](crate::Replica).
#[derive(Debug, Clone)]
pub struct ReplicaOptions {
    /// Where refused segments are kept, without their payloads.
    pub quarantine_directory: PathBuf,
    /// Since when the node has used its disk, as in [`cbb_control_state::DiskOwner`].
    pub disk_since: i64,
    /// The greatest error of a node's wall clock while it is synchronized.
    pub clock_error_bound: Duration,
    /// The longest time for which a non-urgent live segment waits for other segments to share its batch.
    pub live_batch_interval: Duration,
    /// The longest wait of a batch that is still small after `live_batch_interval`, as on a lightly loaded node.
    pub small_batch_interval: Duration,
    /// The most live bytes that may be in progress before segments wait in a queue.
    pub live_budget_bytes: usize,
    /// The other classes yield while a live segment is later than the fastest recent one by this much.
    pub tolerated_delay: Duration,
    /// The most bytes of backlog and repair that may be in progress. Further backlog stays unread in its sockets.
    pub backlog_budget_bytes: usize,
    /// The time between two comparisons of a shard with its other replicas.
    pub anti_entropy_interval: Duration,
    /// How long a connected robot may declare backlog without sending any of it, while its live
    /// segments are saved, before that backlog is reported as a gap.
    pub unserved_backlog_timeout: Duration,
}

impl ReplicaOptions {
    /// Returns the default settings.
    pub fn new(quarantine_directory: PathBuf) -> Self {
        Self {
            quarantine_directory,
            disk_since: 0,
            clock_error_bound: Duration::from_millis(10),
            live_batch_interval: Duration::from_millis(12),
            small_batch_interval: Duration::from_millis(36),
            live_budget_bytes: 32 << 20,
            tolerated_delay: Duration::from_millis(50),
            backlog_budget_bytes: 64 << 20,
            anti_entropy_interval: Duration::from_secs(2),
            unserved_backlog_timeout: Duration::from_secs(600),
        }
    }
}
