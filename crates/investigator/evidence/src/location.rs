//! Locates one robot by its entries.

use std::collections::BTreeMap;

use cbb_causality::{FIRST_LOCATION_LEAD_NS, Interval, LocationReport, Presence, Region, Tracker, Window};
use cbb_format::system::is_system_type;
use cbb_format::{ChainId, Pose};
use serde::{Deserialize, Serialize, Serializer};

use crate::chain::Branch;
use crate::entry_table::LoadedEntry;
use crate::{DecodedRobot, Event, EvidenceHeader};

/// The pose that is in force at the start of a window.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPose {
    /// The robot that recorded it.
    pub robot: String,
    /// For a bridge: the vehicle that it is of.
    pub vehicle: Option<String>,
    /// The chain of its entry.
    pub chain: ChainId,
    /// The sequence of its entry.
    pub sequence: u64,
    /// The pose.
    pub pose: Pose,
}

/// Writes the poses in metres and radians, like those of events.
pub(crate) fn serialize_last_poses<S: Serializer>(poses: &[LastPose], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(poses.iter().map(|LastPose { robot, vehicle, chain, sequence, pose }| {
        let (x, y, heading) = pose.to_metres();
        let pose = serde_json::json!({"x": x, "y": y, "heading": heading});
        serde_json::json!({"robot": robot, "vehicle": vehicle, "chain": chain, "sequence": sequence, "pose": pose})
    }))
}

/// Returns the vehicle whose location `entry` reports, unless that is the robot itself.
fn get_vehicle<'a>(entry: LoadedEntry<'a>) -> Option<&'a str> {
    entry.subjects().next().filter(|_| entry.header().flags.observed)
}

