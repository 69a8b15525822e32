//! The handle of a running robot.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{ChainId, Citation, SequenceRange, SequenceSet, SigningKey, TimeInterval, Token};
use cbb_platform::{TaskGroup, WorkClass};
use cbb_protocol::TlsIdentity;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::pacer::Pacer;
use crate::payload_task::run_payload_task;
use crate::shared::{Recording, Shared, Uplink};
use crate::source_file::SourceState;
use crate::source_table::SourceId;
use crate::uplink::{run_backlog_lane, run_live_lane};
use crate::writer::Writer;
use crate::{
    Arrival, ClientError, Event, EventTime, Observer, OfflineRobot, Omissions, Receipt, RecordError, Registration,
    RobotStatus, Source, SourceError,
};

/// Above this many unwritten bytes, a producer that can wait should flush.
const CONGESTED_WRITE_BUFFER_BYTES: u64 = 2 << 20;
/// How long a shutdown waits for its anchor from a cluster that has saved everything else.
const ANCHOR_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest that a shutdown waits for the uncertainty of its time to pass.
const MAX_UNCERTAINTY_DELAY: Duration = Duration::from_secs(1);
/// The longest that a shutdown waits for the sources' watermarks to reach its start, and the interval of that check.
const SOURCE_ADVANCE_TIMEOUT: Duration = Duration::from_secs(1);
const SOURCE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a shutdown waits until the sources are stored.
const SOURCE_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a shutdown waits for a stalled disk.
const SHUTDOWN_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Keeps deadlines representable.
const MAX_DRAIN_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);

struct Tasks {
    writer: TaskGroup,
    lanes: TaskGroup,
    /// Completes once every task has ended, and with them the directory's lock.
    ended: tokio::sync::Mutex<tokio::sync::mpsc::Receiver<()>>,
}

/// Records events, and uploads them in the background. Clones share one robot.
///
/// Dropping the last clone without [`Robot::shutdown`] has the effect of a crash.
#[derive(Clone)]
pub struct Robot {
    shared: Arc<Shared>,
    tasks: Arc<Tasks>,
}

impl Robot {
    pub(crate) fn start(mut robot: OfflineRobot, observer: Arc<dyn Observer>) -> Self {
        robot.chain.close_segment();
        robot.chain.update_sources(|sources, now| sources.restart_resume_timeout(now));
        robot.start_deferring();
        let has_payload_task = !robot.chain.payloads.is_unused();
        let shared = Arc::new(Shared {
            payload_directory: robot.payload_directory,
            chain: robot.chain.get_head().chain,
            identity: TlsIdentity::new(&robot.identity_key),
            identity_key: robot.identity_key,
            recording: Mutex::new(Recording {
                chain: robot.chain,
                spool_bytes: robot.index.get_file_bytes(),
                is_writer_idle: false,
                should_stop_writer: false,
                spool_error: None,
                forced_source_write_count: 0,
                written_source_revision: 0,
                are_sources_stored: robot.source_file.is_stored(),
            }),
            uplink: Mutex::new(Uplink {
                index: robot.index,
                is_paused: robot.is_upload_paused,
                should_reconnect: false,
                should_send_holdings: false,
                live_node: None,
                replicas: robot.directory.read_replicas(),
                anchor_needed_after: None,
                clock_file: robot.clock_file,
                is_forked: false,
                unknown_keys: Default::default(),
                hedge_count: 0,
                upload_error: None,
            }),
            pacer: Mutex::new(Pacer::new(robot.config.options.upload_limit_bytes_per_second, Instant::now())),
            boot_replicas: robot.directory.read_replicas(),
            sent_bytes: 0.into(),
            wake_writer: Notify::new(),
            wake_live_lane: Notify::new(),
            wake_backlog_lane: Notify::new(),
            progress: Notify::new(),
            platform: robot.platform,
            directory: robot.directory,
            config: robot.config,
            observer,
        });
        let (running, ended) = tokio::sync::mpsc::channel(1);
        let tasks = Tasks { writer: TaskGroup::default(), lanes: TaskGroup::default(), ended: ended.into() };
        let mut writer =
            Writer::new(robot.spool.clone(), robot.spool_writer, robot.source_file, robot.unwritten_segments);
        if robot.has_writer_thread {
            writer.prefault_builders(&shared);
            let (abort_guard, aborted) = tokio::sync::oneshot::channel();
            tasks.writer.spawn(hold_until_end(abort_guard, std::future::pending()));
            let (shared, running) = (shared.clone(), running.clone());
            let run_writer = move || {
                writer.run_on_thread(&shared, aborted);
                drop(running);
            };
            std::thread::Builder::new()
                .name("cbb-spool".into())
                .spawn(run_writer)
                .expect("cannot start the spool's thread");
        } else {
            tasks.writer.spawn(hold_until_end(running.clone(), Box::new(writer).run_as_task(shared.clone())));
        }
        if has_payload_task {
            tasks.writer.spawn(hold_until_end(running.clone(), run_payload_task(shared.clone())));
        }
        tasks.lanes.spawn(run_live_lane(shared.clone()));
        tasks.lanes.spawn(hold_until_end(running, run_backlog_lane(shared.clone(), robot.spool)));
        Self { shared, tasks: Arc::new(tasks) }
    }

