//! The ranges that `recorder_loss` findings name. A finding is permanent, although its entries can return.

use std::collections::BTreeMap;

use cbb_causality::{ClockPolicy, Window, estimate_end_times, to_signed_time};
use cbb_control_state::ControlState;
use cbb_evidence::{DefectRecord, Reason, RobotRecord};
use cbb_expiry::{ChainExpiry, TypeSelection};
use cbb_format::{
    ChainId, EntryDelay, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey, Summary, Timestamp,
};
use cbb_storage::{SearchInterrupt, Store, StreamIndex, StreamStatus};
use serde::{Deserialize, Serialize};

use crate::index_lookup::skip_unreadable;
use crate::service::ServiceError;
use crate::views::StreamViews;

/// The entries of one finding.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostRange {
    chain: ChainId,
    sequences: SequenceRange,
    /// The greatest age of a loss that they are known to declare, or 0.
    max_declared_age_ns: u64,
    /// Whether the chain has a `fork` finding.
    is_forked: bool,
}

pub(crate) fn iter_lost_ranges(state: &ControlState, robot: RobotId) -> impl Iterator<Item = LostRange> {
    let iter_findings = move |kind| {
        state.findings.iter_robot(robot).map(|record| &record.finding).filter(move |finding| finding.kind == kind)
    };
    iter_findings(FindingKind::RecorderLoss).filter_map(move |finding| {
        Some(LostRange {
            chain: finding.chain?,
            sequences: finding.sequences?,
            max_declared_age_ns: finding.discriminator,
            is_forked: iter_findings(FindingKind::Fork).any(|fork| fork.chain == finding.chain),
        })
    })
}

/// Returns the sequences of `lost_ranges` at which `store` lacks the predecessor of a range of `status`.
/// Another branch of a fork can have an entry at such a sequence, and that entry is not the lost one.
pub(crate) async fn find_missing_predecessors(
    store: &Store,
    status: &StreamStatus,
    lost_ranges: &[LostRange],
) -> Result<SequenceSet, ServiceError> {
    let mut missing = SequenceSet::default();
    for range in &status.ranges {
        let is_lost = |sequence: &u64| {
            lost_ranges.iter().any(|lost| lost.chain == status.key.chain && lost.sequences.contains(*sequence))
        };
        let Some(sequence) = range.sequences.first.checked_sub(1).filter(is_lost) else { continue };
        let mut is_held = false;
        for class in [StreamClass::Sealed, StreamClass::AfterRevocation] {
            let result = store.contains(&StreamKey { class, ..status.key }, sequence, &range.previous_hash).await;
            is_held |= skip_unreadable(result.map_err(ServiceError::from))? == Some(true);
        }
        if !is_held {
            missing.insert(SequenceRange::new(sequence, sequence));
        }
    }
    Ok(missing)
}

/// Returns [`StreamSearch::destroyed_extents`](crate::messages::StreamSearch::destroyed_extents), or `None` if `store`
/// does not know them yet. Without a fork, the hole of a destroyed extent gives its span, and the result is empty.
pub(crate) async fn find_destroyed_spans(
    store: &Store,
    status: &StreamStatus,
    lost_ranges: &[LostRange],
    window: Window,
    policy: &ClockPolicy,
) -> Result<Option<Vec<(u64, Window)>>, ServiceError> {
    if !lost_ranges.iter().any(|lost| lost.chain == status.key.chain && (lost.is_forked || status.is_forked)) {
        return Ok(Some(Vec::new()));
    }
    let summaries = skip_unreadable(store.list_destroyed_extents(&status.key).await.map_err(ServiceError::from))?;
    let find_span = |summary: &Summary| {
        let [start, end] = estimate_end_times([summary].into_iter(), policy)[0];
        // The summary of several blocks has no anchors, but its last seal dates the entries of the same boot.
        let [first, last] = [summary.first, summary.last].map(|clocks| to_signed_time(clocks.monotonic_time));
        let estimate = summary.time_estimate.filter(|_| summary.first.boot == summary.last.boot);
        let sealed_start = estimate.map_or(i64::MIN, |time| policy.carry(time.into(), last, first).earliest);
        let from =
            start.interval.earliest.max(sealed_start).saturating_sub(EntryDelay::MAX.to_nanoseconds()).max(window.from);
        let to = end.interval.latest.min(window.to);
        (from <= to).then_some((summary.range.sequences.first, Window { from, to }))
    };
    Ok(summaries.flatten().map(|summaries| summaries.iter().filter_map(find_span).collect()))
}

