//! HTTP requests to servers outside the cluster: an OpenID Connect provider or a webhook.

use std::net::IpAddr;
use std::time::Duration;

pub use reqwest::Url;
use reqwest::header::{DATE, HeaderMap, RETRY_AFTER};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::error::describe_root_cause;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 1 << 20;
/// How much of an error response a message quotes.
const QUOTED_CHARACTER_COUNT: usize = 200;

/// A request to an outside server failed. The message names the host only, because a URL may hold a secret.
#[derive(Debug, thiserror::Error)]
#[error("request to {host} failed: {cause}")]
pub struct ExternalError {
    host: String,
    cause: String,
}

impl ExternalError {
    fn new(url: &Url, cause: impl ToString) -> Self {
        Self { host: url.origin().ascii_serialization(), cause: cause.to_string() }
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

/// Returns the TLS settings that trust the operating system's certificate store, or `SSL_CERT_FILE`.
fn load_system_tls_config() -> rustls::ClientConfig {
    // reqwest's own verifier fails on a machine without certificates, where plain HTTP must still work.
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth()
}

/// Starts a client that follows no redirect. It uses the environment's proxy unless it is `for_loopback`:
/// a proxy would get such a request without TLS, and send it to another machine.
fn create_builder(tls: rustls::ClientConfig, for_loopback: bool) -> reqwest::ClientBuilder {
    let builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).tls_backend_preconfigured(tls);
    if for_loopback { builder.no_proxy() } else { builder }
}

/// Returns a client without any timeout for the object store at `endpoint`, or for Amazon S3.
pub fn build_store_client(endpoint: Option<&Url>) -> Result<reqwest::Client, reqwest::Error> {
    create_builder(load_system_tls_config(), endpoint.is_some_and(is_loopback)).http1_only().build()
}

/// Accepts an `https` URL, or an `http` URL of a loopback address, where a credential stays on the machine.
pub fn parse_secure_url(text: &str) -> Result<Url, String> {
    match Url::parse(text) {
        Ok(url) if url.scheme() == "https" || (url.scheme() == "http" && is_loopback(&url)) => Ok(url),
        _ => Err("expected a URL that starts with https://, or with http://127.0.0.1".to_owned()),
    }
}

/// The parts of an OpenID Connect discovery document that login uses.
#[derive(Debug, Deserialize)]
pub struct ProviderMetadata {
    /// The issuer that ID tokens name.
    pub issuer: String,
    /// Where the user's browser signs in.
    pub authorization_endpoint: String,
    /// Where an authorization code is exchanged.
    pub token_endpoint: String,
    /// Where the provider's public keys are.
    pub jwks_uri: String,
    /// Where an access token is exchanged for the user's claims.
    pub userinfo_endpoint: Option<String>,
    /// Whether a sign-in can ask for claims in the ID token.
    #[serde(default)]
    pub claims_parameter_supported: bool,
}

/// The response of an outside server.
pub struct ExternalResponse {
    /// The status code.
    pub status: reqwest::StatusCode,
    /// The delay that a failure's header `Retry-After` requests.
    pub retry_delay: Option<Duration>,
    /// The whole body.
    pub body: Vec<u8>,
}

/// Returns the delay of `Retry-After`. A date counts from the header `Date`, so that both are of the server's clock.
fn parse_retry_delay(headers: &HeaderMap) -> Option<Duration> {
    let get_text = |name| headers.get(name)?.to_str().ok();
    let parse_date = |name| jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(get_text(name)?).ok();
    match get_text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => parse_date(RETRY_AFTER)?.duration_since(parse_date(DATE)?).try_into().ok(),
    }
}

/// A client that trusts the operating system's certificate store, or `SSL_CERT_FILE`, and follows no redirect.
#[derive(Clone)]
pub struct ExternalClient {
    remote_client: reqwest::Client,
    loopback_client: reqwest::Client,
}

impl ExternalClient {
    /// Creates a client.
    pub fn new() -> Result<Self, reqwest::Error> {
        Self::with_tls(load_system_tls_config())
    }

    /// Creates a client that trusts the servers that `tls` accepts.
    pub fn with_tls(tls: rustls::ClientConfig) -> Result<Self, reqwest::Error> {
        let build = |for_loopback| create_builder(tls.clone(), for_loopback).timeout(REQUEST_TIMEOUT).build();
        Ok(Self { remote_client: build(false)?, loopback_client: build(true)? })
    }

