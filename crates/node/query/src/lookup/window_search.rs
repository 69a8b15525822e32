//! Finds the blocks around a window in one stream's index.
//!
//! Proven bounds alone leave a whole outage to consider, which is hundreds of blocks per robot after
//! a storm. Within the boot of an anchor, the monotonic clock leads straight to the window.

use std::ops::Deref;

use cbb_causality::{ClockPolicy, Interval, Narrowed, Window, estimate_summary_times, narrow_window, to_signed_time};
use cbb_format::{AnchorSummary, ClockReading, NANOSECONDS_PER_SECOND, SequenceRange, Summary, SummaryFlags};
use cbb_storage::{BlockSummary, ProvenRange, SearchInterrupt, Store, StoreError, StreamIndex, StreamStatus};

use crate::lookup::record_search::RecordSearch;

/// Added on each side of a window for the round trips of other anchors.
const MARGIN_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
/// The margin grows by one part in this many of the distance from the anchor, which exceeds the drift bound.
const MARGIN_DIVISOR: i64 = 1000;
/// A proven range with fewer entries has too few blocks to be worth two more searches.
const MIN_SPARSE_ENTRIES: u64 = 16_384;

/// A stored block, one of its records, or several blocks of one branch that overlap.
#[derive(Clone)]
pub(crate) enum Block {
    Stored(BlockSummary),
    Derived(Box<Summary>),
}

impl Block {
    pub(crate) fn get_summary(&self) -> &Summary {
        match self {
            Self::Stored(block) => block,
            Self::Derived(summary) => summary,
        }
    }

    /// Returns the summaries of the block's records, or its own if those are not readable.
    pub(crate) fn split(&self, index: &StreamIndex<'_>) -> Vec<Summary> {
        let records = if let Self::Stored(block) = self { index.split_block(block) } else { None };
        records.unwrap_or_else(|| vec![self.get_summary().clone()])
    }
}

/// Merges those of the ascending `blocks` of one branch that overlap. A robot that missed an
/// acknowledgement sends the entries again, in a segment with other boundaries.
fn merge_overlapping_blocks(blocks: Vec<BlockSummary>) -> Vec<Block> {
    let mut merged: Vec<Block> = Vec::with_capacity(blocks.len());
    for block in blocks {
        let can_merge = |previous: &mut Block| {
            let previous = previous.get_summary();
            block.range.sequences.first <= previous.range.sequences.last
                && [previous, &*block].iter().all(|summary| !summary.flags.intersects(SummaryFlags::EXPIRED))
        };
        let Some(previous) = merged.pop_if(can_merge) else {
            merged.push(Block::Stored(block));
            continue;
        };
        let previous = previous.get_summary();
        let later_anchors = block.anchors.iter().filter(|anchor| anchor.sequence > previous.range.sequences.last);
        let mut summary = previous.clone();
        summary.enclose(&block);
        summary.anchors = previous.anchors.iter().chain(later_anchors).copied().collect();
        merged.push(Block::Derived(Box::new(summary)));
    }
    merged
}

/// Returns whether the stream has a delayed entry that can be after `window`.
pub(crate) fn has_later_delay(index: &StreamIndex<'_>, window: Window) -> Result<bool, SearchInterrupt> {
    let min_receipt = Window { from: window.to, ..window }.get_min_receipt();
    let is_delayed =
        |summary: &Summary| summary.flags.intersects(SummaryFlags::DELAYED) && summary.received_at >= min_receipt;
    Ok(index.find_last_block(SequenceRange::ALL, is_delayed)?.is_some())
}

/// Returns the sequences outside which every event is proven to be outside `window`.
pub(crate) async fn find_proven_range(
    store: &Store,
    status: &StreamStatus,
    window: Window,
) -> Result<Option<SequenceRange>, StoreError> {
    let (stream, window) = (&status.key, window.add_max_delay());
    let is_received_later = move |summary: &Summary| summary.received_at >= window.get_min_receipt();
    let Some(first) = store.find_first_block(stream, SequenceRange::ALL, is_received_later).await? else {
        return Ok(None);
    };
    let last = if status.is_forked {
        // An anchor of one branch does not date the entries of another.
        let find_last = move |index: &StreamIndex<'_>, _: &()| {
            Ok(index
                .find_proven_ranges(window.get_min_receipt(), window.to)?
                .iter()
                .map(|range| range.sequences.last)
                .max())
        };
        store.search_streams(vec![(*stream, ())], find_last).await?.remove(0)
    } else {
        let block = store.find_first_anchor_block(stream, SequenceRange::ALL, window.to).await?;
        block.map(|block| block.range.sequences.last)
    };
    let last = last.unwrap_or(SequenceRange::ALL.last);
    Ok(SequenceRange::new(first.range.sequences.first, last).intersect(&SequenceRange::ALL))
}

