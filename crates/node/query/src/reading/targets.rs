//! Asks replicas whether cited tokens match their entries, without transferring the entries.

use std::sync::Arc;

use cbb_control_state::{Robot, Shard};
use cbb_evidence::CitedEntry;
use cbb_format::{
    ChainId, DecodedSegment, NodeId, RobotId, Segment, SequenceRange, StoredRecord, StreamKey, Summary, SummaryFlags,
};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{DigestMatch, StreamIndex};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_client::ShardClient;
use crate::rpc::shard_request::QuorumRead;

/// Entries in one aligned run of this many are hashed from one read.
const REHASHED_RUN_ENTRIES: u64 = 2048;
/// A check waits for one disk read per block, so a check of many chains is divided among the replicas.
const MIN_CHAINS_PER_REPLICA: usize = 32;
/// Up to this many tokens of a shard go to its quorum at once. A second replica's work costs less than a second round trip.
const MAX_DIRECT_QUORUM_TOKENS: usize = 1024;
const MAX_CONCURRENT_COLD_CHECKS: usize = 64;
const MAX_CONCURRENT_REHASHES: usize = 8;

/// What a replica knows of a cited token. Of several replicas' answers, the greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TargetStatus {
    Absent,
    /// No replica that answered has it, and those are no quorum.
    Unknown,
    /// Only a tombstone has the sequence.
    Expired,
    /// The chain has another entry at the sequence, or restarted before it.
    Contradicted,
    Confirmed,
}

/// Cited entries of one chain.
#[derive(Clone, Serialize, Deserialize)]
struct CitedChain {
    robot: RobotId,
    chain: ChainId,
    min_boot: u32,
    /// The sequence and the digest of each token, in ascending order.
    digests: Vec<(u64, u32)>,
}

/// Asks for the status of each digest of each chain.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckTargets(Vec<CitedChain>);

impl Rpc for CheckTargets {
    const METHOD: &'static str = "query.confirm_targets";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = Result<Vec<Vec<TargetStatus>>, String>;
}

impl QuorumRead for CheckTargets {
    const METHOD: &'static str = "query.check_targets";
    type Reply = Vec<Vec<TargetStatus>>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.0.iter().map(|cited| cited.robot).collect()
    }
}

impl ShardClient {
    /// Returns the status of each of the sorted `entries`. Replicas are asked only for those not in `known`.
    pub(crate) async fn check_targets(
        &self,
        entries: &[CitedEntry],
        known: &[(CitedEntry, TargetStatus)],
    ) -> Result<Vec<TargetStatus>, QueryError> {
        let find_status = |entry| Some(known[known.binary_search_by_key(entry, |(entry, _)| *entry).ok()?].1);
        let statuses = Vec::from_iter(entries.iter().map(find_status));
        let unknown = entries.iter().zip(&statuses).filter(|(_, status)| status.is_none());
        let unknown = Vec::from_iter(unknown.map(|(entry, _)| *entry));
        let mut checked = self.check_entries(&unknown).await?.into_iter();
        Ok(statuses.into_iter().filter_map(|status| status.or_else(|| checked.next())).collect())
    }

    /// Returns the registered chain that `entry` is of, and its robot.
    pub(crate) fn find_cited_chain(&self, entry: &CitedEntry) -> Option<(ChainId, &Arc<Robot>)> {
        let (chain, _) = self.state.robots.find_chain_by_prefix(entry.chain_prefix.to_be_bytes())?;
        Some((chain, self.find_cited_robot(&chain)?))
    }

