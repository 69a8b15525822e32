//! Cases: their notes, pins and bundles.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::cases::{
    AddCaseNote, CaseFilter, CaseInfo, CaseList, CaseQuery, CreateCase, CreatedCase, ExportCase, NameRequest,
    SAVED_AT_HEADER, SetCasePin,
};
use cbb_api::query::ResultCounts;
use cbb_api::warnings::encode_warnings;
use cbb_api::window::format_time;
use cbb_cases::{convert_hold, describe_case, is_last_copy, summarize_coverage};
use cbb_control_state::{Case, CaseChange, CaseCommand, CaseEvent, CaseNote, Command, ControlState, SavedBundle};
use cbb_query::{AncestorOptions, EventReference, QueryError, Question, ScopedEngine, Subject};
use cbb_server::build_trust_root;
use cbb_warning::Warning;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::history::{check_expired_robots, resolve_hold_selection};
use crate::lookup::find_site;
use crate::query::{audit_other_sites, respond_with_bundle};
use crate::state::{SiteActions, repeat_at_sites};
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_cases, create_case))
        .routes(routes!(show_case))
        .routes(routes!(add_note))
        .routes(routes!(set_pin))
        .routes(routes!(export_case))
        .routes(routes!(close_case))
}

/// Returns the case `name`, if the caller has `permission` at its site.
fn find_case(
    registry: &ControlState,
    principal: &Principal,
    permission: Permission,
    name: &str,
) -> Result<Arc<Case>, HttpError> {
    principal.authorize_any_site(permission)?;
    let case = registry.cases.get(name);
    let case =
        case.ok_or_else(|| HttpError::not_found(format!("unknown case {name:?}; `cbb case list` shows the cases")))?;
    principal.authorize_owner(permission, &case.site, &format!("case {name:?}"))?;
    Ok(case.clone())
}

fn describe_current_case(state: &AppState, principal: &Principal, name: &str) -> Result<CaseInfo, HttpError> {
    let registry = state.node.control.get_state();
    let case = find_case(&registry, principal, Permission::Investigate, name)?;
    Ok(describe_case(&registry, &case, &state.node.bundle_stores.list_stores(), false))
}

/// Audits `action` and responds with `document`, unless the caller has it already. So a page can poll without
/// filling the audit log.
async fn respond_if_changed(
    state: &AppState,
    principal: &Principal,
    (action, actions): (&str, SiteActions),
    known_tag: Option<&str>,
    document: impl Serialize,
) -> Result<Response, HttpError> {
    let body = serde_json::to_vec(&document).map_err(HttpError::internal)?;
    let tag = format!("\"{}\"", &cbb_crypto::sha256(&[&body]).to_string()[..32]);
    if known_tag == Some(&tag) {
        return Ok(StatusCode::NO_CONTENT.into_response());
    }
    state.record_actions(principal, action, actions).await?;
    Ok(([(header::CONTENT_TYPE, "application/json"), (header::ETAG, &tag)], body).into_response())
}

/// Lists the cases of the caller's sites.
#[utoipa::path(get, path = "/v1/cases", tag = "cases", params(CaseFilter), responses((status = 200, body = CaseList), (status = 204)))]
async fn list_cases(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<CaseFilter>,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    filter.site.as_deref().map(|site| principal.authorize_site(Permission::Investigate, site)).transpose()?;
    let (registry, stores) = (state.get_recent_state().await, state.node.bundle_stores.list_stores());
    let is_at_site = |case: &Case| filter.site.as_ref().is_none_or(|site| *site == case.site);
    let mut cases =
        Vec::from_iter(registry.cases.iter().filter(|case| {
            principal.can_access_site(&case.site) && is_at_site(case) && (filter.all || case.is_open())
        }));
    filter.site.as_deref().filter(|_| cases.is_empty()).map(|site| find_site(&registry, site)).transpose()?;
    cases.sort_by_key(|case| (case.opened_at, case.selection.from));
    let cases = cases.into_iter().map(|case| describe_case(&registry, case, &stores, filter.brief)).collect();
    let sites = filter.site.as_ref().map_or_else(|| principal.sites.iter().collect(), |site| vec![site]);
    let actions = repeat_at_sites(sites, &serde_json::json!({"all": filter.all}))?;
    respond_if_changed(&state, &principal, ("case.list", actions), filter.known_tag.as_deref(), CaseList { cases })
        .await
}

