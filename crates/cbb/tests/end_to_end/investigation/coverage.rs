//! Answers that must not be silent about what they lack.

use serde_json::json;

use super::stitching::change_hash;
use super::*;
use crate::harness::{list_field, wait_until};
use crate::robot_session::run_query;

/// Makes the robot's next run behave as after a restart of its operating system.
fn remove_clock_file(cluster: &TestCluster, robot: &str) {
    std::fs::remove_file(cluster.get_path(robot).join("clock.toml")).unwrap();
}

#[tokio::test]
async fn dates_offline_runs_by_the_anchors_of_earlier_and_later_runs() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "before"})]).await;
    record_with(&cluster, "cart", "", &[]).await;
    // An anchor is stored in the background, so a brief run can end before that.
    wait_until("an anchor is stored", async || {
        record_with(&cluster, "cart", "", &[]).await;
        std::fs::read_to_string(cluster.get_path("cart/clock.toml")).unwrap().contains("anchor").then_some(())
    })
    .await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "after"})]).await;
    remove_clock_file(&cluster, "cart");
    record_with(&cluster, "cart", "--offline", &[json!({"type": "alone"})]).await;
    remove_clock_file(&cluster, "cart");
    let answer = run_query(&cluster, &close_window(&cluster, start, &["cart"]).await).await;
    assert_eq!(list_types(&answer["events"]), ["before", "after", "alone"]);
    assert_eq!(list_field(&answer["events"], "time_basis"), ["estimated", "estimated", "unanchored"]);
    assert_eq!((&answer["covered"], &answer["findings"]), (&json!(["cart"]), &json!([])));
}

#[tokio::test]
async fn names_an_unanchored_boot_that_is_too_large_to_list() {
    let cluster = start_with_robots("[query]\nmemory_mib = 16", &["cart"]).await;
    let start = Timestamp::now();
    let events = vec![json!({"type": "scan", "payload": "x".repeat(200)}); 60_000];
    // Only the wall clock places the events after the window.
    cluster.run("site update plant --clock-error-bound-ms 1").await.assert_success();
    record_with(&cluster, "cart", "--offline", &events).await;
    remove_clock_file(&cluster, "cart");
    record_with(&cluster, "cart", "", &[]).await;
    let selection = format!("--site plant --from {start} --to {start}");
    let answer = run_query(&cluster, &selection).await;
    let reasons = list_reasons(&answer);
    assert!(!reasons.is_empty() && reasons.iter().all(|row| row == "cart time_unknown"), "{reasons:?}");
    // An export rounds outward to the log's leaves, which can span the whole boot.
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let offline = cluster.run(&format!("query {OFFLINE} --format json")).await.parse_json();
    assert_eq!(offline["covered"] == json!(["cart"]), offline["event_count"] == events.len());
}

