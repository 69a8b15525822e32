//! Assembles the log proofs of a bundle.

mod imported_logs;
mod leader_reads;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{AttestationKind, ControlState, History, RecordLink};
use cbb_evidence::Roster;
use cbb_format::codec::Reader;
use cbb_format::{ChainId, RobotId, Seal, SequenceRange, SequenceSet, ShardId, SiteId, StreamKey};
use cbb_merkle::{
    CheckpointProofs, LeafProof, LogEntry, LogProofs, Note, RangeLeaf, RosterProof, ShardProof, TimestampLink,
    TimestampedCheckpoint, hash_roster,
};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::LogError;
use crate::cosignatures::{AttestedCheckpoint, SizedCheckpoint};
use crate::error::skip_lost;
use crate::log_reader::{LogReader, sign_frontier};
use crate::log_service::LogService;
use crate::records::HEDGE_DELAY;
use crate::rosters::RosterSource;
use crate::search::CountIncreases;
use crate::sequencer::{RequestRosters, Round};
use crate::shard_tree::{ShardTree, StreamLeaves};

const MAX_CONCURRENT_SHARDS: usize = 64;
const MAX_CONCURRENT_ROUNDS: usize = 8;
/// How long a replica may take to search its trees. On another node, each step of the search would transfer one.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
const ROSTER_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
/// Rosters are logged at least every 20 rounds. A site that has none after this many did not exist yet.
const MAX_ROSTER_SEARCH_ROUNDS: usize = 64;

/// Entries of one chain that a bundle holds.
#[derive(Debug, Clone, Copy)]
pub struct RangeRequest {
    /// The chain's robot.
    pub robot: RobotId,
    /// The chain.
    pub chain: ChainId,
    /// The entries.
    pub sequences: SequenceRange,
}

/// What a bundle needs from the log.
#[derive(Debug, Clone)]
pub struct ProofRequest {
    /// The site whose roster is proven, if any.
    pub site: Option<SiteId>,
    /// The roster is the first one logged at or after this time, or else the latest. It is not in the future.
    pub window_end_ns: i64,
    /// The proofs include each leaf that overlaps one of these ranges. A leaf may extend beyond the range.
    pub ranges: Vec<RangeRequest>,
    /// How long to wait until everything is logged and witnessed. What is still missing then is left
    /// out or unwitnessed, and the verifier says so.
    pub timeout: Duration,
}

/// The requested entries of one shard.
#[derive(Clone, Default, Serialize, Deserialize)]
struct ShardRanges(BTreeMap<(RobotId, ChainId), SequenceSet>);

/// Asks a replica, which has the shard's trees, for the proofs of `ranges`.
#[derive(Clone, Serialize, Deserialize)]
struct ProveShard {
    history: Arc<History>,
    ranges: ShardRanges,
    window_end_ns: i64,
    /// Asks for the leaves' seals in place of their proofs.
    needs_seals: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct ShardReply {
    proofs: Vec<ShardProof>,
    seals: Vec<(RobotId, Seal)>,
    /// The requested entries that the trees list as logged. `proofs` lacks those of a lost tree.
    logged: Vec<(StreamKey, SequenceSet)>,
}

impl Rpc for ProveShard {
    const METHOD: &'static str = "log.prove_shard";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<ShardReply, String>;
}

pub(crate) fn start(log_service: &Arc<LogService>) {
    leader_reads::register_handlers(log_service);
    log_service.register(|log_service, request: ProveShard| async move {
        log_service.search_trees(request).await.map_err(|error| error.to_string())
    });
}

impl ShardRanges {
    /// Returns how many of the entries `tree` and its predecessors hold. An entry that is saved in
    /// several classes or branches counts in each. The count never decreases along a shard's history.
    /// Its high bits increase at each tree that logs ranges again, so that every search reads that tree.
    fn count_logged(&self, tree: &ShardTree) -> u128 {
        let count = |(_, row, requested): (_, &StreamLeaves, &SequenceSet)| {
            row.logged.0.iter().map(|level| level.intersect(requested).get_count()).sum::<u64>()
        };
        u128::from(tree.last_relog_number) << 64 | u128::from(self.join_streams(tree).map(count).sum::<u64>())
    }

