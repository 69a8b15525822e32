//! Restores and rollbacks to a time before a change of the nodes' keys.

use jiff::Timestamp;
use serde_json::Value;

use super::{destroy_node, enroll_robot, record_event, restore_cluster, start_nodes};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::operations::list_nodes;
use crate::robot_faults::copy_directory;
use crate::robot_session::{list_finding_kinds, run_agent, run_query, select_since};

async fn rotate_node_keys(cluster: &TestCluster) {
    for id in 1..=3 {
        cluster.run(&format!("node rotate-key node-{id}")).await.assert_success();
    }
}

async fn list_public_keys(cluster: &TestCluster) -> Vec<Value> {
    list_nodes(cluster).await.iter().map(|node| node["public_key"].clone()).collect()
}

#[tokio::test]
async fn surviving_disks_return_the_audit_entries_of_later_node_keys() {
    let cluster = TestCluster::start().await;
    cluster.run("backup --output backup").await.assert_success();
    let start = Timestamp::now();
    rotate_node_keys(&cluster).await;
    // A process signs its audit chain with the key of its start.
    cluster.nodes.stop().await.unwrap();
    start_nodes(&cluster).await;
    cluster.run(&format!("hold create claim {}", select_since(start))).await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;

    wait_until("the entry is listed and committed", async || {
        let output = cluster.run("audit --action hold.create --format json").await;
        (serde_json::from_str::<Value>(&output.stdout).ok()?["entries"][0]["committed"] == true).then_some(())
    })
    .await;
}

#[tokio::test]
async fn robot_that_pins_only_lost_node_keys_uploads_its_spool_once_it_has_the_new_keys() {
    let cluster = TestCluster::start_with(3, "[archive]\ndirectory = '../..'\n").await;
    cluster.run("backup --output backup").await.assert_success();
    rotate_node_keys(&cluster).await;
    let (robots, start) = (["cart", "door"], Timestamp::now());
    for robot in robots {
        enroll_robot(&cluster, robot).await;
        record_event(&cluster, robot, "archived").await;
        run_agent(&cluster, robot, "", r#"{"command": "rotate_key"}"#).await.assert_success();
    }
    let lost_keys = list_public_keys(&cluster).await;
    wait_until("every replica has the events", async || {
        (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(())
    })
    .await;
    // The restore would report a log that ends after the archive's part of it.
    crate::history::wait_until_logged(&cluster, &select_since(start)).await;
    cluster.run("archive run --all").await.assert_success();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    for robot in robots {
        let output = run_agent(&cluster, robot, "--drain-timeout 1", r#"{"type": "spooled"}"#).await;
        assert_eq!(output.status, 3, "{output:?}");
    }

    // The two procedures of docs/operations.md.
    enroll_robot(&cluster, "cart").await;
    let config_path = cluster.get_path("door/robot.toml");
    let mut config = std::fs::read_to_string(&config_path).unwrap();
    for (lost_key, new_key) in lost_keys.iter().zip(list_public_keys(&cluster).await) {
        config = config.replace(lost_key.as_str().unwrap(), new_key.as_str().unwrap());
    }
    std::fs::write(config_path, config).unwrap();
    for robot in robots {
        run_agent(&cluster, robot, "", "").await.assert_success();
        let answer = run_query(&cluster, &format!("{} --robot {robot}", select_since(start))).await;
        assert_eq!(list_field(&answer["events"], "type"), ["archived", "spooled"]);
    }
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
#[should_panic(expected = "the robot pins lost keys")]
async fn known_issue_robot_that_pins_only_later_node_keys_uploads_after_a_total_loss() {
    let cluster = TestCluster::start_with(3, "[archive]\ndirectory = '../..'\n").await;
    cluster.run("backup --output backup").await.assert_success();
    rotate_node_keys(&cluster).await;
    enroll_robot(&cluster, "cart").await;
    let pinned_keys = list_public_keys(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;

    assert_eq!(list_public_keys(&cluster).await, pinned_keys, "the robot pins lost keys");
    record_event(&cluster, "cart", "brake").await;
}

#[tokio::test]
async fn nodes_register_their_keys_again_after_a_rollback() {
    let cluster = TestCluster::start().await;
    let directories = [0, 1, 2].map(|index| cluster.nodes.get_node_data_directory(index));
    cluster.nodes.stop().await.unwrap();
    directories.iter().for_each(|directory| copy_directory(directory, &directory.with_extension("old")));
    start_nodes(&cluster).await;
    rotate_node_keys(&cluster).await;
    let expected_keys = list_public_keys(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    for directory in directories {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
    }
    start_nodes(&cluster).await;

    wait_until("the keys are current", async || (list_public_keys(&cluster).await == expected_keys).then_some(()))
        .await;
    cluster.run("backup --output backup --as-node cluster/node-1/node.toml").await.assert_success();
}

#[tokio::test]
async fn surviving_disks_return_the_certificate_authority_of_a_later_removal() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("backup --output backup").await.assert_success();
    let discover_certificate = async |output: &str| {
        cluster.run(&format!("discover --output {output}")).await.assert_success();
        cbb_api::ClientConfig::load(&cluster.get_path(output)).unwrap().ca_certificate
    };
    for command_line in ["node drain node-4", "node remove node-4"] {
        cluster.run(command_line).await.assert_success();
    }
    let first_certificate = discover_certificate("first.toml").await;
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;

    // The file has no token, so a node that it trusts answers with this error.
    let is_trusted =
        async || cluster.run("status --config first.toml").await.stderr.contains("no credential").then_some(());
    wait_until("the client trusts the restored nodes", is_trusted).await;
    // The disks return the removal too. Node-4 has received the recovered key, so that removal replaces the authority.
    wait_until("node-4 is removed again", async || {
        let output = cluster.run("node list").await;
        (output.status == 0 && !output.stdout.lines().any(|line| line.contains("node-4") && !line.contains("removed")))
            .then_some(())
    })
    .await;
    // The answering node can still have the certificate that it issued before the removal.
    let attempt_count = std::cell::Cell::new(0);
    wait_until("the authority is replaced", async || {
        let output = format!("second-{}.toml", attempt_count.replace(attempt_count.get() + 1));
        (discover_certificate(&output).await != first_certificate).then_some(())
    })
    .await;
    wait_until("the client trusts the new authority", is_trusted).await;
}
