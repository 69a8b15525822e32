//! Recognizes salvaged segments whose entries are already saved as sealed, or which retention has redacted or deleted.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::Robot;
use cbb_format::{
    DecodedSegment, RobotId, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary,
    SummaryFlags, Timestamp,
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
    /// The entries at its sequences are in the archive, which does not answer.
    Unknown,
    /// It has no expired entry, or it contradicts them.
    None,
    /// It has no seal, or that of a revoked key, and a majority of the replicas can read its entries as sealed. Saving it
    /// would add a marked copy that outlives them.
    Saved,
    /// It ends among deleted entries whose clocks agree with its own, or it repeats expired entries that are not sealed.
    Probable,
    /// Its entries are held as sealed, by hash, and some have expired. Saving it could add only their payloads.
    Proven,
}

#[derive(Serialize, Deserialize)]
struct Candidate {
    summary: Summary,
    /// Whether it would be saved outside the sealed stream, so that the store cannot recognize a duplicate.
    has_other_class: bool,
}

#[derive(Serialize, Deserialize)]
struct MatchExpiredEntries(Vec<Option<Candidate>>);

impl Rpc for MatchExpiredEntries {
    const METHOD: &'static str = "history.match_expired_entries";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<ExpiryMatch>, String>;
}

/// Whether `store` has the entries of `summary` by hash, and can read them.
async fn has_readable_entries(store: &Store, summary: &Summary) -> Result<bool, StoreError> {
    let (stream, sequences) = (summary.stream, summary.range.sequences);
    match store.find_entry(&stream, sequences.last, &summary.range.last_hash).await? {
        Some((held, false)) if held.sequences.first <= sequences.first => {}
        _ => return Ok(false),
    }
    let records = store.read_records(&stream, sequences, usize::MAX).await?.records;
    let readable = records.iter().filter(|it| !it.is_tombstone()).map(|it| it.get_summary().range.sequences);
    Ok(SequenceSet::from_iter([sequences]).subtract(&readable.collect()).is_empty())
}

/// Compares `summary` with its stream in `store`. It returns [`ExpiryMatch::Saved`] only with `matches_unexpired`.
async fn match_stream(store: &Store, summary: Summary, matches_unexpired: bool) -> Result<ExpiryMatch, StoreError> {
    let (stream, range) = (summary.stream, summary.range);
    let flags = SummaryFlags(SummaryFlags::EXPIRED.0 | SummaryFlags::REDACTED.0);
    if store.find_first_block(&stream, range.sequences, move |block| block.flags.intersects(flags)).await?.is_none() {
        let is_saved = matches_unexpired && has_readable_entries(store, &summary).await?;
        return Ok(if is_saved { ExpiryMatch::Saved } else { ExpiryMatch::None });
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
    crate::operations::register(node, |node, MatchExpiredEntries(candidates)| async move {
        let mut matches = vec![ExpiryMatch::None; candidates.len()];
        // Each read of a hung archive takes its whole timeout, so the first failure stands for the later ones.
        let mut is_archive_down = false;
        for (candidate, result) in candidates.into_iter().zip(&mut matches) {
            let Some(Candidate { summary, has_other_class }) = candidate else { continue };
            // A copy can lack the seals of its original, or arrive after its key was revoked.
            for class in [StreamClass::Sealed, StreamClass::AfterRevocation, StreamClass::Unsealed] {
                let summary = Summary { stream: StreamKey { class, ..summary.stream }, ..summary.clone() };
                let (stream, sequences) = (summary.stream, summary.range.sequences);
                if !node.store.get_ranges(&stream).iter().any(|range| range.sequences.contains(sequences.last)) {
                    continue;
                }
                let is_archived = node.store.get_archived_sequences(&stream).overlaps(sequences);
                let matches_unexpired = has_other_class && class == StreamClass::Sealed;
                let outcome = match is_archived && is_archive_down {
                    true => Ok(ExpiryMatch::Unknown),
                    false => match_stream(&node.store, summary, matches_unexpired).await,
                };
                let found = match outcome {
                    Ok(ExpiryMatch::Unknown) | Err(StoreError::Archive { .. }) => {
                        (*result, is_archive_down) = (ExpiryMatch::Unknown, true);
                        break;
                    }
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

fn summarize_segment(robot: &Robot, bytes: &Bytes) -> Option<Candidate> {
    let (segment, mut decoded) = (Segment::parse(bytes.clone()).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok()?;
    let stream = StreamKey { robot: robot.id, chain: segment.chain, class: StreamClass::Sealed };
    let is_revoked = |key_id| robot.get_key(key_id).is_some_and(|key| key.revocation.is_some());
    Some(Candidate {
        summary: Summary::extract(stream, &segment, &decoded, Timestamp::MAX, |_| true),
        has_other_class: segment.seals.is_empty() || segment.seals.iter().any(|seal| is_revoked(seal.key_id)),
    })
}

/// Compares each of the unverified `segments` of `robot` with its replicas. It fails unless a majority answers.
pub async fn match_expired_entries(
    node: &Node,
    robot: RobotId,
    segments: Vec<Bytes>,
) -> Result<Vec<ExpiryMatch>, String> {
    let (state, mut matches) = (node.control.get_state(), vec![ExpiryMatch::None; segments.len()]);
    let Some((shard, robot)) = state.get_robot_shard(robot).zip(state.robots.get(robot).cloned()) else {
        return Ok(matches);
    };
    let summarize = move || segments.iter().map(|bytes| summarize_segment(&robot, bytes)).collect();
    let request = MatchExpiredEntries(node.platform.run_blocking(WorkClass::Repair, summarize).await);
    if !may_have_expired_entries(&state) && !request.0.iter().flatten().any(|candidate| candidate.has_other_class) {
        return Ok(matches);
    }
    let replies = call_replicas(node, &[shard], &request, CALL_TIMEOUT).await?;
    for (index, result) in matches.iter_mut().enumerate() {
        let found = replies.values().filter_map(|reply| reply.get(index).copied());
        let found = found.filter(|it| *it != ExpiryMatch::Unknown);
        let is_majority = |reply_count| reply_count > shard.replicas.len() / 2;
        let is_known = is_majority(found.clone().count());
        let is_saved = is_majority(found.clone().filter(|it| *it == ExpiryMatch::Saved).count());
        let greatest = found.filter(|it| is_saved || *it != ExpiryMatch::Saved).max();
        *result = greatest.filter(|_| is_known).unwrap_or(ExpiryMatch::Unknown);
    }
    Ok(matches)
}
