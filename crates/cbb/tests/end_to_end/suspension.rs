//! `cbb robot suspend` and `cbb robot resume`.

use std::process::Stdio;

use jiff::Timestamp;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::harness::{TestCluster, list_field};

const HOUR: jiff::SignedDuration = jiff::SignedDuration::from_hours(1);
const EVENT: &str = "{\"type\": \"brake\", \"zone\": \"dock-1\"}\n";

async fn run_agent(cluster: &TestCluster, name: &str) {
    cluster.run_with_input(["agent", "--robot-dir", name, "--stdio"], EVENT).await.assert_success();
}

/// Returns a selection that starts after everything which has happened so far.
fn select_next_second() -> String {
    let from = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    format!("--site plant --from {from} --to {}", from + jiff::SignedDuration::from_secs(1))
}

/// Checks that a query, a search and a bundle of `selection` list these robots, and returns the query's answer.
async fn check_lists(cluster: &TestCluster, selection: &str, suspended: &[&str], incomplete: &[&str]) -> Value {
    let answer = cluster.run(&format!("query {selection} --format json")).await.parse_json();
    cluster.run(&format!("export {selection} --output bundle.cbb")).await.assert_success();
    let offline = "query --bundle bundle.cbb --trust-root cluster/trust-root.json --format json";
    for answer in [&answer, &cluster.run(offline).await.parse_json()] {
        assert_eq!((&answer["suspended"], &answer["covered"]), (&json!(suspended), &json!([])), "{answer}");
        assert_eq!(list_field(&answer["incomplete"], "robot"), incomplete, "{answer}");
    }
    let search = cluster.run(&format!("search {selection} --format json")).await.parse_json();
    assert_eq!(search["suspended"], json!(suspended), "{search}");
    assert_eq!(list_field(&search["possibly_incomplete"], "robot"), incomplete, "{search}");
    answer
}

#[tokio::test]
async fn suspended_robots_are_neither_covered_nor_incomplete_until_they_resume_or_run() {
    let cluster = TestCluster::start().await;
    for name in ["cart", "lift", "spare"] {
        cluster.run(&format!("robot enroll {name} --site plant --robot-dir {name}")).await.assert_success();
    }
    let start = Timestamp::now();
    run_agent(&cluster, "cart").await;
    run_agent(&cluster, "lift").await;
    let before_suspension = format!("--site plant --from {start} --to {}", Timestamp::now());
    cluster.run("robot suspend cart lift spare").await.assert_success();
    cluster.run("robot suspend absent").await.assert_error(2, "unknown robot");
    let robots = cluster.run("robot list --format json").await.parse_json();
    assert_eq!(list_field(&robots["robots"], "state"), ["suspended"; 3]);
    let status = cluster.run("status --check --format json").await.assert_success().parse_json();
    assert_eq!(status["sites"][0]["offline_robot_count"], 0);

    let selection = select_next_second();
    let answer = check_lists(&cluster, &selection, &["cart", "lift", "spare"], &[]).await;
    assert_eq!(answer["suspensions"][0]["suspended_by"], robots["robots"][0]["suspended_by"]);
    assert_eq!(answer["suspensions"][0]["suspended_at"], robots["robots"][0]["suspended_at"]);
    let report = cluster.run("verify bundle.cbb --trust-root cluster/trust-root.json").await.assert_success().stdout;
    assert!(report.contains("spare is not covered from"), "{report}");
    cluster.run(&format!("query {selection} --require-complete")).await.assert_success();
    let in_area = cluster.run(&format!("query {selection} --near 50,50,1 --format json")).await.parse_json();
    assert_eq!((&in_area["suspended"], &in_area["unlocated"]), (&answer["suspended"], &json!([])), "{in_area}");
    let earlier = cluster.run(&format!("query {before_suspension} --format json")).await.parse_json();
    assert_eq!(list_field(&earlier["events"], "type"), ["brake", "brake"]);
    assert!(list_field(&earlier["incomplete"], "robot").contains(&"spare"), "{earlier}");

    cluster.run("robot resume spare").await.assert_success();
    run_agent(&cluster, "lift").await;
    check_lists(&cluster, &select_next_second(), &["cart"], &["lift", "spare"]).await;
    let audit = cluster.run("audit").await.assert_success().stdout;
    assert!(audit.contains("robot.suspend") && audit.contains("robot.resume"), "{audit}");
}

#[tokio::test]
async fn robot_that_shuts_down_after_its_suspension_is_suspended_from_then_on() {
    let cluster = TestCluster::start().await;
    suspend_running_robot(&cluster, async || ()).await;
    check_lists(&cluster, &select_next_second(), &["cart"], &[]).await;
}

#[tokio::test]
async fn robot_stays_suspended_when_retention_deletes_its_last_run() {
    let cluster = TestCluster::start().await;
    suspend_running_robot(&cluster, async || ()).await;
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 3).await;
    cluster.run("retention apply").await.assert_success();
    let selection = format!("--site plant --from {} --to {}", Timestamp::now() - HOUR, Timestamp::now());
    let answer = cluster.run(&format!("query {selection} --type brake --format json")).await.parse_json();
    assert!(list_field(&answer["incomplete"], "reason").contains(&"expired"), "nothing has expired: {answer}");
    check_lists(&cluster, &select_next_second(), &["cart"], &[]).await;
}

#[tokio::test]
#[should_panic(expected = "the robot is not suspended")]
async fn known_issue_robot_is_suspended_in_a_run_whose_start_retention_has_deleted() {
    let cluster = TestCluster::start().await;
    let delete_start = async || {
        cluster.run("retention set --other-types --max-age 1s").await.assert_success();
        crate::investigation::wait_for_event_age(&cluster, "--robot cart", 3).await;
        cluster.run("retention apply").await.assert_success();
    };
    suspend_running_robot(&cluster, delete_start).await;
    crate::investigation::wait_for_event_age(&cluster, "--robot cart --include-system", 3).await;
    cluster.run("retention apply").await.assert_success();
    let answer = cluster.run(&format!("query {} --format json", select_next_second())).await.parse_json();
    assert_eq!(answer["suspended"], json!(["cart"]), "the robot is not suspended");
}

/// Starts `cart`, calls `before_suspension`, suspends the robot, and then shuts it down.
async fn suspend_running_robot(cluster: &TestCluster, before_suspension: impl AsyncFnOnce()) {
    cluster.run("robot enroll cart --site plant --robot-dir cart").await.assert_success();
    let mut command = cluster.build_command(["agent", "--robot-dir", "cart", "--stdio"]);
    let mut agent = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut output) = (agent.stdin.take().unwrap(), BufReader::new(agent.stdout.take().unwrap()).lines());
    // Each event is in a segment of its own, so that a later window has no reason to read the start of the boot.
    let mut record_saved_events = async || {
        for _ in 0..15 {
            input.write_all(EVENT.as_bytes()).await.unwrap();
            let mut sequence = None;
            loop {
                let line: Value = serde_json::from_str(&output.next_line().await.unwrap().unwrap()).unwrap();
                sequence = sequence.or(line["sequence"].as_u64());
                if sequence.is_some() && line["saved"][1].as_u64() >= sequence {
                    break;
                }
            }
        }
    };
    record_saved_events().await;
    before_suspension().await;
    cluster.run("robot suspend cart").await.assert_success();
    let while_running = cluster.run(&format!("query {} --format json", select_next_second())).await.parse_json();
    assert_eq!(while_running["suspended"], json!([]));
    record_saved_events().await;
    drop(input);
    while output.next_line().await.unwrap().is_some() {}
    assert!(agent.wait().await.unwrap().success());
}
