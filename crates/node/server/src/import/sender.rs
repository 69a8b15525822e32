//! Sends what a disk holds and the replicas lack.

use std::collections::{BTreeMap, BTreeSet};

use cbb_control_state::{ControlState, DiskOwner, QUORUM_SIZE, RevocationHead};
use cbb_format::{ChainId, NodeId, SequenceRange, SequenceSet, ShardId, StoredRecord, StreamClass, StreamKey};
use cbb_query::RECEIPT_MARGIN_NS;
use cbb_replica::{ForeignStream, ReplicaRanges, find_common_sequences};
use cbb_storage::{Store, StoreError, StreamStatus};
use futures::{StreamExt, stream};

use super::protocol::{ImportChannel, ImportError, ImportRequest, ImportResponse, PendingClosure};

const PAGE_BYTES: usize = 1 << 20;

/// What an import has done.
#[derive(Debug, Default)]
pub struct ImportReport {
    /// The entries that were sent and saved.
    pub saved_entries: u64,
    /// The entries that a quorum of the replicas held already.
    pub known_entries: u64,
    /// Describes each range or change that is damaged or was refused.
    pub omissions: Vec<String>,
}

impl ImportReport {
    fn add_omission(&mut self, stream: &StreamKey, sequences: SequenceRange, cause: impl std::fmt::Display) {
        self.omissions.push(format!("chain={} sequences={sequences}: {cause}", stream.chain));
    }
}

/// Returns the streams of `store` that hold robots' entries. `states` are those that have used the store.
pub(super) fn list_robot_streams(store: &Store, states: &[&ControlState]) -> Vec<StreamStatus> {
    let is_of_recorder = |key: &StreamKey| {
        let owner = states.iter().find_map(|state| state.robots.get_by_chain(&key.chain));
        owner
            .or_else(|| states.iter().find_map(|state| state.robots.get(key.robot)))
            .is_some_and(|owner| owner.is_recorder)
    };
    let mut streams = store.list_all_stored_streams();
    streams.retain(|stream| !stream.ranges.is_empty() && !is_of_recorder(&stream.key));
    streams.sort_unstable_by_key(|stream| stream.key);
    streams
}

/// The storage tiers from which a range is read.
#[derive(Clone, Copy)]
enum Tiers {
    All,
    Hot,
}

/// One import of one store.
pub(super) struct Sender<'a, C> {
    channel: &'a C,
    store: &'a Store,
    fork_eras: BTreeSet<u64>,
    pending_closures: Vec<PendingClosure>,
    /// The streams of the transparency logs that the cluster needs, each with the shard in which it was written.
    log_streams: BTreeMap<ChainId, (ShardId, StreamStatus)>,
    pub report: ImportReport,
}

impl<'a, C: ImportChannel> Sender<'a, C> {
    pub fn new(channel: &'a C, store: &'a Store) -> Self {
        Self {
            channel,
            store,
            fork_eras: BTreeSet::new(),
            pending_closures: Vec::new(),
            log_streams: BTreeMap::new(),
            report: ImportReport::default(),
        }
    }

    /// Makes [`Self::send_states`] send the records of the transparency log of `state`. `states` have used the store.
    pub fn add_log_streams(&mut self, state: &ControlState, states: &[&ControlState]) {
        for shard in state.shards.iter() {
            let streams = self.store.list_streams(shard.recorder_robot).into_iter();
            // A reused robot id can name a robot's stream in another state of the disk.
            let streams = streams
                .filter(|stream| states.iter().all(|state| state.robots.get_by_chain(&stream.key.chain).is_none()));
            self.log_streams.extend(streams.map(|stream| (stream.key.chain, (shard.id, stream))));
        }
    }

