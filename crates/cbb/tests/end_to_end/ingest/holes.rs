//! When a hole becomes a finding, and when it must not.

use super::*;
use crate::harness::Workspace;
use crate::operations::backup::destroy_node;
use crate::robot_session::{RunningAgent, run_agent};
use crate::transparency::export_until;

/// Waits until the first node has an undecided declaration on its disk, or has none.
async fn wait_for_declaration(cluster: &TestCluster, should_exist: bool) {
    let directory = cluster.nodes.get_node_data_directory(0).join("quarantine");
    wait_until(&format!("the existence of a declaration is {should_exist}"), async || {
        let mut files = std::fs::read_dir(&directory).ok()?.flatten();
        (files.any(|file| file.path().extension().is_some_and(|extension| extension == "holdings")) == should_exist)
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn reports_each_of_many_gaps() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(139, "a");
    let mut connection = robot.connect(0).await;
    connection
        .upload_all(&Vec::from_iter((1..=70).map(|index| robot.build_segment(2 * index + 1, 2 * index + 1))))
        .await;
    connection.send_message(&robot.declare_holdings(&[], &[]), None).await;
    wait_for_findings(&cluster, &["gap"; 70]).await;
}

#[tokio::test]
async fn keeps_a_declared_loss_until_every_replica_has_answered() {
    let (cluster, mut robot) = start_robot("").await;
    robot.record_events(8, "a");
    cluster.nodes.stop_node(2).await.unwrap();
    let mut connection = robot.connect(0).await;
    connection.send_message(&robot.declare_holdings(&[], &[(0, 10)]), None).await;
    wait_for_declaration(&cluster, true).await;
    assert_eq!(list_findings(&cluster).await, Value::Array(Vec::new()));
    cluster.nodes.kill_node(0).await.unwrap();
    for index in [0, 2] {
        cluster.nodes.start_node(index).await.unwrap();
    }
    wait_for_findings(&cluster, &["recorder_loss"]).await;
}

#[tokio::test]
async fn reports_the_hole_of_a_chain_that_the_robot_no_longer_declares() {
    let (cluster, mut robot) = start_robot("ingest.unserved_backlog_timeout_ms = 1").await;
    robot.record_events(10, "a");
    robot.connect(0).await.upload(robot.build_segment(10, 12)).await.unwrap();
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    run_agent(&cluster, "cart", "", "").await.assert_success();
    let agent = RunningAgent::start(&cluster, "cart", "");
    assert_eq!(wait_for_findings(&cluster, &["chain_restart", "gap"]).await[1]["sequence"], BOOT);
    agent.finish().await;
}

#[tokio::test]
async fn site_budget_withholds_credit_and_keeps_answering() {
    let (cluster, mut robot) = start_robot("").await;
    cluster.run("site update plant --backlog-bytes-per-second 3").await.assert_success();
    let payload = Vec::from_iter((0..1000_u32).flat_map(|index| cbb_crypto::sha256(&[&index.to_le_bytes()]).0));
    (0..2).for_each(|_| robot.record("scan", &payload, |_| {}));
    let mut connection = robot.connect_lane(0, Lane::Backlog).await;
    // The only node with a backlog connection gets the whole budget.
    connection.wait_for_credit(|window_bytes| window_bytes == 3).await;
    for sequence in [3, 4] {
        let message = cbb_protocol::robot::RobotMessage::Segment { is_expedited: false };
        connection.send_message(&message, Some(robot.build_segment(sequence, sequence))).await;
    }
    connection.wait_for_credit(|window_bytes| window_bytes == 0).await;
    for _ in 0..2 {
        assert!(matches!(connection.read_answer().await, NodeMessage::Saved { .. }));
    }
    cluster.run("site update plant --backlog-bytes-per-second 3000000").await.assert_success();
    connection.wait_for_credit(|window_bytes| window_bytes > 3).await;
}

#[tokio::test]
async fn reports_no_loss_while_restored_nodes_lack_their_archive() {
    let workspace = Workspace::new();
    let (archive, unmounted_archive) = (workspace.get_path("archive"), workspace.get_path("unmounted"));
    std::fs::create_dir(&archive).unwrap();
    let cluster = TestCluster::start_in(workspace, 3, "archive.directory = '../../archive'").await;
    cluster.run("site create plant").await.assert_success();
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(8, "a");
    robot.connect(0).await.upload_all(&[robot.genesis_segment.clone(), robot.build_segment(BOOT, 10)]).await;
    wait_until("the entries are logged", async || {
        let selection = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";
        let verdict = export_until(&cluster, selection, "incident.cbb", "robot").await;
        verdict["ranges"].as_array()?.iter().all(|range| range["logged"] == true).then_some(())
    })
    .await;
    cluster.run("archive run --all").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    for (id, options) in [(1, "--control-state"), (2, ""), (3, "")] {
        cluster
            .run(&format!("restore backup --config cluster/node-{id}/node.toml --node node-{id} {options}"))
            .await
            .assert_success();
    }
    std::fs::rename(&archive, &unmounted_archive).unwrap();
    std::fs::create_dir(&archive).unwrap();
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    for index in 0..3 {
        wait_until("the node serves", async || cluster.nodes.get_node_status(index).await.unwrap().details).await;
    }
    let mut connection = robot.connect(0).await;
    connection.send_message(&robot.declare_holdings(&[], &[(0, 10)]), None).await;
    wait_for_declaration(&cluster, true).await;

    std::fs::remove_dir_all(&archive).unwrap();
    std::fs::rename(&unmounted_archive, &archive).unwrap();
    wait_for_declaration(&cluster, false).await;
    let findings = list_findings(&cluster).await;
    assert!(findings.as_array().unwrap().iter().all(|finding| finding["robot"] != "cart"), "{findings}");
}
