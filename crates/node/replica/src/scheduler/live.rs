//! Shares the [`CreditQueue`] between the connections, the pipelines and the controller.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use cbb_format::RobotId;
use cbb_protocol::robot::LiveCredit;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::credit::{AccountId, CreditQueue, get_window_cost};
use crate::overload::Overload;

/// The window never shrinks below one part in this many of its maximum, so that a burst starts no queue.
pub(super) const MIN_WINDOW_DIVISOR: usize = 16;
/// The same during an overload. A slow node's work in progress must not outlast the timeouts.
const MIN_OVERLOADED_WINDOW_DIVISOR: usize = 128;
const MAX_INTERVAL: Duration = Duration::from_secs(60);

/// What became of live segments during some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LiveProgress {
    /// The longest time from arrival to acknowledgement, if any segment was answered.
    pub max_latency: Option<Duration>,
    pub released_bytes: u64,
    /// Only for the log.
    pub released_count: usize,
}

/// Admits live uploads of type `U` within a window of bytes, and queues the others.
pub(crate) struct LiveAdmission<U> {
    max_window_bytes: usize,
    queue: Mutex<CreditQueue<U>>,
    connection_count: AtomicUsize,
    overload: Arc<Overload>,
    /// Whether the node saves nothing although it has CPU to spare.
    is_stalled: AtomicBool,
    progress: Mutex<LiveProgress>,
}

impl<U> LiveAdmission<U> {
    pub fn new(max_window_bytes: usize, overload: Arc<Overload>) -> Self {
        Self {
            max_window_bytes,
            queue: Mutex::new(CreditQueue::new(max_window_bytes)),
            connection_count: 0.into(),
            overload,
            is_stalled: false.into(),
            progress: Mutex::default(),
        }
    }

    pub fn add_connection(&self) {
        self.connection_count.fetch_add(1, Relaxed);
    }

    /// Drops the waiting uploads of a closed connection, for which `is_from_connection` is true. Its robot resends them.
    pub fn remove_connection(&self, is_from_connection: impl Fn(&U) -> bool) {
        self.connection_count.fetch_sub(1, Relaxed);
        self.queue.lock().drop_segments(is_from_connection);
    }

    /// Returns whether this changes the credit of the connections.
    pub(super) fn set_stalled(&self, is_stalled: bool) -> bool {
        self.is_stalled.swap(is_stalled, Relaxed) != is_stalled && self.overload.is_overloaded()
    }

    /// Returns the credit of `robot`, which is unlimited unless the node is overloaded. A limited credit also asks the
    /// robot to wait. A stalled node withdraws it, so that its robots fail over.
    pub fn get_credit(&self, robot: RobotId) -> Option<LiveCredit> {
        let queue = (self.overload.is_overloaded() && !self.is_stalled.load(Relaxed)).then(|| self.queue.lock())?;
        let interval_ms = (queue.estimate_wait(robot) / 2).min(MAX_INTERVAL).as_millis() as u16;
        Some(LiveCredit { interval_ms, batch_bytes: NonZeroU32::new(queue.get_batch_limit() as u32)? })
    }

    /// See [`CreditQueue::has_memory_for`].
    pub fn has_memory_for(&self, unanswered_bytes: usize) -> bool {
        !self.overload.is_overloaded() || self.queue.lock().has_memory_for(unanswered_bytes)
    }

    /// Returns the upload that is admitted now, if any. [`Self::take_admitted_uploads`] returns the others later.
    pub fn admit_upload(&self, account: AccountId, length: usize, upload: U, now: Instant) -> Option<U> {
        let admitted_upload = self.queue.lock().push_segment(account, length, upload, now);
        if admitted_upload.is_none() {
            self.overload.extend();
        }
        admitted_upload
    }

    /// Admits as many waiting uploads as the window allows.
    pub fn take_admitted_uploads(&self) -> Vec<U> {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        std::iter::from_fn(|| queue.pop_segment(now)).collect()
    }

    /// Frees the window of admitted segments of these `lengths`, the slowest of which took `latency`.
    pub fn release_window(&self, lengths: impl ExactSizeIterator<Item = usize>, latency: Option<Duration>) {
        let (count, window_cost) = (lengths.len(), lengths.map(get_window_cost).sum());
        self.queue.lock().release_window(window_cost);
        let progress = &mut *self.progress.lock();
        progress.max_latency = progress.max_latency.max(latency);
        progress.released_bytes += window_cost as u64;
        progress.released_count += count;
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
        let divisor = if self.overload.is_overloaded() { MIN_OVERLOADED_WINDOW_DIVISOR } else { MIN_WINDOW_DIVISOR };
        let window_bytes = window_bytes.clamp(self.max_window_bytes / divisor, self.max_window_bytes);
        let mut queue = self.queue.lock();
        queue.update_limits(window_bytes, self.connection_count.load(Relaxed));
        if queue.has_waiting_segment() {
            self.overload.extend();
        } else if !self.overload.count_down() {
            queue.clear_accounts();
        }
    }
}
