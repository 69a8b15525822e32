//! Thread pools for blocking and CPU-bound work.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::EventLoopKind;
use crate::active_loops::LoopScaler;
use crate::thread::{ThreadKind, get_cpu_time, read_core_wait_time};
use crate::thread_pool::{DEFAULT_FLOW, Job, ThreadPool};

static POOLS: [OnceLock<ThreadPool>; WorkClass::COUNT] = [const { OnceLock::new() }; WorkClass::COUNT];
static ACTIVE_LOOP_COUNT: AtomicUsize = AtomicUsize::new(1);

/// Selects a thread pool. Each pool has its own threads and scheduling weight. A busy class slows the classes listed
/// after it without starving them, and barely affects the classes listed before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WorkClass {
    /// Disk writes and syncs, and other file operations that mostly wait.
    Disk,
    /// Verification of the live segments for which their event loop has no time.
    Live,
    /// Work of Raft, the audit log, stitching and the transparency log. It never yields to another class.
    Reserved,
    /// Restoring copies, and backlog that an investigation waits for.
    Repair,
    Query,
    Backlog,
    /// Compaction, archiving and scrubbing.
    Background,
    /// Reads of stored data with their checksums, and other short jobs that must not queue behind long ones.
    Read,
}

impl WorkClass {
    pub(crate) const COUNT: usize = Self::Read as usize + 1;

    /// Returns the class's share of a [`FairPool`](crate::FairPool), relative to the others that use it.
    pub(crate) fn get_weight(self) -> usize {
        match self {
            Self::Disk | Self::Live | Self::Reserved => 16,
            Self::Repair | Self::Query | Self::Read => 8,
            Self::Backlog => 2,
            Self::Background => 1,
        }
    }
}

/// Runs blocking jobs.
pub trait Executor: Send + Sync {
    /// Arranges for `job` to run once. The caller bounds the number of outstanding jobs.
    fn submit(&self, class: WorkClass, job: Job);

    /// Like [`Self::submit`], for a job of the user with the id `flow`. Users share a pool equally.
    fn submit_in_flow(&self, class: WorkClass, _flow: u64, job: Job) {
        self.submit(class, job);
    }

    /// Returns the cores' worth of CPU time that the jobs of [`WorkClass::Query`] can get at present.
    fn estimate_query_cores(&self) -> f32 {
        self.get_parallelism() as f32
    }

    /// Returns the number of CPU-bound jobs of one class that can run at the same time.
    fn get_parallelism(&self) -> usize;

    /// Lets fewer jobs of the classes that yield to live segments run at once if `is_congested`, and
    /// otherwise more. A class's share of a core is its threads' weight times their number.
    /// It also adapts the number of active event loops.
    /// Call it ten times a second, on the first live event loop. Returns the process's present number of cores, if it is known.
    fn adapt_limits(&self, _is_congested: bool) -> Option<usize> {
        None
    }

    /// Returns the number of live event loops.
    fn count_event_loops(&self) -> usize {
        1
    }

    /// Returns the number of live event loops that the present load needs. They have the lowest indexes.
    fn count_active_event_loops(&self) -> usize {
        1
    }

    /// Returns the event loop of `kind` with `index`, modulo their number.
    fn get_event_loop(&self, _kind: EventLoopKind, _index: usize) -> Handle {
        Handle::current()
    }

    /// Returns an event loop for one long-lived task of `kind`.
    fn select_event_loop(&self, kind: EventLoopKind) -> Handle {
        self.get_event_loop(kind, kind.select_index())
    }
}

/// The process-wide pools and event loops.
#[derive(Debug, Clone, Copy)]
pub struct ThreadPoolExecutor;

const DISK_THREAD_COUNT: usize = 64;
const READ_THREAD_COUNT: usize = 40;
/// Each query thread keeps about 15 MB of scratch buffers and allocator pages.
const MAX_QUERY_THREAD_COUNT: usize = 16;
/// The classes that yield to live segments, each with its fewest threads and its most per core.
const ELASTIC_CLASSES: [(WorkClass, usize, usize); 4] =
    [(WorkClass::Repair, 1, 1), (WorkClass::Query, 1, 1), (WorkClass::Read, 2, 5), (WorkClass::Background, 1, 1)];
/// Even one thread of each such class is too much for a node with few cores, so they also pause between
/// jobs while a live event loop that is at least this busy per call waits as long for its core.
const MIN_LIVE_CPU_TIME: Duration = Duration::from_millis(5);
const MAX_PAUSE_RATIO: f64 = 12.0;
const PAUSE_DECAY: f64 = 0.97;
/// The calls of [`Executor::adapt_limits`] that share one count of the cores.
const USES_PER_CORE_COUNT: u32 = 10;

/// The ratio of those pauses to CPU time, and the live event loop's times at the last call.
#[derive(Default)]
struct Pacing {
    pause_ratio: f64,
    cpu_time: Duration,
    wait_time: Duration,
}

impl Pacing {
    fn update_ratio(&mut self, is_congested: bool, cpu_time: Duration, wait_time: Duration) -> f64 {
        let cpu_duration = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let wait_duration = wait_time.saturating_sub(std::mem::replace(&mut self.wait_time, wait_time));
        self.pause_ratio = match is_congested && cpu_duration >= MIN_LIVE_CPU_TIME && wait_duration >= cpu_duration {
            true => (2.0 * self.pause_ratio + 1.0).min(MAX_PAUSE_RATIO),
            false => ((self.pause_ratio + 1.0) * PAUSE_DECAY - 1.0).max(0.0),
        };
        self.pause_ratio
    }
}

