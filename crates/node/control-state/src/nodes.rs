//! The members of the cluster.

use std::sync::Arc;

use cbb_format::{NodeId, PublicKey};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::sites::validate_labels;
use crate::{CommandError, Labels, Site, validate_name};

/// The user name under which a merge of another history changes the status of a node.
pub const MERGE_ACTOR: &str = "cbb.import";

/// The role of a node in placement and in quorums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeStatus {
    /// The node stores shards and receives new ones.
    Active,
    /// The node serves its shards while they move to other nodes.
    Draining,
    /// An operator declared the node's data gone, so recovering nodes do not wait for it. The node
    /// becomes active again when it reports to the leader.
    Lost,
    /// The node has left for good. Its keys only verify what it signed earlier.
    Removed,
}

impl NodeStatus {
    /// Returns the status as the API spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Lost => "lost",
            Self::Removed => "removed",
        }
    }

    /// Whether a recovering peer may do without this node's data.
    pub fn is_gone(self) -> bool {
        matches!(self, Self::Lost | Self::Removed)
    }
}

/// A key of a node. `since` is when it was added or announced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeKey {
    pub public_key: PublicKey,
    pub since: i64,
}

/// A recorded change of a node's status.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatusChange {
    pub status: NodeStatus,
    pub time: i64,
    /// The operator or component that made the change.
    pub actor: String,
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: String,
    /// The `host:port` to which peers and robots connect.
    pub address: String,
    /// The `host:port` of the HTTP API.
    pub api_address: String,
    /// The current key.
    pub key: NodeKey,
    /// The keys that a rotation or a restore has replaced.
    pub former_keys: Vec<NodeKey>,
    /// The key to which the node is changing. Peers already accept it.
    pub next_key: Option<NodeKey>,
    pub failure_domain: String,
    pub labels: Labels,
    pub status: NodeStatus,
    pub status_history: Vec<StatusChange>,
    /// The time since which the leader has not heard from the node.
    pub down_since: Option<i64>,
}

impl Node {
    /// Iterates over all keys with which the node may have signed.
    pub fn iter_keys(&self) -> impl Iterator<Item = &NodeKey> {
        self.former_keys.iter().chain([&self.key]).chain(&self.next_key)
    }

    /// Whether `public_key` no longer authenticates the node.
    pub fn has_revoked_key(&self, public_key: PublicKey) -> bool {
        self.status == NodeStatus::Removed || self.former_keys.iter().any(|key| key.public_key == public_key)
    }

    /// Whether the node is active and has the placement labels of `site`.
    pub fn can_store(&self, site: &Site) -> bool {
        self.status == NodeStatus::Active
            && site.placement_labels.iter().all(|(key, value)| self.labels.get(key) == Some(value))
    }

    fn validate(&self) -> Result<(), CommandError> {
        validate_name("node name", &self.name)?;
        validate_name("node address", &self.address)?;
        validate_name("node API address", &self.api_address)?;
        validate_name("failure domain", &self.failure_domain)?;
        validate_labels(&self.labels)
    }
}

/// The argument of [`crate::Command::AddNode`]. The fields are those of [`Node`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewNode {
    pub name: String,
    pub address: String,
    pub api_address: String,
    pub public_key: PublicKey,
    pub failure_domain: String,
    pub labels: Labels,
    pub time: i64,
}

/// The argument of [`crate::Command::UpdateNode`]. A field that is `None` stays unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUpdate {
    pub node: NodeId,
    pub address: Option<String>,
    pub api_address: Option<String>,
    pub failure_domain: Option<String>,
    pub labels: Option<Labels>,
}

/// The table of nodes. Removed nodes stay in it, and ids are never reused.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Nodes {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_id: OrdMap<NodeId, Arc<Node>>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    by_key: OrdMap<PublicKey, NodeId>,
    pub(crate) removed_count: usize,
}

impl Nodes {
    /// Returns the node with `id`, also if it is removed.
    pub fn get(&self, id: NodeId) -> Option<&Arc<Node>> {
        self.by_id.get(&id)
    }

    /// Returns the member called `name`. The name of a removed node may be reused.
    pub fn get_by_name(&self, name: &str) -> Option<&Arc<Node>> {
        self.iter_members().find(|node| node.name == name)
    }

    /// Returns the node that has or had `public_key`, also if it is removed.
    pub fn get_by_public_key(&self, public_key: &PublicKey) -> Option<&Arc<Node>> {
        self.get(*self.by_key.get(public_key)?)
    }

