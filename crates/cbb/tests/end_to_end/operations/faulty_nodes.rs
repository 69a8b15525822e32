//! Nodes that answer pings, but have a hung or full disk or a cut link.

use cbb_fleet_simulator::NodeFaults;
use cbb_protocol::robot::{NodeMessage, RobotMessage};
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::http::{create_http_client, get_loopback_address, read_administrator_token};
use crate::ingest::raw_robot::RawRobot;
use crate::monitoring::find_leader_index;
use crate::node_faults::{FAULT_SETTING, cut_links, set_faults, wait_for_problem};
use crate::operations::backup::import::wait_for_copies;
use crate::robot_session::{enroll_robot, run_agent, run_query, select_since};

async fn fill_disk(cluster: &TestCluster, index: usize) {
    set_faults(cluster, index, NodeFaults { available_bytes: Some(100 << 20), ..NodeFaults::default() });
    wait_for_problem(cluster, index, "disk is full").await;
}

/// Returns the indexes of the replicas of the only shard, the primary first.
async fn list_replica_indexes(cluster: &TestCluster) -> Vec<usize> {
    let names = cluster.run("placement --format json").await.parse_json()["shards"][0]["replicas"].take();
    let names: Vec<String> = serde_json::from_value(names).unwrap();
    names.iter().map(|name| name.trim_start_matches("node-").parse::<usize>().unwrap() - 1).collect()
}

