//! Passes the page's requests to the cluster, so that the browser needs neither the cluster's
//! certificate nor the user's credential.

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use cbb_api::access::{CALLER_PATH, CallerInfo};
use cbb_api::capture::CAPTURE_PATH;
use cbb_api::cases::{CASE_NOTES_PATH, CASE_PINS_PATH, CASES_PATH, CLOSE_CASE_PATH, EXPORT_CASE_PATH, SHOW_CASE_PATH};
use cbb_api::findings::FINDINGS_PATH;
use cbb_api::history::HOLDS_PATH;
use cbb_api::query::{EXPLAIN_PATH, EXPORT_PATH, QUERY_PATH, SEARCH_PATH};
use cbb_api::sites::SITES_PATH;
use cbb_api::workbench::{
    COVERAGE_PATH, PRIORITIZE_PATH, REPORT_PATH, ROBOT_STATUS_PATH, SITE_MAP_PATH, TIMELINE_PATH, VERIFY_PATH,
};
use cbb_api::{ApiError, Client, Request};
use cbb_http::{HttpError, Query};
use cbb_workbench::accepts_zstd;

const GET_PATHS: [&str; 8] =
    [CALLER_PATH, SITES_PATH, SITE_MAP_PATH, ROBOT_STATUS_PATH, FINDINGS_PATH, HOLDS_PATH, CASES_PATH, SHOW_CASE_PATH];
const POST_PATHS: [&str; 16] = [
    TIMELINE_PATH,
    COVERAGE_PATH,
    VERIFY_PATH,
    EXPLAIN_PATH,
    SEARCH_PATH,
    QUERY_PATH,
    EXPORT_PATH,
    REPORT_PATH,
    PRIORITIZE_PATH,
    CAPTURE_PATH,
    HOLDS_PATH,
    CASES_PATH,
    CASE_NOTES_PATH,
    CASE_PINS_PATH,
    EXPORT_CASE_PATH,
    CLOSE_CASE_PATH,
];

/// Checks the credential, and returns only the routes that the page uses.
pub async fn build_routes(client: Client) -> Result<Router, ApiError> {
    client.get_json::<CallerInfo>(CALLER_PATH).await?;
    let router = GET_PATHS.iter().fold(Router::new(), |router, path| router.route(path, get(forward_request)));
    Ok(POST_PATHS.iter().fold(router, |router, path| router.route(path, post(forward_request))).with_state(client))
}

async fn forward_request(
    State(client): State<Client>,
    method: Method,
    uri: Uri,
    request_headers: HeaderMap,
    Query(parameters): Query<Vec<(String, String)>>,
    body: Bytes,
) -> Result<Response, HttpError> {
    let request = Request::new(method, uri.path()).with_body("application/json", body);
    let request = if accepts_zstd(&request_headers) { request.with_accepted_encoding("zstd") } else { request };
    let request = parameters.iter().fold(request, |request, (name, value)| request.with_parameter(name, Some(value)));
    let response = client.send_request(&request).await.map_err(|error| match error {
        ApiError::Refused(body) => HttpError(body),
        error => HttpError::unavailable(error),
    })?;
    let is_forwarded = |name: &HeaderName| {
        [header::CONTENT_TYPE, header::CONTENT_DISPOSITION, header::CONTENT_ENCODING, header::ETAG].contains(name)
            || name.as_str().starts_with("cbb-")
    };
    let headers = response.headers().iter().filter(|(name, _)| is_forwarded(name));
    let headers: HeaderMap = headers.map(|(name, value)| (name.clone(), value.clone())).collect();
    Ok((headers, Body::from_stream(response.into_stream())).into_response())
}
