//! Reads the saved deferred payloads of an answer's events. The evaluation does not depend on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use cbb_evidence::{Answer, DeferredEntry, DeferredPayload, EvidenceError};
use cbb_expiry::{ExpirySet, Verdict};
use cbb_format::{
    DecodedSegment, FormatError, Hash, NodeId, Payload, RobotId, Segment, SequenceRange, SequenceSet, StoredRecord,
    StreamClass, StreamKey,
};
use cbb_platform::WorkClass;
use cbb_storage::Store;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::evaluation::session::QuerySession;
use crate::lookup::messages::ReadRecords;
use crate::rpc::shard_request::QuorumRead;
use crate::{EventList, QueryError};

const MAX_CONCURRENT_READS: usize = 8;
/// A read takes at least this many payloads, because the records at its ends can be read twice.
const MIN_READ_PAYLOADS: usize = 8;

/// Asks which sequences of each payload stream a replica holds, within a range.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListPayloads(Vec<(StreamKey, SequenceRange)>);

impl QuorumRead for ListPayloads {
    const METHOD: &'static str = "query.list_payloads";
    type Reply = Vec<SequenceSet>;

    fn list_robots(&self) -> Vec<RobotId> {
        self.0.iter().map(|(stream, _)| stream.robot).collect()
    }
}

impl ListPayloads {
    pub(crate) fn list_sequences(&self, store: &Store) -> Vec<SequenceSet> {
        let list = |(stream, sequences): &(StreamKey, SequenceRange)| {
            store.get_ranges(stream).iter().filter_map(|range| range.sequences.intersect(sequences)).collect()
        };
        self.0.iter().map(list).collect()
    }
}

/// What the replicas hold of one payload stream.
pub(crate) struct PayloadCopies {
    replicas: Vec<(NodeId, SequenceSet)>,
    /// Whether a payload that none of `replicas` holds is not saved.
    pub(crate) is_quorum: bool,
}

impl PayloadCopies {
    /// Returns the number of entries that any replica holds.
    pub(crate) fn count_entries(&self) -> u64 {
        SequenceSet::from_iter(self.replicas.iter().flat_map(|(_, held)| held.get_ranges()).copied()).get_count()
    }

    pub(crate) fn list_holders(&self, sequence: u64) -> Vec<NodeId> {
        self.replicas.iter().filter(|(_, held)| held.contains(sequence)).map(|(node, _)| *node).collect()
    }
}

/// Returns the deferred payloads at `sequences` of `records`, which are of a payload stream, unless they have expired.
/// Every route that serves or matches a deferred payload calls this function. It blocks.
pub(crate) fn extract_payloads(
    records: &[StoredRecord],
    sequences: &SequenceSet,
    expiry_set: &ExpirySet,
) -> Result<Vec<DeferredPayload>, FormatError> {
    let (mut payloads, mut decoded) = (Vec::new(), DecodedSegment::default());
    for record in records.iter().filter(|record| !record.is_tombstone()) {
        let summary = record.get_summary();
        let expiry = expiry_set.get_chain(&summary.stream.chain);
        decoded.decode_unverified(&Segment::parse(record.segment.clone())?)?;
        for entry in decoded
            .iter_entries()
            .filter(|entry| entry.header.flags.deferred && sequences.contains(entry.header.sequence))
        {
            if let Payload::Salted { salt, bytes } = entry.payload
                && expiry.judge_entry(&entry, StreamClass::Payloads, summary.received_at) == Verdict::Unexpired
            {
                payloads.push(DeferredPayload::new(salt, cbb_spill::retain_bytes(Bytes::copy_from_slice(bytes))));
            }
        }
    }
    Ok(payloads)
}

impl QuerySession {
    /// Returns what a quorum holds of each of the payload `streams`, within its range.
    pub(crate) async fn list_payload_copies(
        &self,
        streams: impl Iterator<Item = (StreamKey, SequenceRange)>,
    ) -> Result<BTreeMap<StreamKey, PayloadCopies>, QueryError> {
        let robots = streams.filter_map(|stream| Some((self.state.robots.get(stream.0.robot)?.clone(), stream)));
        let reads = self.shards.group_by_shard(robots).into_iter().map(|(shard, robots)| async move {
            let streams = Vec::from_iter(robots.into_iter().map(|(_, stream)| stream));
            let quorum = self.shards.read_quorum(shard, ListPayloads(streams.clone())).await?;
            let get_copies = |index: usize| PayloadCopies {
                replicas: quorum
                    .replies
                    .iter()
                    .filter_map(|(node, sets)| Some((*node, sets.get(index)?.clone())))
                    .collect(),
                is_quorum: quorum.is_quorum,
            };
            Ok::<_, QueryError>(Vec::from_iter(
                streams.iter().enumerate().map(|(index, stream)| (stream.0, get_copies(index))),
            ))
        });
        Ok(try_join_all(Vec::from_iter(reads)).await?.into_iter().flatten().collect())
    }

