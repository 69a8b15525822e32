//! `cbb login`: the OpenID Connect authorization code flow with PKCE and a loopback redirect (RFC 8252).

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context as _, anyhow, bail};
use axum::extract::Query;
use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use cbb_api::access::{ACCESS_TOKEN_SEPARATOR, CALLER_PATH, CallerInfo, LoginSettings};
use cbb_api::external::{ExternalClient, parse_secure_url};
use cbb_api::{ApiError, Client, ClientConfig, ErrorBody, Secret};
use cbb_platform::Platform;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::net::TcpListener;

use super::token::write_client_config;
use crate::context::CommandContext;
use crate::exit::{BadInput, CommandResult, ExitStatus};

const LOGIN_TIMEOUT: Duration = Duration::from_secs(300);

/// Sign in with the cluster's OpenID Connect provider, and store the credential in client.toml
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  cbb login --config my-client.toml\n\nAn administrator creates that file with `cbb discover --output my-client.toml`."
)]
pub struct Arguments {
    /// The port of the redirect URI http://127.0.0.1:PORT/callback; 0 picks a free one
    #[arg(long, default_value_t = 0)]
    port: u16,
}

#[derive(Deserialize)]
struct Callback {
    state: String,
    code: Option<String>,
    error: Option<String>,
}

#[derive(Deserialize)]
struct TokenResponse {
    id_token: Secret,
    access_token: Option<Secret>,
}

impl TokenResponse {
    /// Returns the ID token, and with it the access token only if the ID token lacks one of `claim_names`.
    fn into_credential(self, claim_names: &[String]) -> anyhow::Result<Secret> {
        let payload = self.id_token.expose_text().split('.').nth(1).context("the provider's ID token is not a JWT")?;
        let claims: Value = serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(payload)?)?;
        Ok(match self.access_token.filter(|_| claim_names.iter().any(|name| claims.get(name).is_none())) {
            Some(token) => {
                format!("{}{ACCESS_TOKEN_SEPARATOR}{}", self.id_token.expose_text(), token.expose_text()).into()
            }
            None => self.id_token,
        })
    }
}

pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let mut config = context.load_config()?;
    if config.token.take().is_some_and(|token| token.expose_text().starts_with("cbb_")) {
        return Err(BadInput::new("the configuration holds an API token, which login would overwrite; create a copy without it with `cbb discover --output FILE`").into());
    }
    let settings = fetch_login_settings(&config).await?;
    let id_token = tokio::time::timeout(LOGIN_TIMEOUT, obtain_id_token(&settings, arguments.port)).await;
    config.token = Some(id_token.map_err(|_| anyhow!("no sign-in within {LOGIN_TIMEOUT:?}"))??);
    let caller: CallerInfo = Client::new(&config)?.get_json(CALLER_PATH).await?;
    write_client_config(context.get_config_path()?, &config)?;
    println!("Signed in as {:?} with role {}.", caller.name, caller.role.as_str());
    Ok(ExitStatus::Success)
}

/// Reads the provider from the refusal of a request without a credential.
async fn fetch_login_settings(config: &ClientConfig) -> anyhow::Result<LoginSettings> {
    match Client::new(config)?.get_json::<CallerInfo>(CALLER_PATH).await {
        Err(ApiError::Refused(ErrorBody { login: Some(settings), .. })) => Ok(*settings),
        Ok(_) | Err(ApiError::Refused(_)) => {
            bail!("the cluster has no [oidc] table in its node configuration; use an API token")
        }
        Err(error) => Err(error.into()),
    }
}

async fn obtain_id_token(settings: &LoginSettings, port: u16) -> anyhow::Result<Secret> {
    let client = ExternalClient::new()?;
    let provider = client.discover_provider(&settings.issuer).await?;
    let parse_url = |text: &str| {
        parse_secure_url(text).map_err(|cause| anyhow!("the provider names the endpoint {text:?}: {cause}"))
    };
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))?;
    let redirect_uri = format!("http://{}/callback", listener.local_addr()?);
    let [state, verifier] =
        [(); 2].map(|()| BASE64_URL_SAFE_NO_PAD.encode(Platform::system().generate_random::<[u8; 32]>()));
    let mut authorization_url = parse_url(&provider.authorization_endpoint)?;
    authorization_url.query_pairs_mut().extend_pairs([
        ("response_type", "code"),
        ("client_id", &settings.client_id),
        ("redirect_uri", &redirect_uri),
        ("scope", &settings.scopes.join(" ")),
        ("state", &state),
        ("code_challenge", &BASE64_URL_SAFE_NO_PAD.encode(cbb_crypto::sha256(&[verifier.as_bytes()]).0)),
        ("code_challenge_method", "S256"),
    ]);
    if provider.claims_parameter_supported {
        let names = settings.claims.iter().map(String::as_str).chain(["email_verified"]);
        let claims: Map<String, Value> = names.map(|name| (name.to_owned(), Value::Null)).collect();
        authorization_url.query_pairs_mut().append_pair("claims", &json!({ "id_token": claims }).to_string());
    }
    println!("Open this address in a browser on this machine:\n{authorization_url}");
    let code = receive_code(listener, state).await?;
    let token_url = parse_url(&provider.token_endpoint)?;
    let request = client.build_post(&token_url).form(&[
        ("grant_type", "authorization_code"),
        ("code", &code),
        ("client_id", &settings.client_id),
        ("redirect_uri", &redirect_uri),
        ("code_verifier", &verifier),
    ]);
    ExternalClient::fetch_json::<TokenResponse>(&token_url, request).await?.into_credential(&settings.claims)
}

/// Waits for the browser's redirect that carries `expected_state`, and returns its authorization code.
async fn receive_code(listener: TcpListener, expected_state: String) -> anyhow::Result<String> {
    let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
    let handle_callback = async move |Query(callback): Query<Callback>| {
        if callback.state != expected_state || sender.try_send(callback).is_err() {
            return (StatusCode::BAD_REQUEST, "This is not the sign-in that cbb is waiting for.");
        }
        (StatusCode::OK, "You can close this page and return to the terminal.")
    };
    let router = axum::Router::new().route("/callback", axum::routing::get(handle_callback));
    tokio::spawn(axum::serve(listener, router).into_future());
    let callback = receiver.recv().await.context("the redirect listener stopped")?;
    callback.code.with_context(|| format!("the provider refused the sign-in: {:?}", callback.error.unwrap_or_default()))
}
