//! The event stream: every saved event that matches a filter, at least once, in the order of saving.
//!
//! The transparency log lists each shard's saved ranges, late backlog and salvage included. So a position in
//! that log (`cursor`) is a reader's whole state, and any node continues from it.
//!
//! [`ScopedEngine::read_stream`] is the whole interface. For each shard, `shard_reader` lists the leaves after the
//! cursor, `leaf_scan` finds their matches on one replica, and `delivery` evaluates those as a query does.

mod batch_budget;
mod cursor;
mod delivery;
mod leaf_scan;
mod reported_losses;
mod schema_waits;
mod selection;
mod shard_reader;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::stream::{GapReason, StreamGap};
use cbb_api::window::format_time;
use cbb_control_state::ControlState;
use cbb_evidence::Interval;
use cbb_format::{Hash, NANOSECONDS_PER_SECOND, Pose, ShardId};
use cbb_transparency::{LogError, Transparency};
use futures::{Stream, StreamExt};

use self::batch_budget::BatchBudget;
use self::cursor::MAX_PENDING_LEAVES;
use self::reported_losses::list_reported_losses;
use self::selection::StreamSelection;
use self::shard_reader::{ShardOutput, ShardReader};
use crate::engine::MAX_OPEN_STREAMS;
use crate::evaluation::session::QuerySession;
use crate::response::body::{BodyLease, start_body};
use crate::{Body, QueryError, ScopedEngine};

pub use cursor::StreamCursor;
pub(crate) use leaf_scan::ScanLeaves;
pub use selection::StreamFilter;

/// Further shards take their turn in the next batch.
const MAX_SHARDS_PER_BATCH: usize = 128;
const MAX_CONCURRENT_SHARDS: usize = 32;
/// A range is logged at most this long before its receipt, by the bounds of two nodes' clocks.
const CLOCK_MARGIN_NS: i64 = 5 * NANOSECONDS_PER_SECOND;
/// The log has an event at most this long after its receipt, unless the log has stalled.
const LOG_DELAY_NS: i64 = 60 * NANOSECONDS_PER_SECOND;

/// A saved event that matches the filter.
#[derive(Clone, Debug)]
pub struct StreamEvent {
    /// The site at which the robot was at the event's time.
    pub site: String,
    pub robot: String,
    pub sequence: u64,
    pub hash: Hash,
    pub event_type: String,
    pub zone: Option<String>,
    pub pose: Option<Pose>,
    /// The bounds of the true time, by the anchors that are saved so far.
    pub interval: Interval,
    /// The bounds of the time of the entry, which follows a late event.
    pub entry_interval: Interval,
    /// The robot's clock at the entry.
    pub wall_time: i64,
    /// One line with the fields of a query's event, and `site`. It counts against the memory of queries.
    pub json: Bytes,
    hlc: u64,
}

/// The result of one read.
#[derive(Debug)]
pub struct StreamBatch {
    pub events: Vec<StreamEvent>,
    /// What the stream cannot deliver.
    pub gaps: Vec<StreamGap>,
    /// Follows `events` and `gaps`.
    pub cursor: StreamCursor,
    /// Whether the next read has work without a new entry in the log.
    pub has_more: bool,
    /// How many shards or ranges wait for replicas or a schema. The cursor keeps them, and later reads repeat them.
    pub delayed_count: usize,
}

/// Counts one open stream against this node's limit.
pub struct StreamSlot(BodyLease);

impl StreamSlot {
    /// Returns a body with the contents of `source`. A task polls `source`, so a reader that stalls suspends no batch.
    pub fn into_body(self, source: impl Stream<Item = Bytes> + Send + 'static) -> Body {
        start_body(source.map(Ok), self.0)
    }
}

impl StreamCursor {
    /// Returns the shards of which the log has entries that the cursor has neither passed nor reported as a gap.
    pub fn list_unread_shards(&self) -> BTreeSet<ShardId> {
        let pending_shards = self.pending.iter().filter(|leaf| !leaf.is_reported).map(|leaf| leaf.shard);
        self.shards.iter().map(|(shard, _)| *shard).chain(pending_shards).collect()
    }
}

