//! Decides which seals span a window, and so can stand for a robot's entries.

use std::ops::Range;

use cbb_format::{Seal, SealBody};

use crate::{ClockPolicy, EntryTime, Interval, Window, to_signed_time};

/// Returns the indexes of the entries whose zone can have been in force during `window`.
///
/// An entry's zone is in force until the next entry, so the range starts at the last entry that is
/// certainly before the window. Both bounds of `times` must be non-decreasing.
pub fn find_presence_range(times: &[EntryTime], window: Window) -> Range<usize> {
    let before_count = times.partition_point(|time| time.interval.is_before(window));
    let end = times.partition_point(|time| !time.interval.is_after(window));
    before_count.saturating_sub(1).min(end)..end
}

/// Returns the `seals` that are followed by one of another boot. In a proof of absence, each must be on a shutdown entry.
pub fn list_boot_ends(seals: &[Seal]) -> impl Iterator<Item = &Seal> {
    seals.windows(2).filter(|pair| pair[0].body.boot != pair[1].body.boot).map(|pair| &pair[0])
}

/// Bounds the times that seals state, without any entry.
#[derive(Clone, Copy, Debug)]
pub struct SealClock<'a> {
    /// The drift bound.
    pub policy: ClockPolicy,
    /// A seal with a time estimate. It dates the seals of its boot that have none, which are those
    /// that the robot made before it first connected.
    pub reference: Option<&'a SealBody>,
}

impl SealClock<'_> {
    /// Returns the bounds on the time of the sealed entry.
    pub fn get_time(&self, seal: &SealBody) -> Interval {
        self.get_time_at(seal, seal.monotonic_time)
    }

    fn get_time_at(&self, seal: &SealBody, monotonic_time: u64) -> Interval {
        let reference = self.reference.filter(|reference| (reference.chain, reference.boot) == (seal.chain, seal.boot));
        let source = if seal.time_estimate.is_some() { seal } else { reference.unwrap_or(seal) };
        let estimate = source.time_estimate.map_or(Interval::UNBOUNDED, Interval::from);
        self.policy.carry(estimate, to_signed_time(source.monotonic_time), to_signed_time(monotonic_time))
    }

    /// Returns the sequence of the last entry of the preceding zone interval, if a proof of absence that has
    /// `seal` also needs that entry's seal, because the zone interval of `seal` can have begun in `window`.
    pub fn get_previous_zone_interval_end(&self, seal: &SealBody, window: Window) -> Option<u64> {
        let has_begun_before = self.get_time_at(seal, seal.zone_since_monotonic_time).is_before(window);
        seal.zone_since_sequence.checked_sub(1).filter(|_| !has_begun_before)
    }

    /// Returns whether `seals`, in ascending order, state contiguous zone intervals that span all of `window`.
    /// The caller checks their signatures, and [`list_boot_ends`].
    pub fn spans_window(&self, seals: &[Seal], window: Window) -> bool {
        let (Some(first), Some(last)) = (seals.first(), seals.last()) else {
            return false;
        };
        let is_contiguous = seals.windows(2).all(|pair| {
            let (previous, next) = (&pair[0].body, &pair[1].body);
            previous.chain == next.chain
                && matches!(next.boot.checked_sub(previous.boot), Some(0 | 1))
                && previous.sequence.checked_add(1) == Some(next.zone_since_sequence)
        });
        is_contiguous
            && self.get_previous_zone_interval_end(&first.body, window).is_none()
            && self.get_time(&last.body).is_after(window)
    }

    /// Returns the seals before and after `window`, if `seals` are just those, or one of the two.
    /// A seal of boot 0, which only creates the chain, counts as before any window.
    pub fn split_silence<'s>(&self, seals: &'s [Seal], window: Window) -> Option<[Option<&'s SealBody>; 2]> {
        let before =
            seals.first().map(|seal| &seal.body).filter(|seal| seal.boot == 0 || self.get_time(seal).is_before(window));
        let after = seals.last().map(|seal| &seal.body).filter(|seal| self.get_time(seal).is_after(window));
        let is_ascending = before.zip(after).is_none_or(|(before, after)| before.sequence < after.sequence);
        (is_ascending && !seals.is_empty() && before.iter().chain(&after).count() == seals.len())
            .then_some([before, after])
    }
}
