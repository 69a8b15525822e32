//! Assigns each match of a trigger to exactly one case, and bounds the number and the size of those cases.

use std::collections::{BTreeMap, BTreeSet};

use cbb_api::window::format_time;
use cbb_control_state::{
    Case, CaseChange, CaseCommand, CaseMatch, CaseNote, CaseTrigger, ControlState, HoldSelection, MAX_LISTED_MATCHES,
    Trigger,
};
use cbb_format::{Hash, NANOSECONDS_PER_SECOND};

use super::Match;

/// The most open cases that one trigger has opened at one site within an hour.
pub const MAX_CASES_PER_HOUR: usize = 25;
/// The most open cases of one trigger at one site.
pub const MAX_OPEN_CASES_PER_SITE: usize = 200;
const MAX_OPEN_CASES_PER_TRIGGER: usize = 1000;
const HOUR_NS: i64 = 3600 * NANOSECONDS_PER_SECOND;
/// Further matches make a window at most this much longer than the trigger's.
const MAX_EXTENSION_NS: i64 = 120 * NANOSECONDS_PER_SECOND;
/// A case with this many matches is probably one of a flood.
const MIN_FLOOD_MATCH_COUNT: usize = 8;

/// An open case of the trigger, with the changes of one batch.
struct PlannedCase {
    name: String,
    selection: HoldSelection,
    is_overflow: bool,
    opened_at: i64,
    /// The length of the case's list of matches before the batch.
    listed_count: usize,
    matches: Vec<CaseMatch>,
    unlisted_match_count: u64,
    id: u64,
    /// Whether the batch opens the case.
    is_new: bool,
}

impl PlannedCase {
    /// Returns how much longer than the trigger's window the case may become. The cases of a flood start together, so
    /// with one limit they would end together, and all of their bundles would be due at once.
    fn get_max_extension_ns(&self) -> i64 {
        let is_in_flood = self.listed_count + self.matches.len() >= MIN_FLOOD_MATCH_COUNT;
        MAX_EXTENSION_NS - if is_in_flood { (self.id % (MAX_EXTENSION_NS / 2) as u64) as i64 } else { 0 }
    }
}

/// Plans the commands for one batch of one trigger.
pub struct BatchPlanner<'a> {
    state: &'a ControlState,
    trigger: &'a Trigger,
    time: i64,
    /// By the name of their site.
    cases: BTreeMap<String, Vec<PlannedCase>>,
    known_hashes: BTreeSet<Hash>,
    match_count: u64,
    /// The name of the case whose match [`Self::redate_match`] assigns again.
    misdated_case: Option<String>,
}

impl<'a> BatchPlanner<'a> {
    /// Starts a plan on `state` at `time`. `hashes` are those of the batch's events.
    pub fn new(state: &'a ControlState, trigger: &'a Trigger, hashes: &BTreeSet<Hash>, time: i64) -> Self {
        let (mut cases, mut known_hashes) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for case in state.cases.iter() {
            let Some(origin) = case.trigger.as_ref().filter(|origin| origin.id == trigger.id) else { continue };
            known_hashes.extend(
                case.matches.iter().map(|other_match| other_match.event.hash).filter(|hash| hashes.contains(hash)),
            );
            if case.is_open() {
                cases.entry(case.site.clone()).or_default().push(PlannedCase {
                    name: case.name.clone(),
                    selection: case.selection.clone(),
                    is_overflow: origin.is_overflow,
                    opened_at: case.opened_at,
                    listed_count: case.matches.len(),
                    matches: Vec::new(),
                    unlisted_match_count: 0,
                    id: case.id,
                    is_new: false,
                });
            }
        }
        Self { state, trigger, time, cases, known_hashes, match_count: 0, misdated_case: None }
    }

    /// Whether a lookup of the time or the location of `event` can change the plan.
    pub fn can_open_case(&self, event: &Match) -> bool {
        !self.known_hashes.contains(&event.event.hash) && self.has_quota(&event.site)
    }

    /// Whether the robot's record must show where `event` happened.
    pub fn needs_location(&self, event: &Match) -> bool {
        if self.trigger.rule.radius.is_some() { event.position.is_none() } else { event.is_late() }
    }

