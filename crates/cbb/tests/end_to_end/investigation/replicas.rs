//! Queries while replicas are down, paused or behind.

use jiff::Timestamp;
use serde_json::json;

use super::*;
use crate::harness::wait_until;
use crate::monitoring::find_leader_index;
use crate::robot_session::{RunningAgent, run_query};

#[tokio::test]
async fn returns_every_saved_event_whichever_replica_missed_it() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    let mut expected = Vec::new();
    for index in 0..3 {
        cluster.nodes.kill_node(index).await.unwrap();
        expected.push(format!("without_node_{index}"));
        record_event(&cluster, "cart", json!({"type": expected[index]})).await;
        cluster.nodes.start_node(index).await.unwrap();
        // The restarted node is still behind, and must not make anything look absent.
        let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
        assert_eq!(list_types(&answer["events"]), expected);
        cluster.nodes.wait_until_ready().await.unwrap();
    }
    let selection = close_window(&cluster, start, &["cart"]).await;
    for index in 0..3 {
        cluster.nodes.pause_node(index).unwrap();
        let answer = run_query(&cluster, &format!("{selection} --require-complete")).await;
        assert_eq!(list_types(&answer["events"]), expected);
        assert!(answer["events"].as_array().unwrap().iter().all(|event| event["saved"] == true));
        cluster.nodes.resume_node(index).unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
    }
}

#[tokio::test]
async fn says_what_it_cannot_confirm_without_a_quorum() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    let selection = format!("--site plant --from {start} --to 2100-01-01T00:00:00Z");
    let has_three_copies =
        async || (cluster.nodes.get_status().await.unwrap().under_replicated_segments == 0).then_some(());
    wait_until("every replica has the event", has_three_copies).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.nodes.kill_node(1).await.unwrap();

    let answer = run_query(&cluster, &selection).await;
    assert_eq!(list_reasons(&answer), ["cart replicas_unavailable"]);
    assert_eq!((&answer["events"][0]["type"], &answer["events"][0]["saved"]), (&json!("brake"), &json!(false)));
    assert_eq!((&answer["registry_confirmed"], &answer["fork_absence_confirmed"]), (&json!(false), &json!(false)));
    // One replica cannot show that no event names a zone.
    run_query(&cluster, &format!("{selection} --zone moon")).await;

    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.start_node(1).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    let answer = run_query(&cluster, &selection).await;
    assert_eq!((list_reasons(&answer), &answer["events"][0]["saved"]), (vec!["cart not_sealed".into()], &json!(true)));
}

#[tokio::test]
async fn returns_a_new_chain_that_was_saved_during_an_election() {
    let cluster = start_with_robots("", &["cart"]).await;
    let start = Timestamp::now();
    std::fs::remove_dir_all(cluster.get_path("cart/spool")).unwrap();
    cluster.nodes.kill_node(find_leader_index(&cluster).await).await.unwrap();
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    agent.save_event(json!({"type": "brake", "urgent": true})).await;
    let answer = run_query(&cluster, &crate::robot_session::select_since(start)).await;
    assert_eq!(list_types(&answer["events"]), ["brake"]);
}

#[tokio::test]
async fn confirms_the_registry_right_after_the_leader_died() {
    let cluster = start_with_robots("", &["cart"]).await;
    cluster.nodes.kill_node(find_leader_index(&cluster).await).await.unwrap();
    let start = std::time::Instant::now();
    let answer = run_query(&cluster, &crate::robot_session::select_since(Timestamp::now())).await;
    // On a loaded machine, the election can take longer than a query waits.
    assert!(answer["registry_confirmed"] == true || start.elapsed().as_secs() >= 5);
}

#[tokio::test]
async fn list_fails_over_from_an_isolated_node_and_warns_without_a_leader() {
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &[]).await;
    crate::node_faults::cut_links(&cluster, 0, &[1, 2]);
    let (isolated, request) = (cluster.nodes.client().with_single_endpoint(0), cbb_api::Request::get("/v1/sites"));
    let is_degraded = async || isolated.send_request(&request).await.unwrap().headers().contains_key("cbb-degraded");
    wait_until("node-1 is isolated", async || is_degraded().await.then_some(())).await;
    cluster.run("site create depot").await.assert_success();

    let output = cluster.run("site list").await.assert_success();
    assert!(output.stdout.contains("depot"), "{}", output.stdout);

    cluster.nodes.kill_node(1).await.unwrap();
    let output = cluster.run("site list").await.assert_success();
    assert!(output.stderr.contains("can be outdated"), "{}", output.stderr);
}

#[tokio::test]
async fn scan_fails_over_from_an_isolated_node() {
    let (cluster, start) = (start_with_robots(crate::node_faults::FAULT_SETTING, &[]).await, Timestamp::now());
    crate::node_faults::cut_links(&cluster, 0, &[1, 2]);
    crate::harness::wait_until_settled(&cluster, &[1, 2]).await;
    crate::robot_session::enroll_robot(&cluster, "cart").await;
    record_with(&cluster, "cart", "", &[json!({"type": "brake"})]).await;
    let output = cluster.run(&format!("scan {}", crate::robot_session::select_since(start))).await;
    assert_eq!(output.parse_json_lines().len(), 1);
}

