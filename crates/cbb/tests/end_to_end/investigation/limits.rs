//! Large results and slow readers.

use std::collections::BTreeMap;

use cbb_api::Request;
use cbb_api::query::{QUERY_PATH, QueryFormat, QueryRequest, QueryResponse, SelectionRequest};
use jiff::Timestamp;
use parquet::record::RowAccessor;
use serde_json::json;

use super::stitching::change_hash;
use super::*;
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot, upload_ranges};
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
async fn refuses_only_what_exceeds_memory_and_spill_files_together() {
    // A search reads the whole record of its match. The size of an agent's records would depend on its speed.
    const RECORD_EVENT_COUNT: u64 = 500;
    let cluster = TestCluster::start_with(3, "[query]\nmemory_mib = 2\nspill_mib = 1").await;
    let (mut robot, start) = (RawRobot::enroll(&cluster, "cart").await, Timestamp::now());
    (0..EVENT_COUNT).for_each(|index| robot.record("scan", format!("{index:600}").as_bytes(), |_| {}));
    let first_sequences = (FIRST_EVENT..FIRST_EVENT + EVENT_COUNT as u64).step_by(RECORD_EVENT_COUNT as usize);
    let ranges = first_sequences.map(|first| (first, first + RECORD_EVENT_COUNT - 1));
    upload_ranges(&robot, &Vec::from_iter([(FIRST_EVENT - 1, FIRST_EVENT - 1)].into_iter().chain(ranges))).await;
    let selection = select_since(start);
    cluster.run(&format!("export {selection} --output large.cbb")).await.assert_error(2, "raise query.spill_mib");
    let found = cluster.run(&format!("search {selection} --text 19999 --format json")).await.parse_json();
    assert_eq!(list_types(&found["events"]), ["scan"]);
}

#[tokio::test]
async fn creates_a_hold_that_exceeds_the_memory_limit_without_evaluating_it() {
    let (cluster, QueryRequest { selection, .. }) = start_with_events("[query]\nmemory_mib = 2").await;
    let selection = format!("--site plant --from {} --to {}", selection.from, selection.to);
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    let hold_bytes = count_read_bytes(&cluster).await;
    assert_eq!(list_events(&run_query(&cluster, &selection).await).len(), EVENT_COUNT);
    assert!(hold_bytes < count_read_bytes(&cluster).await / 4.0, "{hold_bytes}");
}

async fn count_read_bytes(cluster: &TestCluster) -> f64 {
    let (token, mut byte_count) = (read_administrator_token(cluster), 0.0);
    for address in (0..3).map(|index| get_loopback_address(cluster, index)) {
        let (_, text) = send_request(address, cbb_api::Method::GET, "/metrics", &token, "").await;
        let value = text.lines().find_map(|line| line.strip_prefix("cbb_query_read_bytes_total "));
        byte_count += value.unwrap().parse::<f64>().unwrap();
    }
    byte_count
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
    let cluster = TestCluster::start_with(3, "[query]\nmemory_mib = 4").await;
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

    // A node has only 4 MiB for the evaluation that the client ran in memory.
    let read_file = async |format: &str| {
        cluster.run(&format!("query {selection} --format {format} --output events.{format}")).await.assert_success();
        let selection = json!({"site": "depot", "from": "2020-01-01T00:00:00Z", "to": "2120-01-01T00:00:00Z"});
        let request = Request::post(QUERY_PATH, &json!({"selection": selection, "format": format}));
        let file = std::fs::read(cluster.get_path(format!("events.{format}"))).unwrap();
        assert!(cluster.nodes.client().fetch_bytes(&request).await.unwrap() == file, "{format}");
        file
    };
    read_file("json").await;
    let sequences = Vec::from_iter(events.iter().map(|event| event["sequence"].as_u64().unwrap()));
    let assert_has_all_events = |mut actual: Vec<u64>| {
        let mut expected = sequences.clone();
        actual.sort();
        expected.sort();
        assert!(actual == expected);
    };
    let rows =
        csv::Reader::from_reader(&read_file("csv").await[..]).into_records().map(Result::unwrap).collect::<Vec<_>>();
    assert!(rows.iter().enumerate().all(|(position, row)| row[0] == position.to_string()));
    assert_has_all_events(rows.iter().map(|row| row[4].parse().unwrap()).collect());
    let file = read_file("mcap").await;
    let mut messages = Vec::from_iter(mcap::MessageStream::new(&file).unwrap().map(Result::unwrap));
    assert!(messages.is_sorted_by_key(|message| message.log_time));
    messages.retain(|message| !message.channel.metadata.contains_key("cbb.derived"));
    assert!(messages.is_sorted_by(|left, right| left.log_time < right.log_time));
    assert_has_all_events(messages.iter().map(|message| message.sequence.into()).collect());
    let trace: Value = serde_json::from_slice(&read_file("perfetto").await).unwrap();
    let spans = Vec::from_iter(trace["traceEvents"].as_array().unwrap().iter().filter(|row| row["cat"] == "event"));
    assert!(spans.is_sorted_by(|left, right| left["ts"].as_u64() < right["ts"].as_u64()));
    assert_eq!(std::collections::BTreeSet::from_iter(spans.iter().map(|span| span["tid"].as_u64())).len(), 8);
    assert_has_all_events(spans.iter().map(|span| span["args"]["sequence"].as_u64().unwrap()).collect());
    read_file("parquet").await;
    let file = parquet::file::reader::SerializedFileReader::try_from(cluster.get_path("events.parquet").as_path());
    let rows = Vec::from_iter(
        file.unwrap().into_iter().map(|row| [0, 4].map(|index| row.as_ref().unwrap().get_ulong(index).unwrap())),
    );
    assert!(rows.iter().map(|row| row[0]).eq(0..events.len() as u64));
    assert_has_all_events(rows.iter().map(|row| row[1]).collect());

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

    // A zone selects its visitors for the whole window, also for the time that they spent elsewhere.
    let zones: std::collections::BTreeSet<_> = events.iter().filter_map(|event| event["zone"].as_str()).collect();
    let zones = Vec::from_iter(zones.iter().copied().take((zones.len() - 1).max(1)));
    let is_in_zones = |event: &&&Value| zones.iter().any(|zone| event["zone"] == *zone);
    let visitors: BTreeMap<_, _> = events.iter().filter(is_in_zones).map(|event| get_key(event)).collect();
    let zone_answer = run_query(&cluster, &format!("{selection} --zone {}", zones.join(" --zone "))).await;
    let mut keys = Vec::from_iter(list_events(&zone_answer).into_iter().map(get_key));
    keys.sort();
    assert!(keys.iter().eq(positions.keys().filter(|(robot, _)| visitors.contains_key(robot))));
}

