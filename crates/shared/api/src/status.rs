//! The status of one node and of the cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` the [`ClusterStatus`].
pub const CLUSTER_STATUS_PATH: &str = "/v1/status";
/// `POST` to write the answering node's logs to indexed files now.
pub const FLUSH_PATH: &str = "/v1/node/flush";
/// `GET` the [`NodeStatus`] of the node that answers; with `copies=true`, including [`NodeStatus::missing_copies`].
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
    /// Bytes of its shards in the archive. Each of a shard's three replicas counts them.
    pub archived_bytes: u64,
    /// Whether it recompresses old data on a schedule, into the archive or on its own disk.
    pub is_compacting: bool,
    /// Free space on its disk.
    pub available_bytes: u64,
    /// When its disk will be full at the net growth of the last day, or since its start.
    pub days_until_full: Option<f64>,
    /// Whether two clocks agree, so that it issues time beacons and receipts.
    pub is_time_confirmed: bool,
    /// Its shards for which it has not caught up with its peers.
    pub recovering_shard_count: usize,
    /// Live events that it has acknowledged, per second over the last ten.
    pub live_events_per_second: f64,
    /// Backlog bytes that it has acknowledged, per second over the last ten.
    pub backlog_bytes_per_second: f64,
    /// Its share of the citations whose target has not arrived.
    pub pending_citations: u64,
    /// The citations that it has matched with their target since its start.
    pub resolved_citations: u64,
    /// The citations that it has found to be a mismatch or a lost tail since its start.
    pub defective_citations: u64,
    /// Its share of the saved events whose citations are not yet checked.
    pub unstitched_events: u64,
    /// Its share of the saved events that are not yet in the transparency log.
    pub unlogged_events: u64,
    /// Its share of the data that some replica lacks, if that was requested.
    pub missing_copies: Option<MissingCopies>,
    /// What an operator should attend to on this node.
    pub problems: Vec<String>,
}

/// Saved data that has fewer than three copies, including what is being replicated at this moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingCopies {
    /// Runs of consecutive events; each is at least one segment.
    pub segment_count: u64,
    /// Events in them.
    pub event_count: u64,
}

/// One member of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberStatus {
    /// Its id.
    pub id: u32,
    /// Its name.
    pub name: String,
    /// Its rack, room or zone.
    pub failure_domain: String,
    /// `active`, `draining` or `lost`.
    pub membership: String,
    /// Whether it answers and has caught up.
    pub state: NodeState,
    /// What it reports, if it answered.
    pub details: Option<NodeStatus>,
}

/// The robots in service at one site.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct SiteStatus {
    /// The site's name.
    pub name: String,
    /// Its robots.
    pub robot_count: usize,
    /// Those without a connection to any node that answered.
    pub offline_robot_count: usize,
    /// The names of the first few of those.
    pub offline_robots: Vec<String>,
    /// The events that connected robots have yet to upload.
    pub backlog_events: u64,
    /// Their size.
    pub backlog_bytes: u64,
    /// The connected robots of which nothing, or none of the backlog, has been saved for two minutes.
    #[serde(default)]
    pub stalled_robot_count: usize,
    /// The names of the first few of those.
    #[serde(default)]
    pub stalled_robots: Vec<String>,
    /// The median among the robots of the time from a seal to its acknowledgement, as each has measured it recently.
    pub median_acknowledgement_seconds: Option<f64>,
    /// The same time for the slowest robot.
    pub max_acknowledgement_seconds: Option<f64>,
}

/// What matters about a cluster at a glance. Sites and findings are those in the caller's scope.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The fleet's name.
    pub fleet: String,
    /// What an operator should attend to; empty if the cluster is healthy.
    pub problems: Vec<String>,
    /// The members.
    pub nodes: Vec<MemberStatus>,
    /// The sites.
    pub sites: Vec<SiteStatus>,
    /// Live events acknowledged per second.
    pub live_events_per_second: f64,
    /// Data with fewer than three copies.
    pub missing_copies: MissingCopies,
    /// When the backlog of all connected robots will be uploaded at the current rate.
    pub backlog_remaining_seconds: Option<f64>,
    /// Citations whose target has not arrived.
    pub pending_citations: u64,
    /// The number of findings of each kind.
    pub findings: BTreeMap<String, u64>,
    /// The age of the transparency log's latest checkpoint.
    pub checkpoint_age_seconds: Option<f64>,
    /// When the first disk will be full.
    pub days_until_full: Option<f64>,
    /// The earliest end of the pause of scheduled retention after a restore or a rollback.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_paused_until: Option<String>,
}
