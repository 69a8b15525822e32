//! Derives an interval of true time for every entry of a chain.

use std::ops::Range;

use cbb_format::AnchorSummary;
use cbb_spill::SpillVec;
use serde::{Deserialize, Serialize};

use crate::interval::RECEIPT_DELAY_NS;
use crate::{ChainEntry, EntryKind, EntryTime, Interval, TimeBasis, to_signed_time};

const PARTS_PER_MILLION: u64 = 1_000_000;

/// The assumptions about robot clocks under which estimated bounds hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockPolicy {
    /// Bound on the rate error of a monotonic clock, in parts per million.
    pub drift_ppm: u32,
    /// Bound on the error of a wall clock, in nanoseconds.
    pub wall_error_ns: i64,
    /// A wall clock that reads earlier than this is wrong. It is the robot's enrolment time.
    pub earliest_plausible_time: i64,
    /// Whether a wall clock dates a boot without an anchor. Such bounds can be wrong, so they serve only to
    /// check a version 1 bundle, and to choose among entries that are too many to list.
    pub trusts_wall_clock: bool,
    /// Whether every anchor of a boot bounds all of its entries, as before version 3 of the bundle. Otherwise only
    /// the anchor entries next to an entry do, so that its bounds do not depend on how much of the chain is loaded.
    pub carries_distant_anchors: bool,
    /// Whether a proven bound crosses a hole although the other side contradicts it, as before version 4 of the bundle.
    pub trusts_order_across_holes: bool,
    /// What the chain's own entries do not show.
    pub chain_start: ChainStart,
}

/// A lower bound on the entries of a chain that replaces another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainStart {
    /// The first boot that it applies to.
    pub boot: u32,
    /// The bound.
    pub time: i64,
}

impl ChainStart {
    /// Bounds no entry.
    pub const UNKNOWN: Self = Self { boot: 0, time: i64::MIN };
}

impl ClockPolicy {
    /// The drift bound of an ordinary quartz oscillator, with margin.
    pub const DEFAULT_DRIFT_PPM: u32 = 200;

    /// Creates a policy with the default drift bound for a robot enrolled at `enrolled_at`.
    pub fn new(wall_error_ns: i64, enrolled_at: i64) -> Self {
        Self {
            drift_ppm: Self::DEFAULT_DRIFT_PPM,
            wall_error_ns,
            earliest_plausible_time: enrolled_at,
            trusts_wall_clock: false,
            carries_distant_anchors: false,
            trusts_order_across_holes: false,
            chain_start: ChainStart::UNKNOWN,
        }
    }

    /// Returns the bounds that a seal's time `estimate` gives. The robot derived the estimate from an anchor entry. The
    /// result is slightly wider than the bounds from that entry, so the estimate matters only if the anchor entry is
    /// missing.
    pub fn convert_seal_estimate(&self, estimate: Interval) -> Interval {
        if self.carries_distant_anchors {
            return estimate;
        }
        let margin = (estimate.latest.abs_diff(estimate.earliest) / 100 + 1000) as i64;
        Interval::new(estimate.earliest.saturating_sub(margin), estimate.latest.saturating_add(margin))
    }

    /// Returns the bound on the error of a monotonic clock that advanced by `elapsed_ns`.
    ///
    /// A clock that is slow by `d` needs a correction of `d / (1 - d)`; one more part per million
    /// covers the difference for any `drift_ppm` up to 999.
    fn get_drift_bound(&self, elapsed_ns: i64) -> i64 {
        let milliseconds = elapsed_ns.unsigned_abs().div_ceil(PARTS_PER_MILLION);
        let bound = milliseconds.saturating_mul(u64::from(self.drift_ppm) + 1);
        i64::try_from(bound).unwrap_or(i64::MAX)
    }

    /// Returns the longest true duration in which a monotonic clock with the default drift advances by `elapsed_ns`.
    pub(crate) fn add_drift(elapsed_ns: i64) -> i64 {
        elapsed_ns.saturating_add(Self::new(0, 0).get_drift_bound(elapsed_ns))
    }

