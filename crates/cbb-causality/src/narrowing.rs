//! Decides from index summaries which entries of a chain a window needs.
//!
//! A summary's first and last entries stand for all of its entries, and get their bounds from the
//! same clock model as decoded entries. So the brackets chosen here hold after decoding.

use std::ops::{Range, RangeInclusive};

use cbb_format::{NameHash, Summary, SummaryFlags};

use crate::{
    Anchor, Area, ChainEntry, ClockPolicy, Interval, Window, estimate_times, to_signed_time,
};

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

/// Returns what to fetch for `window`, given the `summaries` of one stream by first sequence.
pub fn narrow_window(summaries: &[Summary], window: Window, policy: &ClockPolicy) -> Narrowed {
    let Some(last_summary) = summaries.last() else {
        return Narrowed::default();
    };
    let all = 0..summaries.len();
    if has_branches(summaries) {
        let last = summaries
            .iter()
            .map(|summary| summary.range.sequences.last)
            .fold(last_summary.range.sequences.last, u64::max);
        let sequences = vec![summaries[0].range.sequences.first..=last];
        return Narrowed {
            sequences,
            overlapping: all.clone(),
            bracketed: all,
            is_regular: false,
        };
    }
    let bounds = estimate_summary_times(summaries.iter(), policy);
    let overlapping_start = bounds.partition_point(|[_, last]| last.is_before(window));
    let overlapping = overlapping_start
        ..bounds
            .partition_point(|[first, _]| !first.is_after(window))
            .max(overlapping_start);
    let first_bracket = bounds
        .iter()
        .rposition(|[first, _]| first.is_before(window));
    let last_bracket = bounds.iter().position(|[_, last]| last.is_after(window));
    let mut bracketed = first_bracket.unwrap_or(0)..last_bracket.map_or(all.end, |index| index + 1);

    // Summaries that are not fetched contribute no bounds, so confirm the brackets without them.
    let mut step = 1;
    let indexes = loop {
        let has_anchor = |index: &usize| !summaries[*index].anchors.is_empty();
        let anchor_before = (0..bracketed.start).rfind(has_anchor);
        let anchor_after = (bracketed.end..all.end).find(has_anchor);
        let indexes: Vec<usize> = anchor_before
            .into_iter()
            .chain(bracketed.clone())
            .chain(anchor_after)
            .collect();
        let bounds = estimate_summary_times(indexes.iter().map(|&index| &summaries[index]), policy);
        let bounds = &bounds[usize::from(anchor_before.is_some())..][..bracketed.len()];
        let must_extend_start = bracketed.start > 0 && !bounds[0][0].is_before(window);
        let must_extend_end =
            bracketed.end < all.end && !bounds[bounds.len() - 1][1].is_after(window);
        if !must_extend_start && !must_extend_end {
            break indexes;
        }
        bracketed.start = bracketed
            .start
            .saturating_sub(step * usize::from(must_extend_start));
        bracketed.end = (bracketed.end + step * usize::from(must_extend_end)).min(all.end);
        step *= 2;
    };

    let mut sequences: Vec<RangeInclusive<u64>> = Vec::new();
    for index in indexes {
        let range = summaries[index].range.sequences;
        match sequences.last_mut() {
            Some(previous) if *previous.end() + 1 >= range.first => {
                *previous = *previous.start()..=range.last
            }
            _ => sequences.push(range.first..=range.last),
        }
    }
    let run = &summaries[bracketed.clone()];
    let is_regular = (first_bracket.is_some() || run[0].range.sequences.first == 0)
        && last_bracket.is_some()
        && run
            .windows(2)
            .all(|pair| pair[0].range.is_continued_by(&pair[1].range))
        && run[0].first.boot == run[run.len() - 1].last.boot
        && !run
            .iter()
            .any(|summary| summary.flags.intersects(SummaryFlags::OVERFLOW));
    Narrowed {
        sequences,
        overlapping,
        bracketed,
        is_regular,
    }
}

