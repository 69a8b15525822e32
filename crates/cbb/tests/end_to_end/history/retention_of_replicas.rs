//! Retention and what a single replica holds or remembers.

use object_store::ObjectStoreExt;

use super::erasure::list_served_types;
use super::seaweed::Seaweed;
use super::*;
use crate::investigation::wait_for_event_age;
use crate::node_faults::{FAULT_SETTING, cut_links, set_faults};

#[tokio::test]
async fn primary_that_has_missed_records_expires_them() {
    // The nodes fetch what they have missed only at the end of each interval.
    let archive_settings = DIRECTORY_ARCHIVE.replace(NO_ARCHIVE, FAULT_SETTING);
    let settings = format!("{archive_settings}[ingest]\nanti_entropy_interval_ms = 3600000\n");
    let cluster = start_with_robots(&settings, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1})]).await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    let primary = cluster.run("placement --format json").await.parse_json()["shards"][0]["replicas"][0].take();
    let primary_index = (0..3).find(|index| primary == format!("node-{}", index + 1)).unwrap();
    cut_links(&cluster, primary_index, &[(primary_index + 1) % 3, (primary_index + 2) % 3]);
    let is_cut = async || cluster.run("status").await.stdout.contains("is down").then_some(());
    wait_until("the cut is in force", is_cut).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "lidar", "payload": 2})]).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    wait_for_event_age(&cluster, "--include-system", 2).await;
    (0..3).for_each(|index| set_faults(&cluster, index, NodeFaults::default()));
    let is_up = async || (!cluster.run("status").await.stdout.contains("is down")).then_some(());
    wait_until("the primary has returned", is_up).await;

    wait_until("a pass succeeds", async || (cluster.run("retention apply").await.status == 0).then_some(())).await;
    assert_eq!(list_served_types(&cluster, &selection).await, [""; 0]);
}

#[tokio::test]
async fn nodes_remove_their_links_after_the_archive_has_moved_to_a_bucket() {
    let Some(store) = Seaweed::start(false).await else { return };
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    wait_until("an object is linked", async || find_files(&cluster, "/archive-links/").pop()).await;
    cluster.nodes.stop().await.unwrap();
    let marker = find_files(&cluster, "/identity/").remove(0).1;
    let (fleet_directory, bucket) = (marker.ancestors().nth(2).unwrap(), store.create_client());
    for (_, path) in find_files(&cluster, fleet_directory.to_str().unwrap()) {
        let key = Path::new("cbb").join(path.strip_prefix(fleet_directory.parent().unwrap()).unwrap());
        bucket.put(&key.to_str().unwrap().into(), std::fs::read(&path).unwrap().into()).await.unwrap();
    }
    restart_nodes(&cluster, |directory| {
        let (path, settings) = (directory.with_file_name("node.toml"), store.format_settings(&store.endpoint));
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, text.replace("[archive]\ndirectory = \"../..\"\n", &settings)).unwrap();
    })
    .await;
    let has_no_link = async || find_files(&cluster, "/archive-links").is_empty().then_some(());
    wait_until("the links are removed", has_no_link).await;
    incident.assert_unchanged(&cluster).await;
}

#[tokio::test]
async fn citation_that_a_replica_has_confirmed_stays_expired_under_a_longer_rule() {
    // With this memory, the orders are too many to be loaded as context.
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}[query]\nmemory_mib = 32"), &["cart", "planner"]).await;
    let orders = record_with(&cluster, "planner", "", &vec![json!({"type": "order"}); 30_000]).await;
    wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["cart", "planner"]).await).await;
    advance_clocks(&cluster, 4).await;
    let create_event = |index: usize| {
        let citations = Vec::from_iter(index.is_multiple_of(50).then(|| &orders[index]["token"]));
        json!({"type": "drive", "citations": citations})
    };
    record_with(&cluster, "cart", "", &Vec::from_iter((0..30_000).map(create_event))).await;
    let is_stitched = async || {
        let statuses = futures::future::join_all((0..3).map(|index| get_node_status(&cluster, index))).await;
        statuses.iter().any(|status| status.resolved_citations >= 600).then_some(())
    };
    wait_until("the citations are confirmed", is_stitched).await;
    cluster.run("retention set --other-types --max-age 2d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    cluster.run("retention set --other-types --max-age 13mo").await.assert_success();

    let selection = format!("--site plant --from {} --to {} --robot cart", get_shifted_time(3), get_shifted_time(5));
    let events = cluster.run(&format!("query {selection} --format jsonl")).await.parse_json_lines();
    let citations = events.iter().filter_map(|event| event["citations"].get(0));
    let statuses = Vec::from_iter(citations.map(|citation| &citation["status"]));
    // The first and the last orders can keep their headers.
    assert_eq!(statuses[250..350], ["expired"; 100]);
}
