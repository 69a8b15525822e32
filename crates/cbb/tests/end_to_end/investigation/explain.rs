//! Ancestors of one event, and the relation of two.

use jiff::Timestamp;
use serde_json::{Value, json};

use super::*;
use crate::harness::list_field;

async fn explain(cluster: &TestCluster, arguments: &str) -> Value {
    cluster.run(&format!("explain {arguments} --format json")).await.parse_json()
}

#[tokio::test]
async fn finds_hash_path_through_another_robot() {
    let robots = ["door", "controller", "cart", "bystander"];
    let cluster = start_with_robots("", &robots).await;
    let start = Timestamp::now();
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let mut events = vec![json!({"type": "notice", "citations": [open["token"]]})];
    events.extend(vec![json!({"type": "tick"}); 3000]);
    events.push(json!({"type": "order"}));
    let order = record_with(&cluster, "controller", "", &events).await.pop().unwrap();
    let brake = record_event(&cluster, "cart", json!({"type": "brake", "citations": [order["token"]]})).await;
    let selection = close_window(&cluster, start, &robots).await;
    let idle = record_event(&cluster, "bystander", json!({"type": "idle"})).await;
    let name_event = |robot: &str, receipt: &Value| format!("{robot}:{}", receipt["sequence"]);
    let (open, brake, idle) = (name_event("door", &open), name_event("cart", &brake), name_event("bystander", &idle));
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();

    for source in ["", OFFLINE] {
        let relation = explain(&cluster, &format!("{open} {brake} {source}")).await;
        assert_eq!(relation["relation"], "happened_before");
        assert_eq!(list_field(&relation["path"], "type"), ["open", "notice", "order", "brake"]);
        assert_eq!(relation["edges"], json!(["start", "citation", "chain", "citation"]));
        assert_eq!(explain(&cluster, &format!("{brake} {open} {source}")).await["relation"], "happened_after");
        let ancestors = explain(&cluster, &format!("{brake} --limit 3 --no-fold {source}")).await;
        assert_eq!(list_field(&ancestors["events"], "type"), ["tick", "tick", "order", "brake"]);
        assert_eq!(ancestors["truncated"], true);
    }
    let relation = explain(&cluster, &format!("{open} {idle}")).await;
    assert_eq!(
        (&relation["relation"], &relation["path"], &relation["search_complete"]),
        (&json!("earlier_by_time"), &json!([]), &json!(true))
    );
    assert_eq!(explain(&cluster, &format!("{idle} {open}")).await["relation"], "later_by_time");

    let text = cluster.run(&format!("explain {open} {brake} --proof path.cbb")).await.assert_success().stdout;
    assert!(text.starts_with(&format!("{open} happened before {brake}")), "{text}");
    cluster.run("verify path.cbb --trust-root cluster/trust-root.json").await.assert_success();
    let proof = "--bundle path.cbb --trust-root cluster/trust-root.json";
    let trace = cluster.run(&format!("query {proof} --format perfetto")).await.parse_json();
    assert!(trace["metadata"]["cbb.coverage"].is_null() && !trace.to_string().contains("Coverage:"), "{trace}");
    assert!(trace["metadata"]["cbb.origin"].as_str().unwrap().parse::<Timestamp>().unwrap() > Timestamp::UNIX_EPOCH);
    cluster.run(&format!("search {proof} --type brake")).await.assert_error(2, "no window to search");
    for (options, expected_track) in [("", "Coverage: complete"), ("--type misspelt", "Coverage: HAS CAVEATS")] {
        let trace = cluster.run(&format!("query {OFFLINE} {options} --format perfetto")).await.parse_json();
        assert_eq!(trace["traceEvents"][1]["args"]["name"], expected_track, "{}", trace["metadata"]);
    }
    cluster.run(&format!("explain {open} {idle} --proof none.cbb")).await.assert_error(2, "no proof");
    for (event, expected_message) in
        [("cart", "ROBOT:SEQUENCE"), ("ghost:1", "unknown robot"), ("cart:99999", "no event cart:99999")]
    {
        cluster.run(&format!("explain {event}")).await.assert_error(2, expected_message);
    }
}

