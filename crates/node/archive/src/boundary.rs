//! Keeps the last entry before the history that has not expired.
//!
//! That entry shows how its boot ended. Without it, a robot that was off across the cutoff would be
//! `expired` in every window up to its next start.

use cbb_format::{Compression, DecodedSegment, Entry, FormatError, Segment, SegmentBuilder, StoredRecord, Summary};

/// Returns `record` as two: all entries but the last, without a seal, and the last with the final seal.
pub(crate) fn split_last_entry(record: &StoredRecord, digest_secret: u64) -> Result<[StoredRecord; 2], FormatError> {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
    decoded.decode(&segment)?;
    let (original, last_index) = (record.get_summary(), decoded.get_entry_count() - 1);
    let mut earlier = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
    decoded.iter_entries().take(last_index).for_each(|entry| earlier.push_entry(&entry));
    let mut last = SegmentBuilder::new(segment.chain, segment.sequences.last, decoded.get_hashes()[last_index - 1]);
    let entry = decoded.get_entry(last_index);
    last.push_entry(&Entry { payload: entry.payload.conceal_seed(segment.sequences.last), ..entry });
    segment.get_final_seal().inspect(|seal| last.push_seal(seal));

    let digest_secret = (!record.metadata.get_token_digests().is_empty()).then_some(digest_secret);
    let finish = |builder: SegmentBuilder| {
        let (segment, mut decoded) = (Segment::parse(builder.finish(Compression::None))?, DecodedSegment::default());
        decoded.decode(&segment)?;
        let mut summary = Summary::extract(original.stream, &segment, &decoded, original.received_at, |_| true);
        summary.anchors.retain(|anchor| original.anchors.contains(anchor));
        summary.flags.insert_if(decoded.has_redaction(), cbb_format::SummaryFlags::REDACTED);
        Ok::<_, FormatError>(StoredRecord::new(summary, &segment, &decoded, digest_secret))
    };
    Ok([finish(earlier)?, finish(last)?])
}
