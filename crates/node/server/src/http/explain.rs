//! Explanations and searches.

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::query::{
    AncestorsResponse, DEFAULT_ANCESTOR_LIMIT, DEFAULT_SEARCH_LIMIT, ExplainRequest, RelationResponse, SearchRequest,
    SearchResponse,
};
use cbb_evidence::{ExportInfo, Interval, Selection};
use cbb_query::{QueryError, Question, Search};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::lookup::{find_robot, get_site_name};
use super::query::resolve_selection;
use super::{AppState, HttpError, Json, Principal};

pub(super) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(explain_events)).routes(routes!(search_events))
}

/// The JSON response to an [`ExplainRequest`].
#[derive(utoipa::ToSchema, serde::Deserialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only its schema is used")]
enum ExplainResponse {
    Ancestors(AncestorsResponse),
    Relation(RelationResponse),
}

/// Returns the question that `request` asks.
pub fn convert_question(request: &ExplainRequest) -> Result<Question, QueryError> {
    Question::new(&request.event, request.other_event.as_deref(), request.limit.unwrap_or(DEFAULT_ANCESTOR_LIMIT))
}

/// Returns the search that `request` asks for within `selection`.
pub fn convert_search(request: &SearchRequest, selection: Selection) -> Result<Search, QueryError> {
    let limit = request.limit.unwrap_or(DEFAULT_SEARCH_LIMIT);
    Search::new(selection, request.text.clone(), &request.fields, request.urgent, limit, request.newest_first)
}

/// For one event, lists what led to it. For two, says how they are ordered, with the hash path.
///
/// With `proof`, the response is a bundle that holds only that path.
#[utoipa::path(post, path = "/v1/explain", tag = "investigation", request_body = ExplainRequest, responses((status = 200, body = ExplainResponse)))]
async fn explain_events(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ExplainRequest>,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    let question = convert_question(&request)?;
    let control_state = state.get_recent_state().await;
    let authorize_robot = |name: &str, interval| {
        let robot = find_robot(&control_state, name)?;
        if principal.can_access_events(&control_state, robot, interval) {
            return Ok(get_site_name(&control_state, robot.get_site()));
        }
        Err(HttpError::new(ErrorCode::Forbidden, "the answer involves a robot outside the caller's sites"))
    };
    let sites: Vec<&str> = question
        .list_references()
        .iter()
        .map(|it| authorize_robot(&it.robot, Interval::UNBOUNDED))
        .collect::<Result<_, _>>()?;
    state.record_audit(&principal, "explain", Some(sites[0]), &request).await?;
    let (result, list) = state.node.queries.explain(question).await?;
    for id in list.get_ids() {
        let event = result.get_answer().get_event_by_id(*id);
        authorize_robot(event.robot(), event.interval())?;
    }
    if !request.proof {
        return Ok(respond_with_events(result, list));
    }
    let (&[first, .., last], true) = (list.get_ids(), request.other_event.is_some()) else {
        return Err(HttpError::invalid_input(
            "there is no proof to export: it needs two events that a hash path connects",
        ));
    };
    let export = ExportInfo {
        exported_by: principal.name.clone(),
        exported_at: state.node.get_wall_time(),
        ..ExportInfo::default()
    };
    let (result, log) = state.node.queries.export_path(result, [first, last], &state.node.transparency).await?;
    Ok(super::query::respond_with_bundle(result, log, export))
}

/// Finds the first or last events of a time range that meet every condition.
#[utoipa::path(post, path = "/v1/search", tag = "investigation", request_body = SearchRequest, responses((status = 200, body = SearchResponse)))]
async fn search_events(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SearchRequest>,
) -> Result<Response, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let search = convert_search(&request, selection)?;
    state.record_audit(&principal, "search", Some(&request.selection.site), &request).await?;
    let (result, list) = state.node.queries.search(search).await?;
    Ok(respond_with_events(result, list))
}

fn respond_with_events(result: cbb_query::QueryResult, list: cbb_query::EventList) -> Response {
    let headers = super::query::describe_result(&result);
    ([(CONTENT_TYPE, "application/json")], headers, Body::from_stream(result.into_event_list(list))).into_response()
}
