//! Asks the replicas which entries of some robots an erasure need not wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, QUORUM_SIZE, Robot};
use cbb_format::{ChainId, RobotId, SequenceRange, SequenceSet, Summary, TimeInterval};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{Store, StoreError, StreamIndex};
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::history::replica_calls::call_replicas;

const CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// What is stored of one robot, with regard to one window.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SavedRanges {
    /// The sequences that are stored, or that follow an anchor from after the window.
    pub chains: BTreeMap<ChainId, SequenceSet>,
    /// The entries that can add to the window outside the sequences that an erasure waits for: those of forked streams
    /// that can be in the window, and those of records that declare a loss in the window, and so can have a late event.
    pub irregular_count: u64,
    /// Whether the robot can still fill a hole in a chain of the window.
    pub has_backlog: bool,
}

impl SavedRanges {
    /// Whether it has an entry that the erasure `id` has not decided.
    pub fn has_pending_entry(&self, state: &ControlState, id: u64) -> bool {
        self.chains.iter().any(|(chain, sequences)| {
            let mut pending = state.expiry_set.get_chain(chain).get_pending_erasures().iter();
            pending.any(|pending| pending.erasure_id == id && !pending.sequences.intersect(sequences).is_empty())
        })
    }
}

/// What one replica stores of one robot.
#[derive(Default, Serialize, Deserialize)]
struct ReplicaRanges {
    stored: BTreeMap<ChainId, SequenceSet>,
    /// The sequences that follow an anchor from after the window.
    later: BTreeMap<ChainId, SequenceSet>,
    irregular_count: u64,
}

#[derive(Serialize, Deserialize)]
struct ListSavedRanges(Vec<(RobotId, TimeInterval)>);

impl Rpc for ListSavedRanges {
    const METHOD: &'static str = "history.list_saved_ranges";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<Vec<ReplicaRanges>, String>;
}

async fn read_ranges(store: &Store, robot: RobotId, window: TimeInterval) -> Result<ReplicaRanges, StoreError> {
    let mut ranges = ReplicaRanges::default();
    for status in store.list_streams(robot) {
        let stored = ranges.stored.entry(status.key.chain).or_default();
        status.ranges.iter().for_each(|range| stored.insert(range.sequences));
        let block = store.find_first_anchor_block(&status.key, SequenceRange::ALL, window.latest).await?;
        if let Some(anchor) =
            block.iter().flat_map(|summary| &summary.anchors).find(|anchor| anchor.proven_earliest > window.latest)
        {
            let later = ranges.later.entry(status.key.chain).or_default();
            later.insert(SequenceRange { first: anchor.sequence, ..SequenceRange::ALL });
        }
        let end = block.map(|block| block.last);
        let find_losses = move |index: &StreamIndex<'_>| {
            let is_received_later = |summary: &Summary| summary.received_at >= window.earliest;
            let Some(first) = index.find_first_block(SequenceRange::ALL, is_received_later)? else {
                return Ok(Vec::new());
            };
            let last =
                index.find_last_block(SequenceRange::ALL, is_received_later)?.map_or(first.last, |block| block.last);
            index.find_losses(first.range.sequences.first, end.unwrap_or(last), window.latest)
        };
        ranges.irregular_count +=
            SequenceSet::from_iter(store.search_stream(&status.key, find_losses).await?).get_count();
        if status.is_forked {
            let blocks = store.locate(vec![status.key], window.earliest, window.latest).await?.concat();
            ranges.irregular_count += blocks.iter().map(|block| block.range.sequences.get_count()).sum::<u64>();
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

/// Returns the sequences that at least `min_count` of `sets` have.
fn find_common_sequences(sets: &[SequenceSet], min_count: usize) -> SequenceSet {
    let mut by_count = vec![SequenceSet::default(); min_count];
    for set in sets {
        for index in (0..min_count).rev() {
            let added = index.checked_sub(1).map_or_else(|| set.clone(), |previous| by_count[previous].intersect(set));
            added.get_ranges().iter().for_each(|range| by_count[index].insert(*range));
        }
    }
    by_count.pop().unwrap_or_default()
}

/// Whether `stored` lacks an entry of `chain` before its last one that is neither deleted nor reported as lost.
fn has_fillable_hole(state: &ControlState, robot: RobotId, chain: ChainId, stored: &SequenceSet) -> bool {
    let all = SequenceSet::from_iter(stored.get_ranges().last().map(|range| SequenceRange::new(0, range.last)));
    let holes = all.subtract(stored).subtract(&state.expiry_set.get_chain(&chain).list_sequences());
    !holes.subtract(&state.findings.list_lost_sequences(robot, chain)).is_empty()
}

fn merge_replicas(
    state: &ControlState,
    robot: &Robot,
    window: TimeInterval,
    replicas: &[&ReplicaRanges],
) -> SavedRanges {
    let irregular_count = replicas.iter().map(|replica| replica.irregular_count).sum();
    let mut saved = SavedRanges { irregular_count, ..SavedRanges::default() };
    for (index, chain) in robot.chains.iter().map(|chain| chain.id).enumerate() {
        let mut sets =
            Vec::from_iter(replicas.iter().map(|replica| replica.stored.get(&chain).cloned().unwrap_or_default()));
        // A query can read an entry that only one replica has, and it can miss one.
        let has_hole = |count| has_fillable_hole(state, robot.id, chain, &find_common_sequences(&sets, count));
        let has_ended = robot.chains.get(index + 1).is_some_and(|next| next.registered_at < window.earliest);
        saved.has_backlog |= !has_ended && (has_hole(1) || has_hole(QUORUM_SIZE));
        for (set, replica) in sets.iter_mut().zip(replicas) {
            replica.later.get(&chain).iter().flat_map(|later| later.get_ranges()).for_each(|range| set.insert(*range));
        }
        saved.chains.insert(chain, find_common_sequences(&sets, QUORUM_SIZE));
    }
    saved
}

/// Returns the ranges that two replicas have for each of `windows`, so that every later query reads them.
pub(super) async fn list_saved_ranges(
    node: &Node,
    state: &ControlState,
    windows: Vec<(RobotId, TimeInterval)>,
) -> Result<Vec<SavedRanges>, String> {
    let shard_ids = BTreeSet::from_iter(windows.iter().filter_map(|(robot, _)| Some(state.robots.get(*robot)?.shard)));
    let shards = Vec::from_iter(shard_ids.into_iter().filter_map(|id| state.shards.get(id)));
    let request = ListSavedRanges(windows);
    let replies = call_replicas(node, &shards, &request, CALL_TIMEOUT).await?;
    let merge_replies = |(index, &(robot, window)): (usize, &(RobotId, TimeInterval))| {
        let replicas = Vec::from_iter(replies.values().filter_map(|reply| reply.get(index)));
        state.robots.get(robot).map(|robot| merge_replicas(state, robot, window, &replicas)).unwrap_or_default()
    };
    Ok(request.0.iter().enumerate().map(merge_replies).collect())
}
