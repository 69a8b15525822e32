//! A fork whose branches share no stored sequence, and whose clocks ascend across the hole between them.

use super::*;
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::robot_session::list_events;

const SELECTION: &str = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";

/// Uploads an event of `fork` without an anchor, and asserts that its interval on each route ends after its true time.
async fn assert_new_event_is_not_backdated(cluster: &TestCluster, mut fork: RawRobot, true_time: Timestamp) {
    fork.record("impact", b"1", |header| header.wall_time += 3 * DAY_NS);
    upload_ranges(&fork, &[(2, 2), (3, 3)]).await;
    export_and_verify(cluster, SELECTION).await;
    let search = cluster.run(&format!("search {SELECTION} --type impact --format json")).await.parse_json();
    let query = run_query(cluster, SELECTION).await;
    for answer in [query, run_query(cluster, "--bundle incident.cbb --trust-root root.json").await, search] {
        let impact = list_events(&answer).into_iter().find(|event| event["type"] == "impact").unwrap();
        let latest: Timestamp = impact["latest"].as_str().unwrap().parse().unwrap();
        assert!(latest >= true_time, "true_time={true_time}, {impact}");
    }
}

#[tokio::test]
async fn receipt_after_a_hole_does_not_date_the_entries_before_it() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let fork = robot.clone();
    robot.record_events(25, "a");
    upload_ranges(&robot, &[(23, 27)]).await;
    advance_clocks(&cluster, 1).await;
    assert_new_event_is_not_backdated(&cluster, fork, get_shifted_time(1) - jiff::SignedDuration::from_hours(1)).await;
}

#[tokio::test]
async fn receipt_after_deleted_entries_does_not_date_a_branch_at_their_sequences() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    let fork = robot.clone();
    robot.record_events(20, "a");
    upload_ranges(&robot, &[(2, 2), (3, 22)]).await;
    wait_until_logged(&cluster, SELECTION).await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    robot.record_events(5, "b");
    upload_ranges(&robot, &[(23, 27)]).await;
    wait_until_logged(&cluster, SELECTION).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    advance_clocks(&cluster, 3).await;
    assert_new_event_is_not_backdated(&cluster, fork, get_shifted_time(3) - jiff::SignedDuration::from_hours(1)).await;
}