    /// Returns the bounds of the instant that a monotonic clock with the default drift read `elapsed_ns` before `interval`.
    pub(crate) fn carry_back(interval: Interval, elapsed_ns: i64) -> Interval {
        Self::new(0, 0).carry(interval, elapsed_ns, 0)
    }

    /// Returns the bounds that the round trip of `anchor` gives at monotonic time `to`.
    pub fn carry_round_trip(&self, anchor: &AnchorSummary, to: i64) -> Interval {
        let [reply, request] = [anchor.reply_monotonic_time, anchor.request_monotonic_time]
            .map(|from| self.carry(anchor.node_time.into(), to_signed_time(from), to));
        Interval::new(reply.earliest, request.latest)
    }

    /// Returns the bounds at monotonic time `to`, given `interval` at monotonic time `from`.
    pub fn carry(&self, interval: Interval, from: i64, to: i64) -> Interval {
        let elapsed = to.saturating_sub(from);
        let drift = self.get_drift_bound(elapsed);
        let mut carried = interval;
        if interval.earliest != i64::MIN {
            carried.earliest = interval.earliest.saturating_add(elapsed).saturating_sub(drift);
        }
        if interval.latest != i64::MAX {
            carried.latest = interval.latest.saturating_add(elapsed).saturating_add(drift);
        }
        carried
    }
}

/// Bounds on the true time at which the robot's monotonic clock had a given reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// Index of the entry that the anchor belongs to. The anchor applies to that entry's boot.
    pub index: usize,
    /// The monotonic clock reading.
    pub monotonic_time: i64,
    /// The bounds. Either side may be unbounded.
    pub interval: Interval,
    /// Whether `interval` bounds the entry at `index` whatever the robot's clocks read.
    pub is_proven: bool,
    /// Whether `interval` is what the robot derived from an earlier anchor entry.
    pub is_seal_estimate: bool,
    /// If set, every boot from this one to the entry's read one monotonic clock.
    pub first_boot: Option<u32>,
}

impl Anchor {
    /// The entry at `index` holds a beacon that did not exist before `earliest`.
    pub fn from_beacon(index: usize, monotonic_time: i64, earliest: i64) -> Self {
        Self {
            index,
            monotonic_time,
            interval: Interval::new(earliest, i64::MAX),
            is_proven: true,
            is_seal_estimate: false,
            first_boot: None,
        }
    }

    /// The recorder received the entry at `index` no later than `latest`.
    pub fn from_receipt(index: usize, monotonic_time: i64, latest: i64) -> Self {
        Self {
            index,
            monotonic_time,
            interval: Interval::new(i64::MIN, latest),
            is_proven: true,
            is_seal_estimate: false,
            first_boot: None,
        }
    }

    /// Returns the bounds that a `cbb.anchor` entry gives: its beacon, and the two ends of its round trip.
    pub fn from_anchor_entry(index: usize, monotonic_time: i64, anchor: &AnchorSummary) -> [Self; 3] {
        let [request, reply] = [anchor.request_monotonic_time, anchor.reply_monotonic_time].map(to_signed_time);
        [
            Self::from_beacon(index, monotonic_time, anchor.proven_earliest),
            Self::from_measurement(index, reply, Interval::new(anchor.node_time.earliest, i64::MAX)),
            Self::from_measurement(index, request, Interval::new(i64::MIN, anchor.node_time.latest)),
        ]
    }

    /// The robot measured `interval` at `monotonic_time`, in the boot of the entry at `index`.
    pub fn from_measurement(index: usize, monotonic_time: i64, interval: Interval) -> Self {
        Self { index, monotonic_time, interval, is_proven: false, is_seal_estimate: false, first_boot: None }
    }

    fn is_beacon(&self) -> bool {
        self.is_proven && self.interval.earliest != i64::MIN
    }

    /// The seal of the entry at `index` states `interval`.
    pub fn from_seal(index: usize, monotonic_time: i64, interval: Interval) -> Self {
        Self { is_seal_estimate: true, ..Self::from_measurement(index, monotonic_time, interval) }
    }

    /// Every boot from `first_boot` to that of the entry at `index` read one monotonic clock.
    pub fn from_shared_clock(index: usize, monotonic_time: i64, first_boot: u32) -> Self {
        Self { first_boot: Some(first_boot), ..Self::from_measurement(index, monotonic_time, Interval::UNBOUNDED) }
    }
}