    fn list_logged(&self, tree: &ShardTree) -> Vec<(StreamKey, SequenceSet)> {
        let rows = self.join_streams(tree);
        rows.filter_map(|(_, row, requested)| Some((row.stream, requested.intersect(row.logged.0.first()?)))).collect()
    }

    /// Returns each stream of `tree` that has requested entries, with the index of its first leaf and those entries.
    fn join_streams<'a>(
        &'a self,
        tree: &'a ShardTree,
    ) -> impl Iterator<Item = (u64, &'a StreamLeaves, &'a SequenceSet)> {
        let (mut requests, mut leaf_count) = (self.0.iter().peekable(), 0);
        tree.streams.iter().filter_map(move |row| {
            let (key, first_leaf_index) = ((row.stream.robot, row.stream.chain), leaf_count);
            leaf_count += row.leaves.len() as u64;
            while requests.next_if(|(requested, _)| **requested < key).is_some() {}
            let (_, sequences) = requests.peek().filter(|(requested, _)| **requested == key)?;
            Some((first_leaf_index, row, *sequences))
        })
    }

    fn is_fully_logged(&self, tree: &ShardTree) -> bool {
        self.0.iter().all(|(&(robot, chain), sequences)| {
            let levels = tree.iter_chain(robot, chain).flat_map(|row| &row.logged.0);
            levels.fold(sequences.clone(), |rest, level| rest.subtract(level)).is_empty()
        })
    }

    /// Returns each leaf of `tree` that has requested entries, with its index and its robot.
    fn iter_leaves<'a>(&'a self, tree: &'a ShardTree) -> impl Iterator<Item = (u64, RobotId, RangeLeaf)> {
        self.join_streams(tree).flat_map(|(first_leaf_index, row, requested)| {
            let leaves =
                (first_leaf_index..).zip(row.iter_leaves()).map(|(index, leaf)| (index, row.stream.robot, leaf));
            leaves.filter(|(.., leaf)| requested.overlaps(SequenceRange::new(leaf.first_sequence, leaf.last_sequence)))
        })
    }

    /// Whether `trees` have leaves over all requested entries that the last one lists as logged, all received after
    /// `time_ns`. No tree up to that time is needed then.
    fn is_received_after<'a>(&self, trees: impl Iterator<Item = &'a ShardTree>, time_ns: i64) -> bool {
        let (mut proven, mut last_tree) = (BTreeMap::<_, SequenceSet>::new(), None);
        for tree in trees {
            for (.., leaf) in self.iter_leaves(tree).filter(|(.., leaf)| leaf.first_received_ns > time_ns) {
                let sequences = SequenceRange::new(leaf.first_sequence, leaf.last_sequence);
                proven.entry((leaf.chain, leaf.class)).or_default().insert(sequences);
            }
            last_tree = Some(tree);
        }
        last_tree.is_some_and(|tree| {
            self.list_logged(tree).into_iter().all(|(stream, sequences)| {
                sequences.subtract(proven.entry((stream.chain.0, stream.class as u8)).or_default()).is_empty()
            })
        })
    }

    /// Returns the numbers of the first and the last of `trees` that have each requested leaf of a forked chain.
    fn locate_fork_leaves<'a>(
        &self,
        trees: impl Iterator<Item = (u64, &'a ShardTree)>,
    ) -> BTreeMap<RangeLeaf, [u64; 2]> {
        let mut numbers = BTreeMap::new();
        for (number, tree) in trees {
            for (_, row, _) in self.join_streams(tree).filter(|(_, row, _)| row.logged.0.len() > 1) {
                row.iter_leaves().for_each(|leaf| numbers.entry(leaf).or_insert([number; 2])[1] = number);
            }
        }
        numbers
    }

    /// Proves the requested leaves of tree `number`, except those that `fork_leaves` has in an earlier and a later tree.
    ///
    /// Each new branch makes a tree repeat the leaves of all others. The first proof has the earliest attestations, and
    /// the last one serves if the first tree's round is lost or no witness has read that tree.
    fn prove_leaves(
        &self,
        (number, tree): (u64, &ShardTree),
        fork_leaves: &BTreeMap<RangeLeaf, [u64; 2]>,
    ) -> Result<Vec<LeafProof>, LogError> {
        let is_needed = |(.., leaf): &(u64, RobotId, RangeLeaf)| {
            fork_leaves.get(leaf).is_none_or(|numbers| numbers.contains(&number))
        };
        let prove = |(leaf_index, _, leaf)| {
            Ok(LeafProof { leaf, leaf_index, path: tree.get_tree().prove_inclusion(leaf_index)? })
        };
        self.iter_leaves(tree).filter(is_needed).map(prove).collect()
    }

    fn iter_seals<'a>(&'a self, tree: &'a ShardTree) -> impl Iterator<Item = (RobotId, Seal)> {
        self.iter_leaves(tree).filter(|(.., leaf)| leaf.class == 0).filter_map(|(index, robot, leaf)| {
            let mut reader =
                Reader::new("a logged seal", tree.seals.get(index as usize).filter(|seal| !seal.is_empty())?);
            Some((robot, Seal::read(ChainId(leaf.chain), &mut reader).ok()?))
        })
    }
}

