//! The reasons for which a command is refused.

use serde::{Deserialize, Serialize};

/// Why a command was refused. A refused command leaves the state unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    /// The command names an object that does not exist.
    #[error("unknown {kind} {name}")]
    NotFound { kind: String, name: String },
    /// The command would create a second object with the same name or key.
    #[error("{kind} {name} already exists")]
    AlreadyExists { kind: String, name: String },
    /// A value is malformed or exceeds a limit.
    #[error("invalid {field}: {reason}")]
    Invalid { field: String, reason: String },
    /// The command is well formed, but the current state does not permit it.
    #[error("{0}")]
    Conflict(String),
    /// The eligible nodes do not span enough failure domains for a shard.
    #[error(
        "site {site} needs nodes in 3 failure domains, but {node_count} active node(s) in \
         {domain_count} domain(s) match its placement labels; add nodes in other failure domains"
    )]
    InsufficientFailureDomains { site: String, node_count: u32, domain_count: u32 },
}

impl CommandError {
    /// Builds a [`CommandError::NotFound`].
    pub fn not_found(kind: &str, name: impl ToString) -> Self {
        Self::NotFound { kind: kind.to_owned(), name: name.to_string() }
    }

    /// Builds a [`CommandError::AlreadyExists`].
    pub fn already_exists(kind: &str, name: impl ToString) -> Self {
        Self::AlreadyExists { kind: kind.to_owned(), name: name.to_string() }
    }

    /// Builds a [`CommandError::Invalid`].
    pub fn invalid(field: &str, reason: impl ToString) -> Self {
        Self::Invalid { field: field.to_owned(), reason: reason.to_string() }
    }
}
