//! Named threads with a scheduling weight.

use std::time::Duration;

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// Returns the CPU time of the calling thread.
#[expect(clippy::disallowed_methods, reason = "the simulation starts no threads")]
pub(crate) fn get_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Returns how long the calling thread has waited for a core, where the kernel tells.
pub(crate) fn read_core_wait_time() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(statistics.split(' ').nth(1)?.parse().ok()?))
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct ThreadKind {
    pub name: &'static str,
    /// Added to the nice value of the process's main thread.
    pub nice_increment: i32,
}

impl ThreadKind {
    /// Gives the calling thread this kind's weight.
    pub fn set_weight(self) {
        // Linux applies the value to the calling thread alone. A refusal only affects fairness.
        let _ = setpriority_process(None, getpriority_process(Some(getpid())).unwrap_or(0) + self.nice_increment);
    }

    /// Calls `run` on a new thread of this kind.
    pub fn spawn(self, run: impl FnOnce() + Send + 'static) {
        let start = move || {
            self.set_weight();
            run();
        };
        std::thread::Builder::new().name(self.name.into()).spawn(start).expect("cannot start a thread");
    }
}