/// Which clock readings of a boot contradict each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AnomalyCause {
    /// The monotonic clock decreased, or left the drift bound between two anchors.
    MonotonicClock,
    /// The boot has no anchor, and its wall clock jumped or contradicts other bounds.
    WallClock,
    /// A beacon is later than the receipt of an entry that follows it.
    RecorderClock,
}

impl AnomalyCause {
    /// Returns the text of a finding.
    pub fn describe(self) -> &'static str {
        match self {
            Self::MonotonicClock => "the monotonic clock contradicts the time anchors; intervals are the proven bounds",
            Self::WallClock => "the boot has no time anchor and its wall clock is wrong",
            Self::RecorderClock => "a time beacon is later than the receipt of an entry that follows it",
        }
    }
}

/// A boot whose clock readings contradict each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClockAnomaly {
    /// Indexes of the boot's entries.
    pub indexes: Range<usize>,
    /// The contradiction.
    pub cause: AnomalyCause,
}

/// The result of [`estimate_times`].
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// One element per entry. Both bounds of `interval` are non-decreasing.
    pub times: SpillVec<EntryTime>,
    /// The boots with a contradiction, in ascending order.
    pub anomalies: Vec<ClockAnomaly>,
}

/// Returns the bounds on the true time of each of `entries`.
///
/// `anchors` must be sorted by `index`, and each `index` must be within `entries`.
pub fn estimate_times(entries: &[ChainEntry], anchors: &[Anchor], policy: &ClockPolicy) -> Timeline {
    let mut timeline = Timeline { times: get_proven_times(entries.len(), anchors), anomalies: Vec::new() };
    let mut boots = Vec::new();
    let mut start = 0;
    for boot_entries in entries.chunk_by(|left, right| left.boot == right.boot) {
        let end = start + boot_entries.len();
        let first_anchor = anchors.partition_point(|anchor| anchor.index < start);
        let anchor_end = anchors.partition_point(|anchor| anchor.index < end);
        let boot = Boot { start, entries: boot_entries, anchors: &anchors[first_anchor..anchor_end], policy };
        if let Err(cause) = boot.estimate(&mut timeline.times[start..end]) {
            timeline.widen(start..end, cause);
        }
        start = end;
        boots.push(boot);
    }
    // A wall clock is the weaker evidence, so it is discarded first when two boots conflict.
    timeline.widen_conflicting_boots(&boots, TimeBasis::WallClock, AnomalyCause::WallClock);
    timeline.widen_conflicting_boots(&boots, TimeBasis::Estimated, AnomalyCause::MonotonicClock);
    let shares_clock = list_shared_clocks(&boots);
    if !policy.trusts_wall_clock {
        timeline.carry_across_boots(&boots, &shares_clock);
        timeline.check_wall_clocks(&boots);
    }
    if !policy.carries_distant_anchors {
        timeline.check_shared_clocks(&boots, &shares_clock);
    }
    timeline.tighten_along_chain();
    if !policy.trusts_order_across_holes
        && timeline.anomalies.iter().any(|anomaly| anomaly.cause == AnomalyCause::RecorderClock)
    {
        timeline.widen_contradicting_runs(entries, anchors);
    }
    // Boot 0 only creates the chain, which may be long before its enrolment.
    timeline
        .anomalies
        .retain(|anomaly| anomaly.cause != AnomalyCause::WallClock || entries[anomaly.indexes.start].boot > 0);
    timeline.anomalies.sort_by_key(|anomaly| anomaly.indexes.start);
    timeline
}

