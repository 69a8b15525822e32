//! Signed notes (c2sp.org/signed-note) and Ed25519 cosignatures (c2sp.org/tlog-cosignature).

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use cbb_crypto::{PublicKey, Signature, SigningKey, sha256};
use serde::{Deserialize, Serialize};

/// The largest accepted note.
const MAX_NOTE_BYTES: usize = 128 * 1024;
/// The largest accepted number of signature lines in a note.
const MAX_SIGNATURE_COUNT: usize = 100;
/// Follows the key of a witness that reads the leaves. The text before it is the plain C2SP key.
const LEAF_READING_SUFFIX: &str = ":reads-leaves";

/// Why a note, a checkpoint or a key is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NoteError {
    /// The note does not have the signed note syntax.
    #[error("malformed signed note: {0}")]
    MalformedNote(String),
    /// The note's text does not have the checkpoint syntax.
    #[error("malformed checkpoint: {0}")]
    MalformedCheckpoint(String),
    /// The body does not have the syntax of an `add-checkpoint` request.
    #[error("malformed add-checkpoint request: {0}")]
    MalformedRequest(String),
    /// A key or its name does not have the verifier key syntax.
    #[error("malformed verifier key {key:?}: {reason}")]
    MalformedKey { key: String, reason: &'static str },
    /// A signature line names a known key and fails verification.
    #[error("invalid signature by key {key_name:?}")]
    InvalidSignature { key_name: String },
}

/// What a key signs. The value is the C2SP signature type.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum KeyKind {
    /// Plain Ed25519 signatures over the note text.
    Log = 0x01,
    /// Timestamped Ed25519 cosignatures.
    Witness = 0x04,
}

/// A named public key, written as `name+key_id+base64(type || public_key)`.
/// The key of a witness that reads the leaves has the suffix `:reads-leaves`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VerifierKey {
    name: String,
    kind: KeyKind,
    public_key: [u8; 32],
    reads_leaves: bool,
}

impl VerifierKey {
    /// Fails if `name` is empty or contains a space, a control character or `+`.
    pub fn new(name: &str, kind: KeyKind, public_key: [u8; 32]) -> Result<Self, NoteError> {
        if !is_valid_key_name(name) {
            return Err(NoteError::MalformedKey {
                key: name.to_owned(),
                reason: "the name must be non-empty, without spaces, control characters or '+'",
            });
        }
        Ok(Self { name: name.to_owned(), kind, public_key, reads_leaves: false })
    }

    /// Returns this key of a witness, with or without the requirement that the witness reads the leaves.
    pub fn with_leaf_reading(self, reads_leaves: bool) -> Self {
        Self { reads_leaves, ..self }
    }

    /// Returns whether a verifier requires this witness's statements about the leaves, beside its cosignatures.
    pub fn reads_leaves(&self) -> bool {
        self.reads_leaves
    }

    /// Returns whether `other` is this key, whatever [`Self::reads_leaves`] is.
    pub fn is_same_key(&self, other: &Self) -> bool {
        *self == other.clone().with_leaf_reading(self.reads_leaves)
    }

    /// Returns the key's name. For a log key this is the log's origin.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns what the key signs.
    pub fn kind(&self) -> KeyKind {
        self.kind
    }

    /// Returns the Ed25519 public key.
    pub fn public_key(&self) -> &[u8; 32] {
        &self.public_key
    }

    /// Returns the identifier that starts each of this key's signatures.
    pub fn compute_key_id(&self) -> [u8; 4] {
        let digest = sha256(&[self.name.as_bytes(), &[b'\n', self.kind as u8], &self.public_key]).0;
        [digest[0], digest[1], digest[2], digest[3]]
    }

    /// Returns the [`NoteSignature::format_signer`] of this key's signatures.
    pub fn format_signer(&self) -> String {
        format_signer(&self.name, self.compute_key_id())
    }

    /// Returns the signature's POSIX timestamp, which is 0 for a log key, or `None` if it is invalid.
    fn verify_signature(&self, text: &str, signature: &[u8]) -> Option<i64> {
        let (timestamp_s, signature) = match self.kind {
            KeyKind::Log => (0, signature),
            KeyKind::Witness => {
                let (timestamp, signature) = signature.split_first_chunk()?;
                (i64::try_from(u64::from_be_bytes(*timestamp)).ok()?, signature)
            }
        };
        let message = build_message(self.kind, text, timestamp_s as u64);
        let signature = Signature(signature.try_into().ok()?);
        PublicKey(self.public_key).verify(message.as_bytes(), &signature).then_some(timestamp_s)
    }
}

