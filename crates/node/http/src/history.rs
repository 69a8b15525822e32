//! Holds, retention, and jobs on stored history.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::erasure::ErasureInfo;
use cbb_api::history::{
    ChangeRetention, CreateHold, CreatedHold, ExpiryInfo, HoldInfo, HoldList, JobId, JobKind, JobStatus, ReleaseHold,
    ReleaseWithheld, RetentionPolicy, SiteRules, StartJob,
};
use cbb_api::query::SelectionRequest;
use cbb_api::window::format_time;
use cbb_cases::describe_selection;
use cbb_control_state::{
    CASE_HOLD_PREFIX, Command, CommandError, ControlState, Hold, HoldCommand, HoldSelection, create_expiry_commands,
};
use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_query::QueryError;
use cbb_server::history::jobs::poll_job;
use cbb_server::history::{create_rule_command, find_retention_pause, list_expired_robots};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::{find_robot, find_site};
use crate::query::{check_window, resolve_selection};
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_holds, create_hold))
        .routes(routes!(release_hold))
        .routes(routes!(get_retention, change_retention))
        .routes(routes!(release_withheld))
        .routes(routes!(get_job, start_job))
}

fn describe_hold(state: &ControlState, hold: &Hold) -> HoldInfo {
    HoldInfo {
        name: hold.name.clone(),
        selection: describe_selection(state, &hold.selection),
        reason: hold.reason.clone(),
        created_by: hold.created_by.clone(),
        created_at: format_time(hold.created_at),
        released_at: hold.released_at.map(format_time),
    }
}

/// Returns the hold `name`, if the caller has access to its site.
fn find_hold(state: &ControlState, principal: &Principal, name: &str) -> Result<HoldInfo, HttpError> {
    let hold = state.iter_holds().find(|hold| hold.name == name);
    let hold = describe_hold(state, &*hold.ok_or_else(|| CommandError::not_found("hold", name))?);
    principal.authorize_owner(Permission::ManageHolds, &hold.selection.site, &format!("hold {name:?}"))?;
    Ok(hold)
}

/// Lists the holds of the caller's sites, and those of their cases.
#[utoipa::path(get, path = "/v1/holds", tag = "history", responses((status = 200, body = HoldList)))]
async fn list_holds(State(state): State<AppState>, principal: Principal) -> Result<Json<HoldList>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let registry = state.get_recent_state().await;
    let holds = registry.iter_holds().map(|hold| describe_hold(&registry, &hold));
    let holds = holds.filter(|hold| principal.can_access_site(&hold.selection.site));
    Ok(Json(HoldList { holds: holds.collect() }))
}

