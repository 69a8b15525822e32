//! Makes a starting node refuse the credentials that the archive's copy of the control state has revoked.
//!
//! The node's own state can be rolled back. The read needs no leader, so it also protects a node that is cut off.

use std::sync::Weak;
use std::time::Duration;

use cbb_archive::ArchiveError;
use tokio::time::{sleep, timeout, timeout_at};

use super::state_copies::{list_copies, read_latest_copy};
use crate::Node;

/// For how long after a start a request waits for the first attempt to read the archive.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

async fn read_revocations(node: &Node) -> Result<(), ArchiveError> {
    let Some(objects) = &node.history.state_archiver.objects else { return Ok(()) };
    let copies = list_copies(objects).await?;
    if copies.last().is_some_and(|(number, _)| *number > node.control.get_state().state_archive.reserved_number)
        && let (Some(copy), _) = read_latest_copy(objects, &copies).await?
    {
        node.revocations.add_revocations(&copy.state);
    }
    Ok(())
}

/// Reads the archive until one attempt succeeds.
pub(super) async fn load_revocations(node: Weak<Node>) {
    while let Some(node) = node.upgrade() {
        let result = timeout(ATTEMPT_TIMEOUT, read_revocations(&node)).await;
        node.history.state_archiver.has_attempted_revocation_read.send_replace(true);
        match result {
            Ok(Ok(())) => return,
            result => tracing::debug!(?result, "cannot read the revocations in the archive"),
        }
        drop(node);
        sleep(RETRY_INTERVAL).await;
    }
}

impl Node {
    /// Waits briefly if the node has just started and has not tried to read the archive's revocations yet.
    pub async fn wait_for_archived_revocations(&self) {
        let mut receiver = self.history.state_archiver.has_attempted_revocation_read.subscribe();
        let attempt = async { drop(receiver.wait_for(|has_attempted| *has_attempted).await) };
        let _ = timeout_at(self.started_at + FIRST_ATTEMPT_TIMEOUT, attempt).await;
    }
}
