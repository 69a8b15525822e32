//! Nodes that run again after their removal.

use std::collections::BTreeSet;

use serde_json::json;

use super::list_shards;
use super::workload::query_site;
use crate::harness::{TestCluster, list_field, wait_until};
use crate::investigation::list_reasons;
use crate::robot_session::{enroll_robot, list_finding_kinds, run_agent};

/// Pauses and removes two replicas of a robot's shard. Returns their indexes too.
async fn remove_two_replicas(has_archive: bool) -> (TestCluster, BTreeSet<usize>) {
    let cluster = TestCluster::start_with(5, if has_archive { "[archive]\ndirectory = '../..'\n" } else { "" }).await;
    wait_until("every node votes", async || {
        (!cluster.run("node list").await.assert_success().stdout.contains("follower")).then_some(())
    })
    .await;
    enroll_robot(&cluster, "cart").await;
    run_agent(&cluster, "cart", "", "").await.assert_success();
    let replicas = list_shards(&cluster).await[0]["replicas"].to_string();
    let removed = BTreeSet::from_iter((0..5).filter(|index| replicas.contains(&format!("node-{}", index + 1))).take(2));
    wait_until("every replica has the genesis entry", async || {
        (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(())
    })
    .await;
    if has_archive {
        cluster.run("archive run --all").await.assert_success();
    }
    for index in &removed {
        cluster.nodes.pause_node(*index).unwrap();
    }
    for verb in ["declare-lost", "remove"] {
        for command in removed.iter().map(|index| format!("node {verb} node-{}", index + 1)) {
            wait_until(&command, async || (cluster.run(&command).await.status == 0).then_some(())).await;
        }
    }
    (cluster, removed)
}

/// With `has_archive`, the removed nodes reach no member.
async fn assert_removed_nodes_acknowledge_nothing(has_archive: bool) {
    let (cluster, removed) = remove_two_replicas(has_archive).await;
    let members = (0..5).filter(|index| !removed.contains(index));
    if has_archive {
        wait_until("the removals are archived", async || {
            (cluster.run("archive run --all").await.status == 0).then_some(())
        })
        .await;
        for index in members.clone() {
            cluster.nodes.stop_node(index).await.unwrap();
        }
    }

    for index in &removed {
        cluster.nodes.resume_node(*index).unwrap();
        wait_until("the node has learned of its removal", async || {
            let log = std::fs::read_to_string(cluster.nodes.get_node_log_path(*index)).unwrap();
            log.contains("accepts no more events").then_some(())
        })
        .await;
    }
    let event = r#"{"type": "brake"}"#;
    if has_archive {
        assert_eq!(run_agent(&cluster, "cart", "--drain-timeout 8", event).await.status, 3);
        for index in members {
            cluster.nodes.start_node(index).await.unwrap();
        }
    }
    run_agent(&cluster, "cart", "", if has_archive { "" } else { event }).await.assert_success();
    for index in &removed {
        cluster.nodes.kill_node(*index).await.unwrap();
    }
    wait_until("the members serve the event", async || {
        (list_field(&query_site(&cluster).await["events"], "type") == ["brake"]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn removed_nodes_that_reach_a_member_acknowledge_nothing() {
    assert_removed_nodes_acknowledge_nothing(false).await;
}

#[tokio::test]
async fn removed_nodes_that_reach_only_the_archive_acknowledge_nothing() {
    assert_removed_nodes_acknowledge_nothing(true).await;
}

/// Lets two removed replicas acknowledge an event while they reach no member. Then kills them, and starts the members.
async fn acknowledge_on_removed_nodes() -> (TestCluster, BTreeSet<usize>) {
    let (cluster, removed) = remove_two_replicas(false).await;
    let members = (0..5).filter(|index| !removed.contains(index));
    for index in members.clone() {
        cluster.nodes.stop_node(index).await.unwrap();
    }
    removed.iter().for_each(|index| cluster.nodes.resume_node(*index).unwrap());
    run_agent(&cluster, "cart", "--drain-timeout 150", r#"{"type": "brake"}"#).await.assert_success();
    for index in &removed {
        cluster.nodes.kill_node(*index).await.unwrap();
    }
    futures::future::try_join_all(members.clone().map(|index| cluster.nodes.start_node(index))).await.unwrap();
    for index in members {
        cluster.nodes.wait_until_node_ready(index).await.unwrap();
    }
    let answer = query_site(&cluster).await;
    assert_eq!((&answer["events"], list_reasons(&answer)), (&json!([]), vec!["cart replicas_unavailable".to_owned()]));
    assert!(find_pending_import(&cluster).await.is_some());
    (cluster, removed)
}

/// Returns the name of the import that `cbb status --check` reports.
async fn find_pending_import(cluster: &TestCluster) -> Option<String> {
    let output = cluster.run("status --check").await;
    assert!(output.stdout.contains("Robots"), "{output:?}");
    let (_, rest) = output.stdout.split_once("cbb node abandon-import ")?;
    assert_ne!(output.status, 0);
    Some(rest.split_once('`')?.0.to_owned())
}

async fn assert_event_is_served(cluster: &TestCluster) {
    let answer = query_site(cluster).await;
    assert_eq!(list_field(&answer["events"], "type"), ["brake"]);
    assert!(!list_reasons(&answer).contains(&"cart replicas_unavailable".to_owned()), "{answer}");
}

#[tokio::test]
async fn removed_nodes_hand_off_what_they_acknowledged_and_redirect_their_robot() {
    let (cluster, removed) = acknowledge_on_removed_nodes().await;
    for index in &removed {
        cluster.nodes.start_node(*index).await.unwrap();
    }
    for index in &removed {
        wait_until("the node has handed off its records", async || {
            let log = std::fs::read_to_string(cluster.nodes.get_node_log_path(*index)).unwrap();
            log.contains("has handed off its records").then_some(())
        })
        .await;
        let client = cluster.nodes.client().with_single_endpoint(*index);
        let error = client.get_json::<serde_json::Value>("/v1/status").await.unwrap_err();
        assert!(error.to_string().contains("was removed"), "{error}");
    }
    wait_until("the import has ended", async || find_pending_import(&cluster).await.is_none().then_some(())).await;
    assert_event_is_served(&cluster).await;
    let audit = cluster.run("audit").await.stdout;
    assert_eq!(["node.hand_off", "node.finish_hand_off"].map(|action| audit.matches(action).count() >= 2), [true; 2]);

    // Like a robot of a warehouse, this one knows only removed nodes.
    let path = cluster.get_path("cart/robot.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    let is_removed = |node: &toml::Value| {
        removed
            .iter()
            .any(|index| node["address"] == cluster.nodes.get_node_config(*index).listen_address.to_string().into())
    };
    config["nodes"].as_array_mut().unwrap().retain(is_removed);
    std::fs::write(path, config.to_string()).unwrap();
    std::fs::remove_file(cluster.get_path("cart/placement.toml")).unwrap();
    run_agent(&cluster, "cart", "--drain-timeout 150", r#"{"type": "stop"}"#).await.assert_success();
    assert_eq!(list_field(&query_site(&cluster).await["events"], "type"), ["brake", "stop"]);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn import_of_a_removed_node_serves_what_it_acknowledged() {
    let (cluster, removed) = acknowledge_on_removed_nodes().await;
    let directory = cluster.nodes.get_node_data_directory(*removed.first().unwrap());
    let read_files = || {
        let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().map(Result::unwrap);
        Vec::from_iter(entries.map(|entry| (std::fs::read(entry.path()).ok(), entry.into_path())))
    };
    let (expected_files, import) = (read_files(), format!("node import {}", directory.display()));
    assert!(!cluster.run(&import).await.assert_success().stdout.starts_with("Saved 0 "));
    assert_event_is_served(&cluster).await;
    assert_eq!(find_pending_import(&cluster).await, None);

    assert!(cluster.run(&import).await.assert_success().stdout.starts_with("Saved 0 "));
    assert!(read_files() == expected_files, "the import changed its directory");
    assert_eq!(cluster.run("audit").await.stdout.matches("node.import").count(), 2);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn robot_ends_the_wait_for_lost_replicas_and_a_later_import_annotates_its_loss() {
    let (cluster, removed) = acknowledge_on_removed_nodes().await;
    run_agent(&cluster, "cart", "", "").await.assert_success();
    wait_until("the robot is resolved", async || find_pending_import(&cluster).await.is_none().then_some(())).await;
    assert_eq!(list_finding_kinds(&cluster).await, ["recorder_loss"]);

    let directory = cluster.nodes.get_node_data_directory(*removed.last().unwrap());
    cluster.run(&format!("node import {}", directory.display())).await.assert_success();
    assert_event_is_served(&cluster).await;
    assert!(cluster.run("findings --format json").await.stdout.contains("an import has returned"));
}

#[tokio::test]
async fn abandoned_import_of_lost_replicas_becomes_a_finding() {
    let (cluster, removed) = remove_two_replicas(false).await;
    for index in removed {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    // The commit of the second declaration starts the import, and precedes both removals.
    let name = find_pending_import(&cluster).await.expect("the import is pending");
    let command = format!("node abandon-import {name}");
    cluster.run(&command).await.assert_success();
    wait_until("the import has ended", async || find_pending_import(&cluster).await.is_none().then_some(())).await;
    let answer = query_site(&cluster).await;
    assert_eq!(
        (list_field(&answer["findings"], "kind"), list_field(&answer["findings"], "robot")),
        (vec!["recorder_loss"], vec!["cart"])
    );
    cluster.run(&command).await.assert_error(2, "is pending");
}

#[tokio::test]
#[should_panic(expected = "no import awaits the only copy")]
async fn known_issue_earlier_image_of_a_whole_machine_beside_a_lost_replica_starts_an_import() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let (machine, image) = (cluster.nodes.get_node_data_directory(1).parent().unwrap(), cluster.get_path("image"));
    cluster.nodes.stop_node(1).await.unwrap();
    crate::robot_faults::copy_directory(machine, &image);
    cluster.nodes.start_node(1).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    cluster.nodes.stop_node(0).await.unwrap();
    run_agent(&cluster, "cart", "", &json!({"type": "brake"}).to_string()).await.assert_success();
    for index in [1, 2] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    std::fs::remove_dir_all(machine).unwrap();
    std::fs::rename(image, machine).unwrap();
    futures::future::try_join_all((0..2).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    let declare_lost = async || (cluster.run("node declare-lost node-3").await.status == 0).then_some(());
    wait_until("the node is declared lost", declare_lost).await;
    let awaits_disks = async || cluster.run("status").await.stdout.contains("awaits the disks of node-2, node-3");
    wait_until("the replicas have recovered, or an import is pending", async || {
        let answer = query_site(&cluster).await;
        (!answer["incomplete"].to_string().contains("replicas_unavailable") || awaits_disks().await).then_some(())
    })
    .await;
    assert!(awaits_disks().await, "no import awaits the only copy");
}

#[tokio::test]
async fn earlier_image_beside_a_lost_replica_starts_an_import_and_a_restart_does_not() {
    for is_rolled_back in [true, false] {
        let cluster = TestCluster::start().await;
        enroll_robot(&cluster, "cart").await;
        let (directory, image) = (cluster.nodes.get_node_data_directory(1), cluster.get_path("image"));
        cluster.nodes.stop_node(1).await.unwrap();
        crate::robot_faults::copy_directory(directory, &image);
        cluster.nodes.start_node(1).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        cluster.nodes.stop_node(0).await.unwrap();
        run_agent(&cluster, "cart", "", &json!({"type": "brake"}).to_string()).await.assert_success();
        for index in [1, 2] {
            cluster.nodes.kill_node(index).await.unwrap();
        }
        if is_rolled_back {
            std::fs::remove_dir_all(directory).unwrap();
            std::fs::rename(image, directory).unwrap();
        }
        futures::future::try_join_all((0..2).map(|index| cluster.nodes.start_node(index))).await.unwrap();
        let declare_lost = async || (cluster.run("node declare-lost node-3").await.status == 0).then_some(());
        wait_until("the node is declared lost", declare_lost).await;
        let awaits_disks = async || cluster.run("status").await.stdout.contains("awaits the disks of node-2, node-3");
        if is_rolled_back {
            wait_until("an import is pending", async || awaits_disks().await.then_some(())).await;
            cluster.run("node import cluster/node-3/data").await.assert_success();
        }
        let has_event = async || (list_field(&query_site(&cluster).await["events"], "type") == ["brake"]).then_some(());
        wait_until("the event is served", has_event).await;
        assert!(!awaits_disks().await);
    }
}
