//! Makes `spawn_blocking`, which the investigator's client uses, deterministic.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

/// Runs blocking jobs in their order, and only while the runtime has no task to run.
pub fn run_jobs_when_idle(builder: &mut Builder) -> &mut Builder {
    let is_idle = Arc::new(AtomicBool::new(false));
    let can_start = is_idle.clone();
    builder.max_blocking_threads(1).thread_keep_alive(Duration::ZERO);
    builder.on_thread_start(move || wait_until(|| can_start.load(Ordering::SeqCst)));
    builder.on_thread_park(move || {
        is_idle.store(true, Ordering::SeqCst);
        wait_until(|| Handle::current().metrics().num_blocking_threads() == 0);
        is_idle.store(false, Ordering::SeqCst);
    })
}

fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        std::thread::park_timeout(Duration::from_micros(50));
    }
}
