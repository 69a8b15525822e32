//! Collects uploads into batches, and takes each batch through verification and a quorum write.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{ChainId, ChainRange, Segment, StoredRecord, StreamClass};
use cbb_platform::{Clock, EventLoopKind, Permit, WorkClass};
use cbb_protocol::robot::{NodeMessage, Refusal};
use cbb_storage::Priority;
use futures::future::Either;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout_at};

use super::registration::Registrar;
use super::revoked_copies::save_originals;
use super::session_table::RobotSession;
use super::verification::{Candidate, Origin, SegmentVerifier, Verdict, verify_segments};
use crate::findings::Reporter;
use crate::local_node::LocalNode;
use crate::quorum::QuorumWriter;
use crate::scheduler::{LiveAdmission, get_cost};
use crate::time::TimeSource;
use crate::{ReplicaOptions, WriteError, stats};

/// A batch costs about a millisecond of CPU in wake-ups and messages, whatever its size. So it
/// starts only at this size, after its interval, or for an urgent segment; it ends at twice the size.
const LIVE_BATCH_BYTES: usize = 320 << 10;
/// A live batch that is smaller than this after its interval waits for the next shared tick.
const SMALL_BATCH_BYTES: usize = 128 << 10;
const BACKLOG_BATCH_BYTES: usize = 2 << 20;
const BACKLOG_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// An event loop verifies no batch that decompresses to more than this, and spends at most one part in
/// [`INLINE_TIME_DIVISOR`] of its time on verification. The rest is for its sockets.
const MAX_INLINE_BYTES: usize = 2 << 20;
const INLINE_TIME_DIVISOR: u32 = 2;
/// Backlog does not wait for third copies when all of them have been late for this long.
const THIRD_COPY_LAG_DURATION: Duration = Duration::from_millis(300);
/// How long a robot keeps back a segment whose comparison needs an unavailable archive.
const ARCHIVE_RETRY_MS: u32 = 5000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum UploadClass {
    Live,
    Prioritized,
    Backlog,
}

impl UploadClass {
    pub fn get_work_class(self) -> WorkClass {
        match self {
            Self::Live => WorkClass::Live,
            Self::Prioritized => WorkClass::Repair,
            Self::Backlog => WorkClass::Backlog,
        }
    }

    fn get_batch_bytes(self) -> usize {
        if self == Self::Live { LIVE_BATCH_BYTES } else { BACKLOG_BATCH_BYTES }
    }
}

/// A segment that waits for its answer.
pub(crate) struct Upload {
    pub(super) session: Arc<RobotSession>,
    /// The segment's index among the segments of its connection.
    pub(super) index: u64,
    pub(super) bytes: Bytes,
    pub(super) is_expedited: bool,
    pub(super) arrived_at: Instant,
    /// The event loop of the connection, on which a live segment is processed.
    pub(super) event_loop_index: usize,
    pub(super) permits: Vec<Permit>,
}

impl Upload {
    fn send_answer(&self, message: NodeMessage) {
        self.session.send(message, get_cost(self.bytes.len()));
    }

    fn refuse(&self, processor: &UploadProcessor, refusal: Refusal) {
        let counter = match refusal {
            Refusal::Invalid { .. } => &processor.node.stats.invalid_segments,
            Refusal::Unavailable { .. } => &processor.node.stats.unavailable_segments,
            Refusal::Deferred { .. } => &processor.node.stats.deferred_segments,
        };
        stats::add(counter, 1);
        let segment = Segment::parse(self.bytes.clone()).ok().map(|segment| (segment.chain, segment.sequences));
        self.send_answer(NodeMessage::Refused { index: self.index, segment, refusal });
    }
}

struct Pipeline {
    /// Bounded by admission.
    sender: mpsc::UnboundedSender<Upload>,
    queued_bytes: AtomicUsize,
    is_due: Notify,
}

