//! Decides how many of a search's loaded matches are listed in the same positions as if all matches were loaded.
//!
//! The causal sort emits the smallest interval next, unless that entry waits for a possible ancestor. An entry waits only
//! for those whose `earliest` is not after its `latest`, and for no later entry of another chain than for its first remaining one.

use cbb_evidence::Event;
use cbb_format::StreamKey;

use crate::scan::BestMatches;

/// The start of a list that no match beyond the candidates can change.
pub(crate) struct ExactPrefix {
    pub(crate) length: usize,
    /// The index of the first match that cannot be ordered against those beyond the candidates.
    pub(crate) uncertain_index: Option<usize>,
}

/// `events` are the matches among `candidates`, in the order of the list.
pub(crate) fn find_exact_prefix(events: &[Event<'_>], candidates: &BestMatches) -> ExactPrefix {
    let scanned_time = candidates.get_worst_match().map(|found| found.time);
    let reaches_unscanned_time = |event: &Event<'_>| {
        let interval = event.entry_interval();
        scanned_time.is_some_and(|time| match candidates.is_newest_first {
            true => interval.earliest <= time,
            false => interval.latest >= time,
        })
    };
    let find_stream_end = |stream: StreamKey| {
        let is_in_stream = |event: &Event<'_>| (event.chain(), event.get_class()) == (stream.chain, stream.class);
        events.iter().rposition(is_in_stream).unwrap_or(0)
    };
    let stream_ends = candidates.list_full_streams().into_keys().map(find_stream_end);
    let Some(index) = stream_ends.chain(events.iter().position(reaches_unscanned_time)).min() else {
        return ExactPrefix { length: events.len(), uncertain_index: None };
    };
    let mut length = index;
    if candidates.is_newest_first {
        // The sort emitted the rest of the list first. Its state is known again once it emits a larger key than all of those.
        let get_key = |event: &Event<'_>| (event.entry_interval(), event.id());
        let max_key = events[index..].iter().map(get_key).max();
        length = events[..index].iter().rposition(|event| Some(get_key(event)) > max_key).map_or(0, |last| last + 1);
    }
    ExactPrefix { length, uncertain_index: Some(index) }
}
