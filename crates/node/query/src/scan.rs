//! A replica's side of a search: skips blocks by their summaries, and decodes the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use cbb_causality::{ClockPolicy, Interval, RECEIPT_DELAY_NS, Window, estimate_summary_times, to_signed_time};
use cbb_control_state::Robot;
use cbb_expiry::ExpirySet;
use cbb_format::{
    ChainId, DecodedSegment, Entry, EntryDelay, RobotId, Segment, SequenceRange, SequenceSet, StoredRecord,
    StreamClass, StreamKey, Summary, TimeInterval,
};
use cbb_platform::WorkClass;
use cbb_storage::{SearchInterrupt, Store, StoreError, StreamIndex, StreamStatus};
use futures::StreamExt;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::expired_copies::{CountCopies, redact_expired_copies};
use crate::field_tally::FieldTally;
use crate::filter::EventFilter;
use crate::late_records::find_late_records;
use crate::messages::QuorumRead;
use crate::revocation::Revocations;
use crate::scan_expiry::ScanExpiry;
use crate::service::{Service, ServiceError};
use crate::window_search::find_proven_range;

/// After this long a replica replies with what it has found and where to continue.
pub(crate) const SCAN_DURATION: Duration = Duration::from_secs(2);
pub(crate) const MAX_CONCURRENT_STREAMS: usize = 12;
/// The streams that one round of a scan advances, each until it has read about [`ROUND_BYTES`] or visited [`ROUND_BLOCKS`].
const ROUND_STREAMS: usize = 64;
const ROUND_BYTES: usize = 64 << 10;
const ROUND_BLOCKS: usize = 64;
/// The undated matches of a stream that are evaluated beyond the limit, because its branches interleave.
const EXTRA_UNDATED_MATCHES: usize = 1024;
/// One chain takes this many candidates, or half of them if that is more, so that its wide intervals leave room for other chains.
const MIN_STREAM_QUOTA: usize = 1 << 14;

/// An entry that matches, with the [rank](compute_rank) of its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Match {
    pub(crate) time: i64,
    pub(crate) stream: StreamKey,
    pub(crate) sequence: u64,
    /// Whether the stream's sequences are out of the order of time.
    pub(crate) is_forked: bool,
    /// The record is of a fork and has no estimate, so `time` says nothing.
    pub(crate) is_undated: bool,
    pub(crate) hlc: u64,
}

impl Match {
    /// Returns whether `time` can rank the match. The anchors of a salvaged tail are in another stream.
    fn is_ranked(&self) -> bool {
        self.stream.class != StreamClass::Unsealed && !self.is_undated
    }

    /// Returns whether the match is ranked, and sequences order the matches of its stream.
    fn is_in_chain_order(&self) -> bool {
        self.is_ranked() && !self.is_forked
    }
}

/// The first or last matches in time, as many as a search returns, and all that only an evaluation can rank.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BestMatches {
    pub(crate) matches: Vec<Match>,
    pub(crate) limit: usize,
    pub(crate) is_newest_first: bool,
}

impl BestMatches {
    /// Adds `matches`. Returns the smallest `hlc` of those that it drops, or `u64::MAX`.
    pub(crate) fn add(&mut self, matches: impl IntoIterator<Item = Match>) -> u64 {
        self.matches.extend(matches);
        // Two replicas can estimate different times for one entry. The better one stays, or the scanned time could grow.
        let get_time_key = |found: &Match| if self.is_newest_first { !found.time } else { found.time };
        self.matches.sort_unstable_by_key(|found| (found.stream, found.sequence, get_time_key(found)));
        let get_position = |found: &Match| (found.stream, found.sequence, found.is_undated.then_some(found.time));
        self.matches.dedup_by(|next, found| {
            let is_same = get_position(next) == get_position(found);
            if is_same {
                found.hlc = found.hlc.min(next.hlc);
            }
            is_same
        });
        let quota = self.limit + EXTRA_UNDATED_MATCHES;
        let mut kept = BTreeSet::new();
        for mut group in self.group_undated_matches().into_values() {
            // Sequences order the matches of one branch, and receipts usually order the branches.
            for _ in 0..2 {
                let start = if self.is_newest_first { group.len().saturating_sub(quota) } else { 0 };
                kept.extend(group.iter().copied().skip(start).take(quota));
                group.sort_unstable();
            }
        }
        let dropped = self.matches.extract_if(.., |found| found.is_undated && !kept.contains(found));
        let min_hlc = dropped.map(|found| found.hlc).fold(u64::MAX, u64::min);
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
        let (mut ranks, stream_quota, mut stream_ranks) = (0.., self.get_stream_quota(), BTreeMap::new());
        let dropped = self.matches.extract_if(.., |found| {
            let is_beyond_quota = found.is_in_chain_order()
                && stream_ranks.entry(found.stream).or_insert(0..).next() >= Some(stream_quota);
            found.is_ranked() && (is_beyond_quota || ranks.next() >= Some(self.limit))
        });
        dropped.map(|found| found.hlc).fold(min_hlc, u64::min)
    }

