//! Explanations of records with holes, pending citations and moves.

use serde_json::json;

use super::*;
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot, upload_ranges};

async fn run_explain(cluster: &TestCluster, options: &str) -> Value {
    cluster.run(&format!("explain {options} --format json")).await.parse_json()
}

#[tokio::test]
async fn finds_saved_causes_behind_and_beside_pending_citations() {
    let cluster = start_with_robots("", &["cart", "forklift"]).await;
    let stop = record_event(&cluster, "forklift", json!({"type": "stop", "urgent": true})).await;
    let unsent = record_with(&cluster, "forklift", "--offline", &vec![json!({"type": "pose"}); 20]).await;
    let cite = |tokens: &[&Value]| json!({"type": "receive", "citations": Vec::from_iter(tokens.iter().map(|token| &token["token"]))});
    let mut events = vec![cite(&[&stop, &unsent[0]])];
    events.extend(unsent.iter().map(|receipt| cite(&[receipt])).chain([json!({"type": "collision"})]));
    let collision = format!("cart:{}", record_with(&cluster, "cart", "", &events).await.pop().unwrap()["sequence"]);

    for is_uploaded in [false, true] {
        let ancestors = run_explain(&cluster, &format!("{collision} --type stop")).await;
        assert_eq!(crate::harness::list_field(&ancestors["events"], "type"), ["stop", "collision"]);
        assert_eq!(ancestors["search_complete"], is_uploaded);
        let relation = run_explain(&cluster, &format!("forklift:{} {collision}", stop["sequence"])).await;
        assert_eq!(relation["relation"], "happened_before");
        record_with(&cluster, "forklift", "", &[]).await;
    }
}

#[tokio::test]
async fn path_search_is_incomplete_until_a_hole_is_filled() {
    let cluster = start_with_robots("", &["cart", "door", "lift"]).await;
    let cause = record_event(&cluster, "door", json!({"type": "open"})).await;
    let unrelated = record_event(&cluster, "lift", json!({"type": "raise"})).await;
    let mut relay = RawRobot::enroll(&cluster, "relay").await;
    relay.record_citation(cause["token"].as_str().unwrap().parse().unwrap());
    relay.record_events(20, "");
    upload_ranges(&relay, &[(10, 20)]).await;
    let effect =
        record_event(&cluster, "cart", json!({"type": "go", "citations": [relay.get_citation(20).to_string()]})).await;
    let relate = async |robot: &str, event: &Value| {
        let relation =
            run_explain(&cluster, &format!("{robot}:{} cart:{}", event["sequence"], effect["sequence"])).await;
        (relation["relation"] == "happened_before", relation["search_complete"] == true)
    };
    assert_eq!(relate("door", &cause).await, (false, false));
    upload_ranges(&relay, &[(2, 9)]).await;
    assert_eq!([relate("door", &cause).await, relate("lift", &unrelated).await], [(true, true), (false, true)]);
}

#[tokio::test]
async fn proves_a_complete_path_beside_one_that_crosses_unread_entries() {
    let cluster = TestCluster::start().await;
    let (mut forklift, mut cart) =
        (RawRobot::enroll(&cluster, "forklift").await, RawRobot::enroll(&cluster, "cart").await);
    forklift.record_events(40, "");
    upload_ranges(&forklift, &[(2, 10), (30, 40)]).await;
    [35, 5].into_iter().for_each(|sequence| cart.record_citation(forklift.get_citation(sequence)));
    upload_ranges(&cart, &[(2, FIRST_EVENT + 1)]).await;
    let window = crate::robot_session::select_since(Timestamp::now() - jiff::SignedDuration::from_hours(1));
    cluster.run(&format!("export {window} --output incident.cbb")).await.assert_success();
    for source in ["", OFFLINE] {
        let relation = run_explain(&cluster, &format!("forklift:4 cart:{} {source}", FIRST_EVENT + 1)).await;
        assert_eq!(relation["proven_by_hashes"], true, "{source}");
        let relation = run_explain(&cluster, &format!("forklift:8 cart:{} {source}", FIRST_EVENT + 1)).await;
        assert_eq!((&relation["relation"], &relation["proven_by_hashes"]), (&json!("happened_before"), &json!(false)));
    }
}

