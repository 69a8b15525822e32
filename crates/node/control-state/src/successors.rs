//! Gives a robot that was enrolled again after a restore the sites, chains, keys and fixed locations that it had under its
//! old id. A robot without such a successor gets a placeholder.

use std::collections::BTreeSet;

use cbb_format::RobotId;

use crate::fixed_locations::merge_locations;
use crate::names::format_recorder_name;
use crate::robots::REPLACEMENT_REASON;
use crate::superseded::create_key_command;
use crate::*;

/// Exceeds the time before its window from which a hold keeps events.
const HOLD_COPY_MARGIN_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

impl ControlState {
    /// Returns the robot that has the name of `old`, to which its genesis entries are bound, under another id.
    fn find_namesake(&self, old: &Robot) -> Option<&Robot> {
        self.robots.get_by_name(&old.name).map(AsRef::as_ref).filter(|robot| robot.id != old.id)
    }

    /// Returns the robot as which `old` was enrolled again, if each event of `old` would keep its site. Events from
    /// before an enrolment are served to and held in the first site.
    pub fn find_successor(&self, superseded: &Self, old: &Robot) -> Option<&Robot> {
        let (robot, old_sites) = (self.find_namesake(old)?, self.convert_site_history(superseded, old)?);
        let first_site = robot.site_history.first()?.site;
        (old_sites.iter().all(|it| it.site == first_site) || robot.site_history.starts_with(&old_sites))
            .then_some(robot)
    }

    /// Returns the command that gives the sites of `old` to its namesake, and so makes that its successor. The namesake
    /// must have one of its keys, or else have been enrolled in its last site, like a replacement.
    pub(crate) fn create_site_merge_command(&self, superseded: &Self, old: &Robot) -> Option<Command> {
        let (robot, sites) = (self.find_namesake(old)?, self.convert_site_history(superseded, old)?);
        let first = robot.site_history.first()?;
        let is_same_robot =
            old.keys.iter().any(|key| robot.get_key(key.id).is_some()) || sites.last()?.site == first.site;
        // A backdated enrolment would move events from before the restore to its site.
        let is_backdated = first.since < self.restorations.last()?.time.max(sites.last()?.since);
        if !is_same_robot || is_backdated || self.find_successor(superseded, old).is_some() {
            return None;
        }
        let mut commands = self.list_hold_copies(robot, &sites);
        commands.push(Command::PrependRobotSites { robot: robot.id, sites });
        Some(Command::Atomic(commands))
    }

    /// Returns the commands that keep the held events of `robot` when they pass from its first site to `old_sites`.
    fn list_hold_copies(&self, robot: &Robot, old_sites: &[SiteInterval]) -> Vec<Command> {
        let (first, mut commands) = (robot.site_history[0], Vec::new());
        for hold in self.holds.iter().filter(|hold| hold.released_at.is_none()) {
            let HoldSelection { site, from, to, ref robots, .. } = hold.selection;
            let overlaps = from.saturating_sub(HOLD_COPY_MARGIN_NS) <= first.since && old_sites[0].since <= to;
            if site != first.site || !overlaps || !(robots.is_empty() || robots.contains(&robot.name)) {
                continue;
            }
            for site in BTreeSet::from_iter(old_sites.iter().map(|it| it.site)) {
                // The users of `site` may not read the name, the reason or the author of `hold`.
                commands.push(Command::Hold(HoldCommand::Create(Box::new(Hold {
                    name: format_recorder_name(&format!("restore-{}-{}", robot.id, commands.len())),
                    selection: HoldSelection { site, from, to, robots: vec![robot.name.clone()], ..Default::default() },
                    reason: "a hold of another site kept these events until their site was recovered".to_owned(),
                    created_by: "cbb".to_owned(),
                    created_at: hold.created_at,
                    released_at: None,
                }))));
            }
        }
        commands
    }

    /// Returns the command that registers the placeholder of `old`, unless this state has it or serves the events of `old`.
    pub fn create_placeholder_command(&self, superseded: &Self, old: &Robot) -> Option<Command> {
        let (name, site_history) = (old.format_placeholder_name(), self.convert_site_history(superseded, old)?);
        if self.is_merged(superseded, old) || self.robots.get_by_name(&name).is_some() {
            return None;
        }
        // Once its key is another robot's, `old` records as that one. Otherwise it may still be in service.
        let key_owner = old.keys.iter().find_map(|key| self.robots.get_by_key_id(key.id));
        let last_move_time = site_history.last()?.since;
        let enrolled_again_at = key_owner.map(|owner| self.get_succession_time(owner).max(last_move_time));
        Some(Command::AddPlaceholderRobot { name, site_history, retired_at: old.retired_at.or(enrolled_again_at) })
    }

    /// Whether `old` has a successor with all its chains.
    pub fn is_merged(&self, superseded: &Self, old: &Robot) -> bool {
        self.find_successor(superseded, old).is_some_and(|robot| old.chains.iter().all(|it| robot.has_chain(it.id)))
    }

    /// An enrolment may be backdated, but it follows everything that a robot did before the restore.
    fn get_succession_time(&self, successor: &Robot) -> i64 {
        let restored_at = self.restorations.last().map(|it| it.time).filter(|_| !self.is_being_restored());
        successor.enrolled_at.max(restored_at.unwrap_or(i64::MIN))
    }

    /// Returns the command that adds the fixed locations of `old` to those of `successor`. The last one ends at the next move.
    fn create_location_command(&self, superseded: &Self, old: &Robot, successor: &Robot) -> Option<Command> {
        let (own, mut locations) =
            (self.get_fixed_locations(successor.id), superseded.get_fixed_locations(old.id).to_vec());
        let last_change_time = locations.last()?.since.max(old.site_history.last()?.since);
        if let Some(next_move) = successor.site_history.iter().skip(1).find(|it| it.since > last_change_time)
            && own.iter().all(|location| location.since <= last_change_time || location.since > next_move.since)
        {
            locations.push(FixedLocation { since: next_move.since, zone: String::new(), point: None });
        }
        (merge_locations(own, &locations) != own)
            .then_some(Command::MergeFixedLocations { robot: successor.id, locations })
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
        commands.extend(self.create_location_command(superseded, old, successor));

        let time = self.get_succession_time(successor);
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
    /// Returns the name under which answers report this robot if a restore cannot recover it.
    pub fn format_placeholder_name(&self) -> String {
        format_recorder_name(&format!("unrecovered-{}.{}", self.id, self.name))
    }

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
