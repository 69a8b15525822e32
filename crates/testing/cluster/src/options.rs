//! The options of a local cluster.

use std::path::PathBuf;

/// How long node processes live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until the [`LocalCluster`] is dropped or its process dies.
    Owned,
    /// Until they are stopped.
    Detached,
}

/// How to create and run a local cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `cbb` binary.
    pub executable: PathBuf,
    /// The directory of the whole cluster.
    pub directory: PathBuf,
    /// The name of a new cluster's fleet.
    pub fleet_name: String,
    /// By default three, or as many as the directory already has.
    pub node_count: Option<usize>,
    /// Merged into the `node.toml` of each node that is created.
    pub node_settings: toml::Table,
    /// By default [`Lifetime::Owned`].
    pub lifetime: Lifetime,
}

impl ClusterOptions {
    /// Returns the default options.
    pub fn new(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            fleet_name: "local".to_owned(),
            node_count: None,
            node_settings: toml::Table::new(),
            lifetime: Lifetime::Owned,
        }
    }
}
