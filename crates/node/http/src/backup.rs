//! The backup of the control state and the keys.

use axum::extract::State;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_server::operations::backup::create_backup;
use cbb_server::revocations::Credential;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::authentication::confirm_credential;
use crate::{AppState, HttpError, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_backup))
}

/// Returns a backup file. It holds the private keys of the cluster.
#[utoipa::path(get, path = "/v1/backup", tag = "operation", responses((status = 200, content_type = "application/octet-stream")))]
async fn get_backup(State(state): State<AppState>, principal: Principal) -> Result<Vec<u8>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let has_own_key = matches!(principal.credential, Some(Credential::NodeKey(id, _)) if id == state.node.id);
    let confirmation = match confirm_credential(&state, principal.credential).await {
        Err(error) if error.0.code == ErrorCode::Unauthenticated => return Err(error),
        Err(error) if !has_own_key => {
            return Err(HttpError::unavailable(format!(
                "{error}. Until then, run `cbb backup --as-node /etc/cbb/node.toml` on a node's machine"
            )));
        }
        confirmation => confirmation,
    };
    state.record_audit(&principal, "backup", None, &serde_json::json!({})).await?;
    create_backup(&state.node, confirmation.is_ok()).await.map_err(HttpError::unavailable)
}
