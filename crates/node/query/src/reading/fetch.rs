//! Reads a robot's records from one replica, and saves those that no quorum was seen to hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{QUORUM_SIZE, Robot};
use cbb_evidence::{DefectRecord, EvidenceError, EvidenceSegment, PrecedingRange};
use cbb_expiry::ExpirySet;
use cbb_format::{
    ChainRange, Hash, NodeId, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary,
    SummaryFlags,
};
use cbb_platform::{Platform, WorkClass};
use cbb_replica::Replica;
use cbb_spill::retain_bytes;
use futures::StreamExt;

use crate::lookup::messages::{ListExtents, ReadRecords};
use crate::reading::branch_copies::list_replicas;
use crate::reading::deferred_checks::DeferredChecks;
use crate::reading::expired_copies::{CountCopies, redact_expired_copies};
use crate::reading::plan::{RobotPlan, describe_unreadable};
use crate::reading::revocation::{list_revocation_defects, retain_disputed_ranges};
use crate::replica::service::process_page;
use crate::rpc::reconcile::{ReplicaRange, has_quorum};
use crate::rpc::replica_client::ReplicaClient;
use crate::rpc::shard_client::ShardClient;
use crate::{QueryError, QueryStats};

/// The most bytes of one quorum write, rounded up to a record.
const REPAIR_BATCH_BYTES: usize = 1 << 20;
/// How long a quorum write of one batch is awaited. Past it, the entries are reported as not saved.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(1);

/// The portions of one robot whose first pages are read at once.
const MAX_CONCURRENT_RANGES: usize = 4;
/// The same for the extents of one portion after a failure. Each hung object takes its own timeout.
const MAX_CONCURRENT_EXTENTS: usize = 16;

/// What was read of one robot.
pub(crate) struct Fetched {
    pub(crate) segments: Vec<EvidenceSegment>,
    pub(crate) tombstones: Vec<StoredRecord>,
    pub(crate) has_expired_payloads: bool,
    /// The ranges that no replica served, or whose key the registry lacks.
    pub(crate) unreadable: Vec<DefectRecord>,
    /// Whether a quorum answered the index lookup, the registry has every chain that it holds, and each declaration
    /// of a loss in the window was read.
    pub(crate) is_confirmed: bool,
    /// The records that are saved as sealed, and are not shown to precede their key's revocation.
    pub(crate) revoked: Vec<DefectRecord>,
    /// The entries of other branches at the sequences of `revoked` that do precede the revocation.
    pub(crate) preceding_ranges: Vec<PrecedingRange>,
    /// Whether a quorum answered the index lookup and everything that it holds was read.
    pub(crate) is_available: bool,
}

/// The records of one response.
struct Page {
    records: Vec<StoredRecord>,
    /// What the request asked for, and later pages must supply.
    remainder: SequenceSet,
}

/// Reads the records of one attempt at a query.
#[derive(Clone)]
pub(crate) struct Fetcher {
    pub(crate) platform: Platform,
    pub(crate) replica_client: Arc<ReplicaClient>,
    pub(crate) checks: DeferredChecks,
    pub(crate) shards: ShardClient,
    pub(crate) replica: Replica,
    pub(crate) stats: Arc<QueryStats>,
    /// The set of the attempt's control state, which can be later than that of a replica.
    pub(crate) expiry_set: ExpirySet,
    /// The digests of the deferred payloads whose fetched entries have expired.
    pub(crate) expired_digests: Arc<parking_lot::RwLock<BTreeSet<cbb_format::Hash>>>,
    pub(crate) digest_secret: u64,
    /// On the last attempt, a failed read makes its robot incomplete and does not interrupt the query.
    pub(crate) is_last_attempt: bool,
}

fn has_unregistered_key(robot: &Robot, record: &StoredRecord) -> bool {
    let segment = Segment::parse(record.segment.clone());
    segment.is_ok_and(|segment| segment.seals.iter().any(|seal| robot.get_key(seal.key_id).is_none()))
}

/// The ranges of the records that each replica has served, by stream.
type ServedRanges = BTreeMap<StreamKey, Vec<(NodeId, ChainRange)>>;

