//! The transparency log.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// `GET` a [`LogStatus`], or `POST` a [`LogChange`] and get the new [`LogStatus`].
pub const LOG_PATH: &str = "/v1/log";
/// `GET` a [`LogEntryList`], with a [`LogEntryRange`] as query parameters.
pub const LOG_ENTRIES_PATH: &str = "/v1/log/entries";
/// The most entries in one response.
pub const MAX_LOG_ENTRY_COUNT: u64 = 1000;

/// The state and the settings of the log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogStatus {
    /// The log's name.
    pub origin: String,
    /// The number of entries.
    pub size: u64,
    /// The latest head, as a C2SP signed note.
    pub checkpoint: String,
    /// The size of the latest checkpoint that enough witnesses have cosigned.
    pub witnessed_size: u64,
    /// That checkpoint, with its cosignatures.
    pub witnessed_checkpoint: Option<String>,
    /// The size of the latest checkpoint with an RFC 3161 timestamp.
    pub timestamped_size: u64,
    /// The verifier keys that sign checkpoints now, oldest first.
    pub active_keys: Vec<String>,
    /// The witnesses.
    pub witnesses: Vec<WitnessInfo>,
    /// How many of them must cosign.
    pub witness_threshold: usize,
    /// The subject of the timestamp authority's certificate, if timestamps are enabled.
    pub timestamp_authority: Option<String>,
}

/// An outside party that cosigns checkpoints.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WitnessInfo {
    /// Its verifier key, of signature type 0x04.
    pub key: String,
    /// Its submission prefix.
    pub url: String,
}

/// A change of the log's settings. Repeating one has no further effect.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum LogChange {
    /// Adds a witness or changes its URL. The first one raises the threshold to 1.
    AddWitness(WitnessInfo),
    /// Removes a witness, and lowers the threshold if too few remain.
    RemoveWitness {
        /// The name in its key.
        name: String,
    },
    /// Sets how many witnesses must cosign.
    SetThreshold {
        /// At most the number of witnesses.
        threshold: usize,
    },
    /// Adds a new log key, which signs beside the active ones, and a recorder key, which signs once those are retired.
    RotateKey {
        /// The newest active key. If there is a newer one, the request was repeated and does nothing.
        current_key: String,
    },
    /// Erases all keys but the newest.
    RetireOldKeys,
    /// Has checkpoints timestamped.
    EnableTimestamps {
        /// The RFC 3161 endpoint.
        url: String,
        /// The PEM certificate with which the authority signs.
        certificate: String,
        /// The time between requests.
        interval_seconds: u32,
    },
    /// Stops requesting timestamps.
    DisableTimestamps,
}

/// Selects consecutive entries.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LogEntryRange {
    /// The index of the first.
    pub start: u64,
    /// How many, at most 1,000.
    pub count: u64,
}

/// One entry.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogEntryInfo {
    /// Its position, from 0.
    pub index: u64,
    /// `shard_root`, `roster`, `finding` or `registry_change`.
    pub kind: String,
    /// Its fields.
    #[schema(value_type = Object)]
    pub content: serde_json::Value,
    /// The bytes of its RFC 9162 leaf.
    pub leaf_base64: String,
}

/// The selected entries that exist.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogEntryList {
    /// In order.
    pub entries: Vec<LogEntryInfo>,
}