/// Authorizes `request` for a hold or a case, and refuses the names that a query refuses.
pub(crate) async fn resolve_hold_selection(
    state: &AppState,
    principal: &Principal,
    request: &SelectionRequest,
) -> Result<HoldSelection, HttpError> {
    let selection = resolve_selection(state, principal, Permission::ManageHolds, request).await?;
    // A hold with a misspelt robot or zone would keep nothing.
    match principal.open_queries(state).without_deferred_payloads().run_query_in_memory(selection.clone()).await {
        Ok(_) | Err(QueryError::TooLarge { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    check_window(state, request, selection.window())?;
    Ok(HoldSelection {
        site: find_site(&state.node.control.get_state(), &selection.site)?.id,
        from: selection.from,
        to: selection.to,
        zones: selection.zones,
        near: selection.near.map(|circle| [circle.x, circle.y, circle.radius]),
        robots: selection.robots,
        types: selection.types,
    })
}

/// Returns the robots of which a part of the committed `selection` of `subject` had already expired.
pub(crate) async fn check_expired_robots(
    state: &AppState,
    subject: &str,
    selection: HoldSelection,
) -> Result<Vec<String>, HttpError> {
    list_expired_robots(&state.node, selection).await.map(Vec::from_iter).map_err(|cause| {
        HttpError::unavailable(format!("{subject} is in force, but a part may have expired before it: {cause}"))
    })
}

/// Keeps a selection, and everything that its bundle needs, whatever the retention rules.
#[utoipa::path(post, path = "/v1/holds", tag = "history", request_body = CreateHold, responses((status = 200, body = CreatedHold)))]
async fn create_hold(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateHold>,
) -> Result<Json<CreatedHold>, HttpError> {
    let selection = resolve_hold_selection(&state, &principal, &request.selection).await?;
    if request.name.starts_with(CASE_HOLD_PREFIX) {
        return Err(HttpError::invalid_input(format!(
            "names that start with {CASE_HOLD_PREFIX:?} are reserved for cases"
        )));
    }
    let hold = Hold {
        name: request.name.clone(),
        selection,
        reason: request.reason.clone(),
        created_by: principal.name.clone(),
        created_at: state.node.get_wall_time(),
        released_at: None,
    };
    let command = Command::Hold(HoldCommand::Create(Box::new(hold.clone())));
    state.propose_audited(&principal, "hold.create", Some(&request.selection.site), &request, command).await?;
    let expired_robots = check_expired_robots(&state, &format!("hold {:?}", hold.name), hold.selection).await?;
    Ok(Json(CreatedHold {
        hold: find_hold(&state.node.control.get_state(), &principal, &request.name)?,
        expired_robots,
    }))
}

/// Ends a hold, so that retention applies to its data again. Only its creator or an administrator may.
#[utoipa::path(post, path = "/v1/holds/release", tag = "history", request_body = ReleaseHold, responses((status = 200, body = HoldInfo)))]
async fn release_hold(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ReleaseHold>,
) -> Result<Json<HoldInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let registry = state.get_confirmed_state().await?;
    let HoldInfo { selection: SelectionRequest { site, .. }, created_by, .. } =
        find_hold(&registry, &principal, &request.name)?;
    principal.authorize_creator(&created_by, &format!("hold {:?}", request.name))?;
    if let Some(case) =
        request.name.strip_prefix(CASE_HOLD_PREFIX).filter(|_| registry.holds.get(&request.name).is_none())
    {
        return Err(
            CommandError::Conflict(format!("the hold belongs to case {case:?}; `cbb case close` ends it")).into()
        );
    }
    let (name, time) = (request.name.clone(), state.node.get_wall_time());
    let command = Command::Hold(HoldCommand::Release { name, time });
    state.propose_audited(&principal, "hold.release", Some(&site), &request, command).await?;
    Ok(Json(find_hold(&state.node.control.get_state(), &principal, &request.name)?))
}

fn describe_retention(state: &ControlState, principal: &Principal, time: i64) -> RetentionPolicy {
    let sites = state.site_retention.iter().filter(|(_, own)| !own.rules.is_empty()).filter_map(|(id, own)| {
        let name = &state.sites.get(*id).filter(|site| principal.can_access_site(&site.name))?.name;
        let type_max_age_seconds = own.rules.type_max_ages.clone();
        Some((name.clone(), SiteRules { type_max_age_seconds, default_max_age_seconds: own.rules.default_max_age }))
    });
    let mut erasures = Vec::from_iter(state.erasures.iter().map(|(erasure, _)| ErasureInfo {
        selection: describe_selection(state, &erasure.selection),
        reason: erasure.reason.clone(),
        created_by: erasure.created_by.clone(),
        created_at: format_time(erasure.created_at),
    }));
    erasures.retain(|erasure| principal.authorize_site(Permission::Administer, &erasure.selection.site).is_ok());
    erasures.sort_by(|left, right| left.created_at.cmp(&right.created_at));
    let expiries = state.retention.expiries.iter().map(|expiry| ExpiryInfo {
        time: format_time(expiry.time),
        shard: expiry.shard.0,
        node: expiry.node.0,
        redacted_events: expiry.redacted_events,
        deleted_entries: expiry.deleted_entries,
        catalog_digest: expiry.catalog_digest.to_string(),
    });
    RetentionPolicy {
        type_max_age_seconds: state.retention.rules.type_max_ages.clone(),
        default_max_age_seconds: state.retention.rules.default_max_age,
        sites: sites.collect(),
        erasures,
        scheduled_from: state.find_grace_end(time).map(format_time),
        paused_until: find_retention_pause(state, time).map(format_time),
        unrecorded_types: Vec::new(),
        expiries: expiries.collect(),
    }
}

/// Returns the retention rules, and what they deleted last.
#[utoipa::path(get, path = "/v1/retention", tag = "history", responses((status = 200, body = RetentionPolicy)))]
async fn get_retention(
    State(state): State<AppState>,
    principal: Principal,
) -> Result<Json<RetentionPolicy>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    Ok(Json(describe_retention(&*state.get_recent_state().await, &principal, state.node.get_wall_time())))
}

/// Fails unless `principal` may make the change of `request`, and its dry run. Returns its new types that no robot has recorded.
async fn check_rule_change(
    state: &AppState,
    principal: &Principal,
    request: &ChangeRetention,
) -> Result<Vec<String>, HttpError> {
    // A pass, and the counts of its dry run, concern all sites.
    principal.authorize_all_sites(Permission::Administer)?;
    let registry = state.get_confirmed_state().await?;
    ControlState::clone(&registry).apply(create_rule_command(&registry, request, 0)?)?;
    let site = request.site.as_ref().and_then(|name| registry.sites.get_by_name(name));
    let rules = registry.resolve_rules(site.map(|site| site.id));
    let is_new = |name: &&String| request.max_age_seconds.is_some() && !rules.type_max_ages.contains_key(*name);
    let new_types = request.types.iter().filter(is_new).cloned().collect();
    let unrecorded_types = principal.open_queries(state).list_unrecorded_types(new_types).await?;
    // A new cluster gets its rules before its first event.
    let has_history = registry.robots.iter().any(|robot| !robot.is_recorder && !robot.chains.is_empty());
    if has_history && !unrecorded_types.is_empty() && !request.allow_unrecorded_types {
        let reason = format!(
            "no robot has recorded {unrecorded_types:?}, so the rule would apply to nothing; \
             give each type its own --type, or add --allow-unrecorded-types"
        );
        return Err(CommandError::invalid("event type", reason).into());
    }
    Ok(unrecorded_types)
}

/// Sets or removes retention rules, of the fleet or of one site.
#[utoipa::path(post, path = "/v1/retention", tag = "history", request_body = ChangeRetention, responses((status = 200, body = RetentionPolicy)))]
async fn change_retention(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ChangeRetention>,
) -> Result<Json<RetentionPolicy>, HttpError> {
    let unrecorded_types = check_rule_change(&state, &principal, &request).await?;
    // One slow clock must not shorten the grace period.
    let time = state.get_confirmed_time().await?;
    let command = create_rule_command(&state.node.control.get_state(), &request, time)?;
    state.propose_audited(&principal, "retention.change", request.site.as_deref(), &request, command).await?;
    let policy = describe_retention(&state.node.control.get_state(), &principal, time);
    Ok(Json(RetentionPolicy { unrecorded_types, ..policy }))
}

/// Serves the withheld records among `ranges` that have arrived so far.
pub(crate) async fn release_ranges(
    state: &AppState,
    ranges: impl IntoIterator<Item = (ChainId, SequenceSet)>,
) -> Result<(), HttpError> {
    // A receipt is an upper bound on the time, by the clock of another node.
    let time = state.get_confirmed_time().await?.saturating_add(cbb_query::RECEIPT_MARGIN_NS);
    let registry = state.get_confirmed_state().await?;
    let changes =
        ranges.into_iter().flat_map(|(chain, sequences)| registry.list_release_changes(chain, &sequences, time));
    for command in create_expiry_commands(None, &Vec::from_iter(changes)) {
        state.node.control.propose(command).await?;
    }
    Ok(())
}

/// Serves the payloads that a robot has uploaded so far for sequences that had already expired.
#[utoipa::path(post, path = "/v1/retention/release", tag = "history", request_body = ReleaseWithheld, responses((status = 200, body = RetentionPolicy)))]
async fn release_withheld(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ReleaseWithheld>,
) -> Result<Json<RetentionPolicy>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let registry = state.get_confirmed_state().await?;
    let chains = find_robot(&registry, &request.robot)?.chains.clone();
    state.record_audit(&principal, "retention.release", None, &request).await?;
    release_ranges(&state, chains.iter().map(|chain| (chain.id, SequenceSet::from_iter([SequenceRange::ALL])))).await?;
    Ok(Json(describe_retention(&state.node.control.get_state(), &principal, state.node.get_wall_time())))
}

