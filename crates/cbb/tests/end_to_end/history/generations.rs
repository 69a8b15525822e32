//! The directories of a versioned bucket that collect delete markers.

use std::sync::atomic::Ordering;

use futures::StreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;

use super::bucket::find_objects;
use super::faulty_proxy::FaultyProxy;
use super::formats::copy_files;
use super::identity::wait_for_problem;
use super::seaweed::Seaweed;
use super::*;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::robot_session::enroll_robot;

/// More than SeaweedFS lists in its first page.
const DELETION_COUNT: usize = 1010;

/// Adds [`DELETION_COUNT`] deleted files to each of `directories`, whose names sort before the cluster's own.
async fn add_deleted_files(store: &Seaweed, directories: &[&str]) {
    let bucket = &store.create_client();
    let marker = find_objects(bucket, "/identity/").await.remove(0);
    let root = marker.as_ref().split_once("/identity/").unwrap().0;
    let paths = directories.iter().flat_map(|directory| {
        (0..DELETION_COUNT).map(move |index| ObjectPath::from(format!("{root}/{directory}/0-{index:04}")))
    });
    let add_file = |path| async move {
        bucket.put(&path, "old".into()).await.unwrap();
        bucket.delete(&path).await.unwrap();
    };
    futures::stream::iter(paths).for_each_concurrent(8, add_file).await;
}

/// Waits until a change and a pass succeed without a listing of the files of [`add_deleted_files`].
async fn wait_for_short_listings(cluster: &TestCluster, proxy: &FaultyProxy) {
    let probe = async || {
        proxy.max_listed_deletions.store(0, Ordering::Relaxed);
        let is_archived = cluster.run("archive run --all").await.status == 0;
        (is_archived && proxy.max_listed_deletions.load(Ordering::Relaxed) < 100).then_some(())
    };
    wait_until("no listing reads the old delete markers", probe).await;
}

#[tokio::test]
async fn listings_leave_old_delete_markers_behind_and_still_reveal_a_rollback() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}{}", store.format_settings(&url)), &["cart"]).await;
    archive_after_recording(&cluster).await;
    restart_nodes(&cluster, |directory| copy_files(directory, &directory.with_extension("old"))).await;
    enroll_robot(&cluster, "door").await;
    cluster.nodes.stop().await.unwrap();
    add_deleted_files(&store, &["positions", "control", "uploads/1"]).await;

    // Upload markers rotate at most once a day.
    advance_clocks(&cluster, 2).await;
    wait_for_short_listings(&cluster, &proxy).await;
    restart_nodes(&cluster, |directory| {
        std::fs::remove_dir_all(directory).unwrap();
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
    })
    .await;
    wait_for_problem(&cluster, "rolled back").await;
}

async fn archive_after_recording(cluster: &TestCluster) -> Incident {
    let incident = Incident::record(cluster, &[json!({"type": "brake", "payload": 1})]).await;
    archive_everything(cluster).await;
    incident
}

#[tokio::test]
async fn restore_finds_the_state_in_a_later_generation_behind_delete_markers() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let ((proxy, url), bucket) = (FaultyProxy::start(&store).await, store.create_client());
    let cluster = TestCluster::start_with(3, &store.format_settings(&url)).await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let incident = archive_after_recording(&cluster).await;
    add_deleted_files(&store, &["control"]).await;
    restart_nodes(&cluster, |_| ()).await;
    wait_for_short_listings(&cluster, &proxy).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    for path in find_objects(&bucket, "/control/").await {
        bucket.delete(&path).await.unwrap();
    }

    restore_cluster(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}

#[tokio::test]
#[should_panic(expected = "a scrub lists old delete markers")]
async fn known_issue_scrub_passes_over_no_delete_markers_of_objects() {
    let store = Seaweed::start(false).await.expect("a scrub lists old delete markers, which only SeaweedFS can show");
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}{}", store.format_settings(&url)), &["cart"]).await;
    archive_after_recording(&cluster).await;
    let object = find_objects(&store.create_client(), "/objects/").await.remove(0);
    let shard = object.as_ref().split_once("/objects/").unwrap().1.split_once('/').unwrap().0;
    add_deleted_files(&store, &[&format!("objects/{shard}")]).await;
    for _ in 0..2 {
        proxy.max_listed_deletions.store(0, Ordering::Relaxed);
        cluster.run("scrub").await.assert_success();
    }
    assert!(proxy.max_listed_deletions.load(Ordering::Relaxed) < 100, "a scrub lists old delete markers");
}
