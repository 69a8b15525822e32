//! A replica's side of a search: skips blocks by their summaries, and decodes the rest.

use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{ClockPolicy, Interval, Window, estimate_summary_times, to_signed_time};
use cbb_format::{
    DecodedSegment, Entry, RobotId, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey, Summary, SummaryFlags,
};
use cbb_platform::WorkClass;
use cbb_storage::StreamStatus;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::filter::EventFilter;
use crate::messages::QuorumRead;
use crate::revocation::Revocations;
use crate::service::{Service, ServiceError};
use crate::window_search::find_proven_range;

/// After this long a replica replies with what it has found and where to continue.
pub(crate) const SCAN_DURATION: Duration = Duration::from_secs(2);
pub(crate) const MAX_CONCURRENT_STREAMS: usize = 12;

/// An entry that matches, with an estimate of its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Match {
    pub(crate) time: i64,
    pub(crate) stream: StreamKey,
    pub(crate) sequence: u64,
    /// Whether the stream's sequences are out of the order of time.
    pub(crate) is_forked: bool,
}

/// The first or last matches in time, as many as a search returns.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BestMatches {
    pub(crate) matches: Vec<Match>,
    pub(crate) limit: usize,
    pub(crate) is_newest_first: bool,
}

impl BestMatches {
    pub(crate) fn add(&mut self, matches: impl IntoIterator<Item = Match>) {
        self.matches.extend(matches);
        // Two replicas can estimate slightly different times for one entry.
        self.matches.sort_unstable_by_key(|found| (found.stream, found.sequence, found.time));
        self.matches.dedup_by_key(|found| (found.stream, found.sequence));
        // Each block has its own error, which must not put an entry before its predecessor.
        let is_same_chain =
            |left: &Match, right: &Match| left.stream == right.stream && !left.is_forked && !right.is_forked;
        for chain in self.matches.chunk_by_mut(is_same_chain) {
            for index in 1..chain.len() {
                match self.is_newest_first {
                    false => chain[index].time = chain[index].time.max(chain[index - 1].time),
                    true => {
                        let index = chain.len() - index;
                        chain[index - 1].time = chain[index - 1].time.min(chain[index].time);
                    }
                }
            }
        }
        self.matches.sort_unstable();
        if self.is_newest_first {
            self.matches.reverse();
        }
        self.matches.truncate(self.limit);
    }

    /// Returns the part of `window` in which a match can still be among the best.
    fn narrow(&self, window: Window) -> Window {
        match self.matches.last().filter(|_| self.matches.len() == self.limit) {
            Some(last) if self.is_newest_first => Window { from: window.from.max(last.time.min(window.to)), ..window },
            Some(last) => Window { to: window.to.min(last.time.max(window.from)), ..window },
            None => window,
        }
    }
}

/// One robot of a [`Scan`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScannedRobot {
    pub(crate) robot: RobotId,
    pub(crate) enrolled_at: i64,
    pub(crate) revocations: Revocations,
    /// What earlier scans left of each stream. A stream that is not listed is scanned in full.
    pub(crate) remainders: Vec<(StreamKey, Option<SequenceRange>)>,
}

/// Asks for the best matches among some robots.
#[derive(Serialize, Deserialize)]
pub(crate) struct Scan {
    pub(crate) window: Window,
    pub(crate) clock_error_bound_ns: i64,
    pub(crate) filter: EventFilter,
    /// The best matches so far, which a new one must improve on. With a limit of 0, nothing is scanned.
    pub(crate) best: BestMatches,
    pub(crate) robots: Vec<ScannedRobot>,
}

/// The progress in one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamScan {
    pub(crate) stream: StreamKey,
    /// The entries that the replica holds between the window's proven bounds.
    pub(crate) held: SequenceSet,
    pub(crate) remainder: Option<SequenceRange>,
    /// Whether no entry between the window's proven bounds is missing.
    pub(crate) is_unbroken: bool,
    /// Whether an entry is certainly after the window, and none before it arrived after its key's revocation.
    pub(crate) is_sealed_past: bool,
    /// Whether retention has removed something that the search would have read.
    pub(crate) has_expiry: bool,
    /// Whether the robot has declared dropped events near the window.
    pub(crate) has_overflow: bool,
    pub(crate) is_forked: bool,
}

