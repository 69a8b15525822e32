//! The registered locations of machines that do not move, and so report none.

use cbb_causality::Point;
use cbb_format::RobotId;
use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState, validate_name};

/// Where a machine is from some time on. With neither a zone nor a point, it ends the previous location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixedLocation {
    /// When it was registered.
    pub since: i64,
    /// Its zone, or the empty name.
    pub zone: String,
    /// Its position.
    pub point: Option<Point>,
}

/// Returns the union of `own` and `other`, oldest first. At an equal `since`, that of `own` is in force.
pub(crate) fn merge_locations(own: &[FixedLocation], other: &[FixedLocation]) -> Vec<FixedLocation> {
    let mut locations = Vec::from_iter(other.iter().filter(|location| !own.contains(location)).chain(own).cloned());
    locations.sort_by_key(|location| location.since);
    locations
}

impl ControlState {
    /// Returns the locations that were registered for `robot`, oldest first.
    pub fn get_fixed_locations(&self, robot: RobotId) -> &[FixedLocation] {
        self.fixed_locations.get(&robot).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn merge_fixed_locations(
        &mut self,
        robot: RobotId,
        locations: &[FixedLocation],
    ) -> Result<(), CommandError> {
        self.robots.get(robot).ok_or_else(|| CommandError::not_found("robot", robot))?;
        self.fixed_locations.insert(robot, merge_locations(self.get_fixed_locations(robot), locations));
        Ok(())
    }

    pub(crate) fn set_fixed_location(&mut self, robot: RobotId, location: FixedLocation) -> Result<(), CommandError> {
        self.robots.get(robot).ok_or_else(|| CommandError::not_found("robot", robot))?;
        if !location.zone.is_empty() {
            validate_name("zone name", &location.zone)?;
        }
        let locations = self.fixed_locations.entry(robot).or_default();
        let since = locations.last().map_or(location.since, |last| last.since.max(location.since));
        locations.push(FixedLocation { since, ..location });
        Ok(())
    }
}
