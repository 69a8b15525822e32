//! What opens a case, and what a trigger does to retention.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;

use super::*;
use crate::http::start_mock_server;
use crate::monitoring::find_leader_index;

#[tokio::test]
async fn refuses_a_trigger_that_cannot_work() {
    let cluster = TestCluster::start().await;
    for (options, expected) in [
        ("--site yard", "unknown site"),
        ("--field speed=>1", "speed=>1"),
        ("--before 2h", "limited to 3600 s"),
        ("--after soon", "expected a duration"),
        ("--radius 0", "positive"),
        ("--webhook ftp://pager.invalid", "https://"),
    ] {
        cluster.run(&format!("trigger create crash --type collision {options}")).await.assert_error(2, expected);
    }
    cluster.run("trigger create crash --type colision").await.assert_error(0, "no robot has recorded");
    cluster.run("trigger create crash --type collision").await.assert_error(2, "already exists");
    cluster.run("trigger delete other").await.assert_error(2, "unknown trigger");
}

#[tokio::test]
async fn each_match_opens_one_case_and_calls_the_webhook_across_leader_changes() {
    let (sender, mut notifications) = tokio::sync::mpsc::unbounded_channel();
    let request_count = Arc::new(AtomicUsize::new(0));
    let receive = async move |axum::Json(body): axum::Json<Value>| {
        if request_count.fetch_add(1, Ordering::Relaxed) < 2 {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        sender.send(body).unwrap();
        StatusCode::OK
    };
    let url = start_mock_server(|_| axum::Router::new().route("/hook", axum::routing::post(receive))).await;
    let cluster = start_with_robots("", &["cart", "lift"]).await;
    let collide = |zone: &str, speed: f64| json!({"type": "collision", "zone": zone, "payload": json!({"speed": speed}).to_string()});
    record_event(&cluster, "cart", collide("before-the-trigger", 2.0)).await;
    let options = format!("--type collision --field speed>1 --before 5s --after 1s --webhook {url}/hook");
    cluster.run(&format!("trigger create crash {options}")).await.assert_success();
    let late_receipt = record_with(&cluster, "lift", "--offline", &[collide("late", 2.0)]).await.remove(0);

    let mut receipts = Vec::new();
    for zone in ["dock-1", "dock-2"] {
        receipts.push(record_with(&cluster, "cart", "", &[collide(zone, 2.0), collide("slow", 0.5)]).await.remove(0));
        let leader_index = find_leader_index(&cluster).await;
        cluster.nodes.kill_node(leader_index).await.unwrap();
        cluster.nodes.start_node(leader_index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    record_with(&cluster, "lift", "", &[]).await;
    receipts.push(late_receipt);
    let mut notified_names = std::collections::BTreeSet::new();
    for (receipt, zone) in receipts.iter().zip(["dock-1", "dock-2", "late"]) {
        let case = wait_for_match(&cluster, receipt).await;
        assert_eq!((&case["trigger"], &case["selection"]["zones"]), (&json!("crash"), &json!([zone])));
        let (answer, name) = (export_case(&cluster, get_name(&case)).await, get_name(&case));
        assert!(list_field(&answer["events"], "hash").contains(&receipt["hash"].as_str().unwrap()));
        let is_notified = async || {
            let bodies = std::iter::from_fn(|| notifications.try_recv().ok());
            notified_names.extend(bodies.map(|body| get_name(&body["case"]).to_owned()));
            notified_names.contains(name).then_some(())
        };
        wait_until("the webhook has the case", is_notified).await;
    }
    let cases = list_cases(&cluster, "").await;
    assert_eq!(Vec::from_iter(cases.iter().map(|case| case["match_count"].as_u64().unwrap())), [1, 1, 1]);
}

#[tokio::test]
async fn radius_surrounds_the_last_pose_of_the_matching_robot() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("trigger create crash --type collision --radius 7.5").await.assert_success();
    let drive = |x: f64| json!({"type": "odometry", "zone": "dock-7", "pose": {"x": x, "y": -2.0, "heading": 0.0}});
    let events = [drive(1.0), drive(40.0), json!({"type": "collision"}), drive(90.0)];
    let case = wait_for_match(&cluster, &record_with(&cluster, "cart", "", &events).await[2]).await;
    assert_eq!(case["selection"]["near"], json!({"x": 40.0, "y": -2.0, "radius": 7.5}));
}

fn parse_window(case: &Value) -> std::ops::Range<Timestamp> {
    let [from, to] = ["from", "to"].map(|name| case[name].as_str().unwrap().parse().unwrap());
    from..to
}

#[tokio::test]
async fn late_match_gets_the_time_and_the_location_of_the_event() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("trigger create near --type collision --radius 5 --before 1s --after 1s").await.assert_success();
    cluster.run("trigger create zone --type stop --before 1s --after 1s").await.assert_success();
    let drive = |zone, x: f64| json!({"type": "odometry", "zone": zone, "pose": {"x": x, "y": 0.0, "heading": 0.0}});
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    cart.save_event(drive("dock-7", 1.0)).await;
    let start = Timestamp::now();
    let wait_until_second = async |second: i64| {
        let has_passed = async || (Timestamp::now().duration_since(start).as_secs() >= second).then_some(());
        wait_until("the events are far enough apart", has_passed).await
    };
    wait_until_second(4).await;
    cart.save_event(drive("yard", 90.0)).await;
    let mut cases = Vec::new();
    // The second event is from the span that the first has made incomplete, so its entry can lack a lower bound.
    for (event_type, age_s) in [("collision", 0), ("stop", 0), ("collision", 70), ("stop", 4000)] {
        let time = start + jiff::SignedDuration::from_secs(2 - age_s);
        let age_ms = Timestamp::now().duration_since(time).as_millis() as u64;
        let receipt = cart.save_event(json!({"type": event_type, "age_ms": age_ms})).await;
        let case = wait_for_match(&cluster, &receipt).await;
        assert!(parse_window(&case).contains(&time), "{time} {case}");
        cases.push(case);
    }
    assert_eq!(cases[0]["selection"]["near"]["x"], 1.0);
    assert_eq!(cases[1]["selection"]["zones"], json!(["yard", "dock-7"]));
    cart.finish().await;
}

#[tokio::test]
async fn match_with_a_wrong_clock_gets_its_true_window_once_the_backlog_is_anchored() {
    use crate::ingest::raw_robot::{RawRobot, upload_ranges};
    let cluster = start_with_robots("", &[]).await;
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    cluster.run("trigger create crash --type collision --before 5s --after 5s").await.assert_success();
    let mut monotonic_time = 0;
    robot.record("tick", b"", |header| (header.wall_time, monotonic_time) = (1, header.monotonic_time));
    robot.record("collision", b"", |_| {});
    let mut connection = robot.connect(0).await;
    let anchor = wait_until("the node issues a time", async || connection.fetch_anchor(monotonic_time).await).await;
    let time = Timestamp::from_nanosecond(anchor.node_time.earliest.into()).unwrap();
    let anchor = cbb_format::system::SystemEvent::Anchor(anchor);
    robot.record(anchor.get_type(), &anchor.encode(), |_| {});

    upload_ranges(&robot, &[(4, 4)]).await;
    let misdated = wait_for_case(&cluster, "the collision has a case", |_| true).await;
    assert!(misdated["events"][0]["time_uncertain"] == true && !parse_window(&misdated).contains(&time), "{misdated}");
    upload_ranges(&robot, &[(2, 3), (5, 5)]).await;
    let case = wait_for_case(&cluster, "a case has the true window", |case| parse_window(case).contains(&time)).await;
    assert_eq!((&case["events"][0]["sequence"], &case["events"][0]["time_uncertain"]), (&json!(4), &json!(false)));
    let misdated = cluster.run(&format!("case show {} --format json", get_name(&misdated))).await.parse_json();
    assert_eq!(misdated["events"], json!([]));
    assert!(misdated["notes"][0]["text"].as_str().unwrap().contains(get_name(&case)), "{misdated}");
}

#[tokio::test]
async fn retention_stays_behind_a_trigger_of_its_site_only() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    cluster.run("trigger create crash --type collision --site plant --before 1h --after 1s").await.assert_success();
    for robot in ["cart", "lift"] {
        record_event(&cluster, robot, json!({"type": "camera", "payload": "frame"})).await;
    }
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run("retention set --type camera --max-age 1s").await.assert_success();
    let wait_for_expiry = async |selection: &str| {
        let has_expired = async || {
            cluster.run("retention apply").await.assert_success();
            list_reasons(&run_query(&cluster, selection).await)
                .iter()
                .any(|reason| reason.ends_with("expired"))
                .then_some(())
        };
        wait_until("the frame has expired", has_expired).await;
    };
    wait_for_expiry(&selection.replace("plant", "depot")).await;
    assert_eq!(decode_payload(list_events(&run_query(&cluster, &selection).await)[0]), b"frame");

    cluster.run("trigger create stop --type stop --before 1s").await.assert_success();
    cluster.run("trigger delete crash").await.assert_success();
    wait_for_expiry(&selection).await;
}

