//! Errors of a local cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

/// A local cluster could not be created, started or controlled.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// The directory holds no cluster.
    #[error("{0} holds no cluster; create one with `cbb cluster start --data-dir DIR`")]
    NotFound(PathBuf),
    /// The requested number of nodes is unusable.
    #[error(
        "node count is {requested}, expected {minimum} to {maximum}: data has three replicas, and starting never removes a node"
    )]
    NodeCount {
        /// The requested count.
        requested: usize,
        /// Three, or the number of existing nodes.
        minimum: usize,
        /// The limit for one machine.
        maximum: usize,
    },
    /// A file operation failed.
    #[error("cannot access {path}: {cause}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        cause: std::io::Error,
    },
    /// Every port that was tried is in use.
    #[error("no free loopback ports after {0} attempts")]
    NoFreePorts(usize),
    /// The node has no process.
    #[error("{0} is not running")]
    NotRunning(String),
    /// The node's process ended while it was expected to start.
    #[error("{name} exited; the end of {log_path} is:\n{log_tail}")]
    Exited {
        /// The node's name.
        name: String,
        /// Its log file.
        log_path: PathBuf,
        /// The last lines of the log.
        log_tail: String,
    },
    /// The node runs, but did not reach the expected state in time.
    #[error("{name} is not {expected_state} after {timeout:?}; see {log_path}")]
    Timeout {
        /// The node's name.
        name: String,
        /// The state that was awaited.
        expected_state: &'static str,
        /// How long it was awaited.
        timeout: Duration,
        /// Its log file.
        log_path: PathBuf,
    },
    /// A `node.toml` is invalid.
    #[error(transparent)]
    NodeConfig(#[from] cbb_server::config::NodeConfigError),
    /// `client.toml` is invalid.
    #[error(transparent)]
    ClientConfig(#[from] cbb_api::ConfigError),
    /// Creating the cluster or joining it failed.
    #[error(transparent)]
    Bootstrap(#[from] cbb_server::bootstrap::BootstrapError),
    /// An API call failed.
    #[error(transparent)]
    Api(#[from] cbb_api::ApiError),
}

/// Returns a function that attaches `path` to an I/O error.
pub(crate) fn attach_path<E: Into<std::io::Error>>(path: &Path) -> impl Fn(E) -> ClusterError {
    move |cause| ClusterError::Io { path: path.to_owned(), cause: cause.into() }
}
