//! The robot's bounds on true time, and the hybrid logical clock that they drive.

use cbb_format::limits::HLC_MERGE_LIMIT;
use cbb_format::system::Anchor;
use cbb_format::{Citation, TimeInterval};

/// The monotonic clock's rate is within one part in this many (200 ppm) of true time.
const DRIFT_DIVISOR: u64 = 5000;

/// What one boot knows about true time. The wall clock has no part in it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct TimeBounds {
    hlc: u64,
    /// The monotonic time at which the clock read `hlc`.
    hlc_monotonic_time: u64,
    anchor: Option<Anchor>,
}

fn advance_lower_bound(bound: u64, since: u64, monotonic_time: u64) -> u64 {
    let elapsed = monotonic_time.saturating_sub(since);
    bound.saturating_add(elapsed - elapsed.div_ceil(DRIFT_DIVISOR))
}

impl TimeBounds {
    /// Starts a boot at `monotonic_time`, after an entry with `previous_hlc`.
    pub fn new(previous_hlc: u64, monotonic_time: u64) -> Self {
        Self { hlc: previous_hlc, hlc_monotonic_time: monotonic_time, anchor: None }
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

    /// Returns the highest lower bound on true time at `monotonic_time`. No anchor makes it step back.
    pub fn read_hlc(&self, monotonic_time: u64) -> u64 {
        let anchored = self.estimate_time(monotonic_time).map_or(0, |estimate| estimate.earliest as u64);
        anchored.max(advance_lower_bound(self.hlc, self.hlc_monotonic_time, monotonic_time)).min(i64::MAX as u64)
    }

    /// Returns the `hlc` of the next entry, which is recorded at `monotonic_time` with `citations`.
    ///
    /// Queries order events through omitted entries by `hlc`, so it must exceed every cited token,
    /// also one that seems to lie in the future. It then keeps the rate of the monotonic clock.
    pub fn advance_hlc(&mut self, monotonic_time: u64, citations: &[Citation]) -> u64 {
        let cited = citations.iter().map(|citation| citation.token.hlc).filter(|&hlc| hlc < HLC_MERGE_LIMIT);
        self.hlc = cited.fold(self.hlc, u64::max).saturating_add(1).max(self.read_hlc(monotonic_time));
        self.hlc_monotonic_time = monotonic_time;
        self.hlc
    }
}
