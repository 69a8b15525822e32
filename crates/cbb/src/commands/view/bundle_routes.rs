//! Answers the page's requests from one bundle. The question is always the bundle's own.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, IntoResponseParts, Response};
use axum::routing::{get, post};
use cbb_api::access::{CALLER_PATH, Role};
use cbb_api::query::{EXPLAIN_PATH, EXPORT_PATH, ExplainRequest, QUERY_PATH, QueryRequest, SEARCH_PATH, SearchRequest};
use cbb_api::warnings::encode_warnings;
use cbb_api::workbench::{REPORT_PATH, ReportRequest, SITE_MAP_PATH, TIMELINE_PATH, VERIFY_PATH, Verification};
use cbb_evidence::{Answer, Selection};
use cbb_http::explain::convert_question;
use cbb_http::query::count_result;
use cbb_http::query_encoding::{describe_encoding, encode_answer};
use cbb_http::report::{describe_verification, respond_with_report};
use cbb_http::search::convert_search;
use cbb_http::workbench::{EMPTY_MAP, stream_timeline};
use cbb_http::{HttpError, Json};
use cbb_platform::Platform;
use cbb_query::{EventList, encode_event_list};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use crate::commands::query::offline::{check_robot_names, describe_selection};
use crate::commands::report::BundleFile;

type FileState = State<Arc<BundleFile>>;

impl AsRef<Answer> for BundleFile {
    fn as_ref(&self) -> &Answer {
        &self.bundle.answer
    }
}

/// Returns the routes of the cluster's API that a bundle can answer.
pub fn build_routes(file: BundleFile) -> Router {
    Router::new()
        .route(CALLER_PATH, get(get_caller))
        .route(SITE_MAP_PATH, get(get_map))
        .route(TIMELINE_PATH, post(get_timeline))
        .route(VERIFY_PATH, post(get_verification))
        .route(EXPLAIN_PATH, post(explain_events))
        .route(SEARCH_PATH, post(search_events))
        .route(QUERY_PATH, post(export_events))
        .route(EXPORT_PATH, post(get_bundle))
        .route(REPORT_PATH, post(export_report))
        .with_state(Arc::new(file))
}

/// The field `bundle` tells the page that it has no cluster.
async fn get_caller(State(file): FileState) -> Json<Value> {
    let header = file.bundle.answer.get_header();
    let (selection, is_path) = (describe_selection(&header.selection), !header.path.is_empty());
    Json(
        json!({"name": file.name, "role": Role::Investigator, "can_investigate": true, "bundle": {"selection": selection, "is_path": is_path}}),
    )
}

async fn get_map(State(file): FileState) -> String {
    file.map.as_ref().map_or(EMPTY_MAP.to_owned(), Value::to_string)
}

async fn get_timeline(State(file): FileState) -> Body {
    Body::from_stream(stream_timeline(Platform::system(), file, false))
}

async fn get_verification(State(file): FileState) -> Json<Verification> {
    Json(block_in_place(|| describe_verification(&file.bundle)))
}

async fn explain_events(State(file): FileState, Json(request): Json<ExplainRequest>) -> Result<Response, HttpError> {
    if request.proof {
        return Err(HttpError::invalid_input("only the cluster can sign the proof of a path"));
    }
    let answer = &file.bundle.answer;
    let question = convert_question(&request, &answer.get_header().site.time_zone)?;
    let list = block_in_place(|| question.answer_from(answer, false))?;
    Ok(respond_with_events(file, list))
}

async fn search_events(State(file): FileState, Json(request): Json<SearchRequest>) -> Result<Response, HttpError> {
    let (answer, asked) = (&file.bundle.answer, &request.selection);
    let (robots, types) = (asked.robots.clone(), asked.types.clone());
    check_robot_names(answer, &robots).map_err(HttpError::not_found)?;
    // The page shows the context too, which can be of any time, robot and type.
    let selection = Selection { robots, types, ..Selection::new(&answer.get_summary().site, i64::MIN, i64::MAX) };
    let selection = Selection { include_system: answer.get_header().selection.include_system, ..selection };
    let list = block_in_place(|| convert_search(&request, vec![selection])?.search_listed_events(answer))?;
    Ok(respond_with_events(file, list))
}

fn respond_with_events(file: Arc<BundleFile>, list: EventList) -> Response {
    let body = Body::from_stream(encode_event_list(Platform::system(), file, list));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

fn describe_answer(answer: &Answer) -> impl IntoResponseParts + use<> {
    (count_result(answer).to_headers(), encode_warnings(&answer.get_summary().warnings))
}

async fn export_events(State(file): FileState, Json(request): Json<QueryRequest>) -> Response {
    let QueryRequest { format, summary_line, .. } = request;
    let headers = describe_answer(&file.bundle.answer);
    let encoding = describe_encoding(file.bundle.answer.get_summary(), format, summary_line);
    (encoding, headers, Body::from_stream(encode_answer(Platform::system(), file, format, summary_line)))
        .into_response()
}

async fn get_bundle(State(file): FileState) -> Response {
    (describe_answer(&file.bundle.answer), file.bytes.clone()).into_response()
}

async fn export_report(State(file): FileState, Json(request): Json<ReportRequest>) -> Result<Response, HttpError> {
    block_in_place(|| respond_with_report(&file.create_report(&request.contents)?))
}
