//! Entries that a node leaves unread, and what they contribute to the time bounds of others.

use cbb_causality::{Anchor, ChainEntry, ClockPolicy, Timeline, estimate_times, to_signed_time};
use cbb_format::{AnchorSummary, SequenceSet, SourceList, Summary, SummaryFlags, loss, system, watermark};
use cbb_spill::SpillVec;
use serde::{Deserialize, Serialize};

use crate::Receipt;

/// A missing span starts at the last watermark of a run, so a run's last records with one are read. A query leaves out
/// up to a second of entries that only one replica has yet.
const KEPT_WATERMARK_COUNT: usize = 4;

/// Stored entries of one chain on which no verdict depends, so that their absence is not a hole.
/// Each range lies within one boot. A bundle holds them in parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SkippedEntries {
    /// The entries.
    pub sequences: SequenceSet,
    anchors: Vec<AnchorSummary>,
    /// Each with the monotonic time of its entry.
    pub(crate) receipts: Vec<(Receipt, u64)>,
}

impl SkippedEntries {
    /// Returns whether the second summary continues the first without a restart or an unmerged citation.
    pub(crate) fn is_continued_regularly([previous, next]: [&Summary; 2]) -> bool {
        const REGULAR_FLAGS: u16 =
            SummaryFlags::URGENT.0 | SummaryFlags::RETAINED.0 | SummaryFlags::DELAYED.0 | SummaryFlags::DEFERRED.0;
        (previous.flags.0 | next.flags.0) & !REGULAR_FLAGS == 0
            && previous.range.is_continued_by(&next.range)
            && previous.first.boot == next.last.boot
            && previous.last.monotonic_time <= next.first.monotonic_time
            && previous.last.hlc < next.first.hlc
    }

    /// Returns, for each of the ascending `summaries`, whether no coverage and no time bound needs its entries.
    /// If `is_settled`, the summaries are known to cover the window, so that no missing span starts at a watermark.
    pub fn list_skippable(summaries: &[&Summary], is_settled: bool) -> Vec<bool> {
        let (mut is_skippable, mut later_watermark_count) = (vec![false; summaries.len()], 0);
        for index in (1..summaries.len().saturating_sub(1)).rev() {
            let [previous, summary, next] = [index - 1, index, index + 1].map(|index| summaries[index]);
            let has_watermark = |summary| watermark::find_min_lag_bound_ns(summary).is_some();
            let is_linked = summary.range.is_continued_by(&next.range) && summary.last.boot == next.last.boot;
            later_watermark_count =
                if is_linked { later_watermark_count + usize::from(has_watermark(next)) } else { 0 };
            is_skippable[index] = Self::can_skip([previous, summary, next])
                && (is_settled || !has_watermark(summary) || later_watermark_count >= KEPT_WATERMARK_COUNT);
        }
        is_skippable
    }

    /// Returns whether `summary` links its neighbours regularly, and shows every clock reading of its entries.
    fn can_skip([previous, summary, next]: [&Summary; 3]) -> bool {
        let has_type = |name| summary.has_type(name);
        // A summary lacks an anchor whose node key was unknown at ingest.
        let has_unknown_clocks = has_type(system::CLOCK) || (summary.anchors.is_empty() && has_type(system::ANCHOR));
        !has_unknown_clocks
            && !has_type(system::RECOVERY)
            && !has_type(SourceList::TYPE)
            && !loss::is_declared(summary)
            && [[previous, summary], [summary, next]].into_iter().all(Self::is_continued_regularly)
    }

    /// Adds the entries of `summary`, the last of which is not later than `latest`.
    pub fn add_summary(&mut self, summary: &Summary, latest: i64) {
        let receipt = Receipt { sequence: summary.range.sequences.last, received_at: summary.received_at };
        self.sequences.insert(summary.range.sequences);
        self.anchors.extend(&summary.anchors);
        // The receipt is kept only if it is the tightest upper bound of its own entry. Otherwise the tighter bound also
        // applies to every other entry that the receipt could bound.
        self.receipts.extend((receipt.received_at <= latest).then_some((receipt, summary.last.monotonic_time)));
    }
}

/// Like [`estimate_times`], for `entries` among which the `skipped` ones lie.
///
/// The anchor from which an estimate is carried depends on the entry at which two anchors are compared. So each skipped
/// anchor and receipt gets a placeholder entry. The bounds then equal the bounds that a verifier computes from all
/// entries.
pub(crate) fn estimate_times_across<'a>(
    entries: &[ChainEntry],
    anchors: &[Anchor],
    skipped: impl Iterator<Item = &'a SkippedEntries>,
    policy: &ClockPolicy,
) -> Timeline {
    let mut readings = Vec::new();
    for SkippedEntries { anchors, receipts, .. } in skipped {
        readings.extend(
            receipts.iter().map(|(receipt, time)| (receipt.sequence, *time, Reading::Receipt(receipt.received_at))),
        );
        // An anchor entry follows the reply at once, so the reply's time stands for its own.
        readings.extend(
            anchors.iter().map(|anchor| (anchor.sequence, anchor.reply_monotonic_time, Reading::Anchor(anchor))),
        );
    }
    if readings.is_empty() {
        return estimate_times(entries, anchors, policy);
    }
    readings.sort_by_key(|(sequence, ..)| *sequence);
    let mut readings = readings.into_iter().peekable();
    let (mut all_entries, mut all_anchors) = (SpillVec::<ChainEntry>::new(), SpillVec::new());
    let mut indexes = SpillVec::with_capacity(entries.len());
    for entry in entries {
        while let Some((sequence, time, reading)) = readings.next_if(|(sequence, ..)| *sequence <= entry.sequence) {
            let (index, time) = match all_entries.last().copied() {
                _ if sequence == entry.sequence => (all_entries.len(), entry.monotonic_time),
                Some(previous) if previous.sequence == sequence => (all_entries.len() - 1, previous.monotonic_time),
                Some(previous) if entry.is_linked => {
                    let monotonic_time = to_signed_time(time).min(entry.monotonic_time).max(previous.monotonic_time);
                    let wall_time = previous.wall_time.saturating_add(monotonic_time - previous.monotonic_time);
                    all_entries.push(ChainEntry { sequence, monotonic_time, wall_time, ..previous });
                    (all_entries.len() - 1, monotonic_time)
                }
                _ => continue,
            };
            match reading {
                Reading::Receipt(received_at) => all_anchors.push(Anchor::from_receipt(index, time, received_at)),
                Reading::Anchor(anchor) => all_anchors.extend(Anchor::from_anchor_entry(index, time, anchor)),
            }
        }
        indexes.push(all_entries.len());
        all_entries.push(*entry);
    }
    all_anchors.extend(anchors.iter().map(|anchor| Anchor { index: indexes[anchor.index], ..*anchor }));
    all_anchors.sort_by_key(|anchor| (anchor.index, anchor.monotonic_time, anchor.interval));
    let Timeline { times, mut anomalies } = estimate_times(&all_entries, &all_anchors, policy);
    let count_before = |end: usize| indexes.partition_point(|&index| index < end);
    anomalies
        .iter_mut()
        .for_each(|anomaly| anomaly.indexes = count_before(anomaly.indexes.start)..count_before(anomaly.indexes.end));
    Timeline { times: indexes.iter().map(|&index| times[index]).collect(), anomalies }
}

/// What a skipped entry says about the time.
enum Reading<'a> {
    Receipt(i64),
    Anchor(&'a AnchorSummary),
}
