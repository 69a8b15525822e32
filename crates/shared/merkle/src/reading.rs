//! The `read-entries` call, by which a log gives a witness its entries, their leaves and their rosters.

use serde::{Deserialize, Serialize};

use crate::merkle::{compute_root, verify_consistency};
use crate::{
    Checkpoint, Extension, Frontier, Hash, LogEntry, Note, NoteError, NoteSigner, RangeLeaf, SignedStatement,
    VerifierKey,
};

/// The path of the call, below a witness's submission prefix.
pub const READ_ENTRIES_PATH: &str = "read-entries";
/// The largest request, and the largest response.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
/// The slowest link over which a request arrives whatever its size.
pub const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 4 << 10;

/// Why a `read-entries` request is refused.
#[derive(Debug, thiserror::Error)]
pub enum ReadRequestError {
    /// The bytes do not decode.
    #[error("malformed read-entries request: {0}")]
    Malformed(String),
    /// No trusted key signed the request.
    #[error("the request is not signed by a trusted key of its log")]
    Untrusted,
    /// The entries are not proven to be in the checkpoint.
    #[error("the entries from index {0} on are not shown to be in the checkpoint")]
    NotIncluded(u64),
    /// The leaves do not hash to the root that their log entry states.
    #[error("the leaves of entry {0} do not give its root")]
    WrongLeaves(u64),
}

impl From<NoteError> for ReadRequestError {
    fn from(error: NoteError) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// A leaf, as a witness gets it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DatedLeaf {
    /// The leaf.
    pub leaf: RangeLeaf,
    /// The POSIX second of the latest time beacon among the leaf's entries, or 0. Only the log vouches for it.
    pub beacon_time_s: u32,
}

/// Consecutive entries of a log, with their content.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct EntryBatch {
    /// The log before the first entry.
    pub start: Frontier,
    /// Each entry and, for a shard root, the leaves of its tree. A tree that cannot be read has none.
    pub entries: Vec<(LogEntry, Vec<DatedLeaf>)>,
    /// The bytes of the rosters to which the entries commit, unless they cannot be read.
    pub rosters: Vec<Vec<u8>>,
    /// The consistency proof from the end of the entries to the checkpoint.
    pub proof: Vec<Hash>,
}

impl EntryBatch {
    /// Checks that the entries and their leaves are those of `checkpoint`.
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(), ReadRequestError> {
        let first_index = self.start.get_size();
        if !self.start.is_valid() || first_index.saturating_add(self.entries.len() as u64) > checkpoint.size {
            return Err(ReadRequestError::NotIncluded(first_index));
        }
        let hashes = self.entries.iter().map(|(entry, _)| entry.compute_leaf_hash());
        let end = Extension::new(self.start.clone(), hashes.collect()).compute_frontier();
        verify_consistency(end.get_size(), &end.compute_root(), checkpoint.size, &checkpoint.root, &self.proof)
            .map_err(|_| ReadRequestError::NotIncluded(first_index))?;
        for (index, (entry, leaves)) in (first_index..).zip(&self.entries).filter(|(_, (_, leaves))| !leaves.is_empty())
        {
            let root = compute_root(&Vec::from_iter(leaves.iter().map(|dated| dated.leaf.compute_leaf_hash())));
            if !matches!(entry, LogEntry::ShardRoot(it) if (it.leaf_count, it.root) == (leaves.len() as u64, root)) {
                return Err(ReadRequestError::WrongLeaves(index));
            }
        }
        Ok(())
    }
}

/// The content of a request.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadRequest {
    /// A checkpoint with the witness's own cosignature, as a signed note.
    pub note: String,
    /// The entries. Without any, the call only returns the witness's position.
    pub batch: Option<EntryBatch>,
}

/// The content of a response.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReadResponse {
    /// The witness's [`crate::Statement::Baseline`].
    pub baseline: SignedStatement,
    /// The index after the last entry that the witness has read.
    pub read_size: u64,
    /// The statements, each with the index of the entry that caused it, in ascending order.
    pub statements: Vec<(u64, SignedStatement)>,
}

/// Returns the text that a log signs for a request. It has two lines, so it is no checkpoint.
fn build_request_text(content: &[u8]) -> String {
    format!("cbb read-entries v1\n{}\n", cbb_crypto::sha256(&[content]))
}

impl ReadRequest {
    /// Returns the body of the call: a note of `log_signers` over the content's digest, and then the content.
    pub fn encode<'a>(&self, log_signers: impl IntoIterator<Item = &'a NoteSigner>) -> Vec<u8> {
        let content = postcard::to_stdvec(self).expect("serializing into a vector cannot fail");
        let text = build_request_text(&content);
        let signatures = log_signers.into_iter().map(|signer| signer.sign_text(&text, 0)).collect();
        let note = postcard::to_stdvec(&Note { text, signatures }.to_string());
        [note.expect("serializing into a vector cannot fail"), content].concat()
    }

    /// Decodes `body`, if one of `log_keys` signed it. Returns the request and that key's origin.
    pub fn decode<'a>(body: &[u8], log_keys: &'a [VerifierKey]) -> Result<(Self, &'a str), ReadRequestError> {
        let convert = |error: postcard::Error| ReadRequestError::Malformed(error.to_string());
        let (note, content): (&str, _) = postcard::take_from_bytes(body).map_err(convert)?;
        let note = Note { text: build_request_text(content), ..note.parse()? };
        let key = log_keys.iter().find(|key| matches!(note.verify_key(key), Ok(Some(_))));
        let origin = key.ok_or(ReadRequestError::Untrusted)?.name();
        Ok((postcard::from_bytes(content).map_err(convert)?, origin))
    }
}