/// Returns one case, with its matches, notes and pins.
#[utoipa::path(get, path = "/v1/cases/show", tag = "cases", params(CaseQuery), responses((status = 200, body = CaseInfo), (status = 204)))]
async fn show_case(
    State(state): State<AppState>,
    principal: Principal,
    Query(CaseQuery { name, known_tag }): Query<CaseQuery>,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    state.get_recent_state().await;
    let case = describe_current_case(&state, &principal, &name)?;
    let actions = repeat_at_sites([&case.site], &NameRequest { name })?;
    respond_if_changed(&state, &principal, ("case.show", actions), known_tag.as_deref(), case).await
}

/// Opens a case, which holds its selection and saves its bundle.
#[utoipa::path(post, path = "/v1/cases", tag = "cases", request_body = CreateCase, responses((status = 200, body = CreatedCase)))]
async fn create_case(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateCase>,
) -> Result<Json<CreatedCase>, HttpError> {
    let selection = resolve_hold_selection(&state, &principal, &request.selection).await?;
    let (name, site, time) = (&request.name, &request.selection.site, state.node.get_wall_time());
    let case = Case {
        name: name.clone(),
        id: u64::from_le_bytes(state.node.platform.generate_random()),
        site: site.clone(),
        selection: selection.clone(),
        selected_at: time,
        owner: principal.name.clone(),
        scope: principal.sites.clone(),
        opened_at: time,
        ..Case::default()
    };
    let command = Command::Case(CaseCommand::Open(Box::new(case)));
    state.propose_audited(&principal, "case.create", Some(site), &request, command).await?;
    let expired_robots = check_expired_robots(&state, &format!("the hold of case {name:?}"), selection).await?;
    Ok(Json(CreatedCase { case: describe_current_case(&state, &principal, name)?, expired_robots }))
}

/// Returns the event that `text` names. Everyone who works on `case` will see it, so it must be of that site.
async fn find_event(state: &AppState, principal: &Principal, case: &Case, text: &str) -> Result<CaseEvent, HttpError> {
    let reference: EventReference = text.parse()?;
    // After a disaster, only the saved bundle can have these events.
    let known_events = case.matches.iter().map(|other_match| &other_match.event).chain(&case.pins);
    let mut known_events = known_events.filter(|event| reference.matches(&event.robot, event.sequence, &event.hash));
    if let Some(event) = known_events.next().filter(|first| known_events.all(|other| other == *first)) {
        return Ok(event.clone());
    }
    let options = AncestorOptions { limit: 1, since: None, types: Vec::new(), is_folded: false };
    let question = Question::from_subject(Subject::Event(reference.clone()), options)?;
    let (result, _) = principal.open_queries(state).explain(question).await?;
    let event = reference.resolve(result.get_answer())?;
    // A retained event stays in force at a robot's later sites.
    let mut site_intervals = event.robot_record().iter_site_intervals().filter(|(site, _)| *site == case.site);
    if !site_intervals.any(|(_, window)| event.interval().overlaps(window) || event.is_retained()) {
        return Err(HttpError::invalid_input(format!("event {text} is not of site {:?}", case.site)));
    }
    Ok(CaseEvent { robot: event.robot().to_owned(), sequence: event.sequence(), hash: event.hash() })
}

/// Appends a note to an open case.
#[utoipa::path(post, path = "/v1/cases/notes", tag = "cases", request_body = AddCaseNote, responses((status = 200, body = CaseInfo)))]
async fn add_note(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<AddCaseNote>,
) -> Result<Json<CaseInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let case = find_case(&*state.get_confirmed_state().await?, &principal, Permission::ManageHolds, &request.name)?;
    let event = match &request.event {
        Some(text) => Some(find_event(&state, &principal, &case, text).await?),
        None => None,
    };
    let note = CaseNote {
        author: principal.name.clone(),
        time: state.node.get_wall_time(),
        text: request.text.clone(),
        event,
    };
    let command = Command::Case(CaseCommand::Change(case.name.clone(), CaseChange::AddNote(note)));
    state.propose_audited(&principal, "case.note", Some(&case.site), &request, command).await?;
    describe_current_case(&state, &principal, &case.name).map(Json)
}

/// Pins an event in an open case, or removes the pin.
#[utoipa::path(post, path = "/v1/cases/pins", tag = "cases", request_body = SetCasePin, responses((status = 200, body = CaseInfo)))]
async fn set_pin(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SetCasePin>,
) -> Result<Json<CaseInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let case = find_case(&*state.get_confirmed_state().await?, &principal, Permission::ManageHolds, &request.name)?;
    let event = find_event(&state, &principal, &case, &request.event).await?;
    let change = CaseChange::SetPin { event, is_pinned: request.pinned };
    let command = Command::Case(CaseCommand::Change(case.name.clone(), change));
    state.propose_audited(&principal, "case.pin", Some(&case.site), &request, command).await?;
    describe_current_case(&state, &principal, &case.name).map(Json)
}

