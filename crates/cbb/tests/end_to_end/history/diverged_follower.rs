//! A rollback of the voters that leaves out a follower.

use super::formats::copy_files;
use super::identity::wait_for_problem;
use super::*;
use crate::operations::backup::restore_cluster;
use crate::operations::list_nodes;
use crate::robot_session::{enroll_robot, run_agent};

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

/// Starts the other nodes from their snapshots while the follower is paused, and resumes it once they have a leader.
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
    cluster.nodes.resume_node(follower_index).unwrap();
}

/// Waits until the follower reports its divergence, and a voter lists the rollback.
async fn wait_for_rollback_report(cluster: &TestCluster, follower_index: usize) {
    crate::node_faults::wait_for_problem(cluster, follower_index, "the voters lack").await;
    let voter = cluster.nodes.client().with_single_endpoint((follower_index + 1) % 4);
    wait_until("the voters have recorded the rollback", async || {
        let findings: Value = voter.get_json("/v1/findings").await.ok()?;
        findings.to_string().contains("rolled back").then_some(())
    })
    .await;
}

#[tokio::test]
async fn follower_with_a_later_state_is_reported_and_acknowledges_nothing_until_a_restore() {
    let (cluster, follower_index) = start_with_snapshots().await;
    let start = Timestamp::now();
    roll_back_voters(&cluster, follower_index).await;
    wait_for_rollback_report(&cluster, follower_index).await;
    let event = json!({"type": "brake"}).to_string();
    let runs = ROBOTS.map(|name| run_agent(&cluster, name, "--drain-timeout 3", &event));
    for output in futures::future::join_all(runs).await {
        assert_eq!(output.status, 3, "{output:?}");
    }

    cluster.run("backup --output backup").await.assert_success();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    for name in ROBOTS {
        record_with(&cluster, name, "", &[]).await;
        let selection = crate::robot_session::select_since(start).replace("plant", name);
        assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"]);
    }
}

#[tokio::test]
async fn running_follower_is_no_evidence_against_a_rollback_of_the_voters() {
    let (cluster, follower_index) = start_with_snapshots().await;
    std::fs::rename(cluster.get_path("mount"), cluster.get_path("volume")).unwrap();
    roll_back_voters(&cluster, follower_index).await;
    wait_for_problem(&cluster, "the voters lack").await;
    let time = Timestamp::now().to_string();
    let query = json!({"selection": {"site": "plant", "from": time, "to": time}});
    for index in 0..4 {
        let client = cluster.nodes.client().with_single_endpoint(index);
        let answer: Value = client.post_json("/v1/query", &query).await.unwrap();
        assert_eq!(answer["registry_confirmed"], false, "index={index}");
    }
}

#[tokio::test]
#[should_panic(expected = "the follower omits the rollback")]
async fn known_issue_findings_of_a_diverged_follower_omit_the_rollback() {
    let (cluster, follower_index) = start_with_snapshots().await;
    roll_back_voters(&cluster, follower_index).await;
    wait_for_rollback_report(&cluster, follower_index).await;
    let follower = cluster.nodes.client().with_single_endpoint(follower_index);
    let findings: Value =
        wait_until("the follower answers", async || follower.get_json("/v1/findings").await.ok()).await;
    assert!(findings.to_string().contains("rolled back"), "the follower omits the rollback: {findings}");
}
