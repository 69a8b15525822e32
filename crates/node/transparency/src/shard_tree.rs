//! The record of one shard tree, and how saved segments become its leaves.

use std::sync::OnceLock;

use bytes::Bytes;
use cbb_format::limits::MAX_LEAF_SPAN_NS;
use cbb_format::{
    AnchorSummary, ChainId, NANOSECONDS_PER_SECOND, NameHash, RobotId, SequenceRange, SequenceSet, ShardId, StreamKey,
    Summary, SummaryFlags,
};
use cbb_merkle::merkle::MerkleTree;
use cbb_merkle::{Hash, RangeLeaf, ShardRoot};
use serde::{Deserialize, Serialize};

use crate::record_format::RecordBody;

/// A [`RangeLeaf`] without the fields that its stream implies.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamLeaf {
    pub sequences: SequenceRange,
    pub last_hash: Hash,
    pub seal_digest: Hash,
    pub first_received_ns: i64,
    pub last_received_ns: i64,
    /// Until [`ShardTree::new`] takes it: this leaf's element of [`ShardTree::seals`].
    #[serde(skip)]
    pub seal: Bytes,
    /// Until then too: this leaf's element of [`ShardTree::beacon_times_s`].
    #[serde(skip)]
    pub beacon_time_s: u32,
}

/// One stream's part of a tree.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct StreamLeaves {
    pub stream: StreamKey,
    /// Everything in this tree or an earlier one. It lets a successor continue from one record, and
    /// a reader find a range by binary search, without relying on any clock.
    pub logged: BranchLevels,
    pub leaves: Vec<StreamLeaf>,
}

impl StreamLeaves {
    pub fn iter_leaves(&self) -> impl Iterator<Item = RangeLeaf> {
        self.leaves.iter().map(|leaf| RangeLeaf {
            chain: self.stream.chain.0,
            first_sequence: leaf.sequences.first,
            last_sequence: leaf.sequences.last,
            last_hash: leaf.last_hash,
            seal_digest: leaf.seal_digest,
            class: self.stream.class as u8,
            first_received_ns: leaf.first_received_ns,
            last_received_ns: leaf.last_received_ns,
        })
    }
}

/// The sequences of a stream. Level `n` has those that occur in more than `n` branches of a fork, so
/// a stream without a fork has one level. A single set would hide every branch after the first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BranchLevels(pub Vec<SequenceSet>);

impl BranchLevels {
    /// `ranges` are in ascending order of their first sequence.
    pub fn from_ranges(ranges: impl Iterator<Item = SequenceRange>) -> Self {
        let mut levels: Vec<SequenceSet> = Vec::new();
        for range in ranges {
            let mut remaining = Some(range);
            for level in &mut levels {
                let Some(range) = remaining else { break };
                remaining = level.get_ranges().last().and_then(|last| last.intersect(&range));
                level.insert(range);
            }
            levels.extend(remaining.map(|range| SequenceSet::from_iter([range])));
        }
        Self(levels)
    }

    /// Returns the sequences that occur in more branches here than in `logged`.
    pub fn subtract(&self, logged: &Self) -> SequenceSet {
        let empty = SequenceSet::default();
        let levels = self.0.iter().zip(logged.0.iter().chain(std::iter::repeat(&empty)));
        levels.flat_map(|(level, logged)| level.subtract(logged).get_ranges().to_vec()).collect()
    }

    /// Adds the part of each level of `held` that is in `sequences`.
    pub fn insert_part(&mut self, held: &Self, sequences: &SequenceSet) {
        self.0.resize_with(self.0.len().max(held.0.len()), SequenceSet::default);
        for (level, held) in self.0.iter_mut().zip(&held.0) {
            sequences.intersect(held).get_ranges().iter().for_each(|&range| level.insert(range));
        }
    }

    /// Whether one of `sequences` occurs in several branches.
    pub fn has_fork_in(&self, sequences: SequenceRange) -> bool {
        self.0.get(1).is_some_and(|level| level.get_ranges().iter().any(|range| range.intersect(&sequences).is_some()))
    }
}

/// The ranges that a shard saved since its previous tree.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ShardTree {
    pub shard: ShardId,
    pub time_ns: i64,
    /// Every stream of the shard that has been logged, in ascending order.
    pub streams: Vec<StreamLeaves>,
    /// For each leaf, the encoded seal that ends it, if that names a zone. An export needs one of every robot that
    /// was elsewhere, and the store's index has only those that end a block.
    pub seals: Vec<Bytes>,
    /// The number of the latest tree, up to this one, that logged ranges again because their proofs were lost, or 0.
    pub last_relog_number: u64,
    /// For each leaf, its [`cbb_merkle::reading::DatedLeaf::beacon_time_s`].
    pub beacon_times_s: Vec<u32>,
    #[serde(skip)]
    tree: OnceLock<MerkleTree>,
}

impl RecordBody for ShardTree {
    const EVENT_TYPE: &'static str = "cbb.log.tree.v3";
    const PREVIOUS_EVENT_TYPES: &'static [&'static str] = &["cbb.log.tree.v1", "cbb.log.tree.v2"];
}

