//! Why a query has no answer.

use cbb_evidence::EvidenceError;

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
    /// The result fits neither in the node's memory for queries nor in its temporary files.
    #[error("the result is too large, because {0}: shorten the window, select fewer robots or raise query.spill_mib")]
    TooLarge(SizeExcess),
    /// This node cannot answer now. Retry, also on another node.
    #[error("{0}")]
    Unavailable(String),
    /// The node or the site has no capacity for the query now. Retry after a delay, on any node.
    #[error("{0}")]
    Overloaded(String),
    /// A replica set changed or a replica failed during the query. The engine retries it.
    #[error("the query was interrupted: {0}")]
    Interrupted(String),
    /// Stored data failed verification.
    #[error("stored data failed verification: {0}")]
    Evidence(EvidenceError),
}

/// How a query was found to be too large.
#[derive(Debug, thiserror::Error)]
pub enum SizeExcess {
    /// It cannot fit even in an idle node.
    #[error("it reads at least {0} entries")]
    EntryCount(u64),
    /// All queries of the node together have filled its memory and files.
    #[error("{0}")]
    OutOfSpace(cbb_spill::OutOfSpace),
}

impl From<EvidenceError> for QueryError {
    fn from(error: EvidenceError) -> Self {
        match error {
            EvidenceError::OutOfSpace(cause) => Self::TooLarge(SizeExcess::OutOfSpace(cause)),
            error => Self::Evidence(error),
        }
    }
}

impl QueryError {
    pub(crate) fn from_entry_count(entry_count: u64) -> Self {
        Self::TooLarge(SizeExcess::EntryCount(entry_count))
    }

    /// Makes an error retryable if an outdated registry can have caused it.
    pub(crate) fn account_for_registry(self, is_registry_confirmed: bool) -> Self {
        use EvidenceError::{UnregisteredChain, UnregisteredKey};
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
