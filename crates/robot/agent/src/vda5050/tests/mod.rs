mod coverage;

use std::time::Duration;

use cbb_client::{Event, EventTime};
use cbb_format::{NANOSECONDS_PER_SECOND as SECOND, Token};
use serde_json::{Value, json};

use super::*;

/// 2027-01-08T14:00:00Z, the true time at the monotonic time 0.
const CLOCK_OFFSET: i64 = 1_799_416_800 * SECOND;

/// A mapper that receives one message a second.
struct Fixture {
    mapper: MessageMapper,
    output: Output,
    /// The monotonic time of the next message.
    time: i64,
}

#[derive(Default)]
struct Output {
    /// Each event's type with its marks, and each loss with its count and its start in seconds.
    lines: Vec<String>,
    subjects: Vec<String>,
    /// The name and the start of each loss.
    losses: Vec<(String, i64)>,
    /// The interval of the last event.
    interval: (i64, i64),
    has_unbounded_transit: bool,
}

impl EventSink for Output {
    fn record_event(&mut self, event: &Event<'_>, time: EventTime) -> Option<Token> {
        event.validate().unwrap();
        assert!(event.observed);
        let mut line = event.event_type["vda5050.".len()..].to_owned();
        line.extend(event.citations.iter().map(|citation| format!(" cites={}", citation.token.sequence)));
        line.extend([event.urgent.then_some(" urgent"), event.pose.map(|_| " pose")].into_iter().flatten());
        let header = cbb_format::Header { sequence: self.lines.len() as u64, ..Default::default() };
        self.lines.push(line);
        let EventTime::Stamped { earliest, latest } = time else { panic!("time={time:?} has no bounds") };
        self.interval = (earliest, latest);
        self.subjects.push(event.subjects.concat());
        Some(Token::new(Default::default(), &header, Default::default()))
    }

    fn report_loss(&mut self, name: &str, message_count: u64, start_time: i64) {
        self.lines.push(format!("loss count={message_count} since={}", start_time / SECOND));
        self.losses.push((name.into(), start_time));
    }

    fn withdraw_transit_bound(&mut self) {
        self.has_unbounded_transit = true;
    }
}

