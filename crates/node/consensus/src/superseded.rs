//! Keeps the state of a disk that has survived until the cluster has imported it, and reads the states of any disk.

use std::path::Path;

use cbb_control_state::ControlState;
use cbb_platform::{Platform, WorkClass};

use crate::ControlError;
use crate::bootstrap::NO_LEADER;
use crate::encoding::{read_optional_file, replace_file};
use crate::journal::Journal;
use crate::raft::log_store::LOG_FILE_NAME;
use crate::raft::state_machine::{AppliedState, SNAPSHOT_FILE_NAME, StateStore};

/// The extension of the files of a state that is out of force.
const SUPERSEDED_EXTENSION: &str = "before-restore";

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
            // Two histories can reach one version.
            let snapshot = applied.encode_snapshot().snapshot;
            let checksum = cbb_format::codec::compute_checksum(&snapshot);
            let path = output_directory.join(format!("{:020}-{checksum:08x}", applied.state.version));
            let result = replace_file(platform, &path, snapshot).await;
            result.map_err(|error| ControlError::storage(path, error))?;
            None
        }
        Err(error) => Some(error),
    };
    let (file_system, directory) = (platform.file_system.clone(), control_directory.to_owned());
    let rename_files = move || {
        for path in [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].map(|name| directory.join(name)) {
            match file_system.rename(&path, &path.with_added_extension(SUPERSEDED_EXTENSION)) {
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

/// Returns the state in force in `control_directory`, and the last one that was taken out of force. It changes no file.
pub async fn read_control_states(
    platform: &Platform,
    control_directory: &Path,
) -> Vec<Result<ControlState, ControlError>> {
    let (overlay, mut results) = (platform.with_overlay(), Vec::new());
    results.push(read_state(&overlay, control_directory).await);
    let (file_system, directory) = (overlay.file_system.clone(), control_directory.to_owned());
    let rename_files = move || {
        for path in [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].map(|name| directory.join(name)) {
            // A missing file is read as an empty one.
            let _ = file_system.remove_file(&path);
            let _ = file_system.rename(&path.with_added_extension(SUPERSEDED_EXTENSION), &path);
        }
    };
    platform.run_blocking(WorkClass::Disk, rename_files).await;
    results.push(read_state(&overlay, control_directory).await);
    results.retain(|result| !result.as_ref().is_ok_and(|applied| applied.log_id.is_none()));
    results.into_iter().map(|result| Ok(result?.state)).collect()
}

/// Returns the state in a file that [`save_superseded_state`] has written.
pub async fn read_superseded_state(platform: &Platform, path: &Path) -> Result<ControlState, ControlError> {
    let (bytes, _) = read_optional_file(platform, path).await?.unwrap_or_default();
    let applied = AppliedState::decode_snapshot(&bytes, path)?;
    Ok(applied.ok_or_else(|| ControlError::storage(path, "the checksum of the superseded state does not match"))?.state)
}
