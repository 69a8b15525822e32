//! Why a pass over the archive failed.

use cbb_storage::StoreError;

/// A failure that lost nothing. The next pass repeats the work.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0}")]
    Config(String),
    #[error("cannot {operation} {path} in the archive: {reason}")]
    Request { operation: &'static str, path: String, reason: String },
    #[error("{path} in the archive is damaged: {reason}")]
    Damaged { path: String, reason: String },
    /// The node's backend is not the archive that the cluster uses.
    #[error("this is not the cluster's archive: {0}")]
    Identity(String),
    /// Too few nodes have answered to adopt the archive.
    #[error("the cluster has not adopted the archive yet: {0}")]
    Unconfirmed(String),
    /// The holds or the rules could not be confirmed, or changed during the pass.
    #[error("retention was not applied: {0}")]
    Retention(String),
    /// No record is archived or deleted while a restore could not tell whose it is.
    #[error("the control state was not archived: {0}")]
    ControlState(String),
    #[error("the loss of an object was not recorded: {0}")]
    Loss(String),
    #[error("the work was cancelled after {timeout:?} without progress: {cause}")]
    Stalled { timeout: std::time::Duration, cause: String },
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What stores say if they lack space, in lower case: `ENOSPC`, `EDQUOT`, HTTP status 507, and the S3 error codes of Ceph
/// and MinIO. `object_store` gives the status and the code only as text.
const FULL_STORE_MESSAGES: [&str; 4] =
    ["no space left on device", "quota exceeded", "insufficient storage", "quotaexceeded"];

impl ArchiveError {
    /// Whether an upload has failed because the store is full or over its quota.
    pub(crate) fn is_store_full(&self) -> bool {
        let Self::Request { operation: "upload", reason, .. } = self else { return false };
        FULL_STORE_MESSAGES.iter().any(|message| reason.to_lowercase().contains(message))
    }
}

impl From<ArchiveError> for StoreError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Store(error) => error,
            other => Self::Archive { reason: other.to_string() },
        }
    }
}
