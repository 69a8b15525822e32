//! A replica's proof that a robot was elsewhere or silent.

use bytes::Bytes;
use cbb_causality::{PresencePlanner, PresenceRecord};
use cbb_evidence::{EvidenceSegment, RobotEvidence};
use cbb_format::{Seal, SequenceRange, StreamClass};
use cbb_storage::StreamIndex;
use serde::{Deserialize, Serialize};

use crate::lookup::lookup_interrupt::LookupInterrupt;
use crate::lookup::revoked_keys::Revocations;
use crate::lookup::statements::StatementReader;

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
    pub(crate) seal: Seal,
    /// A segment of only the sealed entry, if that is a shutdown entry.
    pub(crate) shutdown_segment: Option<Bytes>,
}

impl PresenceProof {
    /// Returns the proof of the stream of `planner`, unless its entries must be read.
    pub(crate) fn find(
        index: &StreamIndex<'_>,
        planner: &PresencePlanner<'_>,
        revocations: &Revocations,
        fetched_seals: &[FetchedSeal],
        fetched_prefix: Option<&Vec<u8>>,
        statements: &StatementReader<'_>,
    ) -> Result<Option<Box<Self>>, LookupInterrupt> {
        let find_fetched = |sequence| {
            let fetched = fetched_seals.iter().find(|fetched| fetched.seal.body.sequence == sequence);
            fetched.ok_or(LookupInterrupt::MissingSeal(sequence))
        };
        let read_seal = |sequence| {
            index.find_seal(sequence)?.map_or_else(|| find_fetched(sequence).map(|metadata| metadata.seal.clone()), Ok)
        };
        let read_prefix = |sequence| fetched_prefix.cloned().map(Some).ok_or(LookupInterrupt::MissingPrefix(sequence));
        let Some(record) =
            planner.find_record(read_seal, |summary, kind| statements.read(summary, kind), read_prefix)?
        else {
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
