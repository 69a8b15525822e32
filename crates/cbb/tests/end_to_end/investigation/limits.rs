//! Large results and slow readers.

use std::collections::BTreeMap;

use cbb_api::Request;
use cbb_api::query::{QUERY_PATH, QueryFormat, QueryRequest, QueryResponse, SelectionRequest};
use jiff::Timestamp;
use serde_json::json;

use super::stitching::change_hash;
use super::*;
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot};
use crate::robot_session::{RunningAgent, list_events, run_query, select_since};

const EVENT_COUNT: usize = 20_000;

async fn start_with_events(node_settings: &str) -> (TestCluster, QueryRequest) {
    let cluster = start_with_robots(node_settings, &["cart"]).await;
    let start = Timestamp::now().as_nanosecond() as i64;
    let events: Vec<_> =
        (0..EVENT_COUNT).map(|index| json!({"type": "scan", "payload": format!("{index:600}")})).collect();
    record_with(&cluster, "cart", "", &events).await;
    let selection = SelectionRequest::new("plant", start, Timestamp::now().as_nanosecond() as i64);
    (cluster, QueryRequest::new(selection, QueryFormat::Json))
}

#[tokio::test]
async fn answers_while_more_stalled_readers_wait_than_fit_in_memory() {
    let (cluster, request) = start_with_events("[query]\nmemory_mib = 40").await;
    let (client, request) = (cluster.nodes.client().with_single_endpoint(0), Request::post(QUERY_PATH, &request));
    let mut stalled = Vec::new();
    for _ in 0..5 {
        stalled.push(client.send_request(&request).await.unwrap());
    }
    record_event(&cluster, "cart", json!({"type": "later"})).await;
    drop(stalled.split_off(2));
    for mut response in stalled {
        let answer: QueryResponse = serde_json::from_slice(&response.read_to_end().await.unwrap()).unwrap();
        assert_eq!(answer.events.len(), EVENT_COUNT);
        assert!(answer.events.is_sorted_by_key(|event| event.sequence));
    }
}

#[tokio::test]
async fn refuses_export_that_exceeds_the_memory_limit() {
    let (cluster, QueryRequest { selection, .. }) = start_with_events("[query]\nmemory_mib = 2").await;
    let selection = format!("--site plant --from {} --to {}", selection.from, selection.to);
    cluster.run(&format!("export {selection} --output large.cbb")).await.assert_error(2, "the limit is 2 MiB");
    let found = cluster.run(&format!("search {selection} --text 19999 --format json")).await.parse_json();
    assert_eq!(list_types(&found["events"]), ["scan"]);
}

const HISTORY_SCENARIO: &str = r#"
sites = [{ name = "depot", robots = 8, grid.robots_per_zone = 2 }]
run = { history_s = 120, warm_up_s = 0, duration_s = 3 }
robots.emission.rate_hz = { uniform = [50, 150] }
robots.payload.size_bytes = 600
robots.citations = { share = 0.2, targets = [{ kind = "nearby" }] }
"#;