fn format_signer(key_name: &str, key_id: [u8; 4]) -> String {
    format!("{key_name}+{}", hex::encode(key_id))
}

fn build_message(kind: KeyKind, text: &str, timestamp_s: u64) -> String {
    match kind {
        KeyKind::Log => text.to_owned(),
        KeyKind::Witness => format!("cosignature/v1\ntime {timestamp_s}\n{text}"),
    }
}

fn is_valid_key_name(name: &str) -> bool {
    !name.is_empty()
        && !name.contains(|character: char| character.is_whitespace() || character.is_control() || character == '+')
}

impl fmt::Display for VerifierKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = BASE64_STANDARD.encode([&[self.kind as u8][..], &self.public_key].concat());
        let suffix = if self.reads_leaves { LEAF_READING_SUFFIX } else { "" };
        write!(formatter, "{}+{}+{key}{suffix}", self.name, hex::encode(self.compute_key_id()))
    }
}

impl FromStr for VerifierKey {
    type Err = NoteError;

    fn from_str(text: &str) -> Result<Self, NoteError> {
        let build_error = |reason| NoteError::MalformedKey { key: text.to_owned(), reason };
        let [name, key_id, encoded_key] = text.trim().splitn(3, '+').collect::<Vec<_>>()[..] else {
            return Err(build_error("expected name+key_id+key"));
        };
        let plain_key = encoded_key.strip_suffix(LEAF_READING_SUFFIX);
        let (encoded_key, reads_leaves) = (plain_key.unwrap_or(encoded_key), plain_key.is_some());
        let key_bytes = BASE64_STANDARD.decode(encoded_key).map_err(|_| build_error("the key is not base64"))?;
        let (kind, public_key) = match key_bytes.split_first() {
            Some((0x01, _)) if reads_leaves => return Err(build_error("only a witness's key can read leaves")),
            Some((0x01, public_key)) => (KeyKind::Log, public_key),
            Some((0x04, public_key)) => (KeyKind::Witness, public_key),
            _ => return Err(build_error("the signature type is neither 0x01 nor 0x04")),
        };
        let public_key = public_key.try_into().map_err(|_| build_error("the public key is not 32 bytes long"))?;
        if PublicKey(public_key).is_weak() {
            return Err(build_error("anybody can forge signatures for this public key"));
        }
        let key = Self::new(name, kind, public_key)?;
        if hex::encode(key.compute_key_id()) != key_id {
            return Err(build_error("the key id does not match the name and the key"));
        }
        Ok(key.with_leaf_reading(reads_leaves))
    }
}

impl TryFrom<String> for VerifierKey {
    type Error = NoteError;

    fn try_from(text: String) -> Result<Self, NoteError> {
        text.parse()
    }
}

impl From<VerifierKey> for String {
    fn from(key: VerifierKey) -> Self {
        key.to_string()
    }
}

/// A named private key of a log or a witness.
pub struct NoteSigner {
    verifier_key: VerifierKey,
    signing_key: SigningKey,
}

impl NoteSigner {
    /// Derives the key from a secret RFC 8032 `seed`.
    pub fn new(name: &str, kind: KeyKind, seed: &[u8; 32]) -> Result<Self, NoteError> {
        let signing_key = SigningKey::from_seed(*seed);
        let public_key = signing_key.get_public_key().0;
        Ok(Self { verifier_key: VerifierKey::new(name, kind, public_key)?, signing_key })
    }

    /// Returns the public half.
    pub fn verifier_key(&self) -> &VerifierKey {
        &self.verifier_key
    }

    /// Returns the private key, which also signs a witness's statements and TLS handshakes.
    pub fn signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// Signs `text`. `timestamp_s`, in POSIX seconds, is part of a witness's signature only.
    pub fn sign_text(&self, text: &str, timestamp_s: u64) -> NoteSignature {
        let key = &self.verifier_key;
        let mut signature = match key.kind {
            KeyKind::Log => Vec::new(),
            KeyKind::Witness => timestamp_s.to_be_bytes().to_vec(),
        };
        signature.extend(self.signing_key.sign(build_message(key.kind, text, timestamp_s).as_bytes()).0);
        NoteSignature { key_name: key.name.clone(), key_id: key.compute_key_id(), signature }
    }
}

