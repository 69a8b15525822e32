//! Liveness and readiness. These are the only routes without a credential, and they disclose nothing else.

use axum::extract::State;
use axum::http::StatusCode;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_health)).routes(routes!(get_readiness))
}

/// Answers whenever the process runs.
#[utoipa::path(get, path = "/health", tag = "operation", security(()), responses((status = 200)))]
async fn get_health() -> StatusCode {
    StatusCode::OK
}

/// Answers 200 once the node has caught up with its peers, and 503 until then.
#[utoipa::path(get, path = "/health/ready", tag = "operation", security(()), responses((status = 200)))]
async fn get_readiness(State(state): State<AppState>) -> Result<StatusCode, HttpError> {
    state.check_membership()?;
    state.node.is_ready().then_some(StatusCode::OK).ok_or_else(|| HttpError::unavailable("the node is catching up"))
}
