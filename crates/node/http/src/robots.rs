//! The list of robots, and their life cycle after enrolment.
//!
//! A change takes effect at the confirmed time and cannot be backdated, because
//! that would remove a robot from the windows in which it is expected.

use std::sync::Arc;

use axum::extract::State;
use cbb_api::access::{Permission, RobotPlacement};
use cbb_api::robots::{ChangeService, LocateRobot, RetireRobot, RevokeRobot, RobotInfo, RobotKeyInfo, RobotList};
use cbb_api::window::format_time;
use cbb_control_state::{Command, ControlState, FixedLocation, Precondition, Robot, ServiceChange};
use cbb_format::Pose;
use serde::{Deserialize, Serialize};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::{find_robot, find_site, get_site_name};
use crate::state::repeat_at_sites;
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_robots))
        .routes(routes!(move_robot))
        .routes(routes!(locate_robot))
        .routes(routes!(revoke_robot))
        .routes(routes!(retire_robot))
        .routes(routes!(suspend_robot))
        .routes(routes!(resume_robot))
}

fn describe_robot(state: &ControlState, robot: &Robot) -> RobotInfo {
    let is_revoked = robot.keys.iter().all(|key| key.revocation.is_some());
    // A surviving disk can return an old key after a newer one was enrolled.
    let mut keys = Vec::from_iter(&robot.keys);
    keys.sort_by_key(|key| key.added_at);
    let keys = keys.into_iter().map(|key| RobotKeyInfo {
        id: key.id,
        added_at: format_time(key.added_at),
        revoked_at: key.revocation.as_ref().map(|revocation| format_time(revocation.time)),
    });
    let replica_ids = state.shards.get(robot.shard).into_iter().flat_map(|shard| shard.replicas);
    let suspension = state.get_suspension(robot.id).filter(|_| robot.retired_at.is_none());
    RobotInfo {
        name: robot.name.clone(),
        site: get_site_name(state, robot.get_site()).to_owned(),
        state: match (robot.retired_at, is_revoked) {
            (Some(_), _) => "retired",
            (None, true) => "revoked",
            (None, false) if suspension.is_some() => "suspended",
            (None, false) => "active",
        }
        .to_owned(),
        suspended_by: suspension.map(|change| change.changed_by.clone()),
        suspended_at: suspension.map(|change| format_time(change.since)),
        shard: robot.shard.0,
        replicas: replica_ids.filter_map(|id| Some(state.nodes.get(id)?.name.clone())).collect(),
        enrolled_at: format_time(robot.enrolled_at),
        keys: keys.collect(),
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct RobotFilter {
    /// Only robots whose latest site is this one.
    site: Option<String>,
}

/// Lists the robots.
#[utoipa::path(get, path = "/v1/robots", tag = "registry", params(RobotFilter), responses((status = 200, body = RobotList)))]
async fn list_robots(
    State(state): State<AppState>,
    principal: Principal,
    Query(filter): Query<RobotFilter>,
) -> Result<Json<RobotList>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let registry = state.get_recent_state().await;
    if let Some(site) = &filter.site {
        principal.authorize_site(Permission::ReadStatus, site)?;
        find_site(&registry, site)?;
    }
    let robots = registry.robots.iter().filter(|robot| {
        let site = get_site_name(&registry, robot.get_site());
        !robot.is_recorder && principal.can_access_site(site) && filter.site.as_ref().is_none_or(|name| name == site)
    });
    Ok(Json(RobotList { robots: robots.map(|robot| describe_robot(&registry, robot)).collect() }))
}

/// Authorizes `principal` at the current site of the robot called `name`, and applies the command built for it.
async fn change_robot(
    state: &AppState,
    principal: &Principal,
    (action, name, details): (&str, &str, &(impl Serialize + Sync)),
    build_command: impl FnOnce(&ControlState, &Arc<Robot>, i64) -> Result<Command, HttpError>,
) -> Result<Json<RobotInfo>, HttpError> {
    principal.authorize_any_site(Permission::ManageRobots)?;
    let registry = state.get_confirmed_state().await?;
    let robot = find_robot(&registry, name)?;
    let site = get_site_name(&registry, robot.get_site());
    principal.authorize_owner(Permission::ManageRobots, site, &format!("robot {name:?}"))?;
    // Another node, with a slightly faster clock, may have made the previous change.
    let last_change = robot.site_history.last().map_or(i64::MIN, |site_interval| site_interval.since);
    let command = build_command(&registry, robot, state.get_confirmed_time().await?.max(last_change))?;
    let new_site = match &command {
        Command::MoveRobot { site, .. } => Some(get_site_name(&registry, Some(*site))),
        _ => None,
    };
    let actions = repeat_at_sites([site].into_iter().chain(new_site), details)?;
    let command = command.require([Precondition::RobotIsAtSite { robot: robot.id, site: robot.get_site() }]);
    state.propose_audited_actions(principal, action, actions, command).await?;
    let registry = state.node.control.get_state();
    Ok(Json(describe_robot(&registry, find_robot(&registry, name)?)))
}

/// Places a robot in another site from now on.
#[utoipa::path(post, path = "/v1/robots/move", tag = "registry", request_body = RobotPlacement, responses((status = 200, body = RobotInfo)))]
async fn move_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<RobotPlacement>,
) -> Result<Json<RobotInfo>, HttpError> {
    principal.authorize_site(Permission::ManageRobots, &request.site)?;
    change_robot(&state, &principal, ("robot.move", &request.name, &request), |registry, robot, time| {
        Ok(Command::MoveRobot { robot: robot.id, site: find_site(registry, &request.site)?.id, time })
    })
    .await
}