impl Pipeline {
    /// Waits until the live batch whose first segment came at `arrived_at` is due.
    ///
    /// A small batch waits for a multiple of `small_batch_interval` on the wall clock. The nodes of a replica group so
    /// replicate at the same moment, and share wake-ups and syncs. Clocks that differ only lose that saving.
    /// A node that `is_writing_backlog` is awake anyway, and needs that time for the queues of the backlog.
    async fn wait_for_live_batch(
        &self,
        arrived_at: Instant,
        is_writing_backlog: bool,
        options: &ReplicaOptions,
        clock: &dyn Clock,
    ) {
        let is_due = timeout_at(arrived_at + options.live_batch_interval, self.is_due.notified()).await.is_ok();
        if !is_due && !is_writing_backlog && self.queued_bytes.load(Ordering::Relaxed) < SMALL_BATCH_BYTES {
            let arrival_time = clock.get_wall_time().saturating_sub(arrived_at.elapsed().as_nanos() as i64);
            let phase = arrival_time.checked_rem_euclid(options.small_batch_interval.as_nanos() as i64).unwrap_or(0);
            let tick = arrived_at + options.small_batch_interval - Duration::from_nanos(phase as u64);
            if tick > Instant::now() {
                let _ = timeout_at(tick, self.is_due.notified()).await;
            }
        }
    }
}

/// The pipelines of backlog and of prioritized backlog, and then one for each live event loop.
pub(super) struct Pipelines(Vec<Pipeline>);

const FIRST_LIVE_PIPELINE: usize = 2;

/// The receiving ends of [`Pipelines`].
pub(crate) struct Queues(Vec<mpsc::UnboundedReceiver<Upload>>);

impl Pipelines {
    pub fn new(event_loop_count: usize) -> (Self, Queues) {
        let create_pipeline = |_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            (Pipeline { sender, queued_bytes: 0.into(), is_due: Notify::new() }, receiver)
        };
        let (pipelines, receivers) = (0..FIRST_LIVE_PIPELINE + event_loop_count).map(create_pipeline).unzip();
        (Self(pipelines), Queues(receivers))
    }

    /// Queues an admitted `upload`.
    pub fn submit(&self, class: UploadClass, upload: Upload) {
        let is_expedited = upload.is_expedited;
        let pipeline = &self.0[match class {
            UploadClass::Backlog => 0,
            UploadClass::Prioritized => 1,
            UploadClass::Live => FIRST_LIVE_PIPELINE + upload.event_loop_index,
        }];
        let cost = get_cost(upload.bytes.len());
        let queued_bytes = pipeline.queued_bytes.fetch_add(cost, Ordering::Relaxed);
        // The receiver is gone only after shutdown, when no answer is owed.
        let _ = pipeline.sender.send(upload);
        let fills_batch = (queued_bytes..queued_bytes + cost).contains(&class.get_batch_bytes());
        if fills_batch || (is_expedited && class == UploadClass::Live) {
            pipeline.is_due.notify_one();
        }
    }
}

/// Takes the uploads of all connections from their admission to their answers.
pub(super) struct UploadProcessor {
    node: Arc<LocalNode>,
    time: Arc<TimeSource>,
    reporter: Arc<Reporter>,
    quorum: Arc<QuorumWriter>,
    verifier: Arc<SegmentVerifier>,
    registrar: Arc<Registrar>,
    pub pipelines: Pipelines,
    pub live_admission: Arc<LiveAdmission<Upload>>,
    /// Since when the third copy of every batch of backlog has been late.
    third_copies_late_since: Mutex<Option<Instant>>,
}

pub(super) fn start(processor: &Arc<UploadProcessor>, queues: Queues) {
    let executor = &processor.node.platform.executor;
    for (index, queue) in queues.0.into_iter().enumerate() {
        let (class, event_loop) = match index {
            0 => (UploadClass::Backlog, executor.select_event_loop(EventLoopKind::BulkWrites)),
            1 => (UploadClass::Prioritized, executor.select_event_loop(EventLoopKind::BulkWrites)),
            _ => (UploadClass::Live, executor.get_event_loop(EventLoopKind::Live, index - FIRST_LIVE_PIPELINE)),
        };
        processor.node.tasks.spawn_on(&event_loop, collect_batches(processor.clone(), class, index, queue));
    }
}

