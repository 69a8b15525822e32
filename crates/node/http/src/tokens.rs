//! Creation, listing and revocation of tokens.

use std::collections::BTreeSet;

use axum::extract::State;
use cbb_api::access::{
    CallerInfo, CreateApiToken, CreateEnrollmentTokens, CreateJoinToken, CreatedToken, CreatedTokens,
    MAX_TOKEN_LIFETIME_SECONDS, Permission, RevokeToken, Role, TokenInfo, TokenList,
};
use cbb_api::window::format_time;
use cbb_control_state::{AccessCommand, AccessToken, Command, Grant};
use cbb_server::bootstrap::list_endpoints;
use cbb_server::credentials::{TokenSecret, format_token_id};
use cbb_server::revocations::Credential;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::enrollment::{authorize_placements, check_placement};
use crate::lookup::find_site;
use crate::state::{repeat_at_sites, split_by_site};
use crate::{AppState, HttpError, Json, Principal};

/// Tokens per command, which bounds the size of a Raft entry.
const TOKENS_PER_COMMAND: usize = 1000;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_caller))
        .routes(routes!(list_tokens, create_api_token))
        .routes(routes!(create_join_token))
        .routes(routes!(create_enrollment_tokens))
        .routes(routes!(revoke_token))
}

fn get_token_sites(token: &AccessToken) -> BTreeSet<String> {
    match &token.grant {
        Grant::Api { sites, .. } => sites.clone(),
        Grant::JoinNode => BTreeSet::new(),
        Grant::EnrollRobot { site, .. } => [site.clone()].into(),
    }
}

fn describe_token(token: &AccessToken, now: i64) -> TokenInfo {
    let grant = match &token.grant {
        Grant::Api { role, .. } => role.as_str(),
        Grant::JoinNode => "join",
        Grant::EnrollRobot { .. } => "enrollment",
    };
    let state = match token {
        AccessToken { used_by: Some(_), .. } => "used",
        AccessToken { revoked_at: Some(_), .. } => "revoked",
        _ if token.expires_at <= now => "expired",
        _ => "valid",
    };
    TokenInfo {
        id: format_token_id(&token.digest),
        name: token.name.clone(),
        grant: grant.to_owned(),
        sites: get_token_sites(token),
        state: state.to_owned(),
        created_by: token.created_by.clone(),
        expires_at: format_time(token.expires_at),
    }
}

/// Requires that `principal` may create or revoke `token`, which never reaches beyond its own sites.
fn authorize_token(principal: &Principal, token: &AccessToken) -> Result<(), HttpError> {
    let permission = match token.grant {
        Grant::EnrollRobot { .. } => Permission::ManageRobots,
        _ => Permission::Administer,
    };
    match get_token_sites(token) {
        sites if sites.is_empty() => principal.authorize_all_sites(permission),
        sites => sites.iter().try_for_each(|site| principal.authorize_owner(permission, site, "the token")),
    }
}

fn check_lifetime(lifetime_seconds: u64) -> Result<(), HttpError> {
    if !(1..=MAX_TOKEN_LIFETIME_SECONDS).contains(&lifetime_seconds) {
        return Err(HttpError::invalid_input(format!(
            "lifetime_seconds is {lifetime_seconds}; expected 1 to {MAX_TOKEN_LIFETIME_SECONDS} (366 days)"
        )));
    }
    Ok(())
}

async fn create_tokens(
    state: &AppState,
    principal: &Principal,
    grants: Vec<(&str, Grant)>,
    lifetime_seconds: u64,
) -> Result<Json<CreatedTokens>, HttpError> {
    check_lifetime(lifetime_seconds)?;
    // `TokenSecret::generate` reads the same clock, so the confirmation comes first and its error last.
    let time = state.get_confirmed_time().await;
    let generate =
        |(name, grant)| TokenSecret::generate(&state.node.platform, name, grant, &principal.name, lifetime_seconds);
    let (secrets, tokens): (Vec<_>, Vec<_>) = grants.into_iter().map(generate).unzip();
    tokens.iter().try_for_each(|token| authorize_token(principal, token))?;
    let time = time?;
    for tokens in tokens.chunks(TOKENS_PER_COMMAND) {
        let descriptions = tokens.iter().map(|token| (get_token_sites(token), describe_token(token, time)));
        let actions = split_by_site(descriptions, |tokens| json!({ "tokens": tokens }));
        let command = Command::Access(AccessCommand::CreateTokens { tokens: tokens.to_vec(), time });
        state.propose_audited_actions(principal, "token.create", actions, command).await?;
    }
    // A revocation that was committed meanwhile has missed the new tokens, so their secrets stay undisclosed.
    state.check_known_revocation(principal)?;
    let registry = state.node.control.get_state();
    let created = secrets.iter().zip(&tokens).map(|(secret, token)| CreatedToken {
        id: format_token_id(&token.digest),
        token: secret.format_credential(registry.version),
        expires_at: format_time(token.expires_at),
    });
    Ok(Json(CreatedTokens { tokens: created.collect(), endpoints: list_endpoints(&registry) }))
}

