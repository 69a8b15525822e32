//! The stitcher's rounds: examine new records, then check the citations whose target has arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_causality::ClockPolicy;
use cbb_control_state::{ControlState, DEFAULT_CLOCK_ERROR_BOUND_NS};
use cbb_format::{
    ChainId, Finding, FindingKind, NodeId, RecordMetadata, SequenceRange, ShardId, StreamClass, StreamKey,
};
use cbb_platform::WorkClass;
use cbb_storage::StreamStatus;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StitchError;
use crate::checker::{Candidate, CitationChecker, CitedChain, Run};
use crate::clock::ClockMonitor;
use crate::pending::{PendingCitations, Row, SPECULATION_BUDGET, Target};
use crate::shared::{CALL_TIMEOUT, StitcherState, is_stitched};

/// The pause after a round with little work.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A round has a fixed cost per stream, so rounds become rarer as streams are added. A defect
/// takes up to two rounds to report, one on each primary.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(2);
const ROUND_INTERVAL_PER_STREAM: Duration = Duration::from_millis(4);
/// A round calls each cited primary, so rounds also become rarer as those are added: 20 calls a second for up to 40.
const ROUND_INTERVAL_PER_PRIMARY: Duration = Duration::from_millis(50);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// The most entries of one stream that one round examines, so that old data cannot delay new data.
const MAX_ENTRIES_PER_STREAM_AND_ROUND: u64 = 1 << 17;
/// Records with this many entries on average are backlog: a live one has a tenth of a second.
const MIN_BACKLOG_RECORD_ENTRIES: u64 = 128;
/// The digest file is deleted when no backlog has arrived for this long.
const DIGEST_FILE_TIMEOUT: Duration = Duration::from_secs(120);
/// The most citations that are queued or compared at once.
const BATCH_ROWS: usize = 1 << 16;
/// The streams that are read at once, to hide the latency of the disk.
const MAX_CONCURRENT_READS: usize = 8;

struct Worker {
    shared: Arc<StitcherState>,
    pending: Arc<Mutex<PendingCitations>>,
    shards: Vec<ShardId>,
    /// A peer can replicate a robot's records before this node's registry has the robot.
    unenrolled_streams: BTreeMap<StreamKey, StreamStatus>,
    /// The streams that may have unexamined entries.
    changed_streams: BTreeMap<StreamKey, StreamStatus>,
    /// The registry version at which the citations of unregistered chains were last classified.
    registry_version: u64,
    /// The number of registered chains per first byte at that version, for bytes that have such citations.
    chain_counts: BTreeMap<u8, usize>,
}

/// Runs until it is aborted.
pub(crate) async fn run_worker(shared: Arc<StitcherState>) {
    shared.load_checkpoint().await;
    let job = shared.platform.jobs.register("stitching", "the check of citations has failed");
    loop {
        let error = Worker::new(shared.clone()).run_rounds(&job).await;
        tracing::warn!(%error, "lost the file of pending citations; examining their sources again");
        shared.progress.lock().forget_unsettled();
        tokio::time::sleep(CHECKPOINT_INTERVAL).await;
    }
}

/// Returns the registered chain whose id starts with `prefix`.
fn find_stream(state: &ControlState, prefix: u64) -> Option<StreamKey> {
    let (chain, robot) = state.robots.find_chain_by_prefix(prefix.to_be_bytes())?;
    Some(StreamKey { robot, chain, class: StreamClass::Sealed })
}

fn classify_prefix(state: &ControlState, prefix: u64) -> Target {
    find_stream(state, prefix).map_or(Target::Unregistered(prefix.to_be_bytes()[0]), |_| Target::Chain(prefix))
}

fn create_pending_table(StitcherState { platform, options, .. }: &StitcherState) -> PendingCitations {
    PendingCitations::new(platform.file_system.clone(), options.directory.clone(), options.max_buffered_citations)
}

impl Worker {
    fn new(shared: Arc<StitcherState>) -> Self {
        Self {
            pending: Arc::new(Mutex::new(create_pending_table(&shared))),
            shared,
            shards: Vec::new(),
            unenrolled_streams: BTreeMap::new(),
            changed_streams: BTreeMap::new(),
            registry_version: 0,
            chain_counts: BTreeMap::new(),
        }
    }