#[tokio::test]
async fn streams_result_that_exceeds_the_memory_limit_in_causal_order() {
    let cluster = TestCluster::start_with(3, "[query]\nmemory_mib = 32").await;
    std::fs::write(cluster.get_path("history.toml"), HISTORY_SCENARIO).unwrap();
    cluster.run("sim history.toml --report report.json").await.assert_success();
    let report: Value = serde_json::from_slice(&std::fs::read(cluster.get_path("report.json")).unwrap()).unwrap();
    let selection = "--site depot --from 2020-01-01T00:00:00Z --to 2120-01-01T00:00:00Z";

    let get_key = |row: &Value| (row["robot"].to_string(), row["sequence"].as_u64().unwrap());
    let answer = run_query(&cluster, selection).await;
    let events = list_events(&answer);
    let positions: BTreeMap<_, _> =
        events.iter().enumerate().map(|(position, event)| (get_key(event), position)).collect();
    assert_eq!([&report["events_saved"], &answer["event_count"], &json!(positions.len())], [&json!(events.len()); 3]);
    for ((key, position), (next_key, next_position)) in positions.iter().zip(positions.iter().skip(1)) {
        assert!(key.0 != next_key.0 || position < next_position, "{key:?}");
    }
    for (position, event) in events.iter().enumerate() {
        for citation in event["citations"].as_array().unwrap() {
            assert!(citation["status"] == "resolved" && positions[&get_key(citation)] < position, "{event}");
        }
    }
    assert_eq!(crate::harness::list_field(&answer["incomplete"], "reason"), ["not_sealed"; 8]);

    // The bundle is streamed too, also while one replica is down.
    for killed_node in [None, Some(0)] {
        if let Some(index) = killed_node {
            cluster.nodes.kill_node(index).await.unwrap();
        }
        cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
        let offline = run_query(&cluster, OFFLINE).await;
        let get_payload = |event: &Value| (event["hash"].to_string(), event["payload_base64"].to_string());
        let list_payloads = |answer| BTreeMap::from_iter(list_events(answer).into_iter().map(get_payload));
        assert!(list_payloads(&offline) == list_payloads(&answer));
    }

    // A zone selects its visitors for the whole window, also in the slices that they spent elsewhere.
    let zones: std::collections::BTreeSet<_> = events.iter().filter_map(|event| event["zone"].as_str()).collect();
    let zones = Vec::from_iter(zones.iter().copied().take((zones.len() - 1).max(1)));
    let is_in_zones = |event: &&&Value| zones.iter().any(|zone| event["zone"] == *zone);
    let visitors: BTreeMap<_, _> = events.iter().filter(is_in_zones).map(|event| get_key(event)).collect();
    let zone_answer = run_query(&cluster, &format!("{selection} --zone {}", zones.join(" --zone "))).await;
    let mut keys = Vec::from_iter(list_events(&zone_answer).into_iter().map(get_key));
    keys.sort();
    assert!(keys.iter().eq(positions.keys().filter(|(robot, _)| visitors.contains_key(robot))));
}

#[tokio::test]
async fn resolves_citations_whose_targets_are_too_many_to_list() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let receipts = record_with(&cluster, "door", "", &vec![json!({"type": "open"}); 220_000]).await;
    let offline = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await;
    let start = Timestamp::now();
    let cite = |event_type: &str, token: &Value| json!({"type": event_type, "citations": [token], "urgent": event_type == "stop"});
    let mut events = vec![
        cite("forged", &change_hash(&receipts[100_000]).to_string().into()),
        cite("early", &offline[0]["token"]),
        cite("stop", &receipts[50_001]["token"]),
    ];
    events.extend(receipts.iter().step_by(500).map(|receipt| cite("react", &receipt["token"])));
    record_with(&cluster, "cart", "", &events).await;
    let selection = format!("{} --robot cart", close_window(&cluster, start, &["cart"]).await);
    let export = cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let omitted_count = &run_query(&cluster, OFFLINE).await["omitted_context_count"];
    assert!(export.stderr.contains(&format!("\n{omitted_count} citations are of causes")), "{}", export.stderr);

    for options in [&selection, OFFLINE, &format!("{selection} --all-context")] {
        let answer = run_query(&cluster, options).await;
        let statuses = Vec::from_iter(list_events(&answer).into_iter().map(|event| &event["citations"][0]["status"]));
        assert_eq!(statuses, [&["mismatch", "pending"][..], &["resolved"; 441]].concat(), "{options}");
        let [listed_count, omitted_count] =
            ["context_count", "omitted_context_count"].map(|field| answer[field].as_u64().unwrap());
        assert_eq!(listed_count + omitted_count, 441, "{options}");
        assert_eq!(omitted_count == 0, options.ends_with("--all-context"), "{options}");
        assert!(answer["events"].as_array().unwrap().iter().any(|event| event["hash"] == receipts[50_001]["hash"]));
    }
}

