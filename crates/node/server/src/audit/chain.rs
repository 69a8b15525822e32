//! The bytes of an audit chain: one line per entry, `SIGNATURE JSON`. The JSON
//! holds the previous entry's hash, and the signature covers the hash of the JSON.

use cbb_control_state::{AuditHead, ControlState};
use cbb_crypto::sha256;
use cbb_format::{Hash, KeyId, NodeId, Signature, SigningKey};
use serde::{Deserialize, Serialize};

/// Who did what.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditedAction {
    /// The caller's name.
    pub user: String,
    /// The caller's role.
    pub role: String,
    /// What was requested.
    pub action: String,
    /// The site that it concerns, if it is a single one.
    pub site: Option<String>,
    /// Its parameters.
    pub details: serde_json::Value,
}

/// The JSON of one line.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) sequence: u64,
    /// For the first entry, the chain's id.
    previous_hash: Hash,
    pub(super) node: NodeId,
    key: KeyId,
    pub(super) time: i64,
    pub(super) act: AuditedAction,
}

fn hash_entry(json: &[u8]) -> Hash {
    sha256(&[b"cbb audit entry v1\0", json])
}

fn build_signed_message(hash: &Hash) -> Vec<u8> {
    [&b"cbb audit signature v1\0"[..], &hash.0].concat()
}

/// Returns the head of a chain without entries.
pub(super) fn build_empty_head(chain: Hash, node: NodeId) -> AuditHead {
    AuditHead { chain, node, entry_count: 0, byte_count: 0, last_hash: chain, min_time: i64::MAX, max_time: i64::MIN }
}

fn advance_head(head: &mut AuditHead, entry: &Entry, hash: Hash, line_length: usize) {
    head.node = entry.node;
    head.entry_count += 1;
    head.byte_count += line_length as u64;
    head.last_hash = hash;
    head.min_time = head.min_time.min(entry.time);
    head.max_time = head.max_time.max(entry.time);
}

/// Appends an entry to `bytes`, the chain that ends at `head`.
pub(super) fn append_entry(bytes: &mut Vec<u8>, head: &mut AuditHead, key: &SigningKey, time: i64, act: AuditedAction) {
    let entry = Entry {
        sequence: head.entry_count,
        previous_hash: head.last_hash,
        node: head.node,
        key: key.get_key_id(),
        time,
        act,
    };
    let json = serde_json::to_string(&entry).expect("an entry has only string map keys");
    let hash = hash_entry(json.as_bytes());
    let line = format!("{} {json}\n", key.sign(&build_signed_message(&hash)));
    advance_head(head, &entry, hash, line.len());
    bytes.extend_from_slice(line.as_bytes());
}

/// The longest authentic prefix of one copy of a chain.
pub(super) struct VerifiedChain {
    pub(super) head: AuditHead,
    pub(super) entries: Vec<(Entry, Hash)>,
}

impl VerifiedChain {
    /// Checks the links and signatures of `bytes`, and stops at the first line that fails.
    pub(super) fn verify(chain: Hash, bytes: &[u8], state: &ControlState) -> Self {
        let mut verified = Self { head: build_empty_head(chain, NodeId::default()), entries: Vec::new() };
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            let Some((entry, hash)) = verify_line(line, &verified.head, state) else {
                break;
            };
            advance_head(&mut verified.head, &entry, hash, line.len());
            verified.entries.push((entry, hash));
        }
        verified
    }

    /// Returns whether this copy has every entry up to `head`.
    pub(super) fn contains_head(&self, head: &AuditHead) -> bool {
        let last_entry = self.entries.get((head.entry_count as usize).wrapping_sub(1));
        last_entry.is_some_and(|(_, hash)| *hash == head.last_hash)
    }
}

fn verify_line(line: &[u8], previous: &AuditHead, state: &ControlState) -> Option<(Entry, Hash)> {
    let (signature, json) = str::from_utf8(line).ok()?.strip_suffix('\n')?.split_once(' ')?;
    let (signature, entry): (Signature, Entry) = (signature.parse().ok()?, serde_json::from_str(json).ok()?);
    let key = state.nodes.get(entry.node)?.iter_keys().find(|key| key.public_key.get_id() == entry.key)?;
    let hash = hash_entry(json.as_bytes());
    let is_linked = (entry.sequence, entry.previous_hash) == (previous.entry_count, previous.last_hash);
    (is_linked && key.public_key.verify(&build_signed_message(&hash), &signature)).then_some((entry, hash))
}