#[tokio::test]
async fn lists_what_a_robot_recorded_after_its_retirement() {
    let cluster = start_with_robots("", &["cart", "tug"]).await;
    for robot in ["cart", "tug"] {
        record_event(&cluster, robot, json!({"type": "start"})).await;
        cluster.run(&format!("robot retire {robot}")).await.assert_success();
    }
    let start = wait_until("the retirement has taken effect", async || {
        let now = Timestamp::now();
        let answer = run_query(&cluster, &format!("--site plant --from {now} --to {now} --robot tug")).await;
        (answer["not_in_site"] == json!(["tug"])).then_some(now)
    })
    .await;
    record_event(&cluster, "cart", json!({"type": "collision"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for source in [selection.as_str(), OFFLINE] {
        let answer = cluster.run(&format!("query {source} --format json")).await.parse_json();
        assert_eq!(list_types(&answer["events"]), ["collision"]);
        assert_eq!((&answer["covered"], &answer["incomplete"]), (&json!(["cart"]), &json!([])));
    }
    let found = cluster.run(&format!("search {selection} --type collision --format json")).await.parse_json();
    assert_eq!((list_types(&found["events"]), &found["possibly_incomplete"]), (vec!["collision".into()], &json!([])));
}

#[tokio::test]
async fn names_a_type_that_no_event_has() {
    let cluster = start_with_robots("", &["cart"]).await;
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = close_window(&cluster, Timestamp::now(), &["cart"]).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    let commands = ["query", "query --format csv", "search", "export --output typed.cbb"]
        .map(|command| format!("{command} {selection}"));
    for command in commands.into_iter().chain(["query", "search"].map(|command| format!("{command} {OFFLINE}"))) {
        let output = cluster.run(&format!("{command} --type brkae")).await.assert_success();
        assert!(output.stderr.contains("No stored event has this type: brkae."), "{command}: {}", output.stderr);
    }
    let answer = run_query(&cluster, &format!("{selection} --type brake --type brkae")).await;
    assert_eq!(answer["unknown_types"], json!(["brkae"]));
}

#[tokio::test]
async fn lists_each_finding_once_and_says_that_their_limit_is_reached() {
    let cluster = start_with_robots("", &["door", "cart"]).await;
    let start = Timestamp::now();
    let targets = record_with(&cluster, "door", "", &vec![json!({"type": "open"}); 1030]).await;
    let cite = |receipt| json!({"type": "react", "citations": [change_hash(receipt).to_string()]});
    record_with(&cluster, "cart", "", &Vec::from_iter(targets.iter().map(cite))).await;
    let limits = wait_until("the limit is reached", async || {
        Some(cluster.run("findings --format json").await.parse_json()["limits_reached"].take()).filter(Value::is_array)
    })
    .await;
    assert_eq!(limits, json!([{"robot": "cart", "kind": "mismatch", "count": 1024}]));
    assert!(cluster.run("findings").await.stderr.contains("further ones are omitted"));
    let answer = run_query(&cluster, &format!("--site plant --from {start} --to {}", Timestamp::now())).await;
    let findings = answer["findings"].as_array().unwrap();
    let ids = Vec::from_iter(findings.iter().filter_map(|finding| finding["id"].as_str()));
    assert_eq!(ids.len(), std::collections::BTreeSet::from_iter(&ids).len());
    assert!(findings.iter().any(|finding| finding["detail"].as_str().unwrap().contains("limit of 1024")));
}

#[tokio::test]
async fn looks_up_the_citations_of_undated_entries_that_all_context_adds() {
    let cluster = start_with_robots("[query]\nmemory_mib = 16", &["cart", "dispatcher", "forklift"]).await;
    cluster.run("site update plant --clock-error-bound-ms 1").await.assert_success();
    let orders = record_with(&cluster, "dispatcher", "", &vec![json!({"type": "order"}); 5000]).await;
    for _ in 0..3 {
        close_window(&cluster, Timestamp::now(), &["dispatcher"]).await;
    }
    let scans =
        Vec::from_iter((0..20_000).map(|index| json!({"type": "scan", "citations": [orders[index / 4]["token"]]})));
    let events = [vec![json!({"type": "idle", "payload": "x".repeat(200)}); 20_000], scans].concat();
    let messages = record_with(&cluster, "forklift", "--offline", &[&events, &events[..20_000]].concat()).await;
    remove_clock_file(&cluster, "forklift");
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let start = Timestamp::now();
    let tokens = Vec::from_iter(messages[20_000..40_000].iter().step_by(500).map(|receipt| &receipt["token"]));
    record_event(&cluster, "cart", json!({"type": "plan", "citations": tokens})).await;
    let window = close_window(&cluster, start, &["cart", "dispatcher"]).await;
    wait_for_event_age(&cluster, "--type plan", 5).await;
    record_with(&cluster, "forklift", "", &[]).await;

    let answer = run_query(&cluster, &format!("{window} --robot cart --robot forklift --all-context")).await;
    let citations =
        answer["events"].as_array().unwrap().iter().flat_map(|event| event["citations"].as_array().unwrap());
    let statuses =
        std::collections::BTreeSet::from_iter(citations.map(|citation| citation["status"].as_str().unwrap()));
    assert!(statuses.contains("resolved") && !statuses.contains("pending"), "{statuses:?}");
}

#[tokio::test]
async fn loss_that_a_later_run_declares_uncovers_the_window_on_every_route() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake", "zone": "aisle"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &[]).await;
    }
    assert_eq!(run_query(&cluster, &selection).await["covered"], json!(["cart"]));
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let age_ms = Timestamp::now().duration_since(start).as_millis() + 60_000;
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": age_ms})).await;
    agent.finish().await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for source in [selection.as_str(), OFFLINE] {
        assert_eq!(list_reasons(&run_query(&cluster, source).await), ["cart overflow"]);
    }
    let found = cluster.run(&format!("search {selection} --type brake --format json")).await.parse_json();
    assert_eq!(list_field(&found["possibly_incomplete"], "reason"), ["overflow"]);
}

#[tokio::test]
async fn offline_start_of_a_replacement_leaves_earlier_windows_covered() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    wait_for_event_age(&cluster, "--robot cart --include-system", 2).await;
    std::fs::remove_dir_all(cluster.get_path("cart")).unwrap();
    cluster.run("robot enroll cart --site plant --robot-dir cart --replace").await.assert_success();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "collision"})]).await;
    remove_clock_file(&cluster, "cart");
    record_with(&cluster, "cart", "", &[]).await;
    assert_covered_with_only_brake(&cluster, &selection).await;
}

#[tokio::test]
async fn offline_start_on_a_wiped_spool_leaves_earlier_windows_covered() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    // The new chain starts after an entry of the old one, and an event that waited can be 0.5 s before its entry.
    wait_for_event_age(&cluster, "--include-system", 1).await;
    close_window(&cluster, start, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    let wiped_at = Timestamp::now();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "collision"})]).await;
    remove_clock_file(&cluster, "cart");
    record_with(&cluster, "cart", "", &[]).await;
    let later = run_query(&cluster, &crate::robot_session::select_since(wiped_at)).await;
    assert_eq!(list_types(&later["events"]), ["brake", "collision"]);
    assert_covered_with_only_brake(&cluster, &selection).await;
}

async fn assert_covered_with_only_brake(cluster: &TestCluster, selection: &str) {
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for command in [format!("query {selection}"), format!("query {OFFLINE}"), format!("search {selection}")] {
        let answer = cluster.run(&format!("{command} --format json")).await.parse_json();
        assert_eq!(list_types(&answer["events"]), ["brake"], "{command}");
    }
    assert_eq!(run_query(cluster, selection).await["covered"], json!(["cart"]));
}
