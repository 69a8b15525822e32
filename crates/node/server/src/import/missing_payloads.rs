//! Gives each replica the payloads that an earlier import has saved as redacted, and that a hold keeps.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::ControlState;
use cbb_format::{ChainId, NodeId, SequenceRange, StoredRecord, StreamClass, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::protocol::{ImportError, MissingPayloads};
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct FindMissingPayloads(StreamKey, SequenceRange);

impl Rpc for FindMissingPayloads {
    const METHOD: &'static str = "import.find_missing_payloads";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<MissingPayloads, String>;
}

/// Has concatenated records.
#[derive(Serialize, Deserialize)]
struct RestorePayloads(StreamKey, Bytes);

impl Rpc for RestorePayloads {
    const METHOD: &'static str = "import.restore_payloads";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Repair;
    /// Whether the replica has the payloads.
    type Response = Result<bool, String>;
}

pub(crate) fn register_handlers(node: &Arc<Node>) {
    let weak_node = Arc::downgrade(node);
    node.mesh.register(move |_, FindMissingPayloads(stream, sequences)| {
        let node = weak_node.upgrade().ok_or("the node is stopping");
        async move {
            node?.history.archive.find_missing_payloads(&stream, sequences).await.map_err(|error| error.to_string())
        }
    });
    let weak_node = Arc::downgrade(node);
    node.mesh.register(move |_, RestorePayloads(stream, bytes)| {
        let node = weak_node.upgrade().ok_or("the node is stopping");
        async move {
            let records = StoredRecord::parse_all(&bytes).map_err(|error| error.to_string())?;
            node?.history.archive.restore_payloads(stream, records).await.map_err(|error| error.to_string())
        }
    });
}

/// Whether an unexpired payload can be missing. Only a hold exempts one from the expiries of another history.
pub(super) fn can_lack_payloads(state: &ControlState) -> bool {
    state.has_other_history() && state.iter_holds().any(|hold| hold.released_at.is_none())
}

/// Returns the stream of `chain` and `class` in this cluster, with its replicas.
fn find_stream(node: &Node, chain: ChainId, class: StreamClass) -> Option<(StreamKey, Vec<NodeId>)> {
    let state = node.control.get_state();
    let robot = state.robots.get_by_chain(&chain)?.id;
    let replicas = state.get_robot_shard(robot)?.replicas.into_iter().filter(|id| !state.nodes.is_gone(*id));
    Some((StreamKey { robot, chain, class }, replicas.collect()))
}

/// Returns the missing payloads of any live replica, in one page of `sequences`.
pub(super) async fn find_missing_payloads(
    node: &Node,
    (chain, class): (ChainId, StreamClass),
    sequences: SequenceRange,
) -> Result<MissingPayloads, ImportError> {
    let Some((stream, mut replicas)) = find_stream(node, chain, class) else { return Ok(Default::default()) };
    replicas.retain(|id| node.control.is_node_live(*id));
    let request = FindMissingPayloads(stream, sequences);
    let replies = join_all(replicas.iter().map(|id| node.mesh.call(*id, &request, CALL_TIMEOUT))).await;
    let (mut pages, mut cause) = (Vec::new(), "they are down".to_owned());
    for reply in replies {
        reply.map_err(|error| error.to_string()).flatten().map_or_else(|error| cause = error, |page| pages.push(page));
    }
    if pages.is_empty() {
        return Err(ImportError::Unavailable(format!("no replica has searched chain {chain} for payloads: {cause}")));
    }
    let missing = pages.iter().flat_map(|(missing, _)| missing.get_ranges()).copied().collect();
    Ok((missing, pages.iter().filter_map(|(_, next_sequence)| *next_sequence).min()))
}

/// Sends the concatenated records in `bytes` to each replica. Returns the cause if one of those still lacks a payload.
pub(super) async fn restore_payloads(
    node: &Node,
    (chain, class): (ChainId, StreamClass),
    bytes: Bytes,
) -> Option<String> {
    let (stream, mut replicas) = find_stream(node, chain, class)?;
    let (request, mut cause) = (RestorePayloads(stream, bytes), None);
    // In a shared archive, the second round imports what the primary has written in the first.
    for _ in 0..2 {
        let replies = join_all(replicas.iter().map(|id| node.mesh.call(*id, &request, CALL_TIMEOUT))).await;
        let replies = replies.into_iter().map(|reply| reply.map_err(|error| error.to_string()).flatten());
        let failures = Vec::from_iter(replicas.into_iter().zip(replies).filter(|(_, reply)| *reply != Ok(true)));
        replicas = failures.iter().map(|(id, _)| *id).collect();
        cause = failures.into_iter().next().map(|(id, reply)| {
            let cause = reply.err().unwrap_or_else(|| "its shard's primary has not written them".to_owned());
            format!("node {id} lacks payloads that a hold keeps, so repeat the import: {cause}")
        });
    }
    cause
}