impl From<LogError> for QueryError {
    fn from(error: LogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl ScopedEngine {
    /// Returns the slot of one open stream.
    pub fn acquire_stream_slot(&self) -> Result<StreamSlot, QueryError> {
        let slot = self.0.stream_slots.try_acquire(self.2).ok_or_else(|| {
            QueryError::Overloaded(format!(
                "this node has reached its limit of {MAX_OPEN_STREAMS} open streams, and this user an equal share; retry"
            ))
        })?;
        Ok(StreamSlot(BodyLease { _slot: slot.into(), memory_shortage: self.0.memory_shortage.subscribe() }))
    }

    /// Returns the cursor before the events that are received from `from_ns` on, or else from now on.
    pub async fn create_stream_cursor(
        &self,
        log: &Transparency,
        from_ns: Option<i64>,
    ) -> Result<StreamCursor, QueryError> {
        let session = self.start_stream_session().await?;
        let state = session.state.clone();
        let Some(from_ns) = from_ns else {
            // What a shard without a quorum has received so far is saved only later.
            let start_ns = log.get_time();
            let min_receipt_ns = if session.confirm_quorums().await { start_ns } else { 0 };
            return Ok(StreamCursor::new(&state, state.transparency.frontier.get_size(), min_receipt_ns));
        };
        let index = log.find_index_before(&state, from_ns.saturating_sub(CLOCK_MARGIN_NS)).await?;
        // The first batch reports each rollback, restore and loss since `from_ns`.
        Ok(StreamCursor { gap_count: 0, finding_count: 0, ..StreamCursor::new(&state, index, from_ns) })
    }

    /// Fails if `filter` names a site or a robot that the caller cannot read, or no read can continue from `cursor`.
    pub async fn check_stream(
        &self,
        log: &Transparency,
        filter: &StreamFilter,
        cursor: &StreamCursor,
    ) -> Result<(), QueryError> {
        let session = self.start_stream_session().await?;
        cursor.check_fleet(&session.state)?;
        account_for_lost_history(log, &session.state, &mut cursor.clone()).await?;
        filter.check_names(&session)
    }

    /// Returns the next events after `cursor` that match `filter`. An error leaves `cursor` valid.
    pub async fn read_stream(
        &self,
        log: &Transparency,
        filter: &StreamFilter,
        cursor: &StreamCursor,
    ) -> Result<StreamBatch, QueryError> {
        let session = self.start_stream_session().await?;
        if let Err(cause) = cbb_spill::check_space() {
            self.0.memory_shortage.send_replace(());
            return Err(QueryError::Overloaded(format!("{cause}; retry")));
        }
        let (state, mut cursor) = (&*session.state, cursor.clone());
        cursor.check_fleet(state)?;
        let selection = StreamSelection::new(&session, filter);
        let mut gaps = list_reported_losses(state, &selection, &cursor);
        gaps.extend(account_for_lost_history(log, state, &mut cursor).await?);

        let mut delayed_shards = selection.list_shards(state);
        cursor.advance_to_head(state, &delayed_shards);
        // A shard that is cut off can save events, and adds none of them to the log.
        delayed_shards.retain(|shard| session.lacks_quorum(*shard));
        let (due_leaves, due_waits) = cursor.take_due_leaves(session.get_time());
        let shards = Vec::from_iter(cursor.shards.drain(..cursor.shards.len().min(MAX_SHARDS_PER_BATCH)));
        let (mut events, mut has_more) = (Vec::new(), !cursor.shards.is_empty());
        let reader = ShardReader {
            session: &session,
            log,
            selection: &selection.into(),
            min_receipt_ns: cursor.min_receipt_ns,
            budget: BatchBudget::new(shards.len()),
            load_pool: &self.0.stream_load_pool,
            free_pending_count: AtomicUsize::new(MAX_PENDING_LEAVES - cursor.pending.len() - due_leaves.len()),
        };
        // With a budget of their own, retries advance beside shards that exhaust every batch.
        let budget = BatchBudget::new(due_leaves.len() + due_waits.len());
        let retry_reader = ShardReader { budget, free_pending_count: AtomicUsize::new(0), ..reader };
        let read_shard = |(index, (shard, position))| reader.read_shard(shard, position, index == 0);
        let reads = Vec::from_iter(shards.into_iter().enumerate().map(read_shard));
        let retries = Vec::from_iter(due_leaves.into_iter().map(|leaf| retry_reader.retry_leaf(leaf)));
        let waits = Vec::from_iter(due_waits.into_iter().map(|wait| retry_reader.retry_schema_wait(wait)));
        let (wait_outputs, retry_outputs, mut outputs): (Vec<ShardOutput>, Vec<ShardOutput>, Vec<ShardOutput>) = futures::join!(
            futures::stream::iter(waits).buffered(MAX_CONCURRENT_SHARDS).collect(),
            futures::stream::iter(retries).buffered(MAX_CONCURRENT_SHARDS).collect(),
            futures::stream::iter(reads).buffered(MAX_CONCURRENT_SHARDS).collect()
        );
        outputs.sort_by_key(|output| !output.is_postponed);
        for output in wait_outputs.into_iter().chain(retry_outputs).chain(outputs) {
            has_more |= output.has_more || (output.remainder.is_some() && !output.is_delayed);
            if output.has_more {
                cursor.retry_time_ns = 0;
            }
            delayed_shards.extend(output.remainder.filter(|_| output.is_delayed).map(|(shard, _)| shard));
            gaps.extend(
                cursor.add_schema_waits(output.schema_waits).iter().filter_map(|wait| wait.describe_gap(state)),
            );
            events.extend(output.events);
            gaps.extend(output.gaps);
            cursor.shards.extend(output.remainder);
            cursor.pending.extend(output.pending);
        }
        let pending_count = cursor.pending.iter().filter(|leaf| !leaf.is_reported).count();
        let delayed_count = delayed_shards.len() + pending_count + cursor.schema_waits.len();
        events.sort_by_key(|event| event.hlc);
        Ok(StreamBatch { events, gaps, cursor, has_more, delayed_count })
    }

    /// Returns when the log has an entry after `cursor`, or after `timeout`.
    pub async fn wait_for_stream(&self, cursor: &StreamCursor, timeout: Duration) {
        let mut states = self.0.cluster.control.subscribe();
        let growth = states.wait_for(|state| state.transparency.frontier.get_size() != cursor.next_index);
        let _ = tokio::time::timeout(timeout, growth).await;
    }

    /// Returns a session on the latest committed state. An older state could pass for a rollback, and
    /// would leave a reader of a node that is cut off without events.
    async fn start_stream_session(&self) -> Result<QuerySession, QueryError> {
        // The log also grows while a gap is open, during which no state counts as confirmed for a query.
        if !self.0.cluster.confirm_version().await {
            return Err(QueryError::Unavailable("no leader confirms this node's transparency log".into()));
        }
        // The check of the era commits the expiries of a lost history.
        self.0.cluster.control.confirm_lineage().await;
        let session = self.create_session(true, true);
        match session.state.transparency.is_suspended() {
            true => Err(QueryError::Unavailable("the transparency log has not resumed since the restore".into())),
            false => Ok(session),
        }
    }
}

/// Returns the gap if the cluster was rolled back or restored since `cursor`. If the log's indexes have then been
/// used again, moves `cursor` back to the entries that both histories have.
async fn account_for_lost_history(
    log: &Transparency,
    state: &ControlState,
    cursor: &mut StreamCursor,
) -> Result<Option<StreamGap>, QueryError> {
    let mut losses = state.list_overlapping_gaps(cursor.min_receipt_ns, i64::MAX);
    losses.retain(|loss| loss.id > cursor.gap_count);
    let mut periods = Vec::from_iter(losses.iter().map(|loss| (loss.from, loss.to)));
    if !cursor.is_in_history(state) {
        // The other history's rounds are all later than the cursor.
        cursor.rewind_to(log.find_index_before(state, cursor.head.time).await?);
        periods.push((cursor.head.time.saturating_sub(LOG_DELAY_NS), None));
        let restoration = state.restorations.last().filter(|_| !cursor.has_origin_of(state));
        periods.extend(restoration.map(|restoration| (restoration.backup_time, None)));
    }
    let Some(from_ns) = periods.iter().map(|(from, _)| *from).min() else { return Ok(None) };
    let to_ns = periods.iter().map(|(_, to)| to.unwrap_or_else(|| log.get_time())).max();
    let (from, to) = (format_time(from_ns.max(cursor.min_receipt_ns)), to_ns.map(format_time));
    let message = format!(
        "the cluster was restored or rolled back, so events that were saved from {from} to {} can be lost",
        to.as_deref().unwrap_or_default()
    );
    Ok(Some(StreamGap { from: Some(from), to, ..StreamGap::new(GapReason::Restored, message) }))
}
