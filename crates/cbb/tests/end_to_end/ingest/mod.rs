//! What a node does with each kind of segment that a robot can send.

mod holes;
pub mod raw_robot;
mod registration;

use bytes::Bytes;
use cbb_fleet_simulator::NodeFaults;
use cbb_format::{DecodedSegment, Payload, Segment, SequenceRange, SigningKey};
use cbb_protocol::robot::{Lane, NodeMessage, Refusal};
use serde_json::Value;

use self::raw_robot::{FIRST_EVENT, RawRobot};
use crate::harness::{TestCluster, list_field, wait_until};

const BOOT: u64 = FIRST_EVENT - 1;

async fn start_robot(node_settings: &str) -> (TestCluster, RawRobot) {
    let cluster = TestCluster::start_with(3, node_settings).await;
    let robot = RawRobot::enroll(&cluster, "cart").await;
    robot.connect(0).await.upload(robot.genesis_segment.clone()).await.unwrap();
    (cluster, robot)
}

async fn list_findings(cluster: &TestCluster) -> Value {
    cluster.run("findings --format json").await.parse_json()["findings"].take()
}

/// Waits until the findings have exactly the sorted `expected_kinds`.
async fn wait_for_findings(cluster: &TestCluster, expected_kinds: &[&str]) -> Vec<Value> {
    wait_until(&format!("the findings are {expected_kinds:?}"), async || {
        let mut findings = list_findings(cluster).await;
        findings
            .as_array_mut()
            .unwrap()
            .sort_by_key(|finding| (finding["kind"].to_string(), finding["sequence"].as_u64()));
        (list_field(&findings, "kind") == expected_kinds).then(|| findings.as_array().unwrap().clone())
    })
    .await
}

/// Returns the sequence number of each stored event.
async fn list_sequences(cluster: &TestCluster) -> Vec<u64> {
    let answer = cluster
        .run("query --site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z --format json")
        .await
        .parse_json();
    answer["events"].as_array().unwrap().iter().map(|event| event["sequence"].as_u64().unwrap()).collect()
}

#[track_caller]
fn assert_invalid(result: Result<SequenceRange, Refusal>, expected_cause: &str) {
    assert!(matches!(&result, Err(Refusal::Invalid { cause }) if cause.contains(expected_cause)), "{result:?}");
}

#[tokio::test]
async fn stores_resent_and_rebatched_entries_once_without_a_finding() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(30, "a");
    let ranges = [(BOOT, 10), (BOOT, 10), (20, 32), (5, 7), (8, 25), (BOOT, 32), (32, 32)];
    for (index, (first, last)) in ranges.into_iter().enumerate() {
        let saved = robot.connect(index % 3).await.upload(robot.build_segment(first, last)).await;
        assert_eq!(saved, Ok(SequenceRange::new(first, last)));
    }
    assert_eq!(list_sequences(&cluster).await, (FIRST_EVENT..=32).collect::<Vec<_>>());
    assert_eq!(list_findings(&cluster).await, Value::Array(Vec::new()));
}

#[tokio::test]
async fn saves_both_branches_that_reach_different_nodes_at_once() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "common");
    let mut clone = robot.clone();
    robot.record_events(2, "left");
    clone.record_events(3, "right");
    let (mut left, mut right) = tokio::join!(robot.connect(0), clone.connect(1));
    let (left_result, right_result) =
        tokio::join!(left.upload(robot.build_segment(BOOT, 7)), right.upload(clone.build_segment(BOOT, 8)));
    assert_eq!((left_result, right_result), (Ok(SequenceRange::new(BOOT, 7)), Ok(SequenceRange::new(BOOT, 8))));

    let fork = wait_for_findings(&cluster, &["fork"]).await.remove(0);
    assert_eq!((&fork["robot"], &fork["sequence"], &fork["blames_robot"]), (&"cart".into(), &6.into(), &true.into()));
    let mut sequences = list_sequences(&cluster).await;
    sequences.sort_unstable();
    assert_eq!(sequences, [3, 4, 5, 6, 6, 7, 7, 8]);
}

#[tokio::test]
async fn fork_by_a_restart_after_a_lost_write_blames_no_robot() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "durable");
    let mut restarted = robot.clone();
    robot.record_events(2, "lost");
    let boot = cbb_format::system::SystemEvent::Boot { last_sealed_sequence: 5 };
    restarted.record(boot.get_type(), &boot.encode(), |header| header.boot += 1);
    robot.connect(0).await.upload(robot.build_segment(BOOT, 7)).await.unwrap();
    restarted.connect(0).await.upload(restarted.build_segment(BOOT, 6)).await.unwrap();
    let fork = wait_for_findings(&cluster, &["fork"]).await.remove(0);
    assert_eq!((&fork["sequence"], &fork["blames_robot"]), (&6.into(), &false.into()));
}

