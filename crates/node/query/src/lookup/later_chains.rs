//! Decides whether a window needs a chain that was enrolled after it.
//!
//! Such a chain can be of another site, and witnesses can have seen it late or not yet.

use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, StreamClass, Summary, loss};
use cbb_storage::{SearchInterrupt, StreamIndex, StreamStatus};

use crate::lookup::lost_ranges::LostRange;
use crate::lookup::messages::{ReadRequest, RobotReadRequest};
use crate::lookup::scope::LookupScope;

/// Exceeds what an evaluation adds to the age of a declared loss, apart from the drift.
const LOSS_MARGIN_NS: u64 = NANOSECONDS_PER_SECOND as u64;
/// One part in this many exceeds the drift bound.
const DRIFT_DIVISOR: u64 = 1000;

/// Returns the start of the chain of `status`, if it was enrolled after the window and has no other stream in `statuses`.
/// A salvaged or revoked stream is dated and ordered by its sealed one.
pub(crate) fn find_later_start(
    robot: &RobotReadRequest,
    status: &StreamStatus,
    statuses: &[StreamStatus],
) -> Option<i64> {
    let &(chain, start) = robot.later_chains.iter().find(|(chain, _)| *chain == status.key.chain)?;
    let is_sealed = statuses.iter().all(|status| status.key.chain != chain || status.key.class == StreamClass::Sealed);
    (is_sealed && matches!(robot.read_request, ReadRequest::Window { .. })).then_some(start)
}

/// Returns whether the chain of `index`, which was enrolled after the window at `start`, can change the answer.
pub(crate) fn is_later_chain_needed(
    index: &StreamIndex<'_>,
    scope: &LookupScope,
    robot: &RobotReadRequest,
    start: i64,
) -> Result<bool, SearchInterrupt> {
    let has_block = |predicate: &dyn Fn(&Summary) -> bool| {
        index.find_first_block(SequenceRange::ALL, predicate).map(|block| block.is_some())
    };
    // After a restore, a robot that has run can be enrolled again.
    let first_blocks =
        index.collect_blocks(&index.find_proven_ranges(scope.window.get_min_receipt(), scope.window.to)?, |_| true)?;
    let has_run = first_blocks
        .iter()
        .any(|block| block.received_at < start || block.anchors.iter().any(|anchor| anchor.node_time.latest < start));
    // The line to its first pose can meet the area.
    let needs_pose = start <= robot.left_at && scope.has_area();
    Ok(has_run
        || robot.lost_ranges.iter().any(LostRange::has_declaration)
        || can_declare_earlier_loss(index, compute_min_loss_age_ns(scope.window.to, start))?
        || (needs_pose && has_block(&|summary| summary.bounds.is_some())?))
}

/// Returns the age that a loss must exceed to reach `time`, if it is declared after the later time `start`.
pub(crate) fn compute_min_loss_age_ns(time: i64, start: i64) -> u64 {
    let distance_ns = start.abs_diff(time);
    distance_ns.saturating_sub(LOSS_MARGIN_NS + distance_ns / DRIFT_DIVISOR)
}

/// Returns whether the chain of `index` can declare a loss that is older than `min_age_ns`, and precedes the chain.
/// One with a boot count does not.
fn can_declare_earlier_loss(index: &StreamIndex<'_>, min_age_ns: u64) -> Result<bool, SearchInterrupt> {
    let mut unsearched = SequenceRange::ALL;
    while let Some(block) =
        index.find_first_block(unsearched, |index| loss::get_max_declared_age_ns(index) > min_age_ns)?
    {
        let is_earlier = |max_age_ns, first_boot: Option<u32>| max_age_ns > min_age_ns && first_boot.is_none();
        if index.has_branches()? || index.can_declare_loss(block.range.sequences, is_earlier)? {
            return Ok(true);
        }
        unsearched.first = block.range.sequences.last + 1;
    }
    Ok(false)
}
