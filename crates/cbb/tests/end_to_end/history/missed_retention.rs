//! A replica without an archive that was down during a retention pass.

use super::*;
use crate::robot_session::{decode_payload, list_events};

#[tokio::test]
async fn node_that_missed_a_pass_deletes_the_same_payloads_and_no_others() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[create_events("lidar"), create_events("camera")].concat()).await;
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    cluster.nodes.kill_node(0).await.unwrap();
    let has_expired = async || {
        cluster.run("retention apply").await;
        cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).map(drop)
    };
    wait_until("the expiry is logged", has_expired).await;
    // This rule is in its grace period, and nobody has applied it.
    cluster.run("retention set --type camera --max-age 1d").await.assert_success();
    cluster.nodes.start_node(0).await.unwrap();
    let count_types = |pattern| {
        let files = find_files(&cluster, pattern).into_iter();
        let own_files = files.filter(|(_, path)| path.starts_with(cluster.nodes.get_node_data_directory(0)));
        own_files.map(|(length, _)| length).sum::<u64>() / (EVENT_COUNT * PAYLOAD_BYTES)
    };
    let is_compacted = async || (count_types("/objects/") > 0 && count_types(".data") == 0).then_some(());
    wait_until("the node has rewritten its copy", is_compacted).await;
    assert_eq!(count_types("/objects/"), 1);
}

/// Applies a rule under a hold, runs `command_lines`, and asserts that the pass after a restart keeps the incident.
async fn assert_restart_keeps_incident(command_lines: &[&str]) {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    record_with(&cluster, "door", "", &create_events("lidar")).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    // A hold waits for every robot of its site.
    close_window(&cluster, Timestamp::now(), &["door"]).await;
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    for command_line in command_lines {
        cluster.run(command_line).await.assert_success();
    }
    let count_passes = |index| {
        std::fs::read_to_string(cluster.nodes.get_node_log_path(index))
            .unwrap()
            .matches("the retention passes of other replicas")
            .count()
    };
    cluster.nodes.stop().await.unwrap();
    let pass_counts = [0, 1, 2].map(count_passes);
    restart_nodes(&cluster, |_| ()).await;
    let has_passed = async || (0..3).all(|index| count_passes(index) > pass_counts[index]).then_some(());
    wait_until("each node has repeated the pass", has_passed).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events, "payloads were deleted");
}

#[tokio::test]
async fn restart_applies_no_rule_in_its_grace_period_to_a_released_hold() {
    assert_restart_keeps_incident(&["hold release claim"]).await;
}

#[tokio::test]
async fn restart_does_not_repeat_a_pass_whose_rule_was_extended_and_shortened_again() {
    let [extend, shorten] = ["10y", "1d"].map(|age| format!("retention set --type lidar --max-age {age}"));
    assert_restart_keeps_incident(&[&extend, "hold release claim", &shorten]).await;
}

/// Makes every rewrite of the node at `index` fail, by a file in place of the directory of its objects.
fn break_compaction(cluster: &TestCluster, index: usize) {
    let directory = cluster.nodes.get_node_data_directory(index).join("cold");
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join("objects"), "").unwrap();
}

/// Adds the segment `bytes` to the store in `data_directory`, whose node is down and has earlier entries of the chain.
async fn insert_segment(data_directory: &Path, bytes: bytes::Bytes) {
    use cbb_format::{DecodedSegment, Segment, StoredRecord, Summary};
    use cbb_storage::{Priority, Store, StoreConfig};
    let store =
        Store::open(cbb_platform::Platform::system(), StoreConfig::new(data_directory.join("store"))).await.unwrap();
    let (segment, mut decoded) = (Segment::parse(bytes).unwrap(), DecodedSegment::default());
    decoded.decode(&segment).unwrap();
    let stream = store.list_all_streams().into_iter().find(|status| status.key.chain == segment.chain).unwrap().key;
    let summary = Summary::extract(stream, &segment, &decoded, Timestamp::now().as_nanosecond() as i64, |_| true);
    store.insert(vec![StoredRecord::new(summary, &segment, &decoded, None)], Priority::Live).await.unwrap();
    store.close().await;
}

/// Makes the commands ask only the node at `index`, which prefers its own copy.
fn select_node(cluster: &TestCluster, index: usize) {
    let path = cluster.get_path("cluster/client.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config["endpoints"] = vec![config["endpoints"][index].clone()].into();
    std::fs::write(&path, config.to_string()).unwrap();
}

#[tokio::test]
async fn no_route_serves_an_expired_payload_that_no_replica_has_rewritten() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    // A large answer is streamed in parts.
    let mut events = vec![json!({"type": "lidar", "payload": {"scan": "secret"}}); 30_000];
    events.push(json!({"type": "brake", "payload": "kept"}));
    let incident = Incident::record(&cluster, &events).await;
    let (selection, first_event) = (&incident.selection, list_events(&json!({"events": incident.events}))[0].clone());
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    (0..3).for_each(|index| break_compaction(&cluster, index));
    assert_eq!(cluster.run("retention apply").await.status, 1);

    export_and_verify(&cluster, selection).await;
    for source in [selection, "--bundle incident.cbb --trust-root root.json"] {
        let answer = run_query(&cluster, source).await;
        let served = list_events(&answer).into_iter().filter(|event| event["redacted"] != true);
        assert_eq!(Vec::from_iter(served.take(2).map(decode_payload)), [b"kept"], "{source}");
        assert_eq!((list_events(&answer).len(), list_reasons(&answer)), (events.len(), vec!["cart expired".into()]));
    }
    for options in ["--text secret --count", "--field scan=secret --count", "--text secret"] {
        let output = cluster.run(&format!("search {selection} {options} --format json")).await;
        let response: Value = serde_json::from_str(&output.stdout).unwrap();
        assert_eq!(response["total_count"].as_u64(), options.ends_with("--count").then_some(0), "{options}");
        assert!(response["events"].as_array().is_none_or(Vec::is_empty), "{options}: {response}");
        assert_eq!(response["possibly_incomplete"][0]["reason"], "expired", "{options}");
    }
    let explanation =
        cluster.run(&format!("explain cart:{} --format json", first_event["sequence"])).await.parse_json();
    assert_eq!(list_events(&explanation).last().unwrap()["redacted"], true);
}

