//! Searches backwards through the replicas' index of citations for a path between two events.
//!
//! Reaching an entry reaches all earlier entries of its chain, so the search keeps only the latest
//! entry reached in each chain. It stops where `hlc` or a receipt shows that entries precede the goal.

use std::collections::{BTreeMap, BTreeSet};

use cbb_evidence::{Answer, Event};
use cbb_format::{
    ChainId, DecodedSegment, RobotId, Segment, SequenceRange, SequenceSet, StreamKey, Summary, SummaryFlags,
};
use cbb_platform::WorkClass;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_client::ShardClient;
use crate::rpc::shard_request::QuorumRead;

/// The entries of each chain that the first round searches. Each later round searches twice as many.
const FIRST_ROUND_ENTRIES: u64 = 1024;
const MAX_ROUND_ENTRIES: u64 = 1 << 16;
/// The search gives up after this many entries.
const MAX_SEARCHED_ENTRIES: u64 = 20_000_000;
const MAX_ROUNDS: usize = 1000;
const METADATA_PAGE_BYTES: usize = 1 << 20;
const MAX_CONCURRENT_CHAINS: usize = 8;

/// Entries below either bound cannot come after the goal.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Floor {
    hlc: u64,
    received_at: i64,
}

impl Floor {
    fn admits(&self, summary: &Summary) -> bool {
        summary.last.hlc.max(summary.max_unmerged_hlc) >= self.hlc && summary.received_at >= self.received_at
    }
}

/// A citation as the index has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Edge {
    source_sequence: u64,
    chain_prefix: [u8; 8],
    target_sequence: u64,
}

/// Asks, for some entries of each chain, for the latest citation of every other chain.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadEdges {
    floor: Floor,
    chains: Vec<(RobotId, ChainId, SequenceRange)>,
    excluded: Exclusions,
}

/// The citations that are known not to resolve.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Exclusions {
    /// Each with its citing chain.
    edges: BTreeSet<(ChainId, Edge)>,
    /// By chain prefix: the sequences that no replica holds.
    targets: BTreeMap<[u8; 8], SequenceSet>,
}

impl Exclusions {
    fn contains(&self, chain: ChainId, edge: Edge) -> bool {
        self.edges.contains(&(chain, edge))
            || self.targets.get(&edge.chain_prefix).is_some_and(|absent| absent.contains(edge.target_sequence))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ChainEdges {
    edges: Vec<Edge>,
    /// Whether entries before the requested ones are above the floor.
    has_earlier: bool,
    /// The entries of the whole chain that the replica lacks and that can be above the floor, and the
    /// requested ones that have expired.
    missing: SequenceSet,
}

/// Returns the entries that all `replies` lack.
fn intersect_missing<'a>(replies: impl Iterator<Item = &'a ChainEdges>) -> SequenceSet {
    replies.fold([SequenceRange::ALL].into_iter().collect(), |missing, reply| reply.missing.intersect(&missing))
}

impl QuorumRead for ReadEdges {
    const METHOD: &'static str = "query.read_edges";
    type Reply = Vec<ChainEdges>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.chains.iter().map(|(robot, ..)| *robot).collect()
    }
}

impl Service {
    pub(crate) async fn read_edges(&self, request: ReadEdges) -> Result<Vec<ChainEdges>, ServiceError> {
        let reads = futures::stream::iter(0..request.chains.len()).map(|index| self.read_chain_edges(&request, index));
        reads.buffered(MAX_CONCURRENT_CHAINS).try_collect().await
    }

