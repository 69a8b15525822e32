//! Verification of many Ed25519 signatures.
//!
//! A backend can only confirm a signature. Whatever it leaves undecided goes to
//! [`PublicKey::verify`], so every rejection comes from that one implementation of ZIP-215.

mod combination;
#[cfg(target_arch = "x86_64")]
mod lanes;

use curve25519_dalek::Scalar;
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

/// The most public keys that a backend caches.
const MAX_CACHED_KEYS: usize = 32_768;

/// One input of [`verify_batch`].
#[derive(Debug, Clone, Copy)]
pub struct SignedMessage<'a> {
    pub public_key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

impl SignedMessage<'_> {
    /// Returns `k` of RFC 8032: the hash of the encoded commitment, the encoded key and the message.
    fn compute_challenge(&self) -> Scalar {
        let hasher = Sha512::new().chain_update(&self.signature.0[..32]).chain_update(self.public_key.0);
        Scalar::from_bytes_mod_order_wide(&hasher.chain_update(self.message).finalize().into())
    }
}

/// Returns, for each item, the result of [`PublicKey::verify`].
pub fn verify_batch(items: &[SignedMessage<'_>]) -> Vec<bool> {
    SignatureBackend::detect().verify_batch(items)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Implementation {
    #[cfg(target_arch = "x86_64")]
    Avx512Ifma,
    LinearCombination,
}

/// An implementation of [`verify_batch`] that this processor supports.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignatureBackend(Implementation);

impl SignatureBackend {
    /// Returns the supported backends, the fastest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        [
            #[cfg(target_arch = "x86_64")]
            lanes::is_supported().then_some(Implementation::Avx512Ifma),
            Some(Implementation::LinearCombination),
        ]
        .into_iter()
        .flatten()
        .map(Self)
    }

    /// Returns the fastest supported backend.
    pub fn detect() -> Self {
        Self::list_supported().next().expect("the portable backend is always supported")
    }

    /// Returns, for each item, the result of [`PublicKey::verify`].
    pub fn verify_batch(self, items: &[SignedMessage<'_>]) -> Vec<bool> {
        if items.is_empty() {
            return Vec::new();
        }
        let mut results: Vec<bool> = match self.0 {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: `list_supported` creates this variant only after it detects the features.
            Implementation::Avx512Ifma => unsafe { lanes::confirm_signatures(items) },
            Implementation::LinearCombination => combination::confirm_signatures(items),
        };
        for (is_valid, item) in results.iter_mut().zip(items) {
            *is_valid = *is_valid || item.public_key.verify(item.message, &item.signature);
        }
        results
    }
}

#[cfg(test)]
mod tests;