    fn select_client(&self, url: &Url) -> &reqwest::Client {
        if is_loopback(url) { &self.loopback_client } else { &self.remote_client }
    }

    /// Returns a `GET` request to pass to [`Self::fetch_bytes`] or [`Self::fetch_json`].
    pub fn build_get(&self, url: &Url) -> reqwest::RequestBuilder {
        self.select_client(url).get(url.clone())
    }

    /// Returns a `POST` request to pass to [`Self::fetch_bytes`] or [`Self::fetch_json`].
    pub fn build_post(&self, url: &Url) -> reqwest::RequestBuilder {
        self.select_client(url).post(url.clone())
    }

    /// Sends `request`, whose URL is `url`, and returns the response whatever its status.
    pub async fn fetch_response(
        url: &Url,
        request: reqwest::RequestBuilder,
    ) -> Result<ExternalResponse, ExternalError> {
        Self::fetch_limited_response(url, request, MAX_RESPONSE_BYTES).await
    }

    /// Like [`Self::fetch_response`], for a body of up to `max_bytes`.
    pub async fn fetch_limited_response(
        url: &Url,
        request: reqwest::RequestBuilder,
        max_bytes: usize,
    ) -> Result<ExternalResponse, ExternalError> {
        let convert = |error: reqwest::Error| ExternalError::new(url, describe_root_cause(&error.without_url()));
        let mut response = request.send().await.map_err(convert)?;
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(convert)? {
            body.extend_from_slice(&chunk);
            if body.len() > max_bytes {
                return Err(ExternalError::new(url, format!("the response exceeds {max_bytes} bytes")));
            }
        }
        let retry_delay = parse_retry_delay(response.headers()).filter(|_| !response.status().is_success());
        Ok(ExternalResponse { status: response.status(), retry_delay, body })
    }

    /// Like [`Self::fetch_response`], and fails unless the status is a success.
    pub async fn fetch_bytes(url: &Url, request: reqwest::RequestBuilder) -> Result<Vec<u8>, ExternalError> {
        let ExternalResponse { status, body, .. } = Self::fetch_response(url, request).await?;
        if !status.is_success() {
            let quoted: String = String::from_utf8_lossy(&body).chars().take(QUOTED_CHARACTER_COUNT).collect();
            return Err(ExternalError::new(url, format!("status {status}: {quoted:?}")));
        }
        Ok(body)
    }

    /// Like [`Self::fetch_bytes`], and parses the body as JSON.
    pub async fn fetch_json<T: DeserializeOwned>(
        url: &Url,
        request: reqwest::RequestBuilder,
    ) -> Result<T, ExternalError> {
        serde_json::from_slice(&Self::fetch_bytes(url, request).await?).map_err(|error| ExternalError::new(url, error))
    }

    /// Sends `GET url` and parses the JSON response.
    pub async fn get_json<T: DeserializeOwned>(&self, url: &Url) -> Result<T, ExternalError> {
        Self::fetch_json(url, self.build_get(url)).await
    }

    /// Fetches the discovery document of `issuer`, and checks that it describes that issuer.
    pub async fn discover_provider(&self, issuer: &str) -> Result<ProviderMetadata, ExternalError> {
        let text = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let url = parse_secure_url(&text).map_err(|cause| ExternalError { host: issuer.to_owned(), cause })?;
        let metadata: ProviderMetadata = self.get_json(&url).await?;
        if metadata.issuer != issuer {
            return Err(ExternalError::new(
                &url,
                format!("the provider calls itself {:?}, but oidc.issuer is {issuer:?}", metadata.issuer),
            ));
        }
        Ok(metadata)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_a_retry_delay_in_seconds_or_as_a_date() {
        for (text, expected_s) in [("7", Some(7)), ("Sun, 10 Jan 2027 12:01:00 GMT", Some(60)), ("soon", None)] {
            let headers = [(RETRY_AFTER, text), (DATE, "Sun, 10 Jan 2027 12:00:00 GMT")];
            let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name, value.parse().unwrap())));
            assert_eq!(parse_retry_delay(&headers), expected_s.map(Duration::from_secs));
        }
    }
}
