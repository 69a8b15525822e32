//! Bounds how long ago the broker sent a message. Keep-alive pings are too rare for that.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rumqttc::AsyncClient;

/// It leaves most of [`cbb_client::MAX_EVENT_DELAY`] for the round trip.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// MQTT requires an UNSUBACK also for a filter without a subscription, and no other client sees it.
const PROBE_FILTER: &str = "cbb/probe";
/// Below the number of packet identifiers that the client uses.
const MAX_REQUEST_COUNT: usize = 64;

/// The requests to the broker, which answers them in order on the stream that carries its messages.
pub(super) struct DelayProbe {
    /// The broker sent each packet that is still unread after this time.
    pub confirmed_time: Instant,
    request_times: VecDeque<Instant>,
}

impl DelayProbe {
    pub fn new() -> Self {
        Self { confirmed_time: Instant::now(), request_times: VecDeque::new() }
    }

    /// Takes a subscription that is about to be sent as the connection's only unanswered request.
    pub fn start_subscription(&mut self) {
        self.request_times = [Instant::now()].into();
    }

    pub fn send_request(&mut self, client: &AsyncClient) {
        let time = Instant::now();
        if self.request_times.len() < MAX_REQUEST_COUNT && client.try_unsubscribe(PROBE_FILTER).is_ok() {
            self.request_times.push_back(time);
        }
    }

    pub fn handle_response(&mut self) {
        self.confirmed_time = self.request_times.pop_front().unwrap_or(self.confirmed_time);
    }
}
