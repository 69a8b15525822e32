//! The operator's settings for the placement of robots and shards.

use serde::{Deserialize, Serialize};

use crate::{CommandError, DEFAULT_ROBOT_LOAD};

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