/// Returns, for each boot, whether it read the monotonic clock of the boot before it.
fn list_shared_clocks(boots: &[Boot<'_>]) -> Vec<bool> {
    let (mut shares_clock, mut first_boot) = (vec![false; boots.len()], u32::MAX);
    for index in (1..boots.len()).rev() {
        first_boot = boots[index].anchors.iter().filter_map(|anchor| anchor.first_boot).fold(first_boot, u32::min);
        let (previous, next) = (boots[index - 1].get_last_entry(), &boots[index].entries[0]);
        shares_clock[index] = first_boot <= previous.boot && previous.monotonic_time <= next.monotonic_time;
    }
    shares_clock
}

/// Propagates beacons forwards and receipts backwards. The intervals may be empty.
fn get_proven_times(entry_count: usize, anchors: &[Anchor]) -> SpillVec<EntryTime> {
    let unbounded = EntryTime { interval: Interval::UNBOUNDED, proven: Interval::UNBOUNDED, basis: TimeBasis::Proven };
    let mut times = SpillVec::from_iter(std::iter::repeat_n(unbounded, entry_count));
    for anchor in anchors.iter().filter(|anchor| anchor.is_proven) {
        let proven = &mut times[anchor.index].proven;
        *proven = proven.intersect(anchor.interval);
    }
    let mut earliest = i64::MIN;
    for time in times.iter_mut() {
        earliest = earliest.max(time.proven.earliest);
        time.proven.earliest = earliest;
    }
    let mut latest = i64::MAX;
    for time in times.iter_mut().rev() {
        latest = latest.min(time.proven.latest);
        time.proven.latest = latest;
        time.interval = time.proven;
    }
    times
}

/// The consecutive entries of one boot, with their anchors.
struct Boot<'a> {
    start: usize,
    entries: &'a [ChainEntry],
    anchors: &'a [Anchor],
    policy: &'a ClockPolicy,
}

