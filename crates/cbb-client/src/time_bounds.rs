//! The robot's bounds on true time, and the hybrid logical clock that they drive.

use cbb_format::system::Anchor;
use cbb_format::{Citation, TimeInterval};

/// The monotonic clock's rate is within one part in this many (200 ppm) of true time.
const DRIFT_DIVISOR: u64 = 5000;

/// 2000-01-01, which is before any true time. The tokens of robots that have never connected are
/// below it, so such robots merge each other's, and queries need not walk their citations.
const CERTAIN_PAST_NS: u64 = 946_684_800_000_000_000;

/// What one boot knows about true time. The wall clock has no part in it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct TimeBounds {
    /// A lower bound from an earlier boot, and the monotonic time from which it holds.
    inherited: (u64, u64),
    anchor: Option<Anchor>,
}

fn advance_lower_bound(bound: u64, since: u64, monotonic_time: u64) -> u64 {
    let elapsed = monotonic_time.saturating_sub(since);
    bound.saturating_add(elapsed - elapsed.div_ceil(DRIFT_DIVISOR))
}

impl TimeBounds {
    /// Starts a boot at `monotonic_time`, after an entry with `previous_hlc`.
    pub fn new(previous_hlc: u64, monotonic_time: u64) -> Self {
        Self { inherited: (previous_hlc, monotonic_time), anchor: None }
    }

    pub fn set_anchor(&mut self, anchor: Anchor) {
        self.anchor = Some(anchor);
    }

    /// Returns the true time at `monotonic_time`, which is not before the latest anchor's reply.
    pub fn estimate_time(&self, monotonic_time: u64) -> Option<TimeInterval> {
        let anchor = self.anchor.as_ref()?;
        let earliest =
            advance_lower_bound(anchor.node_time.earliest.max(0) as u64, anchor.reply_monotonic_time, monotonic_time);
        let longest_elapsed = monotonic_time.saturating_sub(anchor.request_monotonic_time);
        let latest = (anchor.node_time.latest)
            .saturating_add_unsigned(longest_elapsed)
            .saturating_add_unsigned(longest_elapsed.div_ceil(DRIFT_DIVISOR - 1));
        Some(TimeInterval { earliest: 0i64.saturating_add_unsigned(earliest), latest })
    }

    /// Returns the `hlc` of an entry at `monotonic_time` that has `citations`.
    ///
    /// A token above the upper bound is not merged, so no peer can move this clock past true time.
    /// Without an anchor there is no upper bound, and only a token below [`CERTAIN_PAST_NS`] is
    /// merged. Every input is at most `i64::MAX`, which leaves more increments than a chain has
    /// sequence numbers.
    pub fn compute_hlc(&self, previous_hlc: u64, monotonic_time: u64, citations: &[Citation]) -> u64 {
        let (lower_bound, merge_limit) = match self.estimate_time(monotonic_time) {
            Some(estimate) => (estimate.earliest as u64, estimate.latest.max(0) as u64),
            None => {
                let (bound, since) = self.inherited;
                (advance_lower_bound(bound, since, monotonic_time).min(i64::MAX as u64), CERTAIN_PAST_NS)
            }
        };
        (citations.iter().map(|citation| citation.token.hlc))
            .filter(|&hlc| hlc < merge_limit)
            .fold(previous_hlc, u64::max)
            .saturating_add(1)
            .max(lower_bound)
    }
}
