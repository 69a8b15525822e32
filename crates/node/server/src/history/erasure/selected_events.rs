//! Sorts the results of an erasure's query into those that it erases and those that it must keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cbb_archive::RetentionPlan;
use cbb_control_state::{ControlState, Robot};
use cbb_evidence::{Answer, Event};
use cbb_expiry::{ErasedRanges, ExpiryChange, TypeSelection};
use cbb_format::{ChainId, SequenceRange, SequenceSet, SiteId, TimeInterval};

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

/// The results of the slices so far.
#[derive(Default)]
pub(super) struct SelectedEvents {
    pub erasure_id: u64,
    pub types: Arc<TypeSelection>,
    /// What was saved before the query began.
    pub saved: BTreeMap<ChainId, SequenceSet>,
    pub holds: Vec<EvaluatedHold>,
    /// The number of erased payloads of each robot.
    pub robot_counts: BTreeMap<String, u64>,
    pub retained_counts: BTreeMap<String, u64>,
    pub expired_count: u64,
    pub held_count: u64,
    pub changes: Vec<ExpiryChange>,
    /// The sequences that earlier slices have counted. Slices overlap.
    pub counted: BTreeMap<ChainId, SequenceSet>,
}

impl SelectedEvents {
    /// Adds the results of `answer`. It blocks.
    pub fn add_answer(&mut self, answer: &Answer, state: &ControlState) {
        let mut chains = BTreeMap::<ChainId, Vec<Event<'_>>>::new();
        for event in answer.loaded_events().filter(|event| self.types.contains(event.event_type())) {
            chains.entry(event.chain()).or_default().push(event);
        }
        for mut events in chains.into_values() {
            events.sort_by_key(Event::sequence);
            if let Some(robot) = state.robots.get_by_name(events[0].robot()) {
                self.add_chain(robot, &events);
            }
        }
    }

    /// Adds the loaded `events` of the selected types of one chain, which ascend.
    fn add_chain(&mut self, robot: &Robot, events: &[Event<'_>]) {
        let (chain, results) = (events[0].chain(), Vec::from_iter(events.iter().filter(|event| !event.is_context())));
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
        for event in results.iter().filter(|event| !counted.contains(event.sequence())) {
            *match () {
                () if event.is_retained() => self.retained_counts.entry(event.event_type().to_owned()).or_default(),
                () if held_sequences.contains(&event.sequence()) => &mut self.held_count,
                () if event.is_redacted() => &mut self.expired_count,
                () => self.robot_counts.entry(robot.name.clone()).or_default(),
            } += 1;
        }
        // Another slice can select the events between those that name a robot of this slice as a subject.
        for run in events.split(Event::is_context).filter(|run| !run.is_empty()) {
            counted.insert(SequenceRange::new(run[0].sequence(), run[run.len() - 1].sequence()));
        }
        let is_erased = |event: &Event<'_>| !event.is_context() && !held_sequences.contains(&event.sequence());
        self.add_ranges(robot, events, is_erased);
    }

    /// Adds one change for each boot in which some of `events` satisfy `is_erased`.
    fn add_ranges(&mut self, robot: &Robot, events: &[Event<'_>], is_erased: impl Fn(&Event<'_>) -> bool) {
        let (chain, mut boots, mut previous) =
            (events[0].chain(), BTreeMap::<u32, ErasedRanges>::new(), None::<&Event<'_>>);
        for event in events.iter().filter(|event| !event.is_retained()) {
            if !is_erased(event) {
                previous = None;
                continue;
            }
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
            // The entries between two results have other types, unless they are missing or of another site.
            let is_adjacent = |previous: &&Event<'_>| {
                let times = previous.interval().earliest..=interval.latest;
                let sequences = SequenceRange::new(previous.sequence(), event.sequence());
                previous.boot() == event.boot()
                    && self.saved.get(&chain).is_some_and(|saved| saved.covers(sequences))
                    && !robot.site_history.iter().skip(1).any(|stay| times.contains(&stay.since))
            };
            let first = previous.replace(event).filter(is_adjacent).unwrap_or(event);
            ranges.sequences.insert(SequenceRange::new(first.sequence(), event.sequence()));
        }
        self.changes.extend(boots.into_values().map(|ranges| ExpiryChange::Erase { chain, ranges }));
    }
}

fn extend_interval(interval: &mut TimeInterval, earliest: i64, latest: i64) {
    *interval = TimeInterval { earliest: interval.earliest.min(earliest), latest: interval.latest.max(latest) };
}
