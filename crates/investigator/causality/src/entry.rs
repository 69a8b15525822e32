//! The fields of an entry that time, order and coverage depend on.

use cbb_format::{ClockReading, EntryDelay};

use crate::to_signed_time;

/// The system entries that affect coverage or location.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EntryKind {
    /// Any entry that is not listed below.
    #[default]
    Ordinary,
    /// The first entry of a chain.
    Genesis,
    /// The last entry of a boot that ended cleanly.
    Shutdown,
    /// The first entry after the spool refused events.
    Overflow,
    /// Follows the first entry of a boot whose predecessor can have lost events.
    Recovery,
    /// No event has named the zone since the last `Recovery`.
    UnconfirmedZone,
    /// Declares a loss that began before the preceding entry.
    Loss {
        /// How long before this entry it began, rounded up. `u32::MAX` is unbounded.
        age_ms: u32,
        /// It follows every entry before this many boots, which end with this entry's. 0 is no limit.
        boot_count: u16,
    },
}

impl EntryKind {
    /// Returns whether lost events before such an entry can have replaced a pose or a retained value.
    pub fn follows_lost_events(self) -> bool {
        matches!(self, Self::Overflow | Self::Recovery)
    }
}

/// One entry in a list of entries of one chain, in ascending sequence. The list may skip entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainEntry {
    /// Position in the chain.
    pub sequence: u64,
    /// Boot counter of the robot.
    pub boot: u32,
    /// Monotonic clock reading; comparable only within one boot.
    pub monotonic_time: i64,
    /// Wall clock reading.
    pub wall_time: i64,
    /// Hybrid logical clock.
    pub hlc: u64,
    /// How long before the entry its event can have happened.
    pub delay: EntryDelay,
    /// The role of the entry in coverage.
    pub kind: EntryKind,
    /// Whether this entry's hash covers the preceding entry of the list, with nothing missing
    /// between the two but entries that a query has skipped.
    pub is_linked: bool,
}

impl ChainEntry {
    /// Creates an entry of the kind `Genesis` if `sequence` is 0, and `Ordinary` otherwise.
    #[inline]
    pub fn new(sequence: u64, clocks: ClockReading, is_linked: bool) -> Self {
        Self {
            sequence,
            boot: clocks.boot,
            monotonic_time: to_signed_time(clocks.monotonic_time),
            wall_time: clocks.wall_time,
            hlc: clocks.hlc,
            delay: EntryDelay::ZERO,
            kind: if sequence == 0 { EntryKind::Genesis } else { EntryKind::Ordinary },
            is_linked,
        }
    }
}
