//! Why a query has no answer.

/// A refused or failed query.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    /// The request is malformed.
    #[error("{0}")]
    InvalidInput(String),
    /// The request names a site, robot, zone or event that the cluster does not know.
    #[error("{0}")]
    NotFound(String),
    /// The answer would disclose what a robot recorded at another site than the caller's.
    #[error("the answer involves an event outside the caller's sites")]
    OutsideScope,
    /// A ticket or a section's receipt is not valid for this caller now.
    #[error("{0}")]
    InvalidTicket(&'static str),
    /// The result does not fit the node's memory limit for queries.
    #[error(
        "the result needs at least {} MiB of memory, and the limit is {} MiB: \
         shorten the window or select fewer robots",
        .required_bytes >> 20,
        .limit_bytes >> 20
    )]
    TooLarge {
        /// The estimate at which the query stopped.
        required_bytes: u64,
        /// [`QueryOptions::memory_bytes`](crate::QueryOptions::memory_bytes).
        limit_bytes: u64,
    },
    /// The result fits neither the memory limit nor slices of it, for the given cause.
    #[error(
        "the result is too large for memory, and cannot be streamed because {0}: shorten the window or select fewer robots"
    )]
    Unsliceable(String),
    /// This node cannot answer now. Retry, also on another node.
    #[error("{0}")]
    Unavailable(String),
    /// This node has no capacity for the query now. Retry on another node, or after a delay.
    #[error("{0}")]
    Overloaded(String),
    /// A replica set changed, a replica failed or memory ran short during the query. The engine retries it.
    #[error("the query was interrupted: {0}")]
    Interrupted(String),
    /// Stored data failed verification.
    #[error("stored data failed verification: {0}")]
    Evidence(#[from] cbb_evidence::EvidenceError),
}

impl QueryError {
    /// Makes an error retryable if an outdated registry can have caused it.
    pub(crate) fn account_for_registry(self, is_registry_confirmed: bool) -> Self {
        use cbb_evidence::EvidenceError::{UnregisteredChain, UnregisteredKey};
        match self {
            Self::Evidence(error @ (UnregisteredChain { .. } | UnregisteredKey { .. })) => {
                Self::Interrupted(format!("this node's registry is behind: {error}"))
            }
            Self::NotFound(message) if !is_registry_confirmed => {
                Self::Unavailable(format!("no leader confirms this node's registry, which gives: {message}"))
            }
            error => error,
        }
    }
}