/// What the scan of one stream looks for.
#[derive(Clone)]
pub(crate) struct StreamFilter {
    pub(crate) stream: StreamKey,
    pub(crate) is_forked: bool,
    pub(crate) filter: Arc<EventFilter>,
    pub(crate) window: Window,
    pub(crate) policy: ClockPolicy,
}

/// The records of one block whose summaries allow a match.
pub(crate) struct Candidates {
    filter: StreamFilter,
    records: Vec<StoredRecord>,
    block: Summary,
    /// The bounds of the block's first and last entry.
    times: [Interval; 2],
}

impl QuorumRead for Scan {
    const METHOD: &'static str = "query.scan";
    type Reply = (Vec<Match>, Vec<StreamScan>);

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|robot| robot.robot).collect()
    }
}

/// What the scans of all streams of one request share.
struct ScanContext {
    window: Window,
    clock_error_bound_ns: i64,
    filter: Arc<EventFilter>,
    best: Mutex<BestMatches>,
    deadline: Instant,
}

impl Service {
    pub(crate) async fn scan(&self, request: Scan) -> Result<(Vec<Match>, Vec<StreamScan>), ServiceError> {
        let Scan { window, clock_error_bound_ns, filter, best, robots } = request;
        let context = ScanContext {
            window,
            clock_error_bound_ns,
            filter: Arc::new(filter),
            best: Mutex::new(best),
            deadline: Instant::now() + SCAN_DURATION,
        };
        let mut scans = Vec::new();
        for robot in &robots {
            let streams = self.store.list_streams(robot.robot).into_iter();
            scans.extend(streams.map(|status| self.scan_stream(&context, robot, status)));
        }
        let streams = futures::stream::iter(scans).buffered(MAX_CONCURRENT_STREAMS).try_collect().await?;
        Ok((context.best.into_inner().matches, streams))
    }

    async fn scan_stream(
        &self,
        context: &ScanContext,
        robot: &ScannedRobot,
        status: StreamStatus,
    ) -> Result<StreamScan, ServiceError> {
        let (stream, policy) = (status.key, ClockPolicy::new(context.clock_error_bound_ns, robot.enrolled_at));
        let proven_range = find_proven_range(&self.store, &status, context.window).await?;
        let earlier_remainder = robot.remainders.iter().find(|(key, _)| *key == stream);
        let mut remainder = earlier_remainder.map_or(proven_range, |(_, remainder)| *remainder);
        let (filter, window) = (context.filter.clone(), context.window);
        let stream_filter =
            StreamFilter { stream, is_forked: status.is_forked, filter: filter.clone(), window, policy };
        let needs_matches = context.best.lock().limit > 0;
        while let Some(sequences) = remainder.filter(|_| needs_matches && Instant::now() < context.deadline) {
            remainder = self.scan_next_block(context, &stream_filter, sequences).await?;
        }
        let head = status.ranges.iter().map(|range| range.sequences.last).max().unwrap_or(0);
        let is_held = |needed: SequenceRange| {
            let ends = [needed.first.saturating_sub(1), needed.last.min(head)];
            status.ranges.iter().any(|range| ends.iter().all(|end| range.sequences.contains(*end)))
        };
        let hides_match = move |summary: &Summary| {
            (summary.flags.intersects(SummaryFlags::EXPIRED) && summary.received_at >= window.from)
                || (summary.flags.intersects(SummaryFlags::REDACTED)
                    && filter.needs_payload()
                    && filter.can_match_block(summary))
        };
        let (mut has_expiry, mut has_overflow) = (false, false);
        if let Some(range) = proven_range {
            has_expiry = self.store.find_first_block(&stream, range, hides_match).await?.is_some();
            let is_overflow = |summary: &Summary| summary.flags.intersects(SummaryFlags::OVERFLOW);
            has_overflow = self.store.find_first_block(&stream, range, is_overflow).await?.is_some();
        }
        let mut is_sealed_past = proven_range.is_some_and(|range| range.last <= head);
        if !is_sealed_past
            && let Some(block) = self.store.find_last_block(&stream, SequenceRange::ALL, |_| true).await?
        {
            is_sealed_past = self.estimate_block_times(&stream, &block, &policy).await?[1].is_after(context.window);
        }
        if is_sealed_past && let Some(range) = proven_range {
            is_sealed_past = !robot.revocations.has_defect(&self.store, &stream, range).await?;
        }
        Ok(StreamScan {
            // A robot that sends expired entries again has a second branch, and no fork.
            is_forked: status.is_forked && self.store.find_fork(&stream).await?.is_some(),
            has_expiry,
            has_overflow,
            stream,
            held: status.ranges.iter().filter_map(|range| range.sequences.intersect(&proven_range?)).collect(),
            remainder,
            is_unbroken: proven_range.is_none_or(is_held),
            is_sealed_past,
        })
    }

