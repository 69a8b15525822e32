//! Dates the records that were received while no two clocks agreed: by the receipt of a later extent, or by
//! the time at which they were first written to an extent.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cbb_format::{Hash, NANOSECONDS_PER_SECOND, Summary, Timestamp};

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

/// The confirmed receipts of one stream's extents, keyed by the entries that they date.
#[derive(Debug)]
pub(crate) enum LaterReceipts {
    /// Without a fork, an extent dates every entry up to its last sequence number.
    BySequence(BTreeMap<u64, Timestamp>),
    /// With a fork, it dates only the entries that it descends from. The store's branch numbers do not show
    /// those, because a record that arrives before its predecessor can be assigned to another branch.
    ByHash(BTreeMap<Hash, Timestamp>),
}

impl LaterReceipts {
    pub fn new(mut extents: Vec<&Summary>, is_forked: bool) -> Self {
        if !is_forked {
            let confirmed = extents.iter().filter(|extent| extent.received_at != Timestamp::MAX);
            return Self::BySequence(confirmed.map(|it| (it.range.sequences.last, it.received_at)).collect());
        }
        extents.sort_by_key(|extent| Reverse(extent.range.sequences.first));
        let mut receipts = BTreeMap::new();
        for extent in extents {
            if let Some(receipt) = get_confirmed(extent).or_else(|| receipts.get(&extent.range.last_hash).copied()) {
                receipts.insert(extent.range.previous_hash, receipt);
            }
        }
        Self::ByHash(receipts)
    }

    /// Returns the receipt of `summary`. If that is unconfirmed, it returns the earlier of a later extent's
    /// receipt and the date in `policy_tag`, and without either `Timestamp::MAX`, so nothing expires.
    pub fn get_receipt(&self, summary: &Summary, policy_tag: u64) -> Timestamp {
        let find_later = || match self {
            Self::BySequence(receipts) => receipts.range(summary.range.sequences.last..).next().map(|(_, time)| *time),
            Self::ByHash(receipts) => receipts.get(&summary.range.last_hash).copied(),
        };
        get_confirmed(summary).unwrap_or_else(|| find_later().unwrap_or(Timestamp::MAX).min(decode_date(policy_tag)))
    }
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
