//! Keeps the entries that were saved before their key's revocation out of the revoked stream.
//!
//! A robot resends what it has no acknowledgement of, and the store recognizes duplicates only within one stream. A marked
//! copy would have a later receipt, and so outlive its original under retention.

use cbb_format::{
    DecodedSegment, FormatError, Segment, SequenceRange, SequenceSet, StoredRecord, StreamClass, StreamKey, Summary,
    slice_segment,
};
use cbb_platform::WorkClass;

use crate::WriteError;
use crate::local_node::LocalNode;
use crate::quorum::QuorumWriter;

/// Returns records with all entries of `record`: those of `sealed_records` that agree with it by hash, and then its part
/// from the first entry that they lack to the seal after the last. It blocks.
fn replace_saved_entries(
    record: &StoredRecord,
    mut sealed_records: Vec<StoredRecord>,
    digest_secret: u64,
) -> Result<Vec<StoredRecord>, FormatError> {
    let decode = |bytes| {
        let (segment, mut decoded) = (Segment::parse(bytes)?, DecodedSegment::default());
        decoded.decode(&segment).map(|()| (segment, decoded))
    };
    let ((segment, decoded), summary) = (decode(record.segment.clone())?, record.get_summary());
    let SequenceRange { first, last } = segment.sequences;
    let get_hash = |sequence: u64| decoded.get_hashes()[(sequence - first) as usize];
    sealed_records.retain(|sealed| match sealed.get_summary().range {
        _ if sealed.is_tombstone() => false,
        range if range.sequences.last <= last => range.last_hash == get_hash(range.sequences.last),
        range => decode(sealed.segment.clone())
            .is_ok_and(|(_, decoded)| decoded.get_hashes()[(last - range.sequences.first) as usize] == get_hash(last)),
    });
    let saved = sealed_records.iter().map(|sealed| sealed.get_summary().range.sequences).collect();
    let unsaved = SequenceSet::from_iter([segment.sequences]).subtract(&saved);
    let Some((start, end)) = unsaved.get_ranges().first().zip(unsaved.get_ranges().last()) else {
        return Ok(sealed_records);
    };
    let seal_sequence = segment.seals.iter().map(|seal| seal.body.sequence).find(|sequence| *sequence >= end.last);
    let sequences = SequenceRange::new(start.first, seal_sequence.unwrap_or(last));
    if sequences == segment.sequences {
        return Ok(vec![record.clone()]);
    }
    let previous_hash = if sequences.first == first { segment.previous_hash } else { get_hash(sequences.first - 1) };
    let (part, decoded) = decode(slice_segment(&segment, sequences, previous_hash)?)?;
    let mut part_summary = Summary::extract(summary.stream, &part, &decoded, summary.received_at, |_| true);
    part_summary.anchors.retain(|anchor| summary.anchors.contains(anchor));
    sealed_records.push(StoredRecord::new(part_summary, &part, &decoded, Some(digest_secret)));
    Ok(sealed_records)
}

/// If `record` has a revoked key and repeats entries that this node can read as sealed, saves those originals on a quorum.
/// Returns the record that the caller must still save before it acknowledges `record`.
pub(super) async fn save_originals(
    local_node: &LocalNode,
    quorum: &QuorumWriter,
    record: StoredRecord,
) -> Result<StoredRecord, WriteError> {
    let (stream, sequences) = (record.get_summary().stream, record.get_summary().range.sequences);
    let sealed_stream = StreamKey { class: StreamClass::Sealed, ..stream };
    if stream.class != StreamClass::AfterRevocation
        || !local_node
            .store
            .get_ranges(&sealed_stream)
            .iter()
            .any(|range| range.sequences.intersect(&sequences).is_some())
    {
        return Ok(record);
    }
    // If the originals are unreadable, `record` may be their last copy.
    let Ok(page) = local_node.store.read_records(&sealed_stream, sequences, usize::MAX).await else {
        return Ok(record);
    };
    let (copy, digest_secret) = (record.clone(), local_node.digest_secret);
    let replace = move || replace_saved_entries(&copy, page.records, digest_secret);
    let mut records = local_node.platform.run_blocking(WorkClass::Repair, replace).await.unwrap_or_default();
    let last_record = records.pop().unwrap_or(record);
    quorum.save_records(records).await.map(|()| last_record)
}
