//! Carries a loss whose `cbb.loss` entry is not yet in the spool across a crash of the process.
//!
//! An unclean restart makes only the span after the last written entry incomplete, and a loss can begin before it.
//! The file is never synced, so that no response waits for the flash.

use cbb_format::ChainId;
use serde::{Deserialize, Serialize};

use crate::RobotDirectory;

const FILE_NAME: &str = "loss.toml";
/// The text is padded to this length, so that one write replaces all of it.
const FILE_BYTES: usize = 512;

/// Losses that began before the head of the chain.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingLoss {
    pub chain: ChainId,
    /// The boot and the sequence number of the entry that declares the last of them.
    pub position: (u32, u64),
    /// The monotonic time at which the first began. It is negative before the clock's start.
    pub start_time: i64,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    clock_id: String,
    loss: PendingLoss,
}

pub(crate) struct LossFile {
    directory: RobotDirectory,
    /// Without an id, no later boot can use a monotonic time.
    clock_id: Option<String>,
    written_loss: Option<PendingLoss>,
}

impl LossFile {
    pub fn new(directory: RobotDirectory, clock_id: Option<String>) -> Self {
        Self { directory, clock_id, written_loss: None }
    }

    /// Returns the last loss that a boot with this monotonic clock wrote.
    pub fn read_loss(&self) -> Option<PendingLoss> {
        let contents = self.directory.read_toml::<Contents>(FILE_NAME).unwrap_or_default()?;
        (Some(contents.clock_id) == self.clock_id).then_some(contents.loss)
    }

    /// Whether `loss` was the last argument of [`LossFile::write_loss`].
    pub fn has_loss(&self, loss: &PendingLoss) -> bool {
        self.written_loss.as_ref() == Some(loss)
    }

    pub fn write_loss(&mut self, loss: PendingLoss) {
        self.written_loss = Some(loss);
        if let Some(clock_id) = self.clock_id.clone()
            && let Err(error) = self.directory.overwrite_toml(FILE_NAME, &Contents { clock_id, loss }, FILE_BYTES)
        {
            tracing::debug!(%error, "a crash before the next write of the spool would hide a loss");
        }
    }
}
