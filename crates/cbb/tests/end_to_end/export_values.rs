//! Other tools read the recorded values from exported files.

use cbb_format::{ChannelSchema, SchemaDefinition};
use parquet::record::RowAccessor;
use serde_json::json;

use crate::harness::{TestCluster, wait_until};
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::investigation::{record_event, start_with_robots};
use crate::robot_session::{RunningAgent, run_agent, run_query, select_since};

const ALL_TIME: &str = "--site plant --from 2020-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";

pub fn encode_schema(definition: &str) -> Vec<u8> {
    let schema =
        Some(SchemaDefinition { name: "acme/msg/Status".into(), encoding: "ros2msg".into(), data: definition.into() });
    ChannelSchema { message_encoding: "cdr".into(), schema, ..ChannelSchema::default() }.encode()
}

fn create_schema_event(definition: &str) -> serde_json::Value {
    json!({"type": "cbb.schema:/status", "retained": true, "payload": String::from_utf8(encode_schema(definition)).unwrap()})
}

/// Records `definition` as the schema of `/status`, and then a message whose payload is that text.
fn record_status(robot: &mut RawRobot, definition: &str) {
    let entry_type = format!("{}/status", ChannelSchema::TYPE_PREFIX).leak();
    robot.record(entry_type, &encode_schema(definition), |header| header.flags.retained = true);
    robot.record("/status", definition.as_bytes(), |header| header.flags.retained = false);
}

/// Returns the topic, the type name, the definition and the payload of each exported message.
async fn export_messages(cluster: &TestCluster, options: &str) -> Vec<[String; 4]> {
    export_selection(cluster, &format!("{ALL_TIME} {options}")).await
}

async fn export_selection(cluster: &TestCluster, selection: &str) -> Vec<[String; 4]> {
    cluster.run(&format!("query {selection} --format mcap --output events.mcap")).await.assert_success();
    let file = std::fs::read(cluster.get_path("events.mcap")).unwrap();
    let describe = |message: mcap::Message<'_>| {
        let schema = message.channel.schema.as_ref().unwrap();
        let [definition, payload] = [&schema.data, &message.data].map(|bytes| String::from_utf8_lossy(bytes).into());
        [message.channel.topic.clone(), schema.name.clone(), definition, payload]
    };
    mcap::MessageStream::new(&file).unwrap().map(|message| describe(message.unwrap())).collect()
}

#[tokio::test]
async fn each_branch_has_its_own_definition_under_its_own_type_name() {
    let cluster = TestCluster::start().await;
    let robot = RawRobot::enroll(&cluster, "cart").await;
    for definition in ["float64 speed", "float64 distance", "not/a/definition"] {
        let mut branch = robot.clone();
        record_status(&mut branch, definition);
        upload_ranges(&branch, &[(2, 4)]).await;
    }
    let mut messages = export_messages(&cluster, "").await;
    messages.sort_by_key(|message| message[1].clone());
    let type_names = Vec::from_iter(messages.iter().map(|message| &message[1]));
    assert_eq!(type_names, ["acme/msg/Status", "acme/msg/Status_2", "std_msgs/msg/String"]);
    assert!(messages[..2].iter().all(|[_, _, definition, payload]| definition.trim() == payload), "{messages:?}");
}

#[tokio::test]
async fn cited_event_gets_no_replaced_definition() {
    let cluster = TestCluster::start().await;
    let (mut forklift, mut cart) =
        (RawRobot::enroll(&cluster, "forklift").await, RawRobot::enroll(&cluster, "cart").await);
    ["float64 speed", "float64 distance"].into_iter().for_each(|definition| record_status(&mut forklift, definition));
    upload_ranges(&forklift, &[(2, 4), (6, 6)]).await;
    [4, 6].into_iter().for_each(|sequence| cart.record_citation(forklift.get_citation(sequence)));
    upload_ranges(&cart, &[(2, 4)]).await;
    let messages = export_messages(&cluster, "--robot cart").await;
    let statuses = messages.iter().filter(|message| message[0].starts_with("/forklift"));
    assert_eq!(Vec::from_iter(statuses.map(|message| &message[1])), ["acme/msg/Status", "std_msgs/msg/String"]);
}

