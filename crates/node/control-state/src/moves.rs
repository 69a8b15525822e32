//! Announcements of replica changes.
//!
//! A change of replicas is committed only after enough nodes have stored its announcement. A restarted
//! node can then learn from its peers, without a Raft majority, that it has forgotten no epoch.

use cbb_format::{NodeId, ShardId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, QUORUM_SIZE, ReplicaSet, Shard};

/// The number of nodes that store an announcement before its change, [`QUORUM_SIZE`] of them old replicas.
pub(crate) const INFORMED_NODE_COUNT: usize = 3;

/// The shards whose replicas may be about to change, each with the version that announced it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AnnouncedMoves(OrdMap<ShardId, u64>);

impl AnnouncedMoves {
    /// Returns the version that announced a change of `shard`.
    pub fn get_version(&self, shard: ShardId) -> Option<u64> {
        self.0.get(&shard).copied()
    }

    /// Returns the commands that withdraw all announcements.
    pub fn list_withdrawals(&self) -> impl Iterator<Item = MoveCommand> {
        self.0.iter().map(|(&shard, &version)| MoveCommand::Withdraw { shard, version })
    }

    pub(crate) fn apply(&mut self, command: MoveCommand, state_version: u64) -> Result<(), CommandError> {
        match command {
            MoveCommand::Announce { shard } => drop(self.0.insert(shard, state_version)),
            MoveCommand::Withdraw { shard, version } if self.0.remove(&shard) != Some(version) => {
                return Err(CommandError::Conflict(format!("shard {shard} has no announcement of version {version}")));
            }
            MoveCommand::Withdraw { .. } => {}
        }
        Ok(())
    }
}

/// A change of [`AnnouncedMoves`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MoveCommand {
    /// Announces that the replicas of `shard` may change.
    Announce { shard: ShardId },
    /// Removes the announcement that `version` made, and fails if it is gone. The change itself is
    /// committed atomically with this.
    Withdraw { shard: ShardId, version: u64 },
}

impl Shard {
    /// Whether the nodes for which `is_informed` holds suffice to change the replicas to `replicas`.
    pub fn is_move_announced(&self, replicas: &ReplicaSet, is_informed: impl Fn(NodeId) -> bool) -> bool {
        let old_count = self.replicas.iter().filter(|node| is_informed(**node)).count();
        let new_count = replicas.iter().filter(|node| !self.replicas.contains(node) && is_informed(**node)).count();
        old_count >= QUORUM_SIZE && old_count + new_count >= INFORMED_NODE_COUNT
    }
}