#[tokio::test]
async fn flood_of_matches_gives_bounded_cases_and_a_problem_and_delays_no_other_trigger() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("trigger create stops --type stop --before 1s --after 1s").await.assert_success();
    cluster.run("trigger create crash --type collision --before 1s --after 1s").await.assert_success();
    let stops = Vec::from_iter((0..2000).map(|index| json!({"type": "stop", "zone": format!("aisle-{}", index % 50)})));
    record_with(&cluster, "cart", "", &stops).await;
    let collision = record_event(&cluster, "cart", json!({"type": "collision", "zone": "dock-7"})).await;
    assert_eq!(wait_for_match(&cluster, &collision).await["trigger"], "crash");

    let has_every_stop = async || {
        let cases =
            Vec::from_iter(list_cases(&cluster, "").await.into_iter().filter(|case| case["trigger"] == "stops"));
        (cases.iter().map(|case| case["match_count"].as_u64().unwrap()).sum::<u64>() == 2000).then_some(cases)
    };
    let cases = wait_until("the cases count every stop", has_every_stop).await;
    assert_eq!((cases.len(), cases.iter().filter(|case| case["overflow"] == true).count()), (26, 1));
    let problems = cluster.run("status --format json").await.stdout;
    assert!(problems.contains("trigger stops has exceeded its quota"), "{problems}");

    cluster
        .run(&format!("case close {}", get_name(cases.iter().find(|case| case["overflow"] == false).unwrap())))
        .await
        .assert_success();
    let stop = record_event(&cluster, "cart", json!({"type": "stop", "zone": "yard"})).await;
    assert_eq!(wait_for_match(&cluster, &stop).await["overflow"], false);
}

