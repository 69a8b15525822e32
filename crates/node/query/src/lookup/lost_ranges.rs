//! The ranges that `recorder_loss` findings name. A finding is permanent, although its entries can return.

use std::iter::successors;

use cbb_causality::{ClockPolicy, Window, estimate_end_times, to_signed_time};
use cbb_control_state::ControlState;
use cbb_evidence::{DefectRecord, Reason};
use cbb_format::{
    ChainId, EntryDelay, FindingKind, RobotId, SequenceRange, SequenceSet, StreamClass, StreamKey, Summary, Timestamp,
};
use cbb_storage::{SearchInterrupt, Store, StreamIndex, StreamStatus};
use serde::{Deserialize, Serialize};

use crate::rpc::service_error::{ServiceError, skip_unreadable};

/// The entries of one finding.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostRange {
    pub(crate) chain: ChainId,
    pub(crate) sequences: SequenceRange,
    /// The greatest age of a loss that they are known to declare, or 0.
    max_declared_age_ns: u64,
    /// Whether the chain has a `fork` finding.
    is_forked: bool,
}

pub(crate) fn iter_lost_ranges(state: &ControlState, robot: RobotId) -> impl Iterator<Item = LostRange> {
    let iter_findings = move |kind| state.findings.iter_robot_kind(robot, kind);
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

/// Returns [`StreamSearch::destroyed_extents`](crate::lookup::messages::StreamSearch::destroyed_extents), or `None` if `store`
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
    Ok(summaries.flatten().map(|summaries| list_extent_spans(&summaries, window, policy)))
}

/// Returns the first sequence of each of `summaries` that can have an event of `window`, and the span of those events.
fn list_extent_spans(summaries: &[Summary], window: Window, policy: &ClockPolicy) -> Vec<(u64, Window)> {
    let find_span = |summary: &Summary| {
        let [start, end] = estimate_end_times([summary].into_iter(), policy)[0];
        // The summary of several blocks has no anchors, but a later seal of its branch dates the entries of the same boot.
        let branch = successors(Some(summary), |current| {
            summaries.iter().find(|next| current.range.is_continued_by(&next.range))
        });
        let sealed_start = branch.take_while(|branch| branch.last.boot == summary.first.boot).find_map(|later| {
            let [first, last] = [summary.first, later.last].map(|clocks| to_signed_time(clocks.monotonic_time));
            Some(policy.carry(later.time_estimate?.into(), last, first).earliest)
        });
        let earliest = start.interval.earliest.max(sealed_start.unwrap_or(i64::MIN));
        let from = earliest.saturating_sub(EntryDelay::MAX.to_nanoseconds()).max(window.from);
        let to = end.interval.latest.min(window.to);
        (from <= to).then_some((summary.range.sequences.first, Window { from, to }))
    };
    summaries.iter().filter_map(find_span).collect()
}

/// Returns whether `defects` have a forked chain with unreadable entries. A defect names no branch, and only a hole of the
/// trunk gives a span. So unreadable entries of another branch would have no span, or the reason of other entries.
pub(crate) fn has_unreadable_fork(defects: &[DefectRecord]) -> bool {
    let is_forked = |chain| defects.iter().any(|defect| (defect.chain, defect.reason) == (chain, Reason::Fork));
    defects.iter().any(|defect| defect.reason == Reason::ReplicasUnavailable && is_forked(defect.chain))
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
    use cbb_format::{NANOSECONDS_PER_SECOND, TimeInterval};
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::{collect_sequences, open_store_with};

    #[test]
    fn unreadable_entries_make_only_a_forked_chain_unavailable() {
        let create_defect =
            |chain, reason| DefectRecord { chain: ChainId([chain; 32]), reason, first_sequence: 5, last_sequence: 9 };
        let unreadable = create_defect(1, Reason::ReplicasUnavailable);
        assert!(has_unreadable_fork(&[create_defect(1, Reason::Fork), unreadable]));
        assert!(!has_unreadable_fork(&[create_defect(2, Reason::Fork), unreadable]));
        assert!(!has_unreadable_fork(&[create_defect(1, Reason::Fork), create_defect(1, Reason::Expired)]));
    }

    #[test]
    fn destroyed_extent_without_a_time_estimate_is_dated_by_the_next_one_of_its_branch() {
        let chain = TestChain::generate(1, 40);
        let (time, policy) = (chain.get_time(39), ClockPolicy::new(0, 0));
        let summarize = |first, last, time_estimate| Summary {
            anchors: Vec::new(),
            time_estimate,
            ..chain.build_record(first, last).get_summary().clone()
        };
        let (undated, estimate) = (summarize(10, 19, None), Some(TimeInterval { earliest: time, latest: time }));
        let window = Window { from: 0, to: chain.get_time(0) - 60 * NANOSECONDS_PER_SECOND };
        for (next_sequence, expected) in [(20, &[][..]), (21, &[(10, window)])] {
            let summaries = [undated.clone(), summarize(next_sequence, 39, estimate)];
            assert_eq!(list_extent_spans(&summaries, window, &policy), expected, "next_sequence={next_sequence}");
        }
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