#[tokio::test]
async fn claims_no_order_for_a_citation_that_does_not_match() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let open = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await.remove(0);
    let citations = [super::stitching::change_hash(&open).to_string()];
    let brake =
        record_with(&cluster, "cart", "--offline", &[json!({"type": "brake", "citations": citations})]).await.remove(0);
    close_window(&cluster, Timestamp::now(), &["door", "cart"]).await;
    let relation = explain(&cluster, &format!("door:{} cart:{}", open["sequence"], brake["sequence"])).await;
    assert!(relation["relation"] == "unknown" || relation["relation"] == "earlier_by_time", "{relation}");
    assert_eq!(relation["path"], json!([]));
}

#[tokio::test]
async fn claims_no_hash_path_across_missing_entries() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut references = Vec::new();
    for event_type in ["first", "lost", "third"] {
        let receipt = record_with(&cluster, "cart", "--offline", &[json!({"type": event_type})]).await.remove(0);
        references.push(format!("cart:{}", receipt["sequence"]));
    }
    std::fs::remove_file(cluster.get_path("cart/spool/000000000002.journal")).unwrap();
    record_with(&cluster, "cart", "", &[]).await;
    let pair = format!("{} {}", references[0], references[2]);
    assert_eq!(explain(&cluster, &pair).await["proven_by_hashes"], false);
    let text = cluster.run(&format!("explain {pair}")).await.assert_success().stdout;
    assert!(text.contains("hashes do not prove it") && !text.contains("hash path"), "{text}");
}

#[tokio::test]
async fn asks_for_the_hash_when_two_chains_have_the_sequence() {
    let cluster = start_with_robots("", &["cart"]).await;
    let old = record_with(&cluster, "cart", "", &vec![json!({"type": "old"}); 10]).await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    let new = record_with(&cluster, "cart", "", &vec![json!({"type": "new"}); 10]).await;
    let sequence = &old[5]["sequence"];
    let new_hash = new.iter().find(|receipt| receipt["sequence"] == *sequence).unwrap()["hash"].as_str().unwrap();
    let output = cluster.run(&format!("explain cart:{sequence}")).await.assert_error(2, new_hash);
    assert!(output.stderr.contains(old[5]["hash"].as_str().unwrap()), "{output:?}");
    let ancestors = explain(&cluster, &format!("cart:{sequence}@{}", &new_hash[..8])).await;
    assert_eq!(list_field(&ancestors["events"], "hash").last(), Some(&new_hash));
}

fn parse_time(time: &Value) -> i128 {
    time.as_str().unwrap().parse::<Timestamp>().unwrap().as_nanosecond()
}

