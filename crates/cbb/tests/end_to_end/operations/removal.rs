//! Nodes that run again after their removal.

use std::collections::BTreeSet;

use super::list_shards;
use super::workload::query_site;
use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::{enroll_robot, run_agent};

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

#[tokio::test]
#[should_panic(expected = "the removed nodes acknowledged an event")]
async fn known_issue_removed_nodes_that_are_cut_off_acknowledge_events() {
    let (cluster, removed) = remove_two_replicas(false).await;
    for index in (0..5).filter(|index| !removed.contains(index)) {
        cluster.nodes.stop_node(index).await.unwrap();
    }
    removed.iter().for_each(|index| cluster.nodes.resume_node(*index).unwrap());
    let output = run_agent(&cluster, "cart", "--drain-timeout 150", r#"{"type": "brake"}"#).await;
    assert_ne!(output.status, 0, "the removed nodes acknowledged an event");
}
