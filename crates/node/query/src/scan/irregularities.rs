//! A replica's side of a scan's coverage: the times at which its index does not show an unbroken run.
//!
//! It gives no verdict. The coordinator runs the query's evaluation at these times.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{ClockPolicy, Interval, Window, has_watermark_promise};
use cbb_format::{RobotId, SequenceRange, StreamKey, Summary, SummaryFlags};
use cbb_storage::{BlockSummary, SearchInterrupt, StreamIndex, StreamStatus};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ranges::{MAX_CONCURRENT_STREAMS, ScannedRobot};
use crate::lookup::window_search::{estimate_block_times, find_proven_range, list_summaries, locate_window};
use crate::matching::filter::EventFilter;
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_request::QuorumRead;

/// After this long a replica replies with what it has found and where to continue.
const MAX_SEARCH_DURATION: Duration = Duration::from_secs(2);
/// A replica replies once it has this many times of a stream, since one missing span names the robot.
const MAX_TIMES_PER_REPLY: usize = 16;

/// Asks for the [`Irregularities`] of each stream of some robots.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindIrregularities {
    pub(super) window: Window,
    pub(super) clock_error_bound_ns: i64,
    /// The events whose payloads are needed, if any are.
    pub(super) payload_filter: Option<Arc<EventFilter>>,
    pub(super) robots: Vec<ScannedRobot>,
    /// What earlier requests left of each stream. A stream that is not listed is examined in full.
    pub(super) remainders: BTreeMap<StreamKey, Option<SequenceRange>>,
}

/// Where entries of one stream may be missing, in or near the window.
#[derive(Serialize, Deserialize)]
pub(crate) struct Irregularities {
    pub(crate) stream: StreamKey,
    /// `None` if the replica cannot read its index.
    pub(crate) times: Option<Vec<Interval>>,
    /// The sequences that a further request must examine.
    pub(crate) remainder: Option<SequenceRange>,
}

impl QuorumRead for FindIrregularities {
    const METHOD: &'static str = "query.find_irregularities";
    type Reply = Vec<Irregularities>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|robot| robot.id).collect()
    }
}

impl Service {
    pub(crate) async fn find_irregularities(&self, request: FindIrregularities) -> Vec<Irregularities> {
        let (request, deadline, mut searches) = (&request, Instant::now() + MAX_SEARCH_DURATION, Vec::new());
        for robot in &request.robots {
            searches.extend(robot.list_streams(&self.store).into_iter().map(|status| async move {
                let unreadable = Irregularities { stream: status.key, times: None, remainder: None };
                self.examine_stream(request, robot, status, deadline).await.unwrap_or(unreadable)
            }));
        }
        futures::stream::iter(searches).buffered(MAX_CONCURRENT_STREAMS).collect().await
    }

    async fn examine_stream(
        &self,
        request: &FindIrregularities,
        robot: &ScannedRobot,
        status: StreamStatus,
        deadline: Instant,
    ) -> Result<Irregularities, ServiceError> {
        let (stream, window, mut times) = (status.key, request.window, Vec::new());
        let policy = ClockPolicy::new(request.clock_error_bound_ns, robot.enrolled_at);
        let mut remainder = match request.remainders.get(&stream) {
            Some(&remainder) => remainder,
            None => {
                let proven_range = find_proven_range(&self.store, &status, window).await?;
                if let Some(range) = proven_range
                    && robot.revocations.may_have_defect(&self.store, &stream, range).await?
                {
                    times.push(Interval::UNBOUNDED);
                }
                let list = move |index: &StreamIndex<'_>| list_breaks(index, &status, window, &policy);
                times.extend(self.store.search_stream(&stream, list).await?);
                proven_range
            }
        };
        while let Some(sequences) = remainder.filter(|_| times.len() < MAX_TIMES_PER_REPLY && Instant::now() < deadline)
        {
            let filter = request.payload_filter.clone();
            let find =
                move |index: &StreamIndex<'_>| examine_next_block(index, sequences, filter.as_deref(), window, &policy);
            let time;
            (time, remainder) = self.store.search_stream(&stream, find).await?;
            times.extend(time);
        }
        Ok(Irregularities { stream, times: Some(times), remainder })
    }
}

fn find_block(index: &StreamIndex<'_>, sequence: u64) -> Result<Option<BlockSummary>, SearchInterrupt> {
    index.find_first_block(SequenceRange::new(sequence, sequence), |_| true)
}

