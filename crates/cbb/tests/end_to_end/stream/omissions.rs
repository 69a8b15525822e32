//! The stream delivers an event later, or says that it cannot.

use super::*;
use crate::export_values::encode_schema;
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot, upload_ranges};

#[tokio::test]
async fn delivers_ros_matches_whose_schema_is_backlog_and_delays_no_other_robot() {
    /// More than a cursor has pending leaves.
    const MATCH_COUNT: u64 = 80;
    let cluster = start_with_robots("", &["lift"]).await;
    let mut cart = RawRobot::enroll(&cluster, "cart").await;
    cart.record("cbb.schema:/status", &encode_schema("int32 speed"), |header| header.flags.retained = true);
    for _ in 0..MATCH_COUNT {
        cart.record("/status", &[0, 1, 0, 0, 2, 0, 0, 0], |header| header.flags.retained = false);
        cart.record("tick", b"", |_| ());
    }
    let options = "--type /status --field speed>1";
    let mut tail = RunningTail::start(&cluster, "cursor", options).await;
    // The holes between the messages give each one its own leaf.
    let sequences = Vec::from_iter((0..MATCH_COUNT).map(|index| FIRST_EVENT + 1 + 2 * index));
    upload_ranges(&cart, &Vec::from_iter(sequences.iter().map(|&sequence| (sequence, sequence)))).await;
    for _ in 0..2 {
        let receipt = record_event(&cluster, "lift", json!({"type": "/status", "payload": r#"{"speed": 3}"#})).await;
        assert!(list_field(&tail.read_until(&[receipt]).await, "robot").iter().all(|robot| *robot == "lift"));
    }
    assert!(!tail.kill().await.contains("gap:"));
    run_tail(&cluster, &format!("{options} --cursor-file cursor")).await.assert_error(3, "are delayed");

    upload_ranges(&cart, &[(FIRST_EVENT, FIRST_EVENT)]).await;
    let mut tail = RunningTail::start(&cluster, "cursor", options).await;
    let receipts =
        sequences.iter().map(|&sequence| json!({"hash": cart.get_citation(sequence).token.hash.to_string()}));
    tail.read_until(&Vec::from_iter(receipts)).await;
    assert!(!tail.kill().await.contains("gap:"));
}

#[tokio::test]
async fn names_undecodable_payloads_and_unknown_types() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    let events = ["speed: 3", r#"{"speed": 3}"#].map(|payload| json!({"type": "stop", "payload": payload}));
    let receipts = record_with(&cluster, "cart", "", &events).await;
    let options = format!("--from {start} --type stop --type stpo --field speed>1");
    let expected = format!("no saved ROS schema: robot cart, within sequences {0} to {0}", receipts[0]["sequence"]);
    let output = wait_until("the stream has a gap and a warning", async || {
        let output = run_tail(&cluster, &options).await;
        (output.stderr.contains(&expected) && output.stderr.contains(r#"has recorded ["stpo"]"#)).then_some(output)
    })
    .await;
    assert_eq!(output.status, 3);
}

#[tokio::test]
async fn writes_the_cursor_through_a_symbolic_link() {
    let cluster = start_with_robots("", &[]).await;
    std::fs::create_dir(cluster.get_path("run")).unwrap();
    std::os::unix::fs::symlink("../volume.cursor", cluster.get_path("run/cursor")).unwrap();
    RunningTail::start(&cluster, "run/cursor", "").await.kill().await;
    assert!(cluster.get_path("run/cursor").is_symlink() && cluster.get_path("volume.cursor").is_file());
}

#[tokio::test]
async fn reports_a_shard_without_a_quorum_and_delivers_what_it_saves_later() {
    let cluster = start_two_warehouses().await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "drive"})).await;
    for index in [4, 5] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let receipt = agent.send_request(json!({"type": "collision"})).await;
    // The first stream can wait for the shard's last tree. For the second, only the failed replicas show the delay.
    for _ in 0..2 {
        wait_until("a new stream reports the delay", async || {
            let output = run_tail(&cluster, "--site plant").await;
            (output.status == 3 && output.stderr.contains("are delayed")).then_some(())
        })
        .await;
    }

    let mut tail = RunningTail::start(&cluster, "cursor", "--site plant").await;
    for index in [4, 5] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    tail.read_until(&[receipt]).await;
    agent.finish().await;
}

#[tokio::test]
async fn stream_that_starts_before_a_loss_of_quorum_is_known_delivers_what_is_saved_later() {
    let cluster = start_two_warehouses().await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "drive"})).await;
    for index in [4, 5] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let receipt = agent.send_request(json!({"type": "collision", "urgent": true})).await;
    let selection = "query --site plant --from -1min --type collision --format json";
    wait_until("the last replica has the event", async || {
        (cluster.run(selection).await.parse_json()["event_count"] == 1).then_some(())
    })
    .await;

    let mut tail = RunningTail::start(&cluster, "cursor", "--site plant").await;
    for index in [4, 5] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    tail.read_until(&[receipt]).await;
    agent.finish().await;
}
