use std::time::{Duration, Instant};

use cbb_client::Event;
use cbb_format::Token;
use serde_json::{Value, json};

use super::*;

/// A mapper that receives one message a second.
struct Fixture {
    mapper: MessageMapper,
    output: Output,
    elapsed_seconds: u64,
}

struct Output {
    start_time: Instant,
    /// Each event's type with its marks, and each loss with its count and its start in seconds.
    lines: Vec<String>,
    subjects: Vec<String>,
    last_age: Duration,
}

impl EventSink for Output {
    fn record_event(&mut self, event: &Event<'_>) -> Option<Token> {
        event.validate().unwrap();
        assert!(event.observed);
        let mut line = event.event_type["vda5050.".len()..].to_owned();
        line.extend(event.citations.iter().map(|citation| format!(" cites={}", citation.token.sequence)));
        line.extend([event.urgent.then_some(" urgent"), event.pose.map(|_| " pose")].into_iter().flatten());
        let header = cbb_format::Header { sequence: self.lines.len() as u64, ..Default::default() };
        self.lines.push(line);
        self.last_age = event.age;
        self.subjects.push(event.subjects.concat());
        Some(Token::new(Default::default(), &header, Default::default()))
    }

    fn report_loss(&mut self, message_count: u64, start_time: Instant) {
        self.lines.push(format!("loss count={message_count} since={}", (start_time - self.start_time).as_secs()));
    }
}

