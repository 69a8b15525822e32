//! The policy that assigns robots to shards and shards to nodes.
//!
//! Enrolment places new shards inside [`ControlState::apply`]. Everything that moves data is decided
//! by [`plan_replica_groups`] and [`plan_changes`], which the leader calls periodically and whose commands it proposes.

mod assignment;
mod disk_usage;
mod groups;
mod planner;
mod voters;

pub use crate::placement_settings::PlacementSettings;
pub use crate::replica_groups::{GroupCommand, ReplicaGroups};
pub use disk_usage::DiskUsage;
pub use groups::plan_replica_groups;
pub use planner::{ClusterHealth, list_oversized_shards, plan_changes};
pub use voters::choose_voters;

use crate::{ControlState, REPLICA_COUNT};

/// How many shards a node should hold, so that whole shards can balance the load.
const TARGET_SHARDS_PER_NODE: u64 = 8;

impl ControlState {
    /// Returns the load up to which enrolment fills a shard. Small shards balance better and spread
    /// a storm wider; large ones cost fewer log leaves and query requests.
    pub fn get_shard_load_limit(&self) -> u64 {
        let replica_slots = self.nodes.count_members().max(1) as u64 * TARGET_SHARDS_PER_NODE;
        (self.shards.get_total_load() * REPLICA_COUNT as u64 / replica_slots)
            .clamp(self.settings.min_shard_load, self.settings.max_shard_load)
    }
}
