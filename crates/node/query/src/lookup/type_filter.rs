//! Skips the records that have no selected type, by their summaries (`journal/decisions/type-filter.md`).
//!
//! A skipped record lies between two records that it continues without a restart, a loss or an unmerged
//! citation. So it cannot change the coverage, and `hlc` orders the entries on its two sides.

use cbb_causality::{ClockPolicy, Narrowed, TimeBasis, Window, estimate_end_times};
use cbb_evidence::SkippedEntries;
use cbb_format::{NameHash, Summary, SummaryFlags};
use cbb_storage::StreamIndex;

use crate::lookup::window_search::{Block, list_summaries};

/// A replica's side of the filter.
pub(crate) struct TypeFilter<'a> {
    pub(crate) types: &'a [NameHash],
    pub(crate) window: Window,
    pub(crate) policy: &'a ClockPolicy,
}

impl TypeFilter<'_> {
    /// Like [`Self::find_skippable`], and reads the metadata only of the blocks that cannot be skipped whole.
    pub(crate) fn find_skippable_in_blocks(
        &self,
        index: &StreamIndex<'_>,
        blocks: &[Block],
        narrowed: &Narrowed,
    ) -> SkippedEntries {
        let whole = self.find_skippable(&list_summaries(blocks), narrowed).sequences;
        let (mut parts, mut bracketed) = (Vec::new(), 0..0);
        for (block_index, block) in blocks.iter().enumerate() {
            if block_index == narrowed.bracketed.start {
                bracketed.start = parts.len();
            }
            match narrowed.bracketed.contains(&block_index) && !whole.covers(block.get_summary().range.sequences) {
                true => parts.extend(block.split(index)),
                false => parts.push(block.get_summary().clone()),
            }
            if block_index < narrowed.bracketed.end {
                bracketed.end = parts.len();
            }
        }
        self.find_skippable(&Vec::from_iter(&parts), &Narrowed { bracketed, ..narrowed.clone() })
    }

    /// Returns the entries of the bracketed `summaries` on which no listed event, interval or verdict depends.
    fn find_skippable(&self, summaries: &[&Summary], narrowed: &Narrowed) -> SkippedEntries {
        // Summaries that are not read contribute no bounds.
        let (needed, bracketed) = (narrowed.to_sequence_set(), narrowed.bracketed.clone());
        let list_read = |summaries: &[_]| {
            Vec::<&Summary>::from_iter(
                summaries.iter().copied().filter(|summary: &&Summary| needed.covers(summary.range.sequences)),
            )
        };
        let (before, run) = (list_read(&summaries[..bracketed.start]), &summaries[bracketed.clone()]);
        let read = [&before, run, &list_read(&summaries[bracketed.end..])].concat();
        let times = &estimate_end_times(read.iter().copied(), self.policy)[before.len()..][..run.len()];

        let last_pose_index = (0..run.len())
            .rfind(|&index| run[index].bounds.is_some() && times[index][1].interval.is_before(self.window));
        let can_skip = SkippedEntries::list_skippable(run, false);
        let is_skippable = |&index: &usize| {
            let summary = run[index];
            let has_type = |name: &NameHash| summary.types.contains(name);
            // The answer has the last pose before the window, also of each vehicle of a bridge.
            let can_have_last_pose = summary.bounds.is_some()
                && times[index][0].interval.earliest < self.window.from
                && (Some(index) >= last_pose_index || !summary.subjects.is_empty());
            !self.types.iter().any(has_type)
                && !summary.flags.intersects(SummaryFlags::RETAINED)
                && !can_have_last_pose
                && times[index].iter().all(|time| time.basis == TimeBasis::Estimated)
                && can_skip[index]
        };
        let mut skipped = SkippedEntries::default();
        for index in (1..run.len().saturating_sub(1)).filter(is_skippable) {
            skipped.add_summary(run[index], times[index][1].interval.latest);
        }
        skipped
    }
}

#[cfg(test)]
mod tests {
    use cbb_causality::narrow_window;
    use cbb_storage::testing::TestChain;

    use super::*;

    /// Returns the indexes of the records that are read of twenty, each of ten entries, after `change`.
    fn list_read_records(change: impl FnOnce(&mut Vec<Summary>)) -> Vec<u64> {
        let chain = TestChain::generate(1, 200);
        let mut summaries = Vec::from_iter(chain.build_records(10).iter().map(|record| record.get_summary().clone()));
        summaries.iter_mut().for_each(|summary| summary.received_at += 1_000_000_000);
        change(&mut summaries);
        let (summaries, policy) = (Vec::from_iter(&summaries), ClockPolicy::new(0, 0));
        let window = Window { from: chain.get_time(25), to: chain.get_time(185) };
        let narrowed = narrow_window(&summaries, window, &policy);
        let skipped = TypeFilter { types: &[NameHash::new("rare")], window, policy: &policy }
            .find_skippable(&summaries, &narrowed);
        let read = narrowed.to_sequence_set().subtract(&skipped.sequences);
        (0..20).filter(|index| read.contains(index * 10)).collect()
    }

    #[test]
    fn keeps_the_brackets_and_every_record_that_a_verdict_depends_on() {
        let always_read = list_read_records(|_| ());
        assert_eq!(always_read, [2, 18]);
        let list_added = |change: fn(&mut Vec<Summary>)| {
            Vec::from_iter(list_read_records(change).into_iter().filter(|index| !always_read.contains(index)))
        };
        assert_eq!(list_added(|summaries| summaries[9].types = [NameHash::new("rare")].into_iter().collect()), [9]);
        assert_eq!(list_added(|summaries| summaries[9].flags = SummaryFlags::RETAINED), [9]);
        assert_eq!(list_added(|summaries| summaries[15].anchors.clear()), [15]);
        assert_eq!(list_added(|summaries| summaries[9].flags = SummaryFlags::UNMERGED), [8, 9, 10]);
        assert_eq!(list_added(|summaries| summaries[9].flags = SummaryFlags::OVERFLOW), [8, 9, 10]);
        assert_eq!(list_added(|summaries| summaries[9].first.hlc = 0), [8, 9]);
        assert_eq!(list_added(|summaries| drop(summaries.remove(9))), [8, 10]);
        assert_eq!(
            list_read_records(|summaries| summaries.iter_mut().for_each(|summary| summary.anchors.clear())).len(),
            20
        );
    }
}