/// Returns the caller's name, role and sites.
#[utoipa::path(get, path = "/v1/caller", tag = "access", responses((status = 200, body = CallerInfo)))]
async fn get_caller(Principal { name, role, sites, .. }: Principal) -> Json<CallerInfo> {
    let [can_investigate, can_read_findings] =
        [Permission::Investigate, Permission::ReadFindings].map(|permission| role.has_permission(permission));
    Json(CallerInfo { name, role, sites, can_investigate, can_read_findings })
}

/// Creates an API token.
#[utoipa::path(post, path = "/v1/tokens", tag = "access", request_body = CreateApiToken, responses((status = 200, body = CreatedTokens)))]
async fn create_api_token(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateApiToken>,
) -> Result<Json<CreatedTokens>, HttpError> {
    principal.authorize_any_site(Permission::Administer)?;
    if request.name.contains(':') {
        return Err(HttpError::invalid_input(format!(
            "token name {:?} contains ':', which marks the names of OIDC users and nodes",
            request.name
        )));
    }
    let registry = state.get_confirmed_state().await?;
    for site in &request.sites {
        principal.authorize_site(Permission::Administer, site)?;
        find_site(&registry, site)?;
    }
    let grant = Grant::Api { role: request.role, sites: request.sites };
    create_tokens(&state, &principal, vec![(&request.name, grant)], request.lifetime_seconds).await
}

/// Creates a token with which one node joins the cluster.
#[utoipa::path(post, path = "/v1/tokens/join", tag = "access", request_body = CreateJoinToken, responses((status = 200, body = CreatedTokens)))]
async fn create_join_token(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateJoinToken>,
) -> Result<Json<CreatedTokens>, HttpError> {
    create_tokens(&state, &principal, vec![("node", Grant::JoinNode)], request.lifetime_seconds).await
}

/// Creates one enrolment token per robot.
#[utoipa::path(post, path = "/v1/tokens/enrollment", tag = "access", request_body = CreateEnrollmentTokens, responses((status = 200, body = CreatedTokens)))]
async fn create_enrollment_tokens(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<CreateEnrollmentTokens>,
) -> Result<Json<CreatedTokens>, HttpError> {
    authorize_placements(&principal, request.robots.iter().map(|robot| (&*robot.name, &*robot.site)))?;
    let registry = state.get_confirmed_state().await?;
    let mut grants = Vec::new();
    for robot in &request.robots {
        check_placement(&registry, &robot.name, &robot.site, request.replace)?;
        grants.push((&*robot.name, Grant::EnrollRobot { site: robot.site.clone(), replace: request.replace }));
    }
    if request.dry_run {
        check_lifetime(request.lifetime_seconds)?;
        return Ok(Json(CreatedTokens { tokens: Vec::new(), endpoints: list_endpoints(&registry) }));
    }
    create_tokens(&state, &principal, grants, request.lifetime_seconds).await
}

/// Lists the tokens that the caller could revoke, without their secrets.
#[utoipa::path(get, path = "/v1/tokens", tag = "access", responses((status = 200, body = TokenList)))]
async fn list_tokens(State(state): State<AppState>, principal: Principal) -> Result<Json<TokenList>, HttpError> {
    principal.authorize_any_site(Permission::ManageRobots)?;
    let (registry, now) = (state.get_recent_state().await, state.node.get_wall_time());
    let mut tokens: Vec<_> =
        registry.access.tokens.values().filter(|token| authorize_token(&principal, token).is_ok()).collect();
    tokens.sort_by_key(|token| token.created_at);
    Ok(Json(TokenList { tokens: tokens.iter().map(|token| describe_token(token, now)).collect() }))
}

/// Revokes a token.
#[utoipa::path(post, path = "/v1/tokens/revoke", tag = "access", request_body = RevokeToken, responses((status = 200, body = TokenInfo)))]
async fn revoke_token(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<RevokeToken>,
) -> Result<Json<TokenInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageRobots)?;
    let registry = state.get_confirmed_state().await?;
    let token = registry.access.tokens.values().find(|token| format_token_id(&token.digest) == request.id);
    let token = token.ok_or_else(|| {
        HttpError::not_found(format!(
            "unknown token id {:?}; `cbb token list` shows the ids",
            request.id.chars().take(16).collect::<String>()
        ))
    })?;
    authorize_token(&principal, token)?;
    let time = state.node.get_wall_time();
    let revoked = describe_token(&AccessToken { revoked_at: Some(time), ..AccessToken::clone(token) }, time);
    let command = Command::Access(AccessCommand::RevokeToken { digest: token.digest, time });
    let actions = repeat_at_sites(&revoked.sites, &revoked)?;
    state.propose_audited_actions(&principal, "token.revoke", actions, command).await?;
    if matches!(token.grant, Grant::Api { role: Role::Administrator, .. }) {
        state.node.archive_revocation().await;
    }
    if !state.node.revocations.wait_for_majority(Credential::Token(token.digest)).await {
        return Err(HttpError::unavailable("the revocation is committed, but most voters have not applied it yet"));
    }
    Ok(Json(revoked))
}
