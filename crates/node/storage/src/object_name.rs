//! The name of an object of the cold tier.

use serde::{Deserialize, Serialize};

/// Identifies one immutable object.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectName {
    pub path: String,
    /// In a versioned bucket, reads name the version, so a later overwrite or deletion hides nothing.
    pub version: Option<String>,
}

impl ObjectName {
    /// Names the current version of the object at `path`.
    pub fn new_current(path: &str) -> Self {
        Self { path: path.to_owned(), version: None }
    }
}