/// Returns whether `defects` have a forked chain with both lost and unreadable entries. A `recorder_loss` defect names no
/// branch, so it would become the reason of another branch's unreadable entries.
pub(crate) fn has_ambiguous_loss(defects: &[DefectRecord]) -> bool {
    let has_defect = |chain, reason| defects.iter().any(|defect| (defect.chain, defect.reason) == (chain, reason));
    let mut unreadable = defects.iter().filter(|defect| defect.reason == Reason::ReplicasUnavailable);
    unreadable.any(|defect| has_defect(defect.chain, Reason::Fork) && has_defect(defect.chain, Reason::RecorderLoss))
}

/// What has become of the entries of one robot that the cluster once lacked.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Recovery {
    /// As [`RobotRecord::returned_ranges`].
    returned_ranges: Vec<(ChainId, u64, u64)>,
    /// The holes that retention has deleted in another history of the cluster. An import brings no tombstone.
    expired_holes: Vec<DefectRecord>,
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
        }
        recovery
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
        let expired = expiry.list_expired_sequences(&TypeSelection::all(), Timestamp::MIN);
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
        self.returned_ranges.is_empty() && self.expired_holes.is_empty()
    }

    pub(crate) fn add_to_record(&self, record: &mut RobotRecord) {
        record.returned_ranges.extend(&self.returned_ranges);
        record.defects.extend(&self.expired_holes);
    }
}

impl LostRange {
    /// Whether the entries are known to declare a loss of their own.
    pub(crate) fn has_declaration(&self) -> bool {
        self.max_declared_age_ns > 0
    }

    /// Whether the stream still lacks these entries, and they can declare a loss in the window that ends at the
    /// time `to`, before `last_sequence`.
    pub(crate) fn can_declare_loss(
        &self,
        index: &StreamIndex<'_>,
        status: &StreamStatus,
        last_sequence: u64,
        to: Timestamp,
    ) -> Result<bool, SearchInterrupt> {
        let held = status.ranges.iter().map(|range| range.sequences).collect();
        let missing = SequenceSet::from_iter([self.sequences]).subtract(&held);
        match missing.get_ranges().iter().find(|hole| self.chain == status.key.chain && hole.first > last_sequence) {
            Some(hole) => {
                Ok(hole.first <= index.find_last_declaring_sequence(last_sequence, self.max_declared_age_ns, to)?)
            }
            None => Ok(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use cbb_expiry::{ExpiredRanges, ExpiryChange, ExpirySet};
    use cbb_format::NANOSECONDS_PER_SECOND;
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    fn collect_sequences(ranges: &[(u64, u64)]) -> SequenceSet {
        ranges.iter().map(|&(first, last)| SequenceRange::new(first, last)).collect()
    }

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

    #[tokio::test(start_paused = true)]
    async fn entries_of_another_branch_do_not_replace_the_lost_ones() {
        let chain = TestChain::generate(1, 40);
        let mut other_branch = chain.fork_at(5);
        other_branch.extend_to(30);
        let lost_ranges = [LostRange {
            chain: chain.stream.chain,
            sequences: SequenceRange::new(10, 29),
            max_declared_age_ns: 0,
            is_forked: false,
        }];
        for (has_returned, expected) in [(false, &[(29, 29)][..]), (true, &[])] {
            let mut records = [other_branch.build_records(10), vec![chain.build_record(30, 39)]].concat();
            records.extend(has_returned.then(|| chain.build_record(5, 29)));
            let store = open_store_with(records).await;
            let status = store.list_streams(chain.stream.robot).remove(0);
            let missing = find_missing_predecessors(&store, &status, &lost_ranges).await.unwrap();
            assert_eq!(missing, collect_sequences(expected), "has_returned={has_returned}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lost_declaration_affects_only_the_windows_within_its_age_until_it_returns() {
        let mut chain = TestChain::new(1);
        chain.interval = NANOSECONDS_PER_SECOND as _;
        chain.extend_to(2000);
        let mut records = chain.build_records(10);
        records.drain(150..160);
        let store = open_store_with(records).await;
        for (first, max_age_s, window_end, expected) in [
            (1500, 4, 1495, true),
            (1500, 4, 100, false),
            (1500, 4096, 100, true),
            (1500, 4096, 1700, false),
            (1400, 4096, 100, false),
        ] {
            let (sequences, max_declared_age_ns) =
                (SequenceRange::new(first, first + 99), max_age_s * NANOSECONDS_PER_SECOND as u64);
            let range = LostRange { chain: chain.stream.chain, sequences, max_declared_age_ns, is_forked: false };
            let (status, to) = (store.list_streams(chain.stream.robot).remove(0), chain.get_time(window_end));
            let check = move |index: &StreamIndex<'_>| range.can_declare_loss(index, &status, window_end + 1, to);
            let actual = store.search_stream(&chain.stream, check).await.unwrap();
            assert_eq!(actual, expected, "first={first}, max_age_s={max_age_s}, window_end={window_end}");
        }
    }
}
