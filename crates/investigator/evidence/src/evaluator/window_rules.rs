//! Decides which unread entries of one stream can change the events, the coverage or the location in a window.

use cbb_causality::{EntryKind, MAX_HISTORY_ENTRIES, MAX_LINKING_ENTRIES, Window};
use cbb_format::{EntryDelay, SequenceRange, StreamClass, system};

use super::stream_view::StreamView;
use super::{Feature, Request};
use crate::chain::Branch;
use crate::entry_table::LoadedEntry;
use crate::location::get_vehicle;
use crate::retained::list_retained_context;

/// A read beside the window has at least this many entries, and otherwise doubles the loaded ones.
const MIN_STEP_ENTRIES: u64 = 256;
/// A chain that has not settled a window within this many later entries stays incomplete.
const MAX_CLOSING_ENTRIES: usize = 65_536;
/// The search for a robot's own next pose ends after this many poses of vehicles, beyond the nearest entries.
const MAX_PASSED_VEHICLE_POSES: usize = 32;

/// The loaded entries of one stream around a window.
#[derive(Clone, Copy)]
struct Brackets {
    /// From the last entry before the window to the first one after the window and the greatest delay.
    sequences: SequenceRange,
    /// The boots of those two entries.
    boots: [u32; 2],
    /// The sequence from which entries are not before the window.
    start: u64,
    /// Whether an entry is certainly after the window.
    has_later_entry: bool,
}

impl<'a> StreamView<'a> {
    /// Applies every rule of `window`. With `needs_any_location`, any area can be selected.
    pub fn request_window(&mut self, window: Window, needs_any_location: bool) {
        let Some(brackets) = self.find_brackets(window) else {
            // Without a loaded entry, the search for the window starts in the middle of the stream.
            if self.class == StreamClass::Sealed && self.robot.coverage.is_some() && self.is_unrequested() {
                self.request_middle_entry(0, u64::MAX);
            }
            return;
        };
        // The entries after an expired window can have lost their anchors, and would then seem to be in the window.
        let ends_in_tombstone = !brackets.has_later_entry && self.has_unreadable(brackets.sequences.last + 1, u64::MAX);
        let closed = self.extend_to_closing(brackets.sequences, window);
        if !ends_in_tombstone {
            // Only a missing span has a bound from an entry after the brackets.
            self.request_clocks(if self.robot.is_incomplete() { closed } else { brackets.sequences });
        }
        self.require_with_anchors(closed);
        let Some(coverage) = &self.robot.coverage else { return };
        // Summaries show only some clock readings, so a contradiction can widen the bounds of the summarized entries.
        if self.robot.has_clock_anomaly() {
            self.request_summarized_entries();
        }
        // Undated entries seem to be in any window.
        if let Some(trunk) = self.trunk.filter(|_| !self.has_requests()) {
            self.request_holes(trunk, window, coverage.get_delay_margin_ns(self.header.version));
        }
        for position in list_retained_context(self.robot, self.header, window) {
            let branch = &self.robot.branches[position.branch];
            let sequence = branch.entries[position.index].sequence;
            if self.branches.iter().any(|own| std::ptr::eq(*own, branch)) && !brackets.sequences.contains(sequence) {
                self.request_clocks(SequenceRange::new(sequence, sequence));
            }
        }
        if self.class == StreamClass::Sealed {
            let is_list = |branch: &Branch, index: usize| branch.entries[index].kind == EntryKind::Sources;
            self.find_previous(Feature::SourceList(brackets.boots[0]), brackets.start, is_list);
            self.request_last_boot(window);
        }
        self.request_locations(brackets, window, needs_any_location, ends_in_tombstone);
    }

    /// Requests the start of the last boot if that boot has ended after a suspension, which a later start would void.
    fn request_last_boot(&mut self, window: Window) {
        let (robot, Some(trunk)) = (self.robot, self.branches.first()) else { return };
        let Some((last, time)) = trunk.entries.last().zip(trunk.timeline.times.last()) else { return };
        let mut suspensions = robot.record.iter_suspensions(window);
        if last.kind != EntryKind::Shutdown || !suspensions.any(|(change, _)| change.since < time.interval.latest) {
            return;
        }
        let is_boot = |branch: &Branch, index| robot.get_entry(branch.locations[index]).event_type() == system::BOOT;
        if let Some(entry) = self.find_previous(Feature::Boot, last.sequence, is_boot) {
            let sequences = SequenceRange::new(entry.header().sequence, entry.header().sequence);
            self.request_clocks(sequences);
            self.require_with_anchors(sequences);
        }
    }

