//! Turns what retention left of a robot's records into the defects that make it `expired`.

use cbb_evidence::{DefectRecord, Reason, Selection};
use cbb_format::{
    DecodedSegment, FormatError, Segment, SequenceRange, SequenceSet, StoredRecord, Summary, SummaryFlags,
};

/// Reduces `needed` to one entry of each tombstone among `summaries`, which is enough to fetch it.
/// Another branch can still hold entries at the same sequences.
pub(crate) fn shrink_tombstones(needed: &mut SequenceSet, summaries: &[&Summary]) {
    let is_tombstone = |summary: &&&Summary| summary.flags.intersects(SummaryFlags::EXPIRED);
    for tombstone in summaries.iter().filter(is_tombstone) {
        let held = summaries.iter().filter(|it| !is_tombstone(it)).map(|summary| summary.range.sequences).collect();
        let deleted = SequenceSet::from_iter([tombstone.range.sequences]).subtract(&held).intersect(needed);
        if let Some(&SequenceRange { first, .. }) = deleted.get_ranges().first() {
            *needed = needed.subtract(&deleted);
            needed.insert(SequenceRange::new(first, first));
        }
    }
}

/// Whether retention has removed anything from `record`.
pub(crate) fn has_expiry(record: &StoredRecord) -> bool {
    record.is_tombstone() || record.get_summary().flags.intersects(SummaryFlags::REDACTED)
}

/// Returns the first and the last entry of `record` that `selection` would list and that has expired.
fn find_expired_entries(record: &StoredRecord, selection: &Selection) -> Result<Option<SequenceRange>, FormatError> {
    if record.is_tombstone() {
        return Ok(Some(record.get_summary().range.sequences));
    }
    let mut decoded = DecodedSegment::default();
    decoded.decode_headers(&Segment::parse(record.segment.clone())?)?;
    let mut sequences = (decoded.iter_entries())
        .filter(|entry| entry.payload.get_bytes().is_none() && selection.accepts_type(entry.event_type))
        .map(|entry| entry.header.sequence);
    let first = sequences.next();
    Ok(first.map(|first| SequenceRange::new(first, sequences.next_back().unwrap_or(first))))
}

/// Returns one defect for each run of consecutive `records` in which something of `selection` has expired.
pub(crate) fn list_expiry_defects(mut records: Vec<StoredRecord>, selection: &Selection) -> Vec<DefectRecord> {
    records.sort_by_cached_key(|record| (record.get_summary().stream, record.get_summary().range));
    let is_consecutive = |left: &StoredRecord, right: &StoredRecord| {
        left.get_summary().range.is_continued_by(&right.get_summary().range)
            && left.is_tombstone() == right.is_tombstone()
    };
    let describe_run = |run: &[StoredRecord]| {
        let mut ranges = run.iter().filter_map(|record| {
            find_expired_entries(record, selection).unwrap_or(Some(record.get_summary().range.sequences))
        });
        let first = ranges.next()?;
        Some(DefectRecord {
            chain: run[0].get_summary().stream.chain,
            reason: Reason::Expired,
            first_sequence: first.first,
            last_sequence: ranges.next_back().unwrap_or(first).last,
        })
    };
    records.chunk_by(is_consecutive).filter_map(describe_run).collect()
}
