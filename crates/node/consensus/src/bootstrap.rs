//! Creates the first control directory of a cluster. A starting node never does this by itself,
//! because it cannot tell a new cluster from a lost disk.

use std::collections::BTreeSet;
use std::path::Path;

use cbb_control_state::placement::{ClusterHealth, choose_voters};
use cbb_control_state::{CommandError, ControlState, RESTORE_GAP};
use cbb_format::NodeId;
use cbb_platform::Platform;
use openraft::Membership;

use crate::ControlError;
use crate::encoding::{append_frame, read_optional_file, replace_file};
use crate::raft::log_store::{LOG_FILE_NAME, LogRecord};
use crate::raft::state_machine::{AppliedState, SNAPSHOT_FILE_NAME};
use crate::raft::{LogId, StoredMembership, Vote};

/// The nonexistent node that is named as the leader of a term without an election, such as that of the first snapshot.
pub(crate) const NO_LEADER: NodeId = NodeId(0);

/// Writes `state` to `directory` as the start of a new cluster. Call it with the same state for each
/// founding node; a node whose directory stays empty fetches the state from the others.
pub async fn initialize_directory(
    platform: &Platform,
    directory: &Path,
    state: &ControlState,
) -> Result<(), ControlError> {
    write_first_snapshot(platform, directory, state.clone(), 1).await
}

/// Writes `state`, which comes from a backup, to `directory` as the start of a cluster that
/// supersedes the one that the backup was taken from. Returns the version at which it starts.
pub async fn restore_directory(
    platform: &Platform,
    directory: &Path,
    state: &ControlState,
) -> Result<u64, ControlError> {
    let mut state = state.clone();
    state.version += RESTORE_GAP;
    let version = state.version;
    write_first_snapshot(platform, directory, state, version).await?;
    Ok(version)
}

async fn write_first_snapshot(
    platform: &Platform,
    directory: &Path,
    state: ControlState,
    term: u64,
) -> Result<(), ControlError> {
    let snapshot_path = directory.join(SNAPSHOT_FILE_NAME);
    if read_optional_file(platform, &snapshot_path).await?.is_some() {
        return Err(ControlError::AlreadyInitialized(directory.to_owned()));
    }
    let health = ClusterHealth { live: state.nodes.iter().map(|node| node.id).collect(), ..Default::default() };
    let voters = choose_voters(&state, &health, &BTreeSet::new());
    if voters.is_empty() {
        return Err(CommandError::invalid("initial state", "it has no active node").into());
    }
    let vote = Vote::new_committed(term, NO_LEADER);
    let log_id = LogId::new(vote.leader_id, state.version);
    let membership = StoredMembership::new(Some(log_id), Membership::new_with_defaults(vec![voters], []));
    let mut log = Vec::new();
    append_frame(&mut log, &LogRecord::Vote(vote));
    let snapshot = AppliedState::new(Some(log_id), membership, state).encode_snapshot().snapshot;
    // The snapshot marks the directory as initialized, so it goes last.
    for (path, contents) in [(directory.join(LOG_FILE_NAME), log.into()), (snapshot_path, snapshot)] {
        replace_file(platform, &path, contents).await.map_err(|error| ControlError::storage(path, error))?;
    }
    Ok(())
}
