//! Finds the matches in logged ranges. Summaries skip each block and record that has none.

use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::Shard;
use cbb_convert::PayloadFormat;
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
/// The payload bytes of a segment beyond this count as those of its matches.
const LARGE_SEGMENT_BYTES: u64 = 256 << 10;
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
    /// Whether to omit the matches in JSON, which an earlier scan has found without a schema.
    pub(super) omits_json: bool,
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
    /// Encloses the entries whose payloads a condition cannot read.
    pub(super) undecodable: Option<SequenceRange>,
    /// Encloses those that a schema in a hole before them can still make readable. They are not in `undecodable`.
    pub(super) awaiting_schema: Option<SequenceRange>,
    /// Whether a hole of the replica can have a schema that changes the result.
    depends_on_hole: bool,
    /// The sum of the ends of the schemas that the payloads were read by. A replica with later schemas has a greater one.
    schema_rank: u64,
    /// Whether `is_complete` rests on the sequences of the archive, which can be of another branch.
    is_branch_assumed: bool,
    /// About the size of the matches, and a part of what was decoded to find them.
    pub(super) byte_count: u64,
    /// The decoded size of the segments that have a match.
    pub(super) segment_bytes: u64,
}

impl LeafScan {
    fn has_whole_leaf(&self, is_up_to_date: bool) -> bool {
        self.is_complete && (is_up_to_date || !self.is_branch_assumed)
    }
}

/// Extends `range` over `added`.
fn enclose_range(range: &mut Option<SequenceRange>, added: SequenceRange) {
    let known = range.unwrap_or(added);
    *range = Some(SequenceRange::new(known.first.min(added.first), known.last.max(added.last)));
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
            let match_count = scan.matches.len();
            for entry in decoded.iter_entries().filter(|entry| sequences.contains(entry.header.sequence)) {
                // An expired payload can have matched, which the coordinator reports as a gap.
                let payload = entry.payload.get_bytes().filter(|_| self.filter.needs_payload());
                let (Header { sequence, hlc, pose, flags, .. }, filter) = (entry.header, &self.filter);
                if !filter.matches_header(entry.event_type, entry.zone, pose, flags.urgent) {
                    continue;
                }
                let (format, schema_sequence) = schemas.find_last_format(entry.event_type, sequence);
                let undecodable_count = match_counts.get_undecodable_count();
                let values =
                    payload.map(|bytes| filter.match_payload(entry.event_type, bytes, format, &mut match_counts));
                if payload.is_some() && filter.reads_fields() {
                    let is_undecodable = match_counts.get_undecodable_count() > undecodable_count;
                    let is_json = matches!(format, PayloadFormat::Json) && !is_undecodable;
                    if is_json && self.omits_json {
                        continue;
                    }
                    let has_hole = !is_json && schemas.has_hole(schema_sequence.unwrap_or(0), sequence);
                    scan.depends_on_hole |= has_hole;
                    scan.schema_rank = scan.schema_rank.saturating_add(schema_sequence.map_or(0, |first| first + 1));
                    if is_undecodable && !filter.fields.is_empty() {
                        let range = if has_hole { &mut scan.awaiting_schema } else { &mut scan.undecodable };
                        enclose_range(range, SequenceRange::new(sequence, sequence));
                    }
                }
                if let Some(values) = values.unwrap_or_else(|| Some(vec![None; filter.selected_paths.len()])) {
                    let (payload_checksum, fields) = (payload.map(compute_checksum), filter.encode_fields(&values));
                    scan.matches.push(LeafMatch { sequence, hlc, payload_checksum, fields });
                }
            }
            if let added_count @ 1.. = (scan.matches.len() - match_count) as u64 {
                // One entry can have nearly all bytes of a large segment.
                let mean_bytes = summary.payload_bytes / summary.range.sequences.get_count();
                let min_bytes = summary.payload_bytes.saturating_sub(LARGE_SEGMENT_BYTES);
                scan.byte_count += added_count * EVENT_BYTES + min_bytes.max(added_count * mean_bytes);
                scan.segment_bytes += summary.payload_bytes + record.segment.len() as u64;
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
        let (held, state) = (list_held(), self.control.get_state());
        // The replicas share an archived extent, whose hashes would take a read from the archive.
        let is_branch_assumed = store.get_archived_sequences(&stream).covers(sequences)
            && !state.findings.is_chain_forked(stream.robot, stream.chain);
        let is_complete = held.covers(sequences)
            && match last_entry {
                Some((sequence, hash)) if !is_branch_assumed => store.contains(&stream, sequence, &hash).await?,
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
                let mut schemas = self.load_record_schemas(&request.filter, stream, &records).await?;
                schemas.ignore_holes(&state.findings.list_lost_sequences(stream.robot, stream.chain));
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
        Ok(LeafScan { held_count: held.get_count(), is_complete, is_confirmed: true, is_branch_assumed, ..scan })
    }
}

/// A replica's scans, and whether that replica is up to date.
type Reply = (NodeId, (Vec<LeafScan>, bool));

/// Returns the number of leaves that every reply has.
fn count_scanned_leaves(replies: &[Reply]) -> usize {
    replies.iter().map(|(_, (scans, _))| scans.len()).min().unwrap_or(0)
}

/// One replica's scan of one leaf, and whether that replica is up to date.
type ReplicaScan<'a> = (&'a LeafScan, bool);