    fn get_stream_quota(&self) -> usize {
        MIN_STREAM_QUOTA.max(self.limit / 2)
    }

    /// Returns each stream that has filled its quota, with the sequence of its worst match.
    pub(crate) fn list_full_streams(&self) -> BTreeMap<StreamKey, u64> {
        let (mut counts, mut full_streams) = (BTreeMap::new(), BTreeMap::new());
        for found in self.matches.iter().filter(|found| found.is_in_chain_order()) {
            if counts.entry(found.stream).or_insert(1..).next() == Some(self.get_stream_quota()) {
                full_streams.insert(found.stream, found.sequence);
            }
        }
        full_streams
    }

    fn group_undated_matches(&self) -> BTreeMap<StreamKey, Vec<Match>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for found in self.matches.iter().filter(|found| found.is_undated) {
            groups.entry(found.stream).or_default().push(*found);
        }
        groups
    }

    /// Returns each group of matches from which further ones can have been dropped, with the times that it is complete for.
    pub(crate) fn list_truncated_groups(&self) -> Vec<(Vec<Match>, Window)> {
        let all_time = Window { from: i64::MIN, to: i64::MAX };
        let ranked = self.matches.iter().copied().filter(Match::is_ranked);
        let ranked = self.get_worst_match().map(|_| (ranked.collect(), self.narrow(all_time)));
        let undated =
            self.group_undated_matches().into_values().filter(|it| it.len() >= self.limit + EXTRA_UNDATED_MATCHES);
        let list_stream_matches =
            |stream| Vec::from_iter(self.matches.iter().copied().filter(|it| it.stream == stream));
        let full_streams = self.list_full_streams().into_keys().map(list_stream_matches);
        ranked.into_iter().chain(undated.chain(full_streams).map(|group| (group, all_time))).collect()
    }

    /// Returns the ranked match that a further one would replace, if there are `limit` of them.
    pub(crate) fn get_worst_match(&self) -> Option<&Match> {
        self.matches.iter().filter(|found| found.is_ranked()).nth(self.limit.checked_sub(1)?)
    }

    /// Returns the part of `window` in which a match can still be among the best.
    fn narrow(&self, window: Window) -> Window {
        match self.get_worst_match() {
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
    /// The chains that the coordinator's registry has for the robot.
    chains: Vec<ChainId>,
    /// What earlier scans left of each stream. A stream that is not listed is scanned in full.
    pub(crate) remainders: Vec<(StreamKey, Option<SequenceRange>)>,
}

impl ScannedRobot {
    pub(crate) fn new(robot: &Robot) -> Self {
        let (revocations, chains) = (Revocations::new(robot), robot.chains.iter().map(|chain| chain.id).collect());
        Self { robot: robot.id, enrolled_at: robot.enrolled_at, revocations, chains, remainders: Vec::new() }
    }

    /// Returns the robot's streams in `store`. The store can also have another robot's chain under this robot's id:
    /// two histories can assign one id twice, and a genesis entry can overrule a claim.
    pub(crate) fn list_streams(&self, store: &Store) -> Vec<StreamStatus> {
        store.list_streams(self.robot).into_iter().filter(|status| self.chains.contains(&status.key.chain)).collect()
    }

    /// Returns what is left of `stream`, if an earlier request has started on it.
    pub(crate) fn find_remainder(&self, stream: &StreamKey) -> Option<Option<SequenceRange>> {
        self.remainders.iter().find(|(key, _)| key == stream).map(|(_, remainder)| *remainder)
    }

    pub(crate) fn has_remainder(&self) -> bool {
        self.remainders.iter().any(|(_, remainder)| remainder.is_some())
    }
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
    /// What the coordinator knows to have expired of `robots`, if that can change the matches.
    pub(crate) expiry_set: ExpirySet,
}

/// The progress in one stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct StreamScan {
    pub(crate) stream: StreamKey,
    /// The entries that the replica holds between the window's proven bounds.
    pub(crate) held: SequenceSet,
    pub(crate) remainder: Option<SequenceRange>,
    /// The sequences that this scan passed, and could not read.
    pub(crate) unreadable: SequenceSet,
    pub(crate) expiry: ScanExpiry,
    /// In an ascending scan, the smallest value of all streams is a lower bound on the `hlc` of the matches that the reply omits.
    pub(crate) min_omitted_hlc: u64,
    /// For each block in which a payload reached the field conditions: its visited sequences, and their tally.
    pub(crate) field_tallies: Vec<(SequenceRange, FieldTally)>,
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
    /// As [`Scan::expiry_set`].
    pub(crate) expiry_set: ExpirySet,
    /// The result of [`find_late_records`].
    pub(crate) late_records: SequenceSet,
}

