//! When the events of other processes and machines reached the recorder.
//!
//! An event that waited is dated back to its arrival, as far as the chain's head allows. Its entry states the
//! remaining delay. If that exceeds [`MAX_EVENT_DELAY`], the span from the event to the entry is incomplete.

use std::time::Duration;

/// The longest that an entry of a covered span is dated after its event.
pub const MAX_EVENT_DELAY: Duration = Duration::from_millis(500);
/// The monotonic time that stands for the clock's start. Ages are rounded up to milliseconds, and a loss since the
/// time 0 can be older than the clock.
pub const CLOCK_START_TIME: u64 = 1_000_000;

/// Bounds, on the robot's monotonic clock, on when a producer handed over an event.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Arrival {
    pub earliest: u64,
    pub latest: u64,
}

/// Input that has arrived and is not recorded yet. Its methods must not block or call the robot.
pub trait InputQueue: Send + Sync {
    /// Whether all input is recorded. Heartbeats and anchors wait for that, so that the input can be dated back.
    fn is_empty(&self) -> bool;

    /// Returns the earliest monotonic time at which input that is still unread can have arrived.
    fn find_oldest_unread_time(&self) -> Option<u64>;
}
