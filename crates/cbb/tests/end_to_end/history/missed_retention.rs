//! A replica without an archive that was down during a retention pass.

use super::*;

#[tokio::test]
async fn node_that_missed_a_pass_deletes_the_same_payloads_and_no_others() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[create_events("lidar"), create_events("camera")].concat()).await;
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    cluster.nodes.kill_node(0).await.unwrap();
    let has_expired = async || {
        cluster.run("retention apply").await;
        cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).map(drop)
    };
    wait_until("the expiry is logged", has_expired).await;
    // This rule is in its grace period, and nobody has applied it.
    cluster.run("retention set --type camera --max-age 1d").await.assert_success();
    cluster.nodes.start_node(0).await.unwrap();
    let count_types = |pattern| {
        let files = find_files(&cluster, pattern).into_iter();
        let own_files = files.filter(|(_, path)| path.starts_with(cluster.nodes.get_node_data_directory(0)));
        own_files.map(|(length, _)| length).sum::<u64>() / (EVENT_COUNT * PAYLOAD_BYTES)
    };
    let is_compacted = async || (count_types("/objects/") > 0 && count_types(".data") == 0).then_some(());
    wait_until("the node has rewritten its copy", is_compacted).await;
    assert_eq!(count_types("/objects/"), 1);
}
