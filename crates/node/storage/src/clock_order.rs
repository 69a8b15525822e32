//! Finds the records that prove a fork or a reordering by the order of their clocks.

use cbb_format::{SequenceRange, StoredRecord, StreamKey, Summary};

use crate::block::can_precede;
use crate::range_clocks::iter_holes;
use crate::ranges::Branch;
use crate::reader::Reader;
use crate::search::{Node, Order, Search};
use crate::{Fork, StoreError};

/// Returns the first record of `branch` that overlaps `sequences` and satisfies `predicate`.
async fn find_record(
    reader: &Reader,
    stream: &StreamKey,
    branch: Branch,
    sequences: SequenceRange,
    predicate: impl Fn(&Summary) -> bool,
) -> Result<Option<StoredRecord>, StoreError> {
    let page = reader.read_records(stream, Some(branch), sequences, usize::MAX).await?;
    Ok(page.records.into_iter().find(|record| predicate(record.get_summary())))
}

/// Finds the record after a hole, and the first record before that hole that cannot be its ancestor.
pub(crate) async fn find_disjoint_fork(reader: &Reader, stream: &StreamKey) -> Result<Option<Fork>, StoreError> {
    let holes = reader.tables.streams.map_robot(stream.robot, |held| {
        let holes = iter_holes(&held.durable).filter(|hole| !held.clocks.is_ascending_across(*hole));
        (held.key == *stream).then(|| Vec::from_iter(holes))
    });
    for (branch, before, after) in holes.concat() {
        let start = SequenceRange::new(after.first, after.first);
        let Some(held) = find_record(reader, stream, branch, start, |_| true).await? else { continue };
        let clock = held.get_summary().first;
        let is_later = move |summary: &Summary| !can_precede(&summary.last, &clock);
        let find_block = move |search: &mut Search<'_>| {
            // A page that extends past the hole ends with the clocks of the other branch.
            let may_be_later = |node: &Node| node.get_sequences().last > before.last || is_later(node.get_summary());
            Ok(search.find(before, Order::Ascending, may_be_later)?.map(|node| node.get_sequences()))
        };
        if let Some(block) = reader.search(stream, find_block).await?
            && let Some(inserted) = find_record(reader, stream, branch, block, is_later).await?
        {
            return Ok(Some(Fork { sequence: inserted.get_summary().range.sequences.first, held, inserted }));
        }
    }
    Ok(None)
}

/// Returns two linked records of `stream` whose clocks are out of order, if one was stored since opening.
pub(crate) async fn find_reordering(
    reader: &Reader,
    stream: &StreamKey,
) -> Result<Option<[StoredRecord; 2]>, StoreError> {
    let streams = &reader.tables.streams;
    let entries = streams.map_robot(stream.robot, |held| held.clocks.reordered_entry.filter(|_| held.key == *stream));
    let [(branch, sequence)] = entries[..] else { return Ok(None) };
    let sequences = SequenceRange::new(sequence - 1, sequence);
    let records = reader.read_records(stream, Some(branch), sequences, usize::MAX).await?.records;
    let mut pairs = records.iter().flat_map(|earlier| records.iter().map(move |later| [earlier, later]));
    let is_reordered = |pair: &[&StoredRecord; 2]| {
        let [earlier, later] = pair.map(StoredRecord::get_summary);
        earlier.range.is_continued_by(&later.range) && !can_precede(&earlier.last, &later.first)
    };
    Ok(pairs.find(is_reordered).map(|pair| pair.map(StoredRecord::clone)))
}
