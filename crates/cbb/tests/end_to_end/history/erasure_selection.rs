//! An erasure deletes all that it selects, also later, and nothing else.

use cbb_format::system::SystemEvent;
use cbb_format::{Header, Pose};
use jiff::SignedDuration;

use super::erasure::{create_few_events, erase, find_copies, list_served_types};
use super::*;
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::ingest::raw_robot::{RawRobot, upload_ranges};
use crate::robot_session::RunningAgent;

/// A query reads no record that is this far from its window or from a late entry.
const UNREAD_DISTANCE: SignedDuration = SignedDuration::from_secs(9);

async fn wait_for_time(time: Timestamp) {
    wait_until("the time has passed", async || (Timestamp::now() > time).then_some(())).await;
}

async fn wait_for_purge(cluster: &TestCluster, events: &[Value]) {
    wait_until("the payloads are purged", async || find_copies(cluster, events).is_empty().then_some(())).await;
}

async fn wait_for_served_count(cluster: &TestCluster, selection: &str, expected_count: usize) {
    let probe = async || (list_served_types(cluster, selection).await.len() == expected_count).then_some(());
    wait_until("the expected payloads are served", probe).await;
}

/// Returns a frame that has waited since `time`.
fn create_late_frame(time: Timestamp) -> Value {
    let mut frame = create_few_events("camera").remove(0);
    frame["age_ms"] = json!(Timestamp::now().duration_since(time).as_millis() as u64);
    frame
}

#[tokio::test]
async fn applies_to_late_events_and_keeps_the_payloads_before_their_entries() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(create_few_events("camera").remove(0)).await;
    let end = Timestamp::now();
    let selection = format!("--site plant --from {start} --to {end} --robot cart --type camera");
    wait_for_time(end + UNREAD_DISTANCE).await;
    let unselected = create_few_events("camera");
    for event in &unselected {
        agent.save_event(event.clone()).await;
    }
    wait_for_time(Timestamp::now() + UNREAD_DISTANCE).await;
    agent.save_event(create_late_frame(start)).await;
    let count_unselected = async || {
        let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
        let events = crate::robot_session::list_events(&answer);
        let is_served = |sent: &&Value| events.iter().any(|event| event["payload_base64"] == sent["payload_base64"]);
        unselected.iter().filter(is_served).count()
    };

    assert_eq!(erase(&cluster, &selection).await["erased_events"], 2);
    assert_eq!(count_unselected().await, 5);

    // An event within the span that the first late one has declared would have no lower bound, and be in no earlier window.
    let later = create_late_frame(start - UNREAD_DISTANCE);
    agent.save_event(later.clone()).await;
    wait_for_purge(&cluster, &[later]).await;
    assert_eq!(count_unselected().await, 5);
    agent.finish().await;
}

/// Erases an area while a robot's last pose before the window, at `x` metres, is backlog. Returns the robot's selection.
async fn erase_area_during_backlog(cluster: &TestCluster, x: f64) -> String {
    let mut robot = RawRobot::enroll(cluster, "cart").await;
    wait_for_time(Timestamp::now() + SignedDuration::from_secs(6)).await;
    let (mut connection, mut boot_time) = (robot.connect(0).await, 0);
    robot.record("tick", b"", |header| boot_time = header.monotonic_time);
    let get_monotonic_time = |seconds: u64| boot_time + seconds * 1_000_000_000;
    let anchor =
        wait_until("the node issues a time", async || connection.fetch_anchor(get_monotonic_time(5)).await).await;
    let frame_time =
        Timestamp::from_nanosecond(anchor.node_time.earliest.into()).unwrap() - SignedDuration::from_secs(2);
    let set_header = |seconds, x: Option<f64>| {
        move |header: &mut Header| {
            header.pose = x.map(|x| Pose::from_metres(x, 0.0, 0.0).unwrap());
            (header.monotonic_time, header.wall_time) =
                (get_monotonic_time(seconds), frame_time.as_nanosecond() as i64);
        }
    };
    robot.record("move", b"", set_header(1, Some(500.0)));
    robot.record("move", b"", set_header(1, Some(x)));
    robot.record("tick", b"", set_header(1, None));
    (0..5).for_each(|_| robot.record("camera", b"frame", set_header(3, None)));
    let anchor = SystemEvent::Anchor(anchor);
    robot.record(anchor.get_type(), &anchor.encode(), set_header(5, None));
    upload_ranges(&robot, &[(2, 4), (6, 12)]).await;

    let [from, to] = [-500, 500].map(|offset| frame_time + SignedDuration::from_millis(offset));
    let window = format!("--site plant --from {from} --to {to} --type camera");
    let report = erase(cluster, &format!("{window} --near 0,0,10")).await;
    let fields = ["erased_events", "undecided_events", "pending_robots"].map(|name| &report[name]);
    assert_eq!(fields, [&json!(0), &json!(5), &json!(["cart"])]);
    assert_eq!(list_served_types(cluster, &window).await, [""; 0]);
    upload_ranges(&robot, &[(5, 5)]).await;
    window
}

