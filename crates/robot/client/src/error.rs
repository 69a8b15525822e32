//! The library's errors.

use std::io;
use std::path::{Path, PathBuf};

use cbb_format::FormatError;

/// A failure to use a robot directory.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("{0:?} is not an enrolled robot directory: robot.toml is missing; run `cbb robot enroll`")]
    NotEnrolled(PathBuf),
    #[error("{path:?} is invalid: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("another process holds the lock of the robot directory {0:?}")]
    Locked(PathBuf),
    #[error("cannot access {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("the spool cannot be written: {0}")]
    SpoolWrite(String),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Source(#[from] SourceError),
}

impl ClientError {
    pub(crate) fn from_io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }

    pub(crate) fn from_invalid_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.into(), reason: reason.to_string() }
    }

    pub(crate) fn has_io_kind(&self, kind: io::ErrorKind) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == kind)
    }
}

/// Why an event was not recorded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error(transparent)]
    Invalid(#[from] FormatError),
    #[error("type={0:?} is reserved: types that start with \"cbb.\" belong to the recorder")]
    ReservedType(String),
    #[error("the spool is full: used_bytes={used_bytes}, spool_limit_bytes={limit_bytes}")]
    SpoolFull { used_bytes: u64, limit_bytes: u64 },
    #[error("the spool's disk is stalled or full: unwritten_bytes={unwritten_bytes}")]
    SpoolStalled { unwritten_bytes: u64 },
    #[error("the recorder has been shut down")]
    Closed,
}

impl RecordError {
    /// Whether a valid event was refused for lack of space. It is counted in a `cbb.overflow` entry.
    pub fn is_overflow(&self) -> bool {
        matches!(self, Self::SpoolFull { .. } | Self::SpoolStalled { .. })
    }
}

/// Why a source was not registered or removed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SourceError {
    #[error("invalid source: {field} is {value}, outside {range:?}")]
    OutOfRange { field: &'static str, value: u64, range: std::ops::RangeInclusive<u64> },
    #[error("the robot has too many relays and inputs: limit={limit}")]
    TooManyRelays { limit: usize },
    #[error("no source has name={0:?}")]
    Unknown(String),
    #[error("source={0:?} is connected; stop it first")]
    Connected(String),
    #[error("source={0:?} is in required_sources; remove it from robot.toml and restart the agent")]
    Required(String),
}
