//! Gives a robot that was enrolled again after a restore the sites, chains and keys that it had under its old id.

use cbb_format::RobotId;

use crate::robots::REPLACEMENT_REASON;
use crate::superseded::create_key_command;
use crate::*;

impl ControlState {
    /// Returns the robot as which `old` was enrolled again, with one of its keys or else its name.
    pub fn find_successor(&self, superseded: &Self, old: &Robot) -> Option<&Robot> {
        // Without one of its sites, its events would be shown to another.
        self.convert_site_history(superseded, old)?;
        let key_owner = old.keys.iter().find_map(|key| self.robots.get_by_public_key(&key.public_key));
        Some(key_owner.or(self.robots.get_by_name(&old.name)).filter(|robot| robot.id != old.id)?)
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
        let (mut site_history, mut merged) = (self.convert_site_history(superseded, old)?, successor.clone());
        // An enrolment may be backdated, but it follows everything that `old` did before the restore.
        let restored_at = self.restorations.last().map(|it| it.time).filter(|_| !self.is_being_restored());
        if let Some(since) = restored_at
            && let Some(interval) = successor.site_history.iter().rfind(|interval| interval.since <= since)
            && !site_history.contains(interval)
        {
            site_history.push(SiteInterval { since, ..*interval });
        }
        merged.merge_history(&site_history, &chains);
        let merge = Command::MergeRobotHistory { robot: successor.id, site_history, chains };
        let mut commands = Vec::from_iter((merged != *successor).then_some(merge));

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
    /// Adds `site_history` and `chains`, both in the order of their times.
    pub(crate) fn merge_history(&mut self, site_history: &[SiteInterval], chains: &[RobotChain]) {
        self.site_history.retain(|known| site_history.iter().all(|interval| interval.since != known.since));
        self.site_history.extend(site_history);
        self.site_history.sort_by_key(|interval| interval.since);
        self.site_history.dedup_by_key(|interval| interval.site);
        self.enrolled_at = self.site_history.first().map_or(self.enrolled_at, |first| first.since);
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