    /// Iterates in id order over all nodes, removed ones included.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Node>> {
        self.by_id.values()
    }

    /// Iterates in id order over the nodes that are not removed.
    pub fn iter_members(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.iter().filter(|node| node.status != NodeStatus::Removed)
    }

    /// Whether node `id` is lost or removed.
    pub fn is_gone(&self, id: NodeId) -> bool {
        self.get(id).is_some_and(|node| node.status.is_gone())
    }

    /// Returns the number of nodes that are not removed.
    pub fn count_members(&self) -> usize {
        self.by_id.len() - self.removed_count
    }

    /// Whether `other` is an unmodified clone of this table. Takes constant time.
    pub fn ptr_eq(&self, other: &Self) -> bool {
        self.by_id.ptr_eq(&other.by_id)
    }

    pub(crate) fn require(&self, id: NodeId) -> Result<&Arc<Node>, CommandError> {
        self.get(id).ok_or_else(|| CommandError::not_found("node", id))
    }

    pub(crate) fn get_member_mut(&mut self, id: NodeId) -> Result<&mut Node, CommandError> {
        let node = self.by_id.get_mut(&id).ok_or_else(|| CommandError::not_found("node", id))?;
        if node.status == NodeStatus::Removed {
            return Err(CommandError::Conflict(format!("node {} is removed", node.name)));
        }
        Ok(Arc::make_mut(node))
    }

    fn index_key(&mut self, id: NodeId, public_key: PublicKey) -> Result<(), CommandError> {
        if public_key.is_weak() {
            return Err(CommandError::invalid("public key", format!("{public_key} is weak or is not a curve point")));
        }
        match self.by_key.insert(public_key, id) {
            Some(_) => Err(CommandError::already_exists("node key", public_key)),
            None => Ok(()),
        }
    }

    pub(crate) fn add(&mut self, id: NodeId, new: NewNode) -> Result<NodeId, CommandError> {
        match self.get_by_name(&new.name) {
            Some(node) if node.key.public_key == new.public_key => return Ok(node.id),
            Some(_) => return Err(CommandError::already_exists("node", new.name)),
            None => {}
        }

        let node = Node {
            id,
            name: new.name,
            address: new.address,
            api_address: new.api_address,
            key: NodeKey { public_key: new.public_key, since: new.time },
            former_keys: Vec::new(),
            next_key: None,
            failure_domain: new.failure_domain,
            labels: new.labels,
            status: NodeStatus::Active,
            status_history: Vec::new(),
            down_since: None,
        };
        node.validate()?;
        self.index_key(id, new.public_key)?;
        self.by_id.insert(id, Arc::new(node));
        Ok(id)
    }

    pub(crate) fn update(&mut self, update: NodeUpdate) -> Result<(), CommandError> {
        fn assign<T>(field: &mut T, value: Option<T>) {
            if let Some(value) = value {
                *field = value;
            }
        }
        let node = self.get_member_mut(update.node)?;
        assign(&mut node.address, update.address);
        assign(&mut node.api_address, update.api_address);
        assign(&mut node.failure_domain, update.failure_domain);
        assign(&mut node.labels, update.labels);
        node.validate()
    }

    pub(crate) fn announce_key(&mut self, id: NodeId, public_key: PublicKey, time: i64) -> Result<(), CommandError> {
        let node = self.get_member_mut(id)?;
        if node.next_key.as_ref().is_some_and(|key| key.public_key == public_key) {
            return Ok(());
        }
        node.next_key = Some(NodeKey { public_key, since: time.max(node.key.since) });
        self.index_key(id, public_key)
    }

    pub(crate) fn rotate_key(&mut self, id: NodeId, public_key: PublicKey) -> Result<(), CommandError> {
        let node = self.get_member_mut(id)?;
        if node.key.public_key != public_key {
            let key = node.next_key.take_if(|key| key.public_key == public_key).ok_or_else(|| {
                CommandError::Conflict(format!("node {} has not announced key {public_key}", node.name))
            })?;
            node.former_keys.push(std::mem::replace(&mut node.key, key));
        }
        Ok(())
    }

    /// Returns the keys of `old` that no node has, unless its id is another node's.
    pub(crate) fn list_missing_keys(&self, old: &Node) -> Vec<NodeKey> {
        let is_same_node = self.get(old.id).is_none_or(|node| node.name == old.name);
        old.iter_keys().filter(|key| is_same_node && !self.by_key.contains_key(&key.public_key)).cloned().collect()
    }

    pub(crate) fn recover_keys(&mut self, old: Node) -> Result<(), CommandError> {
        let keys = self.list_missing_keys(&old);
        keys.iter().try_for_each(|key| self.index_key(old.id, key.public_key))?;
        if let Some(node) = self.by_id.get_mut(&old.id).map(Arc::make_mut) {
            node.former_keys.extend(keys);
        } else {
            self.by_id.insert(old.id, Arc::new(Node { status: NodeStatus::Removed, ..old }));
            self.removed_count += 1;
        }
        Ok(())
    }

    pub(crate) fn set_down(&mut self, id: NodeId, down_since: Option<i64>) -> Result<(), CommandError> {
        self.get_member_mut(id)?.down_since = down_since;
        Ok(())
    }
}