    /// Returns the status of each of `entries`, which are sorted by chain and sequence.
    async fn check_entries(&self, entries: &[CitedEntry]) -> Result<Vec<TargetStatus>, QueryError> {
        let mut end = 0;
        let chains = entries.chunk_by(|left, right| left.chain_prefix == right.chain_prefix).filter_map(|run| {
            end += run.len();
            let (chain, robot) = self.find_cited_chain(&run[0])?;
            Some((robot.clone(), ((robot.id, chain), Vec::from_iter(end - run.len()..end))))
        });
        let mut checks = Vec::new();
        for (shard, chains) in self.group_by_shard(chains) {
            let mut nodes = Vec::from_iter(shard.list_nodes());
            self.cluster.sort_by_preference(&mut nodes);
            let live_count = nodes.partition_point(|&node| self.cluster.control.is_node_live(node));
            let share_count = live_count.min(chains.len() / MIN_CHAINS_PER_REPLICA).max(1);
            let mut chains = chains.into_iter().map(|(_, chain)| chain);
            for share_index in 0..share_count {
                let share_length = chains.len() / (share_count - share_index);
                let mut nodes = nodes.clone();
                nodes[..=share_index].rotate_right(1);
                checks.push(self.check_shard(shard, nodes, entries, chains.by_ref().take(share_length).collect()));
            }
        }
        let mut statuses = vec![TargetStatus::Absent; entries.len()];
        for (index, status) in try_join_all(checks).await?.into_iter().flatten() {
            statuses[index] = statuses[index].max(status);
        }
        Ok(statuses)
    }

    /// Checks the entries at the indexes in `chains`. The first of `nodes` that answers can confirm a
    /// token; only a quorum can tell that none does.
    async fn check_shard(
        &self,
        shard: &Shard,
        nodes: Vec<NodeId>,
        entries: &[CitedEntry],
        mut chains: Vec<((RobotId, ChainId), Vec<usize>)>,
    ) -> Result<Vec<(usize, TargetStatus)>, QueryError> {
        let describe_chain = |&((robot, chain), ref indexes): &(_, Vec<usize>)| CitedChain {
            robot,
            chain,
            min_boot: indexes.iter().map(|&index| entries[index].boot).fold(u32::MAX, u32::min),
            digests: indexes.iter().map(|&index| (entries[index].sequence, entries[index].digest)).collect(),
        };
        let mut statuses = Vec::new();
        let mut reply = None;
        if chains.iter().map(|(_, indexes)| indexes.len()).sum::<usize>() > MAX_DIRECT_QUORUM_TOKENS {
            reply = self.call_any_node(&nodes, &CheckTargets(chains.iter().map(describe_chain).collect())).await;
        }
        for ((_, indexes), chain_statuses) in chains.iter_mut().zip(reply.unwrap_or_default()) {
            let mut chain_statuses = chain_statuses.into_iter();
            let confirmed = indexes.extract_if(.., |_| chain_statuses.next() == Some(TargetStatus::Confirmed));
            statuses.extend(confirmed.map(|index| (index, TargetStatus::Confirmed)));
        }
        chains.retain(|(_, indexes)| !indexes.is_empty());
        if !chains.is_empty() {
            let request = CheckTargets(chains.iter().map(describe_chain).collect());
            let quorum = self.read_quorum(shard, request).await?;
            let indexes = chains.iter().flat_map(|(_, indexes)| indexes).copied();
            if !quorum.is_quorum {
                statuses.extend(indexes.clone().map(|index| (index, TargetStatus::Unknown)));
            }
            for (_, reply) in quorum.replies {
                statuses.extend(indexes.clone().zip(reply.into_iter().flatten()));
            }
        }
        Ok(statuses)
    }
}

impl Service {
    pub(crate) async fn check_targets(&self, request: CheckTargets) -> Result<Vec<Vec<TargetStatus>>, ServiceError> {
        let mut statuses: Vec<_> =
            request.0.iter().map(|cited| vec![TargetStatus::Absent; cited.digests.len()]).collect();
        let mut streams = Vec::new();
        for (chain_index, cited) in request.0.iter().enumerate() {
            let keys = self.store.list_streams(cited.robot).into_iter().map(|status| status.key);
            streams.extend(keys.filter(|key| key.chain == cited.chain).map(|key| (key, chain_index)));
        }
        let chains = request.0.clone();
        let compare = move |index: &StreamIndex<'_>, chain_index: &usize| {
            let cited = &chains[*chain_index];
            let matches = index.compare_digests(&cited.digests)?;
            let has_later_boot = |summary: &Summary| summary.last.boot > cited.min_boot;
            let restarted_head = match matches.last() {
                Some(DigestMatch::Absent) => index.find_last_block(SequenceRange::ALL, has_later_boot)?,
                _ => None,
            };
            Ok((matches, restarted_head.map_or(u64::MAX, |head| head.range.sequences.last)))
        };
        let results = self.store.search_streams(streams.clone(), compare).await?;

