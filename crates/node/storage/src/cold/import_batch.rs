//! The input of an import of extents, and its position in the catalogue.

use std::collections::BTreeSet;

use bytes::Bytes;
use cbb_format::RobotId;

use crate::extents::object::{Extent, ExtentId};

/// How far the catalogue has been imported.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ImportCheckpoint {
    /// In the cold tier's own encoding, if the store has all extents up to it.
    pub position: Option<Bytes>,
    pub(super) extent_loss_count: u64,
}

impl ImportCheckpoint {
    /// Returns the checkpoint of an import that started at this one.
    pub fn advance(&self, position: Option<Bytes>) -> Self {
        Self { position, ..*self }
    }
}

/// What one import applies.
#[derive(Debug, Default)]
pub struct ImportBatch {
    /// Verified extents.
    pub extents: Vec<Extent>,
    /// The extents that the catalogue declares as replaced.
    pub replaced: BTreeSet<ExtentId>,
    /// Indexed extents of `checked_robots` that are destroyed, and leave the index.
    pub lost: BTreeSet<ExtentId>,
    /// The robots whose indexed extents are compared with each other and with `replaced`.
    pub checked_robots: Vec<RobotId>,
}
