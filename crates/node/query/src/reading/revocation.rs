//! Finds the entries that are saved as sealed, and are not shown to precede the revocation of their key.
//!
//! A node with a stale registry saves a revoked key's segments as sealed. An entry precedes the revocation if some replica
//! has an earlier receipt for it or for a descendant, or if it leads to one of the control state's revocation heads.
//! The times that the robot states show nothing, because the holder of the key chooses them.

use std::collections::BTreeMap;

use cbb_evidence::{DefectRecord, PrecedingRange, Reason};
use cbb_format::system::ChainHead;
use cbb_format::{RobotId, StoredRecord, StreamClass, StreamKey, Summary, Timestamp};
use cbb_platform::WorkClass;
use cbb_storage::{ExpiredHead, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::lookup::revoked_keys::{Revocations, compute_deadline};
use crate::reading::entry_hashes::{EntryHashes, compute_entry_hashes};
use crate::reading::plan::RobotPlan;
use crate::rpc::shard_client::ShardClient;
use crate::rpc::shard_request::QuorumRead;

/// Asks how many of the first entries of each of `records` are shown to precede a revocation.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountPrecedingEntries {
    stream: StreamKey,
    revoked_at: Timestamp,
    /// What the coordinator's control state knows to precede the revocation.
    heads: Vec<ChainHead>,
    records: Vec<EntryHashes>,
}

impl QuorumRead for CountPrecedingEntries {
    const METHOD: &'static str = "query.count_preceding_entries";
    type Reply = Vec<usize>;

    fn list_robots(&self) -> Vec<RobotId> {
        vec![self.stream.robot]
    }
}

impl CountPrecedingEntries {
    pub(crate) async fn count_entries(&self, store: &Store) -> Result<Vec<usize>, StoreError> {
        let first_sequence = self.records.iter().map(|(first, _)| *first).min().unwrap_or(0);
        let deadline = compute_deadline(self.revoked_at);
        let mut heads = store.list_heads_received_by(&self.stream, first_sequence, deadline).await?;
        heads.extend(&self.heads);
        let mut counts = vec![0; self.records.len()];
        for ((first, hashes), count) in self.records.iter().zip(&mut counts) {
            for &head in &heads {
                let (first, hashes) = (first + *count as u64, &hashes[*count..]);
                *count += store.count_ancestors(&self.stream, head, ExpiredHead::Differs, first, hashes).await?;
            }
        }
        Ok(counts)
    }
}

/// Returns a `not_sealed` defect for those entries of `records` that are not shown to precede the revocation of their key.
/// The `records` are of one stream of `plan`. The other entries of each record of a revoked robot are added to `preceding`.
pub(crate) async fn list_revocation_defects(
    shards: &ShardClient,
    plan: &RobotPlan,
    records: &[StoredRecord],
    preceding: &mut Vec<PrecedingRange>,
) -> Result<Vec<DefectRecord>, QueryError> {
    let (revocations, mut groups) = (Revocations::new(&plan.robot), BTreeMap::<_, Vec<_>>::new());
    for record in records.iter().filter(|record| !revocations.0.is_empty() && !record.is_tombstone()) {
        let Summary { stream, range, .. } = *record.get_summary();
        match revocations.find_earlier_revocation(record) {
            Some(revoked_at) => groups.entry(revoked_at).or_default().push(record.clone()),
            None if stream.class == StreamClass::Sealed => {
                preceding.push((stream.chain, range.sequences.first, range.sequences.last, range.last_hash));
            }
            None => {}
        }
    }
    let mut defects = Vec::new();
    for (revoked_at, records) in groups {
        let stream = records[0].get_summary().stream;
        let compute = move || records.iter().map(compute_entry_hashes).collect::<Result<Vec<_>, _>>();
        let records = (shards.cluster.platform.run_blocking(WorkClass::Query, compute).await)
            .map_err(|error| QueryError::Interrupted(format!("cannot decode a record of a revoked key: {error}")))?;
        let heads = shards.state.revocation_heads.list_preceding(&stream.chain, revoked_at);
        let request = CountPrecedingEntries { stream, revoked_at, heads, records: records.clone() };
        for ((first, hashes), count) in records.into_iter().zip(count_preceding_entries(shards, plan, request).await?) {
            let (first_sequence, last_sequence) = (first + count as u64, first + hashes.len() as u64 - 1);
            let defect = DefectRecord { chain: stream.chain, reason: Reason::NotSealed, first_sequence, last_sequence };
            defects.extend((first_sequence <= last_sequence).then_some(defect));
            preceding
                .extend(count.checked_sub(1).map(|index| (stream.chain, first, first + index as u64, hashes[index])));
        }
    }
    Ok(defects)
}

