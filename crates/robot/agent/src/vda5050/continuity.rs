//! The watermark of one vehicle, and the spans in which its messages are missing or late.
//!
//! Only a state whose `headerId` follows the previous one advances the watermark without a declaration.
//! All times are monotonic, in nanoseconds.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_client::Event;
use cbb_format::NANOSECONDS_PER_SECOND as SECOND;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::sink::MessageSink;
use super::timestamp::{MAX_DELAY_NS, MessageTimes, Stamp};
use super::{EventSink, MqttMessage};

/// The standard requires a state at least every 30 s.
const STATE_TIMEOUT_NS: i64 = 35 * SECOND;
/// The least time from the receipt of a state to that timeout, because a tolerated clock error dates a state back.
const MIN_RECEIPT_TIMEOUT_NS: i64 = 32 * SECOND + SECOND / 2;
/// The interval between the declarations of a lasting loss.
pub(super) const DECLARATION_INTERVAL_NS: i64 = SECOND / 2;
/// A vehicle that shuts down can still send a state for this long after its `OFFLINE`.
const SHUTDOWN_DURATION_NS: i64 = SECOND;
/// A sender counts from 0 or 1.
const MAX_FIRST_HEADER_ID: u32 = 1;

/// The last message of a topic.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct LastMessage<Time> {
    header_id: Option<u32>,
    /// The start of the span of a skipped successor.
    #[serde(rename = "sent_after")]
    earliest: Time,
    /// The origin of the last message that its `timestamp` dated. No successor was created earlier.
    stamped_time: Option<Time>,
    /// The vehicle has been offline since the message.
    #[serde(default)]
    has_ended: bool,
    /// The message is from a checkpoint, so the bridge may have recorded later messages.
    #[serde(skip)]
    is_restored: bool,
    #[serde(skip)]
    timestamp: Option<i64>,
    /// A `timestamp` of the topic has had a fraction of a second.
    #[serde(skip)]
    has_fraction: bool,
}

impl LastMessage<i64> {
    /// Returns the stamp of the next message, unless a master control has repeated an unconfirmed command unchanged.
    fn find_new_stamp(&self, header: Header<'_>) -> Option<Stamp> {
        let has_same_id = header.header_id.is_some() && header.header_id == self.header_id;
        header.stamp.filter(|stamp| !has_same_id || self.timestamp != Some(stamp.true_time))
    }
}

/// The header of a message.
#[derive(Clone, Copy)]
pub(super) struct Header<'a> {
    /// The last level of the topic.
    pub name: &'a str,
    pub header_id: Option<u32>,
    pub stamp: Option<Stamp>,
}

/// What a `headerId` shows about the messages since the previous one of its topic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Succession {
    /// No message is missing.
    Next,
    /// The sender has started to count, and had announced its end if it had counted before.
    Started,
    /// The topic's earlier numbers are unknown, or the sender has restarted without an announcement.
    Interrupted,
    /// Messages are missing, and their span is declared.
    Skipped,
    /// The `headerId` is absent or repeated.
    Unknown,
}

/// What the next messages of a vehicle must continue. In a checkpoint, each `Time` is an age.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Continuity<Time = i64> {
    /// By topic name.
    #[serde(rename = "headers")]
    last_messages: BTreeMap<String, LastMessage<Time>>,
    /// Each state from before this time is recorded or declared lost. `None` while no state is expected.
    #[serde(rename = "state_expected_since")]
    watermark: Option<Time>,
    /// When the state that last advanced the watermark arrived.
    #[serde(skip)]
    state_receipt_time: Option<i64>,
    /// The vehicle has announced that it sends no states.
    is_offline: bool,
    /// It did so during the present subscription, so the bridge has missed no later `ONLINE`.
    #[serde(skip)]
    is_offline_confirmed: bool,
    /// When that announcement arrived, unless it was a retained message.
    #[serde(skip)]
    offline_time: Option<i64>,
    /// The `timestamp` of the last announcement, and that of the last state or `ONLINE`.
    #[serde(default)]
    offline_timestamp: Option<i64>,
    #[serde(default)]
    online_timestamp: Option<i64>,
    /// The state timeout has passed, or the broker has published the last will. The loss is declared continuously.
    #[serde(rename = "is_connection_broken")]
    is_lost: bool,
    /// Since the watermark, the vehicle has reconnected or sent a state without a new `headerId`.
    #[serde(skip)]
    can_have_lost_state: bool,
    /// A late `timestamp` of the vehicle has been logged in this run.
    #[serde(skip)]
    has_logged_delay: bool,
    /// Whether a `timestamp` that is ahead of the bridge's clock has been logged.
    #[serde(skip)]
    has_logged_lead: bool,
}

