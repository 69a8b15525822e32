//! `cbb scrub`, and queries over damaged history.

use super::*;

/// Inverts one byte in the middle of the largest file whose path contains `pattern`.
fn invert_byte(cluster: &TestCluster, pattern: &str) {
    invert_middle_byte(find_files(cluster, pattern).remove(0));
}

fn invert_middle_byte((length, path): (u64, PathBuf)) {
    use std::os::unix::fs::FileExt;
    let byte = std::fs::read(&path).unwrap()[length as usize / 2];
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[!byte], length / 2).unwrap();
}

async fn assert_scrub_repairs(cluster: &TestCluster) {
    let output = cluster.run("scrub").await.assert_success().stdout;
    assert!(!output.contains(" 0 damaged"), "{output}");
    let output = cluster.run("scrub").await.assert_success().stdout;
    assert!(output.contains(" 0 damaged"), "{output}");
}

#[tokio::test]
async fn scrub_repairs_a_data_file_and_a_compacted_object_from_peers() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    assert!(run_job(&cluster, "scrub", "checked_bytes").await > 3 * EVENT_COUNT * PAYLOAD_BYTES);
    invert_byte(&cluster, ".data");
    assert_scrub_repairs(&cluster).await;
    archive_everything(&cluster).await;
    for node in ["node-1", "node-2", "node-3"] {
        invert_byte(&cluster, &format!("{node}/data/cold/objects/"));
        assert_scrub_repairs(&cluster).await;
    }
    incident.assert_unchanged(&cluster).await;
    assert_eq!(list_finding_kinds(&cluster).await, ["storage_damage"]);
}

#[tokio::test]
async fn scrub_expects_no_repair_of_a_shard_that_the_node_has_left() {
    let cluster = TestCluster::start_with(5, NO_ARCHIVE).await;
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    record_with(&cluster, "cart", "", &create_events("lidar")).await;
    let has_three_copies = async || run_job(&cluster, "scrub", "checked_bytes").await > 3 * EVENT_COUNT * PAYLOAD_BYTES;
    wait_until("every replica has a data file", async || has_three_copies().await.then_some(())).await;
    let get_shard = async || cluster.run("placement --format json").await.parse_json()["shards"][0].take();
    let [former, remaining, _]: [String; 3] = serde_json::from_value(get_shard().await["replicas"].take()).unwrap();
    let get_index = |name: &str| name["node-".len()..].parse::<usize>().unwrap() - 1;
    cluster.nodes.kill_node(get_index(&former)).await.unwrap();
    cluster.run("placement --replacement-grace 5s").await.assert_success();
    wait_until("the shard has moved", async || {
        let shard = get_shard().await;
        (shard["copying"] == json!([]) && !shard["replicas"].as_array()?.contains(&json!(former))).then_some(())
    })
    .await;
    cluster.run("placement --replacement-grace 1h").await.assert_success();
    // The node keeps its copy until every replica has adopted it.
    cluster.nodes.kill_node(get_index(&remaining)).await.unwrap();
    let mut files = find_files(&cluster, &format!("{former}/data/store/")).into_iter();
    invert_middle_byte(files.find(|(_, path)| path.extension() == Some("data".as_ref())).unwrap());
    cluster.nodes.start_node(get_index(&former)).await.unwrap();

    let damage = wait_until("the node takes part in a scrub", async || {
        let status: Value = serde_json::from_str(&cluster.run("scrub --format json").await.stdout).ok()?;
        let node = status["nodes"].as_array()?.iter().find(|node| node["node"] == former && node["error"].is_null())?;
        node["damage"].as_array().cloned()
    })
    .await;

    assert!(!damage.is_empty() && damage.iter().all(|report| report["repaired"] == true), "{damage:?}");
}

#[tokio::test]
async fn scrub_restores_the_catalogue_from_the_nodes_and_their_indexes_from_the_catalogue() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    invert_byte(&cluster, "/catalog/");
    assert_scrub_repairs(&cluster).await;
    for (_, path) in find_files(&cluster, ".index").iter().filter(|(_, path)| path.iter().any(|name| name == "node-2"))
    {
        std::fs::write(path, "damaged").unwrap();
    }
    assert_scrub_repairs(&cluster).await;
    wait_for_all_nodes(&cluster, "the extents are imported", |status| status.archived_bytes > 0).await;
    incident.assert_unchanged(&cluster).await;
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}

