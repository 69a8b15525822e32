//! Findings and their annotations.

use std::sync::Arc;

use axum::extract::State;
use axum::response::IntoResponse;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cbb_api::ErrorCode;
use cbb_api::access::Permission;
use cbb_api::degradation::Degradation;
use cbb_api::findings::{AnnotateFinding, FindingFilter, FindingInfo, FindingLimit, FindingList};
use cbb_control_state::{Annotation, Command, CommandError, ControlState, FindingRecord};
use cbb_evidence::SiteScope;
use cbb_server::finding_scope::{contains_evidence, contains_finding, list_finding_sites};
use cbb_server::findings::{describe_finding, list_reached_limits};
use cbb_warning::{Warning, WarningKind};
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::{find_robot, find_site};
use crate::state::repeat_at_sites;
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_findings)).routes(routes!(annotate_finding))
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
    }
    let (registry, registry_warning) = state.get_recent_state_with_warning().await;
    let robot_id = filter.robot.as_ref().map(|name| find_robot(&registry, name).map(|robot| robot.id)).transpose()?;
    filter.site.as_ref().map(|name| find_site(&registry, name)).transpose()?;
    let list = state.node.control.list_findings(robot_id).await;
    // The findings can be newer than the first snapshot, and name robots that it lacks.
    let registry = state.node.control.get_state();
    let pending = list
        .pending
        .into_iter()
        .map(|finding| Arc::new(FindingRecord { id: finding.get_id(), finding, version: 0, annotations: Vec::new() }));
    let mut records: Vec<_> = list.recorded.into_iter().chain(pending).collect();
    let robots =
        Vec::from_iter(records.iter().flat_map(|record| [record.finding.robot, record.finding.other_robot]).flatten());
    if let Some(id) = robots.into_iter().find(|id| registry.robots.get(*id).is_none()) {
        return Err(HttpError::new(
            ErrorCode::Unavailable,
            format!("this node's registry does not have robot {id} yet"),
        ));
    }
    let scope = principal.get_scope();
    let listed_scope = filter.site.clone().map_or(scope.clone(), |site| SiteScope::Sites([site].into()));
    records.retain(|record| {
        contains_finding(&listed_scope, &registry, &record.finding)
            && filter.kind.is_none_or(|kind| kind == record.finding.kind)
    });
    if filter.evidence {
        let sites = match &listed_scope {
            SiteScope::Sites(sites) => sites.clone(),
            SiteScope::All => {
                records.iter().flat_map(|record| list_finding_sites(&registry, &record.finding)).collect()
            }
        };
        let actions = repeat_at_sites(sites, &json!({ "robot": filter.robot, "kind": filter.kind }))?;
        state.record_actions(&principal, "finding.read_evidence", actions).await?;
    }
    let findings = records.iter().map(|record| FindingInfo {
        evidence_base64: (filter.evidence && contains_evidence(&scope, &registry, &record.finding))
            .then(|| BASE64_STANDARD.encode(record.finding.get_disclosable_evidence())),
        ..describe_finding(&registry, record)
    });
    let has_quorum = list.unreachable_nodes.len() * 2 < registry.nodes.count_members();
    let degradation = Degradation { has_quorum, registry_version: registry.registry_version };
    let headers = (!list.unreachable_nodes.is_empty()).then(|| degradation.to_headers());
    let findings = Vec::from_iter(findings);
    let limits_reached = list_reached_limits(&registry, &findings);
    let unreachable_nodes = list.unreachable_nodes.iter().filter_map(|id| registry.nodes.get(*id));
    let unreachable_names = Vec::from_iter(unreachable_nodes.map(|node| &node.name));
    let label = "These nodes did not answer, and can hold findings that are not recorded yet";
    let node_warning = Warning::from_names(WarningKind::NodesUnavailable, label, &unreachable_names);
    let warnings = registry_warning.into_iter().chain(node_warning).chain(describe_limits(&limits_reached)).collect();
    Ok((headers, Json(FindingList { findings, limits_reached, warnings })))
}

fn describe_limits(limits: &[FindingLimit]) -> Option<Warning> {
    let describe_limit = |FindingLimit { robot, kind, count }: &FindingLimit| {
        let kind = json!(kind);
        format!("{} ({count} of kind {})", robot.as_deref().unwrap_or("the cluster"), kind.as_str().unwrap_or_default())
    };
    let label = "These have reached the limit of findings, so further ones are omitted";
    Warning::from_names(WarningKind::FindingLimitReached, label, &Vec::from_iter(limits.iter().map(describe_limit)))
}

/// Attaches a note to a finding.
#[utoipa::path(post, path = "/v1/findings/annotate", tag = "investigation", request_body = AnnotateFinding, responses((status = 200, body = FindingInfo)))]
async fn annotate_finding(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<AnnotateFinding>,
) -> Result<Json<FindingInfo>, HttpError> {
    principal.authorize_any_site(Permission::AnnotateFindings)?;
    let find_record = |registry: &ControlState| {
        registry.findings.get(&request.id).cloned().ok_or_else(|| CommandError::not_found("finding", request.id))
    };
    let registry = state.get_confirmed_state().await?;
    let finding = &find_record(&registry)?.finding;
    if !contains_finding(&principal.get_scope(), &registry, finding) {
        state.record_denial(&principal, "POST /v1/findings/annotate").await?;
        // An id can be computed, so another error would disclose that another site has the finding.
        return Err(CommandError::not_found("finding", request.id).into());
    }
    let actions = repeat_at_sites(list_finding_sites(&registry, finding), &request)?;
    let annotation =
        Annotation { author: principal.name.clone(), time: state.node.get_wall_time(), text: request.text.clone() };
    let command = Command::AnnotateFinding { finding: request.id, annotation };
    state.propose_audited_actions(&principal, "finding.annotate", actions, command).await?;
    let registry = state.node.control.get_state();
    Ok(Json(describe_finding(&registry, &*find_record(&registry)?)))
}
