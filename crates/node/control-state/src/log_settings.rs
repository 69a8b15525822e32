//! The keys, witnesses and timestamp authorities of the transparency log.

use std::fmt;

use cbb_format::{PublicKey, SigningKey};
use cbb_merkle::{KeyKind, LogPolicy, NoteSigner, TimestampAuthority, VerifierKey};
use serde::{Deserialize, Serialize};

use crate::CommandError;
use crate::names::validate_length;

/// The most witnesses of a log.
pub const MAX_WITNESSES: usize = 32;

/// The most log keys that sign at the same time.
pub const MAX_ACTIVE_LOG_KEYS: usize = 4;

const MAX_URL_BYTES: usize = 2048;

/// The secret of a log key. Only nodes may see it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogKeySeed(pub [u8; 32]);

impl fmt::Debug for LogKeySeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LogKeySeed(..)")
    }
}

impl LogKeySeed {
    fn derive_recorder_key(&self) -> SigningKey {
        SigningKey::from_seed(cbb_crypto::sha256(&[b"cbb recorder key v1\0", &self.0]).0)
    }
}

/// A key with which the log signs or has signed checkpoints, and the recorder key that is rotated with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogKey {
    /// Its name is the log's origin.
    pub verifier_key: VerifierKey,
    /// Verifies the manifests of bundles.
    pub recorder_key: PublicKey,
    /// Erased when the key is retired.
    pub(crate) seed: Option<LogKeySeed>,
}

impl LogKey {
    pub(crate) fn new(origin: &str, seed: LogKeySeed) -> Self {
        Self {
            verifier_key: build_signer(origin, &seed).verifier_key().clone(),
            recorder_key: seed.derive_recorder_key().get_public_key(),
            seed: Some(seed),
        }
    }

    /// Returns the private key, unless it is retired.
    pub fn get_signer(&self) -> Option<NoteSigner> {
        self.seed.map(|seed| build_signer(self.verifier_key.name(), &seed))
    }

    /// Whether the key signs new checkpoints.
    pub fn is_active(&self) -> bool {
        self.seed.is_some()
    }
}

fn build_signer(origin: &str, seed: &LogKeySeed) -> NoteSigner {
    NoteSigner::new(origin, KeyKind::Log, &seed.0).expect("an origin has only digits, letters and '/'")
}

/// An outside party that cosigns checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub key: VerifierKey,
    /// The witness's submission prefix.
    pub url: String,
}

/// Where and how often checkpoints get an RFC 3161 timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampService {
    pub url: String,
    pub authority: TimestampAuthority,
    pub interval_seconds: u32,
}

/// What an administrator configures. It changes rarely.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSettings {
    /// Oldest first. All active keys have the same origin.
    pub keys: Vec<LogKey>,
    pub witnesses: Vec<Witness>,
    pub witness_threshold: usize,
    pub timestamp_service: Option<TimestampService>,
    /// Every authority that has been used.
    pub timestamp_authorities: Vec<TimestampAuthority>,
}

impl LogSettings {
    /// Returns the present name of the log.
    pub fn get_origin(&self) -> &str {
        self.keys.last().map_or("", |key| key.verifier_key.name())
    }

    /// Returns the key that signs the manifests of bundles: the oldest active one, which every verifier has.
    pub fn derive_recorder_key(&self) -> SigningKey {
        self.keys.iter().find_map(|key| key.seed).expect("the newest key is active").derive_recorder_key()
    }

    /// Returns the log's part of the trust root.
    pub fn build_policy(&self) -> LogPolicy {
        LogPolicy {
            log_keys: self.keys.iter().map(|key| key.verifier_key.clone()).collect(),
            witnesses: self.witnesses.iter().map(|witness| witness.key.clone()).collect(),
            witness_threshold: self.witness_threshold,
            timestamp_authorities: self.timestamp_authorities.clone(),
        }
    }

    /// Returns the changes that add the keys, retirements and timestamp authorities which only `other` has.
    pub(crate) fn list_merge_changes(&self, other: &Self) -> Vec<LogSettingsChange> {
        // The three fields without a name are settings, which `list_setting_commands` merges.
        let Self { keys, timestamp_authorities, witnesses: _, witness_threshold: _, timestamp_service: _ } = other;
        let describe = |keys: &[LogKey]| Vec::from_iter(keys.iter().map(|key| (key.recorder_key, key.is_active())));
        let has_new_keys = describe(&self.merge_keys(keys)) != describe(&self.keys);
        let authorities =
            timestamp_authorities.iter().filter(|authority| !self.timestamp_authorities.contains(authority));
        let key_change = has_new_keys.then(|| LogSettingsChange::MergeKeys(keys.clone()));
        key_change.into_iter().chain(authorities.cloned().map(LogSettingsChange::AddTimestampAuthority)).collect()
    }

    /// Returns the union of these keys and `other_keys`, in which a key that either list has retired is retired.
    ///
    /// A restore retires every key and starts a new origin. So a list with another origin only adds retired keys.
    fn merge_keys(&self, other_keys: &[LogKey]) -> Vec<LogKey> {
        let is_same_origin = other_keys.last().is_some_and(|key| key.verifier_key.name() == self.get_origin());
        // A key that only this history has was probably added after those that only the other history has.
        let (mut keys, mut next_index) = (self.keys.clone(), 0);
        for other in other_keys {
            match keys.iter().position(|key| key.verifier_key == other.verifier_key) {
                Some(index) => {
                    keys[index].seed.take_if(|_| is_same_origin && !other.is_active());
                    next_index = next_index.max(index + 1);
                }
                None => {
                    keys.insert(next_index, LogKey { seed: other.seed.filter(|_| is_same_origin), ..other.clone() });
                    next_index += 1;
                }
            }
        }
        // If each history has retired the other's last key, the log still needs one.
        if !keys.iter().any(LogKey::is_active)
            && let Some(newest) = self.keys.last()
        {
            keys.retain(|key| key.verifier_key != newest.verifier_key);
            keys.push(newest.clone());
        }
        keys.sort_by_key(LogKey::is_active);
        keys
    }