/// Starts a scrub, an archiving pass or a retention pass on every node.
#[utoipa::path(post, path = "/v1/storage/jobs", tag = "history", request_body = StartJob, responses((status = 200, body = JobStatus)))]
async fn start_job(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<StartJob>,
) -> Result<Json<JobStatus>, HttpError> {
    principal.authorize_all_sites(match request.kind {
        JobKind::Expire | JobKind::PreviewExpiry { .. } => Permission::Administer,
        JobKind::Scrub | JobKind::Archive { .. } | JobKind::ReleaseCopies => Permission::ManageNodes,
    })?;
    if let JobKind::PreviewExpiry { change: Some(change) } = &request.kind {
        check_rule_change(&state, &principal, change).await?;
    }
    state.record_audit(&principal, "storage.start_job", None, &request).await?;
    Ok(Json(poll_job(&state.node, request.id, Some(request.kind)).await))
}

/// Returns the progress of a job.
#[utoipa::path(get, path = "/v1/storage/jobs", tag = "history", params(JobId), responses((status = 200, body = JobStatus)))]
async fn get_job(
    State(state): State<AppState>,
    principal: Principal,
    Query(JobId { id }): Query<JobId>,
) -> Result<Json<JobStatus>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    Ok(Json(poll_job(&state.node, id, None).await))
}
