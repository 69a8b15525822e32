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
}

impl DiskUsage {
    /// Returns the size of `shard` on this disk.
    pub(super) fn get_shard_bytes(&self, shard: ShardId) -> u64 {
        self.shard_bytes.get(&shard).copied().unwrap_or(0)
    }

    /// Returns the free space that this disk needs to complete its copy of `shard`, whose size is `size_bytes`.
    pub(super) fn compute_required_bytes(&self, shard: ShardId, size_bytes: u64) -> u64 {
        (size_bytes + size_bytes / GROWTH_DIVISOR).saturating_sub(self.get_shard_bytes(shard))
    }
}
