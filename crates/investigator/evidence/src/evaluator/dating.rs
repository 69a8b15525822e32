//! Decides whether an unread anchor can change the time bounds of some entries.

use cbb_causality::AnomalyCause;
use cbb_format::SequenceRange;

use super::Feature;
use super::stream_view::StreamView;
use crate::chain::Branch;

impl StreamView<'_> {
    /// Requests what the time bounds of the loaded entries among `sequences` depend on.
    pub fn request_clocks(&mut self, sequences: SequenceRange) {
        let ends = self.branches.iter().filter_map(|branch| {
            let indexes = branch.find_indexes(sequences);
            (!indexes.is_empty()).then(|| [indexes.start, indexes.end - 1].map(|index| branch.entries[index].sequence))
        });
        let Some([first, last]) = ends.reduce(|left, right| [left[0].min(right[0]), left[1].max(right[1])]) else {
            return;
        };
        let sequences = SequenceRange::new(first, last);
        if !self.is_dated(sequences) && !self.trunk.is_some_and(|trunk| self.has_final_bounds(trunk, sequences)) {
            self.add_undated(sequences);
        }
    }

    /// Returns whether anchors of their own boot enclose `sequences`, and nothing unread lies between that can date them.
    ///
    /// An anchor is never carried past the next one, but the bounds of that one's entry are, by chain order. So the
    /// enclosing anchors must be certainly before and certainly after `sequences`.
    fn has_final_bounds(&self, trunk: &Branch, sequences: SequenceRange) -> bool {
        let indexes = trunk.find_indexes(sequences);
        let (first_index, last_index) = (indexes.start, indexes.end - 1);
        let (get_time, get_boot) =
            (|index: usize| trunk.timeline.times[index].interval, |index: usize| trunk.entries[index].boot);
        let (earlier, later) = self.anchors.split_at(self.anchors.partition_point(|&anchor| anchor <= sequences.first));
        let mut earlier = earlier.iter().rev().filter_map(|&sequence| trunk.search(sequence));
        let Some(before) = earlier.find(|&index| get_time(index).latest <= get_time(first_index).earliest) else {
            return false;
        };
        let later = later[later.partition_point(|&candidate| candidate < sequences.last)..].iter();
        let mut later = later.filter_map(|&sequence| trunk.search(sequence));
        let after = later.find(|&index| get_time(index).earliest >= get_time(last_index).latest);
        // Without a later anchor, the rest of the stream must have none, and no other boot.
        let end = after.map_or(u64::MAX, |index| trunk.entries[index].sequence);
        get_boot(before) == get_boot(after.unwrap_or(trunk.entries.len() - 1))
            && trunk.timeline.anomalies.iter().all(|anomaly| anomaly.cause == AnomalyCause::WallClock)
            && self.list_unsearched(Feature::Anchor, trunk.entries[before].sequence, sequences.first).is_empty()
            && self.list_unsearched(Feature::Anchor, sequences.last, end).is_empty()
    }
}
