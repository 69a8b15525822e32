//! Takes the position of the control state that a robot presents, and gives the robot later ones.

use std::time::Duration;

use cbb_consensus::{Control, open_position, seal_position};
use cbb_control_state::{GapCause, Position};
use cbb_format::{NANOSECONDS_PER_SECOND, PublicKey};
use cbb_protocol::robot::{MAX_POSITION_BYTES, NodeMessage, Reader, RobotMessage};

/// Without a change, a robot gets a new position this often. Each one costs a write of its flash memory.
const REFRESH_INTERVAL_NS: i64 = 600 * NANOSECONDS_PER_SECOND;
/// The robot of an unknown key has had the whole wait for its enrolment to send its first frame.
const UNKNOWN_KEY_TIMEOUT: Duration = Duration::from_millis(100);

/// The position that the robot of one connection holds.
pub(super) struct PresentedPosition {
    bytes: Vec<u8>,
    /// `None` unless `bytes` are authentic.
    position: Option<Position>,
}

impl PresentedPosition {
    /// Queues a report if the state lacks the position in `bytes`, which the robot with `public_key` has presented.
    pub fn new(control: &Control, public_key: &PublicKey, bytes: Vec<u8>) -> Option<Self> {
        let state = Some(control.get_state()).filter(|_| bytes.len() <= MAX_POSITION_BYTES)?;
        let position = open_position(&state, &bytes);
        if let Some(position) = position.as_ref().filter(|position| !state.accounts_for(position)) {
            let robot = state.robots.get_by_public_key(public_key);
            let name = robot.map_or_else(|| format!("with key {}", public_key.get_id()), |robot| robot.name.clone());
            control.queue_position(position.clone(), GapCause::Robot(name));
        }
        Some(Self { bytes, position })
    }

    /// Returns an offer of a later position, if an offer is due. The robot keeps its present position until the control
    /// state has that position, or has a gap for that position.
    pub fn create_offer(&self, control: &Control) -> Option<NodeMessage> {
        let state = Some(control.get_state()).filter(|state| state.lineage.get_current_era().is_some())?;
        let is_other_history = self.position.as_ref().is_some_and(|position| !state.descends_from(&position.head));
        let is_due = self.position.as_ref().is_none_or(|position| match is_other_history {
            true => state.accounts_for(position),
            false => {
                state.lineage.get_change_version() > position.head.version
                    || state.get_head().time.saturating_sub(position.head.time) > REFRESH_INTERVAL_NS
            }
        });
        is_due.then(|| NodeMessage::Position {
            replaced: self.bytes.clone(),
            position: seal_position(&state),
            is_other_history,
        })
    }
}

/// Takes the position of a robot whose key the state lacks. A rollback can have lost its enrolment.
pub(super) async fn read_unknown_position(control: &Control, reader: &mut Reader, public_key: &PublicKey) {
    let read = async {
        reader.peek_length().await.ok().filter(|length| *length <= 2 * MAX_POSITION_BYTES)?;
        reader.read_frame().await.ok()?.decode().ok()
    };
    if let Ok(Some(RobotMessage::Position(bytes))) = tokio::time::timeout(UNKNOWN_KEY_TIMEOUT, read).await {
        PresentedPosition::new(control, public_key, bytes);
    }
}
