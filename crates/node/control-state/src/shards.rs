//! The shard map: which nodes store which robots, and how that changes by epoch.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{NodeId, RobotId, ShardId, SiteId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::index::MultiIndex;
use crate::{CommandError, ControlState, History};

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
    fn new(id: ShardId, site: SiteId, replicas: ReplicaSet, recorder_robot: RobotId, version: u64) -> Self {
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
    by_id: OrdMap<ShardId, Arc<Shard>>,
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
    fn store(&mut self, shard: Shard) {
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

impl ControlState {
    /// Returns the shards that `shard` was split from, its parent first.
    pub fn list_shard_ancestors(&self, shard: ShardId) -> Vec<ShardId> {
        let get_parent = |id: &ShardId| self.shards.get(*id)?.parent;
        std::iter::successors(get_parent(&shard), get_parent).collect()
    }

    pub(crate) fn get_next_shard_id(&self) -> ShardId {
        ShardId(self.find_unused_id(self.shards.by_id.len(), |id| self.shards.get(ShardId(id)).is_some()))
    }

    pub(crate) fn create_shard(&mut self, site: SiteId, replicas: ReplicaSet) -> ShardId {
        let id = self.get_next_shard_id();
        let recorder_robot = self.robots.add_recorder(self.get_next_robot_id(), id);
        self.shards.store(Shard::new(id, site, replicas, recorder_robot, self.version));
        id
    }

    /// Creates a shard for data that is already on `replica_sets`, of which the last is the current one.
    pub(crate) fn create_recovered_shard(
        &mut self,
        id: ShardId,
        site: SiteId,
        parent: Option<ShardId>,
        recorder_robot: RobotId,
        replica_sets: &[ReplicaSet],
    ) -> Result<(), CommandError> {
        let (&replicas, previous) =
            replica_sets.split_last().ok_or_else(|| CommandError::invalid("replica sets", "the list is empty"))?;
        self.robots.add_recorder(recorder_robot, id);
        // No replica may take the shard for new, because its disk may be one of those that were lost.
        let shard =
            Shard { parent, created_version: 0, ..Shard::new(id, site, replicas, recorder_robot, self.version) };
        self.shards.store(shard);
        previous.iter().try_for_each(|set| self.recover_replicas(id, *set))
    }

    /// Whether `recovery` takes effect. After the restoration, the log has continued without the shard.
    pub(crate) fn can_recover_shard(&self, recovery: &ShardRecovery) -> bool {
        // A shard reads only the catalogues of its ancestors, so a robot from another shard would lose its history.
        let mut sources = recovery.robots.iter().filter_map(|robot| self.robots.get_shard_id(*robot));
        self.is_being_restored()
            && self.shards.get(recovery.id).is_none()
            && self.robots.get(recovery.recorder_robot).is_none()
            && sources.all(|source| recovery.ancestors.contains(&source))
    }

    pub(crate) fn recover_shard(&mut self, recovery: ShardRecovery) -> Result<(), CommandError> {
        if !self.can_recover_shard(&recovery) {
            return Ok(());
        }
        let ShardRecovery { id, site, ancestors, recorder_robot, robots, mut replica_sets, trees } = recovery;
        let robots = Vec::from_iter(robots.into_iter().filter_map(|robot| self.robots.get(robot).cloned()));
        // Since the restore, these robots have recorded on the replicas of their present shards.
        for source in BTreeSet::from_iter(robots.iter().map(|robot| robot.shard)) {
            let source = self.shards.require(source)?;
            replica_sets.extend(source.previous.iter().chain([&source.replicas]));
        }
        self.create_recovered_shard(id, site, ancestors.first().copied(), recorder_robot, &replica_sets)?;
        self.transparency.trees.insert(id, trees);
        for robot in robots {
            self.robots.set_shard(robot.id, id)?;
            self.shards.change_load(robot.shard, robot.get_active_load(), 0)?;
            self.shards.change_load(id, 0, robot.get_active_load())?;
        }
        Ok(())
    }

    pub(crate) fn recover_replicas(&mut self, id: ShardId, replicas: ReplicaSet) -> Result<(), CommandError> {
        let mut shard = Shard::clone(self.shards.require(id)?);
        // Earlier releases stored commands that name one node three times, each of which starts an epoch.
        if BTreeSet::from(replicas).len() == 1 || !shard.has_replica_set(&replicas) {
            shard.previous.extend([replicas, shard.replicas]);
            shard.copied_by.clear();
            shard.epoch = self.version;
            self.shards.store(shard);
        }
        Ok(())
    }

    pub(crate) fn set_shard_replicas(
        &mut self,
        id: ShardId,
        expected_epoch: u64,
        replicas: ReplicaSet,
        rule: DomainRule,
    ) -> Result<(), CommandError> {
        let mut shard = Shard::clone(self.shards.require(id)?);
        if shard.epoch != expected_epoch {
            let message = format!("shard {id} has epoch {}, expected {expected_epoch}", shard.epoch);
            return Err(CommandError::Conflict(message));
        }
        if BTreeSet::from(replicas) != BTreeSet::from(shard.replicas) {
            self.validate_replicas(&shard, replicas, rule)?;
            shard.previous.push(shard.replicas);
            shard.copied_by.clear();
            shard.epoch = self.version;
        }
        shard.replicas = replicas;
        self.shards.store(shard);
        Ok(())
    }

    fn validate_replicas(&self, shard: &Shard, replicas: ReplicaSet, rule: DomainRule) -> Result<(), CommandError> {
        let site = self.sites.require(shard.site)?;
        let invalid = |reason: String| Err(CommandError::invalid("replica set", reason));
        if BTreeSet::from(replicas).len() < REPLICA_COUNT {
            return invalid(format!("{replicas:?} names a node twice"));
        }
        for id in replicas.into_iter().filter(|id| !shard.replicas.contains(id)) {
            let node = self.nodes.require(id)?;
            if !node.can_store(site) {
                return invalid(format!("node {} is not active or lacks the labels of site {}", node.name, site.name));
            }
            for other in replicas.into_iter().filter(|other| *other != id && rule == DomainRule::Distinct) {
                if self.nodes.require(other)?.failure_domain == node.failure_domain {
                    return invalid(format!("nodes {id} and {other} share failure domain {}", node.failure_domain));
                }
            }
        }
        if rule == DomainRule::WriteQuorum && !self.nodes.is_write_quorum(replicas) {
            return invalid(format!("{replicas:?} are all in one failure domain"));
        }
        Ok(())
    }

    pub(crate) fn split_shard(&mut self, id: ShardId) -> Result<ShardId, CommandError> {
        let parent = self.shards.require(id)?.clone();
        if !parent.is_fully_copied() {
            return Err(CommandError::Conflict(format!("shard {id} is still being copied")));
        }
        let mut robots: Vec<_> = self
            .robots
            .iter_shard(id)
            .map(|robot| (robot.get_active_load(), robot.id))
            .filter(|(load, _)| *load > 0)
            .collect();
        if robots.len() < 2 {
            return Err(CommandError::Conflict(format!("shard {id} has fewer than 2 robots in service")));
        }
        let child = self.get_next_shard_id();
        // Giving each robot, heaviest first, to the lighter half balances the halves.
        robots.sort_unstable_by(|left, right| right.cmp(left));
        let (mut kept_load, mut moved_load) = (0, 0);
        for (load, robot) in robots {
            if kept_load <= moved_load {
                kept_load += load;
            } else {
                moved_load += load;
                self.robots.set_shard(robot, child)?;
            }
        }
        self.shards.change_load(id, moved_load, 0)?;
        self.transparency.trees.insert(child, self.transparency.get_trees(id));
        let recorder_robot = self.get_next_robot_id();
        self.shards.store(Shard {
            id: child,
            parent: Some(id),
            recorder_robot: self.robots.add_recorder(recorder_robot, child),
            created_version: self.version,
            load: moved_load,
            ..Shard::clone(&parent)
        });
        Ok(child)
    }
}