impl Fixture {
    fn new(messages: &[(&str, Value)]) -> Self {
        let mut fixture =
            Self { mapper: MessageMapper::new(0, Some(Duration::ZERO)), output: Output::default(), time: 0 };
        for (name, message) in messages {
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        fixture
    }

    fn send_message(&mut self, topic: &str, payload: &str, is_retained: bool) {
        let (payload, sent_after, received_at) = (payload.as_bytes(), self.time, self.time);
        let message = MqttMessage { topic, payload, is_retained, sent_after, received_at, clock_offset: CLOCK_OFFSET };
        let _ = self.mapper.map_message(message, &mut self.output);
        self.time += SECOND;
    }

    /// Returns each name that a poll at `seconds` declares lost, with the start of its loss in seconds.
    fn list_lost_names(&mut self, seconds: i64) -> Vec<(String, i64)> {
        self.output.losses.clear();
        self.mapper.poll_watermark(seconds * SECOND, &mut self.output);
        self.output.losses.drain(..).map(|(name, start_time)| (name, start_time / SECOND)).collect()
    }
}

fn list_lines(messages: &[(&str, Value)]) -> Vec<String> {
    Fixture::new(messages).output.lines
}

fn create_order(header_id: u32) -> (&'static str, Value) {
    ("order", json!({"headerId": header_id, "orderId": "a", "orderUpdateId": 0}))
}

fn create_state(header_id: u32) -> (&'static str, Value) {
    ("state", json!({"headerId": header_id, "orderId": "a", "orderUpdateId": 0, "errors": []}))
}

#[test]
fn keeps_citing_the_matched_order_after_it_is_sent_again() {
    let lines = list_lines(&[create_order(0), create_state(0), create_order(1), create_state(1)]);
    assert_eq!(lines, ["order", "state cites=0", "order", "state cites=0"]);
}

#[test]
fn cites_none_of_any_number_of_identical_orders() {
    for order_count in 2..=130 {
        let messages = Vec::from_iter((0..order_count).map(create_order).chain([create_state(0)]));
        assert_eq!(list_lines(&messages).last().unwrap(), "state", "order_count={order_count}");
    }
}

#[test]
fn cites_neither_of_two_identical_orders() {
    assert_eq!(list_lines(&[create_order(0), create_order(0), create_state(0)]), ["order", "order", "state"]);
}

#[test]
fn does_not_cite_an_order_sent_after_the_vehicle_reported_it() {
    assert_eq!(list_lines(&[create_state(0), create_order(1), create_state(1)]), ["state", "order", "state"]);
}

#[test]
fn reports_skipped_header_ids_as_lost_since_the_previous_message_of_their_topic() {
    let lines = list_lines(&[create_order(1), ("state", json!([])), create_order(5), create_order(0)]);
    assert_eq!(
        lines,
        [
            "order",
            "invalid",
            "loss count=0 since=1",
            "loss count=3 since=0",
            "dropped",
            "order",
            "header_reset",
            "order"
        ]
    );
    assert_eq!(list_lines(&[create_order(9), create_order(4)])[1], "loss count=0 since=0");
}

#[test]
fn reports_a_skip_from_before_the_previous_message_waited_in_a_queue() {
    let mut fixture = Fixture { time: 9 * SECOND, ..Fixture::new(&[]) };
    let (topic, payload, sent_after, received_at) = ("uagv/v2/acme/7/order", br#"{"headerId": 1}"#, SECOND, 2 * SECOND);
    let message = MqttMessage { topic, payload, is_retained: false, sent_after, received_at, clock_offset: 0 };
    fixture.mapper.map_message(message, &mut fixture.output).unwrap();
    fixture.send_message(topic, r#"{"headerId": 3}"#, false);
    assert_eq!(fixture.output.lines, ["order", "loss count=1 since=1", "dropped", "order"]);
}

#[test]
fn reports_an_accepted_order_that_the_bridge_did_not_receive() {
    let lines = list_lines(&[create_state(0), create_state(1), ("state", json!({"headerId": 2, "orderId": "b"}))]);
    assert_eq!(lines, ["state", "state", "loss count=1 since=1", "state"]);
}

#[test]
fn records_an_emergency_stop_beside_any_invalid_field() {
    let invalid_fields = [
        r#""headerId": 1, "agvPosition": {"x": null, "positionInitialized": true}"#,
        r#""headerId": 1, "agvPosition": {"x": NaN, "y": 1, "positionInitialized": true}"#,
        r#""headerId": 1, "errors": null, "orderId": 7, "orderUpdateId": -1"#,
        r#""headerId": "1""#,
        r#""headerId": []"#,
        r#""headerId": 1, "agvPosition": {"x": 1e+9999, "y": NaN, "positionInitialized": true}"#,
        r#""headerId": 1, "information": [{"infoDescription": "cut \ud83d"}]"#,
    ];
    for fields in invalid_fields {
        let mut fixture = Fixture::new(&[create_state(0)]);
        let stop = format!(r#"{{{fields}, "safetyState": {{"eStop": "MANUAL"}}}}"#);
        fixture.send_message("uagv/v2/acme/7/state", &stop, false);
        fixture.send_message("uagv/v2/acme/7/state", &create_state(2).1.to_string(), false);
        assert_eq!(fixture.output.lines, ["state", "state", "safety cites=1 urgent", "state"], "{fields}");
    }
}

#[test]
fn takes_the_pose_of_a_visualization_without_a_header() {
    let position = json!({"agvPosition": {"x": 5e5, "y": 54e5, "theta": 0, "positionInitialized": true}});
    assert_eq!(list_lines(&[("visualization", position)]), ["visualization pose"]);
}

#[test]
fn derives_nothing_from_a_retained_message() {
    let position = json!({"x": 1, "y": 2, "theta": 0, "positionInitialized": true});
    let state = json!({"headerId": 9, "agvPosition": position, "safetyState": {"eStop": "MANUAL"}});
    let mut fixture = Fixture::new(&[]);
    fixture.send_message("uagv/v2/acme/7/state", &state.to_string(), true);
    fixture.send_message("uagv/v2/acme/7/state", &create_state(50).1.to_string(), false);
    assert_eq!(fixture.output.lines, ["redelivered.state", "state"]);
}

#[test]
fn finds_the_vehicle_in_a_topic_with_any_number_of_levels() {
    let overlong_topic = format!("uagv/v2/{}/7/state", "é".repeat(200));
    for (topic, line, subject) in [
        ("uagv/v2/acme/7/state", "state", "acme/7"),
        ("uagv/v2/hall/acme/7/state", "state", "hall/acme/7"),
        ("plant/uagv/2.0.0/acme/7/state", "state", "acme/7"),
        ("uagv/acme/7/state", "state", "acme/7"),
        ("uagv/v2/7/state", "state", "7"),
        ("uagv/state", "invalid", ""),
        (&overlong_topic, "invalid", ""),
    ] {
        let mut fixture = Fixture::new(&[]);
        fixture.send_message(topic, "{}", false);
        assert_eq!((fixture.output.lines, fixture.output.subjects), (vec![line.into()], vec![subject.into()]));
    }
}

#[test]
fn finds_an_online_vehicle_whose_states_do_not_arrive() {
    let mut fixture = Fixture::new(&[create_order(0), create_order(1)]);
    assert_eq!([fixture.list_lost_names(30), fixture.list_lost_names(40)], [vec![], vec![("acme/7".into(), 0)]]);
    assert_eq!(Fixture::new(&[create_order(0), create_state(0)]).list_lost_names(40), [("acme/7".into(), 1)]);
    let mut fixture = Fixture::new(&[create_state(0), create_connection("OFFLINE")]);
    assert_eq!(fixture.list_lost_names(40), []);
    fixture.mapper.expect_vehicle("acme/8", 40 * SECOND);
    assert_eq!(fixture.list_lost_names(80), [("acme/8".into(), 40)]);
}

fn create_connection(state: &str) -> (&'static str, Value) {
    ("connection", json!({"connectionState": state}))
}

#[test]
fn reports_a_broken_connection_as_a_loss_unlike_an_announced_end() {
    let loss = "loss count=0 since=0";
    for state in ["CONNECTIONBROKEN", "CONNECTION_BROKEN"] {
        let messages = [create_state(7), create_connection(state), create_connection("ONLINE"), create_state(0)];
        let expected = ["state", loss, "connection", "connection", "header_reset", "loss count=0 since=1", "state"];
        assert_eq!(list_lines(&messages), expected);
        for (message_count, is_silent) in [(2, true), (4, false)] {
            assert_eq!(Fixture::new(&messages[..message_count]).list_lost_names(5).len(), usize::from(is_silent));
        }
    }
    for state in ["OFFLINE", "HIBERNATING"] {
        let mut fixture =
            Fixture::new(&[create_state(7), create_connection(state), create_connection("CONNECTIONBROKEN")]);
        assert_eq!(fixture.list_lost_names(99), []);
        assert_eq!(fixture.output.lines, ["state", "connection", "connection"]);
    }
}

#[test]
fn expects_no_further_state_after_one_that_closely_follows_offline() {
    for (elapsed_seconds, is_retained, is_silent) in [(0, false, false), (2, false, true), (0, true, true)] {
        let mut fixture = Fixture::new(&[]);
        fixture.send_message("uagv/v2/acme/7/connection", &create_connection("OFFLINE").1.to_string(), is_retained);
        fixture.time = elapsed_seconds * SECOND;
        fixture.send_message("uagv/v2/acme/7/state", &create_state(0).1.to_string(), false);
        assert_eq!(fixture.list_lost_names(99).len(), usize::from(is_silent));
    }
}

#[test]
fn reports_a_silence_up_to_its_end() {
    for (name, message) in [create_state(1), create_connection("OFFLINE")] {
        for (elapsed_seconds, has_loss) in [(30, false), (38, true)] {
            let mut fixture = Fixture { time: (elapsed_seconds + 1) * SECOND, ..Fixture::new(&[create_state(0)]) };
            fixture.mapper.poll_watermark(elapsed_seconds * SECOND, &mut fixture.output);
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
            let expected = [0, elapsed_seconds * SECOND].map(|start_time| ("acme/7".to_owned(), start_time));
            assert_eq!(fixture.output.losses, expected[..if has_loss { 2 } else { 0 }]);
        }
    }
}

#[test]
fn does_not_cite_a_completed_order_for_a_later_one_with_its_identifier() {
    let create_exchange = |(header_id, order_id)| {
        ["order", "state"].map(|name| (name, json!({"headerId": header_id, "orderId": order_id, "orderUpdateId": 0})))
    };
    let exchanges = [(0, "a"), (1, "b"), (2, "a")].map(create_exchange);
    let mut messages = exchanges.concat();
    assert_eq!(list_lines(&messages)[4..], ["order", "state cites=4"]);
    messages.remove(4);
    assert_eq!(list_lines(&messages)[4..], ["loss count=1 since=3", "state"]);
}

#[test]
fn reads_integers_with_a_decimal_point() {
    let state = ("state", json!({"headerId": 9.0, "orderId": "a", "orderUpdateId": 0.0}));
    let lines = list_lines(&[create_order(0), create_state(1), state]);
    assert_eq!(lines[2..], ["loss count=7 since=1", "dropped", "state cites=0"]);
}

#[test]
fn reports_an_unreadable_state_as_a_loss() {
    assert_eq!(list_lines(&[create_state(0), ("state", json!([]))]), ["state", "invalid", "loss count=0 since=1"]);
}

#[test]
fn carries_only_observed_vehicles_into_the_next_run() {
    let mut fixture = Fixture::new(&[create_state(0)]);
    ["acme/7", "acme/typo"].into_iter().for_each(|name| fixture.mapper.expect_vehicle(name, 0));
    assert_eq!(Vec::from_iter(fixture.mapper.list_continuities().map(|(name, ..)| name)), ["acme/7"]);
}

#[test]
fn records_only_the_alarms_that_changed_across_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let run_bridge = |stop: &str, errors: Value| {
        let mut state = checkpoint::PersistentMapper::open(directory.path(), 0, None);
        let mut fixture = Fixture::new(&[]);
        std::mem::swap(&mut fixture.mapper, &mut state.mapper);
        let message = json!({"safetyState": {"eStop": stop}, "errors": errors});
        fixture.send_message("uagv/v2/acme/7/state", &message.to_string(), false);
        state.mapper = fixture.mapper;
        fixture.output.lines
    };
    let collision = || json!([{"errorType": "collision"}]);
    assert_eq!(run_bridge("MANUAL", collision()), ["state", "error cites=0 urgent", "safety cites=0 urgent"]);
    assert_eq!(run_bridge("MANUAL", collision()), ["state"]);
    // A run that crashes can have recorded the end of both.
    std::mem::forget(checkpoint::PersistentMapper::open(directory.path(), 0, None));
    assert_eq!(run_bridge("MANUAL", collision()), ["state", "error cites=0 urgent", "safety cites=0 urgent"]);
    assert_eq!(run_bridge("NONE", json!([])), ["state", "error_cleared cites=0", "safety cites=0"]);
}

#[test]
fn cites_no_order_that_can_repeat_one_from_before_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    for (header_id, expected) in [(0, "state cites=0"), (1, "state")] {
        let mut state = checkpoint::PersistentMapper::open(directory.path(), 0, None);
        let mut fixture = Fixture::new(&[]);
        std::mem::swap(&mut fixture.mapper, &mut state.mapper);
        for (name, message) in [create_order(header_id), create_state(header_id)] {
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        state.mapper = fixture.mapper;
        assert_eq!(fixture.output.lines.last().unwrap(), expected);
    }
}

#[test]
fn cites_no_unreported_order_that_a_missed_message_can_have_replaced() {
    let skip_order = |fixture: &mut Fixture| {
        fixture.send_message("uagv/v2/acme/7/order", &json!({"headerId": 2, "orderId": "b"}).to_string(), false)
    };
    for miss_message in [skip_order, |fixture: &mut Fixture| fixture.mapper.end_subscription()] {
        for (message_count, expected) in [(1, "state"), (2, "state cites=0")] {
            let mut fixture = Fixture::new(&[create_order(0), create_state(0)][..message_count]);
            miss_message(&mut fixture);
            fixture.send_message("uagv/v2/acme/7/state", &create_state(1).1.to_string(), false);
            assert_eq!(fixture.output.lines.last().unwrap(), expected);
        }
    }
}

#[test]
fn cites_no_order_that_can_repeat_a_missed_one() {
    let other_order = |header_id: u32| ("order", json!({"headerId": header_id, "orderId": "b"}));
    let other_state = ("state", json!({"headerId": 0}));
    for (earlier, is_disconnected, later, is_cited) in [
        (vec![other_order(0)], false, vec![create_order(2)], false),
        (vec![other_order(0)], false, vec![other_order(2), create_order(3)], false),
        (vec![other_order(0)], false, vec![other_order(2), other_state.clone(), create_order(3)], true),
        (vec![other_order(0)], true, vec![create_order(1)], true),
        (vec![other_state.clone()], true, vec![create_order(1)], false),
        (vec![other_state.clone()], true, vec![other_state.clone(), create_order(1)], true),
    ] {
        let mut fixture = Fixture::new(&earlier);
        if is_disconnected {
            fixture.mapper.end_subscription();
        }
        for (name, message) in later.iter().chain([&create_state(1)]) {
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        assert_eq!(fixture.output.lines.last().unwrap().contains("cites"), is_cited, "{earlier:?}, {later:?}");
    }
}

#[test]
fn cites_no_order_that_can_repeat_one_from_before_the_first_state() {
    let other_state = ("state", json!({"headerId": 0}));
    assert_eq!(list_lines(&[create_order(2), create_state(1)]), ["order", "state"]);
    assert_eq!(list_lines(&[create_order(0), create_state(1)]), ["order", "state cites=0"]);
    assert_eq!(list_lines(&[other_state, create_order(2), create_state(1)]), ["state", "order", "state cites=1"]);
}

#[test]
fn clears_no_error_whose_description_or_level_changes() {
    let create_error = |level, text| json!({"errorType": "bumper", "errorLevel": level, "errorDescription": text});
    let states = [
        vec![create_error("WARNING", "for 1 s")],
        vec![create_error("WARNING", "for 2 s")],
        vec![create_error("FATAL", "for 3 s")],
        vec![create_error("FATAL", "rear"), create_error("FATAL", "for 3 s")],
        vec![create_error("FATAL", "for 4 s")],
        vec![],
    ];
    let mut lines = list_lines(&states.map(|errors| ("state", json!({"errors": errors}))));
    lines.retain(|line| line != "state");
    let expected = [
        "error cites=0",
        "error cites=3 urgent",
        "error cites=5 urgent",
        "error_cleared cites=7",
        "error_cleared cites=9",
    ];
    assert_eq!(lines, expected);
}

#[test]
fn takes_no_level_of_the_interface_for_the_version() {
    for (interface, topic) in [
        ("germany/1100/uagv", "germany/1100/uagv/v2/acme/7/state"),
        ("germany/+/uagv", "germany/1100/uagv/v2/acme/7/state"),
        ("germany/1100/uagv", "germany/1100/uagv/acme/7/state"),
        ("uagv/v2", "uagv/v2/acme/7/state"),
    ] {
        let mut fixture = Fixture::new(&[]);
        fixture.mapper.set_interfaces(&["vda5050".into(), interface.into()]);
        fixture.send_message(topic, "{}", false);
        assert_eq!(fixture.output.subjects, ["acme/7"], "{interface}");
    }
    let mut mapper = MessageMapper::new(0, None);
    mapper.restore_continuity("uagv/v2/acme/7", Default::default(), Default::default());
    mapper.set_interfaces(&["germany/1100/uagv".into()]);
    assert_eq!(Vec::from_iter(mapper.list_continuities().map(|(name, ..)| name)), ["acme/7"]);
}
