//! Commands whose node fails in the middle of its response.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cbb_api::ClientConfig;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

use super::starvation::record_scans;
use super::*;
use crate::robot_session::{list_events, run_query};

const EVENT_COUNT: usize = 200;
const MAX_RESPONSE_BYTES: u64 = 2 << 20;

/// Forwards the connections of `listener` to `target`, closes each after [`MAX_RESPONSE_BYTES`], and counts those.
async fn run_truncating_proxy(listener: TcpListener, target: SocketAddr, truncation_count: Arc<AtomicUsize>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let truncation_count = truncation_count.clone();
        tokio::spawn(async move {
            let mut node = TcpStream::connect(target).await.unwrap();
            let ((mut requests, mut to_client), (responses, mut to_node)) = (client.split(), node.split());
            let mut responses = responses.take(MAX_RESPONSE_BYTES);
            tokio::select! {
                _ = tokio::io::copy(&mut requests, &mut to_node) => {}
                _ = tokio::io::copy(&mut responses, &mut to_client) => {}
            }
            truncation_count.fetch_add((responses.limit() == 0).into(), Ordering::Relaxed);
        });
    }
}

#[tokio::test]
async fn commands_continue_on_another_node_after_a_truncated_response() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    record_scans(&cluster, EVENT_COUNT, 64 << 10).await;
    let last_sequence = &record_event(&cluster, "cart", serde_json::json!({"type": "stop"})).await["sequence"];
    let selection = close_window(&cluster, start, &["cart"]).await;
    let (listener, truncation_count) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
    let mut config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    let target = std::mem::replace(&mut config.endpoints[0], format!("https://{}", listener.local_addr().unwrap()));
    cbb_api::write_secret_file(&cluster.get_path("proxy.toml"), config.to_toml().as_bytes()).unwrap();
    let target = target.trim_start_matches("https://").parse().unwrap();
    tokio::spawn(run_truncating_proxy(listener, target, truncation_count.clone()));
    let run_truncated = async |command_line: String| {
        let output = cluster.run(&format!("{command_line} --config proxy.toml")).await.assert_success();
        assert_ne!(truncation_count.swap(0, Ordering::Relaxed), 0, "{command_line}");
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
