//! `cbb scan`, and the fields of JSON and ROS payloads.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::Request;
use cbb_api::query::SelectionRequest;
use cbb_api::scan::{SCAN_PATH, ScanRequest};
use cbb_convert::ScanReader;
use cbb_format::{ChannelSchema, SchemaDefinition};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use serde_json::json;

use super::*;
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::robot_session::{list_events, run_query};

/// Returns the rows of a scan in the order of robots and sequences, and its coverage.
pub async fn run_scan(cluster: &TestCluster, options: &str) -> (Vec<Value>, Value) {
    cluster.run(&format!("scan {options} --format jsonl --output rows.jsonl")).await.assert_success();
    let read_file = |name| std::fs::read_to_string(cluster.get_path(name)).unwrap();
    let mut rows =
        Vec::<Value>::from_iter(read_file("rows.jsonl").lines().map(|line| serde_json::from_str(line).unwrap()));
    rows.sort_by_key(|row| (row["robot"].to_string(), row["sequence"].as_u64()));
    let coverage: Value = serde_json::from_str(&read_file("rows.jsonl.coverage.json")).unwrap();
    assert_eq!(coverage["total_count"], rows.len());
    (rows, coverage)
}

fn list_values(rows: &[Value], column: &str) -> Value {
    rows.iter().map(|row| row[column].clone()).collect()
}

fn encode_schema(definition: &str) -> String {
    let schema =
        Some(SchemaDefinition { name: "acme/msg/Status".into(), encoding: "ros2msg".into(), data: definition.into() });
    String::from_utf8(ChannelSchema { message_encoding: "cdr".into(), schema, ..Default::default() }.encode()).unwrap()
}

fn encode_message(values: [f32; 2]) -> Vec<u8> {
    [[0, 1, 0, 0], values[0].to_le_bytes(), values[1].to_le_bytes()].concat()
}

/// Returns ROS 2 messages with the speeds 0.5, 2.5, 0.1 and 3.5. The schema changes after the second.
fn create_ros_events() -> Vec<Value> {
    let create_schema =
        |definition| json!({"type": "cbb.schema:/status", "retained": true, "payload": encode_schema(definition)});
    let create_message =
        |values| json!({"type": "/status", "payload_base64": BASE64_STANDARD.encode(encode_message(values))});
    let (old_schema, new_schema) =
        (create_schema("float32 speed\nfloat32 load"), create_schema("float32 load\nfloat32 speed"));
    let [first, second, third, fourth] = [[0.5, 9.0], [2.5, 0.0], [9.0, 0.1], [0.0, 3.5]].map(create_message);
    vec![old_schema, first, second, new_schema, third, fourth]
}

#[tokio::test]
async fn has_the_events_and_the_intervals_of_a_query_beyond_the_limit_of_a_search() {
    let robots = ["cart", "lift", "tug"];
    let (cluster, start) = (start_with_robots("", &["cart", "lift", "tug", "silent"]).await, Timestamp::now());
    let order = record_event(&cluster, "tug", json!({"type": "order"})).await;
    let create_event = |index| json!({"type": "drive", "zone": "aisle", "payload": format!("{index:900}"), "citations": [order["token"]]});
    let events = Vec::from_iter((0..12_000).map(create_event));
    tokio::join!(record_with(&cluster, "cart", "", &events), record_with(&cluster, "lift", "", &events[..500]));
    let selection = close_window(&cluster, start, &robots).await;

    let ((rows, coverage), answer) = (run_scan(&cluster, &selection).await, run_query(&cluster, &selection).await);
    let mut expected = list_events(&answer);
    expected.sort_by_key(|event| (event["robot"].to_string(), event["sequence"].as_u64()));
    assert_eq!((rows.len(), expected.len()), (12_501, 12_501));
    for (row, event) in rows.iter().zip(expected) {
        for column in ["robot", "sequence", "hash", "type", "zone", "earliest", "latest", "wall_time", "payload_base64"]
        {
            assert_eq!(row[column], event[column], "{column} of {}", event["hash"]);
        }
    }
    assert_eq!(rows[0]["citations"], json!([{"robot": "tug", "sequence": order["sequence"], "hash": order["hash"]}]));
    assert_eq!(coverage["possibly_incomplete"], json!([{"robot": "silent", "reason": "not_sealed"}]));
    cluster.run(&format!("scan {selection} --type order --require-complete")).await.assert_error(3, "silent");
    cluster.run(&format!("scan {selection} --robot tug --require-complete")).await.assert_success();
}

