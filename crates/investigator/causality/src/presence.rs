//! The seals that stand for the entries of a robot which was elsewhere, and what they prove.

use std::ops::Range;

use cbb_format::{Seal, SealBody, SequenceRange, SourceDescription};
use serde::{Deserialize, Serialize};

use crate::{
    Area, ChainStatus, ClockPolicy, EntryTime, IndexedAbsence, Interval, Presence, Reason, Window, to_signed_time,
};

/// Returns the indexes of the entries whose zone can have been in force during `window`.
///
/// An entry's zone is in force until the next entry, so the range starts at the last entry that is
/// certainly before the window. Both bounds of `times` must be non-decreasing.
pub fn find_presence_range(times: &[EntryTime], window: Window) -> Range<usize> {
    let before_count = times.partition_point(|time| time.interval.is_before(window));
    let end = times.partition_point(|time| !time.interval.is_after(window));
    before_count.saturating_sub(1).min(end)..end
}

/// Entries that the recorder lacks. A hole without any sequence is an unclean restart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hole {
    /// The sequence after that of the entry before the hole.
    pub first_sequence: u64,
    /// The sequence before that of the entry after the hole, or `u64::MAX` after the head of the chain.
    pub last_sequence: u64,
    /// No missing event is earlier.
    pub from: i64,
    /// No missing entry is later.
    pub to: i64,
    /// The zone of the entry before the hole, or the empty name.
    pub last_zone: String,
}

impl Hole {
    /// A whole chain.
    pub const ALL: Self =
        Self { first_sequence: 0, last_sequence: u64::MAX, from: i64::MIN, to: i64::MAX, last_zone: String::new() };

    /// Returns the missing entries, unless the hole is an unclean restart.
    pub fn get_sequences(&self) -> Option<SequenceRange> {
        (self.first_sequence <= self.last_sequence).then(|| SequenceRange::new(self.first_sequence, self.last_sequence))
    }

    /// Returns why events are missing in this hole of a chain with `status`.
    pub fn get_reason(&self, status: &ChainStatus) -> Reason {
        let default = if self.last_sequence == u64::MAX { Reason::NotSealed } else { Reason::BacklogPending };
        self.get_sequences().map_or(Reason::UncleanRestart, |sequences| {
            status.explain_absence(sequences.first..=sequences.last, default)
        })
    }
}

/// The evidence that all which is stored of a robot's window lies outside an area.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceRecord {
    /// A seal of each stored zone interval that can have been in force during the window, in ascending order.
    pub seals: Vec<Seal>,
    /// The result of [`encode_prefix`](crate::encode_prefix) for the first of `seals`, if that precedes the first zone.
    pub prefix: Option<Vec<u8>>,
    /// Seals that locate nothing. Each dates those `seals` of its boot which precede the robot's first connection.
    pub references: Vec<Seal>,
    /// What the recorder lacks of the window. With none, it attests that it holds every entry that `seals`
    /// span, and that none is an overflow.
    pub holes: Vec<Hole>,
    /// Without `holes`: whether the recorder attests that it holds every entry up to a watermark after the window.
    pub is_final: bool,
    /// The sources of the window, as the recorder attests them.
    pub sources: Vec<SourceDescription>,
    /// What the recorder's index adds to `seals`. No bundle holds this.
    pub indexed_absence: Option<IndexedAbsence>,
}

impl PresenceRecord {
    /// Returns the seals and the references.
    pub fn iter_seals(&self) -> impl Iterator<Item = &Seal> {
        self.seals.iter().chain(&self.references)
    }

    /// Returns the seals that must be on a shutdown entry, because the record claims that the next boot continues them.
    pub fn list_boot_ends(&self) -> impl Iterator<Item = &Seal> {
        let pairs = self.seals.array_windows().filter(|_| self.holes.is_empty());
        pairs.filter(|[seal, next]| seal.body.boot != next.body.boot).map(|[seal, _]| seal)
    }

    /// Returns the bounds on the true time at `monotonic_time` of the boot of `seal`.
    pub fn get_time_at(&self, seal: &SealBody, monotonic_time: u64, policy: &ClockPolicy) -> Interval {
        let references = self.references.iter().map(|reference| &reference.body).filter(|body| body.boot == seal.boot);
        let source =
            std::iter::once(seal).chain(references).find_map(|body| Some((body.time_estimate?, body.monotonic_time)));
        source.map_or(Interval::UNBOUNDED, |(estimate, source_time)| {
            policy.carry(estimate.into(), to_signed_time(source_time), to_signed_time(monotonic_time))
        })
    }

    /// Returns the sequence that ends the zone interval before that of `seal`, if that can have ended in `window`.
    pub(crate) fn get_previous_end(&self, seal: &SealBody, window: Window, policy: &ClockPolicy) -> Option<u64> {
        let has_begun_before = self.get_time_at(seal, seal.zone_since_monotonic_time, policy).is_before(window);
        seal.zone_since_sequence.checked_sub(1).filter(|_| !has_begun_before)
    }

    /// Returns whether the seals state contiguous zone intervals that span all of `window`.
    pub fn spans_window(&self, window: Window, policy: &ClockPolicy) -> bool {
        let is_contiguous = self.seals.array_windows().all(|[previous, next]| {
            matches!(next.body.boot.checked_sub(previous.body.boot), Some(0 | 1))
                && previous.body.sequence.checked_add(1) == Some(next.body.zone_since_sequence)
        });
        self.seals.first().zip(self.seals.last()).is_some_and(|(first, last)| {
            is_contiguous
                && (self.prefix.is_some() || self.get_previous_end(&first.body, window, policy).is_none())
                && self.get_time_at(&last.body, last.body.monotonic_time, policy).is_after(window)
        })
    }

    /// Returns where the record places its robot. The caller checks that the seals are valid and of
    /// one chain, [`Self::list_boot_ends`], [`Self::check_prefix`] and [`Self::is_first_zone_prompt`].
    pub fn locate(&self, area: &Area<'_>, window: Window, policy: &ClockPolicy) -> Presence {
        if self.holes.is_empty() && !self.spans_window(window, policy) {
            return Presence::Unknown;
        }
        area.locate(|index, region| {
            let indexed_absence = self.indexed_absence.filter(|absence| absence.region_index == index);
            region.locate_zone_intervals(self.get_locating_seals(), indexed_absence)
        })
    }
}
