//! Finds what retention has deleted of a forked chain.
//!
//! An `expired` defect names sequences and no branch, and once the fork itself has expired, any branch can be the trunk.

use cbb_causality::{ChainStatus, Interval, Reason, Window};

use crate::chain::{Branch, Location};

/// Returns each expired span of the sealed `branches` of one chain, with the entry at which it starts.
pub(crate) fn list_expired_spans(branches: &[&Branch], status: &ChainStatus) -> Vec<(Window, Option<Location>)> {
    let mut spans = Vec::new();
    let mut add_span = |start: Option<(&Branch, usize)>, to| {
        let earliest = start.map_or(i64::MIN, |(branch, index)| get_interval(branch, index).earliest);
        let location = start.map(|(branch, index)| branch.locations[index]);
        spans.push((Window { from: earliest.max(status.earliest_event_time), to }, location));
    };
    let is_expired = |first, last| status.explain_absence(first..=last, Reason::Fork) == Reason::Expired;
    for &branch in branches {
        for (index, entry) in
            branch.entries.iter().enumerate().filter(|(_, entry)| !entry.is_linked && entry.sequence > 0)
        {
            let latest = get_interval(branch, index).latest;
            let previous = find_latest_entry(branches, entry.sequence, latest);
            // The entry with the preceding sequence is on another branch, or the two would be linked.
            let last = entry.sequence - 1;
            if is_expired(previous.map_or(0, |(branch, index)| last.min(branch.entries[index].sequence + 1)), last) {
                add_span(previous, latest);
            }
        }
        for indexes in status.find_expired_payloads(&branch.entries) {
            add_span(Some((branch, indexes.start)), get_interval(branch, indexes.end - 1).latest);
        }
    }
    let next_sequence =
        branches.iter().filter_map(|branch| branch.entries.last()).map(|entry| entry.sequence.saturating_add(1)).max();
    if is_expired(next_sequence.unwrap_or(0), u64::MAX) {
        add_span(find_latest_entry(branches, u64::MAX, i64::MAX), status.superseded_at.unwrap_or(i64::MAX));
    }
    spans
}

fn get_interval(branch: &Branch, index: usize) -> Interval {
    branch.timeline.times[index].interval
}

/// Returns the latest entry of `branches` that is before `sequence`, and not certainly after `time`.
fn find_latest_entry<'a>(branches: &[&'a Branch], sequence: u64, time: i64) -> Option<(&'a Branch, usize)> {
    let candidates = branches.iter().filter_map(|&branch| {
        let count = branch.timeline.times.partition_point(|other_time| other_time.interval.earliest <= time);
        Some((branch, branch.entries[..count].partition_point(|entry| entry.sequence < sequence).checked_sub(1)?))
    });
    candidates.max_by_key(|&(branch, index)| (get_interval(branch, index).earliest, branch.entries[index].sequence))
}
