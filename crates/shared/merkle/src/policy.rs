//! The part of a trust root that says which checkpoints to accept.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, KeyKind, Note, NoteError, TimestampAuthority, VerifierKey};

/// Why a checkpoint is unacceptable, or a policy unusable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// The note is malformed, or has an invalid signature from a trusted key.
    #[error(transparent)]
    Note(#[from] NoteError),
    /// No log key of the policy signed the checkpoint.
    #[error("checkpoint of origin {origin:?} and size {size} is not signed by a trusted log key")]
    UntrustedLog { origin: String, size: u64 },
    /// The policy contradicts itself.
    #[error("invalid log policy: {0}")]
    InvalidPolicy(String),
}

/// The keys of a log, its witnesses, and how many of them must cosign.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogPolicy {
    /// Every key that the log has used. A key's name is the origin for which it is trusted.
    pub log_keys: Vec<VerifierKey>,
    /// The cosigning keys of the witnesses.
    pub witnesses: Vec<VerifierKey>,
    /// The number of distinct witnesses that make a checkpoint witnessed. 0 requires none.
    pub witness_threshold: usize,
    /// The signing certificates of the trusted RFC 3161 authorities.
    pub timestamp_authorities: Vec<TimestampAuthority>,
}

/// A valid cosignature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct WitnessTime {
    /// The witness's name.
    pub witness: String,
    /// The cosignature's timestamp, in whole POSIX seconds.
    pub time_s: i64,
}

/// A checkpoint that a trusted log key signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedCheckpoint {
    /// The signed state.
    pub checkpoint: Checkpoint,
    /// One cosignature for each trusted witness that signed, the earliest first.
    pub cosignatures: Vec<WitnessTime>,
    /// The time before which `witness_threshold` witnesses (at least one) had seen the checkpoint,
    /// in nanoseconds since the Unix epoch. `None` if too few have cosigned.
    pub witnessed_before_ns: Option<i64>,
}

impl LogPolicy {
    /// Checks the kinds of the keys, that no witness counts twice, and that the threshold can be met.
    pub fn validate(&self) -> Result<(), PolicyError> {
        let fail = |reason| Err(PolicyError::InvalidPolicy(reason));
        if let Some(key) = self.log_keys.iter().find(|key| key.kind() != KeyKind::Log) {
            return fail(format!("log key {key} does not have signature type 0x01"));
        }
        for (index, key) in self.witnesses.iter().enumerate() {
            if key.kind() != KeyKind::Witness {
                return fail(format!("witness key {key} does not have signature type 0x04"));
            }
            // A cosignature does not bind the witness's name, so one key under two names is one witness.
            if self.witnesses[..index]
                .iter()
                .any(|other| other.public_key() == key.public_key() || other.name() == key.name())
            {
                return fail(format!("the name or the key of witness {key} is listed twice"));
            }
        }
        if self.witness_threshold > self.witnesses.len() {
            return fail(format!(
                "witness_threshold {} exceeds the {} listed witnesses",
                self.witness_threshold,
                self.witnesses.len()
            ));
        }
        Ok(())
    }

    /// Returns how many witnesses that read the leaves must confirm each part of a bundle.
    pub fn count_required_readers(&self) -> usize {
        self.witnesses.iter().filter(|key| key.reads_leaves()).count().min(self.witness_threshold)
    }

    /// Returns the time before which `witness_threshold` (at least one) of the sorted `cosignatures` were made.
    pub(crate) fn find_witness_time(&self, cosignatures: &[WitnessTime]) -> Option<i64> {
        // Timestamps are truncated to seconds, so the bound is the start of the next second.
        let cosignature = cosignatures.get(self.witness_threshold.saturating_sub(1))?;
        Some(cosignature.time_s.saturating_add(1).saturating_mul(1_000_000_000))
    }

    /// Verifies the log's signature and the cosignatures of `note`. Signatures from unknown keys
    /// are ignored. Too few cosignatures are no error: see [`VerifiedCheckpoint::witnessed_before_ns`].
    pub fn verify_checkpoint(&self, note: &Note) -> Result<VerifiedCheckpoint, PolicyError> {
        self.validate()?;
        let checkpoint: Checkpoint = note.text.parse()?;
        let mut is_signed = false;
        for key in self.log_keys.iter().filter(|key| key.name() == checkpoint.origin) {
            is_signed |= note.verify_key(key)?.is_some();
        }
        if !is_signed {
            return Err(PolicyError::UntrustedLog { origin: checkpoint.origin, size: checkpoint.size });
        }
        let mut cosignatures = Vec::new();
        for key in &self.witnesses {
            cosignatures
                .extend(note.verify_key(key)?.map(|time_s| WitnessTime { witness: key.name().to_owned(), time_s }));
        }
        cosignatures.sort_by_key(|cosignature| cosignature.time_s);
        let witnessed_before_ns = self.find_witness_time(&cosignatures);
        Ok(VerifiedCheckpoint { checkpoint, cosignatures, witnessed_before_ns })
    }
}
