//! Verifies a selection's bundle on the node, and builds its report.

use std::io::Write;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::warnings::encode_warnings;
use cbb_api::workbench::{ReportContents, ReportRequest, SelectionBody, Verification};
use cbb_evidence::{DecodeOptions, Selection, Serial, Statement, VerifiedBundle, VerifyError, verify_bundle};
use cbb_platform::WorkClass;
use cbb_query::{EventReference, QueryError};
use cbb_server::build_trust_root;
use cbb_spill::SpillVec;
use cbb_workbench::{IncidentReport, MAX_REPORT_EVENTS};
use futures::TryStreamExt;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::query::{check_window, count_result, resolve_selection};
use crate::{AppState, HttpError, Json, Principal};

const MAX_REPORT_TEXT_BYTES: usize = 100_000;

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(verify_selection)).routes(routes!(export_report))
}

/// Returns what `bundle` proves.
pub fn describe_verification(bundle: &VerifiedBundle) -> Verification {
    let report = bundle.create_report();
    let list_texts = |statements: Vec<Statement>| statements.into_iter().map(|statement| statement.text).collect();
    Verification {
        error: None,
        proven: list_texts(report.proven),
        attested: list_texts(report.attested),
        unwitnessed: list_texts(report.unwitnessed),
        missing: list_texts(report.missing),
    }
}

fn validate_contents(contents: &ReportContents) -> Result<(), QueryError> {
    let limits = [
        ("key events", contents.events.as_ref().map_or(0, Vec::len), MAX_REPORT_EVENTS),
        ("bytes of title and note", contents.title.len() + contents.note.len(), MAX_REPORT_TEXT_BYTES),
    ];
    match limits.into_iter().find(|(_, count, limit)| count > limit) {
        Some((unit, count, limit)) => {
            Err(QueryError::InvalidInput(format!("the report has {count} {unit}; the limit is {limit}")))
        }
        None => Ok(()),
    }
}

/// Returns the report that `contents` asks for, on `bundle` as read from `bundle_bytes`.
pub fn convert_report<'a>(
    contents: &'a ReportContents,
    bundle: &'a VerifiedBundle,
    bundle_name: &'a str,
    bundle_bytes: &'a [u8],
    map: Option<&'a serde_json::Value>,
) -> Result<IncidentReport<'a>, QueryError> {
    validate_contents(contents)?;
    let resolve = |text: &String| Ok(text.parse::<EventReference>()?.resolve(&bundle.answer)?.id());
    let key_events = contents
        .events
        .as_ref()
        .map(|references| references.iter().map(resolve).collect::<Result<_, QueryError>>())
        .transpose()?;
    let focus = contents.focus.as_ref().map(resolve).transpose()?;
    let (title, note) = (&contents.title, &contents.note);
    Ok(IncidentReport { bundle, bundle_bytes, bundle_name, title, note, focus, key_events, map })
}

/// Responds with the ZIP archive of `report`, and the counts and warnings of its bundle.
pub fn respond_with_report(report: &IncidentReport<'_>) -> Result<Response, HttpError> {
    let archive = report.build_archive().map_err(HttpError::internal)?;
    let answer = &report.bundle.answer;
    let headers = (count_result(answer).to_headers(), encode_warnings(&answer.get_summary().warnings));
    Ok(([(CONTENT_TYPE, "application/zip")], headers, archive).into_response())
}

/// Audits `action` with `details`, exports `selection`, runs the offline verifier on the bytes, and passes both to `finish`.
async fn export_and_verify<T: Send + 'static>(
    state: &AppState,
    principal: Principal,
    (action, details): (&str, &(impl serde::Serialize + Sync)),
    selection: Selection,
    finish: impl FnOnce(&[u8], Result<VerifiedBundle, VerifyError>) -> T + Send + 'static,
) -> Result<T, HttpError> {
    let node = &state.node;
    let slot = state.verification_slots.clone().acquire_owned().await.map_err(HttpError::internal)?;
    let (queries, scope) = (principal.admit_query(state, &selection.site).await?, principal.get_scope());
    state.record_audit(&principal, action, Some(&selection.site), details).await?;
    let issuer = queries.create_part_issuer(&principal.name, Default::default());
    let (result, log) = queries.run_export(selection, None, &node.transparency).await?;
    drop(queries);
    crate::query::audit_other_sites(state, &principal, action, result.get_answer()).await?;
    let append = |mut file: SpillVec<u8>, chunk: Bytes| std::future::ready(file.write_all(&chunk).map(|()| file));
    let file = result.into_bundle(&issuer, log).try_fold(SpillVec::new(), append).await;
    let bytes = Bytes::from(file.map_err(HttpError::unavailable)?);
    let trust_root = build_trust_root(&node.control.get_state());
    let verify = move || {
        let _slot = slot;
        let mut outcome = verify_bundle(bytes.clone(), &trust_root, DecodeOptions::default(), &Serial);
        // The verifier recomputes them from the last entry before a move, which the bundle must hold.
        outcome.iter_mut().for_each(|bundle| scope.restrict_last_zones(&mut bundle.answer));
        finish(&bytes, outcome)
    };
    Ok(node.platform.run_blocking(WorkClass::Query, verify).await)
}

/// Says whether the selection's bundle verifies against the cluster's own trust root, and what it proves.
#[utoipa::path(post, path = "/v1/verify", tag = "investigation", request_body = SelectionBody, responses((status = 200, body = Verification)))]
async fn verify_selection(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<SelectionBody>,
) -> Result<Json<Verification>, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    let describe = |_: &[u8], outcome: Result<VerifiedBundle, VerifyError>| match outcome {
        Ok(bundle) => describe_verification(&bundle),
        Err(error) => Verification { error: Some(error.to_string()), ..Verification::default() },
    };
    let response = export_and_verify(&state, principal, ("verify", &request), selection, describe).await.map(Json)?;
    check_window(&state, &request.selection, window)?;
    Ok(response)
}

/// Returns a ZIP archive of `report.html` and `incident.cbb`, the bundle whose hash the report states.
#[utoipa::path(post, path = "/v1/report", tag = "investigation", request_body = ReportRequest, responses((status = 200, content_type = "application/zip")))]
async fn export_report(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ReportRequest>,
) -> Result<Response, HttpError> {
    let selection = resolve_selection(&state, &principal, Permission::Investigate, &request.selection).await?;
    let window = selection.window();
    // A report names the causes of its key events.
    let selection = cbb_evidence::Selection { include_all_context: true, ..selection };
    validate_contents(&request.contents)?;
    let details = json!({"selection": request.selection, "report": true});
    let registry = state.node.control.get_state();
    let site_map = registry.sites.get_by_name(&selection.site).and_then(|site| site.get_map(selection.from));
    let geojson = site_map.map(|map| map.geojson.clone());
    let respond = move |bytes: &[u8], outcome: Result<VerifiedBundle, VerifyError>| {
        let bundle = outcome.map_err(|error| {
            HttpError::new(
                ErrorCode::Conflict,
                format!("there is no report, because the bundle does not verify: {error}"),
            )
        })?;
        let map = geojson.map(|text| serde_json::from_str(&text)).transpose().map_err(HttpError::internal)?;
        respond_with_report(&convert_report(&request.contents, &bundle, "incident.cbb", bytes, map.as_ref())?)
    };
    let response = export_and_verify(&state, principal, ("export", &details), selection, respond).await??;
    check_window(&state, &request.selection, window)?;
    Ok(response)
}
