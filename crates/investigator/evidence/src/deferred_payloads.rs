//! The bytes of deferred payloads, by digest.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cbb_format::{Hash, Payload, Salt};

use crate::Redaction;

/// The bytes of a deferred payload, with the salt of their digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DeferredPayload {
    salt: Salt,
    bytes: Bytes,
    digest: Hash,
}

impl DeferredPayload {
    /// Computes the digest of `bytes`.
    pub fn new(salt: Salt, bytes: Bytes) -> Self {
        // Only a seed needs the sequence.
        let digest = Payload::Salted { salt, bytes: &bytes }.compute_digest(0);
        Self { salt, bytes, digest }
    }

    /// Returns the salt.
    pub fn get_salt(&self) -> Salt {
        self.salt
    }

    /// Returns the payload.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the digest by which an entry names the payload.
    pub fn get_digest(&self) -> Hash {
        self.digest
    }
}

/// The deferred payloads of some evidence, by digest. A clone takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeferredPayloads {
    payloads: Arc<BTreeMap<Hash, DeferredPayload>>,
    /// What the exporter of a bundle has withheld, whether or not the recorder had the payloads.
    pub(crate) redaction: Arc<Redaction>,
}

impl DeferredPayloads {
    /// Iterates over the payloads, in the order of their digests.
    pub fn iter(&self) -> impl Iterator<Item = &DeferredPayload> {
        self.payloads.values()
    }

    /// Returns the payload that has `digest`.
    pub fn get(&self, digest: &Hash) -> Option<&DeferredPayload> {
        self.payloads.get(digest)
    }
}

impl Extend<DeferredPayload> for DeferredPayloads {
    fn extend<I: IntoIterator<Item = DeferredPayload>>(&mut self, payloads: I) {
        Arc::make_mut(&mut self.payloads).extend(payloads.into_iter().map(|payload| (payload.digest, payload)));
    }
}
