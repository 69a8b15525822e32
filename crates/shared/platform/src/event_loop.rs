//! The single-threaded runtimes of the ingest path.
//!
//! A thread that sleeps after every frame spends more time in the scheduler than on the frame, and a
//! work-stealing runtime wakes two or three threads for each (`journal/ingest-speed.md`).

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

use crate::thread::ThreadKind;

/// The work of a set of event loops.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EventLoopKind {
    /// Robots' live connections.
    LiveUploads,
    /// Robots' backlog connections.
    BacklogUploads,
    /// Batching, replicating and committing live segments.
    LiveWrites,
    /// The same for backlog.
    BulkWrites,
}

impl EventLoopKind {
    /// Returns one of this kind's loops, which start at the first call.
    pub(crate) fn select_event_loop(self, core_count: usize) -> Handle {
        static EVENT_LOOPS: [OnceLock<(Vec<Handle>, AtomicUsize)>; 4] = [const { OnceLock::new() }; 4];
        // A loop takes a run of tasks, so that a few connections do not keep every loop awake.
        let (name, nice_increment, wake_interval_ms, cores_per_loop, run_length) = match self {
            Self::LiveUploads => ("cbb-live-io", 0, 3, 8, 256),
            Self::BacklogUploads => ("cbb-backlog-io", 10, 8, 8, 16),
            Self::LiveWrites => ("cbb-live-write", 0, 0, 16, 1),
            Self::BulkWrites => ("cbb-bulk-write", 0, 3, 8, 1),
        };
        let (handles, selection_count) = EVENT_LOOPS[self as usize].get_or_init(|| {
            let (kind, wake_interval) = (ThreadKind { name, nice_increment }, Duration::from_millis(wake_interval_ms));
            let start = |_| start_event_loop(kind, wake_interval);
            ((0..core_count.div_ceil(cores_per_loop)).map(start).collect(), 0.into())
        });
        handles[selection_count.fetch_add(1, Ordering::Relaxed) / run_length % handles.len()].clone()
    }
}

thread_local! {
    static IS_EVENT_LOOP: Cell<bool> = const { Cell::new(false) };
    static LAST_WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Whether the calling thread was started by [`start_event_loop`].
pub(crate) fn is_event_loop_thread() -> bool {
    IS_EVENT_LOOP.get()
}

/// Returns the builder of a single-threaded runtime that wakes at most once per `wake_interval`,
/// which is therefore the most that it delays a frame or a timer.
pub fn configure_event_loop(wake_interval: Duration) -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().on_thread_park(move || {
        std::thread::sleep(wake_interval.saturating_sub(LAST_WAKE_TIME.get().elapsed()));
        LAST_WAKE_TIME.set(Instant::now());
    });
    builder
}

/// Starts an event loop that runs until the process exits.
fn start_event_loop(kind: ThreadKind, wake_interval: Duration) -> Handle {
    let runtime = configure_event_loop(wake_interval).build().expect("cannot create an event loop");
    let handle = runtime.handle().clone();
    kind.spawn(move || {
        IS_EVENT_LOOP.set(true);
        runtime.block_on(std::future::pending::<()>());
    });
    handle
}