#[tokio::test]
async fn export_keeps_an_unlogged_fork_inside_a_deleted_leaf() {
    use crate::ingest::raw_robot::{RawRobot, upload_ranges};
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let mut fork = robot.clone();
    robot.record_events(20, "a");
    upload_ranges(&robot, &[(2, 2), (3, 22)]).await;
    let selection = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";
    wait_until_logged(&cluster, selection).await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention apply").await.assert_success();

    // Each export follows its upload at once, so that the log has only the deleted leaf at that sequence.
    let mut connection = fork.connect(0).await;
    for sequence in 3..6 {
        fork.record("impact", b"1", |header| header.hlc += 1000);
        connection.upload(fork.build_segment(sequence, sequence)).await.unwrap();
        export_and_verify(&cluster, selection).await;
        let types = list_types(&run_query(&cluster, "--bundle incident.cbb --trust-root root.json").await["events"]);
        assert_eq!(types.iter().filter(|name| *name == "impact").count() as u64, sequence - 2);
    }
}

#[tokio::test]
async fn fork_in_deleted_sequences_does_not_date_the_later_entries_of_the_other_branch() {
    use crate::ingest::raw_robot::{RawRobot, upload_ranges};
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let mut fork = robot.clone();
    robot.record_events(20, "a");
    upload_ranges(&robot, &[(2, 2), (3, 22)]).await;
    let selection = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";
    wait_until_logged(&cluster, selection).await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    robot.record_events(5, "b");
    robot.record("brake", b"", |_| ());
    upload_ranges(&robot, &[(23, 28)]).await;
    wait_until_logged(&cluster, selection).await;
    cluster.run("retention apply").await.assert_success();
    let get_earliest = async |source: &str| {
        let answer = run_query(&cluster, source).await;
        let brake = list_events(&answer).into_iter().find(|event| event["type"] == "brake").unwrap();
        brake["earliest"].as_str().and_then(|time| time.parse::<Timestamp>().ok())
    };
    let expected_earliest = get_earliest(selection).await;

    advance_clocks(&cluster, 3).await;
    let mut connection = fork.connect(0).await;
    let anchor = wait_until("the node has a confirmed time", async || connection.fetch_anchor(0).await).await;
    let anchor = cbb_format::system::SystemEvent::Anchor(anchor);
    // The boot and the HLC precede those of the other branch, so only the times show the fork.
    fork.record(anchor.get_type(), &anchor.encode(), |header| header.wall_time += 3 * DAY_NS);
    fork.record("impact", b"1", |header| header.wall_time += 3 * DAY_NS);
    connection.upload(fork.build_segment(3, 4)).await.unwrap();
    export_and_verify(&cluster, selection).await;
    for source in [selection, "--bundle incident.cbb --trust-root root.json"] {
        assert!(list_types(&run_query(&cluster, source).await["events"]).iter().any(|name| name == "impact"));
        assert_eq!(get_earliest(source).await, expected_earliest, "{source}");
    }
}

#[tokio::test]
async fn export_verifies_if_one_replica_keeps_the_start_of_a_leaf_that_the_others_have_deleted() {
    use crate::ingest::raw_robot::{RawRobot, upload_ranges};
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    let (start, mut robot) = (Timestamp::now(), RawRobot::enroll(&cluster, "cart").await);
    robot.record_events(20, "a");
    upload_ranges(&robot, &[(2, 2)]).await;
    let selection = &format!("--site plant --from {start} --to {}", Timestamp::now());
    export_until(&cluster, selection, "incident.cbb", "witnessed_before").await;

    // Only the last replica has a short segment, which was never acknowledged. The robot then sends a longer one to the
    // others. The first replica is the primary, so the log cannot take the short segment again.
    let placement = cluster.run("placement --format json").await.parse_json();
    let last_replica = placement["shards"][0]["replicas"][2].as_str().unwrap();
    let index = last_replica.strip_prefix("node-").unwrap().parse::<usize>().unwrap() - 1;
    cluster.nodes.kill_node(index).await.unwrap();
    insert_segment(cluster.nodes.get_node_data_directory(index), robot.build_segment(3, 10)).await;
    let mut connection = robot.connect((index + 1) % 3).await;
    for (first, last) in [(3, 20), (21, 22)] {
        connection.upload(robot.build_segment(first, last)).await.unwrap();
        export_until(&cluster, selection, "incident.cbb", "witnessed_before").await;
    }
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    wait_until("the long segment is deleted", async || {
        cluster.run("retention apply").await;
        (list_events(&run_query(&cluster, selection).await).len() == 1).then_some(())
    })
    .await;

    break_compaction(&cluster, index);
    cluster.nodes.start_node(index).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    select_node(&cluster, index);
    let has_both_segments = async || (list_events(&run_query(&cluster, selection).await).len() == 9).then_some(());
    wait_until("the replica lists the headers of its short segment", has_both_segments).await;
    assert_eq!(export_and_verify(&cluster, selection).await["authentic"], true);
    let answer = run_query(&cluster, "--bundle incident.cbb --trust-root root.json").await;
    assert!(list_reasons(&answer).contains(&"cart expired".into()), "{answer}");
}
