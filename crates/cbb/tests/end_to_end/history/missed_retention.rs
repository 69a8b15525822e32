//! A replica without an archive that was down during a retention pass.

use super::*;
use crate::robot_session::{decode_payload, list_events};

#[tokio::test]
async fn node_that_missed_a_pass_deletes_the_same_payloads_and_no_others() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    Incident::record(&cluster, &[create_events("lidar"), create_events("camera")].concat()).await;
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    cluster.nodes.kill_node(0).await.unwrap();
    let has_expired = async || {
        cluster.run("retention apply").await;
        cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).map(drop)
    };
    wait_until("the expiry is logged", has_expired).await;
    // This rule is in its grace period, and nobody has applied it.
    cluster.run("retention set --type camera --max-age 1d").await.assert_success();
    cluster.nodes.start_node(0).await.unwrap();
    let count_types = |pattern| {
        let files = find_files(&cluster, pattern).into_iter();
        let own_files = files.filter(|(_, path)| path.starts_with(cluster.nodes.get_node_data_directory(0)));
        own_files.map(|(length, _)| length).sum::<u64>() / (EVENT_COUNT * PAYLOAD_BYTES)
    };
    let is_compacted = async || (count_types("/objects/") > 0 && count_types(".data") == 0).then_some(());
    wait_until("the node has rewritten its copy", is_compacted).await;
    assert_eq!(count_types("/objects/"), 1);
}

/// Applies a rule under a hold, runs `command_lines`, and asserts that the pass after a restart keeps the incident.
async fn assert_restart_keeps_incident(command_lines: &[&str]) {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart", "door"]).await;
    record_with(&cluster, "door", "", &create_events("lidar")).await;
    let incident = Incident::record(&cluster, &create_events("lidar")).await;
    cluster.run(&format!("hold create claim {}", incident.selection)).await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert_eq!(run_job(&cluster, "retention apply", "redacted_events").await, EVENT_COUNT);
    for command_line in command_lines {
        cluster.run(command_line).await.assert_success();
    }
    let count_passes = |index| {
        std::fs::read_to_string(cluster.nodes.get_node_log_path(index))
            .unwrap()
            .matches("the retention passes of other replicas")
            .count()
    };
    cluster.nodes.stop().await.unwrap();
    let pass_counts = [0, 1, 2].map(count_passes);
    restart_nodes(&cluster, |_| ()).await;
    let has_passed = async || (0..3).all(|index| count_passes(index) > pass_counts[index]).then_some(());
    wait_until("each node has repeated the pass", has_passed).await;
    assert!(run_query(&cluster, &incident.selection).await["events"] == incident.events, "payloads were deleted");
}

#[tokio::test]
async fn restart_applies_no_rule_in_its_grace_period_to_a_released_hold() {
    assert_restart_keeps_incident(&["hold release claim"]).await;
}

#[tokio::test]
async fn restart_does_not_repeat_a_pass_whose_rule_was_extended_and_shortened_again() {
    let [extend, shorten] = ["10y", "1d"].map(|age| format!("retention set --type lidar --max-age {age}"));
    assert_restart_keeps_incident(&[&extend, "hold release claim", &shorten]).await;
}

#[tokio::test]
#[should_panic(expected = "the expired payload is served")]
async fn known_issue_node_serves_expired_payloads_until_it_repeats_the_pass() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1})]).await;
    advance_clocks(&cluster, 2).await;
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    // A file in place of the directory makes every pass of this node fail.
    let directory = cluster.nodes.get_node_data_directory(0).join("cold");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::write(directory, "").unwrap();
    assert_eq!(cluster.run("retention apply").await.status, 1);
    assert!(cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).is_some());
    let path = cluster.get_path("cluster/client.toml");
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config["endpoints"].as_array_mut().unwrap().truncate(1);
    std::fs::write(&path, config.to_string()).unwrap();
    let answer = run_query(&cluster, &incident.selection).await;
    let has_payload =
        list_events(&answer).iter().any(|event| event["redacted"] != true && decode_payload(event) == b"1");
    assert!(!has_payload, "the expired payload is served");
    assert_eq!(list_reasons(&answer), ["cart expired"]);
}
