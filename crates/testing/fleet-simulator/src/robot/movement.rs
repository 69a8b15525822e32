//! A robot's movement: it drives through adjacent zones to a destination, dwells there, and repeats.

use rand::rngs::SmallRng;

use crate::plan::site::SiteLayout;
use crate::scenario::seconds_to_ns;
use crate::scenario::settings::MovementSettings;

/// Slowest driving speed; it keeps leg durations finite.
const MIN_SPEED_M_S: f64 = 0.01;
/// Shortest leg; it bounds the number of legs per second.
const MIN_LEG_NS: i64 = 1_000_000;

/// A position and direction in a site.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    /// Index of the zone that contains the robot.
    pub zone_index: usize,
    /// Coordinates in metres.
    pub point: [f64; 2],
    /// Direction in radians.
    pub heading: f64,
}

/// One straight leg, or a dwell if both ends are equal.
pub struct Movement {
    start: Position,
    end_zone_index: usize,
    end_point: [f64; 2],
    start_time_ns: i64,
    end_time_ns: i64,
    destination_zone_index: usize,
    speed_m_s: f64,
    /// The run time and the point at which each leg started, since [`Self::drain_corners`].
    corners: Vec<(i64, [f64; 2])>,
}

impl Movement {
    /// Puts a robot into `layout` at `now_ns`.
    pub fn new(layout: &SiteLayout, settings: &MovementSettings, now_ns: i64, rng: &mut SmallRng) -> Self {
        let named_zone_index = settings.start_zone.as_deref().and_then(|name| layout.find_zone(name));
        let zone_index = named_zone_index.unwrap_or_else(|| layout.choose_zone(rng));
        let point = layout.zones[zone_index].choose_point(rng);
        Self {
            start: Position { zone_index, point, heading: 0.0 },
            end_zone_index: zone_index,
            end_point: point,
            start_time_ns: now_ns,
            end_time_ns: now_ns + settings.dwell_s.sample_seconds_as_ns(rng).max(MIN_LEG_NS),
            destination_zone_index: zone_index,
            speed_m_s: 0.0,
            corners: vec![(now_ns, point)],
        }
    }

    /// Returns the position at `now_ns`, which must not decrease between calls.
    pub fn advance(
        &mut self,
        layout: &SiteLayout,
        settings: &MovementSettings,
        now_ns: i64,
        rng: &mut SmallRng,
    ) -> Position {
        while settings.mobile && now_ns >= self.end_time_ns {
            self.start_next_leg(layout, settings, rng);
        }
        let progress = ((now_ns - self.start_time_ns) as f64 / (self.end_time_ns - self.start_time_ns) as f64).min(1.0);
        let interpolate =
            |axis: usize| self.start.point[axis] + (self.end_point[axis] - self.start.point[axis]) * progress;
        let point = [interpolate(0), interpolate(1)];
        let has_entered = layout.zones[self.end_zone_index].contains(point);
        let zone_index = if has_entered { self.end_zone_index } else { self.start.zone_index };
        Position { zone_index, point, heading: self.start.heading }
    }

    /// Removes and returns the run time and the point of each start of a leg.
    pub fn drain_corners(&mut self) -> impl Iterator<Item = (i64, [f64; 2])> {
        self.corners.drain(..)
    }

    fn start_next_leg(&mut self, layout: &SiteLayout, settings: &MovementSettings, rng: &mut SmallRng) {
        let was_driving = self.start.point != self.end_point;
        self.start = Position { zone_index: self.end_zone_index, point: self.end_point, ..self.start };
        self.start_time_ns = self.end_time_ns;
        self.corners.push((self.start_time_ns, self.start.point));
        if self.end_zone_index == self.destination_zone_index {
            if was_driving {
                self.end_time_ns += settings.dwell_s.sample_seconds_as_ns(rng).max(MIN_LEG_NS);
                return;
            }
            self.destination_zone_index = layout.choose_zone(rng);
            self.speed_m_s = settings.speed_m_s.sample(rng).max(MIN_SPEED_M_S);
        }
        self.end_zone_index = layout.get_next_zone(self.start.zone_index, self.destination_zone_index);
        if self.end_zone_index == self.start.zone_index {
            self.destination_zone_index = self.end_zone_index;
        }
        self.end_point = layout.zones[self.end_zone_index].choose_point(rng);
        let [dx, dy] = [0, 1].map(|axis| self.end_point[axis] - self.start.point[axis]);
        self.start.heading = dy.atan2(dx);
        self.end_time_ns += seconds_to_ns(dx.hypot(dy) / self.speed_m_s).max(MIN_LEG_NS);
    }
}
