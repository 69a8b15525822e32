//! The forms in which recordings come, and their damage.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde_json::Value;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

/// Returns an uncompressed recording with one chunk. Each message has a topic, a log time and a payload.
fn encode_recording(messages: &[(&str, u64, &str)], has_chunk: bool) -> Vec<u8> {
    let options = mcap::WriteOptions::new().compression(None).use_chunks(has_chunk);
    let mut writer = options.create(std::io::Cursor::new(Vec::new())).unwrap();
    for &(topic, log_time, payload) in messages {
        let profile = format!("- durability: {}\n", if topic == "/scan" { "volatile" } else { "transient_local" });
        let metadata = BTreeMap::from([("offered_qos_profiles".into(), profile)]);
        let channel_id = writer.add_channel(0, topic, "raw", &metadata).unwrap();
        let header = mcap::records::MessageHeader { channel_id, sequence: 0, log_time, publish_time: log_time / 2 };
        writer.write_to_known_channel(&header, payload.as_bytes()).unwrap();
    }
    writer.finish().unwrap();
    writer.into_inner().into_inner()
}

fn list_payloads(answer: &Value) -> Vec<String> {
    let events = answer["events"].as_array().unwrap().iter();
    events.map(|event| String::from_utf8(decode_payload(event)).unwrap()).collect()
}

#[tokio::test]
async fn replays_directories_and_compressed_files_in_order_with_their_times() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    let write_file = |name: &str, bytes: &[u8]| std::fs::write(cluster.get_path(name), bytes).unwrap();
    std::fs::create_dir(cluster.get_path("bag")).unwrap();
    // The pause after the first message is 54 years long.
    let time = 1_700_000_000_000_000_000;
    (0..10).for_each(|index| write_file(&format!("bag/bag_{index}.mcap"), &encode_recording(&[], true)));
    write_file("bag/bag_2.mcap", &encode_recording(&[("/scan", 0, "a"), ("/scan", time, "b")], true));
    write_file(
        "bag/bag_10.mcap.zstd",
        &zstd::encode_all(&*encode_recording(&[("/scan", time, "c")], true), 1).unwrap(),
    );
    write_file("last.mcap", &encode_recording(&[("/scan", time + 2, "d")], false));
    write_file("old.db3", b"SQLite format 3\0");
    write_file("old.bag", b"#ROSBAG V2.0\n");
    let replay = async |inputs| cluster.run(&format!("robot replay {inputs} --robot-dir robot --max-pause 0.01")).await;
    replay("last.mcap old.db3").await.assert_error(2, "ros2 bag convert");
    replay("old.bag").await.assert_error(2, "mcap convert");
    replay("bag last.mcap").await.assert_success();
    std::fs::remove_file(cluster.get_path("bag/bag_1.mcap")).unwrap();
    replay("bag").await.assert_error(2, "expected the split with index=1");
    let list = String::from_iter((0..10).map(|index| format!("    - bag_{index}.mcap\n    # a comment\n")));
    let metadata = format!("rosbag2_bagfile_information:\n  relative_file_paths:\n{list}    - bag_10.mcap.zstd\n");
    write_file("bag/metadata.yaml", metadata.as_bytes());
    replay("bag").await.assert_error(2, "bag_1.mcap");

    let selection = select_since(start);
    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_payloads(&answer), ["a", "b", "c", "d"]);
    assert_eq!(answer["events"][1]["source"], format!("mcap_times={time}/{}", time / 2));
    cluster.run(&format!("query {selection} --format mcap --output out.mcap")).await.assert_success();
    let file = std::fs::read(cluster.get_path("out.mcap")).unwrap();
    let publish_times = mcap::MessageStream::new(&file).unwrap().map(|message| message.unwrap().publish_time);
    assert_eq!(Vec::from_iter(publish_times), [0, time / 2, time / 2, time / 2 + 1]);
}

#[tokio::test]
async fn signs_nothing_of_a_corrupt_chunk_and_names_the_span() {
    let cluster = TestCluster::start().await;
    for (robot, has_chunk) in [("chunked", true), ("unchunked", false)] {
        let start = Timestamp::now();
        enroll_robot(&cluster, robot).await;
        let mut file = encode_recording(&[("/scan", 1, "speed=1"), ("/scan", 2, "speed=2")], has_chunk);
        let index = file.windows(7).position(|bytes| bytes == b"speed=2").unwrap();
        file[index + 6] = b'9';
        std::fs::write(cluster.get_path("corrupt.mcap"), file).unwrap();
        cluster.run(&format!("robot replay corrupt.mcap --robot-dir {robot}")).await.assert_error(2, "CRC");
        let answer = run_query(&cluster, &format!("{} --robot {robot}", select_since(start))).await;
        assert_eq!(list_payloads(&answer), [""; 0]);
        assert!(list_field(&answer["incomplete"], "reason").contains(&"overflow"));
    }
}