    /// Marks the robots of `streams` as pending, and then commits what only `states` have.
    pub async fn send_states(
        &mut self,
        states: &[&ControlState],
        owner: Option<NodeId>,
        streams: &[StreamStatus],
    ) -> Result<(), ImportError> {
        let mut robots = BTreeSet::new();
        for (state, stream) in states.iter().flat_map(|state| streams.iter().map(move |stream| (state, stream))) {
            let robot = state.robots.get_by_chain(&stream.key.chain).or(state.robots.get(stream.key.robot));
            robots.extend(robot.map(|robot| robot.get_genesis_name().to_owned()));
        }
        let (fleet, chains) =
            (states.first().map(|state| state.fleet.id), streams.iter().map(|stream| stream.key.chain).collect());
        self.channel.send_request(ImportRequest::Begin { fleet, robots, chains }).await?;
        for state in states {
            let request = ImportRequest::Merge { state: Box::new(ControlState::clone(state)), owner };
            let response = self.channel.send_request(request).await?;
            self.report.omissions.extend(response.refused_changes);
            self.fork_eras.extend(response.fork_era);
            self.pending_closures.extend(response.pending_closure);
            if response.needs_log {
                self.add_log_streams(state, states);
            }
        }
        // An export that has the records then also has their first witness time.
        self.send_log_streams().await
    }

    /// Saves what the replicas lack of `streams`, which are in the order of their keys.
    pub async fn send_streams(
        &mut self,
        streams: &[StreamStatus],
        mut report_progress: impl FnMut(&ImportReport),
    ) -> Result<(), ImportError> {
        let (channel, store) = (self.channel, self.store);
        // A stream can introduce the chain or a key of the robot's next stream.
        let transfers = streams.chunk_by(|left, right| left.key.robot == right.key.robot).map(|streams| async move {
            let mut sender = Self::new(channel, store);
            for stream in streams {
                sender.send_stream(stream).await?;
            }
            Ok::<_, ImportError>(sender.report)
        });
        let mut reports = stream::iter(Vec::from_iter(transfers)).buffer_unordered(C::MAX_CONCURRENT_ROBOTS);
        while let Some(report) = reports.next().await.transpose()? {
            self.report.saved_entries += report.saved_entries;
            self.report.known_entries += report.known_entries;
            self.report.omissions.extend(report.omissions);
            report_progress(&self.report);
        }
        Ok(())
    }

    /// Saves what the replicas lack of the disk's transparency log. An unreadable record hides no event, so it is no omission.
    async fn send_log_streams(&self) -> Result<(), ImportError> {
        if self.log_streams.is_empty() {
            return Ok(());
        }
        let chains = self.log_streams.iter().map(|(chain, (shard, _))| (*chain, *shard)).collect();
        self.channel.send_request(ImportRequest::AddLogChains(chains)).await?;
        let mut sender = Self::new(self.channel, self.store);
        for (_, stream) in self.log_streams.values() {
            sender.send_stream(stream).await?;
        }
        if let Some(omission) = sender.report.omissions.first() {
            tracing::warn!(omission, "cannot read a part of the disk's transparency log");
        }
        Ok(())
    }

    /// Closes the gaps that the disk of `owner` explains, and ends its import.
    pub async fn finish(self, owner: Option<DiskOwner>) -> Result<ImportReport, ImportError> {
        for PendingClosure { history, merged_at, tolerates_omissions } in self.pending_closures {
            if tolerates_omissions || self.report.omissions.is_empty() {
                self.channel.send_request(ImportRequest::CloseGaps { history, merged_at }).await?;
            }
        }
        let complete_disk = owner.filter(|_| self.report.omissions.is_empty());
        self.channel.send_request(ImportRequest::Finish { complete_disk, fork_eras: self.fork_eras }).await?;
        Ok(self.report)
    }

    async fn send_stream(&mut self, stream: &StreamStatus) -> Result<(), ImportError> {
        let (key, archived) = (stream.key, self.store.get_archived_sequences(&stream.key));
        let foreign = ForeignStream {
            chain: key.chain,
            class: key.class,
            ranges: stream.ranges.clone(),
            archived: archived.clone(),
        };
        let ImportResponse { replicas, revocation_times, can_lack_payloads, .. } =
            self.channel.send_request(ImportRequest::Compare(foreign)).await?;
        for revoked_at in revocation_times.into_iter().filter(|_| key.class == StreamClass::Sealed) {
            self.send_revocation_heads(&key, revoked_at).await?;
        }
        let held: SequenceSet = stream.ranges.iter().map(|range| range.sequences).collect();
        let missing = held.subtract(&self.find_saved_sequences(stream, &archived, replicas).await);
        // Another branch of a fork can be on this disk alone, although the archive has its sequences.
        let saved_count = self.report.saved_entries;
        for range in archived.get_ranges().iter().filter(|_| stream.is_forked) {
            self.send_or_omit(&key, *range, Tiers::Hot).await?;
        }
        let branch_count = self.report.saved_entries - saved_count;
        self.report.known_entries += (held.get_count() - missing.get_count()).saturating_sub(branch_count);
        for range in missing.subtract(&archived).get_ranges().iter().chain(missing.intersect(&archived).get_ranges()) {
            self.send_range(&key, *range).await?;
        }
        if can_lack_payloads && key.class != StreamClass::Payloads {
            // A sent record can have been a duplicate too, and the replicas read the same objects of a shared archive.
            for range in held.subtract(&archived).get_ranges() {
                self.send_missing_payloads(&key, *range).await?;
            }
        }
        Ok(())
    }

