//! Answers, proofs, fork checks and citations do not depend on the tier.

use cbb_protocol::robot::{Lane, NodeMessage, Refusal, RobotMessage};

use super::*;
use crate::ingest::raw_robot::{FIRST_EVENT, RawRobot};
use crate::investigation::stitching::{change_hash, wait_for_one_finding, wait_for_pending};
use crate::operations::workload::Workload;

async fn check_answers_across_tiers(node_settings: &str, copy_count: u64) {
    let cluster = start_with_robots(node_settings, &["cart"]).await;
    let start = Timestamp::now();
    let old = Incident::record(&cluster, &create_events("old")).await;
    let payload_bytes = EVENT_COUNT * PAYLOAD_BYTES;
    archive_everything(&cluster).await;
    assert_eq!(sum_file_bytes(&cluster, "/objects/") / payload_bytes, copy_count);
    assert!(sum_file_bytes(&cluster, ".data") < payload_bytes / 2, "the replicas keep their hot copies");
    let status = get_node_status(&cluster, 0).await;
    assert_eq!((status.stored_bytes + status.archived_bytes) / payload_bytes, 1);

    let new = Incident::record(&cluster, &[json!({"type": "new"})]).await;
    restart_nodes(&cluster, |_| ()).await;
    old.assert_unchanged(&cluster).await;
    new.assert_unchanged(&cluster).await;
    let both = close_window(&cluster, start, &["cart"]).await;
    let verdict = export_and_verify(&cluster, &format!("{both} --zone dock-7")).await;
    assert_eq!((&verdict["event_count"], &verdict["covered"]), (&json!(EVENT_COUNT + 1), &json!(["cart"])));
    let found = cluster.run("search --site plant --type old --limit 1 --format json").await.parse_json();
    assert_eq!(found["events"][0]["hash"], old.events[0]["hash"]);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn archive_keeps_one_copy_and_changes_no_answer() {
    check_answers_across_tiers(DIRECTORY_ARCHIVE, 1).await;
}

#[tokio::test]
async fn local_compaction_keeps_three_copies_and_changes_no_answer() {
    check_answers_across_tiers(NO_ARCHIVE, 3).await;
}

#[tokio::test]
async fn context_is_the_same_in_the_archive_within_and_beyond_its_budget() {
    let cluster = start_with_robots(&format!("{DIRECTORY_ARCHIVE}[query]\nmemory_mib = 16"), &["cart", "door"]).await;
    let opens = record_with(&cluster, "door", "", &vec![json!({"type": "open"}); 30_000]).await;
    let cite = |event_type, receipt: &Value| json!({"type": event_type, "citations": [receipt["token"]]});
    // The archive has these records in one block, and reads them with the window.
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let mut steps = vec![agent.save_event(json!({"type": "step"})).await];
    for index in 0..20 {
        steps.push(agent.save_event(cite("step", &steps[index])).await);
    }
    let start = Timestamp::now();
    agent.save_event(cite("stop", &steps[10])).await;
    let middle = Timestamp::now();
    for receipt in opens.iter().step_by(512) {
        agent.send_request(cite("react", receipt)).await;
    }
    agent.finish().await;
    let end = Timestamp::now();
    close_window(&cluster, start, &["cart"]).await;
    let selections = [middle, end].map(|to| format!("--site plant --robot cart --from {start} --to {to}"));
    let selections = [&selections[0], &selections[1], &format!("{} --type stop", selections[1])];
    let run_queries = async || {
        let mut answers = futures::future::join_all(selections.map(|selection| run_query(&cluster, selection))).await;
        answers.iter_mut().for_each(|answer| answer["registry_version"] = Value::Null);
        answers
    };
    let expected = run_queries().await;
    assert!(expected[1]["omitted_context_count"].as_u64() > Some(50), "{}", expected[1]);
    archive_everything(&cluster).await;
    assert_eq!(run_queries().await, expected);
}

#[tokio::test]
async fn upload_after_four_months_resolves_archived_citations_and_completes_the_window() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart", "door"]).await;
    let start = Timestamp::now();
    let open = record_with(&cluster, "door", "--offline", &[json!({"type": "open"})]).await.remove(0);
    let events = [
        json!({"type": "enter", "citations": [open["token"]]}),
        json!({"type": "forged", "citations": [change_hash(&open).to_string()]}),
    ];
    record_with(&cluster, "cart", "", &events).await;
    let selection = close_window(&cluster, start, &["cart"]).await;
    wait_for_pending(&cluster, 2).await;
    archive_everything(&cluster).await;
    advance_clocks(&cluster, 120).await;
    // The robot's monotonic clock has not advanced, which is right only if it was switched off.
    std::fs::remove_file(cluster.get_path("door/clock.toml")).unwrap();
    wait_for_pending(&cluster, 2).await;
    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_reasons(&answer), ["door not_sealed"]);
    assert_eq!(answer["events"][0]["citations"][0]["status"], "pending");

    record_with(&cluster, "door", "", &[]).await;
    wait_for_pending(&cluster, 0).await;
    let has_mismatch = async || list_finding_kinds(&cluster).await.contains(&"mismatch".into()).then_some(());
    wait_until("the forged citation is a finding", has_mismatch).await;
    for _ in 0..2 {
        let answer = run_query(&cluster, &format!("{selection} --require-complete")).await;
        assert_eq!(list_types(&answer["events"]), ["open", "enter", "forged"]);
        assert_eq!(answer["events"][1]["citations"][0]["status"], "resolved");
        assert_eq!(export_and_verify(&cluster, &selection).await["covered"], json!(["cart", "door"]));
        cluster.run("archive run --all").await.assert_success();
    }
}

