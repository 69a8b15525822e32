//! Merges the robots of an imported history into the registry.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_format::{NAMESAKE_SUFFIX_DIGITS, SiteId};

use crate::fixed_locations::merge_locations;
use crate::imported_robots::ImportedRobot;
use crate::names::{format_recorder_name, validate_length};
use crate::robots::REPLACEMENT_REASON;
use crate::{
    Command, CommandError, ControlState, FixedLocation, Hold, HoldCommand, HoldSelection, MAX_CHAINS_PER_ROBOT,
    MAX_KEYS_PER_ROBOT, Revocation, Robot, SiteInterval,
};

/// Exceeds the time before its window from which a hold keeps events.
const HOLD_COPY_MARGIN_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

impl ControlState {
    /// Returns the robot that has the events of `imported`, once that is registered.
    pub fn find_imported_robot(&self, imported: &Robot) -> Option<&Arc<Robot>> {
        let namesakes = || self.robots.iter_namesakes(imported.get_genesis_name());
        let owner = namesakes().find(|robot| imported.chains.iter().any(|chain| robot.has_chain(chain.id)));
        owner.or_else(|| namesakes().find(|robot| imported.keys.iter().any(|key| robot.get_key(key.id).is_some())))
    }

    /// Returns the robot that was later enrolled under the name of `imported` and in its last site, like a replacement.
    fn find_replacement(&self, imported: &ImportedRobot) -> Option<&Arc<Robot>> {
        self.robots.get_by_name(&imported.robot.name).filter(|robot| {
            imported.robot.get_site() == robot.site_history.first().map(|interval| interval.site)
                && imported.robot.enrolled_at < imported.get_succession_time(robot)
        })
    }

    /// Returns the robot that `imported` joins, if there is one, and the row that results.
    fn merge_robot(&self, imported: &ImportedRobot) -> (Option<&Arc<Robot>>, Robot) {
        let (old, same_robot) = (&imported.robot, self.find_imported_robot(&imported.robot));
        let replacement = self.find_replacement(imported).filter(|_| same_robot.is_none());
        let known = same_robot.or(replacement);
        let mut robot = match known {
            Some(known) => Robot { site_history: imported.merge_sites(known), ..Robot::clone(known) },
            None => Robot { name: self.choose_name(old), keys: Vec::new(), chains: Vec::new(), ..old.clone() },
        };
        if let Some(known) = known {
            robot.enrolled_at = robot.site_history[0].since;
            let moves = known.site_history.iter().map(|interval| interval.since);
            let last_change_time = moves.chain(known.keys.iter().map(|key| key.added_at)).max();
            robot.retired_at = known.retired_at.or(old.retired_at.filter(|time| Some(*time) >= last_change_time));
        }
        let mut chains = old.chains.clone();
        chains.retain(|chain| robot.has_chain(chain.id) || self.robots.get_by_chain(&chain.id).is_none());
        robot.merge_history(robot.enrolled_at, &chains);

        let own_revocations = Vec::from_iter(robot.keys.iter().filter_map(|key| key.revocation.clone()));
        for mut key in old.keys.iter().cloned() {
            if let Some(own_key) = robot.keys.iter_mut().find(|own_key| own_key.id == key.id) {
                // If a revocation was lost and then repeated, the time of the first revocation applies.
                let revocations = own_key.revocation.take().into_iter().chain(key.revocation);
                own_key.revocation = revocations.min_by_key(|revocation| revocation.time);
                continue;
            }
            let replaced = replacement.map(|replacement| Revocation {
                time: imported.get_succession_time(replacement),
                reason: REPLACEMENT_REASON.to_owned(),
            });
            // A revocation in this history could not name the key.
            let inherited = own_revocations.iter().find(|revocation| revocation.time > key.added_at).cloned();
            key.revocation = key.revocation.or(replaced).or(inherited);
            if let Some(owner) = self.robots.get_by_key_id(key.id) {
                // The latest addition of a key decides whose connections it opens, so this copy only verifies seals.
                let owner_key = owner.get_key(key.id).expect("the index is of the keys");
                key.added_at = key.added_at.min(owner_key.added_at.saturating_sub(1));
                key.revocation = key.revocation.or(owner_key.revocation.clone());
                let time = imported.get_succession_time(owner);
                if known.is_none() && old.site_history.iter().all(|interval| interval.since <= time) {
                    robot.retired_at.get_or_insert(time);
                }
            }
            robot.keys.push(key);
        }
        (known, robot)
    }

