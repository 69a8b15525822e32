//! The expiries of another history that wait, because this history has an open gap, or a hold that the other one did
//! not know.
//!
//! Only a query can tell what a hold covers, so the shards' primaries subtract that and commit the rest. Until then,
//! reads withhold all of the payloads, and nothing deletes them.

use std::collections::BTreeSet;
use std::sync::Arc;

use cbb_expiry::{ExpiryChange, ExpirySet};
use cbb_format::ChainId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::expiry::split_changes;
use crate::*;

/// The creation times of some holds. A hold keeps its time when an import renames or copies it.
pub type HoldTimes = BTreeSet<i64>;

/// The deferred changes of the expiry set, by their chain and the holds that their history knew.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeferredExpiries(
    #[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<HoldTimes, ChainChanges>,
);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ChainChanges(#[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<ChainId, Vec<ExpiryChange>>);

impl DeferredExpiries {
    /// Whether no change waits.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether `other` is a clone of this table that has not been changed since.
    pub fn is_same_version(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }

    /// Iterates over the holds that each history knew.
    pub fn iter_known_holds(&self) -> impl Iterator<Item = &HoldTimes> {
        self.0.keys()
    }

    /// Iterates over the chains and changes of the history that knew `known_holds`.
    pub fn iter_chains(&self, known_holds: &HoldTimes) -> impl Iterator<Item = (&ChainId, &Vec<ExpiryChange>)> {
        self.0.get(known_holds).into_iter().flat_map(|chains| &chains.0)
    }

    fn contains(&self, known_holds: &HoldTimes, change: &ExpiryChange) -> bool {
        let changes = self.0.get(known_holds).and_then(|chains| chains.0.get(&change.get_chain()));
        changes.is_some_and(|changes| changes.contains(change))
    }

    pub(crate) fn insert(&mut self, known_holds: HoldTimes, changes: Vec<ExpiryChange>) {
        for change in changes {
            if !self.contains(&known_holds, &change) {
                let chains = self.0.entry(known_holds.clone()).or_default();
                chains.0.entry(change.get_chain()).or_default().push(change);
            }
        }
    }

    pub(crate) fn remove(&mut self, known_holds: &HoldTimes, changes: &[ExpiryChange]) {
        let Some(ChainChanges(chains)) = self.0.get_mut(known_holds) else { return };
        for change in changes {
            let mut remainder = chains.remove(&change.get_chain()).unwrap_or_default();
            remainder.retain(|other| other != change);
            if !remainder.is_empty() {
                chains.insert(change.get_chain(), remainder);
            }
        }
        if chains.is_empty() {
            self.0.remove(known_holds);
        }
    }
}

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

    /// Iterates over the active holds that are not among `known_holds`.
    pub fn iter_unknown_holds(&self, known_holds: &HoldTimes) -> impl Iterator<Item = &Hold> {
        let holds = self.holds.iter().map(|hold| &**hold);
        holds.filter(|hold| hold.released_at.is_none() && !known_holds.contains(&hold.created_at))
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
        let changes = self.expiry_set.list_missing_changes(&other.expiry_set);
        [self.list_deferrals(&other.list_hold_times(), changes), self.list_inherited_deferrals(other)].concat()
    }

    fn list_hold_times(&self) -> HoldTimes {
        self.holds.iter().map(|hold| hold.created_at).collect()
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
