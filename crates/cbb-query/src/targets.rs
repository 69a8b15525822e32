//! Asks replicas whether cited tokens match their entries, without transferring the entries.

use cbb_format::{ChainId, DecodedSegment, RobotId, Segment, SequenceRange, StoredRecord, StreamKey, Summary, Token};
use cbb_platform::WorkClass;
use cbb_protocol::{MeshLane, Rpc};
use cbb_registry::Shard;
use cbb_storage::{DigestMatch, StreamIndex};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::messages::QuorumRead;
use crate::plan::Session;
use crate::service::{Service, ServiceError};

/// Entries in one aligned run of this many are hashed from one read.
const REHASHED_RUN_ENTRIES: u64 = 2048;
const MAX_CONCURRENT_COLD_CHECKS: usize = 64;
const MAX_CONCURRENT_REHASHES: usize = 8;

/// What a replica knows of a cited token. Of several replicas' answers, the greatest holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum TargetStatus {
    Absent,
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
    const LANE: MeshLane = MeshLane::Query;
    type Response = Result<Vec<Vec<TargetStatus>>, String>;
}

impl QuorumRead for CheckTargets {
    const METHOD: &'static str = "query.check_targets";
    type Reply = Vec<Vec<TargetStatus>>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.0.iter().map(|cited| cited.robot).collect()
    }
}

impl Session {
    /// Returns the status of each of the sorted `tokens`.
    pub(crate) async fn check_targets(&self, tokens: &[Token]) -> Result<Vec<TargetStatus>, QueryError> {
        let mut end = 0;
        let chains = tokens.chunk_by(|left, right| left.chain == right.chain).filter_map(|run| {
            end += run.len();
            Some((self.find_cited_robot(&run[0].chain)?.clone(), Vec::from_iter(end - run.len()..end)))
        });
        let checks = self.group_by_shard(chains).into_iter().map(|(shard, chains)| {
            self.check_shard(shard, tokens, chains.into_iter().map(|(robot, indexes)| (robot.id, indexes)).collect())
        });
        let mut statuses = vec![TargetStatus::Absent; tokens.len()];
        for (index, status) in try_join_all(Vec::from_iter(checks)).await?.into_iter().flatten() {
            statuses[index] = statuses[index].max(status);
        }
        Ok(statuses)
    }

    /// Checks the tokens at the indexes in `chains`. One replica can confirm a token; only a quorum
    /// can tell that none does.
    async fn check_shard(
        &self,
        shard: &Shard,
        tokens: &[Token],
        mut chains: Vec<(RobotId, Vec<usize>)>,
    ) -> Result<Vec<(usize, TargetStatus)>, QueryError> {
        let secret = self.state.fleet.get_digest_secret();
        let describe_chain = |(robot, indexes): &(RobotId, Vec<usize>)| CitedChain {
            robot: *robot,
            chain: tokens[indexes[0]].chain,
            min_boot: indexes.iter().map(|&index| tokens[index].boot).fold(u32::MAX, u32::min),
            digests: indexes
                .iter()
                .map(|&index| (tokens[index].sequence, tokens[index].compute_digest(secret)))
                .collect(),
        };
        let mut statuses = Vec::new();
        let reply = self.call_any_replica(shard, &CheckTargets(chains.iter().map(describe_chain).collect())).await;
        for ((_, indexes), chain_statuses) in chains.iter_mut().zip(reply.unwrap_or_default()) {
            let mut chain_statuses = chain_statuses.into_iter();
            let confirmed = indexes.extract_if(.., |_| chain_statuses.next() == Some(TargetStatus::Confirmed));
            statuses.extend(confirmed.map(|index| (index, TargetStatus::Confirmed)));
        }
        chains.retain(|(_, indexes)| !indexes.is_empty());
        if !chains.is_empty() {
            let request = CheckTargets(chains.iter().map(describe_chain).collect());
            for (_, reply) in self.read_quorum(shard, request).await?.replies {
                let indexes = chains.iter().flat_map(|(_, indexes)| indexes).copied();
                statuses.extend(indexes.zip(reply.into_iter().flatten()));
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
            for StoredRecord { metadata, segment } in records.into_iter().filter(|record| !record.is_tombstone()) {
                let sequences = metadata.summary.range.sequences;
                let mut cited = run.iter().filter(|(_, (sequence, _))| sequences.contains(*sequence)).peekable();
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
