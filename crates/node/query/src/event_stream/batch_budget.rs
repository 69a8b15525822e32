//! Bounds a batch in which many shards have a segment that exceeds their share.

use std::sync::atomic::{AtomicU64, Ordering};

/// The size of a batch's events, which its shards share equally.
const BATCH_BYTES: u64 = 4 << 20;
/// Once the shards of a batch exceed their shares by this much together, further ones wait for the next batch.
const MAX_EXCESS_BYTES: u64 = 8 << 20;

/// The bytes that the shards of one batch may still add.
pub(super) struct BatchBudget {
    /// One shard's share of the batch. A scan exceeds it by a factor of about two, and by one segment.
    pub(super) share_bytes: u64,
    excess_bytes: AtomicU64,
}

impl BatchBudget {
    pub(super) fn new(shard_count: usize) -> Self {
        Self { share_bytes: BATCH_BYTES / shard_count.max(1) as u64, excess_bytes: AtomicU64::new(0) }
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.excess_bytes.load(Ordering::Relaxed) >= MAX_EXCESS_BYTES
    }

    /// Returns whether the batch takes a part of `byte_count` bytes. The first part fits, whatever its size.
    pub(super) fn try_reserve(&self, byte_count: u64) -> bool {
        let excess_bytes = byte_count.saturating_sub(2 * self.share_bytes);
        excess_bytes == 0 || self.excess_bytes.fetch_add(excess_bytes, Ordering::Relaxed) < MAX_EXCESS_BYTES
    }
}
