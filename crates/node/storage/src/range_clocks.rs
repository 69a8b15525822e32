//! The clocks at the ends of a stream's ranges. They never decrease along a chain. So a decrease across a hole
//! shows a fork whose branches share no sequence number yet, and one between linked records a reordering.

use std::collections::BTreeMap;

use cbb_format::{ClockReading, SequenceRange, StoredRecord, StreamKey, Summary};

use crate::disk::Disk;
use crate::index::{Node, Order, Search};
use crate::ranges::{Branch, StreamRanges};
use crate::reader::Reader;
use crate::tables::Tables;
use crate::{Fork, Store, StoreError};

/// Whether one chain can have an entry with the clocks `earlier` before one with `later`.
pub(crate) fn can_precede(earlier: &ClockReading, later: &ClockReading) -> bool {
    earlier.hlc < later.hlc && (earlier.boot, earlier.monotonic_time) <= (later.boot, later.monotonic_time)
}

/// Returns the branch and the ranges on both sides of each hole.
fn iter_holes(ranges: &StreamRanges) -> impl Iterator<Item = (Branch, SequenceRange, SequenceRange)> {
    (ranges.iter().zip(ranges.iter().skip(1)))
        .filter(|(before, after)| before.0 == after.0)
        .map(|((layer, before), (_, after))| (layer.branch, before.sequences, after.sequences))
}

fn is_range_end(ranges: &StreamRanges, (branch, sequence): (Branch, u64)) -> bool {
    (ranges.get_layers().iter().filter(|(layer, _)| layer.branch == branch))
        .filter_map(|(_, list)| list.find_covering(SequenceRange::new(sequence, sequence)))
        .any(|range| [range.sequences.first, range.sequences.last].contains(&sequence))
}

/// The clocks of the first and the last entry of each durable range of one stream.
#[derive(Default)]
pub(crate) struct RangeClocks {
    clocks: BTreeMap<(Branch, u64), ClockReading>,
    /// An entry that starts a record, and whose clocks do not follow those of its predecessor.
    reordered_entry: Option<(Branch, u64)>,
}

impl RangeClocks {
    /// Keeps the clocks of those ends of `summary` that end one of `ranges`.
    pub fn insert_ends(&mut self, ranges: &StreamRanges, branch: Branch, summary: &Summary) {
        let SequenceRange { first, last } = summary.range.sequences;
        let ends = [((branch, first), summary.first), ((branch, last), summary.last)];
        self.clocks.extend(ends.into_iter().filter(|(key, _)| is_range_end(ranges, *key)));
    }

    /// Notes that `ranges` have gained the block with `summary`.
    pub fn add_block(&mut self, ranges: &StreamRanges, branch: Branch, summary: &Summary) {
        let SequenceRange { first, last } = summary.range.sequences;
        let touching = (branch, first.saturating_sub(1))..=(branch, last + 1);
        for (&(_, sequence), clock) in self.clocks.range(touching.clone()) {
            if sequence < first && !can_precede(clock, &summary.first) {
                self.reordered_entry = Some((branch, first));
            } else if sequence > last && !can_precede(&summary.last, clock) {
                self.reordered_entry = Some((branch, sequence));
            }
        }
        self.clocks.extract_if(touching, |key, _| !is_range_end(ranges, *key)).for_each(drop);
        self.insert_ends(ranges, branch, summary);
    }

    /// Drops the clocks of entries that end none of `ranges`.
    pub fn retain_ends(&mut self, ranges: &StreamRanges) {
        self.clocks.retain(|key, _| is_range_end(ranges, *key));
    }

    /// Whether the clocks are known to ascend across every hole of `ranges`.
    pub fn is_ascending(&self, ranges: &StreamRanges) -> bool {
        iter_holes(ranges).all(|hole| self.is_ascending_across(hole))
    }

    fn is_ascending_across(&self, (branch, before, after): (Branch, SequenceRange, SequenceRange)) -> bool {
        let clocks = self.clocks.get(&(branch, before.last)).zip(self.clocks.get(&(branch, after.first)));
        clocks.is_some_and(|(before, after)| can_precede(before, after))
    }

    /// Returns the entries beside a hole of `ranges` whose clocks only an index has.
    fn list_unknown_ends(&self, ranges: &StreamRanges) -> Vec<(Branch, u64)> {
        let ends =
            iter_holes(ranges).flat_map(|(branch, before, after)| [(branch, before.last), (branch, after.first)]);
        ends.filter(|key| !self.clocks.contains_key(key)).collect()
    }
}

impl Tables {
    /// Reads the clocks that are missing after a start, an import or damage. An unreadable one stays unknown.
    pub async fn load_range_clocks(&self) {
        let requests = self.streams.map_all(|stream| {
            let ends = stream.clocks.list_unknown_ends(&stream.durable);
            (!ends.is_empty()).then_some((stream.key, ends))
        });
        for (key, ends) in requests {
            let snapshot = self.streams.take_snapshot(&key);
            let find_blocks = move |disk: &Disk| {
                let search = Search::new(disk, &snapshot, true).without_extents();
                let find = |(branch, sequence)| {
                    search
                        .collect(SequenceRange::new(sequence, sequence), |node| node.matches_branch(Some(branch)))
                        .ok()
                };
                Vec::from_iter(ends.into_iter().filter_map(find).flatten())
            };
            let nodes = self.disk.run_read(find_blocks).await;
            self.streams.add_range_clocks(&key, &nodes);
        }
    }
}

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

impl Store {
    /// Returns two linked records of `stream` whose clocks are out of order, if one was stored since opening.
    pub async fn find_reordering(&self, stream: &StreamKey) -> Result<Option<[StoredRecord; 2]>, StoreError> {
        let streams = &self.reader.tables.streams;
        let entries =
            streams.map_robot(stream.robot, |held| held.clocks.reordered_entry.filter(|_| held.key == *stream));
        let [(branch, sequence)] = entries[..] else { return Ok(None) };
        let sequences = SequenceRange::new(sequence - 1, sequence);
        let records = self.reader.read_records(stream, Some(branch), sequences, usize::MAX).await?.records;
        let mut pairs = records.iter().flat_map(|earlier| records.iter().map(move |later| [earlier, later]));
        let is_reordered = |pair: &[&StoredRecord; 2]| {
            let [earlier, later] = pair.map(StoredRecord::get_summary);
            earlier.range.is_continued_by(&later.range) && !can_precede(&earlier.last, &later.first)
        };
        Ok(pairs.find(is_reordered).map(|pair| pair.map(StoredRecord::clone)))
    }
}