    /// Returns only if the pending citations cannot be written or read.
    async fn run_rounds(mut self, job: &cbb_platform::JobHandle) -> io::Error {
        let (mut checkpoint_time, mut checkpoint_revision) = (Instant::now(), 0);
        let checkpoint_job =
            self.shared.platform.jobs.register("stitching", "saving the stitcher's checkpoint has failed");
        loop {
            let start = Instant::now();
            match job.run(self.run_round()).await {
                Ok(interval) => tokio::time::sleep_until(start + interval).await,
                Err(error) => return error,
            }
            self.shared.replica.yield_to_live_segments().await;
            let revision = self.shared.progress.lock().revision;
            if checkpoint_time.elapsed() >= CHECKPOINT_INTERVAL && revision != checkpoint_revision {
                self.shared.exchange_checkpoints(&self.shards).await;
                if checkpoint_job.run(self.shared.save_checkpoint()).await.is_ok() {
                    checkpoint_revision = revision;
                }
                checkpoint_time = Instant::now();
            }
        }
    }

    /// Returns the time from the start of this round to the start of the next.
    async fn run_round(&mut self) -> io::Result<Duration> {
        let shared = self.shared.clone();
        let state = self.list_changes().await;
        let stream_count = self.changed_streams.len() as u32;
        let has_more = self.examine_streams(&state).await?;
        let primary_count = self.check_citations(&state).await?;
        let idle_file = shared.digest_file.lock().await.take_if(|(_, time)| time.elapsed() > DIGEST_FILE_TIMEOUT);
        if let Some(file) = idle_file {
            shared.platform.run_blocking(WorkClass::Reserved, || drop(file)).await;
        }
        let pending = self.pending.lock();
        shared.counters.pending_count.store(pending.count_rows(), Ordering::Relaxed);
        shared.counters.spilled_count.store(pending.count_spilled_rows(), Ordering::Relaxed);
        shared.counters.round_entry_count.store(0, Ordering::Relaxed);
        let interval =
            (ROUND_INTERVAL_PER_STREAM * stream_count).max(ROUND_INTERVAL_PER_PRIMARY * primary_count as u32);
        let interval = interval.clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        Ok(if has_more { Duration::ZERO } else { interval })
    }

