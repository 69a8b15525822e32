//! Imports of the disks of a history that a rollback has lost.

use std::collections::BTreeMap;

use cbb_format::{ChainId, SequenceSet, StreamClass};
use cbb_platform::Platform;
use cbb_storage::{Store, StoreConfig};

use super::*;

/// Replaces `http.limits` in the configuration of each node. It takes effect at the node's next start.
fn set_http_limits(cluster: &TestCluster, limits: &str) {
    for index in 0..3 {
        let path = cluster.nodes.get_node_config_path(index);
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        config["http"].as_table_mut().unwrap().insert("limits".into(), toml::Value::Table(limits.parse().unwrap()));
        std::fs::write(&path, config.to_string()).unwrap();
    }
}

#[tokio::test]
async fn import_sends_a_state_beyond_the_request_size_and_waits_for_the_rate_limit() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    cluster.run("token create importer --role administrator --output importer.toml").await.assert_success();
    save_data_directories(&cluster).await;
    let properties = json!({"name": "dock-7", "comment": "x".repeat(200_000)});
    let features = json!([{"type": "Feature", "geometry": null, "properties": properties}]);
    let map = json!({"type": "FeatureCollection", "features": features});
    std::fs::write(cluster.get_path("map.geojson"), map.to_string()).unwrap();
    cluster.run("site create depot --map map.geojson").await.assert_success();
    let start = record_brake_event(&cluster).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    set_http_limits(&cluster, "request_bytes = 20000\nrequests_per_second = 5\nrequest_burst = 5");
    // The status requests of `restart_nodes` would exceed the rate limit.
    cluster.nodes.stop().await.unwrap();
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    wait_until("a node answers", async || cluster.nodes.client().get_json::<Value>("/v1/sites").await.ok()).await;

    for index in 0..3 {
        let directory = cluster.nodes.get_node_data_directory(index).with_extension("old");
        cluster.run(&format!("--config importer.toml node import {}", directory.display())).await.assert_success();
    }
    set_http_limits(&cluster, "");
    restart_nodes(&cluster, |_| ()).await;
    assert!(cluster.run("site list --format json").await.assert_success().stdout.contains("dock-7"));
    assert_import_serves_event(&cluster, 0..0, start).await;
}

#[tokio::test]
async fn import_that_is_killed_before_its_records_are_saved_leaves_the_gap_open() {
    let cluster = start_with_old_directories().await;
    let start = record_brake_event(&cluster).await;
    let is_copied = async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("every replica has the event", is_copied).await;
    restart_nodes(&cluster, swap_with_old_directory).await;
    wait_for_gap_states(&cluster, &["open"]).await;
    // Full disks accept the merge of the state, and refuse the records.
    let faults_path = cluster.get_path("cluster/faults.json");
    NodeFaults { available_bytes: Some(100 << 20), ..NodeFaults::default() }.write_file(&faults_path).unwrap();
    for index in 0..3 {
        crate::node_faults::wait_for_problem(&cluster, index, "disk is full").await;
    }

    let directory = cluster.nodes.get_node_data_directory(0).with_extension("old");
    let mut import = cluster.build_command(["node", "import", directory.to_str().unwrap()]).spawn().unwrap();
    let awaits_disks = async || cluster.run("status").await.stdout.contains("in another history").then_some(());
    wait_until("the state is merged", awaits_disks).await;
    assert!(cluster.run("robot list").await.assert_success().stdout.contains("door"));
    import.kill().await.unwrap();
    assert_eq!(list_gap_states(&cluster).await, ["open"]);

    NodeFaults::default().write_file(&faults_path).unwrap();
    assert_import_serves_event(&cluster, 0..3, start).await;
    assert_eq!(list_gap_states(&cluster).await, ["closed"]);
    assert!(!has_pending_import(&cluster).await);
}

#[tokio::test]
async fn import_copies_the_archived_records_that_the_replicas_do_not_find() {
    import_unindexed_records().await;
}

#[tokio::test]
#[should_panic(expected = "an object with expired payloads remains")]
async fn known_issue_retention_deletes_the_first_objects_of_copied_records() {
    let (cluster, objects) = import_unindexed_records().await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 3).await;
    wait_until("a pass succeeds", async || (cluster.run("retention apply").await.status == 0).then_some(())).await;
    assert!(objects.iter().all(|path| !path.exists()), "an object with expired payloads remains");
}

