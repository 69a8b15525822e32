//! Changes a node's status and labels.

use std::sync::Arc;

use cbb_format::{NodeId, PublicKey};

use crate::nodes::{NodeStatus, StatusChange};
use crate::{Command, CommandError, ControlState, Node, NodeUpdate, validate_name};

impl ControlState {
    /// Iterates over the members that another history has removed.
    pub fn iter_merged_removals(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.merged_removals.iter().filter_map(|id| self.nodes.get(*id))
    }

    /// Whether `public_key` of the node `id` no longer authenticates a user. If another history has removed every member,
    /// their keys stay valid, because they are the last credential with which an administrator can recover the cluster.
    pub fn is_node_key_revoked(&self, id: NodeId, public_key: PublicKey) -> bool {
        self.nodes.get(id).is_some_and(|node| node.has_revoked_key(public_key))
            || self.merged_removals.contains(&id) && self.merged_removals.len() < self.nodes.count_members()
    }

    /// Refuses a `command` that would put all replicas of a shard in one failure domain, and so stop its recording.
    pub fn check_write_quorums(&self, command: &Command) -> Result<(), CommandError> {
        let mut updated = self.clone();
        updated.apply(command.clone())?;
        let mut shards = self.shards.iter().filter(|shard| self.nodes.is_write_quorum(shard.replicas));
        shards.find(|shard| !updated.nodes.is_write_quorum(shard.replicas)).map_or(Ok(()), |shard| {
            let reason =
                format!("all replicas of shard {} would be in one failure domain; wait until it has moved", shard.id);
            Err(CommandError::Conflict(reason))
        })
    }

    pub(crate) fn schedule_removal(&mut self, id: NodeId) -> Result<(), CommandError> {
        if self.nodes.require(id)?.status != NodeStatus::Removed {
            self.merged_removals.insert(id);
            self.lineage.change_version = self.version;
        }
        Ok(())
    }

    pub(crate) fn set_node_label(
        &mut self,
        node: NodeId,
        key: String,
        value: Option<String>,
    ) -> Result<(), CommandError> {
        let mut labels = self.nodes.require(node)?.labels.clone();
        labels.remove(&key);
        labels.extend(value.map(|value| (key, value)));
        let update = NodeUpdate { node, address: None, api_address: None, failure_domain: None, labels: Some(labels) };
        self.apply_at(self.version, Command::UpdateNode(update)).map(drop)
    }

    pub(crate) fn set_node_status(
        &mut self,
        id: NodeId,
        status: NodeStatus,
        time: i64,
        actor: String,
    ) -> Result<(), CommandError> {
        let previous_status = self.nodes.require(id)?.status;
        // An operator's activation cancels a merged removal. The leader activates only a lost node.
        if status == NodeStatus::Removed || status == NodeStatus::Active && previous_status != NodeStatus::Lost {
            self.merged_removals.remove(&id);
        }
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
