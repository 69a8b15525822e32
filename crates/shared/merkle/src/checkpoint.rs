//! Checkpoints (c2sp.org/tlog-checkpoint): the text that a log and its witnesses sign.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::{Hash, Note, NoteError, NoteSigner};

/// The state of a log at one size.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Checkpoint {
    /// The unique name of the log.
    pub origin: String,
    /// The number of entries.
    pub size: u64,
    /// The RFC 9162 root over the entries.
    pub root: Hash,
}

impl Checkpoint {
    /// Returns the checkpoint as a note with one signature from each of `log_signers`.
    pub fn sign_note<'a>(&self, log_signers: impl IntoIterator<Item = &'a NoteSigner>) -> Note {
        let text = self.to_string();
        let signatures = log_signers.into_iter().map(|signer| signer.sign_text(&text, 0)).collect();
        Note { text, signatures }
    }
}

/// Parses an ASCII decimal without a sign or leading zeroes.
pub(crate) fn parse_size(text: &str) -> Option<u64> {
    text.parse().ok().filter(|size: &u64| size.to_string() == text)
}

/// Parses a hash in base64.
pub(crate) fn parse_hash(text: &str) -> Option<Hash> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

impl FromStr for Checkpoint {
    type Err = NoteError;

    /// Parses a note's text. Extension lines are accepted and ignored.
    fn from_str(text: &str) -> Result<Self, NoteError> {
        let build_error = |reason: &str| NoteError::MalformedCheckpoint(reason.to_owned());
        let lines: Vec<&str> =
            text.strip_suffix('\n').ok_or_else(|| build_error("no final newline"))?.split('\n').collect();
        let [origin, size, root, ..] = lines[..] else {
            return Err(build_error("fewer than 3 lines"));
        };
        if lines.contains(&"") {
            return Err(build_error("empty line"));
        }
        Ok(Self {
            origin: origin.to_owned(),
            size: parse_size(size).ok_or_else(|| build_error("line 2 is not a decimal tree size"))?,
            root: parse_hash(root).ok_or_else(|| build_error("line 3 is not a base64 SHA-256 hash"))?,
        })
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}\n{}\n{}", self.origin, self.size, BASE64_STANDARD.encode(self.root))
    }
}
