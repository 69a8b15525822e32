//! `cbb cluster`, `cbb node`, and failover of the client.

use serde_json::Value;

use crate::harness::{TestCluster, Workspace, list_field, wait_until};

const START: &str = "cluster start --data-dir cluster";

async fn get_status(workspace: &Workspace) -> Value {
    workspace.run("cluster status --data-dir cluster --format json").await.parse_json()
}

async fn list_sites_on_node(cluster: &TestCluster, index: usize) -> Vec<String> {
    let client = cluster.nodes.client().with_single_endpoint(index);
    let list: Value = client.get_json("/v1/sites").await.unwrap();
    list_field(&list["sites"], "name").into_iter().map(str::to_owned).collect()
}

#[tokio::test]
async fn restarts_only_stopped_nodes_and_keeps_their_addresses() {
    let cluster = TestCluster::start().await;
    let before = get_status(&cluster).await;
    assert_eq!(list_field(&before["nodes"], "state"), ["up"; 3]);
    assert_eq!(before["under_replicated_segments"], 0);

    cluster.nodes.kill_node(1).await.unwrap();
    assert_eq!(get_status(&cluster).await["nodes"][1]["state"], "down");
    cluster.run(START).await.assert_success();
    let after = get_status(&cluster).await;
    assert_eq!(after["nodes"][1]["state"], "up");
    assert_eq!(after["nodes"][0]["pid"], before["nodes"][0]["pid"]);
    assert_ne!(after["nodes"][1]["pid"], before["nodes"][1]["pid"]);
    assert_eq!(list_field(&after["nodes"], "address"), list_field(&before["nodes"], "address"));

    cluster.run("cluster stop --data-dir cluster").await.assert_success();
    assert_eq!(list_field(&get_status(&cluster).await["nodes"], "state"), ["down"; 3]);
    cluster.run("site list").await.assert_error(1, "no node answered");
    cluster.run(START).await.assert_success();
    assert_eq!(list_sites_on_node(&cluster, 2).await, ["plant"]);
}

#[tokio::test]
async fn node_with_an_empty_or_old_data_directory_catches_up() {
    let cluster = TestCluster::start().await;
    let (data_directory, old_copy) = (cluster.nodes.get_node_data_directory(0), cluster.get_path("old"));
    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::rename(data_directory, &old_copy).unwrap();
    cluster.run("site create depot").await.assert_success();
    cluster.run(START).await.assert_success();
    assert_eq!(list_sites_on_node(&cluster, 0).await, ["plant", "depot"]);

    cluster.nodes.kill_node(0).await.unwrap();
    std::fs::remove_dir_all(data_directory).unwrap();
    std::fs::rename(&old_copy, data_directory).unwrap();
    cluster.run(START).await.assert_success();
    assert_eq!(list_sites_on_node(&cluster, 0).await, ["plant", "depot"]);
}

#[tokio::test]
async fn client_fails_over_past_a_paused_node() {
    let cluster = TestCluster::start().await;
    // The library client keeps a connection to node 0 open; each command connects anew.
    assert_eq!(list_sites_on_node(&cluster, 0).await, ["plant"]);
    cluster.nodes.pause_node(0).unwrap();
    cluster.run("site create depot").await.assert_success();
    let list: Value = cluster.nodes.client().with_preferred_endpoint(0).get_json("/v1/sites").await.unwrap();
    assert_eq!(list_field(&list["sites"], "name"), ["plant", "depot"]);
    assert_eq!(get_status(&cluster).await["nodes"][0]["state"], "down");
    cluster.nodes.resume_node(0).unwrap();
    wait_until("node 0 has caught up", async || (list_sites_on_node(&cluster, 0).await.len() == 2).then_some(())).await;
}

#[tokio::test]
async fn client_waits_for_an_overloaded_node_rather_than_take_a_degraded_answer() {
    let cluster = TestCluster::start().await;
    let (sender, request_times) = std::sync::mpsc::channel();
    let refuse = async move || {
        sender.send(std::time::Instant::now()).unwrap();
        cbb_http::HttpError::overloaded("busy")
    };
    let route = |_: &str| axum::Router::new().route("/v1/status", axum::routing::get(refuse));
    let mut config = cbb_api::ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    let degrade = async || (cbb_api::degradation::Degradation::default().to_headers(), "{}");
    let degraded_route = |_: &str| axum::Router::new().route("/v1/status", axum::routing::get(degrade));
    config.endpoints =
        vec![crate::http::start_mock_server(route).await, crate::http::start_mock_server(degraded_route).await];
    let response = crate::http::create_http_client().get(format!("{}/v1/status", config.endpoints[0])).send().await;
    assert_eq!(response.unwrap().headers()["retry-after"], "2");

    let (client, mut times) = (cbb_api::Client::new(&config).unwrap(), Vec::new());
    let three_requests = crate::harness::wait_until("the client has retried", async || {
        times.extend(request_times.try_iter());
        (times.len() >= 3).then(|| times[2] - times[1])
    });
    tokio::select! {
        result = client.get_json::<Value>("/v1/status") => panic!("the client did not retry: {result:?}"),
        delay = three_requests => assert!(delay.as_secs() >= 2, "{delay:?}"),
    }
}

#[tokio::test]
async fn grows_when_started_with_more_nodes() {
    let mut cluster = TestCluster::start().await;
    let index = cluster.nodes.add_node().await.unwrap();
    cluster.run(&format!("{START} --nodes 4")).await.assert_success();
    assert_eq!(list_sites_on_node(&cluster, index).await, ["plant"]);
    cluster.run(&format!("{START} --nodes 3")).await.assert_error(2, "expected 4 to");
}

#[tokio::test]
async fn refuses_a_second_process_on_one_data_directory() {
    let cluster = TestCluster::start().await;
    cluster.run("node --config cluster/node-1/node.toml").await.assert_error(1, "holds the lock");
    cluster.run("node --check --config cluster/node-1/node.toml").await.assert_success();
    cluster.run("node --config cluster/client.toml").await.assert_error(2, "unknown field");
}

#[tokio::test]
async fn wrong_usage_exits_with_status_2() {
    let workspace = Workspace::new();
    workspace.run("cluster status --data-dir missing").await.assert_error(2, "holds no cluster");
    workspace.run("cluster start --data-dir two --nodes 2").await.assert_error(2, "node count is 2");
    workspace.run("site list").await.assert_error(2, "cannot read client configuration");
    workspace.run("site").await.assert_error(2, "Usage");
    assert!(workspace.run("completions bash").await.assert_success().stdout.contains("trust-root"));
}

#[tokio::test]
async fn node_runs_while_its_log_cannot_be_written() {
    let cluster = TestCluster::start().await;
    let log_path = cluster.nodes.get_node_log_path(1);
    cluster.nodes.kill_node(1).await.unwrap();
    std::fs::remove_file(&log_path).unwrap();
    std::os::unix::fs::symlink("/dev/full", &log_path).unwrap();
    let started = cluster.nodes.start_node(1).await;
    // The harness reads the log, and /dev/full has no end.
    std::fs::remove_file(&log_path).unwrap();
    started.unwrap();
    cluster.nodes.wait_until_ready().await.unwrap();
    assert_eq!(list_sites_on_node(&cluster, 1).await, ["plant"]);
}
