//! Applies the announcements of shard moves.

use cbb_format::NodeId;

use crate::moves::INFORMED_NODE_COUNT;
use crate::{ControlState, QUORUM_SIZE, REPLICA_COUNT, Shard};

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
