//! Locates one robot by its entries.

use std::collections::BTreeMap;

use cbb_causality::{
    EntryKind, FIRST_LOCATION_LEAD_NS, Interval, LocationReport, MAX_HISTORY_ENTRIES, MAX_LINKING_ENTRIES, Presence,
    Region, Tracker, Window,
};
use cbb_format::system::is_system_type;
use cbb_format::{ChainId, Pose, SequenceRange, SequenceSet};

use crate::chain::Branch;
use crate::entry_table::LoadedEntry;
use crate::retained::iter_stated_discontinuities;
use crate::succession::{can_be_current, has_successor_before, is_superseded_tail};
use crate::verdicts::LastPose;
use crate::{BundleVersion, DecodedRobot, EvidenceHeader};

/// Returns the vehicle whose location `entry` reports, unless that is the robot itself.
pub(crate) fn get_vehicle<'a>(entry: LoadedEntry<'a>) -> Option<&'a str> {
    entry.subjects().next().filter(|_| entry.header().flags.observed)
}

/// Returns the entries of `branch` whose zone an event that was lost in an unclean restart can have replaced.
fn find_unconfirmed_zones(branch: &Branch) -> SequenceSet {
    let (mut sequences, mut first) = (SequenceSet::default(), branch.entries.first().map_or(0, |entry| entry.sequence));
    for entry in &branch.entries {
        if !entry.is_linked || entry.kind == EntryKind::Recovery {
            first = entry.sequence;
        }
        if entry.kind == EntryKind::UnconfirmedZone {
            sequences.insert(SequenceRange::new(first, entry.sequence));
        }
    }
    sequences
}

/// Reads the locations in the entries of one robot.
pub(crate) struct Locator<'a> {
    robot: &'a DecodedRobot,
    header: &'a EvidenceHeader,
    /// The start of the robot's first site window.
    start: i64,
    /// When the robot's poses were in the coordinates of the selected site.
    placements: Vec<Window>,
}

impl<'a> Locator<'a> {
    pub fn new(robot: &'a DecodedRobot, header: &'a EvidenceHeader, start: i64) -> Self {
        Self {
            robot,
            header,
            start,
            placements: robot.list_event_windows(header, Window { from: i64::MIN, to: i64::MAX }),
        }
    }

    /// Returns where the rules of `version` place the robot.
    pub fn locate(&self, version: BundleVersion) -> Presence {
        self.locate_entries(version, false)
    }

    /// Returns whether the robot stays outside the area whichever pose it records next.
    pub fn is_finally_outside(&self) -> bool {
        matches!(self.locate_entries(self.header.version, true), Presence::Outside(_))
    }

    /// With `needs_later_pose`, the location after the last pose is unknown unless a pose follows the window.
    fn locate_entries(&self, version: BundleVersion, needs_later_pose: bool) -> Presence {
        if self.robot.get_streamed().is_some_and(|streamed| streamed.is_inside) {
            return Presence::Inside;
        }
        let selection = &self.header.selection;
        let fixed = self.robot.record.get_fixed_location(Window { from: self.start, to: selection.to });
        let (robot, window, is_strict) = (self.robot, selection.window(), version >= BundleVersion::V3);
        let is_current = |branch: &&Branch| {
            can_be_current(robot, branch, window) && !(is_strict && is_superseded_tail(robot, branch, window))
        };
        // A robot that returns to the site has no location there yet.
        let has_returned = is_strict && robot.list_event_windows(self.header, window).len() > 1;
        self.header.get_area().locate(|index, region| {
            let default = fixed.map_or(Presence::Unknown, |fixed| region.locate_fixed(&fixed.zone, fixed.point));
            // The evidence need not have the first pose after the window for a region that it was not gathered for.
            let is_added = self.header.gathered_selection.as_ref().is_some_and(|gathered| {
                if index == 0 && !selection.zones.is_empty() {
                    gathered.zones.is_empty()
                } else {
                    gathered.near.is_none()
                }
            });
            let branches = robot.branches.iter().filter(is_current);
            let presences = branches.filter_map(|branch| {
                let locate = |default| self.locate_branch(branch, region, default, version, is_added, needs_later_pose);
                match is_strict && self.starts_after_window(branch) {
                    // A later chain adds only the line to its first pose.
                    true => Some(locate(Presence::Unknown)).filter(|presence| *presence == Presence::Inside),
                    false => Some(locate(default)),
                }
            });
            presences.chain(has_returned.then_some(default)).max().unwrap_or(default)
        })
    }

