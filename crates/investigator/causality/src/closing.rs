//! Finds, from index summaries, how far a chain must be read after a window for the window to be settled.
//!
//! The search is conservative: the entry at which [`SettledTimes`](crate::SettledTimes) closes the window is never
//! later than the last summary of the result.

use cbb_format::{SourceList, Summary, SummaryFlags, watermark};

use crate::narrowing::is_unclean_restart;
use crate::watermark::subtract_lag;
use crate::{ClockPolicy, EntryTime, Narrowed, Window, estimate_end_times};

/// A chain that has not settled a window within this many summaries stays incomplete.
const MAX_CLOSING_SUMMARIES: usize = 4096;

/// Returns whether `summary` can have an entry by which its boot promises watermarks.
pub fn has_watermark_promise(summary: &Summary) -> bool {
    summary.has_type(SourceList::TYPE) || watermark::find_min_lag_bound_ns(summary).is_some()
}

/// Returns a lower bound on the latest watermark of `summary`, whose first entry has `first_time`.
pub fn bound_watermark(summary: &Summary, first_time: EntryTime) -> Option<i64> {
    watermark::find_min_lag_bound_ns(summary).map(|lag_ns| subtract_lag(first_time, (lag_ns / 1_000_000) as u32))
}

/// What follows the bracket after a window.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Closing {
    /// The summaries after the bracket, up to one that settles the window, that follows a break, or that is the last.
    pub summaries: Vec<Summary>,
    /// Whether the summaries show that the window is settled, and that no events are lost between them.
    pub is_settled: bool,
}

/// Takes the summaries after a bracket one by one, for as long as [`Self::get_next_sequence`] asks for one.
pub struct ClosingSearch<'a> {
    window: Window,
    policy: &'a ClockPolicy,
    /// The summaries that date the bracket, and the bracket.
    earlier: Vec<&'a Summary>,
    /// The summaries after the bracket that are read for their anchors.
    later: Vec<&'a Summary>,
    /// The last boot that is known to promise watermarks.
    promising_boot: Option<u32>,
    has_doubt: bool,
    is_finished: bool,
    closing: Closing,
}

impl<'a> ClosingSearch<'a> {
    /// Starts at the bracket of `narrowed`, which is for `summaries` of one branch.
    /// `last_source_list` is the last summary with a source list before `narrowed.bracketed`.
    pub fn new(
        summaries: &[&'a Summary],
        narrowed: &Narrowed,
        last_source_list: Option<&Summary>,
        window: Window,
        policy: &'a ClockPolicy,
    ) -> Self {
        let needed = narrowed.to_sequence_set();
        let list_needed = |summaries: &[&'a Summary]| {
            Vec::from_iter(summaries.iter().copied().filter(|summary| needed.overlaps(summary.range.sequences)))
        };
        let (earlier, later) = summaries.split_at(narrowed.bracketed.end);
        let run = &summaries[narrowed.bracketed.clone()];
        let mut search = Self {
            window,
            policy,
            earlier: list_needed(earlier),
            later: list_needed(later),
            promising_boot: last_source_list.map(|summary| summary.last.boot),
            has_doubt: false,
            is_finished: run.is_empty(),
            closing: Closing::default(),
        };
        let times = search.estimate_times();
        for (index, (summary, times)) in run.iter().zip(&times[times.len().saturating_sub(run.len())..]).enumerate() {
            if !search.is_finished {
                search.examine_summary(run[..index].last().copied(), summary, *times);
            }
        }
        // No anchor is carried past the next one, so a long window need not be dated again for each summary.
        let boot = run.last().map(|summary| summary.last.boot);
        let is_anchored = |summary: &&Summary| Some(summary.first.boot) == boot && !summary.anchors.is_empty();
        search.earlier.drain(..search.earlier.iter().rposition(is_anchored).unwrap_or(0));
        search
    }

    /// Returns the first sequence that the next summary must reach, or `None` if no further summary is needed.
    pub fn get_next_sequence(&self) -> Option<u64> {
        let is_open = !self.is_finished && self.closing.summaries.len() < MAX_CLOSING_SUMMARIES;
        self.get_last_summary().filter(|_| is_open).map(|summary| summary.range.sequences.last + 1)
    }

    /// Adds the first summary that reaches [`Self::get_next_sequence`]. Any other summary is ignored.
    pub fn add_summary(&mut self, summary: Summary) {
        if self.get_next_sequence().is_none_or(|sequence| summary.range.sequences.last < sequence) {
            return;
        }
        let previous = self.get_last_summary().cloned();
        self.later.retain(|later| later.range.sequences.first > summary.range.sequences.last);
        self.closing.summaries.push(summary.clone());
        let times = self.estimate_times();
        self.examine_summary(previous.as_ref(), &summary, times[times.len() - 1]);
    }

    /// Returns what was found.
    pub fn finish(self) -> Closing {
        self.closing
    }

    fn get_last_summary(&self) -> Option<&Summary> {
        self.closing.summaries.last().or(self.earlier.last().copied())
    }

    /// Returns the bounds of the ends of `earlier` and of the added summaries.
    fn estimate_times(&self) -> Vec<[EntryTime; 2]> {
        let mut summaries = Vec::from_iter(self.earlier.iter().copied().chain(&self.closing.summaries));
        // The clocks of a resent summary that overlaps its predecessor would seem to run backwards.
        let mut next_first = u64::MAX;
        for index in (self.earlier.len().saturating_sub(1)..summaries.len()).rev() {
            match summaries[index].range.sequences {
                sequences if sequences.last >= next_first => drop(summaries.remove(index)),
                sequences => next_first = sequences.first,
            }
        }
        let count = summaries.len();
        let mut times = estimate_end_times(summaries.into_iter().chain(self.later.iter().copied()), self.policy);
        times.truncate(count);
        times
    }

    fn examine_summary(&mut self, previous: Option<&Summary>, summary: &Summary, [first, last]: [EntryTime; 2]) {
        if has_watermark_promise(summary) {
            self.promising_boot = Some(summary.last.boot);
        }
        let follows_break = previous.is_some_and(|previous| {
            previous.range.sequences.last + 1 < summary.range.sequences.first || is_unclean_restart(previous, summary)
        });
        let is_expired = summary.flags.intersects(SummaryFlags::EXPIRED);
        self.has_doubt |= follows_break || is_expired || summary.first.boot != summary.last.boot;
        let is_settled = match self.promising_boot == Some(summary.last.boot) {
            true => bound_watermark(summary, first).is_some_and(|time| time > self.window.to),
            false => last.interval.is_after(self.window.add_max_delay()),
        };
        self.closing.is_settled = is_settled && !self.has_doubt;
        self.is_finished = is_settled
            || (follows_break && first.interval.is_after(self.window))
            || (is_expired && last.interval.is_after(self.window));
    }
}
