//! The audit log.

use axum::extract::State;
use axum::response::IntoResponse;
use cbb_api::access::Permission;
use cbb_api::audit::{AuditFilter, AuditList, DEFAULT_AUDIT_LIMIT, MAX_AUDIT_LIMIT};
use cbb_api::degradation::Degradation;
use cbb_server::audit::AuditQuery;
use jiff::civil::{Date, Time};
use jiff::tz::Offset;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(list_audit_entries))
}

/// Returns `default` without a `text`. A plain date is in UTC, and stands for its `time_of_day`.
fn parse_time(parameter: &str, text: Option<&str>, default: i64, time_of_day: Time) -> Result<i64, HttpError> {
    let Some(text) = text else {
        return Ok(default);
    };
    let parse_date = |_| Offset::UTC.to_timestamp(Date::strptime("%Y-%m-%d", text)?.to_datetime(time_of_day));
    let time = text.parse::<jiff::Timestamp>().or_else(parse_date).map_err(|_| {
        HttpError::invalid_input(format!(
            "{parameter} is {text:?}; expected an RFC 3339 time such as 2027-01-08T14:02:10Z, or a date"
        ))
    })?;
    Ok(time.as_nanosecond().clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}

/// Verifies the audit log and lists its newest matching entries.
#[utoipa::path(get, path = "/v1/audit", tag = "access", params(AuditFilter), responses((status = 200, body = AuditList)))]
async fn list_audit_entries(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<AuditFilter>,
) -> Result<impl IntoResponse, HttpError> {
    principal.authorize_any_site(Permission::ReadAudit)?;
    if let Some(site) = &filter.site {
        principal.authorize_site(Permission::ReadAudit, site)?;
    }
    let times = parse_time("from", filter.from.as_deref(), i64::MIN, Time::MIN)?
        ..=parse_time("to", filter.to.as_deref(), i64::MAX, Time::MAX)?;
    if times.is_empty() {
        return Err(HttpError::invalid_input("`from` is after `to`"));
    }
    let limit = filter.limit.unwrap_or(DEFAULT_AUDIT_LIMIT);
    if !(1..=MAX_AUDIT_LIMIT).contains(&limit) {
        return Err(HttpError::invalid_input(format!("limit is {limit}; expected 1 to {MAX_AUDIT_LIMIT}")));
    }
    let sites = filter.site.map_or(principal.sites, |site| [site].into());
    let query = AuditQuery { times, user: filter.user, action: filter.action, sites, limit, is_local: filter.local };
    let (list, registry) = (state.node.audit.list_entries(&query).await, state.node.control.get_state());
    let has_quorum = list.unreachable_nodes.len() * 2 < registry.nodes.count_members();
    let degradation = Degradation { has_quorum, registry_version: registry.registry_version };
    Ok(((!list.problems.is_empty()).then(|| degradation.to_headers()), Json(list)))
}
