//! Merkle trees, inclusion proofs and consistency proofs of RFC 9162, section 2.1.

use std::ops::Range;

use cbb_crypto::sha256;

/// A SHA-256 hash of a leaf or of a subtree.
pub type Hash = [u8; 32];

/// Why a Merkle proof is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MerkleError {
    /// The leaf index or the old size lies outside the tree.
    #[error("position {position} is outside a tree of size {tree_size}")]
    OutOfRange { position: u64, tree_size: u64 },
    /// The proof has too many or too few hashes.
    #[error("proof has {actual} hashes, expected {expected}")]
    WrongLength { expected: usize, actual: usize },
    /// The proof leads to another root.
    #[error("proof leads to root {}, expected {}", hex::encode(actual), hex::encode(expected))]
    WrongRoot { expected: Hash, actual: Hash },
}

/// Returns `SHA-256(0x00 || leaf)`.
pub fn hash_leaf(leaf: &[u8]) -> Hash {
    sha256(&[&[0], leaf]).0
}

/// Returns `SHA-256(0x01 || left || right)`.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    sha256(&[&[1], left, right]).0
}

/// Returns the root of the tree over `leaf_hashes`.
pub fn compute_root(leaf_hashes: &[Hash]) -> Hash {
    match leaf_hashes {
        [] => sha256(&[]).0,
        [leaf_hash] => *leaf_hash,
        _ => {
            let (left, right) = leaf_hashes.split_at(get_left_size(leaf_hashes.len() as u64) as usize);
            hash_children(&compute_root(left), &compute_root(right))
        }
    }
}

/// Returns the root over adjacent perfect subtrees of decreasing size, given from left to right.
pub fn fold_subtrees(subtree_hashes: impl DoubleEndedIterator<Item = Hash>) -> Hash {
    subtree_hashes.rev().reduce(|right, left| hash_children(&left, &right)).unwrap_or_else(|| compute_root(&[]))
}

/// Splits the leaf range of a tree node into perfect subtrees, from left to right.
pub fn split_into_perfect_subtrees(leaves: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let mut start = leaves.start;
    std::iter::from_fn(move || {
        let size = 1u64 << leaves.end.checked_sub(start)?.checked_ilog2()?;
        start += size;
        Some(start - size..start)
    })
}

/// Returns the largest power of two below `size`, which is at least 2.
pub(crate) fn get_left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

/// Descends from the root towards the leaf `index` until `is_final` accepts a node. Returns that
/// node and the siblings on the way, from the bottom to the top.
fn descend(index: u64, tree_size: u64, is_final: impl Fn(&Range<u64>) -> bool) -> (Range<u64>, Vec<Range<u64>>) {
    let mut node = 0..tree_size;
    let mut siblings = Vec::new();
    while !is_final(&node) {
        let middle = node.start + get_left_size(node.end - node.start);
        if index < middle {
            siblings.push(middle..node.end);
            node.end = middle;
        } else {
            siblings.push(node.start..middle);
            node.start = middle;
        }
    }
    siblings.reverse();
    (node, siblings)
}

/// Returns the leaf ranges of the nodes whose hashes form the inclusion proof of leaf `index`.
pub fn list_inclusion_nodes(index: u64, tree_size: u64) -> Result<Vec<Range<u64>>, MerkleError> {
    if index >= tree_size {
        return Err(MerkleError::OutOfRange { position: index, tree_size });
    }
    Ok(descend(index, tree_size, |node| node.end - node.start == 1).1)
}

/// Returns the leaf ranges of the nodes whose hashes prove that the tree of `new_size` leaves
/// extends the tree of `old_size` leaves.
pub fn list_consistency_nodes(old_size: u64, new_size: u64) -> Result<Vec<Range<u64>>, MerkleError> {
    if old_size > new_size {
        return Err(MerkleError::OutOfRange { position: old_size, tree_size: new_size });
    }
    if old_size == 0 {
        return Ok(Vec::new());
    }
    let (last_old_node, mut nodes) = descend(old_size - 1, new_size, |node| node.end == old_size);
    // A node that starts at leaf 0 is the old root, which the verifier already has.
    if last_old_node.start != 0 {
        nodes.insert(0, last_old_node);
    }
    Ok(nodes)
}

