//! Sets and merges the fixed locations of robots.

use cbb_format::RobotId;

use crate::fixed_locations::{FixedLocation, merge_locations};
use crate::{CommandError, ControlState, validate_name};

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
