//! A successful response whose body is read incrementally.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use reqwest::header::HeaderMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::client::{Endpoint, UNRESPONSIVE_TIMEOUT};
use crate::error::{ApiError, describe_root_cause};
use crate::progress::Head;

/// The size up to which the TLS records of a body are joined into one chunk.
const CHUNK_BYTES: usize = 256 << 10;
/// The longest time that the start of a chunk waits for the rest.
const CHUNK_TIMEOUT: Duration = Duration::from_millis(5);

/// A response with a success status.
pub struct Response {
    headers: HeaderMap,
    endpoint: Endpoint,
    /// An empty chunk ends the body.
    chunks: mpsc::Receiver<Result<Bytes, ApiError>>,
    /// Whether the body comes straight from the node, and so fails when the node stops answering health checks.
    is_direct: bool,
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
    pub(crate) fn new(head: Head, response: reqwest::Response, endpoint: Endpoint) -> Self {
        let base_url = endpoint.base_url.clone();
        let body = stream::try_unfold(response, |mut response| async move {
            let chunk = receive_chunk(&mut response).await?;
            Ok((!chunk.is_empty()).then_some((chunk, response)))
        });
        let interrupt = move |error: reqwest::Error| ApiError::Interrupted {
            endpoint: base_url.to_string(),
            cause: describe_root_cause(&error),
        };
        let body = stream::iter([Ok(head.first_chunk)]).chain(body.map_err(interrupt));
        Self { is_direct: true, ..Self::start(head.headers, endpoint, body) }
    }

    fn start(
        headers: HeaderMap,
        endpoint: Endpoint,
        body: impl Stream<Item = Result<Bytes, ApiError>> + Send + 'static,
    ) -> Self {
        let ((sender, chunks), mut task) = (mpsc::channel(2), JoinSet::new());
        task.spawn(async move {
            let body = body.try_filter(|chunk| std::future::ready(!chunk.is_empty()));
            let mut body = std::pin::pin!(body.chain(stream::repeat_with(|| Ok(Bytes::new()))));
            while let Some(chunk) = body.next().await {
                let is_error = chunk.is_err();
                if sender.send(chunk).await.is_err() || is_error {
                    return;
                }
            }
        });
        Self { headers, endpoint, chunks, is_direct: false, _receiving_task: task }
    }

    /// Returns a response with the same headers, and the body that `convert` makes of this one.
    pub fn map_body<S>(self, convert: impl FnOnce(Self) -> S) -> Self
    where
        S: Stream<Item = Result<Bytes, ApiError>> + Send + 'static,
    {
        Self::start(self.headers.clone(), self.endpoint.clone(), convert(self))
    }

    /// Returns a function that creates another response of the same node.
    pub fn prepare_replacement<S>(&self) -> impl FnOnce(HeaderMap, S) -> Self + use<S>
    where
        S: Stream<Item = Result<Bytes, ApiError>> + Send + 'static,
    {
        let endpoint = self.endpoint.clone();
        move |headers, body| Self::start(headers, endpoint, body)
    }

    /// Returns the rest of the body.
    pub fn into_stream(self) -> impl Stream<Item = Result<Bytes, ApiError>> + Send + 'static {
        stream::try_unfold(self, |mut response| async move {
            Ok(response.read_chunk().await?.map(|chunk| (chunk, response)))
        })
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
            chunk = self.chunks.recv() => match chunk {
                Some(chunk) => return Ok(Some(chunk?).filter(|chunk| !chunk.is_empty())),
                None => "its reader has failed".to_owned(),
            },
            () = self.endpoint.wait_until_unresponsive(), if self.is_direct => {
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
