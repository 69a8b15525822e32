//! Facts about the node's operating system process.

use std::sync::atomic::{AtomicU64, Ordering};

use rustix::time::{ClockId, clock_gettime};

static PANIC_COUNT: AtomicU64 = AtomicU64::new(0);

/// Logs and counts panics. The process keeps running: clients retry on other
/// nodes, so one request that made a node exit would stop all of them.
pub fn install_panic_hook() {
    std::panic::set_hook(Box::new(|panic| {
        PANIC_COUNT.fetch_add(1, Ordering::Relaxed);
        tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::capture(), "a task panicked");
    }));
}

/// Returns the number of panics since the start.
pub(crate) fn get_panic_count() -> u64 {
    PANIC_COUNT.load(Ordering::Relaxed)
}

/// Returns the user and kernel CPU time of the process.
#[expect(clippy::disallowed_methods, reason = "the CPU time is only reported")]
pub(crate) fn read_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Returns a field of `/proc/self/status` in bytes, or 0 if it cannot be read.
pub fn read_memory_bytes(field: &str) -> u64 {
    let text = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':')?.strip_suffix("kB"));
    value.and_then(|value| value.trim().parse::<u64>().ok()).unwrap_or(0) * 1024
}
