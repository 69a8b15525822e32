//! Carries what a boot knows about its monotonic clock to the next boot of the robot library.
//!
//! The file is a cache: without it, a boot that never connects only gets wider time bounds.

use cbb_format::system::{Anchor, ChainHead};
use cbb_format::{ChainId, SealBody};
use serde::{Deserialize, Serialize};

use crate::RobotDirectory;

const FILE_NAME: &str = "clock.toml";
/// The stored anchor is replaced at this age, at which drift has widened its bounds by 60 ms.
const MAX_ANCHOR_AGE_NS: u64 = 300 * cbb_format::NANOSECONDS_PER_SECOND as u64;

/// The consecutive boots of one chain that read one monotonic clock.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ClockFile {
    clock_id: String,
    chain: ChainId,
    pub first_boot: u32,
    last_boot: u32,
    /// Every earlier boot has read another clock. `first_boot` shows no such thing, because a lost write resets it.
    pub first_possible_boot: Option<u32>,
    /// A recent anchor of one of these boots.
    pub anchor: Option<Anchor>,
    /// A durable entry. A chain that starts after the spool is wiped names it, and so is known to be later.
    durable_head: Option<ChainHead>,
}

impl ClockFile {
    /// Returns the stored boots, whichever clock they read.
    pub fn read(directory: &RobotDirectory) -> Option<Self> {
        directory.read_toml(FILE_NAME).unwrap_or_default()
    }

    /// Returns the stored entry, whichever clock its boot read.
    pub fn read_durable_head(directory: &RobotDirectory) -> Option<ChainHead> {
        Self::read(directory)?.durable_head
    }

    /// Adds the boot of `head` to the `stored` boots, or replaces them if it does not follow them on the same clock.
    pub fn add_boot(
        directory: &RobotDirectory,
        clock_id: String,
        stored: Option<Self>,
        head: &SealBody,
        durable_head: Option<ChainHead>,
    ) -> Self {
        let stored = stored.filter(|stored| stored.chain == head.chain);
        let first_possible_boot = stored.as_ref().and_then(|stored| match stored.clock_id == clock_id {
            true => stored.first_possible_boot,
            false => Some(stored.last_boot.saturating_add(1)),
        });
        // A boot that has lost its first entry leaves its number to the next boot.
        let first_possible_boot = first_possible_boot.map(|boot| boot.min(head.boot));
        let stored =
            stored.filter(|stored| stored.clock_id == clock_id && Some(stored.last_boot) == head.boot.checked_sub(1));
        let (first_boot, anchor) = stored.map_or((head.boot, None), |stored| (stored.first_boot, stored.anchor));
        let file = Self {
            clock_id,
            chain: head.chain,
            first_boot,
            last_boot: head.boot,
            first_possible_boot,
            anchor,
            durable_head,
        };
        file.write(directory);
        file
    }

    /// Whether `boot` of `chain` is known to have read this clock.
    pub fn has_boot(&self, chain: ChainId, boot: u32) -> bool {
        chain == self.chain && (self.first_boot..=self.last_boot).contains(&boot)
    }

    /// Takes `anchor` and `durable_head` if the stored anchor is old, and returns a copy to write in that case.
    pub fn refresh_anchor(&mut self, anchor: Anchor, durable_head: Option<ChainHead>) -> Option<Self> {
        let get_age_ns = |stored: Anchor| anchor.reply_monotonic_time.saturating_sub(stored.reply_monotonic_time);
        self.anchor.is_none_or(|stored| get_age_ns(stored) >= MAX_ANCHOR_AGE_NS).then(|| {
            (self.anchor, self.durable_head) = (Some(anchor), durable_head);
            self.clone()
        })
    }

    pub fn write(&self, directory: &RobotDirectory) {
        if let Err(error) = directory.write_toml(FILE_NAME, self) {
            tracing::warn!(%error, "the next boot cannot use this boot's time anchors");
        }
    }
}
