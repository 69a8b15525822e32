//! Zones, retained values and tracks from before a loss of events or a move.

use serde_json::json;

use super::*;
use crate::harness::list_field;
use crate::robot_session::{RunningAgent, run_query};

#[tokio::test]
async fn zone_and_retained_value_are_unknown_after_dropped_events() {
    let robots = ["dropping", "healthy", "refusing"];
    let cluster = start_with_robots("", &robots).await;
    for robot in robots {
        let mut agent = RunningAgent::start(&cluster, robot, "--spool-limit 1048576");
        agent.save_event(json!({"type": "speed_limit", "zone": "aisle", "retained": true})).await;
        if robot == "dropping" {
            let response =
                agent.send_request(json!({"command": "report_dropped_events", "event_count": 1, "age_ms": 0})).await;
            assert!(response["error"].is_null(), "{response}");
        } else if robot == "refusing" {
            let response =
                agent.send_request(json!({"type": "scan", "zone": "dock", "payload": "x".repeat(2 << 20)})).await;
            assert!(response["token"].is_null(), "{response}");
        }
        agent.finish().await;
    }
    close_window(&cluster, Timestamp::now(), &robots).await;
    let window = close_window(&cluster, Timestamp::now(), &robots).await;
    record_event(&cluster, "healthy", json!({"type": "enter", "zone": "dock"})).await;

    cluster.run(&format!("export {window} --zone dock --output incident.cbb")).await.assert_success();
    for answer in [run_query(&cluster, &format!("{window} --zone dock")).await, run_query(&cluster, OFFLINE).await] {
        assert_eq!((&answer["elsewhere"], &answer["unlocated"]), (&json!(["healthy"]), &json!(["dropping"])));
        assert_eq!(list_field(&answer["findings"], "kind"), ["retained_unconfirmed"; 2]);
    }
    assert_eq!(list_field(&run_query(&cluster, &window).await["findings"], "robot"), ["dropping", "refusing"]);
}

#[tokio::test]
async fn state_is_unknown_after_a_crash_until_it_is_stated_again() {
    let robots = ["healthy", "lost-pose", "lost-zone", "new-pose", "new-zone"];
    let cluster = start_with_robots("", &robots).await;
    super::location::update_map(&cluster, &[("dock", -5, 5), ("aisle", 20, 30)]).await;
    let [zoned, posed] = [("zone", json!("aisle")), ("pose", json!({"x": 25, "y": 0, "heading": 0}))]
        .map(|(field, value)| json!({"type": "speed_limit", "retained": true, field: value}));
    for robot in robots {
        let mut agent = RunningAgent::start(&cluster, robot, "");
        agent.save_event(if robot == "lost-pose" { posed.clone() } else { zoned.clone() }).await;
        if robot == "healthy" { agent.finish().await } else { agent.kill().await }
    }
    close_window(&cluster, Timestamp::now(), &robots).await;
    record_event(&cluster, "new-pose", posed).await;
    record_event(&cluster, "new-zone", zoned).await;
    // The state outlasts clean restarts, and the window's own entries do not include the crash.
    for _ in 0..4 {
        close_window(&cluster, Timestamp::now(), &robots).await;
    }
    let start = Timestamp::now();
    record_event(&cluster, "lost-zone", json!({"type": "collision"})).await;
    let selection = close_window(&cluster, start, &robots).await + " --zone dock";

    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for answer in [run_query(&cluster, &selection).await, run_query(&cluster, OFFLINE).await] {
        assert_eq!(answer["elsewhere"], json!(["healthy", "new-pose", "new-zone"]));
        assert_eq!(answer["unlocated"], json!(["lost-pose", "lost-zone"]));
        assert_eq!(list_field(&answer["findings"], "robot"), ["lost-pose", "lost-zone"]);
        assert_eq!(answer["last_poses"], json!([]));
        assert_eq!(list_field(&answer["findings"], "kind"), ["retained_unconfirmed"; 2]);
        let events = crate::robot_session::list_events(&answer);
        assert_eq!(
            Vec::from_iter(events.iter().map(|event| [&event["type"], &event["zone"]])),
            [["collision", "aisle"]]
        );
    }
}

