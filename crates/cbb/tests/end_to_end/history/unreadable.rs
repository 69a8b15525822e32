//! Answers for a hot window, when earlier entries of a robot are lost or have expired.

use super::*;
use crate::harness::list_field;

#[tokio::test]
async fn lost_object_costs_only_its_own_events() {
    let robots = ["cart", "door"];
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &robots).await;
    let old = Incident::record(&cluster, &[json!({"type": "version", "retained": true})]).await;
    archive_everything(&cluster).await;
    restart_nodes(&cluster, |_| {
        for (_, path) in [find_files(&cluster, "/objects/"), find_files(&cluster, "/parity/")].concat() {
            std::fs::remove_file(path).unwrap();
        }
    })
    .await;
    // The time between the lost object and the cart's next run stays unavailable.
    record_with(&cluster, "cart", "", &[]).await;
    close_window(&cluster, Timestamp::now(), &["door"]).await;
    let start = Timestamp::now();
    for robot in robots {
        record_with(&cluster, robot, "", &[json!({"type": "stop"})]).await;
    }
    let answer = run_query(&cluster, &close_window(&cluster, start, &robots).await).await;
    assert_eq!(list_types(&answer["events"]), ["stop", "stop"]);
    assert_eq!(answer["covered"], json!(robots), "{}", answer["incomplete"]);
    assert!(list_field(&answer["findings"], "kind").contains(&"retained_limit"), "{}", answer["findings"]);
    assert_eq!(list_reasons(&run_query(&cluster, &old.selection).await), ["cart replicas_unavailable"]);
}

#[tokio::test]
async fn retired_robot_has_its_last_pose_and_is_named_after_expiry() {
    let cluster = start_with_robots(NO_ARCHIVE, &["cart"]).await;
    cluster.run("robot retire cart").await.assert_success();
    record_with(&cluster, "cart", "", &[json!({"type": "odometry", "pose": {"x": 3, "y": 0, "heading": 0}})]).await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "stop"})]).await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    assert_eq!(run_query(&cluster, &incident.selection).await["last_poses"][0]["pose"]["x"], 3.0);

    advance_clocks(&cluster, 40).await;
    expire_old_entries(&cluster).await;
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart expired"]);
}

/// Deletes all that was received before the clocks were advanced by 40 days.
async fn expire_old_entries(cluster: &TestCluster) {
    cluster.run("retention set --other-types --max-age 30d").await.assert_success();
    assert!(run_job(cluster, "retention apply", "deleted_entries").await > 0);
}

#[tokio::test]
async fn retired_robot_is_named_after_the_expiry_of_its_shorter_branch() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    record_with(&cluster, "cart", "", &vec![json!({"type": "tick"}); 10_000]).await;
    advance_clocks(&cluster, 40).await;
    expire_old_entries(&cluster).await;
    cluster.run("robot retire cart").await.assert_success();
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "image", "");
    // Anchors on both sides separate the window from the fork and from the head of its branch.
    let wait_for_anchor = async || {
        let from = get_shifted_time(40) + jiff::SignedDuration::from_secs(3);
        let options = format!("--site plant --from {from} --to {} --type cbb.anchor", get_shifted_time(41));
        let probe = async || (run_query(&cluster, &options).await["event_count"] != 0).then_some(());
        wait_until("a later anchor is saved", probe).await;
    };
    wait_for_anchor().await;
    let start = get_shifted_time(40);
    agent.save_event(json!({"type": "tow"})).await;
    let end = get_shifted_time(40);
    wait_for_anchor().await;
    agent.finish().await;
    advance_clocks(&cluster, 80).await;
    // The rule is past its grace period, so the scheduled pass can delete the entries before this one.
    cluster.run("retention apply").await.assert_success();
    let selection = format!("--site plant --from {start} --to {end}");
    let search = cluster.run(&format!("search {selection} --type tow --format json")).await.parse_json();
    assert_eq!(search["events"], json!([]));
    assert_eq!(list_field(&search["possibly_incomplete"], "robot"), ["cart"]);
    for answer in [run_query(&cluster, &selection).await, export_and_verify(&cluster, &selection).await] {
        assert!(list_reasons(&answer).contains(&"cart expired".into()), "{}", answer["incomplete"]);
        let ends = list_field(&answer["incomplete"], "to").into_iter().map(|time| time.parse().unwrap());
        assert_eq!(ends.max(), Some(end), "{}", answer["incomplete"]);
    }
}

