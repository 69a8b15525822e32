//! Decides what a robot's zones and poses show about a region. Only this module constructs an [`Absence`].

use cbb_format::{NANOSECONDS_PER_SECOND, Seal};
use serde::{Deserialize, Serialize};

use crate::geometry::Overlap;
use crate::{Area, Interval, Point, Region, Window};

/// A robot's first location also stands for this long before it, if the robot recorded no event meanwhile.
/// Every recorder starts with a few system entries that have none.
pub const FIRST_LOCATION_LEAD_NS: i64 = 5 * NANOSECONDS_PER_SECOND;

/// A pose excludes a robot only if at most this many entries follow it before the window.
pub const MAX_LINKING_ENTRIES: u64 = 4096;
/// With more entries before the window, a robot can have had an earlier location, and a bridge another vehicle.
pub const MAX_HISTORY_ENTRIES: u64 = 1024;

/// Evidence that a robot was outside a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Absence(());

/// Where a robot was in a window. The maximum combines parts of its record, and the minimum combines regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// Its record shows it outside.
    Outside(Absence),
    /// For some part of the window, its record shows nothing.
    Unknown,
    /// The robot's record shows that the robot was inside the area, or in a zone that is partly inside the area.
    Inside,
}

/// What the index of the node that verified a robot's entries shows: its poses miss a region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedAbsence {
    /// The index of the region in [`Area::list_regions`].
    pub region_index: usize,
    /// Whether that settles it. Otherwise the robot changed zones, and each of its zone intervals needs a pose.
    pub is_conclusive: bool,
}

const OUTSIDE: Presence = Presence::Outside(Absence(()));

impl From<Overlap> for Presence {
    fn from(overlap: Overlap) -> Self {
        match overlap {
            Overlap::Disjoint => OUTSIDE,
            Overlap::Unknown => Self::Unknown,
            Overlap::Partial | Overlap::Whole => Self::Inside,
        }
    }
}

impl Area<'_> {
    /// Combines what `locate` finds for each region and its index.
    pub fn locate(&self, locate: impl Fn(usize, &Region<'_>) -> Presence) -> Presence {
        let regions = self.list_regions();
        regions.iter().enumerate().map(|(index, region)| locate(index, region)).min().unwrap_or(Presence::Inside)
    }
}

impl Region<'_> {
    /// Locates a robot by the `seals` of its zone intervals, and by any `indexed_absence` from this region.
    ///
    /// A seal's box has all poses since its zone interval began, but not their times. So it cannot replace a
    /// zone, except with an `indexed_absence`.
    pub(crate) fn locate_zone_intervals(&self, seals: &[Seal], indexed_absence: Option<IndexedAbsence>) -> Presence {
        if indexed_absence.is_none() && self.meets_path(seals.iter().filter_map(|seal| seal.body.bounds)) {
            return Presence::Inside;
        }
        let locate_zone_interval = |Seal { body, .. }: &Seal| match self.measure_zone(&body.zone) {
            Overlap::Unknown | Overlap::Partial
                if indexed_absence.is_some_and(|absence| absence.is_conclusive || body.bounds.is_some())
                    && self.can_poses_exclude(&body.zone) =>
            {
                OUTSIDE
            }
            overlap => overlap.into(),
        };
        seals.iter().map(locate_zone_interval).max().unwrap_or(Presence::Unknown)
    }

    /// Locates a machine that is registered at `point`, or else in `zone`.
    pub fn locate_fixed(&self, zone: &str, point: Option<Point>) -> Presence {
        match (self.measure_zone(zone), point) {
            (_, Some(point)) if self.meets_line([point; 2]) => Presence::Inside,
            (Overlap::Unknown | Overlap::Partial, Some(_)) if self.can_poses_exclude(zone) => OUTSIDE,
            (overlap, _) => overlap.into(),
        }
    }
}

/// What one entry says about a location.
#[derive(Clone, Copy, Debug)]
pub struct LocationReport<'a> {
    /// When its event happened.
    pub time: Interval,
    /// Whether its event can be in the window, although its entry is after the window.
    pub is_delayed: bool,
    /// Its zone, or the empty name.
    pub zone: &'a str,
    /// Its position.
    pub point: Option<Point>,
    /// Whether it is a `cbb.*` entry.
    pub is_system: bool,
}

/// Follows one robot or vehicle through its entries, in their order.
#[derive(Clone, Debug)]
pub struct Tracker<'a> {
    region: &'a Region<'a>,
    window: Window,
    /// A first location up to this time also stands for the part of the window before it.
    deadline: i64,
    /// What applies while the entries have no location.
    default: Presence,
    zone: &'a str,
    overlap: Overlap,
    point: Option<Point>,
    /// Whether `point` was reported in `zone`.
    is_point_in_zone: bool,
    /// Whether no entry is missing since `point`.
    is_point_linked: bool,
    /// Whether no entry is missing since the robot's first.
    has_all_entries: bool,
    has_location: bool,
    has_reached_window: bool,
    has_point_after_window: bool,
    /// What applies unless a pose follows before the zone changes.
    provisional: Option<Presence>,
    presence: Option<Presence>,
}