    /// Sends the records among `sequences` of which the replicas have entries without their unexpired payloads.
    async fn send_missing_payloads(&mut self, key: &StreamKey, sequences: SequenceRange) -> Result<(), ImportError> {
        let (stream, mut next_sequence) = ((key.chain, key.class), Some(sequences.first));
        while let Some(first) = next_sequence {
            let page_sequences = SequenceRange { first, ..sequences };
            let request = ImportRequest::FindMissingPayloads { stream, sequences: page_sequences };
            let mut missing;
            (missing, next_sequence) = self.channel.send_request(request).await?.missing_payloads;
            while !missing.is_empty() {
                let page = match self.store.read_selected_records(key, missing.clone(), PAGE_BYTES).await {
                    Ok(page) => page,
                    Err(error) => {
                        self.report.add_omission(key, missing.get_ranges()[0], error);
                        break;
                    }
                };
                let records = page.records.iter().filter(|record| !record.is_tombstone());
                let parts = Vec::from_iter(records.flat_map(StoredRecord::get_parts).map(|part| &part[..]));
                let request = ImportRequest::RestorePayloads { stream, records: parts.concat().into() };
                for cause in self.channel.send_request(request).await?.refused_changes {
                    self.report.add_omission(key, missing.get_ranges()[0], cause);
                }
                missing
                    .remove(SequenceRange::new(0, page.next_sequence.map_or(SequenceRange::ALL.last, |next| next - 1)));
            }
        }
        Ok(())
    }

    /// Sends the last entries of the stream `key` that this disk received before a revocation at `revoked_at`.
    async fn send_revocation_heads(&mut self, key: &StreamKey, revoked_at: i64) -> Result<(), ImportError> {
        let deadline = revoked_at.saturating_add(RECEIPT_MARGIN_NS);
        let mut result = self.store.list_heads_received_by(key, 0, deadline).await;
        // Retention can have replaced the objects that the disk's index names. The archive itself keeps their receipts.
        let archived_end = self.store.get_archived_sequences(key).get_ranges().last().map(|range| range.last + 1);
        if let (Err(StoreError::Archive { .. }), Some(first_sequence)) = (&result, archived_end) {
            result = self.store.list_heads_received_by(key, first_sequence, deadline).await;
        }
        match result {
            Ok(heads) => {
                let heads = heads.into_iter().map(|head| RevocationHead { head, revoked_at }).collect();
                self.channel.send_request(ImportRequest::AddRevocationHeads(heads)).await?;
            }
            Err(error @ StoreError::Archive { .. }) if archived_end.is_some() => {
                tracing::warn!(%error, chain = %key.chain, "cannot read the last archived receipt of a revoked robot");
            }
            Err(error) => {
                self.report.omissions.push(format!("chain={}: the receipts before a revocation: {error}", key.chain));
            }
        }
        Ok(())
    }

    /// Returns the entries of `stream` that a quorum of `replicas` is proven to hold, or can read from the archive.
    async fn find_saved_sequences(
        &self,
        stream: &StreamStatus,
        archived: &SequenceSet,
        replicas: Vec<ReplicaRanges>,
    ) -> SequenceSet {
        let mut copies = Vec::new();
        for ReplicaRanges { ranges, common } in replicas {
            let mut copy = archived.intersect(&ranges.iter().map(|range| range.sequences).collect());
            // A sequence of a fork does not name one entry.
            if !stream.is_forked {
                let own_common = find_common_sequences(self.store, &stream.key, &ranges).await;
                common.get_ranges().iter().chain(own_common.get_ranges()).for_each(|range| copy.insert(*range));
            }
            copies.push(copy);
        }
        find_quorum_sequences(&copies)
    }

