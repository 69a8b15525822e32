//! Decides from index summaries which entries of a chain a window needs.
//!
//! A summary's first and last entries stand for all of its entries, and get their bounds from the
//! same clock model as decoded entries. So the brackets chosen here hold after decoding.

use std::ops::{Range, RangeInclusive};

use cbb_format::{NameHash, SequenceRange, SequenceSet, Summary, SummaryFlags};
use serde::{Deserialize, Serialize};

use crate::{Anchor, Area, ChainEntry, ClockPolicy, Interval, Window, estimate_times, to_signed_time};

/// The number of summaries after a window that are tried for a seal which is certainly after it.
const MAX_SEAL_CANDIDATES: usize = 8;

/// A run with fewer entries is cheap to read, and then proves its own holes.
const MIN_ATTESTED_ENTRIES: u64 = 500;

/// The result of [`narrow_window`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Narrowed {
    /// What to fetch, in ascending order: the window, an entry on each side of it, and the nearest
    /// time anchor on each side.
    pub sequences: Vec<RangeInclusive<u64>>,
    /// Indexes of the summaries that can have entries in the window.
    pub overlapping: Range<usize>,
    /// Indexes of the summaries from the bracket before the window to the bracket after it.
    pub bracketed: Range<usize>,
    /// Whether one hash-linked run of one boot, without an overflow, spans the window.
    pub is_regular: bool,
}

impl Narrowed {
    /// Returns all of `summaries`, which need not be of one branch.
    pub fn from_all(summaries: &[&Summary]) -> Self {
        let held: SequenceSet = summaries.iter().map(|summary| summary.range.sequences).collect();
        let sequences = held.get_ranges().iter().map(|range| range.first..=range.last).collect();
        Self { sequences, overlapping: 0..summaries.len(), bracketed: 0..summaries.len(), is_regular: false }
    }

    /// Returns `sequences` as a set.
    pub fn to_sequence_set(&self) -> SequenceSet {
        self.sequences.iter().map(|range| SequenceRange::new(*range.start(), *range.end())).collect()
    }
}

/// Returns what to fetch for `window`, given the `summaries` of one stream by first sequence.
pub fn narrow_window(summaries: &[&Summary], window: Window, policy: &ClockPolicy) -> Narrowed {
    if summaries.is_empty() || has_branches(summaries) {
        return Narrowed::from_all(summaries);
    }
    let all = 0..summaries.len();
    let bounds = estimate_summary_times(summaries.iter().copied(), policy);
    let overlapping_start = bounds.partition_point(|[_, last]| last.is_before(window));
    let overlapping =
        overlapping_start..bounds.partition_point(|[first, _]| !first.is_after(window)).max(overlapping_start);
    let first_bracket = bounds.iter().rposition(|[first, _]| first.is_before(window));
    let last_bracket = bounds.iter().position(|[_, last]| last.is_after(window));
    let mut bracketed = first_bracket.unwrap_or(0)..last_bracket.map_or(all.end, |index| index + 1);

    // Summaries that are not fetched contribute no bounds, so confirm the brackets without them.
    let (mut step, mut receipt) = (1, None);
    let indexes = loop {
        let has_anchor = |index: &usize| !summaries[*index].anchors.is_empty();
        // A bracket with an anchor of its outer boot needs none beyond it.
        let is_anchored = |summary: &Summary, boot| summary.anchors.iter().any(|anchor| anchor.boot == boot);
        let (first, last) = (summaries[bracketed.start], summaries[bracketed.end - 1]);
        let anchor_before = (0..bracketed.start).rfind(has_anchor).filter(|_| !is_anchored(first, first.first.boot));
        let anchor_after = (bracketed.end..all.end).find(has_anchor).filter(|_| !is_anchored(last, last.last.boot));
        let mut indexes: Vec<usize> =
            anchor_before.into_iter().chain(bracketed.clone()).chain(anchor_after).chain(receipt).collect();
        indexes.sort_unstable();
        indexes.dedup();
        let bounds = estimate_summary_times(indexes.iter().map(|&index| summaries[index]), policy);
        let bounds = &bounds[usize::from(anchor_before.is_some())..][..bracketed.len()];
        let is_start_weaker = first_bracket.is_some() && !bounds[0][0].is_before(window);
        if is_start_weaker && receipt.is_none() {
            receipt = Some(find_tightest_receipt(summaries, bracketed.start));
            continue;
        }
        let must_extend_start = bracketed.start > 0 && is_start_weaker;
        let must_extend_end = bracketed.end < all.end && !bounds[bounds.len() - 1][1].is_after(window);
        if !must_extend_start && !must_extend_end {
            break indexes;
        }
        bracketed.start = bracketed.start.saturating_sub(step * usize::from(must_extend_start));
        bracketed.end = (bracketed.end + step * usize::from(must_extend_end)).min(all.end);
        step *= 2;
    };

    let mut sequences: Vec<RangeInclusive<u64>> = Vec::new();
    for index in indexes {
        let range = summaries[index].range.sequences;
        match sequences.last_mut() {
            Some(previous) if *previous.end() + 1 >= range.first => *previous = *previous.start()..=range.last,
            _ => sequences.push(range.first..=range.last),
        }
    }
    let run = &summaries[bracketed.clone()];
    let is_regular = (first_bracket.is_some() || run[0].range.sequences.first == 0)
        && last_bracket.is_some()
        && run.windows(2).all(|pair| pair[0].range.is_continued_by(&pair[1].range))
        && run[0].first.boot == run[run.len() - 1].last.boot
        && !run.iter().any(|summary| summary.flags.intersects(SummaryFlags::OVERFLOW));
    Narrowed { sequences, overlapping, bracketed, is_regular }
}

