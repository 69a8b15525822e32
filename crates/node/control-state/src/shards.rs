//! The shard map: which nodes store which robots, and how that changes by epoch.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{NodeId, RobotId, ShardId, SiteId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::index::MultiIndex;
use crate::{CommandError, History};

/// The number of replicas of a shard.
pub const REPLICA_COUNT: usize = 3;
/// The number of replicas in a quorum. A write also needs two failure domains: see [`crate::Nodes::is_write_quorum`].
pub const QUORUM_SIZE: usize = 2;

/// The nodes that store a shard. The first live one is the shard's primary.
pub type ReplicaSet = [NodeId; REPLICA_COUNT];

/// What a change of replicas requires of their failure domains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DomainRule {
    /// A new replica shares its failure domain with no other replica.
    Distinct,
    /// The replicas contain a write quorum.
    WriteQuorum,
}

/// A group of robots that are stored on the same nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub id: ShardId,
    /// The site whose placement labels apply. A robot that moves to another site keeps its shard.
    pub site: SiteId,
    /// The version that last changed the set of replicas. A split keeps the parent's epoch.
    pub epoch: u64,
    pub replicas: ReplicaSet,
    /// The earlier sets that may hold saved data which no quorum of `replicas` has, oldest first.
    pub previous: Vec<ReplicaSet>,
    /// The replicas that hold everything saved before `epoch`. A quorum of them clears `previous`.
    pub copied_by: Vec<NodeId>,
    /// The shard from which this one was split.
    pub parent: Option<ShardId>,
    /// The hidden robot whose chains hold this shard's Merkle leaves.
    pub recorder_robot: RobotId,
    /// The version that created the shard, or 0 if its data is older than a restore.
    pub created_version: u64,
    /// The sum of the loads of the shard's robots that are in service, in events per second.
    pub load: u64,
}

impl Shard {
    /// Returns a shard without robots or data that is created at `version`.
    pub(crate) fn new(id: ShardId, site: SiteId, replicas: ReplicaSet, recorder_robot: RobotId, version: u64) -> Self {
        Self {
            id,
            site,
            epoch: version,
            replicas,
            previous: Vec::new(),
            copied_by: replicas.to_vec(),
            parent: None,
            recorder_robot,
            created_version: version,
            load: 0,
        }
    }

    /// Whether every replica holds everything that was saved before the current epoch.
    pub fn is_fully_copied(&self) -> bool {
        self.copied_by.len() == REPLICA_COUNT
    }

    /// Whether the current or a previous replica set has exactly the nodes of `replicas`.
    pub(crate) fn has_replica_set(&self, replicas: &ReplicaSet) -> bool {
        self.previous.iter().chain([&self.replicas]).any(|set| BTreeSet::from(*set) == BTreeSet::from(*replicas))
    }

    /// Returns the members of the current and the previous replica sets.
    pub fn list_nodes(&self) -> BTreeSet<NodeId> {
        self.previous.iter().flatten().chain(&self.replicas).copied().collect()
    }
}

/// The argument of [`crate::Command::RecoverShard`]. The log finds its records by `id` and `recorder_robot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardRecovery {
    pub id: ShardId,
    pub site: SiteId,
    /// The shards that it was split from, its parent first.
    pub ancestors: Vec<ShardId>,
    pub recorder_robot: RobotId,
    /// The shard's robots. Those that are registered move to it, because the parent's later trees lack them.
    pub robots: Vec<RobotId>,
    /// The nodes that stored the shard, oldest first.
    pub replica_sets: Vec<ReplicaSet>,
    /// Until a split shard has a tree of its own, no record links it to the trees of its parent.
    pub trees: Arc<History>,
}

/// The load that the current replica sets put on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The number of shards of which the node is a replica.
    pub shard_count: u64,
    /// The load of those shards.
    pub replica_load: u64,
    /// The number of shards of which the node is the first replica.
    pub primary_count: u64,
    /// The load of those shards.
    pub primary_load: u64,
}

