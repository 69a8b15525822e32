//! `cbb view`: serves the web page to a browser on this machine.

mod bundle_routes;
mod cluster_proxy;

use std::net::Ipv4Addr;

use anyhow::Context as _;
use axum::Router;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use cbb_api::ErrorCode;
use cbb_crypto::sha256;
use cbb_http::HttpError;
use cbb_platform::Platform;
use cbb_workbench::build_page_routes;
use tokio::net::TcpListener;

use super::report::BundleSource;
use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};

/// Open an evidence bundle, or the configured cluster, in the web page
///
/// A bundle needs no cluster. The page is served on 127.0.0.1 only, to whoever has the printed link.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  cbb view incident.cbb --trust-root trust-root.json
  cbb view incident.cbb --trust-root trust-root.json --map plant.geojson
  cbb view --config client.toml --port 7070")]
pub struct Arguments {
    #[command(flatten)]
    source: BundleSource,
    /// The port on 127.0.0.1; 0 picks a free one
    #[arg(long, default_value_t = 0)]
    port: u16,
}

/// Runs the command.
pub async fn run(arguments: Arguments, context: &CommandContext) -> CommandResult {
    let routes = match arguments.source.open_file()? {
        Some(file) => bundle_routes::build_routes(file),
        None => cluster_proxy::build_routes(context.create_client()?).await?,
    };
    let termination = super::agent::listen_for_termination()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, arguments.port))
        .await
        .with_context(|| format!("cannot listen on port {}", arguments.port))?;
    let token = BASE64_URL_SAFE_NO_PAD.encode(Platform::system().generate_random::<[u8; 32]>());
    eprintln!("Open this link in a browser on this machine. Press Ctrl-C to stop.");
    println!("http://{}/#/?token={token}", listener.local_addr()?);

    let add_headers = async |response: Response| {
        ([(header::CACHE_CONTROL, "no-store"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")], response)
    };
    let router = require_token(routes, &token).merge(build_page_routes()).layer(middleware::map_response(add_headers));
    tokio::select! {
        result = axum::serve(listener, router) => result?,
        () = termination => {}
    }
    Ok(ExitStatus::Success)
}

/// Keeps other users of this machine, and other pages in the browser, from calling `routes`.
fn require_token(routes: Router, token: &str) -> Router {
    // Comparing digests leaks nothing of the token through timing.
    let expected_digest = sha256(&[b"Bearer ", token.as_bytes()]);
    routes.layer(middleware::from_fn(move |request: Request, next: Next| async move {
        let credential = request.headers().get(header::AUTHORIZATION);
        if credential.map(|value| sha256(&[value.as_bytes()])) != Some(expected_digest) {
            let refusal = HttpError::new(ErrorCode::Unauthenticated, "open the link that `cbb view` printed");
            return name_realm(refusal.into_response(), "view-link");
        }
        name_realm(next.run(request).await, "view-cluster")
    }))
}

/// Tells the page which credential a 401 `response` refuses: the link's, or the one that the proxy sends to the cluster.
fn name_realm(response: Response, realm: &str) -> Response {
    match response.status() {
        StatusCode::UNAUTHORIZED => {
            ([(header::WWW_AUTHENTICATE, format!("Bearer realm=\"{realm}\""))], response).into_response()
        }
        _ => response,
    }
}