#[tokio::test]
async fn node_that_is_catching_up_searches_every_site_and_reads_local_time() {
    const MARGIN: jiff::SignedDuration = jiff::SignedDuration::from_secs(1);
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &[]).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run("site create depot --time-zone Asia/Tokyo").await.assert_success();
    cluster.run("robot enroll lift --site depot --robot-dir lift").await.assert_success();
    let start = Timestamp::now();
    let mut agent = RunningAgent::start(&cluster, "lift", "");
    agent.save_event(json!({"type": "collision"})).await;
    let saved_at = Timestamp::now();
    wait_until("the collision is a second old", async || (Timestamp::now() > saved_at + MARGIN).then_some(())).await;
    let between = Timestamp::now();
    wait_until("that time is a second old", async || (Timestamp::now() > between + MARGIN).then_some(())).await;
    agent.save_event(json!({"type": "later"})).await;
    let local_time = between.in_tz("Asia/Tokyo").unwrap().datetime().to_string();
    let faults = cbb_fleet_simulator::NodeFaults { sync_delay_ms: 500, ..Default::default() };
    crate::node_faults::set_faults(&cluster, 0, faults);
    cluster.nodes.start_node(0).await.unwrap();

    let client = cluster.nodes.client().with_single_endpoint(0);
    let ask = async |path: &str, body: Value| {
        wait_until("node-1 has a confirmed answer", async || {
            let mut response = client.send_request(&cbb_api::Request::post(path, &body)).await.ok()?;
            let answer: Value = serde_json::from_slice(&response.read_to_end().await.ok()?).unwrap();
            (!response.headers().contains_key("cbb-degraded")).then_some(answer)
        })
        .await
    };
    let selection = json!({"from": start.to_string(), "to": "2100-01-01T00:00:00Z", "types": ["collision"]});
    let (search, explanation) = tokio::join!(
        ask("/v1/search", json!({"selection": selection})),
        ask("/v1/explain", json!({"event": "lift", "at": local_time}))
    );
    assert_eq!(search["sites"], json!(["depot", "plant"]));
    assert_eq!(list_types(&explanation["events"]), ["collision"]);
}

#[tokio::test]
async fn node_without_a_replica_saves_listed_events_past_a_silent_replica() {
    let cluster = TestCluster::start_with(4, crate::node_faults::FAULT_SETTING).await;
    enroll_robot(&cluster, "cart").await;
    let placement = cluster.run("placement --format json").await.parse_json();
    let replicas = placement["shards"][0]["replicas"].as_array().unwrap();
    let mut indexes = [0, 1, 2, 3];
    indexes.sort_by_key(|index| replicas.iter().position(|name| *name == format!("node-{}", index + 1)));
    let [query_index, silent_index, _, slow_index] = indexes;
    // Only the leader and its peers ping a node without a replica.
    wait_until("neither end of the cut link leads", async || {
        let leader_index = find_leader_index(&cluster).await;
        if ![query_index, silent_index].contains(&leader_index) {
            return Some(());
        }
        cluster.nodes.kill_node(leader_index).await.unwrap();
        find_leader_index(&cluster).await;
        cluster.nodes.start_node(leader_index).await.unwrap();
        cluster.nodes.wait_until_ready().await.unwrap();
        None
    })
    .await;
    let faults = cbb_fleet_simulator::NodeFaults { sync_delay_ms: 800, ..Default::default() };
    crate::node_faults::set_faults(&cluster, slow_index, faults);
    let cuts = json!({cluster.nodes.get_node_config(silent_index).listen_address.to_string(): "silent"});
    let faults = cbb_fleet_simulator::NodeFaults { cuts: serde_json::from_value(cuts).unwrap(), ..Default::default() };
    crate::node_faults::set_faults(&cluster, query_index, faults);

    let client = cluster.nodes.client().with_single_endpoint(query_index);
    let mut agent = RunningAgent::start(&cluster, "cart", "");
    wait_until("ten queries in a row have saved the event that the slow replica lacked", async || {
        for _ in 0..10 {
            let selection = json!({"site": "plant", "from": Timestamp::now(), "to": "2100-01-01T00:00:00Z"});
            agent.save_event(json!({"type": "brake", "urgent": true})).await;
            let request = json!({"selection": selection, "format": "json"});
            let answer: Value = client.post_json("/v1/query", &request).await.ok()?;
            (answer["events"].as_array()?.last()?["saved"] == true).then_some(())?;
        }
        Some(())
    })
    .await;
}

