//! Schemas and retained events of clients while the agent is stalled.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use cbb_agent::Recorder;
use cbb_client::Event;
use cbb_format::ChannelSchema;
use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::json;

use super::inputs::{connect_recorder, pause_agent, start_cluster_with_cart};
use super::{TIMEOUT, list_reasons_at, send_signal, start_socket_agent, stop_socket_agent};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

fn create_schema(message_encoding: &str) -> ChannelSchema {
    ChannelSchema { message_encoding: message_encoding.into(), ..ChannelSchema::default() }
}

fn record_message(recorder: &Recorder) {
    recorder.record(&Event { event_type: "/drive", payload: b"message", ..Event::default() }).unwrap();
}

/// Records events until the socket and the buffer of `recorder` are full.
fn fill_buffer(recorder: &Recorder) {
    while recorder.record(&Event { event_type: "scan", payload: &[7; 1 << 20], ..Event::default() }).is_ok() {}
}

/// Returns the messages of `/drive` and the encodings of its schemas, in order. An empty schema has none.
async fn list_drive_entries(cluster: &TestCluster, start: Timestamp) -> Vec<String> {
    let options = format!("{} --include-system --type /drive --type cbb.schema:/drive", select_since(start));
    let answer = run_query(cluster, &options).await;
    let events = list_events(&answer).into_iter().filter(|event| event["type"].as_str().unwrap().ends_with("/drive"));
    let describe_payload = |payload: Vec<u8>| {
        ChannelSchema::decode(&payload).map_or(String::from_utf8(payload).unwrap(), |schema| schema.message_encoding)
    };
    events.map(decode_payload).map(describe_payload).collect()
}

#[tokio::test]
async fn delivers_a_schema_behind_a_full_client_buffer() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let (agent, recorder) = (start_socket_agent(&cluster).await, connect_recorder(&cluster));
    pause_agent(&agent).await;
    recorder.record_schema("/drive", &create_schema("v1")).unwrap();
    fill_buffer(&recorder);
    for version in ["outdated", "v2"] {
        recorder.record_schema("/drive", &create_schema(version)).unwrap();
    }
    send_signal(&agent, Signal::CONT);
    assert!(recorder.close(TIMEOUT).unwrap());
    record_message(&recorder);
    recorder.record_schema("/drive", &create_schema("v3")).unwrap();
    // The loss of another event keeps the schema.
    recorder.report_dropped_events(1, Duration::ZERO).unwrap();
    assert!(recorder.close(TIMEOUT).unwrap());
    stop_socket_agent(agent).await;
    assert_eq!(list_drive_entries(&cluster, start).await, ["v1", "v2", "message", "v3"]);
}

#[tokio::test]
async fn delivers_a_schema_that_a_closed_client_had_buffered() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let (agent, recorder) = (start_socket_agent(&cluster).await, connect_recorder(&cluster));
    recorder.record_schema("/drive", &create_schema("v1")).unwrap();
    assert!(recorder.close(TIMEOUT).unwrap());
    pause_agent(&agent).await;
    recorder.record(&Event { event_type: "scan", payload: &[7; 4 << 20], ..Event::default() }).unwrap();
    recorder.record_schema("/drive", &create_schema("v2")).unwrap();
    drop(recorder);
    send_signal(&agent, Signal::CONT);
    stop_socket_agent(agent).await;
    assert_eq!(list_drive_entries(&cluster, start).await, ["v1", "v2"]);
}

#[tokio::test]
async fn killed_client_leaves_no_old_schema_in_force() {
    // The client is a second process of this test, which has this variable.
    const SOCKET_VARIABLE: &str = "CBB_TEST_CLIENT_SOCKET";
    if let Some(path) = std::env::var_os(SOCKET_VARIABLE) {
        let recorder = Recorder::connect(path.as_ref(), None, Duration::ZERO).unwrap();
        recorder.record(&Event { event_type: "scan", payload: &[7; 4 << 20], ..Event::default() }).unwrap();
        recorder.record_schema("/drive", &create_schema("v2")).unwrap();
        rustix::process::kill_process(rustix::process::getpid(), Signal::KILL).unwrap();
        return;
    }
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let (agent, old_client) = (start_socket_agent(&cluster).await, connect_recorder(&cluster));
    old_client.record_schema("/drive", &create_schema("v1")).unwrap();
    assert!(old_client.close(TIMEOUT).unwrap());
    let recorder = connect_recorder(&cluster);
    pause_agent(&agent).await;
    let mut client = tokio::process::Command::new(std::env::current_exe().unwrap());
    client.args(["--exact", "agent::retained::killed_client_leaves_no_old_schema_in_force"]);
    let output = client.env(SOCKET_VARIABLE, cluster.get_path("agent.sock")).output().await.unwrap();
    assert_eq!(output.status.signal(), Some(Signal::KILL.as_raw()), "{output:?}");
    send_signal(&agent, Signal::CONT);
    wait_until("the agent has declared the loss", async || {
        let answer = run_query(&cluster, &select_since(start)).await;
        list_field(&answer["incomplete"], "reason").contains(&"overflow").then_some(())
    })
    .await;
    record_message(&recorder);
    assert!(recorder.close(TIMEOUT).unwrap());
    stop_socket_agent(agent).await;
    let entries = list_drive_entries(&cluster, start).await;
    assert_ne!(entries, ["v1", "message"], "the old schema stays in force");
    assert_eq!(entries, ["v1", "", "message"]);
}

