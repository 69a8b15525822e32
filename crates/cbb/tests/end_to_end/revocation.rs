//! A revoked token on a node that has not applied the revocation, or in a request that began before it.

use cbb_api::Method;
use cbb_api::status::{NODE_STATUS_PATH, NodeStatus};
use cbb_fleet_simulator::NodeFaults;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestCluster, wait_until};
use crate::http::{get_loopback_address, send_request};
use crate::monitoring::find_leader_index;

const NEW_TOKEN: &str = r#"{"name": "eve", "role": "administrator", "lifetime_seconds": 900}"#;

/// Returns the secret and the id of an administrator's token that node `index` knows.
async fn create_token(cluster: &TestCluster, index: usize) -> (String, String) {
    let request: Value = serde_json::from_str(NEW_TOKEN).unwrap();
    let created: Value = cluster.nodes.client().post_json("/v1/tokens", &request).await.unwrap();
    let [token, id] = ["token", "id"].map(|field| created["tokens"][0][field].as_str().unwrap().to_owned());
    let call_node =
        async || send_request(get_loopback_address(cluster, index), Method::GET, "/v1/caller", &token, "").await;
    wait_until("the node accepts the token", async || (call_node().await.0 == 200).then_some(())).await;
    (token, id)
}

async fn revoke_token(cluster: &TestCluster, index: usize, id: &str) {
    let (client, request) = (cluster.nodes.client().with_single_endpoint(index), json!({ "id": id }));
    wait_until("the token is revoked", async || client.post_json::<Value>("/v1/tokens/revoke", &request).await.ok())
        .await;
}

async fn get_control_version(cluster: &TestCluster, index: usize) -> u64 {
    let client = cluster.nodes.client().with_single_endpoint(index);
    client.get_json::<NodeStatus>(NODE_STATUS_PATH).await.unwrap().control_version
}

/// A node that cannot write applies nothing and still hears its leader, like one that has just resumed from a pause.
#[tokio::test]
async fn stale_node_that_has_a_leader_refuses_a_revoked_token() {
    let cluster = TestCluster::start_with(3, "fault_injection_file = 'faults.json'").await;
    let leader_index = find_leader_index(&cluster).await;
    let stale_index = (leader_index + 1) % 3;
    let (token, id) = create_token(&cluster, stale_index).await;
    let faults = NodeFaults { available_bytes: Some(0), ..NodeFaults::default() };
    crate::node_faults::set_faults(&cluster, stale_index, faults);
    let has_stopped_applying = async || {
        create_token(&cluster, leader_index).await;
        cluster.run("status").await.stdout.contains("cannot write the control state").then_some(())
    };
    wait_until("the node cannot write", has_stopped_applying).await;

    let version = get_control_version(&cluster, leader_index).await;
    revoke_token(&cluster, leader_index, &id).await;
    for (method, path, body) in
        [(Method::GET, "/v1/caller", ""), (Method::GET, "/v1/backup", ""), (Method::POST, "/v1/tokens", NEW_TOKEN)]
    {
        let (status, body) =
            send_request(get_loopback_address(&cluster, stale_index), method, path, &token, body).await;
        assert!(status == 401 && body.contains("revoked at"), "{path}: {status} {body}");
    }
    assert!(get_control_version(&cluster, stale_index).await <= version, "the node has applied the revocation");
}

#[tokio::test]
async fn node_that_reaches_no_voter_answers_reads_and_gives_out_no_keys() {
    let cluster = TestCluster::start().await;
    let (token, id) = create_token(&cluster, 0).await;
    cluster.nodes.kill_node(0).await.unwrap();
    revoke_token(&cluster, 1, &id).await;
    (1..3).for_each(|index| cluster.nodes.pause_node(index).unwrap());
    cluster.nodes.start_node(0).await.unwrap();
    let address = get_loopback_address(&cluster, 0);
    wait_until("the node listens", async || TcpStream::connect(address).await.ok()).await;
    let has_answered =
        async || (send_request(address, Method::GET, "/v1/sites", &token, "").await.0 == 200).then_some(());
    wait_until("the node has started, and answers a read", has_answered).await;
    assert_eq!(send_request(address, Method::POST, "/v1/tokens", &token, NEW_TOKEN).await.0, 503);
    let (status, body) = send_request(address, Method::GET, "/v1/backup", &token, "").await;
    assert!(status == 503 && body.contains("--as-node"), "{status} {body}");
}

