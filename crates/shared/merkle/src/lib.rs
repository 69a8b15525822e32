//! The formats of the transparency log, without I/O.
//!
//! Saved ranges ([`RangeLeaf`]) are the leaves of a shard tree. The root of each shard tree
//! ([`ShardRoot`]) is an entry of the log. The log's [`Checkpoint`]s are signed notes that
//! witnesses cosign. [`LogProofs`] connects ranges to checkpoints inside a bundle, and
//! [`LogProofs::verify`] checks that connection against a [`LogPolicy`].
//! A witness that reads the leaves signs [`Statement`]s, which give a verifier its [`WitnessView`].
//! `docs/transparency.md` specifies the bytes.

mod checkpoint;
mod entry;
mod frontier;
pub mod merkle;
mod note;
mod policy;
mod proofs;
pub mod reading;
mod statement;
mod timestamp;
pub mod witness;
mod witness_view;

pub use checkpoint::Checkpoint;
pub use entry::{LogEntry, RangeLeaf, RosterCommitment, ShardRoot, hash_roster};
pub use frontier::{Extension, Frontier};
pub use merkle::Hash;
pub use note::{KeyKind, Note, NoteError, NoteSignature, NoteSigner, VerifierKey};
pub use policy::{LogPolicy, PolicyError, VerifiedCheckpoint, WitnessTime};
pub use proofs::{
    Attestation, CheckpointProofs, LeafProof, LogProofs, LoggedRange, LoggedRoster, ProofError, RosterProof,
    ShardProof, TimestampLink, TimestampedCheckpoint, VerifiedLog,
};
pub use statement::{
    FirstLeaf, FirstRange, RosterConflict, SignedStatement, Statement, format_log_scope, parse_log_scope,
};
pub use timestamp::{TimestampAuthority, TimestampError, build_timestamp_request, extract_timestamp_token};
pub use witness_view::{ConfirmedLeaf, ConfirmedRoster, WitnessView};
