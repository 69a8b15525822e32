//! Counts and times HTTP requests by route.

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::Instant;

use crate::AppState;

/// Middleware. The label is the route's pattern and never the requested path, which bounds its values.
pub(crate) async fn observe_request(State(state): State<AppState>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().map_or("unknown", MatchedPath::as_str).to_owned();
    let start = Instant::now();
    let response = next.run(request).await;
    let (status, elapsed) = (response.status(), start.elapsed());
    tracing::debug!(route, status = status.as_u16(), ?elapsed, "served a request");
    let mut labels = vec![("route", route)];
    state.request_metrics.latencies.get_or_create(&labels).observe(elapsed.as_secs_f64());
    labels.push(("status", status.as_str().to_owned()));
    state.request_metrics.counts.get_or_create(&labels).inc();
    response
}
