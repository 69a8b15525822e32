//! Asks the replicas which entries of some robots an erasure need not wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{ChainId, RobotId, SequenceRange, SequenceSet, TimeInterval};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::history::replica_calls::call_replicas;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// What is stored of one robot, with regard to one window.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SavedRanges {
    /// The sequences that are stored, or that follow an anchor from after the window.
    pub chains: BTreeMap<ChainId, SequenceSet>,
    /// The entries of forked streams that can be in the window. Another branch adds to it without a new sequence.
    pub forked_count: u64,
}

#[derive(Serialize, Deserialize)]
struct ListSavedRanges(Vec<(RobotId, TimeInterval)>);

impl Rpc for ListSavedRanges {
    const METHOD: &'static str = "history.list_saved_ranges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<SavedRanges>, String>;
}

async fn read_ranges(store: &Store, robot: RobotId, window: TimeInterval) -> Result<SavedRanges, StoreError> {
    let mut ranges = SavedRanges::default();
    for status in store.list_streams(robot) {
        let sequences = ranges.chains.entry(status.key.chain).or_default();
        status.ranges.iter().for_each(|range| sequences.insert(range.sequences));
        let block = store.find_first_anchor_block(&status.key, SequenceRange::ALL, window.latest).await?;
        if let Some(anchor) =
            block.iter().flat_map(|summary| &summary.anchors).find(|anchor| anchor.proven_earliest > window.latest)
        {
            sequences.insert(SequenceRange { first: anchor.sequence, ..SequenceRange::ALL });
        }
        if status.is_forked {
            let blocks = store.locate(vec![status.key], window.earliest, window.latest).await?.concat();
            ranges.forked_count += blocks.iter().map(|block| block.range.sequences.get_count()).sum::<u64>();
        }
    }
    Ok(ranges)
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, ListSavedRanges(windows)| async move {
        let mut replies = Vec::new();
        for (robot, window) in windows {
            replies.push(read_ranges(&node.store, robot, window).await.map_err(|error| error.to_string())?);
        }
        Ok(replies)
    });
}

/// Returns the ranges that two replicas have for each of `windows`, so that every later query reads them.
pub(super) async fn list_saved_ranges(
    node: &Node,
    state: &ControlState,
    windows: Vec<(RobotId, TimeInterval)>,
) -> Result<Vec<SavedRanges>, String> {
    let shard_ids = BTreeSet::from_iter(windows.iter().filter_map(|(robot, _)| Some(state.robots.get(*robot)?.shard)));
    let shards = Vec::from_iter(shard_ids.into_iter().filter_map(|id| state.shards.get(id)));
    let mut saved = vec![SavedRanges::default(); windows.len()];
    let mut stored = saved.clone();
    for reply in call_replicas(node, &shards, &ListSavedRanges(windows), CALL_TIMEOUT).await?.into_values() {
        for ((saved, stored), replica) in saved.iter_mut().zip(&mut stored).zip(reply) {
            saved.forked_count += replica.forked_count;
            for (chain, sequences) in replica.chains {
                let [saved, stored] = [&mut *saved, &mut *stored].map(|ranges| ranges.chains.entry(chain).or_default());
                sequences.intersect(stored).get_ranges().iter().for_each(|range| saved.insert(*range));
                sequences.get_ranges().iter().for_each(|range| stored.insert(*range));
            }
        }
    }
    Ok(saved)
}
