//! SHA-256 of one message at a time.

use sha2::Digest;

crate::define_byte_array!(
    /// A SHA-256 digest.
    Hash,
    32
);

/// Incremental SHA-256.
#[derive(Clone, Default)]
pub struct Hasher(sha2::Sha256);

impl Hasher {
    /// Appends `bytes` to the message.
    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Returns the digest of the message.
    #[inline]
    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

/// Returns the SHA-256 digest of the concatenation of `parts`.
#[inline]
pub fn sha256(parts: &[&[u8]]) -> Hash {
    let mut hasher = Hasher::default();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finish()
}