    /// Returns whether `branch` is of a chain that was registered after the window, and has no event or zone until then.
    fn starts_after_window(&self, branch: &Branch) -> bool {
        let (robot, window) = (self.robot, self.header.selection.window());
        let count = branch.timeline.times.partition_point(|time| !time.interval.is_after(window));
        let mut entries = branch.locations[..count].iter().map(|&location| robot.get_entry(location));
        robot.record.chains.iter().skip(1).any(|chain| chain.id == branch.chain && chain.registered_at > window.to)
            && entries.all(|entry| is_system_type(entry.event_type()) && entry.zone().is_empty())
    }

    /// Returns the last pose before the window of the robot and of each of its vehicles.
    ///
    /// The recorder searches for a chain's last pose, whichever machine it is of. So unloaded entries before
    /// that pose can have replaced every earlier one. So can the events that a later overflow, crash or hole lost.
    /// A new chain counts as a hole: its predecessor's end is unknown, and the recorder does not search it for losses.
    pub fn list_last_poses(&self) -> Vec<LastPose> {
        let mut latest: BTreeMap<Option<&str>, (Interval, ChainId, u64, Pose)> = BTreeMap::new();
        let (mut last_hole_end, mut newest_times) = (None, BTreeMap::new());
        let window = self.header.selection.window();
        let is_current = |branch: &&Branch| {
            !is_superseded_tail(self.robot, branch, window) && !has_successor_before(self.robot, branch, window)
        };
        for branch in self.robot.branches.iter().filter(is_current) {
            let (mut poses, mut hole_end) = (BTreeMap::new(), None);
            let times = branch.timeline.times.iter().map(|time| time.interval);
            for (index, time) in times.take_while(|time| time.is_before(window)).enumerate() {
                let entry = self.robot.get_entry(branch.locations[index]);
                if entry.header().sequence > 0 && !branch.follows_predecessor(index) {
                    hole_end = Some(time);
                }
                if branch.entries[index].kind.follows_lost_events() {
                    poses.clear();
                }
                if let Some(pose) = self.get_pose(entry, time, BundleVersion::V3) {
                    if hole_end.is_some() {
                        poses.clear();
                        last_hole_end = last_hole_end.max(hole_end.take());
                    }
                    let newest_time = newest_times.entry(get_vehicle(entry)).or_insert(time);
                    *newest_time = time.max(*newest_time);
                    poses.insert(get_vehicle(entry), (time, branch.chain, entry.header().sequence, pose));
                }
            }
            // The recorder reads no further back for the other vehicles of a bridge.
            let last_sequence = poses.values().map(|(_, _, sequence, _)| *sequence).max().unwrap_or(0);
            poses.retain(|_, (_, _, sequence, _)| last_sequence - *sequence <= MAX_HISTORY_ENTRIES);
            let stated_end = iter_stated_discontinuities(self.robot, branch.chain)
                .filter_map(|discontinuity| discontinuity.last_sequence)
                .max();
            poses.retain(|_, (_, _, sequence, _)| Some(*sequence) >= stated_end);
            for (vehicle, found) in poses {
                let known = latest.entry(vehicle).or_insert(found);
                *known = if known.0 <= found.0 { found } else { *known };
            }
        }
        // A pose that a loss has invalidated still replaces the older poses of other branches.
        latest.retain(|vehicle, (time, ..)| Some(*time) >= last_hole_end && *time >= newest_times[vehicle]);
        let describe = |(vehicle, (_, chain, sequence, pose)): (Option<&str>, _)| LastPose {
            robot: self.robot.record.name.clone(),
            vehicle: vehicle.map(str::to_owned),
            chain,
            sequence,
            pose,
        };
        latest.into_iter().map(describe).collect()
    }