const RARE_TYPE_SCENARIO: &str = r#"
sites = [{ name = "depot", robots = 8, grid.robots_per_zone = 2 }]
run = { warm_up_s = 0, duration_s = 10 }
robots.emission = { rate_hz = 500, types = [{ name = "odometry", weight = 999 }, { name = "near_miss", weight = 1 }] }
robots.payload.size_bytes = 100
robots.citations = { share = 0.3, targets = [{ kind = "nearby" }] }
"#;

#[tokio::test]
async fn answers_a_rare_type_like_the_whole_window_without_reading_most_records() {
    let cluster = TestCluster::start().await;
    std::fs::write(cluster.get_path("rare.toml"), RARE_TYPE_SCENARIO).unwrap();
    cluster.run("sim rare.toml --report report.json").await.assert_success();
    let whole = run_query(&cluster, "--site depot --from 2020-01-01T00:00:00Z --to 2120-01-01T00:00:00Z").await;
    let from = list_events(&whole)[5000]["earliest"].as_str().unwrap();
    let selection = format!("--site depot --from {from} --to 2120-01-01T00:00:00Z");
    let start_bytes = count_read_bytes(&cluster).await;
    let whole = run_query(&cluster, &selection).await;
    let middle_bytes = count_read_bytes(&cluster).await;
    let filtered = run_query(&cluster, &format!("{selection} --type near_miss")).await;
    assert!(count_read_bytes(&cluster).await - middle_bytes < (middle_bytes - start_bytes) * 0.5);

    for field in ["covered", "incomplete", "last_poses", "findings", "order_confirmed"] {
        assert_eq!(filtered[field], whole[field], "{field}");
    }
    let index_by_hash = |answer: &'_ Value| -> BTreeMap<String, (usize, Value)> {
        let events = answer["events"].as_array().unwrap().iter().cloned().enumerate();
        events.map(|(position, event)| (event["hash"].to_string(), (position, event))).collect()
    };
    let (listed, all) = (index_by_hash(&filtered), index_by_hash(&whole));
    let matches = Vec::from_iter(list_events(&whole).into_iter().filter(|event| event["type"] == "near_miss"));
    assert!(matches.len() > 5 && filtered["event_count"] == matches.len());
    for expected in matches {
        let (position, event) = &listed[&expected["hash"].to_string()];
        // A block that is skipped whole can hide a receipt, which only widens an interval.
        assert!(event["earliest"] == expected["earliest"] && event["latest"].as_str() >= expected["latest"].as_str());
        for citation in event["citations"].as_array().unwrap() {
            assert!(citation["status"] == "resolved" && listed[&citation["hash"].to_string()].0 < *position);
        }
    }
    // In the whole answer's order, each robot's last listed ancestor is known before its descendants.
    let mut last_ancestors: BTreeMap<String, Option<usize>> = BTreeMap::new();
    for event in whole["events"].as_array().unwrap() {
        let (robot, hash) = (event["robot"].to_string(), event["hash"].to_string());
        let cited = event["citations"].as_array().unwrap().iter().map(|citation| citation["hash"].to_string());
        let ancestor = cited.chain([robot.clone()]).filter_map(|key| *last_ancestors.get(&key)?).max();
        let position = listed.get(&hash).map(|(position, _)| *position);
        assert!(position.is_none() || ancestor < position, "{}", all[&hash].1);
        last_ancestors.extend([robot, hash].map(|key| (key, position.max(ancestor))));
    }
}

