//! Sends heartbeats to a client that accepts them, until the response to its request is ready.

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cbb_api::progress::{HEARTBEAT, PROGRESS_HEADER, encode_head};
use cbb_platform::{Platform, Progress};
use futures::{StreamExt, stream};

/// Middleware that answers in the form of [`cbb_api::progress`] if the first heartbeat precedes the response.
pub(crate) async fn send_heartbeats(State(platform): State<Platform>, request: Request, next: Next) -> Response {
    if !request.headers().contains_key(PROGRESS_HEADER) {
        return next.run(request).await;
    }
    let mut steps = platform.watch_progress(next.run(request)).boxed();
    if let Some(Progress::Done(response)) = steps.next().await {
        return response;
    }
    let body = stream::iter([Progress::Heartbeat]).chain(steps).flat_map(|step| match step {
        Progress::Heartbeat => stream::iter([Ok(Bytes::from_static(HEARTBEAT))]).left_stream(),
        Progress::Done(response) => {
            let head = encode_head(response.status(), response.headers());
            stream::iter([Ok(head)]).chain(response.into_body().into_data_stream()).right_stream()
        }
    });
    // The second header keeps nginx from holding the heartbeats back.
    ([(PROGRESS_HEADER, "1"), ("x-accel-buffering", "no")], Body::from_stream(body)).into_response()
}
