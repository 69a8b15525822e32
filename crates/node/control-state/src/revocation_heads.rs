//! The entries that the recorder is known to have had before a revocation.
//!
//! A receipt shows that only while its copy lasts. After a rollback, the only copy of an entry can be one that its robot
//! has sent again.

use cbb_format::ChainId;
use cbb_format::system::ChainHead;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A chain has one head for each hole and each branch. Beyond this many, those with the lowest sequences are dropped.
const MAX_HEADS_PER_CHAIN: usize = 256;

/// An entry that precedes every revocation from `revoked_at` on, as do its ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevocationHead {
    pub head: ChainHead,
    pub revoked_at: i64,
}

/// The [`RevocationHead`]s of each chain, in ascending order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RevocationHeads(
    #[serde(deserialize_with = "crate::index::deserialize_map")] OrdMap<ChainId, Vec<RevocationHead>>,
);

impl RevocationHeads {
    /// Returns the heads of `chain` that precede a revocation at `revoked_at`.
    pub fn list_preceding(&self, chain: &ChainId, revoked_at: i64) -> Vec<ChainHead> {
        let heads = self.0.get(chain).into_iter().flatten();
        heads.filter(|known| known.revoked_at <= revoked_at).map(|known| known.head).collect()
    }

    /// Whether `other` is a clone of this table that has not been changed since.
    pub fn is_same_version(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = RevocationHead> {
        self.0.values().flatten().copied()
    }

    /// Adds `added`, and returns whether that has changed the table.
    pub(crate) fn insert(&mut self, added: RevocationHead) -> bool {
        let known = self.0.get(&added.head.chain).map_or(&[][..], Vec::as_slice);
        let index = known.partition_point(|head| *head <= added);
        let is_redundant = match index.checked_sub(1) {
            Some(previous) => known[previous].head == added.head,
            None => known.len() >= MAX_HEADS_PER_CHAIN,
        };
        if !is_redundant {
            let heads = self.0.entry(added.head.chain).or_default();
            heads.insert(index, added);
            heads.drain(..heads.len().saturating_sub(MAX_HEADS_PER_CHAIN));
        }
        !is_redundant
    }
}
