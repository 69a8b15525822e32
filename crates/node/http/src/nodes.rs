//! The members of the cluster: listing, membership, properties and keys.

mod updates;

use std::sync::Arc;

use axum::extract::State;
use cbb_api::access::Permission;
use cbb_api::operations::{
    KeyRotation, MembershipAction, MembershipChange, NodeChange, NodeInfo, NodeList, NodeParameters, StopCheck,
};
use cbb_control_state::{Command, CommandError, ControlState, Node, NodeStatus};
use cbb_format::PublicKey;
use cbb_server::bootstrap::validate_address;
use cbb_server::operations::health::fetch_health;
use cbb_server::operations::key_rotation;
use cbb_server::operations::removal::{RemovalBlocker, check_removable, create_authority_command};
use cbb_server::operations::stop_check::list_stop_blockers;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::updates::{commit_update, move_without_majority};
use crate::{AppState, HttpError, Json, Principal, Query};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(list_nodes))
        .routes(routes!(check_stop))
        .routes(routes!(change_membership))
        .routes(routes!(update_node))
        .routes(routes!(rotate_node_key))
}

fn find_node<'a>(state: &'a ControlState, name: &str) -> Result<&'a Arc<Node>, HttpError> {
    let node = state.nodes.get_by_name(name);
    node.ok_or_else(|| HttpError::not_found(format!("unknown node {name:?}; `cbb node list` shows the nodes")))
}

/// Lists the members, with what each reports about its copies.
#[utoipa::path(get, path = "/v1/nodes", tag = "operation", responses((status = 200, body = NodeList)))]
async fn list_nodes(State(state): State<AppState>, principal: Principal) -> Result<Json<NodeList>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let registry = state.get_recent_state().await;
    let mut health = fetch_health(&state.node, registry.nodes.iter_members().map(|node| node.id)).await;
    let control = state.node.control.get_status();
    let describe = |node: &Arc<Node>| {
        let is_lost = state.node.control.is_declared_lost(node.id);
        let role = match control.voters.contains(&node.id) {
            true if control.leader == Some(node.id) => "leader",
            true => "voter",
            false => "follower",
        };
        NodeInfo {
            id: node.id.0,
            name: node.name.clone(),
            address: node.address.clone(),
            api_address: node.api_address.clone(),
            failure_domain: node.failure_domain.clone(),
            labels: node.labels.clone(),
            membership: if is_lost { NodeStatus::Lost } else { node.status }.as_str().to_owned(),
            role: role.to_owned(),
            public_key: node.key.public_key,
            shard_count: registry.shards.iter_node(node.id).count(),
            load: registry.shards.get_node_load(node.id).replica_load,
            health: health.remove(&node.id),
        }
    };
    Ok(Json(NodeList { nodes: registry.nodes.iter_members().map(describe).collect() }))
}

/// Tells whether every shard and the control plane keep a quorum if the node stops now.
#[utoipa::path(get, path = "/v1/nodes/stop-check", tag = "operation", params(NodeParameters), responses((status = 200, body = StopCheck)))]
async fn check_stop(
    State(state): State<AppState>,
    principal: Principal,
    Query(parameters): Query<NodeParameters>,
) -> Result<Json<StopCheck>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let is_confirmed = state.node.control.confirm_version().await.is_ok();
    let registry = state.node.control.get_state();
    let target = find_node(&registry, &parameters.node)?.id;
    let mut reasons = list_stop_blockers(&state.node, &registry, target).await;
    if !is_confirmed {
        reasons.push("the control plane has no majority, so the shard map cannot be confirmed".to_owned());
    }
    Ok(Json(StopCheck { is_safe: reasons.is_empty(), reasons }))
}

