//! Keeps the state of a disk that has survived, until the restored cluster has taken over what only it has.

use std::path::Path;

use cbb_control_state::RECOVERY_PASS_COUNT;
use cbb_platform::{Platform, WorkClass};

use crate::encoding::{read_optional_file, replace_file};
use crate::journal::Journal;
use crate::raft::log_store::LOG_FILE_NAME;
use crate::raft::state_machine::{AppliedState, StateStore};
use crate::{Control, ControlError};

/// Keeps one node's proposals far below the limit of its queue.
const COMMANDS_PER_BATCH: usize = 1024;

/// Copies the state in `control_directory`, if there is one, to a file in `output_directory`.
pub async fn save_superseded_state(
    platform: &Platform,
    control_directory: &Path,
    output_directory: &Path,
) -> Result<(), ControlError> {
    let log = Journal::open(platform, control_directory.join(LOG_FILE_NAME)).await?;
    let store = StateStore::open(platform, control_directory, log).await?;
    let applied = store.replay_log().map_err(|error| ControlError::storage(control_directory, error))?;
    if applied.log_id.is_none() {
        return Ok(());
    }
    let path = output_directory.join(format!("{:020}", applied.state.version));
    replace_file(platform, &path, applied.encode_snapshot().snapshot)
        .await
        .map_err(|error| ControlError::storage(path, error))
}

/// Commits what only the states in `directory` have, and deletes their files.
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
            let commands = control.get_state().list_recovery_commands(&applied.state);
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
        }
        let (file_system, owned_path) = (platform.file_system.clone(), path.clone());
        let removal = platform.run_blocking(WorkClass::Disk, move || file_system.remove_file(&owned_path));
        removal.await.map_err(|error| ControlError::storage(path, error))?;
    }
    Ok(())
}