async fn collect_batches(
    processor: Arc<UploadProcessor>,
    class: UploadClass,
    index: usize,
    mut queue: mpsc::UnboundedReceiver<Upload>,
) {
    let (pipeline, mut next_inline_time) = (&processor.pipelines.0[index], Instant::now());
    while let Some(first) = queue.recv().await {
        match class {
            UploadClass::Live => {
                let (LocalNode { options, platform, .. }, quorum) = (&*processor.node, &processor.quorum);
                pipeline
                    .wait_for_live_batch(first.arrived_at, quorum.is_writing_backlog(), options, &*platform.clock)
                    .await
            }
            _ => drop(timeout_at(first.arrived_at + BACKLOG_BATCH_INTERVAL, pipeline.is_due.notified()).await),
        }
        let mut next = Some(first);
        while next.is_some() {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while let Some(upload) = next.take_if(|_| batch_bytes < 2 * class.get_batch_bytes()) {
                batch_bytes += get_cost(upload.bytes.len());
                batch.push(upload);
                next = queue.try_recv().ok();
            }
            pipeline.queued_bytes.fetch_sub(batch_bytes, Ordering::Relaxed);
            let verdicts = start_verification(&processor, class, &batch, &mut next_inline_time);
            processor.node.tasks.spawn(process_batch(processor.clone(), class, batch, verdicts));
        }
    }
}

/// Verifies a small live batch on this thread, where its bytes are in the cache, unless the thread has
/// used its share of time until `next_inline_time`. Every other batch goes to a pool.
fn start_verification(
    processor: &Arc<UploadProcessor>,
    class: UploadClass,
    uploads: &[Upload],
    next_inline_time: &mut Instant,
) -> impl Future<Output = Vec<Verdict>> + use<> {
    let candidates: Vec<_> =
        uploads.iter().map(|upload| Candidate::new(upload.session.robot, &upload.bytes, Origin::Robot)).collect();
    let is_small = candidates.iter().map(Candidate::get_uncompressed_length).sum::<usize>() <= MAX_INLINE_BYTES;
    let (state, received_at, start) =
        (processor.node.control.get_state(), processor.time.get_receipt_time(), Instant::now());
    let work_class = match class {
        UploadClass::Live if start >= *next_inline_time && is_small => {
            let verdicts = verify_segments(&processor.verifier, &state, candidates, received_at);
            *next_inline_time = start + start.elapsed() * INLINE_TIME_DIVISOR;
            return Either::Left(std::future::ready(verdicts));
        }
        _ => class.get_work_class(),
    };
    let job_processor = processor.clone();
    Either::Right(
        processor.node.platform.run_blocking(work_class, move || {
            verify_segments(&job_processor.verifier, &state, candidates, received_at)
        }),
    )
}

async fn process_batch(
    processor: Arc<UploadProcessor>,
    class: UploadClass,
    uploads: Vec<Upload>,
    verdicts: impl Future<Output = Vec<Verdict>>,
) {
    let (started_at, verdicts) = (Instant::now(), verdicts.await);
    let (mut accepted, mut records) = (Vec::with_capacity(uploads.len()), Vec::with_capacity(uploads.len()));
    for (upload, verdict) in uploads.into_iter().zip(verdicts) {
        match processor.registrar.accept_routine_segment(verdict) {
            Ok(record) => {
                if let Err(refusal) = processor.registrar.check_payload_quota(&upload.session, &record) {
                    if class == UploadClass::Live {
                        processor.release_live_window(std::slice::from_ref(&upload), None);
                    }
                    upload.refuse(&processor, refusal);
                    continue;
                }
                accepted.push(upload);
                records.push(((record.get_summary().stream.chain, record.get_summary().range), record));
            }
            // Findings and registrations wait for the control plane, so they must not hold up the batch.
            Err(verdict) => {
                // Nor may they keep a part of the window.
                if class == UploadClass::Live {
                    processor.release_live_window(std::slice::from_ref(&upload), None);
                }
                let task_processor = processor.clone();
                processor.node.tasks.spawn(async move {
                    let processor = task_processor;
                    let RobotSession { robot, description, .. } = &*upload.session;
                    let resolve = async {
                        processor.registrar.disputes.transfer_shared_key(&upload.session, &upload.bytes).await?;
                        let record = processor
                            .registrar
                            .resolve_verdict(*robot, &upload.bytes, *verdict, Origin::Robot, description)
                            .await?;
                        // The record of a disputed chain has another chain id than the segment.
                        let chain = Segment::parse(upload.bytes.clone()).expect("the segment was verified").chain;
                        let (range, result) = (
                            record.get_summary().range,
                            save_originals(&processor.node, &processor.quorum, record).await,
                        );
                        Ok((
                            (chain, range),
                            result.map_err(|error| processor.node.create_unavailable_refusal(error.to_string()))?,
                        ))
                    };
                    match resolve.await {
                        // This node need not be a replica of another robot's shard.
                        Ok(((chain, range), record)) if record.get_summary().stream.robot != *robot => {
                            match processor.quorum.save_records(vec![record]).await {
                                Ok(()) => upload.send_answer(NodeMessage::Saved { chain, range, is_forked: false }),
                                Err(error) => upload
                                    .refuse(&processor, processor.node.create_unavailable_refusal(error.to_string())),
                            }
                        }
                        Ok(record) => {
                            save_uploads(&processor, class, vec![upload], vec![record], Instant::now(), |_| {}).await
                        }
                        Err(refusal) => upload.refuse(&processor, refusal),
                    }
                });
            }
        }
    }
    let release_window = |uploads: &[Upload]| {
        if class == UploadClass::Live {
            let first_arrival = uploads.iter().map(|upload| upload.arrived_at).min();
            processor.release_live_window(uploads, first_arrival.map(|arrived_at| arrived_at.elapsed()));
        }
    };
    save_uploads(&processor, class, accepted, records, started_at, release_window).await;
}

