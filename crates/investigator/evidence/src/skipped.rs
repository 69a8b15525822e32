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
    /// Returns whether the second of three `summaries` links the others without a restart or an unmerged citation,
    /// and shows every clock reading of its entries.
    pub fn can_skip(summaries: [&Summary; 3]) -> bool {
        const REGULAR_FLAGS: u16 = SummaryFlags::URGENT.0 | SummaryFlags::RETAINED.0;
        let is_continued = |[previous, next]: &[&Summary; 2]| {
            previous.range.is_continued_by(&next.range)
                && previous.first.boot == next.last.boot
                && previous.last.monotonic_time <= next.first.monotonic_time
                && previous.last.hlc < next.first.hlc
        };
        let has_type = |name| summaries[1].types.contains(&NameHash::new(name));
        summaries.iter().all(|summary| summary.flags.0 & !REGULAR_FLAGS == 0)
            && summaries.array_windows().all(is_continued)
            && !has_type(system::CLOCK)
            // A summary lacks an anchor whose node key was unknown at ingest.
            && !(summaries[1].anchors.is_empty() && has_type(system::ANCHOR))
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
