//! Positions that leave the cluster and return: their authentication, and their report if the state lacks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use cbb_control_state::{Command, ControlState, GapCause, LineageCommand, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::ControlError;
use crate::encoding::{decode, encode};
use crate::member::Member;

const FORMAT_VERSION: u8 = 1;
const TAG_BYTES: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A robot keeps a position that the queue drops, and presents it on its next connection.
const MAX_QUEUED_ERAS: usize = 1024;

fn derive_key(state: &ControlState) -> hmac::Key {
    let fleet_key = hmac::Key::new(hmac::HMAC_SHA256, &state.fleet.secret_seed);
    hmac::Key::new(hmac::HMAC_SHA256, hmac::sign(&fleet_key, b"cbb position key v1\0").as_ref())
}

/// Returns the position of `state` as robots and the archive store it: a version byte, the position and an HMAC.
pub fn seal_position(state: &ControlState) -> Vec<u8> {
    let body = [&[FORMAT_VERSION][..], &encode(&state.get_position())].concat();
    [&body, hmac::sign(&derive_key(state), &body).as_ref()].concat()
}

/// Returns the position in `bytes`, if a node of the fleet of `state` has sealed it.
pub fn open_position(state: &ControlState, bytes: &[u8]) -> Option<Position> {
    let (body, tag) = bytes.split_last_chunk::<TAG_BYTES>()?;
    hmac::verify(&derive_key(state), body, tag).ok()?;
    decode(body.strip_prefix(&[FORMAT_VERSION])?).ok()
}

/// The latest presented position of each era that this node's state lacks. A node that is cut off cannot tell a later
/// position from one of a lost history.
#[derive(Default)]
pub(crate) struct PositionQueue {
    positions: Mutex<BTreeMap<u64, (Position, GapCause)>>,
    has_position: Notify,
}

impl PositionQueue {
    pub fn push(&self, position: Position, cause: GapCause) {
        let mut positions = self.positions.lock();
        let has_space = positions.len() < MAX_QUEUED_ERAS;
        if positions.get(&position.head.era).map_or(has_space, |(known, _)| known.head.version < position.head.version)
        {
            positions.insert(position.head.era, (position, cause));
            self.has_position.notify_one();
        }
    }
}

impl Member {
    pub fn create_position_report(&self, position: Position, cause: GapCause) -> Command {
        let (position, time) = (Box::new(position), self.platform.clock.get_wall_time());
        Command::Lineage(LineageCommand::ReportPosition { position, cause, node: self.id, time })
    }

    /// As [`crate::Control::report_position`].
    pub async fn report_position(&self, position: Position, cause: GapCause) -> Result<(), ControlError> {
        if !self.get_state().accounts_for(&position) {
            self.confirm_version().await?;
        }
        if !self.get_state().accounts_for(&position) {
            tracing::error!(?cause, head = ?position.head, "the control state lacks a position that was committed");
            self.proposals.submit(&self.create_position_report(position, cause)).await?;
        }
        Ok(())
    }

    pub async fn report_queued_positions(self: Arc<Self>) {
        loop {
            let first = self.queued_positions.positions.lock().pop_first();
            let Some((_, (position, cause))) = first else {
                self.queued_positions.has_position.notified().await;
                continue;
            };
            if self.report_position(position.clone(), cause.clone()).await.is_err() {
                self.queued_positions.push(position, cause);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