impl Boot<'_> {
    fn get_indexes(&self) -> Range<usize> {
        self.start..self.start + self.entries.len()
    }

    fn get_last_entry(&self) -> &ChainEntry {
        &self.entries[self.entries.len() - 1]
    }

    fn estimate(&self, times: &mut [EntryTime]) -> Result<(), AnomalyCause> {
        if times.iter().any(|time| time.proven.is_empty()) {
            return Err(AnomalyCause::RecorderClock);
        }
        if !self.entries.is_sorted_by_key(|entry| entry.monotonic_time) {
            return Err(AnomalyCause::MonotonicClock);
        }
        self.apply_anchors(self.anchors.iter(), false, times)?;
        if self.anchors.iter().any(|anchor| anchor.interval.earliest != i64::MIN) {
            if self.policy.carries_distant_anchors {
                return Ok(());
            }
            // A query loads any number of the distant anchors and the receipts, so they only check the clock.
            for EntryTime { interval, proven, .. } in times.iter_mut() {
                *interval = Interval::new(proven.earliest, proven.latest.saturating_add(RECEIPT_DELAY_NS));
            }
            // So do the seals, of which it has the one at each end of a run, unless there is no anchor entry.
            let has_beacon = self.anchors.iter().any(Anchor::is_beacon);
            let is_used =
                |anchor: &&Anchor| anchor.is_beacon() || !(anchor.is_proven || (has_beacon && anchor.is_seal_estimate));
            return self.apply_anchors(self.anchors.iter().filter(is_used), true, times);
        }
        if !self.policy.trusts_wall_clock {
            times.iter_mut().for_each(|time| time.basis = TimeBasis::Unanchored);
            return Ok(());
        }
        // A node without confirmed time issues no receipt, so nothing would refute a wall clock that is ahead.
        if times[0].interval.latest == i64::MAX { Ok(()) } else { self.apply_wall_clock(times) }
    }

    /// Narrows `times` by `anchors`, in both directions. If `is_local`, none is carried past an anchor entry.
    fn apply_anchors<'a>(
        &self,
        anchors: impl DoubleEndedIterator<Item = &'a Anchor> + Clone,
        is_local: bool,
        times: &mut [EntryTime],
    ) -> Result<(), AnomalyCause> {
        let indexes = 0..self.entries.len();
        self.carry_anchors(indexes.clone(), anchors.clone(), is_local, times);
        self.carry_anchors(indexes.rev(), anchors.rev(), is_local, times);
        if times.iter().any(|time| time.interval.is_empty()) { Err(AnomalyCause::MonotonicClock) } else { Ok(()) }
    }

    /// Carries the tightest lower and upper anchor seen so far in the direction of `indexes`.
    fn carry_anchors<'a>(
        &self,
        indexes: impl Iterator<Item = usize>,
        anchors: impl Iterator<Item = &'a Anchor> + Clone,
        is_local: bool,
        times: &mut [EntryTime],
    ) {
        let mut anchors = anchors.peekable();
        let mut lower: Option<&Anchor> = None;
        let mut upper: Option<&Anchor> = None;
        for index in indexes {
            let monotonic_time = self.entries[index].monotonic_time;
            let carry = |anchor: &Anchor| self.policy.carry(anchor.interval, anchor.monotonic_time, monotonic_time);
            let mut bounds = Interval::new(
                lower.map_or(i64::MIN, |anchor| carry(anchor).earliest),
                upper.map_or(i64::MAX, |anchor| carry(anchor).latest),
            );
            times[index].interval = times[index].interval.intersect(bounds);
            let is_own = |anchor: &&Anchor| anchor.index == self.start + index;
            if is_local
                && anchors.peek().is_some_and(is_own)
                && anchors.clone().take_while(is_own).any(Anchor::is_beacon)
            {
                (lower, upper, bounds) = (None, None, Interval::UNBOUNDED);
            }
            while let Some(anchor) = anchors.next_if(is_own) {
                let carried = carry(anchor);
                if carried.earliest > bounds.earliest {
                    lower = Some(anchor);
                }
                if carried.latest < bounds.latest {
                    upper = Some(anchor);
                }
                bounds = bounds.intersect(carried);
            }
            times[index].interval = times[index].interval.intersect(bounds);
            times[index].basis = TimeBasis::Estimated;
        }
    }

    /// Bounds a boot without an anchor by its wall clock.
    ///
    /// The bounds use the extremes of the offset between the wall clock and the monotonic clock, so
    /// they hold if any one reading of the boot is within the error bound and the drift is small.
    fn apply_wall_clock(&self, times: &mut [EntryTime]) -> Result<(), AnomalyCause> {
        let error = self.policy.wall_error_ns;
        let (mut minimum_offset, mut maximum_offset) = (i64::MAX, i64::MIN);
        for entry in self.entries {
            let offset = entry.wall_time.saturating_sub(entry.monotonic_time);
            minimum_offset = minimum_offset.min(offset);
            maximum_offset = maximum_offset.max(offset);
            // A genesis entry precedes the enrolment that registers it.
            let is_implausible = entry.wall_time.saturating_add(error) < self.policy.earliest_plausible_time;
            if is_implausible && entry.kind != EntryKind::Genesis {
                return Err(AnomalyCause::WallClock);
            }
        }
        let duration = self.get_last_entry().monotonic_time.saturating_sub(self.entries[0].monotonic_time);
        let allowed_spread = error.saturating_mul(2).saturating_add(self.policy.get_drift_bound(duration));
        if maximum_offset.saturating_sub(minimum_offset) > allowed_spread {
            return Err(AnomalyCause::WallClock);
        }
        for (entry, time) in self.entries.iter().zip(times) {
            let bounds = Interval::new(
                entry.monotonic_time.saturating_add(minimum_offset).saturating_sub(error),
                entry.monotonic_time.saturating_add(maximum_offset).saturating_add(error),
            );
            time.interval = time.interval.intersect(bounds);
            time.basis = TimeBasis::WallClock;
            if time.interval.is_empty() {
                return Err(AnomalyCause::WallClock);
            }
        }
        Ok(())
    }
}

impl Timeline {
    /// Replaces the bounds at `indexes` with the proven bounds and records the anomaly.
    fn widen(&mut self, indexes: Range<usize>, cause: AnomalyCause) {
        for time in &mut self.times[indexes.clone()] {
            if time.proven.is_empty() {
                time.proven = Interval::new(time.proven.latest, time.proven.earliest);
            }
            time.interval = time.proven;
            time.basis = TimeBasis::Proven;
        }
        self.anomalies.push(ClockAnomaly { indexes, cause });
    }