    /// Returns the name of `robot` or, if that is taken, the name of a namesake.
    fn choose_name(&self, robot: &Robot) -> String {
        let ids = robot
            .chains
            .iter()
            .map(|chain| chain.id.to_string())
            .chain(robot.keys.iter().map(|key| key.id.to_string()));
        let names = ids.map(|id| format!("{}~{}", robot.get_genesis_name(), &id[..NAMESAKE_SUFFIX_DIGITS]));
        let mut names = std::iter::once(robot.name.clone()).chain(names);
        names.find(|name| self.robots.get_by_name(name).is_none()).unwrap_or_else(|| robot.name.clone())
    }

    pub(crate) fn import_robot(&mut self, imported: ImportedRobot) -> Result<(), CommandError> {
        let old = &imported.robot;
        let site = old.get_site().ok_or_else(|| CommandError::invalid("robot", "it has no site"))?;
        old.site_history.iter().try_for_each(|interval| self.sites.require(interval.site).map(drop))?;
        let (known, mut robot) = self.merge_robot(&imported);
        validate_length("key list", robot.keys.len(), MAX_KEYS_PER_ROBOT)?;
        validate_length("chain list", robot.chains.len(), MAX_CHAINS_PER_ROBOT)?;
        let known_load = known.map(|known| known.get_active_load());
        if known_load.is_none() {
            if self.robots.get_by_name(&robot.name).is_some() {
                return Err(CommandError::already_exists("robot", robot.name));
            }
            // The archive knows a robot's records by its shard and its id.
            if !self
                .shards
                .get(robot.shard)
                .is_some_and(|shard| old.site_history.iter().any(|interval| interval.site == shard.site))
            {
                robot.shard = self.assign_shard(site, robot.get_active_load())?;
            }
            if self.robots.get(robot.id).is_some() {
                robot.id = self.get_next_robot_id();
            }
        }
        self.shards.change_load(robot.shard, known_load.unwrap_or(0), robot.get_active_load())?;
        self.robots.insert(robot);
        for key in &old.keys {
            if let Some((owner, revocation)) = self.robots.get_by_key_id(key.id).zip(key.revocation.clone()) {
                self.robots.revoke_key(owner.id, Some(key.id), revocation.time, revocation.reason)?;
            }
        }
        self.withdraw_placeholder(old)
    }

    /// Returns the robot without keys that an earlier release registered in place of `imported`, while it is in service.
    fn find_placeholder(&self, imported: &Robot) -> Option<&Arc<Robot>> {
        let name = format_recorder_name(&format!("unrecovered-{}.{}", imported.id, imported.name));
        self.robots.get_by_name(&name).filter(|placeholder| !placeholder.is_withdrawn_placeholder())
    }

    /// Moves the service of the placeholder of `imported` to the time 0, so that no answer names it.
    fn withdraw_placeholder(&mut self, imported: &Robot) -> Result<(), CommandError> {
        let Some(mut placeholder) = self.find_placeholder(imported).map(|robot| Robot::clone(robot)) else {
            return Ok(());
        };
        self.shards.change_load(placeholder.shard, placeholder.get_active_load(), 0)?;
        placeholder.site_history.iter_mut().for_each(|interval| interval.since = 0);
        self.robots.insert(Robot { enrolled_at: 0, retired_at: Some(0), ..placeholder });
        Ok(())
    }

