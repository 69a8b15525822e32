//! Why a run could not be carried out. A run that completes reports violations instead.

use crate::scenario::ScenarioError;

/// A failure to set up or coordinate a run.
#[derive(Debug, thiserror::Error)]
pub enum SimError {
    /// The scenario is unreadable or invalid.
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    /// The cluster refused or failed a set-up request.
    #[error(transparent)]
    Api(#[from] cbb_api::ApiError),
    /// The local cluster could not be started or controlled.
    #[error(transparent)]
    Cluster(#[from] cbb_cluster::ClusterError),
    /// The robot library failed.
    #[error(transparent)]
    Client(#[from] cbb_client::ClientError),
    /// A connection between partitions failed.
    #[error("cannot coordinate with {peer}: {cause}")]
    Coordination {
        /// The other partition or its address.
        peer: String,
        /// What went wrong.
        cause: std::io::Error,
    },
    /// A local resource failed.
    #[error("cannot {action}: {cause}")]
    Io {
        /// What was attempted.
        action: String,
        /// What went wrong.
        cause: std::io::Error,
    },
    /// The cluster made no progress during set-up.
    #[error("{0}")]
    Stalled(String),
}

impl SimError {
    pub(crate) fn from_io(action: impl Into<String>) -> impl FnOnce(std::io::Error) -> Self {
        move |cause| Self::Io { action: action.into(), cause }
    }
}
