//! Collects the time anchors of each branch and derives the bounds of its entries.

use cbb_causality::{Anchor, ClockPolicy, Timeline, estimate_times};
use cbb_format::StreamClass;
use cbb_format::system::SystemEvent;
use cbb_spill::SpillVec;

use crate::chain::{Branch, Position, find_entry};
use crate::segment::LoadedSegment;
use crate::skipped::estimate_times_across;
use crate::{DecodedRobot, EvidenceHeader};

impl DecodedRobot {
    /// Sets the timeline of each branch. An earlier chain comes first, since it can bound the start of a later one.
    pub(crate) fn estimate_branch_times(&mut self, header: &EvidenceHeader) {
        let mut policy = self.record.get_clock_policy(header);
        let anchors = collect_anchors(&self.branches, &self.segments, &policy);
        let mut indexes = Vec::from_iter(0..self.branches.len());
        indexes.sort_by_key(|&index| self.ordered_chains.iter().position(|it| it.id == self.branches[index].chain));
        for index in indexes {
            let branch = &self.branches[index];
            policy.chain_start = self.get_chain_start(header, branch.chain);
            self.branches[index].timeline = match branch.parent {
                None => {
                    let skipped = self.skipped.iter().filter(|(chain, _)| *chain == branch.chain);
                    estimate_times_across(&branch.entries, &anchors[index], skipped.map(|(_, it)| it), &policy)
                }
                Some(_) => estimate_with_ancestors(&self.branches, &anchors, index, &policy),
            };
        }
    }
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

/// Estimates a branch together with the entries that precede it in other branches.
fn estimate_with_ancestors(
    branches: &[Branch],
    anchors: &[SpillVec<Anchor>],
    branch_index: usize,
    policy: &ClockPolicy,
) -> Timeline {
    let own_count = branches[branch_index].entries.len();
    let last = Position { branch: branch_index, index: own_count - 1 };
    let ends: Vec<Position> = std::iter::successors(Some(last), |end| branches[end.branch].parent).collect();
    let (mut path_entries, mut path_anchors) = (SpillVec::new(), SpillVec::new());
    for end in ends.into_iter().rev() {
        let offset = path_entries.len();
        path_entries.extend_from_slice(&branches[end.branch].entries[..=end.index]);
        let included = anchors[end.branch].iter().take_while(|anchor| anchor.index <= end.index);
        path_anchors.extend(included.map(|anchor| Anchor { index: anchor.index + offset, ..*anchor }));
    }
    let mut timeline = estimate_times(&path_entries, &path_anchors, policy);
    let offset = path_entries.len() - own_count;
    timeline.times.drain(..offset);
    timeline.anomalies.retain(|anomaly| anomaly.indexes.end > offset);
    for anomaly in &mut timeline.anomalies {
        anomaly.indexes = anomaly.indexes.start.saturating_sub(offset)..anomaly.indexes.end - offset;
    }
    timeline
}
