//! Turns VDA 5050 messages into events, and notices those that did not arrive. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cbb_client::{Event, EventTime};
use cbb_format::limits::{MAX_NAME_BYTES, MAX_PAYLOAD_BYTES};
use cbb_format::{Citation, Name, Pose, Token};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::continuity::{Continuity, Header, Succession};
use super::document::{parse_document, read_integer};
use super::sink::{EventSink, MessageSink};
use super::timestamp::{MAX_DELAY_NS, MessageTimes, STAMPED_TOPICS, Stamp};
use crate::vda5050::message::MqttMessage;

/// The name of the bridge's source, and so of each loss that concerns all vehicles.
pub(super) const SOURCE_NAME: &str = "vda5050";
const MAX_VEHICLE_COUNT: usize = 16_384;
const MAX_TOPICS_PER_VEHICLE: usize = 16;
/// Keeps the source, the subject and the event type that a topic yields within the limit of a name.
const MAX_TOPIC_BYTES: usize = MAX_NAME_BYTES - "vda5050.redelivered.".len();
/// A larger message is not parsed.
const MAX_DOCUMENT_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;
/// How many of a vehicle's latest orders a state can be matched with.
const MAX_ORDERS_PER_VEHICLE: usize = 64;

/// Why a message was recorded as `vda5050.invalid`.
#[derive(Debug, thiserror::Error)]
pub enum MapError {
    /// The topic names no vehicle.
    #[error(
        "expected a topic of the form interface/version/manufacturer/serialNumber/name within {MAX_TOPIC_BYTES} bytes"
    )]
    Topic,
    /// The payload is not a JSON object.
    #[error("invalid message: {0}")]
    Json(#[from] serde_json::Error),
    /// The broker carries more vehicles or topics than the bridge tracks, or the payload is too large.
    #[error(
        "a limit is exceeded: vehicle_limit={MAX_VEHICLE_COUNT}, topic_limit={MAX_TOPICS_PER_VEHICLE}, \
         payload_limit_bytes={MAX_DOCUMENT_BYTES}"
    )]
    Limit,
}

/// The `orderId` and the `orderUpdateId`.
type OrderKey = (String, Value);

#[derive(Default)]
struct Vehicle {
    continuity: Continuity,
    /// Whether the broker has delivered any message about it, in any run.
    is_observed: bool,
    /// The orders that the vehicle can still report for the first time.
    orders: VecDeque<(OrderKey, Option<Token>)>,
    /// The order that the last state reported, and the message that it was matched with.
    reported_order: Option<(OrderKey, Option<Token>)>,
    /// Whether the bridge can have missed a message of any topic since the last state.
    can_have_missed_message: bool,
    /// Whether that can be an order, which any order until the next state can repeat.
    can_have_missed_order: bool,
    /// Whether a state has arrived in this run.
    has_reported_state: bool,
    alarms: Alarms,
}

/// What a vehicle last reported of the fields whose changes are events.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Alarms {
    /// A run that crashed can have recorded later changes, so the next state is recorded in full.
    pub is_outdated: bool,
    errors: BTreeSet<String>,
    /// The emergency stop and the field violation, each as last reported.
    safety_state: [Value; 2],
}

impl Vehicle {
    /// Matches `key` when a state first reports it. If the order was sent several times by then,
    /// or not yet, the bridge cannot know which message the vehicle received and cites none.
    fn match_order(&mut self, key: OrderKey, sink: &mut MessageSink<'_>) -> Option<Token> {
        if self.reported_order.as_ref().is_none_or(|(reported, _)| *reported != key) {
            let mut candidates = self.orders.iter().filter(|(order, _)| *order == key);
            let token = match (candidates.next(), candidates.next(), self.continuity.get_watermark()) {
                (Some((_, token)), None, _) => *token,
                (None, _, Some(watermark)) if self.reported_order.is_some() && !key.0.is_empty() => {
                    // The vehicle has accepted an order that the broker did not deliver to the bridge.
                    sink.report_loss(1, watermark);
                    None
                }
                _ => None,
            };
            // The vehicle has passed the orders up to `key`. If a later state names one of the removed keys, that state
            // reports a new message.
            let index = self.orders.iter().position(|(order, _)| *order == key);
            let previous = self.reported_order.replace((key, token));
            match (index, previous) {
                (Some(index), _) => drop(self.orders.drain(..=index)),
                (None, Some((previous_key, _))) => self.orders.retain(|(order, _)| *order != previous_key),
                (None, None) => {}
            }
        }
        self.reported_order.as_ref()?.1
    }

