//! Creates, splits, moves and recovers shards.

use std::collections::BTreeSet;

use cbb_format::{RobotId, ShardId, SiteId};

use crate::shards::{DomainRule, REPLICA_COUNT, ReplicaSet, Shard, ShardRecovery};
use crate::{CommandError, ControlState};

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
