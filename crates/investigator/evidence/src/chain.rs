//! Links the segments of a robot into branches, dropping duplicates and keeping conflicts.

use std::collections::BTreeSet;
use std::ops::Range;

use cbb_causality::{ChainEntry, EntryKind, EntryTime, EventDelay, LateEvents, Timeline, Window};
use cbb_format::system::{self, SystemEvent};
use cbb_format::{ChainId, EntryDelay, Hash, Header, LossOrigin, SequenceRange, SequenceSet, StreamClass};
use cbb_spill::SpillVec;

use crate::BundleVersion;
use crate::segment::LoadedSegment;

/// The limit on the branches of one chain. Linking takes time in proportion to their number.
pub(crate) const MAX_BRANCHES: usize = 4096;

/// Where an entry is in the robot's list of segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    pub segment: u32,
    pub row: u32,
}

/// An entry in a list of branches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    pub branch: usize,
    pub index: usize,
}

/// Distinct entries of one chain and one class, in ascending sequence, possibly with holes.
///
/// A chain's first sealed branch is its trunk. A second sealed branch exists only in a forked chain.
#[derive(Clone, Debug)]
pub(crate) struct Branch {
    pub chain: ChainId,
    pub class: StreamClass,
    /// The latest entry of another branch that precedes this branch in the chain.
    pub parent: Option<Position>,
    pub entries: SpillVec<ChainEntry>,
    pub locations: SpillVec<Location>,
    /// Assumes that the entries are one history, and so ascends. It decides windows, coverage and order.
    pub timeline: Timeline,
    /// For each entry, bounds that also hold if the two sides of a break are branches of a fork. Empty without a break.
    pub independent_times: SpillVec<EntryTime>,
    /// The index and the delay of each entry whose own `delay` does not bound its event, in ascending order.
    late_events: Vec<(usize, EventDelay)>,
    /// The sequence and the index of the first entry after each hole. Searching this short list
    /// touches far fewer cache lines than searching `entries`.
    run_starts: Vec<(u64, usize)>,
}

impl Branch {
    /// Returns the index of the entry at `sequence`.
    #[inline]
    pub fn search(&self, sequence: u64) -> Option<usize> {
        let next_run = self.run_starts.partition_point(|&(first, _)| first <= sequence);
        let (first, start) = self.run_starts[next_run.checked_sub(1)?];
        let end = self.run_starts.get(next_run).map_or(self.entries.len(), |&(_, start)| start);
        (sequence - first < (end - start) as u64).then(|| start + (sequence - first) as usize)
    }

    #[inline]
    fn push(&mut self, entry: ChainEntry, location: Location) {
        if !entry.is_linked || self.entries.is_empty() {
            self.run_starts.push((entry.sequence, self.entries.len()));
        }
        self.entries.push(entry);
        self.locations.push(location);
    }

    #[inline]
    pub fn get_hash(&self, index: usize, segments: &[LoadedSegment]) -> Hash {
        let location = self.locations[index];
        segments[location.segment as usize].decoded.get_hashes()[location.row as usize]
    }

    #[inline]
    fn get_event_delay(&self, index: usize) -> EventDelay {
        match self.late_events.binary_search_by_key(&index, |(index, _)| *index) {
            Ok(position) => self.late_events[position].1,
            Err(_) => self.entries[index].delay.into(),
        }
    }

    /// Returns the time that the chain states for the event of the entry at `index`. It decides the event's windows and sites.
    #[inline]
    pub fn get_event_time(&self, index: usize) -> EntryTime {
        self.timeline.times[index].add_delay(EventDelay { is_bounded: true, ..self.get_event_delay(index) })
    }

    /// Returns the earliest time to which a stated delay carries an event that overlaps `window`.
    /// The delay counts from an entry's `latest` if it has no lower bound, or an undated boot would reach every window.
    pub fn find_first_delayed_time(&self, window: Window) -> Option<i64> {
        let delayed_indexes = (0..self.entries.len()).filter(|&index| self.get_event_delay(index).stated_ns > 0);
        let starts =
            delayed_indexes.filter(|&index| self.get_event_time(index).interval.overlaps(window)).map(|index| {
                let interval = self.timeline.times[index].interval;
                let entry_time = if interval.earliest == i64::MIN { interval.latest } else { interval.earliest };
                entry_time.saturating_sub(self.get_event_delay(index).stated_ns)
            });
        starts.min()
    }

