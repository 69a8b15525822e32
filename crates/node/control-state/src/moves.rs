//! Announcements of replica changes.
//!
//! A change of replicas is committed only after enough nodes have stored its announcement. A restarted
//! node can then learn from its peers, without a Raft majority, that it has forgotten no epoch.

use cbb_format::{NodeId, ShardId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet, Shard};

/// The number of nodes that store an announcement before its change, [`QUORUM_SIZE`] of them old replicas.
const INFORMED_NODE_COUNT: usize = 3;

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

impl ControlState {
    /// Whether no epoch after that of `shard` can have been committed before some moment. `is_uninformed`
    /// names the nodes that had, at or after that moment, no later version than this state.
    pub fn excludes_later_epoch(&self, shard: &Shard, is_uninformed: impl Fn(NodeId) -> bool) -> bool {
        let unknown_replica_count = shard.replicas.iter().filter(|node| !is_uninformed(**node)).count();
        let mut unknown_members = self.nodes.iter_members().filter(|node| !is_uninformed(node.id));
        self.announced_moves.get_version(shard.id).is_none()
            && (unknown_replica_count < QUORUM_SIZE || unknown_members.nth(INFORMED_NODE_COUNT - 1).is_none())
    }

    /// Returns the nodes beyond a shard's own that [`Self::excludes_later_epoch`] should hear from. A larger
    /// cluster has five voters, and so keeps its Raft majority while one node is dead and another restarts.
    pub fn list_epoch_witnesses(&self) -> impl Iterator<Item = NodeId> {
        let is_small = self.nodes.count_members() == REPLICA_COUNT + 1;
        self.nodes.iter_members().map(|node| node.id).take_while(move |_| is_small)
    }
}