    async fn read_chain_edges(&self, request: &ReadEdges, index: usize) -> Result<ChainEdges, ServiceError> {
        let ((robot, chain, sequences), floor) = (request.chains[index], request.floor);
        let (mut latest_edges, mut has_earlier) = (BTreeMap::<[u8; 8], Edge>::new(), false);
        let (mut missing, mut expired) = (SequenceSet::from_iter([SequenceRange::ALL]), Vec::new());
        for status in self.store.list_streams(robot).into_iter().filter(|status| status.key.chain == chain) {
            for held in status.ranges.iter().map(|range| range.sequences) {
                missing.remove(held);
                if (1..=sequences.last).contains(&held.first)
                    && let Some(next) = self.store.find_first_block(&status.key, held, |_| true).await?
                    && (next.first.hlc <= floor.hlc || next.received_at < floor.received_at)
                {
                    missing.remove(SequenceRange::new(0, held.first));
                }
            }
            let all_earlier = SequenceRange::new(0, sequences.last);
            let Some(block) =
                self.store.find_first_block(&status.key, all_earlier, move |summary| floor.admits(summary)).await?
            else {
                continue;
            };
            has_earlier |= block.range.sequences.first < sequences.first;
            let mut next_sequence = Some(sequences.first.max(block.range.sequences.first));
            while let Some(first) = next_sequence {
                let edges;
                (edges, next_sequence) = self
                    .read_edge_page(&status.key, SequenceRange::new(first, sequences.last), floor, &mut expired)
                    .await?;
                let is_included =
                    |edge: &Edge| sequences.contains(edge.source_sequence) && !request.excluded.contains(chain, *edge);
                for edge in edges.into_iter().filter(is_included) {
                    let latest = latest_edges.entry(edge.chain_prefix).or_insert(edge);
                    if edge.target_sequence > latest.target_sequence {
                        *latest = edge;
                    }
                }
            }
        }
        expired.into_iter().for_each(|range| missing.insert(range));
        Ok(ChainEdges { edges: latest_edges.into_values().collect(), has_earlier, missing })
    }

    /// Returns the citations of one page and where the next starts, and adds its tombstones to `expired`.
    async fn read_edge_page(
        &self,
        stream: &StreamKey,
        sequences: SequenceRange,
        floor: Floor,
        expired: &mut Vec<SequenceRange>,
    ) -> Result<(Vec<Edge>, Option<u64>), ServiceError> {
        let page = self.store.read_metadata(stream, sequences, METADATA_PAGE_BYTES).await?;
        let mut add_tombstone = |summary: &Summary| {
            let is_expired = summary.flags.intersects(SummaryFlags::EXPIRED) && floor.admits(summary);
            expired.extend(is_expired.then_some(summary.range.sequences));
        };
        page.records.iter().for_each(|record| add_tombstone(&record.summary));
        let is_indexed = page
            .records
            .iter()
            .all(|record| record.iter_citation_digests().len() as u64 == record.summary.citation_count);
        if is_indexed {
            let edges = page.records.iter().filter(|record| floor.admits(&record.summary)).flat_map(|record| {
                record.iter_citation_digests().map(|citation| Edge {
                    source_sequence: record.summary.range.sequences.first + u64::from(citation.entry_index),
                    chain_prefix: citation.chain_prefix,
                    target_sequence: citation.target_sequence,
                })
            });
            return Ok((edges.collect(), page.next_sequence));
        }
        // Compacted records have no citation index, so their headers are decoded.
        let page = self.store.read_records(stream, sequences, METADATA_PAGE_BYTES).await?;
        page.records.iter().for_each(|record| add_tombstone(record.get_summary()));
        let decode = move || {
            let (mut edges, mut decoded) = (Vec::new(), DecodedSegment::default());
            for record in
                page.records.into_iter().filter(|record| !record.is_tombstone() && floor.admits(record.get_summary()))
            {
                decoded.decode_headers(&Segment::parse(record.segment)?)?;
                for entry in decoded.iter_entries() {
                    edges.extend(entry.citations.iter().map(|citation| Edge {
                        source_sequence: entry.header.sequence,
                        chain_prefix: get_prefix(&citation.token.chain),
                        target_sequence: citation.token.sequence,
                    }));
                }
            }
            Ok((edges, page.next_sequence))
        };
        self.platform.run_blocking(WorkClass::Query, decode).await
    }
}

fn get_prefix(chain: &ChainId) -> [u8; 8] {
    *chain.0.first_chunk().expect("a chain id has 32 bytes")
}

/// A part of a chain that a path runs along.
pub(crate) type Span = (ChainId, SequenceRange);

pub(crate) enum SearchOutcome {
    /// The spans from the earlier event to the later. Each after the first starts with a citation.
    Found(Vec<Span>),
    NotFound {
        is_exhaustive: bool,
    },
}

