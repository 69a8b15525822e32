//! What the control state knows about the bundle of a case.

use std::collections::BTreeMap;

use cbb_format::Hash;
use serde::{Deserialize, Serialize};

/// A store that keeps the bundles of cases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BundleStore {
    /// The store of `[archive]`.
    Archive,
    /// The store of `[archive.mirror]`.
    Mirror,
}

impl BundleStore {
    /// Returns the store's name in the API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Archive => "archive",
            Self::Mirror => "mirror",
        }
    }
}

/// What one evaluation of a case's selection contains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaseCoverage {
    /// [`crate::Case::selection_revision`] of the evaluated selection.
    pub selection_revision: u64,
    /// [`crate::ControlState::get_history_id`] at the evaluation.
    pub history_id: u64,
    /// The number of the cluster's findings before the evaluation.
    pub finding_count: u64,
    /// Whether the answer is known to lack nothing.
    pub is_complete: bool,
    /// Whether the bundle verifies with the cluster's trust root.
    pub is_verifiable: bool,
    /// The listed events, context included.
    pub event_count: u64,
    /// The deferred payloads that robots have uploaded.
    pub captured_payload_count: u64,
    /// The deferred payloads that are still on their robots, or gone.
    pub absent_payload_count: u64,
    /// The covered robots.
    pub covered_count: u64,
    /// The incomplete robots.
    pub incomplete_count: u64,
    /// The names of the first of those.
    pub incomplete_robots: Vec<String>,
    /// The spans whose replicas did not answer. It is at least 1 if a robot without spans, such as a cited one, was unreadable.
    pub unavailable_span_count: u64,
    /// The spans that the recorder has lost or deleted.
    pub lost_span_count: u64,
    /// A checksum of the spans, and of the numbers of events and of pending citations.
    pub fingerprint: u64,
}

impl CaseCoverage {
    /// Whether a bundle with this coverage can replace one with `old`, unless that one is the last copy of an event.
    ///
    /// The number of events alone cannot decide: it also falls when a later upload shows that a robot was elsewhere.
    pub fn supersedes(&self, old: &Self) -> bool {
        let has_lost_payloads = self.captured_payload_count < old.captured_payload_count
            && self.absent_payload_count > old.absent_payload_count;
        if self.selection_revision < old.selection_revision || has_lost_payloads {
            return false;
        }
        let is_same_selection = self.selection_revision == old.selection_revision;
        if is_same_selection && old.is_verifiable && !self.is_verifiable && self.event_count <= old.event_count {
            return false;
        }
        if self.history_id != old.history_id {
            // Another history can have more events and lack those of `old`, or not know their robot.
            let has_old_events =
                self.is_complete && self.event_count >= old.event_count && self.covered_count >= old.covered_count;
            return has_old_events || (old.event_count == 0 && self.event_count > 0);
        }
        if self.is_complete {
            return true;
        }
        // The unavailable spans can be others than those of `old`.
        if self.unavailable_span_count > 0 && old.event_count > 0 {
            return false;
        }
        let has_new_loss = self.incomplete_count > old.incomplete_count || self.lost_span_count > old.lost_span_count;
        self.unavailable_span_count <= old.unavailable_span_count
            && !(has_new_loss && self.event_count < old.event_count)
    }

    /// Whether two evaluations have the same contents.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        *self == Self { finding_count: self.finding_count, history_id: self.history_id, ..other.clone() }
    }
}

/// The current bundle of a case.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedBundle {
    /// The `number` of the bundle that this bundle has replaced, plus one.
    pub number: u64,
    /// The SHA-256 of the file.
    pub digest: Hash,
    /// The size of the file.
    pub byte_count: u64,
    /// When it was exported.
    pub saved_at: i64,
    /// What it contains.
    pub coverage: CaseCoverage,
    /// Its warnings, as a JSON list.
    pub warnings: String,
    /// The stores that have it, each with the [`crate::Case::revision`] of its manifest.
    pub copies: BTreeMap<BundleStore, u64>,
}

impl SavedBundle {
    /// Whether a case that has `current` should take this bundle, which a store or another history has.
    pub fn is_preferred_to(&self, current: Option<&Self>) -> bool {
        current.is_none_or(|current| {
            let (own, other) = (&self.coverage, &current.coverage);
            // If neither supersedes the other, the stores keep both.
            let are_incomparable = !own.supersedes(other) && !other.supersedes(own);
            if are_incomparable && own.history_id != other.history_id {
                return own.selection_revision >= other.selection_revision && own.event_count > other.event_count;
            }
            self.digest != current.digest
                && self.coverage.supersedes(&current.coverage)
                && (self.number > current.number || !current.coverage.supersedes(&self.coverage))
        })
    }
}