#[tokio::test]
async fn lists_long_subject_lists_that_do_not_fit_in_memory_together() {
    let cluster = start_with_robots("[query]\nmemory_mib = 32", &["cart", "controller"]).await;
    let start = Timestamp::now();
    let list_subjects = |index: usize| {
        let last = if index.is_multiple_of(100) { "cart".to_owned() } else { "tug".to_owned() };
        Vec::from_iter((index..index + 999).map(|number| format!("cart-{number}")).chain([last]))
    };
    let events = Vec::from_iter((0..2000).map(|index| json!({"type": "order", "subjects": list_subjects(index)})));
    record_with(&cluster, "controller", "", &events).await;
    let selection = close_window(&cluster, start, &["cart", "controller"]).await + " --robot cart";
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for options in [&selection, OFFLINE] {
        let answer = run_query(&cluster, options).await;
        let subjects = list_events(&answer).into_iter().map(|event| event["subjects"].clone());
        assert!(subjects.eq((0..2000).step_by(100).map(|index| json!(list_subjects(index)))));
    }
    let table = cluster.run(&format!("query {selection} --format csv")).await;
    assert_eq!(table.assert_success().stdout.matches(r#",""cart""]"#).count(), 20);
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
    assert!(
        export.stderr.contains(&format!("the cited event of {omitted_count} resolved citations")),
        "{}",
        export.stderr
    );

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
async fn resolves_citations_of_both_branches_of_a_fork_past_the_context_budget() {
    let cluster = start_with_robots("[query]\nmemory_mib = 4", &["cart"]).await;
    let door = RawRobot::enroll(&cluster, "door").await;
    let mut connection = door.connect(0).await;
    connection.upload(door.genesis_segment.clone()).await.unwrap();
    // The branches' segments are staggered, so each covers a cited sequence of the other branch.
    let mut tokens = Vec::new();
    for (payload, offset) in [("first branch", 10), ("second branch", 20)] {
        let mut branch = door.clone();
        branch.record_events(2100, payload);
        connection.upload(branch.build_segment(2, offset - 1)).await.unwrap();
        let segments = Vec::from_iter((offset..2000).step_by(20).map(|first| branch.build_segment(first, first + 19)));
        connection.upload_all(&segments).await;
        tokens.extend((offset..2000).step_by(20).map(|first| branch.get_citation(first + 5).to_string()));
    }
    let start = Timestamp::now();
    let mut events = Vec::from_iter(tokens.iter().map(|token| json!({"type": "react", "citations": [token]})));
    events[50]["urgent"] = true.into();
    record_with(&cluster, "cart", "", &events).await;
    let selection = format!("{} --robot cart", close_window(&cluster, start, &["cart"]).await);
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();

    for options in [&selection, OFFLINE, &format!("{selection} --all-context")] {
        let answer = run_query(&cluster, options).await;
        let statuses = Vec::from_iter(list_events(&answer).into_iter().map(|event| &event["citations"][0]["status"]));
        assert_eq!(statuses, vec!["resolved"; tokens.len()], "{options}");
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
    super::wait_for_event_age(&cluster, "--robot cart --type move", 2).await;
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
    // Seals stand for entries only if they also span the entries whose delayed events can be in the window.
    let seal_time = Timestamp::now() + 2 * cbb_client::MAX_EVENT_DELAY;
    crate::harness::wait_until("the greatest delay has passed", async || (Timestamp::now() > seal_time).then_some(()))
        .await;
    close_window(&cluster, start, &["cart", "tug"]).await;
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
        Vec::from_iter((FIRST_EVENT - 1..FIRST_EVENT + RETAINED_COUNT).map(|count| robot.build_segment(count, count)));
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
    let listed =
        Vec::from_iter(answer["events"].as_array().unwrap().iter().map(|event| event["sequence"].as_u64().unwrap()));
    let expected = Vec::from_iter(finding["last_sequence"].as_u64().unwrap() + 1..FIRST_EVENT + RETAINED_COUNT);
    assert!(expected.len() >= 4096 && listed.ends_with(&expected), "{finding}");
    assert!(listed.len() < RETAINED_COUNT as usize);
}
