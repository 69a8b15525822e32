//! Puts back the payloads that another history has removed and a hold of this history keeps.
//!
//! The store drops a record whose entries it has, with or without their payloads. So a pass writes those entries again.

use std::collections::BTreeMap;

use cbb_expiry::{ChainExpiry, Verdict, fill_payloads};
use cbb_format::{
    DecodedSegment, Entry, FormatError, Hash, Payload, Salt, Segment, SequenceRange, SequenceSet, StoredRecord,
    StreamKey, Summary, SummaryFlags,
};
use cbb_platform::WorkClass;
use cbb_storage::StoreError;

use crate::local_node::LocalNode;

const PAGE_BYTES: usize = 4 << 20;

/// Whether `entry`, of the record with `summary`, lacks a payload that has not expired by `expiry`.
fn is_payload_missing(expiry: &ChainExpiry, summary: &Summary, entry: &Entry<'_>) -> bool {
    matches!(entry.payload, Payload::Redacted { .. })
        && !entry.header.flags.deferred
        && expiry.judge_entry(entry, summary.stream.class, summary.received_at) != Verdict::Expired
}

/// Returns the sequence and the digest of each missing payload of `records`. It blocks.
fn inspect_records(expiry: &ChainExpiry, records: &[StoredRecord]) -> Result<Vec<(u64, Hash)>, FormatError> {
    let (mut missing, mut decoded) = (Vec::new(), DecodedSegment::default());
    for record in records.iter().filter(|record| !record.is_tombstone()) {
        decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
        for entry in decoded.iter_entries().filter(|entry| is_payload_missing(expiry, record.get_summary(), entry)) {
            missing.push((entry.header.sequence, entry.payload.compute_digest(entry.header.sequence)));
        }
    }
    Ok(missing)
}

/// Reads the first page of the redacted records among `sequences`. Returns the sequence and the digest of each of its
/// missing payloads, and the first sequence of the next page.
pub(crate) async fn find_missing_payloads(
    node: &LocalNode,
    stream: &StreamKey,
    sequences: SequenceRange,
) -> Result<(Vec<(u64, Hash)>, Option<u64>), StoreError> {
    let is_redacted = |summary: &Summary| summary.flags.intersects(SummaryFlags::REDACTED);
    let Some(block) = node.store.find_first_block(stream, sequences, is_redacted).await? else {
        return Ok((Vec::new(), None));
    };
    let first = sequences.first.max(block.range.sequences.first);
    let mut page = node.store.read_records(stream, SequenceRange { first, ..sequences }, PAGE_BYTES).await?;
    page.records.retain(|record| is_redacted(record.get_summary()));
    let expiry = node.cluster.get_expiry_set().get_chain(&stream.chain).clone();
    let missing = node.platform.run_blocking(WorkClass::Repair, move || inspect_records(&expiry, &page.records)).await;
    Ok((missing.map_err(|error| StoreError::Corrupt { reason: error.to_string() })?, page.next_sequence))
}

/// Payloads of one stream, from another disk. A digest identifies each, so their source need not be trusted.
#[derive(Clone, Debug)]
pub(crate) struct PayloadCopies {
    pub stream: StreamKey,
    payloads: BTreeMap<(u64, Hash), (Salt, Vec<u8>)>,
}

impl PayloadCopies {
    /// Collects the payloads of `records`. It blocks.
    pub fn new(stream: StreamKey, records: &[StoredRecord]) -> Result<Self, FormatError> {
        let (mut payloads, mut decoded) = (BTreeMap::new(), DecodedSegment::default());
        for record in records {
            decoded.decode_unverified(&Segment::parse(record.segment.clone())?)?;
            for Entry { header, payload, .. } in decoded.iter_entries() {
                // The seed would disclose the salts of expired neighbours.
                if let Payload::Salted { salt, bytes } = payload.conceal_seed(header.sequence) {
                    payloads.insert((header.sequence, payload.compute_digest(header.sequence)), (salt, bytes.to_vec()));
                }
            }
        }
        Ok(Self { stream, payloads })
    }

    /// Keeps only the payloads that are missing in the store of `node`.
    pub async fn retain_missing(&mut self, node: &LocalNode) -> Result<(), StoreError> {
        let mut unmatched = std::mem::take(&mut self.payloads);
        let mut next_sequence = unmatched.first_key_value().map(|((sequence, _), _)| *sequence);
        let last = unmatched.last_key_value().map_or(0, |((sequence, _), _)| *sequence);
        while let Some(first) = next_sequence {
            let missing;
            (missing, next_sequence) =
                find_missing_payloads(node, &self.stream, SequenceRange::new(first, last)).await?;
            self.payloads.extend(missing.iter().filter_map(|key| unmatched.remove_entry(key)));
        }
        Ok(())
    }

    pub fn list_sequences(&self) -> SequenceSet {
        self.payloads.keys().map(|&(sequence, _)| SequenceRange::new(sequence, sequence)).collect()
    }

    /// Adds the payloads to those of `records` that lack them. It blocks.
    pub fn fill_records(&self, records: &mut [StoredRecord], digest_secret: u64) -> Result<(), FormatError> {
        let is_redacted = |record: &&mut StoredRecord| {
            !record.is_tombstone() && record.get_summary().flags.intersects(SummaryFlags::REDACTED)
        };
        for record in records.iter_mut().filter(is_redacted) {
            let find_payload = |entry: &Entry<'_>| {
                let Payload::Redacted { digest } = entry.payload else { return None };
                let (salt, bytes) = self.payloads.get(&(entry.header.sequence, digest))?;
                Some(Payload::Salted { salt: *salt, bytes })
            };
            if let Some(filled) = fill_payloads(record, digest_secret, find_payload)? {
                *record = filled;
            }
        }
        Ok(())
    }
}
