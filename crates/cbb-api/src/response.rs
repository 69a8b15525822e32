//! A successful response whose body is read incrementally.

use bytes::Bytes;
use reqwest::header::HeaderMap;

use crate::client::{Endpoint, UNRESPONSIVE_TIMEOUT};
use crate::error::{ApiError, describe_root_cause};

/// A response with a success status.
pub struct Response {
    pub(crate) inner: reqwest::Response,
    pub(crate) endpoint: Endpoint,
}

impl Response {
    /// Returns the response headers.
    pub fn headers(&self) -> &HeaderMap {
        self.inner.headers()
    }

    /// Returns the base URL of the node that answered.
    pub fn endpoint(&self) -> &str {
        self.endpoint.base_url.as_str()
    }

    /// Returns the next part of the body, or `None` at its end.
    ///
    /// A slow node is awaited for as long as it answers health checks. A
    /// truncated body is an error, never a normal end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ApiError> {
        let cause = tokio::select! {
            biased;
            chunk = self.inner.chunk() => match chunk {
                Ok(chunk) => return Ok(chunk),
                Err(error) => describe_root_cause(&error),
            },
            () = self.endpoint.wait_until_unresponsive(UNRESPONSIVE_TIMEOUT) => {
                format!("no answer to a health check within {UNRESPONSIVE_TIMEOUT:?}")
            }
        };
        Err(ApiError::Interrupted { endpoint: self.endpoint().to_owned(), cause })
    }

    /// Reads the remaining body into memory.
    pub async fn read_to_end(&mut self) -> Result<Bytes, ApiError> {
        let mut body = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            body.extend_from_slice(&chunk);
        }
        Ok(body.into())
    }
}
