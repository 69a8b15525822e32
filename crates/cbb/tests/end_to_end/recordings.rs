//! Real recordings, replayed as robots and compared with what comes back.

use std::collections::BTreeMap;
use std::path::Path;

use cbb_format::ChannelSchema;
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field};
use crate::robot_session::*;

async fn replay_file(cluster: &TestCluster, path: &Path, options: &[&str]) -> crate::harness::Output {
    let arguments = ["robot", "replay", path.to_str().unwrap(), "--robot-dir", "robot", "--speed", "0"];
    cluster.run_with_input([&arguments, options].concat(), "").await
}

fn list_messages(answer: &Value) -> Vec<(String, Vec<u8>)> {
    list_events(answer)
        .into_iter()
        .map(|event| (event["type"].as_str().unwrap().into(), decode_payload(event)))
        .collect()
}

#[tokio::test]
async fn returns_a_real_recording_byte_for_byte_in_a_verified_bundle() {
    let Some(path) = find_test_data("husky_odom_imu_gps.mcap") else {
        return;
    };
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    replay_file(&cluster, &path, &[]).await.assert_success();
    let selection = select_since(start);
    cluster.run(&format!("export {selection} --include-system --output robot.cbb")).await.assert_success();
    cluster.run("verify robot.cbb --trust-root cluster/trust-root.json").await.assert_success();
    let answer = run_query(&cluster, "--bundle robot.cbb --trust-root cluster/trust-root.json --include-system").await;
    let (system_entries, messages): (Vec<_>, Vec<_>) =
        list_messages(&answer).into_iter().partition(|(event_type, _)| event_type.starts_with("cbb."));

    let file = std::fs::read(path).unwrap();
    let expected: Vec<_> = mcap::MessageStream::new(&file).unwrap().map(Result::unwrap).collect();
    assert_eq!((messages.len(), expected.len()), (16_806, 16_806));
    let schemas: BTreeMap<_, _> = (system_entries.iter())
        .filter_map(|(event_type, payload)| {
            Some((event_type.strip_prefix(ChannelSchema::TYPE_PREFIX)?, ChannelSchema::decode(payload).unwrap()))
        })
        .collect();
    for ((topic, payload), message) in messages.iter().zip(&expected) {
        assert_eq!((topic, &payload[..]), (&message.channel.topic, &message.data[..]));
        assert_eq!(
            schemas[topic.as_str()].schema.as_ref().unwrap().data,
            *message.channel.schema.as_ref().unwrap().data
        );
    }
}

/// Returns the topic and bytes of each message that a conformance file's `.json` lists.
fn read_expected_messages(path: &Path) -> Vec<(String, Vec<u8>)> {
    let document: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    let (mut topics, mut messages) = (BTreeMap::new(), Vec::new());
    for record in document["records"].as_array().unwrap() {
        let fields: Vec<(String, Value)> = serde_json::from_value(record["fields"].clone()).unwrap();
        let fields: BTreeMap<_, _> = fields.into_iter().collect();
        let get_text = |name: &str| fields[name].as_str().unwrap().to_owned();
        if record["type"] == "Channel" {
            topics.insert(get_text("id"), get_text("topic"));
        } else if record["type"] == "Message" {
            let bytes = fields["data"].as_array().unwrap().iter().map(|byte| byte.as_str().unwrap().parse().unwrap());
            messages.push((topics[&get_text("channel_id")].clone(), bytes.collect()));
        }
    }
    messages
}

#[tokio::test]
async fn replays_every_mcap_conformance_file() {
    let Some(manifest) = find_test_data("mcap_conformance/MANIFEST.tsv") else {
        return;
    };
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    let manifest = std::fs::read_to_string(manifest).unwrap();
    let names: Vec<_> =
        manifest.lines().filter_map(|line| line.split('\t').next()).filter(|name| name.ends_with(".mcap")).collect();
    assert_eq!(names.len(), 171);
    let mut expected_messages = Vec::new();
    for path in names.into_iter().filter_map(find_test_data) {
        let messages = read_expected_messages(&path.with_extension("json"));
        let output = replay_file(&cluster, &path, &["--offline"]).await.assert_success();
        assert_eq!(output.stdout, format!("recorded {} messages, refused 0\n", messages.len()), "{path:?}");
        expected_messages.extend(messages);
    }
    run_agent(&cluster, "robot", "", "").await.assert_success();
    assert_eq!(list_messages(&run_query(&cluster, &select_since(start)).await), expected_messages);
}

#[tokio::test]
async fn records_the_messages_before_the_damage_of_a_truncated_file() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    let mut file = std::io::Cursor::new(Vec::new());
    let mut writer = mcap::WriteOptions::new().use_chunks(false).create(&mut file).unwrap();
    let channel_id = writer.add_channel(0, "/scan", "raw", &BTreeMap::new()).unwrap();
    for log_time in [30, 10, 20] {
        let header = mcap::records::MessageHeader { channel_id, sequence: 0, log_time, publish_time: 0 };
        writer.write_to_known_channel(&header, &[log_time as u8; 1000]).unwrap();
    }
    drop(writer);
    let path = cluster.get_path("truncated.mcap");
    std::fs::write(&path, &file.get_ref()[..2600]).unwrap();
    replay_file(&cluster, &path, &[]).await.assert_error(2, "invalid MCAP file");
    replay_file(&cluster, &cluster.get_path("robot/robot.toml"), &[]).await.assert_error(2, "magic");
    let messages = list_messages(&run_query(&cluster, &select_since(start)).await);
    assert_eq!(messages, [30, 10].map(|byte| ("/scan".to_owned(), vec![byte; 1000])));
}

