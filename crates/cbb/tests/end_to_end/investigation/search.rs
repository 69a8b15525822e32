//! Searches by type, robot, zone, urgency, text and JSON field.

use jiff::Timestamp;
use serde_json::json;

use super::*;

#[tokio::test]
async fn finds_events_by_each_condition_online_and_offline() {
    let cluster = start_with_robots("", &["cart", "forklift", "silent"]).await;
    let start = Timestamp::now();
    let create_reading = |event_type: &str, current: u32| json!({"type": event_type, "zone": "aisle", "payload": json!({"motor": {"current": current}}).to_string()});
    let mut events = vec![create_reading("normal", 3); 5000];
    events[10] = create_reading("first_peak", 20);
    events[4000] = json!({"type": "impact", "zone": "dock-7", "urgent": true, "payload": "hit an obstacle"});
    let impact = record_with(&cluster, "cart", "", &events).await.remove(4000);
    let alarm = json!({"type": "alarm", "urgent": true, "citations": [impact["token"]]});
    record_with(&cluster, "forklift", "", &[alarm, create_reading("second_peak", 30)]).await;
    let selection = close_window(&cluster, start, &["cart", "forklift"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();

    for source in [selection.as_str(), OFFLINE] {
        for (conditions, expected_types, is_truncated) in [
            ("--urgent", &["impact", "alarm"][..], false),
            ("--urgent --newest-first --limit 1", &["alarm"], true),
            ("--type normal --limit 2", &["normal", "normal"], true),
            ("--text obstacle", &["impact"], false),
            ("--zone dock-7", &["impact"], false),
            ("--field motor.current>12", &["first_peak", "second_peak"], false),
            ("--field motor.current>12 --robot forklift", &["second_peak"], false),
            ("--type missing", &[], false),
        ] {
            let found = cluster.run(&format!("search {source} {conditions} --format json")).await.parse_json();
            assert_eq!(list_types(&found["events"]), expected_types, "{source} {conditions}");
            assert_eq!(found["truncated"], is_truncated, "{source} {conditions}");
        }
        let found = cluster.run(&format!("search {source} --urgent --format json")).await.parse_json();
        assert_eq!(found["possibly_incomplete"], json!([{"robot": "silent", "reason": "not_sealed"}]));
    }
    let table = cluster.run("search --site plant --urgent --newest-first").await.assert_success().stdout;
    assert!(table.contains("hit an obstacle") && table.contains("matches: 2"), "{table}");
    let long_range = "--site plant --from 2000-01-01T00:00:00Z --robot cart --type impact --format json";
    assert_eq!(list_types(&cluster.run(&format!("search {long_range}")).await.parse_json()["events"]), ["impact"]);
    cluster.run("search --site plant --field =1").await.assert_error(2, "empty key");
    cluster.run("search --site plant --limit 0").await.assert_error(2, "limit 0");
}

#[tokio::test]
async fn events_just_outside_the_range_do_not_count_toward_the_limit() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    for event_count in [3, 2000, 3] {
        record_with(&cluster, "cart", "", &vec![json!({"type": "odometry"}); event_count]).await;
    }
    let selection = close_window(&cluster, start, &["cart"]).await;
    let (answer, end) = (crate::robot_session::run_query(&cluster, &selection).await, Timestamp::now());
    for event in answer["events"].as_array().unwrap()[3..2003].iter().step_by(400) {
        let shift = |bound: &str, nanoseconds| {
            event[bound].as_str().unwrap().parse::<Timestamp>().unwrap() + jiff::SignedDuration::from_nanos(nanoseconds)
        };
        let (from, to) = (shift("latest", 1), shift("earliest", -1));
        for range in
            [format!("--from {from} --to {end}"), format!("--from 2000-01-01T00:00:00Z --to {to} --newest-first")]
        {
            let found = cluster.run(&format!("search --site plant {range} --limit 1 --format json")).await.parse_json();
            assert_eq!((list_types(&found["events"]).len(), &found["truncated"]), (1, &json!(true)), "{range}");
        }
    }
}
