//! What changes in a control state that is restored from a backup.

use serde::{Deserialize, Serialize};

/// The size of the range from which each restoration takes the ids of new sites, robots, nodes and shards.
/// The lost cluster may have assigned ids after the backup, and the archive and the disks still use them.
pub(crate) const ID_GAP: u32 = 1 << 22;
/// The ranges below this are those of clusters that earlier releases restored.
const MIN_RANDOM_ID: u32 = 1 << 31;
/// How far a restored cluster starts beyond the version that [`ControlState::mark_restored`] leaves. It exceeds
/// what the lost cluster can have committed since the backup, also if the wall clock is wrong.
pub const RESTORE_GAP: u64 = 1 << 32;

/// One restoration from a backup. Whatever changed between `backup_time` and `time` is lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// A random number, which distinguishes two restorations of one backup.
    pub id: u64,
    /// The machine that restores may have a wrong clock, so this is `i64::MAX` until the restoration is complete.
    pub time: i64,
    pub backup_version: u64,
    pub backup_time: i64,
}

impl Restoration {
    /// Two restorations of one backup know nothing of each other, so the range is random.
    pub(crate) fn get_first_id(&self) -> u32 {
        derive_first_id(self.id)
    }
}

/// Returns the start of the range of ids that `random` selects.
pub(crate) fn derive_first_id(random: u64) -> u32 {
    MIN_RANDOM_ID + (random % u64::from(MIN_RANDOM_ID - 2 * ID_GAP)) as u32
}
