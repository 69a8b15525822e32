//! The published bundles, and bundles as lists of uncompressed, unsigned sections.
//!
//! The operator holds the recorder's key, so a verifier must withstand any correctly signed bytes.
//! The container is that of `docs/bundle-format.md`.

use std::sync::LazyLock;

use bytes::{Buf, Bytes};
use cbb_crypto::{SigningKey, sha256};
use cbb_evidence::TrustRoot;

use crate::{join_parts, read_repository_files, split_parts};

const PREAMBLE: &[u8] = b"cbb bundle\n\x02";
const COMPRESSED_KINDS: [u8; 2] = [2, 3];
const MANIFEST_KIND: u8 = 4;
const KEY_AND_SIGNATURE_BYTES: usize = 96;

static RECORDER_KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_seed([1; 32]));

/// The trust root of the published bundles, plus the key with which [`sign_sections`] signs.
pub static TRUST_ROOT: LazyLock<TrustRoot> = LazyLock::new(|| {
    let json = include_bytes!("../../test-vectors/bundles/trust-root-0-witnesses.json");
    let mut trust_root = TrustRoot::from_json(json).unwrap();
    trust_root.recorder_keys.push(RECORDER_KEY.get_public_key());
    trust_root
});

/// Returns the published bundles, authentic and forged.
pub fn list_vector_bundles() -> Vec<Vec<u8>> {
    read_repository_files("test-vectors/bundles", ".cbb")
}

/// Returns an input with one part per section of `bundle`: its kind and its uncompressed content.
fn extract_sections(bundle: &[u8]) -> Option<Vec<u8>> {
    let (mut remaining, mut parts) = (bundle.strip_prefix(PREAMBLE)?, Vec::new());
    while let Ok(kind) = remaining.try_get_u8() {
        let length = remaining.try_get_u64_le().ok()? as usize;
        let body = remaining.split_off(..length)?;
        let content = match kind {
            MANIFEST_KIND => body[KEY_AND_SIGNATURE_BYTES..].to_vec(),
            _ if COMPRESSED_KINDS.contains(&kind) => zstd::decode_all(&body[size_of::<u64>()..]).ok()?,
            _ => body.to_vec(),
        };
        parts.push([vec![kind], content].concat());
    }
    Some(join_parts(parts))
}

/// Reverses `extract_sections`, with correct digests and a valid signature.
pub fn sign_sections(input: &[u8]) -> Option<Bytes> {
    let encode_length = |bytes: &[u8]| (bytes.len() as u64).to_le_bytes().to_vec();
    let (mut bundle, mut digests) = (PREAMBLE.to_vec(), Vec::new());
    for part in split_parts(input) {
        let (&kind, content) = part.split_first()?;
        let body = match kind {
            MANIFEST_KIND => {
                let mut manifest: serde_json::Map<_, _> = serde_json::from_slice(content).ok()?;
                manifest.insert("sections".into(), serde_json::json!(digests));
                let json = serde_json::to_vec(&manifest).ok()?;
                let signature = RECORDER_KEY.sign(&[b"cbb manifest v1\0", &json[..]].concat());
                [&RECORDER_KEY.get_public_key().0[..], &signature.0, &json].concat()
            }
            _ if COMPRESSED_KINDS.contains(&kind) => {
                [encode_length(content), zstd::bulk::compress(content, -7).ok()?].concat()
            }
            _ => content.to_vec(),
        };
        let section = [vec![kind], encode_length(&body), body].concat();
        digests.push(sha256(&[&section]));
        bundle.extend(section);
    }
    Some(bundle.into())
}

/// Returns the published bundles as inputs of [`sign_sections`].
pub fn list_section_seeds() -> Vec<Vec<u8>> {
    list_vector_bundles().iter().filter_map(|bundle| extract_sections(bundle)).collect()
}
