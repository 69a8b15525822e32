//! Decides what has expired, and rewrites records without it.
//!
//! An expired payload is replaced by its salted digest, so every hash, seal and proof stays valid.
//! Once every rule has expired for a record, only a tombstone with its range and times is left.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::codec::compute_checksum;
use cbb_format::system::is_system_type;
use cbb_format::{
    ChainId, Compression, DecodedSegment, FormatError, NameHash, Payload, RobotId, Segment, SegmentBuilder,
    SequenceSet, StoredRecord, Summary, SummaryFlags, TimeInterval, Timestamp,
};
use serde::{Deserialize, Serialize};

/// The rules and holds for one pass. An event expires if it was received before its type's cutoff.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RetentionPlan {
    /// Changes with every change of a rule or a hold.
    pub policy_version: u64,
    pub type_cutoffs: BTreeMap<String, Timestamp>,
    /// The cutoff of all other types.
    pub default_cutoff: Option<Timestamp>,
    /// Robots of which nothing expires.
    pub exempt_robots: BTreeSet<RobotId>,
    /// Windows that holds keep, with their brackets.
    pub held_windows: BTreeMap<RobotId, Vec<TimeInterval>>,
    /// Further entries that the bundles of holds need.
    pub held_sequences: BTreeMap<ChainId, SequenceSet>,
}

/// What retention deleted, or in a dry run would delete.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCounts {
    /// Events of which the header and the payload's digest remain.
    pub redacted_events: u64,
    /// Entries of which nothing remains.
    pub deleted_entries: u64,
    /// The uncompressed size of the payloads of both.
    pub payload_bytes: u64,
    /// Entries that are old enough for a rule, and that a hold keeps.
    pub held_entries: u64,
}

impl ExpiryCounts {
    /// Whether anything was deleted.
    pub fn has_deletion(&self) -> bool {
        self.redacted_events + self.deleted_entries > 0
    }
}

impl std::ops::AddAssign for ExpiryCounts {
    fn add_assign(&mut self, other: Self) {
        self.redacted_events += other.redacted_events;
        self.deleted_entries += other.deleted_entries;
        self.payload_bytes += other.payload_bytes;
        self.held_entries += other.held_entries;
    }
}

/// A plan, applied to one stream.
#[derive(Debug)]
pub(crate) struct StreamPlan {
    pub plan: std::sync::Arc<RetentionPlan>,
    pub held: SequenceSet,
    /// The last sequence number and the receipt of each extent whose receipts are all confirmed.
    pub confirmed_receipts: BTreeMap<u64, Timestamp>,
}

impl RetentionPlan {
    /// Returns the time before which some rule applies.
    pub(crate) fn get_latest_cutoff(&self) -> Timestamp {
        (self.type_cutoffs.values().copied().chain(self.default_cutoff).max()).unwrap_or(Timestamp::MIN)
    }

    fn is_expired(&self, event_type: &str, received_at: Timestamp) -> bool {
        let cutoff = self.type_cutoffs.get(event_type).copied().or(self.default_cutoff);
        !is_system_type(event_type) && cutoff.is_some_and(|cutoff| received_at < cutoff)
    }

    fn is_everything_expired(&self, received_at: Timestamp) -> bool {
        self.default_cutoff.is_some_and(|cutoff| received_at < cutoff)
            && self.type_cutoffs.values().all(|cutoff| received_at < *cutoff)
    }

    /// Whether the range of `summary` may have an expired event, if it was received at `received_at`.
    fn may_have_expired(&self, summary: &Summary, received_at: Timestamp) -> bool {
        self.default_cutoff.is_some_and(|cutoff| received_at < cutoff)
            || (self.type_cutoffs.iter())
                .any(|(name, cutoff)| received_at < *cutoff && summary.types.contains(&NameHash::new(name)))
    }
}

/// Removes from `summary` what a tombstone must not keep or claim, and returns the tombstone.
pub(crate) fn create_tombstone(mut summary: Summary) -> StoredRecord {
    if summary.anchors.len() > 2 {
        summary.anchors.drain(1..summary.anchors.len() - 1);
    }
    summary.subjects.clear();
    (summary.citation_count, summary.max_unmerged_hlc, summary.payload_bytes) = (0, 0, 0);
    summary.bounds = None;
    StoredRecord::new_tombstone(summary)
}

impl StreamPlan {
    fn intersect_held(&self, summary: &Summary) -> SequenceSet {
        SequenceSet::from_iter([summary.range.sequences]).intersect(&self.held)
    }

    /// Returns the receipt of `summary`, or a later extent's if no two clocks agreed at that time.
    /// Without one it returns `Timestamp::MAX`, so nothing expires.
    fn get_receipt(&self, summary: &Summary) -> Timestamp {
        let later_receipt = self.confirmed_receipts.range(summary.range.sequences.last..).next();
        later_receipt.filter(|_| summary.received_at == Timestamp::MAX).map_or(summary.received_at, |(_, time)| *time)
    }

    /// Returns the time from which each of `records` ages. A later receipt bounds an unconfirmed one.
    pub fn list_receipts(&self, records: &[StoredRecord]) -> Vec<Timestamp> {
        let mut later_receipt = records.last().map_or(Timestamp::MAX, |record| self.get_receipt(record.get_summary()));
        let mut receipts: Vec<Timestamp> = records.iter().map(|record| record.get_summary().received_at).collect();
        for receipt in receipts.iter_mut().rev() {
            if *receipt == Timestamp::MAX {
                *receipt = later_receipt;
            }
            later_receipt = *receipt;
        }
        receipts
    }

