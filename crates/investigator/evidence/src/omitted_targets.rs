//! The cited entries that evidence deliberately leaves out.

use std::collections::BTreeMap;

use cbb_format::{ChainId, Token};
use serde::{Deserialize, Serialize};

/// Cited entries that are not in the evidence: their sequences by chain, in ascending order. The
/// recorder attests that each matches every token for it that was looked up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedTargets(BTreeMap<ChainId, Vec<u64>>);

impl OmittedTargets {
    /// Adds the entries at `sequences` of `chain`.
    pub fn extend(&mut self, chain: ChainId, sequences: impl IntoIterator<Item = u64>) {
        let listed = self.0.entry(chain).or_default();
        listed.extend(sequences);
        listed.sort();
        listed.dedup();
    }

    /// Removes the entries at the ascending `sequences` of `chain`.
    pub fn remove(&mut self, chain: &ChainId, sequences: &[u64]) {
        let Some(listed) = self.0.get_mut(chain) else { return };
        listed.retain(|sequence| sequences.binary_search(sequence).is_err());
        if listed.is_empty() {
            self.0.remove(chain);
        }
    }

    /// Returns whether the target of `token` was added.
    pub fn contains(&self, token: &Token) -> bool {
        self.0.get(&token.chain).is_some_and(|sequences| sequences.binary_search(&token.sequence).is_ok())
    }

    /// Returns each chain with its sequences.
    pub fn iter(&self) -> impl Iterator<Item = (&ChainId, &Vec<u64>)> {
        self.0.iter()
    }

    /// Returns whether no target is omitted.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
