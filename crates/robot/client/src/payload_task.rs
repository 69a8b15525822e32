//! Performs the jobs of the payload buffer, and reads its segments for the backlog lane.

use std::sync::Arc;
use std::time::Duration;

use cbb_format::Compression;
use cbb_platform::WorkClass;
use tokio::time::{Instant, sleep, timeout};

use crate::ClientError;
use crate::payloads::PayloadKey;
use crate::payloads::buffer::{Contents, Job};
use crate::payloads::files::FileName;
use crate::shared::Shared;
use crate::spool::EncodedSegment;

/// Segments expire up to this much too late on a robot that writes nothing. A failed job is repeated after it.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const READ_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A shutdown has a file for each seal interval to write, and each waits for two syncs.
const SHUTDOWN_JOB_COUNT: usize = 16;
/// A shutdown gives up after this many consecutive attempts in which every job has failed.
const MAX_SHUTDOWN_ATTEMPTS: usize = 3;

/// Runs until the spool has its last write. It then stores every segment, so that a restart keeps the buffer.
pub(crate) async fn run_payload_task(shared: Arc<Shared>) {
    let (mut has_failed, mut failed_attempt_count) = (false, 0);
    while failed_attempt_count < MAX_SHUTDOWN_ATTEMPTS {
        // Each closed segment and each capture is followed by a notification.
        let progress = shared.progress.notified();
        let (jobs, is_stopping, has_upload) = {
            let recording = &mut *shared.recording.lock();
            let is_stopping = recording.should_stop_writer && recording.chain.segments.get_unwritten_bytes() == 0;
            recording.chain.update_payloads();
            let durable_count = recording.chain.segments.get_durable_count();
            let payloads = &mut recording.chain.payloads;
            let has_upload = payloads.get_next_upload_time(durable_count, Instant::now()).is_some();
            let max_count = if is_stopping { SHUTDOWN_JOB_COUNT } else { 1 };
            (payloads.take_jobs(durable_count, is_stopping, max_count), is_stopping, has_upload)
        };
        if has_upload {
            shared.wake_backlog_lane.notify_one();
        }
        if jobs.is_empty() {
            if is_stopping {
                return;
            }
            let _ = timeout(POLL_INTERVAL, progress).await;
            continue;
        }
        let class = if is_stopping { WorkClass::Disk } else { WorkClass::Background };
        let start_job = |job| {
            let job_shared = shared.clone();
            shared.platform.run_blocking(class, move || perform_job(&job_shared, job))
        };
        let mut results = Vec::new();
        for running_job in Vec::from_iter(jobs.into_iter().map(start_job)) {
            results.push(running_job.await);
        }
        let error = results.iter().find_map(|result| result.as_ref().err());
        let had_failed = std::mem::replace(&mut has_failed, error.is_some());
        if let Some(error) = error.filter(|_| !had_failed) {
            tracing::error!(%error, "cannot store deferred payloads; they stay in memory");
        }
        if results.iter().any(Result::is_ok) {
            failed_attempt_count = 0;
        } else {
            failed_attempt_count += usize::from(is_stopping);
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn perform_job(shared: &Shared, job: Job) -> Result<(), ClientError> {
    let directory = &shared.payload_directory;
    let (key, name, byte_count) = match job {
        Job::Remove(name) => return directory.remove_file(name),
        Job::Pin { key, name } => {
            directory.pin_file(name).map(|()| (key, FileName { is_pinned: true, ..name }, None))?
        }
        Job::Write { key, name, descriptor, builder, used_bytes } => {
            let segment = EncodedSegment { descriptor, bytes: builder.finish(Compression::Fast) };
            directory.write_segment(name, &segment, used_bytes)?;
            (key, name, Some(segment.bytes.len() as u64))
        }
    };
    shared.recording.lock().chain.payloads.mark_stored(key, name, byte_count);
    Ok(())
}

/// Returns when [`read_next_upload`] has a segment.
pub(crate) fn get_next_upload_time(shared: &Shared) -> Option<Instant> {
    let chain = &shared.recording.lock().chain;
    chain.payloads.get_next_upload_time(chain.segments.get_durable_count(), Instant::now())
}

/// Returns the next pinned segment. The caller reports its outcome to the buffer.
pub(crate) async fn read_next_upload(shared: &Arc<Shared>) -> Option<(PayloadKey, EncodedSegment)> {
    loop {
        let (key, descriptor, contents) = {
            let chain = &mut shared.recording.lock().chain;
            chain.payloads.take_upload(chain.segments.get_durable_count(), Instant::now())?
        };
        let job_shared = shared.clone();
        let read = move || match contents {
            Contents::Memory(builder) => Ok(Some(builder.finish(Compression::Fast))),
            Contents::File(name) => job_shared.payload_directory.read_segment(name),
        };
        match shared.platform.run_blocking(WorkClass::Background, read).await {
            Ok(Some(bytes)) => return Some((key, EncodedSegment { descriptor, bytes })),
            Ok(None) => {
                tracing::error!(sequences = %descriptor.range.sequences, "a file of deferred payloads is damaged");
                shared.recording.lock().chain.payloads.remove_segment(key);
                shared.progress.notify_waiters();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read deferred payloads");
                shared.recording.lock().chain.payloads.defer_upload(key, Instant::now() + READ_RETRY_DELAY);
            }
        }
    }
}
