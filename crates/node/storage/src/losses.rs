//! Finds the later entries that declare a loss in a window.

use cbb_format::{ClockReading, SequenceRange, Summary, Timestamp, loss};

use crate::index::{Node, Order};
use crate::{SearchInterrupt, StreamIndex};

/// A declared age is extended by one part in this many, which exceeds the drift bound.
const DRIFT_DIVISOR: u64 = 1000;
/// Added to it for the round trips of the anchors that date the declaration.
const MARGIN_NS: u64 = 10_000_000_000;

impl StreamIndex<'_> {
    /// Returns the sequence after which a beacon shows that a loss with an age of up to `max_age_ns` began after `to`.
    pub fn find_last_declaring_sequence(
        &self,
        first: u64,
        max_age_ns: u64,
        to: Timestamp,
    ) -> Result<u64, SearchInterrupt> {
        let later = SequenceRange::new(first, SequenceRange::ALL.last);
        let deadline = to.saturating_add_unsigned(max_age_ns.saturating_add(max_age_ns / DRIFT_DIVISOR + MARGIN_NS));
        let block = self.0.find(later, Order::Ascending, |node: &Node| node.get_times().latest_beacon > deadline)?;
        Ok(block.map_or(later.last, |node| node.get_sequences().last))
    }

    /// Returns the records from sequence `first` on that can declare a loss which began by the time `to`.
    /// `end` has the clocks of an entry after that time, or of the last one.
    pub fn find_losses(
        &self,
        first: u64,
        end: ClockReading,
        to: Timestamp,
    ) -> Result<Vec<SequenceRange>, SearchInterrupt> {
        let (later, mut records) = (SequenceRange::new(first, SequenceRange::ALL.last), Vec::new());
        if self.find_first_block(later, loss::is_declared)?.is_none() {
            return Ok(records);
        }
        for (entry_type, max_age_ns) in loss::iter_types() {
            let has_type = |summary: &Summary| summary.types.contains(&entry_type);
            if self.find_first_block(later, has_type)?.is_none() {
                continue;
            }
            // The monotonic clock of another boot says nothing, so only a beacon shows that its losses began later.
            let last_early = self.find_last_declaring_sequence(first, max_age_ns, to)?;
            let is_relevant = |summary: &Summary| {
                let ClockReading { boot, monotonic_time, .. } = summary.first;
                let is_in_boot = boot < end.boot
                    || (boot == end.boot && monotonic_time.saturating_sub(end.monotonic_time) <= max_age_ns);
                has_type(summary)
                    && (is_in_boot || (summary.last.boot > end.boot && summary.range.sequences.first <= last_early))
            };
            let mut rest = later;
            while let Some(block) = self.find_first_block(rest, is_relevant)? {
                let parts = self.split_block(&block).unwrap_or_else(|| vec![Summary::clone(&block)]);
                records.extend(parts.iter().filter(|part| is_relevant(part)).map(|part| part.range.sequences));
                rest.first = block.range.sequences.last + 1;
            }
        }
        records.sort_unstable();
        Ok(records)
    }
}
