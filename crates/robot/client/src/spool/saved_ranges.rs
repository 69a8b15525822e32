//! The ranges of the spool that the cluster has acknowledged.

use std::collections::BTreeMap;

use cbb_format::{ChainId, SequenceRange, SequenceSet};
use serde::{Deserialize, Serialize};

use crate::spool::SegmentDescriptor;

/// The ranges of each chain that the cluster has acknowledged.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SavedRanges(BTreeMap<ChainId, SequenceSet>);

impl SavedRanges {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("ranges are serializable")
    }

    pub fn merge(&mut self, other: Self) {
        for (chain, ranges) in other.0 {
            ranges.get_ranges().iter().for_each(|range| self.insert(chain, *range));
        }
    }

    pub(crate) fn insert(&mut self, chain: ChainId, range: SequenceRange) {
        self.0.entry(chain).or_default().insert(range);
    }

    pub fn get_sequences(&self, chain: ChainId) -> SequenceSet {
        self.0.get(&chain).cloned().unwrap_or_default()
    }

    pub(super) fn covers(&self, descriptor: &SegmentDescriptor) -> bool {
        self.0.get(&descriptor.chain).is_some_and(|ranges| ranges.covers(descriptor.range.sequences))
    }
}
