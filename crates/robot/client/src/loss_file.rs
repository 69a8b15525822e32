//! Carries what a crash of the process would otherwise hide to the next boot.
//!
//! An unclean restart makes only the span between two boots incomplete. But a loss can begin before that span, and a
//! zone or a retained value stays in force after it. The file is never synced, so that no response waits for the flash.

use cbb_format::{ChainId, Name};
use serde::{Deserialize, Serialize};

use crate::RobotDirectory;
use crate::spool::ChainState;

const FILE_NAME: &str = "loss.toml";
/// The text is padded to this length, so that one write replaces all of it.
const FILE_BYTES: usize = 2048;

/// Losses that began before the head of the chain, and retained events, which are such a loss if they are not written.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingLoss {
    /// The boot and the sequence number of the last of their entries.
    pub position: (u32, u64),
    /// The monotonic time at which the first began. It is negative before the clock's start.
    pub start_time: i64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingZone {
    /// The boot and the sequence number of the first entry with this zone.
    pub position: (u32, u64),
    pub name: Name,
}

/// What the durable entries do not state yet.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingState {
    pub loss: Option<PendingLoss>,
    pub zone: Option<PendingZone>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    clock_id: Option<String>,
    chain: ChainId,
    state: PendingState,
}

pub(crate) struct LossFile {
    directory: RobotDirectory,
    /// Without an id, no later boot can use a monotonic time.
    clock_id: Option<String>,
    written_state: PendingState,
}

impl LossFile {
    pub fn new(directory: RobotDirectory, clock_id: Option<String>) -> Self {
        Self { directory, clock_id, written_state: PendingState::default() }
    }

    /// Returns the part of the stored state that the chain of `chain_state` lacks.
    pub fn read_state(&self, chain_state: &ChainState) -> PendingState {
        let contents = self.directory.read_toml::<Contents>(FILE_NAME).unwrap_or_default();
        let Some(Contents { clock_id, state, .. }) = contents.filter(|it| it.chain == chain_state.last_seal.chain)
        else {
            return PendingState::default();
        };
        let has_same_clock = clock_id.is_some() && clock_id == self.clock_id;
        PendingState {
            loss: state.loss.filter(|loss| has_same_clock && loss.position > chain_state.last_position),
            zone: state.zone.filter(|zone| zone.position > chain_state.last_position),
        }
    }

    /// Whether `state` was the last argument of [`LossFile::write_state`].
    pub fn has_state(&self, state: &PendingState) -> bool {
        self.written_state == *state
    }

    pub fn write_state(&mut self, chain: ChainId, state: PendingState) {
        let contents = Contents { clock_id: self.clock_id.clone(), chain, state };
        if let Err(error) = self.directory.overwrite_toml(FILE_NAME, &contents, FILE_BYTES) {
            tracing::debug!(%error, "a crash before the next write of the spool would hide a loss or a zone change");
        }
        self.written_state = contents.state;
    }
}
