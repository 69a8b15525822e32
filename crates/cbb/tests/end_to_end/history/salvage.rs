//! Salvage of spools whose entries have expired.

use super::*;
use crate::robot_session::{RunningAgent, select_since};

async fn count_payloads(cluster: &TestCluster, start: Timestamp, event_type: &str) -> usize {
    let answer = run_query(cluster, &format!("--site plant --from {start} --to {}", get_shifted_time(3))).await;
    let events = answer["events"].as_array().unwrap().iter();
    events.filter(|event| event["type"] == event_type && event["redacted"] != true).count()
}

#[tokio::test]
async fn salvage_of_an_old_copy_revives_no_expired_payload() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "lidar", "payload": 1})]).await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("copy"));
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 1);
    // The first rule keeps the headers, which prove that the copy is a duplicate.
    for (day_count, rule, last_type, exit_status) in [(1, "--type lidar", "lidar", 0), (2, "--other-types", "brake", 3)]
    {
        cluster.run(&format!("retention set {rule} --max-age 1s")).await.assert_success();
        advance_clocks(&cluster, day_count).await;
        cluster.run("retention apply").await.assert_success();
        assert_eq!(count_payloads(&cluster, start, last_type).await, 0);
        let output = cluster.run("robot salvage copy").await;
        assert_eq!(count_payloads(&cluster, start, "lidar").await, 0, "{rule}");
        match exit_status {
            0 => drop(output.assert_success()),
            _ => drop(output.assert_error(exit_status, "retention has deleted")),
        }
    }

    // The copy continues at deleted sequences, with later clocks.
    record_with(&cluster, "copy", "--offline", &[json!({"type": "impact", "payload": 2})]).await;
    cluster.run("robot salvage copy").await.assert_error(3, "retention has deleted");
    assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
    cluster.run("token create bob --role operator --output bob.toml").await.assert_success();
    assert_ne!(cluster.run("robot salvage copy --include-expired --config bob.toml").await.status, 0);
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
    cluster.run("robot salvage copy --include-expired").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 1);
}

/// The next run has another monotonic clock, and so no anchor of an earlier run.
fn simulate_reboot(cluster: &TestCluster, directory: &str) {
    std::fs::remove_file(cluster.get_path(directory).join("clock.toml")).unwrap();
}

#[tokio::test]
async fn image_from_before_the_backlog_is_not_dated_by_later_live_entries() {
    for is_restored in [true, false] {
        let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
        record_with(&cluster, "cart", "", &[]).await;
        crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("image"));
        simulate_reboot(&cluster, "cart");
        record_with(&cluster, "cart", "--offline", &create_events("lidar")).await;
        simulate_reboot(&cluster, "cart");
        let mut agent = RunningAgent::start(&cluster, "cart", "--upload-limit 1500");
        agent.save_event(json!({"type": "live", "urgent": true})).await;
        wait_until("the start of each boot is saved", async || {
            let answer = run_query(&cluster, &format!("{} --include-system", select_since(start))).await;
            (list_types(&answer["events"]).iter().filter(|name| **name == "cbb.boot").count() == 3).then_some(())
        })
        .await;
        agent.kill().await;
        assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);

        let directory = if is_restored { "image" } else { "cart" };
        simulate_reboot(&cluster, directory);
        let from = Timestamp::now();
        record_with(&cluster, directory, "--offline", &[json!({"type": "brake"})]).await;
        let selection = format!("--site plant --from {from} --to {} --type brake", Timestamp::now());
        cluster.run(&format!("robot salvage {directory}")).await.assert_success();
        assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), ["brake"]);
        assert_eq!(export_and_verify(&cluster, &selection).await["event_count"], 1);
        let has_fork = async || list_finding_kinds(&cluster).await.contains(&"fork".to_owned());
        wait_until("the findings are reported", async || (has_fork().await == is_restored).then_some(())).await;
    }
}

