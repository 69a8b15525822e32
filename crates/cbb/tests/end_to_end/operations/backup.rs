//! Backup, and restore after the loss of every node.

mod file_owner;
pub mod import;
mod later_changes;
mod node_keys;
mod revocation_marks;
mod shared_keys;
mod surviving_disks;

use std::os::unix::fs::PermissionsExt;

use serde_json::json;

use super::workload::query_site;
use crate::harness::{TestCluster, list_field};

async fn record_event(cluster: &TestCluster, robot: &str, event_type: &str) {
    let input = format!("{}\n", json!({"type": event_type}));
    cluster.run_with_input(["agent", "--stdio", "--robot-dir", robot], &input).await.assert_success();
}

async fn enroll_robot(cluster: &TestCluster, name: &str) {
    cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
}

fn format_restore(index: usize, options: &str) -> String {
    format!("restore backup --config cluster/node-{0}/node.toml --node node-{0} {options}", index + 1)
}

/// Kills node `index`, and deletes its data and its identity.
pub async fn destroy_node(cluster: &TestCluster, index: usize) {
    cluster.nodes.kill_node(index).await.unwrap();
    std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap();
    std::fs::remove_file(&cluster.nodes.get_node_config(index).identity_file).unwrap();
}

/// Restores and starts all nodes, with the control state on the first.
pub async fn restore_cluster(cluster: &TestCluster) {
    restore_cluster_on(cluster, 0).await;
}

async fn restore_cluster_on(cluster: &TestCluster, state_index: usize) {
    restore_directories(cluster, state_index).await;
    start_nodes(cluster).await;
}

/// Runs `cbb restore` for every node, and starts none.
pub async fn restore_directories(cluster: &TestCluster, state_index: usize) {
    for index in 0..cluster.nodes.node_count() {
        let options = if index == state_index { "--control-state" } else { "" };
        cluster.run(&format_restore(index, options)).await.assert_success();
    }
}

async fn start_nodes(cluster: &TestCluster) {
    let indexes = 0..cluster.nodes.node_count();
    for result in futures::future::join_all(indexes.map(|index| cluster.nodes.start_node(index))).await {
        result.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn sole_surviving_node_restores_the_cluster_with_its_data() {
    check_restore_from_sole_survivor(0).await;
}

#[tokio::test]
async fn sole_surviving_node_joins_a_control_state_that_is_restored_on_a_new_machine() {
    check_restore_from_sole_survivor(1).await;
}

async fn check_restore_from_sole_survivor(state_index: usize) {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart", "before").await;
    let is_replicated =
        async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    crate::harness::wait_until("every node has the event", is_replicated).await;
    for index in 1..3 {
        destroy_node(&cluster, index).await;
    }
    cluster
        .run("backup --output backup --as-node cluster/node-1/node.toml")
        .await
        .assert_error(3, "\"node-3\" did not answer");
    cluster.run(&format_restore(0, "--control-state")).await.assert_error(2, "node-1 is running");
    cluster.nodes.stop_node(0).await.unwrap();
    restore_cluster_on(&cluster, state_index).await;

    record_event(&cluster, "cart", "after").await;
    assert_eq!(list_field(&query_site(&cluster).await["events"], "type"), ["before", "after"]);
    surviving_disks::assert_only_restore_gaps(&cluster).await;
}

#[tokio::test]
async fn retention_list_names_the_pause_after_a_restore() {
    let cluster = TestCluster::start().await;
    let is_paused = async || cluster.run("retention list").await.assert_success().stdout.contains("is paused");
    let has_status_line = async || cluster.run("status").await.assert_success().stdout.contains("paused at least");
    assert!(!is_paused().await && !has_status_line().await);
    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    assert!(is_paused().await && has_status_line().await);
}

#[tokio::test]
async fn restore_refuses_a_damaged_backup_and_a_wrong_node() {
    let cluster = TestCluster::start().await;
    cluster.run("backup --output backup").await.assert_success();
    let path = cluster.get_path("backup");
    assert_eq!(std::fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let restore = "restore backup --config cluster/node-1/node.toml --node";
    cluster.run(&format!("{restore} node-9")).await.assert_error(2, "the backup has node-1, node-2, node-3");
    cluster.run(&format!("{restore} node-2")).await.assert_error(2, "is not the identity of this node");
    cluster.run(&format!("{restore} node-1")).await.assert_error(2, "node-1 is running");

    let bytes = std::fs::read(&path).unwrap();
    let variants: [(&[u8], &str); 4] = [
        (&bytes[..bytes.len() - 1], "is damaged"),
        (&bytes[..20], "is damaged"),
        (b"cbb backup 5\n", "another format version"),
        (b"", "not a cbb backup"),
    ];
    for (contents, expected_message) in variants {
        std::fs::write(&path, contents).unwrap();
        cluster.run(&format!("{restore} node-1")).await.assert_error(2, expected_message);
    }
}
