//! Status of this node.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::status::NodeStatus;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::{AppState, HttpError, Json, Principal};

pub(super) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_node_status))
}

/// Returns the status of the node that answers.
#[utoipa::path(get, path = "/v1/status/node", tag = "operation", responses((status = 200, body = NodeStatus)))]
async fn get_node_status(
    State(state): State<AppState>,
    principal: Principal,
) -> Result<Json<NodeStatus>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    Ok(Json(crate::status::collect_node_status(&state.node)))
}
