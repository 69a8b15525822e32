//! Whether the node receives more live segments than it can save. Live admission decides that, and other work yields.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An overload ends after this many ticks without a wait.
const OVERLOAD_TICK_COUNT: u32 = 20;
/// Periodic work waits at most this long for the end of an overload.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(10);
const YIELD_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A node that lacks CPU is overloaded when frames wait this long in their sockets, where no window counts them.
pub(crate) const MAX_EVENT_LOOP_LAG: Duration = Duration::from_millis(200);

/// The controller's next tick, which waits in the first event loop's queue like any task.
struct PendingTick {
    deadline: Instant,
    /// The first poll of a robot's connection after `deadline`.
    first_late_poll: Option<Instant>,
    is_starved: bool,
}

#[derive(Default)]
pub(crate) struct Overload {
    pending_tick: Mutex<Option<PendingTick>>,
    /// The ticks of the controller for which the overload still lasts.
    remaining_tick_count: AtomicU32,
}

impl Overload {
    /// Whether live segments have recently waited, in the queue or in their sockets.
    pub fn is_overloaded(&self) -> bool {
        self.remaining_tick_count.load(Relaxed) > 0
    }

    /// Starts or prolongs the overload.
    pub fn extend(&self) {
        self.remaining_tick_count.store(OVERLOAD_TICK_COUNT, Relaxed);
    }

    /// Notes that the controller sleeps until `deadline`.
    pub fn schedule_tick(&self, deadline: Instant) {
        *self.pending_tick.lock() = Some(PendingTick { deadline, first_late_poll: None, is_starved: false });
    }

    /// Starts an overload, and returns true, if the controller's event loop has polled connections for
    /// [`MAX_EVENT_LOOP_LAG`] while the tick was due. Call it before each such poll. The controller itself would run only
    /// after all ready connections. A pause of the process delays the tick too, but no connection is polled during it.
    pub fn detect_starved_tick(&self) -> bool {
        let (mut tick, now) = (self.pending_tick.lock(), Instant::now());
        let Some(tick) = tick.as_mut().filter(|tick| now > tick.deadline) else { return false };
        tick.is_starved = now - *tick.first_late_poll.get_or_insert(now) > MAX_EVENT_LOOP_LAG;
        if tick.is_starved {
            self.extend();
        }
        tick.is_starved
    }

    /// Whether [`Self::detect_starved_tick`] has returned true since the last [`Self::schedule_tick`].
    pub fn is_tick_starved(&self) -> bool {
        self.pending_tick.lock().as_ref().is_some_and(|tick| tick.is_starved)
    }

    /// Counts one tick without a wait. Returns whether the node was overloaded during that tick.
    pub fn count_down(&self) -> bool {
        self.remaining_tick_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    /// Waits while the node is overloaded, for at most [`MAX_YIELD_DURATION`].
    pub async fn yield_to_live_segments(&self) {
        let deadline = Instant::now() + MAX_YIELD_DURATION;
        while self.is_overloaded() && Instant::now() < deadline {
            tokio::time::sleep(YIELD_CHECK_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_that_delay_the_tick_start_an_overload_and_a_pause_does_not() {
        let overload = Overload::default();
        overload.schedule_tick(Instant::now() + Duration::from_millis(100));
        assert!(!overload.detect_starved_tick());
        advance(Duration::from_secs(5)).await;
        assert!(!overload.detect_starved_tick());
        advance(MAX_EVENT_LOOP_LAG).await;
        assert!(!overload.detect_starved_tick() && !overload.is_overloaded());
        advance(Duration::from_millis(1)).await;
        assert!(overload.detect_starved_tick() && overload.is_overloaded() && overload.is_tick_starved());
        overload.schedule_tick(Instant::now() + Duration::from_millis(100));
        assert!(!overload.is_tick_starved());
    }
}