/// Whether no further replica can add to `scans`. `has_quorum` says that they are of an up-to-date quorum.
fn is_leaf_complete(scans: &[ReplicaScan<'_>], has_quorum: bool) -> bool {
    scans
        .iter()
        .any(|(scan, is_up_to_date)| scan.has_whole_leaf(*is_up_to_date) && (has_quorum || !scan.depends_on_hole))
}

fn merge_scans(scans: &[ReplicaScan<'_>], has_quorum: bool) -> LeafScan {
    let is_complete = is_leaf_complete(scans, has_quorum);
    let mut merged = LeafScan { is_complete, is_confirmed: !is_complete && has_quorum, ..LeafScan::default() };
    // Of the replicas that can lack a schema, only the one of a quorum that has the latest schemas counts.
    let rank_scan = |(scan, is_up_to_date): &&ReplicaScan<'_>| {
        (scan.has_whole_leaf(*is_up_to_date), scan.held_count, !scan.depends_on_hole, scan.schema_rank)
    };
    let best = scans.iter().max_by_key(rank_scan).filter(|_| has_quorum).map(|(scan, _)| *scan);
    for &(scan, _) in scans {
        merged.next_sequence = merged.next_sequence.into_iter().chain(scan.next_sequence).min();
        if !scan.depends_on_hole || best.is_some_and(|best| std::ptr::eq(best, scan)) {
            merged.matches.extend_from_slice(&scan.matches);
            scan.expired.get_ranges().iter().for_each(|range| merged.expired.insert(*range));
            scan.undecodable.into_iter().for_each(|range| enclose_range(&mut merged.undecodable, range));
            merged.awaiting_schema = merged.awaiting_schema.or(scan.awaiting_schema);
            merged.held_count = merged.held_count.max(scan.held_count);
            merged.byte_count = merged.byte_count.max(scan.byte_count);
            merged.segment_bytes = merged.segment_bytes.max(scan.segment_bytes);
        }
    }
    merged.matches.retain(|found| merged.next_sequence.is_none_or(|next| found.sequence < next));
    // One replica can still have a payload that another replica has removed.
    merged.matches.sort_unstable_by(|left, right| right.cmp(left));
    merged.matches.dedup_by(|next, found| {
        (next.sequence, next.hlc) == (found.sequence, found.hlc)
            && next.payload_checksum.is_none_or(|checksum| Some(checksum) == found.payload_checksum)
    });
    merged.matches.reverse();
    merged
}

/// Returns the scans of the leaf at `index`, and whether an up-to-date quorum of `shard` is certain of them.
fn list_leaf_scans<'a>(shard: &Shard, replies: &'a [Reply], index: usize) -> (Vec<ReplicaScan<'a>>, bool) {
    let has_confirmed = |node| {
        replies
            .iter()
            .any(|(sender, (scans, is_up_to_date))| *sender == node && *is_up_to_date && scans[index].is_confirmed)
    };
    let scans = replies.iter().map(|(_, (scans, is_up_to_date))| (&scans[index], *is_up_to_date));
    (scans.collect(), list_replica_sets(shard).iter().all(|set| has_quorum(set, has_confirmed)))
}

impl ShardClient {
    /// Returns a scan of each of the first leaves of `request`, or none if no replica of `shard` answers.
    /// It asks one replica, and the others only while a leaf is incomplete or its schema can be missing.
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
            let mut leaves = (0..count_scanned_leaves(replies)).map(|index| list_leaf_scans(shard, replies, index));
            leaves.all(|(scans, has_quorum)| is_leaf_complete(&scans, has_quorum))
        };
        let replies = collect_replies(&nodes, 1, HEDGE_DELAY, call, is_sufficient).await;
        let leaves = (0..count_scanned_leaves(&replies)).map(|index| list_leaf_scans(shard, &replies, index));
        leaves.map(|(scans, has_quorum)| merge_scans(&scans, has_quorum)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_scan(match_sequence: u64, schema_rank: u64) -> LeafScan {
        let matches = vec![LeafMatch { sequence: match_sequence, hlc: 0, payload_checksum: None, fields: None }];
        LeafScan {
            matches,
            schema_rank,
            held_count: 9,
            is_complete: true,
            depends_on_hole: true,
            ..LeafScan::default()
        }
    }

    fn summarize_scans(scans: &[ReplicaScan<'_>], has_quorum: bool) -> (bool, Vec<u64>) {
        let merged = merge_scans(scans, has_quorum);
        (merged.is_complete, merged.matches.iter().map(|found| found.sequence).collect())
    }

    #[test]
    fn replica_that_can_lack_a_schema_decides_nothing_alone() {
        let (outdated, current) = (create_scan(5, 1), create_scan(6, 3));
        let without_hole = LeafScan { depends_on_hole: false, ..create_scan(7, 4) };
        assert_eq!(summarize_scans(&[(&outdated, true)], false), (false, vec![]));
        assert_eq!(summarize_scans(&[(&current, true), (&outdated, true)], true), (true, vec![6]));
        assert_eq!(summarize_scans(&[(&outdated, false), (&without_hole, false)], false), (true, vec![7]));
    }

    #[test]
    fn copying_replica_does_not_take_the_archive_for_the_leaf() {
        let scan = LeafScan { is_complete: true, is_branch_assumed: true, ..LeafScan::default() };
        assert_eq!(
            [false, true].map(|is_up_to_date| is_leaf_complete(&[(&scan, is_up_to_date)], false)),
            [false, true]
        );
    }
}
