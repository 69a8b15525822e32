//! Reads the next leaves of one shard, and decides which of them a cursor may pass.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cbb_api::stream::{GapReason, StreamGap};
use cbb_api::window::format_time;
use cbb_control_state::Robot;
use cbb_format::{SequenceRange, SequenceSet, ShardId, StreamKey};
use cbb_platform::FairPool;
use cbb_transparency::{LoggedTree, LostTrees, Transparency};
use futures::future::join_all;

use super::batch_budget::BatchBudget;
use super::cursor::{LeafPosition, PendingLeaf, SchemaWait};
use super::delivery::LeafMatches;
use super::leaf_scan::{LeafRange, LeafScan, ScanLeaves};
use super::selection::StreamSelection;
use super::{LOG_DELAY_NS, StreamEvent};
use crate::evaluation::session::QuerySession;

/// One batch reads at most this many trees of a shard, and at most [`MAX_LEAVES`] of their leaves.
const MAX_TREES: usize = 32;
const MAX_LEAVES: usize = 2048;

/// A leaf of a selected robot.
struct Leaf {
    /// The leaf's entry in the cursor, if the leaf stays incomplete.
    progress: PendingLeaf,
    range: LeafRange,
    robot: Arc<Robot>,
    logged_at: i64,
}

/// One shard's part of a batch.
#[derive(Default)]
pub(super) struct ShardOutput {
    pub(super) events: Vec<StreamEvent>,
    pub(super) gaps: Vec<StreamGap>,
    pub(super) pending: Vec<PendingLeaf>,
    pub(super) schema_waits: Vec<SchemaWait>,
    /// Whether the next batch can continue one of `schema_waits`.
    pub(super) has_more: bool,
    /// The shard's next leaf, unless the shard has reached the head of the log.
    pub(super) remainder: Option<(ShardId, LeafPosition)>,
    /// Whether `remainder` waits for replicas.
    pub(super) is_delayed: bool,
    /// Whether the batch had no room for the shard, which then precedes the other shards in the next batch.
    pub(super) is_postponed: bool,
}

impl ShardOutput {
    fn stop_at(&mut self, shard: ShardId, position: LeafPosition, is_delayed: bool) {
        (self.remainder, self.is_delayed) = (Some((shard, position)), is_delayed);
    }

    fn postpone_at(&mut self, shard: ShardId, position: LeafPosition) {
        self.stop_at(shard, position, false);
        self.is_postponed = true;
    }
}

/// What the shards of one batch share.
pub(super) struct ShardReader<'a> {
    pub(super) session: &'a QuerySession,
    pub(super) log: &'a Transparency,
    pub(super) selection: &'a Arc<StreamSelection>,
    pub(super) min_receipt_ns: i64,
    pub(super) budget: BatchBudget,
    pub(super) load_pool: &'a FairPool,
    /// How many further pending leaves the cursor can hold.
    pub(super) free_pending_count: AtomicUsize,
}