#[tokio::test]
async fn names_the_missing_span_of_a_robot_elsewhere_without_exporting_its_entries() {
    let cluster = start_with_robots("", &["cart", "door"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    let event = json!({"type": "move", "zone": "aisle"});
    let first_time = Timestamp::now();
    agent.save_event(event.clone()).await;
    // The window starts after a seal that has a time estimate, and a block holds 32 seals.
    let is_anchored = async || {
        let answer = run_query(&cluster, &format!("{} --type cbb.anchor", select_since(first_time))).await;
        (answer["event_count"] != 0).then_some(())
    };
    crate::harness::wait_until("the robot has an anchor", is_anchored).await;
    for _ in 0..40 {
        agent.save_event(json!({"type": "move", "urgent": true})).await;
    }
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let start = Timestamp::now();
    record_event(&cluster, "door", json!({"type": "open", "zone": "dock"})).await;
    for _ in 0..2000 {
        agent.send_request(event.clone()).await;
    }
    agent.finish().await;

    let selection = format!("--site plant --from {start} --to 2120-01-01T00:00:00Z --zone dock");
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    assert!(std::fs::metadata(cluster.get_path("incident.cbb")).unwrap().len() < 2000 * 32);
    for options in [&selection, OFFLINE] {
        let answer = run_query(&cluster, options).await;
        assert_eq!(list_types(&answer["events"]), ["open"]);
        assert_eq!(list_reasons(&answer), ["cart not_sealed", "door not_sealed"]);
        let span = &answer["incomplete"][0];
        let from: Timestamp = span["from"].as_str().unwrap().parse().unwrap();
        assert!(span["last_zone"] == "aisle" && start < from && from < Timestamp::now(), "{span}");
    }
}

#[tokio::test]
async fn covers_a_robot_that_restarted_elsewhere_without_exporting_its_entries() {
    let cluster = start_with_robots("", &["cart", "door", "tug"]).await;
    let events = vec![json!({"type": "move", "zone": "aisle"}); 1000];
    for robot in ["cart", "tug"] {
        record_with(&cluster, robot, "", &events[..1]).await;
    }
    close_window(&cluster, Timestamp::now(), &["cart", "tug"]).await;
    let start = Timestamp::now();
    for robot in ["cart", "cart", "tug"] {
        record_with(&cluster, robot, "", &events).await;
    }
    let mut agent = RunningAgent::start(&cluster, "tug", "");
    agent.save_event(events[0].clone()).await;
    agent.kill().await;
    record_with(&cluster, "tug", "", &events).await;
    record_event(&cluster, "door", json!({"type": "open", "zone": "dock"})).await;

    let selection = close_window(&cluster, start, &["cart", "door", "tug"]).await + " --zone dock";
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    assert!(std::fs::metadata(cluster.get_path("incident.cbb")).unwrap().len() < 1000 * 32);
    for options in [&selection, OFFLINE] {
        let answer = run_query(&cluster, options).await;
        assert_eq!(list_types(&answer["events"]), ["open"]);
        assert_eq!(
            (list_reasons(&answer), &answer["elsewhere"]),
            (vec!["tug unclean_restart".into()], &json!(["cart"]))
        );
    }
}

#[tokio::test]
async fn says_when_it_omits_retained_entries_that_are_in_force() {
    const RETAINED_COUNT: u64 = 4200;
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    for index in 0..RETAINED_COUNT {
        robot.record(format!("map-{index}").leak(), b"", |header| header.flags.retained = true);
    }
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    let segments =
        Vec::from_iter((FIRST_EVENT - 1..FIRST_EVENT + RETAINED_COUNT).map(|it| robot.build_segment(it, it)));
    for batch in segments.chunks(128) {
        connection.upload_all(batch).await;
    }

    let start = Timestamp::now() + jiff::SignedDuration::from_secs(60);
    let answer = run_query(
        &cluster,
        &format!("--site plant --from {start} --to {}", start + jiff::SignedDuration::from_secs(1)),
    )
    .await;
    let findings = answer["findings"].as_array().unwrap();
    let finding =
        findings.iter().find(|finding| finding["kind"] == "retained_limit").expect("a retained_limit finding");
    let listed = Vec::from_iter(answer["events"].as_array().unwrap().iter().map(|it| it["sequence"].as_u64().unwrap()));
    let expected = Vec::from_iter(finding["last_sequence"].as_u64().unwrap() + 1..FIRST_EVENT + RETAINED_COUNT);
    assert!(expected.len() >= 4096 && listed.ends_with(&expected), "{finding}");
    assert!(listed.len() < RETAINED_COUNT as usize);
}
