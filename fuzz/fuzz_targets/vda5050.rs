//! Sequences of VDA 5050 messages. Every event that the bridge derives must be recordable.

#![no_main]

use std::time::Duration;

use cbb_agent::vda5050::{EventSink, MessageMapper, MqttMessage};
use cbb_client::{Event, EventTime};
use cbb_format::Token;
use cbb_fuzz::{join_parts, split_parts};
use serde_json::json;

fn list_seeds() -> Vec<Vec<u8>> {
    let position = json!({"x": 1.5, "y": 2, "theta": 0.5, "mapId": "hall", "positionInitialized": true});
    let state = json!({
        "headerId": u32::MAX - 1, "orderId": "a", "orderUpdateId": 0, "agvPosition": position, "lastNodeId": "n",
        "errors": [{"errorType": "a", "errorLevel": "FATAL"}], "actionStates": [{"actionId": "b"}],
        "safetyState": {"eStop": "MANUAL", "fieldViolation": true}, "timestamp": "1970-01-01T00:00:05.25Z",
    });
    let messages = [
        ("order", json!({"headerId": 0, "orderId": "a", "orderUpdateId": 0})),
        ("state", state.clone()),
        ("state", state),
        ("visualization", json!({"headerId": 1, "mobileRobotPosition": position})),
        ("connection", json!({"headerId": 1, "connectionState": "CONNECTIONBROKEN"})),
    ];
    vec![join_parts(messages.iter().flat_map(|(name, body)| [format!("uagv/v2/acme/7/{name}"), body.to_string()]))]
}

struct ValidatingSink;

impl EventSink for ValidatingSink {
    fn record_event(&mut self, event: &Event<'_>, time: EventTime) -> Option<Token> {
        assert!(matches!(time, EventTime::Stamped { earliest, latest } if earliest <= latest));
        event.validate().unwrap();
        Some(Token::new(Default::default(), &Default::default(), Default::default()))
    }

    fn report_loss(&mut self, _name: &str, _message_count: u64, _start_time: i64) {}

    fn withdraw_transit_bound(&mut self) {}
}

fn check_input(input: &[u8]) -> Option<()> {
    let (mut mapper, mut result) = (MessageMapper::new(0, Some(Duration::ZERO)), None);
    for (received_at, [topic, payload]) in (0..).step_by(10_000_000_000).zip(split_parts(input).as_chunks().0) {
        let (topic, is_retained) = (str::from_utf8(topic).ok()?, payload.len() % 7 == 0);
        let message =
            MqttMessage { topic, payload, is_retained, sent_after: received_at, received_at, clock_offset: 0 };
        let outcome = mapper.map_message(message, &mut ValidatingSink);
        assert!(mapper.poll_watermark(received_at, &mut ValidatingSink) <= received_at);
        result = result.or(outcome.ok());
    }
    result
}

cbb_fuzz::define_target!(list_seeds, check_input);
