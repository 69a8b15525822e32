//! Where a robot really was, and which of those positions it reported as poses.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::event_log::EventId;

/// Longest time between two stored poses of one leg, unless the robot reports none in between.
const MAX_POSE_INTERVAL_NS: i64 = 1_000_000_000;

/// A robot's position at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Waypoint {
    /// The true time for which it was scheduled.
    pub time_ns: i64,
    /// Index of the site.
    pub site_index: u32,
    /// Coordinates in metres.
    pub point: [f32; 2],
}

/// A robot's path, which is straight and has a constant speed along each leg.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Track {
    /// The ends of all legs, and the latest position.
    pub path: Vec<Waypoint>,
    /// The reported poses. Those that are omitted lie on the line between their neighbours.
    pub poses: Vec<(Waypoint, EventId)>,
    /// The time of the first pose, and the number of events before it.
    pub first_pose: Option<(i64, u64)>,
    /// The longest time by which an event was recorded after its waypoint's time.
    pub max_lag_ns: i64,
    /// Number of elements of `path` before the current leg's latest position.
    corner_count: usize,
    /// Number of elements of `poses` before the current leg.
    earlier_pose_count: usize,
}

impl Track {
    /// Starts a leg at `corner`. The previous leg's latest position is kept.
    pub fn start_leg(&mut self, corner: Waypoint) {
        self.path.push(corner);
        (self.corner_count, self.earlier_pose_count) = (self.path.len(), self.poses.len());
    }

    /// Extends the current leg to `waypoint`, where an event was recorded at the true time `time_ns`.
    pub fn extend_leg(&mut self, waypoint: Waypoint, time_ns: i64) {
        self.path.truncate(self.corner_count);
        self.path.push(waypoint);
        self.max_lag_ns = self.max_lag_ns.max(time_ns - waypoint.time_ns);
    }

    /// Adds the pose that the event `id`, with the index `event_index`, has reported.
    pub fn add_pose(&mut self, waypoint: Waypoint, id: EventId, event_index: u64) {
        self.first_pose.get_or_insert((waypoint.time_ns, event_index));
        if let [.., (previous, _), _] = self.poses[self.earlier_pose_count..]
            && waypoint.time_ns - previous.time_ns < MAX_POSE_INTERVAL_NS
        {
            self.poses.pop();
        }
        self.poses.push((waypoint, id));
    }

    /// Iterates over the straight lines that the robot drove in a site during `times_ns`. It stands
    /// still after its last waypoint in the site.
    pub fn iter_lines(&self, site_index: usize, times_ns: RangeInclusive<i64>) -> impl Iterator<Item = [[f64; 2]; 2]> {
        let indexes = find_overlapping(&self.path, &times_ns, |waypoint| waypoint.time_ns);
        indexes.filter(move |&index| self.path[index].site_index as usize == site_index).map(move |index| {
            let start = self.path[index];
            let end = self.path.get(index + 1).filter(|end| end.site_index == start.site_index).unwrap_or(&start);
            [times_ns.start(), times_ns.end()].map(|time_ns| {
                let duration_ns = (end.time_ns - start.time_ns).max(1) as f64;
                let progress = (time_ns.saturating_sub(start.time_ns) as f64 / duration_ns).clamp(0.0, 1.0);
                [0, 1]
                    .map(|axis| f64::from(start.point[axis]) * (1.0 - progress) + f64::from(end.point[axis]) * progress)
            })
        })
    }
}

/// Returns the indexes of the `items` that are in force during `times_ns`. Each is in force until the next.
pub fn find_overlapping<T>(
    items: &[T],
    times_ns: &RangeInclusive<i64>,
    get_time_ns: impl Fn(&T) -> i64,
) -> std::ops::Range<usize> {
    let count_until = |time_ns: &i64| items.partition_point(|item| get_time_ns(item) <= *time_ns);
    if times_ns.is_empty() {
        0..0
    } else {
        count_until(times_ns.start()).saturating_sub(1)..count_until(times_ns.end())
    }
}
