//! The marks of a revoked key's events, when a history without the revocation has received those events again.

use super::import::{restore_without_disks, wait_for_copies};
use crate::harness::{TestCluster, wait_until};
use crate::ingest::raw_robot::RawRobot;

const SELECTION: &str = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";

/// Returns a cluster with a backup, and a robot that has uploaded its entries up to 6 since that backup.
async fn start_with_early_events() -> (TestCluster, RawRobot) {
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    robot.record_events(4, "early");
    upload_entries(&cluster, &robot, 6).await;
    (cluster, robot)
}

async fn upload_entries(cluster: &TestCluster, robot: &RawRobot, last_sequence: u64) {
    for segment in [robot.genesis_segment.clone(), robot.build_segment(2, last_sequence)] {
        wait_until("the segment is saved", async || robot.connect(0).await.upload(segment.clone()).await.ok()).await;
    }
    wait_for_copies(cluster).await;
}

/// Restores the backup on empty disks, and keeps the first node's former disk as `name`.
async fn start_new_history(cluster: &TestCluster, name: &str) {
    restore_without_disks(cluster).await;
    std::fs::rename(cluster.get_path("disk-0"), cluster.get_path(name)).unwrap();
    (1..3).for_each(|index| std::fs::remove_dir_all(cluster.get_path(format!("disk-{index}"))).unwrap());
}

async fn revoke_robot(cluster: &TestCluster) {
    cluster.run("robot revoke cart --reason stolen").await.assert_success();
    // The first node confirms its state, and so has the revocation on its disk.
    let client = cluster.nodes.client().with_single_endpoint(0);
    client.get_json::<serde_json::Value>(cbb_api::robots::ROBOTS_PATH).await.unwrap();
}

/// Checks that a query lists the events 3 to 10, and marks those from 7 on.
async fn assert_only_late_events_are_marked(cluster: &TestCluster) {
    let expected = Vec::from_iter((3..=10).map(|sequence| (sequence, sequence > 6)));
    assert_eq!(list_marks(cluster, SELECTION).await, expected);
}

async fn list_marks(cluster: &TestCluster, source: &str) -> Vec<(u64, bool)> {
    let answer = cluster.run(&format!("query {source} --format json")).await.parse_json();
    let get_mark = |event: &serde_json::Value| (event["sequence"].as_u64().unwrap(), event["after_revocation"] == true);
    let mut marks = Vec::from_iter(answer["events"].as_array().unwrap().iter().map(get_mark));
    marks.sort_unstable();
    marks
}

#[tokio::test]
async fn revocation_remembers_the_saved_events_whose_receipts_are_lost() {
    let (cluster, mut robot) = start_with_early_events().await;
    revoke_robot(&cluster).await;
    start_new_history(&cluster, "revoking-disk").await;
    std::fs::remove_dir_all(cluster.get_path("revoking-disk/store")).unwrap();
    robot.record_events(4, "late");
    upload_entries(&cluster, &robot, 10).await;
    cluster.run("node import revoking-disk").await.assert_success();
    assert_only_late_events_are_marked(&cluster).await;
}

#[tokio::test]
async fn import_shows_that_resent_events_precede_a_revocation() {
    let (cluster, mut robot) = start_with_early_events().await;
    start_new_history(&cluster, "receiving-disk").await;
    revoke_robot(&cluster).await;
    start_new_history(&cluster, "revoking-disk").await;
    robot.record_events(4, "late");
    upload_entries(&cluster, &robot, 10).await;
    for disk in ["revoking-disk", "receiving-disk"] {
        cluster.run(&format!("node import {disk}")).await.assert_success();
    }
    assert_only_late_events_are_marked(&cluster).await;
}

#[tokio::test]
async fn late_branch_of_a_fork_does_not_mark_the_earlier_branch() {
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    robot.record_events(2, "common");
    let mut image = robot.clone();
    robot.record_events(2, "early");
    upload_entries(&cluster, &robot, 6).await;
    revoke_robot(&cluster).await;
    start_new_history(&cluster, "revoking-disk").await;
    image.record_events(3, "late");
    upload_entries(&cluster, &image, 7).await;
    cluster.run("node import revoking-disk").await.assert_success();

    cluster.run(&format!("export {SELECTION} --output marks.cbb")).await.assert_success();
    std::fs::write(cluster.get_path("root.json"), cluster.run("trust-root").await.assert_success().stdout).unwrap();
    let expected = [(3, false), (4, false), (5, false), (5, true), (6, false), (6, true), (7, true)];
    for source in [SELECTION, "--bundle marks.cbb --trust-root root.json"] {
        assert_eq!(list_marks(&cluster, source).await, expected, "{source}");
    }
}
