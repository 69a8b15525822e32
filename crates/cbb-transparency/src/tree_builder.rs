//! Builds the trees of the shards of which this node is the steward.
//!
//! The work is the difference between what the store holds and what the shard's latest tree lists
//! as logged, so a new steward continues exactly where the last committed tree ends.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{ChainRange, SequenceRange, SequenceSet, ShardId, StreamKey};
use cbb_platform::WorkClass;
use cbb_registry::{ControlState, History};
use cbb_storage::{StoreError, StreamStatus};
use futures::{StreamExt, stream};

use crate::LogError;
use crate::context::{Context, create_timer};
use crate::sequencer::Submission;
use crate::shard_tree::{ShardTree, StreamLeaf, StreamLeaves, merge_segments};

/// With the sequencer's interval, this bounds the time from saving data to its checkpoint.
const TREE_INTERVAL: Duration = Duration::from_secs(2);
const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the size of a record. A shard with more work builds the next tree without a pause.
const MAX_TREE_LEAVES: usize = 16_384;
const MAX_METADATA_BYTES_PER_STREAM: usize = 1 << 20;
/// Bounds the reads for a robot that changes zones constantly. Its earlier stays share one leaf.
const MAX_STAYS_PER_LEAF: usize = 16;
const MAX_CONCURRENT_READS: usize = 8;

/// Keeps one task running for each shard of which this node is the steward.
pub(crate) async fn supervise_shards(context: Arc<Context>) {
    let mut timer = create_timer(RESUBMISSION_INTERVAL);
    loop {
        timer.tick().await;
        for shard in context.control.get_state().shards.iter_node(context.mesh.get_node_id()) {
            if context.replica.is_steward(shard.id)
                && let Entry::Vacant(entry) = context.unlogged_counts.lock().entry(shard.id)
            {
                entry.insert(0);
                let builder = TreeBuilder { context: context.clone(), shard: shard.id, fork_heads: BTreeSet::new() };
                context.tasks.spawn(builder.run());
            }
        }
    }
}

struct TreeBuilder {
    context: Arc<Context>,
    shard: ShardId,
    /// The ranges of forked streams whose last hash is logged. Sequence numbers alone would hide
    /// a second branch. After a restart these are logged once more.
    fork_heads: BTreeSet<ChainRange>,
}

/// One stream's new leaves.
struct StreamProgress {
    status: StreamStatus,
    leaves: Vec<StreamLeaf>,
    is_complete: bool,
}

impl TreeBuilder {
    async fn run(mut self) {
        let mut timer = create_timer(TREE_INTERVAL);
        while self.context.replica.is_steward(self.shard) {
            timer.tick().await;
            match self.log_saved_ranges().await {
                Ok(true) => timer.reset_immediately(),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(shard = %self.shard, %error, "cannot build a shard tree")
                }
            }
        }
        self.context.unlogged_counts.lock().remove(&self.shard);
    }

    /// Builds and commits one tree, if there is anything to log. Returns whether work remains.
    async fn log_saved_ranges(&mut self) -> Result<bool, LogError> {
        let context = self.context.clone();
        let state = context.control.get_state();
        let history = state.transparency.get_trees(self.shard);
        let mut streams = self.load_logged_ranges(&state, &history).await?;
        let robots = state.robots.iter_shard(self.shard).filter(|robot| !robot.is_recorder);
        let statuses = robots.flat_map(|robot| context.store.list_streams(robot.id));
        let work: Vec<_> = statuses.filter_map(|status| self.find_unlogged_ranges(status, &streams)).collect();
        let unlogged_count = work.iter().map(|(_, ranges)| ranges.get_count()).sum();
        context.unlogged_counts.lock().insert(self.shard, unlogged_count);
        let mut results = stream::iter(work)
            .map(|(status, ranges)| read_leaves(&context, status, ranges))
            .buffered(MAX_CONCURRENT_READS);

        let (mut leaf_count, mut has_more, mut fork_heads) = (0, false, Vec::new());
        while let Some(result) = results.next().await {
            // A damaged stream waits for its repair without delaying the others.
            let Ok(progress) =
                result.inspect_err(|error| tracing::warn!(%error, "cannot read a stream for its shard tree"))
            else {
                continue;
            };
            let StreamProgress { status, leaves, is_complete } = progress;
            if status.is_forked && is_complete {
                fork_heads.extend(status.ranges);
            }
            let row = streams.entry(status.key).or_insert_with(|| StreamLeaves {
                stream: status.key,
                logged: SequenceSet::default(),
                leaves: Vec::new(),
            });
            leaves.iter().for_each(|leaf| row.logged.insert(leaf.sequences));
            leaf_count += leaves.len();
            row.leaves = leaves;
            has_more |= !is_complete || leaf_count >= MAX_TREE_LEAVES;
            if leaf_count >= MAX_TREE_LEAVES {
                break;
            }
        }
        if leaf_count == 0 {
            return Ok(false);
        }
        let tree = ShardTree::new(self.shard, context.get_time(), streams.into_values().collect());
        // A storm starves the background class for longer than a checkpoint may take.
        let (root, tree) = context.platform.run_blocking(WorkClass::Repair, move || (tree.get_root(), tree)).await;
        let address = context.save_record(self.shard, &history, tree).await?;
        if self.commit_tree(Submission { previous: history.get_latest(), address, root }).await {
            context.stats.tree_count.fetch_add(1, Ordering::Relaxed);
            context.stats.leaf_count.fetch_add(leaf_count as u64, Ordering::Relaxed);
            if !has_more {
                context.unlogged_counts.lock().insert(self.shard, 0);
            }
            self.fork_heads.retain(|head| fork_heads.iter().all(|newer| newer.previous_hash != head.previous_hash));
            self.fork_heads.extend(fork_heads);
        }
        Ok(has_more)
    }

    /// Returns the logged ranges of the robots that are in the shard, without leaves.
    async fn load_logged_ranges(
        &self,
        state: &ControlState,
        history: &History,
    ) -> Result<BTreeMap<StreamKey, StreamLeaves>, LogError> {
        let Some(latest) = history.get_latest() else {
            return Ok(BTreeMap::new());
        };
        let tree = match self.context.read_record::<ShardTree>(latest.address).await {
            Err(error @ LogError::Lost { .. }) => {
                tracing::error!(%error, "logging the whole shard again");
                return Ok(BTreeMap::new());
            }
            result => result?,
        };
        let is_in_shard =
            |row: &&StreamLeaves| state.robots.get(row.stream.robot).is_some_and(|robot| robot.shard == self.shard);
        let copy_row = |row: &StreamLeaves| {
            (row.stream, StreamLeaves { stream: row.stream, logged: row.logged.clone(), leaves: Vec::new() })
        };
        Ok(tree.streams.iter().filter(is_in_shard).map(copy_row).collect())
    }

    fn find_unlogged_ranges(
        &self,
        status: StreamStatus,
        streams: &BTreeMap<StreamKey, StreamLeaves>,
    ) -> Option<(StreamStatus, SequenceSet)> {
        let held: SequenceSet = status.ranges.iter().map(|range| range.sequences).collect();
        let mut unlogged = streams.get(&status.key).map_or_else(|| held.clone(), |row| held.subtract(&row.logged));
        for range in status.ranges.iter().filter(|range| status.is_forked && !self.fork_heads.contains(range)) {
            unlogged.insert(SequenceRange::new(range.sequences.last, range.sequences.last));
        }
        (!unlogged.is_empty()).then_some((status, unlogged))
    }

    /// Submits a tree until the shard's history changes, and returns whether that tree changed it.
    async fn commit_tree(&self, submission: Submission) -> bool {
        let Context { control, mesh, .. } = &*self.context;
        let mut states = control.subscribe();
        let get_latest = |state: &ControlState| state.transparency.get_trees(self.shard).get_latest();
        loop {
            if let Some(leader) = control.get_status().leader {
                // The control state tells the outcome, and a lost request is repeated.
                let _ = mesh.call(leader, &submission, RESUBMISSION_INTERVAL).await;
            }
            let change = states.wait_for(|state| get_latest(state) != submission.previous);
            if tokio::time::timeout(RESUBMISSION_INTERVAL, change).await.is_ok() {
                return get_latest(&control.get_state()).is_some_and(|latest| latest.address == submission.address);
            }
        }
    }
}

