//! Decides whose connection it is if the name that a robot presents is not that of its key's owner.

use std::io;
use std::sync::Arc;

use cbb_consensus::open_position;
use cbb_control_state::{Command, Robot};
use cbb_format::PublicKey;

use super::positions::PresentedPosition;
use super::proposals::CONTROL_TIMEOUT;
use crate::local_node::LocalNode;
use crate::stats;

/// Returns the robot that has presented `name` and `position` on a connection with `public_key`, which is `owner`'s.
pub(super) async fn select_named_robot(
    node: &LocalNode,
    owner: Arc<Robot>,
    public_key: &PublicKey,
    name: &str,
    position: Option<&[u8]>,
) -> io::Result<Arc<Robot>> {
    let (state, key) = (node.control.get_state(), public_key.get_id());
    match state.robots.find_by_name_and_key(name, key) {
        Some(robot) if robot.id == owner.id => return Ok(owner),
        Some(robot) => {
            // Two histories have enrolled the key. The transfer also passes on a revocation by its present owner.
            let transfer = node.control.propose(Command::TransferRobotKey { robot: robot.id, key });
            tokio::time::timeout(CONTROL_TIMEOUT, transfer).await?.map_err(io::Error::other)?;
            return Ok(node.control.get_state().robots.get(robot.id).unwrap_or(robot).clone());
        }
        None => {}
    }
    // One history enrols a key under one name. So a robot that knows no other history has only had its name edited.
    let is_edited = match position.and_then(|bytes| open_position(&state, bytes)) {
        Some(position) => state.contains_mark(&position.head),
        None => state.get_history_id() == 0,
    };
    if is_edited {
        return Ok(owner);
    }
    stats::add(&node.stats.unknown_key_connections, 1);
    // The position shows the history that has enrolled the key under that name.
    position.and_then(|bytes| PresentedPosition::new(&node.control, public_key, bytes.to_vec()));
    let cause = format!(
        "key_id={key} is enrolled for robot {:?}, not for the name in this robot's directory; restore `name` in \
         robot.toml if it was edited, or else import the disks of the cluster history that enrolled that name",
        owner.name
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, cause))
}
