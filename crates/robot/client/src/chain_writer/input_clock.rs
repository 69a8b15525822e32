//! Dates the events that the recorder receives, on the monotonic clock and relative to the start of this boot.

use std::sync::Arc;

use super::update_order::Update;
use crate::{CLOCK_START_TIME, Event, EventTime, InputQueue, MAX_EVENT_DELAY};

/// Whether an event of the monotonic time `event_time` is misdated by an entry of `entry_time`.
pub(super) fn is_late(event_time: i64, entry_time: u64) -> bool {
    entry_time.cast_signed().saturating_sub(event_time) > MAX_EVENT_DELAY.as_nanos() as i64
}

pub(super) struct InputClock {
    queue: Option<Arc<dyn InputQueue>>,
    /// Input that this boot reads arrived after this monotonic time.
    start_time: u64,
    /// When this process opened the chain. An older event can precede one that the last boot lost.
    open_time: u64,
    /// The monotonic time of the previous boot's last entry.
    previous_boot_end_time: u64,
    /// The previous boot's last watermark.
    previous_watermark: Option<u64>,
}

impl InputClock {
    pub fn new(open_time: u64) -> Self {
        Self { queue: None, start_time: open_time, open_time, previous_boot_end_time: 0, previous_watermark: None }
    }

    /// Starts a boot at `start_time`, after a boot whose last entry has `previous_boot_end_time`.
    pub fn start_boot(&mut self, start_time: u64, previous_boot_end_time: u64) {
        (self.start_time, self.previous_boot_end_time) = (start_time, previous_boot_end_time);
    }

    /// Continues the input of the previous boot. A pipe can outlive a boot, but not the monotonic clock.
    pub fn inherit_clock(&mut self, has_same_clock: bool, previous_watermark: Option<u64>) {
        (self.start_time, self.previous_watermark) = match has_same_clock {
            true => (self.previous_boot_end_time, previous_watermark),
            // A watermark on an earlier clock precedes this clock's start.
            false => (CLOCK_START_TIME, previous_watermark.map(|_| CLOCK_START_TIME)),
        };
    }

    pub fn set_queue(&mut self, queue: Arc<dyn InputQueue>) {
        self.queue = Some(queue);
    }

    pub fn has_waiting_input(&self) -> bool {
        self.queue.as_ref().is_some_and(|queue| !queue.is_empty())
    }

    /// Returns the monotonic time, at most `now`, before which all input has been recorded.
    pub fn get_executed_time(&self, now: u64) -> u64 {
        self.queue.as_ref().map_or(u64::MAX, |queue| queue.get_executed_time()).min(now)
    }

    pub fn get_start_time(&self) -> u64 {
        self.start_time
    }

    pub fn get_previous_watermark(&self) -> Option<u64> {
        self.previous_watermark
    }

    /// Returns the earliest monotonic time of `event`, which is negative before the clock's start, and its bounds.
    pub fn compute_event_times<'a>(&self, event: &Event<'a>, time: EventTime, now: u64) -> (i64, Update<'a>) {
        let age_ns = event.age.as_nanos().try_into().unwrap_or(i64::MAX);
        let subtract_age = |time: i64| time.min(now.cast_signed()).saturating_sub(age_ns);
        let [earliest, latest, earliest_in_boot] = match time {
            EventTime::Now => [now.cast_signed(); 3],
            EventTime::Stamped { earliest, latest } => [earliest, latest.max(earliest), earliest],
            EventTime::Received(arrival) => [
                // Input can arrive between the last read of the previous run and its last entry.
                arrival.earliest.max(self.previous_watermark.unwrap_or(u64::MAX).min(self.start_time)),
                arrival.latest.max(self.start_time),
                arrival.earliest.max(self.start_time),
            ]
            .map(u64::cast_signed),
        }
        .map(subtract_age);
        let update = Update {
            earliest: if event.redelivered { 0 } else { earliest.max(0).cast_unsigned() },
            latest: latest.max(0).cast_unsigned(),
            source: Some(event.source.unwrap_or_default()),
            is_late: is_late(earliest, now),
            is_redelivered: event.redelivered,
            precedes_boot: earliest_in_boot < self.start_time.cast_signed(),
        };
        (earliest, update)
    }

    /// Whether `event`, with the bounds `update`, certainly follows every event that the previous boot has lost.
    pub fn follows_previous_boot(&self, event: &Event<'_>, time: EventTime, update: Update<'_>) -> bool {
        // A stream keeps its order across a restart of the recorder.
        let is_in_stream_order = matches!(time, EventTime::Received(_)) && event.age.is_zero();
        !update.precedes_boot && (is_in_stream_order || update.latest >= self.open_time)
    }
}
