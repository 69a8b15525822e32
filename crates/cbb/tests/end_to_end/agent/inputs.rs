//! Input that the agent receives late, in part or not at all.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use cbb_agent::messages::Command;
use cbb_agent::{Recorder, SocketServer, StreamMonitor};
use cbb_client::{Arrival, Event, MAX_EVENT_DELAY, OfflineRobot, Omissions, RobotDirectory};
use cbb_platform::{Clock, Platform, SystemClock};
use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;

use super::{TIMEOUT, list_reasons_at, send_signal, start_socket_agent, stop_socket_agent};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

pub(super) async fn start_cluster_with_cart() -> TestCluster {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    cluster
}

pub(super) fn connect_recorder(cluster: &TestCluster) -> Recorder {
    Recorder::connect(&cluster.get_path("agent.sock"), None, Duration::ZERO).unwrap()
}

fn open_input(cluster: &TestCluster) -> Recorder {
    let recorder = connect_recorder(cluster);
    recorder.execute_command(Command::OpenInput { name: "/odom".into() }, TIMEOUT).unwrap();
    recorder
}

/// Returns once no thread of `agent` runs.
pub(super) async fn pause_agent(agent: &Child) {
    send_signal(agent, Signal::STOP);
    wait_until("the agent is paused", async || {
        let mut threads = std::fs::read_dir(format!("/proc/{}/task", agent.id().unwrap())).unwrap().flatten();
        threads
            .all(|thread| std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T ")))
            .then_some(())
    })
    .await
}

/// Starts an agent on stdio, and returns once it answers.
async fn start_stdio_agent(cluster: &TestCluster) -> Child {
    let mut agent = cluster.build_command("agent --stdio --robot-dir cart".split(' ')).spawn().unwrap();
    agent.stdin.as_mut().unwrap().write_all(b"{\"command\": \"flush\"}\n").await.unwrap();
    agent.stdout.as_mut().unwrap().read_u8().await.unwrap();
    agent
}

async fn wait_for_reasons(cluster: &TestCluster, expected: &[&str]) {
    let is_expected = async || list_reasons_at(cluster, Timestamp::now(), "").await.iter().eq(expected);
    wait_until("the coverage follows the input", async || is_expected().await.then_some(())).await
}

async fn list_types(cluster: &TestCluster, start: Timestamp) -> Vec<String> {
    list_field(&run_query(cluster, &select_since(start)).await["events"], "type")
        .into_iter()
        .map(String::from)
        .collect()
}

#[tokio::test]
async fn names_the_span_of_a_line_that_waited_for_a_paused_agent() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = start_stdio_agent(&cluster).await;
    let mut times = Vec::new();
    for line in ["", "{\"type\": \"stop\"}\n"] {
        pause_agent(&agent).await;
        times.push(Timestamp::now());
        agent.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        tokio::time::sleep(2 * MAX_EVENT_DELAY).await;
        send_signal(&agent, Signal::CONT);
        wait_for_reasons(&cluster, &[]).await;
    }
    assert!(agent.wait_with_output().await.unwrap().status.success());
    assert_eq!(list_reasons_at(&cluster, times[0], "").await, BTreeSet::new());
    assert_eq!(list_reasons_at(&cluster, times[1], "").await, ["overflow".into()].into());
}

#[tokio::test]
async fn names_the_span_of_an_event_that_waited_for_a_short_restart() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    let recorder = connect_recorder(&cluster);
    stop_socket_agent(agent).await;
    recorder.record(&Event { event_type: "stop", ..Event::default() }).unwrap();
    let time = Timestamp::now();
    tokio::time::sleep(2 * MAX_EVENT_DELAY).await;
    let agent = start_socket_agent(&cluster).await;
    assert!(recorder.close(TIMEOUT).unwrap());
    stop_socket_agent(agent).await;
    assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
}

#[tokio::test]
async fn names_the_span_of_a_line_that_waited_in_a_pipe_for_a_restart() {
    let cluster = start_cluster_with_cart().await;
    let (reader, mut writer) = std::io::pipe().unwrap();
    let earlier_time = Timestamp::now();
    run_agent(&cluster, "cart", "", "").await.assert_success();
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    let time = Timestamp::now();
    drop(writer);
    tokio::time::sleep(2 * MAX_EVENT_DELAY).await;
    let mut command = cluster.build_command("agent --stdio --robot-dir cart".split(' '));
    assert!(command.stdin(reader).output().await.unwrap().status.success());
    assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
    assert_eq!(list_reasons_at(&cluster, earlier_time, "").await, BTreeSet::new());
}