    /// Runs `operation`, which may block on the disk.
    async fn update_pending<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut PendingCitations) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let pending = self.pending.clone();
        let job = move || {
            let mut pending = pending.lock();
            let output = operation(&mut pending)?;
            pending.spill_if_full().map(|()| output)
        };
        self.shared.platform.run_blocking(WorkClass::Reserved, job).await
    }

    /// Forgets every pending citation, so that only the present primary of its source queues and counts it again.
    async fn discard_pending_citations(&mut self) {
        let previous = std::mem::replace(&mut *self.pending.lock(), create_pending_table(&self.shared));
        self.shared.progress.lock().forget_unsettled();
        self.chain_counts.clear();
        self.shared.platform.run_blocking(WorkClass::Reserved, || drop(previous)).await;
    }

    /// Updates `changed_streams`, and returns the control state that it used.
    async fn list_changes(&mut self) -> Arc<ControlState> {
        let state = self.shared.control.get_state();
        let shards = self.shared.list_primary_shards(&state);
        let mut streams = self.shared.store.take_changed_streams();
        // A split can also take a citing robot to another primary.
        let has_departed_source = (self.shared.progress.lock().sources.iter())
            .any(|source| source.has_pending() && !is_stitched(&state, &shards, &source.stream));
        if has_departed_source {
            self.discard_pending_citations().await;
        }
        if has_departed_source || shards != self.shards {
            self.shared.exchange_checkpoints(&shards).await;
            (self.shards, streams) = (shards, self.shared.store.list_all_streams());
            self.changed_streams.clear();
        }
        for status in std::mem::take(&mut self.unenrolled_streams).into_values().chain(streams) {
            if state.robots.get(status.key.robot).is_none() {
                self.unenrolled_streams.insert(status.key, status);
            } else if is_stitched(&state, &self.shards, &status.key) {
                self.changed_streams.insert(status.key, status);
            }
        }
        state
    }

    /// Queues the citations of unexamined entries. Returns whether it left some for the next round.
    async fn examine_streams(&mut self, state: &Arc<ControlState>) -> io::Result<bool> {
        let shared = self.shared.clone();
        let streams = std::mem::take(&mut self.changed_streams);
        let examine = |status: StreamStatus| async {
            let mut rows = Vec::new();
            let result = shared.examine_stream(state, &status, &mut rows).await;
            (status, rows, result)
        };
        let mut results = futures::stream::iter(streams.into_values()).map(examine).buffered(MAX_CONCURRENT_READS);
        let (mut batch, mut has_more) = (Vec::new(), false);
        while let Some((status, rows, result)) = results.next().await {
            batch.extend(rows);
            if batch.len() >= BATCH_ROWS {
                self.queue_rows(state, std::mem::take(&mut batch)).await?;
            }
            match result {
                Ok(true) => continue,
                Ok(false) => has_more = true,
                Err(error) => {
                    tracing::debug!(robot = %status.key.robot, %error, "cannot examine a stream")
                }
            }
            self.changed_streams.insert(status.key, status);
        }
        self.queue_rows(state, batch).await?;
        Ok(has_more)
    }

    async fn queue_rows(&self, state: &Arc<ControlState>, mut rows: Vec<Row>) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let state = state.clone();
        let insert = move |pending: &mut PendingCitations| {
            rows.sort_unstable_by_key(|row| row.chain_prefix);
            for rows in rows.chunk_by(|left, right| left.chain_prefix == right.chain_prefix) {
                pending.insert_rows(classify_prefix(&state, rows[0].chain_prefix), rows);
            }
            Ok(())
        };
        self.update_pending(insert).await
    }

    /// Moves citations of chains that have been registered since to those chains.
    async fn reclassify_unregistered(&mut self, state: &Arc<ControlState>) -> io::Result<()> {
        if std::mem::replace(&mut self.registry_version, state.registry_version) == state.registry_version {
            return Ok(());
        }
        let targets = self.pending.lock().list_targets();
        for target in targets {
            let Target::Unregistered(byte) = target else {
                continue;
            };
            let mut start = ChainId([0; 32]);
            start.0[0] = byte;
            let chain_count = state.robots.iter_chains_from(start).take_while(|(chain, _)| chain.0[0] == byte).count();
            if self.chain_counts.insert(byte, chain_count) != Some(chain_count) {
                let state = state.clone();
                let classify = move |row: &Row| classify_prefix(&state, row.chain_prefix);
                self.update_pending(move |pending| pending.reclassify_rows(target, classify)).await?;
            }
        }
        Ok(())
    }

    /// Checks every citation whose target has been examined. Returns the number of primaries that it called.
    async fn check_citations(&mut self, state: &Arc<ControlState>) -> io::Result<usize> {
        self.reclassify_unregistered(state).await?;
        let chains = self.list_cited_chains(state);
        let primary_count = BTreeSet::from_iter(chains.iter().map(|chain| chain.primary)).len();
        if !chains.is_empty() {
            self.check_chains(chains).await?;
        }
        if self.pending.lock().count_spilled_rows() > 0 {
            self.update_pending(PendingCitations::compact_one_file).await?;
        }
        Ok(primary_count)
    }

    /// Returns the registered chains that have pending citations and a live primary.
    fn list_cited_chains(&self, state: &ControlState) -> Vec<CitedChain> {
        let mut primaries: BTreeMap<ShardId, Option<NodeId>> = BTreeMap::new();
        let locate_chain = |target| {
            let Target::Chain(prefix) = target else {
                return None;
            };
            let stream = find_stream(state, prefix)?;
            let shard = state.get_robot_shard(stream.robot)?.id;
            let primary = (*primaries.entry(shard).or_insert_with(|| self.shared.replica.find_primary(shard)))?;
            Some(CitedChain { target, stream, primary })
        };
        let targets = self.pending.lock().list_targets();
        targets.into_iter().filter_map(locate_chain).collect()
    }

    /// Sends each primary one request with the recent citations. Further requests follow only if its
    /// response shows that the targets of older citations have arrived.
    async fn check_chains(&self, chains: Vec<CitedChain>) -> io::Result<()> {
        let mut checker = CitationChecker::new(&self.shared);
        let runs = self.update_pending(move |pending| Ok(take_speculative_runs(pending, chains))).await?;
        // A short timeout, so that a paused node does not delay the findings about others.
        let (mut candidates, mut undecided) = checker.check_runs(runs, MAX_ROUND_INTERVAL).await;
        while !candidates.is_empty() {
            let take_next_runs = move |pending: &mut PendingCitations| {
                requeue_rows(pending, undecided);
                take_decidable_runs(pending, candidates)
            };
            let runs;
            (runs, candidates) = self.update_pending(take_next_runs).await?;
            (_, undecided) = checker.check_runs(runs, CALL_TIMEOUT).await;
            let targets: BTreeSet<Target> = undecided.iter().map(|row| Target::Chain(row.chain_prefix)).collect();
            candidates.retain(|(chain, _)| !targets.contains(&chain.target));
        }
        self.queue_rows(&self.shared.control.get_state(), undecided).await
    }
}