    /// A missed message can have replaced any order that the vehicle has not reported yet.
    fn mark_orders_ambiguous(&mut self) {
        self.orders.iter_mut().for_each(|(_, token)| *token = None);
        self.can_have_missed_message = true;
    }

    fn add_order(&mut self, key: OrderKey, mut token: Option<Token>) {
        if self.orders.len() == MAX_ORDERS_PER_VEHICLE {
            // Copies leave together, or the last copy would look unambiguous.
            let oldest = self.orders[0].0.clone();
            self.orders.retain(|(key, _)| *key != oldest);
            token = token.filter(|_| key != oldest);
        }
        self.orders.push_back((key, token));
    }
}

/// Returns what stays equal while an error is active. Its description, its hint and its level can change.
fn identify_error(error: &Value) -> String {
    match &error["errorType"] {
        Value::Null => error.to_string(),
        error_type => json!([error_type, error["errorReferences"]]).to_string(),
    }
}

impl Alarms {
    fn record_state_changes(&mut self, state: &Value, template: &Event<'_>, sink: &mut MessageSink<'_>) {
        let mut record_change = |event_type, payload: &str, urgent| {
            sink.record_event(&Event { event_type, payload: payload.as_bytes(), urgent, ..*template });
        };
        let is_outdated = std::mem::take(&mut self.is_outdated);
        if let Some(reported_errors) = state["errors"].as_array() {
            let previous_errors =
                std::mem::replace(&mut self.errors, reported_errors.iter().map(Value::to_string).collect());
            // The errors whose text has left the state, by identity. A new text of the same identity continues one.
            let mut changed_errors = BTreeMap::<_, Vec<_>>::new();
            for text in previous_errors.difference(&self.errors) {
                let error: Value = serde_json::from_str(text).unwrap_or_default();
                changed_errors.entry(identify_error(&error)).or_default().push((text, error["errorLevel"].clone()));
            }
            let mut handled_texts = BTreeSet::new();
            for error in reported_errors.iter().filter(|error| handled_texts.insert(error.to_string())) {
                let text = error.to_string();
                let is_continued = previous_errors.contains(&text)
                    || (changed_errors.get_mut(&identify_error(error)).and_then(Vec::pop))
                        .is_some_and(|(_, level)| level == error["errorLevel"]);
                if !is_continued || is_outdated {
                    record_change("vda5050.error", &text, error["errorLevel"] != "WARNING");
                }
            }
            for (text, _) in changed_errors.into_values().flatten() {
                record_change("vda5050.error_cleared", text, false);
            }
        }
        let safety = &state["safetyState"];
        let (stop, violation) = (get_field(safety, ["activeEmergencyStop", "eStop"]), &safety["fieldViolation"]);
        if safety.is_object() && (is_outdated || [stop, violation] != self.safety_state.each_ref()) {
            let is_active = |value: &Value| !(value.is_null() || *value == false || *value == "NONE");
            let payload = json!({"activeEmergencyStop": stop, "fieldViolation": violation}).to_string();
            record_change("vda5050.safety", &payload, is_active(stop) || is_active(violation));
            self.safety_state = [stop.clone(), violation.clone()];
        }
    }
}

/// The state that the bridge keeps about each vehicle.
pub struct MessageMapper {
    vehicles: BTreeMap<Name, Vehicle>,
    /// Stands for the unknown vehicles until a message shows that the broker lets the bridge read about any vehicle.
    first_vehicle: Continuity,
    max_clock_error: Option<Duration>,
    /// The first topic levels of each observed interface.
    interfaces: Vec<String>,
    /// The highest watermark that was returned.
    watermark: i64,
}