    /// Scans the next block of `sequences` that can match, and returns what is left after it.
    async fn scan_next_block(
        &self,
        context: &ScanContext,
        filter: &StreamFilter,
        sequences: SequenceRange,
    ) -> Result<Option<SequenceRange>, ServiceError> {
        let (narrowed, is_newest_first) = {
            let best = context.best.lock();
            (best.narrow(filter.window), best.is_newest_first)
        };
        let (candidates, rest) = self.read_next_block(filter, sequences, narrowed, is_newest_first).await?;
        if let Some(candidates) = candidates {
            let (stream, window, is_forked) = (filter.stream, filter.window, filter.is_forked);
            let find = move || {
                let mut matches = Vec::new();
                candidates.visit_matches(|entry, interval| {
                    matches.push(Match {
                        time: find_midpoint(interval, window),
                        stream,
                        sequence: entry.header.sequence,
                        is_forked,
                    });
                })?;
                Ok::<_, ServiceError>(matches)
            };
            let matches = self.platform.run_blocking(WorkClass::Query, find).await?;
            if !matches.is_empty() {
                context.best.lock().add(matches);
            }
        }
        Ok(rest)
    }

    /// Finds the next block of `sequences` that can match. Returns its records if it can overlap
    /// `window`, and what is left after it.
    pub(crate) async fn read_next_block(
        &self,
        filter: &StreamFilter,
        sequences: SequenceRange,
        window: Window,
        is_newest_first: bool,
    ) -> Result<(Option<Candidates>, Option<SequenceRange>), ServiceError> {
        tokio::task::consume_budget().await;
        let (stream, conditions) = (&filter.stream, filter.filter.clone());
        let can_match =
            move |summary: &Summary| summary.received_at >= window.from && conditions.can_match_block(summary);
        let block = if is_newest_first {
            self.store.find_last_block(stream, sequences, can_match).await?
        } else {
            self.store.find_first_block(stream, sequences, can_match).await?
        };
        let Some(block) = block else {
            return Ok((None, None));
        };
        let SequenceRange { first, last } = block.range.sequences;
        let times @ [first_time, last_time] = self.estimate_block_times(stream, &block, &filter.policy).await?;
        let is_past_window = if is_newest_first { last_time.is_before(window) } else { first_time.is_after(window) };
        // The sequences of a forked stream are not in order of time, and a read returns every branch.
        if is_past_window && !filter.is_forked {
            return Ok((None, None));
        }
        let mut candidates = None;
        if Interval::new(first_time.earliest, last_time.latest).overlaps(window) || filter.is_forked {
            let mut records = self.store.read_records(stream, block.range.sequences, usize::MAX).await?.records;
            records.retain(|record| !record.is_tombstone() && filter.filter.can_match_block(record.get_summary()));
            candidates = Some(Candidates { filter: filter.clone(), records, block, times });
        }
        let rest = if is_newest_first {
            first.checked_sub(1).map(|end| SequenceRange::new(0, end))
        } else {
            Some(SequenceRange::new(last + 1, u64::MAX))
        };
        Ok((candidates, rest.and_then(|rest| rest.intersect(&sequences))))
    }

