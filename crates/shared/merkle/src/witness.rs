//! The `add-checkpoint` call of c2sp.org/tlog-witness: its request, and a witness's decision.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::checkpoint::{parse_hash, parse_size};
use crate::merkle::{MerkleError, compute_root, verify_consistency};
use crate::{Checkpoint, Hash, Note, NoteError};

/// The path of the call, below a witness's submission prefix.
pub const ADD_CHECKPOINT_PATH: &str = "add-checkpoint";
/// The content type of a 409 response whose body is the witness's size.
pub const SIZE_CONTENT_TYPE: &str = "text/x.tlog.size";
const MAX_PROOF_LINES: usize = 63;

/// The body of an `add-checkpoint` request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AddCheckpoint {
    /// The size that the caller believes the witness to have.
    pub old_size: u64,
    /// The consistency proof from `old_size`.
    pub proof: Vec<Hash>,
    /// The signed checkpoint.
    pub note: Note,
}

/// Why a witness does not cosign a checkpoint that its log has validly signed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Status 400.
    #[error("old size {old_size} exceeds the checkpoint's size {size}")]
    OldSizeTooLarge { old_size: u64, size: u64 },
    /// Status 409. The caller retries with a proof from `cosigned_size`.
    #[error("old size {old_size} is not the cosigned size {cosigned_size}")]
    WrongOldSize { old_size: u64, cosigned_size: u64 },
    /// Status 409. A delayed or replayed request looks the same.
    #[error("the log was rolled back from size {cosigned_size} to {size}")]
    RolledBack { size: u64, cosigned_size: u64 },
    /// Status 422, or 409 if `old_size` is not `size`. The two signed checkpoints prove it.
    #[error("the log was rewritten: it signed two different roots for size {size}")]
    Rewritten { old_size: u64, size: u64 },
    /// Status 422.
    #[error("size {size} is not shown to extend the cosigned size {cosigned_size}: {source}")]
    Inconsistent { size: u64, cosigned_size: u64, source: MerkleError },
}

impl AddCheckpoint {
    /// Decides whether `checkpoint`, the verified content of `self.note`, extends the latest one
    /// that the witness cosigned for that origin.
    pub fn check_extension(&self, checkpoint: &Checkpoint, cosigned: Option<&Checkpoint>) -> Result<(), Refusal> {
        let (cosigned_size, cosigned_root) =
            cosigned.map_or_else(|| (0, compute_root(&[])), |cosigned| (cosigned.size, cosigned.root));
        let (old_size, size) = (self.old_size, checkpoint.size);
        if old_size > size {
            Err(Refusal::OldSizeTooLarge { old_size, size })
        } else if size < cosigned_size {
            Err(Refusal::RolledBack { size, cosigned_size })
        } else if cosigned.is_some() && size == cosigned_size && checkpoint.root != cosigned_root {
            Err(Refusal::Rewritten { old_size, size })
        } else if old_size != cosigned_size {
            Err(Refusal::WrongOldSize { old_size, cosigned_size })
        } else {
            verify_consistency(old_size, &cosigned_root, size, &checkpoint.root, &self.proof)
                .map_err(|source| Refusal::Inconsistent { size, cosigned_size, source })
        }
    }
}

impl FromStr for AddCheckpoint {
    type Err = NoteError;

    fn from_str(body: &str) -> Result<Self, NoteError> {
        let build_error = |reason: &str| NoteError::MalformedRequest(reason.to_owned());
        let (header, note) =
            body.split_once("\n\n").ok_or_else(|| build_error("no empty line before the checkpoint"))?;
        let mut lines = header.split('\n');
        let old_size = lines.next().and_then(|line| parse_size(line.strip_prefix("old ")?));
        let old_size = old_size.ok_or_else(|| build_error("line 1 is not \"old SIZE\""))?;
        let proof: Option<Vec<Hash>> = lines.map(parse_hash).collect();
        let proof = proof
            .filter(|proof| proof.len() <= MAX_PROOF_LINES)
            .ok_or_else(|| build_error("the proof is not at most 63 base64 hashes"))?;
        Ok(Self { old_size, proof, note: note.parse()? })
    }
}

impl fmt::Display for AddCheckpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "old {}", self.old_size)?;
        self.proof.iter().try_for_each(|hash| writeln!(formatter, "{}", BASE64_STANDARD.encode(hash)))?;
        write!(formatter, "\n{}", self.note)
    }
}
