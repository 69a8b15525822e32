//! The shard map and the settings of placement.

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::operations::{Placement, PlacementChange, ShardInfo};
use cbb_control_state::placement::PlacementSettings;
use cbb_control_state::{Command, ControlState, Precondition, Shard};
use cbb_format::NodeId;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::lookup::get_site_name;
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_placement, change_placement))
}

fn describe_shard(state: &ControlState, shard: &Shard) -> ShardInfo {
    let get_name = |id: &NodeId| Some(state.nodes.get(*id)?.name.clone());
    ShardInfo {
        id: shard.id.0,
        site: get_site_name(state, Some(shard.site)).to_owned(),
        epoch: shard.epoch,
        replicas: shard.replicas.iter().filter_map(get_name).collect(),
        copying: shard.replicas.iter().filter(|id| !shard.copied_by.contains(id)).filter_map(get_name).collect(),
        robot_count: state.robots.iter_shard(shard.id).filter(|robot| !robot.is_recorder).count(),
        load: shard.load,
    }
}

fn describe_placement(state: &ControlState, principal: &Principal) -> Placement {
    let shards = state.shards.iter().map(|shard| describe_shard(state, shard));
    Placement {
        settings: PlacementChange {
            replacement_grace_seconds: Some(state.settings.replacement_grace_seconds),
            min_shard_load: Some(state.settings.min_shard_load),
            max_shard_load: Some(state.settings.max_shard_load),
            max_copies_per_node: Some(state.settings.max_copies_per_node),
        },
        shards: shards.filter(|shard| principal.can_access_site(&shard.site)).collect(),
    }
}

/// Returns the shard map and its settings.
#[utoipa::path(get, path = "/v1/placement", tag = "operation", responses((status = 200, body = Placement)))]
async fn get_placement(State(state): State<AppState>, principal: Principal) -> Result<Json<Placement>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    Ok(Json(describe_placement(&*state.get_recent_state().await, &principal)))
}

/// Changes the given settings of placement.
#[utoipa::path(post, path = "/v1/placement", tag = "operation", request_body = PlacementChange, responses((status = 200, body = Placement)))]
async fn change_placement(
    State(state): State<AppState>,
    principal: Principal,
    Json(change): Json<PlacementChange>,
) -> Result<Json<Placement>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    let current = state.get_confirmed_state().await?.settings;
    let command = Command::SetPlacementSettings(PlacementSettings {
        replacement_grace_seconds: change.replacement_grace_seconds.unwrap_or(current.replacement_grace_seconds),
        min_shard_load: change.min_shard_load.unwrap_or(current.min_shard_load),
        max_shard_load: change.max_shard_load.unwrap_or(current.max_shard_load),
        max_copies_per_node: change.max_copies_per_node.unwrap_or(current.max_copies_per_node),
    });
    let command = command.require([Precondition::HasPlacementSettings(current)]);
    state.propose_audited(&principal, "placement.update", None, &change, command).await?;
    Ok(Json(describe_placement(&state.node.control.get_state(), &principal)))
}
