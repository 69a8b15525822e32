//! The clocks at the ends of a stream's ranges. They never decrease along a chain. So a decrease across a hole
//! shows a fork whose branches share no sequence number yet, and one between linked records a reordering.

use std::collections::BTreeMap;

use cbb_format::{ClockReading, SequenceRange, Summary};

use crate::block::can_precede;
use crate::ranges::{Branch, Layer, StreamRanges};

/// Returns the branch and the ranges on both sides of each hole.
pub(crate) fn iter_holes(ranges: &StreamRanges) -> impl Iterator<Item = (Branch, SequenceRange, SequenceRange)> {
    (ranges.iter().zip(ranges.iter().skip(1)))
        .filter(|(before, after)| before.0 == after.0)
        .map(|((layer, before), (_, after))| (layer.branch, before.sequences, after.sequences))
}

fn is_range_end(ranges: &StreamRanges, (branch, sequence): (Branch, u64)) -> bool {
    ranges
        .iter_generations(Layer::original(branch))
        .filter_map(|(_, list)| list.find_covering(SequenceRange::new(sequence, sequence)))
        .any(|range| [range.sequences.first, range.sequences.last].contains(&sequence))
}

fn is_hole_ascending<'a>(
    (branch, before, after): (Branch, SequenceRange, SequenceRange),
    mut find_clock: impl FnMut((Branch, u64)) -> Option<&'a ClockReading>,
) -> bool {
    let clocks = find_clock((branch, before.last)).zip(find_clock((branch, after.first)));
    clocks.is_some_and(|(before, after)| can_precede(before, after))
}

/// The clocks of the first and the last entry of each durable range of one stream.
#[derive(Default)]
pub(crate) struct RangeClocks {
    clocks: BTreeMap<(Branch, u64), ClockReading>,
    /// An entry that starts a record, and whose clocks do not follow those of its predecessor.
    pub(crate) reordered_entry: Option<(Branch, u64)>,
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
        // Every read calls this. The holes of one layer come in the order of the clocks, so they need no search.
        let mut cursor = self.clocks.iter().peekable();
        let mut find_clock = |key: (Branch, u64)| {
            while cursor.next_if(|(other, _)| **other < key).is_some() {}
            cursor.peek().filter(|(other, _)| **other == key).map(|(_, clock)| *clock).or_else(|| self.clocks.get(&key))
        };
        iter_holes(ranges).all(|hole| is_hole_ascending(hole, &mut find_clock))
    }

    pub(crate) fn is_ascending_across(&self, hole: (Branch, SequenceRange, SequenceRange)) -> bool {
        is_hole_ascending(hole, |key| self.clocks.get(&key))
    }

    /// Returns the entries beside a hole of `ranges` whose clocks only an index has.
    pub(crate) fn list_unknown_ends(&self, ranges: &StreamRanges) -> Vec<(Branch, u64)> {
        let ends =
            iter_holes(ranges).flat_map(|(branch, before, after)| [(branch, before.last), (branch, after.first)]);
        ends.filter(|key| !self.clocks.contains_key(key)).collect()
    }
}
