//! One check for each promise, against the truth of the run.

use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::Reason;
use cbb_evidence::{Answer, Selection};
use cbb_format::{Finding, FindingKind};

use crate::fleet::format_robot_name;
use crate::truth::{TrueEvent, Truth};

/// An answer, with what was known when it was asked.
pub struct AnswerCheck<'a> {
    pub truth: &'a Truth,
    pub selection: &'a Selection,
    pub answer: &'a Answer,
    pub asked_at: i64,
    pub robot_count: usize,
}

fn describe_event(event: &TrueEvent) -> String {
    format!("{}:{}", format_robot_name(event.robot), event.token.sequence)
}

impl AnswerCheck<'_> {
    /// Returns the first violation of any promise.
    pub fn find_violation(&self) -> Result<(), String> {
        let positions = self.check_contents()?;
        self.check_order(&positions)?;
        self.check_completeness(&positions)
    }

    /// Every returned event happened, once, with these bytes and at a time within its interval.
    /// Returns the position of each event, by its index in the truth.
    fn check_contents(&self) -> Result<BTreeMap<usize, usize>, String> {
        let (mut positions, mut payloads) = (BTreeMap::new(), self.answer.payload_reader());
        for (position, event) in self
            .answer
            .events()
            .enumerate()
            .filter(|(_, event)| !cbb_format::system::is_system_type(event.event_type()))
        {
            let index = *self
                .truth
                .indexes
                .get(&event.hash())
                .ok_or_else(|| format!("contents: {}:{} was never recorded", event.robot(), event.sequence()))?;
            let expected = &self.truth.events[index];
            let (name, interval) = (describe_event(expected), event.interval());
            if positions.insert(index, position).is_some() {
                return Err(format!("contents: {name} is listed twice"));
            }
            if payloads.read(&event).ok().flatten() != Some(&expected.payload) {
                return Err(format!("contents: {name} has another payload"));
            }
            if !(interval.earliest..=interval.latest).contains(&expected.time) {
                return Err(format!(
                    "time: {name} at {} is outside {interval:?} ({:?})",
                    expected.time,
                    event.time_basis()
                ));
            }
        }
        Ok(positions)
    }

    fn was_saved(&self, event: &TrueEvent) -> bool {
        event.saved_at.is_some_and(|time| time < self.asked_at)
    }

    /// P3: no event precedes an ancestor, also through saved events that the answer omits.
    fn check_order(&self, positions: &BTreeMap<usize, usize>) -> Result<(), String> {
        let mut last_ancestor_positions: Vec<Option<usize>> = Vec::with_capacity(self.truth.events.len());
        for (index, event) in self.truth.events.iter().enumerate() {
            let ancestor_position =
                event.predecessors.iter().filter_map(|predecessor| last_ancestor_positions[*predecessor]).max();
            let position = positions.get(&index).copied();
            if position.is_some() && position < ancestor_position {
                let ancestor = self.answer.get_event(ancestor_position.unwrap_or_default());
                return Err(format!(
                    "P3: {} precedes its ancestor {}:{}",
                    describe_event(event),
                    ancestor.robot(),
                    ancestor.sequence()
                ));
            }
            last_ancestor_positions.push(position.or(ancestor_position.filter(|_| self.was_saved(event))));
        }
        Ok(())
    }

    /// P4: each robot is covered or named, and a covered robot lacks nothing.
    /// P1: nothing that was acknowledged is missing, unless the answer says that it could not be read.
    fn check_completeness(&self, positions: &BTreeMap<usize, usize>) -> Result<(), String> {
        let (selection, summary) = (self.selection, self.answer.get_summary());
        for robot in 0..self.robot_count {
            let name = format_robot_name(robot);
            if !selection.accepts_robot(&name) {
                continue;
            }
            let reasons: BTreeSet<_> =
                summary.incomplete.iter().filter(|span| span.robot == name).map(|span| span.reason).collect();
            let is_covered = summary.covered.contains(&name);
            if is_covered != reasons.is_empty() {
                return Err(format!("P4: {name} has covered={is_covered} and reasons={reasons:?}"));
            }
            if let Some(reason) = reasons
                .iter()
                .find(|reason| matches!(reason, Reason::Gap | Reason::Fork | Reason::RecorderLoss | Reason::Expired))
            {
                return Err(format!("P2: honest {name} is incomplete for {reason:?}"));
            }
            let is_readable = !reasons.contains(&Reason::ReplicasUnavailable);
            let is_owed = |event: &TrueEvent| {
                event.robot == robot
                    && (selection.from..=selection.to).contains(&event.time)
                    && (is_covered || (is_readable && self.was_saved(event)))
            };
            let owed_events = || self.truth.events.iter().enumerate().filter(|(_, event)| is_owed(event));
            let is_selected = selection.zones.is_empty()
                || owed_events().any(|(_, event)| selection.zones.iter().any(|zone| zone == event.zone));
            if let Some((_, event)) = owed_events().find(|(index, event)| {
                is_selected && selection.accepts_type(event.event_type) && !positions.contains_key(index)
            }) {
                let promise = if self.was_saved(event) { "P1" } else { "P4" };
                return Err(format!(
                    "{promise}: {} at {} is missing; covered={is_covered}, reasons={reasons:?}",
                    describe_event(event),
                    event.time
                ));
            }
        }
        Ok(())
    }
}

/// P2: these robots are honest, so only the recorder's own damage and lost tails may be reported.
pub fn check_finding(finding: &Finding) -> Result<(), String> {
    match finding.kind {
        FindingKind::StorageDamage | FindingKind::LostTail if !finding.blames_robot => Ok(()),
        kind => Err(format!(
            "P2: false {kind:?} finding about robot {:?} at {:?}: {}",
            finding.robot, finding.sequences, finding.detail
        )),
    }
}
