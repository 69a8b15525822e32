//! Explanations and searches.

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cbb_api::access::Permission;
use cbb_api::query::{
    AncestorsResponse, DEFAULT_ANCESTOR_LIMIT, DEFAULT_SEARCH_LIMIT, ExplainRequest, RelationResponse, SearchRequest,
    SearchResponse,
};
use cbb_evidence::{ExportInfo, Selection};
use cbb_query::{QueryError, Question, Search};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::query::resolve_selection;
use super::state::repeat_at_sites;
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
    let queries = principal.open_queries(&state);
    let outcome = queries.explain(question).await;
    // Only the answer tells at which sites its events were recorded.
    let events = outcome
        .iter()
        .flat_map(|(result, list)| list.get_ids().iter().map(|&id| result.get_answer().get_event_by_id(id)));
    let sites = events.flat_map(|event| event.robot_record().iter_sites(event.interval()));
    let acts = repeat_at_sites(Vec::from_iter(sites.filter(|site| principal.can_access_site(site))), &request)?;
    state.record_acts(&principal, "explain", acts).await?;
    let (result, list) = outcome?;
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
    let (result, log) = queries.export_path(result, [first, last], &state.node.transparency).await?;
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
    let (result, list) = principal.open_queries(&state).search(search).await?;
    Ok(respond_with_events(result, list))
}

fn respond_with_events(result: cbb_query::QueryResult, list: cbb_query::EventList) -> Response {
    let headers = super::query::describe_result(&result);
    ([(CONTENT_TYPE, "application/json")], headers, Body::from_stream(result.into_event_list(list))).into_response()
}
