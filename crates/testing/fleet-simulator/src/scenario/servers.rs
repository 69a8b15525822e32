//! The local cluster of `cbb bench` and its faults.

use serde::Deserialize;

/// `[servers]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ServerSettings {
    /// Number of nodes at the start.
    pub count: usize,
    /// CPU cores to which each node is pinned. Below 1, nodes share a core.
    pub cores: Option<f64>,
    /// Peak resident memory of a node above which the audit fails.
    pub memory_limit_bytes: Option<u64>,
    /// Size of a node's disk.
    pub disk_limit_bytes: Option<u64>,
    /// The rate of a node's disk, which serves its reads and writes in order.
    pub disk_mb_s: Option<f64>,
    /// The rate of a node's link, for the requests that it sends to its peers.
    pub link_mbit_s: Option<f64>,
    /// Keys added to each node's configuration file.
    pub config: toml::Table,
}

impl Default for ServerSettings {
    fn default() -> Self {
        Self {
            count: 3,
            cores: None,
            memory_limit_bytes: None,
            disk_limit_bytes: None,
            disk_mb_s: None,
            link_mbit_s: None,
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
    /// Time between repetitions, until the run's duration ends.
    pub repeat_s: Option<super::distribution::Distribution>,
    /// What happens.
    pub kind: ServerFaultKind,
    /// The node's name, `random` (the default), `leader` or `all`.
    pub node: Option<String>,
    /// Chooses only among the nodes that hold the data of a robot of this group.
    pub holding: Option<String>,
    /// Time until the node is restarted or healed; at the end of the load if absent.
    pub duration_s: Option<f64>,
    /// Whether the fault starts on time even if another is in force or a node has not caught up.
    #[serde(default)]
    pub overlap: bool,
    /// The size of a `slow_disk` or `wrong_clock` fault.
    pub amount_ms: Option<f64>,
}

/// A fault of, or a membership change to, a node.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(rename_all = "snake_case")]
pub enum ServerFaultKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// As `Kill`, and unsynced writes are undone.
    PowerLoss,
    /// As `Kill`, and random bytes of its files are changed.
    DamagedFiles,
    /// As `Kill`, and its data directory is as it was at the start of the run.
    OldDisk,
    /// As `Kill`, and its data directory is empty.
    EmptyDisk,
    /// Nothing passes between it and the other nodes. Robots and users still reach it.
    Partition,
    /// Nothing passes from it to the other nodes.
    OneWayPartition,
    /// Each sync takes `amount_ms` longer.
    SlowDisk,
    /// No file can grow.
    FullDisk,
    /// Its wall clock is ahead by `amount_ms`.
    WrongClock,
    /// A new node joins.
    Join,
    /// The node is drained: its shards and its vote move to other nodes.
    Leave,
}

impl ServerFaultKind {
    /// Returns whether the node's process is down while the fault lasts.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::DamagedFiles | Self::OldDisk | Self::EmptyDisk)
    }

    /// Returns whether the node's process has to cooperate.
    pub fn is_injected(self) -> bool {
        matches!(
            self,
            Self::PowerLoss
                | Self::Partition
                | Self::OneWayPartition
                | Self::SlowDisk
                | Self::FullDisk
                | Self::WrongClock
        )
    }
}
