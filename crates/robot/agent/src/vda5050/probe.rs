//! Bounds how long ago the broker sent a message. Keep-alive pings are too rare for that.

use std::collections::VecDeque;
use std::time::Duration;

use rumqttc::AsyncClient;

use super::read_clock;

/// It leaves most of [`cbb_client::MAX_EVENT_DELAY`] for the round trip.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// The number of packet identifiers. One recurs only long after a connection without responses has timed out.
pub(super) const PACKET_ID_COUNT: u16 = 1024;
/// MQTT requires an UNSUBACK also for a filter without a subscription, and no other client sees it.
const PROBE_FILTER: &str = "cbb/probe";

/// The requests to the broker, which answers them on the stream that carries its messages.
pub(super) struct DelayProbe {
    /// The broker sent each packet that is still unread after this monotonic time.
    pub confirmed_time: i64,
    subscription_time: i64,
    /// The requests that the client has not yet given a packet identifier.
    unsent_times: VecDeque<i64>,
    unanswered: VecDeque<(u16, i64)>,
}

impl DelayProbe {
    pub fn new() -> Self {
        let now = read_clock();
        Self { confirmed_time: now, subscription_time: now, unsent_times: VecDeque::new(), unanswered: VecDeque::new() }
    }

    /// Takes a subscription that is about to be sent as the connection's only unanswered request.
    pub fn start_subscription(&mut self) {
        *self = Self { confirmed_time: self.confirmed_time, ..Self::new() };
    }

    pub fn confirm_subscription(&mut self) {
        self.confirmed_time = self.subscription_time;
    }

    pub fn send_request(&mut self, client: &AsyncClient) {
        let time = read_clock();
        if client.try_unsubscribe(PROBE_FILTER).is_ok() {
            self.unsent_times.push_back(time);
        }
    }

    /// Takes note that the client has sent the oldest request with `packet_id`.
    pub fn assign_packet_id(&mut self, packet_id: u16) {
        self.unanswered.retain(|(id, _)| *id != packet_id);
        self.unanswered.extend(self.unsent_times.pop_front().map(|time| (packet_id, time)));
    }

    /// Returns since when the broker can have dropped messages, if it has dropped the response to an earlier request.
    pub fn handle_response(&mut self, packet_id: u16) -> Option<i64> {
        let index = self.unanswered.iter().position(|(id, _)| *id == packet_id)?;
        let previous_time = std::mem::replace(&mut self.confirmed_time, self.unanswered[index].1);
        self.unanswered.drain(..=index);
        (index > 0).then_some(previous_time)
    }
}