    /// Records `event` in memory, and returns its token. It never waits for disk or network.
    ///
    /// A field that exceeds a limit is omitted. An event with an invalid type, or without space,
    /// is refused. Either is counted, and the next entry declares the loss.
    pub fn record(&self, event: &Event<'_>) -> Result<Receipt, RecordError> {
        self.record_with_omissions(event, &mut Omissions::default())
    }

    /// Like [`Robot::record`], for an event that already lacks `omissions`. Adds to them.
    pub fn record_with_omissions(&self, event: &Event<'_>, omissions: &mut Omissions) -> Result<Receipt, RecordError> {
        self.record_embedded_event(event, EventTime::Now, omissions)
    }

    /// Like [`Robot::record_with_omissions`], for an event that has waited since `arrival`. Its age counts from then.
    pub fn record_received(
        &self,
        event: &Event<'_>,
        arrival: Arrival,
        omissions: &mut Omissions,
    ) -> Result<Receipt, RecordError> {
        self.record_embedded_event(event, EventTime::Received(arrival), omissions)
    }

    fn record_embedded_event(
        &self,
        event: &Event<'_>,
        time: EventTime,
        omissions: &mut Omissions,
    ) -> Result<Receipt, RecordError> {
        (self.shared).update_chain(|chain, spool_bytes| {
            chain.record_event(event, SourceId::EMBEDDED, time, omissions, spool_bytes)
        })
    }

    /// Declares `event_count` events, the first of them `age` ago, as lost before they reached
    /// the robot library. That span is then incomplete. An `event_count` of 0 is an unknown number.
    pub fn report_dropped_events(&self, event_count: u64, age: Duration) {
        if event_count > 0 || !age.is_zero() {
            let age_ns = age.as_nanos().try_into().unwrap_or(i64::MAX);
            let start_time = self.get_monotonic_time().cast_signed() - age_ns;
            self.shared.update_chain(|chain, _| chain.report_loss(SourceId::EMBEDDED, event_count, start_time, None));
        }
    }

    /// Declares an unknown number of events as lost from `monotonic_time` until now.
    pub fn report_loss_since(&self, monotonic_time: u64) {
        self.shared
            .update_chain(|chain, _| chain.report_loss(SourceId::EMBEDDED, 0, monotonic_time.cast_signed(), None));
    }

    /// Adds a source that has no event before the monotonic time `start_time` less its `max_age_ms`, or resumes
    /// its session. The robot is then covered only as far as the source advances its watermark.
    pub fn register_source(&self, registration: Registration, start_time: u64) -> Result<Source, SourceError> {
        let (id, is_reopened) =
            self.shared.update_sources(|sources, now| sources.register_source(registration, start_time, now))?;
        Ok(Source::new(self.shared.clone(), id, is_reopened))
    }

    /// Stops expecting the missing source `name`. The span until now stays incomplete.
    pub fn remove_source(&self, name: &str) -> Result<(), SourceError> {
        self.shared.update_sources(|sources, now| sources.remove_source(name, now))
    }

    /// Waits until the registrations and removals so far are durable. Returns `false` if their write has failed.
    pub async fn store_sources(&self) -> bool {
        self.shared.store_sources().await
    }

    /// Returns the present reading of the clock that dates entries, in nanoseconds.
    pub fn get_monotonic_time(&self) -> u64 {
        self.shared.platform.clock.get_monotonic_time()
    }

