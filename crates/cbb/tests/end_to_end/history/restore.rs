//! A restore from the backup and the archive alone.

mod log;

use super::*;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::transparency::{start_witness, wait_for_attestation};

/// Splits the only shard, which must have two robots.
pub(super) async fn split_shard(cluster: &TestCluster) {
    cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
    let is_split = async || cluster.run("placement --format json").await.parse_json()["shards"].get(1).map(drop);
    wait_until("the shard is split", is_split).await;
}

#[tokio::test]
async fn restored_cluster_serves_the_archive_names_the_loss_and_does_not_fork_the_log() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    let mut witness = start_witness(&cluster, "insurer").await;
    let before_backup = Incident::record(&cluster, &create_events("before_backup")).await;
    wait_for_attestation(&cluster, "witnessed_size").await;
    cluster.run("backup --output backup").await.assert_success();
    // The backup does not know the shard that one of the robots moves to.
    split_shard(&cluster).await;
    let start = Timestamp::now();
    record_with(&cluster, "door", "", &[json!({"type": "open"})]).await;
    let door_selection = format!("{} --robot door", close_window(&cluster, start, &["door"]).await);
    let archived = Incident::record(&cluster, &create_events("archived")).await;
    archive_everything(&cluster).await;
    let lost = Incident::record(&cluster, &create_events("lost")).await;
    export_until(&cluster, &lost.selection, "lost.cbb", "witnessed_before").await;

    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("witness reports --data-dir insurer").await.assert_success();
    // The restored log has a new origin, which the witness must be told.
    witness.kill().await.unwrap();
    let _witness = start_witness(&cluster, "insurer").await;
    let after_restore = Incident::record(&cluster, &create_events("after_restore")).await;
    wait_for_attestation(&cluster, "witnessed_size").await;
    for incident in [before_backup, archived, after_restore] {
        incident.assert_unchanged(&cluster).await;
    }
    assert_eq!(list_types(&run_query(&cluster, &door_selection).await["events"]), ["open"]);
    cluster.run("verify lost.cbb --trust-root root.json").await.assert_success();
    cluster.run("witness reports --data-dir insurer").await.assert_success();

    let has_finding = async || (!list_finding_kinds(&cluster).await.is_empty()).then_some(());
    let agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    wait_until("the loss is a finding", has_finding).await;
    agent.finish().await;
    assert_eq!(list_finding_kinds(&cluster).await, ["recorder_loss"]);
    let answer = run_query(&cluster, &lost.selection).await;
    assert_eq!((&answer["events"], list_reasons(&answer)), (&json!([]), vec!["cart recorder_loss".to_owned()]));
}
