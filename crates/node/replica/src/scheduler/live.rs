//! Shares the [`CreditQueue`] between the connections, the pipelines and the controller.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::Duration;

use cbb_format::RobotId;
use cbb_protocol::robot::LiveCredit;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::credit::{AccountId, CreditQueue, get_window_cost};
use crate::ingest::Upload;

/// The window never shrinks below one part in this many of its maximum, so that a burst starts no queue.
pub(super) const MIN_WINDOW_DIVISOR: usize = 16;
/// The same during an overload. A slow node's work in progress must not outlast the timeouts.
const MIN_OVERLOADED_WINDOW_DIVISOR: usize = 128;
/// An overload ends after this many ticks without a wait.
const OVERLOAD_TICK_COUNT: u32 = 20;
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// Periodic work waits at most this long for the end of an overload.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(10);
const YIELD_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What became of live segments during some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LiveProgress {
    /// The longest time from arrival to acknowledgement, if any segment was answered.
    pub max_latency: Option<Duration>,
    pub released_bytes: u64,
}

pub(crate) struct LiveAdmission {
    max_window_bytes: usize,
    queue: Mutex<CreditQueue<Upload>>,
    connection_count: AtomicUsize,
    /// The ticks for which the overload still lasts.
    overload_tick_count: AtomicU32,
    /// Whether the node saves nothing although it has CPU to spare.
    is_stalled: AtomicBool,
    progress: Mutex<LiveProgress>,
}

impl LiveAdmission {
    pub fn new(max_window_bytes: usize) -> Self {
        Self {
            max_window_bytes,
            queue: Mutex::new(CreditQueue::new(max_window_bytes)),
            connection_count: 0.into(),
            overload_tick_count: 0.into(),
            is_stalled: false.into(),
            progress: Mutex::default(),
        }
    }

    pub fn add_connection(&self) {
        self.connection_count.fetch_add(1, Relaxed);
    }

    /// Drops the waiting uploads of a closed connection, for which `is_from_connection` is true. Its robot resends them.
    pub fn remove_connection(&self, is_from_connection: impl Fn(&Upload) -> bool) {
        self.connection_count.fetch_sub(1, Relaxed);
        self.queue.lock().drop_segments(is_from_connection);
    }

    /// Whether live segments have recently waited, in the queue or in their sockets.
    pub fn is_overloaded(&self) -> bool {
        self.overload_tick_count.load(Relaxed) > 0
    }

    pub(super) fn extend_overload(&self) {
        self.overload_tick_count.store(OVERLOAD_TICK_COUNT, Relaxed);
    }

    /// Waits while the node is overloaded, for at most [`MAX_YIELD_DURATION`].
    pub async fn yield_to_live_segments(&self) {
        let deadline = Instant::now() + MAX_YIELD_DURATION;
        while self.is_overloaded() && Instant::now() < deadline {
            tokio::time::sleep(YIELD_CHECK_INTERVAL).await;
        }
    }

    /// Returns whether this changes the credit of the connections.
    pub(super) fn set_stalled(&self, is_stalled: bool) -> bool {
        self.is_stalled.swap(is_stalled, Relaxed) != is_stalled && self.is_overloaded()
    }

    /// Returns the credit of `robot`, which is unlimited unless the node is overloaded. A limited credit also asks the
    /// robot to wait. A stalled node withdraws it, so that its robots fail over.
    pub fn get_credit(&self, robot: RobotId) -> Option<LiveCredit> {
        let queue = (self.is_overloaded() && !self.is_stalled.load(Relaxed)).then(|| self.queue.lock())?;
        let interval_ms = (queue.estimate_wait(robot) / 2).min(MAX_INTERVAL).as_millis() as u16;
        Some(LiveCredit { interval_ms, batch_bytes: NonZeroU32::new(queue.get_batch_limit() as u32)? })
    }

    /// See [`CreditQueue::has_memory_for`].
    pub fn has_memory_for(&self, unanswered_bytes: usize) -> bool {
        !self.is_overloaded() || self.queue.lock().has_memory_for(unanswered_bytes)
    }

    /// Returns `upload` if it is admitted at once. Otherwise [`Self::take_admitted_uploads`] returns it later.
    pub fn admit_upload(&self, account: AccountId, length: usize, upload: Upload, now: Instant) -> Option<Upload> {
        let admitted_upload = self.queue.lock().push_segment(account, length, upload, now);
        if admitted_upload.is_none() {
            self.extend_overload();
        }
        admitted_upload
    }

    /// Admits as many waiting uploads as the window allows.
    pub fn take_admitted_uploads(&self) -> Vec<Upload> {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        std::iter::from_fn(|| queue.pop_segment(now)).collect()
    }

    /// Frees the window of admitted segments of these `lengths`, the slowest of which took `latency`.
    pub fn release_window(&self, lengths: impl Iterator<Item = usize>, latency: Option<Duration>) {
        let window_cost = lengths.map(get_window_cost).sum();
        self.queue.lock().release_window(window_cost);
        let progress = &mut *self.progress.lock();
        progress.max_latency = progress.max_latency.max(latency);
        progress.released_bytes += window_cost as u64;
    }

    /// Returns the progress since the last call.
    pub(super) fn take_progress(&self) -> LiveProgress {
        std::mem::take(&mut self.progress.lock())
    }

    pub(super) fn has_admitted_segment(&self) -> bool {
        self.queue.lock().has_admitted_segment()
    }

    pub(super) fn has_queue(&self) -> bool {
        self.queue.lock().has_waiting_segment()
    }

    /// Sets the window, and ages the overload. Call it once per tick.
    pub(super) fn set_window(&self, window_bytes: usize) {
        let divisor = if self.is_overloaded() { MIN_OVERLOADED_WINDOW_DIVISOR } else { MIN_WINDOW_DIVISOR };
        let window_bytes = window_bytes.clamp(self.max_window_bytes / divisor, self.max_window_bytes);
        let mut queue = self.queue.lock();
        queue.update_limits(window_bytes, self.connection_count.load(Relaxed));
        if queue.has_waiting_segment() {
            self.extend_overload();
        } else if self.overload_tick_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
            queue.clear_accounts();
        }
    }
}
