//! Detects delayed messages of one topic by their `timestamp`s, without a synchronized clock.

use std::time::{Duration, Instant};

use cbb_client::MAX_EVENT_DELAY;
use jiff::Timestamp;

/// A delay that lasts longer counts as a step of the vehicle's clock.
const MAX_DELAY_DURATION: Duration = Duration::from_secs(30);
/// A vehicle's clock may be this much slower than the bridge's.
const MAX_CLOCK_RATE_RATIO: f64 = 1.001;

pub(super) struct TopicClock {
    pub timestamp: Timestamp,
    /// When the message of `timestamp` would have arrived with the least delay seen.
    expected_arrival: Instant,
    /// Since when every message has been late.
    delay_start: Option<Instant>,
    /// Some senders state a constant `timestamp`.
    is_running: bool,
}

impl TopicClock {
    pub fn new(timestamp: Timestamp, arrival: Instant) -> Self {
        Self { timestamp, expected_arrival: arrival, delay_start: None, is_running: false }
    }

    /// Returns when the next message was due, if it is late.
    pub fn detect_delay(&mut self, timestamp: Timestamp, arrival: Instant) -> Option<Instant> {
        // Some vehicles state whole seconds.
        let resolution = Duration::from_secs((timestamp.subsec_nanosecond() == 0).into());
        let has_changed = timestamp != self.timestamp;
        if !has_changed && (resolution.is_zero() || !self.is_running) {
            return None;
        }
        let interval = Duration::try_from(timestamp.duration_since(self.timestamp));
        let due_time =
            interval.map_or(arrival, |it| arrival.min(self.expected_arrival + it.mul_f64(MAX_CLOCK_RATE_RATIO)));
        let is_late = arrival > due_time + MAX_EVENT_DELAY + resolution;
        let delay_start = is_late.then(|| self.delay_start.unwrap_or(arrival));
        *self = if delay_start.is_some_and(|start| arrival > start + MAX_DELAY_DURATION) {
            Self { is_running: has_changed, ..Self::new(timestamp, arrival) }
        } else {
            Self { timestamp, expected_arrival: due_time, delay_start, is_running: true }
        };
        is_late.then_some(due_time)
    }
}
