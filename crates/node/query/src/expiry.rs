//! Turns what retention left of a robot's records into the defects that make it `expired`.

use cbb_evidence::{DefectRecord, Reason};
use cbb_format::{SequenceRange, SequenceSet, StoredRecord, Summary, SummaryFlags};

/// Reduces `needed` to one entry of each tombstone among `summaries`, which is enough to fetch it.
/// Another branch can still hold entries at the same sequences. Returns those single entries.
pub(crate) fn shrink_tombstones(needed: &mut SequenceSet, summaries: &[&Summary]) -> SequenceSet {
    let mut entries = SequenceSet::default();
    let is_tombstone = |summary: &&&Summary| summary.flags.intersects(SummaryFlags::EXPIRED);
    for tombstone in summaries.iter().filter(is_tombstone) {
        let held = summaries.iter().filter(|it| !is_tombstone(it)).map(|summary| summary.range.sequences).collect();
        let deleted = SequenceSet::from_iter([tombstone.range.sequences]).subtract(&held).intersect(needed);
        if let Some(&SequenceRange { first, .. }) = deleted.get_ranges().first() {
            *needed = needed.subtract(&deleted);
            needed.insert(SequenceRange::new(first, first));
            entries.insert(SequenceRange::new(first, first));
        }
    }
    entries
}

/// Returns one defect for each run of consecutive `tombstones`.
pub(crate) fn list_expiry_defects(mut tombstones: Vec<StoredRecord>) -> Vec<DefectRecord> {
    tombstones.sort_by_cached_key(|record| (record.get_summary().stream, record.get_summary().range));
    let describe_run = |run: &[StoredRecord]| DefectRecord {
        chain: run[0].get_summary().stream.chain,
        reason: Reason::Expired,
        first_sequence: run[0].get_summary().range.sequences.first,
        last_sequence: run[run.len() - 1].get_summary().range.sequences.last,
    };
    let runs = tombstones.chunk_by(|left, right| left.get_summary().range.is_continued_by(&right.get_summary().range));
    runs.map(describe_run).collect()
}
