//! Collects uploads into batches, and takes each batch through verification and a quorum write.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{ChainId, ChainRange, RobotId, Segment, StoredRecord};
use cbb_platform::{EventLoopKind, Permit, WorkClass};
use cbb_protocol::robot::{NodeMessage, Refusal, describe_unknown_key};
use cbb_storage::Priority;
use futures::future::Either;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::session_table::Session;
use super::verification::{Candidate, Origin, Verdict, verify_segments};
use crate::context::Context;
use crate::scheduler::{get_cost, get_flow};
use crate::{WriteError, stats};

/// A batch costs about a millisecond of CPU in wake-ups and messages, whatever its size. So it
/// starts only at this size, after its interval, or for an urgent segment; it ends at twice the size.
const LIVE_BATCH_BYTES: usize = 320 << 10;
const BACKLOG_BATCH_BYTES: usize = 2 << 20;
const BACKLOG_BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// An event loop verifies no batch that decompresses to more than this, and spends at most one part in
/// [`INLINE_TIME_DIVISOR`] of its time on verification. The rest is for its sockets.
const MAX_INLINE_BYTES: usize = 2 << 20;
const INLINE_TIME_DIVISOR: u32 = 2;
/// After its acknowledgement, backlog keeps its share of the budget for at most this long while the
/// third replica writes it. Outrunning a healthy replica would only turn writes into costlier repairs.
const THIRD_COPY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a robot keeps back a segment whose comparison needs an unavailable archive.
const ARCHIVE_RETRY_MS: u32 = 5000;

/// Why a submitted segment or entry was not saved.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// Submitting it again cannot succeed.
    #[error("{0}")]
    Invalid(String),
    /// Submitting it again may succeed.
    #[error("{0}")]
    Unavailable(String),
}

