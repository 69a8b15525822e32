//! Asks the replicas of some shards what retention has deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, Shard};
use cbb_protocol::Rpc;
use futures::future::join_all;

use crate::Node;

/// Whether retention may have deleted anything. A restored state can lack earlier expiries.
pub(super) fn may_have_expired_entries(state: &ControlState) -> bool {
    !state.expiry_set.is_empty() || !state.retention.expiries.is_empty() || !state.restorations.is_empty()
}

/// Returns the replies of the current and previous replicas of `shards`. It fails unless a majority of each answers.
pub(super) async fn call_replicas<T, R: Rpc<Response = Result<T, String>>>(
    node: &Node,
    shards: &[&Arc<Shard>],
    request: &R,
    timeout: Duration,
) -> Result<BTreeMap<cbb_format::NodeId, T>, String> {
    let nodes = BTreeSet::from_iter(shards.iter().flat_map(|shard| shard.list_nodes()));
    let live_nodes = Vec::from_iter(nodes.into_iter().filter(|id| node.control.is_node_live(*id)));
    let calls = Vec::from_iter(live_nodes.iter().map(|id| node.mesh.call(*id, request, timeout)));
    let (mut replies, mut cause) = (BTreeMap::new(), "they are down".to_owned());
    for (id, reply) in live_nodes.iter().zip(join_all(calls).await) {
        match reply.map_err(|error| error.to_string()).flatten() {
            Ok(reply) => drop(replies.insert(*id, reply)),
            Err(error) => cause = error,
        }
    }
    for shard in shards {
        let replica_count = shard.replicas.len();
        let failure_count = shard.replicas.iter().filter(|id| !replies.contains_key(id)).count();
        if failure_count > (replica_count - 1) / 2 {
            return Err(format!("{failure_count} of {replica_count} replicas did not answer: {cause}"));
        }
    }
    Ok(replies)
}
