//! Finds the entries which show that a robot has named a zone since it moved to the site.

use cbb_causality::ClockPolicy;
use cbb_format::{NameHash, SequenceRange, Summary};
use cbb_storage::{SearchInterrupt, StreamIndex};

use crate::lookup::window_search::estimate_block_times;

/// The last change of zone before a window.
#[derive(Default)]
pub(crate) struct ZoneChange {
    /// What an evaluation needs to see it.
    pub(crate) ranges: Vec<SequenceRange>,
    /// Whether the index alone dates it after the move.
    pub(crate) is_after_move: bool,
}

/// Finds the last change of zone before the entry at `start`, unless it certainly precedes `moved_at`.
pub(crate) fn find_zone_change(
    index: &StreamIndex<'_>,
    start: u64,
    moved_at: i64,
    policy: &ClockPolicy,
) -> Result<ZoneChange, SearchInterrupt> {
    let earlier = SequenceRange::new(0, start.saturating_sub(1));
    let Some(previous) = index.find_last_block(earlier, |_| true)? else { return Ok(ZoneChange::default()) };
    let zone = NameHash::new(&previous.last_zone);
    let has_other_zone = |summary: &Summary| summary.zones.iter().any(|other| *other != zone);
    let mut change = ZoneChange::default();
    if let Some(block) = index.find_last_block(earlier, has_other_zone)? {
        let SequenceRange { first, last } = block.range.sequences;
        let next =
            index.find_first_block(SequenceRange::new(last + 1, last + 1), |index| index.received_at >= moved_at)?;
        if block.received_at >= moved_at || next.is_some() {
            change.ranges.push(SequenceRange::new(if block.received_at >= moved_at { first } else { last }, last + 1));
            change.is_after_move = estimate_block_times(index, &block, policy)?[0].earliest >= moved_at;
        }
    }
    // The change can also be at the first entry of the window's blocks.
    change.ranges.push(SequenceRange::new(earlier.last, start));
    Ok(change)
}