    fn get_pose(&self, entry: LoadedEntry<'_>, time: Interval, version: BundleVersion) -> Option<Pose> {
        let window = self.header.selection.window();
        let is_in_force = |placement: &Window| {
            time.overlaps(*placement)
                && (version < BundleVersion::V3 || Interval::new(placement.from, placement.to).overlaps(window))
        };
        entry.header().pose.filter(|_| self.placements.iter().any(is_in_force))
    }

    /// Returns `branch` after the branches that lead to it, each with the number of its entries that do.
    /// An earlier chain that goes on into the window has another writer, or is located by itself.
    fn list_lineage(&self, branch: &'a Branch, version: BundleVersion) -> Vec<(&'a Branch, usize)> {
        let (robot, window) = (self.robot, self.header.selection.window());
        let follows_any = version < BundleVersion::V3 || self.starts_after_window(branch);
        let get_previous = |&(branch, _): &(&'a Branch, usize)| match branch.parent {
            Some(parent) => Some((&robot.branches[parent.branch], parent.index + 1)),
            None => {
                let chain_index = robot.ordered_chains.iter().position(|chain| chain.id == branch.chain)?;
                let earlier = robot.ordered_chains[..chain_index].iter();
                let mut trunks = earlier.filter_map(|chain| robot.list_sealed_branches(chain.id).next());
                let trunk = trunks.rfind(|trunk| follows_any || trunk.has_ended_before(window))?;
                Some((trunk, trunk.entries.len()))
            }
        };
        let mut lineage = Vec::from_iter(std::iter::successors(Some((branch, branch.entries.len())), get_previous));
        lineage.reverse();
        lineage
    }

