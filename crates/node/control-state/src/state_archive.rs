//! What the control state knows about its own copies in the archive.

use serde::{Deserialize, Serialize};

use crate::{Command, CommandError, LineageCommand, TransparencyCommand, TriggerCommand};

/// The progress of archiving the control state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateArchive {
    /// The number of the latest copy, which is committed before the copy is written. An archive with
    /// a higher number therefore proves that the nodes have lost committed state.
    pub reserved_number: u64,
    /// The last version with a change that a restore must not lose.
    pub changed_version: u64,
    /// Whether a cluster of format version 2 has found a higher number in the archive. The first era makes it a gap.
    pub is_rolled_back: bool,
}

impl Command {
    /// Whether the command, or a part of it, can give an id to a new site, robot, node or shard.
    pub fn assigns_id(&self) -> bool {
        use Command::*;
        match self {
            Atomic(commands) => commands.iter().any(Self::assigns_id),
            _ => matches!(self, CreateSite(_) | EnrollRobot(_) | AddNode(_) | JoinNode(_) | SplitShard { .. }),
        }
    }
}

impl StateArchive {
    /// The refusal of an id while [`Self::is_rolled_back`] holds, which only the replay of stored commands can cause.
    const ROLLBACK_MESSAGE: &str = "the nodes' data directories were rolled back: the archive has a later \
        control state. Robots, holds, revocations and audit entries may be missing until `cbb restore` recovers them";

    /// Notes that `command` is applied as part of `version`, or refuses it.
    pub(crate) fn admit_command(&mut self, command: &Command, version: u64) -> Result<(), CommandError> {
        use Command::*;
        match command {
            // The lost state may have assigned the next id, and the archive has data under it.
            _ if self.is_rolled_back && command.assigns_id() => {
                return Err(CommandError::Conflict(Self::ROLLBACK_MESSAGE.to_owned()));
            }
            Case(command) if command.is_transient() => {}
            Atomic(_)
            | Trigger(TriggerCommand::Advance { .. })
            | AttestAudit { .. }
            | ReserveArchiveNumber
            | Lineage(LineageCommand::StartEra { .. } | LineageCommand::CheckEra { .. })
            | SetNodeDown { .. }
            | SetRobotLoad { .. }
            | Group(_)
            | Transparency(TransparencyCommand::Advance(_) | TransparencyCommand::Attest { .. }) => {}
            _ => self.changed_version = version,
        }
        Ok(())
    }
}
