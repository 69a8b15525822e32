//! Finds blocks by their time anchors. Enclosing summaries have no anchors, so a predicate on
//! summaries cannot do this.

use std::ops::ControlFlow;

use cbb_format::{SequenceRange, StreamKey, Summary, SummaryFlags, Timestamp};

use crate::index::{Node, Order, Search};
use crate::{SearchInterrupt, Store, StoreError, StreamIndex};

impl StreamIndex<'_> {
    /// Returns anchor entries that date the ascending `ranges`, with one of each of their boots that has
    /// any. Without it, the entries of that boot would be dated by a wall clock that may be wrong.
    pub fn find_anchors(&self, mut ranges: &[SequenceRange]) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let mut anchors = Vec::new();
        while let [first, rest @ ..] = ranges {
            let later = SequenceRange::new(first.first, SequenceRange::ALL.last);
            let restart = self.find_first_block(later, |summary| summary.flags.intersects(SummaryFlags::BOOT))?;
            let boot_end = restart.map_or(u64::MAX, |block| block.range.sequences.first);
            let same_boot_count = rest.partition_point(|range| range.last < boot_end);
            let adjacent = self.find_adjacent_anchors(SequenceRange::new(first.first, ranges[same_boot_count].last))?;
            anchors.extend(adjacent.into_iter().flatten().map(|sequence| SequenceRange::new(sequence, sequence)));
            ranges = &rest[same_boot_count..];
        }
        Ok(anchors)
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
            let mut anchors = anchors.filter(|&sequence| sequences.contains(sequence));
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
