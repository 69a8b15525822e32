//! For each chain and class, the first leaf that had each sequence.
//!
//! Memory holds the logged ranges and the recent leaves. Older leaves are in blocks, which are read only when a
//! new leaf overlaps a logged range. A stream's blocks form binomial trees, so a search reads O(log n) blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use cbb_format::codec::compute_checksum;
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, SequenceSet};
use cbb_merkle::{FirstLeaf, FirstRange, Hash, RangeLeaf};
use serde::{Deserialize, Serialize};

const MAX_LEAVES_PER_BLOCK: usize = 64;

/// A chain and a class.
pub(crate) type StreamId = (Hash, u8);

/// A [`FirstLeaf`] without its stream, with differences in place of the later of two similar values.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StoredLeaf {
    first_sequence: u64,
    sequence_span: u64,
    last_hash: Hash,
    seal_digest: Hash,
    first_received_ns: i64,
    receipt_span_ns: i64,
    time_s: i64,
    unchecked_before_s: i64,
    /// The ranges, with their sequences relative to `first_sequence`.
    ranges: Vec<FirstRange>,
}

impl StoredLeaf {
    fn list_ranges(&self) -> Vec<FirstRange> {
        let offset = self.first_sequence;
        self.ranges
            .iter()
            .map(|range| FirstRange { first: range.first + offset, last: range.last + offset, ..*range })
            .collect()
    }

    /// Returns the bound of the leaf's entries, if the leaf was the first for all of them.
    pub fn find_whole_range(&self) -> Option<u32> {
        self.ranges
            .first()
            .filter(|range| (range.first, range.last) == (0, self.sequence_span))
            .map(|range| range.min_time_s)
    }

    fn expand(&self, (chain, class): StreamId) -> FirstLeaf {
        let leaf = RangeLeaf {
            chain,
            class,
            first_sequence: self.first_sequence,
            last_sequence: self.first_sequence + self.sequence_span,
            last_hash: self.last_hash,
            seal_digest: self.seal_digest,
            first_received_ns: self.first_received_ns,
            last_received_ns: self.first_received_ns.wrapping_add(self.receipt_span_ns),
        };
        let unchecked_before_ns = self.unchecked_before_s.saturating_mul(NANOSECONDS_PER_SECOND);
        FirstLeaf { leaf, ranges: self.list_ranges(), time_s: self.time_s, unchecked_before_ns }
    }
}

/// The location of a block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockLink {
    pub file_number: u64,
    pub offset: u64,
    pub length: u32,
    checksum: u32,
    /// Contains the sequences of the block and of its descendants.
    sequences: SequenceRange,
    child_count: u8,
}

#[derive(Serialize, Deserialize)]
struct Block {
    children: Vec<BlockLink>,
    leaves: Vec<StoredLeaf>,
}

#[derive(Default, Serialize, Deserialize)]
struct Stream {
    logged: SequenceSet,
    /// The time of the latest beacon in each range of `logged`, under the range's last sequence.
    beacon_times_s: BTreeMap<u64, u32>,
    /// The roots of the trees of blocks, oldest first.
    roots: Vec<BlockLink>,
    /// The leaves that are in no block yet, under the last sequence of each of their ranges.
    #[serde(skip)]
    recent: BTreeMap<u64, StoredLeaf>,
}

/// The first leaves of one fleet.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LeafStore(BTreeMap<StreamId, Stream>);

impl LeafStore {
    /// Returns `leaf` with the sequences that no stored leaf has, unless there is none.
    pub fn subtract_logged(&self, leaf: &RangeLeaf, time_s: i64, unchecked_before_s: i64) -> Option<StoredLeaf> {
        let (sequences, stream) =
            (SequenceRange::new(leaf.first_sequence, leaf.last_sequence), self.0.get(&(leaf.chain, leaf.class)));
        let mut new_sequences = SequenceSet::default();
        new_sequences.insert(sequences);
        if let Some(stream) = stream.filter(|stream| stream.logged.overlaps(sequences)) {
            new_sequences = new_sequences.subtract(&stream.logged);
        }
        let build_range = |range: &SequenceRange| {
            let earlier_times = stream.into_iter().flat_map(|stream| stream.beacon_times_s.range(..range.first));
            let min_time_s = earlier_times.map(|(_, time_s)| *time_s).max().unwrap_or(0);
            FirstRange { first: range.first - sequences.first, last: range.last - sequences.first, min_time_s }
        };
        new_sequences.get_ranges().first()?;
        Some(StoredLeaf {
            first_sequence: leaf.first_sequence,
            sequence_span: leaf.last_sequence - leaf.first_sequence,
            last_hash: leaf.last_hash,
            seal_digest: leaf.seal_digest,
            first_received_ns: leaf.first_received_ns,
            receipt_span_ns: leaf.last_received_ns.wrapping_sub(leaf.first_received_ns),
            time_s,
            unchecked_before_s,
            ranges: new_sequences.get_ranges().iter().map(build_range).collect(),
        })
    }