    /// Like [`Self::get_event_time`], without a bound from across a break, and without a lower bound if the event can be
    /// earlier than stated.
    #[inline]
    pub fn get_bounded_event_time(&self, index: usize) -> EntryTime {
        self.independent_times.get(index).unwrap_or(&self.timeline.times[index]).add_delay(self.get_event_delay(index))
    }

    fn find_late_events(&mut self) {
        let mut late_events = LateEvents::default();
        let delays = self.entries.iter().map(|entry| (entry, late_events.add_entry(entry))).enumerate();
        let delays = delays.filter(|(_, (entry, _))| entry.delay == EntryDelay::MAX);
        self.late_events = delays.map(|(index, (_, delay))| (index, delay)).collect();
    }

    /// Returns whether the predecessor of the entry at `index` is loaded.
    #[inline]
    pub fn follows_predecessor(&self, index: usize) -> bool {
        let entry = &self.entries[index];
        entry.is_linked && (index == 0 || self.entries[index - 1].sequence + 1 == entry.sequence)
    }

    /// Marks each entry as linked that only `skipped` entries separate from the one before it.
    pub fn link_across(&mut self, skipped: &SequenceSet) {
        for &(sequence, index) in self.run_starts.iter().skip(1) {
            let hole = SequenceRange::new(self.entries[index - 1].sequence + 1, sequence - 1);
            self.entries[index].is_linked |= hole.first <= hole.last && skipped.covers(hole);
        }
    }

    /// Returns the indexes of the entries among `sequences`.
    pub fn find_indexes(&self, sequences: SequenceRange) -> Range<usize> {
        self.entries.partition_point(|entry| entry.sequence < sequences.first)
            ..self.entries.partition_point(|entry| entry.sequence <= sequences.last)
    }

    /// Returns the maximal ranges of consecutive decoded entries.
    pub fn iter_decoded_runs(&self) -> impl Iterator<Item = SequenceRange> {
        let ends = self.run_starts.iter().skip(1).map(|&(_, index)| index).chain([self.entries.len()]);
        self.run_starts
            .iter()
            .zip(ends)
            .map(|(&(first, _), end)| SequenceRange::new(first, self.entries[end - 1].sequence))
    }

    /// Returns the index of the first entry, and of each entry that follows neither a decoded nor a summarized one.
    pub fn iter_hole_ends(&self) -> impl Iterator<Item = usize> {
        self.run_starts.iter().map(|&(_, index)| index).filter(|&index| index == 0 || !self.entries[index].is_linked)
    }

    /// Returns the maximal ranges of consecutive entries that are decoded or summarized.
    pub fn list_linked_runs(&self) -> Vec<SequenceRange> {
        let starts = Vec::from_iter(self.iter_hole_ends().chain([self.entries.len()]));
        let get_range = |&[start, end]: &[usize; 2]| {
            SequenceRange::new(self.entries[start].sequence, self.entries[end - 1].sequence)
        };
        starts.array_windows().map(get_range).collect()
    }

    fn get_last_sequence(&self) -> u64 {
        self.entries.last().map_or(0, |entry| entry.sequence)
    }
}

/// Returns the branch that has the ancestor of the entry at `position` with `sequence`, if loaded entries link the two.
pub(crate) fn find_ancestor_branch(branches: &[Branch], mut position: Position, sequence: u64) -> Option<&Branch> {
    loop {
        let branch = &branches[position.branch];
        let distance = branch.entries[position.index].sequence.checked_sub(sequence)?;
        let start = position.index.saturating_sub(distance as usize);
        // Consecutive sequences of one branch are linked.
        if branch.entries[position.index].sequence - branch.entries[start].sequence != (position.index - start) as u64 {
            return None;
        }
        if branch.entries[start].sequence == sequence {
            return Some(branch);
        }
        position = branch.parent.filter(|_| branch.entries[start].is_linked)?;
    }
}

/// Returns the entry of `chain` that has `sequence` and `hash`.
#[inline]
pub(crate) fn find_entry(
    branches: &[Branch],
    segments: &[LoadedSegment],
    chain: ChainId,
    sequence: u64,
    hash: Hash,
) -> Option<Position> {
    branches.iter().enumerate().filter(|(_, branch)| branch.chain == chain).find_map(|(branch_index, branch)| {
        let index = branch.search(sequence)?;
        (branch.get_hash(index, segments) == hash).then_some(Position { branch: branch_index, index })
    })
}

