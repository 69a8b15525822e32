//! Queries and exports.

use std::collections::BTreeSet;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, IntoResponseParts, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::degradation::Degradation;
use cbb_api::parts::PartList;
use cbb_api::query::{
    ATTESTED_CAUSES_HEADER, BUNDLE_VERSION_HEADER, ExportRequest, LOG_WARNING_HEADER, QueryFormat, QueryRequest,
    QueryResponse, ResultCounts, SelectionRequest, UNKNOWN_TYPE_HEADER, WATERMARK_IMMINENT_HEADER,
};
use cbb_api::warnings::encode_warnings;
use cbb_api::window::WindowError;
use cbb_evidence::{Answer, AnswerSummary, Circle, DecodedRobot, Redaction, Selection};
use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::is_system_type;
use cbb_query::{BundleSources, PartIssuer, QueryError, QueryResult};
use cbb_warning::WarningKind;
use tokio::sync::{mpsc, oneshot};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::client_link::ClientLink;
use crate::compression::compress_text;
use crate::lookup::find_site;
use crate::query_encoding::{describe_encoding, encode_answer};
use crate::state::split_by_site;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(run_query)).routes(routes!(export_bundle))
}

impl From<QueryError> for HttpError {
    fn from(error: QueryError) -> Self {
        let code = match error {
            QueryError::InvalidInput(_) => ErrorCode::InvalidInput,
            QueryError::NotFound(_) => ErrorCode::NotFound,
            QueryError::OutsideScope | QueryError::InvalidTicket(_) => ErrorCode::Forbidden,
            QueryError::TooLarge(_) => ErrorCode::TooLarge,
            QueryError::Unavailable(_) | QueryError::Interrupted(_) => ErrorCode::Unavailable,
            QueryError::Overloaded(_) => return Self::overloaded(error),
            QueryError::Evidence(_) => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

/// Returns the selection that `request` means in a site with `time_zone`.
pub fn convert_selection(request: &SelectionRequest, time_zone: &str) -> Result<Selection, WindowError> {
    let (from, to) = request.resolve_window(time_zone)?;
    Ok(Selection {
        site: request.site.clone(),
        from,
        to,
        zones: request.zones.clone(),
        near: request.near.map(|circle| Circle { x: circle.x, y: circle.y, radius: circle.radius }),
        robots: request.robots.clone(),
        types: request.types.clone(),
        include_system: request.include_system,
        include_all_context: request.include_all_context,
    })
}

/// Counts the events and robots of `answer`.
pub fn count_result(answer: &Answer) -> ResultCounts {
    count_summary(answer.get_summary())
}

fn count_summary(summary: &AnswerSummary) -> ResultCounts {
    let incomplete_robots: BTreeSet<_> = summary.incomplete.iter().map(|span| &span.robot).collect();
    ResultCounts {
        event_count: (summary.event_count + summary.context_count) as u64,
        covered_count: summary.covered.len() as u64,
        incomplete_count: incomplete_robots.len() as u64,
    }
}

/// Returns the response headers that describe `result`.
pub(crate) fn describe_result(result: &QueryResult) -> impl IntoResponseParts + use<> {
    let watermark = result.is_watermark_imminent().then_some([(WATERMARK_IMMINENT_HEADER, "true")]);
    (describe_answer(result.get_answer()), watermark, [("server-timing", result.get_server_timing().to_owned())])
}

/// A node that failed to save what it lists may lack a link or a disk that another node has.
fn assess_degradation(answer: &Answer) -> Degradation {
    let summary = answer.get_summary();
    let has_quorum = summary.is_fork_absence_confirmed && answer.is_saved();
    Degradation { has_quorum, registry_version: summary.registry_version }
}

fn describe_answer(answer: &Answer) -> impl IntoResponseParts + use<> {
    let (summary, degradation) = (answer.get_summary(), assess_degradation(answer));
    let is_degraded = !summary.is_registry_confirmed || !degradation.has_quorum;
    let unknown_type = summary
        .unknown_types
        .first()
        .map(|name| [(UNKNOWN_TYPE_HEADER, BASE64_STANDARD.encode(&name[..name.floor_char_boundary(MAX_NAME_BYTES)]))]);
    (count_summary(summary).to_headers(), unknown_type, is_degraded.then(|| degradation.to_headers()))
}

/// Requires `permission` at the site of `request`, and reads its times in that site's time zone.
pub(crate) async fn resolve_selection(
    state: &AppState,
    principal: &Principal,
    permission: Permission,
    request: &SelectionRequest,
) -> Result<Selection, HttpError> {
    principal.authorize_any_site(permission)?;
    if request.site.is_empty() {
        return Err(HttpError::invalid_input("the selection has no site"));
    }
    principal.authorize_site(permission, &request.site)?;
    let mut control_state = state.node.control.get_state();
    if control_state.sites.get_by_name(&request.site).is_none() {
        control_state = state.get_recent_state().await;
    }
    let site = find_site(&control_state, &request.site)?;
    let selection = convert_selection(request, &site.time_zone).map_err(HttpError::invalid_input)?;
    Ok(Selection { robots: control_state.robots.expand_names(&selection.robots, &[site.id]), ..selection })
}

/// Fails with 503 unless `request` still means `window`. A query brings this node's registry up to date, and so can
/// show that [`resolve_selection`] has used a replaced time zone.
pub(crate) fn check_window(
    state: &AppState,
    request: &SelectionRequest,
    window: cbb_evidence::Window,
) -> Result<(), HttpError> {
    let control_state = state.node.control.get_state();
    let time_zone = &find_site(&control_state, &request.site)?.time_zone;
    if request.resolve_window(time_zone).ok() == Some((window.from, window.to)) {
        return Ok(());
    }
    Err(HttpError::unavailable(format!("the time zone of site {:?} has changed to {time_zone}; retry", request.site)))
}

/// Audits `action` at each site other than the selected one of which `answer` discloses events, such as cited ones.
/// That site's auditor learns only its own robots' names.
pub(crate) async fn audit_other_sites(
    state: &AppState,
    principal: &Principal,
    action: &str,
    answer: &Answer,
) -> Result<(), HttpError> {
    let is_other = |site: &&str| *site != answer.get_header().selection.site && principal.can_access_site(site);
    let has_other_site =
        |robot: &DecodedRobot| robot.get_record().iter_site_intervals().any(|(site, _)| is_other(&site));
    if !answer.get_robots().iter().any(has_other_site) {
        return Ok(());
    }
    let mut robots = BTreeSet::new();
    for event in answer.events() {
        robots.extend(
            event.robot_record().iter_sites(event.interval()).filter(is_other).map(|site| (site, event.robot())),
        );
    }
    let robots = robots.into_iter().map(|(site, robot)| ([site.to_owned()].into(), robot));
    let actions = split_by_site(robots, |robots| serde_json::json!({ "context_robots": robots }));
    state.record_actions(principal, action, actions).await
}

/// Streams the events of a selection in causal order, after its coverage and findings.
///
/// A body that fails midway is aborted, so a complete response is a complete result.
#[utoipa::path(post, path = "/v1/query", tag = "investigation", request_body = QueryRequest, responses((status = 200, body = QueryResponse)))]
async fn run_query(
    State(state): State<AppState>,
    principal: Principal,
    headers: HeaderMap,
    Json(request): Json<QueryRequest>,
) -> Result<Response, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    let queries = principal.admit_query(&state, &selection.site).await?;
    let audit = state.record_audit(&principal, "query", Some(&request.selection.site), &request);
    let ((), result) = tokio::try_join!(audit, async { Ok(queries.list_events(selection).await?) })?;
    check_window(&state, &request.selection, window)?;
    audit_other_sites(&state, &principal, "query", result.get_answer()).await?;
    let response = render_result(result, request.format, request.summary_line);
    Ok(compress_text(state.node.platform.clone(), &headers, request.format, response))
}

/// Encodes `result` as the response to a request with `format` and `summary_line`.
pub(crate) fn render_result(result: QueryResult, format: QueryFormat, summary_line: bool) -> Response {
    let headers = (describe_result(&result), encode_warnings(&result.get_answer().get_summary().warnings));
    let encoding = describe_encoding(result.get_answer().get_summary(), format, summary_line);
    let body = result.into_body(|platform, answer| encode_answer(platform, answer, format, summary_line));
    (encoding, headers, Body::from_stream(body)).into_response()
}

/// Streams the evidence bundle of a selection.
#[utoipa::path(post, path = "/v1/export", tag = "investigation", request_body = ExportRequest, responses((status = 200, content_type = "application/octet-stream")))]
async fn export_bundle(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ExportRequest>,
) -> Result<Response, HttpError> {
    let (result, log, issuer) = gather_export(&state, &principal, request, &ClientLink::default(), None).await?;
    Ok(respond_with_bundle(result, log, &issuer))
}

/// Authorizes, audits and answers `request`. Meanwhile `prefetch` can get parts whose disclosure is certain.
pub(crate) async fn gather_export(
    state: &AppState,
    principal: &Principal,
    request: ExportRequest,
    link: &ClientLink,
    prefetch: Option<oneshot::Sender<PartList>>,
) -> Result<(QueryResult, BundleSources, PartIssuer), HttpError> {
    let selection = resolve_selection(state, principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    let redaction = Redaction { types: request.redacted_types.clone(), robots: request.redacted_robots.clone() };
    // A misspelled name would disclose the payloads that it was meant to withhold.
    let prefetch = prefetch.filter(|_| redaction == Redaction::default());
    let (queries, (sender, mut receiver)) = (principal.admit_query(state, &selection.site).await?, mpsc::channel(1));
    let issuer = queries.create_part_issuer(&principal.name, redaction).with_initial_window(link.get_initial_window());
    link.announce_connections(&issuer, &selection);
    let export =
        queries.run_export(selection, prefetch.is_some().then_some((&issuer, sender)), &state.node.transparency);
    let audit = async {
        state.record_audit(principal, "export", Some(&request.selection.site), &request).await?;
        // The list begins the response, at which the client would cancel a hedge.
        if let Some((prefetch, list)) = prefetch.zip(receiver.recv().await).filter(|_| !queries.has_requested_hedge()) {
            // The client may have left.
            let _ = prefetch.send(list);
        }
        Ok::<_, HttpError>(())
    };
    let ((), (result, log)) = tokio::try_join!(audit, async { Ok(export.await?) })?;
    let control_state = state.node.control.get_state();
    for name in &request.redacted_robots {
        crate::lookup::find_robot(&control_state, name)?;
    }
    check_window(state, &request.selection, window)?;
    check_redacted_types(result.get_answer(), &request.redacted_types)?;
    audit_other_sites(state, principal, "export", result.get_answer()).await?;
    Ok((result, log, issuer))
}

/// Refuses a name in `redacted_types` that no entry of `answer` has.
fn check_redacted_types(answer: &Answer, redacted_types: &[String]) -> Result<(), HttpError> {
    let has_type =
        |name: &str| !is_system_type(name) && answer.get_robots().iter().any(|robot| robot.has_event_type(name));
    match redacted_types.iter().find(|name| !has_type(name)) {
        Some(name) => Err(HttpError::invalid_input(format!(
            "cannot redact type {name:?}: the bundle has no such event, or it is a cbb. type; correct or omit the name"
        ))),
        None => Ok(()),
    }
}

/// Returns the response headers of the bundle of `result`: its counts and its warnings.
pub(crate) fn describe_bundle(result: &QueryResult, log: &BundleSources) -> impl IntoResponseParts + use<> {
    let summary = result.get_answer().get_summary();
    let warning = log
        .warning
        .as_ref()
        .map(|text| [(LOG_WARNING_HEADER, text.replace(|character| !matches!(character, ' '..='~'), "?"))]);
    // The requester of a path's proof has asked for no coverage.
    let answer_warnings = summary.warnings.iter().filter(|warning| warning.kind != WarningKind::PathWithoutCoverage);
    let warnings = Vec::from_iter(answer_warnings.cloned().chain(log.list_warnings()));
    let attested_count = [(ATTESTED_CAUSES_HEADER, summary.omitted_context_count.to_string())];
    (
        describe_result(result),
        log.is_degraded.then(|| assess_degradation(result.get_answer()).to_headers()),
        warning,
        encode_warnings(&warnings),
        attested_count,
        [(BUNDLE_VERSION_HEADER, u8::from(result.get_answer().get_header().version).to_string())],
    )
}

/// Streams the bundle of `result`.
pub(crate) fn respond_with_bundle(result: QueryResult, log: BundleSources, issuer: &PartIssuer) -> Response {
    let headers = describe_bundle(&result, &log);
    let body = Body::from_stream(result.into_bundle(issuer, log));
    ([(CONTENT_TYPE, "application/octet-stream")], headers, body).into_response()
}