type VectorClock = BTreeMap<String, u64>;

struct LogEvent {
    host: String,
    clock: VectorClock,
    /// The first word of the line's message.
    event_type: String,
}

impl LogEvent {
    fn parse(line: &str) -> Option<Self> {
        let (host, rest) = line.split_once("/user/")?.1.split_once("] ")?;
        let (clock, message) = rest.split_at(rest.find('}')? + 1);
        Some(Self {
            host: host.into(),
            clock: serde_json::from_str(clock).ok()?,
            event_type: message.split_whitespace().next()?.into(),
        })
    }

    fn has_seen(&self, other: &Self) -> bool {
        self.clock.get(&other.host) >= other.clock.get(&other.host)
    }
}

/// Records each event on its host's robot. It cites the events that its clock shows it to have
/// learned of directly, so that order along longer paths is left to the recorder.
async fn record_log(cluster: &TestCluster, events: &[LogEvent], hosts: &[&str], agent_options: &str) {
    let mut agents: BTreeMap<_, _> =
        hosts.iter().map(|host| (*host, RunningAgent::start(cluster, host, agent_options))).collect();
    let mut tokens = BTreeMap::new();
    let mut indexes: Vec<_> = (0..events.len()).collect();
    indexes.sort_by_key(|&index| events[index].clock.values().sum::<u64>());
    for index in indexes {
        let event = &events[index];
        let ancestors: Vec<usize> =
            (0..events.len()).filter(|&other| other != index && event.has_seen(&events[other])).collect();
        let is_direct = |&&parent: &&usize| {
            ancestors.iter().all(|&other| other == parent || !events[other].has_seen(&events[parent]))
        };
        let citations: Vec<&Value> = (ancestors.iter().filter(is_direct))
            .filter(|&&parent| events[parent].host != event.host)
            .map(|parent| &tokens[parent])
            .collect();
        let request = json!({"type": event.event_type, "payload": index.to_string(), "citations": citations});
        let token = agents.get_mut(event.host.as_str()).unwrap().send_request(request).await["token"].take();
        tokens.insert(index, token);
    }
    for agent in agents.into_values() {
        agent.finish().await;
    }
}

/// Offline robots have no time anchor, so their order rests on the citations alone.
async fn check_vector_clock_order(agent_options: &str) {
    let Some(path) = find_test_data("reliable-broadcast.log") else {
        return;
    };
    let events: Vec<_> = std::fs::read_to_string(path).unwrap().lines().filter_map(LogEvent::parse).collect();
    assert!(events.len() > 100);
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    let hosts = ["node3", "node2", "node1", "node0"];
    for host in hosts {
        enroll_robot(&cluster, host).await;
    }
    record_log(&cluster, &events, &hosts, agent_options).await;
    for host in hosts {
        run_agent(&cluster, host, "", "").await.assert_success();
    }

    let selection = select_since(start);
    for host_mask in 1..1 << hosts.len() {
        let selected_hosts: Vec<_> =
            hosts.iter().enumerate().filter(|(index, _)| host_mask >> index & 1 == 1).map(|(_, host)| *host).collect();
        for types in [&[][..], &["Received"], &["Sending", "RBDeliver"]] {
            let options = selected_hosts
                .iter()
                .map(|host| format!(" --robot {host}"))
                .chain(types.iter().map(|name| format!(" --type {name}")));
            let options: String = options.collect();
            let answer = run_query(&cluster, &format!("{selection}{options}")).await;
            let get_index = |event: &Value| String::from_utf8(decode_payload(event)).unwrap().parse::<usize>().unwrap();
            let order: Vec<_> = list_events(&answer).into_iter().map(get_index).collect();
            let is_selected = |event: &&LogEvent| {
                selected_hosts.contains(&event.host.as_str())
                    && (types.is_empty() || types.contains(&event.event_type.as_str()))
            };
            assert_eq!(order.len(), events.iter().filter(is_selected).count(), "{options}");
            for (position, &earlier) in order.iter().enumerate() {
                let violation = order[position + 1..].iter().find(|&&later| events[earlier].has_seen(&events[later]));
                assert_eq!(violation, None, "{options}: event {earlier} is listed before its cause");
            }
            for event in list_events(&answer) {
                assert!(
                    list_field(&event["citations"], "status").iter().all(|status| *status == "resolved"),
                    "{options}: {event}"
                );
            }
        }
    }
}

#[tokio::test]
async fn orders_a_real_log_as_its_vector_clocks_do() {
    check_vector_clock_order("").await;
}

#[tokio::test]
async fn orders_a_real_log_that_was_recorded_offline_as_its_vector_clocks_do() {
    check_vector_clock_order("--offline").await;
}