    /// Applies `change`, and returns its description for the log, without any secret.
    pub(crate) fn apply(&mut self, change: LogSettingsChange) -> Result<String, CommandError> {
        let description = match change {
            LogSettingsChange::AddKey { current_key, seed } => {
                let index = self.keys.iter().position(|key| key.verifier_key == current_key);
                let next_index = index.ok_or_else(|| CommandError::not_found("log key", &current_key))? + 1;
                if next_index == self.keys.len() {
                    self.keys.push(LogKey::new(self.get_origin(), seed));
                }
                let LogKey { verifier_key, recorder_key, .. } = &self.keys[next_index];
                let description = format!("added log key {verifier_key} and recorder key {recorder_key}");
                validate_length(
                    "list of active log keys",
                    self.keys.iter().filter(|key| key.is_active()).count(),
                    MAX_ACTIVE_LOG_KEYS,
                )?;
                description
            }
            LogSettingsChange::AddRetiredKey { verifier_key, recorder_key } => {
                let description = format!("recovered retired log key {verifier_key} and recorder key {recorder_key}");
                if self.keys.iter().all(|key| key.verifier_key != verifier_key) {
                    let index = self.keys.iter().take_while(|key| !key.is_active()).count();
                    self.keys.insert(index, LogKey { verifier_key, recorder_key, seed: None });
                }
                description
            }
            LogSettingsChange::MergeKeys(keys) => {
                self.keys = self.merge_keys(&keys);
                let describe = |key: &LogKey| {
                    let status = if key.is_active() { "active" } else { "retired" };
                    format!("{status} log key {} and recorder key {}", key.verifier_key, key.recorder_key)
                };
                format!(
                    "merged another history's log keys into: {}",
                    Vec::from_iter(self.keys.iter().map(describe)).join(", ")
                )
            }
            LogSettingsChange::AddTimestampAuthority(authority) => {
                let description = format!("recovered timestamp authority {}", authority.get_subject());
                if !self.timestamp_authorities.contains(&authority) {
                    self.timestamp_authorities.push(authority);
                }
                description
            }
            LogSettingsChange::RetireOldKeys => {
                self.keys.iter_mut().rev().skip(1).for_each(|key| key.seed = None);
                "retired all log keys but the newest".to_owned()
            }
            LogSettingsChange::SetWitness(witness) => {
                validate_length("witness URL", witness.url.len(), MAX_URL_BYTES)?;
                let description = format!("set witness {}", witness.key);
                self.witnesses.retain(|other| !other.key.is_same_key(&witness.key));
                self.witnesses.push(witness);
                validate_length("witness list", self.witnesses.len(), MAX_WITNESSES)?;
                self.witness_threshold = self.witness_threshold.max(1);
                description
            }
            LogSettingsChange::RemoveWitness { name } => {
                let index = self.witnesses.iter().position(|witness| witness.key.name() == name);
                let witness = self.witnesses.remove(index.ok_or_else(|| CommandError::not_found("witness", &name))?);
                self.witness_threshold = self.witness_threshold.min(self.witnesses.len());
                format!("removed witness {}", witness.key)
            }
            LogSettingsChange::SetWitnessThreshold(threshold) => {
                self.witness_threshold = threshold;
                format!("set the witness threshold to {threshold}")
            }
            LogSettingsChange::SetTimestampService(service) => {
                self.timestamp_service.clone_from(&service);
                let Some(service) = service else {
                    return Ok("disabled timestamps".to_owned());
                };
                validate_length("timestamp URL", service.url.len(), MAX_URL_BYTES)?;
                let description = format!("set timestamp authority {}", service.authority.get_subject());
                if !self.timestamp_authorities.contains(&service.authority) {
                    self.timestamp_authorities.push(service.authority);
                }
                description
            }
        };
        self.build_policy().validate().map_err(|error| CommandError::invalid("log settings", error.to_string()))?;
        Ok(description)
    }
}

/// A change of [`LogSettings`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LogSettingsChange {
    /// Adds a key, which signs beside the others, unless `current_key` already has a successor.
    AddKey {
        current_key: VerifierKey,
        seed: LogKeySeed,
    },
    /// Erases the secrets of all keys but the newest.
    RetireOldKeys,
    /// Adds a witness or changes its URL. The first one raises the threshold to 1.
    SetWitness(Witness),
    /// Removes a witness, and lowers the threshold if too few remain.
    RemoveWitness {
        name: String,
    },
    SetWitnessThreshold(usize),
    SetTimestampService(Option<TimestampService>),
    /// Lists the public keys with which the cluster signed before a restore. Only earlier releases propose it.
    AddRetiredKey {
        verifier_key: VerifierKey,
        recorder_key: PublicKey,
    },
    /// Adds the keys of another history, and repeats its retirements. Idempotent.
    MergeKeys(Vec<LogKey>),
    /// Lists an authority that another history has used. Idempotent.
    AddTimestampAuthority(TimestampAuthority),
}