/// Returns blocks that include every one that `window` needs, and which of them those are.
pub(crate) fn locate_window(
    index: &StreamIndex<'_>,
    window: Window,
    policy: &ClockPolicy,
) -> Result<(Vec<Block>, Narrowed), SearchInterrupt> {
    let narrow = |blocks: &[Block]| narrow_window(&list_summaries(blocks), window, policy);
    let ranges = index.find_proven_ranges(window.get_min_receipt(), window.to)?;
    if let [range @ ProvenRange { sequences, anchor_block: Some(block), .. }] = &ranges[..]
        && sequences.get_count() >= MIN_SPARSE_ENTRIES
        && let Some(anchor) = block.anchors.last()
    {
        let anchor = &AnchorSummary { boot: anchor.boot.max(block.first.boot), ..*anchor };
        let near = find_near_range(index, range, anchor, window)?;
        let is_near = |summary: &Summary| summary.range.sequences.intersect(&near).is_some();
        let is_needed =
            |summary: &Summary| is_near(summary) || [summary.first.boot, summary.last.boot] != [anchor.boot; 2];
        let blocks = merge_overlapping_blocks(index.collect_blocks(&ranges, is_needed)?);
        let narrowed = narrow(&blocks);
        // Anchors that contradict each other move the brackets across the skipped blocks.
        if blocks[narrowed.bracketed.clone()].iter().all(|block| is_near(block.get_summary())) {
            return Ok((blocks, narrowed));
        }
    }
    let blocks = index.collect_blocks(&ranges, |_| true)?;
    if ranges.len() > 1 {
        // Blocks of different branches can look like one chain with holes, whose times would not ascend.
        let blocks = Vec::from_iter(blocks.into_iter().map(Block::Stored));
        let narrowed = Narrowed::from_all(&list_summaries(&blocks));
        return Ok((blocks, narrowed));
    }
    let blocks = merge_overlapping_blocks(blocks);
    let narrowed = narrow(&blocks);
    Ok((blocks, narrowed))
}

/// Splits the blocks at the ends of `window` into their records, and returns which of the parts `window` needs.
/// A live block has three seconds, which an evaluation would otherwise decode on each side.
pub(crate) fn narrow_to_records(
    records: &RecordSearch<'_>,
    blocks: &[Block],
    narrowed: &Narrowed,
    window: Window,
    policy: &ClockPolicy,
) -> Option<(Vec<Block>, Narrowed)> {
    narrowed.is_regular.then_some(())?;
    let (needed, mut parts) = (narrowed.to_sequence_set(), Vec::new());
    for (index, block) in
        blocks.iter().enumerate().filter(|(_, block)| needed.overlaps(block.get_summary().range.sequences))
    {
        match block {
            Block::Stored(block) if index == narrowed.bracketed.start || index + 1 == narrowed.bracketed.end => {
                parts.extend(records.split_block(block).into_iter().map(|record| Block::Derived(Box::new(record))));
            }
            _ => parts.push(block.clone()),
        }
    }
    let refined = narrow_window(&list_summaries(&parts), window, policy);
    refined.is_regular.then_some((parts, refined))
}

pub(crate) fn list_summaries(blocks: &[Block]) -> Vec<&Summary> {
    blocks.iter().map(Block::get_summary).collect()
}

/// Returns the part of `range` from a seal that `anchor` dates before `window` to one that it dates after.
fn find_near_range(
    index: &StreamIndex<'_>,
    range: &ProvenRange,
    anchor: &AnchorSummary,
    window: Window,
) -> Result<SequenceRange, SearchInterrupt> {
    let to_monotonic_time = |time: i64, anchor_time: i64, anchor_monotonic_time: u64, direction: i64| {
        let elapsed = time.saturating_sub(anchor_time);
        let margin = MARGIN_NS + elapsed.saturating_abs() / MARGIN_DIVISOR;
        (anchor.boot, to_signed_time(anchor_monotonic_time).saturating_add(elapsed).saturating_add(direction * margin))
    };
    let start = to_monotonic_time(window.from, anchor.node_time.latest, anchor.request_monotonic_time, -1);
    let end = to_monotonic_time(window.to, anchor.node_time.earliest, anchor.reply_monotonic_time, 1);
    let get_position = |reading: &ClockReading| (reading.boot, to_signed_time(reading.monotonic_time));
    let before = index.find_last_block(range.sequences, |summary| get_position(&summary.first) < start)?;
    let after = index.find_first_block(range.sequences, |summary| get_position(&summary.last) > end)?;
    // The anchor does not date another boot, so the window can extend anywhere into it.
    let before = before.filter(|block| block.first.boot == anchor.boot);
    let after = after.filter(|block| block.last.boot == anchor.boot);
    Ok(SequenceRange::new(
        before.map_or(range.sequences.first, |block| block.range.sequences.first.saturating_sub(1)),
        after.map_or(range.sequences.last, |block| block.range.sequences.last),
    ))
}

