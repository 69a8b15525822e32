//! Finds the hot prefix of a fork that another branch has in the archive.
//!
//! The common prefix belongs to the branch that a node has received first. If the primary has archived it with another
//! branch, no extent of this node's branch covers it.

use cbb_format::{SequenceRange, SequenceSet, StreamKey, SummaryFlags};

use crate::StoreError;
use crate::branching::{Agreement, compare_expired, read_held_hash, read_held_record};
use crate::catalog::Manifest;
use crate::index::{Entry, Node, Search};
use crate::ranges::{Branch, Layer};
use crate::reader::Reader;

/// Hot entries of `branch` that precede one of its extents, and whose sequences `cold_branch` has in extents.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ForkPrefix {
    pub stream: StreamKey,
    branch: Branch,
    cold_branch: Branch,
    sequences: SequenceRange,
}

fn list_cold_sequences(manifest: &Manifest, stream: &StreamKey, branch: Branch) -> SequenceSet {
    let ranges = manifest.streams.get(stream);
    ranges.map(|it| it.list_sequences(|layer| layer.branch == branch && layer.generation > 0)).unwrap_or_default()
}

pub(crate) fn list_fork_prefixes(manifest: &Manifest) -> Vec<ForkPrefix> {
    let mut prefixes = Vec::new();
    for (&stream, ranges) in &manifest.streams {
        let mut branches = Vec::from_iter(ranges.get_layers().iter().map(|(layer, _)| layer.branch));
        branches.dedup();
        for &branch in branches.iter().filter(|_| branches.len() > 1) {
            let cold = list_cold_sequences(manifest, &stream, branch);
            let hot = ranges.list_sequences(|layer| layer == Layer::original(branch)).subtract(&cold);
            for &sequences in hot.get_ranges().iter().filter(|range| cold.contains(range.last + 1)) {
                let candidates =
                    branches.iter().map(|&cold_branch| ForkPrefix { stream, branch, cold_branch, sequences });
                prefixes.extend(candidates.filter(|prefix| prefix.has_extents(manifest)));
            }
        }
    }
    prefixes
}

impl ForkPrefix {
    fn has_extents(&self, manifest: &Manifest) -> bool {
        list_cold_sequences(manifest, &self.stream, self.cold_branch).covers(self.sequences)
    }

    /// Whether the extents of `manifest` still have all sequences of `block`, which can extend beyond the prefix.
    pub fn is_block_archived(&self, manifest: &Manifest, block: &Entry) -> bool {
        let mut archived = list_cold_sequences(manifest, &self.stream, self.branch);
        archived.insert(self.sequences);
        self.has_extents(manifest) && archived.covers(block.get_sequences())
    }

    /// Compares the entries of the two branches at `sequence`.
    async fn compare_branches(&self, reader: &Reader, sequence: u64) -> Result<Agreement, StoreError> {
        let read_hash = |branch| read_held_hash(reader, &self.stream, branch, sequence);
        if let Some((hot, cold)) =
            read_hash(self.branch).await?.flatten().zip(read_hash(self.cold_branch).await?.flatten())
        {
            return Ok(Agreement::from_hashes(hot, cold));
        }
        let read_record = |branch| read_held_record(reader, &self.stream, branch, sequence);
        let records = read_record(self.branch).await?.zip(read_record(self.cold_branch).await?);
        Ok(records.and_then(|(hot, cold)| compare_expired(&cold, &hot)).unwrap_or(Agreement::Unknown))
    }

    /// Returns the blocks of the prefix, or none unless the extents have the same entries.
    pub async fn list_archived_blocks(self, reader: &Reader) -> Result<Vec<Entry>, StoreError> {
        let agreement = self.compare_branches(reader, self.sequences.last).await?;
        if agreement > Agreement::Expired {
            return Ok(Vec::new());
        }
        let collect = move |search: &mut Search<'_>| {
            search.reads_extents = false;
            let is_hot = |node: &Node| node.get_layer().is_none_or(|layer| layer == Layer::original(self.branch));
            Ok(Vec::from_iter(search.collect(self.sequences, is_hot)?.iter().filter_map(Node::get_entry).cloned()))
        };
        let blocks = reader.search(&self.stream, collect).await?;
        // A tombstone has no hash to compare, so each record must have expired with it or be kept beside it.
        for block in blocks.iter().filter(|_| agreement == Agreement::Expired) {
            let sequences = block.get_sequences().intersect(&self.sequences).expect("the block overlaps the prefix");
            for record in reader.read_metadata(&self.stream, Some(self.branch), sequences, usize::MAX).await?.records {
                let is_retained = record.summary.flags.intersects(SummaryFlags::RETAINED);
                let limit = if is_retained { Agreement::Equal } else { Agreement::Expired };
                if self.compare_branches(reader, record.summary.range.sequences.last.min(sequences.last)).await? > limit
                {
                    return Ok(Vec::new());
                }
            }
        }
        Ok(blocks)
    }
}
