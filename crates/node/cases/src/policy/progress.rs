//! Converts a position in the event stream into the times behind which retention stays.

use std::collections::BTreeSet;

use cbb_control_state::{ControlState, TriggerProgress};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, ShardId};

/// For this long after a node has gone down, another node can still be logging the records that the first node had
/// saved.
const TAKEOVER_NS: i64 = 30 * NANOSECONDS_PER_SECOND;

/// One batch of a trigger.
pub struct ReadOutcome {
    /// The cursor after the batch.
    pub cursor: String,
    /// The confirmed time before the read, unless the log can be far behind it.
    pub read_at: Option<i64>,
    /// The shards that the cursor has not read up to the head of the log.
    pub unread_shards: BTreeSet<ShardId>,
    /// The number of new matches.
    pub match_count: u64,
    /// The messages of the batch's gaps.
    pub gaps: Vec<String>,
}

/// Returns `progress` after `outcome`, with the same revision.
pub fn advance_progress(state: &ControlState, progress: &TriggerProgress, outcome: ReadOutcome) -> TriggerProgress {
    let ReadOutcome { cursor, read_at, mut unread_shards, match_count, mut gaps } = outcome;
    let read_until = read_at.map_or(progress.read_until, |time| time.max(progress.read_until));
    let has_just_failed = |id: &NodeId| {
        state.nodes.get(*id).and_then(|node| node.down_since).is_some_and(|time| time > read_until - TAKEOVER_NS)
    };
    unread_shards
        .extend(state.shards.iter().filter(|shard| shard.replicas.iter().any(has_just_failed)).map(|shard| shard.id));
    let get_read_time = |shard| progress.delayed_shards.get(&shard).copied().unwrap_or(progress.read_until);
    let mut delayed_shards = progress.delayed_shards.clone();
    if read_at.is_some() {
        delayed_shards = unread_shards.into_iter().map(|shard| (shard, get_read_time(shard))).collect();
    }
    TriggerProgress {
        revision: progress.revision,
        cursor,
        read_until,
        delayed_shards,
        match_count: progress.match_count + match_count,
        gap_count: progress.gap_count + gaps.len() as u64,
        last_gap: gaps.pop().or_else(|| progress.last_gap.clone()),
    }
}
