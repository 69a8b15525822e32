//! Monotonic and wall clocks.

use std::sync::atomic::{AtomicI64, Ordering};

use rustix::time::{ClockId, clock_gettime};

/// A machine's two clocks, in nanoseconds.
pub trait Clock: Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases, and it counts suspend.
    fn get_monotonic_time(&self) -> u64;

    /// Returns what the machine believes to be the time since 1970.
    fn get_wall_time(&self) -> i64;

    /// Returns a time that has certainly not passed, if a second clock has confirmed this one.
    fn get_upper_bound(&self) -> Option<i64> {
        None
    }

    /// Returns a name of the monotonic clock's origin, if it has one. Readings of clocks with the
    /// same id are comparable, also across processes.
    fn read_monotonic_clock_id(&self) -> Option<String> {
        None
    }
}

/// The operating system's clocks.
#[derive(Debug, Clone, Copy)]
pub struct SystemClock;

#[expect(clippy::disallowed_methods, reason = "the clock of a real machine")]
fn read_clock(id: ClockId) -> i64 {
    let time = clock_gettime(id);
    time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec)
}

impl Clock for SystemClock {
    fn get_monotonic_time(&self) -> u64 {
        // A time daemon slews `CLOCK_BOOTTIME` by up to 8%. `CLOCK_MONOTONIC_RAW` keeps the oscillator's
        // rate, but stops during suspend. In this order of reads, the difference never exceeds the time
        // spent in suspend, so its maximum is the best estimate.
        static SUSPENDED_NS: AtomicI64 = AtomicI64::new(0);
        let measured_ns = read_clock(ClockId::Boottime) - read_clock(ClockId::Monotonic);
        if measured_ns > SUSPENDED_NS.load(Ordering::Relaxed) {
            SUSPENDED_NS.fetch_max(measured_ns, Ordering::Relaxed);
        }
        (read_clock(ClockId::MonotonicRaw) + SUSPENDED_NS.load(Ordering::Relaxed)) as u64
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        // A time namespace shifts the clock. Kernels without them lack this file.
        let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        Some(Vec::from_iter(boot_id.split_whitespace().chain(offsets.split_whitespace())).join(" "))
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
