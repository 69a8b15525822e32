//! What the store needs of the place that holds its objects.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use cbb_format::{FormatError, RobotId, SequenceRange, StoredRecord, StreamKey};

use crate::extents::object::Extent;
use crate::object_name::ObjectName;
use crate::{DamageReport, StoreError};

/// Why bytes of an object could not be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ColdError {
    /// The object may be intact.
    #[error("{0}")]
    Unavailable(String),
    /// The object is missing, or its bytes are wrong.
    #[error("{0}")]
    Damaged(String),
}

impl From<ColdError> for StoreError {
    fn from(error: ColdError) -> Self {
        match error {
            ColdError::Unavailable(reason) => Self::Archive { reason },
            ColdError::Damaged(reason) => Self::Corrupt { reason },
        }
    }
}

/// Where the objects are.
#[async_trait]
pub trait ColdTier: Send + Sync {
    /// Whether all replicas read the same objects. If not, a damaged extent is dropped, and peers refill it.
    fn is_shared(&self) -> bool;

    /// Reads exactly `range` of `object`.
    async fn read_bytes(&self, object: &ObjectName, range: Range<u64>) -> Result<Bytes, ColdError>;

    /// Whether `object` or its current version exists. It fails unless the answer is from the cluster's archive.
    async fn has_object(&self, object: &ObjectName) -> Result<bool, StoreError>;

    /// Decodes and verifies the bytes of a [`ColdBlock`]. It blocks.
    fn decode_block(&self, bytes: &Bytes) -> Result<Vec<StoredRecord>, FormatError>;

    /// Removes the unreadable `extent` from the store if retention has deleted it, although no higher generation hides it.
    async fn drop_deleted_extent(&self, _extent: &Extent) -> Result<(), StoreError> {
        Ok(())
    }

    /// Tries to repair the shared object of `extent`, and reports the result.
    async fn handle_damage(&self, extent: &Extent, reason: String) -> DamageReport;

    /// Removes from the store the shared extents that overlap `sequences` and of which no record is readable any more.
    async fn drop_destroyed_extents(&self, _stream: StreamKey, _sequences: SequenceRange) -> Result<(), StoreError> {
        Ok(())
    }

    /// Whether an import reads the catalogue of `robot`. It does not once the robot's shard has left this node.
    fn imports_robot(&self, robot: RobotId) -> bool;

    /// Whether the store lacks a valid position in a catalogue that can have entries.
    fn needs_first_import(&self) -> bool;

    /// Imports the new catalogue entries, and all entries of the shards of `restarted_robots`.
    async fn import_catalog(&self, restarted_robots: &[RobotId]) -> Result<(), StoreError>;
}
