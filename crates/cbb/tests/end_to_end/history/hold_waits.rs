//! Holds of which the needed entries are not known yet.

use super::erasure::{erase, list_served_types};
use super::identity::{wait_for_problem, wait_until_healthy};
use super::*;
use crate::investigation::{record_event, wait_for_event_age};
use crate::operations::backup::import::{restore_without_disks, wait_for_copies};

const WAIT_PROBLEM: &str = "because cart can still upload events of its window";

/// Has the offline `cart` cite an `order` of `planner`, which also records a `memo`. Returns the selections of the
/// windows of `cart` and of `planner`.
async fn record_offline_reaction(cluster: &TestCluster) -> [String; 2] {
    let start = Timestamp::now();
    let memo = json!({"type": "memo", "payload": 1});
    record_event(cluster, "planner", memo).await;
    let order = record_event(cluster, "planner", json!({"type": "order", "payload": 1})).await;
    let planner_window = close_window(cluster, start, &["cart", "planner"]).await;
    let start = Timestamp::now();
    let brake = json!({"type": "brake", "subjects": ["door"], "citations": [order["token"]]});
    record_with(cluster, "cart", "--offline", &[brake]).await;
    let cart_window = close_window(cluster, start, &["planner"]).await;
    wait_for_event_age(cluster, "--robot planner --include-system", 2).await;
    [format!("{cart_window} --robot cart"), format!("{planner_window} --robot planner")]
}

#[tokio::test]
async fn hold_and_case_keep_what_a_later_upload_cites() {
    for kind in ["hold", "case"] {
        let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "planner"]).await;
        let [held, earlier] = record_offline_reaction(&cluster).await;
        cluster.run(&format!("{kind} create claim {held}")).await.assert_success();
        cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
        let warning = cluster.run("retention apply").await.assert_success().stderr;
        assert_eq!(list_served_types(&cluster, &earlier).await, ["memo", "order"]);
        assert!(warning.contains(WAIT_PROBLEM), "{warning}");
        wait_for_problem(&cluster, WAIT_PROBLEM).await;
        cluster.run("site create depot").await.assert_success();
        cluster.run("token create bob --role administrator --site depot --output bob.toml").await.assert_success();
        assert!(!cluster.run("status --config bob.toml").await.assert_success().stdout.contains("cart"));

        close_window(&cluster, Timestamp::now(), &["cart"]).await;
        wait_until_healthy(&cluster).await;
        cluster.run("retention apply").await.assert_success();
        assert_eq!(list_served_types(&cluster, &earlier).await, ["order"]);
    }
}

#[tokio::test]
async fn hold_of_a_robot_keeps_what_a_later_upload_of_an_observer_cites() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door", "planner"]).await;
    let [held, earlier] = record_offline_reaction(&cluster).await;
    let held = held.replace("--robot cart", "--robot door");
    close_window(&cluster, Timestamp::now(), &["door"]).await;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, ["memo", "order"]);
    wait_for_problem(&cluster, WAIT_PROBLEM).await;

    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, ["order"]);
}

#[tokio::test]
async fn import_keeps_what_a_later_upload_cites_although_another_history_has_expired_it() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "planner"]).await;
    cluster.run("backup --output backup").await.assert_success();
    let [held, earlier] = record_offline_reaction(&cluster).await;
    wait_for_copies(&cluster).await;
    cluster.nodes.stop_node(2).await.unwrap();
    super::formats::copy_files(cluster.nodes.get_node_data_directory(2), &cluster.get_path("old-disk"));
    cluster.nodes.start_node(2).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    wait_until("the payloads have expired", async || {
        cluster.run("retention apply").await.assert_success();
        list_served_types(&cluster, &earlier).await.is_empty().then_some(())
    })
    .await;
    restore_without_disks(&cluster).await;
    cluster.run("node import old-disk").await.assert_success();
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, ["memo", "order"]);

    cluster.run("node import disk-0").await.assert_success();
    let read_status = async || cluster.run("status").await.assert_success().stdout;
    let is_deferred = |status: &str| status.contains("until every hold has been evaluated");
    let is_evaluated = |status: &String| !is_deferred(status) || status.contains(WAIT_PROBLEM);
    let status = wait_until("the hold is evaluated", async || Some(read_status().await).filter(is_evaluated)).await;
    assert_eq!(list_served_types(&cluster, &earlier).await, [""; 0]);
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    wait_until("the expiries are decided", async || (!is_deferred(&read_status().await)).then_some(())).await;
    assert_eq!(list_served_types(&cluster, &earlier).await, ["order"]);
    assert!(status.contains(WAIT_PROBLEM), "{status}");
}