/// Returns the bounds of the first and the last entry of each of `parts`, which are `block` or its records.
pub(crate) fn estimate_part_times(
    index: &StreamIndex<'_>,
    block: &Summary,
    parts: &[Summary],
    policy: &ClockPolicy,
) -> Result<Vec<[Interval; 2]>, SearchInterrupt> {
    let others = index.list_dating_blocks(block)?;
    let (before, after) =
        others.split_at(others.partition_point(|other| other.range.sequences < block.range.sequences));
    let summaries = before.iter().map(Deref::deref).chain(parts).chain(after.iter().map(Deref::deref));
    Ok(estimate_summary_times(summaries, policy).drain(before.len()..).take(parts.len()).collect())
}

/// Returns the bounds of the first and the last entry of `block`, from the anchors around it.
pub(crate) fn estimate_block_times(
    index: &StreamIndex<'_>,
    block: &Summary,
    policy: &ClockPolicy,
) -> Result<[Interval; 2], SearchInterrupt> {
    Ok(estimate_part_times(index, block, std::slice::from_ref(block), policy)?[0])
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    #[tokio::test(start_paused = true)]
    async fn overlapping_blocks_do_not_make_a_window_need_the_whole_stream() {
        let chain = TestChain::generate(1, 1000);
        let ranges = (0..9).rev().map(|index| (index * 100, index * 100 + 99));
        let records = [(950, 979), (900, 959), (970, 999)].into_iter().chain(ranges);
        let store = open_store_with(records.map(|(first, last)| chain.build_record(first, last)).collect()).await;
        let window = Window { from: chain.get_time(920), to: chain.get_time(930) };
        let locate = move |index: &StreamIndex<'_>, _: &()| {
            let blocks = merge_overlapping_blocks(
                index.collect_blocks(&index.find_proven_ranges(i64::MIN, i64::MAX)?, |_| true)?,
            );
            let has_merged_block = blocks.iter().any(|block| matches!(block, Block::Derived(_)));
            Ok((has_merged_block, locate_window(index, window, &ClockPolicy::new(0, 0))?.1))
        };
        let (has_merged_block, narrowed) =
            store.search_streams(vec![(chain.stream, ())], locate).await.unwrap().remove(0);
        let needed = narrowed.to_sequence_set();
        assert!(has_merged_block && narrowed.is_regular, "{narrowed:?}");
        assert!(needed.covers(SequenceRange::new(920, 930)) && needed.get_count() < 500, "{narrowed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn window_needs_each_branch_of_a_fork_whose_records_do_not_overlap() {
        let mut slow = TestChain::generate(1, 40);
        let mut fast = slow.fork_at(30);
        fast.extend_to(400);
        slow.interval *= 100;
        slow.extend_to(100);
        let slow_records = (0..10).map(|index| slow.build_record(index * 10, index * 10 + 9));
        let store = open_store_with(slow_records.chain([fast.build_record(300, 399)]).collect()).await;
        assert!(store.list_streams(fast.stream.robot)[0].is_forked);
        for (chain, sequence) in [(&slow, 55), (&fast, 325)] {
            let window = Window { from: chain.get_time(sequence - 1), to: chain.get_time(sequence + 1) };
            let locate =
                move |index: &StreamIndex<'_>, _: &()| Ok(locate_window(index, window, &ClockPolicy::new(0, 0))?.1);
            let narrowed = store.search_streams(vec![(chain.stream, ())], locate).await.unwrap().remove(0);
            assert!(narrowed.to_sequence_set().contains(sequence), "sequence={sequence}, {narrowed:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn proven_range_of_a_fork_does_not_end_at_an_anchor_of_the_other_branch() {
        let mut slow = TestChain::generate(1, 40);
        let mut fast = slow.fork_at(30);
        fast.extend_to(400);
        slow.interval *= 100;
        slow.extend_to(100);
        let records = vec![slow.build_record(0, 99), fast.build_record(300, 399), fast.build_record(30, 299)];
        let store = open_store_with(records).await;
        let status = store.list_streams(fast.stream.robot).remove(0);
        let window = Window { from: fast.get_time(320), to: fast.get_time(330) };
        let range = find_proven_range(&store, &status, window).await.unwrap().unwrap();
        assert!(range.contains(320) && range.contains(330), "{range}");
    }
}