impl StreamFilter {
    /// Returns the first of `sequences` that is in `late_records`.
    fn find_late_sequence(&self, sequences: SequenceRange) -> Option<u64> {
        self.late_records.get_ranges().iter().find_map(|range| Some(range.intersect(&sequences)?.first))
    }
}

/// The records of one block whose summaries allow a match.
pub(crate) struct Candidates {
    filter: StreamFilter,
    /// `None` until they are read, if they are not on the local disk.
    records: Option<Vec<StoredRecord>>,
    block: Summary,
    /// The part of the block to visit. Records can extend past it, into blocks that have other times.
    sequences: SequenceRange,
    /// The bounds of the block's first and last entry.
    times: [Interval; 2],
}

/// What the visit of some [`Candidates`] found beside matches.
struct BlockVisit {
    stream: StreamKey,
    sequences: SequenceRange,
    expiry: ScanExpiry,
    field_tally: FieldTally,
}

impl QuorumRead for Scan {
    const METHOD: &'static str = "query.scan";
    type Reply = (Vec<Match>, Vec<StreamScan>);

    fn list_robots(&self) -> Vec<RobotId> {
        self.robots.iter().map(|robot| robot.robot).collect()
    }
}

/// The result of reading some blocks of a stream.
#[derive(Default)]
pub(crate) struct Progress {
    pub(crate) blocks: Vec<Candidates>,
    /// What is left of the sequences after those blocks.
    pub(crate) rest: Option<SequenceRange>,
    pub(crate) unreadable: Vec<SequenceRange>,
    /// What the index shows of tombstones in the passed sequences.
    pub(crate) expiry: ScanExpiry,
    /// The first `hlc` of the block at which the narrowed window ended the scan.
    pub(crate) unscanned_hlc: Option<u64>,
}

impl Service {
    pub(crate) async fn scan(&self, request: Scan) -> Result<(Vec<Match>, Vec<StreamScan>), ServiceError> {
        let Scan { window, clock_error_bound_ns, filter, mut best, robots, expiry_set } = request;
        let (filter, deadline, mut scans) = (Arc::new(filter), Instant::now() + SCAN_DURATION, Vec::new());
        for robot in &robots {
            for status in robot.list_streams(&self.store) {
                let policy = ClockPolicy::new(clock_error_bound_ns, robot.enrolled_at);
                let filter = StreamFilter {
                    stream: status.key,
                    is_forked: status.is_forked,
                    filter: filter.clone(),
                    window,
                    policy,
                    expiry_set: expiry_set.clone(),
                    late_records: SequenceSet::default(),
                };
                scans.push(self.start_scan(filter, robot, status));
            }
        }
        let mut scans: Vec<_> = futures::stream::iter(scans).buffered(MAX_CONCURRENT_STREAMS).collect().await;
        while best.limit > 0 && Instant::now() < deadline {
            let unfinished = scans.iter_mut().filter_map(|(filter, scan): &mut (StreamFilter, StreamScan)| {
                Some(((filter.clone(), scan.remainder?), scan))
            });
            let (requests, advanced): (Vec<_>, Vec<_>) = unfinished.take(ROUND_STREAMS).unzip();
            if requests.is_empty() {
                break;
            }
            let mut blocks = Vec::new();
            let progress = self.read_next_blocks(requests, best.narrow(window), best.is_newest_first).await;
            for (progress, scan) in progress.into_iter().zip(advanced) {
                blocks.extend(progress.blocks);
                (scan.remainder, scan.expiry) = (progress.rest, scan.expiry.max(progress.expiry));
                scan.min_omitted_hlc = scan.min_omitted_hlc.min(progress.unscanned_hlc.unwrap_or(u64::MAX));
                progress.unreadable.into_iter().for_each(|range| scan.unreadable.insert(range));
            }
            let (matches, visits) = self.find_matches(blocks, best.is_newest_first).await?;
            for BlockVisit { stream, sequences, expiry, field_tally } in visits {
                let Some((_, scan)) = scans.iter_mut().find(|(_, scan)| scan.stream == stream) else { continue };
                scan.expiry = scan.expiry.max(expiry);
                scan.field_tallies.extend((!field_tally.is_empty()).then_some((sequences, field_tally)));
            }
            let min_dropped_hlc = best.add(matches);
            scans.iter_mut().for_each(|(_, scan)| scan.min_omitted_hlc = scan.min_omitted_hlc.min(min_dropped_hlc));
            let full_streams = best.list_full_streams();
            for (_, scan) in scans.iter_mut().filter(|(_, scan)| !scan.is_forked) {
                let Some(&worst) = full_streams.get(&scan.stream) else { continue };
                let (first, last) = if best.is_newest_first { (worst, u64::MAX) } else { (0, worst) };
                scan.remainder = scan.remainder.and_then(|rest| rest.intersect(&SequenceRange::new(first, last)));
            }
        }
        Ok((best.matches, scans.into_iter().map(|(_, scan)| scan).collect()))
    }

