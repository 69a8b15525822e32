//! The task that seals the chain, writes the spool and hands durable segments to the live lane.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use cbb_format::Compression;
use cbb_platform::WorkClass;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain_writer::{ClosedSegment, recycle_builder};
use crate::shared::Shared;
use crate::source_file::{SourceFile, SourceState};
use crate::spool::{EncodedSegment, LivePriority, SEGMENT_TARGET_BYTES, SpoolDirectory, SpoolWriter};

const WRITE_RETRY_DELAY: Duration = Duration::from_millis(250);
const SOURCE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A spool without an unsaved entry accepts at least this much.
const MIN_FREE_SAVED_SPOOL_BYTES: u64 = 1 << 10;

/// Idle robots send their heartbeats at this many instants per interval. A node then wakes and syncs once
/// for many of them (`journal/decisions/idle-robots.md`).
const HEARTBEAT_PHASE_COUNT: u64 = 5;

/// Returns the time from `hlc` to the last phase that is at most `interval` later.
fn compute_heartbeat_delay(hlc: u64, interval: Duration) -> Duration {
    let interval_ns = interval.as_nanos() as u64;
    let phase_ns = interval_ns / HEARTBEAT_PHASE_COUNT;
    // `hlc` is slower than the timer, so a heartbeat can be slightly before its phase.
    let tolerance_ns = phase_ns / 32;
    Duration::from_nanos(interval_ns - ((hlc + tolerance_ns) % phase_ns).saturating_sub(tolerance_ns))
}

/// The deadlines of the writer. An active robot is sealed on a fixed period, so that recording
/// never has to wake the writer; an idle one sleeps until its next heartbeat.
struct Schedule {
    is_idle: bool,
    seal_at: Instant,
    tail_at: Option<Instant>,
    /// The last entry that was written as part of the tail.
    tail_sequence: u64,
}

enum Work {
    Segments { segments: Vec<ClosedSegment>, priority: LivePriority },
    Tail(EncodedSegment),
    Sources { state: SourceState, revision: u64 },
}

impl Schedule {
    fn take_work(&mut self, shared: &Shared, now: Instant) -> Option<Work> {
        let options = &shared.config.options;
        let seal_interval = Duration::from_millis(options.seal_interval_ms);
        let heartbeat_interval = Duration::from_millis(options.heartbeat_interval_ms);
        let recording = &mut *shared.recording.lock();
        let chain = &mut recording.chain;
        if self.is_idle && !recording.is_writer_idle {
            self.is_idle = false;
            self.seal_at = now + seal_interval;
            self.tail_at = options.get_tail_interval().map(|_| now);
        }
        // A loss that finds no space stays counted for the next attempt.
        let _ = chain.record_loss(recording.spool_bytes);
        let priority = if chain.segments.has_urgent_event() { LivePriority::Urgent } else { LivePriority::Normal };
        let mut is_period_over = now >= self.seal_at;
        if is_period_over && self.is_idle {
            chain.record_idle_entry(recording.spool_bytes);
            self.seal_at = now + compute_heartbeat_delay(chain.read_hlc(), heartbeat_interval);
        } else if is_period_over && !chain.has_unsealed_event() {
            (self.is_idle, recording.is_writer_idle, is_period_over) = (true, true, false);
            let idle_duration = chain.get_watermark_age().unwrap_or_default().max(seal_interval);
            (self.seal_at, self.tail_at) = (now + heartbeat_interval.saturating_sub(idle_duration), None);
        } else if is_period_over {
            self.seal_at = Some(self.seal_at + seal_interval).filter(|&at| at > now).unwrap_or(now + seal_interval);
            self.tail_at = options.get_tail_interval().map(|interval| now + interval);
        }
        if is_period_over || chain.segments.is_seal_due() || recording.should_stop_writer {
            if !(is_period_over && self.is_idle) {
                chain.record_due_watermark(recording.spool_bytes);
            }
            chain.close_segment();
            return Some(Work::Segments { segments: chain.segments.take_closed_segments(), priority });
        }
        if self.tail_at.is_some_and(|tail_at| now >= tail_at) {
            self.tail_at = options.get_tail_interval().map(|interval| now + interval);
            let sequence = chain.get_head().sequence;
            if std::mem::replace(&mut self.tail_sequence, sequence) != sequence {
                return chain.encode_tail().map(Work::Tail);
            }
        }
        None
    }

    fn get_deadline(&self) -> Instant {
        self.tail_at.map_or(self.seal_at, |tail_at| tail_at.min(self.seal_at))
    }
}

