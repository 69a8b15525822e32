//! What `cbb erase` has expired of one chain, and what it has still to decide.
//!
//! Unlike retention, an erasure keeps the headers, and neither a receipt nor a release matters to it.

use cbb_format::{Entry, Summary, Timestamp};

use crate::erased_ranges::{ErasedRanges, PendingErasure};
use crate::{ChainExpiry, Verdict};

impl ChainExpiry {
    /// Returns the erased ranges, which can overlap each other.
    pub fn get_erased_ranges(&self) -> &[ErasedRanges] {
        &self.erased_ranges
    }

    /// Returns what each erasure has still to decide.
    pub fn get_pending_erasures(&self) -> &[PendingErasure] {
        &self.pending_erasures
    }

    pub(crate) fn judge_entry_by_erasures(&self, entry: &Entry<'_>, received_at: Timestamp) -> Verdict {
        if self.erased_ranges.iter().any(|ranges| ranges.contains(entry)) {
            Verdict::Expired
        } else if self.pending_erasures.iter().any(|pending| pending.withholds(entry, received_at)) {
            Verdict::Withheld
        } else {
            Verdict::Unexpired
        }
    }

    pub(crate) fn judge_summary_by_erasures(&self, summary: &Summary) -> Verdict {
        if self.erased_ranges.iter().any(|ranges| ranges.may_match(summary)) {
            Verdict::Expired
        } else if self.pending_erasures.iter().any(|pending| pending.may_withhold(summary)) {
            Verdict::Withheld
        } else {
            Verdict::Unexpired
        }
    }

    pub(crate) fn add_erased_ranges(&mut self, added: ErasedRanges) {
        if !added.sequences.is_empty() && !self.erased_ranges.iter().any(|known| known.includes(&added)) {
            self.erased_ranges.retain(|known| !added.includes(known));
            self.erased_ranges.push(added);
        }
    }

    pub(crate) fn set_pending_erasure(&mut self, pending: PendingErasure) {
        self.pending_erasures.retain(|known| known.erasure_id != pending.erasure_id);
        if !pending.sequences.is_empty() {
            self.pending_erasures.push(pending);
            self.pending_erasures.sort_by_key(|pending| pending.erasure_id);
        }
    }
}
