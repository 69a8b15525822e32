//! The contents of `robot.toml`.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use cbb_format::limits::MAX_NAME_BYTES;
use cbb_format::system::is_system_type;
use cbb_format::{FleetId, Name, NodeId, PublicKey, SourceDescription};
use cbb_protocol::robot::NodeContact;
use serde::{Deserialize, Serialize};

pub(crate) const MIN_SPOOL_LIMIT_BYTES: u64 = 64 << 10;
const MAX_INTERVAL_MS: u64 = 3_600_000;
const MAX_DEFERRAL_SECONDS: u64 = 366 * 86_400;

/// Who the robot is and how it finds its cluster.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RobotConfig {
    pub fleet: FleetId,
    pub name: Name,
    /// The sources that every run expects. The robot is incomplete while one of them is missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_sources: Vec<String>,
    #[serde(default)]
    pub options: RobotOptions,
    #[serde(default, skip_serializing_if = "DeferralOptions::is_default")]
    pub deferral: DeferralOptions,
    /// Any nodes of the cluster. Each of them names the replicas of the robot's shard.
    #[serde(deserialize_with = "read_nodes")]
    pub nodes: Vec<NodeContact>,
}

/// Refuses unknown keys, because a line that is appended to the file belongs to the last node.
fn read_nodes<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<NodeContact>, D::Error> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct NodeTable {
        id: NodeId,
        address: String,
        public_keys: Vec<PublicKey>,
    }
    let tables = Vec::<NodeTable>::deserialize(deserializer).map_err(|error| {
        serde::de::Error::custom(format_args!("{error}; a setting belongs above the first table, or in [options]"))
    })?;
    Ok(tables
        .into_iter()
        .map(|NodeTable { id, address, public_keys }| NodeContact { id, address, public_keys })
        .collect())
}

impl RobotConfig {
    /// Returns a message that names the first invalid setting.
    pub(crate) fn validate(&self) -> Result<(), String> {
        let lengths = 1..=SourceDescription::MAX_NAME_BYTES;
        match self.required_sources.iter().find(|name| !lengths.contains(&name.len())) {
            Some(name) => Err(format!("required_sources has name={name:?}, whose length is outside {lengths:?}")),
            None => self.options.validate().and_then(|()| self.deferral.validate()),
        }
    }
}

/// The settings of the robot library.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RobotOptions {
    /// The limit of the spool's files, reserved space included.
    pub spool_limit_bytes: u64,
    /// How often entries are sealed, synced to the spool and sent.
    pub seal_interval_ms: u64,
    /// How often an idle robot seals a watermark.
    pub heartbeat_interval_ms: u64,
    /// How often the unsealed tail is written between seals. 0 turns that off.
    pub tail_interval_ms: u64,
    /// Syncs each write of the tail, so that a power cut loses `tail_interval_ms` of events instead
    /// of `seal_interval_ms`. It is off because it multiplies flash wear; turn it on for storage
    /// with power-loss protection. See journal/decisions/robot-spool.md.
    pub sync_tail: bool,
    /// Keeps an idle connection to a second replica, so that failover needs no handshake.
    pub standby_connection: bool,
    /// The longest delay between two attempts to connect.
    pub max_reconnect_delay_ms: u64,
    /// Caps the upload rate of both lanes together.
    pub upload_limit_bytes_per_second: Option<NonZeroU64>,
}

impl Default for RobotOptions {
    fn default() -> Self {
        Self {
            spool_limit_bytes: 4 << 30,
            seal_interval_ms: 100,
            heartbeat_interval_ms: 1000,
            tail_interval_ms: 25,
            sync_tail: false,
            standby_connection: true,
            max_reconnect_delay_ms: 4000,
            upload_limit_bytes_per_second: None,
        }
    }
}

impl RobotOptions {
    /// Returns a message that names the first setting outside its range.
    pub fn validate(&self) -> Result<(), String> {
        check_ranges([
            ("spool_limit_bytes", self.spool_limit_bytes, MIN_SPOOL_LIMIT_BYTES..=1 << 50),
            ("seal_interval_ms", self.seal_interval_ms, 1..=MAX_INTERVAL_MS),
            ("heartbeat_interval_ms", self.heartbeat_interval_ms, 1..=MAX_INTERVAL_MS),
            ("tail_interval_ms", self.tail_interval_ms, 0..=MAX_INTERVAL_MS),
            ("max_reconnect_delay_ms", self.max_reconnect_delay_ms, 1..=MAX_INTERVAL_MS),
        ])
    }

    pub(crate) fn get_tail_interval(&self) -> Option<Duration> {
        (self.tail_interval_ms > 0).then(|| Duration::from_millis(self.tail_interval_ms))
    }
}

/// Which payloads stay on the robot until a capture, and for how long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeferralOptions {
    /// The event types whose payloads are deferred.
    pub types: Vec<String>,
    /// How long a payload is kept unless it is pinned.
    pub duration_s: u64,
    /// An event of one of these types pins every payload that is kept.
    pub capture_on: Vec<String>,
    /// Beyond this, the oldest payloads that are not pinned are discarded early.
    pub memory_limit_bytes: u64,
    /// The limit of the files with pinned payloads. Further ones stay in memory.
    pub flash_limit_bytes: u64,
}

impl Default for DeferralOptions {
    fn default() -> Self {
        Self {
            types: Vec::new(),
            duration_s: 120,
            capture_on: Vec::new(),
            memory_limit_bytes: 512 << 20,
            flash_limit_bytes: 4 << 30,
        }
    }
}

impl DeferralOptions {
    /// Returns a message that names the first invalid setting.
    pub fn validate(&self) -> Result<(), String> {
        let is_invalid = |name: &&String| !(1..=MAX_NAME_BYTES).contains(&name.len()) || is_system_type(name);
        if let Some(name) = self.types.iter().chain(&self.capture_on).find(is_invalid) {
            return Err(format!(
                "type={name:?} cannot be deferred or start a capture: it is empty, too long or reserved"
            ));
        }
        check_ranges([
            ("duration_s", self.duration_s, 1..=MAX_DEFERRAL_SECONDS),
            ("memory_limit_bytes", self.memory_limit_bytes, MIN_SPOOL_LIMIT_BYTES..=1 << 50),
            ("flash_limit_bytes", self.flash_limit_bytes, 0..=1 << 50),
        ])
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn get_duration_ns(&self) -> u64 {
        self.duration_s * 1_000_000_000
    }
}

/// Returns a message that names the first of `settings` whose value is outside its range.
fn check_ranges<const N: usize>(settings: [(&str, u64, RangeInclusive<u64>); N]) -> Result<(), String> {
    let invalid = settings.into_iter().find(|(_, value, range)| !range.contains(value));
    invalid.map_or(Ok(()), |(name, value, range)| Err(format!("{name}={value} is outside {range:?}")))
}
