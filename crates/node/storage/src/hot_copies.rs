//! Finds the hot blocks of a fork whose entries the archive has on another branch.
//!
//! A record's branch depends on the order in which a node has received it. An extent from the primary can therefore
//! span several branches of a replica, and it makes the blocks of only one of them obsolete.

use std::collections::BTreeMap;

use cbb_format::{SequenceRange, SequenceSet, StreamKey, SummaryFlags};

use crate::StoreError;
use crate::branching::{Agreement, compare_expired, read_held_hash, read_held_record};
use crate::catalog::Manifest;
use crate::index::Entry;
use crate::ranges::{Branch, Layer, StreamRanges};
use crate::reader::Reader;
use crate::search::{Node, Search};

/// A hot block of which extents have every entry.
pub(crate) struct HotCopy {
    pub block: Entry,
    /// The archived ranges that have those entries.
    cold_ranges: Vec<(Branch, SequenceRange)>,
}

impl HotCopy {
    /// Whether `manifest` still has those extents.
    pub fn is_archived(&self, manifest: &Manifest) -> bool {
        manifest.streams.get(&self.block.summary.stream).is_some_and(|ranges| {
            self.cold_ranges.iter().all(|&(branch, range)| ranges.covers(Layer { branch, generation: 1 }, range))
        })
    }
}

/// Consecutive hot entries of one branch that no extent of that branch covers.
struct HotRun<'a> {
    reader: &'a Reader,
    stream: StreamKey,
    branch: Branch,
    /// The archived sequences of every branch.
    cold_sequences: &'a BTreeMap<Branch, SequenceSet>,
    /// Whether an extent continues the run, so that the primary has had this branch.
    precedes_extent: bool,
}

impl HotRun<'_> {
    /// Compares the run with `cold_branch` at `sequence`.
    async fn compare_entry(&self, cold_branch: Branch, sequence: u64) -> Result<Agreement, StoreError> {
        let read_hash = |branch| read_held_hash(self.reader, &self.stream, branch, sequence);
        if let Some((hot, cold)) = read_hash(self.branch).await?.flatten().zip(read_hash(cold_branch).await?.flatten())
        {
            return Ok(Agreement::from_hashes(hot, cold));
        }
        let read_record = |branch| read_held_record(self.reader, &self.stream, branch, sequence);
        let records = read_record(self.branch).await?.zip(read_record(cold_branch).await?);
        Ok(records.and_then(|(hot, cold)| compare_expired(&cold, &hot)).unwrap_or(Agreement::Unknown))
    }

    /// Whether `cold_branch` has the run's entries at `sequences`, or has expired with them.
    async fn matches_branch(&self, cold_branch: Branch, sequences: SequenceRange) -> Result<bool, StoreError> {
        match self.compare_entry(cold_branch, sequences.last).await? {
            Agreement::Expired if self.precedes_extent => {}
            agreement => return Ok(agreement == Agreement::Equal),
        }
        // A tombstone has no hash to compare, so each record must have expired with it or be kept beside it.
        for record in self.reader.read_metadata(&self.stream, Some(self.branch), sequences, usize::MAX).await?.records {
            let is_retained = record.summary.flags.intersects(SummaryFlags::RETAINED);
            let limit = if is_retained { Agreement::Equal } else { Agreement::Expired };
            if self.compare_entry(cold_branch, record.summary.range.sequences.last.min(sequences.last)).await? > limit {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns an archived range that has the last entries of `sequences`.
    async fn find_cold_range(&self, sequences: SequenceRange) -> Result<Option<(Branch, SequenceRange)>, StoreError> {
        for (&branch, cold) in self.cold_sequences {
            let range = cold.get_ranges().iter().find(|range| range.contains(sequences.last));
            if let Some(range) = range.and_then(|range| range.intersect(&sequences))
                && (branch == self.branch || self.matches_branch(branch, range).await?)
            {
                return Ok(Some((branch, range)));
            }
        }
        Ok(None)
    }

    async fn match_block(&self, block: Entry) -> Result<Option<HotCopy>, StoreError> {
        let (mut unmatched, mut cold_ranges) = (block.get_sequences(), Vec::new());
        while let Some((branch, range)) = self.find_cold_range(unmatched).await? {
            cold_ranges.push((branch, range));
            if range.first == unmatched.first {
                return Ok(Some(HotCopy { block, cold_ranges }));
            }
            unmatched.last = range.first - 1;
        }
        Ok(None)
    }
}

/// Returns the hot copies of `stream`, whose indexed ranges are `ranges`.
pub(crate) async fn list_hot_copies(
    reader: &Reader,
    stream: StreamKey,
    ranges: &StreamRanges,
) -> Result<Vec<HotCopy>, StoreError> {
    let list_cold = |branch| ranges.list_sequences(|layer| layer.branch == branch && layer.generation > 0);
    let cold_sequences =
        &BTreeMap::from_iter(ranges.get_layers().iter().map(|(layer, _)| (layer.branch, list_cold(layer.branch))));
    let (all_cold, mut copies) = (ranges.list_sequences(|layer| layer.generation > 0), Vec::new());
    for (&branch, cold) in cold_sequences {
        for &hot in ranges.list_sequences(|layer| layer == Layer::original(branch)).subtract(cold).get_ranges() {
            let run = HotRun { reader, stream, branch, cold_sequences, precedes_extent: cold.contains(hot.last + 1) };
            for &sequences in SequenceSet::from_iter([hot]).intersect(&all_cold).get_ranges() {
                let collect = move |search: &mut Search<'_>| {
                    search.reads_extents = false;
                    let is_hot = |node: &Node| node.get_layer().is_none_or(|layer| layer == Layer::original(branch));
                    Ok(Vec::from_iter(search.collect(sequences, is_hot)?.iter().filter_map(Node::get_entry).cloned()))
                };
                for block in reader.search(&stream, collect).await? {
                    copies.extend(run.match_block(block).await?);
                }
            }
        }
    }
    Ok(copies)
}
