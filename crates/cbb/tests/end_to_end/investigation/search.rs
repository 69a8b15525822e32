//! Searches by type, robot, zone, urgency, text and JSON field.

use jiff::Timestamp;
use serde_json::json;

use super::*;
use crate::http::{get_loopback_address, read_administrator_token, send_request};
use crate::node_faults::{FAULT_SETTING, cut_links};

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
async fn searches_and_counts_in_every_permitted_site() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("site create depot --time-zone Asia/Tokyo").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    cluster.run("token create local --role investigator --site plant --output local.toml").await.assert_success();
    let start = Timestamp::now() - jiff::SignedDuration::from_hours(1);
    let mut events = vec![json!({"type": "odometry", "zone": "aisle"}); 12_000];
    events.push(json!({"type": "stop", "zone": "dock-7", "payload": "obstacle"}));
    let stop = record_with(&cluster, "cart", "", &events).await.pop().unwrap();
    record_with(&cluster, "lift", "", &vec![json!({"type": "stop", "citations": [stop["token"]]}); 2]).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let search = async |arguments: &str| cluster.run(&format!("search {arguments} --format json")).await.parse_json();

    let found = search("--type stop").await;
    assert_eq!((&found["sites"], &found["time_zone"]), (&json!(["depot", "plant"]), &json!("UTC")));
    assert_eq!(found["event_sites"], json!(["plant", "depot", "depot"]));
    assert_eq!(search("--type stop --config local.toml").await["event_sites"], json!(["plant"]));
    assert_eq!(search("--zone dock-7").await["event_sites"], json!(["plant"]));
    assert_eq!(search("--robot lift --type stop --type stpo").await["unknown_types"], json!(["stpo"]));
    let counted = search("--count-by site,type").await;
    let expected = json!([
        {"site": "depot", "type": "stop", "count": 2},
        {"site": "plant", "type": "odometry", "count": 12_000},
        {"site": "plant", "type": "stop", "count": 1},
    ]);
    assert_eq!((&counted["counts"], &counted["total_count"]), (&expected, &json!(12_003)));
    // No robot is sealed past the present.
    assert_eq!(counted["incomplete"], true);
    assert_eq!(search("--count --config local.toml").await["total_count"], 12_001);
    for source in [selection.as_str(), OFFLINE] {
        let counted = search(&format!("{source} --count-by robot,zone")).await;
        let expected = json!([{"robot": "cart", "zone": "aisle", "count": 12_000}, {"robot": "cart", "zone": "dock-7", "count": 1}]);
        assert_eq!((&counted["counts"], &counted["incomplete"]), (&expected, &json!(false)), "{source}");
        assert_eq!(search(&format!("{source} --count --text obstacle")).await["total_count"], 1);
    }
    let day = &search("--robot lift --count-by day").await["counts"][0]["day"];
    let tokyo_days = [start, Timestamp::now()].map(|time| json!(time.in_tz("Asia/Tokyo").unwrap().date().to_string()));
    assert!(tokyo_days.contains(day), "{day}");
    let table = cluster.run("search --type stop --count-by site").await.assert_success().stdout;
    assert!(table.starts_with("SITE   COUNT\ndepot  2\nplant  1\n\nmatches: 3 in 2 sites\n"), "{table}");
    assert!(table.contains("INCOMPLETE"), "{table}");
    assert!(cluster.run("search --type stop").await.assert_success().stdout.contains("site depot, cites cart:"));
    for (arguments, expected_message) in [
        ("--zone nowhere", "unknown zone"),
        ("--robot lift --config local.toml", "unknown robot"),
        ("--near 1,2,3", "near needs a site"),
        ("--count --timeout 0", "timeout"),
    ] {
        cluster.run(&format!("search {arguments}")).await.assert_error(2, expected_message);
    }

    let request = json!({"selection": {"from": start, "to": Timestamp::now()}, "count_by": [], "progress": true});
    let (address, token) = (get_loopback_address(&cluster, 0), read_administrator_token(&cluster));
    let (_, text) = send_request(address, cbb_api::Method::POST, "/v1/search", &token, &request.to_string()).await;
    let mut parts: Vec<Value> = serde_json::Deserializer::from_str(&text).into_iter().map(Result::unwrap).collect();
    assert_eq!(parts.pop().unwrap()["total_count"], 12_003);
    let percentages = Vec::from_iter(parts.iter().map(|line| line["progress"].as_u64().unwrap()));
    assert!(percentages.is_sorted() && percentages.last() == Some(&100), "{text}");
}

#[tokio::test]
async fn search_on_a_terminal_fails_over_from_an_isolated_node() {
    let cluster = start_with_robots(FAULT_SETTING, &["cart"]).await;
    cut_links(&cluster, 0, &[1, 2]);
    crate::harness::wait_until_settled(&cluster, &[1, 2]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "collision"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    let command_line = format!("'{}' search {selection} --format json >found.json", env!("CARGO_BIN_EXE_cbb"));
    let mut terminal = tokio::process::Command::new("script");
    terminal.args(["--return", "--command", &command_line]).current_dir(cluster.get_path(""));
    let output = terminal.envs([("CBB_CONFIG", "cluster/client.toml"), ("TERM", "xterm")]).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let found: Value = serde_json::from_slice(&std::fs::read(cluster.get_path("found.json")).unwrap()).unwrap();
    assert_eq!((list_types(&found["events"]), &found["possibly_incomplete"]), (vec!["collision".into()], &json!([])));
}

#[tokio::test]
async fn counts_each_event_once_whichever_replica_missed_it() {
    let cluster = start_with_robots("", &["cart"]).await;
    let count = async || cluster.run("search --site plant --count --format json").await.parse_json();
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
        record_with(&cluster, "cart", "", &vec![json!({"type": "brake"}); 100]).await;
        cluster.nodes.start_node(index).await.unwrap();
        assert_eq!(count().await["total_count"], 100 * (index + 1));
        cluster.nodes.wait_until_ready().await.unwrap();
    }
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

#[tokio::test]
async fn answer_has_the_date_and_the_robot_that_were_named_or_fails() {
    let (cluster, start) = (start_with_robots("", &["cart", "lift"]).await, Timestamp::now());
    record_event(&cluster, "lift", json!({"type": "enter", "zone": "aisle"})).await;
    wait_for_event_age(&cluster, "--robot lift --type enter", 2).await;
    let window_start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "collision", "zone": "dock"})).await;
    let earlier_date = (start - jiff::SignedDuration::from_hours(5 * 24)).strftime("%F");
    for (options, expected_count) in [(String::new(), 1), (format!("--date {earlier_date}"), 0)] {
        let search = format!("search --site plant --type collision --count --format json {options}");
        assert_eq!(cluster.run(&search).await.parse_json()["total_count"], expected_count);
    }

    let selection = close_window(&cluster, window_start, &["cart", "lift"]).await;
    cluster.run(&format!("export {selection} --zone dock --output incident.cbb")).await.assert_success();
    cluster.run(&format!("search {OFFLINE} --date {earlier_date}")).await.assert_error(2, "--date needs");
    cluster.run(&format!("query {OFFLINE} --robot lift")).await.assert_error(2, "elsewhere");
    cluster.run(&format!("query {OFFLINE} --robot lift --zone dock")).await.assert_success();
}