    /// Returns when the robot of `event` has moved to its site, if it has moved and the case would select by its zone.
    pub fn find_zone_arrival(&self, event: &Match) -> Option<i64> {
        let has_radius = event.position.is_some() && self.trigger.rule.radius.is_some();
        let (site, robot) =
            (self.state.sites.get_by_name(&event.site)?, self.state.robots.get_by_name(&event.event.robot)?);
        let mut moves = robot.site_history.iter().skip(1).filter(|_| !has_radius && !event.zones.is_empty());
        Some(moves.rfind(|stay| stay.site == site.id && stay.since <= event.interval.latest)?.since)
    }

    fn has_quota(&self, site: &str) -> bool {
        let site_cases = || self.cases.get(site).into_iter().flatten().filter(|case| !case.is_overflow);
        site_cases().filter(|case| case.opened_at > self.time - HOUR_NS).count() < MAX_CASES_PER_HOUR
            && site_cases().count() < MAX_OPEN_CASES_PER_SITE
            && self.cases.values().map(Vec::len).sum::<usize>() < MAX_OPEN_CASES_PER_TRIGGER
    }

    /// Returns the selection that has `planned` and `added`, if they overlap and the result is within the size limits.
    fn merge_selections(&self, planned: &PlannedCase, added: &HoldSelection) -> Option<HoldSelection> {
        let (case, max_extension_ns) = (&planned.selection, planned.get_max_extension_ns());
        let (from, to, rule) = (case.from.min(added.from), case.to.max(added.to), &self.trigger.rule);
        let is_adjacent = added.from <= case.to && case.from <= added.to;
        // The window of one match with wide bounds can exceed the usual limit.
        let max_length_ns = case.to.abs_diff(case.from).max((rule.before_ns + rule.after_ns + max_extension_ns) as u64);
        let is_within_limit = to.abs_diff(from) <= max_length_ns;
        let has_zones = !added.zones.is_empty() && added.zones.iter().all(|zone| case.zones.contains(zone));
        let near = match (case.near, added.near) {
            (Some([x, y, case_radius]), Some([added_x, added_y, radius])) => {
                let distance = (x - added_x).hypot(y - added_y);
                // Growth in whole metres keeps the radius readable in lists and titles.
                let extended_radius = case_radius.max(radius + distance.ceil().min(radius));
                Some((distance <= radius).then_some([x, y, extended_radius])?)
            }
            (None, _) if case.zones.is_empty() || has_zones => None,
            _ => return None,
        };
        (is_adjacent && is_within_limit).then(|| HoldSelection { from, to, near, ..case.clone() })
    }

    fn choose_name(&self, stem: String) -> String {
        let is_planned = |name: &String| self.cases.values().flatten().any(|case| case.name == *name);
        let mut candidates = [stem.clone()].into_iter().chain((2u64..).map(|number| format!("{stem}-{number}")));
        candidates.find(|name| self.state.cases.get(name).is_none() && !is_planned(name)).expect("names are unlimited")
    }

    /// Returns a case without matches, whose first one is to be `first`.
    fn create_case(&self, first: &CaseMatch, selection: HoldSelection, is_overflow: bool) -> PlannedCase {
        let time = format_time(first.time).replace(['-', ':'], "").replace('T', "-");
        let infix = if is_overflow { "-overflow" } else { "" };
        let stem = format!("{}{infix}-{}", self.trigger.name, time.split('.').next().unwrap_or_default());
        // After a restore, the same match gives the same id, so its case finds its saved bundle.
        let suffix: &[u8] = if self.misdated_case.is_some() { b"redated" } else { b"" };
        let digest = cbb_crypto::sha256(&[&self.trigger.id.to_le_bytes(), &first.event.hash.0, suffix]);
        PlannedCase {
            name: self.choose_name(stem),
            selection,
            is_overflow,
            opened_at: self.time,
            listed_count: 0,
            matches: Vec::new(),
            unlisted_match_count: 0,
            id: u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")),
            is_new: true,
        }
    }

