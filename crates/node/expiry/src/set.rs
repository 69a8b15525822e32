//! The expiry set of a fleet, and its changes.

pub(crate) mod encoding;
use std::sync::{Arc, LazyLock};

use cbb_format::{ChainId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::set::encoding::EncodedSet;
use crate::{
    ChainExpiry, DueRun, ErasedRanges, ExpiredRanges, ForeignDeletions, PendingErasure, Release, TypeSelection,
};

/// An addition to the expiry set. Applying a change twice has the effect of applying it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryChange {
    /// Expires payloads. `has_branches` says whether `chain` has a fork or several streams.
    Expire { chain: ChainId, ranges: ExpiredRanges, has_branches: bool },
    /// Serves withheld records.
    Release { chain: ChainId, release: Release },
    /// Identifies expired entries by hash, so that no release serves a copy of them. It expires no further sequence.
    AddDueRuns { chain: ChainId, runs: Vec<DueRun> },
    /// States what another history has deleted.
    AddForeignDeletions { chain: ChainId, deletions: ForeignDeletions },
    /// Expires the payloads that an erasure selects.
    Erase { chain: ChainId, ranges: ErasedRanges },
    /// Replaces what an erasure has still to decide. Without sequences, it removes that.
    SetPendingErasure { chain: ChainId, pending: PendingErasure },
}

impl ExpiryChange {
    /// Returns the chain that the change concerns.
    pub fn get_chain(&self) -> ChainId {
        let (Self::Expire { chain, .. }
        | Self::Release { chain, .. }
        | Self::AddDueRuns { chain, .. }
        | Self::Erase { chain, .. }
        | Self::SetPendingErasure { chain, .. }
        | Self::AddForeignDeletions { chain, .. }) = self;
        *chain
    }
}

/// What has expired, by chain. A clone takes constant time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "EncodedSet", into = "EncodedSet")]
pub struct ExpirySet {
    pub(crate) chains: imbl::OrdMap<ChainId, Arc<ChainExpiry>>,
    /// The selections that the ranges share.
    pub(crate) selections: imbl::OrdSet<Arc<TypeSelection>>,
}

impl ExpirySet {
    /// Whether nothing has expired.
    pub fn is_empty(&self) -> bool {
        self.chains.is_empty()
    }

    /// Whether `other` is a clone of this set that has not been changed since.
    pub fn is_same_version(&self, other: &Self) -> bool {
        self.chains.ptr_eq(&other.chains)
    }

    /// Returns what has expired of `chain`.
    pub fn get_chain(&self, chain: &ChainId) -> &Arc<ChainExpiry> {
        static EMPTY: LazyLock<Arc<ChainExpiry>> = LazyLock::new(Arc::default);
        self.chains.get(chain).unwrap_or(&EMPTY)
    }

    /// Returns the part of the set that concerns `chains`, for a request to another node.
    pub fn select_chains(&self, chains: impl IntoIterator<Item = ChainId>) -> Self {
        let chains = chains.into_iter().filter_map(|chain| Some((chain, self.chains.get(&chain)?.clone())));
        Self { chains: chains.collect(), selections: self.selections.clone() }
    }

    /// Applies `change`, and returns whether that has changed the set.
    pub fn apply_change(&mut self, change: ExpiryChange) -> bool {
        let chain = change.get_chain();
        let mut expiry = ChainExpiry::clone(self.get_chain(&chain));
        match change {
            ExpiryChange::Expire { mut ranges, has_branches, .. } => {
                match self.selections.get(&ranges.types) {
                    Some(shared) => ranges.types = shared.clone(),
                    None => drop(self.selections.insert(ranges.types.clone())),
                }
                expiry.add_ranges(ranges, has_branches);
            }
            ExpiryChange::Erase { ranges, .. } => expiry.add_erased_ranges(ranges),
            ExpiryChange::SetPendingErasure { pending, .. } => expiry.set_pending_erasure(pending),
            ExpiryChange::Release { release, .. } => expiry.add_release(release),
            ExpiryChange::AddDueRuns { runs, .. } => runs.into_iter().for_each(|run| expiry.add_run(run)),
            ExpiryChange::AddForeignDeletions { deletions, .. } => {
                let known = &mut expiry.foreign_deletions;
                for &range in deletions.sequences.get_ranges() {
                    known.sequences.insert(range);
                    known.received_before = known.received_before.max(deletions.received_before);
                }
            }
        }
        let is_changed = expiry != **self.get_chain(&chain);
        if is_changed {
            self.chains.insert(chain, Arc::new(expiry));
        }
        is_changed
    }

    /// Returns the changes that add what only `other` has, which can be the set of another history of the cluster.
    pub fn list_missing_changes(&self, other: &Self) -> Vec<ExpiryChange> {
        let (mut merged, mut changes) = (self.clone(), Vec::new());
        for (&chain, expiry) in other.chains.iter().filter(|(chain, expiry)| self.get_chain(chain) != *expiry) {
            let ranges = expiry.ranges.iter().cloned();
            changes.extend(ranges.map(|ranges| ExpiryChange::Expire { chain, ranges, has_branches: true }));
            changes.extend(expiry.erased_ranges.iter().cloned().map(|ranges| ExpiryChange::Erase { chain, ranges }));
            changes.push(ExpiryChange::AddDueRuns { chain, runs: expiry.runs.clone() });
            let own_sequences = self.get_chain(&chain).list_expired_sequences(&TypeSelection::all(), Timestamp::MIN);
            let deletions =
                expiry.ranges.iter().filter(|ranges| ranges.types.is_all()).map(|ranges| ForeignDeletions {
                    sequences: ranges.sequences.subtract(&own_sequences),
                    received_before: ranges.received_before,
                });
            let deletions = deletions.chain([expiry.foreign_deletions.clone()]);
            changes.extend(deletions.map(|deletions| ExpiryChange::AddForeignDeletions { chain, deletions }));
            changes.extend(expiry.releases.iter().cloned().map(|release| ExpiryChange::Release { chain, release }));
        }
        changes.retain(|change| merged.apply_change(change.clone()));
        changes
    }
}
