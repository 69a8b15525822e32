//! The deterministic topological sort of loaded entries.
//!
//! This is Kahn's algorithm over the first remaining entry (the head) of each track. Among the heads
//! whose dependencies are all emitted, the smallest `(earliest, latest, track)` is emitted next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cbb_spill::SpillVec;

use crate::tournament::Tournament;
use crate::{DependencySource, EntryTime, Interval, NodeId, Track};

const PREFETCH_DISTANCE: usize = 4;

/// The result of [`sort_causally`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CausalOrder {
    /// Every entry once, each after all of its dependencies.
    pub nodes: SpillVec<NodeId>,
    /// Entries for which an ordering by `hlc` was dropped, because it contradicted loaded edges.
    /// That needs an unmerged citation. Order through their omitted ancestors is not guaranteed.
    pub conflicts: Vec<NodeId>,
}

/// Sorts all entries of `tracks`. The index of a track breaks ties.
pub fn sort_causally(tracks: &[Track<'_>]) -> CausalOrder {
    let mut sorter = Sorter {
        tracks,
        cursors: tracks.iter().map(|_| Cursor::default()).collect(),
        head_hlcs: tracks.iter().map(|track| track.entries.first().map_or(u64::MAX, |entry| entry.hlc)).collect(),
        ready: Tournament::new(tracks.len()),
        unscheduled: (0..tracks.len()).rev().collect(),
        order: CausalOrder {
            nodes: SpillVec::with_capacity(tracks.iter().map(|track| track.entries.len()).sum()),
            conflicts: Vec::new(),
        },
    };
    loop {
        while let Some(track) = sorter.unscheduled.pop() {
            sorter.schedule(track);
        }
        // The winner stays in the tree until its track is scheduled again.
        let Some(track) = sorter.ready.get_winner() else {
            break;
        };
        sorter.emit(track);
    }
    sorter.order.conflicts.sort_unstable();
    sorter.order.conflicts.dedup();
    sorter.order
}

/// Starts loading `elements[index]` into the cache, if it exists. A merge reads more tracks than hardware follows.
#[inline]
fn prefetch_element<T>(elements: &[T], index: usize) {
    let _address = elements.as_ptr().wrapping_add(index).cast::<i8>();
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch accepts any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
    }
}

/// The progress of one track.
#[derive(Default)]
struct Cursor {
    /// Index of the first entry that has not been emitted.
    head: usize,
    /// Index of the first dependency that is not known to be satisfied.
    dependency: usize,
    /// For an `Omitted` dependency, the first track that has not been checked.
    scanned_track: usize,
    /// The entry that the head is blocked on.
    blocker: Option<NodeId>,
    /// Blocked tracks, with the index in this track that each is blocked on.
    waiters: BinaryHeap<Reverse<(u32, usize)>>,
}

struct Sorter<'a> {
    tracks: &'a [Track<'a>],
    cursors: Vec<Cursor>,
    /// The `hlc` of each track's head, contiguous so that scanning all tracks is cheap.
    head_hlcs: Vec<u64>,
    ready: Tournament,
    /// Tracks that are neither ready nor blocked.
    unscheduled: Vec<usize>,
    order: CausalOrder,
}