    /// Adds a result of [`Self::subtract_logged`], whose latest beacon is from `beacon_time_s`.
    pub fn insert_leaf(&mut self, id: StreamId, leaf: &StoredLeaf, beacon_time_s: u32) {
        let stream = self.0.entry(id).or_default();
        for range in leaf.list_ranges() {
            stream.logged.insert(SequenceRange::new(range.first, range.last));
            stream.recent.insert(range.last, leaf.clone());
        }
        // Only unlogged sequences need a bound, so one time at the end of each logged range is enough.
        let ranges = stream.logged.get_ranges();
        let range = ranges[ranges.partition_point(|range| range.last < leaf.first_sequence)];
        let merged_times = stream.beacon_times_s.extract_if(range.first..=range.last, |_, _| true);
        let time_s = merged_times.map(|(_, time_s)| time_s).fold(beacon_time_s, u32::max);
        stream.beacon_times_s.insert(range.last, time_s);
    }

    /// Returns the leaves that were the first for one of `sequences`. `read_block` returns `None` for a deleted file.
    pub fn find_leaves(
        &self,
        id: StreamId,
        sequences: SequenceRange,
        read_block: impl Fn(&BlockLink) -> io::Result<Option<Vec<u8>>>,
    ) -> io::Result<BTreeSet<FirstLeaf>> {
        let Some(stream) = self.0.get(&id) else { return Ok(BTreeSet::new()) };
        let is_needed = |first: &FirstLeaf| first.overlaps(sequences.first, sequences.last);
        let recent = stream.recent.range(sequences.first..).map(|(_, leaf)| leaf.expand(id));
        let (mut found, mut links) = (BTreeSet::from_iter(recent.take_while(is_needed)), stream.roots.clone());
        while let Some(link) = links.pop() {
            if link.sequences.intersect(&sequences).is_none() {
                continue;
            }
            let Some(bytes) = read_block(&link)? else { continue };
            let block =
                postcard::from_bytes::<Block>(&bytes).ok().filter(|_| compute_checksum(&bytes) == link.checksum);
            let Some(Block { children, leaves }) = block else {
                // The logged ranges still rule out a second version. Only the cluster can then prove the first one.
                tracing::error!(link.file_number, link.offset, "a block of leaves is damaged");
                continue;
            };
            links.extend(children);
            found.extend(leaves.iter().map(|leaf| leaf.expand(id)).filter(is_needed));
        }
        Ok(found)
    }

    /// Moves the recent leaves into blocks, and returns the content of their file `file_number`.
    pub fn build_blocks(&mut self, file_number: u64) -> Vec<u8> {
        let mut file = Vec::new();
        for stream in self.0.values_mut() {
            let recent = Vec::from_iter(std::mem::take(&mut stream.recent).into_values());
            for leaves in recent.chunks(MAX_LEAVES_PER_BLOCK) {
                let mut children = Vec::new();
                while let Some(root) = stream.roots.pop_if(|root| usize::from(root.child_count) == children.len()) {
                    children.push(root);
                }
                let ranges = leaves.iter().flat_map(StoredLeaf::list_ranges).map(|range| (range.first, range.last));
                let ranges = ranges.chain(children.iter().map(|child| (child.sequences.first, child.sequences.last)));
                let (first, last) = ranges.fold((u64::MAX, 0), |all, range| (all.0.min(range.0), all.1.max(range.1)));
                let child_count = children.len() as u8;
                let bytes = postcard::to_stdvec(&Block { children, leaves: leaves.to_vec() });
                let bytes = bytes.expect("serializing into a vector cannot fail");
                stream.roots.push(BlockLink {
                    file_number,
                    offset: file.len() as u64,
                    length: bytes.len() as u32,
                    checksum: compute_checksum(&bytes),
                    sequences: SequenceRange::new(first, last),
                    child_count,
                });
                file.extend(bytes);
            }
        }
        file
    }
}
