//! The simulated site: square zones in a row, and what a location says about a selected area.

use cbb_api::query::SelectionRequest;
use cbb_control_state::{NewSite, SiteMap};
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::json;

pub const SITE: &str = "warehouse";
/// Has the same map, so that a location from it would be plausible in [`SITE`].
pub const OTHER_SITE: &str = "yard";
pub const ZONES: [&str; 3] = ["dock", "aisle", "charger"];
const ZONE_WIDTH_M: f64 = 10.0;

/// What a robot's events say of its location.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reporting {
    Zone,
    Pose,
    ZoneAndPose,
}

impl Reporting {
    pub fn draw(random: &mut StdRng) -> Self {
        [Self::Zone, Self::Zone, Self::Pose, Self::ZoneAndPose][random.random_range(0..4)]
    }
}

/// The reports that are in force.
#[derive(Clone, Copy, Default)]
pub struct Location {
    pub zone: Option<&'static str>,
    pub point: Option<[f64; 2]>,
    /// The index in the truth of the last event with a pose, which reported `point`.
    pub pose_event: Option<usize>,
}

impl Location {
    /// Returns whether the robot is certainly in the area of `selection`, which has zones or a circle.
    pub fn is_in_area(&self, selection: &SelectionRequest) -> bool {
        let zone = self.zone.or(self.point.map(|[x, _]| ZONES[(x / ZONE_WIDTH_M) as usize]));
        let is_near = |([x, y], circle): ([f64; 2], cbb_api::query::Circle)| {
            (x - circle.x).hypot(y - circle.y) < circle.radius - 0.01
        };
        selection.zones.iter().any(|name| Some(name.as_str()) == zone)
            || self.point.zip(selection.near).is_some_and(is_near)
    }

    /// Returns whether the last stored pose places the robot in the area, whichever that is. `poses` has the location
    /// of each earlier pose, newest first, and whether the recorder can lack it. Such a pose can also be stored.
    pub fn is_stored_in_area(&self, poses: impl Iterator<Item = (Self, bool)>, selection: &SelectionRequest) -> bool {
        let is_in_area = |point| Self { point: self.point.and(point), ..*self }.is_in_area(selection);
        for (pose, can_be_missing) in poses {
            // A later zone replaces a pose.
            let is_inside = is_in_area(pose.point.filter(|_| pose.zone == self.zone));
            if !is_inside || !can_be_missing {
                return is_inside;
            }
        }
        is_in_area(None)
    }
}

/// Returns a point in the interior of a zone.
pub fn draw_point(zone_index: usize, random: &mut StdRng) -> [f64; 2] {
    [zone_index as f64, 0.0].map(|offset| (offset + random.random_range(0.1..0.9)) * ZONE_WIDTH_M)
}

/// Returns the site `name`, with a map that has always been in force.
pub fn describe_site(name: &str) -> NewSite {
    let draw_zone = |(index, zone)| {
        let corners = [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0)];
        let ring = corners.map(|(x, y): (usize, usize)| [index + x, y].map(|value| value as f64 * ZONE_WIDTH_M));
        json!({"type": "Feature", "properties": {"zone": zone}, "geometry": {"type": "Polygon", "coordinates": [ring]}})
    };
    let features = Vec::from_iter(ZONES.into_iter().enumerate().map(draw_zone));
    let geojson = json!({"type": "FeatureCollection", "features": features}).to_string().into();
    let map = SiteMap { since: 0, geojson, zones: ZONES.map(String::from).into(), geometry: Default::default() };
    NewSite { map: Some(map), ..NewSite::new(name) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn held_pose_proves_no_visit_after_a_pose_outside_the_area_that_can_be_stored() {
        let selection = SelectionRequest { zones: vec![ZONES[0].into()], ..SelectionRequest::new(SITE, 0, 1) };
        let [inside, outside] = [5.0, 25.0].map(|x| Location { point: Some([x, 5.0]), ..Location::default() });
        for (poses, expected) in [
            (vec![(outside, true), (inside, false)], false),
            (vec![(inside, true), (inside, false)], true),
            (vec![(inside, true), (outside, false)], false),
            (vec![(inside, false), (outside, false)], true),
            (vec![(inside, true)], false),
        ] {
            assert_eq!(poses[0].0.is_stored_in_area(poses.iter().copied(), &selection), expected);
        }
    }
}