/// Returns the sequence of the last seal of a proof that the robot was outside `area`, if its
/// summaries show it covered and absent, with no entry that another robot's result can need.
///
/// Fetch that seal, then the seal at each [`get_previous_stay_end`](crate::get_previous_stay_end),
/// and confirm with [`proves_absence`](crate::proves_absence).
pub fn find_absence(
    summaries: &[Summary],
    narrowed: &Narrowed,
    window: Window,
    area: &Area<'_>,
) -> Option<u64> {
    if !narrowed.is_regular {
        return None;
    }
    let run = &summaries[narrowed.bracketed.clone()];
    let is_outside_zones = !area.zones.is_empty()
        && area
            .zones
            .iter()
            .map(|zone| NameHash::new(zone))
            .all(|hash| run.iter().all(|summary| !summary.zones.contains(&hash)));
    let is_outside_circle = area.circle.is_some_and(|circle| {
        !run.iter()
            .filter_map(|summary| summary.bounds)
            .any(|bounds| circle.intersects(bounds))
    });
    let is_needed = run.iter().any(|summary| {
        !summary.subjects.is_empty() || summary.flags.intersects(SummaryFlags::UNMERGED)
    });
    if is_needed || !(is_outside_zones || is_outside_circle) {
        return None;
    }
    let mut later = summaries[narrowed.bracketed.end - 1..].iter();
    later
        .find(|summary| get_seal_time(summary).is_after(window))
        .map(|summary| summary.range.sequences.last)
}

/// Returns the sequences of the seals on each side of `window`, if no stored entry can be inside
/// it and those seals alone show that. They then replace the segments in the evidence.
pub fn find_silence(
    summaries: &[Summary],
    narrowed: &Narrowed,
    window: Window,
) -> Option<Vec<u64>> {
    if !narrowed.overlapping.is_empty() {
        return None;
    }
    let before = &summaries[narrowed.overlapping.start.checked_sub(1)?];
    let after = summaries.get(narrowed.overlapping.start);
    let is_silent = get_seal_time(before).is_before(window)
        && after.is_none_or(|after| {
            get_seal_time(after).is_after(window)
                && before.range.sequences.last + 1 < after.range.sequences.first
        });
    is_silent.then(|| {
        [before]
            .into_iter()
            .chain(after)
            .map(|summary| summary.range.sequences.last)
            .collect()
    })
}

fn get_seal_time(summary: &Summary) -> Interval {
    summary
        .time_estimate
        .map_or(Interval::UNBOUNDED, Interval::from)
}

/// Returns whether summaries overlap or conflict, so that they are not one ascending list.
fn has_branches(summaries: &[Summary]) -> bool {
    summaries.windows(2).any(|pair| {
        let (previous, next) = (&pair[0].range, &pair[1].range);
        !previous.is_continued_by(next) && next.sequences.first <= previous.sequences.last + 1
    })
}

/// Returns the bounds of the first and the last entry of each summary.
fn estimate_summary_times<'a>(
    summaries: impl Iterator<Item = &'a Summary>,
    policy: &ClockPolicy,
) -> Vec<[Interval; 2]> {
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
            anchors.extend(Anchor::from_anchor_entry(
                entries.len(),
                monotonic_time,
                anchor,
            ));
            entries.push(ChainEntry {
                sequence: anchor.sequence,
                boot: anchor.boot,
                monotonic_time,
                ..previous
            });
        }
        let last = ChainEntry::new(sequences.last, summary.last, false);
        anchors.push(Anchor::from_receipt(
            entries.len(),
            last.monotonic_time,
            summary.received_at,
        ));
        ends.push([first_index, entries.len()]);
        entries.push(last);
    }
    let times = estimate_times(&entries, &anchors, policy).times;
    ends.into_iter()
        .map(|indexes| indexes.map(|index| times[index].interval))
        .collect()
}
