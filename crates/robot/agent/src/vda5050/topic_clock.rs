//! Detects delayed messages of one topic by their `timestamp`s, without a synchronized clock.

use std::time::{Duration, Instant};

use cbb_client::MAX_EVENT_DELAY;
use jiff::Timestamp;

/// A delay that lasts longer counts as a step of the vehicle's clock.
const MAX_DELAY_DURATION: Duration = Duration::from_secs(30);
/// A vehicle's clock may be this much slower than the bridge's.
const MAX_CLOCK_RATE_RATIO: f64 = 1.001;

/// Returns how much later than its `timestamp` suggests a message may arrive. Some senders state whole seconds.
fn get_tolerance(timestamp: Timestamp) -> Duration {
    MAX_EVENT_DELAY + Duration::from_secs((timestamp.subsec_nanosecond() == 0).into())
}

/// Returns when the message of `timestamp` was due, if that of `reference` shows its `arrival` to be late.
/// A difference above [`MAX_DELAY_DURATION`] counts as one of the clocks.
fn compare_arrivals((timestamp, arrival): (Timestamp, Instant), reference: (Timestamp, Instant)) -> Option<Instant> {
    let interval = timestamp.duration_since(reference.0);
    let due_time = match interval.is_negative() {
        true => reference.1.checked_sub(interval.unsigned_abs().div_f64(MAX_CLOCK_RATE_RATIO))?,
        false => reference.1.checked_add(interval.unsigned_abs().mul_f64(MAX_CLOCK_RATE_RATIO))?,
    };
    let delay = arrival.saturating_duration_since(due_time);
    (delay > get_tolerance(timestamp) && delay <= MAX_DELAY_DURATION).then_some(due_time)
}

pub(super) struct TopicClock {
    pub timestamp: Timestamp,
    /// When the message of `timestamp` would have arrived with the least delay seen.
    expected_arrival: Instant,
    /// Since when every message has been late.
    delay_start: Option<Instant>,
    /// Some senders state a constant `timestamp`.
    is_running: bool,
    /// The first message's `timestamp`, and its arrival or the earlier time from which it is declared.
    first_message: (Timestamp, Instant),
}

impl TopicClock {
    pub fn new(timestamp: Timestamp, arrival: Instant) -> Self {
        Self {
            timestamp,
            expected_arrival: arrival,
            delay_start: None,
            is_running: false,
            first_message: (timestamp, arrival),
        }
    }

    /// Returns when a message of another topic of the same sender was due, if it is late.
    pub fn detect_delay_of_other_topic(&self, timestamp: Timestamp, arrival: Instant) -> Option<Instant> {
        let is_constant = timestamp == self.timestamp && !self.is_running;
        compare_arrivals((timestamp, arrival), (self.timestamp, self.expected_arrival)).filter(|_| !is_constant)
    }

    /// Returns when the first message was due, if the next message shows that it was late.
    pub fn detect_initial_delay(&mut self, timestamp: Timestamp, arrival: Instant) -> Option<Instant> {
        let is_recent = arrival <= self.first_message.1 + 2 * MAX_DELAY_DURATION;
        self.first_message.1 = compare_arrivals(self.first_message, (timestamp, arrival)).filter(|_| is_recent)?;
        Some(self.first_message.1)
    }

    /// Returns when the next message was due, if it is late.
    pub fn detect_delay(&mut self, timestamp: Timestamp, arrival: Instant) -> Option<Instant> {
        let has_changed = timestamp != self.timestamp;
        if !has_changed && (timestamp.subsec_nanosecond() != 0 || !self.is_running) {
            return None;
        }
        let interval = Duration::try_from(timestamp.duration_since(self.timestamp));
        let due_time =
            interval.map_or(arrival, |it| arrival.min(self.expected_arrival + it.mul_f64(MAX_CLOCK_RATE_RATIO)));
        let is_late = arrival > due_time + get_tolerance(timestamp);
        let delay_start = is_late.then(|| self.delay_start.unwrap_or(arrival));
        *self = if delay_start.is_some_and(|start| arrival > start + MAX_DELAY_DURATION) {
            Self { is_running: has_changed, ..Self::new(timestamp, arrival) }
        } else {
            Self { timestamp, expected_arrival: due_time, delay_start, is_running: true, ..*self }
        };
        is_late.then_some(due_time)
    }
}