/// Returns those of `served_ranges` that a quorum of one of the replica sets of `plan` has served.
fn list_quorum_ranges(plan: &RobotPlan, served_ranges: &ServedRanges) -> Vec<(StreamKey, ChainRange)> {
    let mut quorum_ranges = Vec::new();
    for (stream, ranges) in served_ranges {
        for ((_, range), replicas) in ranges.iter().zip(list_replicas(ranges)) {
            let is_quorum = |set| has_quorum(set, |node| replicas.contains(&node));
            if replicas.len() >= QUORUM_SIZE && plan.replica_sets.iter().any(is_quorum) {
                quorum_ranges.push((*stream, *range));
            }
        }
    }
    quorum_ranges
}

fn merge_adjacent_defects(defects: &mut Vec<DefectRecord>) {
    defects.dedup_by(|next, run| {
        let is_adjacent = next.chain == run.chain && run.last_sequence.checked_add(1) == Some(next.first_sequence);
        if is_adjacent {
            run.last_sequence = next.last_sequence;
        }
        is_adjacent
    });
}

impl Fetcher {
    /// Reads the records of `plan`.
    pub(crate) async fn fetch_segments(&self, plan: &RobotPlan) -> Result<Fetched, QueryError> {
        let (mut is_confirmed, mut has_expired_payloads) = (plan.is_available || plan.is_window_confirmed, false);
        let mut unconfirmed_records = Vec::new();
        let mut segments = BTreeMap::<(StreamKey, ChainRange), _>::new();
        let (mut tombstones, mut unreadable) = (Vec::new(), Vec::new());
        let (mut revoked, mut preceding_ranges) = (Vec::new(), Vec::new());
        // A new chain cannot be registered without a Raft majority.
        let (replica_ranges, unregistered): (Vec<_>, Vec<_>) = plan.replica_ranges.iter().partition(|(stream, _)| {
            (plan.is_available && !self.is_last_attempt)
                || plan.robot.chains.iter().any(|chain| chain.id == stream.chain)
        });
        is_confirmed &= unregistered.is_empty();
        let first_pages = replica_ranges.into_iter().map(|(stream, replica_range)| async move {
            let mut replica_nodes = self.replica_client.rank_replicas(stream, &replica_range.replica_nodes);
            let page = self.find_or_read_page(plan, &mut replica_nodes, stream, &replica_range.sequences).await;
            (stream, replica_range, replica_nodes, Some(page))
        });
        let mut first_pages = futures::stream::iter(Vec::from_iter(first_pages)).buffered(MAX_CONCURRENT_RANGES);
        while let Some((stream, replica_range, mut replica_nodes, first_page)) = first_pages.next().await {
            // Each part has its first page, if that has been requested.
            let (mut parts, mut is_split) = (vec![(replica_range.sequences.clone(), first_page)], false);
            while let Some((sequences, first_page)) = parts.pop() {
                if sequences.is_empty() {
                    continue;
                }
                let (page, sender) = match first_page {
                    Some(page) => page,
                    None => self.find_or_read_page(plan, &mut replica_nodes, stream, &sequences).await,
                };
                let Some(page) = page else {
                    if !self.is_last_attempt {
                        let cause = format!("nodes {replica_nodes:?} did not serve robot {}", plan.robot.name);
                        return Err(QueryError::Interrupted(cause));
                    }
                    if std::mem::replace(&mut is_split, true) {
                        unreadable.extend(
                            sequences.get_ranges().iter().map(|&range| describe_unreadable(stream.chain, range)),
                        );
                    } else {
                        let mut extents = self.split_by_extent(&mut replica_nodes, *stream, sequences).await;
                        extents.retain(|sequences| !sequences.is_empty());
                        let reads = extents.into_iter().map(|sequences| {
                            let mut nodes = replica_nodes.clone();
                            async move {
                                let page = self.find_or_read_page(plan, &mut nodes, stream, &sequences).await;
                                (sequences, Some(page))
                            }
                        });
                        parts = futures::stream::iter(Vec::from_iter(reads))
                            .buffered(MAX_CONCURRENT_EXTENTS)
                            .collect()
                            .await;
                    }
                    continue;
                };
                cbb_spill::check_space().map_err(EvidenceError::from)?;
                let is_on_quorum = |record: &StoredRecord| {
                    replica_range.is_saved && (record.is_tombstone() || plan.is_record_saved(record.get_summary()))
                };
                // A repair writes the records with their withheld payloads.
                let unconfirmed = page.records.iter().filter(|record| !is_on_quorum(record));
                unconfirmed_records.extend(unconfirmed.map(|record| (sender, record.clone())));
                let records = self.filter_records(plan, page.records, &replica_range.replica_nodes).await?;
                revoked.extend(list_revocation_defects(&self.shards, plan, &records, &mut preceding_ranges).await?);
                tombstones.extend(records.iter().filter(|record| record.is_tombstone()).cloned());
                for record in records.iter().filter(|record| !record.is_tombstone()) {
                    // A restore can have lost the key and each entry that introduces it, and no retry helps then.
                    if self.is_last_attempt && has_unregistered_key(&plan.robot, record) {
                        unreadable.push(describe_unreadable(stream.chain, record.get_summary().range.sequences));
                        continue;
                    }
                    let summary = record.get_summary();
                    has_expired_payloads |= summary.flags.intersects(SummaryFlags::REDACTED)
                        || (summary.flags.intersects(SummaryFlags::DEFERRED)
                            && !self.expired_digests.read().is_empty());
                    // A record can straddle two portions. It is saved only if both say so.
                    let is_saved = is_on_quorum(record);
                    (segments.entry((*stream, record.get_summary().range)))
                        .and_modify(|segment: &mut EvidenceSegment| segment.is_saved &= is_saved)
                        .or_insert_with(|| EvidenceSegment::from_record(record, is_saved));
                }
                parts.push((page.remainder, None));
            }
        }
        let saved_starts = self.save_unconfirmed_records(plan, unconfirmed_records).await;
        for ((stream, range), segment) in &mut segments {
            // The filter of expired payloads can have cut off the start of the record.
            let start = saved_starts.get(&(*stream, range.last_hash));
            segment.is_saved |= start.is_some_and(|start| *start <= range.sequences.first);
        }
        merge_adjacent_defects(&mut revoked);
        retain_disputed_ranges(&mut preceding_ranges, &revoked);
        merge_adjacent_defects(&mut unreadable);
        let is_available =
            plan.is_available && is_confirmed && unreadable.is_empty() && !plan.omissions.has_unreadable();
        is_confirmed &= !plan.lacks_loss_declaration && (!plan.has_loss_declaration || unreadable.is_empty());
        let segments = segments.into_values().collect();
        Ok(Fetched {
            segments,
            tombstones,
            has_expired_payloads,
            unreadable,
            is_confirmed,
            revoked,
            preceding_ranges,
            is_available,
        })
    }