#[tokio::test]
async fn resent_entries_delay_no_other_segment_during_an_outage_of_the_archive() {
    let workspace = crate::harness::Workspace::new();
    let [mounted, unmounted] = ["mount", "unmounted"].map(|name| workspace.get_path(name));
    std::fs::create_dir(&mounted).unwrap();
    let cluster = TestCluster::start_in(workspace, 3, "[archive]\ndirectory = '../../mount'\n").await;
    cluster.run("site create plant").await.assert_success();
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(30, "a");
    crate::ingest::raw_robot::upload_ranges(&robot, &[(FIRST_EVENT - 1, 20)]).await;
    archive_everything(&cluster).await;
    // A restart empties the caches.
    restart_nodes(&cluster, |_| ()).await;
    let mut connection = robot.connect_lane(0, Lane::Backlog).await;
    connection.upload(robot.build_segment(21, 22)).await.unwrap();
    std::fs::rename(&mounted, &unmounted).unwrap();

    let segments = [robot.build_segment(5, 10), robot.build_segment(23, 30)];
    wait_until("only the resent segment is deferred", async || {
        for segment in &segments {
            connection.send_message(&RobotMessage::Segment { is_expedited: false }, Some(segment.clone())).await;
        }
        let answers = [connection.read_answer().await, connection.read_answer().await];
        let saved = answers.iter().filter_map(|answer| match answer {
            NodeMessage::Saved { range, .. } => Some(range.sequences.first),
            _ => None,
        });
        let saved = Vec::from_iter(saved);
        assert!(!saved.contains(&5), "the resent segment was acknowledged without a comparison");
        let is_deferred = |answer| matches!(answer, &NodeMessage::Refused { refusal: Refusal::Deferred { .. }, .. });
        (saved == [23] && answers.iter().any(is_deferred)).then_some(())
    })
    .await;
    std::fs::rename(&unmounted, &mounted).unwrap();
    wait_until("the resent segment is saved", async || connection.upload(segments[0].clone()).await.ok()).await;
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn resent_entries_and_forks_are_compared_with_the_archive() {
    let cluster = TestCluster::start_with(3, DIRECTORY_ARCHIVE).await;
    let start = Timestamp::now();
    let mut robot = RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(10, "common");
    let mut clone = robot.clone();
    robot.record_events(10, "original");
    clone.record_events(3, "rewritten");
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    connection.upload(robot.build_segment(FIRST_EVENT - 1, FIRST_EVENT + 19)).await.unwrap();
    archive_everything(&cluster).await;
    restart_nodes(&cluster, |_| ()).await;

    let mut connection = robot.connect(1).await;
    let count_events = async || {
        let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
        answer["events"].as_array().unwrap().len()
    };
    connection.upload(robot.build_segment(FIRST_EVENT + 4, FIRST_EVENT + 14)).await.unwrap();
    assert_eq!((count_events().await, list_finding_kinds(&cluster).await), (20, vec![]));
    connection.upload(clone.build_segment(FIRST_EVENT + 8, FIRST_EVENT + 12)).await.unwrap();
    assert_eq!(wait_for_one_finding(&cluster).await["kind"], "fork");
    assert_eq!(count_events().await, 23);
    let is_replicated =
        async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("the primary has both branches", is_replicated).await;
    archive_everything(&cluster).await;
    erase_stores(&cluster).await;
    assert_eq!(count_events().await, 23);
}

#[tokio::test]
async fn scheduled_archiving_fails_no_query_while_shards_split_and_disks_are_replaced() {
    let cluster = TestCluster::start_with(3, &format!("{DIRECTORY_ARCHIVE}hot_period_s = 0\ninterval_s = 1")).await;
    let workload = Workload::start(&cluster, 4).await;
    let disturb = async {
        wait_for_all_nodes(&cluster, "data is archived", |status| status.archived_bytes > 0).await;
        cluster.run("placement --min-shard-load 100 --max-shard-load 100").await.assert_success();
        for index in 0..3 {
            cluster.run(&format!("node safe-to-stop node-{} --wait 2m", index + 1)).await.assert_success();
            cluster.nodes.kill_node(index).await.unwrap();
            std::fs::remove_dir_all(cluster.nodes.get_node_data_directory(index)).unwrap();
            workload.wait_for_progress().await;
            cluster.nodes.start_node(index).await.unwrap();
        }
        cluster.nodes.wait_until_ready().await.unwrap();
    };
    workload.run_with_queries(&cluster, disturb).await;
    workload.finish(&cluster).await;
    cluster.run("scrub").await.assert_success();
}

#[tokio::test]
async fn node_refuses_to_start_without_the_archive_that_has_its_history() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    archive_everything(&cluster).await;
    cluster.nodes.stop_node(0).await.unwrap();
    let path = cluster.nodes.get_node_config_path(0);
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config.remove("archive");
    std::fs::write(&path, config.to_string()).unwrap();
    let output = cluster.run("node --config cluster/node-1/node.toml").await;
    output.assert_error(2, "history is in an archive");
}