    /// Decodes `blocks`, in jobs of about [`ROUND_BYTES`]. Returns their matches, and the visits that found anything else.
    async fn find_matches(
        &self,
        blocks: Vec<Candidates>,
        is_newest_first: bool,
    ) -> Result<(Vec<Match>, Vec<BlockVisit>), ServiceError> {
        let (mut blocks, mut jobs) = (blocks.into_iter().peekable(), Vec::new());
        while blocks.peek().is_some() {
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while let Some(candidates) = blocks.next_if(|_| byte_count < ROUND_BYTES) {
                byte_count += candidates.count_bytes();
                batch.push(candidates);
            }
            jobs.push(self.platform.run_blocking(WorkClass::Query, move || {
                let (mut matches, mut visits) = (Vec::new(), Vec::new());
                for candidates in batch {
                    let StreamFilter { stream, is_forked, .. } = candidates.filter;
                    let (sequences, mut field_tally) = (candidates.sequences, FieldTally::default());
                    let expiry = candidates.visit_matches(&mut field_tally, |entry, interval| {
                        let (is_undated, sequence) =
                            (is_forked && interval.earliest == i64::MIN, entry.header.sequence);
                        let time = compute_rank(interval, is_newest_first || is_undated);
                        matches.push(Match { time, stream, sequence, is_forked, is_undated, hlc: entry.header.hlc });
                    })?;
                    if expiry != ScanExpiry::Absent || !field_tally.is_empty() {
                        visits.push(BlockVisit { stream, sequences, expiry, field_tally });
                    }
                }
                Ok::<_, ServiceError>((matches, visits))
            }));
        }
        let (matches, visits): (Vec<_>, Vec<_>) = try_join_all(jobs).await?.into_iter().unzip();
        Ok((matches.concat(), visits.into_iter().flatten().collect()))
    }

    /// Returns what the index says of the stream of `stream_filter`, with all that is left to scan.
    async fn start_scan(
        &self,
        mut stream_filter: StreamFilter,
        robot: &ScannedRobot,
        status: StreamStatus,
    ) -> (StreamFilter, StreamScan) {
        let (proven_range, unreadable) = match self.find_scanned_range(&mut stream_filter, &status).await {
            Ok(range) => (range, SequenceSet::default()),
            Err(_) => (None, status.ranges.iter().map(|range| range.sequences).collect()),
        };
        let scan = StreamScan {
            stream: status.key,
            held: status.ranges.iter().filter_map(|range| range.sequences.intersect(&proven_range?)).collect(),
            remainder: robot.find_remainder(&status.key).unwrap_or(proven_range),
            unreadable,
            expiry: ScanExpiry::Absent,
            min_omitted_hlc: u64::MAX,
            field_tallies: Vec::new(),
            is_forked: status.is_forked,
        };
        (stream_filter, scan)
    }

    /// Sets the late records of `filter`. Returns a range with those, and with the entries between the window's proven bounds.
    async fn find_scanned_range(
        &self,
        filter: &mut StreamFilter,
        status: &StreamStatus,
    ) -> Result<Option<SequenceRange>, StoreError> {
        let Some(range) = find_proven_range(&self.store, status, filter.window).await? else { return Ok(None) };
        filter.late_records = find_late_records(&self.store, &filter.stream, filter.window, filter.policy).await?;
        let last_late_sequence = filter.late_records.get_ranges().last().map_or(0, |records| records.last);
        Ok(Some(SequenceRange::new(range.first, range.last.max(last_late_sequence))))
    }

