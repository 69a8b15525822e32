//! The expiries of another history that wait, because this history has an open gap, or a hold that the other one did
//! not know.
//!
//! Only a query can tell what a hold covers, so the shards' primaries subtract that and commit the rest. Until then,
//! reads withhold all of the payloads, and nothing deletes them.

use std::collections::BTreeSet;

use cbb_expiry::ExpiryChange;
use cbb_format::ChainId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// The creation times of some holds. A hold keeps its time when an import renames or copies it.
pub type HoldTimes = BTreeSet<i64>;

/// No hold has this time. Among [`HoldTimes`] it marks the changes for which the holds have been evaluated, and lack
/// entries that may never return. Those changes stay deferred until the entries return or the holds are released.
pub const MISSING_ENTRIES_MARKER: i64 = i64::MIN;

/// The deferred changes of the expiry set, by their chain and the holds that their history knew.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DeferredExpiries(
    #[serde(deserialize_with = "crate::index::deserialize_map")] pub(crate) OrdMap<HoldTimes, ChainChanges>,
);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChainChanges(
    #[serde(deserialize_with = "crate::index::deserialize_map")] pub(crate) OrdMap<ChainId, Vec<ExpiryChange>>,
);

impl DeferredExpiries {
    /// Whether no change waits.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a change waits for something else than [missing entries](MISSING_ENTRIES_MARKER).
    pub fn has_pending_changes(&self) -> bool {
        self.0.keys().any(|known_holds| !known_holds.contains(&MISSING_ENTRIES_MARKER))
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

    pub(crate) fn contains(&self, known_holds: &HoldTimes, change: &ExpiryChange) -> bool {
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