    /// Returns the bounds of the first and the last entry of `block`, from the anchors around it.
    async fn estimate_block_times(
        &self,
        stream: &StreamKey,
        block: &Summary,
        policy: &ClockPolicy,
    ) -> Result<[Interval; 2], ServiceError> {
        let SequenceRange { first, last } = block.range.sequences;
        let (mut before, mut after) = (None, None);
        if block.anchors.is_empty() || block.first.boot != block.last.boot {
            before = self.store.find_last_anchor_block(stream, SequenceRange::new(0, first)).await?;
            before.take_if(|before| before.range.sequences.last >= first);
            after =
                self.store.find_first_anchor_block(stream, SequenceRange::new(last + 1, u64::MAX), i64::MIN).await?;
            after.take_if(|after| after.range.sequences.first <= last);
        }
        let times = estimate_summary_times(before.iter().chain([block]).chain(&after), policy);
        Ok(times[usize::from(before.is_some())])
    }
}

/// Returns the middle of the part of `interval` that is in `window`.
pub(crate) fn find_midpoint(interval: Interval, window: Window) -> i64 {
    interval.earliest.max(window.from).midpoint(interval.latest.min(window.to))
}

impl Candidates {
    /// Calls `visit` with each match and its bounds, record by record. It decompresses payloads
    /// only for a condition on them.
    pub(crate) fn visit_matches(self, mut visit: impl FnMut(&Entry<'_>, Interval)) -> Result<(), ServiceError> {
        let (StreamFilter { filter, window, .. }, mut decoded) = (&self.filter, DecodedSegment::default());
        for record in &self.records {
            let segment = Segment::parse(record.segment.clone())?;
            if filter.needs_payload() {
                decoded.decode_unverified(&segment)?
            } else {
                decoded.decode_headers(&segment)?
            }
            for entry in decoded.iter_entries() {
                let header = &entry.header;
                if !filter.matches_header(entry.event_type, entry.zone, header.pose, header.flags.urgent) {
                    continue;
                }
                let interval = self.estimate_time(record.get_summary(), header.boot, header.monotonic_time);
                if interval.overlaps(*window) && filter.matches_payload(entry.payload.get_bytes().unwrap_or_default()) {
                    visit(&entry, interval);
                }
            }
        }
        Ok(())
    }

    fn estimate_time(&self, record: &Summary, boot: u32, monotonic_time: u64) -> Interval {
        let (block, last_time, span) = match record.time_estimate.filter(|_| self.filter.is_forked) {
            Some(estimate) => (record, estimate.into(), Interval::new(i64::MIN, record.received_at)),
            None => (&self.block, self.times[1], Interval::new(self.times[0].earliest, self.times[1].latest)),
        };
        let [from, to] = [block.last.monotonic_time, monotonic_time].map(to_signed_time);
        let carried = self.filter.policy.carry(last_time, from, to).intersect(span);
        if boot == block.last.boot && !carried.is_empty() { carried } else { span }
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::{ChainId, StreamClass};

    use super::*;

    #[test]
    fn keeps_the_order_of_a_chain_whose_estimates_decrease_unless_it_is_forked() {
        let stream = StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class: StreamClass::Sealed };
        let find_best = |is_newest_first, is_forked| {
            let mut best = BestMatches { matches: Vec::new(), limit: 1, is_newest_first };
            best.add([(1, 20), (2, 10), (3, 40), (4, 30)].map(|(sequence, time)| Match {
                time,
                stream,
                sequence,
                is_forked,
            }));
            best.matches[0].sequence
        };
        assert_eq!([find_best(false, false), find_best(true, false)], [1, 4]);
        assert_eq!([find_best(false, true), find_best(true, true)], [2, 3]);
    }
}
