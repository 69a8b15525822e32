//! Finds the time up to which each prefix of a chain has all events.

use std::collections::BTreeSet;

use crate::{ChainEntry, ClockPolicy, EntryKind, EntryTime, Window};

const MILLISECOND_NS: i64 = 1_000_000;

/// Returns the lower bound on the true time `lag_ms` before an entry that has `time`.
pub(crate) fn subtract_lag(time: EntryTime, lag_ms: u32) -> i64 {
    ClockPolicy::carry_back(time.interval, i64::from(lag_ms) * MILLISECOND_NS).earliest
}

/// One watermark entry.
struct LoadedWatermark {
    index: usize,
    /// The boot of the entry, and the monotonic time that the entry states.
    position: (u32, i64),
    /// A lower bound on the true time of `position`.
    time: i64,
}

/// The settled time of each of the sealed entries of one branch.
///
/// Every event before the settled time of an entry precedes that entry in the chain, or lies in a missing span that
/// ends by that entry. So a hole, an unclean restart or the open end makes the chain incomplete from the settled time
/// of the entry before it. In a boot that promises watermarks, only a watermark advances that time.
pub struct SettledTimes<'a> {
    entries: &'a [ChainEntry],
    times: &'a [EntryTime],
    /// How long before its entry an event of a boot without watermarks counts as unsettled.
    delay_margin_ns: i64,
    /// The boots that have a source list or a watermark.
    promising_boots: BTreeSet<u32>,
    /// Each index from which the settled time is at least the given one. Both ascend.
    steps: Vec<(usize, i64)>,
    /// In ascending order of index and of position.
    watermarks: Vec<LoadedWatermark>,
}

impl<'a> SettledTimes<'a> {
    /// `times` are the bounds of `entries`. `delay_margin_ns` applies only to boots without watermarks.
    pub fn new(entries: &'a [ChainEntry], times: &'a [EntryTime], delay_margin_ns: i64) -> Self {
        let promises =
            entries.iter().filter(|entry| matches!(entry.kind, EntryKind::Sources | EntryKind::Watermark { .. }));
        let promising_boots = promises.map(|entry| entry.boot).collect();
        let mut settled =
            Self { entries, times, delay_margin_ns, promising_boots, steps: Vec::new(), watermarks: Vec::new() };
        for (index, entry) in entries.iter().enumerate() {
            let previous = index.checked_sub(1).map(|previous| &entries[previous]);
            if previous.is_none_or(|previous| !entry.is_linked || entry.follows_unclean_end(previous)) {
                // The missing span that ends at this entry names all earlier time.
                settled.add_step(index, times[index].interval.earliest);
            } else if previous.is_some_and(|previous| previous.boot != entry.boot) {
                settled.add_step(index, settled.get_time(index - 1));
            }
            if let EntryKind::Watermark { lag_ms } = entry.kind {
                let time = subtract_lag(times[index], lag_ms);
                let position = (entry.boot, entry.monotonic_time.saturating_sub(i64::from(lag_ms) * MILLISECOND_NS));
                settled.add_step(index, time);
                if settled.watermarks.last().is_none_or(|last| last.position < position) {
                    settled.watermarks.push(LoadedWatermark { index, position, time });
                }
            }
        }
        settled
    }

    fn add_step(&mut self, index: usize, time: i64) {
        if self.steps.last().is_none_or(|&(_, last_time)| last_time < time) {
            self.steps.push((index, time));
        }
    }

    /// Returns the settled time of the entry at `index`.
    pub fn get_time(&self, index: usize) -> i64 {
        let step_count = self.steps.partition_point(|&(first_index, _)| first_index <= index);
        let step_time = self.steps[..step_count].last().map_or(i64::MIN, |&(_, time)| time);
        let entry = &self.entries[index];
        if self.promising_boots.contains(&entry.boot) {
            return step_time;
        }
        let has_ended = matches!(entry.kind, EntryKind::Shutdown | EntryKind::Genesis);
        let margin_ns = if has_ended { 0 } else { self.delay_margin_ns };
        step_time.max(self.times[index].interval.earliest.saturating_sub(margin_ns))
    }

    /// Returns the index of the first entry whose settled time is after `window`.
    pub fn find_closing_index(&self, window: Window) -> Option<usize> {
        let first = self.times.partition_point(|time| !time.interval.is_after(window));
        (first..self.entries.len()).find(|&index| self.get_time(index) > window.to)
    }

    /// Returns, for each boot from the last entry before `window` to the entry that closes `window`, whether that
    /// boot promises watermarks. Boot 0 of an enrolment only creates the chain, and does not count. That of a run
    /// which starts a chain counts with `includes_first_run`.
    pub fn list_promises(&self, window: Window, includes_first_run: bool) -> impl Iterator<Item = bool> {
        let start = self.times.partition_point(|time| time.interval.is_before(window)).saturating_sub(1);
        let end = self.find_closing_index(window).map_or(self.entries.len(), |index| index + 1);
        let boots = self.entries[start..end].chunk_by(|left, right| left.boot == right.boot).map(|group| group[0].boot);
        boots
            .filter(move |&boot| boot > 0 || (includes_first_run && self.promising_boots.contains(&0)))
            .map(|boot| self.promising_boots.contains(&boot))
    }

    /// Returns the time of the last watermark that is not contradicted by the loss which the entry at `index` declares
    /// from `start_monotonic_time`. The loss began no earlier, however wide the bounds of its own entry are.
    pub(crate) fn find_watermark_before_loss(&self, index: usize, start_monotonic_time: i64) -> Option<i64> {
        // The lag and the age are both rounded to milliseconds.
        let start = (self.entries[index].boot, start_monotonic_time.saturating_add(MILLISECOND_NS));
        let count = self.watermarks.partition_point(|watermark| watermark.index < index && watermark.position <= start);
        // If an earlier boot read another clock, every positive reading of this one is later than all of that boot.
        self.watermarks[..count]
            .iter()
            .rfind(|watermark| watermark.position.1 <= start.1)
            .map(|watermark| watermark.time)
    }
}
