//! Explanations.

use std::collections::BTreeMap;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cbb_api::access::Permission;
use cbb_api::degradation::Degradation;
use cbb_api::query::{AncestorsResponse, DEFAULT_ANCESTOR_LIMIT, ExplainRequest, RelationResponse};
use cbb_api::window::parse_instant;
use cbb_query::{AncestorOptions, Horizon, QueryError, Question, Subject};
use jiff::SignedDuration;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::state::repeat_at_sites;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(explain_events))
}

/// The JSON response to an [`ExplainRequest`].
#[derive(utoipa::ToSchema, serde::Deserialize)]
#[serde(untagged)]
#[expect(dead_code, reason = "only its schema is used")]
enum ExplainResponse {
    Ancestors(AncestorsResponse),
    Relation(RelationResponse),
}

/// Returns the question that `request` asks. Local times are read in `time_zone`.
pub fn convert_question(request: &ExplainRequest, time_zone: &str) -> Result<Question, QueryError> {
    let ExplainRequest { event, other_event, limit, at, since, date, types, no_fold, proof: _ } = request;
    if let Some(other_event) = other_event {
        if at.is_some() || since.is_some() || !types.is_empty() {
            return Err(QueryError::InvalidInput("at, since and types apply to one event, not to two".into()));
        }
        return Ok(Question::Relation(event.parse()?, other_event.parse()?));
    }
    let parse_time = |parameter, text: &str| {
        parse_instant(parameter, text, date.as_deref(), time_zone)
            .map_err(|error| QueryError::InvalidInput(error.to_string()))
    };
    let parse_horizon = |text: &str| {
        // A duration may also be written like a time of day.
        if text.contains(':') || text.parse::<jiff::civil::Date>().is_ok() {
            return parse_time("since", text).map(Horizon::Time);
        }
        let duration_ns =
            text.parse::<SignedDuration>().ok().and_then(|duration| i64::try_from(duration.as_nanos()).ok());
        duration_ns.filter(|duration_ns| *duration_ns >= 0).map(Horizon::Before).ok_or_else(|| {
            QueryError::InvalidInput(format!("since {text:?} is neither a time nor a duration such as 30s, 5min or 2h"))
        })
    };
    let subject = match at {
        Some(at) => Subject::LastEvent(event.clone(), parse_time("at", at)?),
        None => Subject::Event(event.parse()?),
    };
    let options = AncestorOptions {
        limit: limit.unwrap_or(DEFAULT_ANCESTOR_LIMIT),
        since: since.as_deref().map(parse_horizon).transpose()?,
        types: types.clone(),
        is_folded: !no_fold,
    };
    Question::from_subject(subject, options)
}

fn get_robot_name(request: &ExplainRequest) -> &str {
    let reference = request.event.rsplit_once(':').filter(|_| request.at.is_none());
    reference.map_or(&request.event, |(robot, _)| robot)
}

/// Returns the latest site of the robot of `request` that the caller may read.
fn find_latest_site(state: &AppState, principal: &Principal, request: &ExplainRequest) -> Option<String> {
    let control_state = state.node.control.get_state();
    let placements = control_state.robots.get_by_name(get_robot_name(request))?.site_history.iter().rev();
    let mut sites = placements.filter_map(|placement| control_state.sites.get(placement.site));
    sites.find(|site| principal.can_access_site(&site.name)).map(|site| site.name.clone())
}

/// Returns the time zone of the site in which the robot of `request` was at its local time, among those that the caller may read.
fn find_time_zone(state: &AppState, principal: &Principal, request: &ExplainRequest) -> Result<String, HttpError> {
    let control_state = state.node.control.get_state();
    let robot = control_state.robots.get_by_name(get_robot_name(request));
    let history = Vec::from_iter(robot.into_iter().flat_map(|robot| &robot.site_history));
    let text = request.at.as_deref().or(request.since.as_deref()).unwrap_or_default();
    let (mut last_time_zone, mut time_zones) = ("UTC", BTreeMap::new());
    for (index, placement) in history.iter().enumerate() {
        let site = control_state.sites.get(placement.site).filter(|site| principal.can_access_site(&site.name));
        let Some(site) = site else { continue };
        last_time_zone = &site.time_zone;
        let start = if index == 0 { i64::MIN } else { placement.since };
        let stay = start..history.get(index + 1).map_or(i64::MAX, |next| next.since);
        let time = parse_instant("at", text, request.date.as_deref(), last_time_zone).ok();
        time_zones.extend(time.filter(|time| stay.contains(time)).map(|time| (time, last_time_zone)));
    }
    match Vec::from_iter(time_zones.into_values())[..] {
        [] => Ok(last_time_zone.into()),
        [time_zone] => Ok(time_zone.into()),
        [first, second, ..] => Err(HttpError::invalid_input(format!(
            "time {text:?} is ambiguous, because the robot moved from time zone {first} to {second}; add its UTC offset"
        ))),
    }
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
    let site = find_latest_site(&state, &principal, &request).unwrap_or_default();
    let queries = principal.admit_query(&state, &site).await?;
    let outcome = loop {
        let time_zone = find_time_zone(&state, &principal, &request)?;
        let outcome = queries.explain(convert_question(&request, &time_zone)?).await;
        // The query brings this node's registry up to date.
        if find_time_zone(&state, &principal, &request)? == time_zone {
            break outcome;
        }
    };
    // Only the answer tells at which sites its events were recorded.
    let events = outcome
        .iter()
        .flat_map(|(result, list)| list.get_ids().iter().map(|&id| result.get_answer().get_event_by_id(id)));
    let sites = events.flat_map(|event| event.robot_record().iter_sites(event.interval()));
    let actions = repeat_at_sites(Vec::from_iter(sites.filter(|site| principal.can_access_site(site))), &request)?;
    state.record_actions(&principal, "explain", actions).await?;
    let (result, list) = outcome?;
    if !request.proof {
        return Ok(respond_with_events(result, list));
    }
    let (&[first, .., last], true) = (list.get_ids(), request.other_event.is_some()) else {
        return Err(HttpError::invalid_input(
            "there is no proof to export: it needs two events that a hash path connects",
        ));
    };
    let issuer = queries.create_part_issuer(&principal.name, Default::default());
    let (result, log) = queries.export_path(result, [first, last], &state.node.transparency).await?;
    Ok(crate::query::respond_with_bundle(result, log, &issuer))
}

pub(crate) fn respond_with_events(result: cbb_query::QueryResult, list: cbb_query::EventList) -> Response {
    let headers = crate::query::describe_result(&result);
    let registry_version = result.get_answer().get_summary().registry_version;
    let degradation = list.lacks_replicas.then(|| Degradation { has_quorum: false, registry_version }.to_headers());
    ([(CONTENT_TYPE, "application/json")], headers, degradation, Body::from_stream(result.into_event_list(list)))
        .into_response()
}
