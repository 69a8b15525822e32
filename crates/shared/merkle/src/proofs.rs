//! The proofs that connect a bundle's ranges to checkpoints.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::merkle::{MerkleError, MerkleTree, verify_consistency, verify_inclusion};
use crate::{
    Checkpoint, Hash, LogEntry, LogPolicy, NoteSigner, PolicyError, RangeLeaf, RosterCommitment, ShardRoot,
    SignedStatement, Statement, WitnessTime, hash_roster,
};

/// Why the log proofs of a bundle are invalid.
#[derive(Debug, thiserror::Error)]
pub enum ProofError {
    /// The bytes do not decode.
    #[error("malformed log proofs: {0}")]
    Malformed(String),
    /// A checkpoint is unacceptable.
    #[error(transparent)]
    Checkpoint(#[from] PolicyError),
    /// A statement names the key of a trusted witness and fails verification.
    #[error("a statement of witness {0:?} has an invalid signature")]
    InvalidStatement(String),
    /// A shard root is not in its checkpoint.
    #[error("root of shard {shard} is not entry {log_index} of the log: {source}")]
    ShardRootNotIncluded { shard: u32, log_index: u64, source: MerkleError },
    /// A timestamped checkpoint does not extend the checkpoint that links to it.
    #[error("timestamp {index} does not cover the checkpoint of size {size}: {source}")]
    TimestampNotConsistent { index: usize, size: u64, source: MerkleError },
    /// A roster is not in its checkpoint.
    #[error("roster of site {site} is not entry {log_index} of the log: {source}")]
    RosterNotIncluded { site: u32, log_index: u64, source: MerkleError },
    /// A range is not in its shard tree.
    #[error("range {}..={} of chain {} is not in the tree of shard {shard}: {source}", leaf.first_sequence, leaf.last_sequence, hex::encode(leaf.chain))]
    RangeNotIncluded { leaf: Box<RangeLeaf>, shard: u32, source: MerkleError },
}

/// A range and its inclusion proof in a shard tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafProof {
    /// The logged range.
    pub leaf: RangeLeaf,
    /// The leaf's index in the shard tree.
    pub leaf_index: u64,
    /// The RFC 9162 inclusion proof.
    pub path: Vec<Hash>,
}

/// A shard root, its inclusion proof in the log, and ranges under it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardProof {
    /// The log entry.
    pub shard_root: ShardRoot,
    /// The entry's index in the log.
    pub log_index: u64,
    /// The RFC 9162 inclusion proof.
    pub path: Vec<Hash>,
    /// The ranges that the bundle needs from this tree.
    pub leaves: Vec<LeafProof>,
}

impl ShardProof {
    /// Returns the leaf hash of the log entry.
    pub fn compute_leaf_hash(&self) -> Hash {
        LogEntry::ShardRoot(self.shard_root).compute_leaf_hash()
    }
}

/// A site's roster and the inclusion proof of its [`RosterCommitment`] in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterProof {
    /// The site's id.
    pub site: u32,
    /// The version of the registry that the roster was read from.
    pub registry_version: u64,
    /// When the roster was read, in nanoseconds since the Unix epoch.
    pub time_ns: i64,
    /// The roster, in the encoding of the bundle format.
    pub roster: Vec<u8>,
    /// The entry's index in the log.
    pub log_index: u64,
    /// The RFC 9162 inclusion proof.
    pub path: Vec<Hash>,
}

impl RosterProof {
    /// Returns the leaf hash of the log entry.
    pub fn compute_leaf_hash(&self) -> Hash {
        let Self { site, registry_version, time_ns, .. } = *self;
        let digest = hash_roster(&self.roster);
        LogEntry::Roster(RosterCommitment { site, registry_version, time_ns, digest }).compute_leaf_hash()
    }
}

/// A checkpoint that an RFC 3161 authority has timestamped.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampedCheckpoint {
    /// The checkpoint's text, without signatures.
    pub text: String,
    /// The DER `TimeStampToken` over the SHA-256 digest of `text`.
    pub token: Vec<u8>,
}

/// Shows that a timestamped checkpoint extends another checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampLink {
    /// An index into [`LogProofs::timestamps`].
    pub index: usize,
    /// The RFC 9162 consistency proof.
    pub path: Vec<Hash>,
}

/// A checkpoint, and the entries for which it is the first witnessed one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointProofs {
    /// The signed note, with its cosignatures.
    pub note: String,
    /// The connection to the first timestamped checkpoint that extends this one.
    pub timestamp: Option<TimestampLink>,
    /// The shard roots.
    pub shards: Vec<ShardProof>,
    /// The rosters.
    pub rosters: Vec<RosterProof>,
}

/// All log proofs of a bundle. The default value has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogProofs {
    /// The checkpoints.
    pub checkpoints: Vec<CheckpointProofs>,
    /// The timestamps to which the checkpoints link.
    pub timestamps: Vec<TimestampedCheckpoint>,
    /// What the witnesses that read the leaves have signed about these entries.
    pub statements: BTreeSet<SignedStatement>,
}

