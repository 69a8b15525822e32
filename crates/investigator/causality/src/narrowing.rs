//! Decides from index summaries which entries of a chain a window needs.
//!
//! A summary's first and last entries stand for all of its entries, and get their bounds from the
//! same clock model as decoded entries. So the brackets chosen here hold after decoding.

use std::ops::{Range, RangeInclusive};

use cbb_format::{ClockReading, SequenceRange, SequenceSet, Summary, SummaryFlags};

use crate::{Anchor, ChainEntry, ClockPolicy, EntryTime, Interval, TimeBasis, Window, estimate_times, to_signed_time};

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
    /// Whether one hash-linked run, without an overflow or an unclean restart, spans the window.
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
    let times = estimate_end_times(summaries.iter().copied(), policy);
    let bounds = Vec::from_iter(times.iter().map(|ends| ends.map(|time| time.interval)));
    let overlapping_start = bounds.partition_point(|[_, last]| last.is_before(window));
    let overlapping =
        overlapping_start..bounds.partition_point(|[first, _]| !first.is_after(window)).max(overlapping_start);
    let first_bracket = bounds.iter().rposition(|[first, _]| first.is_before(window));
    let last_bracket = bounds.iter().position(|[_, last]| last.is_after(window));
    let mut bracketed = first_bracket.unwrap_or(0)..last_bracket.map_or(all.end, |index| index + 1);

    // Summaries that are not fetched contribute no bounds, so confirm the brackets without them.
    let mut step = 1;
    let mut needs_boot_bounds = times[bracketed.clone()].iter().any(|[_, last]| last.basis == TimeBasis::Unanchored);
    let indexes = loop {
        let has_anchor = |index: &usize| !summaries[*index].anchors.is_empty();
        // A bracket with an anchor of its outer boot needs none beyond it.
        let is_anchored =
            |summary: &Summary, boot| summary.anchors.iter().any(|anchor| anchor.boot.max(summary.first.boot) == boot);
        let (first, last) = (summaries[bracketed.start], summaries[bracketed.end - 1]);
        let anchor_before = (0..bracketed.start).rfind(has_anchor).filter(|_| !is_anchored(first, first.first.boot));
        let anchor_after = (bracketed.end..all.end).find(has_anchor).filter(|_| !is_anchored(last, last.last.boot));
        let mut indexes: Vec<usize> = anchor_before.into_iter().chain(bracketed.clone()).chain(anchor_after).collect();
        if needs_boot_bounds {
            let start = (0..=bracketed.start).rfind(has_anchor).filter(|_| anchor_before.is_none());
            let end = (bracketed.end..all.end).find(has_anchor).map_or(all.end, |index| index + 1);
            indexes.extend(list_boot_bounds(summaries, anchor_before.or(start).unwrap_or(0)..end));
        }
        indexes.sort_unstable();
        indexes.dedup();
        let bounds = estimate_summary_times(indexes.iter().map(|&index| summaries[index]), policy);
        let bounds = &bounds[indexes.partition_point(|&index| index < bracketed.start)..][..bracketed.len()];
        let is_start_weaker = first_bracket.is_some() && !bounds[0][0].is_before(window);
        let is_end_weaker = last_bracket.is_some() && !bounds[bounds.len() - 1][1].is_after(window);
        if (is_start_weaker || is_end_weaker) && !needs_boot_bounds {
            needs_boot_bounds = true;
            continue;
        }
        let must_extend_start = bracketed.start > 0 && is_start_weaker;
        let must_extend_end = bracketed.end < all.end && is_end_weaker;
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
        && run.iter().all(|summary| summary.first.boot == summary.last.boot)
        && !run.windows(2).any(|pair| is_unclean_restart(pair[0], pair[1]))
        && !run.iter().any(|summary| summary.flags.intersects(SummaryFlags::OVERFLOW));
    Narrowed { sequences, overlapping, bracketed, is_regular }
}

