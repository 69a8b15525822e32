//! Crashes, full spools, clones and wrecks of robots, against real nodes.

use std::path::Path;

use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::robot_session::*;

async fn start_with_robot() -> (TestCluster, Timestamp) {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    (cluster, start)
}

pub fn copy_directory(source: &Path, destination: &Path) {
    assert!(std::process::Command::new("cp").arg("-r").args([source, destination]).status().unwrap().success());
}

/// Changes an option of `robot.toml` from its default.
pub fn set_option(cluster: &TestCluster, name: &str, value: i64) {
    let path = cluster.get_path("cart/robot.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config["options"][name] = value.into();
    std::fs::write(path, config.to_string()).unwrap();
}

async fn wait_for_findings(cluster: &TestCluster, expected_kinds: &[&str]) {
    let kinds = wait_until("the findings are reported", async || {
        Some(list_finding_kinds(cluster).await).filter(|kinds| kinds.len() >= expected_kinds.len())
    });
    assert_eq!(kinds.await, expected_kinds);
}

/// Seals the robot's chain past the end of the window since `start`, and queries that window.
async fn query_sealed_window(cluster: &TestCluster, start: Timestamp) -> Value {
    let selection = select_since(start);
    wait_until("the chain is sealed past the window", async || {
        run_agent(cluster, "cart", "", "").await.assert_success();
        let answer = run_query(cluster, &selection).await;
        is_sealed(&answer, "cart").then_some(answer)
    })
    .await
}

#[tokio::test]
async fn stays_covered_across_clean_reboots_a_killed_node_and_a_paused_node() {
    let (cluster, start) = start_with_robot().await;
    let mut hashes = Vec::new();
    for is_killed in [false, true] {
        let mut agent = RunningAgent::start(&cluster, "cart", "");
        hashes.push(agent.save_event(json!({"type": "before"})).await["hash"].take());
        let status = agent.send_request(json!({"command": "rotate_key"})).await;
        let index = status["status"]["node"].as_u64().unwrap() as usize - 1;
        match is_killed {
            true => cluster.nodes.kill_node(index).await.unwrap(),
            false => cluster.nodes.pause_node(index).unwrap(),
        }
        hashes.push(agent.save_event(json!({"type": "after"})).await["hash"].take());
        agent.finish().await;
        if !is_killed {
            cluster.nodes.resume_node(index).unwrap();
        }
    }
    let answer = query_sealed_window(&cluster, start).await;
    assert_eq!(list_field(&answer["events"], "hash"), hashes, "{answer:#}");
    assert_eq!((&answer["covered"], &answer["incomplete"]), (&json!(["cart"]), &json!([])));
    wait_for_findings(&cluster, &[]).await;
}

#[tokio::test]
async fn reports_a_cited_entry_that_a_crash_lost_as_lost_tail() {
    let (cluster, start) = start_with_robot().await;
    enroll_robot(&cluster, "forklift").await;
    for (name, value) in
        [("seal_interval_ms", 3_600_000), ("heartbeat_interval_ms", 3_600_000), ("tail_interval_ms", 0)]
    {
        set_option(&cluster, name, value);
    }
    let mut agent = RunningAgent::start(&cluster, "cart", "--offline");
    // The flush then waits for the writer's first pass, which seals whatever has been recorded.
    agent.send_request(json!({"type": "durable"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    let token = agent.send_request(json!({"type": "lost"})).await["token"].take();
    agent.kill().await;
    run_agent(&cluster, "forklift", "", &json!({"type": "brake", "citations": [token]}).to_string())
        .await
        .assert_success();

    let answer = query_sealed_window(&cluster, start).await;
    assert_eq!(list_field(&answer["events"], "type"), ["durable", "brake"]);
    assert_eq!(answer["events"][1]["citations"][0]["status"], "lost_tail");
    assert!(list_field(&answer["incomplete"], "reason").contains(&"unclean_restart"));
    assert!(!list_finding_kinds(&cluster).await.contains(&"fork".into()));
}

#[tokio::test]
async fn names_the_span_in_which_the_spool_was_full() {
    let (cluster, start) = start_with_robot().await;
    let input: String = (0..2000u64)
        .map(|index| {
            format!("{}\n", json!({"type": "scan", "payload": cbb_crypto::sha256(&[&index.to_le_bytes()]).to_string()}))
        })
        .collect();
    let responses = run_agent(&cluster, "cart", "--offline --spool-limit 65536", &input).await.parse_json_lines();
    let (refusals, receipts): (Vec<_>, Vec<_>) = responses.iter().partition(|response| response["error"].is_string());
    assert!(refusals[0]["error"].as_str().unwrap().contains("spool is full"));

    let answer = query_sealed_window(&cluster, start).await;
    assert_eq!(
        list_field(&answer["events"], "hash"),
        receipts.iter().map(|receipt| receipt["hash"].as_str().unwrap()).collect::<Vec<_>>()
    );
    assert!(list_field(&answer["incomplete"], "reason").iter().all(|reason| *reason == "overflow"));
    assert_eq!(answer["covered"], json!([]));
}

#[tokio::test]
async fn saves_both_branches_of_a_cloned_image() {
    let (cluster, start) = start_with_robot().await;
    copy_directory(&cluster.get_path("cart"), &cluster.get_path("clone"));
    run_agent(&cluster, "cart", "", r#"{"type": "original"}"#).await.assert_success();
    run_agent(&cluster, "clone", "", r#"{"type": "clone"}"#).await.assert_success();
    wait_for_findings(&cluster, &["fork"]).await;

    let answer = run_query(&cluster, &select_since(start)).await;
    let mut types = list_field(&answer["events"], "type");
    types.sort_unstable();
    assert_eq!(types, ["clone", "original"]);
    assert!(list_field(&answer["incomplete"], "reason").contains(&"fork"));
}

#[tokio::test]
async fn starts_a_new_chain_on_a_wiped_spool() {
    let (cluster, start) = start_with_robot().await;
    run_agent(&cluster, "cart", "", r#"{"type": "before"}"#).await.assert_success();
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    run_agent(&cluster, "cart", "", r#"{"type": "after"}"#).await.assert_success();
    wait_for_findings(&cluster, &["chain_restart"]).await;

    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_field(&answer["events"], "type"), ["before", "after"]);
    assert_ne!(answer["events"][0]["chain"], answer["events"][1]["chain"]);
}

#[tokio::test]
async fn reports_a_gap_when_a_spool_file_is_lost() {
    let (cluster, start) = start_with_robot().await;
    for event_type in ["first", "lost", "third"] {
        run_agent(&cluster, "cart", "--offline", &json!({"type": event_type}).to_string()).await.assert_success();
    }
    std::fs::remove_file(cluster.get_path("cart/spool/000000000002.journal")).unwrap();
    let answer = query_sealed_window(&cluster, start).await;
    assert_eq!(list_field(&answer["events"], "type"), ["first", "third"]);
    wait_for_findings(&cluster, &["gap"]).await;
}

#[tokio::test]
async fn salvage_fails_without_the_newest_journal() {
    let (cluster, _) = start_with_robot().await;
    for event_type in ["first", "lost"] {
        run_agent(&cluster, "cart", "--offline", &json!({"type": event_type}).to_string()).await.assert_success();
    }
    cluster.run("robot salvage cart").await.assert_success();
    std::fs::remove_file(cluster.get_path("cart/spool/000000000002.journal")).unwrap();
    cluster.run("robot salvage cart").await.assert_error(3, "the newest journal is missing");
}

#[tokio::test]
async fn salvages_a_destroyed_robot_with_its_unsealed_tail() {
    let (cluster, start) = start_with_robot().await;
    set_option(&cluster, "seal_interval_ms", 3_600_000);
    set_option(&cluster, "heartbeat_interval_ms", 3_600_000);
    let mut agent = RunningAgent::start(&cluster, "cart", "--offline");
    agent.send_request(json!({"type": "drive"})).await;
    agent.send_request(json!({"command": "rotate_key"})).await;
    agent.send_request(json!({"type": "brake"})).await;
    agent.send_request(json!({"command": "flush"})).await;
    let impact = agent.send_request(json!({"type": "impact"})).await;
    let (platform, destroyed_robot) = (cbb_platform::Platform::system(), cluster.get_path("cart"));
    wait_until("the tail is written", async || {
        let tail = cbb_client::SalvagedSpool::open(&platform, &destroyed_robot).ok()?.get_unsealed_tail()?;
        (tail.sequences.last == impact["sequence"]).then_some(())
    })
    .await;
    agent.kill().await;
    for file in std::fs::read_dir(&destroyed_robot).unwrap().map(|entry| entry.unwrap().path()) {
        if file.extension().is_some_and(|extension| extension == "key") {
            std::fs::remove_file(file).unwrap();
        }
    }
    copy_directory(&destroyed_robot, &cluster.get_path("copy"));

    for _ in 0..2 {
        assert!(cluster.run("robot salvage cart").await.assert_success().stdout.contains("1 unsealed"));
    }
    assert!(
        std::process::Command::new("diff")
            .arg("-r")
            .args([destroyed_robot, cluster.get_path("copy")])
            .status()
            .unwrap()
            .success()
    );
    cluster.run("robot salvage cluster").await.assert_error(2, "no spool");
    let answer = run_query(&cluster, &select_since(start)).await;
    assert_eq!(list_field(&answer["events"], "type"), ["drive", "brake", "impact"]);
    let is_unsealed = |index: usize| answer["events"][index]["unsealed"] == true;
    assert_eq!([0, 1, 2].map(is_unsealed), [false, false, true]);
    assert_eq!(list_field(&answer["incomplete"], "reason"), ["not_sealed"]);
    wait_for_findings(&cluster, &[]).await;
}
