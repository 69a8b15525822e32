//! Where the mapper's events and declarations go. All times are monotonic, in nanoseconds.

use cbb_client::{Event, EventTime};
use cbb_format::Token;

/// Receives the mapper's results.
pub trait EventSink {
    /// Records `event`, and returns its token if one is available.
    fn record_event(&mut self, event: &Event<'_>, time: EventTime) -> Option<Token>;
    /// Declares `message_count` messages of the vehicle or source `name` as lost from `start_time` until now.
    /// A `message_count` of 0 is an unknown number.
    fn report_loss(&mut self, name: &str, message_count: u64, start_time: i64);
    /// States that nothing bounds how long the next message was in transit.
    fn withdraw_transit_bound(&mut self);
}

/// Gives the results of one message its vehicle and its time.
pub(super) struct MessageSink<'a> {
    pub sink: &'a mut dyn EventSink,
    pub vehicle: &'a str,
    /// The start of the message's interval.
    pub earliest: i64,
    /// The start of the span of a lost successor.
    pub origin: i64,
    pub received_at: i64,
}

impl MessageSink<'_> {
    pub fn record_event(&mut self, event: &Event<'_>) -> Option<Token> {
        self.sink.record_event(event, EventTime::Stamped { earliest: self.earliest, latest: self.received_at })
    }

    pub fn report_loss(&mut self, message_count: u64, start_time: i64) {
        self.sink.report_loss(self.vehicle, message_count, start_time);
    }
}
