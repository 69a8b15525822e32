//! Finds the matches in logged ranges. Summaries skip each block and record that has none.

use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Shard;
use cbb_expiry::ExpirySet;
use cbb_format::codec::compute_checksum;
use cbb_format::{
    DecodedSegment, Hash, Header, NodeId, RobotId, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey,
    Summary, SummaryFlags,
};
use cbb_platform::WorkClass;
use cbb_protocol::collect_replies;
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::replica::schemas::SchemaHistory;
use crate::replica::service::Service;
use crate::rpc::reconcile::has_quorum;
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_client::{ShardClient, list_replica_sets};
use crate::rpc::shard_request::{QuorumRead, ShardResponse};
use crate::{EventFilter, FieldStatistics};

const MAX_CONCURRENT_LEAVES: usize = 4;
/// About the size of an event's JSON without its payload.
const EVENT_BYTES: u64 = 600;
/// This many decoded bytes count like one byte of a match, which bounds the time of a scan that finds nothing.
const DECODED_BYTES_DIVISOR: u64 = 16;
/// How long one replica is awaited before the next is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

/// A logged range, or a part of one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct LeafRange {
    pub(super) stream: StreamKey,
    pub(super) sequences: SequenceRange,
    /// The sequence and the hash at which the whole leaf ends.
    pub(super) last_entry: Option<(u64, Hash)>,
}

/// Asks for the matches in the first of `leaves`, until those have about `max_bytes`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanLeaves {
    pub(super) leaves: Vec<LeafRange>,
    pub(super) filter: EventFilter,
    pub(super) min_receipt_ns: i64,
    pub(super) max_bytes: u64,
}

/// An entry that matches, or whose expired payload can have matched.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LeafMatch {
    pub(super) sequence: u64,
    /// Tells most branches of a fork apart.
    pub(super) hlc: u64,
    /// The checksum of the payload, if the filter has read it. It tells the other branches apart.
    pub(super) payload_checksum: Option<u32>,
    /// The result of [`EventFilter::encode_fields`].
    pub(super) fields: Option<String>,
}

/// What replicas hold of one leaf.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LeafScan {
    pub(super) matches: Vec<LeafMatch>,
    /// The entries that retention has deleted.
    pub(super) expired: SequenceSet,
    /// Where the next batch continues, if the leaf is too large for this one. No further leaf is scanned then.
    pub(super) next_sequence: Option<u64>,
    pub(super) held_count: u64,
    /// Whether a replica has scanned every entry, on the leaf's branch.
    pub(super) is_complete: bool,
    /// Whether an up-to-date quorum lacks the rest of an incomplete leaf, or finds it damaged in the archive. In a reply,
    /// whether the replica is certain of that.
    pub(super) is_confirmed: bool,
    byte_count: u64,
}

impl QuorumRead for ScanLeaves {
    const METHOD: &'static str = "query.scan_leaves";
    type Reply = Vec<LeafScan>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.leaves.iter().map(|leaf| leaf.stream.robot).collect()
    }
}

impl ScanLeaves {
    fn can_match(&self, summary: &Summary) -> bool {
        summary.received_at >= self.min_receipt_ns
            && (summary.flags.intersects(SummaryFlags::EXPIRED) || self.filter.can_match_block(summary))
    }