/// Who vouches for a checkpoint, and since when.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Attestation {
    /// The size of the checkpoint; 0 for a leaf that witnesses supply.
    pub checkpoint_size: u64,
    /// The trusted witnesses that cosigned the checkpoint, the earliest first.
    pub cosignatures: Vec<WitnessTime>,
    /// When the policy's threshold of witnesses was reached; `None` if the checkpoint is unwitnessed.
    pub witnessed_before_ns: Option<i64>,
    /// The time from a trusted RFC 3161 authority, if the checkpoint has one.
    pub timestamped_before_ns: Option<i64>,
}

/// A range that is proven to be in the log.
///
/// It says something about a bundle's entries only after the caller has checked that the entry
/// `leaf.last_sequence` of `leaf.chain` has the recomputed hash `leaf.last_hash`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedRange {
    /// The range.
    pub leaf: RangeLeaf,
    /// When its shard tree was built, according to the recorder.
    pub logged_at_ns: i64,
    /// The checkpoint that includes it.
    pub attestation: Arc<Attestation>,
}

/// A roster that is proven to be in the log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LoggedRoster {
    /// The roster, its site and its time.
    pub proof: RosterProof,
    /// The checkpoint that includes it.
    pub attestation: Arc<Attestation>,
}

/// What a bundle's log proofs establish.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct VerifiedLog {
    /// The ranges.
    pub ranges: Vec<LoggedRange>,
    /// The rosters.
    pub rosters: Vec<LoggedRoster>,
}

impl LogProofs {
    /// Returns the postcard encoding, which ends before `statements` if there is none.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("serializing into a vector cannot fail");
        bytes.pop_if(|_| self.statements.is_empty());
        bytes
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, ProofError> {
        let convert = |error: postcard::Error| ProofError::Malformed(error.to_string());
        let ((checkpoints, timestamps), rest) = postcard::take_from_bytes(bytes).map_err(convert)?;
        let (statements, rest) = match rest {
            // An empty list is never written.
            [] | [0, ..] => (BTreeSet::new(), rest),
            _ => postcard::take_from_bytes(rest).map_err(convert)?,
        };
        match rest.len() {
            0 => Ok(Self { checkpoints, timestamps, statements }),
            count => Err(ProofError::Malformed(format!("{count} trailing bytes"))),
        }
    }

    /// Returns the leaves, also those that a witness supplies, without verifying them.
    pub fn iter_leaves(&self) -> impl Iterator<Item = &RangeLeaf> {
        let shards = self.checkpoints.iter().flat_map(|checkpoint| &checkpoint.shards);
        let leaves = shards.flat_map(|shard| &shard.leaves).map(|proof| &proof.leaf);
        leaves.chain(self.iter_first_leaves().map(|first| &first.leaf))
    }

    /// Returns the leaves that witnesses supply, without verifying them.
    pub fn iter_first_leaves(&self) -> impl Iterator<Item = &crate::FirstLeaf> {
        self.statements.iter().filter_map(|signed| match &signed.statement {
            Statement::Leaf(first) => Some(first),
            _ => None,
        })
    }

    /// Drops the proofs of the leaves that `is_needed` rejects.
    pub fn retain_leaves(&mut self, is_needed: impl Fn(&RangeLeaf) -> bool) {
        for checkpoint in &mut self.checkpoints {
            checkpoint.shards.retain_mut(|shard| {
                shard.leaves.retain(|proof| is_needed(&proof.leaf));
                !shard.leaves.is_empty()
            });
        }
        if !self.statements.is_empty() {
            let shards = self.checkpoints.iter().flat_map(|checkpoint| &checkpoint.shards);
            let trees = BTreeSet::from_iter(shards.map(ShardProof::compute_leaf_hash));
            self.statements.retain(|signed| match &signed.statement {
                Statement::Leaf(first) => is_needed(&first.leaf),
                Statement::Tree { entry, .. } => trees.contains(entry),
                Statement::Baseline { .. } | Statement::Roster { .. } | Statement::Unread { .. } => true,
            });
        }
    }

    /// Adds the proofs of `other`, without repeating a checkpoint or a timestamp.
    pub fn merge(&mut self, other: Self) {
        self.statements.extend(other.statements);
        for mut checkpoint in other.checkpoints {
            if let Some(link) = &mut checkpoint.timestamp {
                let timestamp = &other.timestamps[link.index];
                self.timestamps.extend((!self.timestamps.contains(timestamp)).then(|| timestamp.clone()));
                link.index = self.timestamps.iter().take_while(|other_timestamp| *other_timestamp != timestamp).count();
            }
            match self.checkpoints.iter_mut().find(|own| own.note == checkpoint.note) {
                Some(own) => {
                    own.timestamp = own.timestamp.take().or(checkpoint.timestamp);
                    own.shards.append(&mut checkpoint.shards);
                    own.rosters.append(&mut checkpoint.rosters);
                }
                None => self.checkpoints.push(checkpoint),
            }
        }
    }

