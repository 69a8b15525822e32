//! The HTTP API over the simulated network, with one connection for each request and without TLS.

use std::error::Error;
use std::sync::Arc;

use cbb_api::{Client, ClientConfig};
use cbb_platform::Network;
use cbb_server::Node;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;

/// Serves the routes of `node` until the future is dropped.
pub async fn serve_api(node: Arc<Node>) {
    let address = node.config.http.listen_address.to_string();
    let mut listener = node.platform.network.listen(&address).await.expect("the simulated port is free");
    let service = TowerToHyperService::new(cbb_http::build_router(node));
    while let Ok((stream, _)) = listener.accept().await {
        let mut builder = hyper::server::conn::http1::Builder::new();
        tokio::spawn(builder.auto_date_header(false).serve_connection(TokioIo::new(stream), service.clone()));
    }
}

/// Returns the production client, with its connections on `network`.
pub fn create_client(config: &ClientConfig, network: Arc<dyn Network>) -> Client {
    Client::new(config).expect("the configuration is valid").with_transport(Arc::new(move |request| {
        let network = network.clone();
        Box::pin(async move { send_request(&*network, request).await.map_err(|error| error.to_string()) })
    }))
}

async fn send_request(network: &dyn Network, request: reqwest::Request) -> Result<reqwest::Response, Box<dyn Error>> {
    let stream = network.connect(request.url().authority()).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = hyper::Request::<reqwest::Body>::try_from(request)?;
    Ok(sender.send_request(request).await?.map(reqwest::Body::wrap).into())
}
