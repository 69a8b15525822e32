//! Dates a message from its `timestamp` to its receipt. All times are in nanoseconds.
//!
//! A delay and a sender's slow clock give the bridge the same bytes at the same time, so the interval contains both.

use std::time::Duration;

use cbb_format::NANOSECONDS_PER_SECOND as SECOND;
use jiff::Timestamp;
use serde_json::Value;

use super::MqttMessage;

/// The topics whose `timestamp` is that of the message's creation. A last will has the time of its connection.
pub(super) const STAMPED_TOPICS: [&str; 4] = ["state", "visualization", "order", "instantActions"];
/// An event whose interval is longer makes that interval incomplete.
pub(super) const MAX_DELAY_NS: i64 = cbb_client::MAX_EVENT_DELAY.as_nanos() as i64;
/// The part of a tolerated lag that an event states. The rest of [`MAX_DELAY_NS`] is left for the record call.
const MAX_STATED_LAG_NS: i64 = MAX_DELAY_NS * 4 / 5;
/// The transit bound assumes that no sender's clock is further ahead of true time.
const MAX_CLOCK_LEAD_NS: i64 = 2 * SECOND;
/// How far a `timestamp` reaches back if the previous message of its topic does not corroborate it.
const MAX_UNCORROBORATED_AGE_NS: i64 = 60 * SECOND;

/// Returns how long before its receipt a message that is not declared late can have been created.
pub(super) fn compute_max_transit(max_clock_lag: Duration) -> Duration {
    max_clock_lag.saturating_add(Duration::from_nanos((MAX_CLOCK_LEAD_NS + SECOND + MAX_DELAY_NS).cast_unsigned()))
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

    /// Whether [`compute_max_transit`] can hold for the stamp's message.
    pub fn bounds_transit(self, message: &MqttMessage<'_>) -> bool {
        self.monotonic_time <= message.received_at.saturating_add(MAX_CLOCK_LEAD_NS)
    }

    /// Returns the earliest monotonic time at which `message` was created.
    ///
    /// `max_clock_lag` is how far the sender's clock may be behind; `None` is any amount. With `has_whole_seconds`,
    /// the stamp names a second: 14:02:10 is a prompt stamp at 14:02:10.9. The previous message of the topic was
    /// created after `previous_time`, which corroborates any later stamp unless the sender `has_ended` since.
    pub fn find_earliest_time(
        self,
        message: &MqttMessage<'_>,
        max_clock_lag: Option<Duration>,
        has_whole_seconds: bool,
        previous_time: Option<i64>,
        has_ended: bool,
    ) -> i64 {
        let max_lag_ns = max_clock_lag.and_then(|lag| lag.as_nanos().try_into().ok()).unwrap_or(i64::MAX);
        let tolerance_ns = max_lag_ns.saturating_add(if has_whole_seconds { SECOND } else { 0 });
        let prompt_time = message.received_at - MAX_STATED_LAG_NS;
        let is_tolerated = prompt_time.saturating_sub(self.monotonic_time) <= tolerance_ns;
        let time = if is_tolerated { self.monotonic_time.max(prompt_time) } else { self.monotonic_time };
        // A clock that restarts in 1970 must not make the whole record incomplete.
        let oldest_time = message.sent_after - MAX_UNCORROBORATED_AGE_NS;
        let earliest = match previous_time {
            Some(previous_time) if time >= previous_time && !has_ended => time,
            _ => time.max(oldest_time).max(previous_time.unwrap_or(i64::MIN)),
        };
        earliest.min(message.sent_after)
    }
}
