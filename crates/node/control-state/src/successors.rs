//! Gives a robot that was enrolled again after a restore the chains and keys that it had under its old id.

use cbb_format::RobotId;

use crate::robots::REPLACEMENT_REASON;
use crate::superseded::create_key_command;
use crate::*;

impl ControlState {
    /// Returns the robot as which `old` was enrolled again, with its name, to which its genesis entries are bound. Events
    /// from before an enrolment are served to and held in the first site, so `old` must have been in no other.
    pub fn find_successor(&self, superseded: &Self, old: &Robot) -> Option<&Robot> {
        let robot = self.robots.get_by_name(&old.name).filter(|robot| robot.id != old.id)?;
        let first_site = robot.site_history.first()?.site;
        self.convert_site_history(superseded, old)?.iter().all(|it| it.site == first_site).then_some(robot)
    }

    /// Returns the id that robot `id` of `superseded` has in this state.
    pub(crate) fn convert_robot_id(&self, superseded: &Self, id: RobotId) -> Option<RobotId> {
        if self.get_robot_name(id) == superseded.get_robot_name(id) {
            return Some(id);
        }
        Some(self.find_successor(superseded, superseded.robots.get(id)?)?.id)
    }

    /// Returns the command that merges `old` into its successor, unless that lacks nothing.
    pub(crate) fn create_merge_command(&self, superseded: &Self, old: &Robot) -> Option<Command> {
        let successor = self.find_successor(superseded, old)?;
        let is_available = |owner: Option<&std::sync::Arc<Robot>>| owner.is_none_or(|owner| owner.id == successor.id);
        let mut chains = old.chains.clone();
        chains.retain(|chain| is_available(self.robots.get_by_chain(&chain.id)));
        let mut merged = successor.clone();
        merged.merge_history(old.enrolled_at, &chains);
        let merge = Command::MergeRobotHistory { robot: successor.id, enrolled_at: old.enrolled_at, chains };
        let mut commands = Vec::from_iter((merged != *successor).then_some(merge));

        // An enrolment may be backdated, but it follows everything that `old` did before the restore.
        let restored_at = self.restorations.last().map(|it| it.time).filter(|_| !self.is_being_restored());
        let time = successor.enrolled_at.max(restored_at.unwrap_or(i64::MIN));
        let is_replaced = old.enrolled_at < time
            && old.keys.iter().all(|key| successor.get_key(key.id).is_none())
            && old.chains.iter().all(|chain| !successor.has_chain(chain.id));
        for mut key in old.keys.iter().filter(|key| is_available(self.robots.get_by_key_id(key.id))).cloned() {
            if is_replaced {
                let reason = REPLACEMENT_REASON.to_owned();
                key.revocation.get_or_insert(Revocation { time, reason });
            }
            commands.extend(create_key_command(successor, &key));
        }
        (!commands.is_empty()).then_some(Command::Atomic(commands))
    }
}

impl Robot {
    /// Starts the robot's service no later than `enrolled_at`, and adds `chains` in the order of their registration.
    pub(crate) fn merge_history(&mut self, enrolled_at: i64, chains: &[RobotChain]) {
        self.enrolled_at = self.enrolled_at.min(enrolled_at);
        if let Some(first) = self.site_history.first_mut() {
            first.since = first.since.min(enrolled_at);
        }
        // Any change makes the logged rosters of the robot unusable, so a time alone is not corrected.
        if chains.iter().all(|chain| self.has_chain(chain.id)) {
            return;
        }
        for chain in chains {
            self.chains.retain(|known| known.id != chain.id || known.registered_at <= chain.registered_at);
            if !self.has_chain(chain.id) {
                let index = self.chains.iter().position(|known| known.registered_at > chain.registered_at);
                self.chains.insert(index.unwrap_or(self.chains.len()), *chain);
            }
        }
    }
}
