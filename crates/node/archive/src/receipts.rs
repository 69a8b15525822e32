//! Dates the records that were received while no two clocks agreed, by the receipt of a later extent.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cbb_format::{Hash, Summary, Timestamp};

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

    /// Returns the receipt of `summary`, or a later extent's if that is unconfirmed. Without one it
    /// returns `Timestamp::MAX`, so nothing expires.
    pub fn get_receipt(&self, summary: &Summary) -> Timestamp {
        let find_later = || match self {
            Self::BySequence(receipts) => receipts.range(summary.range.sequences.last..).next().map(|(_, time)| *time),
            Self::ByHash(receipts) => receipts.get(&summary.range.last_hash).copied(),
        };
        get_confirmed(summary).or_else(find_later).unwrap_or(Timestamp::MAX)
    }
}

fn get_confirmed(summary: &Summary) -> Option<Timestamp> {
    (summary.received_at != Timestamp::MAX).then_some(summary.received_at)
}
