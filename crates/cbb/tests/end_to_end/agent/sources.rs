//! What answers say about a robot's sources. `cbb-agent` tests their states on a virtual clock.

use std::os::fd::AsRawFd;
use std::time::Duration;

use cbb_agent::{AgentError, Recorder};
use cbb_client::Event;
use jiff::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

use super::inputs::start_cluster_with_cart;
use super::{TIMEOUT, list_reasons_at, start_socket_agent, stop_socket_agent};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

fn connect_source(cluster: &TestCluster, source: Option<&str>) -> Recorder {
    Recorder::connect(&cluster.get_path("agent.sock"), source, TIMEOUT).unwrap()
}

#[tokio::test]
async fn names_only_the_client_that_ended_while_the_agent_was_stopped() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    let [planner, _camera] = ["planner", "camera"].map(|name| connect_source(&cluster, Some(name)));
    for zone in ["dock", "aisle"] {
        planner.record(&Event { event_type: "drive", zone: Some(zone), ..Event::default() }).unwrap();
    }
    stop_socket_agent(agent).await;
    assert_eq!(planner.record(&Event { event_type: "brake", zone: Some("dock"), ..Event::default() }).unwrap(), None);
    let time = Timestamp::now();
    drop(planner);
    let agent = start_socket_agent(&cluster).await;
    assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
    let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time} --zone dock")).await;
    assert_eq!((&answer["incomplete"][0]["sources"], &answer["elsewhere"]), (&json!(["planner"]), &json!([])));
    assert_eq!(answer["findings"], json!([]));
    stop_socket_agent(agent).await;
}

#[tokio::test]
async fn lists_a_stamped_line_with_an_interval_that_contains_its_stamp() {
    let cluster = start_cluster_with_cart().await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    let mut stamps = Vec::new();
    for delay_ms in [0, 200, 1500] {
        let (start, stamp, end) = (Timestamp::now(), clock_gettime(ClockId::Boottime), Timestamp::now());
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        agent.send_request(json!({"type": "tick"})).await;
        let request = json!({"type": "frame", "earliest_ns": Duration::try_from(stamp).unwrap().as_nanos() as u64});
        let response = agent.send_request(request).await;
        assert!(response["warning"].is_null(), "{response}");
        stamps.push((start, end, response));
    }
    agent.finish().await;
    for (start, end, response) in stamps {
        let answer = run_query(&cluster, &format!("--site plant --from {start} --to {end} --type frame")).await;
        assert!(list_events(&answer).iter().any(|event| event["hash"] == response["hash"]), "{answer}");
    }
}

#[tokio::test]
async fn keeps_one_value_of_a_default_source_in_force_and_declares_concurrent_writers() {
    let cluster = start_cluster_with_cart().await;
    let agent = start_socket_agent(&cluster).await;
    let record_limit = |recorder: &Recorder, payload: &[u8]| {
        recorder.record(&Event { event_type: "speed_limit", payload, retained: true, ..Event::default() }).unwrap();
        recorder.execute_command(cbb_agent::messages::Command::Flush {}, TIMEOUT).unwrap().refused_event_count
    };
    let recorders = [(); 2].map(|()| connect_source(&cluster, None));
    assert_eq!([record_limit(&recorders[0], b"2.0"), record_limit(&recorders[1], b"1.0")], [0, 1]);
    drop(recorders);
    stop_socket_agent(agent).await;
    let agent = start_socket_agent(&cluster).await;
    let recorder = connect_source(&cluster, None);
    assert_eq!(record_limit(&recorder, b"0.5"), 0);
    // The second instant is certainly after the last value.
    list_reasons_at(&cluster, Timestamp::now(), "").await;
    let time = Timestamp::now();
    list_reasons_at(&cluster, time, "").await;
    let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
    assert_eq!(list_field(&answer["events"], "type"), ["speed_limit"]);
    assert_eq!(decode_payload(&answer["events"][0]), b"0.5");
    stop_socket_agent(agent).await;
}

async fn start_agent_at(cluster: &TestCluster, socket: &str) -> tokio::process::Child {
    let agent = cluster.build_command(["agent", "--robot-dir", "cart", "--socket", socket]).spawn().unwrap();
    let command = format!("agent status --socket {socket}");
    wait_until("the agent answers", async || (cluster.run(&command).await.status == 0).then_some(())).await;
    agent
}

/// Connects a relay, because a producer also loses its lease if a loaded machine does not run it for 2.5 s.
fn connect_registered_relay(path: &std::path::Path) -> Recorder {
    let description = cbb_format::SourceDescription { name: "can".into(), timeout_ms: 2000, ..Default::default() };
    let recorder = Recorder::connect_relay(path, description, Duration::ZERO).unwrap();
    recorder.execute_command(cbb_agent::messages::Command::GetStatus {}, TIMEOUT).unwrap();
    recorder
}

fn is_event_refused(recorder: &Recorder) -> bool {
    matches!(recorder.record(&Event { event_type: "brake", ..Event::default() }), Err(AgentError::NotRegistered))
}

#[tokio::test]
async fn library_refuses_events_once_a_run_has_started_that_it_cannot_reach() {
    let cluster = start_cluster_with_cart().await;
    for has_socket in [false, true] {
        let agent = start_socket_agent(&cluster).await;
        let recorder = connect_registered_relay(&cluster.get_path("agent.sock"));
        stop_socket_agent(agent).await;
        assert!(!is_event_refused(&recorder));
        if has_socket {
            stop_socket_agent(start_agent_at(&cluster, "other.sock").await).await;
        } else {
            let time = Timestamp::now();
            run_agent(&cluster, "cart", "", "").await.assert_success();
            assert_eq!(list_reasons_at(&cluster, time, "").await, ["overflow".into()].into());
        }
        assert!(is_event_refused(&recorder), "has_socket={has_socket}");
    }
}