/// An entry that the search has reached.
struct Visit {
    chain: ChainId,
    sequence: u64,
    /// The visit that the citing entry precedes, and that entry's sequence.
    successor: Option<(usize, u64)>,
}

#[derive(Default)]
struct ChainProgress {
    /// Indexes of visits, in ascending order of sequence.
    visits: Vec<usize>,
    unsearched: SequenceSet,
}

/// The search for a path from one event to a later one.
pub(crate) struct PathSearch {
    goal: (ChainId, u64),
    start: (ChainId, u64),
    floor: Floor,
    excluded: Exclusions,
}

/// The state of one run.
#[derive(Default)]
struct Frontier {
    visits: Vec<Visit>,
    chains: BTreeMap<ChainId, ChainProgress>,
}

impl Frontier {
    fn add_visit(&mut self, visit: Visit) {
        let progress = self.chains.entry(visit.chain).or_default();
        let first_new = progress.visits.last().map_or(0, |index| self.visits[*index].sequence + 1);
        if visit.sequence >= first_new {
            progress.unsearched.insert(SequenceRange::new(first_new, visit.sequence));
            progress.visits.push(self.visits.len());
            self.visits.push(visit);
        }
    }

    /// Returns the earliest visit of `chain` at or after `sequence`.
    fn find_visit(&self, chain: &ChainId, sequence: u64) -> Option<usize> {
        self.chains.get(chain)?.visits.iter().copied().find(|index| self.visits[*index].sequence >= sequence)
    }

    fn find_path(&self, (chain, mut sequence): (ChainId, u64)) -> Option<Vec<Span>> {
        let (mut visit, mut spans) = (&self.visits[self.find_visit(&chain, sequence)?], Vec::new());
        loop {
            spans.push((visit.chain, SequenceRange::new(sequence, visit.sequence)));
            let Some((index, source_sequence)) = visit.successor else {
                return Some(spans);
            };
            (visit, sequence) = (&self.visits[index], source_sequence);
        }
    }
}

impl PathSearch {
    pub(crate) fn new(earlier: Event<'_>, later: Event<'_>) -> Self {
        let hlc = if earlier.hlc() < cbb_format::limits::HLC_MERGE_LIMIT { earlier.hlc() } else { 0 };
        Self {
            goal: (earlier.chain(), earlier.sequence()),
            start: (later.chain(), later.sequence()),
            floor: Floor { hlc, received_at: earlier.proven_interval().earliest },
            excluded: Exclusions::default(),
        }
    }

    pub(crate) async fn run(&self, shards: &ShardClient) -> Result<SearchOutcome, QueryError> {
        let mut frontier = Frontier::default();
        frontier.add_visit(Visit { chain: self.start.0, sequence: self.start.1, successor: None });
        let (mut round_entries, mut searched_count) = (FIRST_ROUND_ENTRIES, 0);
        // A path can lead through a cited entry that has not arrived.
        let mut is_exhaustive = self.excluded.targets.is_empty();
        for _ in 0..MAX_ROUNDS {
            if let Some(spans) = frontier.find_path(self.goal) {
                return Ok(SearchOutcome::Found(spans));
            }
            let mut reads = Vec::new();
            // What precedes the goal in its own chain cannot come after it.
            for (chain, progress) in frontier.chains.iter_mut().filter(|(chain, _)| **chain != self.goal.0) {
                if let Some(&SequenceRange { first, last }) = progress.unsearched.get_ranges().last()
                    && let Some(robot) = shards.state.robots.get_by_chain(chain)
                {
                    let sequences = SequenceRange::new(first.max(last.saturating_sub(round_entries)), last);
                    progress.unsearched.remove(sequences);
                    searched_count += sequences.get_count();
                    reads.push((robot.clone(), (robot.id, *chain, sequences)));
                }
            }
            if reads.is_empty() {
                return Ok(SearchOutcome::NotFound { is_exhaustive });
            }
            if searched_count > MAX_SEARCHED_ENTRIES {
                break;
            }
            is_exhaustive &= self.expand(shards, &mut frontier, reads).await?;
            round_entries = (round_entries * 2).min(MAX_ROUND_ENTRIES);
        }
        Ok(SearchOutcome::NotFound { is_exhaustive: false })
    }

