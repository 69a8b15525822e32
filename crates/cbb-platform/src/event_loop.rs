//! Threads that serve many sockets and wake at a bounded rate.
//!
//! A thread that sleeps after every frame spends more time in the scheduler than on the frame
//! (`journal/ingest-speed.md`). These threads handle whatever has arrived during an interval in one pass.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

thread_local! {
    static IS_EVENT_LOOP: Cell<bool> = const { Cell::new(false) };
    static LAST_WAKE_TIME: Cell<Instant> = Cell::new(Instant::now());
}

/// Whether the calling thread was started by [`start_event_loop`].
pub(crate) fn is_event_loop_thread() -> bool {
    IS_EVENT_LOOP.get()
}

/// Returns the builder of a single-threaded runtime that wakes at most once per `wake_interval`,
/// which is therefore the most that it delays a frame or a timer.
pub fn configure_event_loop(wake_interval: Duration) -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().on_thread_park(move || {
        std::thread::sleep(wake_interval.saturating_sub(LAST_WAKE_TIME.get().elapsed()));
        LAST_WAKE_TIME.set(Instant::now());
    });
    builder
}

/// Starts an event loop that runs until the process exits. Its thread calls `on_start` first.
pub(crate) fn start_event_loop(
    thread_name: String,
    wake_interval: Duration,
    on_start: impl FnOnce() + Send + 'static,
) -> Handle {
    let runtime = configure_event_loop(wake_interval).build().expect("cannot create an event loop");
    let handle = runtime.handle().clone();
    let run = move || {
        on_start();
        IS_EVENT_LOOP.set(true);
        runtime.block_on(std::future::pending::<()>());
    };
    std::thread::Builder::new().name(thread_name).spawn(run).expect("cannot start the thread of an event loop");
    handle
}
