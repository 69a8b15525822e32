//! Rollbacks for which the nodes have no evidence at their start.

use super::*;
use crate::history::identity::wait_until_healthy;

/// Replaces the old directory of the stopped node `index` with a copy of its data directory.
fn save_data_directory(cluster: &TestCluster, index: usize) {
    let directory = cluster.nodes.get_node_data_directory(index);
    _ = std::fs::remove_dir_all(directory.with_extension("old"));
    copy_files(directory, &directory.with_extension("old"));
}

async fn assert_event_is_not_acknowledged(cluster: &TestCluster) {
    let output = run_agent(cluster, "cart", "--drain-timeout 150", &json!({"type": "brake"}).to_string()).await;
    assert_ne!(output.status, 0, "the rolled-back cluster acknowledged an event");
}

#[tokio::test]
#[should_panic(expected = "the rolled-back cluster acknowledged an event")]
async fn known_issue_rollback_to_after_the_latest_marker_acknowledges_events() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
    let read_archive = || {
        let files = [find_files(&cluster, "/control/0"), find_files(&cluster, "/progress/")].concat();
        Vec::from_iter(files.into_iter().map(|(_, path)| std::fs::read(path).unwrap()))
    };
    wait_until("the archive shows nothing of an acknowledged event", async || {
        cluster.nodes.stop().await.unwrap();
        let contents = read_archive();
        (0..3).for_each(|index| save_data_directory(&cluster, index));
        futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
        record_with(&cluster, "door", "", &[json!({"type": "lost"})]).await;
        futures::future::try_join_all((0..3).map(|index| cluster.nodes.kill_node(index))).await.unwrap();
        (read_archive() == contents).then_some(())
    })
    .await;
    roll_back_data_directories(&cluster).await;
    assert_event_is_not_acknowledged(&cluster).await;
}

/// The three nodes see the same as a warehouse that is cut off.
#[tokio::test]
#[should_panic(expected = "the rolled-back cluster acknowledged an event")]
async fn known_issue_rolled_back_minority_acknowledges_events() {
    let (cluster, indexes) = (TestCluster::start_with(6, DIRECTORY_ARCHIVE).await, 3..6);
    for index in indexes.clone() {
        cluster.run(&format!("node update node-{} --label location=plant", index + 1)).await.assert_success();
    }
    cluster.run("site update plant --placement-label location=plant").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    record_with(&cluster, "cart", "", &[]).await;
    wait_until("the other nodes have a majority of the votes", async || {
        let list = cluster.run("node list --format json").await.parse_json();
        list_field(&list["nodes"], "role")[3..].contains(&"follower").then_some(())
    })
    .await;
    wait_until_healthy(&cluster).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    indexes.clone().for_each(|index| save_data_directory(&cluster, index));
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    enroll_robot(&cluster, "door").await;
    record_with(&cluster, "door", "", &[]).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    for index in indexes {
        swap_with_old_directory(cluster.nodes.get_node_data_directory(index));
        cluster.nodes.start_node(index).await.unwrap();
    }
    assert_event_is_not_acknowledged(&cluster).await;
}

#[tokio::test]
#[should_panic(expected = "the held payload is deleted")]
async fn known_issue_retention_after_a_rollback_without_archive_or_witness_ignores_a_lost_hold() {
    let settings = format!("{NO_ARCHIVE}[archive]\ninterval_s = 1\nretention_interval_s = 1\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "brake", "payload": "hard"})]).await;
    cluster.run("retention set --type brake --max-age 1d").await.assert_success();
    save_data_directories(&cluster).await;
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    roll_back_data_directories(&cluster).await;
    advance_clocks(&cluster, 8).await;
    // A fix of the issue makes this wait time out.
    let get_reason = async || list_reasons(&run_query(&cluster, &incident.selection).await).pop();
    assert_ne!(wait_until("the rule is applied", get_reason).await, "cart expired", "the held payload is deleted");
}
