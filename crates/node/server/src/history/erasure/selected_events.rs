//! Sorts the results of an erasure's query into those that it erases and those that it must keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_archive::RetentionPlan;
use cbb_control_state::{ControlState, Robot};
use cbb_evidence::{Answer, Event, Reason};
use cbb_expiry::{ErasedRanges, ExpiryChange, TypeSelection};
use cbb_format::{ChainId, SequenceRange, SequenceSet, SiteId, TimeInterval};

use super::certainty::Certainty;
use crate::node_state::history::WaitCause;

/// A bundle has whole records and leaves, so it can have payloads this many sequences from those that its hold names.
const MAX_BUNDLED_DISTANCE: u64 = 4096;

/// An active hold, and what it keeps of the selection.
pub(super) struct EvaluatedHold {
    pub name: String,
    pub site: SiteId,
    /// It has only this hold.
    pub plan: RetentionPlan,
    pub wait_cause: Option<WaitCause>,
    pub event_count: u64,
    /// Whether the bundle of the hold can have a selected payload.
    pub is_near: bool,
}

impl EvaluatedHold {
    fn keeps(&self, robot: &Robot, event: &Event<'_>) -> bool {
        let plan = &self.plan;
        plan.held_sequences.get(&event.chain()).is_some_and(|held| held.contains(event.sequence()))
            || plan.held_windows.get(&robot.id).into_iter().flatten().any(|window| event.interval().overlaps(window.0))
            || plan.held_until.is_some_and(|time| event.proven_interval().earliest <= time)
    }

    fn has_entry_near(&self, chain: ChainId, SequenceRange { first, last }: SequenceRange) -> bool {
        let nearby = SequenceRange::new(first.saturating_sub(MAX_BUNDLED_DISTANCE), last + MAX_BUNDLED_DISTANCE);
        [&self.plan.held_sequences, &self.plan.kept_headers]
            .iter()
            .filter_map(|chains| chains.get(&chain))
            .any(|sequences| sequences.overlaps(nearby))
    }
}

/// What one answer has of one chain.
struct LoadedChain<'a> {
    answer: &'a Answer,
    robot: &'a Robot,
    id: ChainId,
    /// The loaded events of the selected types, in ascending order.
    events: Vec<Event<'a>>,
    /// The sequences of all loaded entries.
    loaded: SequenceSet,
    /// What was saved before the query began.
    saved: SequenceSet,
}

impl LoadedChain<'_> {
    /// Whether the answer shows that the entries between two consecutive `events` have other types.
    fn are_adjacent(&self, previous: &Event<'_>, next: &Event<'_>) -> bool {
        let (summary, window) = (self.answer.get_summary(), self.answer.get_header().selection.window());
        let (sequences, name) = (SequenceRange::new(previous.sequence(), next.sequence()), &self.robot.name);
        // Of the saved entries in the window, a query of a selected robot skips only those of other types.
        let has_skipped_only_other_types = || {
            let times = previous.entry_interval().earliest..=next.entry_interval().latest;
            let has_unread_entries = || {
                let mut spans = summary.incomplete.iter().filter(|span| span.robot == *name);
                spans.any(|span| span.reason == Reason::TimeUnknown)
            };
            [previous, next].iter().all(|event| event.entry_interval().overlaps(window))
                && summary.selected.binary_search(name).is_ok()
                && self.saved.covers(sequences)
                && !self.robot.site_history.iter().skip(1).any(|stay| times.contains(&stay.since))
                && !has_unread_entries()
        };
        previous.boot() == next.boot()
            && !next.is_forked()
            && (self.loaded.covers(sequences) || has_skipped_only_other_types())
    }

    /// Iterates over the `events` that satisfy `predicate` and can expire, each with a range that ends at the event.
    /// Such a range has no other entry of the selected types.
    fn iter_ranges(&self, predicate: impl Fn(&Event<'_>) -> bool) -> impl Iterator<Item = (&Event<'_>, SequenceRange)> {
        let mut previous = None;
        self.events.iter().filter(|event| !event.is_retained()).filter_map(move |event| {
            let previous = std::mem::replace(&mut previous, predicate(event).then_some(event));
            let first = previous.filter(|previous| self.are_adjacent(previous, event)).unwrap_or(event);
            predicate(event).then(|| (event, SequenceRange::new(first.sequence(), event.sequence())))
        })
    }
}

/// The results of the slices so far.
#[derive(Default)]
pub(super) struct SelectedEvents {
    pub erasure_id: u64,
    pub types: Arc<TypeSelection>,
    /// What was saved before the query began.
    pub saved: BTreeMap<ChainId, SequenceSet>,
    pub certainty: Certainty,
    pub holds: Vec<EvaluatedHold>,
    /// The number of erased payloads of each robot.
    pub robot_counts: BTreeMap<String, u64>,
    pub retained_counts: BTreeMap<String, u64>,
    pub expired_count: u64,
    pub held_count: u64,
    pub undecided_count: u64,
    /// The results that are neither erased nor served until a robot has uploaded its backlog.
    pub undecided: BTreeMap<ChainId, SequenceSet>,
    pub changes: Vec<ExpiryChange>,
    /// The sequences that earlier slices have counted. Slices overlap.
    pub counted: BTreeMap<ChainId, SequenceSet>,
}