#[tokio::test]
async fn writes_selected_fields_in_each_format() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    let payloads =
        ["{\"speed\": 2, \"type\": \"=A1\", \"wheels\": [1,\n2]}", r#"{"speed": NaN, "stamp": 1800000000000000001}"#];
    record_with(&cluster, "cart", "", &payloads.map(|payload| json!({"type": "stop", "payload": payload}))).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    let scan = format!("{selection} --select speed --select type --select wheels --select stamp");

    let (rows, coverage) = run_scan(&cluster, &scan).await;
    let values = ["speed", "type", "event_type", "wheels"].map(|column| list_values(&rows, column));
    assert_eq!(json!(values), json!([[2, "NaN"], ["=A1", null], ["stop", "stop"], [[1, 2], null]]));
    assert_eq!((rows[0].get("payload_base64"), &coverage["incomplete"]), (None, &json!(false)));

    let csv = cluster.run(&format!("scan {scan} --format csv")).await.assert_success().stdout;
    let lines = Vec::from_iter(csv.lines());
    assert!(lines[0].ends_with(",speed,type,wheels,stamp") && lines[1].ends_with(",2,'=A1,\"[1, 2]\","), "{csv}");

    cluster.run(&format!("scan {scan} --with-payload --format parquet --output rows.parquet")).await.assert_success();
    let file = SerializedFileReader::new(std::fs::File::open(cluster.get_path("rows.parquet")).unwrap()).unwrap();
    let mut metadata = file.metadata().file_metadata().key_value_metadata().unwrap().iter();
    let stored_coverage = metadata.find(|entry| entry.key == "cbb.coverage").unwrap().value.as_ref().unwrap();
    assert_eq!(serde_json::from_str::<Value>(stored_coverage).unwrap(), coverage);
    let rows =
        Vec::from_iter(file.into_iter().map(|row| std::collections::BTreeMap::from_iter(row.unwrap().into_columns())));
    assert_eq!([&rows[0]["speed"], &rows[1]["stamp"]], [&Field::Double(2.0), &Field::Long(1_800_000_000_000_000_001)]);
    assert_eq!(rows[1]["payload"], Field::Bytes(payloads[1].into()));

    let (_, coverage) = run_scan(&cluster, &format!("{selection} --select spede")).await;
    assert_eq!(coverage["unknown_fields"], json!(["spede"]));
    for (options, expected) in
        [("--select a..b", "empty key"), ("--select a --select a:int", "twice"), ("--robot x", "unknown robot")]
    {
        cluster.run(&format!("scan {selection} {options}")).await.assert_error(2, expected);
    }
}

