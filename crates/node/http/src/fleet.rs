//! The cluster's identity, and the admission of nodes.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use cbb_api::access::Permission;
use cbb_api::nodes::{JOIN_PATH, JoinRequest, Membership};
use cbb_api::robots::FleetInfo;
use cbb_control_state::{AccessCommand, Command};
use cbb_server::bootstrap::{build_new_node, list_endpoints};
use cbb_server::build_trust_root;
use cbb_server::identity::list_seeds;
use cbb_server::revocations::Credential;
use serde_json::json;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::authentication::{OneUseToken, confirm_credential};
use crate::{AppState, HttpError, Json, Principal};

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(get_fleet)).routes(routes!(get_trust_root))
}

pub(crate) fn build_one_use_token_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new().routes(routes!(join_node))
}

/// Returns the fleet's name and id, and the current nodes and certificate authority.
#[utoipa::path(get, path = "/v1/fleet", tag = "registry", responses((status = 200, body = FleetInfo)))]
async fn get_fleet(State(state): State<AppState>, principal: Principal) -> Result<Json<FleetInfo>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let registry = state.get_recent_state().await;
    Ok(Json(FleetInfo {
        name: registry.fleet.name.clone(),
        id: registry.fleet.id,
        endpoints: list_endpoints(&registry),
        ca_certificate: match registry.access.later_authorities.last() {
            Some(authority) => authority.certificate.clone(),
            None => state.node.identity.get().membership.get_current_authority().certificate.clone(),
        },
    }))
}

/// Returns the trust root against which this cluster's bundles verify.
#[utoipa::path(get, path = "/v1/trust-root", tag = "registry", responses((status = 200, body = Object)))]
async fn get_trust_root(State(state): State<AppState>, principal: Principal) -> Result<impl IntoResponse, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let trust_root = build_trust_root(&*state.get_recent_state().await);
    Ok(([(header::CONTENT_TYPE, "application/json")], trust_root.to_json()))
}

/// Spends a join token on a new node's own key. Only the holder of that key can repeat the request.
#[utoipa::path(post, path = "/v1/join", tag = "access", request_body = JoinRequest, responses((status = 200, body = Membership)))]
async fn join_node(
    State(state): State<AppState>,
    token: OneUseToken,
    Json(request): Json<JoinRequest>,
) -> Result<Json<Membership>, HttpError> {
    let JoinRequest { description, public_key, signature } = request;
    let registry = state.get_confirmed_state().await?;
    let is_key_proven = public_key.verify(&description.build_join_message(), &signature);
    let member = registry.nodes.get_by_name(&description.name).filter(|node| {
        (node.key.public_key, &node.address, &node.api_address)
            == (public_key, &description.address, &description.api_address)
            && (&node.failure_domain, &node.labels) == (&description.failure_domain, &description.labels)
    });
    match (token.find_spending_key(&registry), member) {
        // The response has the key of the certificate authority.
        (Some(key), Some(member)) if key == public_key && is_key_proven => {
            confirm_credential(&state, Some(Credential::NodeKey(member.id, public_key))).await?;
        }
        (Some(_), _) => return token.refuse_reuse(&state, JOIN_PATH).await,
        (None, _) if !is_key_proven => {
            return Err(HttpError::invalid_input("`signature` does not verify with `public_key`"));
        }
        (None, _) => {
            let command = Command::Atomic(vec![
                Command::Access(AccessCommand::UseToken { digest: token.0.digest, public_key }),
                Command::JoinNode(build_new_node(&description, public_key, state.get_confirmed_time().await?)?),
            ]);
            let node = json!({ "description": description, "public_key": public_key });
            let details = json!({ "node": node, "invited_by": token.0.created_by });
            state.propose_audited(&token.to_principal(), "node.join", None, &details, command).await?;
        }
    }
    let registry = state.node.control.get_state();
    let node = registry.nodes.get_by_public_key(&public_key);
    Ok(Json(Membership {
        node_id: node.ok_or_else(|| HttpError::internal("the added node is missing from the control state"))?.id,
        api_address: description.api_address,
        seeds: list_seeds(&registry),
        ..state.node.identity.get().membership.clone()
    }))
}