#[tokio::test]
async fn last_pose_outlasts_only_a_clean_restart() {
    let robots = ["crashed", "healthy", "repeated"];
    let cluster = start_with_robots("", &robots).await;
    let event = json!({"type": "park", "pose": {"x": 25, "y": 0, "heading": 0}});
    for robot in robots {
        let mut agent = RunningAgent::start(&cluster, robot, "");
        agent.save_event(event.clone()).await;
        if robot == "healthy" {
            agent.finish().await
        } else {
            agent.kill().await
        }
        record_event(&cluster, robot, if robot == "repeated" { event.clone() } else { json!({"type": "start"}) }).await;
    }
    // The first window's records include the restart, and the second's do not.
    for run_count in [0, 4] {
        for _ in 0..run_count {
            close_window(&cluster, Timestamp::now(), &robots).await;
        }
        wait_for_event_age(&cluster, "--include-system", 1).await;
        let window = close_window(&cluster, Timestamp::now(), &robots).await;
        cluster.run(&format!("export {window} --output incident.cbb")).await.assert_success();
        for source in [&window, OFFLINE] {
            let answer = run_query(&cluster, source).await;
            assert_eq!(list_field(&answer["last_poses"], "robot"), ["healthy", "repeated"], "{source}");
        }
    }
}

#[tokio::test]
async fn scoped_bundle_lacks_the_backlog_from_before_a_move() {
    let cluster = TestCluster::start().await;
    cluster.run("site create yard").await.assert_success();
    cluster.run("robot enroll cart --site yard --robot-dir cart").await.assert_success();
    cluster.run("token create reader --role investigator --site plant --output plant.toml").await.assert_success();
    let unknown =
        format!("query {} --robot cart --config plant.toml", crate::robot_session::select_since(Timestamp::now()));
    cluster.run(&unknown).await.assert_error(2, "unknown robot");

    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    agent.send_request(json!({"command": "pause_upload"})).await;
    let create_event =
        |event_type, zone| json!({"type": event_type, "zone": zone, "pose": {"x": 1, "y": 0, "heading": 0}});
    agent.send_request(create_event("yard_collision", "yard-cell")).await;
    agent.send_request(create_event("leave", "")).await;
    // No interval of those events reaches the move.
    let end = Timestamp::now() + jiff::SignedDuration::from_secs(2);
    crate::harness::wait_until("the intervals have ended", async || (Timestamp::now() > end).then_some(())).await;
    cluster.run("robot move cart --site plant").await.assert_success();
    let start = Timestamp::now();
    let arrival = agent.send_request(create_event("arrive", "dock")).await;
    agent.send_request(json!({"command": "resume_upload"})).await;
    agent.finish().await;

    let window = close_window(&cluster, start, &["cart"]).await;
    cluster
        .run(&format!("export {window} --near 0,0,5 --output incident.cbb --config plant.toml"))
        .await
        .assert_success();
    let explain = format!("explain cart:{} --since 1h {OFFLINE} --format json", arrival["sequence"]);
    let types = list_types(&cluster.run(&explain).await.parse_json()["events"]);
    assert!(types.contains(&"arrive".into()) && !types.contains(&"yard_collision".into()), "{types:?}");
    let sites = cluster.run("site list --format json --config plant.toml").await.assert_success().stdout;
    assert!(!sites.contains("yard-cell"), "{sites}");
}