#[tokio::test]
async fn repair_copies_the_start_of_a_third_branch() {
    let (cluster, mut robot) = start_robot("fault_injection_file = 'faults.json'").await;
    robot.record_events(3, "common");
    let [first, second, third] = ["first", "second", "third"].map(|payload| {
        let mut clone = robot.clone();
        clone.record_events(100, payload);
        clone
    });
    let mut connection = robot.connect(0).await;
    connection.upload(first.build_segment(BOOT, 100)).await.unwrap();
    cluster.nodes.stop_node(2).await.unwrap();
    connection.upload(second.build_segment(6, 90)).await.unwrap();
    cluster.nodes.start_node(2).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();

    let store_path = cluster.nodes.get_node_data_directory(2).join("store");
    let wait_for_third_copy = async |segment: Bytes| {
        let find_copy = async || {
            let mut files =
                std::fs::read_dir(&store_path).unwrap().flat_map(|file| std::fs::read(file.unwrap().path()));
            files.any(|bytes| bytes.windows(segment.len()).any(|window| window == segment)).then_some(())
        };
        wait_until("the third node has the segment", find_copy).await;
    };
    connection.upload(third.build_segment(70, 80)).await.unwrap();
    wait_for_third_copy(third.build_segment(70, 80)).await;
    // Only the coordinator's connection is cut, so the third node misses the write and keeps its state.
    let address = cluster.nodes.get_node_status(2).await.unwrap().address.to_string();
    let faults = NodeFaults { cuts: [(address, Default::default())].into(), ..NodeFaults::default() };
    cluster.nodes.stop_node(0).await.unwrap();
    crate::node_faults::set_faults(&cluster, 0, faults);
    cluster.nodes.start_node(0).await.unwrap();
    wait_until("the coordinator serves", async || cluster.nodes.get_node_status(0).await.unwrap().details).await;
    robot.connect(0).await.upload(third.build_segment(6, 69)).await.unwrap();
    cluster.nodes.kill_node(0).await.unwrap();
    wait_for_third_copy(third.build_segment(6, 69)).await;
}

#[tokio::test]
async fn revises_one_fork_finding_as_earlier_divergences_arrive() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "common");
    let mut clone = robot.clone();
    robot.record_events(10, "left");
    clone.record_events(10, "right");
    robot.connect(0).await.upload(robot.build_segment(BOOT, 15)).await.unwrap();
    let mut first_id = None;
    // The second segment is adjacent to the first, and the third is not.
    for (node_index, (first, last, expected)) in [(14, 15, 13), (11, 13, 10), (5, 7, 6)].into_iter().enumerate() {
        clone.connect(node_index).await.upload(clone.build_segment(first, last)).await.unwrap();
        let find_revision = async || {
            let findings = list_findings(&cluster).await;
            assert!(findings.as_array().unwrap().len() <= 1, "{findings}");
            (findings[0]["sequence"] == expected).then(|| findings[0]["id"].clone())
        };
        let id = wait_until("the finding names the earliest divergence", find_revision).await;
        assert_eq!(first_id.get_or_insert(id.clone()), &id);
    }
}

#[tokio::test]
async fn refuses_and_quarantines_invalid_segments_and_accepts_later_ones() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(8, "a");
    let mut connection = robot.connect(0).await;

    let mut edited = robot.clone();
    edited.edit_payload(4);
    assert_invalid(connection.upload(edited.build_segment(3, 5)).await, "bad hash");

    let segment = robot.build_segment(4, 5);
    let signature = Segment::parse(segment.clone()).unwrap().seals[0].signature.0;
    let mut forged = segment.to_vec();
    forged[segment.windows(64).position(|window| window == signature).unwrap()] ^= 1;
    assert_invalid(connection.upload(forged.into()).await, "bad signature");

    let mut reordered = robot.clone();
    reordered.record("tick", b"", |header| header.hlc -= 5);
    assert_invalid(connection.upload(reordered.build_segment(9, 11)).await, "bad order");

    assert_eq!(connection.upload(robot.build_segment(BOOT, 10)).await, Ok(SequenceRange::new(BOOT, 10)));
    let findings = wait_for_findings(&cluster, &["invalid_segment"; 3]).await;
    let blames: Vec<_> = findings.iter().map(|finding| finding["blames_robot"].as_bool().unwrap()).collect();
    assert_eq!(blames, [false, false, true]);
    assert_eq!(std::fs::read_dir(cluster.nodes.get_node_data_directory(0).join("quarantine")).unwrap().count(), 3);
    assert_eq!(list_sequences(&cluster).await, (FIRST_EVENT..=10).collect::<Vec<_>>());
}