    /// For each stream of `requests`, reads the next blocks of its sequences that can have a match in `window`.
    pub(crate) async fn read_next_blocks(
        &self,
        requests: Vec<(StreamFilter, SequenceRange)>,
        window: Window,
        is_newest_first: bool,
    ) -> Vec<Progress> {
        let requests = Vec::from_iter(requests.into_iter().map(|request| (request.0.stream, request)));
        let find = move |index: &StreamIndex<'_>, (filter, sequences): &(StreamFilter, SequenceRange)| {
            find_candidates(index, filter, *sequences, window, is_newest_first)
        };
        let mut progress = self.store.search_streams(requests.clone(), find).await.unwrap_or_default();
        // One unreadable index must not hide the other streams.
        for (stream, request) in requests.into_iter().skip(progress.len()) {
            let unreadable = Progress { unreadable: vec![request.1], ..Progress::default() };
            progress.push(self.store.search_stream(&stream, move |it| find(it, &request)).await.unwrap_or(unreadable));
        }
        let unread = progress.iter_mut().flat_map(|it| &mut it.blocks).filter(|block| block.records.is_none());
        let reads = Vec::from_iter(unread.map(|Candidates { filter, records, sequences, .. }| async move {
            if let Ok(mut page) = self.store.read_records(&filter.stream, *sequences, usize::MAX).await {
                page.records
                    .retain(|record| record.is_tombstone() || filter.filter.can_match_block(record.get_summary()));
                *records = Some(page.records);
            }
        }));
        futures::stream::iter(reads).buffer_unordered(MAX_CONCURRENT_STREAMS).collect::<()>().await;
        for Progress { blocks, unreadable, .. } in &mut progress {
            for Candidates { filter, records, .. } in blocks.iter_mut() {
                let count_copies = |request: CountCopies| async move { request.count_in_store(&self.store).await.ok() };
                if let Some(read) = records
                    && redact_expired_copies(&self.platform, (&filter.expiry_set, 0), read, count_copies).await.is_err()
                {
                    *records = None;
                }
            }
            unreadable.extend(blocks.extract_if(.., |block| block.records.is_none()).map(|block| block.sequences));
        }
        progress
    }
}

fn find_candidates(
    index: &StreamIndex<'_>,
    filter: &StreamFilter,
    sequences: SequenceRange,
    window: Window,
    is_newest_first: bool,
) -> Result<Progress, SearchInterrupt> {
    let window = window.add_max_delay();
    let can_match =
        |summary: &Summary| summary.received_at >= window.get_min_receipt() && filter.filter.can_match_block(summary);
    let (mut blocks, mut rest, mut byte_count, mut unscanned_hlc) = (Vec::new(), Some(sequences), 0, None);
    for _ in 0..ROUND_BLOCKS {
        let Some(sequences) = rest.take_if(|_| byte_count < ROUND_BYTES) else {
            break;
        };
        let block = match is_newest_first {
            true => index.find_last_block(sequences, can_match)?,
            false => index.find_first_block(sequences, can_match)?,
        };
        let Some(block) = block else {
            break;
        };
        // A salvaged or revoked block can have its anchors in the sealed stream, and its receipts then count later.
        let delay = if filter.stream.class == StreamClass::Sealed { 0 } else { RECEIPT_DELAY_NS };
        let times @ [first_time, last_time] = estimate_block_times(index, &block, &filter.policy)?
            .map(|time| Interval::new(time.earliest, time.latest.saturating_add(delay)));
        let is_past_window = if is_newest_first { last_time.is_before(window) } else { first_time.is_after(window) };
        // The sequences of a forked stream are not in order of time, and a read returns every branch.
        let has_late_record = filter.find_late_sequence(block.range.sequences).is_some();
        if is_past_window && !filter.is_forked && (is_newest_first || !has_late_record) {
            let hlc = Some(block.first.hlc).filter(|_| !first_time.is_after(filter.window.add_max_delay()));
            unscanned_hlc = unscanned_hlc.or(hlc);
            let later = SequenceRange::new(block.range.sequences.last + 1, u64::MAX).intersect(&sequences);
            let next_late_sequence =
                later.filter(|_| !is_newest_first).and_then(|later| filter.find_late_sequence(later));
            rest = next_late_sequence.map(|first| SequenceRange::new(first, sequences.last));
            continue;
        }
        if Interval::new(first_time.earliest, last_time.latest).overlaps(window) || filter.is_forked || has_late_record
        {
            let summaries = if filter.is_forked { None } else { index.split_block(&block) };
            let read = |summaries: Vec<Summary>| {
                let matching = summaries.iter().filter(|summary| filter.filter.can_match_block(summary));
                index.read_local_records(&matching.map(|summary| summary.range.sequences).collect(), usize::MAX)
            };
            let records = summaries.map(read).transpose()?.flatten();
            // In descending order, a block of another branch can end after the part that is left.
            let unvisited = block.range.sequences.intersect(&sequences).filter(|_| !is_newest_first);
            let (sequences, block) = (unvisited.unwrap_or(block.range.sequences), Summary::clone(&block));
            let candidates = Candidates { filter: filter.clone(), records, block, sequences, times };
            byte_count += candidates.count_bytes();
            blocks.push(candidates);
        }
        let SequenceRange { first, last } = block.range.sequences;
        let beyond = match is_newest_first {
            true => first.checked_sub(1).map(|end| SequenceRange::new(0, end)),
            false => Some(SequenceRange::new(last + 1, u64::MAX)),
        };
        rest = beyond.and_then(|beyond| beyond.intersect(&sequences));
    }
    let passed = SequenceSet::from_iter([sequences]).subtract(&rest.into_iter().collect());
    let expiry = passed.get_ranges().first().map(|passed| ScanExpiry::from_tombstones(index, *passed, filter));
    Ok(Progress {
        blocks,
        rest,
        unreadable: Vec::new(),
        expiry: expiry.transpose()?.unwrap_or_default(),
        unscanned_hlc,
    })
}