    /// Widens each boot with the given `basis` that is out of order with another boot.
    fn widen_conflicting_boots(&mut self, boots: &[Boot<'_>], basis: TimeBasis, cause: AnomalyCause) {
        let ends: Vec<Interval> = boots
            .iter()
            .map(Boot::get_indexes)
            .map(|boot| {
                Interval::new(self.times[boot.end - 1].interval.earliest, self.times[boot.start].interval.latest)
            })
            .collect();
        let mut is_conflicting = vec![false; boots.len()];
        let mut earliest = i64::MIN;
        for (index, end) in ends.iter().enumerate() {
            is_conflicting[index] |= earliest > end.latest;
            earliest = earliest.max(end.earliest);
        }
        let mut latest = i64::MAX;
        for (index, end) in ends.iter().enumerate().rev() {
            is_conflicting[index] |= end.earliest > latest;
            latest = latest.min(end.latest);
        }
        for (boot, is_conflicting) in boots.iter().zip(is_conflicting) {
            if is_conflicting && self.times[boot.start].basis == basis {
                self.widen(boot.get_indexes(), cause);
            }
        }
    }

    /// Bounds each unanchored boot by the adjacent entry of the boot before it, and then of the boot after
    /// it. Other boots keep their own bounds, which so do not depend on how much of the chain is loaded.
    fn carry_across_boots(&mut self, boots: &[Boot<'_>], shares_clock: &[bool]) {
        let is_unanchored =
            Vec::from_iter(boots.iter().map(|boot| self.times[boot.start].basis == TimeBasis::Unanchored));
        for (boot, _) in boots.iter().zip(&is_unanchored).filter(|(_, is_unanchored)| **is_unanchored) {
            let ChainStart { boot: first_boot, time } = boot.policy.chain_start;
            if time != i64::MIN && boot.entries[0].boot >= first_boot {
                self.carry_into_boot(boot, Interval::new(time, i64::MAX), &boot.entries[0], TimeBasis::Unanchored);
            }
        }
        for index in (1..boots.len()).filter(|&index| is_unanchored[index]) {
            let (boot, source) = (&boots[index], self.times[boots[index].start - 1]);
            if shares_clock[index] {
                self.carry_into_boot(boot, source.interval, boots[index - 1].get_last_entry(), source.basis);
            } else {
                let bounds = Interval::new(source.interval.earliest, i64::MAX);
                self.carry_into_boot(boot, bounds, &boot.entries[0], TimeBasis::Unanchored);
            }
        }
        for index in (1..boots.len()).rev().filter(|&index| is_unanchored[index - 1]) {
            let (boot, source) = (&boots[index - 1], self.times[boots[index].start]);
            if shares_clock[index] {
                self.carry_into_boot(boot, source.interval, &boots[index].entries[0], source.basis);
            } else {
                let bounds = Interval::new(i64::MIN, source.interval.latest);
                self.carry_into_boot(boot, bounds, boot.get_last_entry(), TimeBasis::Unanchored);
            }
        }
    }

    /// Narrows `boot`, unless it is widened, by `bounds`, which have `basis` and hold at the monotonic
    /// time of `entry`.
    fn carry_into_boot(&mut self, boot: &Boot<'_>, bounds: Interval, entry: &ChainEntry, basis: TimeBasis) {
        let times = &mut self.times[boot.get_indexes()];
        if times[0].basis == TimeBasis::Proven {
            return;
        }
        for (own, time) in boot.entries.iter().zip(&mut *times) {
            time.interval =
                time.interval.intersect(boot.policy.carry(bounds, entry.monotonic_time, own.monotonic_time));
            time.basis = if basis == TimeBasis::Estimated { basis } else { time.basis };
        }
        if times.iter().any(|time| time.interval.is_empty()) {
            self.widen(boot.get_indexes(), AnomalyCause::MonotonicClock);
        }
    }

    /// Widens the entries from one anchor entry to the boot of the next, if the clock that they share jumped between the two.
    /// An anchor that a run repeats from an earlier one has no newer beacon, and so does not count.
    fn check_shared_clocks(&mut self, boots: &[Boot<'_>], shares_clock: &[bool]) {
        let (mut previous, mut latest_beacon): (Option<(usize, &[Anchor])>, _) = (None, i64::MIN);
        for (boot_index, boot) in boots.iter().enumerate() {
            previous = previous.filter(|_| shares_clock[boot_index]);
            for anchors in boot.anchors.chunk_by(|left, right| left.index == right.index) {
                let is_new = |anchor: &&Anchor| anchor.is_beacon() && anchor.interval.earliest > latest_beacon;
                let Some(beacon) = anchors.iter().find(is_new) else { continue };
                latest_beacon = beacon.interval.earliest;
                let Some((first_boot, earlier)) = previous.replace((boot_index, anchors)) else { continue };
                let carry =
                    |anchor: &Anchor| boot.policy.carry(anchor.interval, anchor.monotonic_time, beacon.monotonic_time);
                let bounds = earlier.iter().chain(anchors).map(carry).fold(Interval::UNBOUNDED, Interval::intersect);
                for Range { start, end } in boots[first_boot..boot_index].iter().map(Boot::get_indexes) {
                    let start = start.max(earlier[0].index + 1);
                    if bounds.is_empty() && start < end && self.times[start].basis != TimeBasis::Proven {
                        self.widen(start..end, AnomalyCause::MonotonicClock);
                    }
                }
            }
        }
    }

    /// Reports each unanchored boot whose wall clock is wrong. That changes no bound.
    fn check_wall_clocks(&mut self, boots: &[Boot<'_>]) {
        for boot in boots {
            let times = &self.times[boot.get_indexes()];
            if times[0].basis == TimeBasis::Unanchored
                && times[0].interval.latest != i64::MAX
                && let Err(cause) = boot.apply_wall_clock(&mut SpillVec::from_iter(times.iter().copied()))
            {
                self.anomalies.push(ClockAnomaly { indexes: boot.get_indexes(), cause });
            }
        }
    }

    /// Widens the entries whose proven bounds cross a hole at which an earlier beacon exceeds a later receipt. The two sides
    /// can be branches of a fork whose common sequences retention has deleted, so each entry needs the bounds of its own side.
    fn widen_contradicting_runs(&mut self, entries: &[ChainEntry], anchors: &[Anchor]) {
        let joint = get_proven_times(entries.len(), anchors);
        let is_contradicted = |index: &usize| {
            !entries[*index].is_linked && joint[index - 1].proven.earliest > joint[*index].proven.latest
        };
        let mut start = 0;
        for end in (1..entries.len()).filter(is_contradicted).chain([entries.len()]) {
            let [first, last] = [start, end].map(|index| anchors.partition_point(|anchor| anchor.index < index));
            let own_anchors = Vec::from_iter(
                anchors[first..last].iter().map(|anchor| Anchor { index: anchor.index - start, ..*anchor }),
            );
            for (index, own) in (start..end).zip(get_proven_times(end - start, &own_anchors).iter()) {
                if own.proven != joint[index].proven {
                    let (time, own, joint) = (&mut self.times[index], own.proven, joint[index].proven);
                    let earliest = own.earliest.min(joint.latest).min(time.interval.earliest);
                    let interval = Interval::new(earliest, own.latest.max(joint.earliest).max(time.interval.latest));
                    *time = EntryTime { interval, proven: interval, basis: TimeBasis::Proven };
                }
            }
            start = end;
        }
        for index in (1..entries.len()).rev() {
            let (next, interval) = (self.times[index].interval, &mut self.times[index - 1].interval);
            interval.earliest = interval.earliest.min(next.earliest);
        }
        for index in 1..entries.len() {
            let (previous, interval) = (self.times[index - 1].interval, &mut self.times[index].interval);
            interval.latest = interval.latest.max(previous.latest);
        }
    }

    /// Applies chain order: no entry is earlier than its predecessor.
    fn tighten_along_chain(&mut self) {
        for index in 1..self.times.len() {
            let previous = self.times[index - 1];
            let time = &mut self.times[index];
            if previous.interval.earliest > time.interval.earliest {
                time.interval.earliest = previous.interval.earliest;
                time.interval.latest = time.interval.latest.max(time.interval.earliest);
                time.basis = time.basis.max(previous.basis);
            }
        }
        for index in (1..self.times.len()).rev() {
            let next = self.times[index];
            let time = &mut self.times[index - 1];
            if next.interval.latest < time.interval.latest {
                time.interval.latest = next.interval.latest;
                time.basis = time.basis.max(next.basis);
            }
        }
    }
}
