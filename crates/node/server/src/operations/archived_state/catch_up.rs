//! What a starting node takes over from before a restore or a rollback.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_consensus::{ControlError, recover_superseded_states};
use cbb_control_state::Command;

use super::confirm_no_rollback;
use crate::Node;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// Commits the changes that only this disk had at a restore, and imports what was archived since the disk was current.
pub(super) async fn catch_up(node: Weak<Node>) {
    let Some(current) = node.upgrade() else { return };
    let (platform, control, archive) =
        (current.platform.clone(), current.control.clone(), current.history.archive.clone());
    let directory = current.config.get_superseded_directory();
    drop(current);
    while let Err(error) = recover_superseded_states(&platform, &control, &directory).await {
        if !matches!(error, ControlError::Unavailable(_) | ControlError::Overloaded { .. }) {
            tracing::error!(%error, "cannot recover the control state from before the restore until the next start");
            break;
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    if let Some(node) = node.upgrade() {
        node.history.state_archiver.has_recovered_superseded_states.store(true, Ordering::Relaxed);
    }
    if archive.is_shared()
        && let Err(error) = archive.release_copies().await
    {
        tracing::info!(%error, "cannot import the catalogue at the start");
    }
}

impl Node {
    /// Fails if `command` assigns an id that a later control state in the archive may have assigned too.
    pub async fn check_id_assignment(&self, command: &Command) -> Result<(), String> {
        if !command.assigns_id() {
            return Ok(());
        }
        // A repeated enrolment must find the robot that this node's disk had.
        while !self.history.state_archiver.has_recovered_superseded_states.load(Ordering::Relaxed) {
            self.control.confirm_version_across_election().await.map_err(|error| error.to_string())?;
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        let cause = match tokio::time::timeout(ARCHIVE_TIMEOUT, confirm_no_rollback(self)).await {
            // The control state refuses the command itself.
            _ if self.control.get_state().state_archive.is_rolled_back => return Ok(()),
            Ok(Ok(())) => return Ok(()),
            Err(_) if self.control.get_state().archive_id.is_none() => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        Err(format!("this node has not read the archive since its start, so it cannot rule out a rollback: {cause}"))
    }
}