/// Returns the branches of `segments`, without timelines, or `None` if there are too many.
///
/// The result does not depend on the order of `segments`.
pub(crate) fn link_segments(segments: &[LoadedSegment], version: BundleVersion) -> Option<Vec<Branch>> {
    let branches = link_parts(segments, version, &BTreeSet::new())?;
    // A segment that crosses a fork would make its branch the trunk, and routes have different segments.
    let forks = branches.iter().filter(|branch| branch.class == StreamClass::Sealed && branch.parent.is_some());
    let forks = BTreeSet::from_iter(forks.map(|branch| (branch.chain, branch.entries[0].sequence)));
    if forks.is_empty() || version < BundleVersion::V3 { Some(branches) } else { link_parts(segments, version, &forks) }
}

/// Like [`link_segments`], and starts a new part of a segment at each chain and sequence of `splits`.
fn link_parts(
    segments: &[LoadedSegment],
    version: BundleVersion,
    splits: &BTreeSet<(ChainId, u64)>,
) -> Option<Vec<Branch>> {
    let mut parts = SpillVec::with_capacity(segments.len());
    for (index, loaded) in segments.iter().enumerate() {
        let sealed_count = loaded.get_sealed_count();
        let classes =
            [(loaded.class, 0..sealed_count), (StreamClass::Unsealed, sealed_count..loaded.decoded.get_entry_count())];
        let (chain, first) = (loaded.segment.chain, loaded.segment.sequences.first);
        for (class, mut rows) in classes.into_iter().filter(|(_, rows)| !rows.is_empty()) {
            for (_, sequence) in splits.range((chain, first + rows.start as u64 + 1)..(chain, first + rows.end as u64))
            {
                let row = (sequence - first) as usize;
                parts.push((class, index, std::mem::replace(&mut rows.start, row)..row));
            }
            parts.push((class, index, rows));
        }
    }
    // The best class comes first, so that an entry that is held twice gets that class.
    parts.sort_by_key(|(class, index, rows)| {
        let LoadedSegment { segment, decoded, is_saved, .. } = &segments[*index];
        (
            segment.chain,
            *class,
            segment.sequences.first + rows.start as u64,
            decoded.get_hashes()[rows.start],
            !is_saved,
        )
    });

    let mut linker = Linker { segments, version, branches: Vec::new() };
    for (class, segment_index, rows) in parts {
        let mut current = None;
        for row in rows {
            let location = Location { segment: segment_index as u32, row: row as u32 };
            current = linker.insert(class, location, current);
        }
        if linker.branches.len() > MAX_BRANCHES {
            return None;
        }
    }
    linker.mark_system_entries();
    if version >= BundleVersion::V4 {
        linker.branches.iter_mut().for_each(Branch::find_late_events);
    }
    Some(linker.branches)
}

struct Linker<'a> {
    segments: &'a [LoadedSegment],
    version: BundleVersion,
    branches: Vec<Branch>,
}