    /// Returns bounds on the true time at the present reading `monotonic_time`, once the cluster has issued an anchor.
    pub fn estimate_time(&self, monotonic_time: u64) -> Option<TimeInterval> {
        self.shared.recording.lock().chain.estimate_time(monotonic_time)
    }

    /// Returns `token` with the robot's signature, which proves a fork if the entry is later changed.
    pub fn sign_token(&self, token: &Token) -> Citation {
        let key = self.shared.recording.lock().chain.get_key().clone();
        Citation::sign(*token, &key)
    }

    /// Seals the chain, and waits until the seal is durable in the spool.
    pub async fn flush(&self) -> Result<(), ClientError> {
        self.shared.flush().await
    }

    /// Whether a late event or a report has contradicted a signed watermark, and its declaration is not durable yet.
    /// Until a [`Robot::flush`], a crash can leave that span covered.
    pub fn has_unsynced_retraction(&self) -> bool {
        self.shared.recording.lock().chain.has_unsynced_retraction()
    }

    /// Waits until the cluster has acknowledged every entry recorded so far.
    pub async fn wait_until_saved(&self) {
        self.shared.request_seal();
        self.shared.wait_until(|| (self.count_unsaved_entries() == 0).then_some(())).await;
    }

    /// Replaces the chain's signing key. The identity key, which authenticates connections, stays.
    pub async fn rotate_key(&self) -> Result<(), ClientError> {
        let Shared { platform, directory, .. } = &*self.shared;
        let key = SigningKey::from_seed(platform.generate_random());
        // The key must be durable before the entry that announces it.
        let (job_directory, job_key) = (directory.clone(), key.clone());
        platform.run_blocking(WorkClass::Disk, move || job_directory.write_signing_key(&job_key)).await?;
        let old_key_id = {
            let recording = &mut *self.shared.recording.lock();
            let old_key_id = recording.chain.get_key().get_key_id();
            recording.chain.rotate_key(key, recording.spool_bytes)?;
            old_key_id
        };
        self.flush().await?;
        let directory = directory.clone();
        platform.run_blocking(WorkClass::Disk, move || directory.remove_signing_key(old_key_id)).await
    }

    /// Closes the connections and opens none until resumed, or resumes at once.
    pub fn set_upload_paused(&self, is_paused: bool) {
        self.shared.uplink.lock().is_paused = is_paused;
        self.reconnect_now();
    }

    /// Ends the delay before the next attempt to connect, for example when the radio has a link.
    pub fn reconnect_now(&self) {
        self.shared.uplink.lock().should_reconnect = true;
        self.shared.wake_live_lane.notify_one();
        self.shared.wake_backlog_lane.notify_one();
    }

    /// Caps the upload rate of both lanes together. The live lane has precedence.
    pub fn set_upload_limit(&self, bytes_per_second: Option<NonZeroU64>) {
        self.shared.pacer.lock().set_limit(bytes_per_second, Instant::now());
        self.shared.wake_live_lane.notify_one();
    }

    /// Fault injection: loses the durable, unsaved segments that overlap `range`, as damage to the
    /// flash would. Returns the lost sequence numbers, which the cluster reports as a gap.
    pub fn discard_unsaved(&self, range: SequenceRange) -> SequenceSet {
        let mut uplink = self.shared.uplink.lock();
        uplink.should_send_holdings = true;
        uplink.index.remove_range(self.shared.chain, range)
    }

    /// Whether events arrive faster than they are written.
    pub fn is_write_buffer_congested(&self) -> bool {
        let recording = self.shared.recording.lock();
        let threshold_bytes = CONGESTED_WRITE_BUFFER_BYTES.min(recording.chain.get_free_bytes(recording.spool_bytes));
        recording.chain.segments.get_unwritten_bytes() > threshold_bytes
    }

    /// Returns how many more bytes the spool accepts, apart from its reserve.
    pub fn get_free_spool_bytes(&self) -> u64 {
        let recording = self.shared.recording.lock();
        recording.chain.get_free_bytes(recording.spool_bytes)
    }

    /// Returns the path of the file whose removal shows the clients of a socket that a later run has started.
    pub fn get_run_marker_path(&self) -> PathBuf {
        self.shared.directory.get_run_marker_path()
    }

    /// Returns the chain that this boot extends.
    pub fn get_chain(&self) -> ChainId {
        self.shared.chain
    }

