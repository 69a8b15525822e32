//! Changes a node's status.

use cbb_format::NodeId;

use crate::nodes::{NodeStatus, StatusChange};
use crate::{CommandError, ControlState, validate_name};

impl ControlState {
    pub(crate) fn set_node_status(
        &mut self,
        id: NodeId,
        status: NodeStatus,
        time: i64,
        actor: String,
    ) -> Result<(), CommandError> {
        let previous_status = self.nodes.require(id)?.status;
        if previous_status == status {
            return Ok(());
        }
        validate_name("actor", &actor)?;
        let node = self.nodes.get_member_mut(id)?;
        node.status = status;
        node.status_history.push(StatusChange { status, time, actor });
        let name = node.name.clone();
        self.nodes.removed_count += usize::from(status == NodeStatus::Removed);
        match status {
            NodeStatus::Active | NodeStatus::Lost => Ok(()),
            NodeStatus::Draining => self
                .shards
                .iter_node(id)
                .try_for_each(|shard| self.check_failure_domains(self.sites.require(shard.site)?)),
            NodeStatus::Removed => match self.shards.iter_node(id).count() {
                0 if self.nodes.count_members() > 0 => Ok(()),
                0 => Err(CommandError::Conflict(format!("node {name} is the last member of the cluster"))),
                shard_count => Err(CommandError::Conflict(format!(
                    "node {name} still holds {shard_count} shard(s); drain it, or declare it lost, \
                     and wait until they have moved"
                ))),
            },
        }
    }
}
