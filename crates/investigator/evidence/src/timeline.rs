//! Collects the time anchors of each branch and derives the bounds of its entries.

use cbb_causality::{Anchor, ChainEntry, ClockPolicy, EntryTime, Timeline};
use cbb_format::StreamClass;
use cbb_format::system::SystemEvent;
use cbb_spill::SpillVec;

use crate::chain::{Branch, Position, find_entry};
use crate::segment::LoadedSegment;
use crate::skipped::estimate_times_across;
use crate::succession::get_chain_start;
use crate::{DecodedRobot, EvidenceHeader};

/// Sets the timeline of each branch. An earlier chain comes first, since it can bound the start of a later one.
pub(crate) fn estimate_branch_times(robot: &mut DecodedRobot, header: &EvidenceHeader) {
    let mut policy = robot.record.get_clock_policy(header);
    let anchors = collect_anchors(&robot.branches, &robot.segments, &policy);
    let mut indexes = Vec::from_iter(0..robot.branches.len());
    indexes.sort_by_key(|&index| robot.ordered_chains.iter().position(|chain| chain.id == robot.branches[index].chain));
    for index in indexes {
        let branch = &robot.branches[index];
        policy.chain_start = get_chain_start(robot, header, branch.chain);
        let path = branch.parent.map(|_| prepend_ancestors(&robot.branches, &anchors, index));
        let (entries, anchors) = path.as_ref().map_or((&branch.entries, &anchors[index]), |path| (&path.0, &path.1));
        let estimate = |entries: &[ChainEntry], anchors: &[Anchor]| {
            let skipped = robot.skipped.iter().filter(|(chain, _)| *chain == branch.chain && branch.parent.is_none());
            estimate_times_across(entries, anchors, skipped.map(|(_, skipped)| skipped), &policy)
        };
        let breaks = Vec::from_iter((1..entries.len()).filter(|&index| {
            let (previous, entry) = (&entries[index - 1], &entries[index]);
            !entry.is_linked && robot.record.has_break_between(branch.chain, previous.sequence, entry.sequence)
        }));
        let mut timeline = estimate(entries, anchors);
        let mut independent_times = estimate_pieces(entries, anchors, &breaks, &timeline.times, estimate);
        let ancestor_count = entries.len() - branch.entries.len();
        independent_times.drain(..if breaks.is_empty() { 0 } else { ancestor_count });
        remove_ancestors(&mut timeline, ancestor_count);
        (robot.branches[index].timeline, robot.branches[index].independent_times) = (timeline, independent_times);
    }
}

/// Splits `entries` before each index of `breaks`, and widens `joint_times` to the bounds that `estimate` gives each piece alone.
/// Returns no times if there is no break.
///
/// For example, a robot boots from an old image, and records entries 2 to 4 of a chain whose entries 2 to 20 are lost. The receipt
/// of the old entry 21 precedes those events, although the hashes and the clocks equal those of a partly uploaded backlog.
fn estimate_pieces(
    entries: &[ChainEntry],
    anchors: &[Anchor],
    breaks: &[usize],
    joint_times: &[EntryTime],
    estimate: impl Fn(&[ChainEntry], &[Anchor]) -> Timeline,
) -> SpillVec<EntryTime> {
    let (mut times, mut start) = (SpillVec::new(), 0);
    for &end in breaks.iter().chain((!breaks.is_empty()).then_some(&entries.len())) {
        let [first, last] = [start, end].map(|index| anchors.partition_point(|anchor| anchor.index < index));
        let own_anchors = anchors[first..last].iter().map(|anchor| Anchor { index: anchor.index - start, ..*anchor });
        let own_times = estimate(&entries[start..end], &SpillVec::from_iter(own_anchors)).times;
        times.extend(own_times.iter().zip(&joint_times[start..end]).map(|(own, joint)| EntryTime {
            interval: own.interval.enclose(joint.interval),
            proven: own.proven.enclose(joint.proven),
            basis: own.basis,
        }));
        start = end;
    }
    times
}