impl Linker<'_> {
    /// Inserts one entry and returns its branch, or `None` if it is a duplicate. `current` is the
    /// result for the preceding row of the same segment.
    #[inline]
    fn insert(&mut self, class: StreamClass, location: Location, current: Option<usize>) -> Option<usize> {
        let LoadedSegment { segment, decoded, .. } = &self.segments[location.segment as usize];
        let row = location.row as usize;
        let header = decoded.get_header(row);
        let find = |sequence, hash| find_entry(&self.branches, self.segments, segment.chain, sequence, hash);
        // Sealed parts arrive in ascending order, so a new sealed entry has no known successor.
        let can_be_duplicate = current.is_none() || class != StreamClass::Sealed;
        if can_be_duplicate && find(header.sequence, decoded.get_hashes()[row]).is_some() {
            return None;
        }
        let (branch, is_linked) = match current {
            Some(branch) => (branch, true),
            None => {
                let previous_hash = self.segments[location.segment as usize].get_previous_hash(row);
                let predecessor = header.sequence.checked_sub(1).and_then(|sequence| find(sequence, previous_hash));
                (self.choose_branch(segment.chain, class, header, predecessor), predecessor.is_some())
            }
        };
        let entry = ChainEntry::new(header.sequence, header.into(), is_linked);
        self.branches[branch].push(ChainEntry { delay: header.flags.delay, ..entry }, location);
        Some(branch)
    }

    /// Returns the branch to which a new entry is appended, creating one if none can take it.
    fn choose_branch(
        &mut self,
        chain: ChainId,
        class: StreamClass,
        &Header { sequence, boot, hlc, .. }: &Header,
        predecessor: Option<Position>,
    ) -> usize {
        let list_branches = |class| {
            let branches = self.branches.iter().enumerate();
            branches.filter(move |(_, branch)| branch.chain == chain && branch.class == class)
        };
        let mut parent = predecessor;
        if let Some(Position { branch, index }) = predecessor {
            if self.branches[branch].class == class && index + 1 == self.branches[branch].entries.len() {
                return branch;
            }
        } else {
            // After a hole, an entry belongs to the trunk only if no other branch can own it.
            let mut sealed = list_branches(StreamClass::Sealed);
            if let (Some((trunk_index, trunk)), None) = (sealed.next(), sealed.next()) {
                if class != StreamClass::Sealed {
                    let earlier_count = trunk.entries.partition_point(|entry| entry.sequence + 1 < sequence);
                    parent = earlier_count.checked_sub(1).map(|index| Position { branch: trunk_index, index });
                } else if trunk.get_last_sequence() + 1 < sequence {
                    // The entries that would show a fork can be missing or expired. Then only the clocks show it.
                    let last = trunk.locations[trunk.locations.len() - 1];
                    let last = self.segments[last.segment as usize].decoded.get_header(last.row as usize);
                    if self.version == BundleVersion::V1 || (boot >= last.boot && hlc > last.hlc) {
                        return trunk_index;
                    }
                }
            }
        }
        // The first branch usually gets every entry.
        let segments = self.segments.iter().filter(|_| self.branches.is_empty());
        let capacity = segments.map(|loaded| loaded.decoded.get_entry_count()).sum();
        self.branches.push(Branch {
            chain,
            class,
            parent,
            entries: SpillVec::with_capacity(capacity),
            locations: SpillVec::with_capacity(capacity),
            timeline: Timeline::default(),
            independent_times: SpillVec::new(),
            late_events: Vec::new(),
            run_starts: Vec::new(),
        });
        self.branches.len() - 1
    }

    fn mark_system_entries(&mut self) {
        for LoadedSegment { segment, decoded, .. } in self.segments {
            let mut kinds = Vec::new();
            for (row, event) in decoded.get_system_events() {
                let (time, has_sources) = (decoded.get_header(*row).monotonic_time, self.version >= BundleVersion::V4);
                let kind = match event {
                    SystemEvent::Shutdown => EntryKind::Shutdown,
                    SystemEvent::Overflow { .. } => EntryKind::Overflow,
                    &SystemEvent::Loss { first_monotonic_time, boot_count, .. }
                        if boot_count == 0 || self.version >= BundleVersion::V3 =>
                    {
                        let first_time = match self.version >= BundleVersion::V3 {
                            true => first_monotonic_time.cast_signed(),
                            false => cbb_causality::to_signed_time(first_monotonic_time),
                        };
                        let source = LossOrigin::parse(decoded.get_entry(*row).source()).source;
                        EntryKind::from_loss(time, first_time, boot_count, if has_sources { source } else { "" })
                    }
                    SystemEvent::Sources(_) if has_sources => EntryKind::Sources,
                    SystemEvent::Watermark(watermark) if has_sources => {
                        EntryKind::Watermark { lag_ms: EntryKind::round_lag(watermark.get_lag_ns(time)) }
                    }
                    _ => continue,
                };
                kinds.push((*row, kind));
            }
            let markers =
                [(system::RECOVERY, EntryKind::Recovery), (system::UNCONFIRMED_ZONE, EntryKind::UnconfirmedZone)];
            for (name, kind) in
                markers.into_iter().filter(|(name, _)| decoded.list_types().any(|other_type| other_type == *name))
            {
                let rows = (0..decoded.get_entry_count()).filter(|&row| decoded.get_entry(row).event_type() == name);
                kinds.extend(rows.map(|row| (row, kind)));
            }
            for (row, kind) in kinds {
                let token = decoded.get_token(row);
                if let Some(position) =
                    find_entry(&self.branches, self.segments, segment.chain, token.sequence, token.hash)
                {
                    self.branches[position.branch].entries[position.index].kind = kind;
                }
            }
        }
    }
}
