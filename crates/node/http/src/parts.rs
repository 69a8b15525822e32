//! Exports and queries whose sections the client fetches from the replicas. Only their plans are audited.

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, IntoResponseParts, Response};
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::parts::{FRAMES_MEDIA_TYPE, Frame, PlanParameters, QueryPlanRequest};
use cbb_api::progress::list_header_fields;
use cbb_api::query::ExportRequest;
use cbb_evidence::BundleVersion;
use cbb_platform::Progress;
use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::oneshot;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::client_link::ClientLink;
use crate::compression::compress_text;
use crate::query::{
    audit_other_sites, check_window, describe_bundle, describe_result, gather_export, render_result, resolve_selection,
};
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    let routes = OpenApiRouter::new().routes(routes!(plan_export)).routes(routes!(plan_query));
    routes.routes(routes!(serve_part))
}

fn respond_with_frames(headers: impl IntoResponseParts, frames: cbb_query::Body) -> Response {
    ([(CONTENT_TYPE, FRAMES_MEDIA_TYPE)], headers, Body::from_stream(frames)).into_response()
}

/// Returns the items of `source`, which advances also while the connection is busy. Dropping the result cancels it.
fn run_in_task<T: Send + 'static>(source: impl Stream<Item = T> + Send + 'static) -> impl Stream<Item = T> {
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    let (task, handle) = source.map(Ok).forward(sender).remote_handle();
    tokio::spawn(task);
    stream::select(receiver, handle.into_stream().filter_map(|_| std::future::ready(None)))
}

fn check_client_version(parameters: &PlanParameters) -> Result<(), HttpError> {
    let version = u8::from(BundleVersion::default());
    if parameters.bundle_version >= version {
        return Ok(());
    }
    let message =
        format!("this client lacks version {version} of the bundle format; upgrade the client to the nodes' release");
    Err(HttpError::new(ErrorCode::Conflict, message))
}

/// Streams a bundle's smaller sections, and tickets for the others. For `cbb` and its libraries.
#[utoipa::path(post, path = "/v1/export/plan", tag = "investigation", request_body = ExportRequest, responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn plan_export(
    State(state): State<AppState>,
    principal: Principal,
    link: ClientLink,
    Query(parameters): Query<PlanParameters>,
    Json(request): Json<ExportRequest>,
) -> Result<Response, HttpError> {
    check_client_version(&parameters)?;
    let ((sender, prefetch), platform) = (oneshot::channel(), state.node.platform.clone());
    let plan_link = link.clone();
    let mut plan = Box::pin(async move {
        let sender = parameters.prefetch.then_some(sender);
        let (result, sources, issuer) = gather_export(&state, &principal, request, &plan_link, sender).await?;
        Ok::<_, HttpError>((describe_bundle(&result, &sources), result.into_export_plan(&issuer, sources)))
    });
    let list = tokio::select! {
        biased;
        plan = &mut plan => return plan.map(|(headers, frames)| respond_with_frames(headers, frames)),
        Ok(list) = prefetch => list,
    };
    let encode_frame = |frame: Frame| stream::iter(frame.encode(Bytes::new()).map(Ok));
    let mut padding = link.start_padding(list.parts.iter().map(|part| part.byte_count).sum());
    let rest = run_in_task(platform.watch_progress(plan)).flat_map(move |step| match step {
        Progress::Heartbeat => {
            stream::iter(Frame::Progress.encode(vec![0; padding.take_bytes()].into()).map(Ok)).boxed()
        }
        Progress::Done(Err(_)) => encode_frame(Frame::End).boxed(),
        Progress::Done(Ok((headers, frames))) => {
            let fields = list_header_fields((headers, ()).into_response().headers());
            encode_frame(Frame::Headers(fields)).chain(frames).boxed()
        }
    });
    Ok(respond_with_frames((), encode_frame(Frame::Prefetch(list)).chain(rest).boxed()))
}

/// Like `/v1/export/plan`, for the evidence of a query. It does not wait for the log or its witnesses.
#[utoipa::path(post, path = "/v1/query/plan", tag = "investigation", request_body = QueryPlanRequest, responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn plan_query(
    State(state): State<AppState>,
    principal: Principal,
    link: ClientLink,
    headers: HeaderMap,
    Query(parameters): Query<PlanParameters>,
    Json(request): Json<QueryPlanRequest>,
) -> Result<Response, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    let can_client_evaluate = match check_client_version(&parameters) {
        Err(error) if request.format.is_none() => return Err(error),
        result => result.is_ok(),
    };
    let queries = &principal.admit_query(&state, &selection.site).await?;
    let issuer =
        queries.create_part_issuer(&principal.name, Default::default()).with_initial_window(link.get_initial_window());
    link.announce_connections(&issuer, &selection);
    let audit = state.record_audit(&principal, "query", Some(&request.selection.site), &request);
    let run = async {
        Ok(match can_client_evaluate {
            true => queries.run_client_query(selection, request.format.is_some()).await?,
            false => (queries.list_events(selection).await?, false),
        })
    };
    let ((), (result, is_for_client)) = tokio::try_join!(audit, run)?;
    check_window(&state, &request.selection, window)?;
    audit_other_sites(&state, &principal, "query", result.get_answer()).await?;
    if let Some(format) = request.format.filter(|_| !is_for_client) {
        return Ok(compress_text(state.node.platform.clone(), &headers, format, render_result(result, format, true)));
    }
    // The client derives the other warnings from the evidence.
    let mut warnings = result.get_answer().get_summary().warnings.clone();
    warnings.retain(|warning| warning.kind == cbb_warning::WarningKind::ObserversIncomplete);
    let headers = (describe_result(&result), cbb_api::warnings::encode_warnings(&warnings));
    Ok(respond_with_frames(headers, result.into_query_plan(&issuer)))
}

/// Streams the sections that a plan's ticket lists, to the user of that plan.
#[utoipa::path(post, path = "/v1/export/part", tag = "transfer", request_body(content_type = "application/octet-stream"), responses((status = 200, content_type = "application/vnd.cbb.frames")))]
async fn serve_part(State(state): State<AppState>, principal: Principal, body: Bytes) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    Ok(respond_with_frames((), principal.open_queries(&state).serve_part(&principal.name, &body).await?))
}