impl ShardReader<'_> {
    /// Reads `shard` from `position` on. A shard that `is_first` in its batch is never postponed, so each gets its turn.
    pub(super) async fn read_shard(&self, shard: ShardId, mut position: LeafPosition, is_first: bool) -> ShardOutput {
        let (mut output, mut leaves) = (ShardOutput::default(), Vec::new());
        if !is_first && self.budget.is_exhausted() {
            output.postpone_at(shard, position);
            return output;
        }
        for tree_count in 1.. {
            let tree = match self.read_tree(shard, position.index).await {
                Ok(Some(tree)) => tree,
                Ok(None) => break,
                Err(()) => {
                    output.stop_at(shard, position, true);
                    break;
                }
            };
            // A gap is reported once, so no earlier leaf may move the cursor back before the lost tree.
            if tree.ranges.is_err() && !leaves.is_empty() {
                output.stop_at(shard, position, false);
                break;
            }
            let start = std::mem::replace(&mut position, LeafPosition::from_index(tree.index + 1));
            leaves.extend(self.list_leaves(shard, tree, start, &mut output.gaps));
            if leaves.len() >= MAX_LEAVES || tree_count == MAX_TREES {
                output.stop_at(shard, leaves.get(MAX_LEAVES).map_or(position, |leaf| leaf.progress.position), false);
                leaves.truncate(MAX_LEAVES);
                break;
            }
        }
        let reserve_pending_leaf = || {
            self.free_pending_count
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1))
                .is_ok()
        };
        self.deliver_leaves(leaves, self.budget.share_bytes, is_first, reserve_pending_leaf, &mut output).await;
        output
    }

    /// Reads a leaf that an earlier batch has left incomplete.
    pub(super) async fn retry_leaf(&self, progress: PendingLeaf) -> ShardOutput {
        let (mut output, PendingLeaf { shard, position, .. }) = (ShardOutput::default(), progress);
        let Ok(tree) = self.read_tree(shard, position.index).await else {
            return ShardOutput { pending: vec![progress], ..output };
        };
        let leaves = tree.map(|tree| self.list_leaves(shard, tree, position, &mut output.gaps));
        if let Some(leaf) = leaves.into_iter().flatten().next().filter(|leaf| leaf.progress.position == position) {
            let SequenceRange { first, last } = leaf.range.sequences;
            let range = LeafRange {
                sequences: SequenceRange::new(first, progress.last_sequence.clamp(first, last)),
                ..leaf.range
            };
            self.deliver_leaves(vec![Leaf { progress, range, ..leaf }], u64::MAX, false, || true, &mut output).await;
        }
        if output.remainder.take().is_some() {
            (output.pending, output.is_delayed) = (vec![progress], false);
        }
        output
    }

    /// Returns the first tree of `shard` from `index` on. It fails if a retry can succeed.
    async fn read_tree(&self, shard: ShardId, index: u64) -> Result<Option<LoggedTree>, ()> {
        // The timeouts of a warehouse that is cut off would delay every batch.
        if self.session.lacks_quorum(shard) {
            return Err(());
        }
        let result = self.log.read_next_tree(&self.session.state, shard, index, self.min_receipt_ns).await;
        result.map_err(|error| tracing::debug!(%shard, %error, "an event stream waits for a shard tree"))
    }

    /// Returns the selected leaves of `tree` from `start` on. If the tree is lost, adds that to `gaps`.
    fn list_leaves(
        &self,
        shard: ShardId,
        tree: LoggedTree,
        start: LeafPosition,
        gaps: &mut Vec<StreamGap>,
    ) -> Vec<Leaf> {
        let (robots, LoggedTree { index, time_ns, ranges }) = (&self.session.state.robots, tree);
        let ranges = ranges.unwrap_or_else(|lost_trees| {
            gaps.push(describe_lost_trees(&lost_trees, time_ns, self.min_receipt_ns));
            Vec::new()
        });
        let start = if index == start.index { start } else { LeafPosition::from_index(index) };
        let ranges = ranges.into_iter().enumerate().skip(start.offset);
        let leaves =
            ranges.filter(|(_, range)| range.last_received_ns >= self.min_receipt_ns).filter_map(|(offset, range)| {
                let robot = robots.get(range.stream.robot).filter(|robot| self.selection.contains_robot(robot))?;
                let position = if offset == start.offset {
                    start
                } else {
                    LeafPosition { offset, ..LeafPosition::from_index(index) }
                };
                let (last_sequence, stream) = (range.sequences.last, range.stream);
                let sequences = range.sequences.intersect(&SequenceRange::new(position.first_sequence, u64::MAX))?;
                (!robots.is_misfiled(&range.stream)).then(|| Leaf {
                    progress: PendingLeaf { shard, position, last_sequence, delivered_count: 0, is_reported: false },
                    range: LeafRange {
                        stream,
                        sequences,
                        last_entry: range.last_hash.map(|hash| (last_sequence, hash)),
                    },
                    robot: robot.clone(),
                    logged_at: time_ns,
                })
            });
        leaves.collect()
    }

    /// Returns the scans of the first of `leaves`. Since a split, their robots can be in several shards.
    async fn scan_leaves(&self, leaves: &[Leaf], max_bytes: u64) -> Vec<LeafScan> {
        let client = &self.session.shards;
        let groups = client.group_by_shard(leaves.iter().map(|leaf| (leaf.robot.clone(), leaf.range)));
        let max_bytes = max_bytes / groups.len().max(1) as u64;
        let calls = Vec::from_iter(groups.into_iter().map(|(shard, group)| async move {
            let (leaves, filter) = (group.into_iter().map(|(_, range)| range).collect(), self.selection.events.clone());
            let request =
                ScanLeaves { leaves, filter, min_receipt_ns: self.min_receipt_ns, max_bytes, omits_json: false };
            (shard.id, client.scan_leaves(shard, request).await.into_iter())
        }));
        let mut scans = BTreeMap::from_iter(join_all(calls).await);
        leaves.iter().map_while(|leaf| scans.get_mut(&leaf.robot.shard)?.next()).collect()
    }

    /// Adds the events of the first of `leaves` to `output`, and stops `output` at the next.
    async fn deliver_leaves(
        &self,
        mut leaves: Vec<Leaf>,
        max_bytes: u64,
        is_first: bool,
        reserve_pending_leaf: impl Fn() -> bool,
        output: &mut ShardOutput,
    ) {
        let mut scans = self.scan_leaves(&leaves, max_bytes).await;
        let truncation = scans.iter().enumerate().find_map(|(index, scan)| Some((index, scan.next_sequence?)));
        if let Some((index, first_sequence)) = truncation {
            let progress = &mut leaves[index].progress;
            output.stop_at(progress.shard, LeafPosition { first_sequence, ..progress.position }, false);
            progress.last_sequence = first_sequence - 1;
            scans.truncate(index + 1);
        } else if let Some(Leaf { progress, .. }) = leaves.get(scans.len()) {
            output.stop_at(progress.shard, progress.position, scans.is_empty());
        }
        let (mut new_matches, mut byte_count) = (Vec::new(), 0);
        for (index, (leaf, scan)) in leaves.iter().zip(&mut scans).enumerate() {
            if scan.is_complete || scan.held_count > leaf.progress.delivered_count {
                let (robot, matches) = (leaf.robot.clone(), std::mem::take(&mut scan.matches));
                let (chain, segment_bytes) = (leaf.range.stream.chain, scan.segment_bytes);
                byte_count += if matches.is_empty() { 0 } else { scan.byte_count };
                new_matches.push((index, LeafMatches { robot, chain, matches, segment_bytes }));
            }
        }
        if !self.budget.try_reserve(byte_count) && !is_first {
            return output.postpone_at(leaves[0].progress.shard, leaves[0].progress.position);
        }
        let mut deliveries = self.session.load_deliveries(self.selection, self.load_pool, new_matches).await;
        let mut missing = BTreeMap::<(GapReason, StreamKey), (Arc<Robot>, SequenceSet)>::new();
        for (index, (Leaf { mut progress, range, robot, logged_at }, scan)) in leaves.into_iter().zip(scans).enumerate()
        {
            let delivery = deliveries.remove(&index);
            let mut add_missing = |reason, sequences: &[SequenceRange]| {
                for &sequences in sequences {
                    missing
                        .entry((reason, range.stream))
                        .or_insert_with(|| (robot.clone(), Default::default()))
                        .1
                        .insert(sequences);
                }
            };
            if !scan.is_complete || delivery.is_none() {
                // The robot sends an unacknowledged range again within seconds. That range is not logged a second time.
                let is_absent = scan.is_confirmed && self.log.get_time() > logged_at.saturating_add(LOG_DELAY_NS);
                let is_kept = reserve_pending_leaf();
                if !is_kept && !is_absent {
                    output.stop_at(progress.shard, progress.position, true);
                    break;
                }
                if is_absent && !std::mem::replace(&mut progress.is_reported, true) {
                    add_missing(GapReason::Absent, &[range.sequences]);
                }
                // The count of a truncated scan includes entries after the pending part.
                if delivery.is_some() && scan.next_sequence.is_none() {
                    progress.delivered_count = scan.held_count;
                }
                output.pending.extend(is_kept.then_some(progress));
            }
            if let Some(delivery) = delivery {
                add_missing(GapReason::Expired, scan.expired.get_ranges());
                add_missing(GapReason::Expired, delivery.expired.get_ranges());
                add_missing(GapReason::Undecodable, scan.undecodable.as_slice());
                output
                    .schema_waits
                    .extend(scan.awaiting_schema.map(|sequences| SchemaWait { stream: range.stream, sequences }));
                output.events.extend(delivery.events);
            }
        }
        let describe = |((reason, stream), (robot, sequences)): (_, (Arc<Robot>, _))| {
            describe_missing_entries(reason, &robot, stream, &sequences)
        };
        output.gaps.extend(missing.into_iter().map(describe));
    }
}

