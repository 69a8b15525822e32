//! The counts and the latencies of HTTP requests, by route.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

pub(crate) const LATENCY_BOUNDS_SECONDS: [f64; 8] = [0.01, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 10.0];

type Labels = Vec<(&'static str, String)>;

pub(crate) struct RequestMetrics {
    pub(crate) counts: Family<Labels, Counter>,
    pub(crate) latencies: Family<Labels, Histogram>,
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
