//! Finds the tombstones between the entries that a search reads after an expired window.
//!
//! Those entries can have lost their anchors, so the holes between them can overlap the window. A hole without a known
//! cause would be `backlog_pending`.

use cbb_format::{SequenceRange, SummaryFlags};
use cbb_storage::{SearchInterrupt, StreamIndex};

use crate::lookup::messages::StreamSearch;

/// Adds to `search` one entry of a tombstone in each hole after its first tombstone, unless the stream is forked.
pub(crate) fn add_later_tombstones(index: &StreamIndex<'_>, search: &mut StreamSearch) -> Result<(), SearchInterrupt> {
    let Some(&start) = search.tombstones.get_ranges().first() else { return Ok(()) };
    if index.has_branches()? {
        return Ok(());
    }
    let stored = search.needed.subtract(&search.tombstones);
    for pair in stored.get_ranges().windows(2).filter(|pair| pair[0].first > start.first) {
        let hole = SequenceRange::new(pair[0].last + 1, pair[1].first - 1);
        if !search.tombstones.overlaps(hole)
            && let Some(block) = index.find_first_block(hole, |index| index.flags.intersects(SummaryFlags::EXPIRED))?
        {
            let sequence = block.range.sequences.first.max(hole.first);
            search.needed.insert(SequenceRange::new(sequence, sequence));
            search.tombstones.insert(SequenceRange::new(sequence, sequence));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use cbb_format::{SequenceSet, StoredRecord};
    use cbb_storage::testing::TestChain;

    use super::*;
    use crate::testing::open_store_with;

    fn collect_sequences(sequences: &[u64]) -> SequenceSet {
        sequences.iter().map(|&sequence| SequenceRange::new(sequence, sequence)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_expired_window_reads_the_tombstones_of_later_holes() {
        let chain = TestChain::generate(1, 70);
        let mut records = chain.build_records(10);
        for index in [1, 3, 6] {
            records[index] = StoredRecord::new_tombstone(records[index].get_summary().clone());
        }
        let store = open_store_with(records).await;
        for (tombstones, expected) in [(&[10][..], &[10, 30][..]), (&[], &[])] {
            let find_tombstones = move |index: &StreamIndex<'_>| {
                let needed = collect_sequences(&[tombstones, &[5, 25, 45, 55]].concat());
                let mut search =
                    StreamSearch { needed, tombstones: collect_sequences(tombstones), ..Default::default() };
                add_later_tombstones(index, &mut search).map(|()| search.tombstones.intersect(&search.needed))
            };
            assert_eq!(store.search_stream(&chain.stream, find_tombstones).await.unwrap(), collect_sequences(expected));
        }
    }
}