/// Returns the bounds of the first and the last entry of `block`, from the anchors around it.
pub(crate) fn estimate_block_times(
    index: &StreamIndex<'_>,
    block: &Summary,
    policy: &ClockPolicy,
) -> Result<[Interval; 2], SearchInterrupt> {
    let others = index.list_dating_blocks(block)?;
    let (before, after) = others.split_at(others.partition_point(|it| it.range.sequences < block.range.sequences));
    let blocks = before.iter().map(Deref::deref).chain([block]).chain(after.iter().map(Deref::deref));
    Ok(estimate_summary_times(blocks, policy)[before.len()])
}

/// Returns the best time that a match within `interval` can have, so that a wide estimate only adds a candidate.
fn compute_rank(interval: Interval, is_newest_first: bool) -> i64 {
    if is_newest_first { interval.latest } else { interval.earliest }
}

/// Returns the middle of the part of `interval` that is in `window`.
pub(crate) fn find_midpoint(interval: Interval, window: Window) -> i64 {
    interval.earliest.max(window.from).midpoint(interval.latest.min(window.to))
}

impl Candidates {
    /// Returns the size of the records, or [`ROUND_BYTES`] if they are unread.
    fn count_bytes(&self) -> usize {
        self.records.as_ref().map_or(ROUND_BYTES, |records| records.iter().map(StoredRecord::get_length).sum())
    }

