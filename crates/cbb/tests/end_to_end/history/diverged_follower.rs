//! A rollback of the voters that leaves out a follower.

use super::formats::copy_files;
use super::*;
use crate::operations::list_nodes;
use crate::robot_session::{enroll_robot, run_agent, select_since};

/// One site for each robot gives each node shards, and robots that connect to it first.
const ROBOTS: [&str; 4] = ["north", "south", "east", "west"];

/// Returns four running nodes and the index of the follower. The others have snapshots that lack the robot `forklift`.
async fn start_with_snapshots() -> (TestCluster, usize) {
    let cluster = TestCluster::start_with(4, &format!("{NO_ARCHIVE}[archive]\ndirectory = '../../mount'\n")).await;
    std::fs::create_dir(cluster.get_path("mount")).unwrap();
    for name in ROBOTS {
        cluster.run(&format!("site create {name}")).await.assert_success();
        cluster.run(&format!("robot enroll {name} --site {name} --robot-dir {name}")).await.assert_success();
    }
    let is_adopted = async || (cluster.run("archive run --all").await.status == 0).then_some(());
    wait_until("the archive is adopted", is_adopted).await;
    let follower_index = list_nodes(&cluster).await.iter().position(|node| node["role"] == "follower").unwrap();
    cluster.nodes.stop().await.unwrap();
    for index in 0..4 {
        let directory = cluster.nodes.get_node_data_directory(index);
        copy_files(directory, &directory.with_extension("old"));
    }
    start_nodes(&cluster, 0..4).await;
    cluster.nodes.wait_until_ready().await.unwrap();
    enroll_robot(&cluster, "forklift").await;
    record_with(&cluster, "forklift", "", &[json!({"type": "lift"})]).await;
    archive_everything(&cluster).await;
    assert!(!cluster.run("status").await.stdout.contains("the voters lack"));
    (cluster, follower_index)
}

async fn start_nodes(cluster: &TestCluster, indexes: impl Iterator<Item = usize>) {
    futures::future::try_join_all(indexes.map(|index| cluster.nodes.start_node(index))).await.unwrap();
}

/// Starts the other nodes from their snapshots while the follower is paused, and waits until they have a leader.
async fn roll_back_voters(cluster: &TestCluster, follower_index: usize) {
    cluster.nodes.pause_node(follower_index).unwrap();
    let voter_indexes = (0..4).filter(|index| *index != follower_index);
    for index in voter_indexes.clone() {
        cluster.nodes.kill_node(index).await.unwrap();
        let directory = cluster.nodes.get_node_data_directory(index);
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
    }
    start_nodes(cluster, voter_indexes).await;
    let command = "token create alice --role auditor";
    wait_until("the voters commit", async || (cluster.run(command).await.status == 0).then_some(())).await;
}

async fn query_node(cluster: &TestCluster, index: usize, from: Timestamp) -> Option<Value> {
    let query = json!({"selection": {"site": "plant", "from": from.to_string(), "to": Timestamp::now().to_string()}});
    cluster.nodes.client().with_single_endpoint(index).post_json("/v1/query", &query).await.ok()
}

#[tokio::test]
async fn follower_with_a_later_state_resynchronizes_and_returns_its_robots_and_holds() {
    let start = Timestamp::now();
    let (cluster, follower_index) = start_with_snapshots().await;
    cluster.run(&format!("hold create claim {}", select_since(start))).await.assert_success();
    let follower = cluster.nodes.client().with_single_endpoint(follower_index);
    let holds: Value = follower.get_json("/v1/holds").await.unwrap();
    // Only the follower can then show the rollback.
    std::fs::rename(cluster.get_path("mount"), cluster.get_path("volume")).unwrap();
    roll_back_voters(&cluster, follower_index).await;
    cluster.nodes.resume_node(follower_index).unwrap();

    wait_until("the follower lists the rollback, and the voters have its hold", async || {
        let findings: Value = follower.get_json("/v1/findings").await.ok()?;
        let voter = cluster.nodes.client().with_single_endpoint((follower_index + 1) % 4);
        let has_hold = voter.get_json::<Value>("/v1/holds").await.ok()? == holds;
        (findings.to_string().contains("rolled back") && has_hold).then_some(())
    })
    .await;
    assert!(cluster.run("robot list").await.assert_success().stdout.contains("forklift"));
    // A node that kept running is no evidence that the archive has no later state.
    for index in 0..4 {
        let answer = wait_until("the node answers", async || query_node(&cluster, index, Timestamp::now()).await).await;
        assert_eq!(answer["registry_confirmed"], false, "index={index}");
    }
    let event = json!({"type": "brake"}).to_string();
    for output in futures::future::join_all(ROBOTS.map(|name| run_agent(&cluster, name, "", &event))).await {
        assert_eq!(output.status, 0, "{output:?}");
    }

    std::fs::rename(cluster.get_path("volume"), cluster.get_path("mount")).unwrap();
    wait_until("the follower serves the archived event", async || {
        (list_types(&query_node(&cluster, follower_index, start).await?["events"]) == ["lift"]).then_some(())
    })
    .await;
    for name in ROBOTS {
        let selection = select_since(start).replace("plant", name);
        assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"]);
    }
}
