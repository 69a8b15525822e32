//! What retention leaves of a held or later answer.

use super::*;
use crate::operations::backup::restore_directories;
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
async fn zone_hold_is_evaluated_although_one_segment_of_each_robot_exceeds_the_memory_limit() {
    let names = Vec::from_iter((0..12).map(|index| format!("cart-{index}")));
    let robots = Vec::from_iter(names.iter().map(String::as_str));
    let settings = format!("{DIRECTORY_ARCHIVE}[query]\nmemory_mib = 16");
    let (cluster, start) = (start_with_robots(&settings, &robots).await, Timestamp::now());
    let ticks = vec![json!({"type": "tick", "zone": "yard"}); 10_000];
    // An offline boot has no anchor, so each of its events is in every part of the window.
    futures::future::join_all(robots.iter().map(|robot| record_with(&cluster, robot, "--offline", &ticks))).await;
    let window = close_window(&cluster, start, &robots).await;
    for robot in &robots {
        let query = format!("query {window} --robot {robot} --type none --require-complete");
        wait_until("the backlog is saved", async || {
            record_with(&cluster, robot, "", &[]).await;
            (cluster.run(&query).await.status == 0).then_some(())
        })
        .await;
    }
    cluster.run(&format!("hold create claim {window} --zone yard")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    let output = cluster.run("retention apply").await.assert_success();
    assert!(output.stdout.contains("claim") && !output.stderr.contains("warning"), "{}", output.stderr);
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
    let findings =
        answer["findings"].as_array().unwrap().iter().filter(|finding| finding["kind"] == "retained_unconfirmed");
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

#[tokio::test]
async fn hold_fails_only_while_an_unreachable_or_restarted_node_has_an_uncommitted_expiry() {
    use super::faulty_proxy::{Fault, FaultyProxy};
    let (warning, error) = (r#""expired_robots":["cart"]"#, "not in the catalogue");
    for (fault, is_restarted, status, message) in [
        (None, false, 200, warning),
        (Some(Fault::StalledCommit), false, 503, error),
        (Some(Fault::StalledCommit), true, 503, error),
    ] {
        let Some(store) = super::seaweed::Seaweed::start(false).await else { return };
        let (proxy, url) = FaultyProxy::start(&store).await;
        let cluster = start_with_robots(&format!("{NO_ARCHIVE}{}", store.format_settings(&url)), &["cart"]).await;
        let incident = Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1})]).await;
        archive_everything(&cluster).await;
        advance_clocks(&cluster, 2).await;
        cluster.run("retention set --type lidar --max-age 1d").await.assert_success();
        proxy.set_fault(fault);
        let mut command = cluster.build_command("retention apply".split(' ')).spawn().unwrap();
        let find_expiry =
            async || cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).cloned();
        wait_until("the expiry is logged", find_expiry).await;
        match fault {
            Some(_) => command.kill().await.unwrap(),
            None => assert!(command.wait().await.unwrap().success()),
        }
        let primary = cluster.run("placement --format json").await.parse_json()["shards"][0]["replicas"][0].take();
        let primary_index = (0..3).find(|index| primary == format!("node-{}", index + 1)).unwrap();
        cluster.nodes.kill_node(primary_index).await.unwrap();
        proxy.set_fault(None);
        if is_restarted {
            cluster.nodes.start_node(primary_index).await.unwrap();
            cluster.nodes.wait_until_ready().await.unwrap();
        }
        let address = crate::http::get_loopback_address(&cluster, (primary_index + 1) % 3);
        let selection =
            json!({"site": "plant", "from": incident.events[0]["earliest"], "to": Timestamp::now().to_string()});
        let (token, request) =
            (crate::http::read_administrator_token(&cluster), json!({"name": "claim", "selection": selection}));
        let (method, path) = (cbb_api::Method::POST, cbb_api::history::HOLDS_PATH);
        let response = crate::http::send_request(address, method, path, &token, &request.to_string()).await;
        assert!(response.0 == status && response.1.contains(message), "{response:?}");
    }
}

/// Has `cart` record until its earlier events are outside the margin of a hold, and returns the time.
async fn record_past_hold_margin(cluster: &TestCluster) -> Timestamp {
    for _ in 0..4 {
        record_with(cluster, "cart", "", &[json!({"type": "tick"})]).await;
    }
    crate::investigation::wait_for_event_age(cluster, "--include-system", 6).await;
    Timestamp::now()
}

#[tokio::test]
async fn hold_keeps_the_location_of_a_parked_robot() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &create_events("lidar")).await;
    record_with(&cluster, "cart", "", &[json!({"type": "park", "pose": {"x": 100, "y": 0, "heading": 0}})]).await;
    let selection =
        format!("{} --near 0,0,5", close_window(&cluster, record_past_hold_margin(&cluster).await, &["cart"]).await);
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(["cart"]));
}

#[tokio::test]
async fn hold_keeps_the_next_pose_of_each_vehicle_of_a_bridge() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let observe = |vehicle: &str| json!({"type": "state", "observed": true, "subjects": [vehicle], "pose": {"x": 50, "y": 0, "heading": 0}});
    record_with(&cluster, "cart", "", &[observe("acme/1"), observe("acme/2")]).await;
    let selection = close_window(&cluster, Timestamp::now(), &["cart"]).await + " --near 0,0,5";
    for vehicle in ["acme/2", "acme/1"] {
        record_past_hold_margin(&cluster).await;
        record_with(&cluster, "cart", "", &[observe(vehicle)]).await;
        wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["cart"]).await).await;
    }
    // Retention deletes what follows the first 1,024 entries after the hold.
    for _ in 0..3 {
        record_with(&cluster, "cart", "", &vec![json!({"type": "tick"}); 1100]).await;
        wait_until_logged(&cluster, &close_window(&cluster, Timestamp::now(), &["cart"]).await).await;
    }
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 2).await;
    assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(["cart"]));
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "deleted_entries").await > 0);
    assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(["cart"]));
}

