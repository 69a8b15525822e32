//! Notes what retention has deleted from the entries that a replica scans.
//!
//! A search's coverage is evaluated before its scan, and possibly on replicas that have yet to apply a retention pass.

use cbb_causality::{Interval, Window};
use cbb_format::{SequenceRange, SequenceSet, Summary, SummaryFlags};
use cbb_storage::{SearchInterrupt, StreamIndex};
use serde::{Deserialize, Serialize};

use crate::scan::{StreamFilter, estimate_block_times};

/// The most tombstones that one step of a scan dates. Further ones are left to the evaluation.
const MAX_DATED_TOMBSTONES: usize = 16;

/// Whether a deleted entry or payload can hide a match in the searched window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ScanExpiry {
    #[default]
    Absent,
    /// Only the query's evaluation can tell whether its time is in the window.
    Possible,
    Certain,
}

impl ScanExpiry {
    /// Returns the value for deleted entries with the bounds of the `first` and the `last`.
    pub(crate) fn from_times([first, last]: [Interval; 2], filter: &StreamFilter) -> Self {
        let window @ Window { from, to } = filter.window;
        if filter.is_forked {
            // Anchors of another branch can have given those bounds.
            Self::Possible
        } else if first.latest <= to && last.earliest >= from {
            Self::Certain
        } else if Interval::new(first.earliest, last.latest).overlaps(window) {
            Self::Possible
        } else {
            Self::Absent
        }
    }

    /// Returns the value for a block with `sequences` and the bounds `times`, whose read returned tombstones of `deleted`.
    /// The tombstone of a resent record can overlap the start of a block that goes on for minutes.
    pub(crate) fn from_deleted_entries(
        deleted: &SequenceSet,
        sequences: SequenceRange,
        times: [Interval; 2],
        filter: &StreamFilter,
    ) -> Self {
        let limit = if deleted.covers(sequences) { Self::Certain } else { Self::Possible };
        if deleted.is_empty() { Self::Absent } else { Self::from_times(times, filter).min(limit) }
    }

    /// Returns the value for the tombstones of `sequences`.
    pub(crate) fn from_tombstones(
        index: &StreamIndex<'_>,
        sequences: SequenceRange,
        filter: &StreamFilter,
    ) -> Result<Self, SearchInterrupt> {
        let is_tombstone =
            |it: &Summary| it.flags.intersects(SummaryFlags::EXPIRED) && it.received_at >= filter.window.from;
        let (mut expiry, mut rest) = (Self::Absent, Some(sequences));
        for _ in 0..MAX_DATED_TOMBSTONES {
            let Some(block) = rest.map(|rest| index.find_first_block(rest, is_tombstone)).transpose()?.flatten() else {
                return Ok(expiry);
            };
            expiry = expiry.max(Self::from_times(estimate_block_times(index, &block, &filter.policy)?, filter));
            rest = SequenceRange::new(block.range.sequences.last + 1, u64::MAX).intersect(&sequences);
            rest = rest.filter(|_| expiry != Self::Certain);
        }
        Ok(expiry.max(Self::Possible))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cbb_causality::ClockPolicy;
    use cbb_format::StoredRecord;
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    #[test]
    fn tombstone_that_overlaps_the_start_of_a_block_is_not_certain_for_its_end() {
        let (stream, window) = (TestChain::new(1).stream, Window { from: 80, to: 90 });
        let (policy, expiry_set) = (ClockPolicy::new(0, 0), Default::default());
        let filter = StreamFilter {
            stream,
            is_forked: false,
            filter: Arc::default(),
            window,
            policy,
            expiry_set,
            late_records: Default::default(),
        };
        let judge = |last| {
            let (deleted, times) =
                ([SequenceRange::new(0, last)].into_iter().collect(), [10, 100].map(|it| Interval::new(it, it)));
            ScanExpiry::from_deleted_entries(&deleted, SequenceRange::new(10, 100), times, &filter)
        };
        assert_eq!([20, 100].map(judge), [ScanExpiry::Possible, ScanExpiry::Certain]);
    }

    #[tokio::test(start_paused = true)]
    async fn tombstone_is_certain_only_in_a_window_that_it_overlaps() {
        let chain = TestChain::generate(1, 1000);
        let mut records = chain.build_records(100);
        records[4] = StoredRecord::new_tombstone(records[4].get_summary().clone());
        let store = open_store_with(records).await;
        for (first, last, expected) in
            [(0, 999, ScanExpiry::Certain), (440, 460, ScanExpiry::Certain), (100, 200, ScanExpiry::Absent)]
        {
            let (window, policy) =
                (Window { from: chain.get_time(first), to: chain.get_time(last) }, ClockPolicy::new(0, 0));
            let filter = StreamFilter {
                late_records: Default::default(),
                stream: chain.stream,
                is_forked: false,
                filter: Arc::default(),
                window,
                policy,
                expiry_set: Default::default(),
            };
            let find = move |index: &StreamIndex<'_>| ScanExpiry::from_tombstones(index, SequenceRange::ALL, &filter);
            assert_eq!(store.search_stream(&chain.stream, find).await.unwrap(), expected, "{first} to {last}");
        }
    }
}
