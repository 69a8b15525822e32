//! `cbb node import` of a data directory that a restore has left behind.

use serde_json::json;

use super::{destroy_node, enroll_robot, record_event, restore_cluster};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::operations::workload::query_site;
use crate::robot_session::run_agent;

#[tokio::test]
async fn import_returns_the_registry_and_the_compacted_records_of_a_disk_and_names_its_damage() {
    let cluster = TestCluster::start_with(3, "[archive]\nlocal_compaction = true\n").await;
    enroll_robot(&cluster, "gate").await;
    cluster.run("token create alice --role operator --output alice.toml").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let wait_for_copies = || {
        wait_until("every replica has the events", async || {
            (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(())
        })
    };
    record_event(&cluster, "cart", "cold").await;
    wait_for_copies().await;
    cluster.run("archive run --all").await.assert_success();
    let lines = format!("{}\n{}\n", json!({"command": "rotate_key"}), json!({"type": "hot"}));
    run_agent(&cluster, "cart", "", &lines).await.assert_success();
    cluster
        .run("hold create claim --site plant --from 2020-01-01T00:00:00Z --to 2020-01-02T00:00:00Z")
        .await
        .assert_success();
    for command in ["robot revoke gate --reason stolen", "token revoke alice"] {
        cluster.run(command).await.assert_success();
    }
    wait_for_copies().await;
    let expected_events = query_site(&cluster).await["events"].take();
    cluster.run("node import cluster/node-1/data").await.assert_error(2, "stop that node");
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        let directory = cluster.nodes.get_node_data_directory(index);
        std::fs::rename(directory, cluster.get_path(format!("disk-{index}"))).unwrap();
        std::fs::create_dir(directory).unwrap();
    }
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;

    cluster.run("--config alice.toml node import disk-0").await.assert_error(1, "role");
    cluster.run("node import cart").await.assert_error(2, "no control state and no records");
    std::fs::remove_dir_all(cluster.get_path("disk-0/cold")).unwrap();
    cluster.run("node import disk-0").await.assert_error(3, "is not in the data directory");
    assert_eq!(list_field(&query_site(&cluster).await["events"], "type"), ["hot"]);
    cluster.run("node import disk-1").await.assert_success();
    let events = query_site(&cluster).await["events"].take();
    for field in ["hash", "robot"] {
        assert_eq!(list_field(&events, field), list_field(&expected_events, field));
    }
    record_event(&cluster, "cart", "later").await;
    assert!(cluster.run("hold list").await.assert_success().stdout.contains("claim"));
    assert!(cluster.run("robot list").await.assert_success().stdout.contains("revoked"));
    cluster.run("--config alice.toml node list").await.assert_error(1, "revoked");

    let other_cluster = TestCluster::start_with(1, "").await;
    let import = format!("node import {}", cluster.get_path("disk-1").display());
    other_cluster.run(&import).await.assert_error(2, "belongs to fleet");
}