#[tokio::test]
async fn retirement_ends_the_wait_of_a_hold() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "planner"]).await;
    let [held, earlier] = record_offline_reaction(&cluster).await;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    wait_for_problem(&cluster, WAIT_PROBLEM).await;
    cluster.run("robot retire cart").await.assert_success();
    wait_until_healthy(&cluster).await;
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, [""; 0]);
}

#[tokio::test]
async fn salvage_ends_the_wait_of_a_hold_unless_it_is_of_an_old_copy() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "planner"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    let [held, earlier] = record_offline_reaction(&cluster).await;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    for (directory, expected_types) in [("image", &["memo", "order"][..]), ("cart", &["order"])] {
        cluster.run(&format!("robot salvage {directory}")).await.assert_success();
        cluster.run("retention apply").await.assert_success();
        assert_eq!(list_served_types(&cluster, &earlier).await, expected_types);
    }
    assert_eq!(list_reasons(&run_query(&cluster, &held).await), ["cart not_sealed"]);
    wait_until_healthy(&cluster).await;
}

#[tokio::test]
async fn hold_waits_for_a_forked_robot_until_its_next_chain_is_salvaged() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart", "planner"]).await, Timestamp::now());
    record_event(&cluster, "planner", json!({"type": "memo", "payload": 1})).await;
    let order = record_event(&cluster, "planner", json!({"type": "order", "payload": 1})).await;
    let earlier = close_window(&cluster, start, &["cart", "planner"]).await + " --robot planner";
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    for directory in ["image", "cart"] {
        record_event(&cluster, directory, json!({"type": directory})).await;
    }
    wait_until("the fork is a finding", async || (list_finding_kinds(&cluster).await == ["fork"]).then_some(())).await;
    wait_for_event_age(&cluster, "--robot planner --include-system", 2).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "brake", "citations": [order["token"]]})]).await;
    let held = format!("--site plant --from {start} --to {} --robot cart", Timestamp::now());
    close_window(&cluster, start, &["planner"]).await;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, ["memo", "order"]);
    cluster.run("robot salvage cart").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &earlier).await, ["order"]);
}

#[tokio::test]
async fn erasure_keeps_what_a_later_upload_can_cite_and_continues_after_that_upload() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "planner"]).await;
    let [held, earlier] = record_offline_reaction(&cluster).await;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    assert_eq!(erase(&cluster, &earlier).await["held_events"], 2);
    wait_for_problem(&cluster, WAIT_PROBLEM).await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let has_only_order = async || (list_served_types(&cluster, &earlier).await == ["order"]).then_some(());
    wait_until("the memo is erased", has_only_order).await;
}

#[tokio::test]
async fn hold_that_cannot_be_evaluated_keeps_earlier_events_and_stops_no_later_expiry() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "planner"]).await;
    let start = Timestamp::now();
    let order = record_event(&cluster, "planner", json!({"type": "order", "payload": 1})).await;
    let brake = json!({"type": "brake", "citations": [order["token"]]});
    let held = Incident::record(&cluster, &[create_events("lidar"), vec![brake]].concat()).await.selection;
    cluster.run(&format!("hold create claim {held}")).await.assert_success();
    archive_everything(&cluster).await;
    damage_largest_object(&cluster);
    restart_nodes(&cluster, |_| ()).await;
    wait_for_event_age(&cluster, "--robot planner --include-system", 7).await;
    close_window(&cluster, start, &["planner"]).await;
    record_event(&cluster, "planner", json!({"type": "memo", "payload": 1})).await;
    let selection = close_window(&cluster, start, &["planner"]).await + " --robot planner";
    wait_for_event_age(&cluster, "--robot planner --include-system", 2).await;

    cluster.run("retention set --type order --type memo --max-age 1s").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(list_served_types(&cluster, &selection).await, ["order"]);
    wait_for_problem(&cluster, "because it cannot be evaluated").await;
}
