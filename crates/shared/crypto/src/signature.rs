//! Ed25519 keys and signatures.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::sha256;

crate::define_byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
crate::define_byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);
crate::define_byte_array!(
    /// The first 8 bytes of the SHA-256 digest of a public key. It selects among one owner's keys.
    KeyId,
    8
);

impl PublicKey {
    /// Returns the id by which seals and beacons name this key.
    pub fn get_id(&self) -> KeyId {
        KeyId(*sha256(&[&self.0]).0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Whether `signature` is valid for `message` under ZIP-215.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&ed25519_zebra::Signature::from(signature.0), message))
            .is_ok()
    }

    /// Whether the key is anything but the canonical encoding of a point of prime order.
    /// ZIP-215 accepts forged signatures for such keys, so enrolment rejects them.
    pub fn is_weak(&self) -> bool {
        let encoding = CompressedEdwardsY(self.0);
        encoding
            .decompress()
            .is_none_or(|point| point.is_small_order() || !point.is_torsion_free() || point.compress() != encoding)
    }
}

/// An Ed25519 private key. Clones share one copy.
#[derive(Clone)]
pub struct SigningKey {
    seed: [u8; 32],
    key_pair: Arc<Ed25519KeyPair>,
    public_key: PublicKey,
    key_id: KeyId,
}

impl SigningKey {
    /// Derives the key from 32 secret random bytes, as RFC 8032 specifies.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("every 32-byte seed is valid");
        let public_key = PublicKey(key_pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"));
        Self { seed, key_pair: Arc::new(key_pair), public_key, key_id: public_key.get_id() }
    }

    /// Returns the secret seed.
    pub fn get_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// Returns the public half.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the id of the public half.
    pub fn get_key_id(&self) -> KeyId {
        self.key_id
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.key_pair.sign(message).as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl std::fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SigningKey(public_key={})", self.public_key)
    }
}
