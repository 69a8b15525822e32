//! Commands whose node fails in the middle of its response.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use cbb_api::ClientConfig;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::starvation::record_scans;
use super::*;
use crate::robot_session::{list_events, run_query};

const EVENT_COUNT: usize = 200;
const MAX_RESPONSE_BYTES: u64 = 2 << 20;

/// The address of the node that fails during the present command.
type FailingNode = Arc<Mutex<Option<SocketAddr>>>;

/// Forwards the connections of `listener` to `target`. The first node that sends [`MAX_RESPONSE_BYTES`] on a connection
/// becomes `failing_node`, and its connections end there. So it does not matter which node a hedging client chooses.
async fn run_truncating_proxy(listener: TcpListener, target: SocketAddr, failing_node: FailingNode) {
    while let Ok((mut client, _)) = listener.accept().await {
        let failing_node = failing_node.clone();
        tokio::spawn(async move {
            let mut node = TcpStream::connect(target).await.unwrap();
            let ((mut requests, mut to_client), (responses, mut to_node)) = (client.split(), node.split());
            let forward_responses = async {
                let mut responses = responses.take(MAX_RESPONSE_BYTES);
                tokio::io::copy(&mut responses, &mut to_client).await?;
                if responses.limit() == 0 && *failing_node.lock().unwrap().get_or_insert(target) != target {
                    tokio::io::copy(responses.get_mut(), &mut to_client).await?;
                }
                std::io::Result::Ok(())
            };
            tokio::select! {
                _ = tokio::io::copy(&mut requests, &mut to_node) => {}
                _ = forward_responses => {}
            }
        });
    }
}

#[tokio::test]
async fn commands_continue_on_another_node_after_a_truncated_response() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    record_scans(&cluster, EVENT_COUNT, 64 << 10).await;
    let last_sequence = &record_event(&cluster, "cart", serde_json::json!({"type": "stop"})).await["sequence"];
    let selection = close_window(&cluster, start, &["cart"]).await;
    let failing_node = FailingNode::default();
    let mut config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    for endpoint in &mut config.endpoints {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(endpoint, format!("https://{}", listener.local_addr().unwrap()));
        let target = target.trim_start_matches("https://").parse().unwrap();
        tokio::spawn(run_truncating_proxy(listener, target, failing_node.clone()));
    }
    cbb_api::write_secret_file(&cluster.get_path("proxy.toml"), config.to_toml().as_bytes()).unwrap();
    let run_truncated = async |command_line: String| {
        let output = cluster.run(&format!("{command_line} --config proxy.toml")).await.assert_success();
        assert_ne!(failing_node.lock().unwrap().take(), None, "{command_line}");
        output.stdout
    };
    let count_scans = |answer: &Value| list_events(answer).iter().filter(|event| event["type"] == "scan").count();

    run_truncated(format!("export {selection} --output incident.cbb")).await;
    assert_eq!(count_scans(&run_query(&cluster, OFFLINE).await), EVENT_COUNT);
    run_truncated(format!("query {selection} --type scan --format json --output answer.json")).await;
    let answer = serde_json::from_slice(&std::fs::read(cluster.get_path("answer.json")).unwrap()).unwrap();
    assert_eq!(count_scans(&answer), EVENT_COUNT);
    let lines = run_truncated(format!("query {selection} --type scan --format jsonl")).await;
    let events = Vec::from_iter(lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(count_scans(&serde_json::json!({"events": events})), EVENT_COUNT);
    for command_line in [
        format!("search {selection} --type scan --limit 1000"),
        format!("explain cart:{last_sequence} --no-fold --limit 1000"),
    ] {
        let table = run_truncated(command_line).await;
        assert_eq!(table.lines().filter(|line| line.contains(" scan ")).count(), EVENT_COUNT, "{table}");
    }
}