    /// Returns a digest of the rules and holds that apply to all of an extent that was received by
    /// `received_at`, or 0 if no rule does. An extent with that tag need not be read again.
    pub fn compute_tag(&self, summary: &Summary, received_at: Timestamp) -> u64 {
        if !self.plan.may_have_expired(summary, received_at) {
            return 0;
        }
        let is_due = |cutoff: &Timestamp| received_at < *cutoff;
        let types: Vec<_> = self.plan.type_cutoffs.iter().map(|(name, cutoff)| (name, is_due(cutoff))).collect();
        let policy = (types, self.plan.default_cutoff.as_ref().map(is_due), self.intersect_held(summary));
        let bytes = postcard::to_stdvec(&policy).expect("serialization to a Vec cannot fail");
        1 << 32 | u64::from(compute_checksum(&bytes))
    }

    /// Whether an extent with `summary` and `policy_tag` must be rewritten.
    pub fn is_due(&self, summary: &Summary, policy_tag: u64) -> bool {
        let is_deleted = summary.flags.intersects(SummaryFlags::EXPIRED) && summary.payload_bytes == 0;
        !is_deleted && ![0, policy_tag].contains(&self.compute_tag(summary, self.get_receipt(summary)))
    }

    /// Whether a tombstone can replace the range of `summary`, whatever its records are.
    pub fn can_delete(&self, summary: &Summary, received_at: Timestamp) -> bool {
        self.plan.is_everything_expired(received_at)
            && !summary.flags.intersects(SummaryFlags::RETAINED)
            && !summary.flags.intersects(SummaryFlags::EXPIRED)
            && self.intersect_held(summary).is_empty()
    }

    /// Applies the plan to `records`, which are of one branch and in ascending order. It keeps the
    /// headers of `proof_sequences`. It blocks.
    pub fn expire_records(
        &self,
        records: Vec<StoredRecord>,
        proof_sequences: &SequenceSet,
        digest_secret: u64,
    ) -> (Vec<StoredRecord>, ExpiryCounts) {
        let receipts = self.list_receipts(&records);
        let (mut output, mut counts) = (Vec::new(), ExpiryCounts::default());
        let mut deleted: Option<Summary> = None;
        for (record, received_at) in records.into_iter().zip(receipts) {
            let summary = record.get_summary();
            let can_delete = self.can_delete(summary, received_at)
                && SequenceSet::from_iter([summary.range.sequences]).intersect(proof_sequences).is_empty();
            let is_finished = |run: &mut Summary| !(can_delete && run.range.is_continued_by(&summary.range));
            output.extend(deleted.take_if(is_finished).map(create_tombstone));
            if can_delete {
                counts.deleted_entries += summary.range.sequences.get_count();
                counts.payload_bytes += summary.payload_bytes;
                match &mut deleted {
                    Some(run) => run.merge(summary),
                    None => deleted = Some(summary.clone()),
                }
            } else if record.is_tombstone() || !self.plan.may_have_expired(summary, received_at) {
                output.push(record);
            } else if !self.intersect_held(summary).is_empty() {
                counts.held_entries += summary.range.sequences.get_count();
                output.push(record);
            } else {
                let redacted = self.redact_record(&record, received_at, digest_secret, &mut counts);
                let redacted = redacted.unwrap_or_else(|error| {
                    let (stream, sequences) = (summary.stream, summary.range.sequences);
                    tracing::error!(?stream, %sequences, %error, "cannot redact a record, so it is kept whole");
                    None
                });
                output.push(redacted.unwrap_or(record));
            }
        }
        output.extend(deleted.map(create_tombstone));
        (output, counts)
    }

    /// Returns `record` without its expired payloads, if it has any.
    fn redact_record(
        &self,
        record: &StoredRecord,
        received_at: Timestamp,
        digest_secret: u64,
        counts: &mut ExpiryCounts,
    ) -> Result<Option<StoredRecord>, FormatError> {
        let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
        decoded.decode_unverified(&segment)?;
        let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
        let mut removed = ExpiryCounts::default();
        for mut entry in decoded.iter_entries() {
            if let Some(bytes) = entry.payload.get_bytes()
                && !entry.header.flags.retained
                && self.plan.is_expired(entry.event_type, received_at)
            {
                removed.redacted_events += 1;
                removed.payload_bytes += bytes.len() as u64;
                let digest = entry.payload.compute_digest(entry.header.sequence);
                entry.payload = Payload::Redacted { digest };
            }
            builder.push_entry(&entry);
        }
        if !removed.has_deletion() {
            return Ok(None);
        }
        segment.seals.iter().for_each(|seal| builder.push_seal(seal));
        let segment = Segment::parse(builder.finish(Compression::None))?;
        decoded.decode(&segment)?;
        let mut summary = record.get_summary().clone();
        summary.payload_bytes -= removed.payload_bytes;
        summary.flags.insert_if(true, SummaryFlags::REDACTED);
        *counts += removed;
        let digest_secret = (!record.metadata.get_token_digests().is_empty()).then_some(digest_secret);
        Ok(Some(StoredRecord::new(summary, &segment, &decoded, digest_secret)))
    }
}
