//! The disk space that a node has left, and that its shards take.

use std::collections::BTreeMap;

use cbb_format::ShardId;
use serde::{Deserialize, Serialize};

/// A copy needs this fraction of its size in addition. So a node that was full does not take all of its shards back.
const GROWTH_DIVISOR: u64 = 16;

/// What a node reports to the leader about its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    /// The free space above the store's reserve.
    pub free_bytes: u64,
    /// An upper estimate of the size of each shard on this disk.
    pub shard_bytes: BTreeMap<ShardId, u64>,
    /// The stored size of each completely copied shard. It is empty unless the leader has requested a measurement.
    pub measured_bytes: BTreeMap<ShardId, u64>,
}

impl DiskUsage {
    /// Returns the size of `shard` on this disk.
    fn get_shard_bytes(&self, shard: ShardId) -> u64 {
        self.shard_bytes.get(&shard).copied().unwrap_or(0)
    }

    /// Returns the free space that this disk needs to complete its copy of `shard` from the disks of `sources`.
    ///
    /// Only the estimates tell how much of the shard this disk has. For example, with estimates of 100 bytes here and 300
    /// bytes on a source that has measured 120 bytes, two thirds of those 120 bytes and of their growth are missing.
    pub(super) fn compute_required_bytes(&self, shard: ShardId, sources: &[&DiskUsage]) -> u64 {
        let estimated_bytes = sources.iter().map(|usage| usage.get_shard_bytes(shard)).max().unwrap_or(0);
        let measured_bytes = sources.iter().filter_map(|usage| usage.measured_bytes.get(&shard).copied()).max();
        let missing_bytes =
            (estimated_bytes + estimated_bytes / GROWTH_DIVISOR).saturating_sub(self.get_shard_bytes(shard));
        let scale = measured_bytes.map_or(1.0, |byte_count| byte_count as f64 / estimated_bytes.max(1) as f64);
        (missing_bytes as f64 * scale) as u64
    }
}
