//! Finds the spans in which messages of one vehicle are missing or late.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cbb_client::Event;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::topic_clock::TopicClock;
use super::{EventSink, MqttMessage};

/// The standard requires a state at least every 30 s.
const STATE_TIMEOUT: Duration = Duration::from_secs(35);
/// A vehicle that shuts down can still send a state for this long after its `OFFLINE`.
const SHUTDOWN_DURATION: Duration = Duration::from_secs(1);
/// The topics whose delays are detected: those of the vehicle, and those of its master control.
pub(super) const TIMED_TOPICS: [[&str; 2]; 2] = [["state", "visualization"], ["order", "instantActions"]];

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LastHeader<Time> {
    header_id: u32,
    /// Its successors can have been dropped while it waited in a queue.
    sent_after: Time,
    /// It is from a checkpoint, so the bridge may have recorded later messages.
    #[serde(skip)]
    is_restored: bool,
    /// The message before it had the same `headerId`.
    #[serde(skip)]
    is_repeated: bool,
}

/// What the next messages of a vehicle must continue. In a checkpoint, each `Time` is an age.
#[derive(Serialize, Deserialize)]
pub(super) struct Continuity<Time = Instant> {
    /// By topic name.
    headers: BTreeMap<String, LastHeader<Time>>,
    /// Since when a state is expected: the last one, or the first sign of the vehicle.
    state_expected_since: Option<Time>,
    /// The vehicle has announced that it sends no states.
    is_offline: bool,
    /// It did so during the present subscription, so the bridge has missed no later `ONLINE`.
    #[serde(skip)]
    is_offline_confirmed: bool,
    /// When that announcement arrived, unless it was a retained message.
    #[serde(skip)]
    offline_time: Option<Instant>,
    /// The broker has published the vehicle's last will, and no state has arrived since.
    is_connection_broken: bool,
    /// By topic name, because a vehicle can stamp each topic at another stage.
    #[serde(skip)]
    clocks: BTreeMap<String, TopicClock>,
}

impl Default for Continuity {
    fn default() -> Self {
        Self {
            headers: BTreeMap::new(),
            state_expected_since: None,
            is_offline: false,
            is_offline_confirmed: false,
            offline_time: None,
            is_connection_broken: false,
            clocks: BTreeMap::new(),
        }
    }
}

impl<Time: Copy> Continuity<Time> {
    /// Returns a copy for or from a checkpoint.
    pub fn convert_times<Other>(&self, convert: impl Fn(Time) -> Other) -> Continuity<Other> {
        let headers = self.headers.iter().map(|(name, &LastHeader { header_id, sent_after, .. })| {
            (
                name.clone(),
                LastHeader { header_id, sent_after: convert(sent_after), is_restored: true, is_repeated: false },
            )
        });
        Continuity {
            headers: headers.collect(),
            state_expected_since: self.state_expected_since.map(&convert),
            is_offline: self.is_offline,
            is_offline_confirmed: false,
            offline_time: None,
            is_connection_broken: self.is_connection_broken,
            clocks: BTreeMap::new(),
        }
    }
}

impl Continuity {
    /// Returns how many topics other than `name` have a `headerId`.
    pub fn count_other_topics(&self, name: &str) -> usize {
        self.headers.len() - usize::from(self.headers.contains_key(name))
    }

    pub fn get_state_expected_since(&self) -> Option<Instant> {
        self.state_expected_since
    }

    /// Expects states from `time` on, unless the vehicle is offline.
    pub fn expect_state(&mut self, time: Instant) {
        if !self.is_offline {
            self.state_expected_since.get_or_insert(time);
        }
    }

    /// Returns since when states are missing, if that is evident at `time`.
    pub fn find_silence_start(&self, time: Instant) -> Option<Instant> {
        self.state_expected_since.filter(|since| self.is_connection_broken || time > *since + STATE_TIMEOUT)
    }

    fn end_silence(&mut self, time: Instant, sink: &mut dyn EventSink) {
        if let Some(start_time) = self.find_silence_start(time) {
            sink.report_loss(0, start_time);
        }
        (self.state_expected_since, self.is_connection_broken) = (None, false);
    }

    pub fn handle_state(&mut self, time: Instant, sink: &mut dyn EventSink) {
        self.end_silence(time, sink);
        self.is_offline &= self.offline_time.is_some_and(|offline_time| time <= offline_time + SHUTDOWN_DURATION);
        self.is_offline_confirmed &= self.is_offline;
        self.expect_state(time);
    }