    /// Returns the next page of `sequences`, and the replica that served it unless `plan` has those records already.
    async fn find_or_read_page(
        &self,
        plan: &RobotPlan,
        replica_nodes: &mut [NodeId],
        stream: &StreamKey,
        sequences: &SequenceSet,
    ) -> (Option<Page>, Option<NodeId>) {
        match plan.find_records(stream, sequences) {
            (records, _) if records.is_empty() && !sequences.is_empty() => {
                (self.read_page(replica_nodes, *stream, sequences.clone()).await, replica_nodes.first().copied())
            }
            (records, remainder) => (Some(Page { records, remainder }), None),
        }
    }

    /// Saves each of `records` that no quorum has served. Each record comes with the replica that served it, if that
    /// replica is known. Returns the first sequence of each record that is now saved, by its stream and last hash.
    async fn save_unconfirmed_records(
        &self,
        plan: &RobotPlan,
        records: Vec<(Option<NodeId>, StoredRecord)>,
    ) -> BTreeMap<(StreamKey, Hash), u64> {
        let mut saved_starts = BTreeMap::new();
        let mut mark_saved = |stream, range: &ChainRange| {
            let start = saved_starts.entry((stream, range.last_hash)).or_insert(u64::MAX);
            *start = range.sequences.first.min(*start);
        };
        let (mut served_ranges, mut unsaved) = (ServedRanges::new(), BTreeMap::new());
        for (sender, record) in records {
            let Summary { stream, range, .. } = *record.get_summary();
            served_ranges.entry(stream).or_default().extend(sender.map(|node| (node, range)));
            unsaved.insert((stream, range), record);
        }
        for (stream, range) in list_quorum_ranges(plan, &served_ranges) {
            unsaved.remove(&(stream, range));
            mark_saved(stream, &range);
        }
        let mut unsaved = Vec::from_iter(unsaved.into_values());
        while plan.is_available && !unsaved.is_empty() {
            let mut byte_count = 0;
            let batch = unsaved.iter().take_while(|record| {
                byte_count += record.segment.len();
                byte_count - record.segment.len() < REPAIR_BATCH_BYTES
            });
            let batch = Vec::from_iter(batch.cloned());
            let record_count = batch.len();
            let fetcher = self.clone();
            let repair = async move { fetcher.repair_records(batch).await };
            // A deferred batch would not pace the next one, and their queue would outlast the timeout.
            let is_last_batch = record_count == unsaved.len();
            if !(if is_last_batch { self.checks.run_or_defer(repair).await } else { repair.await }) {
                // The plan can lack the view of a slow replica, which may hold these records.
                self.read_other_replicas(plan, &unsaved, &mut served_ranges).await;
                list_quorum_ranges(plan, &served_ranges).iter().for_each(|(stream, range)| mark_saved(*stream, range));
                break;
            }
            for record in unsaved.drain(..record_count) {
                mark_saved(record.get_summary().stream, &record.get_summary().range);
            }
        }
        saved_starts
    }

