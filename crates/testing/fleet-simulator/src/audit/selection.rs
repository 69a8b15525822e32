//! A query in the plan's terms, and what was acknowledged when it started.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use cbb_api::query::{Circle, SelectionRequest};
use cbb_format::{SequenceRange, SequenceSet};

use crate::plan::Plan;
use crate::scenario::seconds_to_ns;
use crate::truth::event_log::{EventId, TIME_RESOLUTION_NS};
use crate::truth::{FleetTruth, find_range};

/// What a query asks for.
#[derive(Clone, Debug)]
pub struct Selection {
    /// Index of the site.
    pub site_index: usize,
    /// True times whose events the answer must have.
    pub window_ns: RangeInclusive<i64>,
    /// Selected robots; all if empty.
    pub robot_indexes: Vec<usize>,
    /// Selected zones; all if empty.
    pub zone_indexes: Vec<usize>,
    /// A selected circle.
    pub near: Option<Circle>,
    /// Selected event types; all if empty.
    pub types: Vec<String>,
}

impl Selection {
    /// Selects a whole site.
    pub fn new(site_index: usize, window_ns: RangeInclusive<i64>) -> Self {
        Self {
            site_index,
            window_ns,
            robot_indexes: Vec::new(),
            zone_indexes: Vec::new(),
            near: None,
            types: Vec::new(),
        }
    }

    /// Returns whether the list of robots allows `robot_index`.
    pub fn accepts_robot(&self, robot_index: usize) -> bool {
        self.robot_indexes.is_empty() || self.robot_indexes.contains(&robot_index)
    }

    /// Returns whether the list of types allows `event_type`.
    pub fn accepts_type(&self, event_type: &str) -> bool {
        self.types.is_empty() || self.types.iter().any(|name| name == event_type)
    }

    /// Returns the request, whose window is wider by the uncertainty of the truth.
    pub fn to_request(&self, plan: &Plan) -> SelectionRequest {
        let site = &plan.sites[self.site_index];
        let tolerance_ns = get_clock_tolerance_ns(plan);
        let (from_ns, to_ns) = (self.window_ns.start() - tolerance_ns, self.window_ns.end() + tolerance_ns);
        SelectionRequest {
            zones: self.zone_indexes.iter().map(|&index| site.layout.zones[index].name.clone()).collect(),
            robots: self.robot_indexes.iter().map(|&index| plan.robots[index].name.clone()).collect(),
            near: self.near,
            types: self.types.clone(),
            ..SelectionRequest::new(&site.name, from_ns, to_ns)
        }
    }
}

/// Returns how far a stored true time can be from the servers' time of the event.
pub fn get_clock_tolerance_ns(plan: &Plan) -> i64 {
    TIME_RESOLUTION_NS + seconds_to_ns(plan.scenario.run.clock_tolerance_ms / 1e3)
}

/// The acknowledged sequences of a site's robots, by robot and boot, at one moment.
pub struct SavedSnapshot(BTreeMap<usize, Vec<SequenceSet>>);

impl SavedSnapshot {
    /// Takes the snapshot. Do so before the query is sent.
    pub fn new(plan: &Plan, truth: &FleetTruth, site_index: usize) -> Self {
        let copy_saved = |index| (index, truth.lock_robot(index).boots.iter().map(|boot| boot.saved.clone()).collect());
        Self(plan.sites[site_index].iter_robot_indexes().map(copy_saved).collect())
    }

    /// Returns the acknowledged ranges of each boot of a robot.
    pub fn get_boots(&self, robot_index: usize) -> &[SequenceSet] {
        self.0.get(&robot_index).map_or(&[], Vec::as_slice)
    }

    /// Returns the acknowledged range that contains the event `id`.
    pub fn find_range(&self, id: &EventId) -> Option<SequenceRange> {
        find_range(self.get_boots(id.robot_index as usize).get(id.boot_index as usize)?, id.sequence)
    }
}
