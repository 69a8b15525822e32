//! A successful response whose body is read incrementally.

use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use reqwest::StatusCode;
use reqwest::header::{CONTENT_LENGTH, HeaderMap};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::endpoint::Endpoint;
use crate::error::{ApiError, describe_root_cause};
use crate::progress::{BlockDecoder, Element, PROGRESS_HEADER, StallTimer, decode_head};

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
    _receiving_task: JoinSet<()>,
}

/// Reads what a node sends, without its heartbeats.
struct Receiver {
    response: reqwest::Response,
    endpoint: Endpoint,
    /// `None` if the response has no heartbeats.
    decoder: Option<BlockDecoder>,
    undecoded: Bytes,
    /// The bytes that the blocks still owe, if their head states a length. Behind a proxy that speaks HTTP/1.0 to the
    /// node, a truncated body has no other sign.
    remaining_bytes: usize,
}

impl Receiver {
    async fn receive_element(&mut self) -> Result<Option<Element>, String> {
        loop {
            let element = match &mut self.decoder {
                Some(decoder) => decoder.decode_element(&mut self.undecoded),
                None => Some(std::mem::take(&mut self.undecoded))
                    .filter(|bytes| !bytes.is_empty())
                    .map(|bytes| Element::Data { bytes, ends_block: false }),
            };
            if element.is_some() {
                return Ok(element);
            }
            let chunk = tokio::select! {
                biased;
                chunk = self.response.chunk() => chunk.map_err(|error| describe_root_cause(&error))?,
                cause = self.endpoint.watch_silence(self.decoder.is_some()) => return Err(cause),
            };
            let Some(chunk) = chunk else { return Ok(None) };
            self.undecoded = chunk;
        }
    }

    /// Reads the real status and headers, and records the heartbeats before them in `timer`.
    async fn receive_head(&mut self, timer: &StallTimer) -> Result<(StatusCode, HeaderMap), String> {
        if self.decoder.is_none() {
            return Ok((self.response.status(), self.response.headers().clone()));
        }
        let mut block = Vec::new();
        loop {
            match self.receive_element().await?.ok_or("the response ends before its head")? {
                Element::Heartbeat => timer.record_heartbeat(),
                Element::Data { bytes, ends_block } => {
                    block.extend_from_slice(&bytes);
                    if ends_block {
                        let (status, headers) = decode_head(&block)?;
                        let length = headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
                        self.remaining_bytes = length.unwrap_or(0);
                        return Ok((status, headers));
                    }
                }
            }
        }
    }

    /// Cancel safe.
    async fn receive_data(&mut self) -> Result<Option<Bytes>, String> {
        loop {
            match self.receive_element().await? {
                Some(Element::Heartbeat) => {}
                Some(Element::Data { bytes, .. }) => {
                    self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes.len());
                    return Ok(Some(bytes));
                }
                None if self.remaining_bytes > 0 => {
                    return Err(format!("the response lacks its last {} bytes", self.remaining_bytes));
                }
                None => return Ok(None),
            }
        }
    }

    /// Returns the next bytes of the body, or none at its end.
    async fn receive_chunk(&mut self) -> Result<Bytes, String> {
        let mut parts = Vec::from_iter(self.receive_data().await?);
        let receive_more = async {
            while (1..CHUNK_BYTES).contains(&parts.iter().map(Bytes::len).sum())
                && let Some(part) = self.receive_data().await?
            {
                parts.push(part);
            }
            Ok::<_, String>(())
        };
        tokio::time::timeout(CHUNK_TIMEOUT, receive_more).await.unwrap_or(Ok(()))?;
        Ok(parts.concat().into())
    }
}

impl Response {
    /// Waits for the real head of `response`, and returns its status. An error is the cause of a failed connection.
    ///
    /// The body is received in a task, which the runtime keeps on the connection's thread. A
    /// reader on another thread would cost two wake-ups per 16 KiB, which limits it to 300 MB/s.
    pub(crate) async fn receive(
        response: reqwest::Response,
        endpoint: Endpoint,
        timer: &StallTimer,
    ) -> Result<(StatusCode, Self), String> {
        let decoder = response.headers().contains_key(PROGRESS_HEADER).then(BlockDecoder::default);
        let mut receiver =
            Receiver { response, endpoint: endpoint.clone(), decoder, undecoded: Bytes::new(), remaining_bytes: 0 };
        let (status, headers) = receiver.receive_head(timer).await?;
        let body = stream::try_unfold(receiver, |mut receiver| async move {
            let chunk = receiver.receive_chunk().await?;
            Ok((!chunk.is_empty()).then_some((chunk, receiver)))
        });
        let base_url = endpoint.base_url.clone();
        let body = body.map_err(move |cause| ApiError::Interrupted { endpoint: base_url.to_string(), cause });
        Ok((status, Self::start(headers, endpoint, body)))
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
        Self { headers, endpoint, chunks, _receiving_task: task }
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
    /// A slow node is awaited for as long as it sends heartbeats. A truncated body is an error, never a normal end.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ApiError> {
        match self.chunks.recv().await {
            Some(chunk) => Ok(Some(chunk?).filter(|chunk| !chunk.is_empty())),
            None => {
                Err(ApiError::Interrupted { endpoint: self.endpoint().into(), cause: "its reader has failed".into() })
            }
        }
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