#[tokio::test]
async fn next_pass_deletes_the_expired_backlog_of_an_old_image() {
    for (settings, is_revoked) in [(DIRECTORY_ARCHIVE, false), (NO_ARCHIVE, false), (DIRECTORY_ARCHIVE, true)] {
        let (cluster, start) = (start_with_robots(settings, &["cart"]).await, Timestamp::now());
        record_with(&cluster, "cart", "", &[]).await;
        record_with(&cluster, "cart", "--offline", &create_events("lidar")).await;
        crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("image"));
        record_with(&cluster, "cart", "", &create_events("brake")).await;
        wait_until_logged(&cluster, &close_window(&cluster, start, &["cart"]).await).await;
        cluster.run("retention set --other-types --max-age 1d").await.assert_success();
        advance_clocks(&cluster, 2).await;
        cluster.run("retention apply").await.assert_success();
        if is_revoked {
            cluster.run("robot revoke cart --reason stolen").await.assert_success();
        }

        record_with(&cluster, "image", "", &[json!({"type": "impact", "payload": 2})]).await;
        assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
        assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
        let is_deleted = async || {
            cluster.run("retention apply").await.assert_success();
            let stored_bytes = sum_file_bytes(&cluster, "/objects/") + sum_file_bytes(&cluster, ".data");
            (stored_bytes < EVENT_COUNT * PAYLOAD_BYTES).then_some(())
        };
        // The replica that runs the pass may be the third to get the copy.
        wait_until("the copy is deleted", is_deleted).await;
        assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
        cluster.run("scrub").await.assert_success();
    }
}

#[tokio::test]
async fn administrator_releases_a_withheld_fork() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let (mut robot, start) = (crate::ingest::raw_robot::RawRobot::enroll(&cluster, "cart").await, Timestamp::now());
    let mut fork = robot.clone();
    for (robot, event_type, count) in [(&mut fork, "impact", 2), (&mut robot, "lidar", 8)] {
        (0..count).for_each(|_| robot.record(event_type, b"1", |_| {}));
    }
    crate::ingest::raw_robot::upload_ranges(&robot, &[(2, 2), (3, 10)]).await;
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention apply").await.assert_success();

    // The fork has no later clock, and ends before the log's leaf.
    fork.connect(0).await.upload(fork.build_segment(3, 4)).await.unwrap();
    assert_eq!(count_payloads(&cluster, start, "impact").await, 0);
    let output = cluster.run("retention apply").await.assert_success();
    assert!(output.stderr.contains("cbb retention release --robot cart"), "{}", output.stderr);
    cluster.run("retention release --robot tug").await.assert_error(2, "tug");
    cluster.run("retention release --robot cart").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "impact").await, 2);
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
    assert_eq!(cluster.run("retention apply").await.assert_success().stderr, "");
    assert!(cluster.run("audit").await.stdout.contains("retention.release"));
}

#[tokio::test]
async fn salvage_after_a_revocation_stores_only_the_unsaved_segments() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "lidar", "payload": 1})]).await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("copy"));
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "impact", "payload": 2})]).await;
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;

    cluster.run("robot salvage copy").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 1);
    cluster.run("retention apply").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
    assert_eq!(list_finding_kinds(&cluster).await, [""; 0]);

    cluster.run("robot salvage cart").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
    assert_eq!(list_finding_kinds(&cluster).await, ["after_revocation"]);
}

#[tokio::test]
async fn salvage_supplies_the_destroyed_blocks_of_an_object() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "--offline", &create_events("lidar")).await;
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    record_with(&cluster, "cart", "", &create_events("brake")).await;
    let selection = format!("{} --require-complete", close_window(&cluster, start, &["cart"]).await);
    archive_everything(&cluster).await;
    let (_, path) = find_files(&cluster, "/objects/").remove(0);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[200_000..400_000].fill(0);
    restart_nodes(&cluster, |_| std::fs::write(&path, &bytes).unwrap()).await;
    cluster.run("robot salvage image").await.assert_success();
    let expected = [["lidar"; EVENT_COUNT as usize], ["brake"; EVENT_COUNT as usize]].concat();
    let is_complete = async || (cluster.run(&format!("query {selection}")).await.status == 0).then_some(());
    wait_until("the window is complete", is_complete).await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), expected);
    assert!(list_finding_kinds(&cluster).await.contains(&"recorder_loss".to_owned()));
    wait_until("the primary has the copy", async || (cluster.run("scrub").await.status == 0).then_some(())).await;
    archive_everything(&cluster).await;
    erase_stores(&cluster).await;
    assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), expected);
}