/// Returns the times before, between and after the stream's linked ranges that overlap `window`.
fn list_breaks(
    index: &StreamIndex<'_>,
    status: &StreamStatus,
    window: Window,
    policy: &ClockPolicy,
) -> Result<Vec<Interval>, SearchInterrupt> {
    let estimate_times = |sequence| match find_block(index, sequence)? {
        Some(block) => estimate_block_times(index, &block, policy),
        None => Ok([Interval::UNBOUNDED; 2]),
    };
    let (mut breaks, mut earliest) = (Vec::new(), i64::MIN);
    for SequenceRange { first, last } in status.ranges.iter().map(|range| range.sequences) {
        if first > 0 {
            breaks.push(Interval::new(earliest, estimate_times(first)?[0].latest));
        }
        earliest = estimate_times(last)?[1].earliest;
    }
    breaks.push(Interval::new(earliest, i64::MAX));
    breaks.retain(|interval| !interval.is_empty() && interval.overlaps(window));
    // A fork before the window, or a loss that is declared after the window, can affect the window up to its end.
    // So can a delayed event that follows the last entry.
    if status.is_forked
        || earliest <= window.add_max_delay().to
        || status.ranges.len() > 1
        || index.find_last_block(SequenceRange::ALL, cbb_format::loss::is_declared)?.is_some()
        || awaits_watermark(index, window, policy)?
    {
        breaks.push(Interval::new(window.to, window.to));
    }
    Ok(breaks)
}

/// Returns whether the stream has promised watermarks, and the index does not show one that settles `window`.
fn awaits_watermark(index: &StreamIndex<'_>, window: Window, policy: &ClockPolicy) -> Result<bool, SearchInterrupt> {
    if index.find_last_block(SequenceRange::ALL, has_watermark_promise)?.is_none() {
        return Ok(false);
    }
    let end = Window { from: window.to, ..window };
    let (blocks, narrowed) = locate_window(index, end, policy)?;
    Ok(!index.find_closing(&list_summaries(&blocks), &narrowed, end, policy, false)?.is_settled)
}

/// Finds the first block of `sequences` with a restart, an overflow or an expiry that can hide a match.
/// Returns its time unless it has only a clean restart, and the sequences after it.
fn examine_next_block(
    index: &StreamIndex<'_>,
    sequences: SequenceRange,
    payload_filter: Option<&EventFilter>,
    window: Window,
    policy: &ClockPolicy,
) -> Result<(Option<Interval>, Option<SequenceRange>), SearchInterrupt> {
    let has_loss = |summary: &Summary| {
        let has_flag = |flag| summary.flags.intersects(flag);
        has_flag(SummaryFlags::OVERFLOW)
            || (has_flag(SummaryFlags::EXPIRED) && summary.received_at >= window.from)
            || (has_flag(SummaryFlags::REDACTED)
                && payload_filter.is_some_and(|filter| filter.can_match_block(summary)))
    };
    let has_restart =
        |summary: &Summary| summary.flags.intersects(SummaryFlags::BOOT) || summary.first.boot != summary.last.boot;
    let Some(block) = index.find_first_block(sequences, |summary| has_loss(summary) || has_restart(summary))? else {
        return Ok((None, None));
    };
    let rest = SequenceRange::new(block.range.sequences.last + 1, u64::MAX).intersect(&sequences);
    if !has_loss(&block) && has_only_clean_restart(index, &block)? {
        return Ok((None, rest));
    }
    let [first_time, last_time] = estimate_block_times(index, &block, policy)?;
    Ok((Some(Interval::new(first_time.earliest, last_time.latest)), rest))
}

/// Returns whether the summaries show that `block` starts exactly one boot, directly after a shutdown.
fn has_only_clean_restart(index: &StreamIndex<'_>, block: &Summary) -> Result<bool, SearchInterrupt> {
    let SequenceRange { first, last } = block.range.sequences;
    let previous = first.checked_sub(1).map(|sequence| find_block(index, sequence)).transpose()?.flatten();
    let ended_boot = previous.as_ref().map_or(block.first.boot, |previous| previous.last.boot);
    let has_shutdown = |summary: &Summary| summary.flags.intersects(SummaryFlags::SHUTDOWN);
    if ended_boot.checked_add(1) != Some(block.last.boot) {
        Ok(false)
    } else if block.first.boot == ended_boot {
        // The shutdown is not that of the new boot if that boot continues.
        Ok(has_shutdown(block) && find_block(index, last + 1)?.is_some_and(|next| next.first.boot == block.last.boot))
    } else {
        Ok(previous.is_some_and(|previous| previous.first.boot == ended_boot && has_shutdown(&previous)))
    }
}
