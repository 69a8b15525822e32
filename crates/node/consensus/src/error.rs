//! The errors of the control plane.

use std::path::PathBuf;

use cbb_control_state::CommandError;

/// Why a control plane operation failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ControlError {
    /// The command was refused and changed nothing. A retry gives the same result.
    #[error(transparent)]
    Refused(#[from] CommandError),
    /// No majority of voters answered in time. A proposed command may still take effect.
    #[error("the control plane has no reachable majority: {0}")]
    Unavailable(String),
    /// Too many commands are queued on this node. Retry later.
    #[error("the control plane is overloaded: {limit} commands are already queued on this node")]
    Overloaded { limit: usize },
    /// A finding is only in this node's outbox, from which it is still offered to the peers.
    #[error("no other node has stored the finding yet")]
    UnreplicatedFinding,
    /// The node's disk failed.
    #[error("cannot access {path}: {reason}")]
    Storage { path: PathBuf, reason: String },
    /// A file was written by a release with another format.
    #[error("{path} has format version {actual}, but this release reads versions up to {expected}")]
    UnsupportedVersion { path: PathBuf, actual: u32, expected: u32 },
    /// The directory to initialize is in use.
    #[error("{0} already holds control state")]
    AlreadyInitialized(PathBuf),
    /// The control plane of this node has stopped.
    #[error("the control plane has stopped: {0}")]
    Stopped(String),
}

impl ControlError {
    pub(crate) fn storage(path: impl Into<PathBuf>, reason: impl ToString) -> Self {
        Self::Storage { path: path.into(), reason: reason.to_string() }
    }
}
