//! Decides whether a robot was in a zone or within a radius during a window.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{EntryTime, Interval, Window};

/// A disc in site coordinates, in metres.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Circle {
    /// X coordinate of the centre.
    pub x: f64,
    /// Y coordinate of the centre.
    pub y: f64,
    /// Radius; the boundary is inside.
    pub radius: f64,
}

/// An axis-aligned bounding box in site coordinates, in metres.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bounds {
    /// Smallest X coordinate.
    pub min_x: f64,
    /// Smallest Y coordinate.
    pub min_y: f64,
    /// Largest X coordinate.
    pub max_x: f64,
    /// Largest Y coordinate.
    pub max_y: f64,
}

impl Circle {
    /// Returns whether the point is inside the disc.
    pub fn contains(&self, x: f64, y: f64) -> bool {
        let (dx, dy) = (x - self.x, y - self.y);
        dx * dx + dy * dy <= self.radius * self.radius
    }

    /// Returns whether any point of `bounds` is inside the disc.
    pub fn intersects(&self, bounds: &Bounds) -> bool {
        self.contains(
            self.x.max(bounds.min_x).min(bounds.max_x),
            self.y.max(bounds.min_y).min(bounds.max_y),
        )
    }
}

/// The spatial condition of a selection. A robot must meet each part that is set.
#[derive(Clone, Copy, Debug)]
pub struct Area<'a> {
    /// The robot was in any of these zones. Empty means no condition.
    pub zones: &'a [String],
    /// The robot had a pose inside this disc.
    pub circle: Option<Circle>,
}

impl Area<'_> {
    /// Returns whether the area selects every robot.
    pub fn is_unrestricted(&self) -> bool {
        self.zones.is_empty() && self.circle.is_none()
    }

    /// Returns whether `zone` is one of the listed zones.
    pub fn lists_zone(&self, zone: &str) -> bool {
        self.zones.iter().any(|listed| listed == zone)
    }
}

/// Returns the indexes of the entries whose zone can have been in force during `window`.
///
/// An entry's zone is in force until the next entry, so the range starts at the last entry that is
/// certainly before the window. Both bounds of `times` must be non-decreasing.
pub fn find_presence_range(times: &[EntryTime], window: Window) -> Range<usize> {
    let before_count = times.partition_point(|time| time.interval.is_before(window));
    let end = times.partition_point(|time| !time.interval.is_after(window));
    before_count.saturating_sub(1).min(end)..end
}

/// Consecutive entries in one zone, as a seal at their end states them.
#[derive(Clone, Copy, Debug)]
pub struct Stay<'a> {
    /// Sequence of the first entry in the zone.
    pub first_sequence: u64,
    /// Sequence of the sealed entry.
    pub last_sequence: u64,
    /// Bounds on the time of the first entry.
    pub first_time: Interval,
    /// Bounds on the time of the sealed entry.
    pub last_time: Interval,
    /// The zone; empty if the robot has named none.
    pub zone: &'a str,
    /// Bounding box of the poses of these entries.
    pub bounds: Option<Bounds>,
}

/// Returns whether `stays` are contiguous, span all of `window`, and are all outside `area`.
pub fn proves_absence(stays: &[Stay<'_>], window: Window, area: &Area<'_>) -> bool {
    let (Some(first), Some(last)) = (stays.first(), stays.last()) else {
        return false;
    };
    let is_contiguous = stays
        .windows(2)
        .all(|pair| pair[0].last_sequence.checked_add(1) == Some(pair[1].first_sequence));
    let spans_window = (first.first_sequence == 0 || first.first_time.is_before(window))
        && last.last_time.is_after(window);
    let is_outside_zones =
        !area.zones.is_empty() && !stays.iter().any(|stay| area.lists_zone(stay.zone));
    let is_outside_circle = area.circle.is_some_and(|circle| {
        !stays
            .iter()
            .filter_map(|stay| stay.bounds)
            .any(|bounds| circle.intersects(&bounds))
    });
    is_contiguous && spans_window && (is_outside_zones || is_outside_circle)
}
