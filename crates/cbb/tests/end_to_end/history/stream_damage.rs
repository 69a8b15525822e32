//! The event stream beside an archive that is damaged beyond repair.

use super::*;
use crate::investigation::record_event;
use crate::stream::{RunningTail, run_tail};

/// Asserts that a cursor from before the archived events reports `expected_gap` after `damage`, and continues.
async fn assert_stream_continues(damage: impl FnOnce(&TestCluster), expected_gap: &str) {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    Incident::record(&cluster, &create_events("lidar")).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop().await.unwrap();
    damage(&cluster);
    advance_clocks(&cluster, 1).await;
    record_event(&cluster, "door", json!({"type": "collision"})).await;
    let output = std::cell::RefCell::new(String::new());
    wait_until("the stream reports the gap and delivers the later event", async || {
        let tail = run_tail(&cluster, "--cursor-file cursor").await;
        let mut output = output.borrow_mut();
        output.extend([tail.stdout, tail.stderr]);
        (output.contains(expected_gap) && output.contains("collision")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn damaged_blocks_are_a_gap() {
    assert_stream_continues(damage_largest_object, "gap: the log lists events that no replica holds").await;
}

#[tokio::test]
async fn destroyed_records_of_the_log_are_a_gap() {
    let destroy = |cluster: &TestCluster| {
        let files = [find_files(cluster, "/objects/"), find_files(cluster, "/archive-links/")].concat();
        files.into_iter().for_each(|(_, path)| std::fs::remove_file(path).unwrap());
    };
    assert_stream_continues(destroy, "gap: the log does not list").await;
}