impl MessageMapper {
    /// Creates the mapper of a run that starts at the monotonic time `start_time`. A `timestamp` that is at most
    /// `max_clock_error` older than a prompt one is no delay. `None` is no bound.
    pub fn new(start_time: i64, max_clock_error: Option<Duration>) -> Self {
        let mut first_vehicle = Continuity::default();
        first_vehicle.expect_state(start_time);
        Self {
            vehicles: BTreeMap::new(),
            first_vehicle,
            max_clock_error,
            interfaces: Vec::new(),
            watermark: start_time,
        }
    }

    /// Names the interfaces, none of whose levels is then taken for a version.
    pub fn set_interfaces(&mut self, interfaces: &[String]) {
        self.interfaces = interfaces.into();
        // A checkpoint of an earlier release can have the levels after a number of the interface in its names.
        for interface in interfaces {
            let topic = format!("{interface}/_/_");
            let Some((prefix, _)) = split_topic(&topic, 1).filter(|_| interface.split('/').skip(1).any(is_version))
            else {
                continue;
            };
            let prefix = prefix.trim_end_matches('_');
            for (name, vehicle) in
                Vec::from_iter(self.vehicles.extract_if(.., |name, _| !prefix.is_empty() && name.starts_with(prefix)))
            {
                let topic = format!("{interface}/{}/_", &name[prefix.len()..]);
                let name = split_topic(&topic, interface.split('/').count()).map_or(name, |(name, _)| name.into());
                self.vehicles.insert(name, vehicle);
            }
        }
    }

    /// Returns the number of levels of the longest interface that `topic` is in.
    fn count_interface_levels(&self, topic: &str) -> usize {
        let matches = |interface: &&String| {
            interface.split('/').zip(topic.split('/')).all(|(filter, level)| filter == "+" || filter == level)
        };
        self.interfaces.iter().filter(matches).map(|interface| interface.split('/').count()).max().unwrap_or(1)
    }

    /// Expects states of `vehicle` from `time` on, unless it is offline.
    pub fn expect_vehicle(&mut self, vehicle: &str, time: i64) {
        self.vehicles.entry(vehicle.into()).or_default().continuity.expect_state(time);
    }

    /// Lists the vehicles that a later run must expect, even if its options do not name them.
    pub(super) fn list_continuities(&self) -> impl Iterator<Item = (&str, &Continuity, &Alarms)> {
        let observed = self.vehicles.iter().filter(|(_, vehicle)| vehicle.is_observed);
        observed.map(|(name, vehicle)| (name.as_str(), &vehicle.continuity, &vehicle.alarms))
    }

    pub(super) fn restore_continuity(&mut self, vehicle: &str, continuity: Continuity, alarms: Alarms) {
        let mut restored = Vehicle { continuity, alarms, is_observed: true, ..Vehicle::default() };
        // The checkpoint has no orders, so the next one can repeat one of the last run.
        (restored.can_have_missed_message, restored.can_have_missed_order) = (true, true);
        self.vehicles.insert(vehicle.into(), restored);
    }

    /// Notes that the bridge misses all messages until its next subscription.
    pub(super) fn end_subscription(&mut self) {
        self.vehicles.values_mut().for_each(|vehicle| vehicle.continuity.end_subscription());
        self.handle_missed_messages();
    }

    /// Notes that the bridge can have missed a message of any topic.
    pub(super) fn handle_missed_messages(&mut self) {
        self.vehicles.values_mut().for_each(Vehicle::mark_orders_ambiguous);
    }

    /// Returns the number of vehicles whose states are expected.
    pub(super) fn count_expected_vehicles(&self) -> usize {
        self.vehicles.values().filter(|vehicle| vehicle.continuity.get_watermark().is_some()).count()
    }

    fn iter_continuities(&mut self) -> impl Iterator<Item = (&str, &mut Continuity)> {
        let vehicles = self.vehicles.iter_mut().map(|(name, vehicle)| (name.as_str(), &mut vehicle.continuity));
        vehicles.chain([(SOURCE_NAME, &mut self.first_vehicle)])
    }

