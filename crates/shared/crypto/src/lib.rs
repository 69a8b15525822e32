//! SHA-256 and Ed25519. Every signature check follows ZIP-215, so batch and single checks agree.

mod byte_array;
mod hash;
mod sha256_batch;
mod signature;
mod signature_batch;

pub use byte_array::ParseHexError;
#[doc(hidden)]
pub use byte_array::support;
pub use hash::{Hash, Hasher, sha256};
pub use sha256_batch::{ChainInput, HashBackend, Message, Midstate};
pub use signature::{KeyId, PublicKey, Signature, SigningKey};
pub use signature_batch::{SignatureBackend, SignedMessage, verify_batch};
