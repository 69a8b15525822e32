//! Verification of many Ed25519 signatures.
//!
//! A backend can only confirm a signature. Whatever it leaves undecided goes to
//! [`PublicKey::verify`], so every rejection comes from that one implementation of ZIP-215.

#[cfg(target_arch = "x86_64")]
mod lanes;

use crate::{PublicKey, Signature};

/// Signatures in one random linear combination. A bad one costs this many single checks.
const COMBINATION_SIZE: usize = 32;

/// One input of [`verify_batch`].
#[derive(Debug, Clone, Copy)]
pub struct SignedMessage<'a> {
    pub public_key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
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
            Implementation::LinearCombination => items
                .chunks(COMBINATION_SIZE)
                .flat_map(|group| std::iter::repeat_n(confirm_combination(group), group.len()))
                .collect(),
        };
        for (is_valid, item) in results.iter_mut().zip(items) {
            *is_valid = *is_valid || item.public_key.verify(item.message, &item.signature);
        }
        results
    }
}

/// Whether a random linear combination shows all of `items` to be valid.
/// Its coefficients must be secret, so they do not come from the simulated generator.
fn confirm_combination(items: &[SignedMessage<'_>]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for item in items {
        verifier.queue((item.public_key.0.into(), item.signature.0.into(), item.message));
    }
    verifier.verify(rand_core::OsRng).is_ok()
}

#[cfg(test)]
mod tests;