impl Fixture {
    fn new(messages: &[(&str, Value)]) -> Self {
        let output =
            Output { start_time: Instant::now(), lines: Vec::new(), subjects: Vec::new(), last_age: Duration::ZERO };
        let mut fixture = Self { mapper: MessageMapper::default(), output, elapsed_seconds: 0 };
        for (name, message) in messages {
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        fixture
    }

    fn get_time(&self, seconds: u64) -> Instant {
        self.output.start_time + Duration::from_secs(seconds)
    }

    fn send_message(&mut self, topic: &str, payload: &str, is_retained: bool) {
        let received_at = self.get_time(self.elapsed_seconds);
        let message =
            MqttMessage { topic, payload: payload.as_bytes(), is_retained, sent_after: received_at, received_at };
        let _ = self.mapper.map_message(message, &mut self.output);
        self.elapsed_seconds += 1;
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
    let mut fixture = Fixture { elapsed_seconds: 9, ..Fixture::new(&[]) };
    let (topic, sent_after, received_at) = ("uagv/v2/acme/7/order", fixture.get_time(1), fixture.get_time(2));
    let message = MqttMessage { topic, payload: br#"{"headerId": 1}"#, is_retained: false, sent_after, received_at };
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
    assert!(!fixture.mapper.has_heard_state());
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
    let find_vehicle = |fixture: &Fixture, seconds| {
        let (name, since) = fixture.mapper.find_silent_vehicle(fixture.get_time(seconds))?;
        Some((name.to_owned(), (since - fixture.get_time(0)).as_secs()))
    };
    let fixture = Fixture::new(&[create_order(0), create_order(1)]);
    assert_eq!([find_vehicle(&fixture, 30), find_vehicle(&fixture, 40)], [None, Some(("acme/7".into(), 0))]);
    let fixture = Fixture::new(&[create_order(0), create_state(0)]);
    assert_eq!(find_vehicle(&fixture, 40), Some(("acme/7".into(), 1)));
    let mut fixture = Fixture::new(&[create_state(0), ("connection", json!({"connectionState": "OFFLINE"}))]);
    assert_eq!(find_vehicle(&fixture, 40), None);
    fixture.mapper.expect_vehicle("acme/8", fixture.get_time(2));
    assert_eq!(find_vehicle(&fixture, 40), Some(("acme/8".into(), 2)));
}

fn create_connection(state: &str) -> (&'static str, Value) {
    ("connection", json!({"connectionState": state}))
}

#[test]
fn reports_a_broken_connection_as_a_loss_unlike_an_announced_end() {
    let loss = "loss count=0 since=0";
    for state in ["CONNECTIONBROKEN", "CONNECTION_BROKEN"] {
        let messages = [create_state(7), create_connection(state), create_connection("ONLINE"), create_state(0)];
        assert_eq!(list_lines(&messages), ["state", loss, "connection", "connection", "header_reset", loss, "state"]);
        for (message_count, is_silent) in [(2, true), (4, false)] {
            let fixture = Fixture::new(&messages[..message_count]);
            assert_eq!(fixture.mapper.find_silent_vehicle(fixture.get_time(5)).is_some(), is_silent);
        }
    }
    for state in ["OFFLINE", "HIBERNATING"] {
        let fixture = Fixture::new(&[create_state(7), create_connection(state), create_connection("CONNECTIONBROKEN")]);
        assert_eq!(fixture.mapper.find_silent_vehicle(fixture.get_time(99)), None);
        assert_eq!(fixture.output.lines, ["state", "connection", "connection"]);
    }
}

#[test]
fn expects_no_further_state_after_one_that_closely_follows_offline() {
    for (elapsed_seconds, is_retained, is_silent) in [(0, false, false), (2, false, true), (0, true, true)] {
        let mut fixture = Fixture::new(&[]);
        fixture.send_message("uagv/v2/acme/7/connection", &create_connection("OFFLINE").1.to_string(), is_retained);
        fixture.elapsed_seconds = elapsed_seconds;
        fixture.send_message("uagv/v2/acme/7/state", &create_state(0).1.to_string(), false);
        assert_eq!(fixture.mapper.find_silent_vehicle(fixture.get_time(99)).is_some(), is_silent);
    }
}

#[test]
fn reports_a_silence_when_it_ends() {
    for (name, message) in [create_state(1), create_connection("OFFLINE")] {
        for (elapsed_seconds, has_loss) in [(30, false), (38, true)] {
            let mut fixture = Fixture { elapsed_seconds, ..Fixture::new(&[create_state(0)]) };
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
            assert_eq!(fixture.output.lines[1] == "loss count=0 since=0", has_loss);
        }
    }
}

#[test]
fn does_not_cite_a_completed_order_for_a_later_one_with_its_identifier() {
    let create_message = |name, order_id| (name, json!({"orderId": order_id, "orderUpdateId": 0}));
    let exchanges = ["a", "b", "a"].map(|id| [create_message("order", id), create_message("state", id)]);
    let mut messages = exchanges.concat();
    assert_eq!(list_lines(&messages)[4..], ["order", "state cites=4"]);
    messages.remove(4);
    assert_eq!(list_lines(&messages)[4..], ["loss count=1 since=3", "state"]);
}

#[test]
fn reads_integers_with_a_decimal_point() {
    let state = ("state", json!({"headerId": 9.0, "orderId": "a", "orderUpdateId": 0.0}));
    let lines = list_lines(&[create_order(0), create_state(2), state]);
    assert_eq!(lines[2..], ["loss count=6 since=1", "dropped", "state cites=0"]);
}

#[test]
fn reports_an_unreadable_state_as_a_loss() {
    assert_eq!(list_lines(&[create_state(0), ("state", json!([]))]), ["state", "invalid", "loss count=0 since=1"]);
}

#[test]
fn reports_a_state_that_is_later_than_the_vehicles_earlier_ones() {
    // Each pair is the second of the arrival and that of the vehicle's clock.
    type Case<'a> = (&'a [(u64, &'a str)], &'a [&'a str]);
    let cases: [Case<'_>; 12] = [
        (
            &[(0, "10.10"), (3, "11.10"), (20, "28.10"), (40, "48.10"), (50, "58.10")],
            &["loss count=0 since=1", "loss count=0 since=18", "loss count=0 since=38"],
        ),
        (&[(0, "10.10"), (1, "11.10"), (7, "12.10"), (7, "17.10"), (8, "18.10")], &["loss count=0 since=2"]),
        (&[(0, "10.10"), (1, "10.90"), (2, "11.70"), (3, "12.50"), (4, "14.10")], &["loss count=0 since=2"]),
        (&[(0, "10.10"), (1, "10.80"), (2, "12.10"), (30, "40.10")], &[]),
        (&[(0, "10.00"), (1, "10.00"), (2, "11.00"), (3, "13.00")], &[]),
        (&[(0, "10.10"), (9, "10.10"), (19, "10.10")], &[]),
        (&[(0, "50.10"), (1, "10.10"), (2, "11.10")], &[]),
        (&[(0, "10.10"), (1, "OFFLINE"), (900, "11.10")], &[]),
        (&[(0, "10.10"), (5, "ONLINE"), (5, "11.10")], &["loss count=0 since=1"]),
        (&[(0, "10.00"), (1, "11.00"), (6, "11.00")], &["loss count=0 since=1"]),
        (&[(0, "10.00"), (9, "10.00"), (19, "10.00")], &[]),
        (&[(0, "10.00"), (1, "11.00"), (6, "11.00"), (37, "11.00"), (50, "11.00")], &["loss count=0 since=1"; 2]),
    ];
    for ((messages, expected), name) in cases
        .into_iter()
        .flat_map(|case| ["state", "visualization", "order", "instantActions"].map(|name| (case, name)))
    {
        let mut fixture = Fixture::new(&[]);
        for &(elapsed_seconds, text) in messages {
            let state = (name, json!({"timestamp": format!("2027-01-08T14:02:{text}Z")}));
            let (name, message) = if text.ends_with("LINE") { create_connection(text) } else { state };
            fixture.elapsed_seconds = elapsed_seconds;
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        fixture.output.lines.retain(|line| line.starts_with("loss"));
        assert_eq!(fixture.output.lines, expected, "{messages:?}");
    }
}

/// Returns whether the state of `checked_second` is declared, if each one from second 3 on seems 0.8 s late.
/// A step of the vehicle's clock and a lasting delay both give these messages.
fn is_steady_delay_declared(checked_second: u64) -> bool {
    let mut fixture = Fixture::new(&[]);
    for second in 0..=checked_second {
        let timestamp = format!("2027-01-08T14:02:{second:02}.{}Z", if second < 3 { 9 } else { 1 });
        fixture.output.lines.clear();
        fixture.send_message("uagv/v2/acme/7/state", &json!({"timestamp": timestamp}).to_string(), false);
    }
    fixture.output.lines[0].starts_with("loss")
}

#[test]
#[should_panic(expected = "a clock step is declared")]
fn known_issue_step_of_a_vehicles_clock_is_declared_as_a_delay() {
    assert!(!is_steady_delay_declared(20), "a clock step is declared");
}

#[test]
#[should_panic(expected = "a lasting delay is covered")]
fn known_issue_lasting_delay_counts_as_a_step_of_the_vehicles_clock() {
    assert!(is_steady_delay_declared(50), "a lasting delay is covered");
}

#[test]
#[should_panic(expected = "the wait is not stated")]
fn known_issue_short_wait_before_the_broker_dates_a_state_late() {
    let mut fixture = Fixture::new(&[]);
    // The messages arrive once a second, so the last one has waited for 0.4 s.
    for seconds in ["10.9", "11.9", "12.5"] {
        let message = json!({"timestamp": format!("2027-01-08T14:02:{seconds}Z")});
        fixture.send_message("uagv/v2/acme/7/state", &message.to_string(), false);
    }
    let is_declared = fixture.output.lines.iter().any(|line| line.starts_with("loss"));
    assert!(is_declared || fixture.output.last_age >= Duration::from_millis(400), "the wait is not stated");
}

#[test]
fn carries_only_observed_vehicles_into_the_next_run() {
    let mut fixture = Fixture::new(&[create_state(0)]);
    ["acme/7", "acme/typo"].into_iter().for_each(|name| fixture.mapper.expect_vehicle(name, Instant::now()));
    assert_eq!(Vec::from_iter(fixture.mapper.list_continuities().map(|(name, ..)| name)), ["acme/7"]);
}

#[test]
fn records_only_the_alarms_that_changed_across_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let run_bridge = |stop: &str, errors: Value| {
        let mut state = checkpoint::PersistentMapper::open(directory.path());
        let mut fixture = Fixture { mapper: std::mem::take(&mut state.mapper), ..Fixture::new(&[]) };
        let message = json!({"safetyState": {"eStop": stop}, "errors": errors});
        fixture.send_message("uagv/v2/acme/7/state", &message.to_string(), false);
        state.mapper = fixture.mapper;
        fixture.output.lines
    };
    let collision = || json!([{"errorType": "collision"}]);
    assert_eq!(run_bridge("MANUAL", collision()), ["state", "error cites=0 urgent", "safety cites=0 urgent"]);
    assert_eq!(run_bridge("MANUAL", collision()), ["state"]);
    // A run that crashes can have recorded the end of both.
    std::mem::forget(checkpoint::PersistentMapper::open(directory.path()));
    assert_eq!(run_bridge("MANUAL", collision()), ["state", "error cites=0 urgent", "safety cites=0 urgent"]);
    assert_eq!(run_bridge("NONE", json!([])), ["state", "error_cleared cites=0", "safety cites=0"]);
}

#[test]
fn repeated_order_is_no_delay() {
    let create = |second| ("order", json!({"headerId": second, "timestamp": format!("2027-01-08T14:02:{second}Z")}));
    assert_eq!(list_lines(&[10, 11, 11, 11, 11].map(create)), ["order"; 5]);
}

#[test]
fn checks_the_first_message_of_a_topic_against_its_senders_other_messages() {
    // The messages arrive at the seconds 10 and 11.
    for (messages, expected) in [
        ([("order", "02:20.1"), ("instantActions", "02:15.2")], &["loss count=0 since=5"][..]),
        ([("visualization", "02:20.1"), ("state", "02:20.2")], &["loss count=0 since=10"]),
        ([("state", "02:15.2"), ("state", "02:20.1")], &["loss count=0 since=6"]),
        ([("order", "02:20.1"), ("instantActions", "02:20.9")], &[]),
        ([("order", "02:20.1"), ("instantActions", "02:20.1")], &[]),
        ([("order", "02:20.1"), ("instantActions", "01:20.1")], &[]),
        ([("order", "02:20.1"), ("state", "02:15.1")], &[]),
        ([("state", "02:20.0"), ("state", "02:22.0")], &[]),
        ([("state", "00:20.1"), ("state", "02:20.1")], &[]),
    ] {
        let mut fixture = Fixture { elapsed_seconds: 10, ..Fixture::new(&[]) };
        for (name, time) in messages {
            let message = json!({"timestamp": format!("2027-01-08T14:{time}Z")});
            fixture.send_message(&format!("uagv/v2/acme/7/{name}"), &message.to_string(), false);
        }
        fixture.output.lines.retain(|line| line.starts_with("loss"));
        assert_eq!(fixture.output.lines, expected, "{messages:?}");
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
