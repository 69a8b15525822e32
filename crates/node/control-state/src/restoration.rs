//! What changes in a control state that is restored from a backup.

use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState};

/// The size of the range from which each restoration takes the ids of new sites, robots, nodes and shards.
/// The lost cluster may have assigned ids after the backup, and the archive and the disks still use them.
const ID_GAP: u32 = 1 << 22;
/// The ranges below this are those of clusters that earlier releases restored.
const MIN_RANDOM_ID: u32 = 1 << 31;
/// A restored state has at least this version, unless an earlier release restored it.
const MIN_RESTORED_VERSION: u64 = 1 << 50;
/// How far a restored cluster starts beyond the version that [`ControlState::mark_restored`] leaves. It exceeds
/// what the lost cluster can have committed since the backup, also if the wall clock is wrong.
pub const RESTORE_GAP: u64 = 1 << 32;
/// The most restorations in the history of one cluster, which keeps the ids within 32 bits.
const MAX_RESTORATIONS: usize = 512;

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
    fn get_first_id(&self) -> u32 {
        derive_first_id(self.id)
    }
}

/// Returns the start of the range of ids that `random` selects.
pub(crate) fn derive_first_id(random: u64) -> u32 {
    MIN_RANDOM_ID + (random % u64::from(MIN_RANDOM_ID - 2 * ID_GAP)) as u32
}

impl ControlState {
    /// Prepares the state of a backup to be the first state of a cluster that supersedes the backup's.
    pub fn mark_restored(&mut self, mut restoration: Restoration) -> Result<(), CommandError> {
        crate::names::validate_length("restoration list", self.restorations.len() + 1, MAX_RESTORATIONS)?;
        for _ in 0..MAX_RESTORATIONS {
            let overlaps = |other: &Restoration| other.get_first_id().abs_diff(restoration.get_first_id()) < ID_GAP;
            if self.restorations.iter().any(overlaps) {
                restoration.id = restoration.id.wrapping_add(ID_GAP.into());
            }
        }
        self.start_restoration_gap(&restoration);
        // No cluster commits a version each microsecond, so this exceeds what any earlier restoration has reached.
        let microseconds =
            (restoration.time.max(restoration.backup_time).max(0) as u64 / 1000).max(MIN_RESTORED_VERSION);
        if microseconds + RESTORE_GAP > self.version {
            self.version = microseconds;
        }
        let first_version = self.version + RESTORE_GAP;
        // Robots ignore a placement with a lower epoch than one that they have seen.
        self.shards.start_epoch(first_version);
        self.restorations.push_back(Restoration { time: i64::MAX, ..restoration });
        self.start_log_origin();
        self.transparency.suspend_log(first_version);
        self.state_archive.changed_version = first_version;
        Ok(())
    }

    /// Whether a node can still add what its disk knew before the last restoration.
    pub fn is_being_restored(&self) -> bool {
        self.restorations.last().is_some_and(|restoration| restoration.time == i64::MAX)
    }

    pub(crate) fn complete_restoration(&mut self, time: i64) -> Result<(), CommandError> {
        // A stored command of an earlier release must not change a table which that release lacks.
        if self.is_being_restored() && self.lineage.has_eras() {
            self.await_all_lost_replicas(time);
        }
        self.restorations.iter_mut().filter(|it| it.time == i64::MAX).for_each(|restoration| restoration.time = time);
        self.end_restoration_gaps(time)
    }

    /// Returns the id of the next row of a table that has `row_count` rows. Rows are never deleted.
    pub(crate) fn get_next_id(&self, row_count: usize) -> u32 {
        let first_id = match self.restorations.last() {
            Some(restoration) if self.version >= MIN_RESTORED_VERSION => restoration.get_first_id(),
            // Stored commands must give the same ids when they are replayed.
            _ => self.restorations.len() as u32 * ID_GAP,
        };
        self.lineage.first_id.unwrap_or(first_id) + row_count as u32 + 1
    }

    /// As [`Self::get_next_id`], for a table with recovered rows, which can have any id.
    pub(crate) fn find_unused_id(&self, row_count: usize, is_used: impl Fn(u32) -> bool) -> u32 {
        (self.get_next_id(row_count)..).find(|id| !is_used(*id)).expect("the range has no end")
    }
}
