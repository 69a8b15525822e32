//! Locates single events for a search.

use cbb_format::Pose;

use crate::geometry::Overlap;
use crate::{EventRegion, Point, Presence, Region};

/// The poses of one robot or vehicle around an event without a pose.
#[derive(Clone, Copy, Debug, Default)]
pub struct NeighbourPoses {
    /// The last pose before the event, if it was reported in the event's zone.
    pub previous: Option<Pose>,
    /// The first pose after the event, if it was reported in the event's zone.
    pub next: Option<Pose>,
    /// Whether any pose precedes the event.
    pub has_earlier_pose: bool,
    /// Whether the evidence can lack the next pose. `next` is then `None`.
    pub is_next_unknown: bool,
}

impl Region<'_> {
    /// Like [`Self::locate_fixed`], for the machine's events. A `zone` that is only partly inside leaves them unknown.
    pub fn locate_fixed_events(&self, zone: &str, point: Option<Point>) -> Presence {
        let is_point_inside = point.is_some_and(|point| self.meets_line([point; 2]));
        match self.locate_fixed(zone, point) {
            Presence::Inside if !is_point_inside && self.measure_zone(zone) == Overlap::Partial => Presence::Unknown,
            presence => presence,
        }
    }
}

impl EventRegion {
    /// Locates an event with `zone` and `pose` as [`crate::Tracker`] locates a robot, except that a zone which is partly
    /// inside leaves it unknown. `registered` is the result of [`Region::locate_fixed_events`] for the event's machine.
    pub fn locate_event(
        &self,
        zone: &str,
        pose: Option<Pose>,
        neighbours: NeighbourPoses,
        registered: Presence,
    ) -> Presence {
        let NeighbourPoses { previous, next, has_earlier_pose, is_next_unknown } = neighbours;
        let line = previous.or(next).zip(next.or(previous)).map(|ends| <[_; 2]>::from(ends).map(Pose::get_position_mm));
        let is_between_poses = (previous.is_some() && !is_next_unknown) || (has_earlier_pose && next.is_some());
        let can_poses_exclude = self.is_drawn || !zone.is_empty();
        if self.contains_event(zone, pose) || line.is_some_and(|line| self.meets_line(line)) {
            Presence::Inside
        } else if ((pose.is_some() || is_between_poses) && can_poses_exclude) || self.excludes_zone(zone) {
            Overlap::Disjoint.into()
        } else if previous.is_some() && is_next_unknown {
            Presence::Unknown
        } else {
            registered
        }
    }
}
