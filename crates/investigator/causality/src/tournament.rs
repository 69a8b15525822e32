//! Selects the ready track with the earliest interval.

use crate::Interval;

/// A winner tree. Unlike a binary heap, an update has no unpredictable branch.
pub(crate) struct Tournament {
    /// The smallest key and its track below each node. Node 1 is the root, and the second half are the leaves.
    nodes: Vec<(u128, usize)>,
}

impl Tournament {
    /// Greater than every ready track's entry.
    const EMPTY: (u128, usize) = (u128::MAX, usize::MAX);

    pub fn new(track_count: usize) -> Self {
        Self { nodes: vec![Self::EMPTY; 2 * track_count.next_power_of_two()] }
    }

    /// Returns the ready track with the smallest `(earliest, latest, track)`.
    #[inline]
    pub fn get_winner(&self) -> Option<usize> {
        Some(self.nodes[1].1).filter(|&track| track != usize::MAX)
    }

    /// Sets the interval of the head of `track`, or `None` if the track is not ready.
    #[inline]
    pub fn set_track(&mut self, track: usize, interval: Option<Interval>) {
        let to_unsigned = |time: i64| u128::from(time.cast_unsigned() ^ 1 << 63);
        let mut entry = interval.map_or(Self::EMPTY, |interval| {
            (to_unsigned(interval.earliest) << 64 | to_unsigned(interval.latest), track)
        });
        let mut index = self.nodes.len() / 2 + track;
        self.nodes[index] = entry;
        while index > 1 {
            let sibling = self.nodes[index ^ 1];
            let is_smaller = (sibling.0 < entry.0) | ((sibling.0 == entry.0) & (sibling.1 < entry.1));
            entry = std::hint::select_unpredictable(is_smaller, sibling, entry);
            index /= 2;
            self.nodes[index] = entry;
        }
    }
}