/// Returns `rows`, which cite registered chains, to their queues.
fn requeue_rows(pending: &mut PendingCitations, rows: Vec<Row>) {
    for rows in rows.chunk_by(|left, right| left.chain_prefix == right.chain_prefix) {
        pending.insert_rows(Target::Chain(rows[0].chain_prefix), rows);
    }
}

/// Returns a run for each of `chains`, which can be empty. Together they have at most about one batch of citations.
fn take_speculative_runs(pending: &mut PendingCitations, chains: Vec<CitedChain>) -> Vec<Run> {
    let mut row_count = 0;
    let take_run = |chain: CitedChain| {
        let rows = if row_count < BATCH_ROWS { pending.take_speculative_rows(chain.target) } else { Vec::new() };
        row_count += rows.len();
        Run::new(chain, rows)
    };
    chains.into_iter().map(take_run).collect()
}

/// Takes about one batch of decidable citations, and returns the candidates that may have more.
fn take_decidable_runs(
    pending: &mut PendingCitations,
    mut candidates: Vec<Candidate>,
) -> io::Result<(Vec<Run>, Vec<Candidate>)> {
    let (mut runs, mut row_count) = (Vec::new(), 0);
    while row_count < BATCH_ROWS
        && let Some((chain, arrival)) = candidates.pop()
    {
        let (rows, has_more) = pending.take_decidable_rows(chain.target, &arrival, BATCH_ROWS)?;
        row_count += rows.len();
        if !rows.is_empty() {
            runs.push(Run::new(chain, rows));
        }
        if has_more {
            candidates.push((chain, arrival));
            break;
        }
    }
    Ok((runs, candidates))
}

