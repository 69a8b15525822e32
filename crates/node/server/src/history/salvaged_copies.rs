//! Recognizes salvaged segments whose entries are already saved as sealed, or which retention has deleted.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::Robot;
use cbb_expiry::{ExpirySet, Verdict};
use cbb_format::{
    DecodedSegment, RobotId, Segment, SequenceSet, StreamClass, StreamKey, Summary, SummaryFlags, Timestamp,
};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{Store, StoreError};
use serde::{Deserialize, Serialize};

use super::replica_calls::call_replicas;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// How a salvaged segment relates to the stored history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyStatus {
    /// The segment can have entries that are not saved.
    New,
    /// The entries at its sequences are in the archive, which does not answer.
    Unknown,
    /// A majority of the replicas has its entries as sealed, by hash. Saving it would add a copy that outlives them.
    Saved,
    /// It ends among deleted entries, with no later clock than theirs.
    Deleted,
}

#[derive(Serialize, Deserialize)]
struct Candidate {
    summary: Summary,
    /// Whether every type has expired at its last entry.
    is_deleted: bool,
}

#[derive(Serialize, Deserialize)]
struct FindSavedSegments(Vec<Option<Candidate>>);

impl Rpc for FindSavedSegments {
    const METHOD: &'static str = "history.find_saved_segments";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<CopyStatus>, String>;
}

/// Whether `store` has the entries of `candidate` by hash, and can read those that have not expired.
async fn has_entries(store: &Store, Candidate { summary, is_deleted }: &Candidate) -> Result<bool, StoreError> {
    let (stream, sequences) = (summary.stream, summary.range.sequences);
    match store.find_entry(&stream, sequences.last, &summary.range.last_hash).await? {
        Some((held, false)) if held.sequences.first <= sequences.first => {}
        _ => return Ok(false),
    }
    let records = store.read_records(&stream, sequences, usize::MAX).await?.records;
    let summaries = records.iter().map(|record| record.get_summary());
    let readable = summaries.filter(|summary| *is_deleted || !summary.flags.intersects(SummaryFlags::EXPIRED));
    Ok(readable.map(|summary| summary.range.sequences).collect::<SequenceSet>().covers(sequences))
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, FindSavedSegments(candidates)| async move {
        let mut statuses = vec![CopyStatus::New; candidates.len()];
        // Each read of a hung archive takes its whole timeout, so the first failure stands for the later ones.
        let mut is_archive_down = false;
        for (candidate, status) in
            candidates.iter().zip(&mut statuses).filter_map(|(candidate, status)| Some((candidate.as_ref()?, status)))
        {
            let Summary { stream, range, .. } = candidate.summary;
            let is_archived = node.store.get_archived_sequences(&stream).overlaps(range.sequences);
            if is_archived && is_archive_down {
                *status = CopyStatus::Unknown;
                continue;
            }
            match has_entries(&node.store, candidate).await {
                Ok(true) => *status = CopyStatus::Saved,
                Ok(false) => {}
                Err(StoreError::Archive { .. }) => (*status, is_archive_down) = (CopyStatus::Unknown, true),
                // The object is beyond repair, so the segment may be the last copy of its unexpired events.
                Err(StoreError::Corrupt { .. }) if is_archived => {}
                Err(error) => return Err(error.to_string()),
            }
        }
        Ok(statuses)
    });
}

/// Returns nothing for a segment of which the store itself recognizes a duplicate.
fn create_candidate(robot: &Robot, expiry_set: &ExpirySet, bytes: &Bytes) -> Option<Candidate> {
    let (segment, mut decoded) = (Segment::parse(bytes.clone()).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok().filter(|()| !decoded.has_deferred_payload())?;
    let stream = StreamKey { robot: robot.id, chain: segment.chain, class: StreamClass::Sealed };
    let is_revoked = |key_id| robot.get_key(key_id).is_some_and(|key| key.revocation.is_some());
    let has_other_class = segment.seals.is_empty() || segment.seals.iter().any(|seal| is_revoked(seal.key_id));
    let last_header = decoded.get_header(decoded.get_entry_count() - 1);
    let verdict = expiry_set.get_chain(&segment.chain).judge_header(last_header, stream.class, Timestamp::MAX);
    let (summary, is_deleted) =
        (Summary::extract(stream, &segment, &decoded, Timestamp::MAX, |_| true), verdict != Verdict::Unexpired);
    (has_other_class || is_deleted).then_some(Candidate { summary, is_deleted })
}

/// Compares each of the unverified `segments` of `robot` with the expiry set and with the robot's replicas. It fails if a
/// segment needs the replicas and no majority answers.
pub async fn find_salvaged_copies(
    node: &Node,
    robot: RobotId,
    segments: Vec<Bytes>,
) -> Result<Vec<CopyStatus>, String> {
    let (state, mut statuses) = (node.control.get_state(), vec![CopyStatus::New; segments.len()]);
    let Some((shard, robot)) = state.get_robot_shard(robot).zip(state.robots.get(robot).cloned()) else {
        return Ok(statuses);
    };
    let expiry_set = state.expiry_set.clone();
    let inspect = move || segments.iter().map(|bytes| create_candidate(&robot, &expiry_set, bytes)).collect();
    let request = FindSavedSegments(node.platform.run_blocking(WorkClass::Repair, inspect).await);
    if request.0.iter().all(Option::is_none) {
        return Ok(statuses);
    }
    let replies = call_replicas(node, &[shard], &request, CALL_TIMEOUT).await?;
    for (index, candidate) in
        request.0.iter().enumerate().filter_map(|(index, candidate)| Some((index, candidate.as_ref()?)))
    {
        let list_replicas = |is_counted: fn(&CopyStatus) -> bool| {
            replies.iter().filter(move |(_, reply)| reply.get(index).is_some_and(is_counted)).map(|(node, _)| *node)
        };
        if state.nodes.is_write_quorum(list_replicas(|status| *status == CopyStatus::Saved)) {
            statuses[index] = CopyStatus::Saved;
        } else if candidate.is_deleted {
            statuses[index] = CopyStatus::Deleted;
        } else if list_replicas(|status| *status != CopyStatus::Unknown).count() <= shard.replicas.len() / 2 {
            statuses[index] = CopyStatus::Unknown;
        }
    }
    Ok(statuses)
}
