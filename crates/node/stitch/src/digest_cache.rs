//! The token digests of a stream's most recently examined entries.

use std::collections::VecDeque;

/// A live run and a backlog run.
const RUN_COUNT: usize = 2;

#[derive(Default)]
struct Run {
    first_sequence: u64,
    digests: VecDeque<u32>,
}

/// Most citations are of recent entries, so this spares the store a second read of their records.
#[derive(Default)]
pub(crate) struct DigestCache {
    /// The run that was extended last comes first.
    runs: [Run; RUN_COUNT],
}

impl DigestCache {
    /// Adds the digests of consecutive entries, and keeps the last `capacity` of their run.
    pub(crate) fn insert(&mut self, first_sequence: u64, digests: &[[u8; 4]], capacity: usize) {
        let is_continued = |run: &Run| run.first_sequence + run.digests.len() as u64 == first_sequence;
        let index = self.runs.iter().position(is_continued);
        self.runs[..=index.unwrap_or(RUN_COUNT - 1)].rotate_right(1);
        let run = &mut self.runs[0];
        if index.is_none() {
            *run = Run { first_sequence, digests: VecDeque::new() };
        }
        run.digests.extend(digests.iter().copied().map(u32::from_le_bytes));
        let excess = run.digests.len().saturating_sub(capacity);
        run.digests.drain(..excess);
        run.first_sequence += excess as u64;
        if run.digests.capacity() > 4 * capacity {
            run.digests.shrink_to_fit();
        }
    }

    pub(crate) fn get(&self, sequence: u64) -> Option<u32> {
        let get_from =
            |run: &Run| run.digests.get(usize::try_from(sequence.checked_sub(run.first_sequence)?).ok()?).copied();
        self.runs.iter().find_map(get_from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_ends_of_two_interleaved_runs() {
        let mut cache = DigestCache::default();
        for first in [1000, 0, 1003, 3, 6] {
            let digests: Vec<_> = (first..first + 3).map(u32::to_le_bytes).collect();
            cache.insert(first.into(), &digests, 4);
        }
        let cached: Vec<u32> = (0..2000).filter_map(|sequence| cache.get(sequence)).collect();
        assert_eq!(cached, [5, 6, 7, 8, 1002, 1003, 1004, 1005]);
        assert_eq!(cache.get(1002), Some(1002));
    }
}
