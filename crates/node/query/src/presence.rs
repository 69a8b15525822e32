//! Seals that replace the entries of a robot which was elsewhere or silent during a window.

use std::sync::Arc;

use bytes::Bytes;
use cbb_causality::{Hole, IndexedAbsence, Presence, PresencePlan, SealClock, list_boot_ends};
use cbb_evidence::{EvidenceSegment, RobotEvidence};
use cbb_format::{
    Compression, DecodedSegment, Entry, Seal, Segment, SegmentBuilder, SequenceRange, StreamClass, StreamKey, system,
};
use cbb_platform::WorkClass;
use cbb_storage::{SearchInterrupt, StreamIndex};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::messages::{ReadPresence, Scope};
use crate::revocation::Revocations;
use crate::service::{Service, ServiceError};

/// A robot with more zone intervals in the window is read in full.
const MAX_ZONE_INTERVALS: usize = 1024;
const MAX_CONCURRENT_SHUTDOWN_READS: usize = 16;

/// The seals of a [`PresencePlan`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PresenceProof {
    seals: Vec<Seal>,
    reference: Option<Seal>,
    is_continuous: bool,
    indexed_absence: Option<IndexedAbsence>,
    /// For each restart that `seals` span, a segment with the shutdown entry before it.
    shutdown_segments: Vec<Bytes>,
    pub(crate) holes: Vec<Hole>,
}

impl PresenceProof {
    pub(crate) fn iter_seals(&self) -> impl Iterator<Item = &Seal> {
        self.seals.iter().chain(&self.reference)
    }

    pub(crate) fn add_to(self, evidence: &mut RobotEvidence) {
        evidence.presence_seals = self.seals;
        evidence.reference_seal = self.reference;
        evidence.is_continuous = self.is_continuous;
        evidence.indexed_absence = self.indexed_absence;
        evidence.segments.extend(self.shutdown_segments.into_iter().map(|bytes| EvidenceSegment {
            bytes,
            received_at: i64::MAX,
            earlier_receipts: Vec::new(),
            class: StreamClass::Sealed,
            is_saved: true,
            attested_time: None,
        }));
    }
}

/// The search for the seals of one robot.
#[derive(Clone)]
struct SealSearch {
    request_index: usize,
    enrolled_at: i64,
    revocations: Revocations,
    plan: PresencePlan,
    /// The reference seal, the seals of `plan.sequences` and the ends of earlier zone intervals, the latest first.
    seals: Vec<Seal>,
}

enum SearchStep {
    Finished(Option<Box<PresenceProof>>),
    /// The next seal is at this sequence, and only in an archived block.
    Suspended(SealSearch, u64),
}

impl SealSearch {
    fn advance(mut self, index: &StreamIndex<'_>, scope: &Scope) -> Result<SearchStep, SearchInterrupt> {
        while let Some(sequence) = self.get_next_sequence(scope) {
            if self.seals.len() > MAX_ZONE_INTERVALS {
                return Ok(SearchStep::Finished(None));
            }
            match index.find_seal(sequence)? {
                Some(seal) => self.seals.push(seal),
                None => return Ok(SearchStep::Suspended(self, sequence)),
            }
        }
        for seal in &self.seals {
            let sequences = SequenceRange::new(seal.body.sequence, seal.body.sequence);
            if let Some(deadline) = self.revocations.get_deadline(seal.key_id)
                && index.find_first_block(sequences, |summary| summary.received_at > deadline)?.is_some()
            {
                return Ok(SearchStep::Finished(None));
            }
        }
        let (mut seals, is_continuous) = (std::mem::take(&mut self.seals), self.plan.is_continuous);
        seals.reverse();
        let reference = self.plan.reference.and_then(|_| seals.pop());
        let clock = self.create_clock(scope, reference.as_ref());
        let (area, indexed_absence) = (scope.get_area(), self.plan.indexed_absence.filter(|_| !scope.needs_proofs));
        let presence = if is_continuous {
            clock.spans_window(&seals, scope.window).then(|| area.locate_zone_intervals(&seals, indexed_absence))
        } else {
            let sides = clock.split_silence(&seals, scope.window);
            sides.map(|[before, _]| {
                area.locate_silence(before.and(seals.first()), !self.plan.holes.is_empty(), indexed_absence)
            })
        };
        let is_proven = presence.is_some_and(|it| !self.plan.needs_absence || matches!(it, Presence::Outside(_)));
        let (shutdown_segments, holes) = (Vec::new(), self.plan.holes);
        let proof = PresenceProof { seals, reference, is_continuous, indexed_absence, shutdown_segments, holes };
        Ok(SearchStep::Finished(is_proven.then(|| Box::new(proof))))
    }