fn group_by_shard(state: &ControlState, ranges: &[RangeRequest]) -> BTreeMap<ShardId, ShardRanges> {
    let mut shards = BTreeMap::<ShardId, ShardRanges>::new();
    for range in ranges {
        if let Some(robot) = state.robots.get(range.robot) {
            shards
                .entry(robot.shard)
                .or_default()
                .0
                .entry((range.robot, range.chain))
                .or_default()
                .insert(range.sequences);
        }
    }
    shards
}

impl LogService {
    pub async fn prove(&self, request: &ProofRequest) -> Result<LogProofs, LogError> {
        let deadline = Instant::now() + request.timeout;
        let state = self.control.watch_disk_stalls(self.wait_until_logged(request, deadline)).await?;
        if state.transparency.is_suspended() {
            return Err(LogError::Suspended("it has no head to sign".to_owned()));
        }
        let searches = group_by_shard(&state, &request.ranges)
            .into_iter()
            .map(|(shard, ranges)| self.prove_shard(&state, shard, ranges, request.window_end_ns, false));
        let searches = stream::iter(Vec::from_iter(searches)).buffered(MAX_CONCURRENT_SHARDS).try_collect::<Vec<_>>();
        let (replies, roster) = futures::join!(searches, self.request_roster(&state, request));
        let (mut shards, mut logged) = (Vec::new(), Vec::new());
        for reply in replies? {
            shards.extend(reply.proofs);
            logged.extend(reply.logged);
        }
        let roster = skip_lost(roster)?.flatten();

        let last_index =
            shards.iter().map(|proof| proof.log_index).chain(roster.iter().map(|proof| proof.log_index)).max();
        self.control.watch_disk_stalls(self.wait_until_cosigned(last_index, deadline)).await;

        let cosigned_state = self.control.get_state();
        let mut proofs = self.request_paths(&cosigned_state, shards, roster).await?;
        let unread_trees = self.add_statements(&cosigned_state, &mut proofs).await?;
        self.request_relog(&state, logged, &proofs, &unread_trees).await;
        self.add_imported_proofs(&state, request, &mut proofs).await;
        Ok(proofs)
    }