#[tokio::test]
async fn node_that_reaches_no_voter_learns_of_a_revocation_from_another_node_and_remembers_it() {
    let cluster = TestCluster::start_in(crate::harness::Workspace::new(), 4, "").await;
    let (token, id) = create_token(&cluster, 0).await;
    cluster.nodes.kill_node(0).await.unwrap();
    revoke_token(&cluster, 1, &id).await;
    let version = get_control_version(&cluster, 1).await;
    let has_applied = async || (get_control_version(&cluster, 3).await >= version).then_some(());
    wait_until("the fourth node has the revocation", has_applied).await;
    (1..3).for_each(|index| cluster.nodes.pause_node(index).unwrap());
    cluster.nodes.start_node(0).await.unwrap();
    let address = get_loopback_address(&cluster, 0);
    wait_until("the node listens", async || TcpStream::connect(address).await.ok()).await;
    let is_refused =
        async || send_request(address, Method::GET, "/v1/sites", &token, "").await.1.contains("revoked at");
    wait_until("the node refuses the token", async || is_refused().await.then_some(())).await;
    cluster.nodes.pause_node(3).unwrap();
    assert!(is_refused().await);
    restart_first_node(&cluster).await;
    assert!(is_refused().await, "the restart lost the revocation");
}

async fn restart_first_node(cluster: &TestCluster) {
    cluster.nodes.kill_node(0).await.unwrap();
    cluster.nodes.start_node(0).await.unwrap();
    let address = get_loopback_address(cluster, 0);
    wait_until("the node serves its routes", async || {
        TcpStream::connect(address).await.ok()?;
        (send_request(address, Method::GET, "/v1/caller", "", "").await.0 == 401).then_some(())
    })
    .await;
}

#[tokio::test]
async fn restart_does_not_reset_the_isolation_of_a_node() {
    let cluster = TestCluster::start_with(3, "http.limits = { isolation_s = 8 }").await;
    let (token, _) = create_token(&cluster, 0).await;
    let call_node =
        async || send_request(get_loopback_address(&cluster, 0), Method::GET, "/v1/caller", &token, "").await;
    (1..3).for_each(|index| cluster.nodes.pause_node(index).unwrap());
    wait_until("the limit applies", async || call_node().await.1.contains("isolation_s=8").then_some(())).await;
    restart_first_node(&cluster).await;
    assert_eq!(call_node().await.0, 503);
    (1..3).for_each(|index| cluster.nodes.resume_node(index).unwrap());
    wait_until("the node accepts tokens again", async || (call_node().await.0 == 200).then_some(())).await;
}

#[tokio::test]
async fn request_whose_body_follows_the_revocation_is_refused() {
    let cluster = TestCluster::start().await;
    let (token, id) = create_token(&cluster, 0).await;
    let mut connection = TcpStream::connect(get_loopback_address(&cluster, 0)).await.unwrap();
    let headers = format!(
        "POST /v1/tokens HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\nconnection: close\r\n\
         content-type: application/json\r\ncontent-length: {}\r\nexpect: 100-continue\r\n\r\n",
        NEW_TOKEN.len()
    );
    connection.write_all(headers.as_bytes()).await.unwrap();
    let mut interim_response = [0; 25];
    connection.read_exact(&mut interim_response).await.unwrap();
    assert!(interim_response.starts_with(b"HTTP/1.1 100"));

    revoke_token(&cluster, 1, &id).await;
    connection.write_all(NEW_TOKEN.as_bytes()).await.unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 401") && response.contains("revoked at"), "{response}");
}

#[tokio::test]
async fn node_without_a_majority_answers_a_client_with_a_timeout_of_two_seconds() {
    for is_leader in [true, false] {
        let cluster = TestCluster::start().await;
        let index = (find_leader_index(&cluster).await + usize::from(!is_leader)) % 3;
        let (token, _) = create_token(&cluster, index).await;
        (1..3).for_each(|offset| cluster.nodes.pause_node((index + offset) % 3).unwrap());
        let has_answered = async || {
            let response =
                send_request(get_loopback_address(&cluster, index), Method::GET, NODE_STATUS_PATH, &token, "");
            tokio::time::timeout(std::time::Duration::from_millis(1900), response).await.ok()
        };
        assert_eq!(wait_until("the node answers within the timeout", has_answered).await.0, 200);
    }
}