impl From<WriteError> for SubmitError {
    fn from(error: WriteError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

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
    pub(super) session: Arc<Session>,
    /// The segment's position among those of its connection.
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

    fn refuse(&self, context: &Context, refusal: Refusal) {
        let counter = match refusal {
            Refusal::Invalid { .. } => &context.stats.invalid_segments,
            Refusal::Unavailable { .. } => &context.stats.unavailable_segments,
            Refusal::Deferred { .. } => &context.stats.deferred_segments,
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

pub(super) fn start(context: &Arc<Context>, queues: Queues) {
    let executor = &context.platform.executor;
    for (index, queue) in queues.0.into_iter().enumerate() {
        let (class, event_loop) = match index {
            0 => (UploadClass::Backlog, executor.select_event_loop(EventLoopKind::BulkWrites)),
            1 => (UploadClass::Prioritized, executor.select_event_loop(EventLoopKind::BulkWrites)),
            _ => (UploadClass::Live, executor.get_event_loop(EventLoopKind::Live, index - FIRST_LIVE_PIPELINE)),
        };
        context.tasks.spawn_on(&event_loop, collect_batches(context.clone(), class, index, queue));
    }
}

async fn collect_batches(
    context: Arc<Context>,
    class: UploadClass,
    index: usize,
    mut queue: mpsc::UnboundedReceiver<Upload>,
) {
    let interval =
        if class == UploadClass::Live { context.options.live_batch_interval } else { BACKLOG_BATCH_INTERVAL };
    let (pipeline, mut next_inline_time) = (&context.ingest.pipelines.0[index], Instant::now());
    while let Some(first) = queue.recv().await {
        let _ = tokio::time::timeout_at(first.arrived_at + interval, pipeline.is_due.notified()).await;
        let mut next = Some(first);
        while next.is_some() {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while let Some(upload) = next.take_if(|_| batch_bytes < 2 * class.get_batch_bytes()) {
                batch_bytes += get_cost(upload.bytes.len());
                batch.push(upload);
                next = queue.try_recv().ok();
            }
            pipeline.queued_bytes.fetch_sub(batch_bytes, Ordering::Relaxed);
            let verdicts = start_verification(&context, class, &batch, &mut next_inline_time);
            context.tasks.spawn(process_batch(context.clone(), class, batch, verdicts));
        }
    }
}

/// Verifies a small live batch on this thread, where its bytes are in the cache, unless the thread has
/// used its share of time until `next_inline_time`. Every other batch goes to a pool.
fn start_verification(
    context: &Arc<Context>,
    class: UploadClass,
    uploads: &[Upload],
    next_inline_time: &mut Instant,
) -> impl Future<Output = Vec<Verdict>> + use<> {
    let candidates: Vec<_> =
        uploads.iter().map(|upload| Candidate::new(upload.session.robot, &upload.bytes, Origin::Robot)).collect();
    let is_small = candidates.iter().map(Candidate::get_uncompressed_length).sum::<usize>() <= MAX_INLINE_BYTES;
    let (state, received_at, start) = (context.control.get_state(), context.get_receipt_time(), Instant::now());
    let work_class = match class {
        UploadClass::Live if start >= *next_inline_time && is_small => {
            let verdicts = verify_segments(context, &state, candidates, received_at);
            *next_inline_time = start + start.elapsed() * INLINE_TIME_DIVISOR;
            return Either::Left(std::future::ready(verdicts));
        }
        _ => class.get_work_class(),
    };
    let job_context = context.clone();
    Either::Right(
        context
            .platform
            .run_blocking(work_class, move || verify_segments(&job_context, &state, candidates, received_at)),
    )
}

async fn process_batch(
    context: Arc<Context>,
    class: UploadClass,
    uploads: Vec<Upload>,
    verdicts: impl Future<Output = Vec<Verdict>>,
) {
    let (started_at, verdicts) = (Instant::now(), verdicts.await);
    let (mut accepted, mut records) = (Vec::with_capacity(uploads.len()), Vec::with_capacity(uploads.len()));
    for (upload, verdict) in uploads.into_iter().zip(verdicts) {
        match context.accept_routine_segment(verdict) {
            Ok(record) => {
                accepted.push(upload);
                records.push(((record.get_summary().stream.chain, record.get_summary().range), record));
            }
            // Findings and registrations wait for the control plane, so they must not hold up the batch.
            Err(verdict) => {
                // Nor may they keep a part of the window.
                if class == UploadClass::Live {
                    context.release_live_window(std::slice::from_ref(&upload), None);
                }
                let task_context = context.clone();
                context.tasks.spawn(async move {
                    let context = task_context;
                    let Session { robot, description, .. } = &*upload.session;
                    let resolve = async {
                        let record = context
                            .resolve_verdict(*robot, &upload.bytes, *verdict, Origin::Robot, description)
                            .await?;
                        // The record of a disputed chain has another chain id than the segment.
                        let chain = Segment::parse(upload.bytes.clone()).expect("the segment was verified").chain;
                        let (range, result) = (record.get_summary().range, context.save_originals(record).await);
                        Ok((
                            (chain, range),
                            result.map_err(|error| context.create_unavailable_refusal(error.to_string()))?,
                        ))
                    };
                    match resolve.await {
                        Ok(record) => {
                            save_uploads(&context, class, vec![upload], vec![record], Instant::now(), |_| {}).await
                        }
                        Err(refusal) => upload.refuse(&context, refusal),
                    }
                });
            }
        }
    }
    let release_window = |uploads: &[Upload]| {
        if class == UploadClass::Live {
            let first_arrival = uploads.iter().map(|upload| upload.arrived_at).min();
            context.release_live_window(uploads, first_arrival.map(|arrived_at| arrived_at.elapsed()));
        }
    };
    save_uploads(&context, class, accepted, records, started_at, release_window).await;
}

/// `records` has, for each of `uploads`, the chain and range to acknowledge, and the record to save.
/// Calls `on_answered` when all uploads have their answers.
async fn save_uploads(
    context: &Arc<Context>,
    class: UploadClass,
    uploads: Vec<Upload>,
    records: Vec<((ChainId, ChainRange), StoredRecord)>,
    started_at: Instant,
    on_answered: impl FnOnce(&[Upload]),
) {
    let (priority, lane_stats) = match class {
        UploadClass::Live => (Priority::Live, &context.stats.live),
        UploadClass::Prioritized | UploadClass::Backlog => (Priority::Bulk, &context.stats.backlog),
    };
    let (ranges, records): (Vec<_>, Vec<_>) = records.into_iter().unzip();
    let answer_upload = |index: usize, outcome: Result<(), WriteError>| {
        let (upload, (chain, range)) = (&uploads[index], ranges[index]);
        match outcome {
            Ok(()) => {
                lane_stats.count_segment(range.sequences.get_count(), upload.bytes.len(), upload.arrived_at.elapsed());
                upload.send_answer(NodeMessage::Saved {
                    chain,
                    range,
                    is_forked: context.reporter.is_chain_forked(&chain),
                });
            }
            // A deferral lets the robot's other segments pass this one.
            Err(error @ WriteError::NeedsArchive) => {
                upload.refuse(context, Refusal::Deferred { cause: error.to_string(), retry_after_ms: ARCHIVE_RETRY_MS })
            }
            Err(error) => upload.refuse(context, context.create_unavailable_refusal(error.to_string())),
        }
    };
    let stragglers = context.write_records(records, priority).wait_for_quorums(answer_upload).await;
    if class == UploadClass::Backlog {
        context.platform.scheduler.set_backlog_delay(started_at.elapsed());
    }
    let mut stragglers = std::pin::pin!(stragglers);
    let is_complete =
        class == UploadClass::Backlog && tokio::time::timeout(THIRD_COPY_TIMEOUT, &mut stragglers).await.is_ok();
    on_answered(&uploads);
    drop(uploads);
    if !is_complete {
        stragglers.await;
    }
}

impl Context {
    fn release_live_window(&self, uploads: &[Upload], max_latency: Option<Duration>) {
        self.live_admission.release_window(uploads.iter().map(|upload| upload.bytes.len()), max_latency);
        self.submit_admitted_uploads();
    }

    /// Starts the waiting live uploads that fit the window. Call it whenever the window may have grown.
    pub fn submit_admitted_uploads(&self) {
        for upload in self.live_admission.take_admitted_uploads() {
            self.ingest.pipelines.submit(UploadClass::Live, upload);
        }
    }

    /// Verifies and saves a segment that a user, not the robot, delivers.
    pub async fn submit_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: Bytes,
        submitted_by: &str,
    ) -> Result<ChainRange, SubmitError> {
        let flow = get_flow(WorkClass::Repair, self.get_robot_site(robot));
        let _permit = self.platform.scheduler.transfers.acquire(flow, bytes.len()).await;
        let result = self.save_salvaged_segment(robot, &bytes, submitted_by).await;
        // Nobody can prove the key of a spool without its key entry, so the entries count as unsealed.
        if let Err(SubmitError::Unavailable(cause)) = &result
            && let Ok(segment) = Segment::parse(bytes)
            && segment.seals.iter().any(|seal| *cause == describe_unknown_key(seal.key_id))
        {
            self.save_salvaged_segment(robot, &segment.replace_seals(&[]), submitted_by).await?;
            return Err(SubmitError::Invalid(format!("{cause}; the entries are saved without their seals")));
        }
        result
    }

    async fn save_salvaged_segment(
        self: &Arc<Self>,
        robot: RobotId,
        bytes: &Bytes,
        submitted_by: &str,
    ) -> Result<ChainRange, SubmitError> {
        let verdict = self.verify_segment(robot, bytes, Origin::Salvage).await;
        let result = self.resolve_verdict(robot, bytes, verdict, Origin::Salvage, submitted_by).await;
        let record = result.map_err(|refusal| match refusal {
            Refusal::Invalid { cause } => SubmitError::Invalid(cause),
            Refusal::Unavailable { cause, .. } | Refusal::Deferred { cause, .. } => SubmitError::Unavailable(cause),
        })?;
        let range = record.get_summary().range;
        self.save_records(vec![self.save_originals(record).await?]).await?;
        Ok(range)
    }
}