    /// Returns the command that adds what this state lacks of `imported`, which has the fixed `locations`.
    pub(crate) fn create_robot_command(&self, imported: ImportedRobot, locations: &[FixedLocation]) -> Option<Command> {
        let (known, merged) = self.merge_robot(&imported);
        let mut commands = Vec::new();
        if let Some(known) = known {
            commands.extend(self.list_hold_copies(&merged, [&known.site_history, &imported.robot.site_history]));
            commands.extend(self.create_location_command(&merged, &imported.robot, locations));
        }
        if known.map(Arc::as_ref) != Some(&merged) || self.find_placeholder(&imported.robot).is_some() {
            commands.push(Command::ImportRobot(Box::new(imported)));
        }
        (!commands.is_empty()).then_some(Command::Atomic(commands))
    }

    /// Returns the commands that keep the events which were held under one of `histories`, and belong to another site now.
    fn list_hold_copies(&self, robot: &Robot, histories: [&[SiteInterval]; 2]) -> Vec<Command> {
        let mut commands = Vec::new();
        for hold in self.iter_holds().filter(|hold| hold.released_at.is_none()) {
            let HoldSelection { site, from, to, ref robots, .. } = hold.selection;
            if !robots.is_empty() && !robots.iter().any(|name| *name == robot.name || name == robot.get_genesis_name())
            {
                continue;
            }
            let start = from.saturating_sub(HOLD_COPY_MARGIN_NS);
            let periods = histories
                .iter()
                .flat_map(|history| iter_site_periods(history, start, to))
                .filter(|period| period.0 == site);
            let new_periods = periods.flat_map(|(_, start, end)| iter_site_periods(&robot.site_history, start, end));
            for site in BTreeSet::from_iter(new_periods.map(|period| period.0).filter(|new_site| *new_site != site)) {
                // The users of `site` may not read the name, the reason or the author of `hold`.
                let name = format_recorder_name(&format!("restore-{}-{site}-{}", robot.id, hold.created_at));
                let copy = Hold {
                    name,
                    selection: HoldSelection { site, from, to, robots: vec![robot.name.clone()], ..Default::default() },
                    reason: "a hold of another site kept these events until their site was recovered".to_owned(),
                    created_by: "cbb".to_owned(),
                    created_at: hold.created_at,
                    released_at: None,
                };
                if self.holds.get(&copy.name).is_none() && hold.reason != copy.reason {
                    commands.push(Command::Hold(HoldCommand::Create(Box::new(copy))));
                }
            }
        }
        commands
    }

    /// Returns the command that adds the fixed `locations` of `old` to those of `robot`. The last one ends at the next move.
    fn create_location_command(&self, robot: &Robot, old: &Robot, locations: &[FixedLocation]) -> Option<Command> {
        let (own, mut locations) = (self.get_fixed_locations(robot.id), locations.to_vec());
        if merge_locations(own, &locations) == own {
            return None;
        }
        let last_change_time = locations.last()?.since.max(old.site_history.last()?.since);
        if let Some(next_move) = robot.site_history.iter().skip(1).find(|interval| interval.since > last_change_time)
            && own.iter().all(|location| location.since <= last_change_time || location.since > next_move.since)
        {
            locations.push(FixedLocation { since: next_move.since, zone: String::new(), point: None });
        }
        Some(Command::MergeFixedLocations { robot: robot.id, locations })
    }
}

/// Iterates over the sites to which `history` assigns the events from `from` to `to`, each with its part of that period.
fn iter_site_periods(history: &[SiteInterval], from: i64, to: i64) -> impl Iterator<Item = (SiteId, i64, i64)> {
    let periods = history.iter().enumerate().map(move |(index, interval)| {
        let end = history.get(index + 1).map_or(to, |next| to.min(next.since - 1));
        (interval.site, if index == 0 { from } else { from.max(interval.since) }, end)
    });
    periods.filter(|(_, start, end)| start <= end)
}
