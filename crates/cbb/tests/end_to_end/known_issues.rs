//! Expected failures of `docs/known-issues.md`. Once its bug is fixed, a test moves to the module of its subject.

use std::time::Duration;

use cbb_format::system::SystemEvent;
use jiff::Timestamp;

use crate::harness::{TestCluster, list_field, wait_until};
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::investigation::list_reasons;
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
