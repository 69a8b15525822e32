//! A node that cannot confirm that entries are saved.

use cbb_fleet_simulator::NodeFaults;
use serde_json::json;

use super::*;
use crate::http::{create_http_client, get_loopback_address, read_administrator_token};

#[tokio::test]
async fn node_that_cannot_save_what_it_lists_marks_its_response_as_degraded() {
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &["cart"]).await;
    let leader = crate::monitoring::find_leader_index(&cluster).await;
    let [faulty, follower] = [1, 2].map(|offset| (leader + offset) % 3);
    let faults = NodeFaults { available_bytes: Some(100 << 20), ..Default::default() };
    crate::node_faults::set_faults(&cluster, faulty, faults);
    crate::node_faults::wait_for_problem(&cluster, faulty, "full").await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "brake"})).await;
    // While the follower runs, the leader can confirm the event with it.
    cluster.nodes.kill_node(follower).await.unwrap();
    let url = format!("http://{}/v1/query", get_loopback_address(&cluster, faulty));
    let headers = crate::harness::wait_until("the faulty node lists an event that it cannot save", async || {
        let body = json!({"selection": {"site": "plant", "from": start, "to": Timestamp::now()}});
        let request = create_http_client().post(&url).bearer_auth(read_administrator_token(&cluster));
        let response = request.header("content-type", "application/json").body(body.to_string()).send().await.unwrap();
        let headers = response.headers().clone();
        let answer: Value = serde_json::from_str(&response.text().await.unwrap()).unwrap();
        let is_confirmed = answer["registry_confirmed"] == true && answer["fork_absence_confirmed"] == true;
        let has_unsaved_event = answer["events"].as_array()?.iter().any(|event| event["saved"] == false);
        (is_confirmed && has_unsaved_event).then_some(headers)
    })
    .await;
    assert_eq!(headers.get("cbb-degraded").map(|value| value.to_str().unwrap()), Some("replicas"));
}

#[tokio::test]
async fn forked_events_of_a_quorum_are_saved_without_another_write() {
    let cluster = start_with_robots(crate::node_faults::FAULT_SETTING, &["cart"]).await;
    let start = Timestamp::now();
    record_event(&cluster, "cart", json!({"type": "enter"})).await;
    let copy =
        std::process::Command::new("cp").args(["-r", "cart", "image"]).current_dir(cluster.get_path("")).status();
    assert!(copy.unwrap().success());
    record_event(&cluster, "cart", json!({"type": "first_branch"})).await;
    let fill_disk = async |index| {
        let faults = NodeFaults { available_bytes: Some(100 << 20), ..Default::default() };
        crate::node_faults::set_faults(&cluster, index, faults);
        crate::node_faults::wait_for_problem(&cluster, index, "full").await;
    };
    // The first node misses the second branch, and then no quorum write can succeed.
    fill_disk(0).await;
    record_event(&cluster, "image", json!({"type": "second_branch"})).await;
    fill_disk(1).await;
    for index in 0..3 {
        let request = json!({"selection": {"site": "plant", "from": start, "to": Timestamp::now()}});
        let client = cluster.nodes.client().with_single_endpoint(index);
        let answer: Value = client.post_json("/v1/query", &request).await.unwrap();
        let events = answer["events"].as_array().unwrap().iter().map(|event| json!([event["type"], event["saved"]]));
        let mut actual = Vec::from_iter(events.map(|event| event.to_string()));
        actual.sort();
        let expected = ["enter", "first_branch", "second_branch"].map(|name| json!([name, true]).to_string());
        assert_eq!(actual, expected, "node index {index}");
    }
}