impl<Time: Copy + Default> Continuity<Time> {
    /// Returns a copy for or from a checkpoint.
    pub fn convert_times<Other: Default>(&self, convert: impl Fn(Time) -> Other) -> Continuity<Other> {
        let convert_message =
            |&LastMessage { header_id, earliest, stamped_time, has_ended, .. }: &LastMessage<Time>| LastMessage {
                header_id,
                earliest: convert(earliest),
                stamped_time: stamped_time.map(&convert),
                has_ended,
                is_restored: true,
                ..LastMessage::default()
            };
        let last_messages = self.last_messages.iter().map(|(name, message)| (name.clone(), convert_message(message)));
        Continuity {
            last_messages: last_messages.collect(),
            watermark: self.watermark.map(&convert),
            is_offline: self.is_offline,
            offline_timestamp: self.offline_timestamp,
            online_timestamp: self.online_timestamp,
            is_lost: self.is_lost,
            ..Continuity::default()
        }
    }
}

impl Continuity {
    /// Returns how many topics other than `name` are tracked.
    pub fn count_other_topics(&self, name: &str) -> usize {
        self.last_messages.len() - usize::from(self.last_messages.contains_key(name))
    }

    pub fn get_watermark(&self) -> Option<i64> {
        self.watermark
    }

    /// Notes that the span from the watermark to `time` is incomplete.
    pub fn raise_watermark(&mut self, time: i64) {
        self.watermark = self.watermark.map(|watermark| watermark.max(time));
    }

    /// Expects states from `time` on, unless the vehicle is offline.
    pub fn expect_state(&mut self, time: i64) {
        if !self.is_offline {
            self.watermark.get_or_insert(time);
        }
    }

    /// Applies the state timeout, and returns the watermark. Every message from before `time` has been handled.
    pub fn poll_watermark(&mut self, name: &str, time: i64, sink: &mut dyn EventSink) -> Option<i64> {
        let watermark = self.watermark?;
        let is_overdue = time - watermark > STATE_TIMEOUT_NS
            && self.state_receipt_time.is_none_or(|receipt_time| time - receipt_time > MIN_RECEIPT_TIMEOUT_NS);
        if is_overdue || (self.is_lost && time - watermark > DECLARATION_INTERVAL_NS) {
            if !std::mem::replace(&mut self.is_lost, true) {
                tracing::warn!(
                    name,
                    "no state with a new headerId arrives; check the vehicle, --interface and the broker's access \
                     list, or publish the connectionState OFFLINE for a vehicle that is switched off"
                );
            }
            sink.report_loss(name, 0, watermark);
            self.watermark = Some(time);
        }
        self.watermark
    }

    /// Stops expecting states, and declares the span from the watermark if a state can be missing.
    pub fn end_expectation(&mut self, name: &str, sink: &mut dyn EventSink) {
        if let Some(watermark) = self.watermark.take().filter(|_| self.is_lost || self.can_have_lost_state) {
            sink.report_loss(name, 0, watermark);
        }
        (self.is_lost, self.can_have_lost_state) = (false, false);
    }