    /// Requires `sequences`, and the two nearest decoded anchors on each side.
    fn require_with_anchors(&mut self, sequences: SequenceRange) {
        let earlier = self.anchors.iter().rev().filter(|&&sequence| sequence < sequences.first).take(2);
        let later = self.anchors.iter().filter(|&&sequence| sequence > sequences.last).take(2);
        let anchors = earlier.chain(later).map(|&sequence| SequenceRange::new(sequence, sequence));
        anchors.chain([sequences]).for_each(|range| self.required.insert(range));
    }

    /// Requires `entry`, and returns it.
    fn require_entry(&mut self, entry: Option<LoadedEntry<'a>>) -> Option<LoadedEntry<'a>> {
        entry
            .inspect(|entry| self.required.insert(SequenceRange::new(entry.header().sequence, entry.header().sequence)))
    }

    fn find_brackets(&self, window: Window) -> Option<Brackets> {
        let find = |branch: &&Branch| {
            let start = branch.count_entries_before(window);
            let end = branch.timeline.times.partition_point(|time| !time.interval.is_after(window.add_max_delay()));
            let [first, last] =
                [start.saturating_sub(1), end.min(branch.entries.len() - 1)].map(|index| branch.entries[index]);
            let brackets = Brackets {
                sequences: SequenceRange::new(first.sequence, last.sequence),
                boots: [first.boot, last.boot],
                start: first.sequence + u64::from(start > 0),
                has_later_entry: end < branch.entries.len(),
            };
            // Each separate run of a forked stream is a branch. The nearest ones stand for the stream.
            let distance = match (start == branch.entries.len(), end == 0) {
                (true, _) => (1, u64::MAX - last.sequence),
                (_, true) => (2, first.sequence),
                _ => (0, 0),
            };
            (distance, brackets)
        };
        let nearest = self.branches.iter().map(find).map(|(distance, _)| distance).min()?;
        let all = self.branches.iter().map(find).filter(|(distance, _)| *distance == nearest);
        all.map(|(_, brackets)| brackets).reduce(|left, right| Brackets {
            sequences: SequenceRange::new(
                left.sequences.first.min(right.sequences.first),
                left.sequences.last.max(right.sequences.last),
            ),
            boots: [left.boots[0].min(right.boots[0]), left.boots[1].max(right.boots[1])],
            start: left.start.min(right.start),
            has_later_entry: left.has_later_entry || right.has_later_entry,
        })
    }

    /// Extends `sequences` to the entry that settles `window`.
    fn extend_to_closing(&self, sequences: SequenceRange, window: Window) -> SequenceRange {
        let Some(trunk) = self.trunk else { return sequences };
        let index = trunk.get_settled_times(0).find_closing_index(window).unwrap_or(trunk.entries.len() - 1);
        SequenceRange::new(sequences.first, sequences.last.max(trunk.entries[index].sequence))
    }

    /// Requests entries of each hole of `trunk` that is partly unread, and would otherwise be a missing span of `window`.
    fn request_holes(&mut self, trunk: &Branch, window: Window, delay_margin_ns: i64) {
        let (entries, times, settled) =
            (&trunk.entries, &trunk.timeline.times, trunk.get_settled_times(delay_margin_ns));
        let first_later_index = times.partition_point(|time| !time.interval.is_after(window));
        let step = MIN_STEP_ENTRIES.max(entries.len() as u64);
        for next_index in trunk.iter_hole_ends().chain([entries.len()]) {
            let (previous_index, next) = (next_index.checked_sub(1), times.get(next_index).map(|time| time.interval));
            // A delayed event of the window can follow the entry that settles it, and can locate the robot.
            let get_start = |index: usize| {
                let delayed_time = times[index].interval.earliest.saturating_sub(EntryDelay::MAX.to_nanoseconds());
                settled.get_time(index).min(delayed_time)
            };
            let first = previous_index.map_or(0, |index| entries[index].sequence + 1);
            let end = entries.get(next_index).map_or(u64::MAX, |entry| entry.sequence);
            if previous_index.is_some_and(|index| get_start(index) > window.to)
                || next.is_some_and(|next| next.is_before(window))
                || next_index > first_later_index + MAX_CLOSING_ENTRIES
                // Only the index has the times of tombstones and of unreadable entries.
                || self.has_unreadable(first, end.saturating_sub(1))
            {
                continue;
            }
            let unread = self.list_unread(first, end);
            let Some((lowest, highest)) = unread.get_ranges().first().zip(unread.get_ranges().last()) else { continue };
            let follows_start = previous_index.is_some_and(|index| !times[index].interval.is_before(window));
            match (follows_start, next.is_some_and(|next| !next.is_after(window))) {
                (true, true) => self.request_entries(first, end),
                (true, false) => self.request_entries(lowest.first, lowest.first.saturating_add(step)),
                (false, true) => self.request_entries(highest.last.saturating_sub(step).max(first), end),
                (false, false) => self.request_middle_entry(first, end),
            }
        }
    }

    fn request_middle_entry(&mut self, first: u64, end: u64) {
        let unread = self.list_unread(first, end);
        let largest = unread.get_ranges().iter().max_by_key(|range| range.get_count());
        if let Some(range) = largest.filter(|_| !self.has_unreadable(first, end - 1)) {
            let middle = range.first.midpoint(range.last);
            self.request_entries(middle, middle + 1);
        }
    }

    /// Requests the poses around the window. With an area, it also requests what links them to the window.
    fn request_locations(&mut self, brackets: Brackets, window: Window, needs_any: bool, ends_in_tombstone: bool) {
        let (robot, Brackets { sequences, start, .. }) = (self.robot, brackets);
        let mut moves = robot.record.placements.iter().skip(1).map(|placement| placement.from);
        let to = moves.clone().find(|&time| time >= window.to).unwrap_or(i64::MAX);
        let stay = Window { from: moves.rfind(|&time| time <= window.from).unwrap_or(i64::MIN), to };
        let has_moved = stay.from > i64::MIN;
        let get_entry = |branch: &Branch, index: usize| robot.get_entry(branch.locations[index]);
        let has_pose = |branch: &Branch, index| get_entry(branch, index).header().pose.is_some();
        let previous_pose = self.find_previous(Feature::Pose(stay), start, has_pose);
        self.request_clocks_of_other_boot(previous_pose, brackets.boots[0]);
        // The answer has the last pose of each vehicle that a bridge has recently observed.
        if let Some(entry) = previous_pose.filter(|entry| get_vehicle(*entry).is_some() && !has_moved) {
            self.request_entries(entry.header().sequence.saturating_sub(MAX_HISTORY_ENTRIES), entry.header().sequence);
        }
        let regions = self.header.get_area().list_regions();
        if regions.is_empty() && !needs_any {
            return;
        }
        let has_subject = |branch: &Branch, index| get_entry(branch, index).subjects().len() > 0;
        let subject = self.find_previous(Feature::Subject(stay), start, has_subject);
        self.request_clocks_of_other_boot(subject, brackets.boots[0]);
        if !ends_in_tombstone {
            let next_pose = self.find_next(Feature::Pose(stay), sequences.last, has_pose);
            self.request_clocks_of_other_boot(next_pose, brackets.boots[1]);
            if let Some(entry) = next_pose.filter(|entry| get_vehicle(*entry).is_some()) {
                self.request_own_next_pose(brackets, entry.header().sequence, stay);
            }
        }

        let branches = self.branches.clone();
        let mut entries =
            branches.iter().flat_map(|branch| branch.find_indexes(sequences).map(move |index| (*branch, index)));
        let can_be_bridge = subject.is_some() || entries.clone().any(|(branch, index)| has_subject(branch, index));
        let mut previous_zone = None;
        // After a move or an unclean restart, the zone can be outdated, and then decides nothing.
        let needs_poses = needs_any
            || has_moved
            || entries.clone().any(|(branch, index)| {
                let zone = get_entry(branch, index).zone();
                branch.entries[index].kind == EntryKind::UnconfirmedZone
                    || (previous_zone.replace(zone) != Some(zone)
                        && regions.iter().any(|region| region.needs_poses(zone)))
            });
        // A pose excludes a robot only across an unbroken chain.
        let link_start = previous_pose.map(|entry| entry.header().sequence).filter(|_| needs_poses);
        if let Some(first) = link_start.filter(|first| start - first <= MAX_LINKING_ENTRIES + 1) {
            self.request_entries(first, start);
        }
        // So do a first location and the vehicles of a bridge, from the genesis entry on.
        let has_zone = |(branch, index): (&Branch, usize)| !get_entry(branch, index).zone().is_empty();
        let has_first_location = previous_pose.is_none()
            && entries
                .clone()
                .next()
                .is_some_and(|first| !has_zone(first) || first.0.entries[first.1].sequence >= start)
            && entries.any(|entry| has_zone(entry) || has_pose(entry.0, entry.1));
        if has_moved || start > MAX_HISTORY_ENTRIES + 1 || !(can_be_bridge || has_first_location) {
            return;
        }
        self.request_entries(0, start);
        // Each vehicle has its own next pose. One further entry shows that the chain goes on.
        let lookahead = SequenceRange::new(sequences.last, sequences.last + MAX_HISTORY_ENTRIES);
        if !can_be_bridge || ends_in_tombstone {
            return;
        }
        self.required.insert(SequenceRange::new(lookahead.first, lookahead.last + 1));
        if stay.to == i64::MAX {
            let next = self.list_unread(lookahead.last + 1, u64::MAX).get_ranges().first().map(|range| range.first);
            let has_next = branches
                .iter()
                .any(|branch| branch.entries.last().is_some_and(|entry| entry.sequence > lookahead.last));
            self.request_entries(lookahead.first, next.filter(|_| !has_next).unwrap_or(lookahead.last) + 1);
        } else if !self.list_unread(lookahead.first, lookahead.last + 1).is_empty() {
            self.add_request(Request::EntriesUntil(lookahead, stay.to));
        }
    }

    /// Requests the robot's own first pose after the vehicle's pose at `first`, if it has an earlier one. The line between
    /// the two can meet the area. A robot whose pose is not found within the limits is not final.
    fn request_own_next_pose(&mut self, brackets: Brackets, first: u64, stay: Window) {
        let (robot, branches) = (self.robot, self.branches.clone());
        let iter_poses = |first, last| {
            let entries = branches.iter().flat_map(move |branch| {
                branch
                    .find_indexes(SequenceRange::new(first, last))
                    .map(|index| robot.get_entry(branch.locations[index]))
            });
            entries.filter(|entry| entry.header().pose.is_some())
        };
        if iter_poses(0, brackets.sequences.last).all(|entry| get_vehicle(entry).is_some()) {
            return;
        }
        let is_own_pose = |branch: &Branch, index: usize| {
            let entry = robot.get_entry(branch.locations[index]);
            entry.header().pose.is_some() && get_vehicle(entry).is_none()
        };
        // Each further record with a vehicle's pose costs a round, so the nearest entries are read at once.
        let end = first + MAX_HISTORY_ENTRIES;
        if stay.to == i64::MAX && iter_poses(first, end).all(|entry| get_vehicle(entry).is_some()) {
            self.request_entries(first, end);
        }
        let mut later_poses = iter_poses(if stay.to == i64::MAX { end } else { first }, u64::MAX);
        if later_poses.nth(MAX_PASSED_VEHICLE_POSES).is_none()
            || iter_poses(first, u64::MAX).any(|entry| get_vehicle(entry).is_none())
        {
            let own_pose = self.find_next(Feature::Pose(stay), first, is_own_pose);
            self.request_clocks_of_other_boot(own_pose, brackets.boots[1]);
        }
    }

    /// Without its anchors, a boot at another site can be taken for one at this site.
    fn request_clocks_of_other_boot(&mut self, entry: Option<LoadedEntry<'_>>, boot: u32) {
        if let Some(header) = entry.map(LoadedEntry::header).filter(|header| header.boot != boot) {
            let sequences = SequenceRange::new(header.sequence, header.sequence);
            self.request_clocks(sequences);
            if self.robot.record.placements.len() > 1 {
                self.require_with_anchors(sequences);
            }
        }
    }

    /// Returns the last entry before `end` that has `feature`, by `predicate`. If that can be unread, it is requested.
    fn find_previous(
        &mut self,
        feature: Feature,
        end: u64,
        predicate: impl Fn(&Branch, usize) -> bool,
    ) -> Option<LoadedEntry<'a>> {
        let found = self.branches.iter().filter_map(|branch| {
            let count = branch.entries.partition_point(|entry| entry.sequence < end);
            Some(self.robot.get_entry(branch.locations[(0..count).rfind(|&index| predicate(branch, index))?]))
        });
        let found = found.max_by_key(|entry| entry.header().sequence);
        let unsearched = self.list_unsearched(feature, found.map_or(0, |entry| entry.header().sequence), end);
        if let Some(range) = unsearched.get_ranges().last() {
            self.add_request(Request::Previous(feature, range.last + 1));
            return None;
        }
        self.require_entry(found)
    }

    /// Like [`Self::find_previous`], for the first entry from `first` on.
    fn find_next(
        &mut self,
        feature: Feature,
        first: u64,
        predicate: impl Fn(&Branch, usize) -> bool,
    ) -> Option<LoadedEntry<'a>> {
        let found = self.branches.iter().filter_map(|branch| {
            let mut indexes = branch.find_indexes(SequenceRange::new(first, u64::MAX));
            Some(self.robot.get_entry(branch.locations[indexes.find(|&index| predicate(branch, index))?]))
        });
        let found = found.min_by_key(|entry| entry.header().sequence);
        let unsearched = self.list_unsearched(feature, first, found.map_or(u64::MAX, |entry| entry.header().sequence));
        if let Some(range) = unsearched.get_ranges().first() {
            self.add_request(Request::Next(feature, range.first));
            return None;
        }
        self.require_entry(found)
    }
}
