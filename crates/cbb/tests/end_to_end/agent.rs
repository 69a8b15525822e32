//! `cbb agent` on stdio and on a socket.

mod inputs;
mod retained;
mod sources;

use std::collections::BTreeSet;
use std::time::Duration;

use cbb_agent::Recorder;
use cbb_agent::messages::Command;
use cbb_client::Event;
use jiff::Timestamp;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::Child;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

const TIMEOUT: Duration = Duration::from_secs(120);

#[tokio::test]
async fn answers_each_line_in_order_and_records_the_valid_ones() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    let invalid_lines = [
        ("not json", "JSON object"),
        (r#"{"payload": "x"}"#, "type"),
        (r#"{"type": 7}"#, "type: invalid type"),
        (r#"{"type": "cbb.shutdown"}"#, "reserved"),
        (r#"{"command": "explode"}"#, "explode"),
        ("{\0\"\0t\0", "UTF-16"),
    ];
    let first_line =
        json!({"type": "тормоз", "zone": "码头-7", "payload": "é\n", "pose": {"x": 1.5, "y": -2, "heading": 0}});
    let invalid_text: String = invalid_lines.iter().map(|(line, _)| format!("{line}\r\n")).collect();
    let input = format!(
        "\u{feff}{first_line}\r\n\r\n{invalid_text}{}",
        json!({"type": "stop", "payload_base64": "AP8=", "citations": null})
    );
    let lines = run_agent(&cluster, "cart", "", &input).await.parse_json_lines();

    let (saved_lines, responses): (Vec<_>, Vec<_>) = lines.iter().partition(|line| line["saved"].is_array());
    assert_eq!(responses.len(), invalid_lines.len() + 2);
    for (response, (_, cause)) in responses[1..].iter().zip(invalid_lines) {
        assert!(response["error"].as_str().unwrap().contains(cause), "{response}");
    }
    let saved: BTreeSet<_> = saved_lines
        .iter()
        .flat_map(|line| line["saved"][0].as_u64().unwrap()..=line["saved"][1].as_u64().unwrap())
        .collect();
    assert_eq!(saved.len() as u64, saved.last().unwrap() + 1);

    let answer = run_query(&cluster, &select_since(start)).await;
    let events = list_events(&answer);
    assert_eq!(list_field(&answer["events"], "type"), ["тормоз", "stop"]);
    assert_eq!(list_field(&answer["events"], "zone"), ["码头-7"; 2]);
    assert_eq!([decode_payload(events[0]), decode_payload(events[1])], ["é\n".as_bytes(), &[0, 255]]);
    for (event, response) in events.iter().zip([responses[0], responses[responses.len() - 1]]) {
        assert_eq!((&event["sequence"], &event["hash"]), (&response["sequence"], &response["hash"]));
    }
}

#[tokio::test]
async fn keeps_the_valid_fields_of_an_event_and_names_its_span() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let oversized_payloads = [8, 16].map(|size| format!(r#""payload": "{}""#, "x".repeat((size << 20) + 1)));
    let invalid_fields = [
        (r#""zones": "x""#, "zones"),
        (r#""payload_base64": "!""#, "payload_base64"),
        (r#""citations": ["x", null]"#, "citations[0]"),
        (r#""pose": {"x": 1e99, "y": 0, "heading": 0}"#, "pose"),
        (r#""pose": {"x": NaN, "y": 0}"#, "pose"),
        (r#""subjects": 7"#, "subjects"),
        (r#""payload": "cut"#, "line"),
        (&oversized_payloads[0], "payload"),
        (&oversized_payloads[1], "too long"),
    ];
    let (start, mut agent) = (Timestamp::now(), RunningAgent::start(&cluster, "cart", ""));
    for (field, cause) in invalid_fields {
        let response = agent.send_request(format!(r#"{{"type": "stop", "urgent": true, {field}}}"#)).await;
        assert!(response["warning"].as_str().unwrap().contains(cause), "{response}");
    }
    assert!(agent.send_request("[]").await["error"].is_string());
    let response = agent.send_request(r#"{"type": "brake", "payload": {"speed": 1.20}}"#).await;
    assert!(response["warning"].is_null());
    agent.finish().await;

    let answer = run_query(&cluster, &format!("{} --include-system", select_since(start))).await;
    let select =
        |event_type| Vec::from_iter(list_events(&answer).into_iter().filter(|event| event["type"] == event_type));
    assert_eq!(select("stop").iter().filter(|event| event["urgent"] == true).count(), invalid_fields.len());
    assert_eq!(decode_payload(select("brake")[0]), br#"{"speed": 1.20}"#);
    let read_count = |entry: &Value| u64::from_le_bytes(decode_payload(entry)[..8].try_into().unwrap());
    assert_eq!(select("cbb.overflow").into_iter().map(read_count).sum::<u64>(), invalid_fields.len() as u64 + 1);
    assert!(list_field(&answer["incomplete"], "reason").contains(&"overflow"));
}

#[tokio::test]
async fn selects_robots_by_utm_coordinates() {
    let cluster = TestCluster::start().await;
    // The stored millimetres of a northing wrap at 6,442,450.944 m, which lies in the zone.
    let ring =
        [[499_990, 6_442_449], [500_010, 6_442_449], [500_010, 6_442_453], [499_990, 6_442_453], [499_990, 6_442_449]];
    let zone = json!({"type": "Feature", "properties": {"zone": "gate"}, "geometry": {"type": "Polygon", "coordinates": [ring]}});
    let map = json!({"type": "FeatureCollection", "features": [zone]});
    std::fs::write(cluster.get_path("map.geojson"), map.to_string()).unwrap();
    cluster.run("site update plant --map map.geojson").await.assert_success();
    let routes = [
        ("crossing", [6_442_400.0, 6_442_500.0]),
        ("far", [6_440_000.0, 6_440_001.0]),
        ("near", [6_442_440.0, 6_442_451.5]),
    ];
    let create_event = |y| json!({"type": "pose", "pose": {"x": 500_000.25, "y": y, "heading": -1.5}});
    let mut agents = Vec::new();
    for (robot, [northing, _]) in routes {
        enroll_robot(&cluster, robot).await;
        agents.push(RunningAgent::start(&cluster, robot, ""));
        agents.last_mut().unwrap().save_event(create_event(northing)).await;
    }
    let start = Timestamp::now();
    for (agent, (_, [_, northing])) in agents.iter_mut().zip(routes) {
        agent.save_event(create_event(northing)).await;
    }
    let window = format!("--site plant --from {start} --to {}", Timestamp::now());
    for agent in agents {
        agent.finish().await;
    }
    for area in ["--near 500000,6442451,2", "--zone gate"] {
        let answer = run_query(&cluster, &format!("{window} {area}")).await;
        assert_eq!(BTreeSet::from_iter(list_field(&answer["events"], "robot")), ["crossing", "near"].into(), "{area}");
        assert!(list_events(&answer).iter().any(|event| event["pose"] == create_event(6_442_451.5)["pose"]));
    }
}

/// Waits until `cart` has sealed an entry that is certainly after `time`, and returns why it is incomplete then.
async fn list_reasons_at(cluster: &TestCluster, time: Timestamp, options: &str) -> BTreeSet<String> {
    wait_until("the window is sealed", async || {
        let answer = run_query(cluster, &format!("--site plant --from {time} --to {time} {options}")).await;
        let reasons = BTreeSet::from_iter(list_field(&answer["incomplete"], "reason").into_iter().map(String::from));
        (crate::robot_session::is_sealed(&answer, "cart") && !reasons.contains("backlog_pending")).then_some(reasons)
    })
    .await
}

#[tokio::test]
async fn names_a_loss_that_is_reported_after_its_window_was_sealed() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.send_request(json!({"type": "brake", "zone": "dock-7"})).await;
    agent.save_event(json!({"type": "start", "zone": "yard"})).await;
    // Each wait passes at least one more sealed entry.
    let mut times = Vec::new();
    for _ in 0..7 {
        times.push(Timestamp::now());
        assert_eq!(list_reasons_at(&cluster, times[times.len() - 1], "").await, [].into());
    }
    let age_ms = Timestamp::now().duration_since(times[3]).as_millis();
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 2, "age_ms": age_ms})).await;
    agent.finish().await;

    assert_eq!(list_reasons_at(&cluster, times[0], "").await, [].into());
    for options in ["", "--type brake", "--zone dock-7"] {
        assert_eq!(list_reasons_at(&cluster, times[4], options).await, ["overflow".into()].into(), "{options}");
    }
    cluster.run(&format!("export --site plant --from {0} --to {0} --output loss.cbb", times[4])).await.assert_success();
    let answer = run_query(&cluster, "--bundle loss.cbb --trust-root cluster/trust-root.json").await;
    assert_eq!(list_field(&answer["incomplete"], "reason"), ["overflow"]);
    assert_eq!(list_field(&answer["findings"], "kind"), ["watermark_violation"]);
}

#[tokio::test]
async fn is_incomplete_while_an_input_has_failed() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let agent = start_socket_agent(&cluster).await;
    let open_input = || {
        let recorder = Recorder::connect(&cluster.get_path("agent.sock"), None, TIMEOUT).unwrap();
        recorder.execute_command(Command::OpenInput { name: "/odom".into() }, TIMEOUT).unwrap();
        recorder
    };
    let wait_for_reasons = async |expected: &[&str]| {
        let is_expected = async || list_reasons_at(&cluster, Timestamp::now(), "").await.iter().eq(expected);
        wait_until("the coverage follows the input", async || is_expected().await.then_some(())).await
    };
    drop(open_input());
    wait_for_reasons(&["overflow"]).await;
    let failure_time = Timestamp::now();
    for _ in 0..2 {
        wait_for_reasons(&["overflow"]).await;
    }
    let recorder = open_input();
    wait_for_reasons(&[]).await;
    recorder.execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    let closed_time = Timestamp::now();
    for _ in 0..2 {
        wait_for_reasons(&[]).await;
    }
    let answer = run_query(&cluster, &format!("--site plant --from {failure_time} --to {closed_time}")).await;
    assert_eq!(list_field(&answer["incomplete"], "reason").iter().filter(|reason| **reason == "overflow").count(), 1);
    let _recorder = open_input();
    stop_socket_agent(agent).await;
    assert_eq!(list_reasons_at(&cluster, closed_time, "").await, ["overflow".into()].into());
}

#[tokio::test]
async fn keeps_unsaved_events_for_a_later_run() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    run_agent(&cluster, "missing", "", "").await.assert_error(2, "not an enrolled robot directory");
    run_agent(&cluster, "cart", "--offline", r#"{"type": "first"}"#).await.assert_success();
    for index in 0..2 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let output =
        run_agent(&cluster, "cart", "--drain-timeout 1", r#"{"type": "second"}"#).await.assert_error(3, "not saved");
    assert!(!output.stdout.contains("saved"));
    for index in 0..2 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    run_agent(&cluster, "cart", "", "").await.assert_success();
    assert_eq!(list_field(&run_query(&cluster, &select_since(start)).await["events"], "type"), ["first", "second"]);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

async fn start_socket_agent(cluster: &TestCluster) -> Child {
    let child = cluster.build_command("agent --robot-dir cart --socket agent.sock".split(' ')).spawn().unwrap();
    wait_until("the agent answers", async || {
        (cluster.run("agent status --socket agent.sock").await.status == 0).then_some(())
    })
    .await;
    child
}

fn send_signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_raw(child.id().unwrap() as i32).unwrap(), signal).unwrap();
}

async fn stop_socket_agent(mut agent: Child) {
    send_signal(&agent, Signal::TERM);
    assert!(agent.wait().await.unwrap().success());
}

#[tokio::test]
async fn records_each_process_of_a_socket_with_its_source() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    let agent = start_socket_agent(&cluster).await;
    run_agent(&cluster, "cart", "", "").await.assert_error(1, "lock");
    let control_agent = async |command: &str| -> Value {
        cluster.run(&format!("agent {command} --socket agent.sock")).await.parse_json()
    };
    assert_eq!(control_agent("pause").await["is_upload_paused"], true);
    assert_eq!(control_agent("limit 500000").await["upload_limit_bytes_per_second"], 500_000);

    let connect = |source| Recorder::connect(&cluster.get_path("agent.sock"), Some(source), TIMEOUT).unwrap();
    let token = connect("perception").record(&Event { event_type: "obstacle", ..Event::default() }).unwrap().unwrap();
    control_agent("rotate-key").await;
    connect("planner").record(&Event { event_type: "brake", citations: &[token.into()], ..Event::default() }).unwrap();
    assert_eq!(control_agent("flush").await["is_connected"], false);
    control_agent("resume").await;
    stop_socket_agent(agent).await;

    let answer = run_query(&cluster, &select_since(start)).await;
    let credentials = format!("pid={} uid={}", std::process::id(), rustix::process::getuid().as_raw());
    assert_eq!(
        list_field(&answer["events"], "source"),
        [format!("perception {credentials}"), format!("planner {credentials}")]
    );
    assert_eq!(answer["events"][1]["citations"][0]["status"], "resolved");
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn buffers_for_a_stalled_or_absent_agent_and_declares_what_it_drops() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    let agent = start_socket_agent(&cluster).await;
    let recorder = Recorder::connect(&cluster.get_path("agent.sock"), None, Duration::from_millis(1)).unwrap();
    send_signal(&agent, Signal::STOP);
    let event = Event { event_type: "scan", payload: &[7; 100_000], ..Event::default() };
    let queued_count = std::iter::repeat_with(|| recorder.record(&event)).take_while(Result::is_ok).count();
    assert!(recorder.record(&event).unwrap_err().is_overflow());
    send_signal(&agent, Signal::CONT);
    wait_until("the buffer is delivered", async || recorder.close(TIMEOUT).ok()).await;
    stop_socket_agent(agent).await;

    assert_eq!(recorder.record(&Event { event_type: "late", ..Event::default() }).unwrap(), None);
    let agent = start_socket_agent(&cluster).await;
    assert!(recorder.close(TIMEOUT).unwrap());
    stop_socket_agent(agent).await;

    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_field(&answer["events"], "type"), [vec!["scan"; queued_count], vec!["late"]].concat());
    assert!(list_field(&answer["incomplete"], "reason").contains(&"overflow"));
}

#[tokio::test]
async fn bridge_refuses_to_send_a_password_without_tls() {
    let workspace = crate::harness::Workspace::new();
    // The directory does not exist, so no connection is attempted even if the refusal is missing.
    let mut command =
        workspace.build_command("bridge vda5050 --robot-dir absent --host broker.invalid --user cbb".split(' '));
    let output = command.env("CBB_MQTT_PASSWORD", "secret").output().await.unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("without TLS"), "{output:?}");
}
