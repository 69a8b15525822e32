//! Counts and times HTTP requests by route.

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::AppState;

const LATENCY_BOUNDS_SECONDS: [f64; 8] = [0.01, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

type Labels = Vec<(&'static str, String)>;

pub(crate) struct RequestMetrics {
    counts: Family<Labels, Counter>,
    latencies: Family<Labels, Histogram>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        Self {
            counts: Family::default(),
            latencies: Family::new_with_constructor(|| Histogram::new(LATENCY_BOUNDS_SECONDS)),
        }
    }
}

impl RequestMetrics {
    pub(crate) fn register_in(&self, registry: &mut Registry) {
        registry.register("cbb_http_requests", "HTTP requests", self.counts.clone());
        registry.register(
            "cbb_http_response_seconds",
            "From a request to the start of its response",
            self.latencies.clone(),
        );
    }
}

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
