//! Turns VDA 5050 messages into events. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cbb_client::Event;
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::{Citation, Name, Pose, Token};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MAX_VEHICLE_COUNT: usize = 16_384;
const MAX_TOPICS_PER_VEHICLE: usize = 16;
/// Keeps the source, the subject and the event type that a topic yields within the limit of a name.
const MAX_TOPIC_BYTES: usize = MAX_NAME_BYTES - "vda5050.".len();
/// How many of a vehicle's latest orders a state can be matched with.
const MAX_ORDERS_PER_VEHICLE: usize = 64;

/// Why a message was recorded as `vda5050.invalid`.
#[derive(Debug, thiserror::Error)]
pub enum MapError {
    /// The topic has the wrong number of levels.
    #[error(
        "expected a topic of the form interface/version/manufacturer/serialNumber/name within {MAX_TOPIC_BYTES} bytes"
    )]
    Topic,
    /// The payload is not JSON, or lacks a field that the bridge reads.
    #[error("invalid message: {0}")]
    Json(#[from] serde_json::Error),
    /// The broker carries more vehicles or topics than the bridge tracks.
    #[error("too many vehicles or topics: vehicle_limit={MAX_VEHICLE_COUNT}, topic_limit={MAX_TOPICS_PER_VEHICLE}")]
    Limit,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Header {
    header_id: u32,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(rename_all = "camelCase")]
struct OrderKey {
    order_id: String,
    order_update_id: u64,
}

#[derive(Deserialize)]
struct Position {
    x: f64,
    y: f64,
    theta: f64,
    #[serde(alias = "positionInitialized")]
    localized: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Location {
    #[serde(alias = "agvPosition")]
    mobile_robot_position: Option<Position>,
}

#[derive(Clone, Deserialize, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
struct SafetyState {
    #[serde(alias = "eStop")]
    active_emergency_stop: String,
    field_violation: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct State {
    #[serde(flatten)]
    order: OrderKey,
    errors: Vec<Value>,
    safety_state: SafetyState,
}

#[derive(Default)]
struct Vehicle {
    header_ids: BTreeMap<String, u32>,
    orders: VecDeque<(OrderKey, Option<Token>)>,
    /// The order that the last state reported, and the message that it was matched with.
    reported_order: Option<(OrderKey, Option<Token>)>,
    errors: BTreeSet<String>,
    safety_state: Option<SafetyState>,
}

impl Vehicle {
    /// Matches `key` when a state first reports it. If the order was sent several times by then,
    /// or not yet, the bridge cannot know which message the vehicle received and cites none.
    fn match_order(&mut self, key: &OrderKey) -> Option<Token> {
        if self.reported_order.as_ref().is_none_or(|(reported, _)| reported != key) {
            let mut candidates = self.orders.iter().filter(|(order, _)| order == key);
            let token = match (candidates.next(), candidates.next()) {
                (Some((_, token)), None) => *token,
                _ => None,
            };
            self.reported_order = Some((key.clone(), token));
        }
        self.reported_order.as_ref()?.1
    }
}

/// Records an event, and returns its token if one is available.
type RecordFunction<'a> = dyn FnMut(&Event<'_>) -> Option<Token> + 'a;

/// The state that the bridge keeps about each vehicle.
#[derive(Default)]
pub struct MessageMapper {
    vehicles: BTreeMap<Name, Vehicle>,
}

impl MessageMapper {
    /// Records the message unchanged, and the events derived from it, through `record`.
    ///
    /// A message that cannot be interpreted is recorded too, as `vda5050.invalid`.
    pub fn map_message(
        &mut self,
        topic: &str,
        payload: &[u8],
        record: &mut RecordFunction<'_>,
    ) -> Result<(), MapError> {
        let levels: Vec<&str> = topic.split('/').collect();
        let (subjects, name) = match levels[..] {
            [_, _, manufacturer, serial_number, name] if topic.len() <= MAX_TOPIC_BYTES => {
                (vec![Name::from(format!("{manufacturer}/{serial_number}"))], name)
            }
            _ => (Vec::new(), ""),
        };
        let source = Some(&topic[..topic.floor_char_boundary(MAX_NAME_BYTES)]);
        let message = Event { payload, subjects: &subjects, source, observed: true, ..Event::default() };
        let result = self.map_valid_message(name, &message, record);
        if result.is_err() {
            record(&Event { event_type: "vda5050.invalid", ..message });
        }
        result
    }

    /// Records nothing if it returns an error.
    fn map_valid_message(
        &mut self,
        name: &str,
        message: &Event<'_>,
        record: &mut RecordFunction<'_>,
    ) -> Result<(), MapError> {
        let vehicle_name = message.subjects.first().ok_or(MapError::Topic)?;
        let json = message.payload.strip_prefix(b"\xEF\xBB\xBF").unwrap_or(message.payload);
        let document: Value = serde_json::from_slice(json)?;
        let header = Header::deserialize(&document)?;
        let position = Location::deserialize(&document)?.mobile_robot_position;
        let order = (name == "order").then(|| OrderKey::deserialize(&document)).transpose()?;
        let state = (name == "state").then(|| State::deserialize(&document)).transpose()?;

        if self.vehicles.len() >= MAX_VEHICLE_COUNT && !self.vehicles.contains_key(vehicle_name) {
            return Err(MapError::Limit);
        }
        let vehicle = self.vehicles.entry(vehicle_name.clone()).or_default();
        if vehicle.header_ids.len() >= MAX_TOPICS_PER_VEHICLE && !vehicle.header_ids.contains_key(name) {
            return Err(MapError::Limit);
        }
        // The broker sends `connection` as a last will, with an outdated `headerId`.
        if name != "connection"
            && let Some(previous_id) = vehicle.header_ids.insert(name.into(), header.header_id)
        {
            record_header_id_jump(name, previous_id, header.header_id, message, record);
        }

        let order_token = state.as_ref().and_then(|state| vehicle.match_order(&state.order));
        let message = Event {
            event_type: &format!("vda5050.{name}"),
            pose: position
                .filter(|position| position.localized)
                .and_then(|position| Pose::from_metres(position.x, position.y, position.theta).ok()),
            ..*message
        };
        let citation = order_token.map(Citation::from);
        let token = record(&Event { citations: citation.as_slice(), ..message });
        if let Some(order) = order {
            if vehicle.orders.len() == MAX_ORDERS_PER_VEHICLE {
                // Copies leave together, or the last copy would look unambiguous.
                let oldest = vehicle.orders[0].0.clone();
                vehicle.orders.retain(|(key, _)| *key != oldest);
            }
            vehicle.orders.push_back((order, token));
        }
        if let Some(state) = state {
            let citation = token.map(Citation::from);
            record_state_changes(vehicle, state, &Event { citations: citation.as_slice(), ..message }, record);
        }
        Ok(())
    }
}

fn record_header_id_jump(
    name: &str,
    previous_id: u32,
    header_id: u32,
    message: &Event<'_>,
    record: &mut RecordFunction<'_>,
) {
    let (event_type, details) = match header_id.checked_sub(previous_id) {
        Some(0 | 1) => return,
        Some(distance) => (
            "vda5050.dropped",
            json!({"topic": name, "firstHeaderId": previous_id + 1, "lastHeaderId": header_id - 1, "count": distance - 1}),
        ),
        None if previous_id == u32::MAX && header_id == 0 => return,
        None => {
            ("vda5050.header_reset", json!({"topic": name, "previousHeaderId": previous_id, "headerId": header_id}))
        }
    };
    record(&Event { event_type, payload: details.to_string().as_bytes(), ..*message });
}

fn record_state_changes(vehicle: &mut Vehicle, state: State, template: &Event<'_>, record: &mut RecordFunction<'_>) {
    let mut record_change = |event_type, payload: &str, urgent| {
        record(&Event { event_type, payload: payload.as_bytes(), urgent, ..*template });
    };
    let mut errors = BTreeSet::new();
    for error in &state.errors {
        let text = error.to_string();
        if !vehicle.errors.remove(&text) && !errors.contains(&text) {
            record_change("vda5050.error", &text, error["errorLevel"] != "WARNING");
        }
        errors.insert(text);
    }
    for text in std::mem::replace(&mut vehicle.errors, errors) {
        record_change("vda5050.error_cleared", &text, false);
    }
    let safety_state = state.safety_state;
    if vehicle.safety_state.as_ref() != Some(&safety_state) {
        let is_stopped = safety_state.field_violation || safety_state.active_emergency_stop != "NONE";
        record_change("vda5050.safety", &json!(safety_state).to_string(), is_stopped);
        vehicle.safety_state = Some(safety_state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Maps `messages` of one vehicle, and returns each event's type and cited sequence numbers.
    fn map_messages(messages: &[(&str, Value)]) -> Vec<(String, Vec<u64>)> {
        let mut mapper = MessageMapper::default();
        let mut events = Vec::new();
        for (name, message) in messages {
            let _ =
                mapper.map_message(&format!("uagv/v2/acme/7/{name}"), message.to_string().as_bytes(), &mut |event| {
                    assert!(event.observed);
                    assert_eq!(event.subjects, ["acme/7"]);
                    let cited = event.citations.iter().map(|citation| citation.token.sequence);
                    events.push((event.event_type["vda5050.".len()..].to_owned(), cited.collect()));
                    let header = cbb_format::Header { sequence: events.len() as u64 - 1, ..Default::default() };
                    Some(Token::new(Default::default(), &header, Default::default()))
                });
        }
        events
    }

    fn create_order(header_id: u32) -> (&'static str, Value) {
        ("order", json!({"headerId": header_id, "orderId": "a", "orderUpdateId": 0}))
    }

    fn create_state(header_id: u32) -> (&'static str, Value) {
        let safety_state = json!({"eStop": "NONE", "fieldViolation": false});
        (
            "state",
            json!({"headerId": header_id, "orderId": "a", "orderUpdateId": 0, "errors": [], "safetyState": safety_state}),
        )
    }

    #[test]
    fn records_a_message_with_an_overlong_topic_as_invalid() {
        let (topic, mut event_types) = (format!("uagv/v2/{}/7/state", "é".repeat(200)), Vec::new());
        let result = MessageMapper::default().map_message(&topic, b"{}", &mut |event| {
            event.validate().unwrap();
            event_types.push(event.event_type.to_owned());
            None
        });
        assert!(matches!(result, Err(MapError::Topic)));
        assert_eq!(event_types, ["vda5050.invalid"]);
    }

    #[test]
    fn keeps_citing_the_matched_order_after_it_is_sent_again() {
        let events = map_messages(&[create_order(0), create_state(0), create_order(1), create_state(1)]);
        assert_eq!(events[1], ("state".into(), vec![0]));
        assert_eq!(events[4], ("state".into(), vec![0]));
    }

    #[test]
    fn cites_neither_of_two_identical_orders() {
        let events = map_messages(&[create_order(0), create_order(0), create_state(0)]);
        assert_eq!(events[2], ("state".into(), vec![]));
    }

    #[test]
    fn does_not_cite_an_order_sent_after_the_vehicle_reported_it() {
        let events = map_messages(&[create_state(0), create_order(1), create_state(1)]);
        assert_eq!(events[3], ("state".into(), vec![]));
    }

    #[test]
    fn distinguishes_dropped_messages_from_resets_and_invalid_messages() {
        let events = map_messages(&[create_order(1), create_order(5), create_order(0), ("state", json!([]))]);
        let types: Vec<_> = events.iter().map(|(event_type, _)| event_type.as_str()).collect();
        assert_eq!(types, ["order", "dropped", "order", "header_reset", "order", "invalid"]);
    }
}
