//! A simulated machine: its clock, disk and threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use cbb_platform::{Clock, Executor, Job, MemoryFileSystem, Platform, TokioClock, WorkClass};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;

use crate::network::{Fabric, HostId};

/// Drifts at a constant rate, and has a wall clock that can be set.
pub struct MachineClock {
    true_clock: TokioClock,
    drift_ppm: i64,
    pub wall_offset_ns: AtomicI64,
}

impl Clock for MachineClock {
    fn get_monotonic_time(&self) -> u64 {
        let elapsed = self.true_clock.get_monotonic_time();
        1_000_000_000 + elapsed.saturating_add_signed(elapsed as i64 * self.drift_ppm / 1_000_000)
    }

    fn get_wall_time(&self) -> i64 {
        self.true_clock.get_wall_time() + self.wall_offset_ns.load(Ordering::Relaxed)
    }
}

/// Runs each job after a random delay, so that jobs finish in any order.
pub struct MachineExecutor {
    random: Mutex<StdRng>,
    pub max_disk_delay_ms: AtomicU64,
    /// The end of the latest disk job that a fault has delayed. That job can outlast its fault.
    delayed_disk_job_end: Mutex<Option<tokio::time::Instant>>,
    pub max_job_delay_ms: AtomicU64,
    /// Whether the jobs of queries yield to live segments, so that each takes up to [`THROTTLED_JOB_DELAY_MS`].
    pub are_queries_throttled: AtomicBool,
    pub is_paused: watch::Sender<bool>,
}

/// The longest delay of a disk job on a healthy disk.
pub const NORMAL_DISK_DELAY_MS: u64 = 4;
/// The longest delay of any other job on a healthy processor.
pub const NORMAL_JOB_DELAY_MS: u64 = 1;
const THROTTLED_JOB_DELAY_MS: u64 = 600;

impl MachineExecutor {
    /// Whether a disk job that a fault has delayed is still running.
    pub fn has_delayed_disk_job(&self) -> bool {
        self.delayed_disk_job_end.lock().is_some_and(|end| end > tokio::time::Instant::now())
    }
}

impl Executor for MachineExecutor {
    fn submit(&self, class: WorkClass, job: Job) {
        let maximum = if class == WorkClass::Disk { &self.max_disk_delay_ms } else { &self.max_job_delay_ms };
        let is_throttled = class == WorkClass::Query && self.are_queries_throttled.load(Ordering::Relaxed);
        let max_delay_ms = if is_throttled { THROTTLED_JOB_DELAY_MS } else { maximum.load(Ordering::Relaxed) };
        let delay = Duration::from_millis(self.random.lock().random_range(0..=max_delay_ms));
        if class == WorkClass::Disk && max_delay_ms > NORMAL_DISK_DELAY_MS {
            let mut end = self.delayed_disk_job_end.lock();
            *end = (*end).max(Some(tokio::time::Instant::now() + delay));
        }
        let mut is_paused = self.is_paused.subscribe();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            drop(is_paused.wait_for(|is_paused| !is_paused).await);
            job();
        });
    }

    fn estimate_query_cores(&self) -> f32 {
        if self.are_queries_throttled.load(Ordering::Relaxed) { 0.1 } else { self.get_parallelism() as f32 }
    }

    fn get_parallelism(&self) -> usize {
        2
    }
}

pub struct Machine {
    pub host: HostId,
    pub fabric: Arc<Fabric>,
    pub disk: MemoryFileSystem,
    pub clock: Arc<MachineClock>,
    pub executor: Arc<MachineExecutor>,
    random: StdRng,
}

impl Machine {
    pub fn new(host: HostId, fabric: Arc<Fabric>, true_clock: TokioClock, random: &mut StdRng) -> Self {
        let clock = MachineClock { true_clock, drift_ppm: random.random_range(-150..=150), wall_offset_ns: 0.into() };
        let executor = MachineExecutor {
            random: Mutex::new(StdRng::from_rng(random)),
            max_disk_delay_ms: NORMAL_DISK_DELAY_MS.into(),
            delayed_disk_job_end: Mutex::new(None),
            max_job_delay_ms: NORMAL_JOB_DELAY_MS.into(),
            are_queries_throttled: false.into(),
            is_paused: watch::Sender::new(false),
        };
        Self {
            host,
            fabric,
            disk: MemoryFileSystem::default(),
            clock: Arc::new(clock),
            executor: Arc::new(executor),
            random: StdRng::from_rng(random),
        }
    }

    /// Returns the environment of a new process.
    pub fn start_process(&mut self) -> Platform {
        let mut platform = Platform::system().with_seed(self.random.random());
        platform.clock = self.clock.clone();
        platform.file_system = Arc::new(self.disk.clone());
        platform.network = self.fabric.start_process(self.host);
        platform.executor = self.executor.clone();
        platform
    }

    /// Cuts the running process off from its sockets and disk, and drops or tears its unsynced writes.
    pub fn cut_power(&mut self) {
        self.fabric.end_process(self.host);
        self.disk = self.disk.cut_power(self.random.random());
    }
}