#[tokio::test]
async fn keeps_the_payloads_of_a_robot_whose_backlog_shows_it_outside_the_area() {
    let cluster = start_with_robots(NO_ARCHIVE, &[]).await;
    let window = erase_area_during_backlog(&cluster, 500.0).await;
    wait_for_served_count(&cluster, &window, 5).await;
}

#[tokio::test]
async fn erases_the_payloads_of_a_robot_whose_backlog_shows_it_inside_the_area() {
    let cluster = start_with_robots(NO_ARCHIVE, &[]).await;
    let window = erase_area_during_backlog(&cluster, 0.0).await;
    // Only an erased payload counts as expired: a withheld one is undecided.
    let report = erase(&cluster, &format!("{window} --near 0,0,10")).await;
    assert_eq!(report["undecided_events"], 0);
    assert_eq!(list_served_types(&cluster, &window).await, [""; 0]);
}

async fn check_later_upload_of_observer(filter: &str) {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "move", "zone": "dock"})]).await;
    record_with(&cluster, "door", "", &[json!({"type": "move", "zone": "gate"})]).await;
    let (start, [mut selected, mut unselected]) = (Timestamp::now(), ["camera", "camera"].map(create_few_events));
    selected.iter_mut().for_each(|event| event["subjects"] = json!(["cart"]));
    selected.iter_mut().chain(&mut unselected).for_each(|event| event["zone"] = json!("gate"));
    record_with(&cluster, "door", "--offline", &[&selected[..], &unselected].concat()).await;
    let window = format!("{} --type camera", close_window(&cluster, start, &["cart"]).await);

    assert_eq!(erase(&cluster, &format!("{window} {filter}")).await["pending_robots"], json!(["door"]));
    record_with(&cluster, "door", "", &[]).await;
    assert_eq!(list_served_types(&cluster, &format!("{window} {filter}")).await, [""; 0]);
    wait_for_purge(&cluster, &selected).await;
    wait_for_served_count(&cluster, &window, unselected.len()).await;
}

#[tokio::test]
async fn applies_to_a_later_upload_whose_subject_is_a_named_robot() {
    check_later_upload_of_observer("--robot cart").await;
}

#[tokio::test]
async fn applies_to_a_later_upload_whose_subject_was_in_the_zone() {
    check_later_upload_of_observer("--zone dock").await;
}

#[tokio::test]
async fn follows_two_robots_that_swap_their_sites_before_the_window() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll spare --site depot --robot-dir spare").await.assert_success();
    let start = Timestamp::now() + SignedDuration::from_secs(10);
    let window = format!("--from {start} --to {}", start + SignedDuration::from_hours(1));
    erase(&cluster, &format!("--site plant {window}")).await;
    let moves = ["robot move cart --site depot", "robot move spare --site plant"].map(|command| cluster.run(command));
    futures::future::join_all(moves).await.into_iter().for_each(|output| drop(output.assert_success()));
    wait_for_time(start.max(Timestamp::now()) + SignedDuration::from_secs(1)).await;

    let [kept, erased] = ["camera", "camera"].map(create_few_events);
    record_with(&cluster, "cart", "", &kept).await;
    record_with(&cluster, "spare", "", &erased).await;
    wait_for_served_count(&cluster, &format!("--site depot {window}"), kept.len()).await;
    wait_for_purge(&cluster, &erased).await;
}

#[tokio::test]
async fn next_leader_purges_what_its_predecessor_has_erased() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart", "door"]).await, Timestamp::now());
    let [first, second] = ["camera", "camera"].map(create_few_events);
    record_with(&cluster, "cart", "", &first).await;
    record_with(&cluster, "door", "", &second).await;
    let window = close_window(&cluster, start, &["cart", "door"]).await;
    for robot in ["cart", "door"] {
        cluster.run(&format!("hold create {robot} {window} --robot {robot}")).await.assert_success();
    }
    assert_eq!(erase(&cluster, &window).await["held_events"], 10);
    cluster.run("hold release cart").await.assert_success();
    wait_for_purge(&cluster, &first).await;

    // The leader pauses after a purge, so the next one has not started when the nodes are killed.
    cluster.run("hold release door").await.assert_success();
    wait_for_served_count(&cluster, &window, 0).await;
    restart_nodes(&cluster, |_| ()).await;
    wait_for_purge(&cluster, &second).await;
}

