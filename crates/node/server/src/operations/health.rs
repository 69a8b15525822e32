//! Asks the members which of their copies are complete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_api::operations::NodeHealth;
use cbb_control_state::Shard;
use cbb_format::{NodeId, ShardId};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::DiskHealth;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks for the health of a node as of at least `version` of the control state.
#[derive(Serialize, Deserialize)]
struct GetHealth {
    version: u64,
    /// The shards of which the node is a replica at `version`. A node that lags would miss the moves of the others.
    shards: BTreeSet<ShardId>,
}

impl Rpc for GetHealth {
    const METHOD: &'static str = "operations.health";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<NodeHealth, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    let incarnation = node.platform.generate_random();
    super::register(node, move |node, GetHealth { version, shards }| async move {
        let is_current = tokio::time::timeout(HEALTH_TIMEOUT / 2, node.control.wait_for_version(version)).await.is_ok();
        let state = node.control.get_state();
        let incomplete_shards = (state.shards.iter_node(node.id))
            .filter(|shard| {
                let is_copying = shard.replicas.contains(&node.id) && !shard.copied_by.contains(&node.id);
                is_copying || !node.replica.is_up_to_date(shard.id)
            })
            .map(|shard| shard.id.0);
        let is_foreign = |shard: &Arc<Shard>| match is_current {
            true => !shard.replicas.contains(&node.id),
            false => !shards.contains(&shard.id),
        };
        let foreign_robots =
            node.store.list_robots().into_iter().filter(|robot| state.get_robot_shard(*robot).is_some_and(is_foreign));
        Ok(NodeHealth {
            incarnation,
            can_vote: is_current && node.control.get_status().can_vote,
            is_writable: !matches!(node.store.get_health(), DiskHealth::Full | DiskHealth::Failed),
            incomplete_shards: incomplete_shards.collect(),
            foreign_robot_count: foreign_robots.count(),
            foreign_audit_chain_count: node.audit.count_foreign_chains(),
        })
    });
}

/// Returns the health of those of `members` that answer.
pub async fn fetch_health(node: &Node, members: impl IntoIterator<Item = NodeId>) -> BTreeMap<NodeId, NodeHealth> {
    let state = node.control.get_state();
    let calls = members.into_iter().map(|member| {
        let shards = state.shards.iter_node(member).filter(|shard| shard.replicas.contains(&member));
        let request = GetHealth { version: state.version, shards: shards.map(|shard| shard.id).collect() };
        let call = node.mesh.call(member, &request, HEALTH_TIMEOUT);
        async move { Some((member, call.await.ok()?.ok()?)) }
    });
    join_all(calls).await.into_iter().flatten().collect()
}
