//! Counts the payloads on which a search evaluated its field conditions, so that no match is not mistaken for none.

use std::collections::BTreeSet;

use cbb_convert::FieldPath;
use cbb_warning::{Warning, WarningKind, format_count};
use serde::{Deserialize, Serialize};

use crate::matching::field_condition::FieldState;

/// The most event types that a tally names.
const MAX_TYPE_COUNT: usize = 5;

/// What the field conditions of a search met in some payloads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FieldStatistics {
    /// The payloads that met every other condition.
    payload_count: u64,
    /// Those of them that cannot be decoded.
    undecodable_count: u64,
    /// The payloads that were needed and not read, because they are deferred.
    deferred_count: u64,
    /// The first event types of the undecodable payloads, by name.
    undecodable_types: BTreeSet<String>,
    /// For each path that is read, the greatest state in any payload. An absent element is [`FieldState::Absent`].
    states: Vec<FieldState>,
}

/// A [`FieldStatistics`] as a response has it.
#[derive(Serialize)]
pub(crate) struct FieldCounts {
    searched_payload_count: u64,
    undecodable_payload_count: u64,
    /// The paths that no searched payload has.
    unknown_fields: Vec<String>,
}

impl FieldStatistics {
    /// Counts one payload.
    pub(crate) fn add_payload(&mut self) {
        self.payload_count += 1;
    }

    /// Notes that the last payload, which has `event_type`, cannot be decoded.
    pub(crate) fn mark_as_undecodable(&mut self, event_type: &str) {
        self.undecodable_count += 1;
        self.add_type(event_type);
    }

    pub(crate) fn mark_as_deferred(&mut self) {
        self.deferred_count += 1;
    }

    pub(crate) fn get_undecodable_count(&self) -> u64 {
        self.undecodable_count
    }

    pub(crate) fn has_unread_payloads(&self) -> bool {
        self.undecodable_count + self.deferred_count > 0
    }

    /// Returns the warning of the deferred payloads, if there were any.
    pub(crate) fn describe_deferred_payloads(&self) -> Option<Warning> {
        let count = format_count(self.deferred_count, "deferred payload");
        let message =
            format!("The search did not read {count}. It reads only captured ones, and none for a column of payloads.");
        (self.deferred_count > 0).then(|| Warning::new(WarningKind::PayloadsUndecodable, message))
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

    pub(crate) fn get_state(&self, path_index: usize) -> FieldState {
        self.states.get(path_index).copied().unwrap_or_default()
    }

    pub(crate) fn raise_state(&mut self, path_index: usize, state: FieldState) {
        self.states.resize(self.states.len().max(path_index + 1), FieldState::Absent);
        self.states[path_index] = self.states[path_index].max(state);
    }

    /// Adds `other`, which is of different payloads.
    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.payload_count += other.payload_count;
        self.undecodable_count += other.undecodable_count;
        self.deferred_count += other.deferred_count;
        other.undecodable_types.iter().for_each(|name| self.add_type(name));
        other.states.iter().enumerate().for_each(|(index, &state)| self.raise_state(index, state));
    }

    /// Returns the response's fields and warnings. `paths` are those that the search reads.
    pub(crate) fn describe_fields(&self, paths: &[&FieldPath]) -> (FieldCounts, Vec<Warning>) {
        // Without a payload, nothing is known of any path.
        let list_paths = |state| {
            let indexes = (0..paths.len()).filter(|&index| self.payload_count > 0 && self.get_state(index) == state);
            Vec::from_iter(BTreeSet::from_iter(indexes.map(|index| paths[index].to_string())))
        };
        let (unknown_fields, searched) = (list_paths(FieldState::Absent), format_count(self.payload_count, "payload"));
        let undecodable_label = format!(
            "No field could be read from {} of {searched}, because they are neither JSON nor ROS messages that fit \
             their recorded schemas. Their types include",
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
