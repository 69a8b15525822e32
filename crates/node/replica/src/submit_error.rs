//! Why a submitted segment or entry was not saved.

use crate::WriteError;

/// Why a submitted segment or entry was not saved.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// Submitting it again cannot succeed.
    #[error("{0}")]
    Invalid(String),
    /// Submitting it again may succeed.
    #[error("{0}")]
    Unavailable(String),
}

impl From<WriteError> for SubmitError {
    fn from(error: WriteError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