impl Sorter<'_> {
    fn get_head(&self, track: usize) -> NodeId {
        NodeId { track: track as u32, index: self.cursors[track].head as u32 }
    }

    fn emit(&mut self, track: usize) {
        let node = self.get_head(track);
        self.order.nodes.push(node);
        self.cursors[track].head += 1;
        let next = self.tracks[track].entries.get(self.cursors[track].head);
        self.head_hlcs[track] = next.map_or(u64::MAX, |entry| entry.hlc);
        prefetch_element(self.tracks[track].entries, node.index as usize + PREFETCH_DISTANCE);
        prefetch_element(self.tracks[track].times, node.index as usize + PREFETCH_DISTANCE);
        self.unscheduled.push(track);
        while let Some(&Reverse((index, waiter))) = self.cursors[track].waiters.peek() {
            if index > node.index {
                break;
            }
            self.cursors[track].waiters.pop();
            // A waiter that `break_cycle` released can have another blocker by now.
            if self.cursors[waiter].blocker == Some(node) {
                self.cursors[waiter].blocker = None;
                self.unscheduled.push(waiter);
            }
        }
    }

    /// Marks the head of `track` as ready, or as blocked on its first unsatisfied dependency.
    fn schedule(&mut self, track: usize) {
        let Some(time) = self.tracks[track].times.get(self.cursors[track].head) else {
            return self.ready.set_track(track, None);
        };
        match self.find_blocker(track, time) {
            None => self.ready.set_track(track, Some(time.interval)),
            Some(blocker) => {
                self.ready.set_track(track, None);
                self.cursors[track].blocker = Some(blocker);
                self.cursors[blocker.track as usize].waiters.push(Reverse((blocker.index, track)));
                self.break_cycle(track);
            }
        }
    }

    fn find_blocker(&mut self, track: usize, time: &EntryTime) -> Option<NodeId> {
        loop {
            let cursor = &self.cursors[track];
            let dependency = self.tracks[track].dependencies.get(cursor.dependency)?;
            if dependency.index as usize > cursor.head {
                return None;
            }
            let blocker = match dependency.source {
                DependencySource::Citation(node) | DependencySource::Predecessor(node) => {
                    (self.cursors[node.track as usize].head <= node.index as usize).then_some(node)
                }
                DependencySource::Omitted { hlc, trusts_wall_clock } => {
                    self.find_possible_ancestor(track, time, hlc, trusts_wall_clock)
                }
            };
            if blocker.is_some() {
                return blocker;
            }
            self.cursors[track].dependency += 1;
            self.cursors[track].scanned_track = 0;
        }
    }

    /// Returns a remaining entry that can be an ancestor of an omitted entry with the given `hlc`.
    ///
    /// The ancestors of any entry form a prefix of each track, so only the heads need a check.
    fn find_possible_ancestor(
        &mut self,
        track: usize,
        time: &EntryTime,
        hlc: u64,
        trusts_wall_clock: bool,
    ) -> Option<NodeId> {
        let get_bounds = |time: &EntryTime| {
            if trusts_wall_clock { time.interval } else { time.without_wall_clock() }
        };
        let latest = get_bounds(time).latest;
        let mut heads = self.head_hlcs.iter().enumerate().skip(self.cursors[track].scanned_track);
        let (other, _) = heads.find(|&(other, &head_hlc)| {
            head_hlc <= hlc
                && other != track
                && self.tracks[other]
                    .times
                    .get(self.cursors[other].head)
                    .is_some_and(|time| get_bounds(time).earliest <= latest)
        })?;
        self.cursors[track].scanned_track = other;
        Some(self.get_head(other))
    }

    /// Drops one dependency if blocking `start` has closed a cycle of blocked tracks.
    ///
    /// Hash edges cannot form a cycle, so a cycle has an `Omitted` dependency on an entry that is
    /// not a true ancestor. The earliest head is released.
    fn break_cycle(&mut self, start: usize) {
        let get_next = |track: usize| self.cursors[track].blocker.map(|blocker| blocker.track as usize);
        let mut track = start;
        let mut released = (true, Interval::new(i64::MAX, i64::MAX), usize::MAX);
        loop {
            let Some(next) = get_next(track) else { return };
            let cursor = &self.cursors[track];
            let source = self.tracks[track].dependencies[cursor.dependency].source;
            let is_hash_edge = !matches!(source, DependencySource::Omitted { .. });
            released = released.min((is_hash_edge, self.tracks[track].times[cursor.head].interval, track));
            track = next;
            if track == start {
                break;
            }
        }
        let (is_hash_edge, _, track) = released;
        self.order.conflicts.push(self.get_head(track));
        let cursor = &mut self.cursors[track];
        cursor.blocker = None;
        if is_hash_edge {
            // Only a robot that forked inside a hole can make track order contradict hash edges.
            cursor.dependency += 1;
        } else {
            cursor.scanned_track += 1;
        }
        self.unscheduled.push(track);
    }
}
