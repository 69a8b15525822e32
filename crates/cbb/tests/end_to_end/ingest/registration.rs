//! Chains and keys that the registry misses, and other obstacles between a valid spool and a query.

use cbb_client::{Event, OfflineRobot, SalvagedSpool};
use cbb_format::Segment;
use cbb_platform::Platform;
use serde_json::{Value, json};

use super::raw_robot::RawRobot;
use crate::harness::{TestCluster, list_field, wait_until};
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::robot_session::{enroll_robot, list_finding_kinds, run_agent};
use crate::transparency::{export_until, start_witness};

const ROTATE: &str = "rotate_key";
const SELECTION: &str = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z --robot cart";

async fn start_cluster(node_count: usize) -> TestCluster {
    let cluster = TestCluster::start_with(node_count, "").await;
    enroll_robot(&cluster, "cart").await;
    cluster
}

/// Runs one boot. Each of `steps` is [`ROTATE`] or the type of an event.
async fn run_boot(cluster: &TestCluster, options: &str, steps: &[&str]) {
    let lines =
        steps.iter().map(|&step| format!("{}\n", json!({if step == ROTATE { "command" } else { "type" }: step})));
    run_agent(cluster, "cart", options, &lines.collect::<String>()).await.assert_success();
}

/// Like [`lose_journal`], and also erases the copy of the genesis segment.
async fn lose_boot(cluster: &TestCluster, steps: &[&str], later_steps: &[&str]) {
    lose_journal(cluster, steps, later_steps).await;
    std::fs::write(cluster.get_path("cart/chain.segment"), "").unwrap();
}

/// Runs a boot offline, and another with `later_steps`, and deletes the journal of the first.
async fn lose_journal(cluster: &TestCluster, steps: &[&str], later_steps: &[&str]) {
    run_boot(cluster, "--offline", steps).await;
    let files = std::fs::read_dir(cluster.get_path("cart/spool")).unwrap().map(|file| file.unwrap().path());
    let journal = files.filter(|path| path.extension().unwrap() == "journal").max().unwrap();
    run_boot(cluster, "--offline", later_steps).await;
    std::fs::remove_file(journal).unwrap();
}

fn wipe_spool(cluster: &TestCluster) {
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
}

async fn query_events(cluster: &TestCluster) -> Value {
    cluster.run(&format!("query {SELECTION} --format json")).await.parse_json()["events"].take()
}

async fn assert_types(cluster: &TestCluster, expected_types: &[&str]) -> Vec<Value> {
    let events = query_events(cluster).await;
    assert_eq!(list_field(&events, "type"), expected_types);
    events.as_array().unwrap().clone()
}

#[tokio::test]
async fn lists_the_saved_events_of_a_chain_without_its_genesis_entry() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_boot(&cluster, &[], &["offline"]).await;
    run_boot(&cluster, "", &["online"]).await;
    assert_types(&cluster, &["offline", "online"]).await;
}

/// Lets another robot seal and upload the last segment of the spool, and so register its chain.
async fn claim_chain(cluster: &TestCluster) {
    let intruder = RawRobot::enroll(cluster, "intruder").await;
    let spool = SalvagedSpool::open(&Platform::system(), &cluster.get_path("cart")).unwrap();
    let segments = spool.iter_sealed_segments().filter_map(|segment| segment.unwrap().bytes);
    let segment = Segment::parse(segments.last().unwrap()).unwrap();
    let claim = segment.replace_seals(&[segment.get_final_seal().unwrap().body.clone().sign(&intruder.key)]);
    let mut connection = intruder.connect(0).await;
    wait_until("the claim is saved", async || connection.upload(claim.clone()).await.ok()).await;
}

#[tokio::test]
async fn genesis_entry_takes_a_chain_from_the_robot_that_claimed_it() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    run_boot(&cluster, "--offline", &["offline"]).await;
    claim_chain(&cluster).await;
    cluster.run("robot salvage cart").await.assert_success();
    run_boot(&cluster, "", &["online"]).await;
    assert_types(&cluster, &["offline", "online"]).await;
    // The stores still have the claim under the intruder's id.
    let selection = format!("{} --include-system --format json", SELECTION.replace("cart", "intruder"));
    let answer = cluster.run(&format!("query {selection}")).await.parse_json();
    let counted = cluster.run(&format!("search {selection} --count")).await.parse_json();
    assert_eq!(counted["total_count"], answer["events"].as_array().unwrap().len());
    assert_eq!(counted["possibly_incomplete"], json!([{"robot": "intruder", "reason": "not_sealed"}]));
}

