//! Triggers, and the destinations that their webhooks may have.

use axum::extract::State;
use cbb_api::access::{Permission, Role};
use cbb_api::cases::{CreateTrigger, CreatedTrigger, NameRequest, SetWebhookDestination, TriggerInfo, TriggerList};
use cbb_api::external::parse_secure_url;
use cbb_cases::describe_trigger;
use cbb_control_state::{
    Command, CommandError, ControlState, Precondition, Trigger, TriggerCommand, TriggerProgress, TriggerRule,
    TriggerWebhook,
};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_query::StreamFilter;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::find_site;
use crate::state::{SiteActions, repeat_at_sites};
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_triggers, create_trigger))
        .routes(routes!(delete_trigger))
        .routes(routes!(set_webhook_destination))
}

/// Returns the sites to which `trigger` is restricted; empty means all.
fn list_sites(trigger: &Trigger) -> Vec<&String> {
    trigger.rule.site.as_ref().map_or_else(|| trigger.scope.iter().collect(), |site| vec![site])
}

/// Returns the audit entries of an act on `trigger`. They name only the origin of its webhook.
fn describe_action(
    registry: &ControlState,
    principal: &Principal,
    trigger: &Trigger,
) -> Result<SiteActions, HttpError> {
    let TriggerInfo { name, types, site, fields, before_seconds, after_seconds, radius, webhook, .. } =
        describe_trigger(registry, trigger, &principal.get_scope());
    let details = CreateTrigger { name, types, site, fields, before_seconds, after_seconds, radius, webhook };
    repeat_at_sites(list_sites(trigger), &details)
}

fn describe_triggers(registry: &ControlState, principal: &Principal) -> TriggerList {
    let triggers = (registry.triggers.iter())
        .filter(|trigger| principal.sites.is_empty() || principal.sites.iter().any(|site| trigger.reads_site(site)));
    TriggerList {
        triggers: triggers.map(|trigger| describe_trigger(registry, trigger, &principal.get_scope())).collect(),
        webhook_destinations: registry.triggers.webhook_origins.iter().cloned().collect(),
    }
}

/// Lists the triggers that read one of the caller's sites.
#[utoipa::path(get, path = "/v1/triggers", tag = "cases", responses((status = 200, body = TriggerList)))]
async fn list_triggers(State(state): State<AppState>, principal: Principal) -> Result<Json<TriggerList>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    state
        .record_actions(&principal, "trigger.list", repeat_at_sites(&principal.sites, &serde_json::json!({}))?)
        .await?;
    Ok(Json(describe_triggers(&*state.get_recent_state().await, &principal)))
}

fn convert_webhook(registry: &ControlState, principal: &Principal, url: &str) -> Result<TriggerWebhook, HttpError> {
    let parsed = parse_secure_url(url).map_err(|cause| CommandError::invalid("webhook", cause))?;
    let is_approved = principal.role == Role::Administrator && principal.sites.is_empty();
    let webhook = TriggerWebhook { url: url.to_owned(), origin: parsed.origin().ascii_serialization(), is_approved };
    if registry.triggers.allows_webhook(&webhook) {
        return Ok(webhook);
    }
    let message = format!(
        "webhooks to {0} are not allowed; an administrator can run `cbb trigger allow-webhook {0}`",
        webhook.origin
    );
    Err(HttpError::new(cbb_api::ErrorCode::Forbidden, message))
}

