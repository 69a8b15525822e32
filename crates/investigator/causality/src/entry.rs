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
        /// Whether it names a source, and so states its start exactly.
        has_source: bool,
    },
    /// A source list, by which its boot promises watermarks.
    Sources,
    /// States that the chain has every event from before some time.
    Watermark {
        /// How long before this entry that time is, rounded up.
        lag_ms: u32,
    },
}

impl EntryKind {
    /// Returns the kind of the entry with the clock `monotonic_time` that declares a loss from `first_monotonic_time`.
    pub fn from_loss(monotonic_time: u64, first_monotonic_time: i64, boot_count: u16, source: &str) -> Self {
        let age_ms = Self::round_lag(monotonic_time.saturating_sub_signed(first_monotonic_time));
        Self::Loss { age_ms, boot_count, has_source: !source.is_empty() }
    }

    /// Rounds `lag_ns` up to milliseconds, to at most `u32::MAX`.
    pub fn round_lag(lag_ns: u64) -> u32 {
        lag_ns.div_ceil(1_000_000).try_into().unwrap_or(u32::MAX)
    }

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
    /// Returns whether this entry starts a boot, and events can be lost between the adjacent entry `previous` and it.
    pub(crate) fn follows_unclean_end(&self, previous: &Self) -> bool {
        let has_ended_cleanly = matches!(previous.kind, EntryKind::Shutdown | EntryKind::Genesis);
        // A skipped boot number is a boot of which no entry reached the flash.
        self.boot != previous.boot && (!has_ended_cleanly || Some(self.boot) != previous.boot.checked_add(1))
    }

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
