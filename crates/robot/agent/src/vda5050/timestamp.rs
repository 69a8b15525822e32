//! Dates a message from its `timestamp` to its receipt. All times are in nanoseconds.
//!
//! A delay and a sender's slow clock give the bridge the same bytes at the same time, so a bound on the clock's error
//! decides which of them a message is.

use std::time::Duration;

use cbb_format::NANOSECONDS_PER_SECOND as SECOND;
use jiff::Timestamp;
use serde_json::Value;

use super::MqttMessage;

/// The topics whose `timestamp` is that of the message's creation. A last will has the time of its connection.
pub(super) const STAMPED_TOPICS: [&str; 6] =
    ["state", "visualization", "order", "instantActions", "zoneSet", "responses"];
/// An event whose interval is longer makes that interval incomplete.
pub(super) const MAX_DELAY_NS: i64 = cbb_client::MAX_EVENT_DELAY.as_nanos() as i64;
/// The part of a tolerated lag that an event states. The rest of [`MAX_DELAY_NS`] is left for the record call.
const MAX_STATED_LAG_NS: i64 = MAX_DELAY_NS * 4 / 5;
/// How far a `timestamp` reaches back if the previous message of its topic does not corroborate it.
const MAX_UNCORROBORATED_AGE_NS: i64 = 60 * SECOND;

/// Returns how long before its receipt a message that is not declared late can have been created.
///
/// A clock that is ahead hides a delay of `max_clock_error`, and the bridge tolerates as much again. A `timestamp` of
/// whole seconds hides another second.
pub(super) fn compute_max_transit(max_clock_error: Duration) -> Duration {
    max_clock_error.saturating_mul(2).saturating_add(Duration::from_secs(1) + cbb_client::MAX_EVENT_DELAY)
}

fn convert_to_nanoseconds(max_clock_error: Option<Duration>) -> i64 {
    max_clock_error.and_then(|bound| bound.as_nanos().try_into().ok()).unwrap_or(i64::MAX)
}

/// The monotonic times that date a message.
#[derive(Clone, Copy)]
pub(super) struct MessageTimes {
    /// The start of the message's interval.
    pub earliest: i64,
    /// The start of the span of a lost or late successor. It precedes `earliest` if a clock error is tolerated.
    pub origin: i64,
}

/// A message's `timestamp`.
#[derive(Clone, Copy)]
pub(super) struct Stamp {
    pub true_time: i64,
    /// The same instant on the monotonic clock.
    monotonic_time: i64,
}

impl Stamp {
    pub fn read(document: &Value, message: &MqttMessage<'_>) -> Option<Self> {
        let timestamp: Timestamp = document["timestamp"].as_str()?.parse().ok()?;
        let true_time = timestamp.as_nanosecond().clamp(i64::MIN.into(), i64::MAX.into()) as i64;
        Some(Self { true_time, monotonic_time: true_time.saturating_sub(message.clock_offset) })
    }

    pub fn has_fraction(self) -> bool {
        self.true_time % SECOND != 0
    }

    /// Whether the sender's clock is over `max_clock_error` ahead, so that [`compute_max_transit`] does not hold.
    pub fn is_ahead(self, message: &MqttMessage<'_>, max_clock_error: Option<Duration>) -> bool {
        self.monotonic_time > message.received_at.saturating_add(convert_to_nanoseconds(max_clock_error))
    }

    /// Dates `message`. Its interval contains the stamp, unless that would declare a tolerated clock error as a delay.
    ///
    /// `max_clock_error` is how far the sender's clock may be behind; `None` is any amount. With `has_whole_seconds`,
    /// the stamp names a second: 14:02:10 is a prompt stamp at 14:02:10.9. The previous message of the topic was
    /// created after `previous_time`, which corroborates any later stamp unless the sender `has_ended` since.
    pub fn compute_times(
        self,
        message: &MqttMessage<'_>,
        max_clock_error: Option<Duration>,
        has_whole_seconds: bool,
        previous_time: Option<i64>,
        has_ended: bool,
    ) -> MessageTimes {
        // A clock that restarts in 1970 must not make the whole record incomplete.
        let oldest_time = message.sent_after - MAX_UNCORROBORATED_AGE_NS;
        let origin = match previous_time {
            Some(previous_time) if self.monotonic_time >= previous_time && !has_ended => self.monotonic_time,
            _ => self.monotonic_time.max(oldest_time).max(previous_time.unwrap_or(i64::MIN)),
        };
        let tolerance_ns =
            convert_to_nanoseconds(max_clock_error).saturating_add(if has_whole_seconds { SECOND } else { 0 });
        let excess_ns = (message.received_at - MAX_DELAY_NS).saturating_sub(self.monotonic_time);
        let is_tolerated = (1..=tolerance_ns).contains(&excess_ns);
        let earliest = if is_tolerated { origin.max(message.received_at - MAX_STATED_LAG_NS) } else { origin };
        // Without a bound, the stamp can be years old and says nothing about a successor.
        let origin = if max_clock_error.is_some() { origin } else { earliest };
        MessageTimes { earliest: earliest.min(message.sent_after), origin: origin.min(message.sent_after) }
    }
}