/// The seals that can replace a robot's entries in the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresencePlan {
    /// For an absence: the last seal, to which [`SealClock::get_previous_stay_end`] adds the others.
    /// For a silence: the seals on each side of the window.
    ///
    /// [`SealClock::get_previous_stay_end`]: crate::SealClock::get_previous_stay_end
    pub sequences: Vec<u64>,
    /// The seal that dates them, if they have no time estimate.
    pub reference: Option<u64>,
    /// True if the robot is covered and was elsewhere; false if it is incomplete.
    pub is_continuous: bool,
    /// For an incomplete robot that was elsewhere in the stored part of the window: the other parts.
    /// Empty if nothing is stored in the window.
    pub holes: Vec<Hole>,
}

/// Entries that the recorder lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hole {
    /// The first missing entry.
    pub first_sequence: u64,
    /// The last missing entry, or `u64::MAX` after the head of the chain.
    pub last_sequence: u64,
    /// No missing entry is earlier.
    pub from: i64,
    /// No missing entry is later.
    pub to: i64,
    /// The zone of the entry before the hole, or the empty name.
    pub last_zone: String,
}

/// Returns the seals that stand for the entries of `narrowed`, if the answer needs none of those.
/// The seals themselves may fall short, so confirm the plan with a [`SealClock`](crate::SealClock).
pub fn plan_presence(
    summaries: &[&Summary],
    narrowed: &Narrowed,
    window: Window,
    policy: &ClockPolicy,
    area: &Area<'_>,
) -> Option<PresencePlan> {
    // Returns the time of the final seal of a summary, and the reference seal that it depends on.
    let date_seal = |index: usize| {
        let last = summaries[index].last;
        let mut same_boot = summaries[index..].iter().take_while(|summary| summary.last.boot == last.boot);
        let (source, estimate) = same_boot.find_map(|summary| Some((summary, summary.time_estimate?)))?;
        let time = policy.carry(
            estimate.into(),
            to_signed_time(source.last.monotonic_time),
            to_signed_time(last.monotonic_time),
        );
        Some((time, summaries[index].time_estimate.is_none().then_some(source.range.sequences.last)))
    };
    let get_sequence = |index: usize| summaries[index].range.sequences.last;

    if is_absent(summaries, narrowed, area) {
        let candidates = (narrowed.bracketed.end - 1..summaries.len()).take(MAX_SEAL_CANDIDATES);
        let mut dated = candidates.filter_map(|index| Some((index, date_seal(index)?)));
        let (index, (_, reference)) = dated.find(|(_, (time, _))| time.is_after(window))?;
        return Some(PresencePlan {
            sequences: vec![get_sequence(index)],
            reference,
            is_continuous: true,
            holes: Vec::new(),
        });
    }
    let mut plan = PresencePlan { sequences: Vec::new(), reference: None, is_continuous: false, holes: Vec::new() };
    if summaries.is_empty() || !narrowed.overlapping.is_empty() {
        // A zone query during a storm, or up to the present, would otherwise read most of the site.
        let run_start = narrowed.bracketed.start;
        let is_before = |&index: &usize| date_seal(index).is_some_and(|(time, _)| time.is_before(window));
        let is_after = |&index: &usize| date_seal(index).is_some_and(|(time, _)| time.is_after(window));
        let before = (run_start.saturating_sub(1)..narrowed.overlapping.start).rfind(is_before);
        let run = &summaries[before.map_or(run_start, |index| index.min(run_start))..narrowed.bracketed.end];
        plan.holes = list_holes_elsewhere(run, summaries, window, policy, area)?;
        let after = match plan.holes[..] {
            [Hole { last_sequence: u64::MAX, .. }] => None,
            _ => Some((narrowed.bracketed.end - 1..summaries.len()).take(MAX_SEAL_CANDIDATES).find(is_after)?),
        };
        for index in before.into_iter().chain(after) {
            plan.sequences.push(get_sequence(index));
            plan.reference = plan.reference.or(date_seal(index)?.1);
        }
        return (!plan.sequences.is_empty()).then_some(plan);
    }
    let after_index = narrowed.overlapping.start;
    let next_sequence = after_index.checked_sub(1).map_or(0, |index| get_sequence(index) + 1);
    if summaries.get(after_index).is_some_and(|after| after.range.sequences.first == next_sequence) {
        return None;
    }
    for index in after_index.saturating_sub(1)..summaries.len().min(after_index + 1) {
        let (time, reference) = date_seal(index)?;
        if time.overlaps(window) {
            return None;
        }
        plan.sequences.push(get_sequence(index));
        plan.reference = plan.reference.or(reference);
    }
    Some(plan)
}

