//! SHA-256 and Ed25519. Every signature check follows ZIP-215, so batch and single checks agree.

mod byte_array;
mod hash;
mod signature;

pub use byte_array::ParseHexError;
#[doc(hidden)]
pub use byte_array::support;
pub use hash::{Hash, Hasher, sha256};
pub use signature::{KeyId, PublicKey, Signature, SignedMessage, SigningKey, verify_batch};
