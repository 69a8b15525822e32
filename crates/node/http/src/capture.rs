//! Asks robots for their deferred payloads.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::capture::CaptureReport;
use cbb_api::workbench::SelectionBody;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::query::resolve_selection;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(capture_payloads))
}

/// Asks the selected robots to upload their deferred payloads of the window, and reports the state of each.
///
/// It does not wait for the uploads; repeat it until nothing is pending. A robot that is offline gets the request
/// when it connects within 24 hours.
#[utoipa::path(post, path = "/v1/capture", tag = "investigation", request_body = SelectionBody, responses((status = 200, body = CaptureReport)))]
async fn capture_payloads(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SelectionBody>,
) -> Result<Json<CaptureReport>, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let queries = principal.admit_query(&state, &selection.site).await?;
    // The request has an effect on the robots, so its audit entry comes first.
    state.record_audit(&principal, "capture", Some(&request.selection.site), &request).await?;
    Ok(Json(queries.capture_payloads(selection).await?))
}