    /// Prepares for the vehicle's next message, and dates that message.
    pub fn date_message(
        &mut self,
        header: Header<'_>,
        message: &MqttMessage<'_>,
        max_clock_error: Option<Duration>,
    ) -> MessageTimes {
        if self.is_offline {
            self.last_messages.values_mut().for_each(|last_message| last_message.has_ended = true);
        }
        let previous = self.last_messages.get(header.name).copied().unwrap_or_default();
        let unstamped_times = MessageTimes { earliest: message.sent_after, origin: message.sent_after };
        previous.find_new_stamp(header).map_or(unstamped_times, |stamp| {
            let has_whole_seconds = !stamp.has_fraction() && !previous.has_fraction;
            stamp.compute_times(message, max_clock_error, has_whole_seconds, previous.stamped_time, previous.has_ended)
        })
    }

    /// Logs the vehicle's first message whose `timestamp` is too far ahead.
    pub fn log_clock_lead(&mut self, message: &MqttMessage<'_>) {
        if !std::mem::replace(&mut self.has_logged_lead, true) {
            tracing::warn!(
                topic = message.topic,
                "a timestamp is in the future, so answers state no max_transit_ms; synchronize the sender's clock or \
                 raise --max-clock-error"
            );
        }
    }

    /// Declares the interval of a message that is late by its `timestamp`, in the vehicle's name.
    pub fn declare_delay(&mut self, message: &MqttMessage<'_>, sink: &mut MessageSink<'_>) {
        let age_ns = message.received_at - sink.earliest;
        if sink.earliest < message.sent_after && age_ns > MAX_DELAY_NS {
            if !std::mem::replace(&mut self.has_logged_delay, true) {
                tracing::warn!(
                    topic = message.topic,
                    age_ms = age_ns / 1_000_000,
                    "a message is late by its timestamp, so its span is incomplete; if the sender's clock is behind, \
                     synchronize that clock or raise --max-clock-error"
                );
            }
            sink.report_loss(0, sink.earliest);
        }
    }

    /// Advances the watermark as far as a state with `succession` shows.
    pub fn handle_state(&mut self, succession: Succession, sink: &mut MessageSink<'_>) {
        let (earliest, origin, received_at) = (sink.earliest, sink.origin, sink.received_at);
        self.is_offline &= self.offline_time.is_some_and(|time| received_at <= time + SHUTDOWN_DURATION_NS);
        self.is_offline_confirmed &= self.is_offline;
        if succession == Succession::Unknown {
            self.can_have_lost_state = true;
            return self.expect_state(origin);
        }
        self.state_receipt_time = Some(received_at);
        let previous_watermark = self.watermark.unwrap_or(i64::MIN);
        self.can_have_lost_state = succession == Succession::Interrupted;
        self.end_expectation(sink.vehicle, sink.sink);
        // The interval of a late state is declared.
        let is_late = received_at - earliest > MAX_DELAY_NS;
        self.expect_state(previous_watermark.max(if is_late { received_at } else { origin }));
    }

    pub fn end_subscription(&mut self) {
        self.is_offline_confirmed = false;
    }

    /// Whether a retained `OFFLINE` with `timestamp` can precede the vehicle's last known message. A broker that
    /// restarts from an old save delivers such a message.
    fn can_be_outdated(&self, timestamp: Option<i64>) -> bool {
        let was_online = self.online_timestamp.is_some() || self.last_messages.contains_key("state");
        let is_new = timestamp.is_some_and(|timestamp| {
            self.offline_timestamp != Some(timestamp)
                && Some(timestamp.saturating_add(SHUTDOWN_DURATION_NS)) >= self.online_timestamp
        });
        was_online && !self.is_offline && !is_new
    }