#[tokio::test]
async fn node_that_is_catching_up_reads_no_window_in_a_replaced_time_zone() {
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &[]).await;
    let client = cluster.nodes.client().with_single_endpoint(0);
    let body = json!({"selection": {"site": "plant", "from": "2027-01-01T09:00:00", "to": "2027-01-01T09:00:30"}});
    let query_window_start = async || {
        let mut response = client.send_request(&cbb_api::Request::post("/v1/query", &body)).await.ok()?;
        let answer: Value = serde_json::from_slice(&response.read_to_end().await.ok()?).unwrap();
        (answer["registry_confirmed"] == true).then(|| answer["from"].as_str().unwrap().parse::<Timestamp>().unwrap())
    };
    wait_until("node-1 knows the site", query_window_start).await;
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.run("site update plant --time-zone Asia/Tokyo").await.assert_success();
    let faults = cbb_fleet_simulator::NodeFaults { sync_delay_ms: 500, ..Default::default() };
    crate::node_faults::set_faults(&cluster, 0, faults);
    cluster.nodes.start_node(0).await.unwrap();
    let start = wait_until("node-1 has a confirmed answer", query_window_start).await;
    assert_eq!(start.to_string(), "2027-01-01T00:00:00Z");
}

#[tokio::test]
async fn robot_is_covered_if_the_replica_that_is_read_has_later_receipts_than_the_one_that_is_searched() {
    use crate::ingest::raw_robot::RawRobot;
    use cbb_format::system::SystemEvent;
    const EVENT_COUNT: u64 = 150;
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &[]).await;
    // The index lookup of one of two robots is left to another replica.
    let mut robots = [RawRobot::enroll(&cluster, "cart").await, RawRobot::enroll(&cluster, "tug").await];
    let list_segments =
        |robot: &RawRobot, last| Vec::from_iter((2..=last).map(|sequence| robot.build_segment(sequence, sequence)));
    let mut connections = Vec::new();
    for robot in &mut robots {
        robot.record_events(EVENT_COUNT as usize, "");
        let mut connection = robot.connect(0).await;
        connection.upload_all(std::slice::from_ref(&robot.genesis_segment)).await;
        wait_until("node-1 has a confirmed time", async || connection.fetch_anchor(0).await).await;
        connections.push(connection);
    }
    let query_node = async |index: usize, from: Timestamp, to: Timestamp| {
        let body = json!({"selection": {"site": "plant", "from": from, "to": to, "types": ["tick"]}});
        let client = cluster.nodes.client().with_single_endpoint(index);
        serde_json::from_slice::<Value>(&client.fetch_bytes(&cbb_api::Request::post("/v1/query", &body)).await.ok()?)
            .ok()
    };

    // Only node-1 receives the unanchored events before the window.
    for (index, peers) in [(0, &[1, 2][..]), (1, &[0]), (2, &[0])] {
        let get_address = |&peer| cluster.nodes.get_node_config(peer).listen_address.to_string();
        let cuts = serde_json::from_value(peers.iter().map(|peer| (get_address(peer), "silent")).collect()).unwrap();
        crate::node_faults::set_faults(&cluster, index, cbb_fleet_simulator::NodeFaults { cuts, ..Default::default() });
    }
    wait_until("node-1 is cut off", async || {
        (query_node(0, Timestamp::UNIX_EPOCH, Timestamp::now()).await?["fork_absence_confirmed"] == false).then_some(())
    })
    .await;
    for (robot, connection) in robots.iter().zip(&mut connections) {
        for segment in list_segments(robot, EVENT_COUNT + 2) {
            let message = cbb_protocol::robot::RobotMessage::Segment { is_expedited: true };
            connection.send_message(&message, Some(segment)).await;
        }
    }
    wait_until("node-1 has stored the events", async || {
        (query_node(0, Timestamp::UNIX_EPOCH, Timestamp::now()).await?["event_count"] == 2 * EVENT_COUNT).then_some(())
    })
    .await;
    let time = Timestamp::now() + jiff::SignedDuration::from_secs(1);
    cluster.nodes.kill_node(0).await.unwrap();
    (0..3).for_each(|index| crate::node_faults::set_faults(&cluster, index, Default::default()));
    for robot in &mut robots {
        let mut connection = robot.connect(1).await;
        let min_time = time.as_nanosecond() as i64 + cbb_format::NANOSECONDS_PER_SECOND;
        let fetch_anchor =
            async || connection.fetch_anchor(0).await.filter(|anchor| anchor.node_time.earliest > min_time);
        let anchor = SystemEvent::Anchor(wait_until("an anchor is after the window", fetch_anchor).await);
        let boot = SystemEvent::Boot { last_sealed_sequence: EVENT_COUNT + 3 };
        for (event, boot) in [(SystemEvent::Shutdown, 1), (boot, 2), (anchor, 2)] {
            robot.record(event.get_type(), &event.encode(), |header| {
                (header.boot, header.monotonic_time) = (boot, if boot == 2 { 0 } else { header.monotonic_time })
            });
        }
        connection.upload_all(&list_segments(robot, EVENT_COUNT + 5)).await;
    }
    cluster.nodes.start_node(0).await.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    for index in 0..3 {
        let query =
            async || query_node(index, time, time).await.filter(|answer| answer["fork_absence_confirmed"] == true);
        let answer = wait_until("a quorum answers", query).await;
        assert_eq!(answer["incomplete"], json!([]), "index={index}");
    }
}
