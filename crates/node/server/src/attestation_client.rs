//! The transparency log's connection to witnesses and timestamp authorities.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_api::external::{ExternalClient, Url};
use cbb_format::PublicKey;
use cbb_transparency::{HttpClient, HttpResponse, MAX_CONFIDENTIAL_RESPONSE_BYTES};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// The client of the deterministic simulation, which replaces [`AttestationClient`].
#[derive(Clone)]
pub struct InjectedHttpClient(pub Arc<dyn HttpClient>);

impl std::fmt::Debug for InjectedHttpClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("InjectedHttpClient(..)")
    }
}

#[derive(Default)]
pub(crate) struct AttestationClient {
    /// Loads the system's certificates on its first request, which most nodes never make.
    public_client: OnceCell<ExternalClient>,
    /// One client for each witness's key, which keeps its connection open.
    pinned_clients: Mutex<BTreeMap<[u8; 32], ExternalClient>>,
}

impl AttestationClient {
    async fn get_public_client(&self) -> Result<ExternalClient, String> {
        let client = self.public_client.get_or_try_init(async || ExternalClient::new()).await;
        client.cloned().map_err(|error| error.to_string())
    }

    fn get_pinned_client(&self, server_key: PublicKey) -> Result<ExternalClient, String> {
        let mut clients = self.pinned_clients.lock();
        if let Some(client) = clients.get(&server_key.0) {
            return Ok(client.clone());
        }
        let client = ExternalClient::with_tls(cbb_protocol::build_pinned_http_config(server_key));
        Ok(clients.entry(server_key.0).or_insert(client.map_err(|error| error.to_string())?).clone())
    }
}

#[async_trait::async_trait]
impl HttpClient for AttestationClient {
    async fn post_bytes(&self, url: &str, content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String> {
        let url = Url::parse(url).map_err(|error| error.to_string())?;
        let request = self.get_public_client().await?.build_post(&url).header("content-type", content_type).body(body);
        let (status, body) = ExternalClient::fetch_response(&url, request).await.map_err(|error| error.to_string())?;
        Ok(HttpResponse { status: status.as_u16(), body })
    }

    async fn post_confidential(&self, url: &str, server_key: PublicKey, body: Vec<u8>) -> Result<HttpResponse, String> {
        let mut url = Url::parse(url).map_err(|error| error.to_string())?;
        let client = if url.scheme() == "https" {
            self.get_public_client().await?
        } else {
            let port = url.port_or_known_default();
            url.set_scheme("https").and_then(|()| url.set_port(port)).map_err(|()| "the URL has no host")?;
            self.get_pinned_client(server_key)?
        };
        let request = client.build_post(&url).header("content-type", "application/octet-stream").body(body);
        let response = ExternalClient::fetch_limited_response(&url, request, MAX_CONFIDENTIAL_RESPONSE_BYTES).await;
        response.map(|(status, body)| HttpResponse { status: status.as_u16(), body }).map_err(|error| error.to_string())
    }
}
