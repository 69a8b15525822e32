//! Finds the retained entries that precede a window's run.

use std::collections::BTreeSet;

use cbb_format::{NameHash, SequenceRange, SequenceSet, Summary, SummaryFlags};
use cbb_storage::{BlockSummary, SearchInterrupt};

use crate::lookup::messages::StreamSearch;
use crate::lookup::record_search::RecordSearch;

/// The most earlier records of one stream that are read for their retained entries.
const MAX_RETAINED_RECORDS: usize = 4096;

/// Adds the records before `start` that hold the latest retained entry of some type and source, and the
/// last overflow and recovery that follow any of them or `pose_sequence`.
pub(crate) fn add_retained(
    records: &RecordSearch<'_>,
    search: &mut StreamSearch,
    start: u64,
    pose_sequence: Option<u64>,
) -> Result<(), SearchInterrupt> {
    let index = records.index;
    let list_records = |block: &BlockSummary, end: u64| {
        records.split_block(block).into_iter().rev().filter(move |record| record.range.sequences.first < end)
    };
    let (mut ranges, mut seen_types, mut end) = (Vec::new(), BTreeSet::new(), start);
    while end > 0 && ranges.len() <= MAX_RETAINED_RECORDS {
        let has_new_type = |summary: &Summary| summary.retained_types.iter().any(|hash| !seen_types.contains(hash));
        let Some(block) = index.find_last_block(SequenceRange::new(0, end - 1), has_new_type)? else {
            break;
        };
        for record in list_records(&block, end) {
            let seen_count = seen_types.len();
            seen_types.extend(record.retained_types.iter().copied());
            ranges.extend((seen_types.len() > seen_count).then_some(record.range.sequences));
        }
        end = block.range.sequences.first;
    }
    search.last_omitted_retained = ranges.get(MAX_RETAINED_RECORDS).map(|range| range.last);
    ranges.truncate(MAX_RETAINED_RECORDS);
    let ranges = SequenceSet::from(ranges);
    let oldest = ranges.get_ranges().first().map(|range| range.first).into_iter().chain(pose_sequence).min();
    let Some(since_oldest) = oldest.filter(|&first| first < start).map(|first| SequenceRange::new(first, start - 1))
    else {
        return Ok(());
    };
    for &range in ranges.get_ranges() {
        search.needed.insert(range);
        records.prefetch_anchors(range, search)?;
    }
    // A tombstone keeps the types of its entries, and not their flags.
    let overflow_type = NameHash::new(cbb_format::system::OVERFLOW);
    let has_overflow = |summary: &Summary| {
        summary.flags.intersects(SummaryFlags::OVERFLOW)
            || summary.has_type(cbb_format::system::RECOVERY)
            || (summary.flags.intersects(SummaryFlags::EXPIRED)
                && (summary.types.contains(&overflow_type) || cbb_format::loss::is_declared(summary)))
    };
    search.retained_span = Some(since_oldest);
    let find_last_record = |predicate: &dyn Fn(&Summary) -> bool| {
        let (mut unsearched, mut sequence) = (Some(since_oldest), None);
        // The first block can have its match after `start`.
        while let Some(block) = unsearched.map(|range| index.find_last_block(range, predicate)).transpose()?.flatten() {
            sequence = list_records(&block, start).find(predicate).map(|record| record.range.sequences.first);
            let end = block.range.sequences.first.checked_sub(1).filter(|_| sequence.is_none());
            unsearched = end.and_then(|end| since_oldest.intersect(&SequenceRange::new(0, end)));
        }
        Ok::<_, SearchInterrupt>(sequence)
    };
    search.last_overflow = find_last_record(&has_overflow)?;
    if search.last_overflow.is_some() && !ranges.is_empty() {
        search.last_recovery = find_last_record(&|summary| summary.has_type(cbb_format::system::RECOVERY))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cbb_format::{EntryFlags, StoredRecord};
    use cbb_storage::StreamIndex;
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the older retained entry is omitted")]
    async fn known_issue_finds_two_retained_types_with_the_same_single_digest() {
        let mut chain = TestChain::generate(1, 100);
        for event_type in ["older", "newer"] {
            chain.append_entry(event_type, Vec::new(), EntryFlags { retained: true, ..Default::default() }, Vec::new());
            chain.extend_to(chain.entries.len() as u64 + 99);
        }
        // Release 0.4.0 saved one digest of each retained name.
        let collide = |record: StoredRecord| {
            let mut summary = record.get_summary().clone();
            summary.retained_types.truncate(1);
            summary.retained_types.fill(NameHash([0; 4]));
            record.replace_summary(summary)
        };
        let store = open_store_with(chain.build_records(10).into_iter().map(collide).collect()).await;
        let status = store.list_streams(chain.stream.robot).remove(0);
        let find_needed = move |index: &StreamIndex<'_>, _: &()| {
            let mut search = StreamSearch::default();
            add_retained(&RecordSearch::new(index, &status), &mut search, 290, None).map(|()| search.needed)
        };
        let needed = store.search_streams(vec![(chain.stream, ())], find_needed).await.unwrap().remove(0);
        assert!(needed.contains(200));
        assert!(needed.contains(100), "the older retained entry is omitted");
    }
}
