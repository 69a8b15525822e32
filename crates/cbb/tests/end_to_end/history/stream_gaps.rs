//! What a stream's cursor from before an expiry, a restore or a rollback reports.

use super::formats::copy_files;
use super::*;
use crate::harness::list_field;
use crate::investigation::record_event;
use crate::operations::backup::{destroy_node, restore_cluster};
use crate::stream::{RunningTail, run_tail};

/// Returns the types that a stream delivers from a copy of `cursor`, its exit status and its stderr.
async fn resume_tail(cluster: &TestCluster, options: &str) -> (Vec<String>, i32, String) {
    std::fs::copy(cluster.get_path("cursor"), cluster.get_path("copy.cursor")).unwrap();
    let output = run_tail(cluster, &format!("--cursor-file copy.cursor {options}")).await;
    let describe = |line| {
        let event: Value = serde_json::from_str(line).unwrap();
        format!("{}{}", event["type"].as_str().unwrap(), if event["redacted"] == true { " redacted" } else { "" })
    };
    (output.stdout.lines().map(describe).collect(), output.status, output.stderr)
}

#[tokio::test]
async fn cursor_from_before_an_expiry_names_what_has_expired() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    let events = ["lidar", "brake"].map(|event_type| json!({"type": event_type, "payload": r#"{"range": 2}"#}));
    let sequence = Incident::record(&cluster, &events).await.events[0]["sequence"].clone();
    archive_everything(&cluster).await;
    assert_eq!(resume_tail(&cluster, "--field range=2").await, (vec!["lidar".into(), "brake".into()], 0, "".into()));

    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention apply").await.assert_success();
    assert_eq!(resume_tail(&cluster, "").await, (vec!["lidar redacted".into(), "brake".into()], 0, "".into()));
    let (types, status, stderr) = resume_tail(&cluster, "--field range=2").await;
    assert_eq!((types, status), (vec!["brake".into()], 3));
    assert!(stderr.contains(&format!("robot cart, within sequences {sequence} to {sequence}\n")), "{stderr}");

    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 4).await;
    cluster.run("retention apply").await.assert_success();
    let (types, status, stderr) = resume_tail(&cluster, "--type brake").await;
    assert!(types.is_empty() && status == 3 && stderr.starts_with("gap: retention has deleted"), "{types:?} {stderr}");
    run_tail(&cluster, "--cursor-file copy.cursor").await.assert_success();
}

/// Writes `cursor` after an event and many other entries of the log, whose indexes another history uses again.
async fn advance_cursor(cluster: &TestCluster) {
    for index in 0..20 {
        cluster.run(&format!("site create site-{index}")).await.assert_success();
    }
    let mut tail = RunningTail::start(cluster, "cursor", "").await;
    tail.read_until(&[record_event(cluster, "door", json!({"type": "lost"})).await]).await;
    tail.kill().await;
}

/// Asserts that `cursor` reports the loss once, and delivers an event that is saved after it.
async fn assert_gap_and_later_event(cluster: &TestCluster) {
    let mut tail = RunningTail::start(cluster, "new.cursor", "").await;
    tail.read_until(&[record_event(cluster, "cart", json!({"type": "later"})).await]).await;
    let (types, status, stderr) = resume_tail(cluster, "").await;
    assert_eq!((types, status), (vec!["later".into()], 3));
    assert!(stderr.contains("gap: the cluster was restored or rolled back"), "{stderr}");
    let events = run_tail(cluster, "--cursor-file copy.cursor").await.parse_json_lines();
    assert_eq!(list_field(&events.into(), "type"), [""; 0]);
}

#[tokio::test]
async fn cursor_from_before_a_restore_names_the_loss_and_continues() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    Incident::record(&cluster, &[json!({"type": "before_cursor"})]).await;
    archive_everything(&cluster).await;
    cluster.run("backup --output backup").await.assert_success();
    advance_cursor(&cluster).await;
    for index in 0..3 {
        destroy_node(&cluster, index).await;
    }
    restore_cluster(&cluster).await;
    assert_gap_and_later_event(&cluster).await;
}

fn save_snapshot(directory: &Path) {
    copy_files(directory, &directory.with_extension("old"));
}

fn restore_snapshot(directory: &Path) {
    std::fs::remove_dir_all(directory).unwrap();
    std::fs::rename(directory.with_extension("old"), directory).unwrap();
}

#[tokio::test]
async fn cursor_reveals_a_rollback_that_the_cluster_cannot_see() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    restart_nodes(&cluster, save_snapshot).await;
    advance_cursor(&cluster).await;
    restart_nodes(&cluster, restore_snapshot).await;
    assert_gap_and_later_event(&cluster).await;
}

#[tokio::test]
async fn cursor_from_before_a_snapshot_reports_a_loss_that_only_a_robot_reveals() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    record_event(&cluster, "door", json!({"type": "first"})).await;
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    restart_nodes(&cluster, save_snapshot).await;
    let start = Timestamp::now();
    record_event(&cluster, "door", json!({"type": "lost"})).await;
    restart_nodes(&cluster, restore_snapshot).await;
    // Without this file, the robot presents no later control state, as after a rollback of only events.
    std::fs::remove_file(cluster.get_path("door/position")).unwrap();
    wait_until("the loss has a finding", async || {
        record_event(&cluster, "door", json!({"type": "later"})).await;
        let findings = cluster.run("findings --format json").await.parse_json();
        list_field(&findings["findings"], "kind").contains(&"recorder_loss").then_some(())
    })
    .await;
    let (types, status, stderr) = resume_tail(&cluster, "--type lost").await;
    assert_eq!((types, status), (vec![], 3));
    assert!(stderr.contains("before it logged them: robot door, sequences"), "{stderr}");
    // The cursor has passed the gap, and a reader of another robot has none.
    run_tail(&cluster, "--cursor-file copy.cursor").await.assert_success();
    assert_eq!(resume_tail(&cluster, "--robot cart").await, (vec![], 0, "".into()));
    assert_eq!(run_tail(&cluster, &format!("--type lost --from {start}")).await.status, 3);
}

#[tokio::test]
async fn lost_trees_are_a_gap_and_later_events_arrive() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    RunningTail::start(&cluster, "cursor", "").await.kill().await;
    Incident::record(&cluster, &[json!({"type": "lost"})]).await;
    erase_stores(&cluster).await;
    let mut tail = RunningTail::start(&cluster, "cursor", "").await;
    let events = tail.read_until(&[record_event(&cluster, "door", json!({"type": "later"})).await]).await;
    assert_eq!(list_field(&events, "type"), ["later"]);
    assert!(tail.kill().await.contains("gap: the log does not list"));
}
