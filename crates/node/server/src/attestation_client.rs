//! The transparency log's connection to witnesses and timestamp authorities.

use cbb_api::external::{ExternalClient, Url};
use cbb_transparency::{HttpClient, HttpResponse};
use tokio::sync::OnceCell;

/// Loads the system's certificates on its first request, which most nodes never make.
#[derive(Default)]
pub(crate) struct AttestationClient(OnceCell<ExternalClient>);

#[async_trait::async_trait]
impl HttpClient for AttestationClient {
    async fn post_bytes(&self, url: &str, content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String> {
        let client = self.0.get_or_try_init(async || ExternalClient::new()).await.map_err(|error| error.to_string())?;
        let url = Url::parse(url).map_err(|error| error.to_string())?;
        let request = client.build_post(&url).header("content-type", content_type).body(body);
        let (status, body) = ExternalClient::fetch_response(&url, request).await.map_err(|error| error.to_string())?;
        Ok(HttpResponse { status: status.as_u16(), body })
    }
}
