//! Large events, readers that do not read, and refusals.

use super::*;

const PAYLOAD_BYTES: usize = 7_000_000;

async fn open_stream(cluster: &TestCluster, query: &str, accepted_type: &str) -> reqwest::Response {
    let request = create_http_client().get(format!("http://{}/v1/stream?{query}", get_loopback_address(cluster, 0)));
    request.bearer_auth(read_administrator_token(cluster)).header("accept", accepted_type).send().await.unwrap()
}

/// Records one event of [`PAYLOAD_BYTES`] in each of `site_count` sites. Returns the query of a stream of them, once the
/// log has them all.
async fn record_large_events(cluster: &TestCluster, site_count: usize) -> String {
    let (start, mut receipts) = (Timestamp::now(), Vec::new());
    for index in 0..site_count {
        cluster.run(&format!("site create site-{index}")).await.assert_success();
        let command_line = format!("robot enroll cart-{index} --site site-{index} --robot-dir cart-{index}");
        cluster.run(&command_line).await.assert_success();
        let event = json!({"type": "map", "payload": "x".repeat(PAYLOAD_BYTES)});
        receipts.push(record_event(cluster, &format!("cart-{index}"), event).await);
    }
    RunningTail::start(cluster, "cursor", &format!("--type map --from {start}")).await.read_until(&receipts).await;
    format!("type=map&from={start}")
}

#[tokio::test]
async fn large_events_of_many_shards_take_several_batches() {
    const SITE_COUNT: usize = 6;
    let cluster = TestCluster::start().await;
    let query = record_large_events(&cluster, SITE_COUNT).await;
    let mut response = open_stream(&cluster, &query, "*/*").await;
    // The number of events in each batch, and the start of the current line.
    let (mut event_counts, mut line_start) = (vec![0], Vec::new());
    while event_counts.iter().sum::<usize>() < SITE_COUNT {
        let chunk = tokio::time::timeout(LINE_TIMEOUT, response.chunk()).await.unwrap().unwrap().unwrap();
        for part in chunk.split_inclusive(|byte| *byte == b'\n') {
            line_start.extend(part.iter().take(20));
            if part.ends_with(b"\n") {
                *event_counts.last_mut().unwrap() += usize::from(line_start.starts_with(b"data: {\"robot\""));
                event_counts.extend(line_start.starts_with(b"id: ").then_some(0));
                line_start.clear();
            }
        }
    }
    assert!(event_counts.iter().all(|count| *count <= 3), "{event_counts:?}");
}

#[tokio::test]
async fn batches_of_stalled_readers_are_spilled_until_their_connections_close() {
    let cluster = TestCluster::start_with(3, "query.memory_mib = 16\n").await;
    let query = record_large_events(&cluster, 2).await;
    let get_spill_bytes = async || {
        let (address, token) = (get_loopback_address(&cluster, 0), read_administrator_token(&cluster));
        let (_, text) = send_request(address, Method::GET, "/metrics", &token, "").await;
        text.lines().find_map(|line| line.strip_prefix("cbb_query_spill_bytes ")?.parse::<f64>().ok()).unwrap()
    };
    let mut responses = Vec::new();
    for _ in 0..8 {
        let (mut response, mut byte_count) = (open_stream(&cluster, &query, "*/*").await, 0);
        // The node has then loaded the whole batch.
        while byte_count < 100_000 {
            byte_count += response.chunk().await.unwrap().unwrap().len();
        }
        responses.push(response);
    }
    let spill_bytes = get_spill_bytes().await;
    assert!(spill_bytes > (4 * PAYLOAD_BYTES) as f64, "spill_bytes={spill_bytes}");
    drop(responses);
    wait_until("the spill files are deleted", async || (get_spill_bytes().await == 0.0).then_some(())).await;
}

#[tokio::test]
async fn event_source_gets_a_transient_refusal_as_a_message() {
    let cluster = TestCluster::start().await;
    assert_eq!(open_stream(&cluster, "cursor=damaged", "text/event-stream").await.status(), 400);
    for index in [1, 2] {
        cluster.nodes.kill_node(index).await.unwrap();
    }
    wait_until("the node refuses streams", async || {
        (open_stream(&cluster, "", "*/*").await.status() == 503).then_some(())
    })
    .await;
    let response = open_stream(&cluster, "", "text/event-stream").await;
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let text = response.text().await.unwrap();
    assert!(text.starts_with("retry: 1000\nevent: failure\ndata: {") && text.contains("unavailable"), "{text}");
}