    /// Adds to `served_ranges` what each live replica that has served nothing of a stream holds of `records`.
    async fn read_other_replicas(&self, plan: &RobotPlan, records: &[StoredRecord], served_ranges: &mut ServedRanges) {
        let nodes = plan.replica_sets.iter().flatten().filter(|node| self.shards.cluster.control.is_node_live(**node));
        let mut nodes = BTreeSet::from_iter(nodes.copied());
        for (&stream, ranges) in served_ranges {
            let summaries = records.iter().map(StoredRecord::get_summary).filter(|summary| summary.stream == stream);
            let needed: SequenceSet = summaries.map(|summary| summary.range.sequences).collect();
            let senders = BTreeSet::from_iter(ranges.iter().map(|(node, _)| *node));
            for node in Vec::from_iter(nodes.difference(&senders).copied()) {
                let mut sequences = needed.clone();
                while !sequences.is_empty() {
                    let Some(page) = self.read_page(&mut [node], stream, sequences).await else {
                        // A replica that hangs costs one timeout, whatever the number of streams.
                        nodes.remove(&node);
                        break;
                    };
                    let served = page.records.iter().filter(|record| !record.is_tombstone());
                    ranges.extend(served.map(|record| (node, record.get_summary().range)));
                    sequences = page.remainder;
                }
            }
        }
    }

    /// Returns `records`, which one of `replica_nodes` has served, without their expired payloads.
    async fn filter_records(
        &self,
        plan: &RobotPlan,
        mut records: Vec<StoredRecord>,
        replica_nodes: &[NodeId],
    ) -> Result<Vec<StoredRecord>, QueryError> {
        let describe_error =
            |error| QueryError::Interrupted(format!("cannot remove the expired payloads of a record: {error}"));
        let is_uncompared = &AtomicBool::new(false);
        let count_copies = |request: CountCopies| async move {
            let counts = request.count_in_replicas(&self.shards.cluster, replica_nodes).await;
            is_uncompared.store(counts.is_none(), Ordering::Relaxed);
            counts
        };
        let expiry = (&self.expiry_set, self.digest_secret);
        let copied_digests =
            redact_expired_copies(&self.platform, expiry, &mut records, count_copies).await.map_err(describe_error)?;
        if is_uncompared.load(Ordering::Relaxed) && !self.is_last_attempt {
            return Err(QueryError::Interrupted(format!(
                "nodes {replica_nodes:?} did not compare a fork with expired entries"
            )));
        }
        self.expired_digests.write().extend(copied_digests);
        if !records.iter().any(|record| self.expiry_set.may_filter(record.get_summary())) {
            return Ok(records);
        }
        let (expiry_set, digest_secret) = (self.expiry_set.clone(), self.digest_secret);
        let (stream, revocations) = (records[0].get_summary().stream, plan.robot.keys.iter());
        let revoked_at = revocations.filter_map(|key| Some(key.revocation.as_ref()?.time)).max();
        let mut sealed = plan.inventories.iter().filter(|_| stream.class == StreamClass::AfterRevocation);
        let sealed = sealed.find(|inventory| (inventory.chain, inventory.class) == (stream.chain, StreamClass::Sealed));
        let originals = sealed.map(|inventory| inventory.held.clone()).zip(revoked_at);
        let filter = move || {
            let digests = expiry_set.list_expired_deferred_digests(&records)?;
            if let Some((sequences, revoked_at)) = originals {
                let can_be_copy =
                    |header: &cbb_format::Header| sequences.contains(header.sequence) && header.wall_time <= revoked_at;
                records = expiry_set.omit_expired_copies(records, digest_secret, can_be_copy)?;
            }
            Ok((digests, expiry_set.filter_records(records, digest_secret)?))
        };
        let (digests, records) = self.platform.run_blocking(WorkClass::Query, filter).await.map_err(describe_error)?;
        self.expired_digests.write().extend(digests);
        Ok(records)
    }