/// Adapts [`ACTIVE_LOOP_COUNT`], up to `max_count`, to the first loop's total `cpu_time` and `wait_time` for a core.
#[expect(clippy::disallowed_methods, reason = "the simulation has one event loop")]
fn scale_event_loops(cpu_time: Duration, wait_time: Duration, max_count: usize) {
    static STATE: Mutex<Option<(LoopScaler, Duration, Duration, Instant)>> = Mutex::new(None);
    let (mut state, now) = (STATE.lock(), Instant::now());
    let (scaler, last_cpu_time, last_wait_time, last_time) =
        state.get_or_insert_with(|| (LoopScaler::default(), cpu_time, wait_time, now));
    let cpu_duration = cpu_time.saturating_sub(std::mem::replace(last_cpu_time, cpu_time));
    let wait_duration = wait_time.saturating_sub(std::mem::replace(last_wait_time, wait_time));
    let elapsed = now - std::mem::replace(last_time, now);
    let loop_count = scaler.add_sample(ACTIVE_LOOP_COUNT.load(Ordering::Relaxed), cpu_duration, wait_duration, elapsed);
    ACTIVE_LOOP_COUNT.store(loop_count.min(max_count), Ordering::Relaxed);
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A container's manager can narrow the process's cores after its start. Counting them reads several files.
fn get_recent_core_count() -> usize {
    static COUNTS: Mutex<(usize, u32)> = Mutex::new((0, 0));
    let (core_count, remaining_uses) = &mut *COUNTS.lock();
    if *remaining_uses == 0 {
        (*core_count, *remaining_uses) = (count_cores(), USES_PER_CORE_COUNT);
    }
    *remaining_uses -= 1;
    *core_count
}

impl ThreadPoolExecutor {
    fn create_pool(&self, class: WorkClass) -> ThreadPool {
        let core_count = self.get_parallelism();
        let default_thread_count = core_count.min(4).max(core_count / 3);
        let (name, nice_increment, max_thread_count) = match class {
            WorkClass::Disk => ("cbb-disk", 0, DISK_THREAD_COUNT),
            WorkClass::Read => ("cbb-read", 5, READ_THREAD_COUNT),
            WorkClass::Live => ("cbb-live", 0, default_thread_count),
            WorkClass::Reserved => ("cbb-reserved", 5, default_thread_count),
            WorkClass::Repair => ("cbb-repair", 5, default_thread_count),
            WorkClass::Query => ("cbb-query", 5, core_count.min(MAX_QUERY_THREAD_COUNT)),
            WorkClass::Backlog => ("cbb-backlog", 10, default_thread_count),
            WorkClass::Background => ("cbb-background", 10, default_thread_count),
        };
        let pool = ThreadPool::new(ThreadKind { name, nice_increment }, max_thread_count);
        if class == WorkClass::Query { pool.with_measurement() } else { pool }
    }

    fn get_pool(&self, class: WorkClass) -> &'static ThreadPool {
        POOLS[class as usize].get_or_init(|| self.create_pool(class))
    }
}

impl Executor for ThreadPoolExecutor {
    fn submit(&self, class: WorkClass, job: Job) {
        self.submit_in_flow(class, DEFAULT_FLOW, job);
    }

    fn submit_in_flow(&self, class: WorkClass, flow: u64, job: Job) {
        self.get_pool(class).submit(flow, job);
    }

    fn estimate_query_cores(&self) -> f32 {
        self.get_pool(WorkClass::Query).estimate_core_count() as f32
    }

    fn adapt_limits(&self, is_congested: bool) -> Option<usize> {
        static PACING: Mutex<Option<Pacing>> = Mutex::new(None);
        let (cpu_time, wait_time) = (get_cpu_time(), read_core_wait_time().unwrap_or_default());
        let pause_ratio = PACING.lock().get_or_insert_default().update_ratio(is_congested, cpu_time, wait_time);
        let core_count = get_recent_core_count();
        let max_loop_count = EventLoopKind::Live.count_event_loops(core_count.min(self.get_parallelism()));
        scale_event_loops(cpu_time, wait_time, max_loop_count);
        for (class, min_limit, threads_per_core) in ELASTIC_CLASSES {
            POOLS[class as usize]
                .get()
                .inspect(|pool| pool.adapt_limit(is_congested, min_limit..=threads_per_core * core_count, pause_ratio));
        }
        Some(core_count)
    }

    fn get_parallelism(&self) -> usize {
        static PARALLELISM: OnceLock<usize> = OnceLock::new();
        *PARALLELISM.get_or_init(count_cores)
    }

    fn count_event_loops(&self) -> usize {
        EventLoopKind::Live.count_event_loops(self.get_parallelism())
    }

    fn count_active_event_loops(&self) -> usize {
        ACTIVE_LOOP_COUNT.load(Ordering::Relaxed)
    }

    fn get_event_loop(&self, kind: EventLoopKind, index: usize) -> Handle {
        kind.get_event_loop(index, self.get_parallelism())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_only_while_a_busy_and_late_event_loop_waits_for_its_core() {
        let mut pacing = Pacing::default();
        let mut run_ticks = |is_congested, cpu_ms, wait_ms| {
            for _ in 0..100 {
                let (cpu_time, wait_time) = (Duration::from_millis(cpu_ms), Duration::from_millis(wait_ms));
                pacing.update_ratio(is_congested, pacing.cpu_time + cpu_time, pacing.wait_time + wait_time);
            }
            pacing.pause_ratio
        };
        let ratios =
            [run_ticks(true, 30, 60), run_ticks(false, 30, 60), run_ticks(true, 90, 5), run_ticks(true, 1, 60)];
        assert_eq!(ratios, [MAX_PAUSE_RATIO, 0.0, 0.0, 0.0]);
    }
}
