//! Selection, order, coverage and output formats.

use jiff::Timestamp;
use serde_json::{Value, json};

use super::*;
use crate::robot_session::run_query;

#[tokio::test]
async fn orders_events_through_robots_and_types_that_the_result_omits() {
    let robots = ["zulu", "relay", "alpha"];
    let cluster = start_with_robots("", &robots).await;
    let start = Timestamp::now();
    // Offline, the intervals are seconds wide and overlap, and the names sort against the true order.
    let mut citations = json!([]);
    for (robot, event_type) in [("zulu", "cause"), ("relay", "forward"), ("alpha", "effect")] {
        let events =
            [json!({"type": "receive", "citations": citations}), json!({"type": event_type}), json!({"type": "send"})];
        citations = json!([record_with(&cluster, robot, "--offline", &events).await[2]["token"]]);
    }
    let selection = close_window(&cluster, start, &robots).await;

    let answer = run_query(&cluster, &selection).await;
    let expected = ["receive", "cause", "send", "receive", "forward", "send", "receive", "effect", "send"];
    assert_eq!(list_types(&answer["events"]), expected);
    assert_eq!(answer["events"][6]["citations"][0]["status"], "resolved");
    let subset = format!("{selection} --robot zulu --robot alpha --type cause --type effect");
    assert_eq!(list_types(&run_query(&cluster, &subset).await["events"]), ["cause", "effect"]);
}

#[tokio::test]
async fn selects_robots_by_area_with_their_context_online_and_offline() {
    let robots = ["cart", "forklift", "controller", "door"];
    let cluster = start_with_robots("", &robots).await;
    let version =
        |number: u32| json!({"type": "version", "retained": true, "payload": number.to_string(), "zone": "aisle"});
    record_with(&cluster, "cart", "", &[version(1), version(2), json!({"type": "old"})]).await;
    let plan = json!({"type": "plan", "zone": "yard", "pose": {"x": 80.0, "y": 0.0, "heading": 0.0}});
    let plan = record_event(&cluster, "forklift", plan).await;
    for machine in ["controller", "door"] {
        cluster.run(&format!("robot locate {machine} --zone office --at 50,50")).await.assert_success();
    }
    // Later runs put these events certainly before the window.
    close_window(&cluster, Timestamp::now(), &robots).await;
    let start = Timestamp::now();
    let brake = json!({"type": "brake", "zone": "dock-7", "pose": {"x": 5.0, "y": -5.0, "heading": 0.0}, "citations": [plan["token"]]});
    record_with(&cluster, "cart", "", &[brake, json!({"type": "leave", "zone": "aisle"})]).await;
    record_event(
        &cluster,
        "forklift",
        json!({"type": "lift", "zone": "yard", "pose": {"x": 90.0, "y": 0.0, "heading": 0.0}}),
    )
    .await;
    let orders =
        [json!({"type": "stop_order", "subjects": ["cart"]}), json!({"type": "other_order", "subjects": ["door"]})];
    record_with(&cluster, "controller", "", &orders).await;
    let selection = close_window(&cluster, start, &robots).await;

    for filter in ["--zone dock-7", "--near 4,-4,2", "--robot cart"] {
        let answer = run_query(&cluster, &format!("{selection} {filter}")).await;
        let mut types = list_types(&answer["events"]);
        types.sort();
        assert_eq!(types, ["brake", "leave", "plan*", "stop_order", "version*"], "{filter}");
        let retained = answer["events"].as_array().unwrap().iter().find(|event| event["type"] == "version");
        assert_eq!(crate::robot_session::decode_payload(retained.unwrap()), b"2");
        assert_eq!((&answer["selected"], &answer["incomplete"]), (&json!(["cart"]), &json!([])), "{filter}");

        cluster.run(&format!("export {selection} {filter} --output incident.cbb")).await.assert_success();
        let mut events = run_query(&cluster, OFFLINE).await["events"].take();
        // A bundle extends each run to the end of a log leaf, whose anchors can tighten the context's intervals.
        let pairs = events.as_array_mut().unwrap().iter_mut().zip(answer["events"].as_array().unwrap());
        for (event, expected) in pairs.filter(|(_, expected)| expected["context"] == true) {
            assert!(event["earliest"].as_str() >= expected["earliest"].as_str(), "{event} {expected}");
            assert!(event["latest"].as_str() <= expected["latest"].as_str(), "{event} {expected}");
            (event["earliest"], event["latest"]) = (expected["earliest"].clone(), expected["latest"].clone());
        }
        assert_eq!(events, answer["events"], "{filter}");
    }
    let narrowed = run_query(&cluster, &format!("{OFFLINE} --type leave")).await;
    assert_eq!(list_types(&narrowed["events"]), ["version*", "leave"]);
    cluster.run(&format!("query {OFFLINE} --robot forklift")).await.assert_error(2, "not inside the bundle");
}

