//! What a request has checked before it proposes its command, and a concurrent command can invalidate.
//!
//! The leader checks a precondition on the state that directly precedes the command. Preconditions are not stored, so
//! they can change between releases, unlike the rules of a [`Command`].

use cbb_format::{NodeId, RobotId, SiteId};
use serde::{Deserialize, Serialize};

use crate::placement_settings::PlacementSettings;
use crate::{Command, CommandError, ControlState, NodeUpdate, PendingImport};

/// A condition on the state to which a command is applied.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Precondition {
    /// The update puts no shard in one failure domain.
    KeepsWriteQuorums(NodeUpdate),
    /// The placement has these settings, from which the command takes the values that the request omits.
    HasPlacementSettings(PlacementSettings),
    /// `robot` is at `site`, for which the request is authorized and audited.
    RobotIsAtSite { robot: RobotId, site: Option<SiteId> },
    /// The robot is not retired.
    RobotIsInService(RobotId),
    /// `name` is still that of the trigger with `id`, whose owner the request has checked.
    TriggerHasId { name: String, id: u64 },
    /// The import `name` awaits what `import` lists, for which the command reports losses.
    ImportIsPending { name: String, import: PendingImport },
    /// No operator has cancelled the removal of the node, which an import has merged.
    RemovalIsMerged(NodeId),
}

impl Precondition {
    /// Refuses a `state` in which the condition does not hold.
    pub fn check(&self, state: &ControlState) -> Result<(), CommandError> {
        let describe_robot = |id: &RobotId| {
            state.robots.get(*id).map_or_else(|| format!("robot {id}"), |robot| format!("robot {}", robot.name))
        };
        let (is_met, subject) = match self {
            Self::KeepsWriteQuorums(update) => return state.check_write_quorums(&Command::UpdateNode(update.clone())),
            Self::HasPlacementSettings(settings) => (state.settings == *settings, "the placement".to_owned()),
            Self::RobotIsAtSite { robot, site } => {
                (state.robots.get(*robot).is_some_and(|robot| robot.get_site() == *site), describe_robot(robot))
            }
            Self::RobotIsInService(robot) => {
                (state.robots.get(*robot).is_some_and(|robot| robot.retired_at.is_none()), describe_robot(robot))
            }
            Self::TriggerHasId { name, id } => {
                (state.triggers.get(name).is_some_and(|trigger| trigger.id == *id), format!("trigger {name}"))
            }
            Self::ImportIsPending { name, import } => {
                (state.imports.get(name).is_some_and(|pending| *pending == *import), format!("import {name}"))
            }
            Self::RemovalIsMerged(node) => (state.merged_removals.contains(node), format!("node {node}")),
        };
        let describe = || format!("a concurrent request has changed {subject}; check it, and repeat this request");
        is_met.then_some(()).ok_or_else(|| CommandError::Conflict(describe()))
    }
}

/// A command that is applied only to a state in which all of its preconditions hold.
#[derive(Clone, Debug)]
pub struct ConditionalCommand {
    pub command: Command,
    pub preconditions: Vec<Precondition>,
}

impl From<Command> for ConditionalCommand {
    fn from(command: Command) -> Self {
        Self { command, preconditions: Vec::new() }
    }
}

impl Command {
    /// Makes the command depend on `preconditions`.
    pub fn require(self, preconditions: impl IntoIterator<Item = Precondition>) -> ConditionalCommand {
        ConditionalCommand { command: self, preconditions: preconditions.into_iter().collect() }
    }
}

impl ControlState {
    /// Fails with the error of the first of `preconditions` that does not hold.
    pub fn check_preconditions(&self, preconditions: &[Precondition]) -> Result<(), CommandError> {
        preconditions.iter().try_for_each(|precondition| precondition.check(self))
    }
}
