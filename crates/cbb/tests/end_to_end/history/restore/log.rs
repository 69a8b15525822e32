//! The transparency log after a restore.

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_merkle::merkle::{compute_root, hash_leaf};
use cbb_merkle::{Checkpoint, Note};

use super::*;
use crate::harness::list_field;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::transparency::{start_witness, wait_for_attestation};

async fn lose_and_restore_nodes(cluster: &TestCluster) {
    for index in 0..3 {
        destroy_node(cluster, index).await;
    }
    restore_cluster(cluster).await;
}

async fn assert_entries_give_checkpoint(cluster: &TestCluster) {
    let status = cluster.run("log status --format json").await.parse_json();
    let checkpoint: Checkpoint = status["checkpoint"].as_str().unwrap().parse::<Note>().unwrap().text.parse().unwrap();
    let entries = cluster.run("log entries").await.parse_json_lines().into();
    let leaves = list_field(&entries, "leaf_base64").into_iter().take(checkpoint.size as usize);
    let hashes = Vec::from_iter(leaves.map(|leaf| hash_leaf(&BASE64_STANDARD.decode(leaf).unwrap())));
    assert_eq!(compute_root(&hashes), checkpoint.root);
}

#[tokio::test]
async fn log_keeps_the_archived_cosignatures_whether_the_backup_is_older_or_newer() {
    for is_backup_newer in [false, true] {
        let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
        let mut witness = start_witness(&cluster, "insurer").await;
        cluster.run("backup --output backup").await.assert_success();
        let incident = Incident::record(&cluster, &[json!({"type": "brake"})]).await;
        export_until(&cluster, &incident.selection, "before.cbb", "witnessed_before").await;
        export_until(&cluster, &crate::robot_session::select_since(Timestamp::now()), "all.cbb", "witnessed_before")
            .await;
        archive_everything(&cluster).await;
        if is_backup_newer {
            // The log must outgrow the archived rounds.
            for index in 0..8 {
                cluster.run(&format!("site create site-{index}")).await.assert_success();
                wait_for_attestation(&cluster, "witnessed_size").await;
            }
            cluster.run("backup --output backup").await.assert_success();
        }
        // Without the witness, only a cosignature from before the restore can make the bundle verify.
        witness.kill().await.unwrap();
        lose_and_restore_nodes(&cluster).await;
        export_until(&cluster, &incident.selection, "after.cbb", "witnessed_before").await;
        assert_entries_give_checkpoint(&cluster).await;
    }
}

#[tokio::test]
async fn cluster_that_is_restored_without_its_lost_archive_records_and_logs() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[json!({"type": "lost"})]).await;
    archive_everything(&cluster).await;
    cluster.run("backup --output backup").await.assert_success();
    for number in 1..=3 {
        let path = cluster.get_path(format!("cluster/node-{number}/node.toml"));
        let mut settings: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        settings.remove("archive").unwrap();
        std::fs::write(path, settings.to_string()).unwrap();
    }
    lose_and_restore_nodes(&cluster).await;
    crate::robot_session::enroll_robot(&cluster, "door").await;
    let start = Timestamp::now();
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
    wait_until_logged(&cluster, &format!("{} --robot door", close_window(&cluster, start, &["door"]).await)).await;
    assert_entries_give_checkpoint(&cluster).await;
}

/// Restores a backup that lacks the incident's shard, and with `is_site_new` also its site, onto surviving disks.
async fn assert_log_survives_in_later_shard(is_site_new: bool) {
    let (cluster, robots) = (TestCluster::start().await, ["cart", "door"]);
    let mut witness = start_witness(&cluster, "insurer").await;
    cluster.run("backup --output backup").await.assert_success();
    cluster.run("site create depot").await.assert_success();
    let start = Timestamp::now();
    for robot in robots {
        cluster.run(&format!("robot enroll {robot} --site depot --robot-dir {robot}")).await.assert_success();
    }
    if !is_site_new {
        cluster.run("backup --output backup").await.assert_success();
    }
    cluster.run("site update depot --clock-error-bound-ms 7000").await.assert_success();
    let record_events = async || {
        for robot in robots {
            record_with(&cluster, robot, "", &[json!({"type": "brake"})]).await;
        }
    };
    record_events().await;
    split_shard(&cluster).await;
    record_events().await;
    let selection = format!("--site depot --from {start} --to {}", Timestamp::now());
    export_until(&cluster, &selection, "before.cbb", "witnessed_before").await;
    // Without the witness, only a cosignature from before the restore can make the bundle verify.
    witness.kill().await.unwrap();
    cluster.nodes.stop().await.unwrap();
    restore_cluster(&cluster).await;
    // The shards' later trees must not hide the earlier ones.
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    record_with(&cluster, "lift", "", &[]).await;
    export_until(&cluster, &selection, "after.cbb", "witnessed_before").await;
    assert_entries_give_checkpoint(&cluster).await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"; 4]);
}

#[tokio::test]
async fn log_keeps_the_cosignatures_of_a_shard_that_was_split_after_the_backup() {
    assert_log_survives_in_later_shard(false).await;
}

#[tokio::test]
async fn log_keeps_the_cosignatures_of_a_site_that_was_created_after_the_backup() {
    assert_log_survives_in_later_shard(true).await;
}
