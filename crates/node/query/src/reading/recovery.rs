//! Finds which lost entries of a robot have returned, and which have expired in another history of the cluster.

use std::collections::BTreeMap;

use cbb_control_state::ControlState;
use cbb_evidence::{DefectRecord, Reason, RobotRecord};
use cbb_expiry::ChainExpiry;
use cbb_format::{ChainId, Finding, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey};

use crate::lookup::lost_ranges::iter_lost_ranges;
use crate::reading::views::StreamViews;

/// What has become of the entries of one robot that the cluster once lacked.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Recovery {
    /// As [`RobotRecord::returned_ranges`].
    returned_ranges: Vec<(ChainId, u64, u64)>,
    /// The holes that retention has deleted in another history of the cluster. An import brings no tombstone.
    expired_holes: Vec<DefectRecord>,
    /// As [`RobotRecord::expired_spans`], for such entries of a forked chain. Another branch can have their sequences.
    expired_spans: Vec<(ChainId, u64, i64, i64)>,
    /// As [`RobotRecord::lost_spans`], for the losses that the robot of a forked chain has declared.
    lost_spans: Vec<(ChainId, u64, i64, i64)>,
}

impl Recovery {
    /// Compares the `streams` of `robot` with its findings and with the expiry set.
    pub(crate) fn find(state: &ControlState, robot: RobotId, streams: &[(StreamKey, &mut StreamViews)]) -> Self {
        let mut chains = BTreeMap::<ChainId, [SequenceSet; 2]>::new();
        for (stream, views) in streams.iter().filter(|(stream, _)| stream.class != StreamClass::Unsealed) {
            let [held, missing_predecessors] = chains.entry(stream.chain).or_default();
            views.list_held_sequences().for_each(|range| held.insert(range));
            let ranges = views.iter_searches().flat_map(|search| search.missing_predecessors.get_ranges());
            ranges.for_each(|range| missing_predecessors.insert(*range));
        }
        let mut recovery = Self::default();
        for (chain, [held, missing_predecessors]) in chains {
            let lost = iter_lost_ranges(state, robot).filter(|range| range.chain == chain).map(|range| range.sequences);
            let expiry = state.expiry_set.get_chain(&chain);
            recovery.add_chain(chain, &lost.collect(), &held, &missing_predecessors, expiry);
            let iter_findings =
                |kind| state.findings.iter_robot_kind(robot, kind).filter(move |finding| finding.chain == Some(chain));
            let forks = iter_findings(FindingKind::Fork);
            if let Some(fork_sequence) = forks.filter_map(|finding| Some(finding.sequences?.first)).min() {
                recovery.add_fork(chain, fork_sequence, expiry);
                // A node submits the loss of an archived object, whose summary dates that loss.
                let losses = iter_findings(FindingKind::RecorderLoss).filter(|loss| !loss.is_submitted_by_reporter());
                losses.for_each(|loss| recovery.add_branch_loss(chain, fork_sequence, loss));
            }
        }
        recovery
    }

    /// Nothing dates the deleted entries of a branch, so their span reaches from the fork to the cutoff of their deletion.
    fn add_fork(&mut self, chain: ChainId, fork_sequence: u64, expiry: &ChainExpiry) {
        let deletions = expiry.get_foreign_deletions();
        if deletions.sequences.overlaps(SequenceRange::new(fork_sequence, u64::MAX)) {
            self.expired_spans.push((chain, fork_sequence, i64::MIN, deletions.received_before));
        }
    }

    /// The trunk can be another branch than that of `loss`, and then has no hole for it. The lost entries precede the report.
    fn add_branch_loss(&mut self, chain: ChainId, fork_sequence: u64, loss: &Finding) {
        let mut missing = SequenceSet::from_iter(loss.sequences);
        for &(_, first, last) in self.returned_ranges.iter().filter(|range| range.0 == chain) {
            missing.remove(SequenceRange::new(first, last));
        }
        if missing.overlaps(SequenceRange::new(fork_sequence, u64::MAX)) {
            self.lost_spans.push((chain, fork_sequence, i64::MIN, loss.reported_at));
        }
    }

    fn add_chain(
        &mut self,
        chain: ChainId,
        lost: &SequenceSet,
        held: &SequenceSet,
        missing_predecessors: &SequenceSet,
        expiry: &ChainExpiry,
    ) {
        let Some(last_range) = held.get_ranges().last() else { return };
        let holes = SequenceSet::from_iter([SequenceRange::new(0, last_range.last)]).subtract(held);
        if holes.is_empty() && lost.is_empty() {
            return;
        }
        // An import brings no tombstone, so an expired predecessor stays missing.
        let expired = expiry.list_deleted_sequences();
        let mut explained = held.subtract(&missing_predecessors.subtract(&expired));
        for &hole in holes.get_ranges() {
            if expired.covers(hole) {
                explained.insert(hole);
                let (reason, first_sequence, last_sequence) = (Reason::Expired, hole.first, hole.last);
                self.expired_holes.push(DefectRecord { chain, reason, first_sequence, last_sequence });
            }
        }
        let returned = lost.intersect(&explained);
        self.returned_ranges.extend(returned.get_ranges().iter().map(|range| (chain, range.first, range.last)));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.returned_ranges.is_empty()
            && self.expired_holes.is_empty()
            && self.expired_spans.is_empty()
            && self.lost_spans.is_empty()
    }

