//! The right edge of a tree, which is all that is needed to extend it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::merkle::{compute_root, fold_subtrees, get_left_size, hash_children, split_into_perfect_subtrees};

/// The hashes of the maximal perfect subtrees of a tree, one for each set bit of its size.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    size: u64,
    /// From left to right.
    hashes: Vec<Hash>,
}

impl Frontier {
    /// Returns the number of leaves.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns whether a decoded frontier has one hash for each set bit of its size.
    pub fn is_valid(&self) -> bool {
        self.hashes.len() == self.size.count_ones() as usize
    }

    /// Returns the root of the tree.
    pub fn compute_root(&self) -> Hash {
        fold_subtrees(self.hashes.iter().copied())
    }
}

/// Leaves appended to a frontier. It yields every tree node that ends among those leaves.
#[derive(Debug, Clone)]
pub struct Extension {
    start: Frontier,
    leaf_hashes: Vec<Hash>,
}

impl Extension {
    /// Appends `leaf_hashes` to `start`.
    pub fn new(start: Frontier, leaf_hashes: Vec<Hash>) -> Self {
        Self { start, leaf_hashes }
    }

    /// Returns the indexes of the appended leaves.
    pub fn get_indexes(&self) -> Range<u64> {
        self.start.size..self.start.size + self.leaf_hashes.len() as u64
    }

    /// Returns the frontier after the appended leaves.
    pub fn compute_frontier(&self) -> Frontier {
        let size = self.get_indexes().end;
        let hashes = split_into_perfect_subtrees(0..size).map(|subtree| {
            self.hash_node(subtree).expect("the subtree is in the old frontier or ends among the leaves")
        });
        Frontier { size, hashes: hashes.collect() }
    }

    /// Returns the hash of the tree node over `leaves`, if it is in the starting frontier or ends
    /// among the appended leaves.
    pub fn hash_node(&self, leaves: Range<u64>) -> Option<Hash> {
        let appended = self.get_indexes();
        if leaves.end > appended.end {
            None
        } else if leaves.start >= appended.start {
            Some(compute_root(
                &self.leaf_hashes[(leaves.start - appended.start) as usize..(leaves.end - appended.start) as usize],
            ))
        } else if leaves.end <= appended.start {
            let mut subtrees = split_into_perfect_subtrees(0..appended.start).zip(&self.start.hashes);
            subtrees.find(|(subtree, _)| *subtree == leaves).map(|(_, hash)| *hash)
        } else {
            let middle = leaves.start + get_left_size(leaves.end - leaves.start);
            Some(hash_children(&self.hash_node(leaves.start..middle)?, &self.hash_node(middle..leaves.end)?))
        }
    }
}
