//! Counts the payloads on which a search evaluated its field conditions, so that no match is not mistaken for none.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::{NodeId, SequenceRange, SequenceSet, StreamKey};
use cbb_warning::{Warning, WarningKind, format_count};
use serde::{Deserialize, Serialize};

use crate::field_condition::{FieldCondition, FieldState};

/// The most event types that a tally names.
const MAX_TYPE_COUNT: usize = 5;

/// What the field conditions of a search met in some payloads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FieldTally {
    /// The payloads that met every other condition.
    payload_count: u64,
    /// Those of them that are not JSON.
    undecodable_count: u64,
    /// The first of their event types, by name.
    undecodable_types: BTreeSet<String>,
    /// For each condition, the greatest state in any payload. An absent element is [`FieldState::Absent`].
    states: Vec<FieldState>,
}

/// A [`FieldTally`] as a response has it.
#[derive(Serialize)]
pub(crate) struct FieldCounts {
    searched_payload_count: u64,
    undecodable_payload_count: u64,
    /// The paths that no searched payload has.
    unknown_fields: Vec<String>,
}

impl FieldTally {
    /// Counts one payload.
    pub(crate) fn add_payload(&mut self) {
        self.payload_count += 1;
    }

    /// Notes that the last payload, which has `event_type`, is not JSON.
    pub(crate) fn mark_as_undecodable(&mut self, event_type: &str) {
        self.undecodable_count += 1;
        self.add_type(event_type);
    }

    fn add_type(&mut self, event_type: &str) {
        let types = &mut self.undecodable_types;
        let is_among_first =
            types.len() < MAX_TYPE_COUNT || types.last().is_some_and(|last| event_type < last.as_str());
        if is_among_first && !types.contains(event_type) {
            types.insert(event_type.to_owned());
            if types.len() > MAX_TYPE_COUNT {
                types.pop_last();
            }
        }
    }

    pub(crate) fn get_state(&self, condition_index: usize) -> FieldState {
        self.states.get(condition_index).copied().unwrap_or_default()
    }

    pub(crate) fn raise_state(&mut self, condition_index: usize, state: FieldState) {
        self.states.resize(self.states.len().max(condition_index + 1), FieldState::Absent);
        self.states[condition_index] = self.states[condition_index].max(state);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.payload_count == 0
    }

    /// Adds `other`, which is of different payloads.
    pub(crate) fn add_tally(&mut self, other: &Self) {
        self.merge_tally(other, u64::saturating_add);
    }

    fn merge_tally(&mut self, other: &Self, merge_counts: fn(u64, u64) -> u64) {
        self.payload_count = merge_counts(self.payload_count, other.payload_count);
        self.undecodable_count = merge_counts(self.undecodable_count, other.undecodable_count);
        other.undecodable_types.iter().for_each(|name| self.add_type(name));
        other.states.iter().enumerate().for_each(|(index, &state)| self.raise_state(index, state));
    }

    /// Returns the `conditions` whose state is `state`. Without a payload, nothing is known of any.
    fn filter_conditions<'a>(
        &self,
        conditions: &'a [FieldCondition],
        state: FieldState,
    ) -> impl Iterator<Item = &'a FieldCondition> {
        let has_state = move |(index, _): &(usize, _)| !self.is_empty() && self.get_state(*index) == state;
        conditions.iter().enumerate().filter(has_state).map(|(_, condition)| condition)
    }

    /// Returns the response's fields and warnings. `conditions` are those of the search.
    pub(crate) fn describe_conditions(&self, conditions: &[FieldCondition]) -> (FieldCounts, Vec<Warning>) {
        let list_paths =
            |state| Vec::from_iter(self.filter_conditions(conditions, state).map(FieldCondition::get_path));
        let (unknown_fields, searched) = (list_paths(FieldState::Absent), format_count(self.payload_count, "payload"));
        let undecodable_label = format!(
            "The field conditions could not be evaluated on {} of {searched}, because they are not JSON. \
             Their types include",
            self.undecodable_count
        );
        let warnings = [
            Warning::from_names(
                WarningKind::PayloadsUndecodable,
                &undecodable_label,
                &Vec::from_iter(&self.undecodable_types),
            ),
            Warning::from_names(
                WarningKind::UnknownField,
                &format!("The search read {searched}, and found this field in none"),
                &unknown_fields,
            ),
            Warning::from_names(
                WarningKind::IncomparableField,
                "In every payload, this field has another type than the condition's value",
                &list_paths(FieldState::Incomparable),
            ),
        ];
        let counts = FieldCounts {
            searched_payload_count: self.payload_count,
            undecodable_payload_count: self.undecodable_count,
            unknown_fields,
        };
        (counts, warnings.into_iter().flatten().collect())
    }
}

/// The tallies of a scan, in which several replicas read each entry, and one replica can read a block twice.
#[derive(Default)]
pub(crate) struct ScanTallies(BTreeMap<StreamKey, BTreeMap<NodeId, (SequenceSet, FieldTally)>>);

impl ScanTallies {
    /// Adds the `tally` that `node` has made of `sequences` of `stream`.
    pub(crate) fn add_block(&mut self, stream: StreamKey, node: NodeId, sequences: SequenceRange, tally: &FieldTally) {
        let (tallied, total) = self.0.entry(stream).or_default().entry(node).or_default();
        total.merge_tally(tally, if tallied.overlaps(sequences) { u64::max } else { u64::saturating_add });
        tallied.insert(sequences);
    }

    /// Returns the sum over the streams. Each stream has the counts of the replica that read the most of it.
    pub(crate) fn compute_total(&self) -> FieldTally {
        let mut total = FieldTally::default();
        for replicas in self.0.values() {
            let mut stream_tally = FieldTally::default();
            replicas.values().for_each(|(_, tally)| stream_tally.merge_tally(tally, u64::max));
            total.add_tally(&stream_tally);
        }
        total
    }
}