/// Registers where a fixed machine is from now on.
#[utoipa::path(post, path = "/v1/robots/locate", tag = "registry", request_body = LocateRobot, responses((status = 200, body = RobotInfo)))]
async fn locate_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<LocateRobot>,
) -> Result<Json<RobotInfo>, HttpError> {
    change_robot(&state, &principal, ("robot.locate", &request.name, &request), |_, robot, since| {
        let pose = request.position.map(|[x, y]| Pose::from_metres(x, y, 0.0)).transpose();
        let point = pose.map_err(|error| HttpError::invalid_input(error.to_string()))?.map(Pose::get_position_mm);
        let location = FixedLocation { since, zone: request.zone.clone().unwrap_or_default(), point };
        Ok(Command::SetFixedLocation { robot: robot.id, location })
    })
    .await
}

/// Revokes a robot's keys from now on.
#[utoipa::path(post, path = "/v1/robots/revoke", tag = "registry", request_body = RevokeRobot, responses((status = 200, body = RobotInfo)))]
async fn revoke_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<RevokeRobot>,
) -> Result<Json<RobotInfo>, HttpError> {
    change_robot(&state, &principal, ("robot.revoke", &request.name, &request), |_, robot, time| {
        Ok(Command::RevokeRobotKey { robot: robot.id, key: request.key, time, reason: request.reason.clone() })
    })
    .await
}

/// Ends a robot's service now. Its data stays, and its backlog is still accepted.
#[utoipa::path(post, path = "/v1/robots/retire", tag = "registry", request_body = RetireRobot, responses((status = 200, body = RobotInfo)))]
async fn retire_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<RetireRobot>,
) -> Result<Json<RobotInfo>, HttpError> {
    change_robot(&state, &principal, ("robot.retire", &request.name, &request), |_, robot, time| {
        Ok(Command::RetireRobot { robot: robot.id, time })
    })
    .await
}

/// Takes a robot out of service from now on, until it is resumed or starts again.
#[utoipa::path(post, path = "/v1/robots/suspend", tag = "registry", request_body = ChangeService, responses((status = 200, body = RobotInfo)))]
async fn suspend_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ChangeService>,
) -> Result<Json<RobotInfo>, HttpError> {
    change_service(&state, &principal, &request, true).await
}

/// Puts a suspended robot back in service from now on.
#[utoipa::path(post, path = "/v1/robots/resume", tag = "registry", request_body = ChangeService, responses((status = 200, body = RobotInfo)))]
async fn resume_robot(
    State(state): State<AppState>,
    principal: Principal,
    Json(request): Json<ChangeService>,
) -> Result<Json<RobotInfo>, HttpError> {
    change_service(&state, &principal, &request, false).await
}

async fn change_service(
    state: &AppState,
    principal: &Principal,
    request: &ChangeService,
    is_suspended: bool,
) -> Result<Json<RobotInfo>, HttpError> {
    let action = if is_suspended { "robot.suspend" } else { "robot.resume" };
    change_robot(state, principal, (action, &request.name, request), |_, robot, since| {
        let change = ServiceChange { since, is_suspended, changed_by: principal.name.clone() };
        Ok(Command::ChangeService { robot: robot.id, change })
    })
    .await
}
