//! Rewrites the payloads of a record, and keeps its hashes and seals.

use cbb_format::{
    Compression, DecodedSegment, Entry, FormatError, Payload, Segment, SegmentBuilder, StoredRecord, SummaryFlags,
};

/// Replaces the payload of `entry` by its salted digest. Returns the payload's length, unless `entry` had no payload.
pub fn redact_payload(entry: &mut Entry<'_>) -> Option<usize> {
    let length = entry.payload.get_bytes()?.len();
    entry.payload = Payload::Redacted { digest: entry.payload.compute_digest(entry.header.sequence) };
    Some(length)
}

/// Returns `record` with the payloads as `edit_entry` leaves them, unless that returns false for every entry.
/// It fails if the new entries have other hashes.
pub fn rewrite_payloads(
    record: &StoredRecord,
    digest_secret: u64,
    mut edit_entry: impl FnMut(&mut Entry<'_>) -> bool,
) -> Result<Option<StoredRecord>, FormatError> {
    rebuild_record(record, digest_secret, |mut entry, builder| {
        let has_change = edit_entry(&mut entry);
        builder.push_entry(&entry);
        has_change
    })
}

/// Returns `record` with the payloads that `find_payload` returns, unless that returns none. It fails if the new entries
/// have other hashes.
pub fn fill_payloads<'a>(
    record: &StoredRecord,
    digest_secret: u64,
    find_payload: impl Fn(&Entry<'_>) -> Option<Payload<'a>>,
) -> Result<Option<StoredRecord>, FormatError> {
    rebuild_record(record, digest_secret, |entry, builder| {
        let payload = find_payload(&entry);
        builder.push_entry(&Entry { payload: payload.unwrap_or(entry.payload), ..entry });
        payload.is_some()
    })
}

/// `push_entry` adds each entry of `record` to the builder, and returns whether it has changed that entry.
fn rebuild_record(
    record: &StoredRecord,
    digest_secret: u64,
    mut push_entry: impl FnMut(Entry<'_>, &mut SegmentBuilder) -> bool,
) -> Result<Option<StoredRecord>, FormatError> {
    let (segment, mut decoded) = (Segment::parse(record.segment.clone())?, DecodedSegment::default());
    decoded.decode_unverified(&segment)?;
    let mut builder = SegmentBuilder::new(segment.chain, segment.sequences.first, segment.previous_hash);
    let mut has_change = false;
    for entry in decoded.iter_entries() {
        has_change |= push_entry(entry, &mut builder);
    }
    if !has_change {
        return Ok(None);
    }
    segment.seals.iter().for_each(|seal| builder.push_seal(seal));
    let (segment, mut summary) = (Segment::parse(builder.finish(Compression::None))?, record.get_summary().clone());
    decoded.decode(&segment)?;
    if decoded.get_range() != summary.range {
        return Err(FormatError::malformed("rewritten record", "its last hash differs from the original's"));
    }
    summary.payload_bytes = decoded.get_payloads().len() as u64;
    summary.flags.0 &= !SummaryFlags::REDACTED.0;
    summary.flags.insert_if(decoded.has_redaction(), SummaryFlags::REDACTED);
    let digest_secret = (!record.metadata.get_token_digests().is_empty()).then_some(digest_secret);
    Ok(Some(StoredRecord::new(summary, &segment, &decoded, digest_secret)))
}
