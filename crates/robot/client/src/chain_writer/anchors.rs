//! The time anchors that wait for their position in the chain.

use cbb_format::system::Anchor;

use crate::clock_file::ClockFile;

/// A boot that connects has its own anchor within this time.
const INHERITED_ANCHOR_DELAY_NS: u64 = 2_000_000_000;
/// A loss from a lower monotonic time is one since the clock's start. Its age was computed from an earlier reading.
const MAX_CLOCK_START_TIME: u64 = 1_000_000_000;

#[derive(Default)]
pub(super) struct AnchorQueue {
    /// The sequence number of this boot's latest anchor.
    pub last_sequence: Option<u64>,
    /// The anchor that waits until the input before it is recorded.
    pub deferred: Option<Anchor>,
    /// An earlier boot's anchor, and the monotonic time at which it is recorded unless this boot has its own.
    inherited: Option<(Anchor, u64)>,
    /// An earlier boot with this boot's monotonic clock, which the next anchor will name.
    unstated_first_boot: Option<u32>,
    /// The number of boots that have read this monotonic clock, or 0 if it is unknown.
    clock_boot_count: u16,
    /// An upper bound on that number, or 0 if no earlier boot is known to have read another clock.
    max_clock_boot_count: u16,
}

impl AnchorQueue {
    /// Continues the boots in `clock` with `boot`, which starts at the monotonic time `start_time`.
    pub fn inherit_clock(clock: &ClockFile, boot: u32, start_time: u64) -> Self {
        let count_boots_from = |first_boot| (boot.saturating_sub(first_boot) + 1).try_into().unwrap_or(0);
        Self {
            inherited: clock.anchor.map(|anchor| (anchor, start_time + INHERITED_ANCHOR_DELAY_NS)),
            unstated_first_boot: Some(clock.first_boot).filter(|&first_boot| first_boot < boot),
            clock_boot_count: count_boots_from(clock.first_boot),
            max_clock_boot_count: clock.first_possible_boot.map_or(0, count_boots_from),
            ..Self::default()
        }
    }

    /// Returns the number of boots that a loss from the monotonic time `start_time` can reach, or 0 for any number.
    ///
    /// A boot without an anchor can lie directly after the previous one. Without the count, a loss from 2 s before
    /// that boot's start would withdraw the coverage of the previous boot's last 2 s.
    pub fn count_reachable_boots(&self, start_time: u64) -> u16 {
        match start_time {
            0 => 0,
            1..MAX_CLOCK_START_TIME => self.clock_boot_count,
            _ => self.max_clock_boot_count,
        }
    }

    pub fn discard_inherited_anchor(&mut self) {
        self.inherited = None;
    }

    /// Returns the inherited anchor if it is due at `head_time`, with the first boot that must precede it.
    /// This boot's own first anchor names that boot again.
    pub fn take_inherited_anchor(&mut self, head_time: u64) -> Option<(Anchor, Option<u32>)> {
        let (anchor, _) = self.inherited.take_if(|(_, due_time)| head_time >= *due_time)?;
        Some((anchor, self.unstated_first_boot))
    }

    /// Returns the deferred anchor if an entry of `entry_time` can follow it.
    pub fn take_deferred_anchor(&mut self, entry_time: u64) -> Option<Anchor> {
        self.deferred.take_if(|anchor| entry_time >= anchor.reply_monotonic_time)
    }

    pub fn take_unstated_first_boot(&mut self) -> Option<u32> {
        self.unstated_first_boot.take()
    }
}
