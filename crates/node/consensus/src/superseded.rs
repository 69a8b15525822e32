//! Keeps the state of a disk that has survived, until the restored cluster has taken over what only it has.

use std::path::Path;

use cbb_control_state::{Command, ControlState, RECOVERY_PASS_COUNT};
use cbb_format::{Finding, FindingKind};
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

/// Commits what only the states in `directory` have, reports the robots that conflict, and deletes the files.
pub async fn recover_superseded_states(
    platform: &Platform,
    control: &Control,
    directory: &Path,
) -> Result<(), ControlError> {
    let (file_system, owned_directory) = (platform.file_system.clone(), directory.to_owned());
    let names = match platform.run_blocking(WorkClass::Disk, move || file_system.list_directory(&owned_directory)).await
    {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(|error| ControlError::storage(directory, error))?,
    };
    for name in names {
        let path = directory.join(name);
        let (bytes, _) = read_optional_file(platform, &path).await?.unwrap_or_default();
        let applied = AppliedState::decode_snapshot(&bytes, &path)?;
        let Some(applied) = applied.filter(|applied| applied.state.fleet.id == control.get_state().fleet.id) else {
            tracing::error!(path = %path.display(), "a superseded control state is damaged or of another cluster");
            continue;
        };
        control.confirm_version().await?;
        for _ in 0..RECOVERY_PASS_COUNT {
            propose_commands(control, control.get_state().list_recovery_commands(&applied.state)).await?;
        }
        let commands = control.get_state().list_replica_commands(&applied.state, control.get_node_id());
        propose_commands(control, commands).await?;
        propose_commands(control, report_unrecovered_robots(platform, control, &applied.state)).await?;
        let (file_system, owned_path) = (platform.file_system.clone(), path.clone());
        let removal = platform.run_blocking(WorkClass::Disk, move || file_system.remove_file(&owned_path));
        removal.await.map_err(|error| ControlError::storage(path, error))?;
    }
    Ok(())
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
    let reports = state.list_unrecovered_robots(superseded).into_iter().map(|old| {
        let detail = format!(
            "before the restore, robot {:?} had id={}, which cannot be recovered; the disk of node {node} may hold events of it that are not served",
            old.name, old.id
        );
        Command::ReportFinding(Box::new(Finding {
            robot: state.robots.get_by_name(&old.name).map(|robot| robot.id),
            discriminator: old.id.0.into(),
            ..Finding::new(FindingKind::RecorderLoss, node, platform.clock.get_wall_time(), detail)
        }))
    });
    reports.collect()
}
