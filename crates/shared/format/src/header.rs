//! The fixed-size fields of an entry.

use serde::{Deserialize, Serialize};

use crate::{Pose, Timestamp};

/// The flags that the recording program sets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryFlags {
    /// Sealed and sent at once.
    pub urgent: bool,
    /// A schema, map or software version that stays in force.
    pub retained: bool,
    /// A bridge observed the event and matched its citations; the subject signed neither.
    pub observed: bool,
    /// The robot has kept the payload, and its chain has only the digest. A payload segment can supply the bytes.
    pub deferred: bool,
    pub delay: EntryDelay,
}

/// How long before its entry an event can have happened. Times ascend along a chain, so an event that waited
/// cannot always have its own.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryDelay(pub(crate) u8);

impl EntryDelay {
    pub const ZERO: Self = Self(0);
    /// A longer delay needs a declared loss.
    pub const MAX: Self = Self(u8::MAX);
    const UNIT_NS: u32 = 2_000_000;

    /// Rounds `delay_ns` up, to at most [`Self::MAX`].
    pub fn from_nanoseconds(delay_ns: u64) -> Self {
        delay_ns.div_ceil(Self::UNIT_NS.into()).try_into().map_or(Self::MAX, Self)
    }

    #[inline]
    pub fn to_nanoseconds(self) -> i64 {
        i64::from(self.0) * i64::from(Self::UNIT_NS)
    }
}

/// The fixed-size fields of an entry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Dense, from 0 at the genesis entry.
    pub sequence: u64,
    pub boot: u32,
    /// Nanoseconds on a clock that counts suspend. Comparable only within one boot.
    pub monotonic_time: u64,
    /// The robot's wall clock, which is evidence and decides nothing by itself.
    pub wall_time: Timestamp,
    /// A lower bound on true time that increases along the chain and along merged citations.
    pub hlc: u64,
    /// The number of the chain's entries that were durable when this one was recorded.
    pub durable_count: u64,
    pub flags: EntryFlags,
    pub pose: Option<Pose>,
}