#[tokio::test]
async fn names_offline_robot_until_its_backlog_arrives() {
    let cluster = start_with_robots("", &["cart", "forklift"]).await;
    record_event(&cluster, "forklift", json!({"type": "arrive", "zone": "aisle-3"})).await;
    let start = Timestamp::now();
    let horn = record_with(&cluster, "forklift", "--offline", &[json!({"type": "horn", "zone": "dock-7"})]).await;
    let brake = json!({"type": "brake", "zone": "dock-7", "payload": "a\u{1b}[2Jb", "citations": [horn[0]["token"]]});
    record_event(&cluster, "cart", brake).await;
    let selection = close_window(&cluster, start, &["cart"]).await + " --zone dock-7";

    let answer = run_query(&cluster, &selection).await;
    assert_eq!((list_reasons(&answer), &answer["covered"]), (vec!["forklift not_sealed".into()], &json!(["cart"])));
    assert_eq!(answer["incomplete"][0]["last_zone"], "aisle-3");
    assert_eq!(answer["events"][0]["citations"][0]["status"], "pending");
    let table = cluster.run(&format!("query {selection} --require-complete")).await.assert_error(3, "").stdout;
    assert!(table.contains("INCOMPLETE: forklift not_sealed") && table.contains("(pending)"), "{table}");
    assert!(table.contains(r"a\u{1b}[2Jb"), "{table}");
    cluster
        .run(&format!("query {selection} --format jsonl --output events.jsonl"))
        .await
        .assert_error(0, "INCOMPLETE: forklift");
    let read_json =
        |name: &str| serde_json::from_slice::<Value>(&std::fs::read(cluster.get_path(name)).unwrap()).unwrap();
    assert_eq!(read_json("events.jsonl"), answer["events"][0]);
    assert_eq!(read_json("events.jsonl.coverage.json")["incomplete"], answer["incomplete"]);

    record_with(&cluster, "forklift", "", &[]).await;
    let answer = run_query(&cluster, &format!("{selection} --require-complete")).await;
    assert_eq!(list_types(&answer["events"])[answer["events"].as_array().unwrap().len() - 2..], ["horn", "brake"]);
    assert_eq!(answer["covered"], json!(["cart", "forklift"]));
}

#[tokio::test]
async fn names_the_cause_of_a_bad_selection() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("site create berlin --time-zone Europe/Berlin").await.assert_success();
    let window = "--from 2027-01-08T14:02:10Z --to 2027-01-08T14:02:40Z";
    for (options, expected_message) in [
        (format!("--site nowhere {window}"), "unknown site \"nowhere\""),
        (format!("--site plant {window} --robot ghost"), "unknown robot \"ghost\""),
        (format!("--site berlin {window} --robot cart"), "has never been in site"),
        (format!("--site plant {window} --zone moon"), "unknown zone \"moon\""),
        (format!("--site plant {window} --near 1,2"), "X,Y,RADIUS"),
        ("--site plant --from 2027-01-08T14:02:40Z --to 2027-01-08T14:02:10Z".into(), "reversed"),
        ("--site plant --from yesterday --to 2027-01-08T14:02:10Z".into(), "\"yesterday\" is not a time"),
        ("--site plant --from 14:02:10 --to 14:02:40".into(), "has no date"),
        ("--site plant --from 14:02:10".into(), "--to is missing"),
        (
            "--site berlin --date 2026-10-25 --from 02:30:00 --to 04:00:00".into(),
            "2026-10-25T02:30:00+02:00 or 2026-10-25T02:30:00+01:00",
        ),
    ] {
        for command in ["query", "export --output bad.cbb"] {
            cluster.run(&format!("{command} {options}")).await.assert_error(2, expected_message);
        }
    }
    assert!(!cluster.get_path("bad.cbb").exists());
    let answer = run_query(&cluster, "--site berlin --date 2027-07-08 --from 14:02:10 --to 14:02:40").await;
    assert_eq!(answer["from"], "2027-07-08T12:02:10.000000000Z");
}

#[tokio::test]
async fn returns_a_later_branch_whose_sequences_are_lower_than_the_first_branchs() {
    let cluster = start_with_robots("", &["cart", "forklift"]).await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("restored"));
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &vec![json!({"type": "old"}); 40]).await;
    }
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let start = Timestamp::now();
    let restored = record_event(&cluster, "restored", json!({"type": "restored"})).await;
    record_event(&cluster, "forklift", json!({"type": "react", "citations": [restored["token"]]})).await;
    let selection = close_window(&cluster, start, &["forklift"]).await;

    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["restored", "react"]);
    let answer = run_query(&cluster, &format!("{selection} --robot forklift")).await;
    assert_eq!(list_types(&answer["events"]), ["restored*", "react"]);
    for order in ["", "--newest-first"] {
        let found = cluster.run(&format!("search {selection} --robot cart {order} --format json")).await.parse_json();
        assert_eq!(list_types(&found["events"]), ["restored"], "{order}");
        assert_eq!(found["possibly_incomplete"], json!([{"robot": "cart", "reason": "fork"}]));
    }
}

#[tokio::test]
async fn orders_events_through_an_omitted_robot_that_was_offline() {
    let robots = ["first", "relay", "last"];
    let cluster = start_with_robots("", &robots).await;
    let start = Timestamp::now();
    let mut receipt = record_event(&cluster, "first", json!({"type": "cause"})).await;
    for robot in ["relay", "last"] {
        let events = [json!({"type": "receive", "citations": [receipt["token"]]}), json!({"type": robot})];
        receipt = record_with(&cluster, robot, "--offline", &events).await.remove(1);
    }
    let selection = close_window(&cluster, start, &robots).await;

    let answer = run_query(&cluster, &format!("{selection} --robot first --robot last --type cause --type last")).await;
    assert_eq!(list_types(&answer["events"]), ["cause", "last"]);
    assert_eq!(answer["order_confirmed"], true);
}