/// Keeps the ranges of `preceding` that overlap the sequences of any of `defects`. Such a range is on another branch of
/// a fork.
pub(crate) fn retain_disputed_ranges(preceding: &mut Vec<PrecedingRange>, defects: &[DefectRecord]) {
    preceding.retain(|&(chain, first, last, _)| {
        defects
            .iter()
            .any(|defect| defect.chain == chain && defect.first_sequence <= last && first <= defect.last_sequence)
    });
    preceding.sort_unstable();
    preceding.dedup();
}

/// Returns the greatest count that a replica of a quorum gives for each record of `request`.
async fn count_preceding_entries(
    shards: &ShardClient,
    plan: &RobotPlan,
    request: CountPrecedingEntries,
) -> Result<Vec<usize>, QueryError> {
    let mut counts = vec![0; request.records.len()];
    let shard = shards.state.shards.get(plan.robot.shard).expect("every robot's shard is registered");
    let quorum = shards.read_quorum(shard, request).await?;
    if !quorum.is_quorum && plan.is_available && !shards.is_last_attempt {
        return Err(QueryError::Interrupted(format!("no quorum compared the receipts of robot {}", plan.robot.name)));
    }
    for (_, reply) in quorum.replies {
        counts.iter_mut().zip(reply).for_each(|(count, replied)| *count = replied.max(*count));
    }
    Ok(counts)
}

#[cfg(test)]
mod tests {
    use cbb_format::KeyId;
    use cbb_format::Segment;
    use cbb_format::SequenceRange;
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::lookup::revoked_keys::RECEIPT_MARGIN_NS;
    use crate::testing::open_store_with;

    const NO_RECEIPT: Timestamp = Timestamp::MAX;
    const EARLY: Timestamp = 1_000 * RECEIPT_MARGIN_NS;
    const REVOKED_AT: Timestamp = 2 * EARLY;
    const LATE: Timestamp = 3 * EARLY;

    fn build_record(chain: &TestChain, first: u64, last: u64, received_at: Timestamp) -> StoredRecord {
        let record = chain.build_record(first, last);
        let summary = Summary { received_at, ..record.get_summary().clone() };
        record.replace_summary(summary)
    }

    fn get_key_id(record: &StoredRecord) -> KeyId {
        Segment::parse(record.segment.clone()).unwrap().seals[0].key_id
    }

    fn get_head(chain: &TestChain, sequence: u64) -> ChainHead {
        ChainHead { chain: chain.stream.chain, sequence, hash: chain.entries[sequence as usize].hash }
    }

    /// Returns how many entries of each of `records` precede the revocation, for a replica that has stored `records` in order.
    async fn count_preceding(records: &[StoredRecord], heads: Vec<ChainHead>) -> Vec<usize> {
        let (stream, store) = (records[0].get_summary().stream, open_store_with(records.to_vec()).await);
        let records = records.iter().map(|record| compute_entry_hashes(record).unwrap()).collect();
        let request = CountPrecedingEntries { stream, revoked_at: REVOKED_AT, heads, records };
        let counts = request.count_entries(&store).await.unwrap();
        store.flush().await.unwrap();
        assert_eq!(request.count_entries(&store).await.unwrap(), counts, "the flush has changed the counts");
        counts
    }

