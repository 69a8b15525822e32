//! Finds the later entries that declare a loss in a window.

use cbb_format::system::SystemEvent;
use cbb_format::{
    ClockReading, DecodedSegment, Segment, SequenceRange, SequenceSet, StoredRecord, Summary, Timestamp, loss,
};

use crate::search::{Node, Order};
use crate::{SearchInterrupt, StreamIndex};

/// A declared age is extended by one part in this many, which exceeds the drift bound.
const DRIFT_DIVISOR: u64 = 1000;
/// Added to it for the round trips of the anchors that date the declaration.
const MARGIN_NS: u64 = 10_000_000_000;
/// The most bytes that are read at once for the boot counts of losses.
const MAX_READ_BYTES: usize = 4 << 20;

/// Returns the bound of the age, and any first boot, of each loss that `record` declares; `None` if it cannot be decoded.
fn list_declared_limits(record: &StoredRecord) -> Option<Vec<(u64, Option<u32>)>> {
    let mut decoded = DecodedSegment::default();
    decoded.decode(&Segment::parse(record.segment.clone()).ok()?).ok()?;
    let limits = decoded.get_system_events().iter().filter_map(|(row, event)| match *event {
        SystemEvent::Loss { max_age_ns, boot_count, .. } => {
            Some((max_age_ns, loss::find_first_boot(decoded.get_header(*row).boot, boot_count)))
        }
        _ => None,
    });
    Some(limits.collect())
}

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

    /// Returns whether the records of `sequences` can declare a loss for whose bound of the age and first boot
    /// `predicate` holds. No summary has that boot, so this is true of every record that is not readable locally.
    pub fn can_declare_loss(
        &self,
        sequences: SequenceRange,
        predicate: impl Fn(u64, Option<u32>) -> bool,
    ) -> Result<bool, SearchInterrupt> {
        let records = self.read_local_records(&SequenceSet::from_iter([sequences]), MAX_READ_BYTES)?;
        let Some(records) = records.filter(|records| !records.is_empty()) else { return Ok(true) };
        Ok(records.iter().filter(|record| loss::is_declared(record.get_summary())).any(|record| {
            record.is_tombstone()
                || list_declared_limits(record)
                    .is_none_or(|limits| limits.into_iter().any(|(age_ns, first_boot)| predicate(age_ns, first_boot)))
        }))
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
        // The boots of different branches say nothing about each other.
        let has_branches = self.has_branches()?;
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
            let reaches_end = |age_ns, first_boot: Option<u32>| {
                age_ns == max_age_ns && first_boot.is_none_or(|first_boot| first_boot <= end.boot)
            };
            let mut rest = later;
            while let Some(block) = self.find_first_block(rest, is_relevant)? {
                let parts = self.split_block(&block).unwrap_or_else(|| vec![Summary::clone(&block)]);
                for part in parts.iter().filter(|part| is_relevant(part)) {
                    let sequences = part.range.sequences;
                    if has_branches || part.first.boot <= end.boot || self.can_declare_loss(sequences, reaches_end)? {
                        records.push(sequences);
                    }
                }
                rest.first = block.range.sequences.last + 1;
            }
        }
        records.sort_unstable();
        Ok(records)
    }
}
