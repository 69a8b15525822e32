//! Erasing the payloads of a selection.

use axum::extract::State;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::erasure::{EraseRequest, ErasureReport};
use cbb_api::window::format_time;
use cbb_control_state::{Command, ControlState, Erasure, RetentionCommand};
use cbb_server::history::erasure::{poll_run, start_run};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::history::resolve_hold_selection;
use crate::{AppState, HttpError, Json, Principal};

/// An erasure also selects the events that are not recorded yet, so a mistyped date must not reach far ahead.
const MAX_FUTURE_NS: i64 = 86_400 * cbb_format::NANOSECONDS_PER_SECOND;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(erase_payloads))
}

/// Checks and audits `request`, and starts it as the run with `key`.
async fn start_erasure(
    state: &AppState,
    principal: &Principal,
    request: &EraseRequest,
    key: String,
) -> Result<(), HttpError> {
    state.get_confirmed_state().await?;
    let selection = resolve_hold_selection(state, principal, &request.selection).await?;
    let (registry, created_at) = (state.node.control.get_state(), state.get_confirmed_time().await?);
    if selection.to > created_at.saturating_add(MAX_FUTURE_NS) {
        let end = format_time(selection.to);
        return Err(HttpError::invalid_input(format!("an erasure may end at most a day from now, and to={end}")));
    }
    let id = registry.erasures.find_by_selection(&selection).map(|known| known.id);
    let id = id.unwrap_or_else(|| u64::from_le_bytes(state.node.platform.generate_random()));
    let erasure =
        Erasure { id, selection, reason: request.reason.clone(), created_by: principal.name.clone(), created_at };
    let command = RetentionCommand::CreateErasure(Box::new(erasure.clone()));
    ControlState::clone(&registry).apply(Command::Retention(command))?;
    registry.check_deletion()?;
    let action = if request.dry_run { "erase.dry_run" } else { "erase" };
    state.record_audit(principal, action, Some(&request.selection.site), request).await?;
    let sites = registry.sites.iter().filter(|site| principal.can_access_site(&site.name)).map(|site| site.id);
    start_run(&state.node, key, erasure, request.dry_run, sites.collect()).map_err(HttpError::unavailable)
}

/// Erases the payloads of a selection, also those that are uploaded later. Repeat the request until it is `finished`.
#[utoipa::path(post, path = "/v1/erase", tag = "history", request_body = EraseRequest, responses((status = 200, body = ErasureReport)))]
async fn erase_payloads(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<EraseRequest>,
) -> Result<Json<ErasureReport>, HttpError> {
    principal.authorize_site(Permission::Administer, &request.selection.site)?;
    let key = serde_json::to_string(&(&principal.name, &request)).map_err(HttpError::internal)?;
    let result = match poll_run(&state.node, &key).await {
        Some(result) => result,
        None => {
            start_erasure(&state, &principal, &request, key.clone()).await?;
            poll_run(&state.node, &key).await.unwrap_or_else(|| Ok(ErasureReport::default()))
        }
    };
    result.map(Json).map_err(|cause| HttpError::new(ErrorCode::Unavailable, format!("the erasure has failed: {cause}")))
}
