//! The pending uploads of an erasure that a rollback or a restore has undone.

use super::*;
use crate::history::erasure::{erase, list_served_types};
use crate::history::identity::wait_for_problem;
use crate::operations::backup::import::restore_without_disks;

/// Erases a frame that `cart` has not uploaded, and returns its selection.
async fn erase_pending_frame(cluster: &TestCluster) -> String {
    let start = Timestamp::now();
    record_with(cluster, "cart", "--offline", &[json!({"type": "camera", "payload": "frame"})]).await;
    let selection = format!("--site plant --from {start} --to {} --robot cart --type camera", Timestamp::now());
    assert_eq!(erase(cluster, &selection).await["pending_robots"], json!(["cart"]));
    selection
}

async fn assert_frame_is_withheld(cluster: &TestCluster, selection: &str) {
    assert_eq!(list_types(&run_query(cluster, selection).await["events"]), ["camera"]);
    assert_eq!(list_served_types(cluster, selection).await, [""; 0]);
}

#[tokio::test]
async fn imported_erasure_withholds_an_upload_while_deletions_are_paused() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    cluster.run("backup --output backup").await.assert_success();
    let selection = erase_pending_frame(&cluster).await;
    restore_without_disks(&cluster).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("node import disk-0").await.assert_success();
    assert_frame_is_withheld(&cluster, &selection).await;
}

#[tokio::test]
async fn archived_erasure_withholds_an_upload_during_the_gap_of_a_rollback() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    let selection = erase_pending_frame(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    wait_for_problem(&cluster, "rolled back").await;
    record_with(&cluster, "cart", "", &[]).await;
    assert_frame_is_withheld(&cluster, &selection).await;
}