    /// Declares the silent vehicles as lost, and returns a time before which each state is recorded or declared lost.
    /// Every message that the broker sent before `confirmed_time` has been mapped.
    pub fn poll_watermark(&mut self, confirmed_time: i64, sink: &mut dyn EventSink) -> i64 {
        let poll_vehicle =
            |(name, continuity): (_, &mut Continuity)| continuity.poll_watermark(name, confirmed_time, sink);
        // The first state of a vehicle that is not expected yet can be dated back by `MAX_DELAY_NS`.
        let watermark = self.iter_continuities().filter_map(poll_vehicle).fold(confirmed_time - MAX_DELAY_NS, i64::min);
        self.watermark = self.watermark.max(watermark);
        self.watermark
    }

    /// Declares the span from the watermark to `time`, at which the bridge has no subscription. `time` is then the watermark.
    pub fn declare_outage(&mut self, time: i64, sink: &mut dyn EventSink) {
        let mut start_time = std::mem::replace(&mut self.watermark, time);
        for (_, continuity) in self.iter_continuities() {
            start_time = start_time.min(continuity.get_watermark().unwrap_or(i64::MAX));
            continuity.raise_watermark(time);
        }
        sink.report_loss(SOURCE_NAME, 0, start_time);
    }

    /// Records the message unchanged, and the events derived from each of its valid fields.
    ///
    /// A message that cannot be interpreted is recorded too, as `vda5050.invalid`.
    pub fn map_message(&mut self, message: MqttMessage<'_>, sink: &mut dyn EventSink) -> Result<(), MapError> {
        let MqttMessage { topic, payload, .. } = message;
        let parts = split_topic(topic, self.count_interface_levels(topic));
        let subject = parts.map(|(vehicle, _)| Name::from(vehicle));
        let source = Some(&topic[..topic.floor_char_boundary(MAX_NAME_BYTES)]);
        let (subjects, redelivered) = (subject.as_slice(), message.is_retained);
        let event = Event { payload, subjects, source, observed: true, redelivered, ..Event::default() };
        let result =
            parts.ok_or(MapError::Topic).and_then(|parts| self.map_valid_message(parts, message, &event, sink));
        if result.is_err() {
            let event_type = if message.is_retained { "vda5050.redelivered.invalid" } else { "vda5050.invalid" };
            let time = EventTime::Stamped { earliest: message.sent_after, latest: message.received_at };
            sink.record_event(&Event { event_type, ..event }, time);
            if let Some((vehicle, "state")) = parts.filter(|_| !message.is_retained) {
                // Its pose, its errors and its safety state are missing.
                sink.report_loss(vehicle, 0, message.sent_after);
            }
        }
        result
    }

