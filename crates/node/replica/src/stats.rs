//! Counters for monitoring.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The upper bounds of [`LaneStats::latency_buckets`]. The last bucket is unbounded.
pub const ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS: [u64; 10] = [2, 5, 10, 25, 50, 100, 250, 500, 1000, 5000];

/// What this node acknowledged as coordinator on one lane.
#[derive(Debug, Default)]
pub struct LaneStats {
    pub entries: AtomicU64,
    pub bytes: AtomicU64,
    /// Segments by the time from arrival to acknowledgement. The counts are not cumulative.
    pub latency_buckets: [AtomicU64; ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS.len() + 1],
    pub latency_sum_us: AtomicU64,
}

impl LaneStats {
    pub(crate) fn count_segment(&self, entry_count: u64, length: usize, latency: Duration) {
        add(&self.entries, entry_count);
        add(&self.bytes, length as u64);
        let latency_us = latency.as_micros() as u64;
        let bucket = ACKNOWLEDGEMENT_LATENCY_BOUNDS_MS.partition_point(|bound| bound * 1000 < latency_us);
        add(&self.latency_buckets[bucket], 1);
        add(&self.latency_sum_us, latency_us);
    }
}

/// Totals since the node started.
#[derive(Debug, Default)]
pub struct Stats {
    pub live: LaneStats,
    pub backlog: LaneStats,
    pub invalid_segments: AtomicU64,
    /// Segments refused because of overload, a missing quorum or a bad disk.
    pub unavailable_segments: AtomicU64,
    /// Segments refused because of an unregistered key or a quota.
    pub deferred_segments: AtomicU64,
    pub unknown_key_connections: AtomicU64,
    /// The bytes that anti-entropy and recovery fetched from peers.
    pub repaired_bytes: AtomicU64,
}

pub(crate) fn add(counter: &AtomicU64, amount: u64) {
    counter.fetch_add(amount, Ordering::Relaxed);
}