    /// Verifies every signature and Merkle proof. A timestamp that no trusted authority made is ignored.
    pub fn verify(&self, policy: &LogPolicy) -> Result<VerifiedLog, ProofError> {
        let mut log = VerifiedLog::default();
        let verify_timestamp = |timestamp: &TimestampedCheckpoint| {
            let authorities = policy.timestamp_authorities.iter();
            let time_ns = authorities
                .filter_map(|authority| authority.verify_token(&timestamp.token, timestamp.text.as_bytes()).ok())
                .min();
            Ok((timestamp.text.parse().map_err(PolicyError::Note)?, time_ns))
        };
        let timestamps: Vec<_> = self.timestamps.iter().map(verify_timestamp).collect::<Result<_, ProofError>>()?;
        for proofs in &self.checkpoints {
            proofs.verify_into(policy, &timestamps, &mut log)?;
        }
        Ok(log)
    }

    /// Builds the proofs of a log that holds only one shard tree over `leaves` and, optionally, the
    /// `roster` of a site id, cosigned at `time_s` by `witnesses`. For test vectors and tests of verifiers.
    pub fn build_example(
        leaves: &[RangeLeaf],
        roster: Option<(u32, Vec<u8>)>,
        log_signer: &NoteSigner,
        witnesses: &[&NoteSigner],
        time_s: u64,
    ) -> Self {
        let time_ns = time_s as i64 * 1_000_000_000;
        let tree = MerkleTree::new(leaves.iter().map(RangeLeaf::compute_leaf_hash).collect());
        let shard_root = ShardRoot { shard: 0, time_ns, leaf_count: tree.get_size(), root: tree.get_root() };
        let shard_hash = LogEntry::ShardRoot(shard_root).compute_leaf_hash();
        let rosters = Vec::from_iter(roster.map(|(site, roster)| RosterProof {
            site,
            registry_version: 1,
            time_ns,
            roster,
            log_index: 1,
            path: vec![shard_hash],
        }));
        let path: Vec<Hash> = rosters.iter().map(RosterProof::compute_leaf_hash).collect();
        let log = MerkleTree::new([&[shard_hash], &path[..]].concat());
        let origin = log_signer.verifier_key().name().to_owned();
        let mut note = Checkpoint { origin, size: log.get_size(), root: log.get_root() }.sign_note([log_signer]);
        note.signatures.extend(witnesses.iter().map(|witness| witness.sign_text(&note.text, time_s)));
        let leaves = (0..).zip(leaves).map(|(leaf_index, leaf)| LeafProof {
            leaf: *leaf,
            leaf_index,
            path: tree.prove_inclusion(leaf_index).expect("leaf_index is below the tree size"),
        });
        let shards = vec![ShardProof { shard_root, log_index: 0, path, leaves: leaves.collect() }];
        Self {
            checkpoints: vec![CheckpointProofs { note: note.to_string(), timestamp: None, shards, rosters }],
            ..Self::default()
        }
    }
}

impl CheckpointProofs {
    fn verify_into(
        &self,
        policy: &LogPolicy,
        timestamps: &[(Checkpoint, Option<i64>)],
        log: &mut VerifiedLog,
    ) -> Result<(), ProofError> {
        let verified = policy.verify_checkpoint(&self.note.parse().map_err(PolicyError::Note)?)?;
        let Checkpoint { size, root, .. } = verified.checkpoint;
        let mut timestamped_before_ns = None;
        if let Some(TimestampLink { index, path }) = &self.timestamp {
            let (later, time_ns) = timestamps
                .get(*index)
                .ok_or_else(|| ProofError::Malformed(format!("timestamp {index} does not exist")))?;
            verify_consistency(size, &root, later.size, &later.root, path)
                .map_err(|source| ProofError::TimestampNotConsistent { index: *index, size, source })?;
            timestamped_before_ns = *time_ns;
        }
        let attestation = Arc::new(Attestation {
            checkpoint_size: size,
            cosignatures: verified.cosignatures,
            witnessed_before_ns: verified.witnessed_before_ns,
            timestamped_before_ns,
        });
        for ShardProof { shard_root, log_index, path, leaves } in &self.shards {
            let shard = shard_root.shard;
            verify_inclusion(&LogEntry::ShardRoot(*shard_root).compute_leaf_hash(), *log_index, size, path, &root)
                .map_err(|source| ProofError::ShardRootNotIncluded { shard, log_index: *log_index, source })?;
            for LeafProof { leaf, leaf_index, path } in leaves {
                verify_inclusion(&leaf.compute_leaf_hash(), *leaf_index, shard_root.leaf_count, path, &shard_root.root)
                    .map_err(|source| ProofError::RangeNotIncluded { leaf: Box::new(*leaf), shard, source })?;
                log.ranges.push(LoggedRange {
                    leaf: *leaf,
                    logged_at_ns: shard_root.time_ns,
                    attestation: attestation.clone(),
                });
            }
        }
        for proof in &self.rosters {
            verify_inclusion(&proof.compute_leaf_hash(), proof.log_index, size, &proof.path, &root).map_err(
                |source| ProofError::RosterNotIncluded { site: proof.site, log_index: proof.log_index, source },
            )?;
            log.rosters.push(LoggedRoster { proof: proof.clone(), attestation: attestation.clone() });
        }
        Ok(())
    }
}