/// One signature line of a note.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NoteSignature {
    key_name: String,
    key_id: [u8; 4],
    signature: Vec<u8>,
}

impl NoteSignature {
    /// Returns the name of the key that the line claims to be from.
    pub fn get_key_name(&self) -> &str {
        &self.key_name
    }

    /// Returns `NAME+KEY_ID`, which tells two keys of one name apart.
    pub fn format_signer(&self) -> String {
        format_signer(&self.key_name, self.key_id)
    }

    /// Parses one or more newline-terminated signature lines.
    pub fn parse_lines(lines: &str) -> Result<Vec<Self>, NoteError> {
        let lines = lines
            .strip_suffix('\n')
            .ok_or_else(|| NoteError::MalformedNote("no newline-terminated signature line".into()))?;
        if lines.split('\n').count() > MAX_SIGNATURE_COUNT {
            return Err(NoteError::MalformedNote(format!("more than {MAX_SIGNATURE_COUNT} signatures")));
        }
        let parse_line = |line: &str| {
            let (key_name, encoded) = line.strip_prefix("— ")?.split_once(' ')?;
            let bytes = BASE64_STANDARD.decode(encoded).ok()?;
            let (key_id, signature) = bytes.split_first_chunk()?;
            (is_valid_key_name(key_name) && !signature.is_empty()).then(|| Self {
                key_name: key_name.to_owned(),
                key_id: *key_id,
                signature: signature.to_vec(),
            })
        };
        lines
            .split('\n')
            .enumerate()
            .map(|(index, line)| {
                parse_line(line)
                    .ok_or_else(|| NoteError::MalformedNote(format!("signature line {} is invalid", index + 1)))
            })
            .collect()
    }

    /// Returns whether this line carries the name and the identifier of `key`.
    pub fn names_key(&self, key: &VerifierKey) -> bool {
        self.key_name == key.name && self.key_id == key.compute_key_id()
    }
}

impl fmt::Display for NoteSignature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let encoded = BASE64_STANDARD.encode([&self.key_id[..], &self.signature].concat());
        writeln!(formatter, "— {} {encoded}", self.key_name)
    }
}

/// A text with signatures. Parsing verifies nothing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Note {
    /// The signed text, including its final newline.
    pub text: String,
    /// The signature lines.
    pub signatures: Vec<NoteSignature>,
}

impl Note {
    /// Verifies every signature line that names `key`. Returns `None` if there is none, and
    /// otherwise the earliest timestamp in POSIX seconds (0 for a log key).
    pub fn verify_key(&self, key: &VerifierKey) -> Result<Option<i64>, NoteError> {
        let timestamps: Option<Vec<i64>> = self
            .signatures
            .iter()
            .filter(|line| line.names_key(key))
            .map(|line| key.verify_signature(&self.text, &line.signature))
            .collect();
        let timestamps = timestamps.ok_or_else(|| NoteError::InvalidSignature { key_name: key.name.clone() })?;
        Ok(timestamps.into_iter().min())
    }
}

impl FromStr for Note {
    type Err = NoteError;

    fn from_str(note: &str) -> Result<Self, NoteError> {
        if note.len() > MAX_NOTE_BYTES {
            return Err(NoteError::MalformedNote(format!("{} bytes exceed the limit of {MAX_NOTE_BYTES}", note.len())));
        }
        if let Some(offset) = note.bytes().position(|byte| byte < 0x20 && byte != b'\n') {
            return Err(NoteError::MalformedNote(format!("control character at offset {offset}")));
        }
        let separator =
            note.rfind("\n\n").ok_or_else(|| NoteError::MalformedNote("no empty line before the signatures".into()))?;
        Ok(Self {
            text: note[..=separator].to_owned(),
            signatures: NoteSignature::parse_lines(&note[separator + 2..])?,
        })
    }
}

impl fmt::Display for Note {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.text)?;
        self.signatures.iter().try_for_each(|line| line.fmt(formatter))
    }
}
