//! Exports and queries whose sections the client fetches from the replicas. Only their plans are audited.

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, IntoResponseParts, Response};
use cbb_api::access::Permission;
use cbb_api::parts::{FRAMES_MEDIA_TYPE, QueryPlanRequest, decode_request};
use cbb_api::query::ExportRequest;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::compression::compress_text;
use crate::query::{describe_bundle, describe_result, gather_export, render_result, resolve_selection};
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    let routes = OpenApiRouter::new().routes(routes!(plan_export)).routes(routes!(plan_query));
    routes.routes(routes!(serve_part)).routes(routes!(sign_manifest))
}

fn respond_with_frames(headers: impl IntoResponseParts, frames: cbb_query::Body) -> Response {
    ([(CONTENT_TYPE, FRAMES_MEDIA_TYPE)], headers, Body::from_stream(frames)).into_response()
}

/// Streams a bundle's smaller sections, and tickets for the others. For `cbb` and its libraries.
#[utoipa::path(post, path = "/v1/export/plan", tag = "investigation", request_body = ExportRequest, responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn plan_export(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ExportRequest>,
) -> Result<Response, HttpError> {
    let (result, sources, export) = gather_export(&state, &principal, request, true).await?;
    let headers = describe_bundle(&result, &sources);
    Ok(respond_with_frames(headers, principal.open_queries(&state).start_export_plan(result, export, sources)))
}

/// Like `/v1/export/plan`, for the evidence of a query. It does not wait for the log or its witnesses.
#[utoipa::path(post, path = "/v1/query/plan", tag = "investigation", request_body = QueryPlanRequest, responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn plan_query(
    State(state): State<AppState>,
    principal: Principal,
    headers: HeaderMap,
    Json(request): Json<QueryPlanRequest>,
) -> Result<Response, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let audit = state.record_audit(&principal, "query", Some(&request.selection.site), &request);
    let queries = &principal.open_queries(&state);
    let run = async { Ok(queries.run_client_query(selection, request.format.is_some()).await?) };
    let ((), (result, sources)) = tokio::try_join!(audit, run)?;
    if let (None, Some(format)) = (&sources, request.format) {
        return Ok(compress_text(state.node.platform.clone(), &headers, format, render_result(result, format, true)));
    }
    let headers = describe_result(&result);
    Ok(respond_with_frames(headers, queries.start_query_plan(result, &principal.name, sources.unwrap_or_default())))
}

/// Streams the sections that a plan's ticket lists, to the user of that plan.
#[utoipa::path(post, path = "/v1/export/part", tag = "transfer", request_body(content_type = "application/octet-stream"), responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn serve_part(State(state): State<AppState>, principal: Principal, body: Bytes) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    let request = decode_request(&body).map_err(HttpError::invalid_input)?;
    Ok(respond_with_frames((), principal.open_queries(&state).serve_part(&principal.name, request).await?))
}

/// Returns the signed manifest of a planned export, in exchange for the receipts of all of its sections.
#[utoipa::path(post, path = "/v1/export/manifest", tag = "transfer", request_body(content_type = "application/octet-stream"), responses((status = 200, content_type = "application/octet-stream")))]
async fn sign_manifest(
    State(state): State<AppState>,
    principal: Principal,
    body: Bytes,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    let request = decode_request(&body).map_err(HttpError::invalid_input)?;
    Ok(principal.open_queries(&state).sign_manifest(&principal.name, request).await?.into_response())
}
