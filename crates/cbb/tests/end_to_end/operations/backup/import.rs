//! `cbb node import` of a data directory that a restore has left behind.

use cbb_fleet_simulator::NodeFaults;
use jiff::Timestamp;
use serde_json::json;

use super::{destroy_node, enroll_robot, record_event, restore_cluster};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::node_faults::{FAULT_SETTING, set_faults, wait_for_problem};
use crate::operations::workload::query_site;
use crate::robot_faults::copy_directory;
use crate::robot_session::{run_agent, select_since};

pub async fn wait_for_copies(cluster: &TestCluster) {
    wait_until("every replica has the events", async || {
        (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(())
    })
    .await;
}

/// Moves the data directory of each node to `disk-INDEX`, and restores the cluster on empty ones.
pub async fn restore_without_disks(cluster: &TestCluster) {
    cluster.nodes.stop().await.unwrap();
    for index in 0..3 {
        let directory = cluster.nodes.get_node_data_directory(index);
        std::fs::rename(directory, cluster.get_path(format!("disk-{index}"))).unwrap();
        std::fs::create_dir(directory).unwrap();
        destroy_node(cluster, index).await;
    }
    restore_cluster(cluster).await;
}

#[tokio::test]
async fn import_returns_the_branch_of_a_fork_whose_other_branch_is_archived() {
    let cluster = TestCluster::start_with(3, "[archive]\ndirectory = '../..'\n").await;
    enroll_robot(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    record_event(&cluster, "cart", "common").await;
    copy_directory(&cluster.get_path("cart"), &cluster.get_path("image"));
    // The archived branch is the longer one.
    for _ in 0..3 {
        record_event(&cluster, "cart", "archived").await;
    }
    wait_for_copies(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    record_event(&cluster, "image", "branch").await;
    wait_for_copies(&cluster).await;
    let list_sorted_types = async || {
        let mut types =
            Vec::from_iter(list_field(&query_site(&cluster).await["events"], "type").into_iter().map(str::to_owned));
        types.sort();
        types
    };
    let expected_types = ["archived", "archived", "archived", "branch", "common"];
    assert_eq!(list_sorted_types().await, expected_types);
    restore_without_disks(&cluster).await;
    assert!(!list_sorted_types().await.contains(&"branch".to_owned()));

    for index in 0..2 {
        cluster.run(&format!("node import disk-{index}")).await.assert_success();
    }
    assert_eq!(list_sorted_types().await, expected_types);
}

#[tokio::test]
async fn import_of_an_old_disk_revives_no_payload_that_a_later_disk_has_expired() {
    let cluster = TestCluster::start_with(3, "[archive]\nlocal_compaction = true\n").await;
    enroll_robot(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    run_agent(&cluster, "cart", "", &json!({"type": "scan", "payload": "secret"}).to_string()).await.assert_success();
    wait_for_copies(&cluster).await;
    cluster.nodes.stop_node(2).await.unwrap();
    copy_directory(cluster.nodes.get_node_data_directory(2), &cluster.get_path("old-disk"));
    cluster.nodes.start_node(2).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let read_payload = async || {
        let answer = query_site(&cluster).await;
        assert_eq!(list_field(&answer["events"], "type"), ["scan"]);
        answer["events"][0]["payload_base64"].clone()
    };
    assert!(read_payload().await.is_string());
    cluster.run("retention set --type scan --max-age 1s").await.assert_success();
    wait_until("the payload has expired", async || {
        cluster.run("retention apply").await.assert_success();
        read_payload().await.is_null().then_some(())
    })
    .await;
    restore_without_disks(&cluster).await;

    cluster.run("node import old-disk").await.assert_success();
    // No disk that the cluster has seen knows of the expiry.
    assert!(read_payload().await.is_string());
    for disk in ["disk-0", "old-disk"] {
        cluster.run(&format!("node import {disk}")).await.assert_success();
        assert_eq!(read_payload().await, json!(null));
    }
}

#[tokio::test]
async fn import_withholds_and_then_expires_what_an_unknown_hold_does_not_cover() {
    let settings = format!("{FAULT_SETTING}\n[archive]\nlocal_compaction = true\n");
    let (cluster, start) = (TestCluster::start_with(3, &settings).await, Timestamp::now());
    for robot in ["cart", "gate"] {
        enroll_robot(&cluster, robot).await;
    }
    cluster.run("backup --output backup").await.assert_success();
    for robot in ["cart", "gate"] {
        let event = json!({"type": "scan", "payload": "secret"}).to_string();
        run_agent(&cluster, robot, "", &event).await.assert_success();
    }
    let selection = select_since(start);
    wait_for_copies(&cluster).await;
    cluster.nodes.stop_node(2).await.unwrap();
    copy_directory(cluster.nodes.get_node_data_directory(2), &cluster.get_path("old-disk"));
    cluster.nodes.start_node(2).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let list_robots_with_payload = async || {
        let mut events = query_site(&cluster).await["events"].take();
        assert_eq!(list_field(&events, "type"), ["scan"; 2]);
        events.as_array_mut().unwrap().retain(|event| event["payload_base64"].is_string());
        Vec::from_iter(list_field(&events, "robot").into_iter().map(str::to_owned))
    };
    cluster.run("retention set --type scan --max-age 1s").await.assert_success();
    wait_until("the payloads have expired", async || {
        cluster.run("retention apply").await.assert_success();
        list_robots_with_payload().await.is_empty().then_some(())
    })
    .await;
    // The old disk lacks the system entries of this run.
    run_agent(&cluster, "cart", "", "").await.assert_success();
    wait_for_copies(&cluster).await;
    restore_without_disks(&cluster).await;
    cluster.run("node import old-disk").await.assert_success();
    cluster.run(&format!("hold create claim {selection} --robot gate")).await.assert_success();
    assert_eq!(list_robots_with_payload().await, ["cart", "gate"]);

    // Full disks accept the merge of the state, and delay the records, so the hold cannot be evaluated.
    for index in 0..3 {
        set_faults(&cluster, index, NodeFaults { available_bytes: Some(100 << 20), ..NodeFaults::default() });
        wait_for_problem(&cluster, index, "disk is full").await;
    }
    let is_deferred = async || cluster.run("status").await.stdout.contains("until every hold has been evaluated");
    let check_deferral = async {
        wait_until("the expiries are deferred", async || is_deferred().await.then_some(())).await;
        assert_eq!(list_robots_with_payload().await, [""; 0]);
        assert!(is_deferred().await);
        (0..3).for_each(|index| set_faults(&cluster, index, NodeFaults::default()));
    };
    tokio::join!(cluster.run("node import disk-0"), check_deferral);
    wait_until("the import succeeds", async || (cluster.run("node import disk-0").await.status == 0).then_some(()))
        .await;
    // What the hold needs is served while the rest waits for the robots that have not sealed its window.
    let is_served = async || (list_robots_with_payload().await == ["gate"]).then_some(());
    wait_until("the held payload is served", is_served).await;
    crate::investigation::close_window(&cluster, start, &["cart", "gate"]).await;
    wait_until("the holds have been evaluated", async || (!is_deferred().await).then_some(())).await;
    assert_eq!(list_robots_with_payload().await, ["gate"]);
}

#[tokio::test]
async fn import_returns_the_registry_and_the_compacted_records_of_a_disk_and_names_its_damage() {
    let cluster = TestCluster::start_with(3, "[archive]\nlocal_compaction = true\n").await;
    enroll_robot(&cluster, "gate").await;
    cluster.run("token create alice --role operator --output alice.toml").await.assert_success();
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_event(&cluster, "cart", "cold").await;
    wait_for_copies(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    let lines = format!("{}\n{}\n", json!({"command": "rotate_key"}), json!({"type": "hot"}));
    run_agent(&cluster, "cart", "", &lines).await.assert_success();
    cluster
        .run("hold create claim --site plant --from 2020-01-01T00:00:00Z --to 2020-01-02T00:00:00Z")
        .await
        .assert_success();
    let tokens = cluster.run("token list --format json").await.parse_json()["tokens"].take();
    let token = tokens.as_array().unwrap().iter().find(|token| token["name"] == "alice").unwrap();
    for command in ["robot revoke gate --reason stolen", &format!("token revoke {}", token["id"].as_str().unwrap())] {
        cluster.run(command).await.assert_success();
    }
    wait_for_copies(&cluster).await;
    let expected_events = query_site(&cluster).await["events"].take();
    cluster.run("node import cluster/node-1/data").await.assert_error(2, "stop that node");
    restore_without_disks(&cluster).await;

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

    let other_cluster = TestCluster::start().await;
    let import = format!("node import {}", cluster.get_path("disk-1").display());
    other_cluster.run(&import).await.assert_error(2, "belongs to fleet");
}