#[tokio::test]
async fn folds_routine_events_and_lists_the_causes_behind_them() {
    let robots = ["door", "forklift", "cart"];
    let cluster = start_with_robots("", &robots).await;
    let start = Timestamp::now();
    let create_routine = |count: usize| {
        ["odometry", "imu"].into_iter().cycle().take(count).map(|event_type| json!({"type": event_type}))
    };
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let mut events = vec![json!({"type": "horn"})];
    events.extend(create_routine(200).chain([json!({"type": "reverse", "citations": [open["token"]]})]));
    let reverse = record_with(&cluster, "forklift", "", &events).await.pop().unwrap();
    let mut events = vec![json!({"type": "brake"})];
    events.extend(create_routine(3000).chain([json!({"type": "collision", "citations": [reverse["token"]]})]));
    let collision = record_with(&cluster, "cart", "", &events).await.pop().unwrap();
    let selection = close_window(&cluster, start, &robots).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let (collision, end) = (format!("cart:{}", collision["sequence"]), selection.rsplit(' ').next().unwrap());

    for source in ["", OFFLINE] {
        let list_sorted_types = async |arguments: &str| {
            let mut types = list_types(&explain(&cluster, &format!("{arguments} {source}")).await["events"]);
            types.sort();
            types.join(" ")
        };
        let all_types = "brake collision horn imu imu odometry odometry open reverse";
        assert_eq!(list_sorted_types(&format!("{collision} --since 1h")).await, all_types, "{source}");
        assert_eq!(list_sorted_types(&format!("cart --at {end} --since {start}")).await, all_types, "{source}");
        assert!(list_sorted_types(&collision).await.starts_with("brake collision"), "{source}");
        assert_eq!(
            list_sorted_types(&format!("{collision} --limit 3 --since 1h")).await,
            "brake collision open reverse"
        );
        assert_eq!(list_sorted_types(&format!("{collision} --type horn")).await, "collision horn reverse");
        assert_eq!(list_sorted_types(&format!("{collision} --since 2100-01-01T00:00:00Z")).await, "collision reverse");

        let ancestors = explain(&cluster, &format!("{collision} --since 1h {source}")).await;
        let describe_fold =
            |fold: &Value| format!("{} {} {}", fold["robot"], fold["type"], fold["count"]).replace('"', "");
        let mut folds = Vec::from_iter(ancestors["folded"].as_array().unwrap().iter().map(describe_fold));
        folds.sort();
        assert_eq!(folds, ["cart imu 1499", "cart odometry 1499", "forklift imu 99", "forklift odometry 99"]);
        assert_eq!(
            (&ancestors["truncated"], &ancestors["search_complete"]),
            (&json!(false), &json!(source.is_empty()))
        );
        let table = cluster.run(&format!("explain {collision} --since 1h {source}")).await.assert_success().stdout;
        assert!(table.contains("folded: 1499 more odometry events of cart"), "{table}");
        cluster.run(&format!("explain {collision} --since soon {source}")).await.assert_error(2, "neither a time");
        cluster.run(&format!("explain cart --at 2001-01-01T00:00:00Z {source}")).await.assert_error(2, "2001-01-01");
    }
}

