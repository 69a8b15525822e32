//! The state of a local cluster's nodes.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use cbb_api::status::{NODE_STATUS_PATH, NodeState, NodeStatus};
use cbb_api::{Client, ErrorCode, Request};
use cbb_server::NodeIdentity;
use serde::Serialize;

use crate::error::ClusterError;
use crate::process::NodeProcess;

/// A process that does not answer within this time, such as a paused one, is `down`.
/// A node without a majority waits 2 s for revocations before it answers, so this must be longer.
const STATUS_TIMEOUT: Duration = Duration::from_secs(4);

/// The output of `cbb cluster status`.
#[derive(Clone, Debug, Serialize)]
pub struct LocalClusterStatus {
    /// Every node, by index.
    pub nodes: Vec<LocalNodeStatus>,
    /// Segments that a replica lacks, according to the nodes that answered.
    pub under_replicated_segments: u64,
}

/// One node of a local cluster.
#[derive(Clone, Debug, Serialize)]
pub struct LocalNodeStatus {
    /// The node's id in the cluster.
    pub id: u32,
    /// The node's name.
    pub name: String,
    /// Its process, if one runs.
    pub pid: Option<u32>,
    /// Where robots and nodes connect.
    pub address: SocketAddr,
    /// Where the HTTP API is served over TLS.
    pub api_address: SocketAddr,
    /// Where it is served without TLS.
    pub loopback_address: Option<SocketAddr>,
    /// The data directory.
    pub data_dir: PathBuf,
    /// Whether it answers and has caught up.
    pub state: NodeState,
    /// What the node reports, if it answered.
    #[serde(skip)]
    pub details: Option<NodeStatus>,
}

/// Asks `node` for its status through `client`, a client of that node alone.
pub(crate) async fn fetch_node_status(node: &NodeProcess, client: &Client) -> Result<LocalNodeStatus, ClusterError> {
    let pid = node.find_pid()?;
    let (state, details) = match pid {
        None => (NodeState::Down, None),
        Some(_) => match tokio::time::timeout(STATUS_TIMEOUT, client.get_json::<NodeStatus>(NODE_STATUS_PATH)).await {
            Ok(Ok(details)) => (details.state, Some(details)),
            Ok(Err(error)) => match error.get_code() {
                Some(ErrorCode::Unavailable) => (NodeState::Recovering, None),
                Some(ErrorCode::RateLimited) | None => (NodeState::Down, None),
                Some(_) => return Err(error.into()),
            },
            Err(_) => (NodeState::Down, None),
        },
    };
    let identity = NodeIdentity::load(&node.config.identity_file)?;
    Ok(LocalNodeStatus {
        id: identity.membership.node_id.0,
        name: node.name.clone(),
        pid: pid.map(|pid| pid.as_raw_nonzero().get().unsigned_abs()),
        address: node.config.listen_address,
        api_address: node.config.http.listen_address,
        loopback_address: node.config.http.loopback_address,
        data_dir: node.config.data_directory.clone(),
        state,
        details,
    })
}

/// Asks the node of `client` for its share of the segments that some replica lacks.
pub(crate) async fn count_missing_segments(client: Client) -> Result<u64, ClusterError> {
    let request = Request::get(NODE_STATUS_PATH).with_parameter("copies", Some(true));
    match client.fetch_json::<NodeStatus>(&request).await {
        Ok(status) => Ok(status.missing_copies.unwrap_or_default().segment_count),
        // The node has just stopped, and its peers count its share.
        Err(error) if error.get_code().is_none() => Ok(0),
        Err(error) => Err(error.into()),
    }
}
