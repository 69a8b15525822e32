//! Removes the salt seeds with which an expired payload could be guessed from its digest.

use cbb_expiry::rewrite_payloads;
use cbb_format::{
    Entry, FormatError, Payload, SequenceRange, SequenceSet, StoredRecord, SummaryFlags, widen_to_salt_runs,
};

/// Set in the tag of an extent whose pages went through [`conceal_seeds`]. Release 0.1.0 wrote none.
pub(crate) const CONCEALED_SEEDS_TAG: u64 = 1 << 34;

/// Leaves a seed only in the salt runs of which `records` hold every payload. The rest of any other
/// run can expire without `records` being read again.
pub(crate) fn conceal_seeds(records: &mut [StoredRecord], digest_secret: u64) {
    let is_whole = |record: &&StoredRecord| {
        !record.is_tombstone() && !record.get_summary().flags.intersects(SummaryFlags::REDACTED)
    };
    let whole =
        SequenceSet::from_iter(records.iter().filter(is_whole).map(|record| record.get_summary().range.sequences));
    let concealed = widen_to_salt_runs(SequenceSet::from_iter([SequenceRange::ALL]).subtract(&whole).get_ranges());
    for record in records.iter_mut().filter(|record| !record.is_tombstone()) {
        let sequences = record.get_summary().range.sequences;
        if concealed.overlaps(sequences)
            && let Err(error) = conceal_record(record, &concealed, digest_secret)
        {
            tracing::error!(stream = ?record.get_summary().stream, %sequences, %error, "cannot remove a salt seed");
        }
    }
}

fn conceal_record(record: &mut StoredRecord, concealed: &SequenceSet, digest_secret: u64) -> Result<(), FormatError> {
    let conceal = |entry: &mut Entry<'_>| {
        let sequence = entry.header.sequence;
        let has_seed = matches!(entry.payload, Payload::Seeded { .. }) && concealed.contains(sequence);
        has_seed.then(|| entry.payload = entry.payload.conceal_seed(sequence)).is_some()
    };
    if let Some(rewritten) = rewrite_payloads(record, digest_secret, conceal)? {
        *record = rewritten;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cbb_format::{DecodedSegment, Segment};
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::retention::create_tombstone;

    #[test]
    fn refuses_a_rewrite_that_changes_a_hash() {
        let record = TestChain::generate(1, 10).build_record(1, 9);
        let replace_salt = |entry: &mut Entry<'_>| {
            entry.payload = entry.payload.conceal_seed(entry.header.sequence + 1);
            true
        };
        assert!(rewrite_payloads(&record, 0, replace_salt).is_err());
    }

    #[test]
    fn keeps_the_hashes_and_only_the_seeds_of_whole_runs() {
        let chain = TestChain::generate(1, 700);
        let original = [(0, 99), (100, 299), (300, 699)].map(|(first, last)| chain.build_record(first, last));
        let decode = |record: &StoredRecord| {
            let mut decoded = DecodedSegment::default();
            decoded.decode(&Segment::parse(record.segment.clone()).unwrap()).map(|()| decoded).unwrap()
        };
        let mut records = original.clone();
        conceal_seeds(&mut records, 0);
        assert!(records.iter().zip(&original).take(2).all(|(left, right)| left.segment == right.segment));
        records[0] = create_tombstone(records[0].get_summary().clone());
        conceal_seeds(&mut records, 0);
        for (record, original) in records.iter().zip(&original).skip(1) {
            let decoded = decode(record);
            assert_eq!(decoded.get_hashes(), decode(original).get_hashes());
            for Entry { header, payload, .. } in decoded.iter_entries() {
                assert_eq!(matches!(payload, Payload::Seeded { .. }), (256..512).contains(&header.sequence));
            }
        }
    }
}