#[tokio::test]
async fn definition_does_not_apply_across_a_hole_before_the_window() {
    let cluster = start_with_robots("", &["damaged", "intact"]).await;
    let mut lines = vec![create_schema_event("float64 speed"), create_schema_event("float64 distance")];
    lines.extend(vec![json!({"type": "drive"}); 3]);
    for robot in ["damaged", "intact"] {
        for (index, line) in lines.iter().enumerate() {
            if (robot, index) == ("damaged", 3) {
                std::fs::remove_file(cluster.get_path("damaged/spool/000000000002.journal")).unwrap();
            }
            run_agent(&cluster, robot, if index < 3 { "--offline" } else { "" }, &line.to_string())
                .await
                .assert_success();
        }
        let mut agent = RunningAgent::start(&cluster, robot, "");
        agent.save_event(json!({"type": "drive"})).await;
        let selection = format!("--site plant --from {} --to 2100-01-01T00:00:00Z", jiff::Timestamp::now());
        agent.save_event(json!({"type": "/status", "payload": "message"})).await;
        agent.finish().await;
        let messages = export_selection(&cluster, &format!("{selection} --robot {robot}")).await;
        let [_, _, definition, _] = messages.iter().find(|message| message[0] == "/status").unwrap();
        assert_eq!(definition.starts_with("float64"), robot == "intact", "{robot}: {definition}");
    }
}

#[tokio::test]
async fn retained_message_before_the_window_has_its_definition_unless_that_was_replaced() {
    let cluster = start_with_robots("", &["unchanged", "updated"]).await;
    for robot in ["unchanged", "updated"] {
        let mut agent = RunningAgent::start(&cluster, robot, "");
        let message = json!({"type": "/status", "retained": true, "payload": "message"});
        let update = (robot == "updated").then(|| create_schema_event("float64 distance"));
        for event in [create_schema_event("float64 speed"), message].into_iter().chain(update) {
            agent.save_event(event).await;
            agent.save_event(json!({"type": "drive"})).await;
        }
        let selection = wait_until("several anchors lie between the message and the window", async || {
            let selection = format!("{} --robot {robot}", select_since(jiff::Timestamp::now()));
            agent.save_event(json!({"type": "drive"})).await;
            let anchors = run_query(&cluster, &format!("{ALL_TIME} --robot {robot} --type cbb.anchor")).await;
            (anchors["event_count"].as_u64() > Some(3)).then_some(selection)
        })
        .await;
        agent.finish().await;
        let messages = export_selection(&cluster, &selection).await;
        let [_, _, definition, _] = messages.iter().find(|message| message[0] == "/status").unwrap();
        assert!(definition.trim() == "float64 speed" || robot == "updated", "{definition}");
        assert_ne!(definition.trim(), "float64 distance");
    }
}

#[tokio::test]
async fn suffix_takes_no_name_of_a_recorded_topic() {
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    for (topic, payload) in [("/lidar", b"a"), ("/lidar", b"\xff"), ("/lidar-2", b"b"), ("/lidar_2", b"c")] {
        robot.record(topic, payload, |_| {});
    }
    upload_ranges(&robot, &[(2, 6)]).await;
    let topics = Vec::from_iter(export_messages(&cluster, "").await.into_iter().map(|[topic, ..]| topic));
    assert_eq!(topics, ["/lidar", "/lidar_3", "/lidar_2_2", "/lidar_2"]);
}

#[tokio::test]
async fn unbounded_time_is_not_the_missing_value_of_pandas() {
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(1, "");
    upload_ranges(&robot, &[(2, 3)]).await;
    cluster.run(&format!("query {ALL_TIME} --format parquet --output events.parquet")).await.assert_success();
    let file = std::fs::File::open(cluster.get_path("events.parquet")).unwrap();
    let row = parquet::file::reader::SerializedFileReader::new(file).unwrap().into_iter().next().unwrap().unwrap();
    let index = row.get_column_iter().position(|(name, _)| name == "earliest").unwrap();
    assert_eq!(row.get_long(index).unwrap(), i64::MIN + 1);
}

