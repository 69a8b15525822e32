//! The encoding of Server-Sent Events, and the refusals after which a browser's `EventSource` must reconnect.

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderName, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cbb_api::stream::{FAILURE_MESSAGE, STREAM_PATH};
use serde::Serialize;

pub(crate) const MEDIA_TYPE: &str = "text/event-stream";
pub(crate) const HEADERS: [(HeaderName, &str); 2] = [(CONTENT_TYPE, MEDIA_TYPE), (CACHE_CONTROL, "no-cache")];
/// The most bytes of a batch that are copied at once.
const CHUNK_BYTES: usize = 64 << 10;

/// Returns the message `name` with `data` as JSON, and with `id` if there is one.
pub(crate) fn encode_message(name: &str, data: &impl Serialize, id: Option<&str>) -> Bytes {
    let data = serde_json::to_string(data).expect("a message has only string map keys");
    let id_line = id.map(|id| format!("id: {id}\n")).unwrap_or_default();
    format!("event: {name}\ndata: {data}\n{id_line}\n").into()
}

/// Returns the parts of a message without a name. `line` has no line break.
pub(crate) fn encode_unnamed_message(line: Bytes) -> [Bytes; 3] {
    [Bytes::from_static(b"data: "), line, Bytes::from_static(b"\n\n")]
}

/// Returns the concatenation of `parts` in chunks, each of which is copied only when it is taken.
pub(crate) fn join_parts(mut parts: impl Iterator<Item = Bytes>) -> impl Iterator<Item = Bytes> {
    let mut remainder = Bytes::new();
    std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            if remainder.is_empty() {
                let Some(part) = parts.next() else { break };
                remainder = part;
            }
            chunk.extend_from_slice(&remainder.split_to(remainder.len().min(CHUNK_BYTES - chunk.len())));
        }
        (!chunk.is_empty()).then(|| chunk.into())
    })
}

/// Middleware that sends a transient refusal of a stream as a `failure` message, if the client accepts only messages.
/// An `EventSource` reconnects after the end of a response with status 200, and never after another status.
pub(crate) async fn convert_transient_refusal(request: Request, next: Next) -> Response {
    let is_event_source =
        request.uri().path() == STREAM_PATH && request.headers().get(ACCEPT).is_some_and(|value| value == MEDIA_TYPE);
    let response = next.run(request).await;
    if !is_event_source || !matches!(response.status(), StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS)
    {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let retry_s: u64 =
        head.headers.remove(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(1);
    let error = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let message =
        format!("retry: {}\nevent: {FAILURE_MESSAGE}\ndata: {}\n\n", retry_s * 1000, String::from_utf8_lossy(&error));
    head.headers.remove(axum::http::header::CONTENT_LENGTH);
    (head.headers, HEADERS, message).into_response()
}