#[tokio::test]
async fn resend_after_a_revocation_stores_only_the_unsaved_entries() {
    let cluster = TestCluster::start_with(3, NO_ARCHIVE).await;
    let mut robot = crate::ingest::raw_robot::RawRobot::enroll(&cluster, "cart").await;
    robot.record_events(18, "a");
    let mut fork = robot.clone();
    robot.record_events(2, "a");
    fork.record_events(2, "b");
    let selection = "--site plant --from 2000-01-01T00:00:00Z --to 2100-01-01T00:00:00Z";
    let mut connection = robot.connect(0).await;
    connection.upload(robot.genesis_segment.clone()).await.unwrap();
    for (first, last) in [(2, 6), (7, 10), (16, 22)] {
        connection.upload(robot.build_segment(first, last)).await.unwrap();
    }
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;

    let mut connection = robot.connect(0).await;
    for (sender, first, last) in [(&robot, 2, 6), (&robot, 4, 8), (&robot, 5, 12), (&fork, 21, 22)] {
        let expected = cbb_format::SequenceRange::new(first, last);
        assert_eq!(connection.upload(sender.build_segment(first, last)).await, Ok(expected));
    }
    cluster.run("retention apply").await.assert_success();
    let answer = run_query(&cluster, selection).await;
    let marked = answer["events"].as_array().unwrap().iter().filter(|event| event["after_revocation"] == true);
    let mut sequences = Vec::from_iter(marked.map(|event| event["sequence"].as_u64().unwrap()));
    sequences.sort_unstable();
    assert_eq!(sequences, [11, 12, 21, 22]);
    cluster.run("scrub").await.assert_success();
    assert_eq!(export_and_verify(&cluster, selection).await["authentic"], true);
}

#[tokio::test]
async fn revoked_robot_is_salvaged_while_the_archive_is_down() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "--offline", &[json!({"type": "lidar", "payload": 1})]).await;
    cluster.run("robot salvage cart").await.assert_success();
    restart_nodes(&cluster, |_| ()).await;
    archive_everything(&cluster).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "impact", "payload": 2})]).await;
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    let (_, marker_path) = find_files(&cluster, "/identity/").remove(0);
    let (archive_path, moved_path) = (marker_path.ancestors().nth(2).unwrap(), cluster.get_path("unmounted"));
    cluster.nodes.stop().await.unwrap();
    std::fs::rename(archive_path, &moved_path).unwrap();
    restart_nodes(&cluster, |_| ()).await;

    cluster.run("robot salvage cart").await.assert_error(3, "repeat the command later");
    assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
    std::fs::rename(moved_path, archive_path).unwrap();
    cluster.run("robot salvage cart").await.assert_success();
}

#[tokio::test]
async fn revoked_copy_that_ends_with_the_kept_last_entry_is_not_served() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "lidar", "payload": 1})]).await;
    cluster.run("robot salvage cart").await.assert_success();
    wait_until_logged(&cluster, &crate::robot_session::select_since(start)).await;
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention apply").await.assert_success();

    record_with(&cluster, "cart", "", &[json!({"type": "impact", "payload": 2})]).await;
    cluster.run("retention apply").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0, "the copy is kept");
    assert_eq!(count_payloads(&cluster, start, "impact").await, 1);
}

#[tokio::test]
async fn salvage_of_lost_events_marks_only_those_after_the_revocation() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "--offline", &[json!({"type": "early"})]).await;
    cluster.run("robot salvage cart").await.assert_success();
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    record_with(&cluster, "cart", "--offline", &[json!({"type": "late"})]).await;
    erase_stores(&cluster).await;

    wait_until("the spool is salvaged", async || (cluster.run("robot salvage cart").await.status == 0).then_some(()))
        .await;
    let answer = run_query(&cluster, &select_since(start)).await;
    let events = answer["events"].as_array().unwrap().iter();
    let marks =
        Vec::from_iter(events.map(|event| (event["type"].as_str().unwrap(), event["after_revocation"] == true)));
    assert_eq!(marks, [("early", false), ("late", true)]);
}