    pub fn handle_connection(&mut self, document: &Value, message: &MqttMessage<'_>, sink: &mut MessageSink<'_>) {
        let timestamp = Stamp::read(document, message).map(|stamp| stamp.true_time);
        match document["connectionState"].as_str() {
            Some("ONLINE") => {
                self.online_timestamp = self.online_timestamp.max(timestamp);
                (self.is_offline, self.is_offline_confirmed) = (false, false);
                self.can_have_lost_state |= self.watermark.is_some() && !message.is_retained;
            }
            Some("OFFLINE" | "HIBERNATING") if message.is_retained && self.can_be_outdated(timestamp) => {}
            Some("OFFLINE" | "HIBERNATING") => {
                self.offline_timestamp = timestamp;
                self.end_expectation(sink.vehicle, sink.sink);
                (self.is_offline, self.is_offline_confirmed) = (true, true);
                self.offline_time = (!message.is_retained).then_some(message.received_at);
            }
            // The vehicle continues its order, and its states are lost.
            Some("CONNECTIONBROKEN" | "CONNECTION_BROKEN") if !self.is_offline_confirmed => {
                (self.is_lost, self.is_offline) = (true, false);
                sink.report_loss(0, *self.watermark.get_or_insert(message.sent_after));
                self.raise_watermark(message.received_at);
            }
            _ => {}
        }
    }

    /// Compares the `headerId` of a message with the previous one of its topic, and declares what is missing.
    pub fn check_header(&mut self, header: Header<'_>, template: &Event<'_>, sink: &mut MessageSink<'_>) -> Succession {
        let Header { name, header_id, stamp } = header;
        let previous = self.last_messages.get(name).copied().unwrap_or_default();
        if let Some(stamp) = stamp.filter(|_| name == "state") {
            self.online_timestamp = Some(stamp.true_time);
        }
        if header_id.is_some() || stamp.is_some() || previous.header_id.is_some() {
            let last_message = LastMessage {
                // A message without a `headerId` has arrived, so its number is not missing.
                header_id: header_id.or(previous.header_id.map(|previous_id| previous_id.wrapping_add(1))),
                earliest: if header_id.is_some() || stamp.is_some() { sink.origin } else { previous.earliest },
                stamped_time: previous.find_new_stamp(header).map(|_| sink.origin).or(previous.stamped_time),
                timestamp: stamp.map(|stamp| stamp.true_time),
                has_fraction: previous.has_fraction || stamp.is_some_and(Stamp::has_fraction),
                has_ended: false,
                is_restored: previous.is_restored && header_id.is_none(),
            };
            self.last_messages.insert(name.into(), last_message);
        }
        let Some(header_id) = header_id else {
            return Succession::Unknown;
        };
        let is_first_id = header_id <= MAX_FIRST_HEADER_ID;
        let Some(previous_id) = previous.header_id else {
            return if is_first_id { Succession::Started } else { Succession::Interrupted };
        };
        let start_time = match self.watermark.filter(|_| name == "state") {
            // The checkpoint can be older than the last signed watermark, from which the restart is incomplete.
            Some(watermark) if previous.is_restored && !previous.has_ended => watermark,
            watermark => previous.earliest.min(watermark.unwrap_or(i64::MAX)),
        };
        let (event_type, details, succession) = match header_id.checked_sub(previous_id) {
            Some(0) => return Succession::Unknown,
            _ if header_id == previous_id.wrapping_add(1) => return Succession::Next,
            Some(_) if previous.is_restored => {
                sink.report_loss(0, start_time);
                return Succession::Skipped;
            }
            Some(distance) => {
                let (first_id, last_id, count) = (previous_id + 1, header_id - 1, distance - 1);
                sink.report_loss(count.into(), start_time);
                let details =
                    json!({"topic": name, "firstHeaderId": first_id, "lastHeaderId": last_id, "count": count});
                ("vda5050.dropped", details, Succession::Skipped)
            }
            None => {
                let succession = match (is_first_id, previous.has_ended) {
                    (true, true) => Succession::Started,
                    (true, false) => Succession::Interrupted,
                    (false, _) => {
                        sink.report_loss(0, start_time);
                        Succession::Skipped
                    }
                };
                let details = json!({"topic": name, "previousHeaderId": previous_id, "headerId": header_id});
                ("vda5050.header_reset", details, succession)
            }
        };
        sink.record_event(&Event { event_type, payload: details.to_string().as_bytes(), ..*template });
        succession
    }
}