impl SelectedEvents {
    /// Adds the results of `answer`. It blocks.
    pub fn add_answer(&mut self, answer: &Answer, state: &ControlState) {
        let mut chains = BTreeMap::<ChainId, Vec<Event<'_>>>::new();
        answer.loaded_events().for_each(|event| chains.entry(event.chain()).or_default().push(event));
        for mut events in chains.into_values() {
            let Some(robot) = state.robots.get_by_name(events[0].robot()) else { continue };
            events.sort_by_key(Event::sequence);
            let loaded = events.iter().map(|event| SequenceRange::new(event.sequence(), event.sequence())).collect();
            let (id, saved) = (events[0].chain(), self.saved.get(&events[0].chain()).cloned().unwrap_or_default());
            events.retain(|event| self.types.contains(event.event_type()));
            self.add_chain(state, &LoadedChain { answer, robot, id, events, loaded, saved });
        }
    }

    fn add_chain(&mut self, state: &ControlState, loaded: &LoadedChain<'_>) {
        let &LoadedChain { answer, robot, id: chain, ref events, .. } = loaded;
        let is_result = |event: &Event<'_>| self.certainty.is_result(event, &answer.get_summary().selected);
        let results = Vec::from_iter(events.iter().filter(|event| is_result(event)));
        let Some((first, last)) = results.first().zip(results.last()) else { return };
        let (span, counted) =
            (SequenceRange::new(first.sequence(), last.sequence()), self.counted.entry(chain).or_default());
        let mut holds = Vec::from_iter(self.holds.iter_mut().filter_map(|hold| {
            let is_near = hold.has_entry_near(chain, span);
            hold.is_near |= is_near;
            (is_near || hold.plan.held_windows.contains_key(&robot.id) || hold.plan.held_until.is_some())
                .then_some(hold)
        }));
        // Another branch can have a held entry at the sequence of a result.
        let mut held_sequences = BTreeSet::new();
        for event in results.iter().filter(|event| !event.is_retained()) {
            for hold in holds.iter_mut().filter(|hold| hold.keeps(robot, event)) {
                held_sequences.insert(event.sequence());
                hold.event_count += u64::from(!counted.contains(event.sequence()));
                hold.is_near = true;
            }
        }
        let erased_ranges = state.expiry_set.get_chain(&chain).get_erased_ranges();
        let is_undecided = |event: &Event<'_>| {
            let is_erased = |ranges: &ErasedRanges| {
                ranges.erasure_id == self.erasure_id && ranges.sequences.contains(event.sequence())
            };
            !self.certainty.is_certain(event, &answer.get_summary().selected) && !erased_ranges.iter().any(is_erased)
        };
        for event in results.iter().filter(|event| !counted.contains(event.sequence())) {
            *match () {
                () if event.is_retained() => self.retained_counts.entry(event.event_type().to_owned()).or_default(),
                () if held_sequences.contains(&event.sequence()) => &mut self.held_count,
                () if is_undecided(event) => &mut self.undecided_count,
                () if event.is_redacted() => &mut self.expired_count,
                () => self.robot_counts.entry(robot.name.clone()).or_default(),
            } += 1;
        }
        // Another slice can select the events between those that name a robot of this slice as a subject.
        for run in events.split(|event| !is_result(event)).filter(|run| !run.is_empty()) {
            counted.insert(SequenceRange::new(run[0].sequence(), run[run.len() - 1].sequence()));
        }
        let is_unheld = |event: &Event<'_>| is_result(event) && !held_sequences.contains(&event.sequence());
        for (_, range) in loaded.iter_ranges(|event| is_unheld(event) && is_undecided(event)) {
            self.undecided.entry(chain).or_default().insert(range);
        }
        let mut boots = BTreeMap::<u32, ErasedRanges>::new();
        for (event, range) in loaded.iter_ranges(|event| is_unheld(event) && !is_undecided(event)) {
            let (wall_time, interval) = (event.wall_time(), event.interval());
            let ranges = boots.entry(event.boot()).or_insert_with(|| ErasedRanges {
                erasure_id: self.erasure_id,
                types: self.types.clone(),
                sequences: SequenceSet::default(),
                boot: event.boot(),
                wall_times: TimeInterval { earliest: i64::MAX, latest: i64::MIN },
                true_times: TimeInterval { earliest: i64::MAX, latest: i64::MIN },
            });
            extend_interval(&mut ranges.wall_times, wall_time, wall_time);
            extend_interval(&mut ranges.true_times, interval.earliest, interval.latest);
            ranges.sequences.insert(range);
        }
        self.changes.extend(boots.into_values().map(|ranges| ExpiryChange::Erase { chain, ranges }));
    }
}

fn extend_interval(interval: &mut TimeInterval, earliest: i64, latest: i64) {
    *interval = TimeInterval { earliest: interval.earliest.min(earliest), latest: interval.latest.max(latest) };
}