    /// Adds `event` to a case, unless one has it already.
    pub fn add_match(&mut self, event: Match) {
        let Some(site) = self.state.sites.get_by_name(&event.site) else { return };
        if !self.known_hashes.insert(event.event.hash) {
            return;
        }
        self.match_count += 1;
        let (rule, estimate) = (&self.trigger.rule, event.estimate_time());
        let near = event.position.zip(rule.radius).map(|([x, y], radius)| [x, y, radius]);
        let whole_site = HoldSelection {
            site: site.id,
            from: estimate.interval.earliest.saturating_sub(rule.before_ns),
            to: estimate.interval.latest.saturating_add(rule.after_ns),
            ..HoldSelection::default()
        };
        let zones = if near.is_none() { event.zones } else { Vec::new() };
        let selection = HoldSelection { near, zones, ..whole_site.clone() };
        let new = CaseMatch { event: event.event, time: estimate.time, is_time_uncertain: estimate.is_uncertain };

        let site_cases = self.cases.get(&event.site).map_or(&[][..], Vec::as_slice);
        let mut ordinary_cases = site_cases.iter().enumerate().filter(|(_, case)| !case.is_overflow);
        let mut target =
            ordinary_cases.find_map(|(index, case)| Some((index, self.merge_selections(case, &selection)?)));
        let has_quota = target.is_none() && self.has_quota(&event.site);
        if target.is_none() && !has_quota {
            target = site_cases.iter().position(|case| case.is_overflow).map(|index| {
                let present = &site_cases[index];
                (index, self.merge_selections(present, &whole_site).unwrap_or_else(|| present.selection.clone()))
            });
        }
        let (index, selection) = target.unwrap_or((site_cases.len(), if has_quota { selection } else { whole_site }));
        let new_case = (index == site_cases.len()).then(|| self.create_case(&new, selection.clone(), !has_quota));
        let site_cases = self.cases.entry(event.site).or_default();
        site_cases.extend(new_case);
        let case = &mut site_cases[index];
        case.selection = selection;
        match case.listed_count + case.matches.len() < MAX_LISTED_MATCHES {
            true => case.matches.push(new),
            false => case.unlisted_match_count += 1,
        }
    }

    /// Returns the commands that take `event` out of `case`, which has it with an uncertain time, and assign it again.
    /// It returns to `case` if that is near its true time. The planner must have been created without its hash.
    pub fn redate_match(mut self, case: &Case, event: Match) -> Vec<CaseCommand> {
        let (time, redated, true_time) = (self.time, event.event.clone(), format_time(event.estimate_time().time));
        self.misdated_case = Some(case.name.clone());
        let site_cases = self.cases.entry(case.site.clone()).or_default();
        site_cases.sort_by_key(|planned| planned.name != case.name);
        site_cases.first_mut().into_iter().for_each(|planned| planned.listed_count -= 1);
        self.add_match(event);
        let target =
            self.cases.values().flatten().find(|case| !case.matches.is_empty() || case.unlisted_match_count > 0);
        let note = target.filter(|target| target.name != case.name).map(|target| CaseNote {
            author: format!("trigger {}", self.trigger.name),
            time,
            text: format!("A later upload has dated this event {true_time}. Its window is in case {}.", target.name),
            event: Some(redated.clone()),
        });
        let removal = CaseCommand::Change(case.name.clone(), CaseChange::RemoveMatch { hash: redated.hash, note });
        [removal].into_iter().chain(self.finish().0).collect()
    }

    /// Returns the commands, and the number of new matches.
    pub fn finish(self) -> (Vec<CaseCommand>, u64) {
        let (trigger, time) = (self.trigger, self.time);
        let create_command = |site: &String, case: PlannedCase| {
            let PlannedCase { name, selection, is_overflow, matches, unlisted_match_count, id, is_new, .. } = case;
            if !is_new {
                let has_change = !matches.is_empty() || unlisted_match_count > 0;
                let change = CaseChange::Extend { selection, matches, unlisted_match_count, time };
                return has_change.then_some(CaseCommand::Change(name, change));
            }
            Some(CaseCommand::Open(Box::new(Case {
                name,
                id,
                site: site.clone(),
                selection,
                selected_at: time,
                owner: trigger.owner.clone(),
                scope: trigger.scope.clone(),
                opened_at: time,
                trigger: Some(CaseTrigger { name: trigger.name.clone(), id: trigger.id, is_overflow }),
                matches,
                unlisted_match_count,
                ..Case::default()
            })))
        };
        let mut commands = Vec::new();
        for (site, cases) in self.cases {
            commands.extend(cases.into_iter().filter_map(|case| create_command(&site, case)));
        }
        (commands, self.match_count)
    }
}
