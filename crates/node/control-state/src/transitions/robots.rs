//! Enrols, moves, retires and recovers robots.

use cbb_format::{RobotId, SiteId};

use crate::names::RECORDER_NAME_PREFIX;
use crate::robots::{Enrollment, Robot, SiteInterval, compute_shard_load};
use crate::{CommandError, ControlState, ReplicaSet, validate_name};

impl ControlState {
    pub(crate) fn get_next_robot_id(&self) -> RobotId {
        RobotId(self.find_unused_id(self.robots.by_id.len(), |id| self.robots.get(RobotId(id)).is_some()))
    }

    /// Whether another robot has the id, the name, a key or a chain of `robot`.
    pub(crate) fn has_conflicting_robot(&self, robot: &Robot) -> bool {
        self.robots.get(robot.id).or(self.robots.get_by_name(&robot.name)).is_some()
            || robot.keys.iter().any(|key| self.robots.get_by_key_id(key.id).is_some())
            || robot.chains.iter().any(|chain| self.robots.get_by_chain(&chain.id).is_some())
    }

    pub(crate) fn recover_robots(&mut self, mut robots: Vec<Robot>, sets: Vec<ReplicaSet>) -> Result<(), CommandError> {
        robots.retain(|robot| !self.has_conflicting_robot(robot));
        // The recorder robot of a new shard must not take one of these ids.
        robots.iter().for_each(|robot| self.robots.insert(robot.clone()));
        let Some(first) = robots.first() else { return Ok(()) };
        let site = first.get_site().ok_or_else(|| CommandError::invalid("robot", "it has no site"))?;
        let mut shard = first.shard;
        if self.shards.get(shard).is_none() {
            shard = self.get_next_shard_id();
            self.create_recovered_shard(shard, site, None, self.get_next_robot_id(), &sets)?;
        }
        robots.iter().try_for_each(|robot| self.robots.set_shard(robot.id, shard))?;
        self.shards.change_load(shard, 0, robots.iter().map(Robot::get_active_load).sum())
    }

    pub(crate) fn add_placeholder_robot(
        &mut self,
        name: String,
        site_history: Vec<SiteInterval>,
        retired_at: Option<i64>,
    ) -> Result<(), CommandError> {
        if self.robots.get_by_name(&name).is_some() {
            return Ok(());
        }
        let first = *site_history.first().ok_or_else(|| CommandError::invalid("robot", "it has no site"))?;
        let shard = self.assign_shard(first.site, 0)?;
        let robot = Robot {
            id: self.get_next_robot_id(),
            name,
            is_recorder: false,
            shard,
            load: 0,
            site_history,
            keys: Vec::new(),
            chains: Vec::new(),
            enrolled_at: first.since,
            retired_at,
        };
        self.shards.change_load(shard, 0, robot.get_active_load())?;
        self.robots.insert(robot);
        Ok(())
    }

    pub(crate) fn enroll_robot(&mut self, enrollment: Enrollment) -> Result<RobotId, CommandError> {
        let Enrollment { name, site, public_key, chain, time, load } = enrollment;
        validate_name("robot name", &name)?;
        if name.starts_with(RECORDER_NAME_PREFIX) {
            let reason = format!("{name:?} starts with the reserved prefix {RECORDER_NAME_PREFIX:?}");
            return Err(CommandError::invalid("robot name", reason));
        }
        let id = match self.robots.get_by_name(&name) {
            Some(robot)
                if robot.get_site() == Some(site) && robot.keys.iter().any(|key| key.public_key == public_key) =>
            {
                robot.id
            }
            Some(_) => return Err(CommandError::already_exists("robot", name)),
            None => {
                let shard = self.assign_shard(site, compute_shard_load(load))?;
                let id = self.get_next_robot_id();
                self.robots.insert(Robot {
                    id,
                    name,
                    is_recorder: false,
                    shard,
                    load,
                    site_history: vec![SiteInterval { site, since: time }],
                    keys: Vec::with_capacity(1),
                    chains: Vec::with_capacity(1),
                    enrolled_at: time,
                    retired_at: None,
                });
                self.shards.change_load(shard, 0, compute_shard_load(load))?;
                self.robots.add_key(id, public_key, time)?;
                id
            }
        };
        if let Some(chain) = chain {
            self.robots.register_chain(id, chain, time)?;
        }
        Ok(id)
    }

    pub(crate) fn move_robot(&mut self, id: RobotId, site: SiteId, time: i64) -> Result<(), CommandError> {
        self.sites.require(site)?;
        let robot = self.robots.get_mut(id)?;
        if robot.retired_at.is_some() {
            return Err(CommandError::Conflict(format!("robot {} is retired", robot.name)));
        }
        if robot.get_site() != Some(site) {
            robot.check_not_before_last_move(time)?;
            robot.site_history.push(SiteInterval { site, since: time });
            self.robots.by_site.insert(site, id);
        }
        Ok(())
    }

    pub(crate) fn retire_robot(&mut self, id: RobotId, time: i64) -> Result<(), CommandError> {
        let robot = self.robots.get_mut(id)?;
        robot.check_not_before_last_move(time)?;
        let old_load = robot.get_active_load();
        robot.retired_at.get_or_insert(time);
        self.shards.change_load(robot.shard, old_load, 0)
    }

    pub(crate) fn set_robot_load(&mut self, id: RobotId, load: u32) -> Result<(), CommandError> {
        let robot = self.robots.get_mut(id)?;
        let old_load = robot.get_active_load();
        robot.load = load;
        self.shards.change_load(robot.shard, old_load, robot.get_active_load())
    }
}
