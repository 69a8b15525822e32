//! Searches, explanations and citations when a part of the record has expired or cannot be read.

use super::*;
use crate::investigation::record_event;
use crate::robot_session::{RunningAgent, list_events};

#[tokio::test]
async fn path_search_is_incomplete_across_expired_entries() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    let cause = record_event(&cluster, "door", json!({"type": "limit", "retained": true})).await;
    let mut events = vec![json!({"type": "tick"}); 10_000];
    events[5000] = json!({"type": "receive", "citations": [cause["token"]]});
    Incident::record(&cluster, &events).await;
    archive_everything(&cluster).await;
    advance_clocks(&cluster, 40).await;
    let effect = record_event(&cluster, "cart", json!({"type": "collision"})).await;
    let command_line = format!("explain door:{} cart:{} --format json", cause["sequence"], effect["sequence"]);
    assert_eq!(cluster.run(&command_line).await.parse_json()["relation"], "happened_before");

    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 5000);
    let relation = cluster.run(&command_line).await.parse_json();
    assert_eq!((&relation["path"], &relation["search_complete"]), (&json!([]), &json!(false)));
}

#[tokio::test]
async fn archive_outage_gives_no_pending_citation_and_no_silently_shorter_search() {
    let settings = format!("{DIRECTORY_ARCHIVE}[query]\nmemory_mib = 4");
    let cluster = start_with_robots(&settings, &["cart", "door"]).await;
    let causes = record_with(&cluster, "door", "", &vec![json!({"type": "open"}); 20_000]).await;
    wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["door"]).await).await;
    // The anchor that dates the cart's first matches is archived.
    let mut cart = RunningAgent::start(&cluster, "cart", "");
    cart.save_event(json!({"type": "start"})).await;
    crate::investigation::wait_for_event_age(&cluster, "--type start", 3).await;
    archive_everything(&cluster).await;
    let start = Timestamp::now();
    let events =
        Vec::from_iter(causes.iter().step_by(200).map(|cause| json!({"type": "stop", "citations": [cause["token"]]})));
    for event in &events {
        cart.send_request(event).await;
    }
    cart.finish().await;
    crate::robot_session::enroll_robot(&cluster, "lift").await;
    record_with(&cluster, "lift", "", &events).await;
    let window = close_window(&cluster, start, &["cart", "lift"]).await;
    for (is_readable, expected_status) in [(true, "resolved"), (false, "unchecked")] {
        if !is_readable {
            find_files(&cluster, "/objects/").iter().for_each(|(_, path)| std::fs::write(path, "").unwrap());
            restart_nodes(&cluster, |_| ()).await;
        }
        for robot in ["cart", "lift"] {
            let search = format!("search {window} --robot {robot} --type stop --limit 1000 --format json");
            let found = cluster.run(&search).await.parse_json();
            let (is_whole, is_incomplete) =
                (list_types(&found["events"]).len() == events.len(), found["incomplete"] == true);
            assert!(is_whole || is_incomplete, "{robot}: {found}");
            assert!(!is_incomplete || (robot == "cart" && !is_readable), "{robot}: {}", found["possibly_incomplete"]);
        }
        let answer = run_query(&cluster, &format!("{window} --robot lift")).await;
        let statuses = Vec::from_iter(list_events(&answer).into_iter().map(|event| &event["citations"][0]["status"]));
        assert_eq!(statuses, vec![expected_status; events.len()]);
    }
}

#[tokio::test]
async fn search_during_a_pass_has_every_match_or_names_the_robot() {
    let settings = format!("{DIRECTORY_ARCHIVE}injected_read_delay_ms = 100\n[storage]\ncold_cache_mib = 1\n");
    for (rule, condition) in [("--type camera", "--text frame"), ("--other-types", "--type camera")] {
        let cluster = start_with_robots(&settings, &["cart"]).await;
        let (start, mut agent) = (Timestamp::now(), crate::robot_session::RunningAgent::start(&cluster, "cart", ""));
        for _ in 0..20 {
            for event in &create_events("camera")[..20] {
                let payload = format!("frame{}", event["payload_base64"].as_str().unwrap());
                agent.send_request(json!({"type": "camera", "payload": payload})).await;
            }
            agent.save_event(json!({"type": "tick"})).await;
        }
        agent.finish().await;
        let selection = close_window(&cluster, start, &["cart"]).await;
        wait_until_logged(&cluster, &selection).await;
        archive_everything(&cluster).await;
        advance_clocks(&cluster, 2).await;
        cluster.run(&format!("retention set {rule} --max-age 1d")).await.assert_success();
        let search = async |output: &str| {
            let found =
                cluster.run(&format!("search {selection} {condition} {output} --format json")).await.parse_json();
            let match_count =
                found["total_count"].as_u64().unwrap_or(found["event_sites"].as_array().unwrap().len() as u64);
            (match_count, found["incomplete"] == true)
        };
        wait_until("the count is complete", async || (search("--count").await == (400, false)).then_some(())).await;
        let has_pass_ended = std::cell::Cell::new(false);
        let repeat_search = async |output| {
            while !has_pass_ended.get() {
                let (match_count, is_incomplete) = search(output).await;
                assert!(match_count == 400 || is_incomplete, "{condition} {output} has {match_count} matches");
            }
        };
        let apply_retention = async {
            cluster.run("retention apply").await.assert_success();
            has_pass_ended.set(true);
        };
        let searches = ["--count", "--count", "--limit 1000"].map(repeat_search);
        tokio::join!(futures::future::join_all(searches), apply_retention);
        let (match_count, is_incomplete) = search("--count").await;
        assert!(match_count < 400 && is_incomplete, "{condition} has {match_count} matches after the pass");
    }
}
