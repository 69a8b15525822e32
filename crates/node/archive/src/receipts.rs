//! Dates the records that were received while no two clocks agreed, by the time at which they were first written to
//! an extent. The receipt of a later sequence is no bound, because live records overtake backlog.

use cbb_format::{NANOSECONDS_PER_SECOND, SequenceRange, StoredRecord, Summary, Timestamp};

/// The bits of a policy tag from this one on are the date of an extent without a confirmed receipt, or 0.
pub(crate) const DATE_SHIFT: u32 = 35;
/// A date counts steps of [`DATE_STEP_NS`] from the start of 2026, which lasts until 2060.
const DATE_EPOCH: Timestamp = 1_767_225_600 * NANOSECONDS_PER_SECOND;
const DATE_STEP_NS: u64 = 2 * NANOSECONDS_PER_SECOND as u64;

/// Returns the bits of a policy tag that give a date at or after `time`, or 0 if there is no such date.
pub(crate) fn encode_date(time: Timestamp) -> u64 {
    let step_count = (time.saturating_sub(DATE_EPOCH).max(1) as u64).div_ceil(DATE_STEP_NS);
    step_count.checked_mul(1 << DATE_SHIFT).unwrap_or(0)
}

fn decode_date(policy_tag: u64) -> Timestamp {
    match policy_tag >> DATE_SHIFT {
        0 => Timestamp::MAX,
        step_count => DATE_EPOCH + (step_count * DATE_STEP_NS) as i64,
    }
}

/// Returns the receipt of an extent, or else the date in its `policy_tag`, or else `Timestamp::MAX`, so nothing expires.
pub(crate) fn get_receipt(summary: &Summary, policy_tag: u64) -> Timestamp {
    get_confirmed(summary).unwrap_or_else(|| decode_date(policy_tag))
}

/// Returns the time from which each of `records` ages: its receipt, or else `unit_receipt`, which dates the extents
/// with `unit_sequences`. A record with further entries is a hot one that repeats some of theirs, and has no date yet.
pub(crate) fn list_receipts(
    records: &[StoredRecord],
    unit_sequences: SequenceRange,
    unit_receipt: Timestamp,
) -> Vec<Timestamp> {
    let get_date = |sequences| match unit_sequences.intersect(&sequences) == Some(sequences) {
        true => unit_receipt,
        false => Timestamp::MAX,
    };
    let summaries = records.iter().map(StoredRecord::get_summary);
    summaries.map(|summary| get_confirmed(summary).unwrap_or_else(|| get_date(summary.range.sequences))).collect()
}

fn get_confirmed(summary: &Summary) -> Option<Timestamp> {
    (summary.received_at != Timestamp::MAX).then_some(summary.received_at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_is_never_before_its_time_and_survives_a_rewrite() {
        let last_date = decode_date(u64::MAX);
        for time in [Timestamp::MIN, 0, DATE_EPOCH, DATE_EPOCH + 1, 1_800_000_000_000_000_001, last_date] {
            let date = decode_date(encode_date(time));
            assert!((time..=time.max(DATE_EPOCH) + DATE_STEP_NS as i64).contains(&date), "time={time}");
            assert_eq!(encode_date(date), encode_date(time));
        }
        assert_eq!([last_date + 1, Timestamp::MAX].map(encode_date), [0, 0]);
    }
}
