//! The environment of a node or robot: clock, randomness, files, sockets and thread pools.
//!
//! Protocol code takes all of these from a [`Platform`], so that tests can run it unchanged on a
//! simulated clock, disk and network.

mod accepted_socket;
mod active_loops;
mod clock;
mod event_loop;
mod executor;
mod fair_pool;
mod file_system;
mod idle_connections;
mod jobs;
mod memory_file_system;
mod network;
mod overlay_file_system;
mod progress;
mod scheduler;
mod system_file_system;
mod task_group;
mod thread;
mod thread_pool;

use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use clock::{Clock, SystemClock, TokioClock};
pub use event_loop::{EventLoopKind, configure_event_loop, get_event_loop_index};
pub use executor::{Executor, InlineExecutor, ThreadPoolExecutor, WorkClass};
pub use fair_pool::{FairPool, Flow, Permit};
pub use file_system::{DIRECT_IO_ALIGNMENT, File, FileSystem, OpenMode, is_media_error};
pub use idle_connections::{ConnectionLimit, ConnectionTable, CountedConnection};
pub use jobs::{JobHandle, JobMonitor, JobProblem};
pub use memory_file_system::{DiskFaults, MemoryFileSystem};
pub use network::{BoxedStream, Listener, Network, RedirectingNetwork, Stream, TcpNetwork};
pub use overlay_file_system::OverlayFileSystem;
pub use progress::{Progress, report_stall};
pub use scheduler::{Congestion, Scheduler};
pub use system_file_system::SystemFileSystem;
pub use task_group::TaskGroup;
pub use thread_pool::Job;

tokio::task_local! {
    static INHERITED_CLASS: WorkClass;
}

/// Runs the blocking jobs of `future` in `class`, so that urgent work does not wait in a pool that yields to it.
pub fn inherit_class<F: Future>(class: WorkClass, future: F) -> impl Future<Output = F::Output> {
    INHERITED_CLASS.scope(class, future)
}

/// Everything nondeterministic that protocol code may use. Clones share all parts; replace a
/// public field to inject another implementation.
#[derive(Clone)]
pub struct Platform {
    pub clock: Arc<dyn Clock>,
    pub file_system: Arc<dyn FileSystem>,
    pub network: Arc<dyn Network>,
    pub executor: Arc<dyn Executor>,
    pub scheduler: Arc<Scheduler>,
    pub jobs: Arc<JobMonitor>,
    /// The id of the user in whose turn the blocking jobs run.
    flow: u64,
    /// `None` selects the thread's generator, which the operating system seeds.
    seeded_random: Option<Arc<Mutex<StdRng>>>,
}

impl Platform {
    /// Returns the real machine.
    pub fn system() -> Self {
        Self {
            clock: Arc::new(SystemClock),
            file_system: Arc::new(SystemFileSystem),
            network: Arc::new(TcpNetwork),
            executor: Arc::new(ThreadPoolExecutor),
            scheduler: Arc::default(),
            jobs: Arc::default(),
            flow: thread_pool::DEFAULT_FLOW,
            seeded_random: None,
        }
    }

    /// Makes all random values a function of `seed`. They are then not secret.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seeded_random: Some(Arc::new(Mutex::new(StdRng::seed_from_u64(seed)))), ..self }
    }

    /// Returns this platform for the work of the user with the id `flow`. Users share each thread pool equally.
    pub fn with_flow(&self, flow: u64) -> Self {
        Self { flow, ..self.clone() }
    }

    /// Returns this platform with an [`OverlayFileSystem`], so that it changes no file.
    pub fn with_overlay(&self) -> Self {
        Self { file_system: Arc::new(OverlayFileSystem::new(self.file_system.clone())), ..self.clone() }
    }

    /// Returns a random value, such as a `u64`, an `f64` in `[0, 1)` or a `[u8; 32]`.
    #[expect(clippy::disallowed_methods, reason = "a simulated platform has a seed")]
    pub fn generate_random<T>(&self) -> T
    where
        rand::distr::StandardUniform: rand::distr::Distribution<T>,
    {
        match &self.seeded_random {
            Some(generator) => generator.lock().random(),
            None => rand::random(),
        }
    }

    /// Starts `job` at once on the pool of `class`, and returns a future of its result. The job
    /// runs to completion even if the future is dropped, except that a queued job of a query or a read is then
    /// skipped. It must not wait for another job.
    pub fn run_blocking<T, F>(&self, class: WorkClass, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let class = INHERITED_CLASS.try_get().unwrap_or(class);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let run_job = move || {
            if !matches!(class, WorkClass::Query | WorkClass::Read) || !sender.is_closed() {
                drop(sender.send(job()));
            }
        };
        self.executor.submit_in_flow(class, self.flow, Box::new(run_job));
        async move { receiver.await.expect("a blocking job panicked") }
    }
}

impl std::fmt::Debug for Platform {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Platform").finish_non_exhaustive()
    }
}
