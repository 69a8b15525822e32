//! Restores of a cluster without an archive, of which disks have survived.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde_json::json;

use super::{destroy_node, restore_cluster};
use crate::harness::{TestCluster, list_field, wait_until};
use crate::operations::list_shards;
use crate::robot_session::{enroll_robot, run_agent, run_query, select_since};
use crate::transparency::export_until;

/// The survivor is not the node on which the control state is restored.
async fn restore_with_last_disk(cluster: &TestCluster) {
    let is_replicated = async || {
        let status = cluster.run("status --format json").await.parse_json();
        let versions =
            status["nodes"].as_array().unwrap().iter().map(|node| node["details"]["control_version"].as_u64());
        (BTreeSet::from_iter(versions).len() == 1
            && cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0)
            .then_some(())
    };
    wait_until("every node has everything", is_replicated).await;
    cluster.nodes.stop_node(2).await.unwrap();
    for index in 0..2 {
        destroy_node(cluster, index).await;
    }
    restore_cluster(cluster).await;
}

#[tokio::test]
async fn surviving_disk_returns_the_robots_holds_and_log_keys_since_the_backup() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    cluster.run("backup --output backup").await.assert_success();
    let start = Timestamp::now();
    // The second robot is of the cluster that the first restore created, and of a site that the backup lacks.
    let robots = [("forklift", "plant"), ("gate", "yard")];
    for (count, (robot, site)) in (1..).zip(robots) {
        cluster.run(&format!("site create {site}")).await.assert_success();
        let enrolment = format!("robot enroll {robot} --site {site} --robot-dir {robot}");
        cluster.run(&enrolment).await.assert_success();
        run_agent(&cluster, robot, "", &json!({"type": robot}).to_string()).await.assert_success();
        let select_site = |site| select_since(start).replace("plant", site);
        export_until(&cluster, &select_site(site), "earlier.cbb", "received_at").await;
        cluster.run(&format!("hold create claim-{robot} {}", select_site(site))).await.assert_success();
        restore_with_last_disk(&cluster).await;

        for (robot, site) in &robots[..count] {
            wait_until("the event is served", async || {
                let answer = run_query(&cluster, &select_site(site)).await;
                (list_field(&answer["events"], "type") == [*robot]).then_some(())
            })
            .await;
            assert!(cluster.run("hold list").await.assert_success().stdout.contains(&format!("claim-{robot}")));
        }
        export_until(&cluster, &select_site(site), "later.cbb", "received_at").await;
        cluster.run("verify earlier.cbb --trust-root root.json").await.assert_success();
        cluster.run(&enrolment).await.assert_success();
        run_agent(&cluster, robot, "", "").await.assert_success();
        assert_only_restore_gaps(&cluster).await;
    }
}

/// Asserts that each finding is the gap of a restore. One disk cannot show that the others had nothing later.
pub(super) async fn assert_only_restore_gaps(cluster: &TestCluster) {
    let findings = cluster.run("findings --format json").await.parse_json();
    let details = list_field(&findings["findings"], "detail");
    let is_restore_gap = |detail: &&str| detail.contains("restored without its latest control state");
    assert!(!details.is_empty() && details.iter().all(is_restore_gap), "{details:?}");
}

#[tokio::test]
async fn restores_of_one_backup_reuse_no_id_or_epoch_and_supersede_every_disk() {
    let cluster = TestCluster::start().await;
    enroll_robot(&cluster, "cart").await;
    let (mut shard_ids, mut max_epoch) = (BTreeSet::new(), 0);
    for (round, needs_backup) in [true, true, false].into_iter().enumerate() {
        if needs_backup {
            cluster.run("backup --output backup").await.assert_success();
        }
        cluster.run(&format!("site create site-{round}")).await.assert_success();
        cluster
            .run(&format!("robot enroll robot-{round} --site site-{round} --robot-dir {round}"))
            .await
            .assert_success();
        for shard in list_shards(&cluster).await {
            max_epoch = max_epoch.max(shard["epoch"].as_u64().unwrap());
            let is_new = shard_ids.insert(shard["id"].as_u64().unwrap());
            assert!(is_new || shard["site"] != format!("site-{round}"), "{shard}");
        }
        cluster.nodes.stop().await.unwrap();
        restore_cluster(&cluster).await;

        let mut origins = BTreeSet::new();
        for index in 0..3 {
            let client = cluster.nodes.client().with_single_endpoint(index);
            let status: serde_json::Value = client.get_json("/v1/log").await.unwrap();
            origins.insert(status["origin"].as_str().unwrap().to_owned());
        }
        assert_eq!(origins.len(), 1, "{origins:?}");
        // A running robot follows only a placement whose epoch is not below one that it knows.
        for shard in list_shards(&cluster).await {
            assert!(shard["epoch"].as_u64().unwrap() > max_epoch, "{shard}");
        }
    }
}
