//! The policy that assigns robots to shards and shards to nodes.
//!
//! Enrolment places new shards inside [`ControlState::apply`]. Everything that moves data is decided
//! by [`plan_changes`], which the leader calls periodically and whose commands it proposes.

mod assignment;
mod planner;
mod voters;

pub use planner::{ClusterHealth, plan_changes};
pub use voters::choose_voters;

use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState, DEFAULT_ROBOT_LOAD, REPLICA_COUNT};

/// How many shards a node should hold, so that whole shards can balance the load.
const TARGET_SHARDS_PER_NODE: u64 = 8;

/// The parameters of placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementSettings {
    /// The lower bound of the shard load limit, in events per second.
    pub min_shard_load: u64,
    /// The upper bound of the shard load limit, in events per second.
    pub max_shard_load: u64,
    /// How long a node may be down before its shards get a new third replica.
    pub replacement_grace_seconds: u64,
    /// How many shards one node may copy at a time for draining and rebalancing.
    pub max_copies_per_node: u32,
}

impl Default for PlacementSettings {
    fn default() -> Self {
        Self {
            min_shard_load: 48 * u64::from(DEFAULT_ROBOT_LOAD),
            max_shard_load: 256 * u64::from(DEFAULT_ROBOT_LOAD),
            replacement_grace_seconds: 300,
            max_copies_per_node: 2,
        }
    }
}

impl PlacementSettings {
    pub(crate) fn validate(&self) -> Result<(), CommandError> {
        if self.min_shard_load == 0 || self.min_shard_load > self.max_shard_load {
            let reason = format!("{} is not between 1 and max_shard_load {}", self.min_shard_load, self.max_shard_load);
            return Err(CommandError::invalid("min_shard_load", reason));
        }
        if self.max_copies_per_node == 0 {
            return Err(CommandError::invalid("max_copies_per_node", "must be at least 1"));
        }
        Ok(())
    }
}

impl ControlState {
    /// Returns the load up to which enrolment fills a shard. Small shards balance better and spread
    /// a storm wider; large ones cost fewer log leaves and query requests.
    pub fn get_shard_load_limit(&self) -> u64 {
        let replica_slots = self.nodes.count_members().max(1) as u64 * TARGET_SHARDS_PER_NODE;
        (self.shards.get_total_load() * REPLICA_COUNT as u64 / replica_slots)
            .clamp(self.settings.min_shard_load, self.settings.max_shard_load)
    }
}
