//! The deterministic topological sort of loaded entries.
//!
//! This is Kahn's algorithm over the first remaining entry (the head) of each lane. Among the heads
//! whose dependencies are all emitted, the smallest `(earliest, latest, lane)` is emitted next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::tournament::Tournament;
use crate::{DependencySource, EntryTime, Interval, Lane, NodeId};

/// The result of [`sort_causally`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CausalOrder {
    /// Every entry once, each after all of its dependencies.
    pub nodes: Vec<NodeId>,
    /// Entries for which an ordering by `hlc` was dropped, because it contradicted loaded edges.
    /// That needs an unmerged citation. Order through their omitted ancestors is not guaranteed.
    pub conflicts: Vec<NodeId>,
}

/// Sorts all entries of `lanes`. The index of a lane breaks ties.
pub fn sort_causally(lanes: &[Lane<'_>]) -> CausalOrder {
    let mut sorter = Sorter {
        lanes,
        cursors: lanes.iter().map(|_| Cursor::default()).collect(),
        head_hlcs: lanes.iter().map(|lane| lane.entries.first().map_or(u64::MAX, |entry| entry.hlc)).collect(),
        ready: Tournament::new(lanes.len()),
        unscheduled: (0..lanes.len()).rev().collect(),
        order: CausalOrder {
            nodes: Vec::with_capacity(lanes.iter().map(|lane| lane.entries.len()).sum()),
            conflicts: Vec::new(),
        },
    };
    loop {
        while let Some(lane) = sorter.unscheduled.pop() {
            sorter.schedule(lane);
        }
        // The winner stays in the tree until its lane is scheduled again.
        let Some(lane) = sorter.ready.get_winner() else {
            break;
        };
        sorter.emit(lane);
    }
    sorter.order.conflicts.sort_unstable();
    sorter.order.conflicts.dedup();
    sorter.order
}

/// The progress of one lane.
#[derive(Default)]
struct Cursor {
    /// Index of the first entry that has not been emitted.
    head: usize,
    /// Index of the first dependency that is not known to be satisfied.
    dependency: usize,
    /// For an `Omitted` dependency, the first lane that has not been checked.
    scanned_lane: usize,
    /// The entry that the head is blocked on.
    blocker: Option<NodeId>,
    /// Blocked lanes, with the index in this lane that each is blocked on.
    waiters: BinaryHeap<Reverse<(u32, usize)>>,
}

struct Sorter<'a> {
    lanes: &'a [Lane<'a>],
    cursors: Vec<Cursor>,
    /// The `hlc` of each lane's head, contiguous so that scanning all lanes is cheap.
    head_hlcs: Vec<u64>,
    ready: Tournament,
    /// Lanes that are neither ready nor blocked.
    unscheduled: Vec<usize>,
    order: CausalOrder,
}

impl Sorter<'_> {
    fn get_head(&self, lane: usize) -> NodeId {
        NodeId { lane: lane as u32, index: self.cursors[lane].head as u32 }
    }

    fn emit(&mut self, lane: usize) {
        let node = self.get_head(lane);
        self.order.nodes.push(node);
        self.cursors[lane].head += 1;
        let next = self.lanes[lane].entries.get(self.cursors[lane].head);
        self.head_hlcs[lane] = next.map_or(u64::MAX, |entry| entry.hlc);
        self.unscheduled.push(lane);
        while let Some(&Reverse((index, waiter))) = self.cursors[lane].waiters.peek() {
            if index > node.index {
                break;
            }
            self.cursors[lane].waiters.pop();
            // A waiter that `break_cycle` released can have another blocker by now.
            if self.cursors[waiter].blocker == Some(node) {
                self.cursors[waiter].blocker = None;
                self.unscheduled.push(waiter);
            }
        }
    }

    /// Marks the head of `lane` as ready, or as blocked on its first unsatisfied dependency.
    fn schedule(&mut self, lane: usize) {
        let Some(time) = self.lanes[lane].times.get(self.cursors[lane].head) else {
            return self.ready.set_lane(lane, None);
        };
        match self.find_blocker(lane, time) {
            None => self.ready.set_lane(lane, Some(time.interval)),
            Some(blocker) => {
                self.ready.set_lane(lane, None);
                self.cursors[lane].blocker = Some(blocker);
                self.cursors[blocker.lane as usize].waiters.push(Reverse((blocker.index, lane)));
                self.break_cycle(lane);
            }
        }
    }

    fn find_blocker(&mut self, lane: usize, time: &EntryTime) -> Option<NodeId> {
        loop {
            let cursor = &self.cursors[lane];
            let dependency = self.lanes[lane].dependencies.get(cursor.dependency)?;
            if dependency.index as usize > cursor.head {
                return None;
            }
            let blocker = match dependency.source {
                DependencySource::Citation(node) | DependencySource::Predecessor(node) => {
                    (self.cursors[node.lane as usize].head <= node.index as usize).then_some(node)
                }
                DependencySource::Omitted { hlc, trusts_wall_clock } => {
                    self.find_possible_ancestor(lane, time, hlc, trusts_wall_clock)
                }
            };
            if blocker.is_some() {
                return blocker;
            }
            self.cursors[lane].dependency += 1;
            self.cursors[lane].scanned_lane = 0;
        }
    }

    /// Returns a remaining entry that can be an ancestor of an omitted entry with the given `hlc`.
    ///
    /// The ancestors of any entry form a prefix of each lane, so only the heads need a check.
    fn find_possible_ancestor(
        &mut self,
        lane: usize,
        time: &EntryTime,
        hlc: u64,
        trusts_wall_clock: bool,
    ) -> Option<NodeId> {
        let get_bounds = |time: &EntryTime| {
            if trusts_wall_clock { time.interval } else { time.without_wall_clock() }
        };
        let latest = get_bounds(time).latest;
        let other = (self.cursors[lane].scanned_lane..self.lanes.len()).find(|&other| {
            self.head_hlcs[other] <= hlc
                && other != lane
                && self.lanes[other]
                    .times
                    .get(self.cursors[other].head)
                    .is_some_and(|time| get_bounds(time).earliest <= latest)
        })?;
        self.cursors[lane].scanned_lane = other;
        Some(self.get_head(other))
    }

    /// Drops one dependency if blocking `start` has closed a cycle of blocked lanes.
    ///
    /// Hash edges cannot form a cycle, so a cycle has an `Omitted` dependency on an entry that is
    /// not a true ancestor. The earliest head is released.
    fn break_cycle(&mut self, start: usize) {
        let get_next = |lane: usize| self.cursors[lane].blocker.map(|blocker| blocker.lane as usize);
        let mut lane = start;
        let mut released = (true, Interval::new(i64::MAX, i64::MAX), usize::MAX);
        loop {
            let Some(next) = get_next(lane) else { return };
            let cursor = &self.cursors[lane];
            let source = self.lanes[lane].dependencies[cursor.dependency].source;
            let is_hash_edge = !matches!(source, DependencySource::Omitted { .. });
            released = released.min((is_hash_edge, self.lanes[lane].times[cursor.head].interval, lane));
            lane = next;
            if lane == start {
                break;
            }
        }
        let (is_hash_edge, _, lane) = released;
        self.order.conflicts.push(self.get_head(lane));
        let cursor = &mut self.cursors[lane];
        cursor.blocker = None;
        if is_hash_edge {
            // Only a robot that forked inside a hole can make lane order contradict hash edges.
            cursor.dependency += 1;
        } else {
            cursor.scanned_lane += 1;
        }
        self.unscheduled.push(lane);
    }
}
