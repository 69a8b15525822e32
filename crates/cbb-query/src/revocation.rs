//! Finds the records that a node with a stale registry saved as sealed after their key's revocation.

use cbb_evidence::{DefectRecord, Reason};
use cbb_format::{KeyId, Segment, SequenceRange, StoredRecord, StreamClass, Timestamp};
use cbb_registry::Robot;
use serde::{Deserialize, Serialize};

/// A receipt is an upper bound, so that of a record which preceded a revocation can be this much after it.
const RECEIPT_MARGIN_NS: i64 = 200_000_000;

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

    /// Returns a `not_sealed` defect if `record` is saved as sealed and arrived after a revocation of its key.
    pub(crate) fn find_defect(&self, record: &StoredRecord) -> Option<DefectRecord> {
        let summary = record.get_summary();
        // A node without a confirmed clock writes `Timestamp::MAX`, which does not date the record.
        let is_late = |deadline: Timestamp| summary.received_at > deadline && summary.received_at != Timestamp::MAX;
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

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;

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