    /// Groups `shards` and `roster` under the checkpoints of `state` that prove them, each with its path in the log.
    async fn assemble_proofs(
        &self,
        state: Arc<ControlState>,
        shards: Vec<ShardProof>,
        roster: Option<RosterProof>,
    ) -> Result<LogProofs, LogError> {
        self.prefetch_rounds(&state, shards.iter().map(|proof| proof.log_index).collect()).await;
        let mut assembler = Assembler::new(LogReader::new(self, state));
        assembler.add_shards(shards).await?;
        if let Some(proof) = roster {
            for (size, path) in skip_lost(assembler.prove_entry(proof.log_index).await)?.unwrap_or_default() {
                assembler.get_checkpoint(size).rosters.push(RosterProof { path, ..proof.clone() });
            }
        }
        assembler.finish().await
    }

    /// Returns the time of the latest rosters that the witnesses have cosigned.
    pub async fn find_witnessed_roster_time(&self) -> Result<Option<i64>, LogError> {
        let mut reader = LogReader::new(self, self.control.get_state());
        let mut size = reader.state.transparency.get_attestations(AttestationKind::Cosignatures).get_log_position();
        for _ in 0..MAX_ROSTER_SEARCH_ROUNDS {
            let Some(index) = size.checked_sub(1) else { break };
            let round = reader.read_round(index).await?;
            if let Some(LogEntry::Roster(commitment)) = round.entries.last() {
                return Ok(Some(commitment.time_ns));
            }
            size = round.start.get_size();
        }
        Ok(None)
    }

    /// Caches the rounds that hold the entries at `indexes`. One by one, each would cost a round trip.
    async fn prefetch_rounds(&self, state: &Arc<ControlState>, mut indexes: Vec<u64>) {
        indexes.sort_unstable();
        let reads = indexes.chunks(indexes.len() / MAX_CONCURRENT_ROUNDS + 1).map(|indexes| async move {
            let mut reader = LogReader::new(self, state.clone());
            for &index in indexes {
                // The read that needs the round reports its failure.
                if reader.read_round(index).await.is_err() {
                    break;
                }
            }
        });
        futures::future::join_all(Vec::from_iter(reads)).await;
    }

    /// Returns the first state whose log has the requested ranges and roster, or that at `deadline`.
    pub async fn wait_until_logged(
        &self,
        request: &ProofRequest,
        deadline: Instant,
    ) -> Result<Arc<ControlState>, LogError> {
        if request.timeout.is_zero() {
            return Ok(self.control.get_state());
        }
        let mut states = self.control.subscribe();
        loop {
            let state = states.borrow_and_update().clone();
            let log = &state.transparency;
            let lacks_roster = state.shards.iter().len() > 0
                && log.roster_round.is_none_or(|round| round.time_ns < request.window_end_ns);
            if lacks_roster && let Some(leader) = self.control.get_status().leader {
                let _ = timeout_at(deadline, self.mesh.call(leader, &RequestRosters, ROSTER_REQUEST_TIMEOUT)).await;
            }
            let mut is_logged = !lacks_roster;
            for (shard, ranges) in group_by_shard(&state, &request.ranges) {
                is_logged = match log.get_trees(shard).get_latest() {
                    Some(latest) if is_logged => {
                        let tree = skip_lost(self.read_record::<ShardTree>(latest.address).await)?;
                        tree.is_some_and(|tree| ranges.is_fully_logged(&tree))
                    }
                    _ => false,
                };
            }
            let next_round = states.wait_for(|next| next.transparency.rounds.get_latest() != log.rounds.get_latest());
            if is_logged || !timeout_at(deadline, next_round).await.is_ok_and(|result| result.is_ok()) {
                return Ok(state.clone());
            }
        }
    }

    pub async fn list_leaves(
        &self,
        ranges: &[RangeRequest],
        time_ns: i64,
    ) -> Result<Vec<cbb_merkle::RangeLeaf>, LogError> {
        let (state, mut leaves) = (self.control.get_state(), Vec::new());
        for (shard, ranges) in group_by_shard(&state, ranges) {
            let proofs = self.prove_shard(&state, shard, ranges, time_ns, false).await?.proofs;
            leaves.extend(proofs.into_iter().flat_map(|proof| proof.leaves).map(|proof| proof.leaf));
        }
        Ok(leaves)
    }

