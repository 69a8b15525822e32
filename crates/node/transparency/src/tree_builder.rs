//! Builds the trees of the shards of which this node is the primary.
//!
//! The work is the difference between what the store holds and what the shard's latest tree lists
//! as logged, so a new primary continues exactly where the last committed tree ends.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_control_state::{ControlState, History};
use cbb_format::limits::MAX_LEAF_SPAN_NS;
use cbb_format::{Seal, Segment, SequenceRange, SequenceSet, ShardId, StreamKey, Summary, SummaryFlags};
use cbb_platform::WorkClass;
use cbb_storage::{Store, StoreError, StreamStatus};
use futures::{StreamExt, stream};

use crate::LogError;
use crate::inbox::Submission;
use crate::log_service::{LogService, StreamRanges, create_timer};
use crate::outages::ERROR_GRACE_PERIOD;
use crate::shard_tree::{BranchLevels, ShardTree, StreamLeaf, StreamLeaves, merge_segments};

/// With the sequencer's interval, this bounds the time from saving data to its checkpoint.
const TREE_INTERVAL: Duration = Duration::from_secs(2);
/// If a shard has no new tree for this long, every replica logs what it holds. A primary whose disk is
/// full or has failed stays live, but holds nothing new.
const TAKEOVER_DELAY: Duration = Duration::from_secs(6);
/// The same on an overloaded node, whose primary is probably just slow.
const OVERLOADED_TAKEOVER_DELAY: Duration = Duration::from_secs(30);
const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(250);
const PRIMARY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A tree takes no further stream once it has this many. A shard with more work builds the next without a pause.
const MAX_TREE_LEAVES: usize = 16_384;
/// A tree takes a round of the log whatever its size, so this sets how fast one robot's backlog is logged.
const MAX_RECORDS_PER_STREAM: usize = 2048;
const METADATA_PAGE_BYTES: usize = 1 << 20;
const SEAL_PAGE_BYTES: usize = 4 << 20;
/// Bounds the reads for a robot that changes zones constantly. Its earlier zone intervals share one leaf.
const MAX_ZONE_INTERVALS_PER_LEAF: usize = 16;
const MAX_CONCURRENT_READS: usize = 8;
/// An unreadable tree is taken to list what was received this long before it.
const MAX_LOG_DELAY_NS: i64 = 60 * cbb_format::NANOSECONDS_PER_SECOND;

/// Keeps one task running for each shard of which this node is the primary, or whose log has stalled.
pub(crate) async fn supervise_shards(log_service: Arc<LogService>) {
    let mut timer = create_timer(PRIMARY_CHECK_INTERVAL);
    // For each shard: its latest tree, and when this node first saw that tree or last took over.
    let mut latest_trees = BTreeMap::new();
    loop {
        let now = timer.tick().await;
        let (state, previous_trees) = (log_service.control.get_state(), std::mem::take(&mut latest_trees));
        for shard in state.shards.iter_node(log_service.mesh.get_node_id()) {
            let latest = state.transparency.get_trees(shard.id).get_latest();
            let since = match previous_trees.get(&shard.id) {
                Some(&(tree, since)) if tree == latest => since,
                _ => now,
            };
            let delay = if log_service.replica.is_overloaded() { OVERLOADED_TAKEOVER_DELAY } else { TAKEOVER_DELAY };
            let is_stalled = now >= since + delay;
            latest_trees.insert(shard.id, (latest, if is_stalled { now } else { since }));
            if (is_stalled || log_service.replica.is_primary(shard.id))
                && let Entry::Vacant(entry) = log_service.unlogged_counts.lock().entry(shard.id)
            {
                entry.insert(0);
                let builder = TreeBuilder { log_service: log_service.clone(), shard: shard.id };
                log_service.tasks.spawn(builder.run());
            }
        }
    }
}

struct TreeBuilder {
    log_service: Arc<LogService>,
    shard: ShardId,
}

/// One stream's new leaves.
struct StreamProgress {
    stream: StreamKey,
    held: BranchLevels,
    leaves: Vec<StreamLeaf>,
    /// The sequences for which `leaves` cover every branch.
    sequences: SequenceSet,
    is_complete: bool,
}

