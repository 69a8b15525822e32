//! Finds the poses next to a window's blocks, for the proof that a robot was elsewhere.

use cbb_causality::{MAX_LINKING_ENTRIES, PoseNeighbours, Window};
use cbb_evidence::Feature;
use cbb_format::{SequenceRange, Summary, SummaryFlags, system};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex, StreamStatus};

use crate::lookup::record_search::{has_left, is_stored};

/// The owned form of [`PoseNeighbours`].
#[derive(Default)]
pub(crate) struct NeighbourBlocks {
    pub(crate) previous_pose: Option<BlockSummary>,
    next_pose: Option<BlockSummary>,
    is_previous_linked: bool,
    can_be_bridge: bool,
    has_moved: bool,
}

impl NeighbourBlocks {
    /// Finds the blocks that are nearest to `run`, and of the robot's `stay` in the site. Unless `can_be_absent`, it finds
    /// only the previous pose.
    pub(crate) fn find(
        index: &StreamIndex<'_>,
        status: &StreamStatus,
        run: &[&Summary],
        stay: Window,
        can_be_absent: bool,
    ) -> Result<Self, SearchInterrupt> {
        let mut blocks = Self { has_moved: stay.from > i64::MIN, ..Self::default() };
        let Some(end) = run.iter().map(|summary| summary.range.sequences.last + 1).max() else { return Ok(blocks) };
        let start = run[0].range.sequences.first;
        let find_previous = |feature: Feature| {
            let earlier = start.checked_sub(1).map(|last| SequenceRange::new(0, last));
            let block =
                earlier.map(|earlier| index.find_last_block(earlier, |index| feature.is_in(index))).transpose()?;
            Ok::<_, SearchInterrupt>(block.flatten().filter(|block| is_stored(block)))
        };
        blocks.previous_pose = find_previous(Feature::Pose(stay))?;
        if !can_be_absent {
            return Ok(blocks);
        }
        blocks.can_be_bridge = find_previous(Feature::Subject(stay))?.is_some();
        let previous = blocks.previous_pose.as_ref().map(|block| (block.range.sequences.first, &block.zones));
        if let Some((first, zones)) = previous.filter(|(first, _)| start - first <= MAX_LINKING_ENTRIES + 1) {
            let flags = SummaryFlags(SummaryFlags::OVERFLOW.0 | SummaryFlags::EXPIRED.0);
            // Another zone ends the pose, also if the robot then returns to the pose's zone.
            let is_discontinuity = |summary: &Summary| {
                summary.flags.intersects(flags) || summary.has_type(system::RECOVERY) || summary.zones != *zones
            };
            blocks.is_previous_linked =
                status.ranges.iter().any(|range| range.sequences.contains(first) && range.sequences.contains(start))
                    && index.find_last_block(SequenceRange::new(first, start - 1), is_discontinuity)?.is_none();
        }
        let next =
            index.find_first_block(SequenceRange::new(end, u64::MAX), |index| Feature::Pose(stay).is_in(index))?;
        blocks.next_pose = next.filter(|block| is_stored(block) && !has_left(block, stay.to));
        Ok(blocks)
    }

    pub(crate) fn as_neighbours(&self) -> PoseNeighbours<'_> {
        let Self { is_previous_linked, can_be_bridge, has_moved, .. } = *self;
        let (previous, next) = (self.previous_pose.as_deref(), self.next_pose.as_deref());
        PoseNeighbours { previous, next, is_previous_linked, can_be_bridge, has_moved }
    }
}
