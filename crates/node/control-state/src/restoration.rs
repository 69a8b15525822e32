//! What changes in a control state that is restored from a backup.

use std::sync::Arc;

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
        self.state_archive.is_rolled_back = false;
        self.state_archive.changed_version = self.version + 1;
        Ok(())
    }

    /// Returns the transparency log to its head in the earlier state `backup`, and keeps its settings.
    /// Proofs from a recent head need records that were not archived yet. What follows is logged again.
    pub fn rewind_log(&mut self, backup: &Self) {
        let mut log = backup.transparency.clone();
        log.settings = self.transparency.settings.clone();
        log.logged_finding_count = log.logged_finding_count.min(self.findings.len());
        for shard in self.shards.iter() {
            let mut lineage = std::iter::successors(Some(shard.id), |id| self.shards.get(*id)?.parent);
            let trees = lineage.find_map(|id| backup.transparency.trees.get(&id));
            log.trees.extend(trees.map(|trees| (shard.id, Arc::clone(trees))));
        }
        self.transparency = log;
    }

    /// Returns the id of the next row of a table that has `row_count` rows. Rows are never deleted.
    pub(crate) fn get_next_id(&self, row_count: usize) -> u32 {
        self.restorations.len() as u32 * ID_GAP + row_count as u32 + 1
    }
}
