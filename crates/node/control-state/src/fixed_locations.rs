//! The registered locations of machines that do not move, and so report none.

use cbb_causality::Point;
use serde::{Deserialize, Serialize};

/// Where a machine is from some time on. With neither a zone nor a point, it ends the previous location.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixedLocation {
    /// When it was registered.
    pub since: i64,
    /// Its zone, or the empty name.
    pub zone: String,
    /// Its position.
    pub point: Option<Point>,
}

/// Returns the union of `own` and `other`, oldest first. At an equal `since`, that of `own` is in force.
pub(crate) fn merge_locations(own: &[FixedLocation], other: &[FixedLocation]) -> Vec<FixedLocation> {
    let mut locations = Vec::from_iter(other.iter().filter(|location| !own.contains(location)).chain(own).cloned());
    locations.sort_by_key(|location| location.since);
    locations
}