    pub async fn list_leaf_seals(
        &self,
        ranges: &[RangeRequest],
        time_ns: i64,
    ) -> Result<Vec<(RobotId, Seal)>, LogError> {
        let state = self.control.get_state();
        let read = |(shard, ranges)| self.prove_shard(&state, shard, ranges, time_ns, true).map_ok(|reply| reply.seals);
        let reads = Vec::from_iter(group_by_shard(&state, ranges).into_iter().map(read));
        stream::iter(reads).buffered(MAX_CONCURRENT_SHARDS).try_concat().await
    }

    /// Returns the proofs, still without paths in the log, from each tree that logged some of `ranges`.
    async fn prove_shard(
        &self,
        state: &ControlState,
        shard: ShardId,
        ranges: ShardRanges,
        window_end_ns: i64,
        needs_seals: bool,
    ) -> Result<ShardReply, LogError> {
        let request = ProveShard { history: state.transparency.get_trees(shard), ranges, window_end_ns, needs_seals };
        let replicas = state.shards.get(shard).map_or(&[][..], |shard| &shard.replicas);
        let (local_node, late_nodes) = (self.mesh.get_node_id(), self.mesh.get_late_nodes());
        // The first live replica built the trees, and has the recent ones decoded and hashed.
        let mut nodes = Vec::from_iter(replicas.iter().copied().filter(|&node| self.control.is_node_live(node)));
        nodes.sort_by_cached_key(|&node| late_nodes.contains(node));
        let request = &request;
        let call = |node| async move {
            match node == local_node {
                true => Some(self.search_trees(request.clone()).await),
                false => self.mesh.call(node, request, REPLICA_TIMEOUT).await.ok()?.ok().map(Ok),
            }
        };
        let has_proofs = |replies: &[(_, Result<_, _>)]| replies.iter().any(|(_, result)| result.is_ok());
        match late_nodes.collect_replies(&nodes, 1, HEDGE_DELAY, call, has_proofs).await.pop() {
            Some((_, result)) => result,
            None => self.search_trees(request.clone()).await,
        }
    }

    async fn search_trees(&self, request: ProveShard) -> Result<ShardReply, LogError> {
        let ProveShard { history, ranges, window_end_ns, needs_seals } = request;
        let CountIncreases { trees, failures } =
            self.find_count_increases(&history, window_end_ns, |tree| ranges.count_logged(tree)).await;
        for (failed, error) in failures {
            let later_trees = trees.iter().filter(|(link, _)| link.number > failed.number).map(|(_, tree)| &tree.body);
            if !ranges.is_received_after(later_trees, failed.time_ns) {
                return Err(error);
            }
        }
        let prove_trees = move || {
            let mut reply = ShardReply::default();
            if let Some((_, newest)) = trees.last().filter(|_| !needs_seals) {
                reply.logged = ranges.list_logged(newest);
            }
            let fork_leaves = ranges.locate_fork_leaves(trees.iter().map(|(link, tree)| (link.number, &tree.body)));
            for (link, tree) in trees {
                if needs_seals {
                    reply.seals.extend(ranges.iter_seals(&tree));
                    continue;
                }
                let leaves = ranges.prove_leaves((link.number, &tree), &fork_leaves)?;
                if !leaves.is_empty() {
                    reply.proofs.push(ShardProof {
                        shard_root: tree.get_root(),
                        log_index: link.log_position,
                        path: Vec::new(),
                        leaves,
                    });
                }
            }
            Ok(reply)
        };
        // On the query pool, this short job would wait for the decoding of records.
        self.platform.run_blocking(WorkClass::Read, prove_trees).await
    }
}