#[tokio::test]
async fn copy_of_a_lost_genesis_entry_takes_a_chain_from_the_robot_that_claimed_it() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_journal(&cluster, &[], &["offline"]).await;
    claim_chain(&cluster).await;
    // The other entries of the journal are still lost.
    assert_eq!(cluster.run("robot salvage cart").await.status, 3);
    assert_types(&cluster, &["offline"]).await;
    run_boot(&cluster, "", &["online"]).await;
    assert_types(&cluster, &["offline", "online"]).await;
}

/// Asserts that the claim of `intruder` is reported for both robots, and that no loss is.
async fn assert_dispute_is_reported(cluster: &TestCluster) {
    let findings = cluster.run("findings --format json").await.parse_json()["findings"].take();
    let is_dispute = |finding: &&Value| finding["detail"].as_str().unwrap().contains("has sealed this chain too");
    let disputes = Value::from_iter(findings.as_array().unwrap().iter().filter(is_dispute).cloned());
    let mut robots = list_field(&disputes, "robot");
    robots.sort();
    assert_eq!(robots, ["cart", "intruder"], "{findings}");
    assert!(!list_finding_kinds(cluster).await.contains(&"recorder_loss".to_owned()), "{findings}");
}

#[tokio::test]
async fn salvage_saves_a_claimed_chain_without_its_genesis_entry() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_boot(&cluster, &[], &["offline"]).await;
    claim_chain(&cluster).await;
    let output = cluster.run("robot salvage cart").await;
    assert!(!output.stderr.contains("belongs to another robot"), "{}", output.stderr);
    assert_eq!(assert_types(&cluster, &["offline"]).await[0]["unsealed"], true);
    assert_dispute_is_reported(&cluster).await;
}

#[tokio::test]
async fn copied_spool_leaves_a_chain_without_its_genesis_entry_to_the_robot_that_sealed_it() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_boot(&cluster, &[], &["offline"]).await;
    crate::robot_session::enroll_robot(&cluster, "forklift").await;
    std::fs::remove_dir_all(cluster.get_path("forklift/spool")).unwrap();
    crate::robot_faults::copy_directory(&cluster.get_path("cart/spool"), &cluster.get_path("forklift/spool"));
    crate::robot_session::run_agent(&cluster, "forklift", "--drain-timeout 150", "").await.assert_success();
    run_boot(&cluster, "", &["online"]).await;
    let events = assert_types(&cluster, &["offline", "online"]).await;
    assert!((0..2).all(|index| events[index]["unsealed"] != true), "{events:?}");
    assert!(!list_finding_kinds(&cluster).await.contains(&"invalid_segment".to_owned()));
}

#[tokio::test]
#[should_panic(expected = "the copy has taken the chain")]
async fn known_issue_copied_spool_leaves_a_chain_without_its_key_entry_to_the_robot_that_sealed_it() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_boot(&cluster, &[ROTATE], &["offline"]).await;
    enroll_robot(&cluster, "forklift").await;
    std::fs::remove_dir_all(cluster.get_path("forklift/spool")).unwrap();
    crate::robot_faults::copy_directory(&cluster.get_path("cart/spool"), &cluster.get_path("forklift/spool"));
    run_agent(&cluster, "forklift", "--drain-timeout 150", "").await.assert_success();
    run_boot(&cluster, "--drain-timeout 150", &["online"]).await;
    let events = assert_types(&cluster, &["offline", "online"]).await;
    assert!(events[1]["unsealed"] != true, "the copy has taken the chain: {events:?}");
}

#[tokio::test]
async fn robot_uploads_a_claimed_chain_without_its_genesis_entry() {
    let cluster = start_cluster(3).await;
    wipe_spool(&cluster);
    lose_boot(&cluster, &[], &["offline"]).await;
    claim_chain(&cluster).await;
    run_boot(&cluster, "", &["online", ROTATE, "rotated"]).await;
    run_boot(&cluster, "", &["restarted"]).await;
    wipe_spool(&cluster);
    run_boot(&cluster, "", &["new_chain"]).await;
    let events = assert_types(&cluster, &["offline", "online", "rotated", "restarted", "new_chain"]).await;
    let unsealed_flags = Vec::from_iter(events.iter().map(|event| event["unsealed"] == true));
    assert_eq!(unsealed_flags, [true, true, true, true, false]);
    assert_dispute_is_reported(&cluster).await;
    let selection = SELECTION.replace(" --robot cart", "");
    cluster.run(&format!("export {selection} --output both.cbb")).await.assert_success();
    cluster.run("verify both.cbb --trust-root cluster/trust-root.json").await.assert_success();
}

