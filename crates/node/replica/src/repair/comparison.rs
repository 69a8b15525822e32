//! Tells the reader of another disk which entries of one of its streams the replicas hold.

use std::sync::Arc;
use std::time::Duration;

use cbb_format::{ChainId, ChainRange, RobotId, SequenceSet, StreamClass, StreamKey};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::Store;
use serde::{Deserialize, Serialize};

use crate::local_node::LocalNode;

const COMPARISON_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a call to a node that the failure detector reports as down.
const SUSPECT_CALL_TIMEOUT: Duration = Duration::from_millis(200);

/// What another disk holds of one stream.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForeignStream {
    pub chain: ChainId,
    pub class: StreamClass,
    pub ranges: Vec<ChainRange>,
    /// The sequences that the disk has moved to the shared archive.
    pub archived: SequenceSet,
}

/// What one replica holds of a [`ForeignStream`].
#[derive(Serialize, Deserialize)]
pub struct ReplicaRanges {
    pub ranges: Vec<ChainRange>,
    /// The result of [`find_common_sequences`] for the foreign ranges.
    pub common: SequenceSet,
}

#[derive(Serialize, Deserialize)]
struct CompareStream {
    robot: RobotId,
    stream: ForeignStream,
}

impl Rpc for CompareStream {
    const METHOD: &'static str = "replica.compare_stream";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = ReplicaRanges;
}

/// Returns the entries of `ranges` that `store` holds in the stream `key`, as far as the last hash of each range proves it.
pub async fn find_common_sequences(store: &Store, key: &StreamKey, ranges: &[ChainRange]) -> SequenceSet {
    let mut common = SequenceSet::default();
    for range in ranges {
        // An expired entry has every hash.
        if let Ok(Some((held, false))) = store.find_entry(key, range.sequences.last, &range.last_hash).await {
            held.sequences.intersect(&range.sequences).into_iter().for_each(|overlap| common.insert(overlap));
        }
    }
    common
}

pub(super) fn start(local_node: &Arc<LocalNode>) {
    local_node.register(local_node, |local_node, _, CompareStream { robot, stream }| async move {
        let key = StreamKey { robot, chain: stream.chain, class: stream.class };
        // An earlier import of the catalogue can have passed the extents of a robot that was unknown then.
        if !stream.archived.is_empty()
            && let Err(error) = local_node.store.catch_up_with_archive(&[(key, stream.archived)]).await
        {
            tracing::info!(%error, %robot, "cannot find the archived records of an imported disk");
        }
        let common = find_common_sequences(&local_node.store, &key, &stream.ranges).await;
        ReplicaRanges { ranges: local_node.store.get_ranges(&key), common }
    });
}

/// Returns the answer of each replica of the chain's robot that gives one, but only one answer from each failure
/// domain. Entries that are in two of the answers are therefore on a write quorum.
pub(crate) async fn compare_stream(local_node: &LocalNode, stream: ForeignStream) -> Vec<ReplicaRanges> {
    let state = local_node.control.get_state();
    let robot = state.robots.get_by_chain(&stream.chain).map(|robot| robot.id);
    let Some(robot) = robot.or_else(|| state.find_log_chain_robot(&stream.chain)) else { return Vec::new() };
    let request = &CompareStream { robot, stream };
    let call = async |node| {
        let timeout = if local_node.control.is_node_live(node) { COMPARISON_TIMEOUT } else { SUSPECT_CALL_TIMEOUT };
        Some((node, local_node.mesh.call(node, request, timeout).await.ok()?))
    };
    let replicas = state.get_robot_shard(robot).into_iter().flat_map(|shard| shard.replicas);
    let mut answers = Vec::new();
    for (node, answer) in futures::future::join_all(replicas.map(call)).await.into_iter().flatten() {
        if answers.iter().all(|(other, _)| state.nodes.is_write_quorum([node, *other])) {
            answers.push((node, answer));
        }
    }
    answers.into_iter().map(|(_, answer)| answer).collect()
}