/// A part of the window starts over 4,096 entries after the pose of `door`, which is therefore `unlocated` in that part.
#[tokio::test]
async fn area_that_exceeds_the_query_memory_spares_a_robot_that_was_elsewhere() {
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}[query]\nmemory_mib = 8\n"), &["cart", "door"]).await;
    let create_pose = |x: f64| json!({"type": "pose", "pose": {"x": x, "y": 0.0, "heading": 0.0}});
    let mut door = RunningAgent::start(&cluster, "door", "");
    door.save_event(create_pose(100.0)).await;
    record_with(&cluster, "cart", "", &[create_pose(0.0)]).await;
    let start = Timestamp::now();
    door.save_event(create_pose(100.0)).await;
    door.finish().await;
    let frame = json!({"type": "camera", "payload": "frame"});
    record_with(&cluster, "door", "", &[vec![json!({"type": "status"}); 5000], vec![frame.clone()]].concat()).await;
    // The window is halved by time only if it is longer than 10 s.
    let half = Timestamp::now().duration_since(start).max(SignedDuration::from_secs(6));
    record_with(&cluster, "cart", "", &[vec![frame; 50_000], vec![create_pose(0.0)]].concat()).await;
    wait_for_time(start + 2 * half + SignedDuration::from_secs(1)).await;
    let window = format!("--site plant --from {start} --to {}", Timestamp::now());
    record_with(&cluster, "door", "", &[create_pose(100.0)]).await;
    close_window(&cluster, start, &["cart", "door"]).await;
    let selection = format!("{window} --near 0,0,5 --type camera");
    assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(["door"]));

    assert_eq!(erase(&cluster, &selection).await["robots"], json!({"cart": 50_000}));
    assert_eq!(list_served_types(&cluster, &format!("{window} --robot door --type camera")).await, ["camera"]);
}

/// `spare` never reports a location. The release of its hold starts the second evaluation.
#[tokio::test]
async fn later_evaluation_selects_the_same_robots_after_retention_has_deleted_a_pose() {
    let cluster = start_with_robots(NO_ARCHIVE, &["door", "spare"]).await;
    let (start, mut door) = (Timestamp::now(), RunningAgent::start(&cluster, "door", ""));
    let (tick, pose) =
        (json!({"type": "tick"}), json!({"type": "pose", "pose": {"x": 100.0, "y": 0.0, "heading": 0.0}}));
    // The pose must not share a leaf of the log with an entry whose header stays.
    for event in [&tick, &pose] {
        door.save_event(event.clone()).await;
        wait_for_time(Timestamp::now() + SignedDuration::from_secs(6)).await;
    }
    door.finish().await;
    record_with(&cluster, "spare", "", &[tick]).await;
    wait_until_logged(&cluster, &close_window(&cluster, start, &["door", "spare"]).await).await;
    advance_clocks(&cluster, 4).await;
    let (start, [mut kept, mut erased]) = (get_shifted_time(4), ["camera", "camera"].map(create_few_events));
    // A zone would end the pose.
    kept.iter_mut().chain(&mut erased).for_each(|event| _ = event.as_object_mut().unwrap().remove("zone"));
    record_with(&cluster, "door", "", &kept).await;
    record_with(&cluster, "spare", "", &erased).await;
    let window = format!("--site plant --from {start} --to {}", get_shifted_time(4));
    let selection = format!("{window} --near 0,0,5 --type camera");
    let is_covered = async || {
        record_with(&cluster, "door", "", &[]).await;
        record_with(&cluster, "spare", "", &[]).await;
        Some(run_query(&cluster, &selection).await).filter(|answer| answer["incomplete"] == json!([]))
    };
    assert_eq!(wait_until("the window is covered", is_covered).await["elsewhere"], json!(["door"]));
    cluster.run(&format!("hold create claim {window} --robot spare")).await.assert_success();
    assert_eq!(erase(&cluster, &selection).await["held_events"], 5);
    cluster.run("retention set --other-types --max-age 2d").await.assert_success();
    cluster.run("retention apply").await.assert_success();
    assert_eq!(run_query(&cluster, &selection).await["unlocated"], json!(["door", "spare"]));

    cluster.run("hold release claim").await.assert_success();
    wait_for_purge(&cluster, &erased).await;
    assert_eq!(list_served_types(&cluster, &format!("{window} --robot door")).await, ["camera"; 5]);
}

async fn count_answered_queries(cluster: &TestCluster) -> f64 {
    let (token, mut query_count) = (read_administrator_token(cluster), 0.0);
    for address in (0..3).map(|index| get_loopback_address(cluster, index)) {
        let (_, text) = send_request(address, cbb_api::Method::GET, "/metrics", &token, "").await;
        let value = text.lines().find_map(|line| line.strip_prefix("cbb_queries_total{outcome=\"answered\"} "));
        query_count += value.unwrap().parse::<f64>().unwrap();
    }
    query_count
}

#[tokio::test]
async fn short_window_of_one_robot_that_exceeds_the_query_memory_takes_one_query() {
    let cluster = start_with_robots(&format!("{NO_ARCHIVE}[query]\nmemory_mib = 1\n"), &["cart"]).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &vec![json!({"type": "camera", "payload": "frame"}); 10_000]).await;
    close_window(&cluster, start, &["cart"]).await;
    let end = Timestamp::now().min(start + SignedDuration::from_secs(10));
    let window = format!("--site plant --from {} --to {end}", end - SignedDuration::from_secs(10));
    let initial_count = count_answered_queries(&cluster).await;
    erase(&cluster, &format!("{window} --dry-run")).await;
    assert_eq!(count_answered_queries(&cluster).await - initial_count, 1.0);
}
