//! Removes the payloads of entries that have expired by another replica's receipt, in a chain with branches.

use cbb_expiry::{DueRun, ExpirySet};
use cbb_format::{FormatError, Hash, NodeId, StoredRecord, StreamKey};
use cbb_platform::{Platform, WorkClass};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{ExpiredHead, Store, StoreError};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::reading::entry_hashes::{EntryHashes, compute_entry_hashes};
use crate::rpc::cluster::Cluster;

/// Asks how many of the first entries of some records lead to the last entry of each of their possible originals.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountCopies(Vec<Comparison>);

#[derive(Serialize, Deserialize)]
struct Comparison {
    stream: StreamKey,
    entries: EntryHashes,
    originals: Vec<DueRun>,
}

impl Rpc for CountCopies {
    const METHOD: &'static str = "query.count_copies";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    /// One count for each original of each comparison.
    type Response = Result<Vec<usize>, String>;
}

impl CountCopies {
    pub(crate) async fn count_in_store(&self, store: &Store) -> Result<Vec<usize>, StoreError> {
        let mut counts = Vec::new();
        for Comparison { stream, entries: (first, hashes), originals } in &self.0 {
            for head in originals.iter().map(|run| run.get_head(stream.chain)) {
                counts.push(store.count_ancestors(stream, head, ExpiredHead::Matches, *first, hashes).await?);
            }
        }
        Ok(counts)
    }

    /// Returns the greatest counts of `replica_nodes`, unless one of them fails. The others may have deleted the hashes.
    pub(crate) async fn count_in_replicas(&self, cluster: &Cluster, replica_nodes: &[NodeId]) -> Option<Vec<usize>> {
        let calls = replica_nodes.iter().map(|&node| cluster.call_replica(node, self));
        let replies = join_all(Vec::from_iter(calls)).await.into_iter().map(|reply| reply.ok()?.0.ok());
        let take_greatest =
            |left: Vec<usize>, right| left.into_iter().zip(right).map(|(left, right)| left.max(right)).collect();
        replies.collect::<Option<Vec<_>>>()?.into_iter().reduce(take_greatest)
    }
}

/// Removes the expired payloads from the copies among `records`. If `count_copies` returns nothing, every entry that can be a
/// copy counts as one. The result must not be stored. Returns the digests of the copies' expired deferred payloads.
pub(crate) async fn redact_expired_copies<F: Future<Output = Option<Vec<usize>>>>(
    platform: &Platform,
    (expiry_set, digest_secret): (&ExpirySet, u64),
    records: &mut [StoredRecord],
    count_copies: impl FnOnce(CountCopies) -> F,
) -> Result<Vec<Hash>, FormatError> {
    let mut candidates = Vec::new();
    for (index, record) in records.iter().enumerate().filter(|(_, record)| !record.is_tombstone()) {
        let expiry = expiry_set.get_chain(&record.get_summary().stream.chain);
        let originals = expiry.list_possible_originals(record.get_summary());
        if !originals.is_empty() {
            candidates.push((index, record.clone(), expiry.clone(), originals));
        }
    }
    if candidates.is_empty() {
        return Ok(Vec::new());
    }
    let compared = candidates.clone();
    let create_request = move || {
        let comparisons = compared.into_iter().map(|(_, record, _, originals)| {
            Ok(Comparison { stream: record.get_summary().stream, entries: compute_entry_hashes(&record)?, originals })
        });
        comparisons.collect::<Result<_, FormatError>>().map(CountCopies)
    };
    let request = platform.run_blocking(WorkClass::Query, create_request).await?;
    let mut counts = count_copies(request).await.unwrap_or_default().into_iter();
    let redact = move || {
        let redacted = candidates.into_iter().map(|(index, record, expiry, originals)| {
            let originals = Vec::from_iter(originals.into_iter().map(|run| (run, counts.next().unwrap_or(usize::MAX))));
            Ok((index, expiry.redact_copies(record, &originals, digest_secret)?))
        });
        redacted.collect::<Result<Vec<_>, FormatError>>()
    };
    let mut deferred_digests = Vec::new();
    for (index, (record, digests)) in platform.run_blocking(WorkClass::Query, redact).await? {
        records[index] = record;
        deferred_digests.extend(digests);
    }
    Ok(deferred_digests)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cbb_expiry::{ClockBound, ExpiredRanges, ExpiryChange, Release, TypeSelection};
    use cbb_format::{DecodedSegment, Segment, SequenceRange, SequenceSet, Summary};
    use cbb_storage::testing::{DIGEST_SECRET, TestChain, create_memory_platform};

    use super::*;
    use crate::testing::open_store_with;

    fn count_payloads(record: &StoredRecord) -> usize {
        let mut decoded = DecodedSegment::default();
        decoded.decode(&Segment::parse(record.segment.clone()).unwrap()).unwrap();
        decoded.iter_entries().filter(|entry| entry.event_type == "pose" && entry.payload.get_bytes().is_some()).count()
    }

    /// Another replica has received the entries up to 15 before the cutoff. This replica has received them after it.
    #[tokio::test(start_paused = true)]
    async fn release_of_a_fork_serves_no_later_copy_of_an_expired_entry() {
        let chain = TestChain::generate(1, 20);
        let (fork, cutoff) = (chain.fork_at(10), chain.get_time(19));
        let records = [&chain, &fork].map(|branch| {
            let record = branch.build_record(10, 19);
            let summary = Summary { received_at: cutoff + 1, ..record.get_summary().clone() };
            record.replace_summary(summary)
        });
        let (id, sequences) = (chain.stream.chain, SequenceSet::from_iter([SequenceRange::new(0, 19)]));
        let clocks = ClockBound { boot: u32::MAX, hlc: u64::MAX, wall_time: i64::MAX };
        let types = Arc::new(TypeSelection::all());
        let ranges = ExpiredRanges { types, sequences: sequences.clone(), received_before: cutoff, clocks };
        let release = Release { class: chain.stream.class, sequences, received_until: cutoff + 1 };
        let mut set = ExpirySet::default();
        set.apply_change(ExpiryChange::Expire { chain: id, ranges, has_branches: true });
        set.apply_change(ExpiryChange::Release { chain: id, release });
        let runs =
            set.get_chain(&id).list_due_runs(vec![(chain.get_range(8, 15), cutoff - 1), (chain.get_range(0, 7), 0)]);
        assert_eq!(runs, [DueRun { received_by: cutoff - 1, range: chain.get_range(0, 15) }]);
        set.apply_change(ExpiryChange::AddDueRuns { chain: id, runs });

        let (store, platform) =
            (&open_store_with(records.to_vec()).await, create_memory_platform(&Default::default(), 0));
        let stored_counts = records.each_ref().map(count_payloads);
        let remaining_count = count_payloads(&chain.build_record(16, 19));
        assert!(remaining_count < stored_counts[0] && stored_counts[1] > remaining_count);
        let mut served = records.clone();
        let count_copies = |request: CountCopies| async move { request.count_in_store(store).await.ok() };
        redact_expired_copies(&platform, (&set, DIGEST_SECRET), &mut served, count_copies).await.unwrap();
        assert_eq!(served.each_ref().map(count_payloads), [remaining_count, stored_counts[1]]);

        // Without a comparison, the fork's entries can be copies too.
        redact_expired_copies(&platform, (&set, DIGEST_SECRET), &mut served, |_| async { None }).await.unwrap();
        assert_eq!(count_payloads(&served[1]), count_payloads(&fork.build_record(16, 19)));
    }
}
