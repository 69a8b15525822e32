//! A window whose watermark comes seconds after its last event, on every route and tier.

use std::sync::Arc;
use std::time::Duration;

use cbb_client::{Event, EventTime, OfflineRobot, Omissions, Registration, Robot, SourceRole};
use cbb_format::{SourceDescription, SourceGuarantee, SourceTimeBasis};
use cbb_platform::Platform;

use super::*;

const OFFLINE: &str = "--bundle incident.cbb --trust-root root.json";

/// Records and saves ticks until the robot's clock has advanced by `duration`.
async fn record_ticks(robot: &Robot, duration: Duration) {
    let tick = Event { event_type: "tick", zone: Some("aisle"), ..Event::default() };
    let end = robot.get_monotonic_time() + duration.as_nanos() as u64;
    while robot.get_monotonic_time() < end {
        (0..100).for_each(|_| assert!(robot.record(&tick).is_ok()));
        robot.wait_until_saved().await;
    }
}

/// Returns a source that holds back the robot's watermark until the test advances its own.
fn describe_camera() -> Registration {
    let description = SourceDescription {
        name: "camera".into(),
        timeout_ms: 60_000,
        time_basis: SourceTimeBasis::Call,
        guarantee: SourceGuarantee::Complete,
        ..SourceDescription::default()
    };
    Registration { description, role: SourceRole::Relay, session: None }
}

/// Asserts that each route gives `expected_reasons` for `window`, names the camera, and calls only coverage final.
async fn assert_coverage(cluster: &TestCluster, window: &str, expected_reasons: &[&str]) {
    let expected_final = if expected_reasons.is_empty() { json!({"cart": true}) } else { json!({}) };
    for filter in ["", "--type cbb.boot", "--zone dock"] {
        export_and_verify(cluster, &format!("{window} {filter}")).await;
        for options in [&format!("{window} {filter}"), OFFLINE] {
            let answer = run_query(cluster, options).await;
            assert_eq!(list_reasons(&answer), expected_reasons, "{options} {filter}");
            assert_eq!(answer["coverage_final"], expected_final, "{options} {filter}");
            assert_eq!(answer["sources"]["cart"][0]["name"], "camera", "{options} {filter}");
        }
    }
    for output in ["", "--count"] {
        let answer = cluster.run(&format!("search {window} --type tick {output} --format json")).await.parse_json();
        assert_eq!(answer["possibly_incomplete"].as_array().unwrap().len(), expected_reasons.len(), "{output}");
    }
}

#[tokio::test]
async fn robot_is_covered_once_its_slowest_source_has_passed_the_window() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let robot = OfflineRobot::open(Platform::system(), &cluster.get_path("cart")).unwrap().start(Arc::new(()));
    robot.wait_for_anchor().await;
    let camera = robot.register_source(describe_camera(), robot.get_monotonic_time()).unwrap();
    robot.record(&Event { event_type: "undock", zone: Some("dock"), ..Event::default() }).unwrap();
    // An index block holds about three seconds, and one with the dock would have the robot read in full.
    record_ticks(&robot, Duration::from_secs(5)).await;
    let (start, frame_time) = (Timestamp::now(), robot.get_monotonic_time().cast_signed());
    record_ticks(&robot, Duration::from_secs(1)).await;
    let window = format!("--site plant --from {start} --to {}", Timestamp::now());
    // A hold keeps a margin of its own around the window.
    record_ticks(&robot, Duration::from_secs(8)).await;
    assert_coverage(&cluster, &window, &["cart not_sealed"]).await;

    camera.advance_watermark(robot.get_monotonic_time());
    let is_covered = async || run_query(&cluster, &window).await["coverage_final"]["cart"].as_bool();
    wait_until("the watermark is saved", is_covered).await;
    assert_coverage(&cluster, &window, &[]).await;
    cluster.run(&format!("hold create claim {window}")).await.assert_success();
    record_ticks(&robot, Duration::from_secs(5)).await;
    camera.advance_watermark(robot.get_monotonic_time());
    archive_everything(&cluster).await;
    // The extent ages from its last record, which the running robot has sent just before the archiving.
    let due_time = Timestamp::now() + Duration::from_secs(1);
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    wait_until("the extent has the rule's age", async || (Timestamp::now() > due_time).then_some(())).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_coverage(&cluster, &window, &[]).await;

    let (frame, time) = (
        Event { event_type: "frame", ..Event::default() },
        EventTime::Stamped { earliest: frame_time, latest: frame_time },
    );
    camera.record(&frame, time, &mut Omissions::default()).unwrap();
    robot.wait_until_saved().await;
    let answer = run_query(&cluster, &format!("{window} --type frame")).await;
    assert_eq!(
        (list_types(&answer["events"]), list_reasons(&answer)),
        (vec!["frame".into()], vec!["cart overflow".into()])
    );
    assert_eq!(answer["incomplete"][0]["sources"], json!(["camera"]));
    assert_eq!(answer["findings"][0]["kind"], "watermark_violation");
}

#[tokio::test]
async fn query_and_export_ask_again_only_while_a_watermark_is_imminent() {
    let cluster = start_with_robots("", &["cart"]).await;
    let robot = OfflineRobot::open(Platform::system(), &cluster.get_path("cart")).unwrap().start(Arc::new(()));
    robot.wait_for_anchor().await;
    let camera = robot.register_source(describe_camera(), robot.get_monotonic_time()).unwrap();
    let start = Timestamp::now();
    // Each request has an audit entry with its window.
    let count_requests = async |command: &str, end: Timestamp| {
        cluster.run(&format!("{command} --site plant --from {start} --to {end}")).await.assert_success();
        let audit = cluster.run("audit --format json --limit 1000").await.parse_json();
        let has_window = |entry: &&serde_json::Value| entry.to_string().contains(&end.to_string());
        audit["entries"].as_array().unwrap().iter().filter(has_window).count()
    };
    for command in ["query", "export --output incident.cbb"] {
        let is_repeated = async || {
            camera.advance_watermark(robot.get_monotonic_time());
            record_ticks(&robot, Duration::from_millis(100)).await;
            let end = Timestamp::now();
            record_ticks(&robot, Duration::from_millis(500)).await;
            (count_requests(command, end).await > 1).then_some(())
        };
        wait_until("the command repeats its request", is_repeated).await;

        let old_end = Timestamp::now();
        record_ticks(&robot, Duration::from_secs(4)).await;
        assert_eq!(count_requests(command, old_end).await, 1, "{command} of an old window");
        let future_end = Timestamp::now() + Duration::from_secs(3600);
        assert_eq!(count_requests(command, future_end).await, 1, "{command} of a window without a later entry");
    }
}
