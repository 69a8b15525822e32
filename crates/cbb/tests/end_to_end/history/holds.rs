//! What retention leaves of a held or later answer.

use super::*;
use crate::robot_session::RunningAgent;

#[tokio::test]
async fn zone_hold_beyond_the_memory_limit_keeps_what_a_robot_cited_before_it_entered() {
    let robots = ["cart", "forklift", "planner"];
    let cluster = start_with_robots(&format!("{DIRECTORY_ARCHIVE}[query]\nmemory_mib = 16"), &robots).await;
    let order = record_with(&cluster, "planner", "", &[json!({"type": "order", "zone": "office"})]).await.remove(0);
    // The hold's margin and the records that bracket it then exclude the order.
    for (robot, zone) in robots.into_iter().zip(["dock", "yard", "office"]).cycle().take(9) {
        record_with(&cluster, robot, "", &[json!({"type": "park", "zone": zone})]).await;
    }
    crate::investigation::wait_for_event_age(&cluster, "--robot planner --include-system", 6).await;
    let start = Timestamp::now();
    let follow = json!({"type": "follow", "zone": "yard", "citations": [order["token"]]});
    record_with(&cluster, "forklift", "", &[follow]).await;
    let tick = json!({"type": "tick", "zone": "dock", "payload": "x".repeat(400)});
    for _ in 0..12 {
        record_with(&cluster, "cart", "", &vec![tick.clone(); 10_000]).await;
        record_with(&cluster, "forklift", "", &[json!({"type": "drive", "zone": "yard"})]).await;
    }
    record_with(&cluster, "forklift", "", &[json!({"type": "collision", "zone": "dock"})]).await;
    let selection = format!("{} --zone dock", close_window(&cluster, start, &robots).await);
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();

    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    let answer = run_query(&cluster, &format!("{selection} --type follow")).await;
    assert_eq!(list_types(&answer["events"]), ["order*", "follow"]);
}

#[tokio::test]
async fn retained_value_stays_unconfirmed_after_the_overflow_has_expired() {
    let robots = ["dropping", "healthy"];
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &robots).await;
    for robot in robots {
        record_with(&cluster, robot, "", &[json!({"type": "speed_limit", "retained": true})]).await;
    }
    // The log's leaf of the retained entry, whose headers stay, then ends before the overflow.
    wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &robots).await).await;
    let mut agent = RunningAgent::start(&cluster, "dropping", "");
    agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": 0})).await;
    agent.finish().await;
    close_window(&cluster, Timestamp::now(), &robots).await;
    cluster.run("retention set --other-types --max-age 20d").await.assert_success();
    advance_clocks(&cluster, 40).await;
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);

    let selection = format!("--site plant --from {} --to {}", get_shifted_time(30), get_shifted_time(31));
    for robot in robots {
        record_with(&cluster, robot, "", &[]).await;
    }
    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_types(&answer["events"]), ["speed_limit*"; 2]);
    let findings = answer["findings"].as_array().unwrap().iter().filter(|it| it["kind"] == "retained_unconfirmed");
    assert_eq!(Vec::from_iter(findings.map(|finding| &finding["robot"])), ["dropping"], "{}", answer["findings"]);
}

async fn assert_zone_hold_keeps_cause_of_robot_elsewhere(is_fork_after_expiry: bool) {
    let robots = ["cart", "planner"];
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &robots).await;
    let order = record_with(&cluster, "planner", "", &[json!({"type": "order", "zone": "dock"})]).await.remove(0);
    for robot in robots.into_iter().cycle().take(6) {
        record_with(&cluster, robot, "", &[json!({"type": "park", "zone": "yard"})]).await;
    }
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 6).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "follow", "zone": "yard", "citations": [order["token"]]})])
        .await;
    let window = close_window(&cluster, start, &robots).await;
    let selection = format!("{window} --zone dock");
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    if is_fork_after_expiry {
        assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(robots));
        assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    }
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    for directory in ["cart", "image"] {
        record_with(&cluster, directory, "", &[json!({"type": directory, "zone": "yard"})]).await;
    }
    wait_until("the fork is a finding", async || (list_finding_kinds(&cluster).await == ["fork"]).then_some(())).await;
    if !is_fork_after_expiry {
        assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(robots));
        assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    }
    let answer = run_query(&cluster, &format!("{window} --type follow")).await;
    assert_eq!(list_types(&answer["events"]), ["order*", "follow"]);
}

#[tokio::test]
async fn zone_hold_keeps_what_a_forked_robot_elsewhere_cites() {
    assert_zone_hold_keeps_cause_of_robot_elsewhere(false).await;
}

#[tokio::test]
async fn zone_hold_keeps_what_a_robot_cites_before_it_forks() {
    assert_zone_hold_keeps_cause_of_robot_elsewhere(true).await;
}
