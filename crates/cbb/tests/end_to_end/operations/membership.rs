//! Shards that split and move, and nodes that join, drain and die.

use serde_json::{Value, json};

use super::workload::Workload;
use super::{list_nodes, list_shards};
use crate::harness::{TestCluster, wait_until};

/// Waits until no shard is being copied and `condition` holds for the shards.
async fn wait_for_shards(cluster: &TestCluster, description: &str, condition: impl Fn(&[Value]) -> bool) {
    wait_until(description, async || {
        let shards = list_shards(cluster).await;
        (shards.iter().all(|shard| shard["copying"] == json!([])) && condition(&shards)).then_some(())
    })
    .await;
}

fn count_shards(shards: &[Value], node: &str) -> usize {
    shards.iter().filter(|shard| shard["replicas"].as_array().unwrap().contains(&json!(node))).count()
}

#[tokio::test]
async fn shards_split_and_follow_joining_and_draining_nodes_under_load() {
    let mut cluster = TestCluster::start().await;
    let workload = Workload::start(&cluster, 4).await;
    cluster.run("node drain node-1").await.assert_error(2, "3 failure domains");

    let split = async {
        cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
        wait_for_shards(&cluster, "each robot has its own shard", |shards| shards.len() == 4).await;
    };
    workload.run_with_queries(&cluster, split).await;

    for _ in 0..3 {
        cluster.nodes.add_node().await.unwrap();
    }
    let is_spread = |shards: &[Value]| (4..=6).all(|id| count_shards(shards, &format!("node-{id}")) > 0);
    workload.run_with_queries(&cluster, wait_for_shards(&cluster, "the new nodes have shards", is_spread)).await;

    // No node that the robots were enrolled with remains.
    let replace_founders = async {
        cluster.run("node remove node-1").await.assert_error(2, "still holds");
        for id in 1..=3 {
            cluster.run(&format!("node drain node-{id} --no-wait")).await.assert_success();
        }
        for id in 1..=3 {
            cluster.run(&format!("node drain node-{id} --timeout 2m")).await.assert_success();
            cluster.run(&format!("node remove node-{id}")).await.assert_success();
            cluster.nodes.kill_node(id - 1).await.unwrap();
        }
    };
    workload.run_with_queries(&cluster, replace_founders).await;
    let nodes = list_nodes(&cluster).await;
    assert_eq!(
        nodes.iter().map(|node| (node["id"].as_u64().unwrap(), node["role"] != "follower")).collect::<Vec<_>>(),
        [(4, true), (5, true), (6, true)]
    );
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn dead_leader_gets_its_third_copies_replaced_under_load() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("placement --replacement-grace 5s --min-shard-load 150 --max-shard-load 150").await.assert_success();
    let workload = Workload::start(&cluster, 4).await;
    let leader = list_nodes(&cluster).await.iter().position(|node| node["role"] == "leader").unwrap();
    let name = format!("node-{}", leader + 1);
    assert!(count_shards(&list_shards(&cluster).await, &name) > 0);

    let lose_two_nodes = async {
        cluster.nodes.kill_node(leader).await.unwrap();
        wait_for_shards(&cluster, "the dead node has no shards", |shards| count_shards(shards, &name) == 0).await;
        // Only the new copies and the new voter make a second loss survivable.
        let second = (leader + 1) % 4;
        cluster.run(&format!("node safe-to-stop node-{} --wait 2m", second + 1)).await.assert_success();
        cluster.nodes.kill_node(second).await.unwrap();
        cluster.run("site create yard").await.assert_success();
    };
    workload.run_with_queries(&cluster, lose_two_nodes).await;
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn recording_and_queries_continue_without_a_raft_majority() {
    let cluster = TestCluster::start_with(6, "").await;
    for id in 4..=6 {
        cluster.run(&format!("node update node-{id} --label location=plant")).await.assert_success();
    }
    cluster.run("site update plant --placement-label location=plant").await.assert_success();
    let workload = Workload::start(&cluster, 2).await;

    let lose_majority = async {
        for index in 0..3 {
            cluster.nodes.kill_node(index).await.unwrap();
        }
        let has_no_leader =
            async || list_nodes(&cluster).await.iter().all(|node| node["role"] != "leader").then_some(());
        wait_until("there is no leader", has_no_leader).await;
        workload.wait_for_progress().await;
        cluster.run("node safe-to-stop node-6").await.assert_error(3, "no majority");
        for index in 0..3 {
            cluster.nodes.start_node(index).await.unwrap();
        }
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    workload.run_with_queries(&cluster, lose_majority).await;
    cluster.run("site create yard").await.assert_success();
    workload.finish(&cluster).await;
}

#[tokio::test]
async fn refuses_operations_on_unknown_or_running_nodes() {
    let cluster = TestCluster::start().await;
    for operation in
        ["drain", "activate", "remove", "declare-lost", "safe-to-stop", "rotate-key", "replace-disk", "update"]
    {
        cluster.run(&format!("node {operation} node-9")).await.assert_error(2, "unknown node \"node-9\"");
    }
    cluster.run("node declare-lost node-2").await.assert_error(2, "node-2 is running");
    cluster.run("node remove node-2").await.assert_error(2, "still votes");
    cluster.run("node update node-2 --address nowhere").await.assert_error(2, "is not HOST:PORT");
    cluster.run("placement --min-shard-load 0").await.assert_error(2, "min_shard_load");
    assert!(list_nodes(&cluster).await.iter().all(|node| node["membership"] == "active"));
}

#[tokio::test]
async fn removes_a_node_straight_after_it_is_declared_lost() {
    let cluster = TestCluster::start_with(4, "").await;
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    let index = list_nodes(&cluster).await.iter().position(|node| node["shard_count"] == 1).unwrap();
    cluster.nodes.kill_node(index).await.unwrap();
    for operation in ["declare-lost", "remove"] {
        cluster.run(&format!("node {operation} node-{}", index + 1)).await.assert_success();
    }
    let shard_counts: Vec<_> = list_nodes(&cluster).await.iter().map(|node| node["shard_count"].clone()).collect();
    assert_eq!(shard_counts, [1, 1, 1]);
}
