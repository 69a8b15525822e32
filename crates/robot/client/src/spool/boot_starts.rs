//! The first segment of each recent boot, which is uploaded ahead of other backlog. No I/O.
//!
//! Live entries leave a hole behind them. A robot that is restored from an image inside that hole signs the start of the
//! next boot again, so the saved original shows the fork. Otherwise the live entries' receipts would date the new branch.

use std::collections::VecDeque;

use cbb_format::ChainId;

use super::{Frame, SegmentDescriptor};

/// Each boot start splits the hole, which the nodes track and can report as one finding for each part.
const MAX_BOOT_COUNT: usize = 64;
/// A boot seals its first entry at once. A larger segment was merged by an earlier release, or follows a removed file.
const MAX_SEGMENT_BYTES: u32 = 4096;

#[derive(Clone, Default)]
pub(crate) struct BootStarts {
    /// The chain and the boot of the last frame.
    head: Option<(ChainId, u32)>,
    /// The first sequence numbers of the last boots of that chain, in ascending order.
    sequences: VecDeque<u64>,
}

impl BootStarts {
    /// Adds `frame`, which was recorded after all frames that were added before.
    pub fn add_frame(&mut self, frame: &Frame) {
        let SegmentDescriptor { chain, boot, range, .. } = frame.descriptor;
        let previous = self.head.replace((chain, boot));
        if previous.is_some_and(|(previous_chain, _)| previous_chain != chain) {
            self.sequences.clear();
        }
        if previous != self.head && frame.body_bytes <= MAX_SEGMENT_BYTES {
            if self.sequences.len() == MAX_BOOT_COUNT {
                self.sequences.pop_front();
            }
            self.sequences.push_back(range.sequences.first);
        }
    }

    /// Returns the chain and the first sequence number of each boot.
    pub fn iter_starts(&self) -> impl Iterator<Item = (ChainId, u64)> {
        self.head.into_iter().flat_map(|(chain, _)| self.sequences.iter().map(move |sequence| (chain, *sequence)))
    }

    pub fn contains(&self, descriptor: &SegmentDescriptor) -> bool {
        self.head.is_some_and(|(chain, _)| chain == descriptor.chain)
            && self.sequences.binary_search(&descriptor.range.sequences.first).is_ok()
    }
}
