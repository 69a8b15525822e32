//! Suspends and resumes robots.

use cbb_format::RobotId;

use crate::names::validate_length;
use crate::service_changes::ServiceChange;
use crate::{Command, CommandError, ControlState};

/// A robot with this many changes can be resumed, but not suspended again.
const MAX_SERVICE_CHANGES_PER_ROBOT: usize = 4096;

impl ControlState {
    /// Returns the suspensions and resumptions of `robot`, oldest first.
    pub fn get_service_changes(&self, robot: RobotId) -> &[ServiceChange] {
        self.service_changes.get(&robot).map_or(&[], Vec::as_slice)
    }

    /// Returns the latest change of `robot` if that is a suspension.
    pub fn get_suspension(&self, robot: RobotId) -> Option<&ServiceChange> {
        self.get_service_changes(robot).last().filter(|change| change.is_suspended)
    }

    /// Returns whether a suspension of `robot` is in force at some time from `from` to `to`.
    pub fn was_suspended(&self, robot: RobotId, from: i64, to: i64) -> bool {
        let changes = self.get_service_changes(robot);
        let start = changes.partition_point(|change| change.since <= from).saturating_sub(1);
        changes[start..].iter().take_while(|change| change.since <= to).any(|change| change.is_suspended)
    }

    pub(crate) fn change_service(&mut self, id: RobotId, change: ServiceChange) -> Result<(), CommandError> {
        let robot = self.robots.get(id).ok_or_else(|| CommandError::not_found("robot", id))?;
        if robot.retired_at.is_some() {
            return Err(CommandError::Conflict(format!("robot {} is retired", robot.name)));
        }
        let changes = self.get_service_changes(id);
        if change.is_suspended {
            validate_length("list of suspensions and resumptions", changes.len() + 1, MAX_SERVICE_CHANGES_PER_ROBOT)?;
        } else if self.get_suspension(id).is_none() {
            return Ok(());
        }
        let since = changes.last().map_or(change.since, |last| last.since.max(change.since));
        self.service_changes.entry(id).or_default().push(ServiceChange { since, ..change });
        Ok(())
    }

    pub(crate) fn merge_service_changes(&mut self, id: RobotId, added: Vec<ServiceChange>) -> Result<(), CommandError> {
        self.robots.get(id).ok_or_else(|| CommandError::not_found("robot", id))?;
        let changes = self.service_changes.entry(id).or_default();
        for change in added {
            if !changes.contains(&change) {
                changes.insert(changes.partition_point(|own| own.since <= change.since), change);
            }
        }
        Ok(())
    }

    /// Returns the command that gives `robot` the `changes` of another history, unless it has all of them.
    pub(crate) fn create_service_command(&self, robot: RobotId, changes: &[ServiceChange]) -> Option<Command> {
        let has_new_change = changes.iter().any(|change| !self.get_service_changes(robot).contains(change));
        has_new_change.then(|| Command::MergeServiceChanges { robot, changes: changes.to_vec() })
    }
}
