//! The task that seals the chain, writes the spool and hands durable segments to the live lane.

use std::sync::Arc;
use std::time::Duration;

use cbb_platform::{Platform, WorkClass};
use tokio::time::{Instant, sleep, sleep_until};

use crate::chain_writer::ClosedSegment;
use crate::shared::Shared;
use crate::spool::{EncodedSegment, SpoolDirectory, SpoolWriter};

const WRITE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// More than this at once is a burst, which gains nothing from being expedited.
const MAX_EXPEDITED_BYTES: u64 = 64 << 10;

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
    /// Whether the segments should be expedited.
    Segments(Vec<ClosedSegment>, bool),
    Tail(EncodedSegment),
    None,
}

impl Schedule {
    fn take_work(&mut self, shared: &Shared, now: Instant) -> Work {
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
        let is_expedited = chain.is_seal_due() && chain.get_unwritten_bytes() < MAX_EXPEDITED_BYTES;
        let is_period_over = now >= self.seal_at;
        if is_period_over && self.is_idle {
            chain.record_idle_heartbeat(recording.spool_bytes);
            self.seal_at = now + heartbeat_interval;
        } else if is_period_over && !chain.has_unsealed_entry() {
            (self.is_idle, recording.is_writer_idle) = (true, true);
            (self.seal_at, self.tail_at) = (now + heartbeat_interval.saturating_sub(seal_interval), None);
        } else if is_period_over {
            self.seal_at = Some(self.seal_at + seal_interval).filter(|&at| at > now).unwrap_or(now + seal_interval);
            self.tail_at = options.get_tail_interval().map(|interval| now + interval);
        }
        if is_period_over || chain.is_seal_due() || recording.should_stop_writer {
            chain.close_segment();
            return Work::Segments(chain.take_closed_segments(), is_expedited);
        }
        if self.tail_at.is_some_and(|tail_at| now >= tail_at) {
            self.tail_at = options.get_tail_interval().map(|interval| now + interval);
            let sequence = chain.get_head().sequence;
            if std::mem::replace(&mut self.tail_sequence, sequence) != sequence {
                return chain.encode_tail().map_or(Work::None, Work::Tail);
            }
        }
        Work::None
    }

    fn get_deadline(&self) -> Instant {
        self.tail_at.map_or(self.seal_at, |tail_at| tail_at.min(self.seal_at))
    }
}

/// What moves to a blocking job and back.
struct DiskState {
    spool: Arc<SpoolDirectory>,
    writer: SpoolWriter,
    /// Segments whose write has not succeeded yet.
    unwritten: Vec<EncodedSegment>,
    is_fork_marked: bool,
}

/// Runs until `should_stop_writer` is set. Disk access runs on the executor of `platform`.
pub(crate) async fn run_writer(
    shared: Arc<Shared>,
    platform: Platform,
    spool: Arc<SpoolDirectory>,
    writer: SpoolWriter,
    unwritten: Vec<EncodedSegment>,
) {
    let mut disk = Box::new(DiskState { spool, writer, unwritten, is_fork_marked: false });
    let mut schedule = Schedule { is_idle: false, seal_at: Instant::now(), tail_at: None, tail_sequence: 0 };
    let mut timer = std::pin::pin!(sleep_until(schedule.seal_at));
    loop {
        let should_stop = shared.recording.lock().should_stop_writer;
        let work = match schedule.take_work(&shared, Instant::now()) {
            Work::Tail(_) | Work::None if !disk.unwritten.is_empty() => Work::Segments(Vec::new(), false),
            work => work,
        };
        let job_shared = shared.clone();
        match work {
            Work::Segments(segments, is_expedited) => {
                let now = Instant::now();
                let job = move || {
                    write_segments(&job_shared, &mut disk, segments, is_expedited, should_stop, now);
                    disk
                };
                disk = platform.run_blocking(WorkClass::Disk, job).await;
            }
            Work::Tail(tail) => {
                let job = move || {
                    // The next seal writes the same entries, and reports a failing disk.
                    let _ = disk.writer.write_tail(&tail, job_shared.config.options.sync_tail);
                    disk
                };
                disk = platform.run_blocking(WorkClass::Disk, job).await;
            }
            Work::None => {}
        }
        if should_stop {
            return;
        }
        if !disk.unwritten.is_empty() {
            sleep(WRITE_RETRY_DELAY).await;
            continue;
        }
        timer.as_mut().reset(schedule.get_deadline());
        tokio::select! {
            biased;
            () = shared.wake_writer.notified() => {}
            () = &mut timer => {}
        }
    }
}

/// Signs, compresses and durably appends `segments`, releases them, and removes saved files.
fn write_segments(
    shared: &Shared,
    disk: &mut DiskState,
    segments: Vec<ClosedSegment>,
    is_expedited: bool,
    is_last_write: bool,
    now: Instant,
) {
    let mut spare_builder = None;
    for segment in segments {
        let (encoded, builder) = segment.encode();
        disk.unwritten.push(encoded);
        spare_builder = Some(builder);
    }
    if !disk.unwritten.is_empty() && std::mem::take(&mut shared.recording.lock().should_close_journal) {
        disk.writer.close_journal();
    }
    let uplink = shared.uplink.lock();
    let is_forked = uplink.is_forked;
    let removable_files = uplink.index.list_removable_files();
    // Acknowledgements are made durable before their files go, so that the next boot can tell a
    // saved range from a lost one.
    let saved_ranges = (is_last_write || !removable_files.is_empty()).then(|| uplink.index.get_saved_ranges().clone());
    drop(uplink);
    if is_forked && !disk.is_fork_marked {
        disk.is_fork_marked = disk.spool.mark_forked(shared.chain).is_ok();
    }
    let has_frames = !disk.unwritten.is_empty() || saved_ranges.is_some();
    let result = has_frames.then(|| disk.writer.append_segments(&disk.unwritten, saved_ranges.as_ref())).transpose();

    let mut uplink = shared.uplink.lock();
    if let Ok(Some((file, length, frames))) = &result {
        uplink.index.add_frames(*file, *length, frames.clone());
        for (frame, segment) in frames.iter().zip(&disk.unwritten) {
            uplink.index.queue_live(*file, frame, segment.bytes.clone(), is_expedited, now);
        }
    }
    uplink.index.expire_live_segments(now);
    // The files go even after a failed write, because on a full disk nothing else makes space.
    removable_files.iter().for_each(|file| uplink.index.remove_file(*file));
    let (spool_bytes, has_backlog) = (uplink.index.get_file_bytes(), uplink.index.get_backlog_bytes() > 0);
    let is_connected = uplink.live_node.is_some();
    drop(uplink);

    let mut recording = shared.recording.lock();
    recording.spool_bytes = spool_bytes;
    if result.is_ok() {
        disk.unwritten.iter().for_each(|segment| recording.chain.mark_durable(&segment.descriptor));
    }
    if let Some(builder) = spare_builder {
        recording.chain.reuse_builder(builder);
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
}
