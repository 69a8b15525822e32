//! Asks a shard's replicas which objects they need. After the loss of a catalogue entry, only their indexes know.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::QUORUM_SIZE;
use cbb_format::ShardId;
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct SelectIndexedObjects(ShardId, BTreeSet<u64>);

impl Rpc for SelectIndexedObjects {
    const METHOD: &'static str = "history.select_indexed_objects";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<BTreeSet<u64>, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, SelectIndexedObjects(shard, ids)| async move {
        if !node.replica.is_up_to_date(shard) {
            return Err("the node is recovering".into());
        }
        node.history.archive.select_indexed_objects(shard, &ids).await.map_err(|error| error.to_string())
    });
}

/// As [`cbb_archive::Cluster::select_indexed_objects`].
pub(super) async fn select_indexed_objects(
    node: &Node,
    shard: ShardId,
    ids: &BTreeSet<u64>,
) -> Result<BTreeSet<u64>, String> {
    let (state, request) = (node.control.get_state(), SelectIndexedObjects(shard, ids.clone()));
    let replicas = state.shards.get(shard).into_iter().flat_map(|shard| shard.replicas);
    let live_replicas = replicas.filter(|id| node.control.is_node_live(*id));
    let replies = join_all(Vec::from_iter(live_replicas.map(|id| node.mesh.call(id, &request, CALL_TIMEOUT)))).await;
    let answers = Vec::from_iter(replies.into_iter().flatten().flatten());
    match answers.len() {
        QUORUM_SIZE.. => Ok(answers.into_iter().flatten().collect()),
        count => Err(format!("only {count} of its replicas answered")),
    }
}