impl ShardTree {
    pub fn new(shard: ShardId, time_ns: i64, last_relog_number: u64, mut streams: Vec<StreamLeaves>) -> Self {
        let seals =
            streams.iter_mut().flat_map(|row| &mut row.leaves).map(|leaf| std::mem::take(&mut leaf.seal)).collect();
        let beacon_times_s = streams.iter().flat_map(|row| &row.leaves).map(|leaf| leaf.beacon_time_s).collect();
        Self { shard, time_ns, streams, seals, last_relog_number, beacon_times_s, tree: OnceLock::new() }
    }

    /// Returns the Merkle tree, which is built on first use.
    pub fn get_tree(&self) -> &MerkleTree {
        self.tree.get_or_init(|| {
            MerkleTree::new(
                self.streams.iter().flat_map(StreamLeaves::iter_leaves).map(|leaf| leaf.compute_leaf_hash()).collect(),
            )
        })
    }

    /// Returns the log entry of this tree.
    pub fn get_root(&self) -> ShardRoot {
        let tree = self.get_tree();
        ShardRoot { shard: self.shard.0, time_ns: self.time_ns, leaf_count: tree.get_size(), root: tree.get_root() }
    }

    /// Returns the streams of `chain`, one for each class.
    pub fn iter_chain(&self, robot: RobotId, chain: ChainId) -> impl Iterator<Item = &StreamLeaves> {
        let start = self.streams.partition_point(|row| (row.stream.robot, row.stream.chain) < (robot, chain));
        self.streams[start..].iter().take_while(move |row| (row.stream.robot, row.stream.chain) == (robot, chain))
    }
}

/// Merges consecutive segments into leaves, whose `seal_digest` is still zero. A leaf ends wherever
/// the zone or the boot changes, so that the log binds the seal that ends each zone interval. Where `held`
/// has a fork, each segment is a leaf, because an exporter finds the end of a leaf by sequence alone.
/// So is each tombstone: no hash path leads from a kept entry to the end of expired ones.
pub(crate) fn merge_segments(summaries: &[Summary], held: &BranchLevels) -> Vec<StreamLeaf> {
    let mut leaves: Vec<StreamLeaf> = Vec::new();
    let mut open_leaf: Option<(&Summary, &Summary)> = None;
    let get_beacon_time = |anchor: &AnchorSummary| (anchor.proven_earliest / NANOSECONDS_PER_SECOND).try_into().ok();
    for summary in summaries {
        let continued_leaf = open_leaf.filter(|(first, last)| {
            last.range.is_continued_by(&summary.range)
                && ![*last, summary].iter().any(|neighbour| neighbour.flags.intersects(SummaryFlags::EXPIRED))
                && !held.has_fork_in(SequenceRange::new(last.range.sequences.first, summary.range.sequences.last))
                && summary.zones[..] == [NameHash::new(&last.last_zone)]
                && summary.last.boot == first.first.boot
                && summary.last.monotonic_time.saturating_sub(first.first.monotonic_time) <= MAX_LEAF_SPAN_NS
        });
        let mut leaf = StreamLeaf {
            sequences: summary.range.sequences,
            last_hash: summary.range.last_hash.0,
            seal_digest: [0; 32],
            first_received_ns: summary.received_at,
            last_received_ns: summary.received_at,
            seal: Bytes::new(),
            beacon_time_s: summary.anchors.iter().filter_map(get_beacon_time).max().unwrap_or(0),
        };
        if let Some(earlier) = leaves.pop_if(|_| continued_leaf.is_some()) {
            leaf.sequences.first = earlier.sequences.first;
            leaf.beacon_time_s = leaf.beacon_time_s.max(earlier.beacon_time_s);
            leaf.first_received_ns = leaf.first_received_ns.min(earlier.first_received_ns);
            leaf.last_received_ns = leaf.last_received_ns.max(earlier.last_received_ns);
        }
        leaves.push(leaf);
        open_leaf = Some((continued_leaf.map_or(summary, |(first, _)| first), summary));
    }
    leaves
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_levels(ranges: &[(u64, u64)]) -> BranchLevels {
        BranchLevels::from_ranges(ranges.iter().map(|&(first, last)| SequenceRange::new(first, last)))
    }

    #[test]
    fn leaf_of_a_kept_segment_does_not_end_in_a_tombstone() {
        let records = cbb_storage::testing::TestChain::generate(1, 3).build_records(1);
        let mut summaries = Vec::from_iter(records.iter().map(|record| record.get_summary().clone()));
        let held = build_levels(&[(0, 2)]);
        assert_eq!(merge_segments(&summaries, &held).len(), 1);
        summaries[1].flags.insert_if(true, SummaryFlags::EXPIRED);
        assert_eq!(merge_segments(&summaries, &held).len(), 3);
    }

    #[test]
    fn each_further_branch_is_unlogged_until_it_is_inserted() {
        let mut logged = build_levels(&[(0, 20)]);
        for (ranges, expected) in
            [(&[(0, 20), (5, 9)][..], (5, 9)), (&[(0, 22), (5, 30)], (10, 30)), (&[(0, 22), (5, 30), (7, 8)], (7, 8))]
        {
            let held = build_levels(ranges);
            let unlogged = held.subtract(&logged);
            assert_eq!(unlogged.get_ranges(), [SequenceRange::new(expected.0, expected.1)]);
            logged.insert_part(&held, &unlogged);
            assert_eq!(logged, held);
        }
    }
}
