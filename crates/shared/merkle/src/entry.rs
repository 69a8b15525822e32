//! The leaves of shard trees and the entries of the log.
//!
//! The first byte of each leaf is a distinct tag, so that no leaf can be read as another kind.
//! Integers are little-endian.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::merkle::hash_leaf;

const RANGE_TAG: u8 = 1;
const SHARD_ROOT_TAG: u8 = 2;
const FINDING_TAG: u8 = 3;
const REGISTRY_TAG: u8 = 4;
const ROSTER_TAG: u8 = 5;

/// A leaf of a shard tree: consecutive, hash-linked entries that the shard saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RangeLeaf {
    /// The chain's id, which binds the fleet, the robot and its first key.
    pub chain: Hash,
    /// The first sequence number of the range.
    pub first_sequence: u64,
    /// The last sequence number of the range.
    pub last_sequence: u64,
    /// The hash of entry `last_sequence`, which binds every earlier entry of the chain.
    pub last_hash: Hash,
    /// SHA-256 of the signed message of the seal at `last_sequence`; zeros if there is none.
    pub seal_digest: Hash,
    /// How the range was saved: 0 sealed, 1 after revocation, 2 unsealed.
    pub class: u8,
    /// The earliest receipt time of the range's segments, in nanoseconds since the Unix epoch.
    pub first_received_ns: i64,
    /// The latest receipt time of the range's segments, in nanoseconds since the Unix epoch.
    pub last_received_ns: i64,
}

impl RangeLeaf {
    /// Returns the RFC 9162 leaf hash.
    pub fn compute_leaf_hash(&self) -> Hash {
        let mut leaf = [RANGE_TAG; 130];
        leaf[1..33].copy_from_slice(&self.chain);
        leaf[33..41].copy_from_slice(&self.first_sequence.to_le_bytes());
        leaf[41..49].copy_from_slice(&self.last_sequence.to_le_bytes());
        leaf[49..81].copy_from_slice(&self.last_hash);
        leaf[81..113].copy_from_slice(&self.seal_digest);
        leaf[113] = self.class;
        leaf[114..122].copy_from_slice(&self.first_received_ns.to_le_bytes());
        leaf[122..].copy_from_slice(&self.last_received_ns.to_le_bytes());
        hash_leaf(&leaf)
    }
}

/// A commitment to the registry's list of one site's robots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterCommitment {
    /// The site's id.
    pub site: u32,
    /// The version of the registry that the roster was read from.
    pub registry_version: u64,
    /// When the roster was read, in nanoseconds since the Unix epoch.
    pub time_ns: i64,
    /// [`hash_roster`] of the roster's bytes.
    pub digest: Hash,
}

/// Returns the SHA-256 digest of a roster's bytes.
pub fn hash_roster(roster: &[u8]) -> Hash {
    cbb_crypto::sha256(&[roster]).0
}

/// The root of one shard tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRoot {
    /// The shard that saved the ranges.
    pub shard: u32,
    /// When the tree was built, in nanoseconds since the Unix epoch.
    pub time_ns: i64,
    /// The number of leaves in the tree.
    pub leaf_count: u64,
    /// The RFC 9162 root over the leaves.
    pub root: Hash,
}

/// An entry of the transparency log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogEntry {
    /// A shard tree was saved.
    ShardRoot(ShardRoot),
    /// A finding was recorded. `description` is JSON.
    Finding { description: String },
    /// The registry changed. `description` is JSON.
    RegistryChange { description: String },
    /// The roster of a site at one time.
    Roster(RosterCommitment),
}

impl LogEntry {
    /// Returns the bytes of the leaf.
    pub fn encode_leaf(&self) -> Vec<u8> {
        match self {
            Self::ShardRoot(root) => [
                &[SHARD_ROOT_TAG][..],
                &root.shard.to_le_bytes(),
                &root.time_ns.to_le_bytes(),
                &root.leaf_count.to_le_bytes(),
                &root.root,
            ]
            .concat(),
            Self::Roster(roster) => [
                &[ROSTER_TAG][..],
                &roster.site.to_le_bytes(),
                &roster.registry_version.to_le_bytes(),
                &roster.time_ns.to_le_bytes(),
                &roster.digest,
            ]
            .concat(),
            Self::Finding { description } => [&[FINDING_TAG], description.as_bytes()].concat(),
            Self::RegistryChange { description } => [&[REGISTRY_TAG], description.as_bytes()].concat(),
        }
    }

    /// Returns the RFC 9162 leaf hash.
    pub fn compute_leaf_hash(&self) -> Hash {
        hash_leaf(&self.encode_leaf())
    }
}