/// Opens a case for each matching event that is saved from now on.
#[utoipa::path(post, path = "/v1/triggers", tag = "cases", request_body = CreateTrigger, responses((status = 200, body = CreatedTrigger)))]
async fn create_trigger(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateTrigger>,
) -> Result<Json<CreatedTrigger>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    request.site.as_deref().map(|site| principal.authorize_site(Permission::ManageHolds, site)).transpose()?;
    let registry = state.get_confirmed_state().await?;
    request.site.as_deref().map(|site| find_site(&registry, site)).transpose()?;
    StreamFilter::new(request.site.clone(), Vec::new(), request.types.clone(), &request.fields, false)?;
    let convert_seconds = |seconds: f64| (seconds * NANOSECONDS_PER_SECOND as f64).round() as i64;
    let rule = TriggerRule {
        types: request.types.clone(),
        site: request.site,
        fields: request.fields,
        before_ns: convert_seconds(request.before_seconds),
        after_ns: convert_seconds(request.after_seconds),
        radius: request.radius,
        webhook: request.webhook.map(|url| convert_webhook(&registry, &principal, &url)).transpose()?,
    };
    let queries = principal.open_queries(&state);
    // The answer would tell a user of some sites what the robots of the others record.
    let checked_types = if principal.sites.is_empty() { request.types } else { Vec::new() };
    let unrecorded_types = queries.list_unrecorded_types(checked_types).await?;
    let time = state.get_confirmed_time().await?;
    let cursor = queries.create_stream_cursor(&state.node.transparency, None).await?.to_string();
    let trigger = Trigger {
        name: request.name,
        id: u64::from_le_bytes(state.node.platform.generate_random()),
        rule,
        owner: principal.name.clone(),
        scope: principal.sites.clone(),
        created_at: time,
        progress: TriggerProgress { cursor, read_until: time, ..TriggerProgress::default() },
    };
    let actions = describe_action(&registry, &principal, &trigger)?;
    let command = Command::Trigger(TriggerCommand::Create(Box::new(trigger.clone())));
    state.propose_audited_actions(&principal, "trigger.create", actions, command).await?;
    let registry = state.node.control.get_state();
    let trigger = registry.triggers.get(&trigger.name).map_or(&trigger, |committed| committed);
    Ok(Json(CreatedTrigger { trigger: describe_trigger(&registry, trigger, &principal.get_scope()), unrecorded_types }))
}

/// Deletes a trigger. Its cases stay. Only its owner or an administrator of all its sites may.
#[utoipa::path(post, path = "/v1/triggers/delete", tag = "cases", request_body = NameRequest, responses((status = 200, body = TriggerInfo)))]
async fn delete_trigger(
    State(state): State<AppState>,
    principal: Principal,
    Json(NameRequest { name }): Json<NameRequest>,
) -> Result<Json<TriggerInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageHolds)?;
    let (registry, subject) = (state.get_confirmed_state().await?, format!("trigger {name:?}"));
    let trigger = registry.triggers.get(&name).ok_or_else(|| CommandError::not_found("trigger", &name))?;
    if list_sites(trigger).is_empty() {
        principal.authorize_all_sites(Permission::ManageHolds)?;
    }
    for site in list_sites(trigger) {
        principal.authorize_owner(Permission::ManageHolds, site, &subject)?;
    }
    principal.authorize_creator(&trigger.owner, &subject)?;
    let actions = describe_action(&registry, &principal, trigger)?;
    let precondition = Precondition::TriggerHasId { name: name.clone(), id: trigger.id };
    let command = Command::Trigger(TriggerCommand::Delete { name }).require([precondition]);
    state.propose_audited_actions(&principal, "trigger.delete", actions, command).await?;
    Ok(Json(describe_trigger(&registry, trigger, &principal.get_scope())))
}

/// Allows or forbids the webhooks of every user's triggers to one scheme, host and port.
#[utoipa::path(post, path = "/v1/triggers/destinations", tag = "cases", request_body = SetWebhookDestination, responses((status = 200, body = TriggerList)))]
async fn set_webhook_destination(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SetWebhookDestination>,
) -> Result<Json<TriggerList>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let url = parse_secure_url(&request.destination).map_err(|cause| CommandError::invalid("destination", cause))?;
    let origin = url.origin().ascii_serialization();
    // An administrator who names a path would expect that only that path is allowed.
    if url.as_str().trim_end_matches('/') != origin {
        return Err(
            CommandError::invalid("destination", format!("name only its scheme, host and port: {origin}")).into()
        );
    }
    let command = Command::Trigger(TriggerCommand::SetWebhookOrigin { origin, is_allowed: request.allowed });
    state.propose_audited(&principal, "trigger.set_destination", None, &request, command).await?;
    Ok(Json(describe_triggers(&state.node.control.get_state(), &principal)))
}