fn describe_lost_trees(lost_trees: &LostTrees, time_ns: i64, min_receipt_ns: i64) -> StreamGap {
    let from_ns = lost_trees.previous_time_ns.map_or(i64::MIN, |time| time.saturating_sub(LOG_DELAY_NS));
    let (from, to) = (format_time(from_ns.max(min_receipt_ns).min(time_ns)), format_time(time_ns));
    let message = format!(
        "the log does not list one shard's events that were saved from {from} to {to}, but a search can find them: {}",
        lost_trees.cause
    );
    StreamGap { from: Some(from), to: Some(to), ..StreamGap::new(GapReason::LogUnreadable, message) }
}

pub(super) fn describe_missing_entries(
    reason: GapReason,
    robot: &Robot,
    stream: StreamKey,
    sequences: &SequenceSet,
) -> StreamGap {
    let ranges = sequences.get_ranges();
    let (first, last) = (ranges[0].first, ranges[ranges.len() - 1].last);
    let cause = match reason {
        GapReason::Expired => "retention has deleted events or payloads that can have matched",
        GapReason::Undecodable => "no field could be read from payloads that are not JSON and fit no saved ROS schema",
        _ => "the log lists events that no replica holds intact",
    };
    StreamGap {
        robot: Some(robot.name.clone()),
        chain: Some(stream.chain.to_string()),
        first_sequence: Some(first),
        last_sequence: Some(last),
        ..StreamGap::new(reason, format!("{cause}: robot {}, within sequences {first} to {last}", robot.name))
    }
}