    /// Returns the matches of `records` within `sequences`.
    fn find_matches(
        &self,
        records: Vec<StoredRecord>,
        sequences: SequenceRange,
        expiry_set: &ExpirySet,
        schemas: &SchemaHistory,
    ) -> Result<LeafScan, ServiceError> {
        let (mut scan, mut decoded, mut match_counts) =
            (LeafScan::default(), DecodedSegment::default(), FieldStatistics::default());
        // No token digest of the result is read.
        for record in expiry_set.filter_records(records, 0)? {
            let summary = record.get_summary();
            if record.is_tombstone() {
                summary.range.sequences.intersect(&sequences).into_iter().for_each(|range| scan.expired.insert(range));
                continue;
            }
            let segment = Segment::parse(record.segment.clone())?;
            match self.filter.needs_payload() {
                true => decoded.decode_unverified(&segment)?,
                false => decoded.decode_headers(&segment)?,
            }
            scan.byte_count += summary.payload_bytes / DECODED_BYTES_DIVISOR;
            for entry in decoded.iter_entries().filter(|entry| sequences.contains(entry.header.sequence)) {
                // An expired payload can have matched, which the coordinator reports as a gap.
                let payload = entry.payload.get_bytes().filter(|_| self.filter.needs_payload());
                let (Header { sequence, hlc, pose, flags, .. }, filter) = (entry.header, &self.filter);
                if !filter.matches_header(entry.event_type, entry.zone, pose, flags.urgent) {
                    continue;
                }
                let format = schemas.get_format(entry.event_type, sequence);
                let values =
                    payload.map(|bytes| filter.match_payload(entry.event_type, bytes, format, &mut match_counts));
                if let Some(values) = values.unwrap_or_else(|| Some(vec![None; filter.selected_paths.len()])) {
                    let (payload_checksum, fields) = (payload.map(compute_checksum), filter.encode_fields(&values));
                    scan.matches.push(LeafMatch { sequence, hlc, payload_checksum, fields });
                    scan.byte_count += EVENT_BYTES + summary.payload_bytes / summary.range.sequences.get_count();
                }
            }
        }
        Ok(scan)
    }
}

/// Returns the start of the first of `candidates` after `first_sequence` whose predecessors exceed `max_bytes`.
fn find_next_sequence(candidates: &[Summary], first_sequence: u64, max_bytes: u64) -> Option<u64> {
    let mut byte_count = 0;
    for summary in candidates.iter().filter(|summary| !summary.flags.intersects(SummaryFlags::EXPIRED)) {
        let sequences = summary.range.sequences;
        if byte_count > max_bytes && sequences.first > first_sequence {
            return Some(sequences.first);
        }
        byte_count += summary.payload_bytes + EVENT_BYTES * sequences.get_count();
    }
    None
}

impl Service {
    pub(crate) async fn scan_leaves(&self, request: ScanLeaves) -> Result<Vec<LeafScan>, ServiceError> {
        let (request, mut scans, mut byte_count) = (&Arc::new(request), Vec::new(), 0);
        let leaves = futures::stream::iter(request.leaves.clone());
        let scan_leaf = |leaf: LeafRange| async move {
            match self.scan_leaf(request, leaf).await {
                // The replicas share the archive, so none of them can read the leaf.
                Err(ServiceError::Store(error))
                    if self.store.is_archive_damage(&error, &leaf.stream, leaf.sequences) =>
                {
                    Ok(LeafScan { is_confirmed: true, ..LeafScan::default() })
                }
                result => result,
            }
        };
        let mut results = leaves.map(scan_leaf).buffered(MAX_CONCURRENT_LEAVES);
        while byte_count < request.max_bytes
            && let Some(result) = results.next().await
        {
            let scan = result.inspect_err(|error| tracing::debug!(%error, "cannot scan a leaf")).unwrap_or_default();
            byte_count = if scan.next_sequence.is_some() { u64::MAX } else { byte_count + scan.byte_count };
            scans.push(scan);
        }
        Ok(scans)
    }

