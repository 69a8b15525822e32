//! The elements of the expiry set.

use std::sync::Arc;

use cbb_format::{ClockReading, SequenceSet, StreamClass, Summary, Timestamp};
use serde::{Deserialize, Serialize};

use crate::TypeSelection;

/// The greatest clocks among some expired entries. An entry with a greater clock is not one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockBound {
    pub boot: u32,
    pub hlc: u64,
    pub wall_time: Timestamp,
}

impl ClockBound {
    /// Returns the bound of the entries of `summary`.
    pub fn from_summary(summary: &Summary) -> Self {
        // A wall clock can be stepped back between the first and the last entry, so the receipt also counts.
        let receipt = Some(summary.received_at).filter(|time| *time != Timestamp::MAX).unwrap_or(Timestamp::MIN);
        let wall_time = summary.first.wall_time.max(summary.last.wall_time).max(receipt);
        Self { boot: summary.last.boot, hlc: summary.last.hlc, wall_time }
    }

    /// Returns the bound of the entries of both.
    pub fn merge(self, other: Self) -> Self {
        Self {
            boot: self.boot.max(other.boot),
            hlc: self.hlc.max(other.hlc),
            wall_time: self.wall_time.max(other.wall_time),
        }
    }

    /// Whether no clock of `clocks` exceeds the bound.
    pub fn contains(&self, clocks: &ClockReading) -> bool {
        clocks.boot <= self.boot && clocks.hlc <= self.hlc && clocks.wall_time <= self.wall_time
    }
}

/// Entries of one chain whose payloads of some types have expired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiredRanges {
    pub types: Arc<TypeSelection>,
    /// The holds have been subtracted.
    pub sequences: SequenceSet,
    /// A record with an earlier receipt has expired. A later record is a copy, or another branch of a fork.
    pub received_before: Timestamp,
    pub clocks: ClockBound,
}

/// Records at expired sequences that are served, because they are no copies or because an administrator has said so.
/// They still expire by their own receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub class: StreamClass,
    pub sequences: SequenceSet,
    /// A record with a later receipt is not released. A record without a confirmed receipt is.
    pub received_until: Timestamp,
}

/// Entries that another history of the cluster has deleted. An import brings no tombstones, so only this explains their
/// absence. It expires nothing: a hold of this history can keep a surviving copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignDeletions {
    pub sequences: SequenceSet,
    /// Each of the entries was received before this time.
    pub received_before: Timestamp,
}
