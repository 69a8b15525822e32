//! States the length of each response to a request in HTTP/1.0, which nginx sends by default.
//!
//! That version has no chunks, so a body of unknown length ends with its connection, and a truncated one looks complete.

use std::io::Write;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::Request;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::http::{Method, Version};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cbb_spill::SpillVec;
use futures::{TryStreamExt, stream};

use crate::{HttpError, server_sent_events};

/// The connection copies one chunk at a time.
const CHUNK_BYTES: usize = 256 << 10;

/// Returns all of `body`, in a file if it exceeds the memory of queries.
async fn collect_body(body: Body) -> Result<Bytes, axum::Error> {
    let (mut chunks, mut bytes) = (body.into_data_stream(), SpillVec::new());
    while let Some(chunk) = chunks.try_next().await? {
        bytes.write_all(&chunk).map_err(axum::Error::new)?;
    }
    Ok(bytes.into())
}

/// Middleware that completes a response in HTTP/1.0 before it is sent. The cursors of an event stream delimit its batches.
pub(crate) async fn state_content_length(request: Request, next: Next) -> Response {
    let needs_length = request.version() == Version::HTTP_10 && request.method() != Method::HEAD;
    let response = next.run(request).await;
    if !needs_length
        || response.body().size_hint().exact().is_some()
        || response.headers().get(CONTENT_TYPE).is_some_and(|value| value == server_sent_events::MEDIA_TYPE)
    {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let bytes = match collect_body(body).await {
        Ok(bytes) => bytes,
        Err(error) => {
            return HttpError::unavailable(format!("cannot complete a response in HTTP/1.0: {error}")).into_response();
        }
    };
    head.headers.insert(CONTENT_LENGTH, bytes.len().into());
    let starts = (0..bytes.len()).step_by(CHUNK_BYTES);
    let chunks =
        starts.map(move |start| Ok::<_, axum::Error>(bytes.slice(start..bytes.len().min(start + CHUNK_BYTES))));
    Response::from_parts(head, Body::from_stream(stream::iter(chunks)))
}