    /// Visits what `reads` cite, and returns whether a quorum answered and holds all of them.
    async fn expand(
        &self,
        shards: &ShardClient,
        frontier: &mut Frontier,
        reads: Vec<(std::sync::Arc<cbb_control_state::Robot>, (RobotId, ChainId, SequenceRange))>,
    ) -> Result<bool, QueryError> {
        let calls = shards.group_by_shard(reads).into_iter().map(|(shard, reads)| async move {
            let chains: Vec<_> = reads.into_iter().map(|(_, read)| read).collect();
            let request = ReadEdges { floor: self.floor, chains: chains.clone(), excluded: self.excluded.clone() };
            Ok::<_, QueryError>((chains, shards.read_quorum(shard, request).await?))
        });
        let (mut visits, mut is_complete) = (Vec::new(), true);
        for (chains, quorum) in try_join_all(calls).await? {
            is_complete &= quorum.is_quorum;
            for (index, (_, chain, sequences)) in chains.iter().enumerate() {
                let replies = || quorum.replies.iter().filter_map(|(_, reply)| reply.get(index));
                is_complete &= !intersect_missing(replies()).overlaps(SequenceRange::new(0, sequences.last));
                if !replies().any(|reply| reply.has_earlier) {
                    frontier.chains.entry(*chain).or_default().unsearched.remove(SequenceRange::new(0, sequences.last));
                }
                for edge in replies()
                    .flat_map(|reply| &reply.edges)
                    .filter(|edge| SequenceRange::ALL.contains(edge.target_sequence))
                {
                    let successor =
                        frontier.find_visit(chain, edge.source_sequence).map(|index| (index, edge.source_sequence));
                    let target = shards.state.robots.find_chain_by_prefix(edge.chain_prefix);
                    is_complete &= target.is_some();
                    visits.extend(target.map(|(chain, _)| Visit { chain, sequence: edge.target_sequence, successor }));
                }
            }
        }
        // In ascending order every visit is kept, so a path can take the nearest one.
        visits.sort_by_key(|visit| visit.sequence);
        visits.into_iter().for_each(|visit| frontier.add_visit(visit));
        Ok(is_complete)
    }

    /// Excludes the citations on `spans` that are not resolved in `answer`, and returns whether there was a new one.
    pub(crate) async fn exclude_unresolved(
        &mut self,
        shards: &ShardClient,
        answer: &Answer,
        spans: &[Span],
    ) -> Result<bool, QueryError> {
        let mut has_new_exclusion = false;
        for pair in spans.windows(2) {
            let (cited @ (chain, target_sequence), citing) =
                ((pair[0].0, pair[0].1.last), (pair[1].0, pair[1].1.first));
            let is_resolved = answer.loaded_events().any(|event| {
                (event.chain(), event.sequence()) == citing
                    && event.citations().any(|citation| {
                        citation.target.is_some() && (citation.token.chain, citation.token.sequence) == cited
                    })
            });
            let Some(robot) = shards.state.robots.get_by_chain(&chain).filter(|_| !is_resolved) else { continue };
            let edge = Edge { source_sequence: citing.1, chain_prefix: get_prefix(&chain), target_sequence };
            has_new_exclusion |= self.excluded.edges.insert((citing.0, edge));
            // All citations of a robot that is offline are pending, and would each take an attempt.
            let chains = vec![(robot.id, chain, SequenceRange::new(target_sequence, target_sequence))];
            let request = ReadEdges { floor: self.floor, chains, excluded: Exclusions::default() };
            let (shard, _) = shards.group_by_shard([(robot.clone(), ())]).remove(0);
            let quorum = shards.read_quorum(shard, request).await?;
            let missing = intersect_missing(quorum.replies.iter().flat_map(|(_, reply)| reply));
            if missing.contains(target_sequence) {
                let absent = self.excluded.targets.entry(edge.chain_prefix).or_default();
                missing.get_ranges().iter().for_each(|range| absent.insert(*range));
            }
        }
        Ok(has_new_exclusion)
    }
}
