//! The backup of the control state and the keys.

use axum::extract::State;
use cbb_api::access::Permission;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AppState, HttpError, Principal};
use crate::operations::backup::create_backup;

pub(super) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_backup))
}

/// Returns a backup file. It holds the private keys of the cluster.
#[utoipa::path(get, path = "/v1/backup", tag = "operation", responses((status = 200, content_type = "application/octet-stream")))]
async fn get_backup(State(state): State<AppState>, principal: Principal) -> Result<Vec<u8>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    state.record_audit(&principal, "backup", None, &serde_json::json!({})).await?;
    create_backup(&state.node).await.map_err(HttpError::unavailable)
}
