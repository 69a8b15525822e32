//! A replica's search for the seals that replace the entries of a robot which was elsewhere.

use bytes::Bytes;
use cbb_causality::{PresencePlanner, PresenceRecord};
use cbb_evidence::{EvidenceSegment, RobotEvidence};
use cbb_format::{
    Compression, DecodedSegment, Entry, Seal, Segment, SegmentBuilder, SequenceRange, StreamClass, StreamKey, system,
};
use cbb_platform::WorkClass;
use cbb_storage::{SearchInterrupt, StreamIndex};
use serde::{Deserialize, Serialize};

use crate::revocation::Revocations;
use crate::service::{Service, ServiceError};

/// A robot's record, with the entries that it depends on.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PresenceProof {
    pub(crate) record: PresenceRecord,
    /// For each of [`PresenceRecord::list_boot_ends`], a segment with that shutdown entry.
    shutdown_segments: Vec<Bytes>,
}

/// A seal that was read from its record.
#[derive(Clone)]
pub(crate) struct FetchedSeal {
    seal: Seal,
    /// A segment of only the sealed entry, if that is a shutdown entry.
    shutdown_segment: Option<Bytes>,
}

/// Why an index lookup must run again.
pub(crate) enum LookupInterrupt {
    Index(SearchInterrupt),
    /// It needs [`Service::fetch_seal`] at this sequence, as for an archived block or a restart.
    MissingSeal(u64),
}

impl From<SearchInterrupt> for LookupInterrupt {
    fn from(interrupt: SearchInterrupt) -> Self {
        Self::Index(interrupt)
    }
}

impl PresenceProof {
    /// Returns the proof of the stream of `planner`, unless its entries must be read.
    pub(crate) fn find(
        index: &StreamIndex<'_>,
        planner: &PresencePlanner<'_>,
        revocations: &Revocations,
        fetched_seals: &[FetchedSeal],
    ) -> Result<Option<Box<Self>>, LookupInterrupt> {
        let find_fetched = |sequence| {
            let fetched = fetched_seals.iter().find(|fetched| fetched.seal.body.sequence == sequence);
            fetched.ok_or(LookupInterrupt::MissingSeal(sequence))
        };
        let read_seal =
            |sequence| index.find_seal(sequence)?.map_or_else(|| find_fetched(sequence).map(|it| it.seal.clone()), Ok);
        let Some(record) = planner.find_record(read_seal)? else {
            return Ok(None);
        };
        for seal in record.iter_seals() {
            let sequences = SequenceRange::new(seal.body.sequence, seal.body.sequence);
            if let Some(deadline) = revocations.get_deadline(seal.key_id)
                && index.find_first_block(sequences, |summary| summary.received_at > deadline)?.is_some()
            {
                return Ok(None);
            }
        }
        let shutdowns =
            record.list_boot_ends().map(|seal| Ok(find_fetched(seal.body.sequence)?.shutdown_segment.clone()));
        let shutdowns = shutdowns.collect::<Result<Option<_>, LookupInterrupt>>()?;
        Ok(shutdowns.map(|shutdown_segments| Box::new(Self { record, shutdown_segments })))
    }

    #[cfg(test)]
    pub(crate) fn from_record(record: PresenceRecord) -> Box<Self> {
        Box::new(Self { record, shutdown_segments: Vec::new() })
    }

    pub(crate) fn iter_seals(&self) -> impl Iterator<Item = &Seal> {
        self.record.iter_seals()
    }

    pub(crate) fn add_to(self, evidence: &mut RobotEvidence) {
        evidence.presence = Some(self.record);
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

impl Service {
    /// Returns the seal at `sequence` of `stream`, if one is stored.
    pub(crate) async fn fetch_seal(
        &self,
        stream: StreamKey,
        sequence: u64,
    ) -> Result<Option<FetchedSeal>, ServiceError> {
        let sequences = SequenceRange::new(sequence, sequence);
        let records =
            self.store.read_selected_records(&stream, [sequences].into_iter().collect(), usize::MAX).await?.records;
        let extract = move || {
            let mut segments = records.into_iter().filter_map(|record| Segment::parse(record.segment).ok());
            segments.find_map(|segment| {
                let seal = segment.seals.iter().find(|seal| seal.body.sequence == sequence)?.clone();
                Some(FetchedSeal { shutdown_segment: extract_shutdown(&segment, &seal), seal })
            })
        };
        Ok(self.platform.run_blocking(WorkClass::Query, extract).await)
    }
}

/// Returns a segment of only the entry of `segment` that `seal` is on, if that is a shutdown entry.
fn extract_shutdown(segment: &Segment, seal: &Seal) -> Option<Bytes> {
    let mut decoded = DecodedSegment::default();
    decoded.decode(segment).ok()?;
    let (sequence, hashes) = (seal.body.sequence, decoded.get_hashes());
    let row = (sequence - segment.sequences.first) as usize;
    let (entry, previous_hash) = (decoded.get_entry(row), hashes[..row].last().unwrap_or(&segment.previous_hash));
    let mut builder = SegmentBuilder::new(segment.chain, sequence, *previous_hash);
    builder.push_entry(&Entry { payload: entry.payload.conceal_seed(sequence), ..entry });
    builder.push_seal(seal);
    (entry.event_type == system::SHUTDOWN && hashes[row] == seal.body.hash).then(|| builder.finish(Compression::None))
}