/// The harness gives its agents a file as stdin, so this stands for `printf ... | cbb agent --stdio`.
#[tokio::test]
async fn line_in_a_new_pipe_is_covered_unless_it_has_waited_for_the_agents_start() {
    /// The age of a pipe is known to a tick of the kernel's clock, and the agent keeps a margin.
    const MIN_DECLARED_WAIT: Duration = Duration::from_millis(400);
    let cluster = start_cluster_with_cart().await;
    let start = Timestamp::now();
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    let time = Timestamp::now();
    drop(writer);
    let mut agent = cluster.build_command("agent --stdio --robot-dir cart".split(' ')).stdin(reader).spawn().unwrap();
    agent.stdout.as_mut().unwrap().read_u8().await.unwrap();
    let wait = start.duration_until(Timestamp::now()).unsigned_abs();
    assert!(agent.wait_with_output().await.unwrap().status.success());

    let agent = start_socket_agent(&cluster).await;
    let reasons = list_reasons_at(&cluster, time, "").await;
    stop_socket_agent(agent).await;
    let is_expected = |reason: &String| reason == "overflow" && wait > MIN_DECLARED_WAIT;
    assert!(reasons.iter().all(is_expected), "wait={wait:?} reasons={reasons:?}");
    assert_eq!(list_types(&cluster, start).await, ["stop"]);
}

#[tokio::test]
async fn names_the_span_of_a_line_that_waited_in_a_socket_pair_for_a_restart() {
    let cluster = start_cluster_with_cart().await;
    let (reader, mut writer) = UnixStream::pair().unwrap();
    let start_agent = || {
        let mut command = cluster.build_command("agent --stdio --robot-dir cart".split(' '));
        command.stdin(std::os::fd::OwnedFd::from(reader.try_clone().unwrap())).spawn().unwrap()
    };
    let earlier_time = Timestamp::now();
    writer.write_all(b"{\"command\": \"flush\"}\n").unwrap();
    let mut agent = start_agent();
    agent.stdout.as_mut().unwrap().read_u8().await.unwrap();
    send_signal(&agent, Signal::TERM);
    assert!(agent.wait_with_output().await.unwrap().status.success());
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    let time = Timestamp::now();
    drop(writer);
    tokio::time::sleep(2 * MAX_EVENT_DELAY).await;
    assert!(start_agent().wait_with_output().await.unwrap().status.success());
    assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
    assert_eq!(list_reasons_at(&cluster, earlier_time, "").await, BTreeSet::new());
}

#[tokio::test]
async fn names_the_span_of_a_line_in_a_new_socket_pair_that_is_older_than_the_agents_process() {
    let cluster = start_cluster_with_cart().await;
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    let time = Timestamp::now();
    drop(writer);
    tokio::time::sleep(4 * MAX_EVENT_DELAY).await;
    let mut command = cluster.build_command("agent --stdio --robot-dir cart".split(' '));
    assert!(command.stdin(std::os::fd::OwnedFd::from(reader)).output().await.unwrap().status.success());
    assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
}

#[tokio::test]
#[should_panic(expected = "the line dates from the start of the parent")]
async fn known_issue_span_before_a_new_socket_pair_of_another_parent_is_covered() {
    let cluster = start_cluster_with_cart().await;
    let time = Timestamp::now();
    tokio::time::sleep(4 * MAX_EVENT_DELAY).await;
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    drop(writer);
    let mut command = cluster.build_command("agent --stdio --robot-dir cart".split(' '));
    assert!(command.stdin(std::os::fd::OwnedFd::from(reader)).output().await.unwrap().status.success());
    let reasons = list_reasons_at(&cluster, time, "").await;
    assert!(!reasons.contains("overflow"), "the line dates from the start of the parent");
}

#[tokio::test]
async fn dates_a_line_from_node_js_after_the_start_of_the_child_that_its_socket_was_made_for() {
    // Each script prints the time of the write, which is 2 s after the start of Node.js or before that of the agent.
    let own_socket = "setTimeout(() => { console.log(new Date().toISOString()); \
        execFileSync(cbb, options, {input: line}); }, 2000)";
    let producer_socket = "const producer = spawn('sh', ['-c', 'echo \"$0\"', line]); \
        console.log(new Date().toISOString()); \
        execFileSync('sleep', ['2']); spawn(cbb, options, {stdio: [producer.stdout, 'ignore', 'inherit']})";
    for (script, is_late) in [(own_socket, false), (producer_socket, true)] {
        let cluster = start_cluster_with_cart().await;
        let script = format!(
            "const {{execFileSync, spawn}} = require('child_process'); const [, cbb, ...options] = process.argv; \
             const line = JSON.stringify({{type: 'stop'}}) + '\\n'; {script}"
        );
        let mut command = tokio::process::Command::new("node");
        command.args(["-e", &script, crate::harness::EXECUTABLE, "agent", "--stdio", "--robot-dir"]);
        let output = command.arg(cluster.get_path("cart")).kill_on_drop(true).output().await.expect("needs Node.js");
        assert!(output.status.success(), "{output:?}");
        let time: Timestamp = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
        let time = if is_late { time + 2 * MAX_EVENT_DELAY } else { time - 2 * MAX_EVENT_DELAY };
        let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
        assert_eq!((list_events(&answer).len(), answer["covered"] != json!(["cart"])), (is_late.into(), is_late));
    }
}

