//! The claims that a provider gives only at its UserInfo endpoint (OpenID Connect Core, section 5.3).

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_api::external::{ExternalClient, parse_secure_url};
use parking_lot::Mutex;
use serde_json::{Map, Value};
use tokio::time::Instant;

const CLAIMS_LIFETIME: Duration = Duration::from_secs(60);
const ERROR_LIFETIME: Duration = Duration::from_secs(5);

type Claims = Map<String, Value>;
/// An answer of the provider, and its time of expiry.
type CacheEntry = (Instant, Result<Claims, String>);

/// The recent answers of the provider, by the digest of the access token.
#[derive(Default)]
pub(super) struct UserInfoCache(Mutex<BTreeMap<[u8; 32], CacheEntry>>);

async fn fetch_claims(issuer: &str, access_token: &str) -> Result<Claims, Box<dyn std::error::Error>> {
    let client = ExternalClient::new()?;
    let endpoint = client.discover_provider(issuer).await?.userinfo_endpoint;
    let url = parse_secure_url(&endpoint.ok_or("the provider has no userinfo_endpoint")?)?;
    Ok(ExternalClient::fetch_json(&url, client.build_get(&url).bearer_auth(access_token)).await?)
}

impl UserInfoCache {
    /// Adds the claims of `access_token` that `claims`, which are those of a verified ID token, lack.
    pub async fn add_claims(&self, issuer: &str, access_token: &str, claims: &mut Value) -> Result<(), String> {
        let (digest, now) = (cbb_crypto::sha256(&[access_token.as_bytes()]).0, Instant::now());
        let cached = self.0.lock().get(&digest).filter(|(expiry, _)| *expiry > now).map(|(_, result)| result.clone());
        let user_info = match cached {
            Some(result) => result?,
            None => {
                let result = fetch_claims(issuer, access_token).await.map_err(|error| error.to_string());
                let mut entries = self.0.lock();
                entries.retain(|_, (expiry, _)| *expiry > now);
                let lifetime = if result.is_ok() { CLAIMS_LIFETIME } else { ERROR_LIFETIME };
                entries.insert(digest, (Instant::now() + lifetime, result.clone()));
                result?
            }
        };
        if user_info.get("sub") != claims.get("sub") {
            return Err("the access token belongs to another user".into());
        }
        // `email_verified` describes the address beside it.
        let has_other_email = claims.get("email").is_some_and(|email| Some(email) != user_info.get("email"));
        for (name, value) in user_info {
            if claims.get(&name).is_none() && !(has_other_email && name == "email_verified") {
                claims[name] = value;
            }
        }
        Ok(())
    }
}
