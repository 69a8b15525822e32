//! A successful response whose body is read incrementally.

use std::time::Duration;

use bytes::Bytes;
use reqwest::header::HeaderMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::client::{Endpoint, UNRESPONSIVE_TIMEOUT};
use crate::error::{ApiError, describe_root_cause};

/// The size up to which the TLS records of a body are joined into one chunk.
const CHUNK_BYTES: usize = 256 << 10;
/// The longest time that the start of a chunk waits for the rest.
const CHUNK_TIMEOUT: Duration = Duration::from_millis(5);

/// A response with a success status.
pub struct Response {
    headers: HeaderMap,
    endpoint: Endpoint,
    /// An empty chunk ends the body.
    chunks: mpsc::Receiver<reqwest::Result<Bytes>>,
    _receiving_task: JoinSet<()>,
}

/// Returns the next bytes of `response`, or none at its end.
async fn receive_chunk(response: &mut reqwest::Response) -> reqwest::Result<Bytes> {
    let mut parts = Vec::from_iter(response.chunk().await?);
    let receive_more = async {
        while (1..CHUNK_BYTES).contains(&parts.iter().map(Bytes::len).sum())
            && let Some(part) = response.chunk().await?
        {
            parts.push(part);
        }
        Ok(())
    };
    tokio::time::timeout(CHUNK_TIMEOUT, receive_more).await.unwrap_or(Ok(()))?;
    Ok(parts.concat().into())
}

impl Response {
    /// Starts receiving the body in a task, which the runtime keeps on the connection's thread. A
    /// reader on another thread would cost two wake-ups per 16 KiB, which limits it to 300 MB/s.
    pub(crate) fn new(mut response: reqwest::Response, endpoint: Endpoint) -> Self {
        let (headers, (sender, chunks)) = (response.headers().clone(), mpsc::channel(2));
        let mut task = JoinSet::new();
        task.spawn(async move { while sender.send(receive_chunk(&mut response).await).await.is_ok() {} });
        Self { headers, endpoint, chunks, _receiving_task: task }
    }

    /// Returns the response headers.
    pub fn headers(&self) -> &HeaderMap {
        &self.headers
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
            Some(chunk) = self.chunks.recv() => match chunk {
                Ok(chunk) => return Ok(Some(chunk).filter(|chunk| !chunk.is_empty())),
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
