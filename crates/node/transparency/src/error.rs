//! Why the log could not be read or extended.

use cbb_consensus::ControlError;
use cbb_control_state::RecordAddress;
use cbb_merkle::merkle::MerkleError;
use cbb_replica::SubmitError;

/// A failed operation of the transparency log.
#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// No replica returned a record, and at least one did not answer or is not up to date. A retry may succeed.
    #[error("log record {}:{} of shard {} is unavailable: {cause}", address.chain, address.sequence, address.shard)]
    Unavailable {
        address: RecordAddress,
        cause: String,
        /// Whether a replica has found the record's only copy damaged in the archive. Only an operator can bring it back.
        is_damaged: bool,
    },
    /// Every replica is up to date and lacks a record.
    #[error("no replica of shard {} has log record {}:{}", address.shard, address.chain, address.sequence)]
    Lost { address: RecordAddress },
    /// A record does not decode, or contradicts the history that links to it.
    #[error("the transparency log is corrupt: {0}")]
    Corrupt(String),
    /// The log has yet to find its head after a restore.
    #[error("the log has not resumed since the restore: {0}")]
    Suspended(String),
    /// A position lies outside the log.
    #[error(transparent)]
    Position(#[from] MerkleError),
    /// A record could not be saved.
    #[error("cannot save a log record: {0}")]
    Save(#[from] SubmitError),
    /// The control plane did not commit a command.
    #[error(transparent)]
    Control(#[from] ControlError),
}

/// Turns the loss of every copy of a record into `None`, so that the rest of the log stays usable.
pub(crate) fn skip_lost<T>(result: Result<T, LogError>) -> Result<Option<T>, LogError> {
    match result {
        Err(error @ LogError::Lost { .. }) => {
            tracing::warn!(%error, "skipping a lost part of the transparency log");
            Ok(None)
        }
        result => result.map(Some),
    }
}
