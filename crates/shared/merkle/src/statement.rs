//! What a witness that reads the leaves signs, beside its cosignatures.
//!
//! A statement names a log entry by its leaf hash and not by its index, so a statement stays valid
//! when a restored cluster continues the log under a new origin.

use cbb_crypto::{PublicKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{Hash, NoteSigner, RangeLeaf, VerifierKey};

const SIGNATURE_CONTEXT: &[u8] = b"cbb witness statement v1\0";

/// Returns the name that all origins of `fleet` share. A witness keeps one history for each such scope.
pub fn format_log_scope(fleet: impl std::fmt::Display) -> String {
    format!("cbb/{fleet}")
}

/// Returns the scope of `origin`: its part before the second `/`.
pub fn parse_log_scope(origin: &str) -> &str {
    origin.match_indices('/').nth(1).map_or(origin, |(offset, _)| &origin[..offset])
}

/// Consecutive sequences for which one leaf was the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FirstRange {
    /// The first sequence.
    pub first: u64,
    /// The last sequence.
    pub last: u64,
    /// The POSIX second of the latest time beacon at a lower sequence that the witness knew, or 0. No entry of the
    /// range is older. Without this bound, a rewritten history could be logged at sequences that are still unused.
    pub min_time_s: u32,
}

/// A leaf, and the sequences that no earlier leaf of its chain and class had.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FirstLeaf {
    /// The leaf.
    pub leaf: RangeLeaf,
    /// In ascending order.
    pub ranges: Vec<FirstRange>,
    /// When the witness read the leaf, in POSIX seconds.
    pub time_s: i64,
    /// As in [`Statement::Tree`].
    pub unchecked_before_ns: i64,
}

impl FirstLeaf {
    /// Returns whether the leaf was the first for a sequence from `first` to `last`.
    pub fn overlaps(&self, first: u64, last: u64) -> bool {
        self.ranges.iter().any(|range| range.first <= last && first <= range.last)
    }
}

/// A period for which a roster contradicts an earlier roster of its site.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterConflict {
    /// The robot whose record differs. The empty name stands for the whole site.
    pub robot: String,
    /// The start of the period, in nanoseconds since the Unix epoch.
    pub from_ns: i64,
    /// The end of the period, inclusive.
    pub to_ns: i64,
}

/// A witness's conclusion from reading the log.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Statement {
    /// For each origin, the size that the log had when the witness began to read. Earlier entries are unchecked.
    Baseline { sizes: Vec<(String, u64)> },
    /// Which leaves of the shard tree `entry` are the first for all their sequences.
    Tree {
        entry: Hash,
        /// The witness has not read all that was logged before this time. It is 0 if the witness has.
        unchecked_before_ns: i64,
        /// For each leaf: its [`FirstRange::min_time_s`], or `None` if it overlaps an earlier leaf.
        leaves: Vec<Option<u32>>,
    },
    /// An overlapping leaf that also has new sequences, or the earlier leaf that it overlaps.
    Leaf(FirstLeaf),
    /// The roster `entry` agrees with all earlier rosters of its site, except for `conflicts`.
    Roster { entry: Hash, unchecked_before_ns: i64, conflicts: Vec<RosterConflict> },
    /// The witness did not get the content of the shard tree or roster `entry`.
    Unread { entry: Hash },
}

/// A statement and its witness's signature.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SignedStatement {
    /// The C2SP key id of the witness.
    pub key_id: [u8; 4],
    /// The statement.
    pub statement: Statement,
    /// The Ed25519 signature, which also covers the log's scope.
    pub signature: Vec<u8>,
}

impl Statement {
    /// Signs the statement about the logs of `scope`.
    pub fn sign(self, signer: &NoteSigner, scope: &str) -> SignedStatement {
        let signature = signer.signing_key().sign(&self.build_message(scope)).0.to_vec();
        SignedStatement { key_id: signer.verifier_key().compute_key_id(), statement: self, signature }
    }

    fn build_message(&self, scope: &str) -> Vec<u8> {
        let prefix = [SIGNATURE_CONTEXT, scope.as_bytes(), b"\0"].concat();
        postcard::to_extend(self, prefix).expect("serializing into a vector cannot fail")
    }
}

impl SignedStatement {
    /// Returns whether `key` signed the statement about the logs of `scope`.
    pub fn is_signed_by(&self, key: &VerifierKey, scope: &str) -> bool {
        self.signature[..].try_into().is_ok_and(|signature| {
            PublicKey(*key.public_key()).verify(&self.statement.build_message(scope), &Signature(signature))
        })
    }
}