/// Holds `selection`, deletes all else, and asserts that the revoked `cart` keeps its event and its reason.
async fn assert_held_window_stays_not_sealed(cluster: &TestCluster, selection: &str) {
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    // Until the retirement, the hold waits for the robot's seal.
    let mut deleted_count = run_job(cluster, "retention apply", "deleted_entries").await;
    assert_eq!(list_reasons(&run_query(cluster, selection).await), ["cart not_sealed"]);
    cluster.run("robot retire cart").await.assert_success();
    deleted_count += run_job(cluster, "retention apply", "deleted_entries").await;
    assert!(deleted_count > 0);
    let answer = run_query(cluster, selection).await;
    assert_eq!(list_types(&answer["events"]), ["brake"]);
    assert_eq!(list_reasons(&answer), ["cart not_sealed"]);
    assert_eq!(list_reasons(&export_and_verify(cluster, selection).await), ["cart not_sealed"]);
}

#[tokio::test]
async fn held_window_of_a_revoked_robot_is_not_expired() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    cluster.run("robot revoke cart").await.assert_success();
    agent.save_event(json!({"type": "tick"})).await;
    crate::investigation::wait_for_event_age(&cluster, "--type tick", 12).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "brake", "payload": 1})).await;
    let selection = format!("--site plant --from {start} --to {}", Timestamp::now());
    crate::investigation::wait_for_event_age(&cluster, "--type brake", 12).await;
    agent.finish().await;
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 2).await;
    assert_held_window_stays_not_sealed(&cluster, &selection).await;
}

#[tokio::test]
async fn expired_anchors_of_a_revoked_robot_do_not_expire_a_held_window() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_with(&cluster, "cart", "", &[]).await;
    cluster.run("robot revoke cart").await.assert_success();
    for _ in 0..3 {
        record_with(&cluster, "cart", "--offline", &[json!({"type": "tick"})]).await;
    }
    // The index lookup starts at the anchor of this run, and the query reads the two anchors before it.
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    for _ in 0..2 {
        agent.save_event(json!({"type": "tick"})).await;
    }
    agent.finish().await;
    crate::investigation::wait_for_event_age(&cluster, "--include-system", 6).await;
    let start = Timestamp::now();
    record_with(&cluster, "cart", "", &[json!({"type": "brake", "payload": 1})]).await;
    let selection = format!("--site plant --from {start} --to {} --type brake", Timestamp::now());
    assert_held_window_stays_not_sealed(&cluster, &selection).await;
}

#[tokio::test]
async fn hold_keeps_the_history_before_a_first_zone() {
    let cluster = start_with_robots(DIRECTORY_ARCHIVE, &["cart"]).await;
    record_past_hold_margin(&cluster).await;
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "start"})).await;
    let start = Timestamp::now();
    agent.save_event(json!({"type": "park", "zone": "yard"})).await;
    agent.finish().await;
    let selection = format!("{} --zone dock", close_window(&cluster, start, &["cart"]).await);
    record_with(&cluster, "cart", "", &[json!({"type": "park", "zone": "dock"})]).await;
    cluster.run(&format!("hold create claim {selection}")).await.assert_success();
    cluster.run("retention set --other-types --max-age 1s").await.assert_success();
    assert!(run_job(&cluster, "retention apply", "written_entries").await > 0);
    assert_eq!(run_query(&cluster, &selection).await["elsewhere"], json!(["cart"]));
}

#[tokio::test]
async fn retention_deletes_nothing_until_every_disk_has_returned_its_holds() {
    // The fourth node has no vote, so the others elect a leader without it.
    let cluster = TestCluster::start_with(4, DIRECTORY_ARCHIVE).await;
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    Incident::record(&cluster, &[json!({"type": "lidar", "payload": 1})]).await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    archive_everything(&cluster).await;
    cluster.run("backup --output backup").await.assert_success();
    crate::investigation::wait_for_event_age(&cluster, "--robot cart", 2).await;
    cluster.nodes.stop().await.unwrap();
    restore_directories(&cluster, 0).await;
    futures::future::try_join_all((0..3).map(|index| cluster.nodes.start_node(index))).await.unwrap();
    wait_until("the pass is refused", async || {
        let output = cluster.run("retention apply").await;
        assert_eq!(cluster.run("retention list --format json").await.stdout.matches("redacted_events").count(), 0);
        output.stderr.contains("the restore is not complete").then_some(())
    })
    .await;

    cluster.nodes.start_node(3).await.unwrap();
    wait_until("the pass deletes the payload", async || {
        cluster.run("retention apply").await;
        cluster.run("retention list --format json").await.stdout.contains("redacted_events").then_some(())
    })
    .await;
}

#[tokio::test]
async fn hold_without_a_majority_names_the_silent_nodes() {
    let (cluster, start) = (start_with_robots(NO_ARCHIVE, &["cart"]).await, Timestamp::now());
    let selection = close_window(&cluster, start, &["cart"]).await;
    for index in [1, 2] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    let output = cluster.run(&format!("hold create claim {selection}")).await;
    let message = output.assert_error(1, "no answer from node-2, node-3").stderr;
    assert!(!message.contains('{'), "{message}");
}