#[tokio::test]
async fn resend_of_deleted_events_is_not_marked_after_a_revocation() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &[json!({"type": "lidar", "payload": 1})]).await;
    cluster.run("robot salvage cart").await.assert_success();
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    cluster.run("retention set --other-types --max-age 1d").await.assert_success();
    advance_clocks(&cluster, 2).await;
    cluster.run("retention apply").await.assert_success();
    record_with(&cluster, "cart", "", &[]).await;
    let answer = run_query(&cluster, &format!("--site plant --from {start} --to {}", get_shifted_time(3))).await;
    let is_marked = |event: &Value| event["type"] == "lidar" && event["after_revocation"] == true;
    assert!(!answer["events"].as_array().unwrap().iter().any(is_marked), "an earlier event is marked");
}

#[tokio::test]
async fn rule_for_one_type_deletes_the_payload_of_a_revoked_copy() {
    let (cluster, start) = (start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await, Timestamp::now());
    record_with(&cluster, "cart", "", &[]).await;
    record_with(&cluster, "cart", "--offline", &create_events("lidar")).await;
    cluster.run("robot salvage cart").await.assert_success();
    wait_until_logged(&cluster, &crate::robot_session::select_since(start)).await;
    archive_everything(&cluster).await;
    cluster.run("robot revoke cart --reason wreck").await.assert_success();
    // No node can read the originals during the resend.
    let (_, marker_path) = find_files(&cluster, "/identity/").remove(0);
    let (archive_path, moved_path) = (marker_path.ancestors().nth(2).unwrap(), cluster.get_path("unmounted"));
    cluster.nodes.stop().await.unwrap();
    std::fs::rename(archive_path, &moved_path).unwrap();
    advance_clocks(&cluster, 2).await;
    record_with(&cluster, "cart", "", &[]).await;
    std::fs::rename(moved_path, archive_path).unwrap();
    super::identity::wait_until_healthy(&cluster).await;

    cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "redacted_events").await > 0);
    cluster.run("retention apply").await.assert_success();
    cluster.run("archive run --all").await.assert_success();
    assert_eq!(count_payloads(&cluster, start, "lidar").await, 0);
    assert!(sum_file_bytes(&cluster, "/objects/") < EVENT_COUNT * PAYLOAD_BYTES / 2, "the copy keeps its payload");
}

/// Salvages an event of a robot that has booted from an image of its running agent, and returns the window of that boot.
/// The boot ends inside the hole that the original's live entries have left.
async fn salvage_image_of_running_agent(cluster: &TestCluster) -> String {
    record_with(cluster, "cart", "", &[]).await;
    let mut agent = RunningAgent::start(cluster, "cart", "--offline");
    agent.send_request(json!({"command": "flush"})).await;
    crate::robot_faults::copy_directory(&cluster.get_path("cart"), &cluster.get_path("image"));
    for event in create_events("lidar") {
        agent.send_request(event).await;
    }
    agent.finish().await;
    simulate_reboot(cluster, "cart");
    let mut agent = RunningAgent::start(cluster, "cart", "--upload-limit 1500");
    agent.save_event(json!({"type": "live", "urgent": true})).await;
    agent.kill().await;
    let upload_time = Timestamp::now();
    let is_later = async || (Timestamp::now() > upload_time + jiff::SignedDuration::from_secs(2)).then_some(());
    wait_until("the receipts are certainly earlier", is_later).await;

    simulate_reboot(cluster, "image");
    let from = Timestamp::now();
    record_with(cluster, "image", "--offline", &[json!({"type": "brake"})]).await;
    let selection = format!("--site plant --from {from} --to {}", Timestamp::now());
    for _ in 0..2 {
        cluster.run("robot salvage image").await.assert_success();
    }
    selection
}

#[tokio::test]
async fn image_of_a_running_agent_is_not_dated_by_later_live_entries() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    let window = salvage_image_of_running_agent(&cluster).await;
    for event_type in ["brake", "cbb.boot"] {
        let selection = format!("{window} --type {event_type} --include-system");
        assert_eq!(list_types(&run_query(&cluster, &selection).await["events"]), [event_type]);
        assert_eq!(export_and_verify(&cluster, &selection).await["event_count"], 1);
    }
}