/// Returns the entries of unanchored boots that can be in `window`, and that neither their bounds nor a
/// plausible wall clock place there. A query can leave them out if it names their span as missing.
pub fn list_undated_entries(
    summaries: &[&Summary],
    narrowed: &Narrowed,
    window: Window,
    policy: &ClockPolicy,
) -> SequenceSet {
    if has_branches(summaries) {
        return SequenceSet::default();
    }
    let [times, wall_times] = [*policy, ClockPolicy { trusts_wall_clock: true, ..*policy }]
        .map(|policy| estimate_end_times(summaries.iter().copied(), &policy));
    let boot_bounds = list_boot_bounds(summaries, narrowed.bracketed.clone());
    let get_span = |[first, last]: [EntryTime; 2]| Interval::new(first.interval.earliest, last.interval.latest);
    let is_undated = |&index: &usize| {
        let (span, wall_span) = (get_span(times[index]), get_span(wall_times[index]));
        times[index].iter().all(|time| time.basis == TimeBasis::Unanchored)
            && (span.earliest < window.from || span.latest > window.to)
            && !(wall_times[index][0].basis == TimeBasis::WallClock && wall_span.overlaps(window))
            && summaries[index].anchors.is_empty()
    };
    let mut undated: SequenceSet =
        narrowed.bracketed.clone().filter(is_undated).map(|index| summaries[index].range.sequences).collect();
    // Only their ends give bounds, and three large summaries can hold most of a boot.
    for SequenceRange { first, last } in boot_bounds.into_iter().map(|index| summaries[index].range.sequences) {
        [first, last].into_iter().for_each(|sequence| undated.remove(SequenceRange::new(sequence, sequence)));
    }
    undated
}

/// Returns whether events can be lost between two linked summaries, each of one boot.
pub(crate) fn is_unclean_restart(previous: &Summary, next: &Summary) -> bool {
    let has_ended = previous.flags.intersects(SummaryFlags::SHUTDOWN) || previous.range.sequences.last == 0;
    next.first.boot != previous.last.boot && !(has_ended && previous.last.boot.checked_add(1) == Some(next.first.boot))
}

/// Returns those of `indexes` that decide the bounds of boots without an anchor: for each boot its two
/// ends, and the summary whose receipt, carried back along the monotonic clock, is the tightest.
fn list_boot_bounds(summaries: &[&Summary], indexes: Range<usize>) -> Vec<usize> {
    let get_start_bound = |&index: &usize| {
        summaries[index].received_at.saturating_sub(to_signed_time(summaries[index].last.monotonic_time))
    };
    let indexes = Vec::from_iter(indexes);
    let boots = indexes.chunk_by(|&left, &right| summaries[left].last.boot == summaries[right].last.boot);
    let ends =
        boots.flat_map(|boot| [boot.first(), boot.last(), boot.iter().min_by_key(|summary| get_start_bound(summary))]);
    ends.flatten().copied().collect()
}

/// Returns whether summaries overlap or conflict, so that they are not one ascending list.
pub(crate) fn has_branches(summaries: &[&Summary]) -> bool {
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
    estimate_end_times(summaries, policy).into_iter().map(|ends| ends.map(|time| time.interval)).collect()
}

/// Like [`estimate_summary_times`], with the basis of each bound.
pub fn estimate_end_times<'a>(
    summaries: impl Iterator<Item = &'a Summary>,
    policy: &ClockPolicy,
) -> Vec<[EntryTime; 2]> {
    let (entries, anchors, ends) = list_clock_readings(summaries);
    let times = estimate_times(&entries, &anchors, policy).times;
    ends.into_iter().map(|indexes| indexes.map(|index| times[index])).collect()
}

/// Returns the bounds of the entry at `sequence`, which has `clocks` and lies in one of the ascending `summaries`.
pub(crate) fn estimate_inner_time(
    summaries: &[&Summary],
    sequence: u64,
    clocks: ClockReading,
    policy: &ClockPolicy,
) -> EntryTime {
    let (mut entries, mut anchors, _) = list_clock_readings(summaries.iter().copied());
    let index = entries.partition_point(|entry| entry.sequence < sequence);
    if entries.get(index).is_none_or(|entry| entry.sequence != sequence) {
        let mut entry = ChainEntry::new(sequence, clocks, false);
        // The time that stands for an anchor entry can precede that entry.
        if let Some(next) = entries.get(index).filter(|next| next.boot == entry.boot) {
            entry.monotonic_time = entry.monotonic_time.min(next.monotonic_time);
        }
        entries.insert(index, entry);
        anchors.iter_mut().filter(|anchor| anchor.index >= index).for_each(|anchor| anchor.index += 1);
    }
    estimate_times(&entries, &anchors, policy).times[index]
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
            // The entry's own boot is not earlier than this one, and has the same clock.
            let boot = anchor.boot.max(previous.boot);
            if boot == previous.boot {
                monotonic_time = monotonic_time.max(previous.monotonic_time);
            }
            anchors.extend(Anchor::from_anchor_entry(entries.len(), monotonic_time, anchor));
            anchors.push(Anchor::from_shared_clock(entries.len(), monotonic_time, anchor.boot));
            entries.push(ChainEntry { sequence: anchor.sequence, boot, monotonic_time, ..previous });
        }
        let last = ChainEntry::new(sequences.last, summary.last, false);
        anchors.push(Anchor::from_receipt(entries.len(), last.monotonic_time, summary.received_at));
        ends.push([first_index, entries.len()]);
        entries.push(last);
    }
    (entries, anchors, ends)
}
