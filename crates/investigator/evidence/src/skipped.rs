//! Entries that a node leaves unread, and what they contribute to the time bounds of others.

use cbb_causality::{Anchor, Interval, to_signed_time};
use cbb_format::{AnchorSummary, NameHash, SequenceSet, Summary, SummaryFlags, system};
use cbb_spill::SpillVec;
use serde::{Deserialize, Serialize};

use crate::Receipt;
use crate::chain::Branch;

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
        const REGULAR_FLAGS: u16 = SummaryFlags::URGENT.0 | SummaryFlags::RETAINED.0;
        (previous.flags.0 | next.flags.0) & !REGULAR_FLAGS == 0
            && previous.range.is_continued_by(&next.range)
            && previous.first.boot == next.last.boot
            && previous.last.monotonic_time <= next.first.monotonic_time
            && previous.last.hlc < next.first.hlc
    }

    /// Returns whether `summary` links its neighbours regularly, and shows every clock reading of its entries.
    pub fn can_skip([previous, summary, next]: [&Summary; 3]) -> bool {
        let has_type = |name| summary.types.contains(&NameHash::new(name));
        // A summary lacks an anchor whose node key was unknown at ingest.
        let has_unknown_clocks = has_type(system::CLOCK) || (summary.anchors.is_empty() && has_type(system::ANCHOR));
        !has_unknown_clocks && [[previous, summary], [summary, next]].into_iter().all(Self::is_continued_regularly)
    }

    /// Adds the entries of `summary`, the last of which is not later than `latest`.
    pub fn add_summary(&mut self, summary: &Summary, latest: i64) {
        let receipt = Receipt { sequence: summary.range.sequences.last, received_at: summary.received_at };
        self.sequences.insert(summary.range.sequences);
        self.anchors.extend(&summary.anchors);
        // A receipt that is not the tightest bound of its own entry is not that of any other.
        self.receipts.extend((receipt.received_at <= latest).then_some((receipt, summary.last.monotonic_time)));
    }

    /// Adds each bound to the entries of `trunk` on both sides of it, from which it is carried onwards.
    pub(crate) fn add_anchors(&self, trunk: &Branch, anchors: &mut SpillVec<Anchor>) {
        let find_neighbours = |sequence: u64| {
            let index = trunk.entries.partition_point(|entry| entry.sequence < sequence);
            let next = trunk.entries.get(index).filter(|next| next.is_linked && next.sequence > sequence)?;
            Some((index.checked_sub(1)?, index, next.monotonic_time))
        };
        for anchor in &self.anchors {
            if let Some((previous, next, next_time)) = find_neighbours(anchor.sequence) {
                let [beacon, lower, upper] = Anchor::from_anchor_entry(next, next_time, anchor);
                anchors.extend([beacon, lower, upper]);
                anchors.extend([lower, upper].map(|anchor| Anchor { index: previous, ..anchor }));
            }
        }
        for &(Receipt { sequence, received_at }, monotonic_time) in &self.receipts {
            if let Some((previous, next, _)) = find_neighbours(sequence) {
                let time = to_signed_time(monotonic_time);
                anchors.push(Anchor::from_receipt(previous, time, received_at));
                anchors.push(Anchor::from_measurement(next, time, Interval::new(i64::MIN, received_at)));
            }
        }
    }
}