    /// Calls `visit` with each match and the bounds of its entry, record by record. It decompresses payloads
    /// only for a condition on them, and counts those in `tally`. Returns whether retention can have deleted a match.
    pub(crate) fn visit_matches(
        mut self,
        tally: &mut FieldTally,
        mut visit: impl FnMut(&Entry<'_>, Interval),
    ) -> Result<ScanExpiry, ServiceError> {
        // No token digest of the result is read.
        self.records = self.records.take().map(|it| self.filter.expiry_set.filter_records(it, 0)).transpose()?;
        // A read from the archive can be later than the search of the index.
        let tombstones = self.records.iter().flatten().filter(|record| record.is_tombstone());
        let deleted = SequenceSet::from_iter(tombstones.map(|record| record.get_summary().range.sequences));
        let mut expiry = ScanExpiry::from_deleted_entries(&deleted, self.sequences, self.times, &self.filter);
        let (StreamFilter { filter, window, .. }, mut decoded) = (&self.filter, DecodedSegment::default());
        // Records can overlap each other. In a forked stream, equal sequences are of different entries.
        let (mut tallied, mut repeated_tally) = (SequenceSet::default(), FieldTally::default());
        for record in self.records.iter().flatten().filter(|record| !record.is_tombstone()) {
            let segment = Segment::parse(record.segment.clone())?;
            if filter.needs_payload() {
                decoded.decode_unverified(&segment)?
            } else {
                decoded.decode_headers(&segment)?
            }
            for entry in decoded.iter_entries() {
                let header = &entry.header;
                if !self.sequences.contains(header.sequence)
                    || !filter.matches_header(entry.event_type, entry.zone, header.pose, header.flags.urgent)
                {
                    continue;
                }
                let interval = self.estimate_time(record.get_summary(), header.boot, header.monotonic_time);
                let (event_interval, payload) = (interval.add_delay(header.flags.delay), entry.payload.get_bytes());
                let is_late =
                    header.flags.delay == EntryDelay::MAX && self.filter.late_records.contains(header.sequence);
                if !event_interval.overlaps(*window) && !is_late {
                    continue;
                }
                if filter.needs_payload() && payload.is_none() {
                    expiry = expiry.max(ScanExpiry::from_times([event_interval; 2], &self.filter));
                }
                let tally = if tallied.contains(header.sequence) { &mut repeated_tally } else { &mut *tally };
                if !filter.needs_payload()
                    || payload.is_some_and(|it| filter.matches_payload(entry.event_type, it, tally))
                {
                    visit(&entry, interval);
                }
            }
            if !filter.fields.is_empty() && !self.filter.is_forked {
                tallied.insert(segment.sequences);
            }
        }
        Ok(expiry)
    }

    /// Returns bounds that contain the interval which a query gives the entry.
    fn estimate_time(&self, record: &Summary, boot: u32, monotonic_time: u64) -> Interval {
        let policy = &self.filter.policy;
        // The record of a forked stream can be on another branch than the block.
        let (block, mut last_time, span) = if self.filter.is_forked {
            let span = Interval::new(i64::MIN, record.received_at.saturating_add(RECEIPT_DELAY_NS));
            // A seal has the robot's best anchor, and a query uses the adjacent ones, which can be this much slower.
            let widen = |it: TimeInterval| {
                Interval::new(it.earliest.saturating_sub(RECEIPT_DELAY_NS), it.latest.saturating_add(RECEIPT_DELAY_NS))
            };
            (record, record.time_estimate.map_or(span, widen), span)
        } else {
            (&self.block, self.times[1], Interval::new(self.times[0].earliest, self.times[1].latest))
        };
        // A query does not carry a receipt back to earlier entries.
        if last_time.latest >= block.received_at {
            last_time.latest = i64::MAX;
        }
        let [from, to] = [block.last.monotonic_time, monotonic_time].map(to_signed_time);
        let Interval { mut earliest, mut latest } = policy.carry(last_time, from, to);
        // Nor does it carry back a bound that the last entry has only from its successor.
        if boot == block.first.boot && !self.filter.is_forked {
            let carried = policy.carry(self.times[0], to_signed_time(block.first.monotonic_time), to);
            (earliest, latest) = (earliest.min(carried.earliest), latest.max(carried.latest));
        }
        // The anchors next to the entry can be slower than those next to the block's end.
        let carried_anchors = block.anchors.iter().map(|anchor| policy.carry_round_trip(anchor, to));
        let margin = carried_anchors.map(|it| it.latest.saturating_sub(it.earliest)).max().unwrap_or(0);
        let carried = Interval::new(earliest.saturating_sub(margin), latest.saturating_add(margin)).intersect(span);
        if boot == block.last.boot && !carried.is_empty() { carried } else { span }
    }
}

#[cfg(test)]
mod tests {
    use cbb_format::ChainId;

    use super::*;

    #[test]
    fn estimate_contains_the_interval_that_slow_anchors_give() {
        let chain = cbb_storage::testing::TestChain::generate(1, 500);
        let mut block = chain.build_record(0, 499).get_summary().clone();
        block.anchors[..3].iter_mut().for_each(|anchor| anchor.request_monotonic_time -= 300_000_000);
        block.anchors[..3].iter_mut().for_each(|anchor| anchor.node_time.earliest -= 200_000_000);
        let (policy, window) = (ClockPolicy::new(0, 0), Window { from: 0, to: i64::MAX });
        let filter = StreamFilter {
            stream: chain.stream,
            is_forked: false,
            filter: Arc::default(),
            window,
            policy,
            expiry_set: Default::default(),
            late_records: Default::default(),
        };
        let times = estimate_summary_times([&block].into_iter(), &policy)[0];
        let candidates = Candidates { filter, records: None, sequences: block.range.sequences, block, times };
        let monotonic_time = chain.entries[100].header.monotonic_time;
        let [before, after] =
            [0, 1].map(|it| policy.carry_round_trip(&candidates.block.anchors[it], monotonic_time as i64));
        let (expected, actual) =
            (before.intersect(after), candidates.estimate_time(&candidates.block, 0, monotonic_time));
        assert_eq!(actual.intersect(expected), expected);

        let forked = Candidates { filter: StreamFilter { is_forked: true, ..candidates.filter }, ..candidates };
        let mut record = chain.build_record(100, 100).get_summary().clone();
        record.time_estimate = Some(TimeInterval { earliest: chain.get_time(100), latest: chain.get_time(100) });
        assert_eq!(forked.estimate_time(&record, 0, monotonic_time).intersect(expected), expected);
    }