impl<'a> Event<'a> {
    /// Returns the vehicle of which a bridge observed the event. Without a subject, a robot observed its own software.
    pub fn get_vehicle(&self) -> Option<&'a str> {
        get_vehicle(self.get_entry())
    }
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

    pub fn locate(&self) -> Presence {
        if self.robot.get_streamed().is_some_and(|streamed| streamed.is_inside) {
            return Presence::Inside;
        }
        let selection = &self.header.selection;
        let fixed = self.robot.record.get_fixed_location(Window { from: self.start, to: selection.to });
        self.header.get_area().locate(|_, region| {
            let default = fixed.map_or(Presence::Unknown, |fixed| region.locate_fixed(&fixed.zone, fixed.point));
            let branches =
                self.robot.branches.iter().filter(|branch| self.robot.can_be_current(branch, selection.window()));
            branches.map(|branch| self.locate_branch(branch, region, default)).max().unwrap_or(default)
        })
    }

    /// Returns the last pose before the window of the robot and of each of its vehicles.
    pub fn list_last_poses(&self) -> Vec<LastPose> {
        let mut latest: BTreeMap<Option<&str>, (Interval, ChainId, u64, Pose)> = BTreeMap::new();
        for branch in &self.robot.branches {
            let times = branch.timeline.times.iter().map(|time| time.interval);
            for (time, &location) in
                times.take_while(|it| it.is_before(self.header.selection.window())).zip(&branch.locations)
            {
                let entry = self.robot.get_entry(location);
                if let Some(pose) = self.get_pose(entry, time) {
                    let found = (time, branch.chain, entry.header().sequence, pose);
                    let known = latest.entry(get_vehicle(entry)).or_insert(found);
                    *known = if known.0 <= time { found } else { *known };
                }
            }
        }
        let describe = |(vehicle, (_, chain, sequence, pose)): (Option<&str>, _)| LastPose {
            robot: self.robot.record.name.clone(),
            vehicle: vehicle.map(str::to_owned),
            chain,
            sequence,
            pose,
        };
        latest.into_iter().map(describe).collect()
    }

    fn get_pose(&self, entry: LoadedEntry<'_>, time: Interval) -> Option<Pose> {
        entry.header().pose.filter(|_| self.placements.iter().any(|&placement| time.overlaps(placement)))
    }

    /// Returns `branch` after the branches that lead to it, each with the number of its entries that do.
    fn list_lineage(&self, branch: &'a Branch) -> Vec<(&'a Branch, usize)> {
        let robot = self.robot;
        let get_previous = |&(branch, _): &(&'a Branch, usize)| match branch.parent {
            Some(parent) => Some((&robot.branches[parent.branch], parent.index + 1)),
            None => {
                let earlier = robot.record.chains.iter().take_while(|chain| chain.id != branch.chain);
                let trunk = earlier.filter_map(|chain| robot.list_sealed_branches(chain.id).next()).last()?;
                Some((trunk, trunk.entries.len()))
            }
        };
        let mut lineage = Vec::from_iter(std::iter::successors(Some((branch, branch.entries.len())), get_previous));
        lineage.reverse();
        lineage
    }

    fn locate_branch(&self, branch: &'a Branch, region: &Region<'_>, default: Presence) -> Presence {
        let window = self.header.selection.window();
        let deadline = self.start.saturating_add(FIRST_LOCATION_LEAD_NS);
        let mut own = Tracker::new(region, window, deadline, default);
        // A vehicle starts from this state, which has seen only the holes.
        let mut unreported = Tracker::new(region, window, deadline, Presence::Unknown);
        let mut vehicles: BTreeMap<&str, Tracker<'_>> = BTreeMap::new();
        let (mut can_lack_vehicles, mut has_passed_window) = (false, false);
        for (branch, count) in self.list_lineage(branch) {
            let is_first_chain = self.robot.record.chains.first().is_some_and(|chain| chain.id == branch.chain);
            for index in 0..count {
                let (entry, time) =
                    (self.robot.get_entry(branch.locations[index]), branch.timeline.times[index].interval);
                if !(branch.entries[index].is_linked || (is_first_chain && entry.header().sequence == 0)) {
                    vehicles.values_mut().chain([&mut own, &mut unreported]).for_each(|it| it.add_hole(time));
                    can_lack_vehicles |= !has_passed_window;
                    if self.header.is_area_added && has_passed_window {
                        vehicles.values_mut().chain([&mut own]).for_each(Tracker::add_unsearched_entries);
                    }
                }
                has_passed_window |= time.is_after(window);
                let tracker = match get_vehicle(entry) {
                    Some(name) => vehicles.entry(name).or_insert_with(|| unreported.clone()),
                    None => &mut own,
                };
                let point = self.get_pose(entry, time).map(Pose::get_position_mm);
                tracker.add_report(LocationReport {
                    time,
                    zone: entry.zone(),
                    point,
                    is_system: is_system_type(entry.event_type()),
                });
            }
        }
        if self.header.is_area_added {
            vehicles.values_mut().chain([&mut own]).for_each(Tracker::add_unsearched_entries);
        }
        // A bridge is where its vehicles are, and one that has been silent for long is in no loaded entry.
        let own = (vehicles.is_empty() || own.has_location() || default != Presence::Unknown).then(|| own.finish());
        let unloaded = (can_lack_vehicles && !vehicles.is_empty()).then_some(Presence::Unknown);
        vehicles.into_values().map(Tracker::finish).chain(own).chain(unloaded).max().unwrap_or(Presence::Unknown)
    }
}

impl DecodedRobot {
    /// Returns false for a branch that ended before `window` and whose chain was replaced before it.
    pub(crate) fn can_be_current(&self, branch: &Branch, window: Window) -> bool {
        let mut later_chains = self.record.chains.iter().skip_while(|chain| chain.id != branch.chain).skip(1);
        let has_ended = branch.timeline.times.last().is_some_and(|time| time.interval.is_before(window));
        !(has_ended && later_chains.any(|chain| chain.registered_at < window.from))
    }
}
