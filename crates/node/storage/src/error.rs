//! Failures of store operations, and reports of damaged files.

use std::io;
use std::path::Path;

use cbb_format::{SequenceRange, StreamKey};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

/// Why an operation failed. A failed insert may still store its records, so it is safe to repeat.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Retry after a pause.
    #[error("the store is overloaded: pending_bytes={pending_bytes}, limit={limit}")]
    Overloaded { pending_bytes: u64, limit: u64 },
    /// Inserts succeed again once space or file descriptors are free.
    #[error("the disk is full: {reason}")]
    DiskFull { reason: String },
    /// No insert succeeds until the store is opened again.
    #[error("the disk has failed: {reason}")]
    DiskFailed { reason: String },
    #[error("the store is closed")]
    Closed,
    /// Read from another replica. Ranges that were damaged on this disk have left the held set.
    #[error("stored data is damaged: {reason}")]
    Corrupt { reason: String },
    /// The data is in the archive, which did not answer; retry later.
    #[error("the archive is unavailable: {reason}")]
    Archive { reason: String },
    #[error("{path} has storage format version {actual}; this release supports only {supported}")]
    UnsupportedVersion { path: String, actual: u32, supported: u32 },
    #[error("cannot access {path}: {reason}")]
    Io { path: String, reason: String },
}

/// Whether a file could not be opened, so that no write or sync has begun.
fn is_descriptor_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

impl StoreError {
    /// Classifies a failed write to `path`.
    pub(crate) fn from_write(path: &Path, error: io::Error) -> Self {
        let reason = format!("cannot write {}: {error}", path.display());
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { reason },
            _ if is_descriptor_shortage(&error) => Self::DiskFull { reason },
            _ => Self::DiskFailed { reason },
        }
    }

    /// Describes a failed sync of `path`, after which earlier writes may be lost.
    pub(crate) fn from_sync(path: &Path, error: io::Error) -> Self {
        let reason = format!("cannot sync {}: {error}", path.display());
        if is_descriptor_shortage(&error) { Self::DiskFull { reason } } else { Self::DiskFailed { reason } }
    }

    pub(crate) fn from_io(path: &Path, error: io::Error) -> Self {
        Self::Io { path: path.display().to_string(), reason: error.to_string() }
    }
}

/// What was damaged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DamageKind {
    /// Synced bytes in the middle of a log. Their records are lost on this node.
    Log,
    /// A block of records, which is lost on this node.
    Block,
    /// An index, which has been rebuilt.
    Index,
    /// The list of files, which has been rebuilt.
    Manifest,
    /// A whole file of records.
    MissingFile,
    /// An object of the shared archive. Reads of it fail until it is restored there.
    Archive,
    /// An object of the shared archive or its parity, which has been restored from the other.
    RepairedArchive,
}

/// Damage that the store has detected and stopped serving.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageReport {
    pub kind: DamageKind,
    pub path: String,
    pub reason: String,
    /// The ranges that were in the damaged bytes, as far as they are known.
    pub ranges: Vec<(StreamKey, SequenceRange)>,
}

impl From<DamageReport> for StoreError {
    fn from(report: DamageReport) -> Self {
        let reason = format!("{}: {}", report.path, report.reason);
        Self::Corrupt { reason }
    }
}

/// Why stored bytes could not be read.
#[derive(Debug, Clone)]
pub(crate) enum ReadError {
    Missing,
    Damaged(String),
    /// A failure that says nothing about the file, such as a lack of file descriptors.
    Other(StoreError),
}

impl ReadError {
    pub fn from_io(path: &Path, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing,
            io::ErrorKind::UnexpectedEof => Self::damaged("the file is truncated"),
            _ if cbb_platform::is_media_error(&error) => Self::damaged(error),
            _ => Self::Other(StoreError::from_io(path, error)),
        }
    }

    pub fn damaged(reason: impl ToString) -> Self {
        Self::Damaged(reason.to_string())
    }

    pub fn into_error(self) -> StoreError {
        self.into_reason().map_or_else(|error| error, |reason| StoreError::Corrupt { reason })
    }

    /// Returns the description of the damage, or the error if the file may be intact.
    pub fn into_reason(self) -> Result<String, StoreError> {
        match self {
            Self::Missing => Ok("the file is missing".into()),
            Self::Damaged(reason) => Ok(reason),
            Self::Other(error) => Err(error),
        }
    }
}
