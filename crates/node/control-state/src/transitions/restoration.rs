//! Turns the state of a backup into that of a restored cluster.

use crate::restoration::{ID_GAP, RESTORE_GAP, Restoration};
use crate::{CommandError, ControlState};

/// A restored state has at least this version, unless an earlier release restored it.
const MIN_RESTORED_VERSION: u64 = 1 << 50;
/// The most restorations in the history of one cluster, which keeps the ids within 32 bits.
const MAX_RESTORATIONS: usize = 512;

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
        self.restorations
            .iter_mut()
            .filter(|restoration| restoration.time == i64::MAX)
            .for_each(|restoration| restoration.time = time);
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