    /// Sends every readable record of `sequences`. An unreadable extent hides no other extent and no hot record.
    async fn send_range(&mut self, key: &StreamKey, sequences: SequenceRange) -> Result<(), ImportError> {
        let Some((remainder, error)) = self.send_pages(key, sequences, Tiers::All).await? else { return Ok(()) };
        let Ok(extents) = self.store.list_extents(key).await else {
            self.report.add_omission(key, remainder, error);
            return Ok(());
        };
        let ranges = extents.iter().filter_map(|(_, extent)| extent.summary.range.sequences.intersect(&remainder));
        for range in Vec::from_iter(ranges) {
            self.send_or_omit(key, range, Tiers::All).await?;
        }
        self.send_or_omit(key, remainder, Tiers::Hot).await
    }

    async fn send_or_omit(
        &mut self,
        key: &StreamKey,
        sequences: SequenceRange,
        tiers: Tiers,
    ) -> Result<(), ImportError> {
        if let Some((remainder, error)) = self.send_pages(key, sequences, tiers).await? {
            self.report.add_omission(key, remainder, error);
        }
        Ok(())
    }

    /// Sends `sequences` up to the first page that cannot be read. Returns the sequences from that page on, and the cause.
    async fn send_pages(
        &mut self,
        key: &StreamKey,
        mut sequences: SequenceRange,
        tiers: Tiers,
    ) -> Result<Option<(SequenceRange, StoreError)>, ImportError> {
        loop {
            let version = self.store.get_robot_version(key.robot);
            let result = match tiers {
                Tiers::All => self.store.read_records(key, sequences, PAGE_BYTES).await,
                Tiers::Hot => self.store.read_hot_records(key, sequences, PAGE_BYTES).await,
            };
            let page = match result {
                Ok(page) => page,
                // The store drops damaged blocks, so the next read passes them.
                Err(error @ StoreError::Corrupt { .. }) if self.store.get_robot_version(key.robot) != version => {
                    self.report.add_omission(key, sequences, error);
                    continue;
                }
                Err(error) => return Ok(Some((sequences, error))),
            };
            let records = Vec::from_iter(page.records.into_iter().filter(|record| !record.is_tombstone()));
            let mut saved: SequenceSet = records.iter().map(|record| record.get_summary().range.sequences).collect();
            if !records.is_empty() {
                let parts = Vec::from_iter(records.iter().flat_map(StoredRecord::get_parts).map(|part| &part[..]));
                let mut refusals =
                    self.channel.send_request(ImportRequest::Save(parts.concat().into())).await?.refused_ranges;
                refusals.iter().for_each(|(range, _)| saved.remove(*range));
                refusals.dedup_by(|(next, next_cause), (range, cause)| {
                    let is_joined = next_cause == cause && next.first == range.last + 1;
                    range.last = if is_joined { next.last } else { range.last };
                    is_joined
                });
                refusals.into_iter().for_each(|(range, cause)| self.report.add_omission(key, range, cause));
            }
            let Some(next_sequence) = page.next_sequence else {
                self.report.saved_entries += saved.intersect(&SequenceSet::from_iter([sequences])).get_count();
                return Ok(None);
            };
            let page_sequences = SequenceSet::from_iter([SequenceRange::new(sequences.first, next_sequence - 1)]);
            self.report.saved_entries += saved.intersect(&page_sequences).get_count();
            sequences.first = next_sequence;
        }
    }
}

/// Returns the sequences that are in a quorum of `copies`.
pub(super) fn find_quorum_sequences(copies: &[SequenceSet]) -> SequenceSet {
    const { assert!(QUORUM_SIZE == 2) };
    let pairs =
        copies.iter().enumerate().flat_map(|(index, left)| copies[..index].iter().map(move |right| (left, right)));
    pairs.flat_map(|(left, right)| left.intersect(right).get_ranges().to_vec()).collect()
}