        let mut cold_checks = Vec::new();
        for ((stream, chain_index), (matches, restarted_head)) in streams.into_iter().zip(results) {
            let digests = &request.0[chain_index].digests;
            let mut unconfirmed = Vec::new();
            for (index, (outcome, status)) in matches.into_iter().zip(&mut statuses[chain_index]).enumerate() {
                match outcome {
                    DigestMatch::Equal => *status = TargetStatus::Confirmed,
                    DigestMatch::Unconfirmed => unconfirmed.push((index, digests[index])),
                    DigestMatch::Absent if digests[index].0 > restarted_head => {
                        *status = TargetStatus::Contradicted.max(*status)
                    }
                    DigestMatch::Absent => {}
                }
            }
            cold_checks.extend((!unconfirmed.is_empty()).then_some(async move {
                let cited: Vec<_> = unconfirmed.iter().map(|(_, row)| *row).collect();
                let results = self.store.confirm_cold_digests(&stream, &cited).await;
                results.map(|results| (stream, chain_index, unconfirmed, results))
            }));
        }
        let mut rehashes = Vec::new();
        let mut cold_checks = futures::stream::iter(cold_checks).buffer_unordered(MAX_CONCURRENT_COLD_CHECKS);
        while let Some((stream, chain_index, mut unconfirmed, results)) = cold_checks.try_next().await? {
            let mut results = results.into_iter();
            for (index, _) in unconfirmed.extract_if(.., |_| results.next() == Some(true)) {
                statuses[chain_index][index] = TargetStatus::Confirmed;
            }
            let get_run = |(_, (sequence, _)): &(usize, (u64, u32))| sequence / REHASHED_RUN_ENTRIES;
            let runs = unconfirmed.chunk_by(|left, right| get_run(left) == get_run(right));
            rehashes.extend(runs.map(|run| (stream, chain_index, run.to_vec())));
        }
        let rehash = |(stream, chain_index, run)| async move {
            self.rehash_targets(stream, run).await.map(|found| (chain_index, found))
        };
        let mut results = futures::stream::iter(rehashes).map(rehash).buffer_unordered(MAX_CONCURRENT_REHASHES);
        while let Some((chain_index, found)) = results.try_next().await? {
            let statuses: &mut Vec<TargetStatus> = &mut statuses[chain_index];
            found.into_iter().for_each(|(index, status)| statuses[index] = statuses[index].max(status));
        }
        Ok(statuses)
    }

    /// Compares the indexed digests of `run` with recomputed ones.
    async fn rehash_targets(
        &self,
        stream: StreamKey,
        run: Vec<(usize, (u64, u32))>,
    ) -> Result<Vec<(usize, TargetStatus)>, ServiceError> {
        let sequences = SequenceRange::new(run[0].1.0, run[run.len() - 1].1.0);
        let records = self.store.read_records(&stream, sequences, usize::MAX).await?.records;
        let secret = self.control.get_state().fleet.get_digest_secret();
        let compare = move || {
            let (mut statuses, mut decoded) = (Vec::new(), DecodedSegment::default());
            for StoredRecord { metadata, segment } in records {
                let sequences = metadata.summary.range.sequences;
                let mut cited = run.iter().filter(|(_, (sequence, _))| sequences.contains(*sequence)).peekable();
                if metadata.summary.flags.intersects(SummaryFlags::EXPIRED) {
                    statuses.extend(cited.map(|&(index, _)| (index, TargetStatus::Expired)));
                    continue;
                }
                if cited.peek().is_some() {
                    decoded.decode(&Segment::parse(segment)?)?;
                }
                statuses.extend(cited.map(|&(index, (sequence, digest))| {
                    let is_equal =
                        decoded.get_token((sequence - sequences.first) as usize).compute_digest(secret) == digest;
                    (index, if is_equal { TargetStatus::Confirmed } else { TargetStatus::Contradicted })
                }));
            }
            Ok(statuses)
        };
        self.platform.run_blocking(WorkClass::Query, compare).await
    }
}
