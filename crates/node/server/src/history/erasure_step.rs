//! The steps of an erasure that each node runs on its own files.

use cbb_archive::{ArchiveError, RetentionPlan};
use cbb_expiry::ErasedRanges;
use cbb_format::{DecodedSegment, FormatError, Segment, SequenceRange, SequenceSet, StoredRecord, StreamKey};
use cbb_platform::WorkClass;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::history::plan_holds;

pub(crate) const PAGE_BYTES: usize = 4 << 20;

/// A part of a purge that every node runs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ErasureStep {
    /// Fails if a rewrite could not start.
    Check,
    /// Ends the node's hot blocks, so that the next rewrite of their primary has all of their records.
    Flush,
    /// Rewrites the shards that the node writes from the expiry set, for the erasures with these ids.
    Rewrite(Vec<u64>),
    /// Frees the replaced copies, and fails if the node can still read a payload of the erasures with these ids.
    Release(Vec<u64>),
}

pub(crate) async fn run_step(node: &Node, step: ErasureStep) -> Result<(), ArchiveError> {
    let archive = &node.history.archive;
    let confirmation = node.control.confirm_version_across_election().await;
    confirmation.map_err(|error| ArchiveError::Unconfirmed(error.to_string()))?;
    let state = node.control.get_state();
    match step {
        ErasureStep::Check => archive.check_identity().await,
        ErasureStep::Flush => Ok(node.store.flush().await?),
        ErasureStep::Rewrite(ids) => {
            let plan = RetentionPlan { purged_erasures: ids.into_iter().collect(), ..plan_holds(node, &state).await };
            archive.apply_retention(plan, false, |_| ()).await.map(drop)
        }
        ErasureStep::Release(ids) => {
            node.store.purge_logs().await?;
            archive.release_copies().await?;
            for stream in node.store.list_all_stored_streams().into_iter().map(|status| status.key) {
                let all_ranges = state.expiry_set.get_chain(&stream.chain).get_erased_ranges();
                for ranges in all_ranges.iter().filter(|ranges| ids.contains(&ranges.erasure_id)) {
                    check_payloads_absent(node, stream, ranges).await?;
                }
            }
            Ok(())
        }
    }
}

pub(crate) async fn check_payloads_absent(
    node: &Node,
    stream: StreamKey,
    ranges: &ErasedRanges,
) -> Result<(), ArchiveError> {
    let mut next_sequence = Some(0);
    while let Some(first) = next_sequence {
        let sequences =
            SequenceSet::from_iter([SequenceRange { first, ..SequenceRange::ALL }]).intersect(&ranges.sequences);
        let (mut page, ranges) =
            (node.store.read_selected_records(&stream, sequences.clone(), PAGE_BYTES).await?, ranges.clone());
        next_sequence = page.next_sequence;
        // That read returns the archive's copy of a record that a hot block also has.
        let last = next_sequence.map_or(SequenceRange::ALL.last, |next| next - 1);
        let read_sequences = sequences.intersect(&SequenceSet::from_iter([SequenceRange::new(first, last)]));
        for &range in read_sequences.get_ranges() {
            page.records.extend(node.store.read_hot_records(&stream, range, usize::MAX).await?.records);
        }
        let result =
            node.platform.run_blocking(WorkClass::Background, move || find_payload(&page.records, &ranges)).await;
        if let Some(sequence) = result.map_err(|error| ArchiveError::Retention(error.to_string()))? {
            let chain = stream.chain;
            return Err(ArchiveError::Retention(format!(
                "the payload of sequence={sequence} of chain {chain} is still stored"
            )));
        }
    }
    Ok(())
}

/// Returns the sequence of an entry of `records` that has a payload of `ranges`. It blocks.
pub(crate) fn find_payload(records: &[StoredRecord], ranges: &ErasedRanges) -> Result<Option<u64>, FormatError> {
    let mut decoded = DecodedSegment::default();
    for record in records.iter().filter(|record| !record.is_tombstone() && ranges.may_match(record.get_summary())) {
        decoded.decode_unverified(&Segment::parse(record.segment.clone())?)?;
        let mut entries = decoded.iter_entries().filter(|entry| !entry.header.flags.retained);
        if let Some(entry) = entries.find(|entry| entry.payload.get_bytes().is_some() && ranges.contains(entry)) {
            return Ok(Some(entry.header.sequence));
        }
    }
    Ok(None)
}
