//! Thread pools for blocking and CPU-bound work.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::event_loop::start_event_loop;

/// A unit of blocking work.
pub type Job = Box<dyn FnOnce() + Send>;

/// Selects a pool. Each has its own threads and scheduling weight, so a busy class slows the ones
/// after it without starving them, and barely affects the ones before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkClass {
    /// Disk reads, writes and syncs that mostly wait.
    Disk,
    /// Verification of live segments.
    Live,
    /// Restoring copies, and backlog that an investigation waits for.
    Repair,
    Query,
    Backlog,
    /// Compaction, stitching, archiving and scrubbing.
    Background,
}

/// Runs blocking jobs.
pub trait Executor: Send + Sync {
    /// Arranges for `job` to run once. The caller bounds the number of outstanding jobs.
    fn submit(&self, class: WorkClass, job: Job);

    /// Returns the number of CPU-bound jobs of one class that can run at the same time.
    fn get_parallelism(&self) -> usize;

    /// Returns a runtime for the task of one accepted connection of `class`. It may delay each
    /// wake-up by a few milliseconds, in order to serve many connections at once.
    fn select_event_loop(&self, _class: WorkClass) -> Handle {
        Handle::current()
    }
}

/// The process-wide pools. Threads start on demand and end when idle.
#[derive(Debug, Clone, Copy)]
pub struct ThreadPoolExecutor;

const DISK_THREAD_COUNT: usize = 64;
/// Each query thread keeps about 15 MB of scratch buffers and allocator pages.
const MAX_QUERY_THREAD_COUNT: usize = 16;
/// One event loop reads as much as this many cores verify, replicate and write.
const CORES_PER_EVENT_LOOP: usize = 8;

impl WorkClass {
    /// Returns the name of this class's threads, and the function that each must call first.
    fn prepare_threads(self) -> (&'static str, impl Fn() + Copy + Send + Sync) {
        let (name, nice_increment) = match self {
            WorkClass::Disk => ("cbb-disk", 0),
            WorkClass::Live => ("cbb-live", 0),
            WorkClass::Repair => ("cbb-repair", 3),
            WorkClass::Query => ("cbb-query", 3),
            WorkClass::Backlog => ("cbb-backlog", 10),
            WorkClass::Background => ("cbb-background", 10),
        };
        // Linux applies the nice value to the calling thread alone.
        let process = Some(rustix::process::getpid());
        let nice_value = rustix::process::getpriority_process(process).unwrap_or(0) + nice_increment;
        let set_priority = move || {
            // A refusal leaves the inherited priority, which only affects fairness.
            let _ = rustix::process::setpriority_process(None, nice_value);
        };
        (name, set_priority)
    }
}

impl ThreadPoolExecutor {
    fn create_pool(&self, class: WorkClass) -> Runtime {
        let (name, set_priority) = class.prepare_threads();
        let core_count = self.get_parallelism();
        let thread_count = match class {
            WorkClass::Disk => DISK_THREAD_COUNT,
            WorkClass::Query => core_count.min(MAX_QUERY_THREAD_COUNT),
            // Jobs rotate through all threads of a pool, and each thread has its own buffers.
            _ => core_count.min(4).max(core_count / 3),
        };
        Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(thread_count)
            .on_thread_start(set_priority)
            .build()
            .expect("a runtime without drivers needs no resources")
    }
}

impl Executor for ThreadPoolExecutor {
    fn submit(&self, class: WorkClass, job: Job) {
        static POOLS: [OnceLock<Runtime>; 6] = [const { OnceLock::new() }; 6];
        POOLS[class as usize].get_or_init(|| self.create_pool(class)).spawn_blocking(job);
    }

    fn get_parallelism(&self) -> usize {
        static PARALLELISM: OnceLock<usize> = OnceLock::new();
        *PARALLELISM.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
    }

    fn select_event_loop(&self, class: WorkClass) -> Handle {
        static EVENT_LOOPS: [OnceLock<(Vec<Handle>, AtomicUsize)>; 6] = [const { OnceLock::new() }; 6];
        // A loop takes a run of connections, so that a few of them do not keep every loop awake.
        let (wake_interval, run_length) = match class {
            WorkClass::Live => (Duration::from_millis(3), 256),
            _ => (Duration::from_millis(8), 16),
        };
        let (handles, selection_count) = EVENT_LOOPS[class as usize].get_or_init(|| {
            let (name, set_priority) = class.prepare_threads();
            let loop_count = self.get_parallelism().div_ceil(CORES_PER_EVENT_LOOP);
            (
                (0..loop_count).map(|_| start_event_loop(format!("{name}-io"), wake_interval, set_priority)).collect(),
                0.into(),
            )
        });
        handles[selection_count.fetch_add(1, Ordering::Relaxed) / run_length % handles.len()].clone()
    }
}

/// Runs each job as a task of the current runtime, which keeps a single-threaded runtime deterministic.
#[derive(Debug, Clone, Copy)]
pub struct InlineExecutor;

impl Executor for InlineExecutor {
    fn submit(&self, _class: WorkClass, job: Job) {
        tokio::spawn(async move { job() });
    }

    fn get_parallelism(&self) -> usize {
        2
    }
}