/// Returns the first roster of `site` from `window_end_ns` on, or else the latest, still without its path in the log.
async fn find_roster(
    mut reader: LogReader<'_>,
    site: SiteId,
    window_end_ns: i64,
) -> Result<Option<RosterProof>, LogError> {
    let Some(latest) = reader.state.transparency.roster_round else {
        return Ok(None);
    };
    let is_late_enough = |link: &RecordLink| link.time_ns >= window_end_ns || link.number >= latest.number;
    let Some(first_round) = reader.find_round(is_late_enough).await? else {
        return Ok(None);
    };
    let mut next_index = first_round.start.get_size();
    for _ in 0..MAX_ROSTER_SEARCH_ROUNDS {
        if next_index >= latest.log_position {
            break;
        }
        let round = reader.read_round(next_index).await?;
        if let Some(proof) = open_roster(reader.log_service, &round, site).await? {
            return Ok(Some(proof));
        }
        next_index = round.get_extension().get_indexes().end;
    }
    let latest_round = reader.read_round(latest.log_position - 1).await?;
    open_roster(reader.log_service, &latest_round, site).await
}

pub(crate) async fn open_roster(
    log_service: &LogService,
    round: &Round,
    SiteId(site): SiteId,
) -> Result<Option<RosterProof>, LogError> {
    let commitment = (round.start.get_size()..).zip(&round.entries).find_map(|(log_index, entry)| match entry {
        LogEntry::Roster(commitment) if commitment.site == site => Some((log_index, *commitment)),
        _ => None,
    });
    let Some((log_index, commitment)) = commitment else {
        return Ok(None);
    };
    let mut source = round.rosters.get(&site).cloned();
    if let Some(RosterSource::Round(address)) = source {
        // That round may be in the archive, and a hot window must be exportable without it.
        let state = log_service.control.get_state();
        let encode = move || state.sites.get(SiteId(site)).map(|site| Roster::from_registry(&state, site).encode());
        let current = log_service.platform.run_blocking(WorkClass::Query, encode).await;
        source = match current.filter(|bytes| hash_roster(bytes) == commitment.digest) {
            Some(bytes) => Some(RosterSource::Inline(bytes.into())),
            None => log_service.read_record::<Round>(address).await?.rosters.get(&site).cloned(),
        };
    }
    let Some(RosterSource::Inline(roster)) = source else {
        return Err(LogError::Corrupt(format!("entry {log_index} has no roster bytes")));
    };
    Ok(Some(RosterProof {
        site,
        registry_version: commitment.registry_version,
        time_ns: commitment.time_ns,
        roster: roster.into(),
        log_index,
        path: Vec::new(),
    }))
}

/// Groups log entries under the checkpoints that prove them.
struct Assembler<'a> {
    reader: LogReader<'a>,
    checkpoints: BTreeMap<u64, CheckpointProofs>,
    /// The result of [`LogService::list_later_checkpoints`] for each size.
    later_checkpoints: BTreeMap<u64, Vec<SizedCheckpoint>>,
}

impl<'a> Assembler<'a> {
    fn new(reader: LogReader<'a>) -> Self {
        Self { reader, checkpoints: BTreeMap::new(), later_checkpoints: BTreeMap::new() }
    }

    /// Adds each of `shards` with its paths in the log.
    async fn add_shards(&mut self, shards: Vec<ShardProof>) -> Result<(), LogError> {
        for proof in shards {
            let paths = skip_lost(self.prove_entry(proof.log_index).await)?.unwrap_or_default();
            for (proof, (size, path)) in std::iter::repeat_n(proof, paths.len()).zip(paths) {
                self.get_checkpoint(size).shards.push(ShardProof { path, ..proof });
            }
        }
        Ok(())
    }

    fn get_checkpoint(&mut self, size: u64) -> &mut CheckpointProofs {
        self.checkpoints.get_mut(&size).expect("prove_entry adds each size that it returns")
    }

