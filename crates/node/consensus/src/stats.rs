//! The counters of the control plane.

use std::sync::atomic::AtomicU64;

/// Counters since the node's start.
#[derive(Debug, Default)]
pub struct Stats {
    /// Commands of this node that were committed, whether accepted or refused.
    pub commands_committed: AtomicU64,
    /// Commands of this node for which no majority answered.
    pub commands_timed_out: AtomicU64,
    /// New findings that entered the outbox.
    pub findings_reported: AtomicU64,
    /// Reports that were dropped because their robot and kind were over the quota.
    pub findings_suppressed: AtomicU64,
    /// Snapshots downloaded from other nodes.
    pub snapshots_received: AtomicU64,
}