#[tokio::test]
async fn export_of_both_claimants_verifies_with_a_witness_that_reads_the_leaves() {
    for has_genesis_entry in [false, true] {
        let cluster = start_cluster(3).await;
        let _witness = start_witness(&cluster, "insurer").await;
        wipe_spool(&cluster);
        if has_genesis_entry {
            run_boot(&cluster, "--offline", &["offline"]).await;
        } else {
            lose_boot(&cluster, &[], &["offline"]).await;
        }
        claim_chain(&cluster).await;
        // The witness reads the claim first.
        export_until(&cluster, &SELECTION.replace("cart", "intruder"), "claim.cbb", "witnessed_before").await;
        cluster.run("robot salvage cart").await;
        run_boot(&cluster, "", &["online"]).await;
        let selection = SELECTION.replace(" --robot cart", "");
        let document = export_until(&cluster, &selection, "both.cbb", "witnessed_before").await;
        let answer = cluster.run(&format!("query {selection} --format json")).await.parse_json();
        assert_eq!(document["event_count"], answer["event_count"]);
    }
}

/// The stores then hold records whose chain and keys no registry has, as earlier releases left them.
#[tokio::test]
async fn registers_stored_chains_and_keys_without_their_robot() {
    let cluster = start_cluster(3).await;
    cluster.run("backup --output backup").await.assert_success();
    wipe_spool(&cluster);
    lose_boot(&cluster, &[], &["first", ROTATE, "second", ROTATE, "third"]).await;
    cluster.run("robot salvage cart").await;
    for index in 0..3 {
        cluster.nodes.stop_node(index).await.unwrap();
    }
    restore_cluster(&cluster).await;
    wait_until("the events are listed", async || {
        let output = cluster.run(&format!("query {SELECTION} --format json")).await;
        output.stdout.contains("\"third\"").then_some(())
    })
    .await;
    assert_types(&cluster, &["first", "second", "third"]).await;
}

#[tokio::test]
async fn robot_continues_after_a_restore_that_lost_its_chain_and_key() {
    let cluster = start_cluster(3).await;
    cluster.run("backup --output backup").await.assert_success();
    wipe_spool(&cluster);
    run_boot(&cluster, "", &[ROTATE, "lost"]).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    run_boot(&cluster, "", &["after"]).await;
    assert_types(&cluster, &["after"]).await;
}

#[tokio::test]
async fn records_of_a_key_that_a_restore_lost_make_only_their_robot_incomplete() {
    let cluster = start_cluster(3).await;
    enroll_robot(&cluster, "gate").await;
    cluster.run("backup --output old-backup").await.assert_success();
    run_boot(&cluster, "", &[ROTATE]).await;
    cluster.run("backup --output backup").await.assert_success();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    let mut cart = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "park", "zone": "yard"})).await;
    let start = jiff::Timestamp::now();
    run_agent(&cluster, "gate", "", r#"{"type": "open", "zone": "dock"}"#).await.assert_success();
    let selection = format!("--site plant --from {start} --to {}", jiff::Timestamp::now());
    cart.save_event(json!({"type": "drive"})).await;
    cart.finish().await;
    // The stores now have records of the new key, and neither its entry nor a control state that knows it.
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        std::fs::remove_dir_all(cluster.nodes.get_node_config(index).get_control_directory()).unwrap();
    }
    std::fs::rename(cluster.get_path("old-backup"), cluster.get_path("backup")).unwrap();
    restore_cluster(&cluster).await;

    run_agent(&cluster, "gate", "", r#"{"type": "close", "zone": "dock"}"#).await.assert_success();
    for options in ["", "--zone dock", "--type open"] {
        let answer = cluster.run(&format!("query {selection} {options} --format json")).await.parse_json();
        assert!(list_field(&answer["events"], "type").contains(&"open"), "{options}: {answer}");
        assert!(list_field(&answer["incomplete"], "robot").contains(&"cart"), "{options}: {answer}");
    }
    cluster.run(&format!("search {selection}")).await.assert_success();
    cluster.run(&format!("export {selection} --output bundle")).await.assert_success();
    let mut cart = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "later"})).await;
    cart.finish().await;
    wait_until("the robot has introduced its key again", async || {
        list_field(&query_events(&cluster).await, "type").contains(&"drive").then_some(())
    })
    .await;
}

#[tokio::test]
async fn salvage_and_upload_continue_after_a_lost_key_entry() {
    let cluster = start_cluster(3).await;
    lose_boot(&cluster, &[ROTATE], &["first", ROTATE, "second"]).await;
    cluster.run("robot salvage cart").await.assert_error(3, "saved without their seals");
    assert!(assert_types(&cluster, &["first", "second"]).await.iter().all(|event| event["unsealed"] == true));

    run_boot(&cluster, "", &["third"]).await;
    assert!(assert_types(&cluster, &["first", "second", "third"]).await.iter().all(|event| event["unsealed"] != true));
    assert!(!list_finding_kinds(&cluster).await.contains(&"fork".into()));
}