#[tokio::test]
async fn gives_each_resolved_citation_the_bounds_of_its_delay() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let start = Timestamp::now();
    let open = record_event(&cluster, "door", json!({"type": "open"})).await;
    let opened = Timestamp::now();
    let unsent = record_with(&cluster, "door", "--offline", &[json!({"type": "close"})]).await.remove(0);
    let braking = Timestamp::now();
    let brake = json!({"type": "brake", "citations": [open["token"], unsent["token"]]});
    let brake = format!("cart:{}", record_event(&cluster, "cart", brake).await["sequence"]);
    let (shortest, longest) = (opened.duration_until(braking), start.duration_until(Timestamp::now()));
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let compute_bounds = |events: &Value| {
        let get_time = |index: usize, name: &str| parse_time(&events[index][name]);
        [(get_time(1, "earliest") - get_time(0, "latest")).max(0), get_time(1, "latest") - get_time(0, "earliest")]
    };

    for source in ["", OFFLINE] {
        let events = explain(&cluster, &format!("{brake} {source}")).await["events"].take();
        let ([min_ns, max_ns], citations) = (compute_bounds(&events), events[1]["citations"].as_array().unwrap());
        assert!(min_ns <= longest.as_nanos() && max_ns >= shortest.as_nanos(), "{events}");
        let list_bounds = |value: &Value| json!([value["status"], value["delay_min_ns"], value["delay_max_ns"]]);
        let expected = [json!(["resolved", min_ns, max_ns]), json!(["pending", null, null])];
        assert_eq!(Vec::from_iter(citations.iter().map(list_bounds)), expected);
        let table = cluster.run(&format!("explain {brake} {source}")).await.assert_success().stdout;
        assert!(
            table.contains(&format!("cites door:{} after {} to ", open["sequence"], min_ns / 1_000_000)),
            "{table}"
        );
    }
    let [min_ns, max_ns] = compute_bounds(&crate::robot_session::run_query(&cluster, OFFLINE).await["events"]);
    let csv = cluster.run(&format!("query {OFFLINE} --format csv")).await.assert_success().stdout;
    let lines = Vec::from_iter(csv.lines());
    assert!(lines[0].ends_with(",payload_base64,delay_min_ns,delay_max_ns") && lines[1].ends_with(",,"), "{csv}");
    assert!(lines[2].ends_with(&format!(r#","[{min_ns},null]","[{max_ns},null]""#)), "{csv}");
}

#[tokio::test]
async fn routine_events_with_citations_do_not_hide_a_rare_one() {
    let cluster = start_with_robots("", &["door", "gate", "cart"]).await;
    let mut events = vec![json!({"type": "brake"})];
    events.extend(vec![json!({"type": "odometry"}); 100]);
    for robot in ["door", "gate"] {
        let status = record_event(&cluster, robot, json!({"type": "status"})).await;
        events.push(json!({"type": "odometry", "citations": [status["token"]]}));
    }
    events.push(json!({"type": "collision"}));
    let collision = record_with(&cluster, "cart", "", &events).await.pop().unwrap();
    let ancestors = explain(&cluster, &format!("cart:{} --limit 2 --since 1h", collision["sequence"])).await;
    assert_eq!(list_types(&ancestors["events"]), ["brake", "odometry", "collision"]);
    assert_eq!((&ancestors["truncated"], &ancestors["folded"][0]["count"]), (&json!(true), &json!(101)));
}

#[tokio::test]
async fn states_only_the_recording_order_of_observed_events() {
    let cluster = start_with_robots("", &["bridge"]).await;
    let stops = ["acme/1", "acme/2"].map(|vehicle| json!({"type": "stop", "observed": true, "subjects": [vehicle]}));
    let receipts = record_with(&cluster, "bridge", "", &stops).await;
    let [first, second] = [0, 1].map(|index| format!("bridge:{}", receipts[index]["sequence"]));
    for (left, order, right) in [(&first, "before", &second), (&second, "after", &first)] {
        let text = cluster.run(&format!("explain {left} {right}")).await.assert_success().stdout;
        assert!(text.starts_with(&format!("{left} was recorded {order} {right}")), "{text}");
        assert!(text.contains("can have happened in another order"), "{text}");
    }
}

#[tokio::test]
async fn states_only_the_recording_order_of_a_backdated_event() {
    let cluster = start_with_robots("", &["cart"]).await;
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let brake = agent.save_event(json!({"type": "brake"})).await;
    let age_ms = 600_000;
    let mut cases = Vec::new();
    for (event, expected_verb) in [
        (json!({"type": "obstacle", "age_ms": age_ms}), "was recorded"),
        (json!({"type": "reaction", "age_ms": age_ms, "citations": [brake["token"]]}), "happened"),
    ] {
        cases.push((agent.save_event(event).await, expected_verb));
    }
    let brake = format!("cart:{}", brake["sequence"]);
    // On a loaded machine, an event without an age can wait too.
    let record_prompt_event = async || {
        let receipt = agent.save_event(json!({"type": "stop"})).await;
        let relation = explain(&cluster, &format!("{brake} cart:{}", receipt["sequence"])).await;
        (relation["possibly_delayed"] == false).then_some(receipt)
    };
    cases.push((crate::harness::wait_until("an event has its own time", record_prompt_event).await, "happened"));
    agent.finish().await;
    for (receipt, expected_verb) in cases {
        let event = format!("cart:{}", receipt["sequence"]);
        for source in ["--proof path.cbb", "--bundle path.cbb --trust-root cluster/trust-root.json"] {
            let text = cluster.run(&format!("explain {event} {brake} {source}")).await.assert_success().stdout;
            assert!(text.starts_with(&format!("{event} {expected_verb} after {brake}")), "{text}");
        }
        let text = cluster.run("verify path.cbb --trust-root cluster/trust-root.json").await.assert_success().stdout;
        assert!(text.contains(&format!("(brake) {expected_verb} before {event}")), "{text}");
    }
}
