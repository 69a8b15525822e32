//! Finds blocks by their time anchors. Enclosing summaries have no anchors, so a predicate on
//! summaries cannot do this.

use std::ops::ControlFlow;

use cbb_format::{SequenceRange, StreamKey, Summary, SummaryFlags, Timestamp};

use crate::index::{Node, Order, Search};
use crate::{SearchInterrupt, Store, StoreError, StreamIndex};

/// The most restarts that are read on one side of an entry, to date it.
const MAX_BOOT_ENDS: usize = 256;
/// The most entries of a forked chain that are read on one side of an entry, to link it to its anchors.
const MAX_LINKING_ENTRIES: u64 = 16_384;

fn is_tombstone(block: &Node) -> bool {
    block.get_summary().flags.intersects(SummaryFlags::EXPIRED)
}

impl StreamIndex<'_> {
    /// Returns the other entries on which the time bounds of the ascending `ranges` depend: two anchor entries on
    /// each side of each range, and the ends of the boots between those. The second anchor bounds the first one's entry.
    pub fn find_anchors(&self, ranges: &[SequenceRange]) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let (mut entries, mut next_anchor) = (Vec::new(), None);
        for range in ranges {
            if next_anchor.is_some_and(|sequence| range.last < sequence) {
                continue;
            }
            let inner = self.find_adjacent_anchors(*range)?;
            let earlier = inner[0].and_then(|it| it.checked_sub(1)).map(|last| SequenceRange::new(0, last));
            let later = inner[1].map(|it| SequenceRange::new(it + 1, SequenceRange::ALL.last));
            let first = earlier.map(|it| self.find_anchor(it, Order::Descending)).transpose()?.flatten();
            let last = later.map(|it| self.find_anchor(it, Order::Ascending)).transpose()?.flatten();
            let before = SequenceRange::new(first.unwrap_or(0), range.first);
            let after = SequenceRange::new(range.last, last.unwrap_or(SequenceRange::ALL.last));
            let boot_ends =
                [self.find_boot_ends(before, Order::Descending)?, self.find_boot_ends(after, Order::Ascending)?]
                    .concat();
            // The entry that names the boots with the same clock precedes a boot's first anchor.
            let margin = u64::from(!boot_ends.is_empty());
            let anchors = [first, inner[0], inner[1], last].into_iter().flatten();
            entries.extend(anchors.map(|sequence| SequenceRange::new(sequence.saturating_sub(margin), sequence)));
            // A last boot without an anchor is dated by the receipt of its end.
            if inner[1].is_none() && (inner[0].is_none() || !boot_ends.is_empty()) {
                let head = self.0.find(after, Order::Descending, |_| true)?.filter(|node| !is_tombstone(node));
                entries
                    .extend(head.map(|node| SequenceRange::new(node.get_sequences().last, node.get_sequences().last)));
            }
            entries.extend(boot_ends);
            // In a forked chain, only the entries between an anchor and the range show that both are of one branch.
            let links = [before, SequenceRange::new(range.last, last.or(inner[1]).unwrap_or(range.last))];
            entries.extend(
                links.into_iter().filter(|it| self.0.snapshot.is_forked && it.get_count() <= MAX_LINKING_ENTRIES),
            );
            next_anchor = Some(inner[1].unwrap_or(u64::MAX));
        }
        Ok(entries)
    }

    /// Returns the parts of `sequences` in which a boot starts, each with the entry before it.
    fn find_boot_ends(&self, sequences: SequenceRange, order: Order) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let mut ends = Vec::new();
        let has_boot = |node: &Node| node.get_summary().flags.intersects(SummaryFlags::BOOT);
        self.0.visit(sequences, order, has_boot, |node| {
            let SequenceRange { first, last } = node.get_sequences();
            let end = SequenceRange::new(first.saturating_sub(1), last).intersect(&sequences);
            ends.extend(end.filter(|_| !is_tombstone(&node)));
            if ends.len() < MAX_BOOT_ENDS { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(ends)
    }

    /// Returns the sequences of the last anchor entry before `sequences` and the first one after.
    pub fn find_adjacent_anchors(&self, sequences: SequenceRange) -> Result<[Option<u64>; 2], SearchInterrupt> {
        let earlier = SequenceRange::new(0, sequences.first);
        let later = SequenceRange::new(sequences.last, SequenceRange::ALL.last);
        Ok([self.find_anchor(earlier, Order::Descending)?, self.find_anchor(later, Order::Ascending)?])
    }

    fn find_anchor(&self, sequences: SequenceRange, order: Order) -> Result<Option<u64>, SearchInterrupt> {
        let mut found = None;
        let has_anchor = |node: &Node| node.get_times().latest_beacon > Timestamp::MIN;
        self.0.visit(sequences, order, has_anchor, |node| {
            let anchors = node.get_summary().anchors.iter().map(|anchor| anchor.sequence);
            let mut anchors = anchors.filter(|&sequence| sequences.contains(sequence) && !is_tombstone(&node));
            found = if order == Order::Ascending { anchors.next() } else { anchors.next_back() };
            if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(found)
    }
}

impl Store {
    /// Returns the first block in `sequences` with an anchor whose beacon is later than `time`.
    /// With `Timestamp::MIN`, that is the first block with any anchor.
    pub async fn find_first_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_anchor_block(stream, sequences, Order::Ascending, time).await
    }

    /// Returns the last block in `sequences` with an anchor.
    pub async fn find_last_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<Option<Summary>, StoreError> {
        self.find_anchor_block(stream, sequences, Order::Descending, Timestamp::MIN).await
    }

    async fn find_anchor_block(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        order: Order,
        time: Timestamp,
    ) -> Result<Option<Summary>, StoreError> {
        let find = move |search: &mut Search<'_>| {
            let has_anchor = |node: &Node| node.get_times().latest_beacon > time;
            let node = search.find(sequences, order, has_anchor)?;
            Ok(node.map(|node| node.get_summary().clone()))
        };
        self.reader.search(stream, find).await
    }
}
