//! Verification of OpenID Connect ID tokens, which clients send as bearer
//! credentials. No session is stored, so login works without a Raft majority.

mod user_info;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use cbb_api::ErrorCode;
use cbb_api::access::{ACCESS_TOKEN_SEPARATOR, LoginSettings, Role};
use cbb_api::external::{ExternalClient, parse_secure_url};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_server::config::OidcConfig;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, KeyOperations, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde_json::{Map, Value};
use tokio::time::Instant;

use self::user_info::UserInfoCache;
use crate::{HttpError, Principal};

/// A token that no known key has signed fetches the provider's keys at most this often.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// After this time the keys are fetched again, so that a withdrawn key stops working.
const MAX_KEY_AGE: Duration = Duration::from_secs(900);
const CLOCK_TOLERANCE_SECONDS: f64 = 60.0;

#[derive(Default)]
struct KeySet {
    keys: Vec<Jwk>,
    attempted_at: Option<Instant>,
    /// Why the last attempt failed. The keys of the last success stay in use.
    error: Option<String>,
}

impl KeySet {
    fn is_older_than(&self, age: Duration) -> bool {
        self.attempted_at.is_none_or(|time| time.elapsed() > age)
    }

    /// Returns the result of `validation` for `id_token`, or `None` if no key with `key_id` has signed it.
    fn decode_token(
        &self,
        id_token: &str,
        key_id: Option<&str>,
        validation: &Validation,
    ) -> Option<Result<Value, HttpError>> {
        let keys = self.keys.iter().filter(|key| key_id.is_none() || key.common.key_id.as_deref() == key_id);
        let mut keys = keys.filter_map(|key| DecodingKey::from_jwk(key).ok());
        keys.find_map(|key| match jsonwebtoken::decode(id_token, &key, validation) {
            Ok(token) => Some(Ok(token.claims)),
            Err(error) => is_claim_error(error.kind()).then(|| Err(build_refusal(error))),
        })
    }
}

/// The library checks the claims only after the signature.
fn is_claim_error(kind: &ErrorKind) -> bool {
    use ErrorKind::*;
    matches!(kind, MissingRequiredClaim(_) | InvalidClaimFormat(_) | InvalidIssuer | InvalidAudience | Json(_))
}

fn is_signing_key(Jwk { common, .. }: &Jwk) -> bool {
    common.public_key_use.as_ref().is_none_or(|usage| *usage == PublicKeyUse::Signature)
        && common.key_operations.as_ref().is_none_or(|operations| operations.contains(&KeyOperations::Verify))
}

/// Verifies the ID tokens of one provider.
pub(crate) struct OidcVerifier {
    config: OidcConfig,
    key_set: ArcSwap<KeySet>,
    refresh_lock: tokio::sync::Mutex<()>,
    user_info: UserInfoCache,
}

fn build_refusal(cause: impl std::fmt::Display) -> HttpError {
    HttpError::new(ErrorCode::Unauthenticated, format!("invalid ID token: {cause}; run `cbb login`"))
}

/// Requires that the token was issued to `client_id`, and for no untrusted audience.
fn check_client(claims: &Value, config: &OidcConfig) -> Result<(), HttpError> {
    let audiences = claims["aud"].as_array().map_or(std::slice::from_ref(&claims["aud"]), Vec::as_slice);
    let is_trusted = |audience: &&Value| {
        claims.get("azp").is_some() && config.trusted_audiences.iter().any(|trusted| *audience == trusted)
    };
    let mut clients = audiences.iter().filter(|audience| !is_trusted(audience)).chain(claims.get("azp"));
    match clients.find(|client| **client != config.client_id) {
        Some(client) => Err(build_refusal(format!("its `aud` or `azp` names {client}, which is not oidc.client_id"))),
        None => Ok(()),
    }
}

fn check_times(claims: &Value, now: i64) -> Result<(), HttpError> {
    let now_seconds = (now / NANOSECONDS_PER_SECOND) as f64;
    if claims["exp"].as_f64().is_none_or(|time| time < now_seconds - CLOCK_TOLERANCE_SECONDS) {
        return Err(build_refusal("it has expired"));
    }
    let is_past = |time: &Value| time.as_f64().is_some_and(|time| time <= now_seconds + CLOCK_TOLERANCE_SECONDS);
    match ["nbf", "iat"].into_iter().find(|claim| !claims.get(claim).is_none_or(is_past)) {
        Some(claim) => Err(build_refusal(format!("its `{claim}` is not a time in the past"))),
        None => Ok(()),
    }
}

impl OidcVerifier {
    pub(crate) fn new(config: OidcConfig) -> Self {
        Self {
            config,
            key_set: ArcSwap::default(),
            refresh_lock: Default::default(),
            user_info: UserInfoCache::default(),
        }
    }

    pub(crate) fn get_login_settings(&self) -> LoginSettings {
        let OidcConfig { issuer, client_id, scopes, name_claim, groups_claim, grants, .. } = self.config.clone();
        let groups_claim = grants.iter().any(|grant| !grant.groups.is_empty()).then_some(groups_claim);
        LoginSettings { issuer, client_id, scopes, claims: [name_claim].into_iter().chain(groups_claim).collect() }
    }

