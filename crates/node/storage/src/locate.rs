//! Finds the blocks of a time window by proven bounds alone.

use cbb_format::{SequenceRange, StreamKey, Summary, Timestamp};

use crate::ranges::Branch;
use crate::search::{Node, Order};
use crate::{BlockSummary, SearchInterrupt, Store, StoreError, StreamIndex};

/// The part of one branch outside which every entry is proven to be outside a window: from the
/// last block with an anchor that was received before the window, to the first block with a beacon
/// after it. Without such a block, that side is open.
pub struct ProvenRange {
    branch: Branch,
    /// The sequences from the first of those blocks to the last.
    pub sequences: SequenceRange,
    /// The later of the two blocks, if there is one.
    pub anchor_block: Option<BlockSummary>,
}

impl StreamIndex<'_> {
    /// As [`StreamStatus::is_forked`](crate::StreamStatus::is_forked), at the moment of this index.
    pub fn has_branches(&self) -> Result<bool, SearchInterrupt> {
        Ok(self.0.snapshot.is_forked)
    }

    /// Returns the range of each branch that can hold entries between `from` and `to`.
    ///
    /// A branch of a forked stream can hold unlinked ranges of different writers, whose anchors prove
    /// nothing about each other. So each hash-linked range of such a stream has its own result.
    pub fn find_proven_ranges(&self, from: Timestamp, to: Timestamp) -> Result<Vec<ProvenRange>, SearchInterrupt> {
        let find_range = |(branch, held): (Branch, SequenceRange)| {
            let is_before =
                |node: &Node| node.get_times().earliest_anchor_receipt < from && node.matches_branch(Some(branch));
            let is_after = |node: &Node| node.get_times().latest_beacon > to && node.matches_branch(Some(branch));
            let before = self.0.find(held, Order::Descending, is_before)?;
            let after = self.0.find(held, Order::Ascending, is_after)?;
            let mut sequences = held;
            if let Some(node) = &before {
                sequences.first = node.get_sequences().first;
            }
            if let Some(node) = &after {
                // The brackets are reversed only if a node's clock broke its stated bounds.
                sequences.last = node.get_sequences().last.max(sequences.first);
                sequences.first = node.get_sequences().first.min(sequences.first);
            }
            Ok(ProvenRange { branch, sequences, anchor_block: after.or(before).map(BlockSummary) })
        };
        let snapshot = self.0.snapshot;
        match self.has_branches()? {
            false => snapshot.branches.iter().map(|&branch| find_range((branch, SequenceRange::ALL))).collect(),
            true => snapshot.linked_ranges.iter().copied().map(find_range).collect(),
        }
    }

    /// Returns the blocks of `ranges` that have an anchor or satisfy `predicate`, in ascending order.
    /// `predicate` is as for [`Store::find_blocks`].
    pub fn collect_blocks(
        &self,
        ranges: &[ProvenRange],
        predicate: impl Fn(&Summary) -> bool,
    ) -> Result<Vec<BlockSummary>, SearchInterrupt> {
        let mut blocks = Vec::new();
        for range in ranges {
            let is_included = |node: &Node| {
                node.matches_branch(Some(range.branch))
                    && (predicate(node.get_summary()) || node.get_times().latest_beacon > Timestamp::MIN)
            };
            blocks.extend(self.0.collect(range.sequences, is_included)?.into_iter().map(BlockSummary));
        }
        if ranges.len() > 1 {
            blocks.sort_by_cached_key(|block| block.range);
        }
        Ok(blocks)
    }
}

impl Store {
    /// Returns, for each of `streams`, the summaries of the blocks of its [`ProvenRange`]s for the
    /// window from `from` to `to`, in ascending order.
    pub async fn locate(
        &self,
        streams: Vec<StreamKey>,
        from: Timestamp,
        to: Timestamp,
    ) -> Result<Vec<Vec<Summary>>, StoreError> {
        let locate = move |index: &StreamIndex<'_>, _: &()| {
            let blocks = index.collect_blocks(&index.find_proven_ranges(from, to)?, |_| true)?;
            Ok(blocks.iter().map(|block| Summary::clone(block)).collect())
        };
        self.search_streams(streams.into_iter().map(|stream| (stream, ())).collect(), locate).await
    }
}
