//! Why a replica did not serve a read.

use cbb_storage::StoreError;

/// Why a replica did not serve a read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ServiceError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Format(#[from] cbb_format::FormatError),
    #[error("the replica no longer holds the requested entries")]
    NotHeld,
    #[error("the replica has another recorder key than the plan")]
    OtherRecorderKey,
    #[error("the read needs at least {entry_count} entries")]
    TooLarge { entry_count: u64 },
}

/// Returns `None` in place of a failure that concerns only the data that was read, so that other streams are still served.
pub(crate) fn skip_unreadable<T>(result: Result<T, ServiceError>) -> Result<Option<T>, ServiceError> {
    match result {
        Err(ServiceError::Store(StoreError::Archive { .. } | StoreError::Corrupt { .. })) => Ok(None),
        result => result.map(Some),
    }
}
