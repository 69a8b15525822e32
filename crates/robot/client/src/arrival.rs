//! When events happened, and when those of other processes and machines reached the recorder.
//!
//! An event that waited is dated back, as far as the chain's head allows. Its entry states the remaining delay.
//! If that exceeds [`MAX_EVENT_DELAY`], the span from the event to the entry is incomplete.

use std::time::Duration;

/// The longest that an entry of a covered span is dated after its event. The signed watermark stays this far behind
/// the input, so an event of this age contradicts no watermark.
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

/// The instant from which an event's age counts back.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EventTime {
    /// The record call.
    Now,
    /// An arrival in a stream. The previous run has read what arrived before its end.
    Received(Arrival),
    /// Bounds that the source has measured on the monotonic clock. They are negative before the clock's start.
    Stamped { earliest: i64, latest: i64 },
}

/// Input that has arrived and is not recorded yet. Its methods must not block or call the robot.
pub trait InputQueue: Send + Sync {
    /// Whether all input is recorded. Anchors wait for that, so that the input can be dated back.
    fn is_empty(&self) -> bool;

    /// Returns a monotonic time before which all input that has arrived is executed.
    fn get_executed_time(&self) -> u64;
}