#[tokio::test]
async fn boot_whose_anchors_expired_is_in_no_window_before_them() {
    for settings in [DIRECTORY_ARCHIVE, NO_ARCHIVE] {
        let cluster = start_with_robots(settings, &["cart"]).await;
        let incident = Incident::record(&cluster, &[json!({"type": "stop"})]).await;
        crate::investigation::wait_for_event_age(&cluster, "--include-system", 3).await;
        // The run ends without a shutdown, and retention keeps only its last entry.
        let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
        for _ in 0..5 {
            agent.save_event(json!({"type": "brake", "urgent": true, "pose": {"x": 0, "y": 0, "heading": 0}})).await;
        }
        agent.kill().await;
        advance_clocks(&cluster, 40).await;
        record_with(&cluster, "cart", "", &[]).await;
        expire_old_entries(&cluster).await;
        for area in ["", "--near 0,0,5"] {
            let selection = format!("{} {area} --include-system", incident.selection);
            let answer = run_query(&cluster, &selection).await;
            assert_eq!((&answer["event_count"], list_reasons(&answer)), (&json!(0), vec!["cart expired".into()]));
            assert_eq!(list_reasons(&export_and_verify(&cluster, &selection).await), ["cart expired"]);
            let count = cluster.run(&format!("search {selection} --count --format json")).await.parse_json();
            assert_eq!(count["total_count"], 0);
        }
    }
}

#[tokio::test]
async fn expired_window_before_a_fork_is_not_forked() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "stop"})]).await;
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 3).await;
    record_with(&cluster, "cart", "", &[]).await;
    advance_clocks(&cluster, 40).await;
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &[]).await;
    }
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    for directory in ["cart", "image"] {
        record_with(&cluster, directory, "", &[json!({"type": "start"})]).await;
    }
    expire_old_entries(&cluster).await;
    assert_eq!(list_reasons(&run_query(&cluster, &incident.selection).await), ["cart expired"]);
    assert_eq!(list_reasons(&export_and_verify(&cluster, &incident.selection).await), ["cart expired"]);
}

#[tokio::test]
async fn expired_window_lists_no_entry_of_a_later_fork_after_a_crash() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let incident = Incident::record(&cluster, &[json!({"type": "stop"})]).await;
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 3).await;
    record_with(&cluster, "cart", "", &[]).await;
    advance_clocks(&cluster, 40).await;
    let mut agent = crate::robot_session::RunningAgent::start(&cluster, "cart", "");
    let list_anchors = "search --type cbb.anchor --include-system --newest-first --format json";
    let start_sequence = agent.save_event(json!({"type": "start"})).await["sequence"].as_u64();
    let range = format!("--from {} --to {}", get_shifted_time(39), get_shifted_time(41));
    crate::harness::wait_until("the run has an anchor after its first event", async || {
        let found = cluster.run(&format!("{list_anchors} {range}")).await.parse_json();
        (found["events"][0]["sequence"].as_u64() > start_sequence).then_some(())
    })
    .await;
    // A crash before the run's first watermark would leave the whole downtime unsettled.
    let (start, end) = (get_shifted_time(39), get_shifted_time(40));
    crate::harness::wait_until("the run has a watermark", async || {
        let answer = run_query(&cluster, &format!("--site plant --from {start} --to {end}")).await;
        list_reasons(&answer).is_empty().then_some(())
    })
    .await;
    // The last common record has no anchor, and both branches start with another boot.
    for _ in 0..3 {
        agent.save_event(json!({"type": "drive"})).await;
    }
    agent.kill().await;
    std::fs::remove_file(cluster.get_path("cart/clock.toml")).unwrap();
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    for directory in ["cart", "image"] {
        record_with(&cluster, directory, "", &[json!({"type": "start"})]).await;
    }
    expire_old_entries(&cluster).await;
    let answer = run_query(&cluster, &incident.selection).await;
    assert_eq!((&answer["events"], list_reasons(&answer)), (&json!([]), vec!["cart expired".into()]));
    assert_eq!(list_reasons(&export_and_verify(&cluster, &incident.selection).await), ["cart expired"]);
}

#[tokio::test]
async fn expired_entries_between_a_fork_and_a_window_do_not_make_it_expired() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    super::formats::copy_files(&cluster.get_path("cart"), &cluster.get_path("image"));
    record_with(&cluster, "image", "", &vec![json!({"type": "first"}); 5]).await;
    let (start, mut agent) = (Timestamp::now(), crate::robot_session::RunningAgent::start(&cluster, "cart", ""));
    // The first events share a leaf with a retained entry, and so keep their headers.
    for _ in 0..2 {
        for event in create_events("second") {
            agent.send_request(event).await;
        }
        agent.save_event(json!({"type": "second"})).await;
        crate::investigation::wait_for_event_age(&cluster, "--type second", 4).await;
    }
    let expired_selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await >= EVENT_COUNT);

    agent.save_event(json!({"type": "drive"})).await;
    crate::investigation::wait_for_event_age(&cluster, "--type drive", 3).await;
    archive_everything(&cluster).await;
    let start = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    agent.save_event(json!({"type": "drive"})).await;
    crate::investigation::wait_for_event_age(&cluster, "--type drive", 2).await;
    agent.save_event(json!({"type": "brake"})).await;
    let answer = run_query(&cluster, &format!("--site plant --from {start} --to {}", Timestamp::now())).await;
    assert_eq!(list_types(&answer["events"]).last().unwrap(), "brake");
    assert_eq!(list_reasons(&answer), ["cart fork"]);
    assert!(list_reasons(&run_query(&cluster, &expired_selection).await).contains(&"cart expired".to_owned()));
}
