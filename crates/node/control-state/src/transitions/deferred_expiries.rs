//! Decides which expiries of another history wait, and which can be applied.

use std::sync::Arc;

use cbb_expiry::{ExpiryChange, ExpirySet};
use cbb_format::ChainId;

use crate::deferred_expiries::HoldTimes;
use crate::expiry::split_changes;
use crate::{Command, ControlState, Hold, ImportCommand, create_expiry_commands};

impl ControlState {
    /// Returns the set that a user's read of `chain` enforces: the committed expiries and the deferred ones.
    pub fn select_read_expiries(&self, chain: ChainId) -> ExpirySet {
        let mut set = self.expiry_set.select_chains([chain]);
        let changes = self.imports.deferred_expiries.0.values().filter_map(|chains| chains.0.get(&chain)).flatten();
        changes.for_each(|change| _ = set.apply_change(change.clone()));
        set
    }

    /// Returns this state with the deferred expiries in its `expiry_set`. Only reads may use the result.
    pub fn include_deferred_expiries(mut self: Arc<Self>) -> Arc<Self> {
        let deferred = self.imports.deferred_expiries.clone();
        for change in deferred.0.values().flat_map(|chains| chains.0.values()).flatten() {
            Arc::make_mut(&mut self).expiry_set.apply_change(change.clone());
        }
        self
    }

    /// Whether the cluster has been restored, has been rolled back or has merged another history.
    pub fn has_other_history(&self) -> bool {
        !self.restorations.is_empty() || !self.lineage.merged_eras.is_empty() || !self.lineage.gaps.is_empty()
    }

    /// Iterates over the active holds that are not among `known_holds`.
    pub fn iter_unknown_holds(&self, known_holds: &HoldTimes) -> impl Iterator<Item = Arc<Hold>> {
        self.iter_holds().filter(|hold| hold.released_at.is_none() && !known_holds.contains(&hold.created_at))
    }

    /// Returns the commands that add what only `superseded` has expired, or that defer it.
    pub(crate) fn list_expiry_commands(&self, superseded: &Self) -> Vec<Command> {
        if self.iter_unknown_holds(&superseded.list_hold_times()).next().is_some() {
            return self.list_withholding_commands(superseded);
        }
        let mut commands = create_expiry_commands(None, &self.expiry_set.list_missing_changes(&superseded.expiry_set));
        commands.extend(self.list_inherited_deferrals(superseded));
        commands
    }

    /// Returns the commands that defer what only `other` has expired or deferred. Nothing is deleted while a gap is open.
    pub fn list_withholding_commands(&self, other: &Self) -> Vec<Command> {
        let mut changes = self.expiry_set.list_missing_changes(&other.expiry_set);
        changes.extend(self.list_missing_pending_erasures(other));
        [self.list_deferrals(&other.list_hold_times(), changes), self.list_inherited_deferrals(other)].concat()
    }

    fn list_hold_times(&self) -> HoldTimes {
        self.iter_holds().map(|hold| hold.created_at).collect()
    }

    /// The history of `other` can have ended before it had decided its own deferred changes.
    fn list_inherited_deferrals(&self, other: &Self) -> Vec<Command> {
        let deferred = &other.imports.deferred_expiries;
        let list_commands = |known_holds| {
            let changes = deferred.iter_chains(known_holds).flat_map(|(_, changes)| changes.iter().cloned());
            self.list_deferrals(known_holds, changes.collect())
        };
        deferred.iter_known_holds().flat_map(list_commands).collect()
    }

    fn list_deferrals(&self, known_holds: &HoldTimes, mut changes: Vec<ExpiryChange>) -> Vec<Command> {
        changes.retain(|change| !self.imports.deferred_expiries.contains(known_holds, change));
        let create_command = |changes: &[ExpiryChange]| {
            Command::Import(ImportCommand::DeferExpiries {
                known_holds: known_holds.clone(),
                changes: changes.to_vec(),
            })
        };
        split_changes(&changes).map(create_command).collect()
    }
}