impl TreeBuilder {
    /// Logs what is saved, and repeats that while this node is the primary.
    async fn run(self) {
        let mut timer = create_timer(TREE_INTERVAL);
        let consequence = format!("the transparency log of shard {} has stopped", self.shard);
        let job =
            self.log_service.platform.jobs.register("log_tree", consequence).with_grace_period(ERROR_GRACE_PERIOD);
        loop {
            timer.tick().await;
            match job.run(self.log_saved_ranges()).await {
                Ok(true) => {
                    timer.reset_immediately();
                    continue;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(shard = %self.shard, %error, "cannot build a shard tree")
                }
            }
            if !self.log_service.replica.is_primary(self.shard) {
                break;
            }
            self.log_service.replica.yield_to_live_segments().await;
        }
        self.log_service.unlogged_counts.lock().remove(&self.shard);
    }

    /// Builds and commits one tree, if there is anything to log. Returns whether work remains.
    async fn log_saved_ranges(&self) -> Result<bool, LogError> {
        let log_service = self.log_service.clone();
        let state = log_service.control.get_state();
        if state.transparency.is_suspended() {
            return Ok(false);
        }
        let history = state.transparency.get_trees(self.shard);
        let (mut streams, mut last_relog_number) = self.load_logged_ranges(&state, &history).await?;
        let unproven = log_service.relog_requests.lock().remove(&self.shard).unwrap_or_default();
        if !unproven.is_empty() {
            tracing::warn!(shard = %self.shard, stream_count = unproven.len(), "logging ranges without a proof again");
            last_relog_number = get_next_number(&history);
        }
        let statuses = self.iter_streams(&state);
        let work: Vec<_> = statuses.filter_map(|status| find_unlogged_ranges(status, &streams, &unproven)).collect();
        let unlogged_count = work.iter().map(|(_, _, unlogged)| unlogged.get_count()).sum();
        log_service.unlogged_counts.lock().insert(self.shard, unlogged_count);
        let mut results = stream::iter(work)
            .map(|(status, held, unlogged)| read_available_leaves(&log_service.store, status, held, unlogged))
            .buffered(MAX_CONCURRENT_READS);

        let (mut leaf_count, mut has_more) = (0, false);
        while let Some(result) = results.next().await {
            // A damaged stream waits for its repair without delaying the others.
            let Ok(progress) =
                result.inspect_err(|error| tracing::warn!(%error, "cannot read a stream for its shard tree"))
            else {
                continue;
            };
            let StreamProgress { stream, held, leaves, sequences, is_complete } = progress;
            let create_row = || StreamLeaves { stream, logged: BranchLevels::default(), leaves: Vec::new() };
            let row = streams.entry(stream).or_insert_with(create_row);
            row.logged.insert_part(&held, &sequences);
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
        let tree =
            ShardTree::new(self.shard, log_service.get_time(), last_relog_number, streams.into_values().collect());
        // A fork or a lost proof makes the builder log old segments again, so their receipts show no delay.
        let is_new = |row: &&StreamLeaves| row.logged.0.len() == 1 && !unproven.contains_key(&row.stream);
        let new_leaves = tree.streams.iter().filter(is_new).flat_map(|row| &row.leaves);
        let first_receipt = new_leaves.map(|leaf| leaf.first_received_ns).min().unwrap_or(i64::MAX);
        // A storm starves the background class for longer than a checkpoint may take.
        let (root, tree) =
            log_service.platform.run_blocking(WorkClass::Reserved, move || (tree.get_root(), tree)).await;
        let address = log_service.save_record(self.shard, &history, tree).await?;
        if self.commit_tree(Submission { previous: history.get_latest(), address, root }).await {
            log_service.stats.leaf_count.fetch_add(leaf_count as u64, Ordering::Relaxed);
            let delay_ns = log_service.platform.clock.get_wall_time().saturating_sub(first_receipt).max(0);
            log_service.stats.max_delay_ms.fetch_max(delay_ns as u64 / 1_000_000, Ordering::Relaxed);
            if !has_more {
                log_service.unlogged_counts.lock().insert(self.shard, 0);
            }
        }
        Ok(has_more)
    }

    /// Returns the logged ranges of the robots that are in the shard, without leaves, and `last_relog_number`.
    async fn load_logged_ranges(
        &self,
        state: &ControlState,
        history: &History,
    ) -> Result<(BTreeMap<StreamKey, StreamLeaves>, u64), LogError> {
        let Some(latest) = history.get_latest() else {
            return Ok((BTreeMap::new(), 0));
        };
        let tree = match self.log_service.read_record::<ShardTree>(latest.address).await {
            Err(error @ LogError::Lost { .. }) => {
                tracing::error!(%error, "logging the whole shard again");
                return Ok((BTreeMap::new(), get_next_number(history)));
            }
            Err(error @ LogError::Unavailable { .. }) if self.log_service.is_record_archived(latest.address) => {
                tracing::error!(%error, "logging the shard's recent and hot entries again");
                return Ok((
                    self.list_archived_ranges(state, latest.time_ns - MAX_LOG_DELAY_NS).await,
                    get_next_number(history),
                ));
            }
            result => result?,
        };
        let is_in_shard =
            |row: &&StreamLeaves| state.robots.get(row.stream.robot).is_some_and(|robot| robot.shard == self.shard);
        let copy_row = |row: &StreamLeaves| {
            (row.stream, StreamLeaves { stream: row.stream, logged: row.logged.clone(), leaves: Vec::new() })
        };
        Ok((tree.streams.iter().filter(is_in_shard).map(copy_row).collect(), tree.last_relog_number))
    }

    /// Returns the extents from before `received_before` as logged ranges, so that an outage does not make the shard log
    /// all of its history again. An export that finds no proof of such a range requests one.
    async fn list_archived_ranges(
        &self,
        state: &ControlState,
        received_before: i64,
    ) -> BTreeMap<StreamKey, StreamLeaves> {
        let mut rows = BTreeMap::new();
        for status in Vec::from_iter(self.iter_streams(state)) {
            let (stream, mut logged) = (status.key, BranchLevels::default());
            let extents = self.log_service.store.list_extents(&stream).await.unwrap_or_default();
            let summaries = extents
                .iter()
                .map(|(_, extent)| &extent.summary)
                .filter(|summary| summary.received_at < received_before);
            logged.insert_part(&get_held_levels(&status), &summaries.map(|summary| summary.range.sequences).collect());
            rows.insert(stream, StreamLeaves { stream, logged, leaves: Vec::new() });
        }
        rows
    }

    fn iter_streams(&self, state: &ControlState) -> impl Iterator<Item = StreamStatus> {
        let robots = state.robots.iter_shard(self.shard).filter(|robot| !robot.is_recorder);
        robots.flat_map(|robot| self.log_service.store.list_streams(robot.id))
    }

    /// Submits a tree until the shard's history changes, and returns whether that tree changed it.
    async fn commit_tree(&self, submission: Submission) -> bool {
        let LogService { control, mesh, .. } = &*self.log_service;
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

fn get_next_number(history: &History) -> u64 {
    history.get_latest().map_or(1, |latest| latest.number + 1)
}

fn get_held_levels(status: &StreamStatus) -> BranchLevels {
    let ranges = status.ranges.iter().map(|range| range.sequences);
    // Without a fork, overlapping ranges hold the same entries.
    if status.is_forked { BranchLevels::from_ranges(ranges) } else { BranchLevels(vec![ranges.collect()]) }
}

/// Returns what the stream holds and what of that is not logged or is `unproven`, unless nothing is.
fn find_unlogged_ranges(
    status: StreamStatus,
    streams: &BTreeMap<StreamKey, StreamLeaves>,
    unproven: &StreamRanges,
) -> Option<(StreamStatus, BranchLevels, SequenceSet)> {
    let held = get_held_levels(&status);
    let mut unlogged = held.subtract(streams.get(&status.key).map_or(&BranchLevels::default(), |row| &row.logged));
    if let Some((unproven, held)) = unproven.get(&status.key).zip(held.0.first()) {
        unproven.intersect(held).get_ranges().iter().for_each(|&range| unlogged.insert(range));
    }
    (!unlogged.is_empty()).then_some((status, held, unlogged))
}

/// Returns `sequences` with the segments that can share a leaf with the start of a fork in `sequences`.
///
/// Such a leaf ends in the first branch, and a verifier can link the common segments to either branch. For example, the
/// leaf 2 to 13 proves nothing about a run that has 2 and 3 and then another 4. So 2 and 3 get a leaf of their own.
async fn add_fork_prefixes(
    store: &Store,
    stream: &StreamKey,
    held: &BranchLevels,
    sequences: &SequenceSet,
) -> Result<SequenceSet, StoreError> {
    let mut extended = sequences.clone();
    let fork_starts = held.0.iter().skip(1).flat_map(SequenceSet::get_ranges).map(|range| range.first);
    for last in BTreeSet::from_iter(
        fork_starts.filter(|first| sequences.contains(*first)).filter_map(|start| start.checked_sub(1)),
    ) {
        let Some(end) =
            store.read_summaries(stream, SequenceRange::new(last, last)).await?.pop().map(|summary| summary.last)
        else {
            continue;
        };
        let starts_earlier = move |summary: &Summary| {
            summary.first.boot != end.boot
                || end.monotonic_time.saturating_sub(summary.first.monotonic_time) > MAX_LEAF_SPAN_NS
        };
        let block = store.find_last_block(stream, SequenceRange::new(0, last), starts_earlier).await?;
        let first = block.map_or(0, |block| block.range.sequences.first);
        let summaries = store.read_summaries(stream, SequenceRange::new(first, last)).await?;
        let prefix = summaries
            .iter()
            .filter(|summary| !starts_earlier(summary) && !summary.flags.intersects(SummaryFlags::EXPIRED));
        prefix.for_each(|summary| extended.insert(summary.range.sequences));
    }
    Ok(extended)
}

/// Like [`read_leaves`], but leaves the archived `sequences` to a later tree if they cannot be read.
async fn read_available_leaves(
    store: &Store,
    status: StreamStatus,
    held: BranchLevels,
    sequences: SequenceSet,
) -> Result<StreamProgress, StoreError> {
    let read_with_prefixes = async {
        let sequences = add_fork_prefixes(store, &status.key, &held, &sequences).await?;
        read_leaves(store, status.clone(), held.clone(), sequences).await
    };
    let result = read_with_prefixes.await;
    let Err(error) = result else { return result };
    let hot_sequences = sequences.subtract(&store.get_archived_sequences(&status.key));
    if hot_sequences.is_empty() || hot_sequences == sequences {
        return Err(error);
    }
    read_leaves(store, status, held, hot_sequences).await
}

/// Returns the leaves over the segments of `sequences`, up to a limit.
async fn read_leaves(
    store: &Store,
    status: StreamStatus,
    held: BranchLevels,
    mut sequences: SequenceSet,
) -> Result<StreamProgress, StoreError> {
    let (mut summaries, mut next_sequence) = (Vec::new(), Some(0));
    while let Some(first) = next_sequence.filter(|_| summaries.len() < MAX_RECORDS_PER_STREAM) {
        // A read of recent metadata never waits, and many of them would hold a thread that serves requests.
        tokio::task::coop::consume_budget().await;
        let unread = sequences.intersect(&SequenceSet::from_iter([SequenceRange::new(first, u64::MAX)]));
        let page = store.read_selected_metadata_page(&status.key, unread, METADATA_PAGE_BYTES).await?;
        next_sequence = page.next_sequence;
        // A record that overlaps two pages is in both.
        let is_new = |summary: &Summary| summary.range.sequences.first >= first;
        summaries.extend(page.records.into_iter().map(|record| record.summary).filter(is_new));
    }
    if let Some(next_sequence) = next_sequence {
        sequences.remove(SequenceRange::new(next_sequence, u64::MAX));
    }
    let leaves = bind_seals(store, &status, merge_segments(&summaries, &held)).await?;
    // If another reader finds a block damaged, the store discards it, and these reads omit it without an error.
    let read: SequenceSet = summaries.iter().map(|summary| summary.range.sequences).collect();
    sequences = sequences.intersect(&read);
    let current = store.list_streams(status.key.robot).into_iter().find(|current| current.key == status.key);
    let discarded = held.subtract(&current.as_ref().map(get_held_levels).unwrap_or_default());
    if !discarded.intersect(&read).is_empty() {
        // A leaf can lack its seal or a branch, so the stream waits for the next tree.
        return Ok(StreamProgress {
            stream: status.key,
            held,
            leaves: Vec::new(),
            sequences: SequenceSet::default(),
            is_complete: true,
        });
    }
    Ok(StreamProgress { stream: status.key, held, leaves, sequences, is_complete: next_sequence.is_none() })
}

/// Returns the final seals of the records of a forked `stream` that overlap `sequences`, by their hashes.
async fn read_branch_seals(
    store: &Store,
    stream: &StreamKey,
    mut sequences: SequenceSet,
) -> Result<BTreeMap<cbb_merkle::Hash, Seal>, StoreError> {
    let mut seals = BTreeMap::new();
    while !sequences.is_empty() {
        let page = store.read_selected_records(stream, sequences.clone(), SEAL_PAGE_BYTES).await?;
        for seal in page.records.into_iter().filter_map(|record| Segment::parse(record.segment).ok()?.seals.pop()) {
            seals.entry(seal.body.hash.0).or_insert(seal);
        }
        sequences.remove(SequenceRange::new(0, page.next_sequence.map_or(u64::MAX, |next| next - 1)));
    }
    Ok(seals)
}

/// Sets the `seal_digest` of each of `leaves`, and splits a leaf where a zone interval ends inside one of
/// its segments. A proof of absence needs that seal, and only a leaf's last seal is logged.
async fn bind_seals(
    store: &Store,
    status: &StreamStatus,
    mut leaves: Vec<StreamLeaf>,
) -> Result<Vec<StreamLeaf>, StoreError> {
    // Each request is the index of a leaf, and the sequence of its last seal or of an earlier one.
    let mut requests: Vec<(usize, u64)> = leaves.iter().map(|leaf| leaf.sequences.last).enumerate().collect();
    for _ in 0..MAX_ZONE_INTERVALS_PER_LEAF {
        if requests.is_empty() {
            break;
        }
        // The leaves of many branches end at the same sequences.
        let sequences = BTreeSet::from_iter(requests.iter().map(|&(_, sequence)| sequence));
        let seals = store.read_seals(sequences.iter().map(|&sequence| (status.key, sequence)).collect()).await?;
        let seals = BTreeMap::from_iter(sequences.into_iter().zip(seals).filter_map(|(key, seal)| Some((key, seal?))));
        let is_other_branch = |&&(index, sequence): &&(usize, u64)| {
            sequence == leaves[index].sequences.last
                && seals.get(&sequence).is_some_and(|seal| seal.body.hash.0 != leaves[index].last_hash)
        };
        let other_ends = requests.iter().filter(is_other_branch).map(|&(_, last)| SequenceRange::new(last, last));
        let other_ends = SequenceSet::from_iter(other_ends);
        let branch_seals = read_branch_seals(store, &status.key, other_ends).await?;
        for (mut index, sequence) in std::mem::take(&mut requests) {
            let Some(seal) = seals.get(&sequence) else { continue };
            if sequence < leaves[index].sequences.last {
                let sequences = SequenceRange::new(leaves[index].sequences.first, sequence);
                leaves[index].sequences.first = sequence + 1;
                leaves.push(StreamLeaf {
                    sequences,
                    last_hash: seal.body.hash.0,
                    seal: Default::default(),
                    // The beacon can be in the later part.
                    beacon_time_s: 0,
                    ..leaves[index]
                });
                index = leaves.len() - 1;
            }
            let leaf = &mut leaves[index];
            let seal = if seal.body.hash.0 == leaf.last_hash { Some(seal) } else { branch_seals.get(&leaf.last_hash) };
            let Some(seal) = seal else { continue };
            leaf.seal_digest = cbb_crypto::sha256(&[&seal.get_signed_message()]).0;
            if !seal.body.zone.is_empty() {
                let mut bytes = Vec::with_capacity(256);
                seal.write(&mut bytes);
                leaf.seal = bytes.into();
            }
            if !status.is_forked && seal.body.zone_since_sequence > leaf.sequences.first {
                requests.push((index, seal.body.zone_since_sequence - 1));
            }
        }
    }
    leaves.sort_by_key(|leaf| leaf.sequences.first);
    Ok(leaves)
}

#[cfg(test)]
mod tests {
    use cbb_platform::MemoryFileSystem;
    use cbb_storage::testing::{TestChain, create_memory_platform, read_stream};
    use cbb_storage::{Priority, StoreConfig};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn segments_before_a_fork_get_a_leaf_that_ends_in_no_branch() {
        let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 30));
        let config = StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") };
        let store = Store::open(create_memory_platform(&disk, 1), config).await.unwrap();
        store.insert(chain.build_records(5), Priority::Bulk).await.unwrap();
        let logged = get_held_levels(&store.list_streams(chain.stream.robot)[0]);
        let mut fork = chain.fork_at(10);
        fork.extend_to(15);
        store.insert(vec![fork.build_record(10, 14)], Priority::Bulk).await.unwrap();

        let rows = [(chain.stream, StreamLeaves { stream: chain.stream, logged, leaves: Vec::new() })].into();
        let status = store.list_streams(chain.stream.robot).remove(0);
        let (status, held, unlogged) = find_unlogged_ranges(status, &rows, &BTreeMap::new()).unwrap();
        let leaves = read_available_leaves(&store, status, held, unlogged).await.unwrap().leaves;
        assert!(leaves.iter().any(|leaf| leaf.sequences.last == 9), "{leaves:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn seals_of_many_branches_cost_one_read_of_each_branch() {
        const BRANCH_COUNT: u32 = 40;
        let (disk, mut chain) = (MemoryFileSystem::default(), TestChain::generate(1, 15));
        let config = StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") };
        let store = Store::open(create_memory_platform(&disk, 1), config).await.unwrap();
        store.insert(vec![chain.build_record(0, 9)], Priority::Bulk).await.unwrap();
        for variant in 0..BRANCH_COUNT {
            chain.variant = variant;
            let fork = chain.fork_at(10);
            store.insert(vec![fork.build_record(10, 14)], Priority::Bulk).await.unwrap();
        }
        store.flush().await.unwrap();

        let status = store.list_streams(chain.stream.robot).remove(0);
        let (status, held, unlogged) = find_unlogged_ranges(status, &BTreeMap::new(), &BTreeMap::new()).unwrap();
        let before = store.get_stats();
        let leaves = read_available_leaves(&store, status, held, unlogged).await.unwrap().leaves;
        let digests = BTreeSet::from_iter(leaves.iter().map(|leaf| leaf.seal_digest));
        assert!(digests.len() == BRANCH_COUNT as usize + 1 && !digests.contains(&[0; 32]), "{leaves:?}");
        let read_bytes = store.get_stats().read_bytes - before.read_bytes;
        assert!(read_bytes <= 4 * before.stored_bytes, "read_bytes={read_bytes}, stored_bytes={}", before.stored_bytes);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the tree repeats the leaves of logged branches")]
    async fn known_issue_new_branch_adds_only_its_own_leaves() {
        let (disk, mut chain) = (MemoryFileSystem::default(), TestChain::generate(1, 10));
        let config = StoreConfig { reserved_disk_bytes: 0, ..StoreConfig::new("/store") };
        let store = Store::open(create_memory_platform(&disk, 1), config).await.unwrap();
        let mut logged = BranchLevels::default();
        for _ in 0..5 {
            logged = store.list_streams(chain.stream.robot).first().map(get_held_levels).unwrap_or_default();
            chain = chain.fork_at(5);
            store.insert(vec![chain.build_record(5, 9)], Priority::Bulk).await.unwrap();
        }
        let rows = [(chain.stream, StreamLeaves { stream: chain.stream, logged, leaves: Vec::new() })].into();
        let status = store.list_streams(chain.stream.robot).remove(0);
        let (status, held, unlogged) = find_unlogged_ranges(status, &rows, &BTreeMap::new()).unwrap();
        let leaves = read_available_leaves(&store, status, held, unlogged).await.unwrap().leaves;
        assert!(!leaves.is_empty());
        assert!(leaves.len() == 1, "the tree repeats the leaves of logged branches");
    }

    #[tokio::test(start_paused = true)]
    async fn block_that_is_discarded_after_listing_stays_unlogged() {
        let (disk, chain) = (MemoryFileSystem::default(), TestChain::generate(1, 30));
        let config = StoreConfig { reserved_disk_bytes: 0, metadata_cache_bytes: 0, ..StoreConfig::new("/store") };
        let store = Store::open(create_memory_platform(&disk, 1), config).await.unwrap();
        let find_work = || {
            let status = store.list_streams(chain.stream.robot).remove(0);
            find_unlogged_ranges(status, &BTreeMap::new(), &BTreeMap::new()).unwrap()
        };
        for record in chain.build_records(10) {
            store.insert(vec![record], Priority::Bulk).await.unwrap();
            store.flush().await.unwrap();
        }
        let (status, held, unlogged) = find_work();
        let (path, _) =
            disk.list_files().into_iter().find(|(path, _)| path.extension() == Some("data".as_ref())).unwrap();
        disk.flip_bit(&path, 500);
        read_stream(&store, &chain.stream).await.unwrap_err();
        assert_eq!(store.get_ranges(&chain.stream), [chain.get_range(10, 29)]);

        let progress = read_leaves(&store, status, held, unlogged).await.unwrap();
        assert_eq!(progress.sequences.get_ranges(), [SequenceRange::new(10, 29)]);
        assert_eq!(progress.sequences, progress.leaves.iter().map(|leaf| leaf.sequences).collect());
    }
}