/// Closes a case, which releases its hold and deletes its saved bundle. Only its owner or an administrator may.
#[utoipa::path(post, path = "/v1/cases/close", tag = "cases", request_body = NameRequest, responses((status = 200, body = CaseInfo)))]
async fn close_case(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<NameRequest>,
) -> Result<Json<CaseInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let case = find_case(&*state.get_confirmed_state().await?, &principal, Permission::ManageHolds, &request.name)?;
    principal.authorize_creator(&case.owner, &format!("case {:?}", case.name))?;
    let command = Command::Case(CaseCommand::Close { name: case.name.clone(), time: state.node.get_wall_time() });
    state.propose_audited(&principal, "case.close", Some(&case.site), &request, command).await?;
    describe_current_case(&state, &principal, &case.name).map(Json)
}

async fn respond_with_saved_bundle(state: &AppState, case: &Case, bundle: &SavedBundle) -> Result<Response, HttpError> {
    let file = state.node.bundle_stores.read_bundle(case).await.map_err(|cause| {
        HttpError::unavailable(format!("cannot read the saved bundle of case {:?}: {cause}", case.name))
    })?;
    let warnings: Vec<Warning> = serde_json::from_str(&bundle.warnings).map_err(HttpError::internal)?;
    let cbb_control_state::CaseCoverage { event_count, covered_count, incomplete_count, .. } = bundle.coverage;
    let counts = ResultCounts { event_count, covered_count, incomplete_count }.to_headers();
    let headers = (counts, encode_warnings(&warnings), [(SAVED_AT_HEADER, format_time(bundle.saved_at))]);
    Ok((headers, file).into_response())
}

/// Whether the saved bundle of `case` is readable, and has an event that the cluster can lack.
async fn has_lost_saved_events(state: &AppState, registry: &ControlState, queries: &ScopedEngine, case: &Case) -> bool {
    let Ok(file) = state.node.bundle_stores.read_bundle(case).await else { return false };
    is_last_copy(&state.node.platform, queries, file, build_trust_root(registry)).await
}

/// Streams the bundle of a case. That is a new export, or the saved bundle if the cluster has lost a part of it.
#[utoipa::path(post, path = "/v1/cases/export", tag = "cases", request_body = ExportCase, responses((status = 200, content_type = "application/octet-stream")))]
async fn export_case(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ExportCase>,
) -> Result<Response, HttpError> {
    principal.authorize_any_site(Permission::Investigate)?;
    let registry = state.get_recent_state().await;
    let case = find_case(&registry, &principal, Permission::Investigate, &request.name)?;
    // The saved bundle can have events of each site of the case's scope.
    let may_read_saved = principal.sites.is_empty() || !case.scope.is_empty() && case.scope.is_subset(&principal.sites);
    if request.saved && !may_read_saved {
        let message =
            format!("the saved bundle of case {:?} can have events of other sites; ask {:?}", case.name, case.owner);
        return Err(HttpError::new(ErrorCode::Forbidden, message));
    }
    let saved = case.bundle.as_ref().filter(|_| case.is_open() && may_read_saved);
    if request.saved && saved.is_none() {
        return Err(HttpError::new(ErrorCode::Conflict, format!("case {:?} has no saved bundle", case.name)));
    }
    let queries = principal.admit_query(&state, &case.site).await?;
    state.record_audit(&principal, "case.export", Some(&case.site), &request).await?;
    if !request.saved && (saved.is_none() || registry.sites.get(case.selection.site).is_some()) {
        match queries.run_export(convert_hold(&registry, &case.selection), None, &state.node.transparency).await {
            Ok((result, sources)) => {
                let coverage = summarize_coverage(&registry, &case, result.get_answer(), &sources);
                if saved.is_none_or(|bundle| coverage.supersedes(&bundle.coverage))
                    && (saved.is_none_or(|bundle| coverage.is_equivalent(&bundle.coverage))
                        || !has_lost_saved_events(&state, &registry, &queries, &case).await)
                {
                    audit_other_sites(&state, &principal, "case.export", result.get_answer()).await?;
                    let issuer = queries.create_part_issuer(&principal.name, Default::default());
                    return Ok(respond_with_bundle(result, sources, &issuer));
                }
            }
            Err(error) if saved.is_none() || matches!(error, QueryError::Overloaded(_)) => return Err(error.into()),
            Err(error) => tracing::warn!(case = case.name, %error, "serving the saved bundle of a case"),
        }
    }
    drop(queries);
    respond_with_saved_bundle(&state, &case, saved.expect("each other request has returned")).await
}
