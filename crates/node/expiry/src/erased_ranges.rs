//! The entries of one chain that an erasure covers, or has still to decide.

use std::sync::Arc;

use cbb_format::{Entry, NameHash, SequenceRange, SequenceSet, Summary, TimeInterval, Timestamp};
use serde::{Deserialize, Serialize};

use crate::TypeSelection;

/// Entries of one boot whose payloads of some types are erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasedRanges {
    pub erasure_id: u64,
    pub types: Arc<TypeSelection>,
    /// The holds have been subtracted.
    pub sequences: SequenceSet,
    /// An entry of another boot, or with a wall time outside `wall_times`, is on another branch of a fork.
    pub boot: u32,
    pub wall_times: TimeInterval,
    /// Contains the true time of each entry.
    pub true_times: TimeInterval,
}

impl ErasedRanges {
    /// Returns the ranges which record that the area of the erasure `erasure_id` selects a robot. They contain no entry.
    pub fn create_selection_marker(erasure_id: u64) -> Self {
        let times = TimeInterval { earliest: 0, latest: 0 };
        // The set does not store ranges without a sequence.
        let sequences = SequenceSet::from_iter([SequenceRange::new(SequenceRange::ALL.last, SequenceRange::ALL.last)]);
        Self { erasure_id, types: Arc::default(), sequences, boot: 0, wall_times: times, true_times: times }
    }

    /// Whether this is a result of [`Self::create_selection_marker`].
    pub fn is_selection_marker(&self) -> bool {
        *self.types == TypeSelection::default()
    }

    /// Whether the payload of `entry` is erased, unless it is retained.
    pub fn contains(&self, entry: &Entry<'_>) -> bool {
        self.sequences.contains(entry.header.sequence)
            && entry.header.boot == self.boot
            && self.wall_times.contains(entry.header.wall_time)
            && self.types.contains(entry.event_type)
    }

    /// Whether [`Self::contains`] can hold for an entry of `summary`.
    pub fn may_match(&self, summary: &Summary) -> bool {
        self.sequences.overlaps(summary.range.sequences) && self.types.may_match(summary)
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        (self.erasure_id, self.boot) == (other.erasure_id, other.boot)
            && self.wall_times.contains(other.wall_times.earliest)
            && self.wall_times.contains(other.wall_times.latest)
            && other.sequences.subtract(&self.sequences).is_empty()
    }
}

/// The entries that an erasure can select, and that were not saved or not decidable when it was evaluated.
///
/// A record does not prove its times, so its clocks only withhold a payload. The next evaluation erases or serves it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingErasure {
    pub erasure_id: u64,
    pub types: Arc<TypeSelection>,
    /// Unless it is empty, only an entry that names one of these robots as a subject can be selected.
    pub subjects: Vec<NameHash>,
    pub sequences: SequenceSet,
    /// Contains the time at which each event of the window was recorded.
    pub window: TimeInterval,
    /// A wall time before this is wrong.
    pub enrolled_at: Timestamp,
    /// The error that the site assumes of a wall clock.
    pub clock_error_bound_ns: i64,
}

impl PendingErasure {
    fn is_after_window(&self, hlc: u64) -> bool {
        hlc > self.window.latest.max(0) as u64
    }

    fn accepts_subjects(&self, mut subjects: impl Iterator<Item = NameHash>) -> bool {
        self.subjects.is_empty() || subjects.any(|subject| self.subjects.contains(&subject))
    }

    pub(crate) fn withholds(&self, entry: &Entry<'_>, received_at: Timestamp) -> bool {
        let (header, error) = (&entry.header, self.clock_error_bound_ns);
        let times = TimeInterval {
            earliest: header.wall_time.saturating_sub(error),
            latest: header.wall_time.saturating_add(error),
        };
        let is_clock_wrong = times.latest < self.enrolled_at || times.earliest > received_at;
        self.sequences.contains(header.sequence)
            && !self.is_after_window(header.hlc)
            && (is_clock_wrong || times.overlaps(&self.window))
            && self.types.contains(entry.event_type)
            && self.accepts_subjects(entry.subjects.iter().map(|name| NameHash::new(name)))
    }

    pub(crate) fn may_withhold(&self, summary: &Summary) -> bool {
        self.sequences.overlaps(summary.range.sequences)
            && !self.is_after_window(summary.first.hlc)
            && self.types.may_match(summary)
            && self.accepts_subjects(summary.subjects.iter().copied())
    }
}
