//! Status and metrics.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use cbb_api::access::Permission;
use cbb_api::status::{ClusterStatus, NodeStatus};
use cbb_server::metrics::collect_metrics;
use cbb_server::status::{collect_cluster_status, collect_node_status, count_missing_copies};
use serde::Deserialize;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{AppState, HttpError, Json, Principal, Query};

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn build_routes() -> OpenApiRouter<AppState> {
    OpenApiRouter::new()
        .routes(routes!(get_cluster_status))
        .routes(routes!(get_node_status))
        .routes(routes!(get_metrics))
        .routes(routes!(flush_node))
}

/// Returns the status of the cluster.
#[utoipa::path(get, path = "/v1/status", tag = "operation", responses((status = 200, body = ClusterStatus)))]
async fn get_cluster_status(
    State(state): State<AppState>,
    principal: Principal,
) -> Result<Json<ClusterStatus>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    state.get_recent_log_state().await;
    Ok(Json(collect_cluster_status(&state.node, &principal.get_scope()).await))
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct NodeStatusOptions {
    /// Also compares the node's data with its peers', which takes seconds if one is paused.
    #[serde(default)]
    copies: bool,
}

/// Returns the status of the node that answers.
#[utoipa::path(get, path = "/v1/status/node", tag = "operation", params(NodeStatusOptions), responses((status = 200, body = NodeStatus)))]
async fn get_node_status(
    State(state): State<AppState>,
    principal: Principal,
    Query(options): Query<NodeStatusOptions>,
) -> Result<Json<NodeStatus>, HttpError> {
    principal.authorize_any_site(Permission::ReadStatus)?;
    let missing_copies = if options.copies { Some(count_missing_copies(&state.node).await) } else { None };
    Ok(Json(NodeStatus { missing_copies, ..collect_node_status(&state.node) }))
}

/// Returns the metrics of the node that answers, for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "operation", responses((status = 200, body = String, content_type = "application/openmetrics-text")))]
async fn get_metrics(State(state): State<AppState>, principal: Principal) -> Result<impl IntoResponse, HttpError> {
    principal.authorize_all_sites(Permission::ReadStatus)?;
    let mut registry = prometheus_client::registry::Registry::default();
    registry.register_collector(Box::new(collect_metrics(&state.node).await));
    state.request_metrics.register_in(&mut registry);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(HttpError::internal)?;
    Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text))
}

/// Writes the logs of the node that answers to indexed files now, and returns its status.
#[utoipa::path(post, path = "/v1/node/flush", tag = "operation", responses((status = 200, body = NodeStatus)))]
async fn flush_node(State(state): State<AppState>, principal: Principal) -> Result<Json<NodeStatus>, HttpError> {
    principal.authorize_all_sites(Permission::ManageNodes)?;
    state.record_audit(&principal, "node.flush", None, &()).await?;
    state.node.store.flush().await.map_err(HttpError::internal)?;
    Ok(Json(collect_node_status(&state.node)))
}
