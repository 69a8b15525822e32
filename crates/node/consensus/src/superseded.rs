//! Keeps the state of a disk that has survived, until the restored cluster has taken over what only it has.

use std::path::{Path, PathBuf};

use cbb_control_state::{Command, ControlState, NodeStatus, RECOVERY_PASS_COUNT};
use cbb_format::{Finding, FindingKind, RobotId};
use cbb_platform::{Platform, WorkClass};

use crate::bootstrap::NO_LEADER;
use crate::encoding::{read_optional_file, replace_file};
use crate::journal::Journal;
use crate::raft::log_store::LOG_FILE_NAME;
use crate::raft::state_machine::{AppliedState, SNAPSHOT_FILE_NAME, StateStore};
use crate::{Control, ControlError};

/// Keeps one node's proposals far below the limit of its queue.
const COMMANDS_PER_BATCH: usize = 1024;

/// Takes the state in `control_directory` out of force, so that its node cannot vote for it and fetches the restored
/// one. Copies it to a file in `output_directory` first, and returns the cause if that fails. A restored state with
/// which the node has not started yet stays.
pub async fn save_superseded_state(
    platform: &Platform,
    control_directory: &Path,
    output_directory: &Path,
) -> Result<Option<ControlError>, ControlError> {
    let is_unstarted = |applied: &AppliedState| {
        applied.state.is_being_restored() && applied.log_id.is_some_and(|id| id.leader_id.node_id == NO_LEADER)
    };
    let copy_error = match read_state(platform, control_directory).await {
        Ok(applied) if is_unstarted(&applied) => return Ok(None),
        Ok(applied) if applied.log_id.is_none() => None,
        Ok(applied) => {
            let path = output_directory.join(format!("{:020}", applied.state.version));
            let result = replace_file(platform, &path, applied.encode_snapshot().snapshot).await;
            result.map_err(|error| ControlError::storage(path, error))?;
            None
        }
        Err(error) => Some(error),
    };
    let (file_system, directory) = (platform.file_system.clone(), control_directory.to_owned());
    let rename_files = move || {
        for path in [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].map(|name| directory.join(name)) {
            match file_system.rename(&path, &path.with_added_extension("before-restore")) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result.and_then(|()| file_system.sync_directory(&directory))?,
            }
        }
        std::io::Result::Ok(copy_error)
    };
    let result = platform.run_blocking(WorkClass::Disk, rename_files).await;
    result.map_err(|error| ControlError::storage(control_directory, error))
}

async fn read_state(platform: &Platform, directory: &Path) -> Result<AppliedState, ControlError> {
    let log = Journal::open(platform, directory.join(LOG_FILE_NAME)).await?;
    let store = StateStore::open(platform, directory, log).await?;
    store.replay_log().map_err(|error| ControlError::storage(directory, error))
}

/// A superseded state whose changes are committed. Each start recovers it again until its file is deleted.
pub struct PendingRecovery {
    /// The old and the new id of each robot that was enrolled again. This node may hold records under the old one.
    pub successors: Vec<(RobotId, RobotId)>,
    path: PathBuf,
}

impl PendingRecovery {
    /// Deletes the file of the superseded state.
    pub async fn delete_file(self, platform: &Platform) -> Result<(), ControlError> {
        let (file_system, path) = (platform.file_system.clone(), self.path.clone());
        let removal = platform.run_blocking(WorkClass::Disk, move || file_system.remove_file(&path));
        removal.await.map_err(|error| ControlError::storage(self.path, error))
    }
}

/// Commits what only the states in `directory` have, and reports the robots that conflict. Returns the states that have
/// successors, and deletes the files of the others.
pub async fn recover_superseded_states(
    platform: &Platform,
    control: &Control,
    directory: &Path,
) -> Result<Vec<PendingRecovery>, ControlError> {
    let (file_system, owned_directory) = (platform.file_system.clone(), directory.to_owned());
    let names = match platform.run_blocking(WorkClass::Disk, move || file_system.list_directory(&owned_directory)).await
    {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| ControlError::storage(directory, error))?,
    };
    let mut recoveries = Vec::new();
    for name in names {
        let path = directory.join(name);
        let (bytes, _) = read_optional_file(platform, &path).await?.unwrap_or_default();
        let applied = AppliedState::decode_snapshot(&bytes, &path)?;
        let Some(applied) = applied.filter(|applied| applied.state.fleet.id == control.get_state().fleet.id) else {
            tracing::error!(path = %path.display(), "a superseded control state is damaged or of another cluster");
            continue;
        };
        control.confirm_version().await?;
        let node = control.get_node_id();
        // Replicas do not wait for the data of a lost node. The leader reactivates one that it hears from.
        if control.get_state().nodes.get(node).is_some_and(|node| node.status == NodeStatus::Lost) {
            return Err(ControlError::Unavailable(format!("node {node} is still declared lost")));
        }
        for _ in 0..RECOVERY_PASS_COUNT {
            let state = control.get_state();
            let late_node = (!state.is_being_restored()).then_some(node);
            propose_commands(control, state.list_late_recovery_commands(&applied.state, late_node)).await?;
        }
        let commands = control.get_state().list_replica_commands(&applied.state, node);
        propose_commands(control, commands).await?;
        let state = control.get_state();
        let robots = state.list_unrecovered_robots(&applied.state).into_iter();
        let commands = robots.filter_map(|old| state.create_placeholder_command(&applied.state, old)).collect();
        propose_commands(control, commands).await?;
        propose_commands(control, report_unrecovered_robots(platform, control, &applied.state)).await?;
        let state = control.get_state();
        let robots = state.list_unrecovered_robots(&applied.state).into_iter();
        let successors = robots.filter_map(|old| Some((old.id, state.find_successor(&applied.state, old)?.id)));
        let recovery = PendingRecovery { successors: successors.collect(), path };
        match recovery.successors.is_empty() {
            true => recovery.delete_file(platform).await?,
            false => recoveries.push(recovery),
        }
    }
    Ok(recoveries)
}

async fn propose_commands(control: &Control, commands: Vec<Command>) -> Result<(), ControlError> {
    for batch in commands.chunks(COMMANDS_PER_BATCH) {
        for result in control.propose_all(batch.to_vec()).await {
            match result {
                Err(ControlError::Refused(error)) => {
                    tracing::warn!(%error, "cannot recover a change from before the restore")
                }
                result => drop(result?),
            }
        }
    }
    Ok(())
}

/// Returns a report for each robot of `superseded` whose events no query can find.
fn report_unrecovered_robots(platform: &Platform, control: &Control, superseded: &ControlState) -> Vec<Command> {
    let (state, node) = (control.get_state(), control.get_node_id());
    let mut commands = Vec::new();
    for old in state.list_unrecovered_robots(superseded).into_iter().filter(|old| !state.is_merged(superseded, old)) {
        let detail = format!(
            "before the restore, robot {:?} had id={}, which cannot be recovered; the disk of node {node} may hold events \
             of it that are not served, and answers name it as {:?}",
            old.name,
            old.id,
            old.format_placeholder_name()
        );
        commands.push(Command::ReportFinding(Box::new(Finding {
            robot: state.robots.get_by_name(&old.format_placeholder_name()).map(|robot| robot.id),
            discriminator: old.id.0.into(),
            ..Finding::new(FindingKind::RecorderLoss, node, platform.clock.get_wall_time(), detail)
        })));
    }
    commands
}