#[tokio::test]
async fn case_asks_a_robot_with_backlog_for_its_window_before_that_window_ends() {
    let cluster = start_with_robots("", &["cart"]).await;
    let robot = crate::ingest::raw_robot::RawRobot::enroll(&cluster, "lift").await;
    let mut connection = robot.connect_lane(0, cbb_protocol::robot::Lane::Backlog).await;
    cluster.run("trigger create crash --type collision --after 20min").await.assert_success();
    let case = wait_for_match(&cluster, &record_event(&cluster, "cart", json!({"type": "collision"})).await).await;
    let window = tokio::time::timeout(std::time::Duration::from_secs(180), connection.read_prioritized_window()).await;
    let window = window.map(|window| [window.earliest, window.latest].map(cbb_api::window::format_time)).unwrap();
    assert_eq!(json!(window), json!([case["from"], case["to"]]));
}

#[tokio::test]
async fn trigger_with_a_condition_matches_the_events_that_an_erasure_only_withholds() {
    let cluster = start_with_robots("", &["cart", "door"]).await;
    record_event(&cluster, "door", json!({"type": "open", "zone": "dock-7"})).await;
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "collision", "zone": "aisle-3", "payload": r#"{"speed": 0}"#})).await;
    cluster.run("trigger create crash --type collision --field speed=1").await.assert_success();
    // The window starts after the entries of the cart that have no zone, so the erasure does not select the cart.
    let [start, end] = [2, 3600].map(|seconds| Timestamp::now() + jiff::SignedDuration::from_secs(seconds));
    wait_until("the window has started", async || (Timestamp::now() > start).then_some(())).await;
    cluster
        .run(&format!("erase --site plant --from {start} --to {end} --zone dock-7 --reason x"))
        .await
        .assert_success();

    // The trigger reads only some events before their evaluation.
    let mut hashes = Vec::new();
    for _ in 0..200 {
        let receipt = cart.save_event(json!({"type": "collision", "payload": r#"{"speed": 1}"#})).await;
        hashes.push(receipt["hash"].as_str().unwrap().to_owned());
    }
    let has_all_matches = async || {
        let triggers = cluster.run("trigger list --format json").await.parse_json();
        assert_eq!(triggers["triggers"][0]["last_gap"], Value::Null);
        let cases = list_cases(&cluster, "").await;
        let matched = Vec::from_iter(cases.iter().flat_map(|case| list_field(&case["events"], "hash")));
        hashes.iter().all(|hash| matched.contains(&hash.as_str())).then_some(())
    };
    wait_until("each collision has a case", has_all_matches).await;
    cart.finish().await;
}

#[tokio::test]
async fn radius_ignores_a_pose_that_a_later_zone_has_ended() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("trigger create crash --type collision --radius 5").await.assert_success();
    let undock = json!({"type": "undock", "zone": "charger", "pose": {"x": 1.0, "y": 1.0, "heading": 0.0}});
    let events = [undock, json!({"type": "enter", "zone": "dock-7"}), json!({"type": "collision"})];
    let case = wait_for_match(&cluster, &record_with(&cluster, "cart", "", &events).await[2]).await;
    assert_eq!((&case["selection"]["near"], &case["selection"]["zones"]), (&Value::Null, &json!(["dock-7"])));
}

#[tokio::test]
async fn match_has_neither_the_pose_nor_the_zone_of_an_earlier_site() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("site create depot").await.assert_success();
    cluster.run("trigger create crash --type collision --radius 5").await.assert_success();
    let pose = json!({"x": 1.0, "y": 1.0, "heading": 0.0});
    record_event(&cluster, "cart", json!({"type": "home", "retained": true, "zone": "charger", "pose": pose})).await;
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --type home", 1).await;
    cluster.run("robot move cart --site depot").await.assert_success();
    cluster.run("trigger create stops --type stop").await.assert_success();
    let case = wait_for_match(&cluster, &record_event(&cluster, "cart", json!({"type": "collision"})).await).await;
    assert_eq!(case["site"], "depot");
    assert!(case["selection"]["near"].is_null() && case["selection"]["zones"][0].is_null(), "{case}");
    let stop = record_event(&cluster, "cart", json!({"type": "stop", "zone": "bay"})).await;
    assert_eq!(wait_for_match(&cluster, &stop).await["selection"]["zones"], json!(["bay"]));
}
