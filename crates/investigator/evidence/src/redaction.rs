//! The payloads that the exporter of a bundle withholds.

use cbb_format::system::is_redactable_type;
use serde::{Deserialize, Serialize};

/// The payloads that the exporter withholds. Headers, and system entries other than schemas, are never withheld.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Redaction {
    /// Withholds the payloads of these event types.
    pub types: Vec<String>,
    /// Withholds the payloads of these robots.
    pub robots: Vec<String>,
}

impl Redaction {
    /// Returns whether the payload of an event of `robot` with `event_type` is withheld.
    #[inline]
    pub fn applies_to(&self, robot: &str, event_type: &str) -> bool {
        (self.types.iter().any(|name| name == event_type) || self.robots.iter().any(|name| name == robot))
            && is_redactable_type(event_type)
    }
}
