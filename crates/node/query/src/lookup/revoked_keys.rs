//! The revoked keys of a robot, and whether the receipt of a record follows the revocation of its key.

use cbb_control_state::Robot;
use cbb_format::{
    KeyId, Segment, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp,
};
use cbb_storage::{Store, StoreError};
use serde::{Deserialize, Serialize};

/// A receipt time is only an upper bound. A record that arrived before a revocation can have a receipt time this much
/// after the revocation.
pub const RECEIPT_MARGIN_NS: i64 = 200_000_000;

pub(crate) fn compute_deadline(revoked_at: Timestamp) -> Timestamp {
    revoked_at.saturating_add(RECEIPT_MARGIN_NS)
}

/// Each revoked key of one robot, and the time of its revocation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Revocations(pub(crate) Vec<(KeyId, Timestamp)>);

impl Revocations {
    pub(crate) fn new(robot: &Robot) -> Self {
        Self(robot.keys.iter().filter_map(|key| Some((key.id, key.revocation.as_ref()?.time))).collect())
    }

    fn get_time(&self, key_id: KeyId) -> Option<Timestamp> {
        self.0.iter().find(|(revoked, _)| *revoked == key_id).map(|(_, time)| *time)
    }

    /// Returns the latest receipt that shows a seal by `key_id` to precede that key's revocation, if there is one.
    pub(crate) fn get_deadline(&self, key_id: KeyId) -> Option<Timestamp> {
        self.get_time(key_id).map(compute_deadline)
    }

    /// Returns whether `list_revocation_defects` can report an entry of `stream` among `sequences`.
    pub(crate) async fn may_have_defect(
        &self,
        store: &Store,
        stream: &StreamKey,
        sequences: SequenceRange,
    ) -> Result<bool, StoreError> {
        for &(_, revoked_at) in &self.0 {
            let (mut rest, is_late) =
                (sequences, move |block: &Summary| block.received_at > compute_deadline(revoked_at));
            while let Some(block) = store.find_first_block(stream, rest, is_late).await? {
                let records = store.read_records(stream, block.range.sequences, usize::MAX).await?.records;
                if records.iter().any(|record| self.find_earlier_revocation(record).is_some()) {
                    return Ok(true);
                }
                rest.first = block.range.sequences.last + 1;
                let has_key_entry = |summary: &Summary| summary.flags.intersects(SummaryFlags::KEY);
                if !has_key_entry(&block) {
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

    /// Returns the time of the first revocation of a key of `record`, if `record` is saved as sealed and its own receipt is
    /// later. A node without a confirmed clock writes no receipt, which counts as later.
    pub(crate) fn find_earlier_revocation(&self, record: &StoredRecord) -> Option<Timestamp> {
        let summary = record.get_summary();
        let is_earlier = |revoked_at: &Timestamp| summary.received_at > compute_deadline(*revoked_at);
        if summary.stream.class != StreamClass::Sealed || !self.0.iter().any(|(_, time)| is_earlier(time)) {
            return None;
        }
        let seals = Segment::parse(record.segment.clone()).ok()?.seals;
        seals.iter().filter_map(|seal| self.get_time(seal.key_id)).min().filter(is_earlier)
    }
}