    fn locate_branch(
        &self,
        branch: &'a Branch,
        region: &Region<'_>,
        default: Presence,
        version: BundleVersion,
        is_region_added: bool,
        needs_later_pose: bool,
    ) -> Presence {
        let window = self.header.selection.window();
        let deadline = self.start.saturating_add(FIRST_LOCATION_LEAD_NS);
        let mut own = Tracker::new(region, window, deadline, default);
        // A vehicle starts from this state, which has seen only the holes.
        let mut unreported = Tracker::new(region, window, deadline, Presence::Unknown);
        let mut vehicles: BTreeMap<&str, Tracker<'_>> = BTreeMap::new();
        let (lineage, is_strict) = (self.list_lineage(branch, version), version >= BundleVersion::V3);
        let last_before_window = lineage.iter().rev().find_map(|&(branch, count)| {
            branch.entries[..branch.count_entries_before(window).min(count)].last().map(|entry| entry.sequence)
        });
        let last_before_window = last_before_window.unwrap_or(0);
        // The recorder reads no history past this limit or across a move, so what is loaded by chance must not count.
        let arrival = self
            .placements
            .iter()
            .rfind(|placement| placement.from <= self.start)
            .map_or(i64::MIN, |placement| placement.from);
        let mut can_lack_vehicles = is_strict && (last_before_window > MAX_HISTORY_ENTRIES || arrival > i64::MIN);
        if can_lack_vehicles {
            [&mut own, &mut unreported].into_iter().for_each(Tracker::unlink_history);
        }
        let (mut has_passed_window, mut lookahead_count) = (false, 0);
        // A robot repeats its last zone after a move, so that name is of the old site until it changes.
        let (mut is_zone_of_site, mut previous) = (!is_strict || arrival == i64::MIN, None::<(&str, Interval)>);
        for (branch, count) in lineage {
            let is_first_chain = self.robot.record.chains.first().is_some_and(|chain| chain.id == branch.chain);
            let unconfirmed = find_unconfirmed_zones(branch);
            for index in 0..count {
                let (entry, time) =
                    (self.robot.get_entry(branch.locations[index]), branch.timeline.times[index].interval);
                if !(branch.entries[index].is_linked || (is_first_chain && entry.header().sequence == 0)) {
                    vehicles.values_mut().chain([&mut own, &mut unreported]).for_each(|vehicle| vehicle.add_hole(time));
                    can_lack_vehicles |= !has_passed_window;
                    if has_passed_window {
                        lookahead_count = MAX_HISTORY_ENTRIES;
                    }
                    if is_region_added && has_passed_window {
                        vehicles.values_mut().chain([&mut own]).for_each(Tracker::add_unsearched_entries);
                    }
                }
                let follows_loss = branch.entries[index].kind.follows_lost_events() && time.is_before(window);
                if is_strict && (follows_loss || entry.header().sequence == 0) {
                    vehicles.values_mut().for_each(Tracker::clear_zone);
                    vehicles.values_mut().chain([&mut own]).for_each(Tracker::unlink_pose);
                    if follows_loss {
                        [&mut own, &mut unreported].into_iter().for_each(Tracker::unlink_history);
                    }
                }
                lookahead_count += u64::from(has_passed_window);
                // The recorder reads no further for a vehicle's next pose, and the line to that can meet the region.
                if is_strict && lookahead_count > MAX_HISTORY_ENTRIES && !can_lack_vehicles {
                    vehicles.values_mut().for_each(Tracker::add_unsearched_entries);
                    if get_vehicle(entry).is_some() {
                        continue;
                    }
                }
                let event_time =
                    if version >= BundleVersion::V4 { branch.get_event_time(index).interval } else { time };
                let is_delayed = time.is_after(window) && !event_time.is_after(window);
                // The first entry after the window is the last that every route reads, apart from delayed events.
                if is_strict
                    && has_passed_window
                    && !is_delayed
                    && get_vehicle(entry).is_some_and(|vehicle| !vehicles.contains_key(vehicle))
                {
                    continue;
                }
                has_passed_window |= time.is_after(window);
                is_zone_of_site |= previous.replace((entry.zone(), time)).is_some_and(|(zone, previous_time)| {
                    let change_time = if branch.follows_predecessor(index) { time } else { previous_time };
                    zone != entry.zone() && change_time.latest >= arrival
                });
                let is_unconfirmed = is_strict && unconfirmed.contains(entry.header().sequence);
                // A robot that has named a zone can have left its registered location.
                own.set_default(if is_unconfirmed { default.max(Presence::Unknown) } else { default });
                let is_outdated = (!is_zone_of_site || is_unconfirmed)
                    && get_vehicle(entry).is_none()
                    && region.excludes_zone(entry.zone());
                let tracker = match get_vehicle(entry) {
                    Some(_) if is_strict && time.latest < arrival => continue,
                    Some(name) => vehicles.entry(name).or_insert_with(|| unreported.clone()),
                    None => &mut own,
                };
                let point = self.get_pose(entry, time, version).map(Pose::get_position_mm);
                tracker.add_report(LocationReport {
                    time: event_time,
                    is_delayed,
                    zone: if is_outdated { "" } else { entry.zone() },
                    point,
                    is_system: is_system_type(entry.event_type()),
                });
                let age = last_before_window.saturating_sub(entry.header().sequence);
                if is_strict && point.is_some() && time.is_before(window) && age > MAX_LINKING_ENTRIES {
                    tracker.unlink_pose();
                }
            }
        }
        if is_region_added || needs_later_pose {
            vehicles.values_mut().chain([&mut own]).for_each(Tracker::add_unsearched_entries);
        }
        // The recorder reads nothing after a departure, so no entry shows whether the chain goes on until then.
        let stay = self.placements.iter().rfind(|placement| placement.from <= window.to);
        if is_strict && stay.is_some_and(|stay| stay.to < i64::MAX) {
            vehicles.values_mut().for_each(Tracker::add_unsearched_entries);
        }
        // A bridge is where its vehicles are, and one that has been silent for long is in no loaded entry.
        let own = (vehicles.is_empty() || own.has_location() || default != Presence::Unknown).then(|| own.finish());
        let unloaded = (can_lack_vehicles && !vehicles.is_empty()).then_some(Presence::Unknown);
        vehicles.into_values().map(Tracker::finish).chain(own).chain(unloaded).max().unwrap_or(Presence::Unknown)
    }
}
