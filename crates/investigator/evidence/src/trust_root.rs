//! The public keys that a verifier obtains separately from any bundle.

use cbb_format::{FleetId, PublicKey};
use cbb_merkle::{LogPolicy, PolicyError};
use serde::{Deserialize, Serialize};

/// The contents of `trust-root.json`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustRoot {
    /// The format version.
    pub version: u32,
    /// The fleet whose bundles this trust root verifies.
    pub fleet: FleetId,
    /// Every key that has signed manifests.
    pub recorder_keys: Vec<PublicKey>,
    /// The transparency log's keys, its witnesses, and how many of them are required.
    #[serde(default)]
    pub log: LogPolicy,
}

/// Why a file is not a usable trust root.
#[derive(Debug, thiserror::Error)]
pub enum TrustRootError {
    /// The file is not the expected JSON.
    #[error("the trust root is not valid: {0}")]
    Malformed(serde_json::Error),
    /// The file has a later format version.
    #[error("trust root version is {0}; this release supports only {supported}", supported = TrustRoot::VERSION)]
    UnsupportedVersion(u32),
    /// Anybody can forge signatures for the key.
    #[error("recorder key {0} of the trust root is a weak key")]
    WeakKey(PublicKey),
    /// The log policy contradicts itself.
    #[error(transparent)]
    Policy(#[from] PolicyError),
}

impl TrustRoot {
    /// The version of the format.
    pub const VERSION: u32 = 1;

    /// Creates a trust root with one recorder key and no transparency log.
    pub fn new(fleet: FleetId, recorder_key: PublicKey) -> Self {
        Self { version: Self::VERSION, fleet, recorder_keys: vec![recorder_key], log: LogPolicy::default() }
    }

    /// Parses and checks UTF-8 JSON, with or without a byte order mark.
    pub fn from_json(bytes: &[u8]) -> Result<Self, TrustRootError> {
        let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
        let trust_root: Self = serde_json::from_slice(bytes).map_err(TrustRootError::Malformed)?;
        if trust_root.version != Self::VERSION {
            return Err(TrustRootError::UnsupportedVersion(trust_root.version));
        }
        if let Some(key) = trust_root.recorder_keys.iter().find(|key| key.is_weak()) {
            return Err(TrustRootError::WeakKey(*key));
        }
        trust_root.log.validate()?;
        Ok(trust_root)
    }

    /// Returns indented JSON that ends with a newline.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a trust root has only string keys") + "\n"
    }
}
