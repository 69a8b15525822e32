//! The transparency log's connection to witnesses and timestamp authorities.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::external::{ExternalClient, ExternalError, ExternalResponse, Url};
use cbb_format::PublicKey;
use cbb_transparency::{HttpClient, HttpResponse, MAX_CONFIDENTIAL_RESPONSE_BYTES};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// A longer `Retry-After` counts as this, so that one wrong header does not stop the attestations for days.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// Exceeds each timeout of a caller of [`HttpClient::post_confidential`].
const CONFIDENTIAL_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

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
    /// For each URL that has answered with `Retry-After`: the end of that delay, and the response's status.
    retry_times: Mutex<BTreeMap<Url, (Instant, u16)>>,
}

impl AttestationClient {
    /// Awaits `response`, unless the server at `url` has asked for a delay that still lasts.
    async fn fetch_when_due(
        &self,
        url: &Url,
        response: impl Future<Output = Result<ExternalResponse, ExternalError>>,
    ) -> Result<HttpResponse, String> {
        if let Some(&(time, status)) = self.retry_times.lock().get(url).filter(|(time, _)| *time > Instant::now()) {
            let remaining_s = (time - Instant::now()).as_secs() + 1;
            return Err(format!("status {status}, whose Retry-After delays the next request for {remaining_s} s"));
        }
        let ExternalResponse { status, retry_delay, body } = response.await.map_err(|error| error.to_string())?;
        if let Some(delay) = retry_delay {
            self.retry_times.lock().insert(url.clone(), (Instant::now() + delay.min(MAX_RETRY_DELAY), status.as_u16()));
        }
        Ok(HttpResponse { status: status.as_u16(), body })
    }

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
        self.fetch_when_due(&url, ExternalClient::fetch_response(&url, request)).await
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
        let request = request.timeout(CONFIDENTIAL_TIMEOUT);
        self.fetch_when_due(
            &url,
            ExternalClient::fetch_limited_response(&url, request, MAX_CONFIDENTIAL_RESPONSE_BYTES),
        )
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sends_no_request_during_the_delay_of_retry_after() {
        let (client, request_count) = (AttestationClient::default(), std::cell::Cell::new(0));
        let post = async |path: &str| {
            let respond = async {
                request_count.set(request_count.get() + 1);
                let (status, retry_delay) = (429.try_into().unwrap(), Some(Duration::from_secs(30)));
                Ok(ExternalResponse { status, retry_delay, body: Vec::new() })
            };
            let _ = client.fetch_when_due(&format!("http://witness.invalid/{path}").parse().unwrap(), respond).await;
            request_count.get()
        };
        assert_eq!([post("first").await, post("first").await, post("second").await], [1, 1, 2]);
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert_eq!(post("first").await, 3);
    }
}