impl<'a> Tracker<'a> {
    /// Starts before a robot's first entry.
    pub fn new(region: &'a Region<'a>, window: Window, deadline: i64, default: Presence) -> Self {
        Self {
            region,
            window,
            deadline,
            default,
            zone: "",
            overlap: Overlap::Unknown,
            point: None,
            is_point_in_zone: false,
            is_point_linked: false,
            has_all_entries: true,
            has_location: false,
            has_reached_window: false,
            has_point_after_window: false,
            provisional: None,
            presence: None,
        }
    }

    /// Notes that entries are missing before the next one, which has `time`.
    pub fn add_hole(&mut self, time: Interval) {
        // A later hole makes the robot incomplete, or is after the window.
        if time.is_before(self.window) || !self.has_location {
            (self.is_point_linked, self.has_all_entries) = (false, false);
        }
    }

    /// Notes that the last pose can have been replaced. It can still select the robot.
    pub fn unlink_pose(&mut self) {
        self.is_point_linked = false;
    }

    /// Sets the presence that applies while no zone is known.
    pub fn set_default(&mut self, default: Presence) {
        self.default = default;
    }

    /// Notes that the last zone can have been replaced.
    pub fn clear_zone(&mut self) {
        (self.zone, self.overlap) = ("", Overlap::Unknown);
    }

    /// Records that an unknown location can precede the first added location.
    pub fn unlink_history(&mut self) {
        self.has_all_entries = false;
    }

    /// Notes that the entries which follow were not searched for a pose. The line to one can meet the region.
    pub fn add_unsearched_entries(&mut self) {
        if self.point.is_some() && !self.has_point_after_window && self.region.has_shape() {
            self.add_presence(Presence::Unknown);
        }
    }

    /// Adds the next entry.
    pub fn add_report(&mut self, report: LocationReport<'a>) {
        let (is_before, is_after) = (report.time.is_before(self.window), report.time.is_after(self.window));
        // A delayed event of the window can follow a pose from after the window.
        if (self.has_point_after_window && !report.is_delayed) || self.presence == Some(Presence::Inside) {
            return;
        }
        if !is_before {
            self.enter_window();
        }
        if !self.has_location && (!report.zone.is_empty() || report.point.is_some()) {
            self.has_location = true;
            let is_prompt = report.time.earliest <= self.deadline;
            let covers_window_start = is_before || (is_prompt && self.has_all_entries && !is_after);
            if !covers_window_start {
                self.add_presence(self.default);
            }
        }
        if report.zone != self.zone {
            self.presence = self.presence.max(self.provisional.take());
            (self.zone, self.overlap) = (report.zone, self.region.measure_zone(report.zone));
            self.is_point_in_zone = false;
        }
        if let Some(point) = report.point {
            let start = self.point.replace(point).or((!is_after).then_some(point));
            if !is_before && start.is_some_and(|start| self.region.meets_line([start, point])) {
                self.add_presence(Presence::Inside);
            }
            self.presence = self.presence.max(self.provisional.take().map(|_| OUTSIDE));
            (self.is_point_in_zone, self.is_point_linked) = (true, true);
            self.has_point_after_window |= is_after;
        }
        if !is_before && !is_after && (self.has_location || !report.is_system) {
            self.add_current_location();
        }
    }

    /// Returns whether an entry had a zone or a pose.
    pub fn has_location(&self) -> bool {
        self.has_location
    }

    /// Returns where the entries place it.
    pub fn finish(mut self) -> Presence {
        self.enter_window();
        self.presence.max(self.provisional).unwrap_or(self.default)
    }

    fn enter_window(&mut self) {
        if std::mem::replace(&mut self.has_reached_window, true) || !self.has_location {
            return;
        }
        // A later zone replaces a pose.
        let point = self.point.filter(|_| self.is_point_in_zone || self.zone.is_empty());
        if point.is_some_and(|point| self.region.meets_line([point; 2])) {
            self.add_presence(Presence::Inside);
        }
        self.add_current_location();
    }

    fn add_current_location(&mut self) {
        let by_zone = if self.overlap == Overlap::Unknown { self.default } else { self.overlap.into() };
        let do_poses_decide = matches!(self.overlap, Overlap::Unknown | Overlap::Partial)
            && self.is_point_linked
            && self.region.can_poses_exclude(self.zone);
        match (do_poses_decide, self.is_point_in_zone) {
            (true, true) => self.add_presence(OUTSIDE),
            (true, false) => self.provisional = Some(by_zone),
            (false, _) => self.add_presence(by_zone),
        }
    }

    fn add_presence(&mut self, presence: Presence) {
        self.presence = self.presence.max(Some(presence));
    }
}