#[tokio::test]
async fn reads_each_ros_message_by_the_schema_in_force() {
    let cluster = start_with_robots("", &["cart"]).await;
    let (events, mut agent) = (create_ros_events(), crate::robot_session::RunningAgent::start(&cluster, "cart", ""));
    agent.save_event(events[0].clone()).await;
    wait_for_event_age(&cluster, "--type cbb.schema:/status", 1).await;
    let start = Timestamp::now();
    for event in &events[1..] {
        agent.save_event(event.clone()).await;
    }
    agent.finish().await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();

    let (rows, coverage) = run_scan(&cluster, &format!("{selection} --select speed")).await;
    assert_eq!((list_values(&rows, "speed"), &coverage["incomplete"]), (json!([0.5, 2.5, 0.1, 3.5]), &json!(false)));
    let (rows, _) = run_scan(&cluster, &format!("{selection} --field speed>1 --select load")).await;
    assert_eq!(list_values(&rows, "load"), json!([0.0, 0.0]));
    let tail = format!("tail --from {start} --field speed>1 --select speed --exit-when-idle 0");
    let lines = cluster.run(&format!("{tail} --format jsonl")).await.parse_json_lines();
    assert_eq!(list_values(&lines, "fields"), json!([{"speed": 2.5}, {"speed": 3.5}]));
    assert!(cluster.run(&tail).await.assert_success().stdout.contains(r#"site plant, {"speed":2.5}"#));
    for source in [selection.as_str(), OFFLINE] {
        let search =
            async |options: &str| cluster.run(&format!("search {source} {options} --format json")).await.parse_json();
        let found = search("--select speed --newest-first --limit 2").await;
        assert_eq!(found["event_fields"], json!([{"speed": 3.5}, {"speed": 0.1}]), "{source}");
        let counted = search("--field speed>1 --count").await;
        assert_eq!((&counted["total_count"], &counted["searched_payload_count"]), (&json!(2), &json!(4)), "{source}");
        assert_eq!(
            search("--field speed=0.1").await["events"][0]["payload_base64"],
            events[4]["payload_base64"],
            "{source}"
        );
    }
}

#[tokio::test]
async fn message_after_a_hole_or_a_conflicting_schema_is_undecodable() {
    let cluster = TestCluster::start().await;
    let record_status = |robot: &mut RawRobot, definition: &str| {
        robot.record("cbb.schema:/status", encode_schema(definition).as_bytes(), |header| header.flags.retained = true);
        robot.record("/status", &encode_message([1.0, 2.0]), |header| header.flags.retained = false);
    };
    let definitions = ["float32 speed\nfloat32 load", "float32 load\nfloat32 speed"];
    let (mut robot, forked) = (RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "lift").await);
    for definition in definitions {
        let mut branch = forked.clone();
        record_status(&mut robot, definition);
        record_status(&mut branch, definition);
        upload_ranges(&branch, &[(2, 4)]).await;
    }
    upload_ranges(&robot, &[(2, 4), (6, 6)]).await;
    let scan = format!("--from 2020-01-01T00:00:00Z --to {} --type /status --select speed", Timestamp::now());
    let (rows, coverage) = run_scan(&cluster, &scan).await;
    assert_eq!(
        (list_values(&rows, "speed"), &coverage["undecodable_payload_count"]),
        (json!([1.0, null, null, null]), &json!(3))
    );
    upload_ranges(&robot, &[(5, 5)]).await;
    assert_eq!(list_values(&run_scan(&cluster, &format!("{scan} --robot cart")).await.0, "speed"), json!([1.0, 2.0]));
}

#[tokio::test]
async fn has_each_event_once_although_a_replica_dies_during_it() {
    let robots = ["cart", "lift", "tug"];
    let (cluster, start) = (start_with_robots("", &robots).await, Timestamp::now());
    let events = vec![json!({"type": "frame", "payload": "x".repeat(60_000)}); 500];
    futures::future::join_all(robots.map(|robot| record_with(&cluster, robot, "", &events))).await;
    close_window(&cluster, start, &robots).await;
    let [from, to] = [start, Timestamp::now()].map(|time| time.as_nanosecond() as i64);
    let request = ScanRequest { selection: SelectionRequest::new("plant", from, to), ..ScanRequest::default() };
    let client = cluster.nodes.client().with_single_endpoint(0);
    // The scan waits for this reader, which accepts nothing until the node is dead.
    let mut response = client.send_request(&Request::post(SCAN_PATH, &request)).await.unwrap();
    cluster.nodes.kill_node(1).await.unwrap();
    let mut body = Some(response.read_to_end().await.unwrap());
    let (mut reader, mut row_count) = (ScanReader::new(Box::new(move || Ok(body.take())), &[]).unwrap(), 0);
    while let Some(batch) = reader.read_batch().unwrap() {
        row_count += batch.num_rows();
    }
    let coverage: Value = serde_json::from_str(reader.get_coverage().unwrap()).unwrap();
    assert_eq!((row_count, &coverage["total_count"]), (1500, &json!(1500)));
    assert!(!coverage.to_string().contains("replicas_unavailable"), "{coverage}");
}

#[tokio::test]
async fn is_audited_and_keeps_to_the_sites_of_its_caller() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    cluster.run("token create local --role investigator --site plant --output local.toml").await.assert_success();
    record_event(&cluster, "cart", json!({"type": "before"})).await;
    wait_for_event_age(&cluster, "--type before", 1).await;
    cluster.run("robot move cart --site depot").await.assert_success();
    let move_time = Timestamp::now();
    let probe = async || {
        record_event(&cluster, "cart", json!({"type": "after"})).await;
        let (rows, _) = run_scan(&cluster, &format!("--from {start} --to {}", Timestamp::now())).await;
        let is_later = |row: &Value| row["earliest"].as_str().unwrap().parse::<Timestamp>().unwrap() > move_time;
        rows.last().is_some_and(is_later).then_some(rows)
    };
    let rows = crate::harness::wait_until("an event is certainly after the move", probe).await;
    assert_eq!([&rows[0]["site"], &rows[rows.len() - 1]["site"]], ["plant", "depot"]);
    let range = format!("--from {start} --to {} --config local.toml", Timestamp::now());
    let (local_rows, coverage) = run_scan(&cluster, &range).await;
    assert_eq!((&local_rows[0]["hash"], &coverage["sites"]), (&rows[0]["hash"], &json!(["plant"])));
    assert!(local_rows.iter().all(|row| row["hash"] != rows[rows.len() - 1]["hash"]));
    assert_ne!(cluster.run(&format!("scan {range} --site depot")).await.status, 0);
    let entries = cluster.run("audit --user local").await.assert_success().stdout;
    assert!(entries.contains("scan"), "{entries}");
}
