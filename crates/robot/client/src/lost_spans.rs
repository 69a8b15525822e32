//! The spans of the monotonic clock in which the chain is incomplete because a source or the recorder had failed.

use serde::{Deserialize, Serialize};

/// Beyond this count, the shortest span is forgotten. An event in that span then reads as a contradicted watermark.
const MAX_SPAN_COUNT: usize = 64;

/// Disjoint closed intervals, in the order of their last change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostSpans(Vec<[u64; 2]>);

impl LostSpans {
    pub fn add_span(&mut self, mut start_time: u64, mut end_time: u64) {
        if start_time >= end_time {
            return;
        }
        let is_adjacent = move |span: &mut [u64; 2]| span[0] <= end_time && start_time <= span[1];
        for [start, end] in self.0.extract_if(.., is_adjacent) {
            (start_time, end_time) = (start_time.min(start), end_time.max(end));
        }
        if self.0.len() >= MAX_SPAN_COUNT {
            let shortest = self.0.iter().min_by_key(|[start, end]| end.saturating_sub(*start)).copied();
            self.0.retain(|span| Some(*span) != shortest);
        }
        self.0.push([start_time, end_time]);
    }

    /// Whether one span contains the times from `earliest` to `latest`.
    pub fn contains_times(&self, earliest: i64, latest: u64) -> bool {
        u64::try_from(earliest).is_ok_and(|time| self.0.iter().any(|&[start, end]| start <= time && latest <= end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joins_adjacent_spans_and_keeps_a_long_span_among_many_short_ones() {
        let mut spans = LostSpans::default();
        [[100, 200], [300, 400], [200, 300]].into_iter().for_each(|[start, end]| spans.add_span(start, end));
        (1..1000).for_each(|index| spans.add_span(index * 1000, index * 1000 + 10));
        assert_eq!(spans.0.len(), MAX_SPAN_COUNT);
        assert!(spans.contains_times(100, 400) && spans.contains_times(999_000, 999_010));
        assert!(!spans.contains_times(99, 400) && !spans.contains_times(100, 401) && !spans.contains_times(-1, 100));
    }
}
