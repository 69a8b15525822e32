//! Operating the nodes of a cluster: membership, placement, keys and backups.

use std::collections::BTreeMap;

use cbb_format::PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `GET` the [`NodeList`].
pub const NODES_PATH: &str = "/v1/nodes";
/// `GET` the [`StopCheck`] of the node in [`NodeParameters`].
pub const STOP_CHECK_PATH: &str = "/v1/nodes/stop-check";
/// `POST` a [`MembershipChange`].
pub const MEMBERSHIP_PATH: &str = "/v1/nodes/membership";
/// `POST` a [`NodeChange`].
pub const UPDATE_NODE_PATH: &str = "/v1/nodes/update";
/// `POST` a [`KeyRotation`].
pub const ROTATE_NODE_KEY_PATH: &str = "/v1/nodes/rotate-key";
/// `GET` the [`Placement`], or `POST` a [`PlacementChange`].
pub const PLACEMENT_PATH: &str = "/v1/placement";
/// `GET` a backup file.
pub const BACKUP_PATH: &str = "/v1/backup";

/// The members of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeList {
    /// The nodes in id order.
    pub nodes: Vec<NodeInfo>,
}

/// One member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeInfo {
    /// Its id.
    pub id: u32,
    /// Its name.
    pub name: String,
    /// Where robots and nodes reach it.
    pub address: String,
    /// Where clients reach its HTTP API.
    pub api_address: String,
    /// Its rack, room or zone.
    pub failure_domain: String,
    /// The labels that sites can require.
    pub labels: BTreeMap<String, String>,
    /// `active`, `draining` or `lost`.
    pub membership: String,
    /// `leader`, `voter` or `follower`.
    pub role: String,
    /// Its current key.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// The shards that have it in their current or a previous replica set.
    pub shard_count: usize,
    /// The expected events per second of the shards of which it is a replica.
    pub load: u64,
    /// What it reports, if it answers.
    pub health: Option<NodeHealth>,
}

/// What a running node reports about its copies.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    /// A random number that changes at each start.
    pub incarnation: u32,
    /// Whether it has recovered its part of the control plane.
    pub can_vote: bool,
    /// Whether its disk accepts writes.
    pub is_writable: bool,
    /// The shards that it has not yet recovered or copied.
    pub incomplete_shards: Vec<u32>,
    /// The robots whose data it holds although their shards have moved to other nodes.
    pub foreign_robot_count: usize,
    /// The chains of the audit log that it has yet to hand over, if it is draining.
    #[serde(default)]
    pub foreign_audit_chain_count: usize,
}

/// Names a node.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct NodeParameters {
    /// The node's name.
    pub node: String,
}

/// Whether recording, queries and the control plane continue if a node stops now.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StopCheck {
    /// Whether `reasons` is empty.
    pub is_safe: bool,
    /// What would lose its quorum.
    pub reasons: Vec<String>,
}

/// What to do with a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MembershipAction {
    /// Move its shards and its vote to other nodes.
    Drain,
    /// End a drain.
    Activate,
    /// Declare that its data is gone. This needs no Raft majority.
    DeclareLost,
    /// Remove it for good. It must hold nothing.
    Remove,
}

/// Changes the membership of a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MembershipChange {
    /// The node's name.
    pub node: String,
    /// The change.
    pub action: MembershipAction,
}

/// Changes the given properties of a node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeChange {
    /// The node's name.
    pub node: String,
    /// Its new `HOST:PORT` for robots and nodes.
    pub address: Option<String>,
    /// Its new `HOST:PORT` for clients.
    pub api_address: Option<String>,
    /// Its new failure domain.
    pub failure_domain: Option<String>,
    /// Its new labels, which replace all others.
    pub labels: Option<BTreeMap<String, String>>,
}

/// Makes a node generate a new key. The response is that key.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyRotation {
    /// The node's name.
    pub node: String,
    /// The key to replace, so that a repeated request rotates only once.
    #[schema(value_type = String)]
    pub old_key: PublicKey,
}

/// The shard map and its settings.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Placement {
    /// Every setting.
    pub settings: PlacementChange,
    /// The shards in id order.
    pub shards: Vec<ShardInfo>,
}

/// The settings of placement. One that is absent stays unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PlacementChange {
    /// How long a node may be down before its shards get a new third replica.
    pub replacement_grace_seconds: Option<u64>,
    /// The lower bound of a shard's load limit, in events per second.
    pub min_shard_load: Option<u64>,
    /// The upper bound of a shard's load limit, in events per second.
    pub max_shard_load: Option<u64>,
    /// How many shards one node may copy at a time for draining and rebalancing.
    pub max_copies_per_node: Option<u32>,
}

/// One shard.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ShardInfo {
    /// Its id.
    pub id: u32,
    /// The site for which it was created.
    pub site: String,
    /// The version of the control state that last changed its replicas.
    pub epoch: u64,
    /// The names of its replicas.
    pub replicas: Vec<String>,
    /// The replicas that are still copying the data of earlier epochs.
    pub copying: Vec<String>,
    /// The number of its robots.
    pub robot_count: usize,
    /// The expected events per second of its robots.
    pub load: u64,
}

/// `POST` one step of `cbb node import`, with [`PendingImportName`] as the query. The bodies are in the node protocol.
pub const IMPORT_PATH: &str = "/v1/nodes/import";
/// `POST` [`PendingImportName`].
pub const ABANDON_IMPORT_PATH: &str = "/v1/nodes/abandon-import";

/// Names an import.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PendingImportName {
    /// The name that `cbb status` shows while the import is pending.
    pub name: String,
}