#[tokio::test]
async fn quarantine_keeps_the_defect_and_no_payload_or_seed() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "badge 4711");
    robot.edit_payload(4);
    let refused = robot.build_segment(BOOT, 5);
    let mut connection = robot.connect(0).await;
    assert_invalid(connection.upload(refused.clone()).await, "bad hash");
    assert_invalid(connection.upload(refused.slice(..refused.len() - 1)).await, "not the declared");
    wait_for_findings(&cluster, &["invalid_segment"; 2]).await;

    let directory = cluster.nodes.get_node_data_directory(0).join("quarantine");
    let version_1_path = directory.join("robot-1-00.segment");
    cluster.nodes.stop_node(0).await.unwrap();
    std::fs::write(&version_1_path, &refused).unwrap();
    cluster.nodes.start_node(0).await.unwrap();
    wait_until("the version 1 file is replaced", async || (!version_1_path.exists()).then_some(())).await;

    let mut decoded = DecodedSegment::default();
    let expected_error = decoded.decode(&Segment::parse(refused.clone()).unwrap()).unwrap_err().to_string();
    let files = std::fs::read_dir(directory).unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
    let (envelopes, segments): (Vec<_>, Vec<_>) = files.partition(|file| file == Segment::get_envelope_bytes(&refused));
    assert_eq!((envelopes.len(), segments.len()), (1, 2));
    for bytes in segments {
        assert_eq!(decoded.decode(&Segment::parse(bytes.into()).unwrap()).unwrap_err().to_string(), expected_error);
        let payloads: Vec<_> = decoded.iter_entries().map(|entry| entry.payload).collect();
        assert!(matches!(payloads[0], Payload::Salted { .. }), "{payloads:?}");
        assert!(payloads[1..].iter().all(|payload| payload.get_bytes().is_none()), "{payloads:?}");
    }
}

#[tokio::test]
async fn names_the_cause_of_a_bomb_a_truncated_segment_and_a_malformed_frame() {
    let (_cluster, mut robot) = start_robot("").await;
    (0..2).for_each(|_| robot.record("tick", &vec![0; 8 << 20], |_| {}));
    let mut connection = robot.connect(0).await;
    assert_invalid(connection.upload(robot.build_segment(3, 4)).await, "above the limit");
    assert_invalid(connection.upload(robot.build_segment(3, 3).slice(..90)).await, "truncated");
    assert_invalid(connection.upload(Bytes::from_static(b"\x09")).await, "segment version is 9");
    assert_eq!(connection.upload(robot.build_segment(3, 3)).await, Ok(SequenceRange::new(3, 3)));

    connection.send_message(&99_u8, None).await;
    assert!(
        matches!(connection.read_answer().await, NodeMessage::Rejected { cause } if cause.contains("malformed frame"))
    );
}

#[tokio::test]
async fn classifies_holes_by_what_the_robot_declares() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(38, "a");
    let mut connection = robot.connect(0).await;
    for (first, last) in [(BOOT, 5), (10, 15), (20, 25), (30, 40)] {
        connection.upload(robot.build_segment(first, last)).await.unwrap();
    }
    connection.send_message(&robot.declare_holdings(&[(6, 9)], &[(0, 5), (10, 15), (20, 40)]), None).await;
    let findings = wait_for_findings(&cluster, &["gap", "recorder_loss"]).await;
    assert_eq!((&findings[0]["sequence"], &findings[1]["sequence"]), (&16.into(), &26.into()));
    assert!(findings.iter().all(|finding| finding["blames_robot"] == false));
}

#[tokio::test]
async fn reports_declared_backlog_that_is_never_sent_as_a_gap() {
    let (cluster, mut robot) = start_robot("ingest.unserved_backlog_timeout_ms = 1").await;
    robot.record_events(10, "a");
    let (mut connection, mut last) = (robot.connect(0).await, 12);
    let gap = wait_until("the gap is reported", async || {
        connection.upload(robot.build_segment(10, last)).await.unwrap();
        connection.send_message(&robot.declare_holdings(&[(BOOT, 9)], &[(0, 1), (10, last)]), None).await;
        robot.record_events(1, "a");
        last += 1;
        list_findings(&cluster).await.get(0).cloned()
    })
    .await;
    assert_eq!((&gap["kind"], &gap["sequence"]), (&"gap".into(), &BOOT.into()));
}

#[tokio::test]
async fn reports_no_gap_while_the_robot_has_a_backlog_connection() {
    assert_backlog_connection_prevents_gap(0).await;
}