#[tokio::test]
async fn dates_a_line_of_a_named_pipe_from_the_previous_run_whoever_holds_the_pipe() {
    let cluster = start_cluster_with_cart().await;
    run_agent(&cluster, "cart", "", "").await.assert_success();
    let [path, alias] = ["events", "alias"].map(|name| cluster.get_path(name));
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    std::fs::hard_link(&path, &alias).unwrap();
    let [mut writer, _holder] =
        [true, false].map(|can_write| std::fs::File::options().read(true).write(can_write).open(&alias).unwrap());
    writer.write_all(b"{\"type\": \"stop\"}\n").unwrap();
    let time = Timestamp::now();
    drop(writer);
    tokio::time::sleep(4 * MAX_EVENT_DELAY).await;
    let script = r#"exec 3>"$2" <"$2"; echo '{"type": "go"}' >&3; exec "$0" agent --stdio --robot-dir "$1" 3>&-"#;
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", script, crate::harness::EXECUTABLE]).args([cluster.get_path("cart"), path]).kill_on_drop(true);
    assert!(command.output().await.unwrap().status.success());
    let answer = run_query(&cluster, &select_since(time)).await;
    let event = list_events(&answer).into_iter().rfind(|event| event["type"] == "stop").unwrap();
    let earliest: Timestamp = event["earliest"].as_str().unwrap().parse().unwrap();
    assert!(earliest <= time, "the line is dated after its write");
}

#[tokio::test]
async fn clears_the_zone_only_if_the_lost_part_of_an_event_can_name_one() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let agent = start_socket_agent(&cluster).await;
    let recorder = connect_recorder(&cluster);
    let event = Event { event_type: "scan", zone: Some("dock"), ..Event::default() };
    recorder.record(&Event { source: Some(&"s".repeat(300)), ..event }).unwrap();
    recorder.record(&Event { zone: None, ..event }).unwrap();
    let status = recorder.execute_command(Command::Flush {}, TIMEOUT).unwrap();
    assert_eq!(status.refused_event_count, 1);
    stop_socket_agent(agent).await;
    let lines = [
        // The library cannot resume in this run, so its loss has cleared the zone.
        r#"{"type": "scan", "zone": "dock"}"#,
        r#"{"type": "scan", "payload": "a"b"}"#,
        r#"{"type": "scan", "payload": "a"b", "zone": "gate"}"#,
        r#"{"type": "scan", "zone": "gate", "payload": "a"#,
        r#"{"type": "scan", "payload": "a"#,
    ];
    run_agent(&cluster, "cart", "", &lines.join("\n")).await;
    let answer = run_query(&cluster, &select_since(start)).await;
    let zones = Vec::from_iter(list_events(&answer).iter().map(|event| event["zone"].as_str().unwrap_or_default()));
    assert_eq!(zones, ["dock", "dock", "dock", "dock", "", "gate", ""]);
}

async fn start_cluster_with_rarely_written_cart() -> TestCluster {
    let cluster = start_cluster_with_cart().await;
    let directory = RobotDirectory::new(&Platform::system(), &cluster.get_path("cart"));
    let mut config = directory.read_config().unwrap();
    // Only an urgent event or a zone change writes the spool before the agent is killed.
    let options = &mut config.options;
    (options.seal_interval_ms, options.heartbeat_interval_ms, options.tail_interval_ms) = (60_000, 60_000, 0);
    directory.write_config(&config).unwrap();
    cluster
}

#[tokio::test]
async fn confirms_no_retained_value_whose_successor_was_answered_and_lost_in_a_crash() {
    let cluster = start_cluster_with_rarely_written_cart().await;
    for (is_killed, expected_kinds) in [(false, &[][..]), (true, &["retained_unconfirmed"])] {
        let start = Timestamp::now();
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        agent.save_event(json!({"type": "speed_limit", "retained": true, "urgent": true})).await;
        agent.send_request(json!({"type": "speed_limit", "retained": true})).await;
        if is_killed {
            agent.kill().await
        } else {
            agent.finish().await
        }
        run_agent(&cluster, "cart", "", "").await.assert_success();
        let time = Timestamp::now();
        run_agent(&cluster, "cart", "", "").await.assert_success();
        let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
        assert_eq!(list_field(&answer["findings"], "kind"), expected_kinds);
        let answer = run_query(&cluster, &format!("--site plant --from {start} --to {time}")).await;
        assert_eq!(list_field(&answer["incomplete"], "reason").contains(&"unclean_restart"), is_killed, "{answer}");
    }
}

async fn wait_for_covered_time(cluster: &TestCluster, agent: &mut RunningAgent) -> Timestamp {
    wait_until("a time is covered, and an event of it is late", async || {
        let time = Timestamp::now();
        tokio::time::sleep(2 * MAX_EVENT_DELAY).await;
        agent.save_event(json!({"type": "tick", "urgent": true})).await;
        let answer = run_query(cluster, &format!("--site plant --from {time} --to {time}")).await;
        (answer["covered"] == json!(["cart"])).then_some(time)
    })
    .await
}