/// The replicas look for a robot's archived records under its id, which an import changes if the id is taken.
/// Also returns the objects that had those records before the import.
async fn import_unindexed_records() -> (TestCluster, Vec<PathBuf>) {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    archive_everything(&cluster).await;
    save_data_directories(&cluster).await;
    let list_entries = || [find_files(&cluster, "/catalog/"), find_files(&cluster, "/mirror/")].concat();
    let (known_entries, known_objects) = (list_entries(), find_files(&cluster, "/objects/"));
    let start = record_brake_event(&cluster).await;
    let is_copied = async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("every replica has the event", is_copied).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    let mut later_entries = list_entries();
    later_entries.retain(|entry| !known_entries.contains(entry));
    assert!(!later_entries.is_empty());
    later_entries.iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    let later_objects = find_files(&cluster, "/objects/").into_iter().filter(|object| !known_objects.contains(object));
    let later_objects = later_objects.map(|(_, path)| path).collect();
    restart_nodes(&cluster, swap_with_old_directory).await;

    assert_import_serves_event(&cluster, 0..3, start).await;
    (cluster, later_objects)
}

/// Returns the sequences of each chain in the store of the stopped node's `directory`.
async fn read_stored_chains(directory: &Path) -> BTreeMap<ChainId, SequenceSet> {
    let store = Store::open_read_only(&Platform::system(), StoreConfig::new(directory.join("store"))).await.unwrap();
    let streams = store.list_all_stored_streams().into_iter().filter(|stream| stream.key.class == StreamClass::Sealed);
    streams.map(|stream| (stream.key.chain, stream.ranges.iter().map(|range| range.sequences).collect())).collect()
}

#[tokio::test]
async fn import_of_a_disk_of_the_same_history_returns_its_log_records() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "brake"})]).await;
    let is_copied = async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("every replica has the records", is_copied).await;
    save_data_directories(&cluster).await;
    erase_stores(&cluster).await;
    import_old_directory(&cluster, 0).await;
    cluster.nodes.stop().await.unwrap();

    let expected = read_stored_chains(&cluster.nodes.get_node_data_directory(0).with_extension("old")).await;
    assert!(expected.len() > 1, "the disk has no chain of the log");
    let mut missing = expected;
    for index in 0..3 {
        for (chain, sequences) in read_stored_chains(cluster.nodes.get_node_data_directory(index)).await {
            missing.entry(chain).and_modify(|missing| *missing = missing.subtract(&sequences));
        }
    }
    assert!(missing.values().all(SequenceSet::is_empty), "{missing:?}");
}

#[tokio::test]
async fn import_repeats_the_removal_of_a_node_once_its_shards_have_moved() {
    let cluster = TestCluster::start_with(4, NO_ARCHIVE).await;
    enroll_robot(&cluster, "cart").await;
    let start = record_brake_event(&cluster).await;
    let shards = cluster.run("placement --format json").await.parse_json()["shards"].take();
    let name = shards[0]["replicas"][0].as_str().unwrap();
    cluster.nodes.stop().await.unwrap();
    (0..4).for_each(|index| save_data_directory(&cluster, index));
    cluster.run("cluster start --data-dir cluster").await.assert_success();
    for command in ["drain", "remove"].map(|verb| format!("node {verb} {name}")) {
        wait_until(&command, async || (cluster.run(&command).await.status == 0).then_some(())).await;
    }
    cluster.nodes.stop().await.unwrap();
    (0..4).for_each(|index| swap_with_old_directory(cluster.nodes.get_node_data_directory(index)));
    futures::future::try_join_all((0..4).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();

    for index in 0..4 {
        import_old_directory(&cluster, index).await;
    }
    let config = cluster.get_path(format!("cluster/{name}/node.toml"));
    assert_ne!(cluster.run(&format!("backup --as-node {} --output backup", config.display())).await.status, 0);
    wait_until("the node is removed", async || {
        let list = cluster.run("node list --format json").await.parse_json();
        let is_member = |node: &Value| node["name"] == name && node["status"] != "removed";
        (!list["nodes"].as_array().unwrap().iter().any(is_member)).then_some(())
    })
    .await;
    assert_import_serves_event(&cluster, 0..0, start).await;
}