    pub(crate) fn add_to_record(&self, record: &mut RobotRecord) {
        record.returned_ranges.extend(&self.returned_ranges);
        record.defects.extend(&self.expired_holes);
        record.expired_spans.extend(&self.expired_spans);
        record.lost_spans.extend(&self.lost_spans);
    }
}

#[cfg(test)]
mod tests {
    use cbb_expiry::{ExpiredRanges, ExpiryChange, ExpirySet, TypeSelection};

    use super::*;
    use crate::testing::collect_sequences;

    /// Returns the returned ranges and the expired holes of a chain that has lost 10 to 29, and has deleted `expired`.
    fn find_recovery(held: &[(u64, u64)], missing: &[(u64, u64)], expired: &[(u64, u64)]) -> [Vec<(u64, u64)>; 2] {
        let (chain, mut expiry_set, mut recovery) = (ChainId([1; 32]), ExpirySet::default(), Recovery::default());
        let (types, sequences) = (TypeSelection::all().into(), collect_sequences(expired));
        let ranges = ExpiredRanges { types, sequences, received_before: 1, clocks: Default::default() };
        expiry_set.apply_change(ExpiryChange::Expire { chain, ranges, has_branches: false });
        let [lost, held, missing] = [&[(10, 29)], held, missing].map(collect_sequences);
        recovery.add_chain(chain, &lost, &held, &missing, expiry_set.get_chain(&chain));
        [
            recovery.returned_ranges.iter().map(|&(_, first, last)| (first, last)).collect(),
            recovery.expired_holes.iter().map(|hole| (hole.first_sequence, hole.last_sequence)).collect(),
        ]
    }

    #[test]
    fn lost_entries_have_returned_if_they_are_held_or_their_whole_hole_has_expired() {
        assert_eq!(find_recovery(&[(0, 9), (30, 40)], &[(29, 29)], &[]), [vec![], vec![]]);
        assert_eq!(find_recovery(&[(0, 40)], &[], &[]), [vec![(10, 29)], vec![]]);
        assert_eq!(find_recovery(&[(0, 40)], &[(29, 29)], &[]), [vec![(10, 28)], vec![]]);
        assert_eq!(find_recovery(&[(0, 40)], &[(29, 29)], &[(0, 29)]), [vec![(10, 29)], vec![]]);
        assert_eq!(find_recovery(&[(20, 40)], &[(19, 19)], &[(0, 19)]), [vec![(10, 29)], vec![(0, 19)]]);
        assert_eq!(find_recovery(&[(20, 40)], &[(19, 19)], &[(0, 15)]), [vec![(20, 29)], vec![]]);
        assert_eq!(find_recovery(&[(0, 9)], &[], &[(0, 29)]), [vec![], vec![]]);
    }

    /// Returns what a cluster knows after an import of a history that has deleted the entries 0 to 19 before the time 7,
    /// if a hold keeps all of those out of its own expired ranges.
    fn import_held_deletion(chain: ChainId) -> ChainExpiry {
        let (mut own_set, mut other_set) = (ExpirySet::default(), ExpirySet::default());
        let (types, sequences) = (TypeSelection::all().into(), collect_sequences(&[(0, 19)]));
        let ranges = ExpiredRanges { types, sequences, received_before: 7, clocks: Default::default() };
        other_set.apply_change(ExpiryChange::Expire { chain, ranges, has_branches: false });
        for change in own_set.list_missing_changes(&other_set) {
            if !matches!(change, ExpiryChange::Expire { .. }) {
                own_set.apply_change(change);
            }
        }
        assert!(own_set.get_chain(&chain).list_sequences().is_empty());
        ChainExpiry::clone(own_set.get_chain(&chain))
    }

    #[test]
    fn hole_that_another_history_has_deleted_is_expired_although_a_hold_covers_it() {
        let (chain, mut recovery) = (ChainId([1; 32]), Recovery::default());
        let [lost, held, missing] = [(0, 29), (20, 40), (19, 19)].map(|range| collect_sequences(&[range]));
        recovery.add_chain(chain, &lost, &held, &missing, &import_held_deletion(chain));
        assert_eq!(recovery.returned_ranges, [(chain, 0, 29)]);
    }

    #[test]
    fn branch_that_another_history_has_deleted_is_expired_from_its_fork() {
        let chain = ChainId([1; 32]);
        for (fork_sequence, expected) in [(19, &[(chain, 19, i64::MIN, 7)][..]), (20, &[])] {
            let mut recovery = Recovery::default();
            recovery.add_fork(chain, fork_sequence, &import_held_deletion(chain));
            assert_eq!(recovery.expired_spans, expected);
        }
    }
}