    async fn scan_leaf(&self, request: &Arc<ScanLeaves>, leaf: LeafRange) -> Result<LeafScan, ServiceError> {
        let (LeafRange { stream, sequences, last_entry }, store) = (leaf, &self.store);
        let list_held = || {
            SequenceSet::from_iter(
                store.get_ranges(&stream).iter().filter_map(|range| range.sequences.intersect(&sequences)),
            )
        };
        let held = list_held();
        let is_complete = held.covers(sequences)
            && match last_entry {
                // The replicas share an archived extent, whose hashes would take a read from the archive.
                Some((sequence, hash)) if !store.get_archived_sequences(&stream).covers(sequences) => {
                    store.contains(&stream, sequence, &hash).await?
                }
                _ => true,
            };
        let (mut scan, block_filter) = (LeafScan::default(), request.clone());
        if store.find_first_block(&stream, sequences, move |block| block_filter.can_match(block)).await?.is_some() {
            let mut candidates = store.read_summaries(&stream, sequences).await?;
            candidates.retain(|summary| request.can_match(summary));
            candidates.sort_by_key(|summary| summary.range.sequences.first);
            let next_sequence = find_next_sequence(&candidates, sequences.first, request.max_bytes);
            let sequences = SequenceRange::new(sequences.first, next_sequence.map_or(sequences.last, |next| next - 1));
            let ranges = candidates.iter().filter_map(|summary| summary.range.sequences.intersect(&sequences));
            let selection = SequenceSet::from_iter(ranges);
            if !selection.is_empty() {
                let mut records = store.read_selected_records(&stream, selection, usize::MAX).await?.records;
                records.retain(|record| request.can_match(record.get_summary()));
                // A robot's live events arrive before its backlog, and a stream cannot wait for that.
                let schemas = self.load_record_schemas(&request.filter, stream, &records).await?.ignore_holes();
                let (request, expiry_set) =
                    (request.clone(), self.control.get_state().select_read_expiries(stream.chain));
                let find_matches = move || request.find_matches(records, sequences, &expiry_set, &schemas);
                scan = self.platform.run_blocking(WorkClass::Query, find_matches).await?;
            }
            scan.next_sequence = next_sequence;
        }
        // If the store discards a damaged block or a moved shard meanwhile, these reads omit it without an error.
        if !held.subtract(&list_held()).is_empty() {
            return Err(ServiceError::NotHeld);
        }
        Ok(LeafScan { held_count: held.get_count(), is_complete, is_confirmed: true, ..scan })
    }
}

/// A replica's scans, and whether that replica is up to date.
type Reply = (NodeId, (Vec<LeafScan>, bool));

/// Returns the number of leaves that every reply has.
fn count_scanned_leaves(replies: &[Reply]) -> usize {
    replies.iter().map(|(_, (scans, _))| scans.len()).min().unwrap_or(0)
}

impl ShardClient {
    /// Returns a scan of each of the first leaves of `request`, or none if no replica of `shard` answers.
    /// It asks one replica, and the others only while a leaf is incomplete.
    pub(super) async fn scan_leaves(&self, shard: &Shard, request: ScanLeaves) -> Vec<LeafScan> {
        let (request, mut nodes) = (&self.address_shard(shard, request), Vec::from_iter(shard.list_nodes()));
        self.cluster.sort_by_preference(&mut nodes);
        let call = |node| async move {
            match self.cluster.mesh.call(node, request, self.cluster.get_call_timeout(node)).await {
                Ok(ShardResponse::Answered { reply, is_up_to_date, .. }) => Some((reply, is_up_to_date)),
                _ => None,
            }
        };
        let is_sufficient = |replies: &[Reply]| {
            (0..count_scanned_leaves(replies))
                .all(|index| replies.iter().any(|(_, (scans, _))| scans[index].is_complete))
        };
        let replies = collect_replies(&nodes, 1, HEDGE_DELAY, call, is_sufficient).await;
        let merge_scans = |index: usize| {
            let mut merged = LeafScan::default();
            for scan in replies.iter().map(|(_, (scans, _))| &scans[index]) {
                merged.matches.extend_from_slice(&scan.matches);
                scan.expired.get_ranges().iter().for_each(|range| merged.expired.insert(*range));
                merged.held_count = merged.held_count.max(scan.held_count);
                merged.is_complete |= scan.is_complete;
                merged.next_sequence = merged.next_sequence.into_iter().chain(scan.next_sequence).min();
            }
            merged.matches.retain(|found| merged.next_sequence.is_none_or(|next| found.sequence < next));
            // One replica can still have a payload that another replica has removed.
            merged.matches.sort_unstable_by(|left, right| right.cmp(left));
            merged.matches.dedup_by(|next, found| {
                (next.sequence, next.hlc) == (found.sequence, found.hlc)
                    && next.payload_checksum.is_none_or(|checksum| Some(checksum) == found.payload_checksum)
            });
            merged.matches.reverse();
            let has_confirmed = |node| {
                replies.iter().any(|(sender, (scans, is_up_to_date))| {
                    *sender == node && *is_up_to_date && scans[index].is_confirmed
                })
            };
            merged.is_confirmed =
                !merged.is_complete && list_replica_sets(shard).iter().all(|set| has_quorum(set, has_confirmed));
            merged
        };
        (0..count_scanned_leaves(&replies)).map(merge_scans).collect()
    }
}