    /// Adds to `answer` the saved payloads of the entries that `list_entries` returns, and names the robots whose payloads
    /// are unreadable.
    pub(crate) async fn attach_deferred_payloads(
        &self,
        answer: &mut Answer,
        list_entries: impl FnOnce(&Answer) -> Vec<DeferredEntry<'_>>,
    ) -> Result<(), QueryError> {
        let (mut sequences, mut digests) = (BTreeMap::<StreamKey, BTreeSet<u64>>::new(), BTreeSet::<Hash>::new());
        for entry in list_entries(answer) {
            let Some(robot) = self.state.robots.get_by_name(entry.robot) else { continue };
            if self.fetcher.expired_digests.read().contains(&entry.digest) {
                continue;
            }
            let stream = StreamKey { robot: robot.id, chain: entry.chain, class: StreamClass::Payloads };
            sequences.entry(stream).or_default().insert(entry.sequence);
            digests.insert(entry.digest);
        }
        if sequences.is_empty() {
            return Ok(());
        }
        let ranges = sequences.iter().filter_map(|(key, chain_sequences)| {
            Some((*key, SequenceRange::new(*chain_sequences.first()?, *chain_sequences.last()?)))
        });
        let (mut reads, mut unreadable_robots) = (Vec::new(), BTreeSet::new());
        for (stream, copies) in self.list_payload_copies(ranges).await? {
            let held =
                Vec::from_iter(sequences[&stream].iter().map(|&sequence| (sequence, copies.list_holders(sequence))));
            let read_length = held.len().div_ceil(4 * MAX_CONCURRENT_READS).max(MIN_READ_PAYLOADS);
            for part in held.chunk_by(|left, right| left.1 == right.1).flat_map(|run| run.chunks(read_length)) {
                match &part[0].1[..] {
                    [] => unreadable_robots.extend((!copies.is_quorum).then_some(stream.robot)),
                    replica_nodes => {
                        let sequences =
                            part.iter().map(|&(sequence, _)| SequenceRange::new(sequence, sequence)).collect();
                        reads.push((
                            self.fetcher.replica_client.rank_replicas(&stream, replica_nodes),
                            ReadRecords { stream, sequences, user: self.shards.user },
                        ));
                    }
                }
            }
        }
        let read = |(replica_nodes, request): (_, ReadRecords)| async {
            (request.stream, self.read_payloads(replica_nodes, request).await)
        };
        let mut results = stream::iter(reads).map(read).buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((stream, payloads)) = results.next().await {
            cbb_spill::check_space().map_err(EvidenceError::from)?;
            match payloads {
                // Another branch of a fork has other payloads at these sequences.
                Some(payloads) => answer.add_deferred_payloads(
                    payloads.into_iter().filter(|payload| digests.contains(&payload.get_digest())),
                ),
                None if self.shards.is_last_attempt => drop(unreadable_robots.insert(stream.robot)),
                None => {
                    return Err(QueryError::Interrupted(format!(
                        "no replica served the payloads of chain {}",
                        stream.chain
                    )));
                }
            }
        }
        let names = unreadable_robots.iter().filter_map(|id| Some(self.state.robots.get(*id)?.name.clone()));
        answer.set_unreadable_payload_robots(names.collect());
        self.timer.end_phase("payloads");
        Ok(())
    }

    /// Adds the saved payloads of the events in the list of `result`.
    pub(crate) async fn attach_listed_payloads(
        &self,
        result: Result<(Answer, EventList), QueryError>,
    ) -> Result<(Answer, EventList), QueryError> {
        let (mut answer, list) = result?;
        Box::pin(self.attach_deferred_payloads(&mut answer, |answer| {
            list.ids.iter().filter_map(|&id| answer.get_event_by_id(id).get_deferred_entry()).collect()
        }))
        .await?;
        Ok((answer, list))
    }

    /// Returns the payloads that `request` names, or `None` if none of `replica_nodes` serves them.
    async fn read_payloads(
        &self,
        mut replica_nodes: Vec<NodeId>,
        mut request: ReadRecords,
    ) -> Option<Vec<DeferredPayload>> {
        let mut payloads = Vec::new();
        while !request.sequences.is_empty() {
            let parse = |next_sequence: Option<u64>, bytes: Bytes| {
                let (state, sequences) = (Arc::clone(&self.state), request.sequences.clone());
                self.platform.run_blocking(WorkClass::Query, move || {
                    let records = StoredRecord::parse_all(&bytes).map_err(|error| error.to_string())?;
                    let received = records.iter().map(|record| record.get_summary().range.sequences).collect();
                    let remainder = sequences.subtract(&received);
                    // A replica that has lost a range since it listed it must not make the range look absent.
                    let first_missing = remainder.get_ranges().first().map(|range| range.first);
                    if records.is_empty()
                        || first_missing.is_some_and(|missing| next_sequence.is_none_or(|next| missing < next))
                    {
                        return Err("the page lacks a requested payload".to_owned());
                    }
                    let payloads = extract_payloads(&records, &sequences, &state.expiry_set);
                    // Another branch of a fork can follow in the next page.
                    let later = next_sequence.map(|first| SequenceRange::new(first, u64::MAX)).into_iter().collect();
                    Ok((payloads.map_err(|error| error.to_string())?, sequences.intersect(&later)))
                })
            };
            let (page_payloads, remainder) =
                self.fetcher.replica_client.call(&mut replica_nodes, &request, parse).await?;
            payloads.extend(page_payloads);
            request.sequences = remainder;
        }
        Some(payloads)
    }
}