/// `records` has, for each of `uploads`, the chain and range to acknowledge, and the record to save.
/// Calls `on_answered` when all uploads have their answers.
async fn save_uploads(
    processor: &Arc<UploadProcessor>,
    class: UploadClass,
    uploads: Vec<Upload>,
    records: Vec<((ChainId, ChainRange), StoredRecord)>,
    started_at: Instant,
    on_answered: impl FnOnce(&[Upload]),
) {
    let (priority, lane_stats) = match class {
        UploadClass::Live => (Priority::Live, &processor.node.stats.live),
        UploadClass::Prioritized | UploadClass::Backlog => (Priority::Bulk, &processor.node.stats.backlog),
    };
    let (ranges, records): (Vec<_>, Vec<_>) = records.into_iter().unzip();
    let has_payloads =
        Vec::from_iter(records.iter().map(|record| record.get_summary().stream.class == StreamClass::Payloads));
    let answer_upload = |index: usize, outcome: Result<(), WriteError>| {
        let (upload, (chain, range)) = (&uploads[index], ranges[index]);
        match outcome {
            Ok(()) if has_payloads[index] => {
                // The chain's own segments count the entries.
                lane_stats.count_segment(0, upload.bytes.len(), upload.arrived_at.elapsed());
                upload.send_answer(NodeMessage::PayloadsSaved { chain, range });
            }
            Ok(()) => {
                lane_stats.count_segment(range.sequences.get_count(), upload.bytes.len(), upload.arrived_at.elapsed());
                upload.send_answer(NodeMessage::Saved {
                    chain,
                    range,
                    is_forked: processor.reporter.is_chain_forked(&chain),
                });
            }
            // A deferral lets the robot's other segments pass this one.
            Err(error @ WriteError::NeedsArchive) => upload
                .refuse(processor, Refusal::Deferred { cause: error.to_string(), retry_after_ms: ARCHIVE_RETRY_MS }),
            Err(error) => upload.refuse(processor, processor.node.create_unavailable_refusal(error.to_string())),
        }
    };
    let stragglers = processor.quorum.write_records(records, priority).wait_for_quorums(answer_upload).await;
    let quorum_delay = started_at.elapsed();
    if class == UploadClass::Live && !uploads.is_empty() {
        let min_delay = &mut *processor.node.min_live_write_delay.lock();
        *min_delay = Some(min_delay.map_or(quorum_delay, |delay| delay.min(quorum_delay)));
    }
    on_answered(&uploads);
    if class == UploadClass::Backlog && !uploads.is_empty() {
        processor.node.platform.scheduler.set_backlog_delay(quorum_delay);
        return wait_for_third_copies(processor, uploads, quorum_delay, stragglers).await;
    }
    drop(uploads);
    stragglers.await;
}

