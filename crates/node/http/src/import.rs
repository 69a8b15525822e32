//! Imports the data directory of a node.

use axum::Extension;
use axum::extract::State;
use axum::extract::rejection::BytesRejection;
use bytes::Bytes;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::operations::PendingImportName;
use cbb_server::import::{
    AssembledBatch, FragmentAssembler, FragmentReply, ImportError, ImportRequest, create_abandon_command, handle_batch,
};
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(run_import_step))
        .layer(Extension(FragmentAssembler::default()))
        .routes(routes!(abandon_import))
}

fn convert_error(error: ImportError) -> HttpError {
    match error {
        ImportError::Invalid(cause) => HttpError::invalid_input(cause),
        error => HttpError::unavailable(error),
    }
}

/// Runs one step of `cbb node import`. The bodies are internal to the nodes' release.
#[utoipa::path(post, path = "/v1/nodes/import", tag = "operation", params(PendingImportName), request_body(content_type = "application/octet-stream"), responses((status = 200, content_type = "application/octet-stream")))]
async fn run_import_step(
    State(state): State<AppState>,
    Extension(assembler): Extension<FragmentAssembler>,
    principal: Principal,
    Query(PendingImportName { name }): Query<PendingImportName>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Vec<u8>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let body = body.map_err(|rejection| match rejection.status().as_u16() {
        413 => HttpError::new(ErrorCode::TooLarge, "the request exceeds `http.limits.request_bytes` of node.toml"),
        _ => HttpError::unavailable(rejection.body_text()),
    })?;
    let requests = match assembler.add_fragment(&state.node, &body).await.map_err(convert_error)? {
        AssembledBatch::Incomplete { index } => return Ok(FragmentReply::Incomplete { index }.encode()),
        AssembledBatch::Complete(requests) => requests,
    };
    for request in &requests {
        // The other steps change something only between these two.
        let (action, details) = match request {
            ImportRequest::Begin { chains, .. } => ("node.import", json!({"name": name, "chain_count": chains.len()})),
            ImportRequest::Finish { .. } => ("node.finish_import", json!({"name": name})),
            _ => continue,
        };
        state.record_audit(&principal, action, None, &details).await?;
    }
    let responses = handle_batch(&state.node, &name, requests).await.map_err(convert_error)?;
    let max_body_bytes = state.node.config.http.limits.request_bytes.get();
    Ok(FragmentReply::Complete { responses, max_body_bytes }.encode())
}

/// Ends a pending import without its disks, and records a `recorder_loss` finding.
#[utoipa::path(post, path = "/v1/nodes/abandon-import", tag = "operation", request_body = PendingImportName, responses((status = 200)))]
async fn abandon_import(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<PendingImportName>,
) -> Result<Json<()>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    let command =
        create_abandon_command(&state.node, &*state.get_confirmed_state().await?, &request.name, &principal.name);
    let command = command.ok_or_else(|| {
        HttpError::not_found(format!("no import {:?} is pending; `cbb status` shows the pending imports", request.name))
    })?;
    state.propose_audited(&principal, "node.abandon_import", None, &request, command).await?;
    Ok(Json(()))
}
