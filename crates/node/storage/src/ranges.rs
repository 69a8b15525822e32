//! Coalesced hash-linked ranges, per branch of a stream.

use std::collections::BTreeSet;

use cbb_format::{ChainRange, Hash, SequenceRange, SequenceSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Numbers the branches of one stream on one node. Records of one branch agree wherever they
/// overlap or touch, so their ranges can be coalesced without reading them.
pub(crate) type Branch = u32;

/// The branch of a block, and how often its records have been rewritten.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub branch: Branch,
    /// A block is obsolete once higher generations of its branch cover it.
    pub generation: u32,
}

impl Layer {
    /// Returns the layer of records as they were inserted.
    pub fn original(branch: Branch) -> Self {
        Self { branch, generation: 0 }
    }
}

/// Sorted, disjoint ranges of one branch.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeList(SmallVec<[ChainRange; 2]>);

impl RangeList {
    fn find_touching(&self, sequences: SequenceRange) -> std::ops::Range<usize> {
        let ranges = &self.0;
        ranges.partition_point(|held| held.sequences.last + 1 < sequences.first)
            ..ranges.partition_point(|held| held.sequences.first <= sequences.last + 1)
    }

    /// Returns the ranges that overlap `sequences` or are adjacent to it.
    pub fn get_touching(&self, sequences: SequenceRange) -> &[ChainRange] {
        &self.0[self.find_touching(sequences)]
    }

    /// Returns the range that includes all of `sequences`.
    pub fn find_covering(&self, sequences: SequenceRange) -> Option<&ChainRange> {
        self.get_touching(sequences).iter().find(|held| held.sequences.intersect(&sequences) == Some(sequences))
    }

    pub fn insert(&mut self, mut range: ChainRange) {
        let touching = self.find_touching(range.sequences);
        if touching.is_empty() {
            return self.0.insert(touching.start, range);
        }
        let (first, last) = (&self.0[touching.start], &self.0[touching.end - 1]);
        if first.sequences.first < range.sequences.first {
            (range.sequences.first, range.previous_hash) = (first.sequences.first, first.previous_hash);
        }
        if last.sequences.last > range.sequences.last {
            (range.sequences.last, range.last_hash) = (last.sequences.last, last.last_hash);
        }
        self.0[touching.start] = range;
        self.0.drain(touching.start + 1..touching.end);
    }

    /// Removes `range`, whose hashes become the ends of what remains.
    pub fn remove(&mut self, range: &ChainRange) {
        let SequenceRange { first, last } = range.sequences;
        for held in std::mem::take(&mut self.0) {
            if held.sequences.intersect(&range.sequences).is_none() {
                self.0.push(held);
                continue;
            }
            if held.sequences.first < first {
                self.0.push(ChainRange {
                    sequences: SequenceRange::new(held.sequences.first, first - 1),
                    last_hash: range.previous_hash,
                    ..held
                });
            }
            if held.sequences.last > last {
                self.0.push(ChainRange {
                    sequences: SequenceRange::new(last + 1, held.sequences.last),
                    previous_hash: range.last_hash,
                    ..held
                });
            }
        }
    }
}

/// The ranges of one stream, by layer.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StreamRanges(SmallVec<[(Layer, RangeList); 1]>);

impl StreamRanges {
    /// Returns the layers that have a range, in ascending order.
    pub fn get_layers(&self) -> &[(Layer, RangeList)] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Layer, &ChainRange)> {
        self.0.iter().flat_map(|(layer, list)| list.0.iter().map(|range| (*layer, range)))
    }

    /// Returns the sequences of the layers that satisfy `predicate`.
    pub fn list_sequences(&self, predicate: impl Fn(Layer) -> bool) -> SequenceSet {
        self.iter().filter(|(layer, _)| predicate(*layer)).map(|(_, range)| range.sequences).collect()
    }

    /// Iterates over the layers of `first.branch` from `first.generation` upwards.
    pub fn iter_generations(&self, first: Layer) -> impl Iterator<Item = &(Layer, RangeList)> {
        let later = &self.0[self.0.partition_point(|(layer, _)| *layer < first)..];
        later.iter().take_while(move |(layer, _)| layer.branch == first.branch)
    }

    /// Returns the layers of `branch`.
    pub fn select_branch(&self, branch: Branch) -> Self {
        Self(self.iter_generations(Layer::original(branch)).cloned().collect())
    }

    pub fn insert(&mut self, layer: Layer, range: ChainRange) {
        let index = self.0.partition_point(|(held, _)| *held < layer);
        if self.0.get(index).is_none_or(|(held, _)| *held != layer) {
            self.0.insert(index, (layer, RangeList::default()));
        }
        self.0[index].1.insert(range);
    }

    /// Removes `range` from every generation of `branch`.
    pub fn remove(&mut self, branch: Branch, range: &ChainRange) {
        self.0.retain(|(layer, list)| {
            if layer.branch == branch {
                list.remove(range);
            }
            !list.0.is_empty()
        });
    }

    /// Whether the generations of `layer.branch` from `layer.generation` upwards cover `sequences`.
    pub fn covers(&self, layer: Layer, mut sequences: SequenceRange) -> bool {
        loop {
            let start = SequenceRange::new(sequences.first, sequences.first);
            let covered_last = self
                .iter_generations(layer)
                .filter_map(|(_, list)| Some(list.find_covering(start)?.sequences.last))
                .max();
            match covered_last {
                Some(last) if last < sequences.last => sequences.first = last + 1,
                other => return other.is_some(),
            }
        }
    }

    /// Whether the generations from `generation` upwards cover `sequences` on one branch, and on each
    /// other branch whatever it has of them.
    pub fn covers_all_branches(&self, generation: u32, sequences: SequenceRange) -> bool {
        let covers = |layer: Layer, part| self.covers(Layer { generation, ..layer }, part);
        self.0.iter().any(|(layer, _)| covers(*layer, sequences))
            && self.iter().all(|(layer, range)| {
                range.sequences.intersect(&sequences).is_none_or(|overlap| covers(layer, overlap))
            })
    }

    /// Whether higher generations cover `sequences` of `layer`.
    pub fn supersedes(&self, layer: Layer, sequences: SequenceRange) -> bool {
        let generation = layer.generation + 1;
        self.covers(Layer { generation, ..layer }, sequences)
    }

    /// Returns the ranges of all layers in ascending order, joined where one continues another.
    pub fn list_coalesced(&self) -> Vec<ChainRange> {
        let mut ranges: Vec<ChainRange> = self.iter().map(|(_, range)| *range).collect();
        if self.0.len() == 1 {
            return ranges;
        }
        ranges.sort_unstable();
        let mut coalesced: Vec<ChainRange> = Vec::new();
        // The last sequence, the last hash and the index of each coalesced range.
        let mut ends = BTreeSet::<(u64, Hash, usize)>::new();
        for range in ranges {
            let find_end =
                |last| ends.range((last, range.previous_hash, 0)..=(last, range.previous_hash, usize::MAX)).next();
            let index = match range.sequences.first.checked_sub(1).and_then(find_end).copied() {
                Some(end @ (.., index)) => {
                    ends.remove(&end);
                    let earlier = &mut coalesced[index];
                    (earlier.sequences.last, earlier.last_hash) = (range.sequences.last, range.last_hash);
                    index
                }
                None => {
                    coalesced.push(range);
                    coalesced.len() - 1
                }
            };
            ends.insert((range.sequences.last, range.last_hash, index));
        }
        coalesced
    }
}
