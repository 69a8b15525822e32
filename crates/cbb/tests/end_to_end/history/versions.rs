//! Delete markers and overwrites in a versioned bucket, where no node knows the id of the intact version.

use object_store::ObjectStoreExt;

use super::bucket::find_objects;
use super::faulty_proxy::{Fault, FaultyProxy};
use super::seaweed::Seaweed;
use super::*;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::robot_session::enroll_robot;

async fn delete_objects(store: &Seaweed, pattern: &str) {
    let bucket = store.create_client();
    for path in find_objects(&bucket, pattern).await {
        bucket.delete(&path).await.unwrap();
    }
}

async fn overwrite_objects(store: &Seaweed, pattern: &str) {
    let bucket = store.create_client();
    for path in find_objects(&bucket, pattern).await {
        bucket.put(&path, "overwritten".into()).await.unwrap();
    }
}

/// Checks `incident` from the current versions alone, which are all that a lifecycle rule leaves.
async fn assert_current_versions_suffice(cluster: &TestCluster, proxy: &FaultyProxy, incident: &Incident) {
    proxy.set_fault(Some(Fault::UnknownVersions));
    erase_stores(cluster).await;
    assert!(run_query(cluster, &incident.selection).await["events"] == incident.events);
    assert!(cluster.run("scrub").await.assert_success().stdout.contains(" 0 damaged"));
}

#[tokio::test]
async fn restore_finds_every_file_behind_its_delete_marker() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = TestCluster::start_with(3, &store.format_settings(&url)).await;
    cluster.run("backup --output backup").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    delete_objects(&store, "cbb/").await;

    restore_cluster(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
    cluster.run("scrub").await.assert_success();
    assert_current_versions_suffice(&cluster, &proxy, &incident).await;
}

#[tokio::test]
async fn restore_finds_the_state_after_a_page_of_deleted_copies() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (cluster, bucket) =
        (TestCluster::start_with(3, &store.format_settings(&store.endpoint)).await, store.create_client());
    cluster.run("backup --output backup").await.assert_success();
    let copy = wait_until("the state is archived", async || find_objects(&bucket, "/control/").await.pop()).await;
    let add_deleted_copy = async |index: usize| {
        let path = format!("{copy}{index:04}").into();
        bucket.put(&path, "old".into()).await.unwrap();
        bucket.delete(&path).await.unwrap();
    };
    futures::StreamExt::for_each_concurrent(futures::stream::iter(0..1000), 4, add_deleted_copy).await;
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}

#[tokio::test]
async fn versioning_that_is_enabled_late_protects_earlier_files() {
    for is_overwritten in [false, true] {
        let Some(store) = Seaweed::start(false).await else { return };
        let (proxy, url) = FaultyProxy::start(&store).await;
        let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
        let incident = Incident::record(&cluster, &create_events("lidar")).await;
        archive_everything(&cluster).await;
        store.enable_versioning().await;
        for pattern in ["/objects/", "/parity/", "/catalog/", "/mirror/"] {
            match is_overwritten {
                true => overwrite_objects(&store, pattern).await,
                false => delete_objects(&store, pattern).await,
            }
        }
        erase_stores(&cluster).await;
        assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
        cluster.run("scrub").await.assert_success();
        assert_current_versions_suffice(&cluster, &proxy, &incident).await;
    }
}

#[tokio::test]
async fn copy_with_another_version_id_is_found_behind_its_delete_marker() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (cluster, bucket) =
        (start_with_robots(&store.format_settings(&store.endpoint), &["cart"]).await, store.create_client());
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    // What a move to another bucket leaves.
    let path = find_objects(&bucket, "/objects/").await.remove(0);
    let object = bucket.get(&path).await.unwrap();
    let version = object.meta.version.clone().unwrap();
    bucket.put(&path, object.bytes().await.unwrap().into()).await.unwrap();
    store.send_request(&format!("/{path}?versionId={version}"), &["-X", "DELETE"]).await.unwrap();
    bucket.delete(&path).await.unwrap();

    restart_nodes(&cluster, |_| ()).await;
    cluster.run("scrub").await.assert_success();
    incident.assert_unchanged(&cluster).await;
}

#[tokio::test]
async fn scrub_computes_no_parity_from_an_overwrite_after_a_read_error() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for pattern in ["/objects/", "/parity/"] {
        overwrite_objects(&store, pattern).await;
    }
    proxy.set_fault(Some(Fault::ThrottledVersions));
    assert_eq!(cluster.run("scrub").await.status, 1);
    proxy.set_fault(None);
    cluster.run("scrub").await.assert_success();
    assert_current_versions_suffice(&cluster, &proxy, &incident).await;
}

#[tokio::test]
async fn archive_works_without_the_permission_to_list_versions_and_scrub_names_it() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let (proxy, url) = FaultyProxy::start(&store).await;
    proxy.set_fault(Some(Fault::DeniedVersionListing));
    let cluster = start_with_robots(&store.format_settings(&url), &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    delete_objects(&store, "/objects/").await;
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
    cluster.run("scrub").await.assert_error(1, "ListBucketVersions");
    proxy.set_fault(None);
    assert_current_versions_suffice(&cluster, &proxy, &incident).await;
}

#[tokio::test]
async fn backup_from_before_the_archive_finds_the_state_behind_its_delete_marker() {
    let Some(store) = Seaweed::start(false).await else { return };
    store.enable_versioning().await;
    let cluster = TestCluster::start_with(3, "[archive]\n").await;
    cluster.run("backup --output backup").await.assert_success();
    restart_nodes(&cluster, |directory| {
        let (path, settings) = (directory.with_file_name("node.toml"), store.format_settings(&store.endpoint));
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("[archive]\n", &settings)).unwrap();
    })
    .await;
    wait_until("the archive is adopted", async || find_objects(&store.create_client(), "/control/").await.pop()).await;
    enroll_robot(&cluster, "cart").await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    delete_objects(&store, "/control/").await;

    restore_cluster(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}