#[tokio::test]
async fn salvage_names_the_span_of_a_late_request_that_was_answered() {
    let cluster = start_cluster_with_rarely_written_cart().await;
    for mut request in [json!({"type": "obstacle"}), json!({"command": "report_dropped_events", "event_count": 1})] {
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        agent.save_event(json!({"type": "tick", "urgent": true})).await;
        let time = wait_for_covered_time(&cluster, &mut agent).await;
        agent.send_request(json!({"command": "pause_upload"})).await;
        request["age_ms"] = json!(Timestamp::now().duration_since(time).as_millis());
        assert!(agent.send_request(&request).await["error"].is_null());
        agent.kill().await;
        cluster.run("robot salvage cart").await.assert_success();
        assert_eq!(list_reasons_at(&cluster, time, "").await, BTreeSet::from(["overflow".into()]), "request={request}");
    }
}

#[tokio::test]
async fn names_the_span_of_a_late_request_that_was_answered_before_a_crash() {
    let cluster = start_cluster_with_rarely_written_cart().await;
    for (mut request, is_late) in [
        (json!({"type": "obstacle"}), true),
        (json!({"command": "report_dropped_events", "event_count": 1}), true),
        (json!({"type": "obstacle"}), false),
    ] {
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        agent.save_event(json!({"type": "tick", "urgent": true})).await;
        let time = wait_for_covered_time(&cluster, &mut agent).await;
        if is_late {
            request["age_ms"] = json!(Timestamp::now().duration_since(time).as_millis());
        }
        assert!(agent.send_request(&request).await["error"].is_null());
        agent.kill().await;
        run_agent(&cluster, "cart", "", "").await.assert_success();
        // A further run does not declare that loss again.
        let later_time = Timestamp::now();
        run_agent(&cluster, "cart", "", "").await.assert_success();
        let expected = BTreeSet::from_iter(is_late.then(|| "overflow".into()));
        assert_eq!(list_reasons_at(&cluster, time, "").await, expected, "request={request}");
        assert_eq!(list_reasons_at(&cluster, later_time, "").await, BTreeSet::new(), "request={request}");
    }
}

#[tokio::test]
async fn client_marks_its_requests_before_its_socket_is_full() {
    let workspace = crate::harness::Workspace::new();
    let listener = std::os::unix::net::UnixListener::bind(workspace.get_path("agent.sock")).unwrap();
    for payload_bytes in [0, 20_000] {
        let recorder = Recorder::connect(&workspace.get_path("agent.sock"), None, Duration::ZERO).unwrap();
        let event = Event { event_type: "scan", payload: &vec![0; payload_bytes], ..Event::default() };
        (0..500).for_each(|_| _ = recorder.record(&event).unwrap());
        let (stream, _) = listener.accept().unwrap();
        drop(recorder);
        // That field on the last line makes the agent declare the buffer of a client that is killed.
        let last_line = BufReader::new(stream).lines().last().unwrap().unwrap();
        assert!(last_line.contains(r#""queued":true"#), "payload_bytes={payload_bytes}");
        listener.accept().unwrap();
    }
}

#[tokio::test]
async fn declares_the_buffer_of_an_ended_client_only_if_it_had_one() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    let recorder = connect_recorder(&cluster);
    for (fields, zone, expected_zone) in [(r#""age_ms": 20"#, "dock", "dock"), (r#""queued": true"#, "gate", "")] {
        pause_agent(&agent).await;
        let line = format!("{{\"type\": \"door\", \"zone\": \"{zone}\", {fields}}}\n");
        UnixStream::connect(cluster.get_path("agent.sock")).unwrap().write_all(line.as_bytes()).unwrap();
        send_signal(&agent, Signal::CONT);
        for _ in 0..2 {
            wait_for_reasons(&cluster, &[]).await;
        }
        // A declared loss clears the zone.
        let status = recorder.execute_command(Command::Flush {}, TIMEOUT).unwrap();
        assert_eq!((&*status.zone, status.refused_event_count), (expected_zone, 0));
    }
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn serves_its_socket_while_a_shutdown_waits_for_the_cluster() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = start_socket_agent(&cluster).await;
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let mut stream = BufReader::new(UnixStream::connect(cluster.get_path("agent.sock")).unwrap());
    let mut read_last_sequence = || {
        stream.get_mut().write_all(b"{\"command\": \"get_status\"}\n").unwrap();
        let line = (&mut stream).lines().next().expect("the agent closed its socket").unwrap();
        serde_json::from_str::<Value>(&line).unwrap()["status"]["last_sequence"].as_u64().unwrap()
    };
    send_signal(&agent, Signal::TERM);
    let sequence = read_last_sequence();
    // The socket is served for as long as heartbeats cover the time.
    while read_last_sequence() < sequence + 2 {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    agent.kill().await.unwrap();
}

#[tokio::test]
async fn records_the_lines_in_its_pipe_at_sigterm() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    for _ in 0..3 {
        let mut agent = start_stdio_agent(&cluster).await;
        let mut input = agent.stdin.take().unwrap();
        pause_agent(&agent).await;
        input.write_all("{\"type\":\"stop\"}\n".repeat(200).as_bytes()).await.unwrap();
        send_signal(&agent, Signal::TERM);
        send_signal(&agent, Signal::CONT);
        assert!(agent.wait_with_output().await.unwrap().status.success());
    }
    assert_eq!(list_types(&cluster, start).await.len(), 600);
}

#[tokio::test]
async fn records_the_partial_line_of_a_connection_that_is_reset() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let agent = start_socket_agent(&cluster).await;
    let mut stream = tokio::net::UnixStream::connect(cluster.get_path("agent.sock")).await.unwrap();
    stream.write_all(b"{\"type\": \"obstacle\"}\n{\"type\": \"stop\", \"payload\": \"bum").await.unwrap();
    // The rest of the response stays unread, so closing the stream resets it.
    stream.read_u8().await.unwrap();
    drop(stream);
    stop_socket_agent(agent).await;
    assert_eq!(list_types(&cluster, start).await, ["obstacle", "stop"]);
}

#[tokio::test]
async fn close_delivers_a_full_buffer_or_declares_it() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let agent = start_socket_agent(&cluster).await;
    let [recorder, dropped_recorder] = [(); 2].map(|()| connect_recorder(&cluster));
    pause_agent(&agent).await;
    let event = Event { event_type: "scan", payload: &[7; 1 << 20], ..Event::default() };
    let queued_count = std::iter::repeat_with(|| recorder.record(&event)).take_while(Result::is_ok).count();
    assert!(!recorder.close(Duration::ZERO).unwrap());
    send_signal(&agent, Signal::CONT);
    assert!(recorder.close(TIMEOUT).unwrap());

    pause_agent(&agent).await;
    // This command fills the socket, so that no byte of the event leaves the buffer.
    let _ = dropped_recorder.execute_command(Command::OpenInput { name: " ".repeat(1 << 20) }, Duration::ZERO);
    for _ in 0..100 {
        dropped_recorder.record(&Event { event_type: "stop", ..Event::default() }).unwrap();
    }
    drop(dropped_recorder);
    send_signal(&agent, Signal::CONT);
    let get_refused_count = || recorder.execute_command(Command::GetStatus {}, TIMEOUT).unwrap().refused_event_count;
    wait_until("the buffered events are declared", async || (get_refused_count() > 100).then_some(())).await;
    stop_socket_agent(agent).await;
    assert_eq!(list_types(&cluster, start).await, vec!["scan"; queued_count]);
}

