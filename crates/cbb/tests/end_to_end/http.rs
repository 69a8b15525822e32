//! Raw HTTP against a test cluster's loopback listener, and mock servers on loopback.

use std::net::SocketAddr;

use cbb_api::{ClientConfig, Method};

use crate::harness::TestCluster;

/// Returns a client that uses no proxy and follows redirects.
pub fn create_http_client() -> reqwest::Client {
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

/// Returns the administrator's token.
pub fn read_administrator_token(cluster: &TestCluster) -> String {
    let config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    config.token.unwrap().expose_text().to_owned()
}

/// Returns the plain HTTP address of node `index`.
pub fn get_loopback_address(cluster: &TestCluster, index: usize) -> SocketAddr {
    cluster.nodes.get_node_config(index).http.loopback_address.unwrap()
}

/// Sends a request, with `token` unless it is empty, and returns the status and the body.
pub async fn send_request(address: SocketAddr, method: Method, path: &str, token: &str, json: &str) -> (u16, String) {
    let mut request = create_http_client().request(method, format!("http://{address}{path}"));
    if !token.is_empty() {
        request = request.bearer_auth(token);
    }
    let response = request.header("content-type", "application/json").body(json.to_owned()).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

/// Serves the router that `build_router` makes for its own base URL until the test ends, and returns that URL.
pub async fn start_mock_server(build_router: impl FnOnce(&str) -> axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let base_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, build_router(&base_url)).into_future());
    base_url
}

/// Returns the bundle that a client assembles from `plan`, an earlier response to `request`, and from `cluster` as it is now.
pub async fn fetch_planned_bundle(
    cluster: &TestCluster,
    plan: bytes::Bytes,
    request: &cbb_api::query::ExportRequest,
) -> bytes::Bytes {
    let version = u8::from(cbb_evidence::BundleVersion::default()).to_string();
    let response = ([(cbb_api::query::BUNDLE_VERSION_HEADER, version)], plan);
    let router = axum::Router::new().route(cbb_api::parts::EXPORT_PLAN_PATH, axum::routing::post(async || response));
    let mut config = cbb_api::ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    config.endpoints.insert(0, start_mock_server(|_| router).await);
    cbb_retrieval::fetch_bundle(&cbb_api::Client::new(&config).unwrap(), request).await.unwrap()
}
