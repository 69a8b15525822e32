//! Shows in the archive that robots have recorded since the latest copy of the control state, so that a rollback which
//! loses only events is detected too. The leader overwrites one small marker, `progress/NUMBER`, for each copy.

use std::sync::Weak;
use std::time::Duration;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_control_state::Command;
use serde::{Deserialize, Serialize};

use super::{POLL_INTERVAL, describe_outage, list_checked_copies, parse_path_field};
use crate::Node;

const MIN_MARKER_INTERVAL: Duration = Duration::from_secs(10);

/// A reserved archive number, and a committed version of the control state that has it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::operations) struct Position {
    pub number: u64,
    pub version: u64,
}

impl Position {
    /// Returns the position of the last of `copies`.
    pub(super) fn from_copies(copies: &[(u64, String)]) -> Self {
        let Some((number, path)) = copies.last() else { return Self::default() };
        Self { number: *number, version: parse_path_field(path, 1).unwrap_or(0) }
    }
}

pub(super) fn format_marker_path(copy_number: u64) -> String {
    format!("progress/{copy_number:012}")
}

/// Returns the position in the marker of the last of `copies`, or that of the copy if it has no intact marker.
pub(in crate::operations) async fn read_latest_position(
    objects: &EncryptedObjects,
    copies: &[(u64, String)],
) -> Result<Position, ArchiveError> {
    let position = Position::from_copies(copies);
    let marker = objects.read(&format_marker_path(position.number)).await?;
    Ok(marker.and_then(|bytes| postcard::from_bytes(&bytes).ok()).unwrap_or(position))
}

async fn write_marker(node: &Node, objects: &EncryptedObjects) -> Result<(), ArchiveError> {
    node.history.archive.check_identity().await?;
    let Some((copy_number, _)) = list_checked_copies(node, objects).await?.pop() else { return Ok(()) };
    node.control.propose(Command::ReserveArchiveNumber).await.map_err(describe_outage)?;
    let state = node.control.get_state();
    let position = Position { number: state.state_archive.reserved_number, version: state.version };
    let contents = postcard::to_stdvec(&position).expect("serialization to a Vec cannot fail");
    objects.write(format_marker_path(copy_number), contents).await.map(drop)
}

/// While this node is the leader, writes the marker whenever the transparency log has grown.
pub(super) async fn record_progress(node: Weak<Node>) {
    let get_log_size = |node: &Node| node.control.get_state().transparency.frontier.get_size();
    let (mut marked_size, mut delay) = (node.upgrade().map_or(0, |node| get_log_size(&node)), POLL_INTERVAL);
    loop {
        tokio::time::sleep(std::mem::replace(&mut delay, POLL_INTERVAL)).await;
        let Some(node) = node.upgrade() else { return };
        let Some(objects) = &node.history.state_archiver.objects else { return };
        let size = get_log_size(&node);
        if node.control.is_leader() && size != marked_size {
            delay = MIN_MARKER_INTERVAL;
            match write_marker(&node, objects).await {
                Ok(()) => marked_size = size,
                Err(error) => tracing::debug!(%error, "cannot write the progress marker"),
            }
        }
    }
}
