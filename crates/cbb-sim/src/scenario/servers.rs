//! The local cluster of `cbb bench` and its faults.

use serde::Deserialize;

/// `[servers]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ServerSettings {
    /// Number of nodes at the start.
    pub count: usize,
    /// CPU cores to which each node is pinned.
    pub cores: Option<usize>,
    /// Peak resident memory of a node above which the audit fails.
    pub memory_limit_bytes: Option<u64>,
    /// Keys added to each node's configuration file, such as disk limits.
    pub config: toml::Table,
}

impl Default for ServerSettings {
    fn default() -> Self {
        Self {
            count: 3,
            cores: None,
            memory_limit_bytes: None,
            config: toml::Table::new(),
        }
    }
}

/// `[[server_faults]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerFault {
    /// The phase or timeline entry from whose start `at_s` counts; the start of the run if absent.
    pub after: Option<String>,
    /// Time of the fault.
    #[serde(default)]
    pub at_s: f64,
    /// What happens.
    pub kind: ServerFaultKind,
    /// The node's name, `random` (the default) or `all`.
    pub node: Option<String>,
    /// In place of `node`: a node that holds the data of a robot of this group.
    pub holding: Option<String>,
    /// Time until the node is restarted or healed; at the end of the load if absent.
    pub duration_s: Option<f64>,
}

/// A fault of, or a membership change to, one node.
#[derive(Clone, Copy, Debug, Deserialize, serde::Serialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ServerFaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// SIGKILL, random bytes of the data files are changed, then a restart.
    DamagedFiles,
    /// SIGKILL, then a restart with the data directory as it was at the start of the run.
    OldDisk,
    /// SIGKILL, then a restart with an empty data directory.
    EmptyDisk,
}