/// Returns the leaves over the segments of `unlogged`, up to a limit.
async fn read_leaves(
    context: &Context,
    status: StreamStatus,
    unlogged: SequenceSet,
) -> Result<StreamProgress, StoreError> {
    let (mut summaries, mut remaining_bytes, mut is_complete) = (Vec::new(), MAX_METADATA_BYTES_PER_STREAM, true);
    for &sequences in unlogged.get_ranges() {
        if remaining_bytes == 0 {
            is_complete = false;
            break;
        }
        let page = context.store.read_metadata(&status.key, sequences, remaining_bytes).await?;
        remaining_bytes =
            remaining_bytes.saturating_sub(page.records.iter().map(|record| record.get_bytes().len()).sum());
        is_complete &= page.next_sequence.is_none();
        summaries.extend(page.records.into_iter().map(|record| record.summary));
    }
    let leaves = bind_seals(context, &status, merge_segments(&summaries)).await?;
    Ok(StreamProgress { status, leaves, is_complete })
}

/// Sets the `seal_digest` of each of `leaves`, and splits a leaf where a stay ends inside one of
/// its segments. A proof of absence needs that seal, and only a leaf's last seal is logged.
async fn bind_seals(
    context: &Context,
    status: &StreamStatus,
    mut leaves: Vec<StreamLeaf>,
) -> Result<Vec<StreamLeaf>, StoreError> {
    // Each request is the index of a leaf, and the sequence of its last seal or of an earlier one.
    let mut requests: Vec<(usize, u64)> = leaves.iter().map(|leaf| leaf.sequences.last).enumerate().collect();
    for _ in 0..MAX_STAYS_PER_LEAF {
        if requests.is_empty() {
            break;
        }
        let positions = requests.iter().map(|&(_, sequence)| (status.key, sequence));
        let seals = context.store.read_seals(positions.collect()).await?;
        for ((mut index, sequence), seal) in std::mem::take(&mut requests).into_iter().zip(seals) {
            let Some(seal) = seal else { continue };
            if sequence < leaves[index].sequences.last {
                let sequences = SequenceRange::new(leaves[index].sequences.first, sequence);
                leaves[index].sequences.first = sequence + 1;
                leaves.push(StreamLeaf { sequences, last_hash: seal.body.hash.0, ..leaves[index] });
                index = leaves.len() - 1;
            }
            // In a forked stream the seal may be the other branch's.
            let leaf = &mut leaves[index];
            if seal.body.hash.0 == leaf.last_hash {
                leaf.seal_digest = cbb_crypto::sha256(&[&seal.get_signed_message()]).0;
            }
            if !status.is_forked && seal.body.zone_since_sequence > leaf.sequences.first {
                requests.push((index, seal.body.zone_since_sequence - 1));
            }
        }
    }
    leaves.sort_by_key(|leaf| leaf.sequences.first);
    Ok(leaves)
}