/// Drains, activates or removes a node, or declares it lost.
#[utoipa::path(post, path = "/v1/nodes/membership", tag = "operation", request_body = MembershipChange, responses((status = 200)))]
async fn change_membership(
    State(state): State<AppState>,
    principal: Principal,
    Json(change): Json<MembershipChange>,
) -> Result<Json<()>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    let registry = state.get_recent_state().await;
    let was_removed = registry.nodes.get_by_name(&change.node).is_none()
        && registry.nodes.iter().any(|node| node.name == change.node);
    if was_removed && change.action == MembershipAction::Remove {
        return replace_authority(&state).await.map(Json);
    }
    let node = find_node(&registry, &change.node)?;
    let (action, status) = match change.action {
        MembershipAction::Drain => ("node.drain", NodeStatus::Draining),
        MembershipAction::Activate => ("node.activate", NodeStatus::Active),
        MembershipAction::Remove => {
            check_removable(&state.node, &registry, node).await.map_err(|blocker| match blocker {
                RemovalBlocker::Refused(error) => error.into(),
                RemovalBlocker::Pending(message) => HttpError::unavailable(message),
            })?;
            state.node.audit.prepare_removal(node.id).await;
            ("node.remove", NodeStatus::Removed)
        }
        MembershipAction::DeclareLost => {
            state.node.control.check_stopped(node.id).await?;
            state.record_audit(&principal, "node.declare_lost", None, &change).await?;
            state.node.control.declare_lost(node.id, principal.name).await?;
            return Ok(Json(()));
        }
    };
    let time = state.node.get_wall_time();
    let command = Command::SetNodeStatus { node: node.id, status, time, actor: principal.name.clone() };
    state.propose_audited(&principal, action, None, &change, command).await?;
    if status == NodeStatus::Removed {
        replace_authority(&state).await?;
        state.node.archive_revocation().await;
    }
    Ok(Json(()))
}

/// Replaces the API's certificate authority by one whose key no removed node has.
async fn replace_authority(state: &AppState) -> Result<(), HttpError> {
    let command = create_authority_command(&state.node, &state.node.control.get_state());
    Ok(state.node.control.propose(command.map_err(HttpError::internal)?).await.map(drop)?)
}

/// Changes the addresses, the failure domain or the labels of a node.
#[utoipa::path(post, path = "/v1/nodes/update", tag = "operation", request_body = NodeChange, responses((status = 200)))]
async fn update_node(
    State(state): State<AppState>,
    principal: Principal,
    Json(change): Json<NodeChange>,
) -> Result<Json<()>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    for (field, address) in [("address", &change.address), ("api_address", &change.api_address)] {
        address.iter().try_for_each(|address| validate_address(field, address))?;
    }
    let confirmation = state.get_confirmed_state().await;
    let node = find_node(&state.node.control.get_state(), &change.node).cloned();
    match (confirmation, node) {
        (Ok(_), node) => commit_update(&state, &principal, node?.id, &change).await,
        (Err(_), Ok(node)) if change.address.is_some() => move_without_majority(state, principal, &node, change).await,
        (Err(error), _) => Err(error),
    }
    .map(Json)
}

/// Makes a running node replace its key, and returns the new public key.
#[utoipa::path(post, path = "/v1/nodes/rotate-key", tag = "operation", request_body = KeyRotation, responses((status = 200, body = String)))]
async fn rotate_node_key(
    State(state): State<AppState>,
    principal: Principal,
    Json(rotation): Json<KeyRotation>,
) -> Result<Json<PublicKey>, HttpError> {
    principal.authorize_all_sites(Permission::Administer)?;
    let target = find_node(&*state.get_confirmed_state().await?, &rotation.node)?.id;
    state.record_audit(&principal, "node.rotate_key", None, &rotation).await?;
    let new_key = key_rotation::rotate_key(&state.node, target, rotation.old_key).await;
    let describe = |cause| CommandError::Conflict(format!("node {} cannot rotate its key: {cause}", rotation.node));
    let new_key = new_key.map_err(describe)?;
    if state.get_confirmed_state().await.is_ok() {
        state.node.archive_revocation().await;
    }
    Ok(Json(new_key))
}
