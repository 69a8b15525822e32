//! Searches, counts and scans, in one site or in all that the caller may read.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cbb_api::access::Permission;
use cbb_api::degradation::Degradation;
use cbb_api::query::{DEFAULT_SEARCH_LIMIT, SearchRequest, SearchResponse, SelectionRequest};
use cbb_api::scan::ScanRequest;
use cbb_evidence::Selection;
use cbb_query::{EventList, QueryError, QueryResult, Search, SearchOutput};
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, stream};
use serde_json::{Value, json};
use tokio::sync::watch;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::explain::respond_with_events;
use crate::query::{convert_selection, resolve_selection};
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(search_events)).routes(routes!(scan_events))
}

/// Returns the search that `request` asks for within `selections`, which has one element per site.
pub fn convert_search(request: &SearchRequest, selections: Vec<Selection>) -> Result<Search, QueryError> {
    let output = match &request.count_by {
        Some(_) if request.limit.is_some() || request.newest_first || !request.select.is_empty() => {
            return Err(QueryError::InvalidInput("limit, newest_first and select do not apply to counts".into()));
        }
        Some(names) if names.iter().enumerate().any(|(index, name)| names[..index].contains(name)) => {
            return Err(QueryError::InvalidInput("count_by names a field twice".into()));
        }
        Some(names) => SearchOutput::Counts(names.iter().map(|name| name.parse()).collect::<Result<_, _>>()?),
        None => SearchOutput::Events {
            limit: request.limit.unwrap_or(DEFAULT_SEARCH_LIMIT),
            is_newest_first: request.newest_first,
        },
    };
    let mut search = Search::new(selections, request.text.clone(), &request.fields, request.urgent, output)?;
    search.select_fields(&request.select)?;
    if let Some(seconds) = request.timeout_seconds {
        search.set_timeout(Duration::from_secs(seconds))?;
    }
    Ok(search)
}

/// Returns the selection of the named site, or else one for each site that the caller may read.
async fn list_selections(
    state: &AppState,
    principal: &Principal,
    request: &SelectionRequest,
) -> Result<Vec<Selection>, HttpError> {
    if !request.site.is_empty() {
        return Ok(vec![resolve_selection(state, principal, Permission::Investigate, request).await?]);
    }
    principal.authorize_any_site(Permission::Investigate)?;
    let (registry, time_zones) = (state.get_recent_state().await, list_time_zones(state, principal, request));
    let sites = Vec::from_iter(time_zones.keys().filter_map(|site| Some(registry.sites.get_by_name(site)?.id)));
    let mut selections = Vec::new();
    for (site, time_zone) in time_zones {
        let selection = convert_selection(request, &time_zone).map_err(HttpError::invalid_input)?;
        selections.push(Selection {
            site,
            robots: registry.robots.expand_names(&selection.robots, &sites),
            ..selection
        });
    }
    Ok(selections)
}

/// Finds the first or last events of a time range that meet every condition, or counts all of them.
#[utoipa::path(post, path = "/v1/search", tag = "investigation", request_body = SearchRequest, responses((status = 200, body = SearchResponse)))]
async fn search_events(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SearchRequest>,
) -> Result<Response, HttpError> {
    loop {
        let selections = list_selections(&state, &principal, &request.selection).await?;
        let time_zones = list_time_zones(&state, &principal, &request.selection);
        let sites = Vec::from_iter(selections.iter().map(|selection| selection.site.clone()));
        // The search brings this node's registry up to date before its scan starts.
        let is_current =
            || time_zones.keys().eq(&sites) && list_time_zones(&state, &principal, &request.selection) == time_zones;
        let search = convert_search(&request, selections)?;
        let queries = principal.open_queries(&state).admit_search(&request.selection.site).await?;
        try_join_all(sites.iter().map(|site| state.record_audit(&principal, "search", Some(site), &request))).await?;
        let mut progress = search.subscribe_to_progress();
        let mut outcome = async move { queries.search(search).await }.boxed();
        // A refusal before the scan starts keeps its status, so that a client can try another node.
        tokio::select! {
            biased;
            Ok(()) = progress.changed(), if request.progress => if is_current() {
                progress.mark_changed();
                return Ok(([(CONTENT_TYPE, "application/jsonl")], stream_progress(progress, outcome)).into_response());
            },
            outcome = &mut outcome => if is_current() {
                let (result, list) = outcome?;
                return Ok(respond_with_events(result, list));
            },
        }
    }
}

/// Returns every event of a time range that meets the conditions, in no order.
///
/// The body is an Arrow IPC stream, and then the coverage as one line of JSON. A body without that line has failed.
#[utoipa::path(post, path = "/v1/scan", tag = "investigation", request_body = ScanRequest, responses((status = 200, content_type = "application/vnd.apache.arrow.stream")))]
async fn scan_events(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ScanRequest>,
) -> Result<Response, HttpError> {
    loop {
        let selections = list_selections(&state, &principal, &request.selection).await?;
        let time_zones = list_time_zones(&state, &principal, &request.selection);
        let sites = Vec::from_iter(selections.iter().map(|selection| selection.site.clone()));
        let output = SearchOutput::Counts(Vec::new());
        let mut search = Search::new(selections, request.text.clone(), &request.fields, request.urgent, output)?;
        search.select_fields(&request.select)?;
        let queries = principal.open_queries(&state);
        let slot = queries.admit_scan()?;
        try_join_all(sites.iter().map(|site| state.record_audit(&principal, "scan", Some(site), &request))).await?;
        let result = queries.scan(slot, search, request.payload.unwrap_or(request.select.is_empty())).await;
        // The scan has brought this node's registry up to date.
        if time_zones.keys().eq(&sites) && list_time_zones(&state, &principal, &request.selection) == time_zones {
            let ((body, degradation), headers) = (result?, [(CONTENT_TYPE, "application/vnd.apache.arrow.stream")]);
            return Ok((headers, degradation.map(Degradation::to_headers), Body::from_stream(body)).into_response());
        }
    }
}

/// Returns the time zone of each site that `request` means by this node's present registry.
fn list_time_zones(state: &AppState, principal: &Principal, request: &SelectionRequest) -> BTreeMap<String, String> {
    let registry = state.node.control.get_state();
    let sites = registry.sites.iter().filter(|site| match request.site.as_str() {
        "" => principal.can_access_site(&site.name),
        name => site.name == name,
    });
    sites.map(|site| (site.name.clone(), site.time_zone.clone())).collect()
}

/// Returns a line for each change of `progress`, then the document or the error of `outcome`.
fn stream_progress(
    progress: watch::Receiver<u8>,
    outcome: BoxFuture<'static, Result<(QueryResult, EventList), QueryError>>,
) -> Body {
    let encode_line = |line: Value| stream::iter([Ok(Bytes::from(format!("{line}\n")))]).boxed();
    let parts = stream::unfold(Some((progress, outcome)), move |state| async move {
        let (mut progress, mut outcome) = state?;
        tokio::select! {
            biased;
            Ok(()) = progress.changed() => {}
            outcome = &mut outcome => {
                let last_part = match outcome {
                    Ok((result, list)) => encode_line(json!({"progress": *progress.borrow()})).chain(result.into_event_list(list)).boxed(),
                    Err(error) => encode_line(json!({"error": HttpError::from(error).0})),
                };
                return Some((last_part, None));
            }
        }
        let line = encode_line(json!({"progress": *progress.borrow_and_update()}));
        Some((line, Some((progress, outcome))))
    });
    Body::from_stream(parts.flatten())
}