#[tokio::test]
async fn leader_with_a_hung_disk_is_reported_and_blocks_no_query_or_change() {
    let (cluster, start) = (TestCluster::start_with(3, FAULT_SETTING).await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    let index = find_leader_index(&cluster).await;
    set_faults(&cluster, index, NodeFaults { sync_delay_ms: 3_600_000, ..NodeFaults::default() });
    run_agent(&cluster, "cart", "", r#"{"type": "collision"}"#).await.assert_success();
    wait_for_problem(&cluster, index, "hangs").await;
    let client = cluster.nodes.client().with_preferred_endpoint(index);
    let create_site = async || client.post_json::<Value>("/v1/sites/update", &json!({"name": "plant"})).await.ok();
    wait_until("another leader takes a change", create_site).await;
    let mut config = cbb_api::ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    config.endpoints.swap(0, index);
    cbb_api::write_secret_file(&cluster.get_path("hung-first.toml"), config.to_toml().as_bytes()).unwrap();
    let answer = run_query(&cluster, &format!("{} --config hung-first.toml", select_since(start))).await;
    assert_eq!(list_field(&answer["events"], "type"), ["collision"]);
    assert_eq!(cluster.run("status --check").await.status, 3);
}

#[tokio::test]
async fn another_replica_does_the_deferred_work_of_a_full_primary() {
    let settings = format!("{FAULT_SETTING}[archive]\ndirectory = '../..'\n");
    let cluster = TestCluster::start_with(3, &settings).await;
    enroll_robot(&cluster, "cart").await;
    enroll_robot(&cluster, "lift").await;
    fill_disk(&cluster, list_replica_indexes(&cluster).await[0]).await;
    let receipts = run_agent(&cluster, "lift", "--offline", r#"{"type": "order"}"#).await.parse_json_lines();
    let (start, event) =
        (Timestamp::now(), json!({"type": "lidar", "payload": "points", "citations": [receipts[0]["token"]]}));
    run_agent(&cluster, "cart", "", &event.to_string()).await.assert_success();
    wait_until("the citation is counted", async || {
        (cluster.run("status --format json").await.parse_json()["pending_citations"] == 1).then_some(())
    })
    .await;
    run_agent(&cluster, "lift", "", "").await.assert_success();
    wait_until("the citation is resolved", async || {
        (cluster.run("status --format json").await.parse_json()["pending_citations"] == 0).then_some(())
    })
    .await;
    cluster.run("retention set --type lidar --max-age 1s").await.assert_success();
    wait_until("the payload expires", async || {
        cluster.run("retention apply").await.assert_success();
        list_field(&run_query(&cluster, &select_since(start)).await["incomplete"], "reason")
            .contains(&"expired")
            .then_some(())
    })
    .await;
}

#[tokio::test]
async fn full_replicas_are_drained_to_nodes_that_can_write() {
    let (mut cluster, start) = (TestCluster::start_with(4, FAULT_SETTING).await, Timestamp::now());
    enroll_robot(&cluster, "cart").await;
    let replicas = list_replica_indexes(&cluster).await;
    fill_disk(&cluster, replicas[0]).await;
    run_agent(&cluster, "cart", "", r#"{"type": "before"}"#).await.assert_success();
    for index in (0..4).filter(|index| *index != replicas[2]) {
        fill_disk(&cluster, index).await;
    }
    // The first drain leaves a replica that cannot complete its copy.
    for index in [replicas[1], replicas[0]] {
        let new_index = cluster.nodes.add_node().await.unwrap();
        let change = json!({"node": format!("node-{}", index + 1), "action": "drain"});
        cluster.nodes.client().post_json::<Value>("/v1/nodes/membership", &change).await.unwrap();
        let has_moved = async || Some(list_replica_indexes(&cluster).await).filter(|indexes| !indexes.contains(&index));
        assert!(wait_until("the replica has moved", has_moved).await.contains(&new_index));
    }
    for index in &replicas[..2] {
        cluster.run(&format!("node drain node-{} --timeout 2m", index + 1)).await.assert_success();
    }
    assert_eq!(list_field(&run_query(&cluster, &select_since(start)).await["events"], "type"), ["before"]);
    run_agent(&cluster, "cart", "", r#"{"type": "after"}"#).await.assert_success();
}

#[tokio::test]
async fn full_replica_is_replaced_after_the_grace_period() {
    let (cluster, start) = (TestCluster::start_with(4, FAULT_SETTING).await, Timestamp::now());
    cluster.run("placement --replacement-grace 5s").await.assert_success();
    enroll_robot(&cluster, "cart").await;
    let replicas = list_replica_indexes(&cluster).await;
    fill_disk(&cluster, replicas[0]).await;
    run_agent(&cluster, "cart", "", r#"{"type": "before"}"#).await.assert_success();
    wait_until("the replica has moved", async || {
        let shard = cluster.run("placement --format json").await.parse_json()["shards"][0].take();
        let has_moved = !shard["replicas"].as_array()?.contains(&json!(format!("node-{}", replicas[0] + 1)));
        (has_moved && shard["copying"] == json!([])).then_some(())
    })
    .await;
    fill_disk(&cluster, replicas[1]).await;
    run_agent(&cluster, "cart", "", r#"{"type": "after"}"#).await.assert_success();
    assert_eq!(list_field(&run_query(&cluster, &select_since(start)).await["events"], "type"), ["before", "after"]);
}

#[tokio::test]
async fn dead_node_is_replaced_only_where_the_stored_size_of_its_shard_fits() {
    const RESERVED_BYTES: u64 = 512 << 20;
    let cluster = TestCluster::start_with(4, FAULT_SETTING).await;
    let set_free_bytes = |byte_count| {
        let faults = NodeFaults { available_bytes: Some(RESERVED_BYTES + byte_count), ..NodeFaults::default() };
        set_faults(&cluster, 3, faults);
    };
    let count_moved_shards = async || {
        let shards = cluster.run("placement --format json").await.parse_json()["shards"].take();
        shards.as_array().unwrap().iter().filter(|shard| shard["replicas"].to_string().contains("node-4")).count()
    };
    for command_line in [
        "placement --replacement-grace 5s",
        "node drain node-4",
        "site create depot",
        "robot enroll text --site depot --robot-dir text",
        "robot enroll camera --site plant --robot-dir camera",
    ] {
        cluster.run(command_line).await.assert_success();
    }
    // Each shard has 8 MB before compression. After it, one has 4 MB, and the other almost nothing.
    let create_image = |index: u32| {
        let digests = (0..3200_u32).map(|part| cbb_crypto::sha256(&[&index.to_le_bytes(), &part.to_le_bytes()]));
        json!({"type": "image", "payload": String::from_iter(digests.map(|digest| digest.to_string()))}).to_string()
    };
    run_agent(&cluster, "camera", "", &Vec::from_iter((0..40).map(create_image)).join("\n")).await.assert_success();
    let text = json!({"type": "log", "payload": "a".repeat(200_000)}).to_string();
    run_agent(&cluster, "text", "", &vec![text; 40].join("\n")).await.assert_success();
    wait_for_copies(&cluster).await;
    set_free_bytes(2 << 20);
    // A node reports its disk at its start, so the leader then has no outdated size.
    cluster.nodes.stop().await.unwrap();
    for index in 0..4 {
        cluster.nodes.start_node(index).await.unwrap();
    }
    cluster.nodes.wait_until_ready().await.unwrap();
    cluster.run("node activate node-4").await.assert_success();

    cluster.nodes.kill_node(2).await.unwrap();
    wait_until("the status names one shard", async || {
        let output = cluster.run("status").await.stdout;
        (output.contains("has the free space for shard") && output.contains("shard_count=1")).then_some(())
    })
    .await;
    assert_eq!(count_moved_shards().await, 1);
    set_free_bytes(16 << 20);
    wait_until("both shards have moved", async || (count_moved_shards().await == 2).then_some(())).await;
}

#[tokio::test]
async fn node_is_not_safe_to_stop_while_the_others_do_not_reach_each_other() {
    let cluster = TestCluster::start_with(3, FAULT_SETTING).await;
    enroll_robot(&cluster, "cart").await;
    let index = find_leader_index(&cluster).await;
    let command_line = format!("node safe-to-stop node-{}", index + 1);
    cluster.run(&format!("{command_line} --wait 2m")).await.assert_success();
    cut_links(&cluster, (index + 1) % 3, &[(index + 2) % 3]);
    let request =
        cbb_api::Request::get("/v1/nodes/stop-check").with_parameter("node", Some(format!("node-{}", index + 1)));
    wait_until("the check names the cut link", async || {
        let check: Value = cluster.nodes.client().with_single_endpoint(index).fetch_json(&request).await.ok()?;
        check["reasons"].to_string().contains("does not reach").then_some(())
    })
    .await;
    assert_eq!(cluster.run(&command_line).await.status, 3);
    (0..3).for_each(|index| set_faults(&cluster, index, NodeFaults::default()));
    cluster.run(&format!("{command_line} --wait 2m")).await.assert_success();
}

#[tokio::test]
async fn longer_resend_that_one_replica_holds_is_neither_saved_nor_silently_uncounted() {
    let (cluster, start) = (TestCluster::start_with(3, FAULT_SETTING).await, Timestamp::now());
    // The id of a chain decides which of its holders a query reads.
    let mut robots = Vec::new();
    for index in 0..8 {
        let robot = RawRobot::enroll(&cluster, &format!("cart-{index}")).await;
        robot.connect(0).await.upload(robot.genesis_segment.clone()).await.unwrap();
        robots.push(robot);
    }
    let (replicas, end) = (list_replica_indexes(&cluster).await, Timestamp::now());
    fill_disk(&cluster, replicas[0]).await;
    for robot in &mut robots {
        let (mut connection, mut time) = (robot.connect(replicas[2]).await, 0);
        robot.record("tick", b"", |header| time = header.monotonic_time + 600_000_000_000);
        connection.upload(robot.build_segment(2, 3)).await.unwrap();
        let fetch_anchor = async || {
            let anchor = connection.fetch_anchor(time).await?;
            Some((u64::try_from(i128::from(anchor.beacon.issued.earliest) - end.as_nanosecond()).ok()?, anchor))
        };
        let (age_ns, anchor) = wait_until("a beacon is after the window", fetch_anchor).await;
        let window_ns = end.duration_since(start).as_nanos() as u64;
        robot.record("brake", b"", |header| header.monotonic_time = time - age_ns - window_ns - 5_000_000_000);
        let anchor = cbb_format::system::SystemEvent::Anchor(anchor);
        robot.record(anchor.get_type(), &anchor.encode(), |header| header.monotonic_time = time);
    }
    fill_disk(&cluster, replicas[1]).await;
    for robot in &robots {
        let (mut connection, message) =
            (robot.connect(replicas[2]).await, RobotMessage::Segment { is_expedited: true });
        connection.send_message(&message, Some(robot.build_segment(2, 5))).await;
        assert!(!matches!(connection.read_answer().await, NodeMessage::Saved { .. }));
    }

    let selection = serde_json::json!({"site": "plant", "from": "2020-01-01T00:00:00Z", "to": end, "types": ["brake"]});
    let post_request = async |route: &str, body: serde_json::Value| {
        let url = format!("http://{}/v1/{route}", get_loopback_address(&cluster, replicas[0]));
        let request = create_http_client().post(url).bearer_auth(read_administrator_token(&cluster));
        let response = request.header("content-type", "application/json").body(body.to_string()).send().await.unwrap();
        serde_json::from_str::<serde_json::Value>(&response.text().await.unwrap()).unwrap()
    };
    let count = post_request("search", serde_json::json!({"selection": selection, "count_by": []})).await;
    let named_count = count["possibly_incomplete"].as_array().unwrap().len();
    assert!(count["total_count"].as_u64().unwrap() as usize + named_count >= robots.len(), "{count}");
    let answer = post_request("query", serde_json::json!({"selection": selection})).await;
    assert!(answer["events"].as_array().unwrap().iter().all(|event| event["saved"] == false), "{answer}");
}