impl StitcherState {
    /// Appends the citations of unexamined entries to `rows`, newest range first, and returns
    /// whether the stream is done. The caller must queue `rows` even after an error.
    async fn examine_stream(
        &self,
        state: &ControlState,
        status: &StreamStatus,
        rows: &mut Vec<Row>,
    ) -> Result<bool, StitchError> {
        let robot = state.robots.get(status.key.robot);
        let site = robot.and_then(|robot| state.sites.get(robot.get_site()?));
        let error_bound_ns = site.map_or(DEFAULT_CLOCK_ERROR_BOUND_NS, |site| site.clock_error_bound_ns);
        let policy = ClockPolicy::new(error_bound_ns, robot.map_or(i64::MIN, |robot| robot.enrolled_at));
        if status.is_forked {
            let mut progress = self.progress.lock();
            let source_index = progress.get_index(status.key) as usize;
            progress.sources[source_index].update_branches(&status.ranges);
        }
        let mut entry_count = 0;
        for &range in self.find_unexamined(status).get_ranges().iter().rev() {
            let mut next_sequence = Some(range.first);
            while let Some(first) = next_sequence {
                if entry_count >= MAX_ENTRIES_PER_STREAM_AND_ROUND || rows.len() >= BATCH_ROWS {
                    return Ok(false);
                }
                let mut records;
                (records, next_sequence) =
                    self.read_digests(&status.key, SequenceRange::new(first, range.last)).await?;
                for tombstone in records.extract_if(.., |record| crate::target::is_tombstone(record)) {
                    let mut progress = self.progress.lock();
                    let source_index = progress.get_index(status.key) as usize;
                    progress.sources[source_index].examined.insert(tombstone.summary.range.sequences);
                }
                let sequences = SequenceRange::new(first, next_sequence.map_or(range.last, |next| next - 1));
                entry_count += sequences.get_count();
                if sequences.get_count() >= records.len().max(1) as u64 * MIN_BACKLOG_RECORD_ENTRIES {
                    self.file_digests(status.key, &records).await;
                }
                let (clock, anomalies) = self.find_anomalies(status.key, &records, &policy);
                // The branches of a fork have different clocks.
                let is_forked = || {
                    self.store
                        .list_streams(status.key.robot)
                        .iter()
                        .any(|stream| stream.key == status.key && stream.is_forked)
                };
                for finding in anomalies.into_iter().filter(|_| !is_forked()) {
                    self.report_new_finding(state, finding).await?;
                }
                self.examine_records(status.key, sequences, &records, clock, rows);
                tokio::task::consume_budget().await;
            }
        }
        Ok(true)
    }

    /// Returns the monitor of `stream` after `records`, and their clock anomalies. It marks nothing as examined.
    fn find_anomalies(
        &self,
        stream: StreamKey,
        records: &[RecordMetadata],
        policy: &ClockPolicy,
    ) -> (ClockMonitor, Vec<Finding>) {
        let mut clock = {
            let mut progress = self.progress.lock();
            let source_index = progress.get_index(stream);
            progress.sources[source_index as usize].clock.clone()
        };
        let observe = |RecordMetadata { summary, .. }: &RecordMetadata| {
            let (cause, boot) = (clock.observe(summary, policy)?, summary.last.boot);
            let detail =
                format!("boot {boot}, seen at sequence {}: {}", summary.range.sequences.last, cause.describe());
            Some(Finding {
                discriminator: boot.into(),
                ..self.create_finding(FindingKind::ClockAnomaly, stream, detail)
            })
        };
        let findings = records.iter().filter_map(observe).collect();
        (clock, findings)
    }

    /// Marks the part of `records` within `sequences` as examined. Their anomalies must have been reported.
    fn examine_records(
        &self,
        stream: StreamKey,
        sequences: SequenceRange,
        records: &[RecordMetadata],
        clock: ClockMonitor,
        rows: &mut Vec<Row>,
    ) {
        self.counters.round_entry_count.fetch_add(sequences.get_count(), Ordering::Relaxed);
        let mut progress = self.progress.lock();
        progress.revision += 1;
        let source_index = progress.get_index(stream);
        let cache_capacity = self.options.max_cached_digests / (2 * progress.sources.len());
        let source = &mut progress.sources[source_index as usize];
        source.contested.remove(sequences);
        source.clock = clock;
        for record in records {
            let summary = &record.summary;
            let first_sequence = summary.range.sequences.first;
            for citation in record.iter_citation_digests() {
                let source_sequence = first_sequence + u64::from(citation.entry_index);
                if sequences.contains(source_sequence) {
                    source.add_pending(source_sequence);
                    rows.push(Row {
                        chain_prefix: u64::from_be_bytes(citation.chain_prefix),
                        target_sequence: citation.target_sequence,
                        source_sequence,
                        source_index,
                        target_boot: citation.target_boot,
                        token_digest: citation.token_digest,
                        speculation_budget: SPECULATION_BUDGET,
                    });
                }
            }
            source.digests.insert(first_sequence, record.get_token_digests(), cache_capacity);
            source.head_boot = source.head_boot.max(summary.last.boot);
            summary.range.sequences.intersect(&sequences).into_iter().for_each(|range| source.add_examined(range));
        }
    }
}
