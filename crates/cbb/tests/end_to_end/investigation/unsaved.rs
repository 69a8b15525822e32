//! A node that cannot confirm that entries are saved.

use cbb_fleet_simulator::NodeFaults;
use serde_json::json;

use super::*;
use crate::robot_session::{run_query, select_since};

#[tokio::test]
async fn client_fails_over_from_a_node_that_cannot_save_what_it_lists() {
    let cluster = start_with_robots("fault_injection_file = 'faults.json'", &["cart"]).await;
    let leader = crate::monitoring::find_leader_index(&cluster).await;
    let [faulty, follower] = [1, 2].map(|offset| (leader + offset) % 3);
    for (index, peer, available_bytes) in [(faulty, follower, Some(100 << 20)), (follower, faulty, None)] {
        let cuts = json!({cluster.nodes.get_node_config(peer).listen_address.to_string(): "silent"});
        let faults = NodeFaults { cuts: serde_json::from_value(cuts).unwrap(), available_bytes, ..Default::default() };
        faults.write_file(&cluster.nodes.get_node_config_path(index).with_file_name("faults.json")).unwrap();
    }
    let start = Timestamp::now();
    let path = cluster.nodes.get_client_config_path();
    let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    config["endpoints"].as_array_mut().unwrap().rotate_left(faulty);
    std::fs::write(path, config.to_string()).unwrap();
    config["endpoints"].as_array_mut().unwrap().truncate(1);
    std::fs::write(cluster.get_path("cluster/faulty.toml"), config.to_string()).unwrap();
    let has_unsaved_event = async |options: &str| {
        let answer = run_query(&cluster, &format!("{} {options}", select_since(start))).await;
        answer["events"].as_array().unwrap().iter().any(|event| event["saved"] == false)
    };
    crate::harness::wait_until("the faulty node cannot confirm an event", async || {
        record_event(&cluster, "cart", json!({"type": "brake"})).await;
        has_unsaved_event("--config cluster/faulty.toml").await.then_some(())
    })
    .await;
    assert!(!has_unsaved_event("").await);
}