#[tokio::test]
async fn stays_covered_when_a_replaced_connection_of_an_input_breaks() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    let [old_recorder, new_recorder] = [(); 2].map(|()| open_input(&cluster));
    drop(old_recorder);
    for _ in 0..2 {
        wait_for_reasons(&cluster, &[]).await;
    }
    drop(new_recorder);
    wait_for_reasons(&cluster, &["overflow"]).await;
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn names_the_span_until_an_input_of_an_earlier_run_is_open_again() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = start_socket_agent(&cluster).await;
    let recorder = open_input(&cluster);
    let open_time = get_covered_time(&cluster).await;
    // The span of a loss starts at the preceding entry.
    get_covered_time(&cluster).await;
    recorder.execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    drop(recorder);
    let mut closed_times = vec![get_covered_time(&cluster).await];
    for _ in 0..2 {
        stop_socket_agent(agent).await;
        agent = start_socket_agent(&cluster).await;
        closed_times.push(get_covered_time(&cluster).await);
    }
    for &time in &closed_times {
        assert_eq!(wait_for_settled_answer(&cluster, time).await["coverage_final"], json!({"cart": false}));
    }
    open_input(&cluster).execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    cluster.run("agent remove-source /odom --socket agent.sock").await.assert_success();
    let removed_time = get_covered_time(&cluster).await;
    // A removed input declares nothing when it returns.
    open_input(&cluster).execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    stop_socket_agent(agent).await;
    // An open input has the guarantee `delivered`, which has its own note.
    for (time, is_final) in [(open_time, false), (removed_time, true)] {
        let answer = wait_for_settled_answer(&cluster, time).await;
        assert_eq!(answer["coverage_final"], json!({"cart": is_final}));
        assert!(!list_field(&answer["warnings"], "kind").contains(&"coverage_not_final"), "{answer}");
    }
    for time in closed_times {
        assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
    }
}

#[tokio::test]
async fn names_the_span_of_an_input_across_a_crash_and_a_second_restart() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = start_stdio_agent_with_input(&cluster).await;
    agent.kill().await.unwrap();
    let (crash_time, mut missing_times) = (Timestamp::now(), Vec::new());
    for _ in 0..2 {
        let agent = start_socket_agent(&cluster).await;
        missing_times.push(Timestamp::now());
        assert_input_is_missing(&cluster, "/odom").await;
        stop_socket_agent(agent).await;
        missing_times.push(Timestamp::now());
    }
    run_agent_with_input(&cluster).await;
    assert!(list_reasons_at(&cluster, crash_time, "").await.contains("unclean_restart"));
    for time in missing_times {
        assert!(list_reasons_at(&cluster, time, "").await.contains("overflow"), "{time}");
    }
}

/// The clocks of a machine that booted at this reading of the system's monotonic clock.
struct RebootedClock(u64);