/// Runs until `should_stop_writer` is set, either as a task or on a thread of its own.
pub(crate) struct Writer {
    spool: Arc<SpoolDirectory>,
    writer: SpoolWriter,
    source_file: SourceFile,
    /// When a failed write of the sources is repeated.
    source_retry_at: Option<Instant>,
    /// Whether the last work was a write of the sources.
    has_written_sources: bool,
    schedule: Schedule,
    /// Segments whose write has not succeeded yet.
    unwritten: Vec<EncodedSegment>,
    is_fork_marked: bool,
    /// The part of each segment builder that stays resident.
    resident_bytes: usize,
    /// Whether the current work is the last.
    should_stop: bool,
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Writer {
    pub fn new(
        spool: Arc<SpoolDirectory>,
        writer: SpoolWriter,
        source_file: SourceFile,
        unwritten: Vec<EncodedSegment>,
    ) -> Self {
        let schedule = Schedule { is_idle: false, seal_at: Instant::now(), tail_at: None, tail_sequence: 0 };
        let source_retry_at = (!source_file.is_stored()).then(Instant::now);
        Self {
            spool,
            writer,
            source_file,
            source_retry_at,
            has_written_sources: false,
            schedule,
            unwritten,
            is_fork_marked: false,
            resident_bytes: 0,
            should_stop: false,
        }
    }

    /// Keeps two whole segments of buffers resident, so that no record call takes a page fault.
    pub fn prefault_builders(&mut self, shared: &Shared) {
        self.resident_bytes = SEGMENT_TARGET_BYTES + SEGMENT_TARGET_BYTES / 8;
        for _ in 0..2 {
            shared
                .recording
                .lock()
                .chain
                .segments
                .add_builder(recycle_builder(Default::default(), self.resident_bytes));
        }
    }

    /// Follows the runtime's clock, and accesses the disk on the platform's executor.
    pub async fn run_as_task(mut self: Box<Self>, shared: Arc<Shared>) {
        let mut timer = pin!(sleep_until(self.schedule.seal_at));
        loop {
            let now = Instant::now();
            if let Some(work) = self.take_work(&shared, now) {
                let job_shared = shared.clone();
                let job = move || {
                    self.perform_work(&job_shared, work, now);
                    self
                };
                self = shared.platform.run_blocking(WorkClass::Disk, job).await;
            }
            if self.should_stop {
                return;
            }
            if !self.unwritten.is_empty() {
                sleep(WRITE_RETRY_DELAY).await;
                continue;
            }
            timer.as_mut().reset(self.schedule.get_deadline());
            tokio::select! {
                biased;
                () = shared.wake_writer.notified() => {}
                () = &mut timer => {}
            }
        }
    }

    /// Blocks the calling thread, which wakes once per write. Also ends when `aborted` completes.
    #[expect(clippy::disallowed_methods, reason = "the simulation runs the writer as a task")]
    pub fn run_on_thread(mut self, shared: &Shared, mut aborted: oneshot::Receiver<()>) {
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        let context = &mut Context::from_waker(&waker);
        let mut notified = pin!(shared.wake_writer.notified());
        while Pin::new(&mut aborted).poll(context).is_pending() {
            let now = Instant::now();
            if let Some(work) = self.take_work(shared, now) {
                self.perform_work(shared, work, now);
            }
            if self.should_stop {
                return;
            }
            if !self.unwritten.is_empty() {
                thread::sleep(WRITE_RETRY_DELAY);
            } else if notified.as_mut().poll(context).is_ready() {
                notified.set(shared.wake_writer.notified());
            } else {
                thread::park_timeout(self.schedule.get_deadline() - Instant::now());
            }
        }
    }

    fn take_work(&mut self, shared: &Shared, now: Instant) -> Option<Work> {
        let recording = shared.recording.lock();
        let revision = recording.get_source_revision();
        let is_source_write_due = revision != recording.written_source_revision
            || self.source_retry_at.is_some_and(|retry_at| now >= retry_at);
        // Segments and sources take turns, so that many registrations delay no seal for long.
        self.has_written_sources =
            is_source_write_due && !self.has_written_sources && !recording.chain.segments.has_urgent_event();
        if is_source_write_due {
            shared.wake_writer.notify_one();
        }
        if self.has_written_sources {
            return Some(Work::Sources { state: recording.chain.get_source_state(), revision });
        }
        self.should_stop = recording.should_stop_writer;
        drop(recording);
        match self.schedule.take_work(shared, now) {
            Some(Work::Tail(_)) | None if !self.unwritten.is_empty() => {
                Some(Work::Segments { segments: Vec::new(), priority: LivePriority::Normal })
            }
            work => work,
        }
    }

    fn perform_work(&mut self, shared: &Shared, work: Work, now: Instant) {
        match work {
            Work::Segments { segments, priority } => {
                write_segments(shared, self, segments, priority, self.should_stop, now)
            }
            Work::Sources { state, revision } => {
                self.source_file.write_state(state);
                let is_stored = self.source_file.is_stored();
                self.source_retry_at = (!is_stored).then(|| now + SOURCE_RETRY_DELAY);
                let mut recording = shared.recording.lock();
                (recording.written_source_revision, recording.are_sources_stored) = (revision, is_stored);
                drop(recording);
                shared.progress.notify_waiters();
            }
            // The next seal writes the same entries, and reports a failing disk.
            Work::Tail(tail) => drop(self.writer.write_tail(&tail, shared.config.options.sync_tail)),
        }
    }
}

/// Truncates the tail files. After the last write, it also replaces the head's journal if all of that is acknowledged.
fn erase_saved_events(shared: &Shared, disk: &mut Writer, is_last_write: bool) -> Result<(), crate::ClientError> {
    disk.writer.truncate_tails()?;
    let uplink = shared.uplink.lock();
    let saved_ranges =
        (is_last_write && uplink.index.is_head_file_saved()).then(|| uplink.index.get_saved_ranges().clone());
    drop(uplink);
    let Some(saved_ranges) = saved_ranges else { return Ok(()) };
    let Some((file, length, frames)) = disk.writer.copy_head(&saved_ranges)? else { return Ok(()) };
    let mut uplink = shared.uplink.lock();
    uplink.index.add_frames(file, length, frames);
    let removable_files = uplink.index.list_removable_files();
    removable_files.iter().for_each(|file| uplink.index.remove_file(*file));
    drop(uplink);
    removable_files.into_iter().try_for_each(|file| disk.spool.remove_file(file))
}

/// Signs, compresses and durably appends `segments`, releases them, and removes saved files.
fn write_segments(
    shared: &Shared,
    disk: &mut Writer,
    segments: Vec<ClosedSegment>,
    priority: LivePriority,
    is_last_write: bool,
    now: Instant,
) {
    let mut spare_builder = None;
    for segment in segments {
        let (encoded, builder) = segment.encode(Compression::Fast);
        disk.unwritten.push(encoded);
        spare_builder = Some(recycle_builder(builder, disk.resident_bytes));
    }
    let uplink = shared.uplink.lock();
    let is_forked = uplink.is_forked;
    let removable_files = uplink.index.list_removable_files();
    // Acknowledgements are made durable before their files go, so that the next boot can tell a
    // saved range from a lost one.
    let saved_ranges = (is_last_write || !removable_files.is_empty()).then(|| uplink.index.get_saved_ranges().clone());
    let has_old_saved_segment = disk.writer.has_old_saved_segment(uplink.index.get_saved_ranges());
    drop(uplink);
    // A journal with only a frame of acknowledgements would hold no head.
    let is_new_journal = has_old_saved_segment && !disk.unwritten.is_empty();
    if is_new_journal {
        disk.writer.close_journal();
    }
    if is_forked && !disk.is_fork_marked {
        disk.is_fork_marked = disk.spool.mark_forked(shared.chain).is_ok();
    }
    let has_frames = !disk.unwritten.is_empty() || saved_ranges.is_some();
    let result = has_frames.then(|| disk.writer.append_segments(&disk.unwritten, saved_ranges.as_ref())).transpose();

    let mut uplink = shared.uplink.lock();
    if let Ok(Some((file, length, frames))) = &result {
        uplink.index.add_frames(*file, *length, frames.clone());
        for (frame, segment) in frames.iter().zip(&disk.unwritten) {
            uplink.index.queue_live(*file, frame, segment.bytes.clone(), priority, now);
        }
    }
    uplink.index.expire_live_segments(now);
    // The files go even after a failed write, because on a full disk nothing else makes space.
    removable_files.iter().for_each(|file| uplink.index.remove_file(*file));
    let (spool_bytes, has_backlog) = (uplink.index.get_file_bytes(), uplink.index.get_backlog_bytes() > 0);
    let (is_connected, is_spool_saved) = (uplink.live_node.is_some(), uplink.index.get_unsaved_entry_count() == 0);
    drop(uplink);

    let mut recording = shared.recording.lock();
    // The head's journal is removed only after a later write. If that journal alone fills the spool, as one write after
    // a stall can, there must still be space for a watermark.
    let max_saved_bytes =
        recording.chain.spool_limit.get_event_limit_bytes().saturating_sub(MIN_FREE_SAVED_SPOOL_BYTES);
    recording.spool_bytes = if is_spool_saved { spool_bytes.min(max_saved_bytes) } else { spool_bytes };
    if result.is_ok() {
        disk.unwritten.iter().for_each(|segment| recording.chain.segments.mark_durable(&segment.descriptor));
    }
    if let Some(builder) = spare_builder {
        recording.chain.segments.add_builder(builder);
    }
    let previous_error = std::mem::replace(&mut recording.spool_error, result.as_ref().err().map(ToString::to_string));
    drop(recording);
    match result {
        Ok(_) => disk.unwritten.clear(),
        Err(error) if previous_error.is_none() => tracing::error!(%error, "cannot write the spool"),
        Err(_) => {}
    }
    if is_connected {
        shared.wake_live_lane.notify_one();
    }
    if has_backlog {
        shared.wake_backlog_lane.notify_one();
    }
    shared.progress.notify_waiters();
    for file in removable_files {
        if let Err(error) = disk.spool.remove_file(file) {
            tracing::warn!(%error, "cannot remove a saved spool file");
        }
    }
    if (is_new_journal || is_last_write)
        && disk.unwritten.is_empty()
        && let Err(error) = erase_saved_events(shared, disk, is_last_write)
    {
        tracing::warn!(%error, "cannot remove acknowledged events from the spool");
    }
    let limit_bytes = disk.spool.get_limit_bytes(spool_bytes, shared.config.options.spool_limit_bytes);
    disk.writer.set_spool_limit(limit_bytes);
    shared.recording.lock().chain.spool_limit.bytes = limit_bytes;
}
