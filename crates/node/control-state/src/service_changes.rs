//! The suspensions and resumptions of robots.

use serde::{Deserialize, Serialize};

/// A suspension or a resumption of a robot. It is in force until the next one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceChange {
    /// When it was registered.
    pub since: i64,
    /// Whether the robot is out of service from then on.
    pub is_suspended: bool,
    /// The user who registered it.
    pub changed_by: String,
}
