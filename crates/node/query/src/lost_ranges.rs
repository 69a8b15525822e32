//! The ranges that `recorder_loss` findings name. A finding is permanent, although its entries can return.

use cbb_control_state::ControlState;
use cbb_format::{ChainId, FindingKind, RobotId, SequenceRange, SequenceSet, Timestamp};
use cbb_storage::{SearchInterrupt, StreamIndex, StreamStatus};
use serde::{Deserialize, Serialize};

/// The entries of one finding.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LostRange {
    chain: ChainId,
    sequences: SequenceRange,
    /// The greatest age of a loss that they are known to declare, or 0.
    pub(crate) max_declared_age_ns: u64,
}

pub(crate) fn iter_lost_ranges(state: &ControlState, robot: RobotId) -> impl Iterator<Item = LostRange> {
    let findings = state.findings.iter_robot(robot).map(|record| &record.finding);
    findings.filter(|finding| finding.kind == FindingKind::RecorderLoss).filter_map(|finding| {
        Some(LostRange {
            chain: finding.chain?,
            sequences: finding.sequences?,
            max_declared_age_ns: finding.discriminator,
        })
    })
}

impl LostRange {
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
    use cbb_format::NANOSECONDS_PER_SECOND;
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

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
            let range = LostRange { chain: chain.stream.chain, sequences, max_declared_age_ns };
            let (status, to) = (store.list_streams(chain.stream.robot).remove(0), chain.get_time(window_end));
            let check = move |index: &StreamIndex<'_>| range.can_declare_loss(index, &status, window_end + 1, to);
            let actual = store.search_stream(&chain.stream, check).await.unwrap();
            assert_eq!(actual, expected, "first={first}, max_age_s={max_age_s}, window_end={window_end}");
        }
    }
}
