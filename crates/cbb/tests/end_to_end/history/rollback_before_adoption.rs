//! Data directories that are older than the adoption of the configured archive.

use super::formats::copy_files;
use super::identity::{configure_node, wait_for_problem, wait_until_healthy};
use super::*;
use crate::robot_session::{enroll_robot, run_agent};

const ENROLMENT: &str = "robot enroll door --site plant --robot-dir door";

/// Stops the nodes, copies their data directories to ones with `extension`, and starts them.
async fn save_snapshots(cluster: &TestCluster, extension: &str) {
    restart_nodes(cluster, |directory| copy_files(directory, &directory.with_extension(extension))).await;
}

/// Returns a stopped cluster that has archived a state with one more robot than the snapshots `before` and `after`
/// its adoption. Each node has the snapshot that `extensions` names.
async fn roll_back_cluster(extensions: [&str; 3]) -> TestCluster {
    let cluster = start_with_robots("", &["cart"]).await;
    save_snapshots(&cluster, "before").await;
    for index in 0..3 {
        configure_node(&cluster, index, Some("mount")).await;
    }
    wait_until_healthy(&cluster).await;
    cluster.run("archive run --all").await.assert_success();
    save_snapshots(&cluster, "after").await;
    enroll_robot(&cluster, "forklift").await;
    record_with(&cluster, "forklift", "", &[json!({"type": "lift"})]).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    for (index, extension) in extensions.into_iter().enumerate() {
        let directory = cluster.nodes.get_node_data_directory(index);
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension(extension), directory).unwrap();
    }
    cluster
}

async fn start_nodes(cluster: &TestCluster) {
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
}

async fn is_registry_confirmed(cluster: &TestCluster, index: usize) -> bool {
    let (client, time) = (cluster.nodes.client().with_single_endpoint(index), Timestamp::now().to_string());
    let query = json!({"selection": {"site": "plant", "from": time, "to": time}});
    let answer = wait_until("the node answers", async || client.post_json::<Value>("/v1/query", &query).await.ok());
    answer.await["registry_confirmed"] == true
}

#[tokio::test]
async fn rollback_to_before_the_adoption_is_reported_and_keeps_recording() {
    let cluster = roll_back_cluster(["before"; 3]).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "brake"})]).await;
    // The nodes cannot adopt the archive again while one of them objects.
    let path = cluster.nodes.get_node_config_path(2);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("../../mount", "../../missing")).unwrap();
    start_nodes(&cluster).await;
    wait_for_problem(&cluster, "rolled back").await;
    assert_eq!(run_agent(&cluster, "cart", "", "").await.status, 0);
    assert!(!is_registry_confirmed(&cluster, 0).await);
    let answer =
        run_query(&cluster, &format!("--site plant --from {start} --to {} --type brake", Timestamp::now())).await;
    assert_eq!(list_types(&answer["events"]), ["brake"]);
}

#[tokio::test]
async fn rollback_to_before_the_adoption_confirms_and_enrols_nothing_during_an_outage() {
    for extensions in [["before"; 3], ["after", "after", "before"]] {
        let cluster = roll_back_cluster(extensions).await;
        std::fs::rename(cluster.get_path("mount"), cluster.get_path("volume")).unwrap();
        start_nodes(&cluster).await;
        wait_for_problem(&cluster, "cannot use the archive").await;
        cluster.run(ENROLMENT).await.assert_error(1, "cannot rule out a rollback");
        for index in 0..3 {
            assert!(!is_registry_confirmed(&cluster, index).await, "index={index} of {extensions:?}");
        }
        std::fs::rename(cluster.get_path("volume"), cluster.get_path("mount")).unwrap();
        wait_for_problem(&cluster, "rolled back").await;
    }
}

#[tokio::test]
async fn rolling_addition_of_an_unreachable_archive_keeps_enrolments_and_a_confirmed_registry() {
    let cluster = start_with_robots("", &["cart"]).await;
    for index in 0..3 {
        cluster.nodes.stop_node(index).await.unwrap();
        let path = cluster.nodes.get_node_config_path(index);
        let config = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("{config}\n[archive]\ndirectory = '../../missing'\n")).unwrap();
        cluster.nodes.start_node(index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        let is_confirmed = async || is_registry_confirmed(&cluster, index).await.then_some(());
        wait_until("the registry is confirmed", is_confirmed).await;
    }
    cluster.run(ENROLMENT).await.assert_success();
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
}