impl Clock for RebootedClock {
    fn get_monotonic_time(&self) -> u64 {
        SystemClock.get_monotonic_time() - self.0
    }

    fn get_wall_time(&self) -> i64 {
        SystemClock.get_wall_time()
    }

    fn read_monotonic_clock_id(&self) -> Option<String> {
        Some(self.0.to_string())
    }
}

#[tokio::test]
async fn names_missing_input_since_a_reboot_and_covers_the_downtime() {
    for is_relay in [true, false] {
        let cluster = start_cluster_with_cart().await;
        simulate_reboot_with_input(&cluster).await;
        let downtime = Timestamp::now();
        tokio::time::sleep(10 * MAX_EVENT_DELAY).await;
        let (mut platform, directory) = (Platform::system(), cluster.get_path("cart"));
        platform.clock = Arc::new(RebootedClock(SystemClock.get_monotonic_time()));
        tokio::time::sleep(MAX_EVENT_DELAY).await;
        let (write_time, time_before_agent) = (platform.clock.get_monotonic_time(), Timestamp::now());
        tokio::time::sleep(2 * MAX_EVENT_DELAY).await;

        let robot = OfflineRobot::open(platform, &directory).unwrap().start(Arc::new(()));
        let time_before_input = get_covered_time(&cluster).await;
        if is_relay {
            let server = SocketServer::bind(&cluster.get_path("agent.sock"), StreamMonitor::start().unwrap()).unwrap();
            let lines = b"{\"command\": \"open_input\", \"name\": \"/odom\"}\n{\"command\": \"close_input\"}\n";
            UnixStream::connect(cluster.get_path("agent.sock")).unwrap().write_all(lines).unwrap();
            server.serve(&robot, async {}).await;
        } else {
            let arrival = Arrival { earliest: write_time, latest: robot.get_monotonic_time() };
            let event = Event { event_type: "stop", ..Event::default() };
            robot.record_received(&event, arrival, &mut Omissions::default()).unwrap();
        }
        wait_for_reasons(&cluster, &[]).await;
        assert!(robot.shutdown(TIMEOUT).await.unwrap());
        for time in [time_before_agent, time_before_input] {
            assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into(), "is_relay={is_relay}");
        }
        assert_eq!(list_reasons_at(&cluster, downtime, "").await, BTreeSet::new(), "is_relay={is_relay}");
    }
}

