//! The interface through which the log reaches witnesses and timestamp authorities.

use cbb_format::PublicKey;

pub(crate) const QUOTED_CHARACTER_COUNT: usize = 200;

/// The answer of a server outside the cluster.
#[derive(Debug, Clone)]
pub struct HttpResponse {
    /// The HTTP status code.
    pub status: u16,
    /// The body.
    pub body: Vec<u8>,
}

impl HttpResponse {
    /// Returns the body of a success, and otherwise the status and the start of the body.
    pub(crate) fn into_body(self) -> Result<Vec<u8>, String> {
        if self.status == 200 { Ok(self.body) } else { Err(self.describe_failure()) }
    }

    pub(crate) fn describe_failure(&self) -> String {
        let text = String::from_utf8_lossy(&self.body);
        format!("status {}: {:?}", self.status, text.chars().take(QUOTED_CHARACTER_COUNT).collect::<String>())
    }
}

/// Sends requests to witnesses and timestamp authorities.
#[async_trait::async_trait]
pub trait HttpClient: Send + Sync {
    /// Posts `body`, with a timeout and a limit on the response's size. The error names the cause.
    async fn post_bytes(&self, url: &str, content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String>;

    /// Posts `body` over TLS, and leaves the timeout to the caller. For an `http` URL, the server on that port must present `server_key`.
    async fn post_confidential(&self, url: &str, server_key: PublicKey, body: Vec<u8>) -> Result<HttpResponse, String>;
}
