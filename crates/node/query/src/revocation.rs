//! Finds the records that a node with a stale registry saved as sealed after their key's revocation.

use cbb_control_state::Robot;
use cbb_evidence::{DefectRecord, Reason};
use cbb_format::{
    KeyId, Segment, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp,
};
use cbb_storage::{Store, StoreError};
use serde::{Deserialize, Serialize};

/// A receipt is an upper bound, so that of a record which preceded a revocation can be this much after it.
pub const RECEIPT_MARGIN_NS: i64 = 200_000_000;

/// Each revoked key of one robot, and the latest receipt at which its seals give coverage.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revocations(Vec<(KeyId, Timestamp)>);

impl Revocations {
    pub(crate) fn new(robot: &Robot) -> Self {
        let times = robot.keys.iter().filter_map(|key| Some((key.id, key.revocation.as_ref()?.time)));
        Self(times.map(|(key_id, time)| (key_id, time.saturating_add(RECEIPT_MARGIN_NS))).collect())
    }

    /// Returns the latest receipt at which a seal by `key_id` gives coverage, if that key is revoked.
    pub(crate) fn get_deadline(&self, key_id: KeyId) -> Option<Timestamp> {
        self.0.iter().find(|(revoked, _)| *revoked == key_id).map(|(_, deadline)| *deadline)
    }

    /// Returns whether [`Self::find_defect`] reports a record of `stream` among `sequences`.
    pub(crate) async fn has_defect(
        &self,
        store: &Store,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<bool, StoreError> {
        for &(_, deadline) in &self.0 {
            let mut rest = sequences;
            while let Some(block) = store.find_first_block(stream, rest, move |it| it.received_at > deadline).await? {
                let records = store.read_records(stream, block.range.sequences, usize::MAX).await?.records;
                if records.iter().any(|record| self.find_defect(record).is_some()) {
                    return Ok(true);
                }
                rest.first = block.range.sequences.last + 1;
                let has_key_entry = |summary: &Summary| summary.flags.intersects(SummaryFlags::KEY);
                if is_received_after(&block, deadline) && !has_key_entry(&block) {
                    // The block has another key, which signs until the next key entry.
                    match store.find_first_block(stream, rest, has_key_entry).await? {
                        Some(block) => rest.first = rest.first.max(block.range.sequences.first),
                        None => break,
                    }
                }
            }
        }
        Ok(false)
    }

    /// Returns a `not_sealed` defect if `record` is saved as sealed and arrived after a revocation of its key.
    pub(crate) fn find_defect(&self, record: &StoredRecord) -> Option<DefectRecord> {
        let summary = record.get_summary();
        let is_late = |deadline| is_received_after(summary, deadline);
        if summary.stream.class != StreamClass::Sealed || !self.0.iter().any(|(_, deadline)| is_late(*deadline)) {
            return None;
        }
        let seals = Segment::parse(record.segment.clone()).ok()?.seals;
        let SequenceRange { first, last } = summary.range.sequences;
        seals.iter().filter_map(|seal| self.get_deadline(seal.key_id)).any(is_late).then_some(DefectRecord {
            chain: summary.stream.chain,
            reason: Reason::NotSealed,
            first_sequence: first,
            last_sequence: last,
        })
    }
}

/// Whether the last record of `summary` arrived after `deadline`. A node without a confirmed clock
/// writes no receipt, and the record is then dated by the time that the robot had from other nodes.
fn is_received_after(summary: &Summary, deadline: Timestamp) -> bool {
    match summary.received_at {
        Timestamp::MAX => summary.time_estimate.is_some_and(|estimate| estimate.earliest > deadline),
        received_at => received_at > deadline,
    }
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    /// A node that starts with a stale registry has no confirmed clock yet, and a robot that booted offline has no estimate.
    #[test]
    #[should_panic(expected = "the record gives coverage")]
    fn known_issue_record_without_a_receipt_or_an_estimate_precedes_every_revocation() {
        let chain = TestChain::generate(1, 10);
        let summary = chain.build_record(5, 9).get_summary().clone();
        let summary = Summary { received_at: Timestamp::MAX, time_estimate: None, ..summary };
        assert!(is_received_after(&summary, chain.get_time(0)), "the record gives coverage");
    }

    #[tokio::test(start_paused = true)]
    async fn finds_late_records_of_the_revoked_key_in_the_store() {
        let chain = TestChain::generate(1, 200);
        let records = chain.build_records(1);
        let key_id = Segment::parse(records[0].segment.clone()).unwrap().seals[0].key_id;
        let store = open_store_with(records).await;
        for (key_id, last, expected) in [(key_id, 199, true), (key_id, 60, false), (KeyId([0; 8]), 199, false)] {
            let revocations = Revocations(vec![(key_id, chain.get_time(150))]);
            let has_defect = revocations.has_defect(&store, &chain.stream, SequenceRange::new(0, last)).await;
            assert_eq!(has_defect.unwrap(), expected, "last={last}");
        }
    }

    #[test]
    fn reports_only_records_of_the_revoked_key_after_its_deadline() {
        let chain = TestChain::generate(1, 30);
        let records = chain.build_records(10);
        let list_defects = |key_id| {
            let revocations = Revocations(vec![(key_id, chain.get_time(15))]);
            let defects = records.iter().filter_map(|record| revocations.find_defect(record));
            defects.map(|defect| (defect.first_sequence, defect.last_sequence)).collect::<Vec<_>>()
        };
        let key_id = Segment::parse(records[0].segment.clone()).unwrap().seals[0].key_id;
        assert_eq!(list_defects(key_id), [(10, 19), (20, 29)]);
        assert_eq!(list_defects(KeyId([0; 8])), []);
    }
}
