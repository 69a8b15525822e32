//! When the witnesses must have seen a range.

use cbb_format::StreamClass;
use cbb_format::system::is_system_type;
use cbb_merkle::LoggedRange;

use crate::bundle::log_run::Run;
use crate::chain::{Branch, Position, find_entry};
use crate::segment::LoadedSegment;
use crate::{DecodedRobot, EvidenceHeader};

/// What witnesses first saw this long after it was due is reported as late.
pub const LATE_WITNESS_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

/// Returns whether the leaf of `range` was witnessed in time for `due_time`.
pub(super) fn is_witnessed_by(range: &LoggedRange, due_time: i64) -> bool {
    range.attestation.witnessed_before_ns.is_some_and(|time| time.saturating_sub(due_time) <= LATE_WITNESS_NS)
}

/// Returns whether witnesses saw the part of `run` that decides the window only long after that window.
/// The operator chooses the receipt of a leaf that it logs late, so receipts alone do not show this.
///
/// That part ends with the first anchor whose beacon is from after the window, however far the run
/// extends, or else with the run. A run that follows such an anchor has no such part.
/// `matched` has the run's leaves, and `at_end` those that bind its end.
pub(super) fn is_run_late(
    header: &EvidenceHeader,
    robot: &DecodedRobot,
    run: &Run<'_>,
    matched: &[&LoggedRange],
    at_end: &[&LoggedRange],
) -> bool {
    let due_time = if header.path.is_empty() { header.selection.to } else { find_path_end(header, robot, run) };
    let anchors = run.iter().flat_map(|loaded| &loaded.anchors);
    let later_anchors = anchors.filter(|anchor| anchor.proven_earliest > due_time);
    let sequence = later_anchors.map(|anchor| anchor.sequence).min().unwrap_or(u64::MAX);
    let later_leaves = matched.iter().filter(|range| range.leaf.last_sequence >= sequence);
    !later_leaves.chain(at_end).any(|range| is_witnessed_by(range, due_time))
        && !follows_later_anchor(robot, run, due_time)
}

/// Returns whether `run` starts after `time`, and follows an anchor whose beacon is from after `time`. That anchor is of
/// its branch or, if its chain was registered after `time`, a sealed one of a chain that was not.
fn follows_later_anchor(robot: &DecodedRobot, run: &Run<'_>, time: i64) -> bool {
    let locate = |loaded: &LoadedSegment, sequence: u64| {
        let hash = loaded.decoded.get_hashes()[(sequence - loaded.segment.sequences.first) as usize];
        find_entry(&robot.branches, &robot.segments, loaded.segment.chain, sequence, hash)
    };
    let is_later_chain = |id| robot.record.chains.iter().any(|chain| chain.id == id && chain.registered_at > time);
    let is_after =
        |position: Position| robot.branches[position.branch].timeline.times[position.index].interval.earliest > time;
    let first = run.sequences.first;
    let start =
        run.iter().find(|loaded| loaded.segment.sequences.first == first).and_then(|loaded| locate(loaded, first));
    start.is_some_and(|Position { branch, index }| {
        let precedes_run = |anchor: Position| {
            let Branch { chain, class, .. } = robot.branches[anchor.branch];
            (anchor.branch == branch && anchor.index < index)
                || (class == StreamClass::Sealed && is_later_chain(run.chain) && !is_later_chain(chain))
        };
        let has_later_anchor = |loaded: &LoadedSegment| {
            let mut anchors = loaded.anchors.iter().filter(|anchor| anchor.proven_earliest > time);
            loaded.attested_time.is_none()
                && anchors.any(|anchor| locate(loaded, anchor.sequence).is_some_and(precedes_run))
        };
        let starts_later = match is_later_chain(run.chain) {
            // Nothing bounds the time of a genesis entry from below.
            true => run.iter().all(|loaded| {
                let event = loaded.decoded.iter_entries().find(|entry| !is_system_type(entry.event_type()));
                event.is_none_or(|entry| locate(loaded, entry.header().sequence).is_some_and(is_after))
            }),
            false => is_after(Position { branch, index }),
        };
        starts_later && robot.segments.iter().any(has_later_anchor)
    })
}

/// Returns the latest time of the path's steps in `run`.
fn find_path_end(header: &EvidenceHeader, robot: &DecodedRobot, run: &Run<'_>) -> i64 {
    let steps = header.path.iter().filter(|step| {
        step.chain == run.chain
            && run.sequences.contains(step.sequence)
            && run.iter().any(|loaded| loaded.commits_to(step.sequence, step.hash))
    });
    let positions =
        steps.filter_map(|step| find_entry(&robot.branches, &robot.segments, step.chain, step.sequence, step.hash));
    let get_latest = |Position { branch, index }| robot.branches[branch].timeline.times[index].interval.latest;
    positions.map(get_latest).max().unwrap_or(i64::MAX)
}
