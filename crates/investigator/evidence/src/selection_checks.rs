//! Finds the names in a selection that match nothing, and so are probably mistyped.

use crate::selection::{Selection, SelectionError};
use crate::{Answer, DecodedRobot};

impl Answer {
    /// Checks that the evidence names each of `zones`. Every robot would be outside a mistyped one.
    pub fn check_zone_names(&self, zones: &[String]) -> Result<(), SelectionError> {
        let is_known = |zone: &String| {
            let normalized_zone = cbb_causality::normalize_zone_name(zone);
            let is_zone = |name: &str| cbb_causality::normalize_zone_name(name) == normalized_zone;
            let has_zone = |robot: &DecodedRobot| {
                robot.record.fixed_locations.iter().any(|location| is_zone(&location.zone))
                    || robot.list_standalone_seals().any(|seal| is_zone(&seal.body.zone))
                    || robot
                        .segments
                        .iter()
                        .flat_map(|segment| segment.decoded.iter_entries())
                        .any(|entry| is_zone(entry.zone()))
            };
            let drawn_zones = self.header.maps.iter().flat_map(|map| map.get_zones().keys());
            self.header.selection.zones.iter().chain(drawn_zones).any(|name| is_zone(name))
                || self.robots.iter().any(has_zone)
        };
        zones.iter().find(|zone| !is_known(zone)).map_or(Ok(()), |zone| Err(SelectionError::UnknownZone(zone.clone())))
    }
}

impl Selection {
    /// Returns those of `types` that no loaded entry of `robots` has.
    pub fn list_absent_types(&self, robots: &[DecodedRobot]) -> Vec<String> {
        self.types.iter().filter(|name| !robots.iter().any(|robot| robot.has_event_type(name))).cloned().collect()
    }
}
