//! Recognizes salvaged segments whose entries retention has already redacted or deleted.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{
    DecodedSegment, RobotId, Segment, SequenceRange, StoredRecord, StreamClass, StreamKey, Summary, SummaryFlags,
    Timestamp,
};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{Store, StoreError};
use serde::{Deserialize, Serialize};

use super::replica_calls::{call_replicas, may_have_expired_entries};
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// How a segment relates to what retention has left. Over several replicas, the greatest holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ExpiryMatch {
    /// It has no expired entry, or it contradicts them.
    None,
    /// It ends among deleted entries whose clocks agree with its own, or it repeats expired entries that are not sealed.
    Probable,
    /// Its entries are held as sealed, by hash, and some have expired. Saving it could add only their payloads.
    Proven,
}

#[derive(Serialize, Deserialize)]
struct MatchExpiredEntries(Vec<Option<Summary>>);

impl Rpc for MatchExpiredEntries {
    const METHOD: &'static str = "history.match_expired_entries";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<ExpiryMatch>, String>;
}

/// Compares `summary` with its stream in `store`.
async fn match_stream(store: &Store, summary: Summary) -> Result<ExpiryMatch, StoreError> {
    let (stream, range) = (summary.stream, summary.range);
    let flags = SummaryFlags(SummaryFlags::EXPIRED.0 | SummaryFlags::REDACTED.0);
    if store.find_first_block(&stream, range.sequences, move |block| block.flags.intersects(flags)).await?.is_none() {
        return Ok(ExpiryMatch::None);
    }
    let last = range.sequences.last;
    if let Some((held, false)) = store.find_entry(&stream, last, &range.last_hash).await? {
        let is_held = held.sequences.first <= range.sequences.first;
        return Ok(if is_held { ExpiryMatch::Proven } else { ExpiryMatch::None });
    }
    // Two tombstones are compared by `hlc`, boots and anchors. Offline, only the wall clock shows a later run.
    let (wall_time, candidate) = (summary.last.wall_time, StoredRecord::new_tombstone(summary));
    for record in store.read_records(&stream, SequenceRange::new(last, last), usize::MAX).await?.records {
        let Summary { first, last, received_at, .. } = *record.get_summary();
        let is_later = wall_time > first.wall_time.max(last.wall_time)
            && (wall_time > received_at || received_at == Timestamp::MAX);
        if record.is_tombstone() && !is_later && store.is_ancestor(&candidate, &record).await? {
            return Ok(ExpiryMatch::Probable);
        }
    }
    Ok(ExpiryMatch::None)
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, MatchExpiredEntries(summaries)| async move {
        let mut matches = vec![ExpiryMatch::None; summaries.len()];
        for (summary, result) in summaries.into_iter().zip(&mut matches) {
            let Some(summary) = summary else { continue };
            // A copy can lack the seals of its original, or arrive after its key was revoked.
            for class in [StreamClass::Sealed, StreamClass::AfterRevocation, StreamClass::Unsealed] {
                let summary = Summary { stream: StreamKey { class, ..summary.stream }, ..summary.clone() };
                let is_archived = node.store.get_archived_sequences(&summary.stream).overlaps(summary.range.sequences);
                let found = match match_stream(&node.store, summary).await {
                    // The object is beyond repair, so the segment may be the last copy of its unexpired events.
                    Err(StoreError::Corrupt { .. }) if is_archived => ExpiryMatch::None,
                    result => result.map_err(|error| error.to_string())?,
                };
                // A copy can add seals to the headers of an unsealed original, so the user must decide.
                let limit = if class == StreamClass::Sealed { ExpiryMatch::Proven } else { ExpiryMatch::Probable };
                *result = found.min(limit).max(*result);
            }
        }
        Ok(matches)
    });
}

fn summarize_segment(robot: RobotId, bytes: &Bytes) -> Option<Summary> {
    let (segment, mut decoded) = (Segment::parse(bytes.clone()).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok()?;
    let stream = StreamKey { robot, chain: segment.chain, class: StreamClass::Sealed };
    Some(Summary::extract(stream, &segment, &decoded, Timestamp::MAX, |_| true))
}

/// Compares each of the unverified `segments` of `robot` with its replicas. It fails unless a majority answers.
pub async fn match_expired_entries(
    node: &Node,
    robot: RobotId,
    segments: Vec<Bytes>,
) -> Result<Vec<ExpiryMatch>, String> {
    let (state, mut matches) = (node.control.get_state(), vec![ExpiryMatch::None; segments.len()]);
    let Some(shard) = state.get_robot_shard(robot).filter(|_| may_have_expired_entries(&state)) else {
        return Ok(matches);
    };
    let summarize = move || segments.iter().map(|bytes| summarize_segment(robot, bytes)).collect();
    let request = MatchExpiredEntries(node.platform.run_blocking(WorkClass::Repair, summarize).await);
    for found in call_replicas(node, &[shard], &request, CALL_TIMEOUT).await?.into_values() {
        matches.iter_mut().zip(found).for_each(|(result, found)| *result = found.max(*result));
    }
    Ok(matches)
}
