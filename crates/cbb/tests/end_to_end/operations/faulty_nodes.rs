//! Nodes that answer pings, but have a hung or full disk or a cut link.

use cbb_fleet_simulator::NodeFaults;
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::monitoring::find_leader_index;
use crate::node_faults::{FAULT_SETTING, cut_links, set_faults, wait_for_problem};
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
        let has_moved = async || Some(list_replica_indexes(&cluster).await).filter(|it| !it.contains(&index));
        assert!(wait_until("the replica has moved", has_moved).await.contains(&new_index));
    }
    for index in &replicas[..2] {
        cluster.run(&format!("node drain node-{} --timeout 2m", index + 1)).await.assert_success();
    }
    assert_eq!(list_field(&run_query(&cluster, &select_since(start)).await["events"], "type"), ["before"]);
    run_agent(&cluster, "cart", "", r#"{"type": "after"}"#).await.assert_success();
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