    fn get_next_sequence(&self, scope: &Scope) -> Option<u64> {
        let mut planned = self.plan.reference.iter().chain(self.plan.sequences.iter().rev());
        planned.nth(self.seals.len()).copied().or_else(|| {
            let earliest = self.seals.last().filter(|_| self.plan.is_continuous)?;
            let clock = self.create_clock(scope, self.plan.reference.and(self.seals.first()));
            clock.get_previous_zone_interval_end(&earliest.body, scope.window)
        })
    }

    fn create_clock<'a>(&self, scope: &Scope, reference: Option<&'a Seal>) -> SealClock<'a> {
        SealClock { policy: scope.get_clock_policy(self.enrolled_at), reference: reference.map(|seal| &seal.body) }
    }
}

impl Service {
    pub(crate) async fn read_presence(
        &self,
        request: ReadPresence,
    ) -> Result<Vec<Option<Box<PresenceProof>>>, ServiceError> {
        let scope = Arc::new(request.scope);
        let mut proofs: Vec<_> = request.streams.iter().map(|_| None).collect();
        let streams: Vec<StreamKey> = request.streams.iter().map(|(stream, ..)| *stream).collect();
        let mut searches: Vec<_> = (request.streams.into_iter().enumerate())
            .map(|(request_index, (stream, enrolled_at, revocations, plan))| {
                (stream, SealSearch { request_index, enrolled_at, revocations, plan, seals: Vec::new() })
            })
            .collect();
        while !searches.is_empty() {
            let keys: Vec<_> = searches.iter().map(|(stream, search)| (*stream, search.request_index)).collect();
            let scope = scope.clone();
            let advance = move |index: &StreamIndex<'_>, search: &SealSearch| search.clone().advance(index, &scope);
            let steps = self.store.search_streams(std::mem::take(&mut searches), advance).await?;
            let mut positions = Vec::new();
            for ((stream, request_index), step) in keys.into_iter().zip(steps) {
                match step {
                    SearchStep::Finished(proof) => proofs[request_index] = proof,
                    SearchStep::Suspended(search, sequence) => {
                        positions.push((stream, sequence));
                        searches.push((stream, search));
                    }
                }
            }
            let mut seals = self.store.read_seals(positions).await?.into_iter();
            searches.retain_mut(|(_, search)| seals.next().flatten().map(|seal| search.seals.push(seal)).is_some());
        }
        let spans_restart =
            |proof: &PresenceProof| proof.is_continuous && list_boot_ends(&proof.seals).next().is_some();
        let restarted =
            streams.into_iter().zip(&mut proofs).filter(|(_, proof)| proof.as_deref().is_some_and(spans_restart));
        let reads = Vec::from_iter(restarted.map(|(stream, proof)| self.add_shutdown_segments(stream, proof)));
        futures::stream::iter(reads).buffer_unordered(MAX_CONCURRENT_SHUTDOWN_READS).try_collect::<()>().await?;
        Ok(proofs)
    }

    /// Adds the shutdown entries to the proof in `slot`, or removes it if a boot ends with another entry.
    async fn add_shutdown_segments(
        &self,
        stream: StreamKey,
        slot: &mut Option<Box<PresenceProof>>,
    ) -> Result<(), ServiceError> {
        let Some(mut proof) = slot.take() else {
            return Ok(());
        };
        for seal in Vec::from_iter(list_boot_ends(&proof.seals).cloned()) {
            let sequences = SequenceRange::new(seal.body.sequence, seal.body.sequence);
            let records = self.store.read_records(&stream, sequences, usize::MAX).await?.records;
            let extract = move || records.into_iter().find_map(|record| extract_shutdown(record.segment, &seal));
            match self.platform.run_blocking(WorkClass::Query, extract).await {
                Some(segment) => proof.shutdown_segments.push(segment),
                None => return Ok(()),
            }
        }
        *slot = Some(proof);
        Ok(())
    }
}

/// Returns a segment of only the entry of `segment` that `seal` is on, if that is a shutdown entry.
fn extract_shutdown(segment: Bytes, seal: &Seal) -> Option<Bytes> {
    let (segment, mut decoded) = (Segment::parse(segment).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok()?;
    let (sequence, hashes) = (seal.body.sequence, decoded.get_hashes());
    let row = (sequence - segment.sequences.first) as usize;
    let (entry, previous_hash) = (decoded.get_entry(row), hashes[..row].last().unwrap_or(&segment.previous_hash));
    let mut builder = SegmentBuilder::new(segment.chain, sequence, *previous_hash);
    builder.push_entry(&Entry { payload: entry.payload.conceal_seed(sequence), ..entry });
    builder.push_seal(seal);
    (entry.event_type == system::SHUTDOWN && hashes[row] == seal.body.hash).then(|| builder.finish(Compression::None))
}
