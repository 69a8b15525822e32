//! A run of linked entries, which is the unit that the log proves.

use cbb_format::{ChainId, Hash, Seal, SequenceRange, SequenceSet, StreamClass};
use cbb_merkle::RangeLeaf;

use crate::segment::LoadedSegment;
use crate::{BundleVersion, DecodedRobot};

/// Returns the code of `class` in leaves and in segments sections.
pub(super) fn get_class_code(class: StreamClass) -> u8 {
    match class {
        StreamClass::Sealed => 0,
        StreamClass::AfterRevocation => 1,
        StreamClass::Unsealed | StreamClass::Payloads => 2,
    }
}

/// Consecutive segments of one chain and class, each of which continues or overlaps an earlier one.
pub(super) struct Run<'a> {
    pub chain: ChainId,
    pub class: StreamClass,
    pub sequences: SequenceRange,
    /// Indexes into `all_segments`, in ascending order of last sequence.
    pub indexes: Vec<usize>,
    all_segments: &'a [LoadedSegment],
    /// The streamed entries of the chain, which link some of the segments.
    pub(crate) streamed: Option<&'a SequenceSet>,
}

impl<'a> Run<'a> {
    /// Groups the segments of `robot` so that the last hash of each run commits to all of the run's entries.
    /// From version 4, a segment before a fork is in the run of each branch.
    pub fn list(robot: &'a DecodedRobot) -> Vec<Self> {
        let segments = &robot.segments;
        let mut indexes: Vec<usize> = (0..segments.len()).collect();
        indexes.sort_by_key(|&index| {
            (segments[index].segment.chain, segments[index].class, segments[index].segment.sequences.last)
        });
        let mut runs: Vec<Self> = Vec::new();
        for index in indexes.into_iter().rev() {
            let LoadedSegment { segment, decoded, class, .. } = &segments[index];
            let last_hash = segment.get_sealed_range().unwrap_or_else(|| decoded.get_range()).last_hash;
            let same_stream = runs.iter_mut().rev().take_while(|run| (run.chain, run.class) == (segment.chain, *class));
            let successors = same_stream.filter(|run| {
                run.sequences.first <= segment.sequences.last + 1
                    && run.iter().rev().any(|later| later.commits_to(segment.sequences.last, last_hash))
            });
            let mut has_successor = false;
            for run in successors.take(if robot.version >= BundleVersion::V4 { usize::MAX } else { 1 }) {
                run.sequences.first = run.sequences.first.min(segment.sequences.first);
                run.indexes.push(index);
                has_successor = true;
            }
            if !has_successor {
                runs.push(Self {
                    chain: segment.chain,
                    class: *class,
                    sequences: segment.sequences,
                    indexes: vec![index],
                    all_segments: segments,
                    streamed: robot
                        .get_streamed()
                        .filter(|streamed| streamed.stream.chain == segment.chain)
                        .map(|streamed| &streamed.sequences),
                });
            }
        }
        runs.iter_mut().for_each(|run| run.indexes.reverse());
        runs.reverse();
        runs.dedup_by(|next, run| {
            let (first, last) = (run.sequences.last + 1, next.sequences.first.saturating_sub(1));
            let is_streamed =
                |streamed: &SequenceSet| first <= last && streamed.covers(SequenceRange::new(first, last));
            let is_linked = next.chain == run.chain && run.streamed.is_some_and(is_streamed);
            if is_linked {
                run.sequences.last = next.sequences.last;
                run.indexes.append(&mut next.indexes);
            }
            is_linked
        });
        runs
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &'a LoadedSegment> {
        self.indexes.iter().map(|&index| &self.all_segments[index])
    }

    /// Returns whether the run has the robot's segment at `segment_index`.
    pub(crate) fn has_segment(&self, segment_index: usize) -> bool {
        let get_last = |index: usize| self.all_segments[index].segment.sequences.last;
        let start = self.indexes.partition_point(|&index| get_last(index) < get_last(segment_index));
        let mut indexes = self.indexes[start..].iter().take_while(|&&index| get_last(index) == get_last(segment_index));
        indexes.any(|&index| index == segment_index)
    }

    /// Returns the seals on the last entry.
    pub fn list_end_seals(&self) -> Vec<&'a Seal> {
        let segments = self.iter().rev().take_while(|loaded| loaded.segment.sequences.last == self.sequences.last);
        segments.filter_map(|loaded| loaded.segment.get_final_seal()).collect()
    }

    /// Returns whether the last entry of `leaf` is an entry of this run.
    pub fn is_matched_by(&self, leaf: &RangeLeaf) -> bool {
        let segments = self.all_segments;
        let start = self.indexes.partition_point(|&index| segments[index].segment.sequences.last < leaf.last_sequence);
        (leaf.chain, leaf.class) == (self.chain.0, get_class_code(self.class))
            && self.sequences.contains(leaf.last_sequence)
            && (self.streamed.is_some_and(|streamed| streamed.contains(leaf.last_sequence))
                || (self.indexes[start..].iter())
                    .any(|&index| segments[index].commits_to(leaf.last_sequence, Hash(leaf.last_hash))))
    }
}
