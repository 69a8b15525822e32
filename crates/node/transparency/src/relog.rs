//! Has ranges logged again that a shard's trees list as logged, but of which an export finds no proof.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{SequenceRange, SequenceSet, ShardId, StreamKey};
use cbb_merkle::{Hash, LogProofs};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::log_service::{LogService, StreamRanges};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks a shard's primary to add leaves over `ranges` to its next tree.
#[derive(Serialize, Deserialize)]
struct RequestRelog {
    shard: ShardId,
    ranges: StreamRanges,
}

impl Rpc for RequestRelog {
    const METHOD: &'static str = "log.request_relog";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = ();
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    log_service.register(|log_service, RequestRelog { shard, ranges }| async move {
        let mut requests = log_service.relog_requests.lock();
        for (stream, sequences) in ranges {
            let requested = requests.entry(shard).or_default().entry(stream).or_default();
            sequences.get_ranges().iter().for_each(|&range| requested.insert(range));
        }
    });
}

impl LogService {
    /// Requests new leaves for the part of `logged` that `proofs` lack, or have only in `unread_trees`.
    /// If a request fails, the next export repeats it.
    pub async fn request_relog(
        &self,
        state: &ControlState,
        logged: Vec<(StreamKey, SequenceSet)>,
        proofs: &LogProofs,
        unread_trees: &BTreeSet<Hash>,
    ) {
        let mut proven = BTreeMap::<_, SequenceSet>::new();
        let shards = proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.shards);
        let shards =
            shards.filter(|shard| unread_trees.is_empty() || !unread_trees.contains(&shard.compute_leaf_hash()));
        for leaf in shards.flat_map(|shard| &shard.leaves).map(|proof| &proof.leaf) {
            let sequences = SequenceRange::new(leaf.first_sequence, leaf.last_sequence);
            proven.entry((leaf.chain, leaf.class)).or_default().insert(sequences);
        }
        let unproven = logged.into_iter().map(|(stream, sequences)| {
            (stream, sequences.subtract(proven.entry((stream.chain.0, stream.class as u8)).or_default()))
        });
        self.request_leaves(state, unproven.collect()).await;
    }

    /// Requests new leaves over `ranges`.
    pub async fn request_leaves(&self, state: &ControlState, ranges: StreamRanges) {
        let mut shards = BTreeMap::<ShardId, StreamRanges>::new();
        for (stream, sequences) in ranges {
            if let Some(robot) = state.robots.get(stream.robot).filter(|_| !sequences.is_empty()) {
                shards.entry(robot.shard).or_default().insert(stream, sequences);
            }
        }
        let requests = shards.into_iter().map(|(shard, ranges)| async move {
            let primary = self.replica.find_primary(shard)?;
            self.mesh.call(primary, &RequestRelog { shard, ranges }, REQUEST_TIMEOUT).await.ok()
        });
        futures::future::join_all(Vec::from_iter(requests)).await;
    }
}