#[tokio::test]
async fn trace_names_the_observed_vehicle() {
    let cluster = start_with_robots("", &["bridge"]).await;
    record_event(&cluster, "bridge", json!({"type": "stop", "observed": true, "subjects": ["acme/7"]})).await;
    let trace = cluster.run(&format!("query {ALL_TIME} --format perfetto")).await.parse_json();
    let stop = trace["traceEvents"].as_array().unwrap().iter().find(|event| event["name"] == "stop").unwrap();
    assert_eq!(stop["args"]["subjects"][0], "acme/7");
}

#[tokio::test]
async fn tables_and_mcap_name_the_vehicle_of_an_observed_event() {
    let cluster = start_with_robots("", &["bridge"]).await;
    let vehicles = ["acme/7", "acme/8"];
    for vehicle in vehicles {
        record_event(&cluster, "bridge", json!({"type": "vda5050.safety", "observed": true, "subjects": [vehicle]}))
            .await;
    }
    for command in ["query", "search"] {
        let table = cluster.run(&format!("{command} {ALL_TIME} --type vda5050.safety")).await.assert_success().stdout;
        assert!(vehicles.iter().all(|vehicle| table.contains(&format!("observed, about {vehicle}"))), "{table}");
    }
    export_messages(&cluster, "--type vda5050.safety").await;
    let file = std::fs::read(cluster.get_path("events.mcap")).unwrap();
    let messages = mcap::MessageStream::new(&file).unwrap();
    assert_eq!(
        Vec::from_iter(messages.map(|message| message.unwrap().channel.metadata["cbb.subject"].clone())),
        vehicles
    );
}

#[tokio::test]
async fn schema_from_before_a_crash_is_unconfirmed_until_it_is_stated_again() {
    let robots = ["confirmed", "crashed", "crashed-and-dropped", "dropped", "healthy", "repeated"];
    let cluster = start_with_robots("", &robots).await;
    for robot in robots {
        let mut agent = RunningAgent::start(&cluster, robot, "");
        agent.save_event(create_schema_event("float64 speed")).await;
        if matches!(robot, "dropped" | "healthy") {
            agent.finish().await
        } else {
            agent.kill().await
        }
        let mut agent = RunningAgent::start(&cluster, robot, "");
        let event = match robot {
            "confirmed" => json!({"type": "cbb.confirm:cbb.schema:/status", "retained": true}),
            "repeated" => create_schema_event("float64 speed"),
            _ => json!({"type": "restarted"}),
        };
        agent.save_event(event).await;
        if !matches!(robot, "crashed" | "healthy") {
            agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": 0})).await;
        }
        agent.finish().await;
    }
    // The first window's records include the restart, and the second's do not.
    for run_count in [0, 4] {
        for _ in 0..run_count {
            crate::investigation::close_window(&cluster, jiff::Timestamp::now(), &robots).await;
        }
        crate::investigation::wait_for_event_age(&cluster, "--include-system", 1).await;
        let start = jiff::Timestamp::now();
        record_event(&cluster, "crashed", json!({"type": "/status", "payload": "value"})).await;
        let selection = crate::investigation::close_window(&cluster, start, &robots).await;
        cluster.run(&format!("export {selection} --output {run_count}.cbb")).await.assert_success();
        for source in [&selection, &format!("--bundle {run_count}.cbb --trust-root cluster/trust-root.json")] {
            let findings = run_query(&cluster, source).await["findings"].take();
            assert_eq!(crate::harness::list_field(&findings, "robot"), ["crashed", "crashed-and-dropped"], "{source}");
            assert!(findings[0]["detail"].as_str().unwrap().contains("cbb.schema:/status"), "{findings}");
        }
        assert!(export_selection(&cluster, &selection).await.iter().any(|row| row[1] == "acme/msg/Status"));
    }
}

