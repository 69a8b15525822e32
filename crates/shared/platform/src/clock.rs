//! Monotonic and wall clocks.

use rustix::time::{ClockId, clock_gettime};

/// A machine's two clocks, in nanoseconds.
pub trait Clock: Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases, and it counts suspend.
    fn get_monotonic_time(&self) -> u64;

    /// Returns what the machine believes to be the time since 1970.
    fn get_wall_time(&self) -> i64;
}

/// The operating system's clocks.
#[derive(Debug, Clone, Copy)]
pub struct SystemClock;

fn read_clock(id: ClockId) -> i64 {
    let time = clock_gettime(id);
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec)
}

impl Clock for SystemClock {
    fn get_monotonic_time(&self) -> u64 {
        read_clock(ClockId::Boottime) as u64
    }

    fn get_wall_time(&self) -> i64 {
        read_clock(ClockId::Realtime)
    }
}

/// Clocks that follow `tokio::time`, and so stop and advance with a paused runtime.
#[derive(Debug, Clone, Copy)]
pub struct TokioClock {
    origin: tokio::time::Instant,
    origin_wall_time: i64,
}

impl TokioClock {
    /// Creates clocks whose wall time is now `wall_time`.
    pub fn new(wall_time: i64) -> Self {
        Self { origin: tokio::time::Instant::now(), origin_wall_time: wall_time }
    }
}

impl Clock for TokioClock {
    fn get_monotonic_time(&self) -> u64 {
        self.origin.elapsed().as_nanos() as u64
    }

    fn get_wall_time(&self) -> i64 {
        self.origin_wall_time + self.get_monotonic_time() as i64
    }
}
