//! True time, and the monotonic clock of one boot of the operating system.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use cbb_platform::{Clock, TokioClock};

pub const MILLISECOND: i64 = 1_000_000;
pub const SECOND: i64 = 1000 * MILLISECOND;

/// Nanoseconds since 1970. The producers can run ahead of the runtime, which pauses every task of the agent.
#[derive(Clone)]
pub struct TrueClock {
    runtime_clock: TokioClock,
    lead_ns: Arc<AtomicI64>,
}

impl TrueClock {
    pub fn new(runtime_clock: TokioClock) -> Self {
        Self { runtime_clock, lead_ns: Arc::default() }
    }

    pub fn get_time(&self) -> i64 {
        self.runtime_clock.get_wall_time() + self.lead_ns.load(Ordering::Relaxed)
    }

    /// Lets `duration_ns` pass without running a task.
    pub fn advance_without_tasks(&self, duration_ns: i64) {
        self.lead_ns.fetch_add(duration_ns, Ordering::Relaxed);
    }

    /// Runs the tasks for `duration_ns`.
    pub async fn advance_with_tasks(&self, duration_ns: i64) {
        let lead_ns = self.lead_ns.swap(0, Ordering::Relaxed);
        if lead_ns > 0 {
            tokio::time::advance(Duration::from_nanos(lead_ns as u64)).await;
        }
        tokio::time::sleep(Duration::from_nanos(duration_ns as u64)).await;
    }
}

pub struct BootClock {
    pub true_clock: TrueClock,
    /// The true time at which this clock read 0.
    pub origin: i64,
    pub drift_ppm: i64,
}

impl BootClock {
    pub fn convert_to_monotonic(&self, true_time: i64) -> u64 {
        let elapsed_ns = true_time - self.origin;
        (elapsed_ns + elapsed_ns * self.drift_ppm / 1_000_000) as u64
    }
}

impl Clock for BootClock {
    fn get_monotonic_time(&self) -> u64 {
        self.convert_to_monotonic(self.true_clock.get_time())
    }

    fn get_wall_time(&self) -> i64 {
        self.true_clock.get_time()
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        Some(self.origin.to_string())
    }
}
