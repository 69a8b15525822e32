//! Threads that serve many sockets and wake at a bounded rate.
//!
//! A thread that sleeps after every frame spends more time in the scheduler than on the frame
//! (`journal/ingest-speed.md`). These threads handle whatever has arrived during an interval in one pass.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle};

/// The shortest time between two wake-ups of a thread, and so the most that one delays a frame.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);

thread_local! {
    /// When this thread's next pass may start, if it is an event loop.
    static NEXT_WAKE_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Whether the calling thread is an event loop.
pub(crate) fn is_event_loop_thread() -> bool {
    NEXT_WAKE_TIME.get().is_some()
}

fn wait_for_next_pass() {
    std::thread::sleep(NEXT_WAKE_TIME.get().map_or(Duration::ZERO, |wake_time| wake_time - Instant::now()));
    NEXT_WAKE_TIME.set(Some(Instant::now() + WAKE_INTERVAL));
}

/// Starts an event loop that runs until the process exits. Its thread calls `on_start` first.
pub(crate) fn start_event_loop(thread_name: String, on_start: impl FnOnce() + Send + 'static) -> Handle {
    let mut builder = Builder::new_current_thread();
    let runtime = builder.enable_all().on_thread_park(wait_for_next_pass).build().expect("cannot create an event loop");
    let handle = runtime.handle().clone();
    let run = move || {
        on_start();
        NEXT_WAKE_TIME.set(Some(Instant::now()));
        runtime.block_on(std::future::pending::<()>());
    };
    std::thread::Builder::new().name(thread_name).spawn(run).expect("cannot start the thread of an event loop");
    handle
}
