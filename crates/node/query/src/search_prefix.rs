//! Decides how many of a search's loaded matches are listed in the same positions as if all matches were loaded.
//!
//! The causal sort emits the smallest interval next, unless that entry waits for a possible ancestor. An entry waits only
//! for those with a smaller `hlc` whose `earliest` is not after its `latest`.

use cbb_evidence::{Event, EventId, Interval};
use cbb_format::StreamKey;

use crate::scan::BestMatches;

/// The start of a list that no match beyond the candidates can change.
pub(crate) struct ExactPrefix {
    pub(crate) length: usize,
    /// The index of the first match that cannot be ordered against those beyond the candidates.
    pub(crate) uncertain_index: Option<usize>,
}

/// `events` are the matches among `candidates`, in the order of the list. If those are the first matches,
/// no other has a smaller `hlc` than `min_omitted_hlc`.
pub(crate) fn find_exact_prefix(events: &[Event<'_>], candidates: &BestMatches, min_omitted_hlc: u64) -> ExactPrefix {
    let scanned_time = candidates.get_worst_match().map(|found| found.time);
    let reaches_unscanned_time = |event: &Event<'_>| {
        let Interval { earliest, latest } = event.entry_interval();
        scanned_time.is_some_and(|time| match candidates.is_newest_first {
            true => earliest <= time,
            false => earliest >= time || (latest >= time && event.hlc() > min_omitted_hlc),
        })
    };
    let find_stream_end = |stream: StreamKey| {
        let is_in_stream = |event: &Event<'_>| (event.chain(), event.get_class()) == (stream.chain, stream.class);
        events.iter().rposition(is_in_stream).unwrap_or(0)
    };
    let stream_ends = candidates.list_full_streams().into_keys().map(find_stream_end);
    let Some(mut index) = stream_ends.chain(events.iter().position(reaches_unscanned_time)).min() else {
        return ExactPrefix { length: events.len(), uncertain_index: None };
    };
    let mut length = index;
    if candidates.is_newest_first {
        index = scanned_time.and_then(|time| find_delayed_citation(&events[..index], time)).unwrap_or(index);
        // The sort emitted the rest of the list first. Its state is known again once it emits a larger key than all of those.
        let max_key = events[index..].iter().map(get_sort_key).max();
        length = events[..index].iter().rposition(|it| Some(get_sort_key(it)) > max_key).map_or(0, |last| last + 1);
    }
    ExactPrefix { length, uncertain_index: Some(index) }
}

fn get_sort_key(event: &Event<'_>) -> (Interval, EventId) {
    (event.entry_interval(), event.id())
}

/// Returns the index of the first of the descending `events` that can have waited only because it cites an omitted match.
/// It then waits for every entry whose `hlc` is not above the token's, and so lags behind `scanned_time`.
fn find_delayed_citation(events: &[Event<'_>], scanned_time: i64) -> Option<usize> {
    let is_unscanned = |hlc: u64| i128::from(hlc) <= i128::from(scanned_time);
    let (mut max_key, mut max_lagging_key, mut delayed_index) = (None, None, None);
    for (index, event) in events.iter().enumerate().rev() {
        let key = Some(get_sort_key(event));
        if key < max_lagging_key && event.citations().any(|citation| is_unscanned(citation.token.hlc)) {
            delayed_index = Some(index);
        }
        max_key = max_key.max(key);
        if is_unscanned(event.hlc()) {
            max_lagging_key = max_key;
        }
    }
    delayed_index
}
