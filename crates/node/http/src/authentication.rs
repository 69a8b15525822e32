//! Turns a bearer credential into a [`Principal`] or a [`OneUseToken`], and limits each user's request rate.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use cbb_api::ErrorCode;
use cbb_api::access::Role;
use cbb_api::nodes::JOIN_PATH;
use cbb_api::robots::ENROLLMENT_PATH;
use cbb_api::window::format_time;
use cbb_control_state::{AccessToken, ControlState, Grant, format_node_principal};
use cbb_format::PublicKey;
use cbb_server::credentials::{TokenSecret, format_token_id, verify_node_credential};
use cbb_server::revocations::Credential;

use crate::oidc::Identification;
use crate::{AppState, HttpError, Principal};

/// How long a request waits for this node to learn a token that was just created.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

fn build_refusal(message: impl std::fmt::Display) -> HttpError {
    HttpError::new(ErrorCode::Unauthenticated, message)
}

fn get_credential(headers: &HeaderMap) -> Result<&str, HttpError> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, credential)) if scheme.eq_ignore_ascii_case("bearer") => Ok(credential.trim()),
        _ => Err(build_refusal(
            "no credential: set `token` in client.toml or run `cbb login`; a program sends the header `Authorization: Bearer TOKEN`",
        )),
    }
}

/// Refuses `credential` if this node, a peer that it reaches or the archive knows of its revocation.
async fn check_revocation(state: &AppState, credential: Credential) -> Result<(), HttpError> {
    state.node.wait_for_archived_revocations().await;
    let revocation = state.node.revocations.fetch_revocation(credential).await;
    revocation.map(build_refusal).map_or(Ok(()), Err)
}

/// Fails unless a revocation of `credential` would be known. Call it before disclosing a private key, which cannot be
/// taken back. A login has no `credential`.
pub(crate) async fn confirm_credential(state: &AppState, credential: Option<Credential>) -> Result<(), HttpError> {
    state.get_confirmed_state().await?;
    if !state.node.control.confirm_lineage().await {
        return Err(HttpError::unavailable(
            "no node has read the archive since a majority started, so a rollback can have undone a revocation",
        ));
    }
    match credential {
        Some(credential) => check_revocation(state, credential).await,
        None => Ok(()),
    }
}

/// Returns the token of `credential` if it is known, unexpired and not revoked.
async fn find_token(state: &AppState, credential: &str) -> Result<Arc<AccessToken>, HttpError> {
    let unknown = || build_refusal("unknown token: it is mistyped, expired or from another cluster");
    let (secret, version) = TokenSecret::parse_credential(credential).ok_or_else(unknown)?;
    let control = &state.node.control;
    let find = || control.get_state().access.tokens.get(&secret.compute_digest()).cloned();
    if find().is_none() && control.get_state().version < version {
        // Another node has just created the token, unless the current state lacks it too.
        let confirmation = tokio::time::timeout(CATCH_UP_TIMEOUT, state.get_confirmed_state()).await;
        confirmation.map_err(|_| {
            HttpError::unavailable("this node does not know the token, and cannot confirm that its state is current")
        })??;
    }
    let token = find().ok_or_else(unknown)?;
    let limit = state.node.config.http.limits.isolation_s;
    let is_isolated =
        state.node.revocations.get_isolation_time().is_some_and(|time| time.as_secs() >= limit.get().into());
    if is_isolated && token.revoked_at.is_none() {
        return Err(HttpError::unavailable(format!(
            "this node has had no leader for http.limits.isolation_s={limit}, so it cannot tell which tokens are revoked"
        )));
    }
    check_revocation(state, Credential::Token(token.digest)).await?;
    // An administrator must be able to end the gap, and a monitor to report it.
    let is_exempt = matches!(token.grant, Grant::Api { role: Role::Administrator | Role::Monitor, .. });
    if let Some(gap) =
        control.get_state().find_open_gap().filter(|gap| !is_exempt && token.created_at <= gap.detected_at)
    {
        return Err(build_refusal(format!(
            "a revocation of this token can have been lost in gap {}, because the cluster was rolled back; \
             ask an administrator for a new token",
            gap.id
        )));
    }
    if state.node.revocations.get_expiry_time() >= token.expires_at {
        let message = format!("the token expired at {}", format_time(token.expires_at));
        return Err(match state.node.get_confirmed_time() {
            Some(_) => build_refusal(message),
            None => HttpError::unavailable(format!("{message} by this node's clock, which no other node confirms")),
        });
    }
    Ok(token)
}