    /// Declares the span of a message that took longer to arrive than earlier ones of the topic `name`. A step of the
    /// vehicle's clock looks the same, so the message is not dated back.
    pub fn check_timestamp(&mut self, name: &str, timestamp: Timestamp, arrival: Instant, sink: &mut dyn EventSink) {
        // The first message of a topic is compared with its sender's other topic.
        if !self.clocks.contains_key(name)
            && let Some(topics) = TIMED_TOPICS.iter().find(|topics| topics.contains(&name))
            && let Some(other_clock) = topics.iter().find_map(|topic| self.clocks.get(*topic))
            && let Some(expected_arrival) = other_clock.detect_delay_of_other_topic(timestamp, arrival)
        {
            sink.report_loss(0, expected_arrival);
        }
        let clock = self.clocks.entry(name.into()).or_insert_with(|| TopicClock::new(timestamp, arrival));
        if let Some(expected_arrival) = clock.detect_initial_delay(timestamp, arrival) {
            sink.report_loss(0, expected_arrival);
        }
        // A master control repeats an unconfirmed command unchanged.
        let is_repeated =
            self.headers.get(name).is_some_and(|header| header.is_repeated) && clock.timestamp == timestamp;
        if !is_repeated && let Some(expected_arrival) = clock.detect_delay(timestamp, arrival) {
            sink.report_loss(0, expected_arrival);
        }
    }

    pub fn end_subscription(&mut self) {
        self.is_offline_confirmed = false;
    }

    pub fn handle_connection(&mut self, connection_state: &Value, message: &MqttMessage<'_>, sink: &mut dyn EventSink) {
        let time = message.received_at;
        match connection_state.as_str() {
            Some("ONLINE") => (self.is_offline, self.is_offline_confirmed) = (false, false),
            Some("OFFLINE" | "HIBERNATING") => {
                // The clock of a vehicle that is switched off may stand still.
                self.clocks.clear();
                self.end_silence(time, sink);
                (self.is_offline, self.is_offline_confirmed) = (true, true);
                self.offline_time = (!message.is_retained).then_some(time);
            }
            // The vehicle continues its order, and its states are lost.
            Some("CONNECTIONBROKEN" | "CONNECTION_BROKEN") if !self.is_offline_confirmed => {
                (self.is_connection_broken, self.is_offline) = (true, false);
                sink.report_loss(0, *self.state_expected_since.get_or_insert(time));
            }
            _ => {}
        }
    }

    /// Whether `header_id` shows that no message of the topic `name` is missing since the previous one.
    pub fn is_next_header_id(&self, name: &str, header_id: Option<u32>) -> bool {
        self.headers.get(name).is_some_and(|previous| Some(previous.header_id.wrapping_add(1)) == header_id)
    }

    /// Compares the `headerId` of a message of the topic `name` with the previous one.
    /// Returns whether messages are missing between them.
    pub fn check_header_id(
        &mut self,
        name: &str,
        header_id: Option<u32>,
        sent_after: Instant,
        template: &Event<'_>,
        sink: &mut dyn EventSink,
    ) -> bool {
        let Some(header_id) = header_id else {
            // The message arrived, so its number is not missing.
            self.headers.get_mut(name).into_iter().for_each(|it| it.header_id = it.header_id.wrapping_add(1));
            return false;
        };
        let is_repeated = self.headers.get(name).is_some_and(|previous| previous.header_id == header_id);
        let Some(previous) =
            self.headers.insert(name.into(), LastHeader { header_id, sent_after, is_restored: false, is_repeated })
        else {
            return false;
        };
        let previous_id = previous.header_id;
        let (event_type, details) = match header_id.checked_sub(previous_id) {
            Some(0 | 1) => return false,
            Some(_) if previous.is_restored => {
                sink.report_loss(0, previous.sent_after);
                return true;
            }
            Some(distance) => {
                let (first_id, last_id, count) = (previous_id + 1, header_id - 1, distance - 1);
                sink.report_loss(count.into(), previous.sent_after);
                (
                    "vda5050.dropped",
                    json!({"topic": name, "firstHeaderId": first_id, "lastHeaderId": last_id, "count": count}),
                )
            }
            None if previous_id == u32::MAX && header_id == 0 => return false,
            None => {
                // A sender starts at 0 or 1.
                if header_id > 1 {
                    sink.report_loss(0, previous.sent_after);
                } else {
                    self.clocks.remove(name);
                }
                ("vda5050.header_reset", json!({"topic": name, "previousHeaderId": previous_id, "headerId": header_id}))
            }
        };
        sink.record_event(&Event { event_type, payload: details.to_string().as_bytes(), ..*template });
        header_id > 1
    }
}