#[tokio::test]
async fn resends_a_schema_that_was_unanswered_when_the_connection_ended() {
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    let (mut agent, recorder) = (start_socket_agent(&cluster).await, connect_recorder(&cluster));
    pause_agent(&agent).await;
    for version in ["v1", "v2"] {
        recorder.record_schema("/drive", &create_schema(version)).unwrap();
        record_message(&recorder);
    }
    agent.kill().await.unwrap();
    record_message(&recorder);
    let agent = start_socket_agent(&cluster).await;
    assert!(!recorder.close(TIMEOUT).unwrap(), "two messages are lost");
    stop_socket_agent(agent).await;
    assert_eq!(list_drive_entries(&cluster, start).await, ["v2", "message"]);
}

#[tokio::test]
async fn names_retained_values_that_an_exited_client_can_have_replaced() {
    let cluster = start_cluster_with_cart().await;
    let (agent, recorder) = (start_socket_agent(&cluster).await, connect_recorder(&cluster));
    recorder.record(&Event { event_type: "config", retained: true, ..Event::default() }).unwrap();
    assert!(recorder.close(TIMEOUT).unwrap());
    for source in [Some("planner"), None] {
        pause_agent(&agent).await;
        let line = format!("{}\n", json!({"type": "config", "retained": true, "source": source}));
        let (path, mut client) = (cluster.get_path("agent.sock"), tokio::process::Command::new("true"));
        // SAFETY: the closure makes only async-signal-safe calls.
        unsafe { client.pre_exec(move || UnixStream::connect(&path)?.write_all(line.as_bytes())) };
        assert!(client.status().await.unwrap().success());
        send_signal(&agent, Signal::CONT);
        // A delay can declare a loss too, but it counts no event as refused.
        wait_until("the event is saved", async || {
            let answer = run_query(&cluster, &select_since(Timestamp::now())).await;
            (answer["events"].as_array().unwrap().len() == if source.is_some() { 2 } else { 3 }).then_some(())
        })
        .await;
        let status = cluster.run("agent status --socket agent.sock").await.parse_json();
        assert_eq!(status["refused_event_count"], u64::from(source.is_none()));
    }
    wait_until("the window follows the loss", async || {
        let time = Timestamp::now();
        list_reasons_at(&cluster, time, "").await.is_empty().then_some(())?;
        let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
        list_field(&answer["findings"], "kind").contains(&"retained_unconfirmed").then_some(())
    })
    .await;
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn lists_two_retained_types_with_the_same_digest_as_context() {
    const TYPES: [&str; 2] = ["pallet-17153.position", "pallet-210952.position"];
    let digests = TYPES.map(|event_type| cbb_format::NameHash::new(&format!("{event_type}\0wms")));
    assert_eq!(digests[0], digests[1]);
    let cluster = start_cluster_with_cart().await;
    for event_type in TYPES {
        let retained = json!({"type": event_type, "retained": true, "source": "wms"});
        crate::investigation::record_with(&cluster, "cart", "", &[retained]).await;
        // A query reads the records near its window and near a retained entry for other reasons.
        for _ in 0..3 {
            crate::investigation::record_with(&cluster, "cart", "", &vec![json!({"type": "tick"}); 3000]).await;
            crate::investigation::wait_for_event_age(&cluster, "--type tick", 1).await;
        }
    }
    let selection = crate::investigation::close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let mut events = run_query(&cluster, &selection).await["events"].take();
    events.as_array_mut().unwrap().retain(|event| event["retained"] == true);
    assert_eq!(list_field(&events, "type"), TYPES);
}