/// Returns the holes of `window` in `run`, which is a part of `summaries`, if there are any, and the
/// run is large, outside the zones of `area`, and has nothing else that an answer can need.
fn list_holes_elsewhere(
    run: &[&Summary],
    summaries: &[&Summary],
    window: Window,
    policy: &ClockPolicy,
    area: &Area<'_>,
) -> Option<Vec<Hole>> {
    let (first, last) = (run.first()?, run.last()?);
    let irregular = [SummaryFlags::UNMERGED, SummaryFlags::OVERFLOW, SummaryFlags::REDACTED, SummaryFlags::EXPIRED];
    let is_irrelevant = |summary: &&Summary| {
        summary.subjects.is_empty() && !irregular.iter().any(|&flag| summary.flags.intersects(flag))
    };
    let entry_count: u64 = run.iter().map(|summary| summary.range.sequences.get_count()).sum();
    if entry_count < MIN_ATTESTED_ENTRIES
        || first.first.boot != last.last.boot
        || !is_outside_zones(run, area)
        || !run.iter().all(is_irrelevant)
        || has_branches(summaries)
    {
        return None;
    }
    let open_end =
        Hole { first_sequence: 0, last_sequence: u64::MAX, from: i64::MIN, to: i64::MAX, last_zone: String::new() };
    let (mut holes, mut next) = (Vec::new(), open_end.clone());
    for (summary, [start, end]) in summaries.iter().zip(estimate_summary_times(summaries.iter().copied(), policy)) {
        let sequences = summary.range.sequences;
        if sequences.first > next.first_sequence {
            holes.push(Hole { last_sequence: sequences.first - 1, to: start.latest, ..next });
        }
        let last_zone = summary.last_zone.to_string();
        next = Hole { first_sequence: sequences.last + 1, from: end.earliest, last_zone, ..open_end };
    }
    holes.push(next);
    holes.retain(|hole| Interval::new(hole.from, hole.to).overlaps(window));
    (!holes.is_empty()).then_some(holes)
}

fn is_outside_zones(run: &[&Summary], area: &Area<'_>) -> bool {
    let is_outside = |hash: NameHash| run.iter().all(|summary| !summary.zones.contains(&hash));
    !area.zones.is_empty() && area.zones.iter().map(|zone| NameHash::new(zone)).all(is_outside)
}

