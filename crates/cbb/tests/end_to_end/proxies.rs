//! Responses through a reverse proxy that speaks HTTP/1.0 to the node.

use cbb_api::progress::{PROGRESS_HEADER, encode_block_prefix, encode_head};
use cbb_api::{Client, ClientConfig, Request};
use jiff::Timestamp;
use reqwest::header::{CONTENT_LENGTH, HeaderMap};
use serde_json::json;

use crate::harness::TestCluster;
use crate::http::{create_http_client, get_loopback_address, read_administrator_token, start_mock_server};
use crate::investigation::{record_event, start_with_robots};

#[tokio::test]
async fn file_in_http_1_0_has_a_content_length() {
    let (cluster, start) = (start_with_robots("", &["cart"]).await, Timestamp::now());
    record_event(&cluster, "cart", json!({"type": "scan", "payload": "x".repeat(600_000)})).await;
    let body = json!({"selection": {"site": "plant", "from": start, "to": Timestamp::now()}, "format": "csv"});
    let request = create_http_client().post(format!("http://{}/v1/query", get_loopback_address(&cluster, 0)));
    let request = request.version(reqwest::Version::HTTP_10).bearer_auth(read_administrator_token(&cluster));
    let response = request.header("content-type", "application/json").body(body.to_string()).send().await.unwrap();
    let (status, length) = (response.status(), response.content_length());
    let text = response.text().await.unwrap();
    assert!(status == 200 && text.contains("scan"), "{text}");
    assert_eq!(length, Some(text.len() as u64));
}

#[tokio::test]
async fn client_rejects_blocks_that_end_before_their_content_length() {
    let cluster = TestCluster::start().await;
    for (length, is_complete) in [(4, true), (5, false)] {
        let head = encode_head(reqwest::StatusCode::OK, &HeaderMap::from_iter([(CONTENT_LENGTH, length.into())]));
        let response = ([(PROGRESS_HEADER, "1")], [&head[..], &encode_block_prefix(4), b"rows"].concat());
        let mut config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
        config.endpoints = vec![start_mock_server(|_| axum::Router::new().fallback(async || response)).await];
        let mut response = Client::new(&config).unwrap().send_request(&Request::get("/file")).await.unwrap();
        assert_eq!(response.read_to_end().await.is_ok(), is_complete);
    }
}