#[tokio::test]
async fn boot_in_which_a_relay_never_starts_is_incomplete_until_its_removal() {
    let cluster = start_cluster_with_cart().await;
    start_stdio_agent_with_input(&cluster).await.kill().await.unwrap();
    let mut missing_times = Vec::new();
    for _ in 0..2 {
        change_clock_of_inputs(&cluster);
        let agent = start_socket_agent(&cluster).await;
        missing_times.push(Timestamp::now());
        assert_input_is_missing(&cluster, "/odom").await;
        stop_socket_agent(agent).await;
    }
    let agent = start_socket_agent(&cluster).await;
    cluster.run("agent remove-source /scan --socket agent.sock").await.assert_error(1, "no source has");
    cluster.run("agent remove-source /odom --socket agent.sock").await.assert_success();
    get_covered_time(&cluster).await;
    for time in missing_times {
        assert!(list_reasons_at(&cluster, time, "").await.contains("overflow"), "{time}");
    }
    stop_socket_agent(agent).await;
    change_clock_of_inputs(&cluster);
    let agent = start_socket_agent(&cluster).await;
    get_covered_time(&cluster).await;
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn boot_is_covered_once_each_input_that_was_not_closed_is_open() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    connect_relay(&cluster, &["/map", "/scan"]).execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    let relays = [connect_relay(&cluster, &["/scan", "/odom"]), connect_relay(&cluster, &["/camera", "/odom"])];
    stop_socket_agent(agent).await;
    drop(relays);
    change_clock_of_inputs(&cluster);

    let agent = start_socket_agent(&cluster).await;
    let _first_relay = connect_relay(&cluster, &["/scan", "/odom"]);
    assert_input_is_missing(&cluster, "/camera").await;
    let _second_relay = connect_relay(&cluster, &["/camera"]);
    get_covered_time(&cluster).await;
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn relay_that_restarts_with_other_inputs_is_expected_with_those_after_a_reboot() {
    for is_overlapping in [false, true] {
        let cluster = start_cluster_with_cart().await;
        let agent = start_socket_agent(&cluster).await;
        let old_relay = connect_relay(&cluster, &["/odom", "/scan"]);
        let new_relay = is_overlapping.then(|| connect_relay(&cluster, &["/map", "/scan"]));
        old_relay.execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
        let new_relay = new_relay.unwrap_or_else(|| connect_relay(&cluster, &["/map", "/scan"]));
        stop_socket_agent(agent).await;
        drop(new_relay);
        change_clock_of_inputs(&cluster);

        let agent = start_socket_agent(&cluster).await;
        let relay = connect_relay(&cluster, &["/map"]);
        assert_input_is_missing(&cluster, "/scan").await;
        relay.open_input("/scan".into(), TIMEOUT).unwrap();
        get_covered_time(&cluster).await;
        stop_socket_agent(agent).await;
    }
}

/// Queries the instant `time` until a watermark has passed it, and returns the answer.
async fn wait_for_settled_answer(cluster: &TestCluster, time: Timestamp) -> Value {
    wait_until("a watermark has passed the time", async || {
        let answer = run_query(cluster, &format!("--site plant --from {time} --to {time}")).await;
        crate::robot_session::is_sealed(&answer, "cart").then_some(answer)
    })
    .await
}

#[tokio::test]
async fn queued_event_leaves_its_stream_covered_only_once_the_response_is_read() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    for is_read in [true, false] {
        let mut stream = BufReader::new(UnixStream::connect(cluster.get_path("agent.sock")).unwrap());
        stream.get_mut().write_all(b"{\"type\": \"stop\", \"queued\": true}\n").unwrap();
        if is_read {
            stream.read_line(&mut String::new()).unwrap();
        }
        let time = Timestamp::now();
        assert_eq!(wait_for_settled_answer(&cluster, time).await["covered"] == json!(["cart"]), is_read);
        drop(stream);
        get_covered_time(&cluster).await;
        let answer = wait_for_settled_answer(&cluster, time).await;
        assert_eq!((answer["covered"] == json!(["cart"]), &answer["findings"]), (is_read, &json!([])));
    }
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn names_a_client_that_reads_no_response_and_records_its_events_once_it_does() {
    const EVENT_COUNT: usize = 5000;
    for route in ["stream", "registered", "stdio"] {
        let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
        let (agent, stream) = if route == "stdio" {
            let (stream, agent_end) = UnixStream::pair().unwrap();
            let [input, output] = [(); 2].map(|()| std::os::fd::OwnedFd::from(agent_end.try_clone().unwrap()));
            let mut command = cluster.build_command("agent --stdio --robot-dir cart".split(' '));
            (command.stdin(input).stdout(output).spawn().unwrap(), stream)
        } else {
            (start_socket_agent(&cluster).await, UnixStream::connect(cluster.get_path("agent.sock")).unwrap())
        };
        let first_request = match route {
            "registered" => json!({"command": "register_source", "name": "logger", "session": "a"}),
            _ => json!({"type": "start", "source": "logger"}),
        };
        // `writeln!` would write in pieces, and a partial first line gives the stream the name of its process.
        (&stream).write_all(format!("{first_request}\n").as_bytes()).unwrap();
        (&stream).write_all("{\"type\":\"stop\"}\n".repeat(EVENT_COUNT).as_bytes()).unwrap();
        let time = Timestamp::now();
        assert_eq!(wait_for_settled_answer(&cluster, time).await["incomplete"][0]["sources"], json!(["logger"]));

        stream.shutdown(std::net::Shutdown::Write).unwrap();
        let responses = BufReader::new(&stream).lines().map(Result::unwrap);
        assert_eq!(responses.filter(|line| !line.contains("saved\":[")).count(), 1 + EVENT_COUNT, "route={route}");
        if route == "stdio" {
            assert!(agent.wait_with_output().await.unwrap().status.success());
        } else {
            stop_socket_agent(agent).await;
        }
        let answer = run_query(&cluster, &format!("{} --type stop", select_since(start))).await;
        assert_eq!((list_events(&answer).len(), &answer["findings"]), (EVENT_COUNT, &json!([])), "route={route}");
    }
}

fn connect_relay(cluster: &TestCluster, names: &[&str]) -> Recorder {
    let recorder = connect_recorder(cluster);
    for name in names {
        recorder.open_input((*name).into(), TIMEOUT).unwrap();
    }
    recorder
}

/// Returns once the agent has stored its open input.
async fn start_stdio_agent_with_input(cluster: &TestCluster) -> Child {
    let mut agent = start_stdio_agent(cluster).await;
    agent.stdin.as_mut().unwrap().write_all(b"{\"command\": \"open_input\", \"name\": \"/odom\"}\n").await.unwrap();
    wait_until("the input is stored", async || cluster.get_path("cart/sources.json").exists().then_some(())).await;
    agent
}

/// Stores a closed input with the clock id of another boot.
async fn simulate_reboot_with_input(cluster: &TestCluster) {
    run_agent_with_input(cluster).await;
    change_clock_of_inputs(cluster);
}

fn change_clock_of_inputs(cluster: &TestCluster) {
    let path = cluster.get_path("cart/sources.json");
    let mut contents: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    contents["clock_id"] = json!("earlier boot");
    std::fs::write(path, contents.to_string()).unwrap();
}

async fn run_agent_with_input(cluster: &TestCluster) {
    let agent = start_socket_agent(cluster).await;
    open_input(cluster).execute_command(Command::CloseInput {}, TIMEOUT).unwrap();
    wait_for_reasons(cluster, &[]).await;
    stop_socket_agent(agent).await;
}

/// Asserts that the robot is incomplete because of the input `name` alone.
async fn assert_input_is_missing(cluster: &TestCluster, name: &str) {
    wait_for_reasons(cluster, &["overflow"]).await;
    assert_eq!(list_reasons_at(cluster, Timestamp::now(), "").await, ["overflow".into()].into());
    assert_eq!(cluster.run("agent status --socket agent.sock").await.parse_json()["lost_sources"], json!([name]));
}

async fn get_covered_time(cluster: &TestCluster) -> Timestamp {
    wait_for_reasons(cluster, &[]).await;
    let time = Timestamp::now();
    wait_for_reasons(cluster, &[]).await;
    time
}

#[tokio::test]
async fn reopens_an_idle_input_when_the_agent_restarts() {
    let workspace = crate::harness::Workspace::new();
    let listener = tokio::net::UnixListener::bind(workspace.get_path("agent.sock")).unwrap();
    let recorder = Recorder::connect(&workspace.get_path("agent.sock"), None, Duration::ZERO).unwrap();
    let _ = recorder.execute_command(Command::OpenInput { name: "/odom".into() }, Duration::ZERO);
    for _ in 0..2 {
        let (stream, _) = tokio::time::timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap();
        let mut stream = stream.into_std().unwrap();
        stream.set_nonblocking(false).unwrap();
        let mut requests =
            BufReader::new(&stream).lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        assert_eq!(requests.next().unwrap()["command"], "register_source");
        assert_eq!(requests.next().unwrap(), json!({"command": "open_input", "name": "/odom"}));
        stream.write_all(b"{\"error\": \"any response\"}\n").unwrap();
    }
}

#[tokio::test]
async fn keeps_the_location_of_an_observed_vehicle_apart_from_the_observer() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    let far_pose = json!({"x": 40, "y": 2});
    for request in [
        json!({"type": "park", "zone": "dock-7", "pose": {"x": 1, "y": 2}}).to_string(),
        json!({"type": "seen", "observed": true, "subjects": ["forklift"], "zone": "aisle-1", "pose": far_pose})
            .to_string(),
        json!({"type": "tick"}).to_string(),
        json!({"type": "seen", "observed": true, "subjects": ["forklift", 17], "pose": far_pose}).to_string(),
        json!({"type": "invalid", "observed": true, "subjects": [17, "forklift"], "zone": "yard", "pose": far_pose})
            .to_string(),
        json!({"type": "invalid", "observed": true, "subjects": [17], "pose": far_pose}).to_string(),
        json!({"type": "invalid", "observed": 1, "subjects": ["forklift"], "pose": far_pose}).to_string(),
        format!(r#"{{"type": "invalid", "observed": true, "pose": {far_pose}, "subj"#),
    ] {
        agent.send_request(request).await;
    }
    agent.finish().await;
    let answer = run_query(&cluster, &select_since(start)).await;
    // The fifth event is left with the forklift as its subject, which does not move to the yard.
    let zones = [&["dock-7", "aisle-1", "dock-7", "aisle-1", "aisle-1"][..], &["dock-7"; 3]].concat();
    assert_eq!(list_field(&answer["events"], "zone"), zones);
    let has_pose = Vec::from_iter(list_events(&answer).iter().map(|event| !event["pose"].is_null()));
    assert_eq!(has_pose, [true, true, false, true, false, false, false, false]);
}

#[tokio::test]
async fn binds_its_socket_only_after_its_boot_is_durable() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    // A directory that cannot be opened ends the agent before the wrong path does.
    cluster.run("agent --robot-dir absent --socket absent/agent.sock").await.assert_error(2, "robot.toml");
    assert_ne!(cluster.run("agent --robot-dir cart --socket absent/agent.sock").await.status, 0);
    run_agent(&cluster, "cart", "", "").await.assert_success();
    let answer = run_query(&cluster, &select_since(start)).await;
    assert!(!list_field(&answer["incomplete"], "reason").contains(&"unclean_restart"), "{answer}");
}

#[tokio::test]
async fn close_fails_if_a_queued_event_has_died_with_its_agent() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = start_socket_agent(&cluster).await;
    let [idle_recorder, recorder] = [(); 2].map(|()| connect_recorder(&cluster));
    recorder.execute_command(Command::Flush {}, TIMEOUT).unwrap();
    pause_agent(&agent).await;
    recorder.record(&Event { event_type: "brake", ..Event::default() }).unwrap();
    agent.kill().await.unwrap();
    let agent = start_socket_agent(&cluster).await;
    assert!(idle_recorder.close(TIMEOUT).unwrap());
    recorder.execute_command(Command::Flush {}, TIMEOUT).unwrap();
    assert!(!recorder.close(TIMEOUT).unwrap());
    stop_socket_agent(agent).await;
}

#[test]
fn replay_through_an_agent_refuses_the_options_of_an_embedded_recorder() {
    for option in ["--offline", "--defer-type=camera", "--defer-for=1s", "--defer-limit=1", "--capture-on=collision"] {
        let arguments = ["robot", "replay", "drive.mcap", "--socket", "agent.sock", option];
        let output = std::process::Command::new(env!("CARGO_BIN_EXE_cbb")).args(arguments).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("cannot be used with"), "{output:?}");
    }
}