#[tokio::test]
async fn names_the_span_of_a_file_that_has_fewer_messages_than_its_statistics() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    let options = mcap::WriteOptions::new().compression(None).emit_message_indexes(false).chunk_size(Some(1));
    let mut writer = options.calculate_data_section_crc(false).create(std::io::Cursor::new(Vec::new())).unwrap();
    let channel_id = writer.add_channel(0, "/scan", "raw", &BTreeMap::new()).unwrap();
    for (log_time, payload) in [(1, b"a"), (2, b"b"), (3, b"c")] {
        let header = mcap::records::MessageHeader { channel_id, sequence: 0, log_time, publish_time: 0 };
        writer.write_to_known_channel(&header, payload).unwrap();
    }
    let summary = writer.finish().unwrap();
    let mut file = writer.into_inner().into_inner();
    let chunk = summary.chunk_indexes.iter().find(|chunk| chunk.message_start_time == 2).unwrap();
    // The chunk becomes a private record, which a reader must skip.
    file[chunk.chunk_start_offset as usize] ^= 0x80;
    std::fs::write(cluster.get_path("corrupt.mcap"), file).unwrap();
    cluster.run("robot replay corrupt.mcap --robot-dir robot").await.assert_error(2, "statistics count 3 messages");
    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_payloads(&answer), ["a", "c"]);
    let mut spans = answer["incomplete"].as_array().unwrap().iter().filter(|span| span["reason"] == "overflow");
    let get_time = |value: &Value| value.as_str().unwrap().parse::<Timestamp>().unwrap();
    let span_start = get_time(&spans.next().unwrap()["from"]);
    assert!(list_events(&answer).iter().all(|event| span_start <= get_time(&event["earliest"])));
}

#[tokio::test]
async fn keeps_latched_messages_in_force() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "robot").await;
    let messages = [
        ("/tf_static", 1, "laser"),
        ("/tf_static", 2, "camera"),
        ("/map", 3, "old"),
        ("/map", 4, "new"),
        ("/scan", 5, ""),
    ];
    std::fs::write(cluster.get_path("drive.mcap"), encode_recording(&messages, true)).unwrap();
    cluster.run("robot replay drive.mcap --robot-dir robot").await.assert_success();
    let payloads = wait_until("the messages are certainly before the window", async || {
        let time = Timestamp::now();
        run_agent(&cluster, "robot", "", "").await.assert_success();
        let answer = run_query(&cluster, &format!("--site plant --from {time} --to {time}")).await;
        list_events(&answer).is_empty().then(|| list_payloads(&answer))
    });
    assert_eq!(payloads.await, ["laser", "camera", "new"]);
}

#[tokio::test]
async fn selects_a_real_recording_by_the_poses_of_its_odometry() {
    let Some(path) = find_test_data("husky_odom_imu_gps.mcap") else {
        return;
    };
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "robot").await;
    let topic = "/husky_velocity_controller/odom";
    let replay = format!("robot replay {} --robot-dir robot --speed 0 --pose-topic", path.display());
    cluster.run(&format!("{replay} {topic}")).await.assert_success();
    let selection = format!("{} --type {topic}", select_since(start));
    let answer = run_query(&cluster, &selection).await;
    let read_position = |event: &Value| ["x", "y"].map(|axis| event["pose"][axis].as_f64().unwrap());
    let positions = Vec::from_iter(list_events(&answer).into_iter().map(read_position));
    let steps =
        Vec::from_iter(positions.windows(2).map(|pair| (pair[1][0] - pair[0][0]).hypot(pair[1][1] - pair[0][1])));
    assert!(steps.iter().all(|step| *step < 0.5) && steps.iter().sum::<f64>() > 50.0);
    let [x, y] = positions[positions.len() / 2];
    let answer = run_query(&cluster, &format!("{selection} --near={x},{y},1")).await;
    assert!(list_field(&answer["events"], "type").contains(&topic));
    cluster.run(&format!("{replay} /absent --offline")).await.assert_error(2, "--pose-topic");
}