    #[test]
    fn bound_that_only_the_end_of_a_block_has_narrows_no_earlier_entry() {
        let chain = cbb_storage::testing::TestChain::generate(1, 50);
        let block = Summary { received_at: i64::MAX, ..chain.build_record(1, 49).get_summary().clone() };
        let (policy, window) = (ClockPolicy::new(0, 0), Window { from: 0, to: i64::MAX });
        let filter = StreamFilter {
            stream: chain.stream,
            is_forked: false,
            filter: Arc::default(),
            window,
            policy,
            expiry_set: Default::default(),
            late_records: Default::default(),
        };
        let create_interval =
            |sequence, width| Interval::new(chain.get_time(sequence), chain.get_time(sequence) + width);
        let times = [create_interval(1, 200_000_000), create_interval(49, 1_000_000)];
        let candidates = Candidates { filter, records: None, sequences: block.range.sequences, block, times };
        let actual = candidates.estimate_time(&candidates.block, 0, chain.entries[10].header.monotonic_time);
        let expected = create_interval(10, 200_000_000);
        assert_eq!(actual.intersect(expected), expected);
    }

    #[test]
    fn wide_estimate_drops_no_match_that_can_be_the_best() {
        for (is_newest_first, wide) in [(true, Interval::new(i64::MIN, 600)), (false, Interval::new(400, i64::MAX))] {
            let mut best = BestMatches { matches: Vec::new(), limit: 1, is_newest_first };
            best.add([(1, wide), (2, Interval::new(500, 501))].map(|(robot, interval)| Match {
                time: compute_rank(interval, is_newest_first),
                stream: StreamKey { robot: RobotId(robot), chain: ChainId([1; 32]), class: StreamClass::Sealed },
                sequence: 1,
                is_forked: false,
                is_undated: false,
                hlc: 0,
            }));
            assert_eq!(best.matches[0].stream.robot, RobotId(1), "is_newest_first={is_newest_first}");
        }
    }

    #[test]
    fn salvaged_matches_displace_no_other_and_are_never_dropped() {
        let create = |class, sequence, time| Match {
            time,
            stream: StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class },
            sequence,
            is_forked: false,
            is_undated: false,
            hlc: 0,
        };
        for (is_newest_first, expected) in [(false, [3, 1]), (true, [2, 3])] {
            let mut best = BestMatches { matches: Vec::new(), limit: 1, is_newest_first };
            best.add([create(StreamClass::Unsealed, 3, 5)]);
            assert_eq!(best.get_worst_match(), None);
            best.add([create(StreamClass::Sealed, 1, 10), create(StreamClass::Sealed, 2, 20)]);
            assert_eq!(Vec::from_iter(best.matches.iter().map(|found| found.sequence)), expected);
        }
    }

    #[test]
    fn keeps_the_order_of_a_chain_whose_estimates_decrease_unless_it_is_forked() {
        let stream = StreamKey { robot: RobotId(1), chain: ChainId([1; 32]), class: StreamClass::Sealed };
        let find_best = |is_newest_first, is_forked| {
            let mut best = BestMatches { matches: Vec::new(), limit: 1, is_newest_first };
            best.add([(1, 20), (2, 10), (3, 40), (4, 30)].map(|(sequence, time)| Match {
                is_undated: false,
                hlc: 0,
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

    #[test]
    fn keeps_the_last_received_undated_match_of_a_shorter_branch() {
        let stream = cbb_storage::testing::TestChain::new(0).stream;
        let create = |sequence, time| Match { time, stream, sequence, is_forked: true, is_undated: true, hlc: 0 };
        let mut best = BestMatches { matches: Vec::new(), limit: 1, is_newest_first: true };
        best.add((0..9000).map(|sequence| create(sequence, 1)).chain([create(5, 2)]));
        assert!(best.matches.iter().any(|found| found.sequence == 5) && best.matches.len() < 3000);
    }
}
