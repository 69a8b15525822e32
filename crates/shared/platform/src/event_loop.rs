//! The single-threaded runtimes of the ingest path, and the runtime of transfers that yield to it.
//!
//! A thread that sleeps after every frame spends more time in the scheduler than on the frame, and a
//! work-stealing runtime wakes two or three threads for each (`journal/decisions/ingest-speed.md`).

#![allow(clippy::disallowed_methods, reason = "the simulation starts no event loop threads")]

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle, Runtime};

use crate::thread::ThreadKind;

/// The work of a set of event loops.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EventLoopKind {
    /// Each loop owns some robots' live connections, and reads, verifies, replicates and acknowledges
    /// their segments. Their bytes so stay in one core's cache (`journal/decisions/live-writes.md`).
    Live,
    /// Robots' backlog connections.
    BacklogUploads,
    /// Batching and replicating backlog.
    BulkWrites,
    /// The HTTP API, and the calls of queries and repair. It is one multi-threaded runtime of a low weight,
    /// so that the process's main runtime is reserved for Raft, time, stitching and the logs.
    Transfers,
}

const CORES_PER_LOOP: usize = 8;

impl EventLoopKind {
    /// Returns the number of this kind's event loops. Four cores can serve more robots than one live loop.
    pub(crate) fn count_event_loops(self, core_count: usize) -> usize {
        core_count.div_ceil(CORES_PER_LOOP).max(if matches!(self, Self::Live) && core_count >= 4 { 2 } else { 1 })
    }

    /// Returns this kind's loop `index`, modulo their number. It starts at the first call.
    pub(crate) fn get_event_loop(self, index: usize, core_count: usize) -> Handle {
        static EVENT_LOOPS: [OnceLock<Vec<OnceLock<Handle>>>; 3] = [const { OnceLock::new() }; 3];
        let (name, nice_increment, wake_interval_ms) = match self {
            Self::Live => ("cbb-live-io", 0, 3),
            Self::BacklogUploads => ("cbb-backlog-io", 10, 8),
            Self::BulkWrites => ("cbb-bulk-write", 0, 3),
            Self::Transfers => return get_transfer_runtime(core_count),
        };
        let handles =
            EVENT_LOOPS[self as usize].get_or_init(|| vec![OnceLock::new(); self.count_event_loops(core_count)]);
        let (kind, index) = (ThreadKind { name, nice_increment }, index % handles.len());
        handles[index].get_or_init(|| start_event_loop(kind, index, Duration::from_millis(wake_interval_ms))).clone()
    }

    /// Returns the index of the loop for the next task. A loop takes a run of tasks, so that a few
    /// connections do not keep every loop awake. Of the live loops, only the first is always active.
    pub(crate) fn select_index(self) -> usize {
        static SELECTION_COUNTS: [AtomicUsize; 4] = [const { AtomicUsize::new(0) }; 4];
        let run_length = match self {
            Self::Live => return 0,
            Self::BacklogUploads => 16,
            Self::BulkWrites | Self::Transfers => 1,
        };
        SELECTION_COUNTS[self as usize].fetch_add(1, Ordering::Relaxed) / run_length
    }
}

thread_local! {
    static EVENT_LOOP_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    static LAST_WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Returns the calling thread's index among the loops of its kind, if it is an event loop.
pub fn get_event_loop_index() -> Option<usize> {
    EVENT_LOOP_INDEX.get()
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

fn get_transfer_runtime(core_count: usize) -> Handle {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    let kind = ThreadKind { name: "cbb-transfer", nice_increment: 3 };
    let create_runtime = || {
        let mut builder = Builder::new_multi_thread();
        // The main runtime's size follows the configuration.
        builder.worker_threads(Handle::try_current().map_or(core_count, |runtime| runtime.metrics().num_workers()));
        builder.thread_name(kind.name).on_thread_start(move || kind.set_weight());
        builder.enable_all().build().expect("cannot create a runtime")
    };
    RUNTIME.get_or_init(create_runtime).handle().clone()
}

/// Starts an event loop that runs until the process exits.
fn start_event_loop(kind: ThreadKind, index: usize, wake_interval: Duration) -> Handle {
    let runtime = configure_event_loop(wake_interval).build().expect("cannot create an event loop");
    let handle = runtime.handle().clone();
    kind.spawn(move || {
        EVENT_LOOP_INDEX.set(Some(index));
        runtime.block_on(std::future::pending::<()>());
    });
    handle
}