#[tokio::test]
async fn mcap_has_the_poses_of_moving_and_parked_robots_and_ends_at_its_window() {
    let cluster = start_with_robots("", &["cart", "parked"]).await;
    let locate = |x: f64| json!({"type": "odometry", "pose": {"x": x, "y": -2.5, "heading": 1.0}});
    record_event(&cluster, "parked", locate(7.0)).await;
    record_event(&cluster, "cart", json!({"type": "firmware", "retained": true})).await;
    crate::investigation::wait_for_event_age(&cluster, "", 2).await;
    let start = jiff::Timestamp::now();
    record_event(&cluster, "cart", locate(3.0)).await;
    let selection = crate::investigation::close_window(&cluster, start, &["cart", "parked"]).await;
    let messages = export_selection(&cluster, &selection).await;
    assert!(messages.iter().any(|[topic, ..]| topic.ends_with("/firmware")), "{messages:?}");

    let (file, mut poses) = (std::fs::read(cluster.get_path("events.mcap")).unwrap(), Vec::new());
    for message in mcap::MessageStream::new(&file).unwrap().map(Result::unwrap) {
        assert!(i128::from(message.log_time) >= start.as_nanosecond() - 1_000_000_000, "{message:?}");
        if message.channel.metadata.contains_key("cbb.derived") {
            let numbers =
                message.data.last_chunk::<56>().unwrap().as_chunks().0.iter().map(|chunk| f64::from_le_bytes(*chunk));
            let numbers = Vec::from_iter(numbers);
            assert_eq!(numbers[1..], [-2.5, 0.0, 0.0, 0.0, 0.5f64.sin(), 0.5f64.cos()]);
            poses.push(format!("{} {}", message.channel.topic, numbers[0]));
        }
    }
    assert_eq!(poses, ["/tf 7", "/parked/cbb/pose 7", "/tf 3", "/cart/cbb/pose 3"]);
}

#[tokio::test]
async fn csv_splits_each_value_that_exceeds_a_spreadsheet_cell() {
    use base64::Engine;
    use serde_json::json;

    let cluster = crate::harness::TestCluster::start().await;
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    // The base64 of these bytes has only the character `+`, so that each part looks like a formula.
    let encode_payload = |length: usize| {
        let bytes = Vec::from_iter([0xfb, 0xef, 0xbe].into_iter().cycle().take(length));
        base64::engine::general_purpose::STANDARD.encode(bytes)
    };
    let subjects = Vec::from_iter((0..400).map(|index| format!("{index}-{}", "障;".repeat(30))));
    let events = [
        json!({"type": "fits", "payload_base64": encode_payload(24_573)}),
        json!({"type": "long", "payload_base64": encode_payload(24_574)}),
        json!({"type": "longest", "payload_base64": encode_payload(100_000), "subjects": subjects}),
        json!({"type": "formulas", "payload": ";=".repeat(12_000)}),
    ];
    let input = String::from_iter(events.iter().map(|event| format!("{event}\n")));
    cluster.run_with_input(["agent", "--robot-dir", "cart", "--stdio"], &input).await.assert_success();
    let to = jiff::Timestamp::now();
    for command in ["query", "scan"] {
        let command_line = format!("{command} --site plant --from -5min --to {to} --format csv");
        let output = cluster.run(&command_line).await.assert_success().stdout;
        let mut rows: Vec<std::collections::HashMap<String, String>> =
            csv::Reader::from_reader(output.as_bytes()).deserialize().collect::<Result<_, _>>().unwrap();
        rows.sort_by_key(|row| row["sequence"].parse::<u64>().unwrap());
        assert!(
            rows.iter()
                .flat_map(|row| row.values())
                .all(|cell| cell.chars().count() <= 32_767 && !cell.starts_with('+'))
        );
        let restore = |index: usize, column: &str| {
            let parts = (1..).map_while(|number| rows[index].get(&format!("{column}_{number}")));
            let cells = if rows[index][column] == "split" { parts.collect() } else { vec![&rows[index][column]] };
            String::from_iter(cells.into_iter().map(|cell| cell.strip_prefix('\'').unwrap_or(cell)))
        };
        assert_eq!([&rows[0]["payload_base64_1"], &rows[1]["payload_base64"]], ["", "split"]);
        for (index, event) in events[..3].iter().enumerate() {
            assert_eq!(restore(index, "payload_base64"), event["payload_base64"]);
        }
        if command == "query" {
            assert_eq!(serde_json::from_str::<Vec<String>>(&restore(2, "subjects")).unwrap(), subjects);
        }
    }
}
