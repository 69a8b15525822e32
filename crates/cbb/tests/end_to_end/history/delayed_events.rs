//! An event that waited, so that its entry is after the window of its true time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cbb_client::{Arrival, Event, InputQueue, MAX_EVENT_DELAY, OfflineRobot, Omissions};
use cbb_platform::Platform;

use super::*;
use crate::harness::list_field;
use crate::robot_session::RunningAgent;

/// Keeps watermarks and anchors from advancing the chain, so that no load changes an entry's time.
#[derive(Default)]
struct BusyInput(AtomicU64);

impl InputQueue for BusyInput {
    fn is_empty(&self) -> bool {
        false
    }

    fn get_executed_time(&self) -> u64 {
        self.0.load(Ordering::SeqCst)
    }
}

#[tokio::test]
async fn delayed_event_is_in_the_window_of_its_true_time_on_every_route() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "tug"]).await;
    let robot = OfflineRobot::open(Platform::system(), &cluster.get_path("cart")).unwrap();
    let input = Arc::new(BusyInput::default());
    let robot = robot.with_input_queue(input.clone()).start(Arc::new(()));
    robot.wait_for_anchor().await;
    let (start, event_time, end) = (Timestamp::now(), robot.get_monotonic_time(), Timestamp::now());
    tokio::time::sleep(MAX_EVENT_DELAY).await;
    let tick = Event { event_type: "tick", ..Event::default() };
    let obstacle = Event { event_type: "obstacle", subjects: &["tug".into()], ..tick };
    for (event, offset_ms) in [(tick, 200), (tick, 300), (tick, 400), (obstacle, 0)] {
        let time = event_time + offset_ms * 1_000_000;
        robot.record_received(&event, Arrival { earliest: time, latest: time }, &mut Omissions::default()).unwrap();
        robot.wait_until_saved().await;
    }
    input.0.store(u64::MAX, Ordering::SeqCst);
    assert!(robot.shutdown(Duration::from_secs(120)).await.unwrap());
    close_window(&cluster, start, &["cart"]).await;

    let window = format!("--site plant --from {start} --to {end}");
    let list_obstacles = async |command: &str| {
        let answer = cluster.run(&format!("{command} --format json")).await.parse_json();
        Vec::from_iter(answer["events"].as_array().unwrap().iter().filter(|event| event["type"] == "obstacle").cloned())
    };
    for is_archived in [false, true] {
        if is_archived {
            archive_everything(&cluster).await;
        }
        for filter in ["--robot tug", "--robot cart", "--robot cart --type obstacle"] {
            let obstacles = list_obstacles(&format!("query {window} {filter}")).await;
            assert_eq!(obstacles.len(), 1, "filter={filter} is_archived={is_archived}");
            let verdict = export_and_verify(&cluster, &format!("{window} {filter}")).await;
            assert_eq!(verdict["covered"] == json!(["cart"]), filter.contains("cart"));
            assert_eq!(list_obstacles("query --bundle incident.cbb --trust-root root.json").await, obstacles);
        }
        assert_eq!(list_obstacles(&format!("search {window}")).await.len(), 1);
        let counts = cluster.run(&format!("search {window} --type obstacle --count --format json")).await.parse_json();
        assert_eq!(counts["total_count"], 1);
    }
}

#[tokio::test]
async fn late_event_from_before_the_enrolment_is_listed_on_every_route() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "tug"]).await;
    let event_time = Timestamp::now() - jiff::SignedDuration::from_mins(10);
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "tick"})).await;
    let age_ms = Timestamp::now().duration_since(event_time).as_millis() as u64;
    agent.save_event(json!({"type": "obstacle", "age_ms": age_ms})).await;
    agent.finish().await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;

    let select_minutes = |from, to| {
        let [from, to] = [from, to].map(|minutes| event_time + jiff::SignedDuration::from_mins(minutes));
        format!("--site plant --from {from} --to {to}")
    };
    for is_archived in [false, true] {
        if is_archived {
            archive_everything(&cluster).await;
        }
        for filter in ["", "--robot cart", "--type obstacle"] {
            let selection = format!("{} {filter}", select_minutes(-1, 5));
            let answer = cluster.run(&format!("query {selection} --format json")).await.parse_json();
            assert_eq!(list_field(&answer["events"], "type"), ["obstacle"], "{selection} is_archived={is_archived}");
            assert_eq!(list_reasons(&answer), ["cart overflow"]);
            export_and_verify(&cluster, &selection).await;
            let exported = cluster.run("query --bundle incident.cbb --trust-root root.json --format json").await;
            assert_eq!(exported.parse_json()["events"], answer["events"]);
        }
        let earlier = cluster.run(&format!("query {} --format json", select_minutes(-3, -1))).await.parse_json();
        assert_eq!([&earlier["events"], &earlier["covered"]], [&json!([]); 2]);
    }
}
