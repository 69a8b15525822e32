//! Positions that leave the cluster and return: their authentication, and their report if the state lacks them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use cbb_control_state::{ControlState, GapCause, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::ControlError;
use crate::confirmation::VersionConfirmer;
use crate::encoding::{decode, encode};
use crate::member::Member;
use crate::proposer::Proposer;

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

/// Reports the positions that this node's state lacks.
pub(crate) struct PositionReporter {
    member: Arc<Member>,
    proposer: Arc<Proposer>,
    confirmer: Arc<VersionConfirmer>,
    /// For each era that this node's state lacks, the latest position that was presented to this node. A node that is
    /// cut off cannot tell whether such a position is merely newer than its state, or belongs to a lost history.
    positions: Mutex<BTreeMap<u64, (Position, GapCause)>>,
    has_position: Notify,
}

impl PositionReporter {
    pub fn new(member: &Arc<Member>, proposer: &Arc<Proposer>, confirmer: &Arc<VersionConfirmer>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            proposer: proposer.clone(),
            confirmer: confirmer.clone(),
            positions: Default::default(),
            has_position: Notify::new(),
        })
    }

    /// Queues `position` for [`Self::report_queued_positions`].
    pub fn queue_position(&self, position: Position, cause: GapCause) {
        let mut positions = self.positions.lock();
        let has_space = positions.len() < MAX_QUEUED_ERAS;
        if positions.get(&position.head.era).map_or(has_space, |(known, _)| known.head.version < position.head.version)
        {
            positions.insert(position.head.era, (position, cause));
            self.has_position.notify_one();
        }
    }

    /// As [`crate::Control::report_position`].
    pub async fn report_position(&self, position: Position, cause: GapCause) -> Result<(), ControlError> {
        if !self.member.get_state().accounts_for(&position) {
            self.confirmer.confirm_version().await?;
        }
        if !self.member.get_state().accounts_for(&position) {
            tracing::error!(?cause, head = ?position.head, "the control state lacks a position that was committed");
            self.proposer.submit(&self.member.create_position_report(position, cause)).await?;
        }
        Ok(())
    }

    pub async fn report_queued_positions(self: Arc<Self>) {
        loop {
            let first = self.positions.lock().pop_first();
            let Some((_, (position, cause))) = first else {
                self.has_position.notified().await;
                continue;
            };
            if self.report_position(position.clone(), cause.clone()).await.is_err() {
                self.queue_position(position, cause);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
