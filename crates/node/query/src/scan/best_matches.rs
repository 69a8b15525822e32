//! The first matches of a search with a limit, and how many of them are in the same positions as if all matches were loaded.
//!
//! The causal sort emits the smallest interval next, unless that entry waits for a possible ancestor. An entry waits only
//! for those with a smaller `hlc` whose `earliest` is not after its `latest`.

use std::collections::BTreeMap;

use cbb_evidence::{Event, EventId, Interval};
use cbb_format::StreamKey;

use super::messages::Match;

/// The least quota of matches for one stream. The quota is half of the limit if that is more. It keeps one stream with
/// wide intervals from displacing the matches of all other streams.
const MIN_STREAM_QUOTA: usize = 1 << 14;

/// The matches with the smallest ranks.
#[derive(Default)]
pub(crate) struct BestMatches {
    /// In the order of the list.
    pub(crate) matches: Vec<Match>,
    pub(crate) limit: usize,
    pub(crate) is_newest_first: bool,
    /// In an ascending list, a lower bound on the `hlc` of every other match.
    min_omitted_hlc: Option<u64>,
    /// Each stream that has filled its quota, with the sequence of its last match in the list.
    full_streams: BTreeMap<StreamKey, u64>,
}

/// The start of a list that no omitted match can change.
pub(crate) struct ExactPrefix {
    pub(crate) length: usize,
    /// The index of the first match that cannot be ordered against the omitted ones.
    pub(crate) uncertain_index: Option<usize>,
}

impl BestMatches {
    pub(crate) fn new(limit: usize, is_newest_first: bool) -> Self {
        Self { limit, is_newest_first, ..Self::default() }
    }

    /// Adds `matches`. The scan that found them has skipped entries from `min_skipped_hlc` on.
    pub(super) fn add_matches(&mut self, matches: Vec<Match>, min_skipped_hlc: Option<u64>) {
        self.min_omitted_hlc = self.min_omitted_hlc.into_iter().chain(min_skipped_hlc).min();
        if matches.is_empty() {
            return;
        }
        let is_newest_first = self.is_newest_first;
        let get_position =
            |found: &Match| (found.stream, if is_newest_first { !found.sequence } else { found.sequence });
        self.matches.extend(matches);
        // The bounds of an unanchored boot depend on the loaded receipts, which must not put an entry before its predecessor.
        self.matches.sort_by_key(get_position);
        for chain in
            self.matches.chunk_by_mut(|left, right| left.stream == right.stream && !left.is_forked && !right.is_forked)
        {
            (1..chain.len()).for_each(|index| chain[index].rank = chain[index].rank.max(chain[index - 1].rank));
        }
        self.matches.sort_by_key(|found| found.rank);
        let (quota, mut stream_counts, mut kept_count) = (MIN_STREAM_QUOTA.max(self.limit / 2), BTreeMap::new(), 0);
        self.full_streams.clear();
        self.matches.retain(|found| {
            let stream_count = stream_counts.entry(found.stream).or_insert(0);
            if kept_count == self.limit || *stream_count == quota {
                self.min_omitted_hlc = Some(self.min_omitted_hlc.unwrap_or(u64::MAX).min(found.hlc));
                return false;
            }
            (kept_count, *stream_count) = (kept_count + 1, *stream_count + usize::from(!found.is_forked));
            self.full_streams.extend((*stream_count == quota).then_some((found.stream, found.sequence)));
            true
        });
    }

    /// Returns the rank of the match that a better one would replace, if there are `limit` of them.
    pub(super) fn get_max_rank(&self) -> Option<i64> {
        Some(self.matches.get(self.limit.checked_sub(1)?)?.rank)
    }

    /// Returns the sequence beyond which the list takes no match of `stream`, if that stream has filled its quota.
    pub(super) fn get_stream_end(&self, stream: &StreamKey) -> Option<u64> {
        self.full_streams.get(stream).copied()
    }

    /// Returns whether matches can have been omitted.
    pub(crate) fn is_truncated(&self) -> bool {
        self.get_max_rank().is_some() || !self.full_streams.is_empty()
    }

    /// `events` are the loaded matches, in the order of the list.
    pub(crate) fn find_exact_prefix(&self, events: &[Event<'_>]) -> ExactPrefix {
        let scanned_time = self.get_max_rank().map(|rank| if self.is_newest_first { !rank } else { rank });
        let reaches_unscanned_time = |event: &Event<'_>| {
            let Interval { earliest, latest } = event.entry_interval();
            scanned_time.is_some_and(|time| match self.is_newest_first {
                true => earliest <= time,
                false => {
                    earliest >= time || (latest >= time && self.min_omitted_hlc.is_some_and(|hlc| event.hlc() > hlc))
                }
            })
        };
        let find_stream_end = |stream: &StreamKey| {
            let is_in_stream = |event: &Event<'_>| (event.chain(), event.get_class()) == (stream.chain, stream.class);
            events.iter().rposition(is_in_stream).unwrap_or(0)
        };
        let stream_ends = self.full_streams.keys().map(find_stream_end);
        let Some(mut index) = stream_ends.chain(events.iter().position(reaches_unscanned_time)).min() else {
            return ExactPrefix { length: events.len(), uncertain_index: None };
        };
        let mut length = index;
        if self.is_newest_first {
            index = scanned_time.and_then(|time| find_delayed_citation(&events[..index], time)).unwrap_or(index);
            // The sort emitted the rest of the list first. Its state is known again once it emits a larger key than all of those.
            let max_key = events[index..].iter().map(get_sort_key).max();
            length = events[..index]
                .iter()
                .rposition(|event| Some(get_sort_key(event)) > max_key)
                .map_or(0, |last| last + 1);
        }
        ExactPrefix { length, uncertain_index: Some(index) }
    }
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