    /// A node that starts with a stale registry has no confirmed clock yet, and the holder of the key chooses the estimate.
    #[test]
    fn record_without_a_receipt_is_not_shown_to_precede_a_revocation() {
        let chain = TestChain::generate(1, 10);
        let record = build_record(&chain, 5, 9, NO_RECEIPT);
        let revoked_at = chain.get_time(9) + LATE;
        let revocations = Revocations(vec![(get_key_id(&record), revoked_at)]);
        for time_estimate in [None, record.get_summary().time_estimate] {
            let record = record.clone().replace_summary(Summary { time_estimate, ..record.get_summary().clone() });
            assert_eq!(revocations.find_earlier_revocation(&record), Some(revoked_at));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn earlier_receipt_shows_that_its_ancestors_precede_the_revocation() {
        let chain = TestChain::generate(1, 70);
        let receipts = [(0, NO_RECEIPT), (10, LATE), (20, EARLY), (30, NO_RECEIPT), (50, EARLY), (60, LATE)];
        let records = receipts.map(|(first, received_at)| build_record(&chain, first, first + 9, received_at));
        // The hole at 40 separates the fourth record from the next receipt.
        assert_eq!(count_preceding(&records, Vec::new()).await, [10, 10, 10, 0, 10, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn resent_record_is_marked_only_after_the_entries_with_an_earlier_receipt() {
        let chain = TestChain::generate(1, 30);
        let records = [build_record(&chain, 0, 12, EARLY), build_record(&chain, 8, 24, LATE)];
        assert_eq!(count_preceding(&records, Vec::new()).await, [13, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn head_shows_that_its_ancestors_precede_the_revocation_and_no_other_branch() {
        let chain = TestChain::generate(1, 40);
        let fork = chain.fork_at(14);
        let ranges = [(&chain, 0), (&chain, 10), (&chain, 20), (&chain, 30), (&fork, 10), (&fork, 20)];
        let records = ranges.map(|(branch, first)| build_record(branch, first, first + 9, LATE));
        assert_eq!(count_preceding(&records, Vec::new()).await, [0; 6]);
        assert_eq!(count_preceding(&records, vec![get_head(&chain, 26)]).await, [10, 10, 7, 0, 4, 0]);
        assert_eq!(count_preceding(&records, vec![get_head(&fork, 29)]).await, [10, 4, 0, 0, 10, 10]);
        // The replica lacks this head, so nothing links it to the records.
        assert_eq!(count_preceding(&records, vec![get_head(&fork, 39)]).await, [0; 6]);
    }

    #[tokio::test(start_paused = true)]
    async fn finds_late_records_of_the_revoked_key_in_the_store() {
        let chain = TestChain::generate(1, 200);
        let records = chain.build_records(1);
        let key_id = get_key_id(&records[0]);
        let store = open_store_with(records).await;
        for (key_id, last, expected) in [(key_id, 199, true), (key_id, 60, false), (KeyId([0; 8]), 199, false)] {
            let revocations = Revocations(vec![(key_id, chain.get_time(150) - RECEIPT_MARGIN_NS)]);
            let may_have_defect = revocations.may_have_defect(&store, &chain.stream, SequenceRange::new(0, last)).await;
            assert_eq!(may_have_defect.unwrap(), expected, "last={last}");
        }
    }

    #[test]
    fn suspects_only_records_of_the_revoked_key_after_its_deadline() {
        let chain = TestChain::generate(1, 10);
        let (key_id, deadline) = (get_key_id(&chain.build_record(0, 9)), REVOKED_AT + RECEIPT_MARGIN_NS);
        for (key_id, received_at, expected) in
            [(key_id, deadline, None), (key_id, deadline + 1, Some(REVOKED_AT)), (KeyId([0; 8]), LATE, None)]
        {
            let record = build_record(&chain, 0, 9, received_at);
            assert_eq!(Revocations(vec![(key_id, REVOKED_AT)]).find_earlier_revocation(&record), expected);
        }
    }
}
