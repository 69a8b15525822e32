//! Large results and slow readers.

use cbb_api::Request;
use cbb_api::query::{QUERY_PATH, QueryFormat, QueryRequest, QueryResponse, SelectionRequest};
use jiff::Timestamp;
use serde_json::json;

use super::*;

const EVENT_COUNT: usize = 20_000;

async fn start_with_events(node_settings: &str) -> (TestCluster, QueryRequest) {
    let cluster = start_with_robots(node_settings, &["cart"]).await;
    let start = Timestamp::now().as_nanosecond() as i64;
    let events: Vec<_> =
        (0..EVENT_COUNT).map(|index| json!({"type": "scan", "payload": format!("{index:600}")})).collect();
    record_with(&cluster, "cart", "", &events).await;
    let selection = SelectionRequest::new("plant", start, Timestamp::now().as_nanosecond() as i64);
    (cluster, QueryRequest::new(selection, QueryFormat::Json))
}

#[tokio::test]
async fn answers_while_more_stalled_readers_wait_than_fit_in_memory() {
    let (cluster, request) = start_with_events("[query]\nmemory_mib = 40").await;
    let (client, request) = (cluster.nodes.client().with_single_endpoint(0), Request::post(QUERY_PATH, &request));
    let mut stalled = Vec::new();
    for _ in 0..5 {
        stalled.push(client.send_request(&request).await.unwrap());
    }
    record_event(&cluster, "cart", json!({"type": "later"})).await;
    drop(stalled.split_off(2));
    for mut response in stalled {
        let answer: QueryResponse = serde_json::from_slice(&response.read_to_end().await.unwrap()).unwrap();
        assert_eq!(answer.events.len(), EVENT_COUNT);
        assert!(answer.events.is_sorted_by_key(|event| event.sequence));
    }
}

#[tokio::test]
async fn refuses_result_that_exceeds_the_memory_limit() {
    let (cluster, QueryRequest { selection, .. }) = start_with_events("[query]\nmemory_mib = 2").await;
    let selection = format!("--site plant --from {} --to {}", selection.from, selection.to);
    cluster.run(&format!("query {selection}")).await.assert_error(2, "the limit is 2 MiB");
    let found = cluster.run(&format!("search {selection} --text 19999 --format json")).await.parse_json();
    assert_eq!(list_types(&found["events"]), ["scan"]);
}