    /// The writer indexes a segment before it counts as durable, so reading in this order misses none.
    fn count_unsaved_entries(&self) -> u64 {
        let recording = self.shared.recording.lock();
        let unwritten_count = recording.chain.get_head().sequence + 1 - recording.chain.segments.get_durable_count();
        drop(recording);
        unwritten_count + self.shared.uplink.lock().index.get_unsaved_entry_count()
    }

    /// Returns a snapshot of the robot's state.
    pub fn get_status(&self) -> RobotStatus {
        let shared = &self.shared;
        let unsaved_entry_count = self.count_unsaved_entries();
        let upload_limit_bytes_per_second = shared.pacer.lock().get_limit().map(NonZeroU64::get);
        let recording = shared.recording.lock();
        let (head, spool_error) = (recording.chain.get_head().clone(), recording.spool_error.clone());
        let (refused_event_count, spool_limit_bytes) =
            (recording.chain.get_refused_event_count(), recording.chain.spool_limit.bytes);
        let (durable_entry_count, overflow_entry_count) =
            (recording.chain.segments.get_durable_count(), recording.chain.get_overflow_entry_count());
        let (follows_shutdown, lost_sources) =
            (recording.chain.follows_shutdown(), recording.chain.list_lost_sources());
        let (payload_memory_bytes, pinned_payload_bytes) =
            (recording.chain.payloads.get_memory_bytes(), recording.chain.payloads.get_pinned_bytes());
        drop(recording);
        let uplink = shared.uplink.lock();
        RobotStatus {
            robot: shared.config.name.clone(),
            chain: head.chain,
            boot: head.boot,
            follows_shutdown,
            last_sequence: head.sequence,
            durable_entry_count,
            zone: head.zone,
            is_connected: uplink.live_node.is_some(),
            node: uplink.live_node.as_ref().map(|node| node.id),
            is_upload_paused: uplink.is_paused,
            upload_limit_bytes_per_second,
            is_forked: uplink.is_forked,
            unsaved_entry_count,
            backlog_bytes: uplink.index.get_backlog_bytes(),
            spool_bytes: uplink.index.get_file_bytes(),
            spool_limit_bytes,
            refused_event_count,
            overflow_entry_count,
            lost_sources,
            payload_memory_bytes,
            pinned_payload_bytes,
            sent_bytes: shared.sent_bytes.load(Ordering::Relaxed),
            hedge_count: uplink.hedge_count,
            spool_error,
            upload_error: uplink.upload_error.clone(),
        }
    }

    /// Records a time anchor and a shutdown entry, waits at most `drain_timeout` until everything
    /// is saved, and releases the directory. While the upload is paused it waits for neither.
    ///
    /// Returns whether every entry and every pinned payload was saved. What was not is durable in the directory.
    pub async fn shutdown(&self, drain_timeout: Duration) -> Result<bool, ClientError> {
        self.finish_shutdown(self.prepare_shutdown(drain_timeout).await).await
    }

    /// The first part of [`Robot::shutdown`], which waits for the anchor. The chain still covers that time,
    /// so a caller keeps its inputs open. Returns the deadline for [`Robot::finish_shutdown`].
    pub async fn prepare_shutdown(&self, drain_timeout: Duration) -> Instant {
        let shared = &self.shared;
        let is_paused = shared.uplink.lock().is_paused;
        let deadline = Instant::now() + if is_paused { Duration::ZERO } else { drain_timeout.min(MAX_DRAIN_TIMEOUT) };
        let (mut covered_time, source_deadline) = (self.get_monotonic_time(), Instant::now() + SOURCE_ADVANCE_TIMEOUT);
        if !is_paused {
            let _ = timeout_at(deadline, self.wait_for_anchor()).await;
            // The last watermark covers a window that ended before this call only if it is certainly later.
            let uncertainty = shared.recording.lock().chain.get_time_uncertainty();
            tokio::time::sleep_until(deadline.min(Instant::now() + uncertainty.min(MAX_UNCERTAINTY_DELAY))).await;
            covered_time += uncertainty.min(MAX_UNCERTAINTY_DELAY).as_nanos() as u64;
        }
        while Instant::now() < source_deadline
            && !shared.update_sources(|sources, _| sources.have_sources_passed(covered_time))
        {
            tokio::time::sleep(SOURCE_POLL_INTERVAL).await;
        }
        deadline
    }