/// The table of shards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shards {
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    pub(crate) by_id: OrdMap<ShardId, Arc<Shard>>,
    by_site: MultiIndex<SiteId, ShardId>,
    by_node: MultiIndex<NodeId, ShardId>,
    #[serde(deserialize_with = "crate::index::deserialize_map")]
    node_loads: OrdMap<NodeId, NodeLoad>,
    total_load: u64,
}

impl Shards {
    /// Returns the shard with `id`.
    pub fn get(&self, id: ShardId) -> Option<&Arc<Shard>> {
        self.by_id.get(&id)
    }

    /// Iterates over all shards in id order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Arc<Shard>> {
        self.by_id.values()
    }

    /// Iterates over the shards that were created for `site`. A robot that moved into the site is
    /// in none of them, so select data through the robots.
    pub fn iter_site(&self, site: SiteId) -> impl Iterator<Item = &Arc<Shard>> {
        self.by_site.iter(site).filter_map(|id| self.get(id))
    }

    /// Iterates over the shards that have `node` in their current or a previous replica set.
    pub fn iter_node(&self, node: NodeId) -> impl Iterator<Item = &Arc<Shard>> {
        self.by_node.iter(node).filter_map(|id| self.get(id))
    }

    /// Returns the load on `node`.
    pub fn get_node_load(&self, node: NodeId) -> NodeLoad {
        self.node_loads.get(&node).copied().unwrap_or_default()
    }

    /// Returns the sum of the loads of all shards.
    pub fn get_total_load(&self) -> u64 {
        self.total_load
    }

    /// Whether `other` is an unmodified clone of this table. Takes constant time.
    pub fn ptr_eq(&self, other: &Self) -> bool {
        self.by_id.ptr_eq(&other.by_id)
    }

    pub(crate) fn require(&self, id: ShardId) -> Result<&Arc<Shard>, CommandError> {
        self.get(id).ok_or_else(|| CommandError::not_found("shard", id))
    }

    /// Inserts or replaces `shard`, and keeps the indexes and load totals in step.
    pub(crate) fn store(&mut self, shard: Shard) {
        let shard = Arc::new(shard);
        let old = self.by_id.insert(shard.id, shard.clone());
        match &old {
            Some(old) => self.adjust_loads(old, u64::wrapping_sub),
            None => self.by_site.insert(shard.site, shard.id),
        }
        self.adjust_loads(&shard, u64::wrapping_add);
        let old_nodes = old.map(|old| old.list_nodes()).unwrap_or_default();
        let new_nodes = shard.list_nodes();
        old_nodes.difference(&new_nodes).for_each(|node| self.by_node.remove(node, &shard.id));
        new_nodes.difference(&old_nodes).for_each(|node| self.by_node.insert(*node, shard.id));
    }

    fn adjust_loads(&mut self, shard: &Shard, operation: fn(u64, u64) -> u64) {
        self.total_load = operation(self.total_load, shard.load);
        for (index, node) in shard.replicas.iter().enumerate() {
            let load = self.node_loads.entry(*node).or_default();
            load.shard_count = operation(load.shard_count, 1);
            load.replica_load = operation(load.replica_load, shard.load);
            if index == 0 {
                load.primary_count = operation(load.primary_count, 1);
                load.primary_load = operation(load.primary_load, shard.load);
            }
        }
    }

    /// Gives every shard the `epoch`, with the same replicas.
    pub(crate) fn start_epoch(&mut self, epoch: u64) {
        for shard in self.by_id.clone().values() {
            self.store(Shard { epoch, ..Shard::clone(shard) });
        }
    }

    pub(crate) fn change_load(&mut self, id: ShardId, removed: u64, added: u64) -> Result<(), CommandError> {
        let mut shard = Shard::clone(self.require(id)?);
        shard.load = shard.load + added - removed;
        self.store(shard);
        Ok(())
    }

    pub(crate) fn record_copy(&mut self, id: ShardId, epoch: u64, node: NodeId) -> Result<(), CommandError> {
        let mut shard = Shard::clone(self.require(id)?);
        if shard.epoch == epoch && shard.replicas.contains(&node) && !shard.copied_by.contains(&node) {
            shard.copied_by.push(node);
            if shard.copied_by.len() >= QUORUM_SIZE {
                shard.previous.clear();
            }
            self.store(shard);
        }
        Ok(())
    }
}