/// Returns whether the robot is covered and outside `area`, with no entry that a result can need.
fn is_absent(summaries: &[&Summary], narrowed: &Narrowed, area: &Area<'_>) -> bool {
    let run = &summaries[narrowed.bracketed.clone()];
    let is_outside_circle = area
        .circle
        .is_some_and(|circle| !run.iter().filter_map(|summary| summary.bounds).any(|bounds| circle.intersects(bounds)));
    let is_needed =
        run.iter().any(|summary| !summary.subjects.is_empty() || summary.flags.intersects(SummaryFlags::UNMERGED));
    narrowed.is_regular && !is_needed && (is_outside_zones(run, area) || is_outside_circle)
}

/// Returns the summary whose receipt, carried back along the monotonic clock, best bounds the first
/// entry of the summary at `start`. That decides the upper bounds of a boot without an anchor.
fn find_tightest_receipt(summaries: &[&Summary], start: usize) -> usize {
    let same_boot =
        (start..summaries.len()).take_while(|&index| summaries[index].last.boot == summaries[start].first.boot);
    let get_boot_time_bound = |&index: &usize| {
        summaries[index].received_at.saturating_sub(to_signed_time(summaries[index].last.monotonic_time))
    };
    same_boot.min_by_key(get_boot_time_bound).unwrap_or(start)
}

/// Returns whether summaries overlap or conflict, so that they are not one ascending list.
fn has_branches(summaries: &[&Summary]) -> bool {
    summaries.windows(2).any(|pair| {
        let (previous, next) = (&pair[0].range, &pair[1].range);
        !previous.is_continued_by(next) && next.sequences.first <= previous.sequences.last + 1
    })
}

/// Returns the bounds of the first and the last entry of each of the ascending `summaries`.
pub fn estimate_summary_times<'a>(
    summaries: impl Iterator<Item = &'a Summary>,
    policy: &ClockPolicy,
) -> Vec<[Interval; 2]> {
    let (entries, anchors, ends) = list_clock_readings(summaries);
    let times = estimate_times(&entries, &anchors, policy).times;
    ends.into_iter().map(|indexes| indexes.map(|index| times[index].interval)).collect()
}

/// Returns each boot whose clock readings in the ascending `summaries` contradict each other.
pub fn find_clock_anomalies<'a>(
    summaries: impl Iterator<Item = &'a Summary>,
    policy: &ClockPolicy,
) -> Vec<(u32, crate::AnomalyCause)> {
    let (entries, anchors, _) = list_clock_readings(summaries);
    let anomalies = estimate_times(&entries, &anchors, policy).anomalies.into_iter();
    anomalies.map(|anomaly| (entries[anomaly.indexes.start].boot, anomaly.cause)).collect()
}

/// Returns the entries and anchors that `summaries` show, and the indexes of each summary's ends.
fn list_clock_readings<'a>(
    summaries: impl Iterator<Item = &'a Summary>,
) -> (Vec<ChainEntry>, Vec<Anchor>, Vec<[usize; 2]>) {
    let (mut entries, mut anchors, mut ends) = (Vec::new(), Vec::new(), Vec::new());
    for summary in summaries {
        let sequences = summary.range.sequences;
        let first_index = entries.len();
        entries.push(ChainEntry::new(sequences.first, summary.first, false));
        for anchor in &summary.anchors {
            // The anchor entry follows the reply at once, so the reply's time stands for its own.
            let previous = entries[entries.len() - 1];
            let mut monotonic_time = to_signed_time(anchor.reply_monotonic_time);
            if anchor.boot == previous.boot {
                monotonic_time = monotonic_time.max(previous.monotonic_time);
            }
            anchors.extend(Anchor::from_anchor_entry(entries.len(), monotonic_time, anchor));
            entries.push(ChainEntry { sequence: anchor.sequence, boot: anchor.boot, monotonic_time, ..previous });
        }
        let last = ChainEntry::new(sequences.last, summary.last, false);
        anchors.push(Anchor::from_receipt(entries.len(), last.monotonic_time, summary.received_at));
        ends.push([first_index, entries.len()]);
        entries.push(last);
    }
    (entries, anchors, ends)
}
