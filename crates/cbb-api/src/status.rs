//! The status of one node and of the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` the [`NodeStatus`] of the node that answers.
pub const NODE_STATUS_PATH: &str = "/v1/status/node";

/// Whether a node can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It answers and has caught up with its peers.
    Up,
    /// It runs, and is starting or catching up.
    Recovering,
    /// It does not answer.
    Down,
}

impl NodeState {
    /// Returns the name used in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Up => "up",
            Self::Recovering => "recovering",
            Self::Down => "down",
        }
    }
}

/// What one node reports about itself.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The version of its binary.
    pub version: String,
    /// `up` or `recovering`.
    pub state: NodeState,
    /// Whether it leads the control plane.
    pub is_leader: bool,
    /// The version of its control state.
    pub control_version: u64,
    /// User and kernel CPU time of its process.
    pub cpu_seconds: f64,
    /// Peak resident memory of its process.
    pub peak_rss_bytes: u64,
    /// Bytes of recorded data on its disk.
    pub stored_bytes: u64,
    /// Its share of the segments that some replica lacks; the sum over nodes is the cluster's.
    pub under_replicated_segments: u64,
}