/// Returns the anchors of each branch, sorted by index.
fn collect_anchors(branches: &[Branch], segments: &[LoadedSegment], policy: &ClockPolicy) -> Vec<SpillVec<Anchor>> {
    let mut anchors = vec![SpillVec::new(); branches.len()];
    let without_final_seal = Vec::from_iter(segments.iter().filter(|loaded| loaded.segment.get_final_seal().is_none()));
    for loaded in segments {
        let locate = |sequence: u64| {
            let hash = loaded.decoded.get_hashes()[(sequence - loaded.segment.sequences.first) as usize];
            let position = find_entry(branches, segments, loaded.segment.chain, sequence, hash);
            let Position { branch, index } = position.expect("every entry is in a branch");
            (branch, index, branches[branch].entries[index].monotonic_time)
        };
        for anchor in &loaded.anchors {
            let (branch, index, monotonic_time) = locate(anchor.sequence);
            anchors[branch].extend(Anchor::from_anchor_entry(index, monotonic_time, anchor));
        }
        for (row, event) in loaded.decoded.get_system_events() {
            if let SystemEvent::Clock { first_boot } = event {
                let (branch, index, monotonic_time) = locate(loaded.segment.sequences.first + *row as u64);
                anchors[branch].push(Anchor::from_shared_clock(index, monotonic_time, *first_boot));
            }
        }
        for receipt in &loaded.receipts {
            let (branch, index, monotonic_time) = locate(receipt.sequence);
            anchors[branch].push(Anchor::from_receipt(index, monotonic_time, receipt.received_at));
        }
        // The robot's own estimate at the end of each run keeps its time fixed even if the evidence
        // leaves out every anchor entry. The log binds no other seal of the run, so no other counts.
        if let Some(seal) = loaded.segment.get_final_seal().filter(|_| loaded.class != StreamClass::Unsealed)
            && let Some(estimate) = seal.body.time_estimate
        {
            let (branch, index, monotonic_time) = locate(seal.body.sequence);
            let continues_run = |later: &&LoadedSegment| {
                (later.segment.chain, later.class) == (loaded.segment.chain, loaded.class)
                    && later.segment.sequences.last > seal.body.sequence
                    && later.commits_to(seal.body.sequence, seal.body.hash)
            };
            if branches[branch].entries.get(index + 1).is_none_or(|next| !next.is_linked)
                && !without_final_seal.iter().any(continues_run)
            {
                let bounds = policy.convert_seal_estimate(estimate.into());
                anchors[branch].push(Anchor::from_seal(index, monotonic_time, bounds));
            }
        }
    }
    for anchors in &mut anchors {
        anchors.sort_by_key(|anchor| (anchor.index, anchor.monotonic_time, anchor.interval));
    }
    anchors
}

/// Returns the entries and anchors of a branch, after those that precede it in other branches.
fn prepend_ancestors(
    branches: &[Branch],
    anchors: &[SpillVec<Anchor>],
    branch_index: usize,
) -> (SpillVec<ChainEntry>, SpillVec<Anchor>) {
    let last = Position { branch: branch_index, index: branches[branch_index].entries.len() - 1 };
    let ends: Vec<Position> = std::iter::successors(Some(last), |end| branches[end.branch].parent).collect();
    let (mut path_entries, mut path_anchors) = (SpillVec::new(), SpillVec::new());
    for end in ends.into_iter().rev() {
        let offset = path_entries.len();
        path_entries.extend_from_slice(&branches[end.branch].entries[..=end.index]);
        let included = anchors[end.branch].iter().take_while(|anchor| anchor.index <= end.index);
        path_anchors.extend(included.map(|anchor| Anchor { index: anchor.index + offset, ..*anchor }));
    }
    (path_entries, path_anchors)
}

/// Removes the first `offset` entries from `timeline`.
fn remove_ancestors(timeline: &mut Timeline, offset: usize) {
    timeline.times.drain(..offset);
    timeline.anomalies.retain(|anomaly| anomaly.indexes.end > offset);
    for anomaly in &mut timeline.anomalies {
        anomaly.indexes = anomaly.indexes.start.saturating_sub(offset)..anomaly.indexes.end - offset;
    }
}
