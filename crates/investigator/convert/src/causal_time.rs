//! One timestamp per event, for tools that order events by time.

use cbb_evidence::{Answer, Event, Interval};
use cbb_spill::SpillVec;

/// Returns a time for each listed event, in units of `unit_ns` since the Unix epoch.
///
/// It is the event's `earliest`, raised where necessary to one unit after its predecessor in the
/// answer. Sorting by it therefore reproduces the causal order. A retained event from before the window is
/// moved to the start of the others, so that a value of last month does not stretch the file to a month.
pub(crate) fn assign_causal_times(answer: &Answer, unit_ns: u64) -> SpillVec<u64> {
    let (window_start, is_state) =
        (get_window_start(answer), |event: &Event<'_>| event.is_retained() && event.is_context());
    let other_starts = answer.events().filter(|event| !is_state(event)).map(|event| event.interval().earliest);
    let start = other_starts.filter(|time| *time > 0).fold(window_start, i64::min);
    let move_state = |event: Event<'_>| match event.interval() {
        Interval { earliest, latest } if is_state(&event) => Interval::new(earliest.max(start), latest.max(start)),
        interval => interval,
    };
    assign_increasing_times(answer.events().map(move_state), window_start, unit_ns)
}

/// Returns the start of the window, or for a path proof the first known bound of its steps.
pub(crate) fn get_window_start(answer: &Answer) -> i64 {
    let bounds = answer.events().flat_map(|event| [event.interval().earliest, event.interval().latest]);
    let find_first_bound = || bounds.filter(|time| (1..i64::MAX).contains(time)).min().unwrap_or(0);
    crate::encoder::get_coverage(answer).map_or_else(find_first_bound, |summary| summary.from)
}

fn assign_increasing_times(
    intervals: impl Iterator<Item = Interval>,
    window_start: i64,
    unit_ns: u64,
) -> SpillVec<u64> {
    let mut next_time = 0;
    let assign_time = |Interval { earliest, latest }| {
        let time_ns = if earliest > 0 { earliest } else { window_start.min(latest).max(0) };
        let time = (time_ns as u64).div_ceil(unit_ns).max(next_time);
        next_time = time + 1;
        time
    };
    intervals.map(assign_time).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raises_effect_whose_interval_starts_before_its_cause() {
        let intervals = [(500, 600), (100, 900), (500, 900), (700, 900)].map(|(from, to)| Interval::new(from, to));
        assert_eq!(assign_increasing_times(intervals.into_iter(), 0, 1), [500, 501, 502, 700]);
        assert_eq!(assign_increasing_times(intervals.into_iter(), 0, 300), [2, 3, 4, 5]);
    }

    #[test]
    fn replaces_missing_lower_bound_with_window_start() {
        let intervals = [Interval::new(i64::MIN, 40), Interval::UNBOUNDED];
        assert_eq!(assign_increasing_times(intervals.into_iter(), 100, 1), [40, 100]);
        assert_eq!(assign_increasing_times(intervals.into_iter(), -5, 1), [0, 1]);
    }
}