    async fn fetch_keys(&self) -> Result<Vec<Jwk>, Box<dyn std::error::Error + Send + Sync>> {
        let client = ExternalClient::new()?;
        let metadata = client.discover_provider(&self.config.issuer).await?;
        let document: Map<String, Value> = client.get_json(&parse_secure_url(&metadata.jwks_uri)?).await?;
        let keys = document.get("keys").and_then(Value::as_array).ok_or("the key set has no `keys`")?;
        // A key of a type that this library lacks must not hide the others.
        Ok(keys.iter().filter_map(|key| serde_json::from_value(key.clone()).ok()).filter(is_signing_key).collect())
    }

    async fn refresh_keys(self: Arc<Self>) {
        let _guard = self.refresh_lock.lock().await;
        let current = self.key_set.load_full();
        if current.is_older_than(MIN_REFRESH_INTERVAL) {
            let (keys, error) = match self.fetch_keys().await {
                Ok(keys) => (keys, None),
                Err(error) => {
                    tracing::warn!(%error, "cannot fetch the keys of oidc.issuer");
                    (current.keys.clone(), Some(error.to_string()))
                }
            };
            self.key_set.store(Arc::new(KeySet { keys, attempted_at: Some(Instant::now()), error }));
        }
    }

    /// Returns the claims of `id_token`. A provider can replace a key and keep its id, or name no id at all.
    async fn decode_token(
        self: &Arc<Self>,
        id_token: &str,
        key_id: Option<&str>,
        validation: &Validation,
    ) -> Result<Value, HttpError> {
        let cached = self.key_set.load_full();
        if !cached.is_older_than(MAX_KEY_AGE)
            && let Some(result) = cached.decode_token(id_token, key_id, validation)
        {
            return result;
        }
        // A task of its own completes the attempt even if the client disconnects.
        tokio::spawn(self.clone().refresh_keys()).await.map_err(HttpError::internal)?;
        let key_set = self.key_set.load();
        key_set.decode_token(id_token, key_id, validation).unwrap_or_else(|| {
            Err(match &key_set.error {
                Some(error) => HttpError::unavailable(format!("cannot fetch the keys of the OIDC provider: {error}")),
                None => build_refusal("it is not signed with one of the provider's keys"),
            })
        })
    }

    /// Checks the signature, issuer, audience and times of the ID token in `credential`, and applies the first grant that matches.
    pub(crate) async fn verify_id_token(
        self: &Arc<Self>,
        credential: &str,
        now: i64,
    ) -> Result<Identification, HttpError> {
        let (id_token, access_token) = credential.split_once(ACCESS_TOKEN_SEPARATOR).unwrap_or((credential, ""));
        let header = jsonwebtoken::decode_header(id_token).map_err(build_refusal)?;
        if matches!(header.alg, Algorithm::HS256 | Algorithm::HS384 | Algorithm::HS512) {
            return Err(build_refusal("it is not signed with a public key algorithm"));
        }
        let mut validation = Validation::new(header.alg);
        validation.set_issuer(&[&self.config.issuer]);
        validation.set_audience(&[&self.config.client_id]);
        validation.set_required_spec_claims(&["exp", "iss", "aud", "sub"]);
        // The library would compare the times with the machine's clock.
        (validation.validate_exp, validation.validate_nbf) = (false, false);
        let mut claims = self.decode_token(id_token, header.kid.as_deref(), &validation).await?;
        if !claims["iss"].is_string() {
            return Err(build_refusal("its `iss` is not a string"));
        }
        check_client(&claims, &self.config)?;
        check_times(&claims, now)?;

        let user_info_error = match access_token {
            "" => None,
            _ => self.user_info.add_claims(&self.config.issuer, access_token, &mut claims).await.err(),
        };
        let user_info_error = user_info_error.map(|cause| format!(" (UserInfo: {cause})")).unwrap_or_default();
        let name_claim = &self.config.name_claim;
        let user = (claims[name_claim].as_str())
            .ok_or_else(|| build_refusal(format!("it has no claim {name_claim:?}{user_info_error}")))?;
        let is_user =
            |name: &String| if name_claim == "email" { name.eq_ignore_ascii_case(user) } else { name == user };
        if name_claim == "email" && claims.get("email_verified").is_some_and(|value| *value != true && *value != "true")
        {
            return Err(build_refusal("its email address is not verified"));
        }
        let groups = &claims[&self.config.groups_claim];
        let is_member = |group: &String| {
            groups == group || groups.as_array().is_some_and(|groups| groups.iter().any(|other| other == group))
        };
        let grant = self
            .config
            .grants
            .iter()
            .find(|grant| grant.users.iter().any(is_user) || grant.groups.iter().any(is_member));
        let refusal = grant.is_none().then(|| {
            HttpError::new(
                ErrorCode::Forbidden,
                format!("{user:?} is signed in, but no entry of oidc.grants names this user or one of their groups{user_info_error}"),
            )
        });
        let (role, sites) =
            grant.map_or((Role::Monitor, Default::default()), |grant| (grant.role, grant.sites.clone()));
        Ok((Principal { name: format!("oidc:{user}"), role, sites, credential: None }, refusal))
    }
}

/// A caller whose credential is authentic, and the refusal if it grants nothing on the requested route.
pub(crate) type Identification = (Principal, Option<HttpError>);
