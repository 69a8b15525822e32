//! The replica groups in the control state, and the commands that change them.

use cbb_format::{NodeId, ShardId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, REPLICA_COUNT, ReplicaSet};

/// The replica groups, and the shards that are moving to one of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaGroups {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_node: OrdMap<NodeId, ReplicaSet>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    destinations: OrdMap<ShardId, ReplicaSet>,
}

/// A change of [`ReplicaGroups`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupCommand {
    /// Replaces all groups.
    SetGroups(Vec<ReplicaSet>),
    /// Starts the move of `shard` to the group `destination`, one replica at a time, or ends it with `None`.
    SetDestination { shard: ShardId, destination: Option<ReplicaSet> },
}

impl ReplicaGroups {
    /// Iterates over the groups, in the order of their first nodes.
    pub fn iter(&self) -> impl Iterator<Item = ReplicaSet> {
        self.by_node.iter().filter(|(node, group)| **node == group[0]).map(|(_, group)| *group)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.by_node.is_empty()
    }

    /// Returns the group to which `shard` is moving.
    pub fn get_destination(&self, shard: ShardId) -> Option<ReplicaSet> {
        self.destinations.get(&shard).copied()
    }

    pub(crate) fn apply(&mut self, command: GroupCommand) -> Result<(), CommandError> {
        match command {
            GroupCommand::SetGroups(groups) => {
                self.by_node = groups.iter().flat_map(|group| group.map(|node| (node, *group))).collect();
                if self.by_node.len() != groups.len() * REPLICA_COUNT {
                    return Err(CommandError::invalid("replica groups", format!("{groups:?} names a node twice")));
                }
            }
            GroupCommand::SetDestination { shard, destination } => match destination {
                Some(destination) => drop(self.destinations.insert(shard, destination)),
                None => drop(self.destinations.remove(&shard)),
            },
        }
        Ok(())
    }
}
