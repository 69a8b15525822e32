//! Why bytes are not a valid record.

use crate::Hash;

/// A violation of the record format.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("{field} is truncated")]
    Truncated { field: &'static str },
    #[error("{field} is malformed: {reason}")]
    Malformed { field: &'static str, reason: String },
    #[error("{field} is {actual}, above the limit of {limit}")]
    LimitExceeded { field: &'static str, actual: u64, limit: u64 },
    #[error("{field} is {actual}; this release supports only {supported}")]
    UnsupportedVersion { field: &'static str, actual: u8, supported: u8 },
    #[error("bad order at sequence={sequence}: {reason}")]
    BadOrder { sequence: u64, reason: &'static str },
    #[error("bad hash at sequence={sequence}: signed={expected}, recomputed={actual}")]
    BadHash { sequence: u64, expected: Hash, actual: Hash },
    #[error("seal at sequence={sequence} contradicts its entries: {reason}")]
    BadSeal { sequence: u64, reason: &'static str },
    #[error("checksum mismatch in {field}: expected={expected:08x}, actual={actual:08x}")]
    BadChecksum { field: &'static str, expected: u32, actual: u32 },
}

impl FormatError {
    /// Creates a [`FormatError::Malformed`].
    #[cold]
    pub fn malformed(field: &'static str, reason: impl ToString) -> Self {
        Self::Malformed { field, reason: reason.to_string() }
    }

    /// Fails with [`FormatError::LimitExceeded`] if `actual` is above `limit`.
    #[inline]
    pub fn check_limit(field: &'static str, actual: usize, limit: usize) -> Result<(), Self> {
        if actual > limit {
            return Err(Self::LimitExceeded { field, actual: actual as u64, limit: limit as u64 });
        }
        Ok(())
    }
}
