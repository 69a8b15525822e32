//! Finds a zone or a type among the records that a moved robot made in the caller's sites.

use cbb_causality::{ClockPolicy, Interval, Window};
use cbb_format::{SequenceRange, Summary, loss};
use cbb_storage::{SearchInterrupt, StreamIndex};

use crate::lookup::record_search::has_left;
use crate::lookup::window_search::estimate_part_times;

/// Returns whether a record that satisfies `has_name` can have an event from one of `stays`.
pub(crate) fn has_name_in_stays(
    index: &StreamIndex<'_>,
    has_name: impl Fn(&Summary) -> bool,
    stays: &[Window],
    policy: &ClockPolicy,
) -> Result<bool, SearchInterrupt> {
    // This skips a robot's time at another site without visiting each block.
    let can_match = |summary: &Summary| {
        let has_ended = |stay: &Window| !loss::is_declared(summary) && has_left(summary, stay.add_max_delay().to);
        has_name(summary) && stays.iter().any(|stay| summary.received_at >= stay.from && !has_ended(stay))
    };
    let is_in_stay = |(record, [first, last]): (&Summary, [Interval; 2])| {
        // A late event is in the record that declares its span.
        let earliest = first.earliest.saturating_sub_unsigned(loss::get_max_declared_age_ns(record));
        has_name(record) && stays.iter().any(|stay| Interval::new(earliest, last.latest).overlaps(stay.add_max_delay()))
    };
    let mut unsearched = SequenceRange::ALL;
    while let Some(block) = index.find_first_block(unsearched, can_match)? {
        let records = index.split_block(&block).unwrap_or_else(|| vec![Summary::clone(&block)]);
        if index.has_branches()?
            || records.iter().zip(estimate_part_times(index, &block, &records, policy)?).any(is_in_stay)
        {
            return Ok(true);
        }
        unsearched.first = block.range.sequences.last + 1;
    }
    Ok(false)
}
