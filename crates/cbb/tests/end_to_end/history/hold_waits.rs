//! Holds of which the needed entries are not known yet.

use super::erasure::{erase, list_served_types};
use super::identity::{wait_for_problem, wait_until_healthy};
use super::*;
use crate::investigation::{record_event, wait_for_event_age};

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
    record_with(cluster, "cart", "--offline", &[json!({"type": "brake", "citations": [order["token"]]})]).await;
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
