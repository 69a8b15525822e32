//! Finds the records that a robot has sent again after retention deleted them, as from an old image.
//!
//! A tombstone has no interior hashes, so the store keeps such a record as another branch, or in the stream of a revoked key.
//! The transparency log still has the last hash of each leaf, which proves that a record and its ancestors were received
//! before the cutoff.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::system::is_system_type;
use cbb_format::{
    ChainRange, DecodedSegment, Hash, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey,
    Summary, SummaryFlags, Timestamp,
};
use cbb_platform::WorkClass;

use crate::ArchiveError;
use crate::archive::Context;

const PAGE_BYTES: usize = 4 << 20;

/// Returns the last entry of `record` that is one of `leaf_ends`, and whether it has a payload that can expire. It blocks.
fn inspect_record(record: &StoredRecord, leaf_ends: &BTreeSet<(u64, Hash)>) -> Option<(Option<u64>, bool)> {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone()).ok()?, DecodedSegment::default());
    decoded.decode(&segment).ok()?;
    let entries = (segment.sequences.first..).zip(decoded.get_hashes().iter().copied());
    let has_payload = (decoded.iter_entries())
        .any(|it| it.payload.get_bytes().is_some() && !it.header.flags.retained && !is_system_type(it.event_type));
    Some((entries.filter(|entry| leaf_ends.contains(entry)).map(|(sequence, _)| sequence).max(), has_payload))
}

impl Context {
    /// Returns the records with payloads at deleted sequences that were first received before `cutoff`, and their branches.
    pub async fn find_expired_copies(
        &self,
        stream: StreamKey,
        cutoff: Timestamp,
    ) -> Result<BTreeMap<ChainRange, u32>, ArchiveError> {
        let is_tombstone = |summary: &Summary| summary.flags.intersects(SummaryFlags::EXPIRED);
        let (sealed_stream, mut deleted) = (StreamKey { class: StreamClass::Sealed, ..stream }, SequenceSet::default());
        let held = SequenceSet::from_iter(self.store.get_ranges(&stream).iter().map(|range| range.sequences));
        for &sequences in held.get_ranges() {
            let tombstones = self.store.find_blocks(&sealed_stream, sequences, is_tombstone).await?;
            tombstones.iter().for_each(|summary| deleted.insert(summary.range.sequences));
        }
        let mut ranges = self.store.list_hot_ranges(&stream, Timestamp::MAX).await?;
        for (branch, extent) in self.store.list_extents(&stream).await? {
            ranges.extend((extent.summary.received_at >= cutoff).then_some((branch, extent.summary.range.sequences)));
        }
        let (mut branches, mut copies) = (BTreeMap::<u32, SequenceSet>::new(), BTreeMap::new());
        ranges.into_iter().for_each(|(branch, sequences)| branches.entry(branch).or_default().insert(sequences));
        for (branch, sequences) in branches {
            for &run in sequences.intersect(&deleted).get_ranges() {
                let mut records = self.list_logged_records(stream, branch, run, cutoff).await?;
                records.retain(|it| deleted.covers(it.range.sequences));
                copies.extend(records.into_iter().map(|summary| (summary.range, branch)));
            }
        }
        Ok(copies)
    }

    /// Returns the records among `sequences` of `branch` that arrived since `cutoff`, and that a leaf from before it
    /// proves. It stops at the first page without such a leaf, because a fork can go on for months.
    async fn list_logged_records(
        &self,
        stream: StreamKey,
        branch: u32,
        sequences: SequenceRange,
        cutoff: Timestamp,
    ) -> Result<Vec<Summary>, ArchiveError> {
        let (mut proven, mut ancestors, mut previous_record) = (Vec::new(), Vec::new(), None);
        let mut next_sequence = Some(sequences.first);
        while let Some(first) = next_sequence {
            self.record_progress();
            let mut page =
                self.store.read_branch(&stream, branch, SequenceRange { first, ..sequences }, PAGE_BYTES).await?;
            next_sequence = page.next_sequence;
            page.records.retain(|record| !record.is_tombstone() && record.get_summary().received_at >= cutoff);
            let Some(start) = page.records.first().map(|record| record.get_summary().range.sequences.first) else {
                continue;
            };
            let range = SequenceRange::new(start, next_sequence.map_or(sequences.last, |next| next - 1));
            let leaves = self.cluster.list_leaves(stream, range, cutoff).await.unwrap_or_else(|error| {
                tracing::warn!(error, %range, "cannot read a leaf, so retention keeps a possible copy of expired entries");
                Vec::new()
            });
            let leaves = leaves.into_iter().filter(|leaf| leaf.received_at < cutoff);
            let leaf_ends = BTreeSet::from_iter(leaves.map(|leaf| (leaf.sequences.last, leaf.last_hash)));
            let records =
                page.records.into_iter().map(move |it| (inspect_record(&it, &leaf_ends).unwrap_or_default(), it));
            let records = self.platform.run_blocking(WorkClass::Background, || Vec::from_iter(records)).await;
            if records.iter().all(|((sequence, _), _)| sequence.is_none()) {
                break;
            }
            for ((logged_sequence, has_payload), record) in records {
                if let Some(previous) = previous_record.replace(record.clone())
                    && !self.store.is_ancestor(&previous, &record).await?
                {
                    ancestors.clear();
                }
                ancestors.extend(has_payload.then(|| record.get_summary().clone()));
                if let Some(sequence) = logged_sequence {
                    proven.extend(ancestors.extract_if(.., |it| it.range.sequences.last <= sequence));
                }
            }
        }
        Ok(proven)
    }
}