    /// Records nothing if it returns an error.
    fn map_valid_message(
        &mut self,
        (vehicle_name, name): (&str, &str),
        message: MqttMessage<'_>,
        event: &Event<'_>,
        sink: &mut dyn EventSink,
    ) -> Result<(), MapError> {
        if message.payload.len() > MAX_DOCUMENT_BYTES {
            return Err(MapError::Limit);
        }
        let document = parse_document(message.payload)?;
        if self.vehicles.len() >= MAX_VEHICLE_COUNT && !self.vehicles.contains_key(vehicle_name) {
            return Err(MapError::Limit);
        }
        let vehicle = self.vehicles.entry(vehicle_name.into()).or_default();
        vehicle.is_observed = true;
        if vehicle.continuity.count_other_topics(name) >= MAX_TOPICS_PER_VEHICLE {
            return Err(MapError::Limit);
        }
        let update_id = &document["orderUpdateId"];
        let update_id = read_integer(update_id).map_or_else(|| update_id.clone(), Value::from);
        let order = document["orderId"].as_str().map(|id| (id.to_owned(), update_id));
        let is_stamped = STAMPED_TOPICS.contains(&name) && !message.is_retained;
        let stamp = Stamp::read(&document, &message).filter(|_| is_stamped);
        let is_ahead = stamp.is_some_and(|stamp| stamp.is_ahead(&message, self.max_clock_error));
        if is_ahead {
            vehicle.continuity.log_clock_lead(&message);
        }
        if is_ahead || (is_stamped && stamp.is_none()) {
            sink.withdraw_transit_bound();
        }
        let header = Header { name, header_id: read_integer(&document["headerId"]), stamp };
        let MessageTimes { earliest, origin } = vehicle.continuity.date_message(header, &message, self.max_clock_error);
        let sink = &mut MessageSink { sink, vehicle: vehicle_name, earliest, origin, received_at: message.received_at };
        vehicle.continuity.declare_delay(&message, sink);
        if name == "connection" {
            vehicle.continuity.handle_connection(&document, &message, sink);
        }
        if name == "connection" || is_stamped {
            self.first_vehicle.end_expectation(SOURCE_NAME, sink.sink);
            if name != "state" {
                vehicle.continuity.expect_state(message.sent_after);
            }
        }
        if message.is_retained {
            // Its position and its safety state may be long outdated.
            sink.record_event(&Event { event_type: &format!("vda5050.redelivered.{name}"), ..*event });
            order.filter(|_| name == "order").into_iter().for_each(|key| vehicle.add_order(key, None));
            return Ok(());
        }

        // The broker sends `connection` as a last will, with an outdated `headerId`.
        let succession = if name == "connection" {
            Succession::Unknown
        } else {
            vehicle.continuity.check_header(header, event, sink)
        };
        if name == "order" && succession != Succession::Next {
            if succession == Succession::Skipped {
                vehicle.mark_orders_ambiguous();
            }
            let follows_unknown_message = !vehicle.has_reported_state && header.header_id.is_some_and(|id| id > 0);
            vehicle.can_have_missed_order |= vehicle.can_have_missed_message || follows_unknown_message;
        }
        let event = Event { event_type: &format!("vda5050.{name}"), pose: read_pose(&document), ..*event };
        if name == "state" {
            let citation = order.and_then(|key| vehicle.match_order(key, sink)).map(Citation::from);
            vehicle.continuity.handle_state(succession, sink);
            (vehicle.can_have_missed_message, vehicle.can_have_missed_order) = (false, false);
            vehicle.has_reported_state = true;
            let citation = sink.record_event(&Event { citations: citation.as_slice(), ..event }).map(Citation::from);
            vehicle.alarms.record_state_changes(&document, &Event { citations: citation.as_slice(), ..event }, sink);
        } else {
            let token = sink.record_event(&event).filter(|_| !vehicle.can_have_missed_order);
            order.filter(|_| name == "order").into_iter().for_each(|key| vehicle.add_order(key, token));
        }
        Ok(())
    }
}

fn is_version(level: &str) -> bool {
    let number = level.trim_start_matches(['v', 'V']);
    !number.is_empty() && number.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
}

/// Returns the vehicle and the last level. The vehicle is all levels between that and the version,
/// or the interface if no level is a version, because sites add and remove levels.
fn split_topic(topic: &str, interface_level_count: usize) -> Option<(&str, &str)> {
    let (prefix, name) = topic.rsplit_once('/').filter(|_| topic.len() <= MAX_TOPIC_BYTES)?;
    let levels: Vec<&str> = prefix.split('/').collect();
    // An interface can end with its version.
    let version_index =
        ((interface_level_count - 1).max(1)..levels.len().saturating_sub(1)).find(|&index| is_version(levels[index]));
    let skipped_count = version_index
        .map_or(interface_level_count + usize::from(levels.len() > interface_level_count + 2), |index| index + 1);
    Some((prefix.splitn(skipped_count + 1, '/').nth(skipped_count)?, name))
}

/// Returns the field under its name in version 3, or else that in version 2.
fn get_field<'a>(object: &'a Value, [name, older_name]: [&str; 2]) -> &'a Value {
    object.get(name).unwrap_or(&object[older_name])
}

fn read_pose(document: &Value) -> Option<Pose> {
    let position = get_field(document, ["mobileRobotPosition", "agvPosition"]);
    (*get_field(position, ["localized", "positionInitialized"]) == true).then_some(())?;
    Pose::from_metres(position["x"].as_f64()?, position["y"].as_f64()?, position["theta"].as_f64().unwrap_or(0.0)).ok()
}
