//! Liveness and readiness.

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::AppState;

pub(super) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_health))
}

/// Answers whenever the process runs.
#[utoipa::path(get, path = "/health", tag = "operation", security(()), responses((status = 204)))]
async fn get_health() -> axum::http::StatusCode {
    axum::http::StatusCode::NO_CONTENT
}