/// Checks that `leaf_hash` is leaf `index` of the tree with `tree_size` leaves and `root`.
pub fn verify_inclusion(
    leaf_hash: &Hash,
    index: u64,
    tree_size: u64,
    proof: &[Hash],
    root: &Hash,
) -> Result<(), MerkleError> {
    let nodes = list_inclusion_nodes(index, tree_size)?;
    check_length(nodes.len(), proof.len())?;
    let computed_root = nodes.iter().zip(proof).fold(*leaf_hash, |hash, (node, sibling)| {
        if node.start > index { hash_children(&hash, sibling) } else { hash_children(sibling, &hash) }
    });
    check_root(root, &computed_root)
}

/// Checks that the tree (`new_size`, `new_root`) extends the tree (`old_size`, `old_root`).
pub fn verify_consistency(
    old_size: u64,
    old_root: &Hash,
    new_size: u64,
    new_root: &Hash,
    proof: &[Hash],
) -> Result<(), MerkleError> {
    let nodes = list_consistency_nodes(old_size, new_size)?;
    check_length(nodes.len(), proof.len())?;
    if old_size == 0 {
        check_root(&compute_root(&[]), old_root)?;
        return if new_size == 0 { check_root(new_root, old_root) } else { Ok(()) };
    }
    let mut steps = nodes.iter().zip(proof).peekable();
    let first_hash = steps.next_if(|(node, _)| node.end == old_size).map_or(*old_root, |(_, hash)| *hash);
    let (mut old_hash, mut new_hash) = (first_hash, first_hash);
    for (node, sibling) in steps {
        if node.start < old_size {
            old_hash = hash_children(sibling, &old_hash);
            new_hash = hash_children(sibling, &new_hash);
        } else {
            new_hash = hash_children(&new_hash, sibling);
        }
    }
    check_root(old_root, &old_hash)?;
    check_root(new_root, &new_hash)
}

fn check_length(expected: usize, actual: usize) -> Result<(), MerkleError> {
    if expected == actual { Ok(()) } else { Err(MerkleError::WrongLength { expected, actual }) }
}

fn check_root(expected: &Hash, actual: &Hash) -> Result<(), MerkleError> {
    if expected == actual { Ok(()) } else { Err(MerkleError::WrongRoot { expected: *expected, actual: *actual }) }
}

/// A whole tree in memory, from which proofs are read without rehashing the leaves.
#[derive(Debug, Clone)]
pub struct MerkleTree {
    /// `levels[height][index]` is the hash of the perfect subtree that starts at leaf `index << height`.
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// Builds the tree over `leaf_hashes`.
    pub fn new(leaf_hashes: Vec<Hash>) -> Self {
        let levels = std::iter::successors(Some(leaf_hashes), |level| {
            (level.len() > 1).then(|| level.chunks_exact(2).map(|pair| hash_children(&pair[0], &pair[1])).collect())
        });
        Self { levels: levels.collect() }
    }

    /// Returns the number of leaves.
    pub fn get_size(&self) -> u64 {
        self.levels[0].len() as u64
    }

    /// Returns the root hash.
    pub fn get_root(&self) -> Hash {
        self.hash_node(0..self.get_size())
    }

    /// Returns the inclusion proof of leaf `index`.
    pub fn prove_inclusion(&self, index: u64) -> Result<Vec<Hash>, MerkleError> {
        Ok(list_inclusion_nodes(index, self.get_size())?.into_iter().map(|node| self.hash_node(node)).collect())
    }

    /// Returns the proof that this tree extends its first `old_size` leaves.
    pub fn prove_consistency(&self, old_size: u64) -> Result<Vec<Hash>, MerkleError> {
        Ok(list_consistency_nodes(old_size, self.get_size())?.into_iter().map(|node| self.hash_node(node)).collect())
    }

    fn hash_node(&self, leaves: Range<u64>) -> Hash {
        let subtree_hashes: Vec<Hash> = split_into_perfect_subtrees(leaves)
            .map(|subtree| {
                let height = (subtree.end - subtree.start).ilog2();
                self.levels[height as usize][(subtree.start >> height) as usize]
            })
            .collect();
        fold_subtrees(subtree_hashes.into_iter())
    }
}
