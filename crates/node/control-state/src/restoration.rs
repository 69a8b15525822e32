//! What changes in a control state that is restored from a backup.

use serde::{Deserialize, Serialize};

use crate::{CommandError, ControlState};

/// How far each restoration advances the ids of new sites, robots, nodes and shards. The lost
/// cluster may have assigned ids after the backup, and the archive and the robots still use them.
const ID_GAP: u32 = 1 << 22;
/// The most restorations in the history of one cluster, which keeps the ids within 32 bits.
const MAX_RESTORATIONS: usize = 512;

/// One restoration from a backup. Whatever changed between `backup_time` and `time` is lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restoration {
    /// A random number, which distinguishes two restorations of one backup.
    pub id: u64,
    pub time: i64,
    pub backup_version: u64,
    pub backup_time: i64,
}

impl ControlState {
    /// Prepares the state of a backup to be the first state of a cluster with empty disks.
    pub fn mark_restored(&mut self, restoration: Restoration) -> Result<(), CommandError> {
        crate::names::validate_length("restoration list", self.restorations.len() + 1, MAX_RESTORATIONS)?;
        self.restorations.push_back(restoration);
        self.start_log_origin();
        Ok(())
    }

    /// Returns the id of the next row of a table that has `row_count` rows. Rows are never deleted.
    pub(crate) fn get_next_id(&self, row_count: usize) -> u32 {
        self.restorations.len() as u32 * ID_GAP + row_count as u32 + 1
    }
}