async fn identify_caller(state: &AppState, headers: &HeaderMap) -> Result<Identification, HttpError> {
    let credential = get_credential(headers)?;
    state.check_membership()?;
    state.node.wait_for_first_confirmation().await;
    let node = &state.node;
    if let Some(signer) = verify_node_credential(&node.control.get_state(), credential, node.get_wall_time()) {
        let credential = Credential::NodeKey(signer.id, signer.key.public_key);
        check_revocation(state, credential).await?;
        let principal = Principal {
            name: format_node_principal(&signer.name),
            credential: Some(credential),
            role: Role::Administrator,
            sites: Default::default(),
        };
        return Ok((principal, None));
    }
    if let Some(oidc) = state.oidc.as_ref().filter(|_| credential.contains('.')) {
        return oidc.verify_id_token(credential, node.revocations.get_expiry_time()).await;
    }
    let token = find_token(state, credential).await?;
    let is_api_token = matches!(token.grant, Grant::Api { .. });
    Ok((
        build_principal(&token),
        (!is_api_token).then(|| build_refusal("a join or enrolment token is not an API token")),
    ))
}

/// Fails unless the credential of a request that is still open would be accepted now.
pub(crate) async fn repeat_authentication(state: &AppState, headers: &HeaderMap) -> Result<(), HttpError> {
    identify_caller(state, headers).await?.1.map_or(Ok(()), Err)
}

fn build_principal(token: &AccessToken) -> Principal {
    let (name, role, sites) = match &token.grant {
        Grant::Api { role, sites } => (token.name.clone(), *role, sites.clone()),
        _ => (format!("token:{}", format_token_id(&token.digest)), Role::Monitor, Default::default()),
    };
    Principal { name, role, sites, credential: Some(Credential::Token(token.digest)) }
}

fn check_rate(state: &AppState, name: &String) -> Result<(), HttpError> {
    state.rate_limiter.check_key(name).map_err(|_| {
        let limit = state.node.config.http.limits.requests_per_second;
        HttpError::new(
            ErrorCode::RateLimited,
            format!("{name:?} exceeds http.limits.requests_per_second={limit}; retry later"),
        )
    })
}

/// Middleware that refuses a request without a valid credential before its body is read.
pub(crate) async fn authenticate_request(
    State(state): State<AppState>,
    mut request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let (principal, refusal) = identify_caller(&state, request.headers()).await.map_err(|mut error| {
        let oidc = state.oidc.as_ref().filter(|_| error.0.code == ErrorCode::Unauthenticated);
        error.0.login = oidc.map(|oidc| Box::new(oidc.get_login_settings()));
        error
    })?;
    check_rate(&state, &principal.name)?;
    let route = format!("{} {}", request.method(), request.uri().path());
    if let Some(refusal) = refusal {
        state.record_denial(&principal, &route).await?;
        return Err(refusal);
    }
    request.extensions_mut().insert(principal.clone());
    let response = next.run(request).await;
    if response.status() == StatusCode::FORBIDDEN {
        state.record_denial(&principal, &route).await?;
    }
    Ok(response)
}

/// A valid join or enrolment token, on the route for its kind. The control state decides whether it is already used.
pub(crate) struct OneUseToken(pub(crate) Arc<AccessToken>);

impl OneUseToken {
    /// Returns the caller as the audit log names it.
    pub(crate) fn to_principal(&self) -> Principal {
        build_principal(&self.0)
    }

    /// Returns the key on which `registry` shows the token as spent.
    pub(crate) fn find_spending_key(&self, registry: &ControlState) -> Option<PublicKey> {
        registry.access.tokens.get(&self.0.digest)?.used_by
    }

    /// Audits and refuses a `POST` to `path` that does not repeat the act on which the token was spent.
    pub(crate) async fn refuse_reuse<T>(&self, state: &AppState, path: &str) -> Result<T, HttpError> {
        state.record_denial(&self.to_principal(), &format!("POST {path}")).await?;
        let message = format!(
            "the one-use token for {:?} is already used, with another key or other parameters; create a new one",
            self.0.name
        );
        Err(HttpError::new(ErrorCode::Conflict, message))
    }
}

impl FromRequestParts<AppState> for OneUseToken {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &AppState) -> Result<Self, HttpError> {
        let credential = get_credential(&parts.headers)?;
        state.node.wait_for_first_confirmation().await;
        let token = Self(find_token(state, credential).await?);
        check_rate(state, &token.to_principal().name)?;
        let expected_kind = match (parts.uri.path(), &token.0.grant) {
            (JOIN_PATH, Grant::JoinNode) | (ENROLLMENT_PATH, Grant::EnrollRobot { .. }) => return Ok(token),
            (JOIN_PATH, _) => "a join",
            _ => "an enrolment",
        };
        state.record_denial(&token.to_principal(), &format!("{} {}", parts.method, parts.uri.path())).await?;
        Err(HttpError::new(ErrorCode::Forbidden, format!("the token is not {expected_kind} token")))
    }
}
