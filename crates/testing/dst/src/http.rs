//! The HTTP API over the simulated network, with one connection for each request and without TLS.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::{Client, ClientConfig};
use cbb_http::TcpPath;
use cbb_platform::Network;
use cbb_server::Node;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;

/// A request with this header counts as one over [`DISTANT_PATH`], since the simulation has no TCP to measure.
pub const DISTANT_HEADER: &str = "simulated-distance";
const DISTANT_PATH: TcpPath = TcpPath { round_trip: Duration::from_millis(40), segment_bytes: 1448 };

/// Serves the routes of `node` until the future is dropped.
pub async fn serve_api(node: Arc<Node>) {
    let address = node.config.http.listen_address.to_string();
    let mut listener = node.platform.network.listen(&address).await.expect("the simulated port is free");
    let router = TowerToHyperService::new(cbb_http::build_router(node));
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        if request.headers().contains_key(DISTANT_HEADER) {
            request.extensions_mut().insert(DISTANT_PATH);
        }
        router.call(request)
    });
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

pub async fn send_request(
    network: &dyn Network,
    request: reqwest::Request,
) -> Result<reqwest::Response, Box<dyn Error>> {
    let stream = network.connect(request.url().authority()).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = hyper::Request::<reqwest::Body>::try_from(request)?;
    Ok(sender.send_request(request).await?.map(reqwest::Body::wrap).into())
}