#[tokio::test]
async fn damaged_archive_object_and_its_parity_are_restored_from_each_other() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let path = find_files(&cluster, "/objects/").remove(0).1;
    let original = std::fs::read(&path).unwrap();

    invert_byte(&cluster, "/parity/");
    assert_scrub_repairs(&cluster).await;
    let mut damaged = original[..original.len() - 100].to_vec();
    damaged[300_000..][..4096].fill(0);
    std::fs::write(&path, damaged).unwrap();
    assert_scrub_repairs(&cluster).await;
    assert!(std::fs::read(&path).unwrap() == original, "the scrub did not restore the bytes");

    invert_byte(&cluster, "/objects/");
    restart_nodes(&cluster, |_| ()).await;
    incident.assert_unchanged(&cluster).await;
    assert!(std::fs::read(&path).unwrap() == original, "the query did not restore the bytes");
    assert_eq!(list_finding_kinds(&cluster).await, ["storage_damage"]);
}

#[tokio::test]
async fn irreparable_archive_object_is_named_and_is_served_again_once_it_is_restored() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    let start = Timestamp::now();
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    let site = close_window(&cluster, start, &["cart", "door"]).await;
    wait_until_logged(&cluster, &site).await;
    archive_everything(&cluster).await;
    let path = find_files(&cluster, "/objects/").remove(0).1;
    let original = std::fs::read(&path).unwrap();
    std::fs::write(&path, [&original[..300_000], &[0; 100_000], &original[400_000..]].concat()).unwrap();
    restart_nodes(&cluster, |_| ()).await;

    let answer = run_query(&cluster, &site).await;
    assert_eq!(answer["covered"], json!(["door"]));
    assert_eq!(list_reasons(&answer), ["cart replicas_unavailable"]);
    let output = cluster.run("scrub").await;
    assert!(output.status == 1 && output.stdout.contains("NOT REPAIRED"), "{output:?}");
    assert_eq!(list_finding_kinds(&cluster).await, ["storage_damage"]);

    std::fs::write(&path, original).unwrap();
    cluster.run("scrub").await.assert_success();
    incident.assert_unchanged(&cluster).await;
}

fn delete_files(cluster: &TestCluster, pattern: &str) {
    let files = find_files(cluster, pattern);
    assert!(!files.is_empty(), "{pattern}");
    files.iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
}

#[tokio::test]
async fn history_survives_the_loss_of_the_indexes_on_all_replicas() {
    for node_settings in [DIRECTORY_ARCHIVE, NO_ARCHIVE] {
        let cluster = start_with_robots(node_settings, &["cart"]).await;
        let incident = Incident::record(&cluster, &create_events("lidar")).await;
        archive_everything(&cluster).await;
        cluster.nodes.stop().await.unwrap();
        delete_files(&cluster, ".index");
        restart_nodes(&cluster, |_| ()).await;
        incident.assert_unchanged(&cluster).await;

        // The same while the nodes run.
        delete_files(&cluster, ".index");
        assert_scrub_repairs(&cluster).await;
        incident.assert_unchanged(&cluster).await;
    }
}

#[tokio::test]
async fn deleted_catalogue_entry_is_read_from_its_mirror_and_restored() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    for pattern in ["/catalog/", "/mirror/"] {
        delete_files(&cluster, pattern);
        erase_stores(&cluster).await;
        assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
        cluster.run("scrub").await.assert_success();
        assert_eq!(find_files(&cluster, pattern).len(), 1);
    }
    for pattern in ["/catalog/", "/mirror/"] {
        delete_files(&cluster, pattern);
    }
    assert_scrub_repairs(&cluster).await;
    erase_stores(&cluster).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}

#[tokio::test]
async fn object_that_neither_the_catalogue_nor_an_index_names_is_not_blamed_on_the_robot() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    let path = find_files(&cluster, "/catalog/").remove(0).1;
    let entry = std::fs::read(&path).unwrap();
    cluster.nodes.stop().await.unwrap();
    for pattern in ["/catalog/", "/mirror/", "/store/"] {
        delete_files(&cluster, pattern);
    }
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    let has_finding = async || cluster.run("findings").await.stdout.contains("storage_damage").then_some(());
    wait_until("the lost entry is a finding", has_finding).await;
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart replicas_unavailable"]);

    std::fs::write(path, entry).unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events);
}
