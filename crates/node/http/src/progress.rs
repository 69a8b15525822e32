//! Sends heartbeats to a client that accepts them, until the response to its request has ended.

use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cbb_api::progress::{CONNECT_HEADER, HEARTBEAT, PROGRESS_HEADER, encode_block_prefix, encode_head};
use cbb_platform::{Platform, Progress};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use crate::client_link::ConnectionHints;

/// The time between the heartbeats of a silent body. After 500 ms of silence, a client checks the node's health.
const BODY_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// Returns the chunks of `body` as blocks, with heartbeats between those that are late.
fn encode_body(body: Body) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    let encode_next = async |mut chunks: axum::body::BodyDataStream| {
        let output = match tokio::time::timeout(BODY_HEARTBEAT_INTERVAL, chunks.try_next()).await {
            Err(_) => vec![Bytes::from_static(HEARTBEAT)],
            Ok(chunk) => match chunk? {
                Some(chunk) => vec![encode_block_prefix(chunk.len()), chunk],
                None => return Ok::<_, axum::Error>(None),
            },
        };
        Ok(Some((stream::iter(output).map(Ok), chunks)))
    };
    stream::try_unfold(body.into_data_stream(), encode_next).try_flatten()
}

/// Middleware that answers in the form of [`cbb_api::progress`], unless the whole response precedes the first heartbeat.
pub(crate) async fn send_heartbeats(State(platform): State<Platform>, mut request: Request, next: Next) -> Response {
    if !request.headers().contains_key(PROGRESS_HEADER) {
        return next.run(request).await;
    }
    let (sender, mut hints) = mpsc::channel(1);
    request.extensions_mut().insert(ConnectionHints(sender));
    let mut steps = platform.watch_progress(next.run(request)).boxed();
    let (first_step, hint) = tokio::select! {
        biased;
        step = steps.next() => match step {
            Some(Progress::Done(response)) if response.body().size_hint().exact().is_some() => return response,
            step => (step, None),
        },
        Some(urls) = hints.recv() => (None, Some([(CONNECT_HEADER, urls.join(" "))])),
    };
    let body = stream::iter([first_step.unwrap_or(Progress::Heartbeat)]).chain(steps).flat_map(|step| match step {
        Progress::Heartbeat => stream::iter([Ok(Bytes::from_static(HEARTBEAT))]).left_stream(),
        Progress::Done(mut response) => {
            // In HTTP/1.0, nothing else tells the client that the blocks are complete.
            if let Some(length) = response.body().size_hint().exact() {
                response.headers_mut().insert(axum::http::header::CONTENT_LENGTH, length.into());
            }
            let head = encode_head(response.status(), response.headers());
            stream::iter([Ok(head)]).chain(encode_body(response.into_body())).right_stream()
        }
    });
    // The second header keeps nginx from holding the heartbeats back.
    ([(PROGRESS_HEADER, "1"), ("x-accel-buffering", "no")], hint, Body::from_stream(body)).into_response()
}