#[tokio::test]
async fn reads_a_local_time_in_the_time_zone_of_the_site_of_that_time() {
    let cluster = start_with_robots("", &["cart", "door"]).await;
    cluster.run("site create depot --time-zone Asia/Tokyo").await.assert_success();
    let collision = record_event(&cluster, "cart", json!({"type": "collision"})).await;
    let earlier = Timestamp::now().in_tz("UTC").unwrap();
    close_window(&cluster, earlier.timestamp(), &["cart"]).await;
    cluster.run("robot move cart --site depot").await.assert_success();
    let arrival = record_event(&cluster, "cart", json!({"type": "arrive"})).await;
    let later = Timestamp::now().in_tz("Asia/Tokyo").unwrap();
    close_window(&cluster, later.timestamp(), &["door"]).await;
    let describe = |time: &jiff::Zoned| format!("cart --at {} --date {}", time.time(), time.date());
    for (time, expected) in [(&earlier, collision), (&later, arrival)] {
        assert_eq!(run_explain(&cluster, &describe(time)).await["sequence"], expected["sequence"], "{time}");
    }
    cluster.run("robot move cart --site plant").await.assert_success();
    cluster.run(&format!("explain {}", describe(&later))).await.assert_error(2, "ambiguous");
}

fn list_warning_kinds(explanation: &Value) -> Vec<&str> {
    crate::harness::list_field(&explanation["warnings"], "kind")
}

#[tokio::test]
async fn names_a_robot_that_has_lost_events_before_the_explained_one() {
    let cluster = start_with_robots("", &["cart", "lift"]).await;
    let list_warnings = async |robot: &str, event: &Value| {
        let explanation = run_explain(&cluster, &format!("{robot}:{} --since 1h", event["sequence"])).await;
        list_warning_kinds(&explanation).join(" ")
    };
    let mut cart = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let start = cart.save_event(json!({"type": "start"})).await;
    cart.kill().await;
    let brake = record_event(&cluster, "cart", json!({"type": "brake"})).await;
    assert_eq!([list_warnings("cart", &start).await, list_warnings("cart", &brake).await], ["", "robots_incomplete"]);

    // The declaration of this loss is no ancestor.
    let mut lift = crate::robot_session::RunningAgent::start(&cluster, "lift", "");
    lift.save_event(json!({"type": "start"})).await;
    let start_time = Timestamp::now();
    wait_for_event_age(&cluster, "--robot lift --type start", 2).await;
    let brake = lift.save_event(json!({"type": "brake"})).await;
    assert_eq!(list_warnings("lift", &brake).await, "");
    let age_ms = Timestamp::now().duration_since(start_time).as_millis() as u64;
    lift.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    lift.finish().await;
    assert_eq!(list_warnings("lift", &brake).await, "robots_incomplete");
}

#[tokio::test]
async fn names_an_ancestor_that_can_be_later_than_a_delayed_event() {
    let cluster = TestCluster::start().await;
    let mut cart = RawRobot::enroll(&cluster, "cart").await;
    cart.record("collision", b"", |_| {});
    let mut monotonic_time = 0;
    cart.record("pose", b"", |header| {
        (header.flags.delay, monotonic_time) =
            (cbb_format::EntryDelay::from_nanoseconds(300_000_000), header.monotonic_time);
    });
    cart.record("stop", b"", |header| header.flags.delay = cbb_format::EntryDelay::ZERO);
    let mut connection = cart.connect(0).await;
    let fetch_anchor = async || connection.fetch_anchor(monotonic_time).await;
    let anchor = crate::harness::wait_until("the node issues a time", fetch_anchor).await;
    let anchor = cbb_format::system::SystemEvent::Anchor(anchor);
    cart.record(anchor.get_type(), &anchor.encode(), |_| {});
    upload_ranges(&cart, &[(2, FIRST_EVENT + 3)]).await;
    for (sequence, is_delayed) in [(FIRST_EVENT + 1, true), (FIRST_EVENT + 2, false)] {
        let explanation = run_explain(&cluster, &format!("cart:{sequence}")).await;
        assert_eq!(list_warning_kinds(&explanation).contains(&"recording_order_only"), is_delayed, "{explanation}");
    }
}