    /// Splits `sequences` into the part of each archived extent and the rest, so that a failed read affects only one.
    async fn split_by_extent(
        &self,
        replica_nodes: &mut [NodeId],
        stream: StreamKey,
        mut sequences: SequenceSet,
    ) -> Vec<SequenceSet> {
        let request = ListExtents(ReadRecords { stream, sequences: sequences.clone(), user: self.shards.user });
        let extents = self.replica_client.call(replica_nodes, &request, |extents, _| async { Ok(extents) }).await;
        let mut parts = Vec::new();
        for extent in extents.unwrap_or_default() {
            parts.push(sequences.intersect(&SequenceSet::from_iter([extent])));
            sequences.remove(extent);
        }
        parts.push(sequences);
        parts
    }

    /// Writes `replica_ranges` of `stream` to a quorum without keeping them, and returns whether that succeeded.
    pub(crate) async fn save_replica_ranges(&self, stream: StreamKey, replica_ranges: &[ReplicaRange]) -> bool {
        for ReplicaRange { mut sequences, mut replica_nodes, .. } in replica_ranges.iter().cloned() {
            while !sequences.is_empty() {
                let Some(Page { records, remainder }) = self.read_page(&mut replica_nodes, stream, sequences).await
                else {
                    return false;
                };
                if !self.repair_records(records).await {
                    return false;
                }
                sequences = remainder;
            }
        }
        true
    }

    /// Reads the first page of `sequences`, and moves the holder that served it to the front.
    async fn read_page(&self, replica_nodes: &mut [NodeId], stream: StreamKey, sequences: SequenceSet) -> Option<Page> {
        let request = &ReadRecords { stream, sequences, user: self.shards.user };
        self.replica_client
            .call(replica_nodes, request, |next_sequence, bytes| self.parse_page(request, next_sequence, bytes))
            .await
    }

    async fn parse_page(
        &self,
        request: &ReadRecords,
        next_sequence: Option<u64>,
        bytes: Bytes,
    ) -> Result<Page, String> {
        let next_sequence = next_sequence.unwrap_or(u64::MAX);
        self.stats.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let parse = process_page(&self.platform, bytes.len(), || StoredRecord::parse_all(&retain_bytes(bytes)));
        let records = parse.await.map_err(|error| error.to_string())?;

        // A replica that lost the range after the index lookup must not make it look absent.
        let received: SequenceSet = records.iter().map(|record| record.get_summary().range.sequences).collect();
        let later = [SequenceRange::new(next_sequence, u64::MAX)].into_iter().collect();
        let remainder = request.sequences.intersect(&later);
        match request.sequences.subtract(&remainder).subtract(&received).get_ranges() {
            [] if remainder == request.sequences => Err("the page is empty".into()),
            [] => Ok(Page { records, remainder }),
            [missing, ..] => Err(format!("the page lacks sequences {missing}")),
        }
    }

    /// Writes `records` to a quorum, and returns whether that succeeded.
    async fn repair_records(&self, records: Vec<StoredRecord>) -> bool {
        let record_count = records.len() as u64;
        let result = tokio::time::timeout(REPAIR_TIMEOUT, self.replica.save_records(records)).await;
        let is_saved = matches!(result, Ok(Ok(_)));
        if is_saved {
            self.stats.repaired_record_count.fetch_add(record_count, Ordering::Relaxed);
        }
        is_saved
    }
}
