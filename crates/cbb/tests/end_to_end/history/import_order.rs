//! Imports of a disk that has expired what a hold needs, and of an older disk that still has it, in both orders.

use super::erasure::{erase, list_served_types};
use super::*;
use crate::investigation::{record_event, wait_for_event_age};
use crate::operations::backup::import::{restore_without_disks, wait_for_copies};

const ORDERS: [[&str; 2]; 2] = [["disk-0", "old-disk"], ["old-disk", "disk-0"]];

/// How the lost history removes the payloads.
#[derive(Clone, Copy, Debug)]
enum Removal {
    Erasure,
    /// The options of `cbb retention set`.
    Rule(&'static str),
}

/// A restored cluster with a hold on a `brake` of `cart`, which cites an `order` of `planner`. No disk is imported yet.
struct RestoredCluster {
    cluster: TestCluster,
    /// The selection of the `order`, and of a `memo` in an earlier segment.
    earlier: String,
    held: String,
}

impl RestoredCluster {
    /// With `is_brake_saved`, the lost history has received the `brake` before `removal`. Otherwise the restored one has.
    async fn start(removal: Removal, is_brake_saved: bool) -> Self {
        let cluster = start_with_robots(NO_ARCHIVE, &["cart", "planner"]).await;
        cluster.run("backup --output backup").await.assert_success();
        let start = Timestamp::now();
        record_event(&cluster, "planner", json!({"type": "memo", "payload": 1})).await;
        let order = record_event(&cluster, "planner", json!({"type": "order", "payload": 1})).await;
        let earlier = close_window(&cluster, start, &["cart", "planner"]).await + " --robot planner";
        let (start, options) = (Timestamp::now(), if is_brake_saved { "" } else { "--offline" });
        record_with(
            &cluster,
            "cart",
            options,
            &[json!({"type": "brake", "payload": 1, "citations": [order["token"]]})],
        )
        .await;
        let sealed_robots = &["planner", "cart"][..1 + usize::from(is_brake_saved)];
        let held = close_window(&cluster, start, sealed_robots).await + " --robot cart";
        wait_for_event_age(&cluster, "--robot planner --include-system", 2).await;
        wait_for_copies(&cluster).await;
        cluster.nodes.stop_node(2).await.unwrap();
        super::formats::copy_files(cluster.nodes.get_node_data_directory(2), &cluster.get_path("old-disk"));
        cluster.nodes.start_node(2).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        match removal {
            Removal::Erasure => _ = erase(&cluster, &earlier).await,
            Removal::Rule(types) => {
                _ = cluster.run(&format!("retention set {types} --max-age 1s")).await.assert_success();
            }
        }
        wait_until("the payloads are removed", async || {
            cluster.run("retention apply").await.assert_success();
            let is_brake_served = is_brake_saved && !list_served_types(&cluster, &held).await.is_empty();
            (list_served_types(&cluster, &earlier).await.is_empty() && !is_brake_served).then_some(())
        })
        .await;
        restore_without_disks(&cluster).await;
        close_window(&cluster, Timestamp::now(), &["cart", "planner"]).await;
        cluster.run(&format!("hold create claim {held}")).await.assert_success();
        Self { cluster, earlier, held }
    }

    /// Imports `disk`, and waits until its expiries are decided.
    async fn import_disk(&self, disk: &str) {
        self.cluster.run(&format!("node import {disk}")).await.assert_success();
        wait_until("the expiries are decided", async || {
            let status = self.cluster.run("status").await.assert_success().stdout;
            (!status.contains("until every hold has been evaluated")).then_some(())
        })
        .await;
    }

    /// Asserts that each node comes to serve what the hold needs, and never serves the `memo`.
    async fn assert_only_held_payloads_are_served(&self) {
        for index in 0..3 {
            self.cluster.nodes.stop_node(index).await.unwrap();
            wait_until("the held payloads are served", async || {
                let earlier = list_served_types(&self.cluster, &self.earlier).await;
                assert!(!earlier.contains(&"memo".to_owned()), "an expired payload is served: {earlier:?}");
                let held = list_served_types(&self.cluster, &self.held).await;
                (earlier == ["order"] && held.contains(&"brake".to_owned())).then_some(())
            })
            .await;
            self.cluster.nodes.start_node(index).await.unwrap();
            self.cluster.nodes.wait_until_ready().await.unwrap();
        }
    }
}

async fn import_in_both_orders(removal: Removal, is_brake_saved: bool) {
    for disks in ORDERS {
        let restored = RestoredCluster::start(removal, is_brake_saved).await;
        for disk in disks {
            restored.import_disk(disk).await;
        }
        restored.assert_only_held_payloads_are_served().await;
    }
}

#[tokio::test]
async fn held_payload_that_a_rule_has_expired_returns_in_any_order() {
    import_in_both_orders(Removal::Rule("--type order --type memo"), false).await;
}

#[tokio::test]
async fn held_payload_that_was_erased_returns_in_any_order() {
    import_in_both_orders(Removal::Erasure, false).await;
}

#[tokio::test]
async fn deleted_neighbours_of_a_held_entry_stay_expired_in_any_order() {
    import_in_both_orders(Removal::Rule("--other-types"), false).await;
}

#[tokio::test]
async fn deleted_window_of_a_hold_returns_with_its_causes_in_any_order() {
    import_in_both_orders(Removal::Rule("--other-types"), true).await;
}

#[tokio::test]
async fn held_payload_returns_after_a_pass_has_rewritten_its_redacted_record() {
    let restored = RestoredCluster::start(Removal::Rule("--type order --type memo"), false).await;
    restored.import_disk("disk-0").await;
    for _ in 0..2 {
        restored.cluster.run("retention apply").await.assert_success();
    }
    restored.import_disk("old-disk").await;
    restored.assert_only_held_payloads_are_served().await;
}