#[tokio::test]
async fn library_refuses_events_if_its_socket_directory_is_removed() {
    let cluster = start_cluster_with_cart().await;
    std::fs::create_dir(cluster.get_path("run")).unwrap();
    let agent = start_agent_at(&cluster, "run/agent.sock").await;
    // Like a bind mount, the descriptor keeps referring to the removed directory.
    let directory = std::fs::File::open(cluster.get_path("run")).unwrap();
    let recorder = connect_registered_relay(format!("/proc/self/fd/{}/agent.sock", directory.as_raw_fd()).as_ref());
    stop_socket_agent(agent).await;
    assert!(!is_event_refused(&recorder));
    std::fs::remove_dir(cluster.get_path("run")).unwrap();
    assert!(is_event_refused(&recorder));
}

#[tokio::test]
async fn robot_is_unlocated_and_covered_on_every_route_after_its_locator_has_ended() {
    for zone in [Some("aisle"), None] {
        let cluster = start_cluster_with_cart().await;
        let agent = start_socket_agent(&cluster).await;
        // Streams have no timeout, so a loaded machine cannot cause a loss, which would also end the location.
        let connect_stream = || Recorder::connect_for_commands(&cluster.get_path("agent.sock")).unwrap();
        let record_event = |recorder: &Recorder, event: &Event<'_>| {
            recorder.record(event).unwrap();
            recorder.execute_command(cbb_agent::messages::Command::Flush {}, TIMEOUT).unwrap();
        };
        let (locator, safety) = (connect_stream(), connect_stream());
        let pose = cbb_format::Pose::from_metres(38.0, 5.0, 0.0).ok();
        record_event(&locator, &Event { event_type: "locate", zone, pose, ..Event::default() });
        locator.close_source(TIMEOUT).unwrap();
        record_event(&safety, &Event { event_type: "collision", ..Event::default() });
        // The index decides for a window whose blocks have no event.
        let mut time = Timestamp::now();
        for _ in 0..3 {
            list_reasons_at(&cluster, time, "").await;
            time = Timestamp::now();
        }
        assert_eq!(list_reasons_at(&cluster, time, "").await, [].into());
        let selection = format!("--site plant --from {time} --to {time} --near 45,5,2");
        for has_locator_returned in [false, true] {
            if has_locator_returned {
                record_event(&safety, &Event { event_type: "locate", pose, ..Event::default() });
                list_reasons_at(&cluster, Timestamp::now(), "").await;
            }
            let bundle = format!("area-{has_locator_returned}.cbb");
            cluster.run(&format!("export {selection} --output {bundle}")).await.assert_success();
            for route in [&selection, &format!("--bundle {bundle} --trust-root cluster/trust-root.json")] {
                let answer = run_query(&cluster, route).await;
                let context = format!("zone={zone:?} has_locator_returned={has_locator_returned} {route}");
                assert_eq!((&answer["unlocated"], &answer["elsewhere"]), (&json!(["cart"]), &json!([])), "{context}");
            }
        }
        drop((locator, safety));
        stop_socket_agent(agent).await;
    }
}

#[tokio::test]
async fn stopping_agent_leaves_the_partial_line_of_a_session_to_the_next_run() {
    use std::io::{BufRead, BufReader, Write};
    let (cluster, start) = (start_cluster_with_cart().await, Timestamp::now());
    for line in [r#"{"type": "frame", "payload": "wh"#, "{\"type\": \"frame\", \"payload\": \"whole\"}\n"] {
        let agent = start_socket_agent(&cluster).await;
        let mut stream = std::os::unix::net::UnixStream::connect(cluster.get_path("agent.sock")).unwrap();
        writeln!(stream, "{}", json!({"command": "register_source", "name": "camera", "session": "a"})).unwrap();
        BufReader::new(&stream).read_line(&mut String::new()).unwrap();
        stream.write_all(line.as_bytes()).unwrap();
        stop_socket_agent(agent).await;
    }
    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(Vec::from_iter(list_events(&answer).into_iter().map(decode_payload)), [b"whole"]);
}

#[tokio::test]
async fn stamp_is_not_widened_by_the_time_until_the_agent_executes_it() {
    let cluster = start_cluster_with_cart().await;
    let spawn_time = Recorder::read_clock();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.send_request(json!({"command": "register_source", "name": "planner", "max_age_ms": 50_000})).await;
    let (time, stamp) = (Recorder::read_clock(), Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap());
    // A tenth of this age exceeds the tolerance by 0.2 s.
    let (age_ns, tolerance_ns) = (time - spawn_time + 10_000_000_000, (time - spawn_time) / 10 + 800_000_000);
    tokio::time::sleep(Duration::from_nanos(age_ns)).await;
    let response =
        agent.send_request(json!({"command": "advance_watermark", "time_ns": stamp.as_nanos() as u64})).await;
    assert!(response["watermark_ns"].as_u64().unwrap() + tolerance_ns >= time, "time={time}: {response}");
    agent.finish().await;
}

#[tokio::test]
async fn first_run_of_a_new_chain_is_final() {
    let cluster = start_cluster_with_cart().await;
    run_agent(&cluster, "cart", "", "").await.assert_success();
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    let answer = wait_until("an instant is covered", async || {
        let time = Timestamp::now();
        list_reasons_at(&cluster, time, "").await.is_empty().then_some(())?;
        Some(run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await)
    });
    assert_eq!(answer.await["coverage_final"], json!({"cart": true}));
    agent.finish().await;
}