#[tokio::test]
async fn key_that_a_revoked_key_introduces_is_revoked_too() {
    let cluster = start_cluster(3).await;
    run_boot(&cluster, "--offline", &[ROTATE, "collision", ROTATE]).await;
    cluster.run("robot revoke cart").await.assert_success();
    cluster.run("robot salvage cart").await.assert_success();
    run_boot(&cluster, "", &["later"]).await;
    let events = assert_types(&cluster, &["collision", "later"]).await;
    assert!(events.iter().all(|event| event["after_revocation"] == true), "{events:?}");
}

#[tokio::test]
async fn saves_and_lists_new_keys_and_chains_without_a_majority() {
    let cluster = start_cluster(5).await;
    run_boot(&cluster, "", &["first"]).await;
    wait_until("all nodes vote", async || {
        let nodes = cluster.run("node list --format json").await.parse_json();
        (!list_field(&nodes["nodes"], "role").contains(&"follower")).then_some(())
    })
    .await;
    let replicas = cluster.run("robot list --format json").await.parse_json()["robots"][0]["replicas"].take();
    for index in
        (0..5).filter(|index| !replicas.as_array().unwrap()[..2].contains(&json!(format!("node-{}", index + 1))))
    {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    run_boot(&cluster, "", &[ROTATE, "second"]).await;
    wipe_spool(&cluster);
    run_boot(&cluster, "", &["third"]).await;
    assert_types(&cluster, &["first", "second", "third"]).await;
}

#[tokio::test]
async fn repeated_enrolment_continues_the_newest_chain() {
    let cluster = start_cluster(3).await;
    run_boot(&cluster, "", &["first"]).await;
    wipe_spool(&cluster);
    for event_type in ["second", "third"] {
        std::fs::remove_file(cluster.get_path("cart/robot.toml")).unwrap();
        enroll_robot(&cluster, "cart").await;
        run_boot(&cluster, "", &[event_type]).await;
    }
    let events = assert_types(&cluster, &["first", "second", "third"]).await;
    assert_ne!(events[0]["chain"], events[1]["chain"]);
    assert_eq!(events[1]["chain"], events[2]["chain"]);
    assert!(!list_finding_kinds(&cluster).await.contains(&"fork".into()));
}

#[tokio::test]
async fn saves_merged_backlog_with_many_subjects() {
    let cluster = start_cluster(3).await;
    let subjects = Vec::from_iter((0..120).map(|index| format!("v{index}")));
    let burst =
        format!("{}\n", json!({"type": "plan", "subjects": subjects})).repeat(100) + "{\"command\": \"flush\"}\n";
    run_agent(&cluster, "cart", "--offline", &burst.repeat(25)).await.assert_success();
    run_boot(&cluster, "", &[]).await;
    assert_types(&cluster, &["plan"; 2500]).await;
}

#[tokio::test]
async fn salvages_a_revoked_spool_beyond_the_quota_of_its_key() {
    let cluster = start_cluster(3).await;
    let mut robot = OfflineRobot::open(Platform::system(), &cluster.get_path("cart")).unwrap();
    let payload = Vec::from_iter((0..1_u32 << 18).flat_map(|index| cbb_crypto::sha256(&[&index.to_le_bytes()]).0));
    for _ in 0..22 {
        robot.record(&Event { event_type: "scan", payload: &payload, ..Event::default() }).unwrap();
    }
    robot.shutdown().unwrap();
    cluster.run("robot revoke cart").await.assert_success();
    // Each node has its own quota, and the command fails over.
    for _ in 0..3 {
        cluster.run("robot salvage cart").await.assert_success();
    }
}

#[tokio::test]
async fn node_without_a_peer_leaves_an_invalid_segment_with_its_robot() {
    use cbb_protocol::robot::{NodeMessage, Refusal, RobotMessage};
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(1, "original");
    robot.edit_payload(3);
    let (mut connection, segment) = (robot.connect(0).await, robot.build_segment(2, 3));
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    for index in 1..3 {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    connection.send_message(&RobotMessage::Segment { is_expedited: true }, Some(segment.clone())).await;
    let answer = connection.read_answer().await;
    assert!(matches!(answer, NodeMessage::Refused { refusal: Refusal::Unavailable { .. }, .. }), "{answer:?}");

    cluster.nodes.start_node(1).await.unwrap();
    assert!(matches!(connection.upload(segment).await, Err(Refusal::Invalid { .. })));
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(0)).unwrap();
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    assert_eq!(list_finding_kinds(&cluster).await, ["invalid_segment"]);
}
