//! The scenario file: its types, parsing and checks that need no fleet.

pub mod distribution;
pub mod fleet;
pub mod queries;
pub mod servers;
pub mod settings;
pub mod timeline;

use std::path::{Path, PathBuf};

use serde::Deserialize;

/// Longest time that a scenario can name: ten years. Longer samples are clamped to it.
const MAX_SCENARIO_SECONDS: f64 = 10.0 * 365.0 * 86_400.0;
/// Longest chain of `extends` keys.
const MAX_EXTENDS_DEPTH: usize = 8;

/// Converts scenario seconds to nanoseconds.
pub fn seconds_to_ns(seconds: f64) -> i64 {
    (seconds.clamp(-MAX_SCENARIO_SECONDS, MAX_SCENARIO_SECONDS) * 1e9) as i64
}

/// A scenario file that cannot be read or describes an impossible run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file or one that it names cannot be read.
    #[error("cannot read {}: {source}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// A key or value is wrong.
    #[error("invalid scenario: {0}")]
    Invalid(String),
}

/// Returns `ScenarioError::Invalid` with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        if $condition {
        } else {
            return Err($crate::scenario::ScenarioError::Invalid(format!($($message)+)).into());
        }
    };
}
pub(crate) use require;

/// `[run]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RunSettings {
    /// Seed of every random choice.
    pub seed: u64,
    /// Factor on the number of robots.
    pub scale: f64,
    /// Load that precedes the measured interval.
    pub warm_up_s: f64,
    /// Load after the warm-up; ignored if `phases` is given.
    pub duration_s: f64,
    /// Named consecutive intervals after the warm-up.
    pub phases: Vec<Phase>,
    /// Whether the load continues past its duration until every released backlog is drained.
    pub until_drained: bool,
    /// Longest wait for acknowledgements, or for a drain, without any progress.
    pub drain_timeout_s: f64,
    /// History that every robot records and uploads before the run.
    pub history_s: f64,
    /// The true time at which the run starts; the present if absent.
    pub start_date: Option<jiff::Timestamp>,
    /// Bound on the difference between this machine's clock and the servers'.
    pub clock_tolerance_ms: f64,
    /// Whether queries during the load may fail or name `replicas_unavailable`, which is right when
    /// more than one replica of a shard is faulty.
    pub allow_unavailable: bool,
    /// Whether exports during the load may lack cosignatures. Those of the final audit may not.
    pub allow_unwitnessed: bool,
    /// Prefix of all site and robot names, so that several runs can share a cluster.
    pub name_prefix: String,
}

impl Default for RunSettings {
    fn default() -> Self {
        Self {
            seed: 1,
            scale: 1.0,
            warm_up_s: 5.0,
            duration_s: 30.0,
            phases: Vec::new(),
            until_drained: true,
            drain_timeout_s: 60.0,
            history_s: 0.0,
            start_date: None,
            clock_tolerance_ms: 0.0,
            allow_unavailable: false,
            allow_unwitnessed: false,
            name_prefix: String::new(),
        }
    }
}

/// One item of `run.phases`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// The name to which timeline entries refer.
    pub name: String,
    /// Length of the phase.
    pub duration_s: f64,
}

/// A parsed scenario file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Timing, seed and scale.
    #[serde(default)]
    pub run: RunSettings,
    /// The sites.
    pub sites: Vec<fleet::SiteSpec>,
    /// Default settings of every robot.
    #[serde(default)]
    pub robots: settings::SettingsOverride,
    /// Classes of emitter.
    #[serde(default)]
    pub classes: Vec<fleet::ClassSpec>,
    /// Named sets of robots.
    #[serde(default)]
    pub groups: Vec<fleet::GroupSpec>,
    /// Timed actions on robots.
    #[serde(default)]
    pub timeline: Vec<timeline::TimelineEntry>,
    /// Investigations during the load.
    pub queries: Option<queries::QuerySettings>,
    /// Investigations that are timed until they are complete.
    #[serde(default)]
    pub incidents: Vec<queries::IncidentSpec>,
    /// The cluster of `cbb bench`.
    #[serde(default)]
    pub servers: servers::ServerSettings,
    /// Faults of that cluster.
    #[serde(default)]
    pub server_faults: Vec<servers::ServerFault>,
    /// The file from which the scenario was loaded.
    #[serde(skip)]
    pub path: PathBuf,
}

impl Scenario {
    /// Reads the scenario at `path` and the files that it extends, then applies each of `overrides`,
    /// a TOML assignment, like a file that extends it.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Self, ScenarioError> {
        let mut table = load_table(path, 0)?;
        for text in overrides {
            let create_error = |error| ScenarioError::Invalid(format!("{text:?} is not KEY=VALUE in TOML: {error}"));
            table = extend_table(table, text.parse().map_err(create_error)?);
        }
        Ok(Self { path: path.to_owned(), ..Self::from_table(table)? })
    }

    /// Parses a scenario that extends no file.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        Self::from_table(text.parse().map_err(|error: toml::de::Error| ScenarioError::Invalid(error.to_string()))?)
    }

    /// Returns a digest of all settings, by which partitions check that they run the same scenario.
    pub fn compute_fingerprint(&self) -> [u8; 32] {
        cbb_crypto::sha256(&[format!("{:?}", Self { path: PathBuf::new(), ..self.clone() }).as_bytes()]).0
    }

    fn from_table(table: toml::Table) -> Result<Self, ScenarioError> {
        table.try_into().map_err(|error: toml::de::Error| ScenarioError::Invalid(flatten_message(&error)))
    }
}

/// Returns the message of a TOML error, with the key that it names, on one line.
pub(crate) fn flatten_message(error: &toml::de::Error) -> String {
    error.to_string().trim().replace('\n', " ")
}

fn load_table(path: &Path, depth: usize) -> Result<toml::Table, ScenarioError> {
    require!(depth < MAX_EXTENDS_DEPTH, "`extends` is nested more than {MAX_EXTENDS_DEPTH} deep at {}", path.display());
    let text = std::fs::read_to_string(path).map_err(|source| ScenarioError::Read { path: path.to_owned(), source })?;
    let mut table: toml::Table =
        text.parse().map_err(|error| ScenarioError::Invalid(format!("{}: {error}", path.display())))?;
    let Some(extends) = table.remove("extends") else {
        return Ok(table);
    };
    let base_name = extends
        .as_str()
        .ok_or_else(|| ScenarioError::Invalid(format!("`extends` must be a file name, found {extends}")))?;
    Ok(extend_table(load_table(&path.with_file_name(base_name), depth + 1)?, table))
}

/// Applies a file's keys to those of the file that it extends. `sites` and `classes` are replaced,
/// other lists are appended to, and tables are replaced key by key.
fn extend_table(mut base: toml::Table, table: toml::Table) -> toml::Table {
    for (key, value) in table {
        let merged = match (base.remove(&key), value) {
            (Some(toml::Value::Table(old)), toml::Value::Table(new)) if key == "robots" => {
                settings::merge_settings(&old, &new).into()
            }
            (Some(toml::Value::Table(mut old)), toml::Value::Table(new)) if key == "servers" => {
                cbb_cluster::merge_tables(&mut old, &new);
                old.into()
            }
            (Some(toml::Value::Table(mut old)), toml::Value::Table(new)) => {
                old.extend(new);
                old.into()
            }
            (Some(toml::Value::Array(old)), toml::Value::Array(new)) if key != "sites" && key != "classes" => {
                [old, new].concat().into()
            }
            (_, value) => value,
        };
        base.insert(key, merged);
    }
    base
}