/// Keeps the permits of `uploads` while the third replica writes them, since a repair would cost more. A replica that
/// needs over twice the `quorum_delay` must not pace the others, and fetches what it misses. Even that wait would halve
/// the rate, so it ends while such a replica stays late.
async fn wait_for_third_copies(
    processor: &UploadProcessor,
    mut uploads: Vec<Upload>,
    quorum_delay: Duration,
    stragglers: impl Future<Output = ()>,
) {
    let (late_since, count) = (&processor.third_copies_late_since, uploads.len());
    if late_since.lock().is_some_and(|since| since.elapsed() >= THIRD_COPY_LAG_DURATION) {
        uploads.clear();
    }
    let mut stragglers = std::pin::pin!(stragglers);
    let is_complete = tokio::time::timeout(quorum_delay, &mut stragglers).await.is_ok();
    tracing::debug!(?quorum_delay, is_complete, count, "saved backlog");
    drop(uploads);
    if is_complete {
        *late_since.lock() = None;
    } else {
        late_since.lock().get_or_insert_with(Instant::now);
        stragglers.await;
    }
}

impl UploadProcessor {
    pub fn new(
        node: &Arc<LocalNode>,
        time: &Arc<TimeSource>,
        reporter: &Arc<Reporter>,
        quorum: &Arc<QuorumWriter>,
        verifier: &Arc<SegmentVerifier>,
        registrar: &Arc<Registrar>,
        pipelines: Pipelines,
    ) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            time: time.clone(),
            reporter: reporter.clone(),
            quorum: quorum.clone(),
            verifier: verifier.clone(),
            registrar: registrar.clone(),
            pipelines,
            live_admission: Arc::new(LiveAdmission::new(node.options.live_budget_bytes, node.overload.clone())),
            third_copies_late_since: Mutex::default(),
        })
    }

    fn release_live_window(&self, uploads: &[Upload], max_latency: Option<Duration>) {
        self.live_admission.release_window(uploads.iter().map(|upload| upload.bytes.len()), max_latency);
        self.submit_admitted_uploads();
    }

    /// Starts the waiting live uploads that fit the window. Call it whenever the window may have grown.
    pub fn submit_admitted_uploads(&self) {
        for upload in self.live_admission.take_admitted_uploads() {
            self.pipelines.submit(UploadClass::Live, upload);
        }
    }
}

#[cfg(test)]
mod tests {
    use cbb_platform::TokioClock;

    use super::*;

    /// Returns the wait of a batch of `byte_count` that starts at `phase_ms` after a tick.
    async fn measure_wait_ms(phase_ms: i64, byte_count: usize, urgent_delay_ms: u64) -> u128 {
        let (pipelines, options) = (Pipelines::new(1).0, ReplicaOptions::new("quarantine".into()));
        let (pipeline, start) = (&pipelines.0[FIRST_LIVE_PIPELINE], Instant::now());
        pipeline.queued_bytes.store(byte_count, Ordering::Relaxed);
        let submit_urgent_segment = async {
            tokio::time::sleep(Duration::from_millis(urgent_delay_ms)).await;
            pipeline.is_due.notify_one();
        };
        let wait_for_batch = async {
            pipeline.wait_for_live_batch(start, false, &options, &TokioClock::new(phase_ms * 1_000_000)).await;
            start.elapsed().as_millis()
        };
        tokio::join!(biased; wait_for_batch, submit_urgent_segment).0
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_small_batch_without_an_urgent_segment_waits_for_the_shared_tick() {
        assert_eq!(measure_wait_ms(2, 3000, 100).await, 34);
        assert_eq!(measure_wait_ms(36 + 10, 3000, 100).await, 26);
        assert_eq!(measure_wait_ms(30, 3000, 100).await, 12);
        assert_eq!(measure_wait_ms(2, SMALL_BATCH_BYTES, 100).await, 12);
        assert_eq!(measure_wait_ms(2, 3000, 5).await, 5);
        assert_eq!(measure_wait_ms(2, 3000, 20).await, 20);
    }

    #[tokio::test(start_paused = true)]
    async fn small_batch_does_not_wait_for_the_shared_tick_beside_backlog() {
        let (pipelines, options, start) =
            (Pipelines::new(1).0, ReplicaOptions::new("quarantine".into()), Instant::now());
        pipelines.0[FIRST_LIVE_PIPELINE].wait_for_live_batch(start, true, &options, &TokioClock::new(2_000_000)).await;
        assert_eq!(start.elapsed(), options.live_batch_interval);
    }
}
