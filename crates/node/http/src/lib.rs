//! The HTTP API: one module per route group.

mod audit;
mod authentication;
mod backup;
mod body_limits;
mod capture;
mod cases;
mod client_link;
mod compression;
mod content_length;
mod enrollment;
mod erasure;
mod error;
pub mod explain;
mod extract;
mod findings;
mod fleet;
mod gaps;
mod health;
mod history;
mod import;
mod listener;
mod log;
pub mod lookup;
mod minority;
mod nodes;
mod oidc;
mod openapi;
mod parts;
mod placement;
mod principal;
mod progress;
pub mod query;
pub mod query_encoding;
pub mod report;
mod request_counters;
mod request_metrics;
mod robots;
mod salvage;
mod scope;
pub mod search;
mod server;
mod server_sent_events;
mod sites;
mod state;
mod status;
mod stream;
mod tables;
mod tokens;
mod triggers;
pub mod workbench;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderValue, Method, Uri, header};
use axum::response::IntoResponse;
use axum::{Router, middleware};
use cbb_server::Node;
use tower_http::catch_panic::CatchPanicLayer;
use tower_http::set_header::SetResponseHeaderLayer;
use tower_http::timeout::RequestBodyTimeoutLayer;
use utoipa_axum::router::OpenApiRouter;

pub use client_link::TcpPath;
pub use error::HttpError;
pub use extract::{Json, Query};
pub use openapi::build_openapi_document;
pub use principal::Principal;
pub use server::HttpServer;
pub use state::AppState;

/// The longest pause within a request body.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the routes that need no credential.
fn build_public_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().merge(health::build_routes())
}

/// Returns the routes whose credential is a join or enrolment token.
fn build_one_use_token_routes() -> OpenApiRouter<AppState> {
    enrollment::build_one_use_token_routes().merge(fleet::build_one_use_token_routes())
}

/// Returns the routes that need an API token or a login.
fn build_authenticated_routes() -> OpenApiRouter<AppState> {
    let groups = [
        audit::build_routes(),
        capture::build_routes(),
        erasure::build_routes(),
        cases::build_routes(),
        enrollment::build_routes(),
        explain::build_routes(),
        search::build_routes(),
        findings::build_routes(),
        fleet::build_routes(),
        backup::build_routes(),
        gaps::build_routes(),
        history::build_routes(),
        import::build_routes(),
        nodes::build_routes(),
        parts::build_routes(),
        placement::build_routes(),
        log::build_routes(),
        openapi::build_routes(),
        query::build_routes(),
        report::build_routes(),
        robots::build_routes(),
        salvage::build_routes(),
        sites::build_routes(),
        status::build_routes(),
        stream::build_routes(),
        tables::build_routes(),
        tokens::build_routes(),
        triggers::build_routes(),
        workbench::build_routes(),
    ];
    groups.into_iter().fold(OpenApiRouter::new(), OpenApiRouter::merge)
}

/// Returns all routes of `node`.
pub fn build_router(node: Arc<Node>) -> Router {
    let request_bytes = node.config.http.limits.request_bytes.get();
    let state = AppState::new(node);
    let refuse_unknown_route =
        async |method: Method, uri: Uri| HttpError::not_found(format!("no route {method} {}", uri.path()));
    let set_header = |name, value| SetResponseHeaderLayer::if_not_present(name, HeaderValue::from_static(value));
    Router::from(build_authenticated_routes())
        .fallback(refuse_unknown_route)
        .layer(middleware::from_fn_with_state(body_limits::BodyBudget::new(request_bytes), body_limits::reserve_body))
        .layer(middleware::from_fn_with_state(state.clone(), authentication::authenticate_request))
        .merge(build_one_use_token_routes())
        .merge(build_public_routes())
        .merge(cbb_workbench::build_page_routes())
        .layer(middleware::from_fn(state::mark_cached_response))
        .layer(middleware::map_response_with_state(state.clone(), minority::mark_minority_response))
        .layer(DefaultBodyLimit::max(request_bytes))
        .layer(RequestBodyTimeoutLayer::new(BODY_TIMEOUT))
        .layer(CatchPanicLayer::custom(|_| {
            HttpError::internal("the handler panicked; see the node's log").into_response()
        }))
        .layer(middleware::from_fn_with_state(state.clone(), request_metrics::observe_request))
        .layer(middleware::from_fn(content_length::state_content_length))
        .layer(middleware::from_fn_with_state(state.node.platform.clone(), progress::send_heartbeats))
        .layer(set_header(header::CACHE_CONTROL, "no-store"))
        .layer(set_header(header::X_CONTENT_TYPE_OPTIONS, "nosniff"))
        .with_state(state)
}
