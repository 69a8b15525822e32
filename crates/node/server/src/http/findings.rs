//! Findings and their annotations.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::degradation::Degradation;
use cbb_api::findings::{AnnotateFinding, FindingFilter, FindingInfo, FindingList};
use cbb_control_state::{Annotation, Command, CommandError, ControlState, FindingRecord, Robot};
use cbb_format::Finding;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::lookup::{find_robot, find_site};
use super::{AppState, HttpError, Json, Principal, Query};
use crate::findings::describe_finding;

pub(super) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_findings)).routes(routes!(annotate_finding))
}

fn concerns_robot(state: &ControlState, finding: &Finding, is_match: impl Fn(&Robot) -> bool) -> bool {
    let robots = finding.robot.into_iter().chain(finding.other_robot);
    robots.filter_map(|id| state.robots.get(id)).any(|robot| is_match(robot))
}

/// A finding about no robot concerns the whole cluster, so a caller with a site scope does not see it.
fn can_access_finding(principal: &Principal, state: &ControlState, finding: &Finding) -> bool {
    principal.sites.is_empty() || concerns_robot(state, finding, |robot| principal.can_access_robot(state, robot))
}

/// Lists findings, including those that have not reached the control plane yet.
#[utoipa::path(get, path = "/v1/findings", tag = "investigation", params(FindingFilter), responses((status = 200, body = FindingList)))]
async fn list_findings(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<FindingFilter>,
) -> Result<impl IntoResponse, HttpError> {
    principal.authorize_any_site(Permission::ReadFindings)?;
    if let Some(site) = &filter.site {
        principal.authorize_site(Permission::ReadFindings, site)?;
    }
    if filter.evidence {
        principal.authorize_any_site(Permission::Investigate)?;
        let details = json!({ "robot": filter.robot, "kind": filter.kind });
        state.record_audit(&principal, "finding.read_evidence", filter.site.as_deref(), &details).await?;
    }
    let registry = state.get_recent_state().await;
    let robot_id = filter.robot.as_ref().map(|name| find_robot(&registry, name).map(|robot| robot.id)).transpose()?;
    let site_id = filter.site.as_ref().map(|name| find_site(&registry, name).map(|site| site.id)).transpose()?;
    let list = state.node.control.list_findings(robot_id).await;
    // The findings can be newer than the first snapshot, and name robots that it lacks.
    let registry = state.node.control.get_state();
    let pending = list
        .pending
        .into_iter()
        .map(|finding| Arc::new(FindingRecord { id: finding.get_id(), finding, version: 0, annotations: Vec::new() }));
    let records: Vec<_> = list.recorded.into_iter().chain(pending).collect();
    let mut robots = records.iter().flat_map(|record| [record.finding.robot, record.finding.other_robot]).flatten();
    if let Some(id) = robots.find(|id| registry.robots.get(*id).is_none()) {
        return Err(HttpError::new(
            ErrorCode::Unavailable,
            format!("this node's registry does not have robot {id} yet"),
        ));
    }
    let is_selected = |finding: &Finding| {
        can_access_finding(&principal, &registry, finding)
            && filter.kind.is_none_or(|kind| kind == finding.kind)
            && site_id
                .is_none_or(|id| concerns_robot(&registry, finding, |robot| robot.was_in_site(id, i64::MIN, i64::MAX)))
    };
    let findings = records.iter().filter(|record| is_selected(&record.finding)).map(|record| FindingInfo {
        evidence_base64: filter.evidence.then(|| BASE64_STANDARD.encode(record.finding.get_disclosable_evidence())),
        ..describe_finding(&registry, record)
    });
    let has_quorum = list.unreachable_nodes.len() * 2 < registry.nodes.count_members();
    let degradation = Degradation { has_quorum, registry_version: registry.registry_version };
    let headers = (!list.unreachable_nodes.is_empty()).then(|| degradation.to_headers());
    Ok((headers, Json(FindingList { findings: findings.collect() })))
}

/// Attaches a note to a finding.
#[utoipa::path(post, path = "/v1/findings/annotate", tag = "investigation", request_body = AnnotateFinding, responses((status = 200, body = FindingInfo)))]
async fn annotate_finding(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<AnnotateFinding>,
) -> Result<Json<FindingInfo>, HttpError> {
    principal.authorize_any_site(Permission::AnnotateFindings)?;
    let describe = |registry: &ControlState| {
        let record = registry
            .findings
            .get(&request.id)
            .filter(|record| can_access_finding(&principal, registry, &record.finding));
        record
            .map(|record| describe_finding(registry, record))
            .ok_or_else(|| CommandError::not_found("finding", request.id))
    };
    describe(&*state.get_confirmed_state().await?)?;
    let annotation =
        Annotation { author: principal.name.clone(), time: state.node.get_wall_time(), text: request.text.clone() };
    let command = Command::AnnotateFinding { finding: request.id, annotation };
    state.propose_audited(&principal, "finding.annotate", None, &request, command).await?;
    Ok(Json(describe(&state.node.control.get_state())?))
}
