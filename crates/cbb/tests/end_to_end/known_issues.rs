//! Expected failures of `docs/known-issues.md`. Once its bug is fixed, a test moves to the module of its subject.

use std::time::Duration;

use cbb_format::system::SystemEvent;
use jiff::Timestamp;
use serde_json::json;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::investigation::{close_window, list_reasons, record_with, start_with_robots};
use crate::robot_session::{run_query, select_since};

#[tokio::test]
#[should_panic(expected = "the search names fewer robots")]
async fn known_issue_search_of_an_area_names_a_robot_without_watermarks_as_its_query_does() {
    const EVENT_TIME: Duration = Duration::from_secs(2);
    let cluster = TestCluster::start().await;
    let mut robot = RawRobot::enroll(&cluster, "door").await;
    cluster.run("robot locate door --at 100,100").await.assert_success();
    let mut connection = robot.connect(0).await;
    let anchor = wait_until("the node has a confirmed time", async || connection.fetch_anchor(0).await).await;
    let (anchor, anchored_at) = (SystemEvent::Anchor(anchor), Timestamp::now());
    robot.record(anchor.get_type(), &anchor.encode(), |header| (header.boot, header.monotonic_time) = (2, 0));
    robot.record("open", b"", |header| header.monotonic_time = EVENT_TIME.as_nanos() as u64);
    wait_until("the event's time has passed", async || (Timestamp::now() > anchored_at + EVENT_TIME).then_some(()))
        .await;
    upload_ranges(&robot, &[(2, 2), (3, 4)]).await;

    // The last entry follows the window by less than the delay that a later event can have.
    let answer = run_query(&cluster, &select_since(anchored_at)).await;
    let earliest: Timestamp = list_field(&answer["events"], "earliest")[0].parse().unwrap();
    let time = earliest - Duration::from_millis(100);
    let selection = format!("--site plant --from {time} --to {time} --near 0,0,1");
    assert_eq!(list_reasons(&run_query(&cluster, &selection).await), ["door not_sealed"]);
    let search = cluster.run(&format!("search {selection} --format json")).await.parse_json();
    assert_eq!(list_field(&search["possibly_incomplete"], "robot"), ["door"], "the search names fewer robots");
}

/// Asserts that a search near the point 5,5 finds the `collision` that the query of that area lists.
async fn assert_search_finds_collision(cluster: &TestCluster, window: &str) {
    let selection = format!("{window} --near 5,5,1 --type collision");
    assert_eq!(list_field(&run_query(cluster, &selection).await["events"], "type"), ["collision"]);
    let search = cluster.run(&format!("search {selection} --format json")).await.parse_json();
    assert!(search["events"] != json!([]) || search["incomplete"] == true, "the search omits the event");
}

#[tokio::test]
#[should_panic(expected = "the search omits the event")]
async fn known_issue_search_of_an_area_finds_an_event_of_a_fixed_machine() {
    let cluster = start_with_robots("", &["door"]).await;
    cluster.run("robot locate door --at 5,5").await.assert_success();
    let start = Timestamp::now();
    record_with(&cluster, "door", "", &[json!({"type": "collision"})]).await;
    assert_search_finds_collision(&cluster, &close_window(&cluster, start, &["door"]).await).await;
}

#[tokio::test]
#[should_panic(expected = "the search omits the event")]
async fn known_issue_search_of_an_area_finds_an_archived_event_of_one_of_several_vehicles() {
    let cluster = start_with_robots("[archive]\ndirectory = '../..'\n", &["bridge"]).await;
    let start = Timestamp::now();
    let locate = |vehicle: &str, x: f64| json!({"type": "locate", "observed": true, "subjects": [vehicle], "pose": {"x": x, "y": 5.0, "heading": 0.0}});
    let collision = json!({"type": "collision", "observed": true, "subjects": ["cart"]});
    // The archive has a block for each run.
    for event in [locate("cart", 5.0), locate("lift", 50.0), collision, locate("lift", 50.0), locate("cart", 5.0)] {
        record_with(&cluster, "bridge", "", &[event]).await;
    }
    let window = close_window(&cluster, start, &["bridge"]).await;
    cluster.run("archive run --all").await.assert_success();
    assert_search_finds_collision(&cluster, &window).await;
}

#[tokio::test]
#[should_panic(expected = "no warning names the observer")]
async fn known_issue_query_of_a_robot_names_an_observer_that_has_not_uploaded() {
    let (cluster, start) = (start_with_robots("", &["cart", "controller"]).await, Timestamp::now());
    record_with(&cluster, "controller", "--offline", &[json!({"type": "order", "subjects": ["cart"]})]).await;
    let answer = run_query(&cluster, &format!("{} --robot cart", close_window(&cluster, start, &["cart"]).await)).await;
    assert!(answer["warnings"].to_string().contains("controller"), "no warning names the observer");
}
