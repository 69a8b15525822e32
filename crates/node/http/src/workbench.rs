//! What the web page draws and watches: the timeline, coverage, maps and the robots' status.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use cbb_api::access::Permission;
use cbb_api::query::ResultSummary;
use cbb_api::window::parse_window;
use cbb_api::workbench::{MapFilter, RobotStatusList, SelectionBody, SiteFilter, TimelineOptions};
use cbb_evidence::Answer;
use cbb_format::TimeInterval;
use cbb_platform::{Platform, WorkClass};
use cbb_query::QueryResult;
use cbb_server::status::collect_robot_statuses;
use cbb_workbench::encode_timeline;
use futures::{StreamExt, TryStreamExt, stream};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::compression::compress_response;
use crate::lookup::find_site;
use crate::query::{check_window, resolve_selection};
use crate::{AppState, HttpError, Json, Principal, Query};

/// The map of a site that has none.
pub const EMPTY_MAP: &str = r#"{"type":"FeatureCollection","features":[]}"#;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_timeline))
        .routes(routes!(get_coverage))
        .routes(routes!(prioritize_backlog))
        .routes(routes!(get_site_map))
        .routes(routes!(list_robot_statuses))
}

async fn run_audited_query(
    state: &AppState,
    principal: &Principal,
    action: &str,
    request: &SelectionBody,
) -> Result<QueryResult, HttpError> {
    let selection = resolve_selection(state, principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    let queries = principal.admit_query(state, &selection.site).await?;
    let audit = state.record_audit(principal, action, Some(&request.selection.site), request);
    let ((), result) =
        tokio::try_join!(audit, async { Ok(queries.without_deferred_payloads().run_query(selection).await?) })?;
    check_window(state, &request.selection, window)?;
    Ok(result)
}

/// Returns a selection's coverage and its events without payloads, as binary columns.
#[utoipa::path(post, path = "/v1/timeline", tag = "investigation", params(TimelineOptions), request_body = SelectionBody, responses((status = 200, content_type = "application/octet-stream")))]
async fn get_timeline(
    State(state): State<AppState>,
    principal: Principal,
    headers: HeaderMap,
    Query(TimelineOptions { byte_delta }): Query<TimelineOptions>,
    Json(request): Json<SelectionBody>,
) -> Result<Response, HttpError> {
    let result = run_audited_query(&state, &principal, "query", &request).await?;
    crate::query::audit_other_sites(&state, &principal, "query", result.get_answer()).await?;
    let body = Body::from_stream(result.into_body(|platform, answer| stream_timeline(platform, answer, byte_delta)));
    let response = ([(CONTENT_TYPE, "application/octet-stream")], body).into_response();
    Ok(compress_response(state.node.platform.clone(), &headers, response))
}

/// Encodes the timeline of `answer` on the query pool of `platform`.
pub fn stream_timeline<A>(platform: Platform, answer: Arc<A>, is_byte_delta: bool) -> cbb_query::Body
where
    A: AsRef<Answer> + Send + Sync + 'static,
{
    let encode = async move {
        let parts =
            platform.run_blocking(WorkClass::Query, move || encode_timeline((*answer).as_ref(), is_byte_delta)).await;
        Ok::<_, io::Error>(stream::iter(parts.map_err(io::Error::other)?).map(Ok))
    };
    stream::once(encode).try_flatten().boxed()
}

/// Returns a selection's coverage and findings, without its events.
#[utoipa::path(post, path = "/v1/coverage", tag = "investigation", request_body = SelectionBody, responses((status = 200, body = ResultSummary)))]
async fn get_coverage(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SelectionBody>,
) -> Result<Response, HttpError> {
    let result = run_audited_query(&state, &principal, "coverage", &request).await?;
    Ok(Json(result.get_answer().get_summary()).into_response())
}

/// Asks the selection's `robots` to upload its window before their other backlog.
///
/// A robot that is offline gets the request when it connects within 24 hours.
#[utoipa::path(post, path = "/v1/backlog/prioritize", tag = "investigation", request_body = SelectionBody, responses((status = 204)))]
async fn prioritize_backlog(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SelectionBody>,
) -> Result<StatusCode, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    selection.validate().map_err(HttpError::invalid_input)?;
    if selection.robots.is_empty() {
        return Err(HttpError::invalid_input("selection.robots is empty; name the robots whose backlog is needed"));
    }
    let registry = state.node.control.get_state();
    let site = find_site(&registry, &selection.site)?;
    let find_id = |name: &String| {
        let robot = registry.robots.get_by_name(name);
        let robot = robot.filter(|robot| robot.can_have_events_in(site.id, selection.from, selection.to));
        let refuse =
            || HttpError::not_found(format!("no robot {name:?} was in site {:?} during the window", site.name));
        robot.map(|robot| robot.id).ok_or_else(refuse)
    };
    let robots: Vec<_> = selection.robots.iter().map(find_id).collect::<Result<_, _>>()?;
    state.record_audit(&principal, "backlog.prioritize", Some(&site.name), &request).await?;
    state.node.replica.prioritize(&robots, TimeInterval { earliest: selection.from, latest: selection.to });
    Ok(StatusCode::NO_CONTENT)
}

/// Returns a site's map as a GeoJSON `FeatureCollection`, which is empty if the site has none.
#[utoipa::path(get, path = "/v1/sites/map", tag = "registry", params(MapFilter), responses((status = 200, body = Object, content_type = "application/geo+json")))]
async fn get_site_map(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<MapFilter>,
) -> Result<Response, HttpError> {
    principal.authorize_site(Permission::ReadStatus, &filter.site)?;
    let registry = state.get_recent_state().await;
    let site = find_site(&registry, &filter.site)?;
    let time = match &filter.time {
        Some(text) => parse_window(text, text, None, &site.time_zone).map_err(HttpError::invalid_input)?.0,
        None => i64::MAX,
    };
    let geojson = site.get_map(time).map_or(EMPTY_MAP, |map| &map.geojson);
    Ok(([(CONTENT_TYPE, "application/geo+json")], geojson.to_owned()).into_response())
}

/// Lists each robot of a site with its connection, last seal, backlog, clock error and findings.
#[utoipa::path(get, path = "/v1/robots/status", tag = "operation", params(SiteFilter), responses((status = 200, body = RobotStatusList)))]
async fn list_robot_statuses(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<SiteFilter>,
) -> Result<Json<RobotStatusList>, HttpError> {
    principal.authorize_site(Permission::ReadStatus, &filter.site)?;
    let (registry, registry_warning) = state.get_recent_state_with_warning().await;
    let site = find_site(&registry, &filter.site)?;
    let mut list = collect_robot_statuses(&state.node, &registry, site, &principal.get_scope()).await;
    list.warnings.splice(..0, registry_warning);
    Ok(Json(list))
}