    /// Returns the checkpoint sizes and inclusion proofs for entry `index`. That is the first
    /// witnessed checkpoint, which shows the earliest time, and later ones for the witnesses that
    /// missed it. An entry that is not witnessed is proven in the head of its own round.
    async fn prove_entry(&mut self, index: u64) -> Result<Vec<(u64, Vec<cbb_merkle::Hash>)>, LogError> {
        let (log_service, state) = (self.reader.log_service, self.reader.state.clone());
        let history = state.transparency.get_attestations(AttestationKind::Cosignatures);
        let mut sizes = Vec::new();
        if let Some((first, attested)) =
            log_service.find_first_record::<AttestedCheckpoint>(history, |link| link.log_position > index).await?
        {
            let first = (first.log_position, attested);
            let later = match self.later_checkpoints.entry(first.0) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(log_service.list_later_checkpoints(&state, &first).await?),
            };
            for (size, attested) in [first].into_iter().chain(later.clone()) {
                sizes.push(self.add_checkpoint(size, || attested.note.clone()));
            }
        } else {
            let round = self.reader.read_round(index).await?;
            let frontier = round.get_extension().compute_frontier();
            sizes.push(self.add_checkpoint(frontier.get_size(), || sign_frontier(&state, &frontier).to_string()));
        }
        let mut proofs = Vec::new();
        for size in sizes {
            proofs.push((size, self.reader.prove_inclusion(index, size).await?));
        }
        Ok(proofs)
    }

    fn add_checkpoint(&mut self, size: u64, get_note: impl FnOnce() -> String) -> u64 {
        self.checkpoints.entry(size).or_insert_with(|| CheckpointProofs {
            note: get_note(),
            timestamp: None,
            shards: Vec::new(),
            rosters: Vec::new(),
        });
        size
    }

    /// Links each checkpoint to the first timestamped one that extends it.
    async fn finish(mut self) -> Result<LogProofs, LogError> {
        let history = self.reader.state.transparency.get_attestations(AttestationKind::Timestamp).clone();
        let (mut proofs, mut timestamped_size) = (LogProofs::default(), 0);
        for (size, mut checkpoint) in self.checkpoints {
            if timestamped_size < size
                && let Some((link, attested)) = self
                    .reader
                    .log_service
                    .find_first_record::<AttestedCheckpoint>(&history, |link| link.log_position >= size)
                    .await?
            {
                let note: Note = attested.note.parse().map_err(|error| {
                    LogError::Corrupt(format!("timestamped checkpoint {}: {error}", link.log_position))
                })?;
                proofs.timestamps.push(TimestampedCheckpoint { text: note.text, token: attested.token.clone() });
                timestamped_size = link.log_position;
            }
            if timestamped_size >= size {
                let path = self.reader.prove_consistency(size, timestamped_size).await?;
                checkpoint.timestamp = Some(TimestampLink { index: proofs.timestamps.len() - 1, path });
            }
            proofs.checkpoints.push(checkpoint);
        }
        Ok(proofs)
    }
}

#[cfg(test)]
mod tests {
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::shard_tree::{BranchLevels, merge_segments};

    #[test]
    fn proves_each_branch_only_in_its_first_and_its_last_tree() {
        let (mut chain, sequences) = (TestChain::generate(1, 10), SequenceRange::new(5, 9));
        let ranges =
            ShardRanges([((chain.stream.robot, chain.stream.chain), SequenceSet::from_iter([sequences]))].into());
        let mut summaries = vec![chain.build_record(5, 9).get_summary().clone()];
        let trees = [(); 4].map(|()| {
            chain = chain.fork_at(5);
            summaries.push(chain.build_record(5, 9).get_summary().clone());
            let logged = BranchLevels::from_ranges(summaries.iter().map(|_| sequences));
            let row = StreamLeaves { stream: chain.stream, leaves: merge_segments(&summaries, &logged), logged };
            ShardTree::new(ShardId(1), 0, 0, vec![row])
        });
        let fork_leaves = ranges.locate_fork_leaves((1..).zip(&trees));
        let proof_counts = (1..).zip(&trees).map(|tree| ranges.prove_leaves(tree, &fork_leaves).unwrap().len());
        assert_eq!(Vec::from_iter(proof_counts), [2, 1, 1, 5]);
    }
}