#[tokio::test]
async fn reports_no_gap_while_another_replica_has_the_backlog_connection() {
    assert_backlog_connection_prevents_gap(1).await;
}

async fn assert_backlog_connection_prevents_gap(backlog_node_index: usize) {
    let (cluster, mut robot) = start_robot("ingest.unserved_backlog_timeout_ms = 1").await;
    robot.record_events(10, "a");
    let mut backlog = robot.connect_lane(backlog_node_index, Lane::Backlog).await;
    backlog.upload(robot.build_segment(BOOT, 4)).await.unwrap();
    let mut connection = robot.connect(0).await;
    // The same declarations make a gap of a second robot, which shows that the node has had time to decide.
    let mut idle_robot = RawRobot::enroll(&cluster, "tug").await;
    let mut idle_connection = idle_robot.connect(0).await;
    idle_connection.upload(idle_robot.genesis_segment.clone()).await.unwrap();
    idle_robot.record_events(10, "a");
    let mut last = 12;
    let findings = wait_until("a gap is reported", async || {
        for (robot, connection) in [(&mut robot, &mut connection), (&mut idle_robot, &mut idle_connection)] {
            connection.upload(robot.build_segment(10, last)).await.unwrap();
            connection.send_message(&robot.declare_holdings(&[(BOOT, 9)], &[(0, 1), (10, last)]), None).await;
            robot.record_events(1, "a");
        }
        last += 1;
        Some(list_findings(&cluster).await).filter(|findings| findings.get(0).is_some())
    })
    .await;
    assert_eq!(list_field(&findings, "robot"), ["tug"]);
}

#[tokio::test]
async fn saves_and_marks_segments_of_a_revoked_key() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "a");
    cluster.run("robot revoke cart").await.assert_success();
    assert_eq!(robot.connect(0).await.upload(robot.build_segment(BOOT, 5)).await, Ok(SequenceRange::new(BOOT, 5)));
    assert_eq!(wait_for_findings(&cluster, &["after_revocation"]).await[0]["blames_robot"], false);
    assert_eq!(list_sequences(&cluster).await, [3, 4, 5]);
}

#[tokio::test]
async fn reports_a_revocation_once_whichever_segment_each_node_sees_first() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "a");
    cluster.run("robot revoke cart").await.assert_success();
    let mut connections = futures::future::join_all((0..3).map(|index| robot.connect(index))).await;
    let uploads =
        connections.iter_mut().zip(3..).map(|(connection, first)| connection.upload(robot.build_segment(first, first)));
    futures::future::try_join_all(uploads).await.unwrap();
    wait_for_findings(&cluster, &["after_revocation"]).await;
}

#[tokio::test]
async fn reports_an_unknown_key_only_if_its_branch_has_no_hole() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "common");
    let mut clone = robot.clone();
    robot.record_events(20, "left");
    clone.record_events(20, "right");
    let mut connection = robot.connect(0).await;
    connection.upload(robot.build_segment(BOOT, 20)).await.unwrap();
    for (mut branch, expected_kinds) in [(clone, &[][..]), (robot, &["unknown_key"])] {
        branch.key = cbb_format::SigningKey::from_seed([7; 32]);
        let result = connection.upload(branch.build_segment(10, 12)).await;
        assert!(matches!(result, Err(Refusal::Deferred { .. })), "{result:?}");
        wait_for_findings(&cluster, expected_kinds).await;
    }
}

#[tokio::test]
async fn reports_an_unknown_key_without_naming_a_robot() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(3, "a");
    let mut connection = robot.connect(0).await;
    robot.key = SigningKey::from_seed([7; 32]);
    assert!(
        matches!(robot.connect(1).await.read_answer().await, NodeMessage::Rejected { cause } if cause.contains("not enrolled"))
    );
    assert!(matches!(connection.upload(robot.build_segment(BOOT, 5)).await, Err(Refusal::Deferred { .. })));
    assert_eq!(wait_for_findings(&cluster, &["unknown_key"]).await[0]["robot"], Value::Null);
    assert_eq!(list_sequences(&cluster).await, [0_u64; 0]);
}

#[tokio::test]
async fn refuses_a_segment_of_another_robots_chain() {
    let (cluster, mut target) = start_robot("").await;
    target.record_events(3, "a");
    target.key = RawRobot::enroll(&cluster, "intruder").await.key;
    assert_invalid(target.connect(0).await.upload(target.build_segment(BOOT, 5)).await, "belongs to another robot");
    assert_eq!(wait_for_findings(&cluster, &["invalid_segment"]).await[0]["robot"], "intruder");
}