    /// The rest of [`Robot::shutdown`], which begins with the shutdown entry.
    pub async fn finish_shutdown(&self, deadline: Instant) -> Result<bool, ClientError> {
        let shared = &self.shared;
        // The next run continues from the sources' present watermarks.
        let has_sources = {
            let chain = &shared.recording.lock().chain;
            chain.get_source_revision() > 0 || chain.get_source_state() != SourceState::default()
        };
        shared.recording.lock().forced_source_write_count += u64::from(has_sources);
        shared.wake_writer.notify_one();
        let are_sources_stored = timeout(SOURCE_WRITE_TIMEOUT, shared.store_sources()).await.unwrap_or(false);
        shared.recording.lock().chain.record_shutdown(are_sources_stored);
        let _ = timeout_at(deadline, self.wait_until_saved()).await;
        let is_declared = timeout_at(deadline, self.declare_missing_entries()).await.is_ok();
        let has_pinned_payloads = || shared.recording.lock().chain.payloads.get_pinned_bytes() > 0;
        let _ = timeout_at(deadline, shared.wait_until(|| (!has_pinned_payloads()).then_some(()))).await;
        self.tasks.lanes.stop();
        shared.recording.lock().should_stop_writer = true;
        shared.wake_writer.notify_one();
        let count_unstored_segments = || shared.recording.lock().chain.payloads.count_unstored_segments();
        let mut unstored_count = count_unstored_segments();
        // A slow disk is not stalled while it stores payloads.
        while timeout(SHUTDOWN_WRITE_TIMEOUT, self.tasks.ended.lock().await.recv()).await.is_err()
            && std::mem::replace(&mut unstored_count, count_unstored_segments()) > unstored_count
        {}
        self.abort();

        let recording = shared.recording.lock();
        if recording.chain.segments.get_unwritten_bytes() > 0 {
            let cause = recording.spool_error.clone();
            return Err(ClientError::SpoolWrite(
                cause.unwrap_or_else(|| format!("no write completed within timeout={SHUTDOWN_WRITE_TIMEOUT:?}")),
            ));
        }
        let (unstored_count, memory_bytes) =
            (recording.chain.payloads.count_unstored_segments(), recording.chain.payloads.get_memory_bytes());
        drop(recording);
        if unstored_count > 0 {
            return Err(ClientError::SpoolWrite(format!("deferred payloads are lost: segment_count={unstored_count}")));
        } else if memory_bytes > 0 {
            tracing::warn!(memory_bytes, "discarding the deferred payloads that exceed flash_limit_bytes");
        }
        Ok(self.count_unsaved_entries() == 0 && is_declared && !has_pinned_payloads())
    }

    /// Waits until a node has the holdings, if the spool has lost entries that were never saved.
    async fn declare_missing_entries(&self) {
        let holdings = self.shared.uplink.lock().index.list_holdings(self.shared.chain);
        if holdings
            .iter()
            .any(|holding| holding.held.get_count() + holding.acknowledged.get_count() < holding.sealed_count)
        {
            self.shared.uplink.lock().should_send_holdings = true;
            // A node handles a connection's messages in order, so the answer to a later request confirms them.
            self.wait_for_anchor().await;
        }
    }

    /// Waits until a new time anchor is recorded. Gives up if the cluster saves everything else and
    /// issues no time.
    pub async fn wait_for_anchor(&self) {
        let shared = &self.shared;
        shared.uplink.lock().anchor_needed_after = Some(shared.platform.clock.get_monotonic_time());
        self.reconnect_now();
        tokio::select! {
            biased;
            () = shared.wait_until(|| shared.uplink.lock().anchor_needed_after.is_none().then_some(())) => {}
            () = async {
                self.wait_until_saved().await;
                tokio::time::sleep(ANCHOR_TIMEOUT).await;
            } => {}
        }
    }

    /// Stops the background tasks as a crash of the process would.
    pub fn abort(&self) {
        self.tasks.writer.stop();
        self.tasks.lanes.stop();
        self.shared.recording.lock().chain.refuse_all_events();
        self.shared.uplink.lock().live_node = None;
    }
}

/// Drops `guard` after `task` has completed or been dropped.
async fn hold_until_end<T>(guard: T, task: impl Future<Output = ()>) {
    task.await;
    drop(guard);
}

impl OfflineRobot {
    /// Continues this boot with background tasks on the current tokio runtime. `Arc::new(())`
    /// observes nothing.
    pub fn start(self, observer: Arc<dyn Observer>) -> Robot {
        Robot::start(self, observer)
    }
}
