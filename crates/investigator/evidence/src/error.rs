//! Why evidence cannot be evaluated, and why a bundle is not authentic.

use cbb_format::{ChainId, FleetId, FormatError, KeyId, PublicKey};

use crate::SelectionError;

/// Evidence that contradicts itself or the registry records that come with it.
#[derive(Debug, thiserror::Error)]
pub enum EvidenceError {
    /// The selection is invalid.
    #[error(transparent)]
    Selection(#[from] SelectionError),
    /// A segment does not decode, or its hashes do not match its seals.
    #[error("a segment of robot {robot:?} is invalid: {cause}")]
    InvalidSegment { robot: String, cause: FormatError },
    /// A segment or seal names a chain that is not the robot's.
    #[error("chain {chain} is not registered for robot {robot:?}")]
    UnregisteredChain { robot: String, chain: ChainId },
    /// A seal names a key that is not the robot's.
    #[error("seal of robot {robot:?} at sequence={sequence} names key_id={key_id}, which is not registered for it")]
    UnregisteredKey { robot: String, sequence: u64, key_id: KeyId },
    /// A seal's signature is wrong.
    #[error("seal of robot {robot:?} at sequence={sequence} has an invalid signature")]
    InvalidSignature { robot: String, sequence: u64 },
    /// A genesis entry names another robot, fleet or key.
    #[error("genesis entry of chain {chain} does not name robot {robot:?}, its fleet and one of its keys")]
    WrongGenesis { robot: String, chain: ChainId },
    /// A receipt is for an entry outside its segment.
    #[error("receipt of robot {robot:?} for sequence={sequence} is outside its segment")]
    InvalidReceipt { robot: String, sequence: u64 },
    /// Presence seals show neither an absence nor a silence.
    #[error("presence seals of robot {robot:?} are invalid: {reason}")]
    InvalidPresence { robot: String, reason: &'static str },
    /// Excerpts are malformed, or stand where sealed segments are needed.
    #[error("excerpts of robot {robot:?} are invalid: {reason}")]
    InvalidExcerpt { robot: String, reason: &'static str },
    /// The entries do not form the stated hash path.
    #[error("the order cannot be proven: {0}")]
    InvalidPath(String),
    /// Two records have the same robot or the same chain.
    #[error("{0} is listed twice")]
    Duplicate(String),
    /// The evidence fits neither in memory nor in temporary files. That says nothing about its authenticity.
    #[error("the evidence is too large to evaluate here: {0}")]
    OutOfSpace(#[from] cbb_spill::OutOfSpace),
    /// The evidence has more entries or branches than can be evaluated.
    #[error("robot {robot:?} has more than {limit} {field}")]
    LimitExceeded { robot: String, field: &'static str, limit: usize },
}

/// Why a bundle is not authentic.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    /// The file does not start with the bundle's magic bytes.
    #[error("the file is not an evidence bundle")]
    NotBundle,
    /// The file has a later format version.
    #[error("bundle format version is {actual}; this release supports versions 1 to {supported}")]
    UnsupportedVersion { actual: u8, supported: u8 },
    /// The file's structure is damaged.
    #[error("the bundle is damaged: {0}")]
    Malformed(#[from] FormatError),
    /// The manifest's signer is not in the trust root.
    #[error("the bundle is signed by key {0}, which the trust root does not list")]
    UntrustedSigner(PublicKey),
    /// The manifest was changed after it was signed.
    #[error("the manifest's signature is invalid: the bundle was altered or damaged")]
    InvalidSignature,
    /// A section was changed, added or removed after the manifest was signed.
    #[error("section {index} does not match the signed manifest: the bundle was altered or damaged")]
    SectionMismatch { index: usize },
    /// The bundle is from another fleet.
    #[error("the bundle is from fleet {actual}, but the trust root is for fleet {expected}")]
    WrongFleet { expected: FleetId, actual: FleetId },
    /// The robots' data is not authentic.
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    /// The manifest claims something that the evidence does not give.
    #[error("the manifest's {field} contradicts the evidence: {difference}")]
    FalseClaim { field: &'static str, difference: String },
    /// A listed event has no payload, and the manifest declares no redaction for it.
    #[error("payload of {robot}:{sequence} is missing, and the manifest does not declare its redaction")]
    UndeclaredRedaction { robot: String, sequence: u64 },
    /// A deferred payload was changed, or is not that of an entry of the bundle.
    #[error("no entry has the deferred payload with digest {digest}: the bundle was altered")]
    UnsignedPayload { digest: cbb_format::Hash },
    /// A checkpoint or an inclusion proof is invalid.
    #[error(transparent)]
    LogProof(#[from] cbb_merkle::ProofError),
    /// The robots' data or records differ from what the transparency log holds.
    #[error("the bundle contradicts the transparency log: {0}")]
    LogMismatch(String),
    /// The trust root requires witnesses, and a part of the bundle has too few.
    #[error("{subject} is not in a checkpoint that {threshold} trusted witnesses cosigned")]
    Unwitnessed { subject: String, threshold: usize },
    /// The trust root requires witnesses that read the leaves, and too few confirm a part of the bundle.
    #[error(
        "{subject} is not confirmed as the first version that was logged, by {required_count} trusted witnesses that read the leaves"
    )]
    NotFirst { subject: String, is_roster: bool, required_count: usize },
}