#[tokio::test]
async fn scoped_bundle_lacks_the_backlog_from_after_a_move() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.run("site create yard").await.assert_success();
    cluster.run("token create reader --role investigator --site plant --output plant.toml").await.assert_success();
    let _witness = crate::transparency::start_witness(&cluster, "insurer").await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    agent.send_request(json!({"command": "pause_upload"})).await;
    let departure = agent.send_request(json!({"type": "leave"})).await;
    let window = crate::robot_session::select_since(Timestamp::now());
    cluster.run("robot move cart --site yard").await.assert_success();
    let extend_backlog = async |seconds| {
        let end = Timestamp::now() + jiff::SignedDuration::from_secs(seconds);
        crate::harness::wait_until("the backlog is long enough", async || (Timestamp::now() > end).then_some(())).await;
    };
    extend_backlog(12).await;
    let collision = agent.send_request(json!({"type": "yard_collision"})).await;
    // The live lane would send the collision in a segment of its own.
    extend_backlog(4).await;
    agent.send_request(json!({"command": "resume_upload"})).await;
    agent.finish().await;

    let selection = format!("{window} --config plant.toml");
    crate::transparency::export_until(&cluster, &selection, "incident.cbb", "witnessed_before").await;
    for (event, event_type, is_expected) in [(departure, "leave", true), (collision, "yard_collision", false)] {
        let output = cluster.run(&format!("explain cart:{} {OFFLINE}", event["sequence"])).await.stdout;
        assert_eq!(output.contains(event_type), is_expected, "{output}");
    }
}

#[tokio::test]
async fn zone_of_the_old_site_excludes_no_moved_robot() {
    let (cluster, robots) = (TestCluster::start().await, ["posed", "renamed", "unchanged"]);
    cluster.run("site create yard").await.assert_success();
    super::location::update_map(&cluster, &[("dock", -5, 5), ("aisle", 5, 20), ("office", 20, 30)]).await;
    for robot in robots {
        cluster.run(&format!("robot enroll {robot} --site yard --robot-dir {robot}")).await.assert_success();
        record_event(&cluster, robot, json!({"type": "enter", "zone": "aisle"})).await;
    }
    let end = Timestamp::now() + jiff::SignedDuration::from_secs(2);
    crate::harness::wait_until("the intervals have ended", async || (Timestamp::now() > end).then_some(())).await;
    for robot in robots {
        cluster.run(&format!("robot move {robot} --site plant")).await.assert_success();
    }
    close_window(&cluster, Timestamp::now(), &robots).await;
    record_event(&cluster, "renamed", json!({"type": "enter", "zone": "office"})).await;
    record_event(&cluster, "posed", json!({"type": "park", "pose": {"x": 25, "y": 0, "heading": 0}})).await;
    for _ in 0..8 {
        close_window(&cluster, Timestamp::now(), &robots).await;
    }
    let window = close_window(&cluster, Timestamp::now(), &robots).await;
    cluster.run(&format!("export {window} --zone dock --output incident.cbb")).await.assert_success();
    for answer in [run_query(&cluster, &format!("{window} --zone dock")).await, run_query(&cluster, OFFLINE).await] {
        assert_eq!((&answer["elsewhere"], &answer["unlocated"]), (&json!(["posed", "renamed"]), &json!(["unchanged"])));
    }
}

#[tokio::test]
async fn later_fork_does_not_select_a_robot_that_was_elsewhere() {
    let cluster = start_with_robots("", &["cart", "tug"]).await;
    record_event(&cluster, "tug", json!({"type": "enter", "zone": "dock"})).await;
    record_event(&cluster, "cart", json!({"type": "enter", "zone": "aisle"})).await;
    close_window(&cluster, Timestamp::now(), &["cart"]).await;
    let selection = format!("{} --robot cart --zone dock", close_window(&cluster, Timestamp::now(), &["cart"]).await);
    for _ in 0..6 {
        record_with(&cluster, "cart", "", &[]).await;
    }
    let copy =
        std::process::Command::new("cp").args(["-r", "cart", "image"]).current_dir(cluster.get_path("")).status();
    assert!(copy.unwrap().success());
    for directory in ["cart", "image"] {
        record_event(&cluster, directory, json!({"type": "brake"})).await;
    }
    let has_fork =
        async || crate::robot_session::list_finding_kinds(&cluster).await.contains(&"fork".into()).then_some(());
    crate::harness::wait_until("the fork is reported", has_fork).await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for source in [selection.as_str(), OFFLINE] {
        assert_eq!(run_query(&cluster, source).await["elsewhere"], json!(["cart"]), "{source}");
    }
}
