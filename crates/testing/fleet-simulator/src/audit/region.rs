//! The geometry of a selected area. It shares no code with the recorder's.

use cbb_api::query::Circle;

use super::selection::Selection;
use crate::plan::Plan;

/// A robot must be this far inside a region, because poses and waypoints are rounded.
pub const MARGIN_M: f64 = 0.01;

/// Returns the parts of the area of `selection`, which has zones or a circle, or neither.
pub fn list_regions(plan: &Plan, selection: &Selection) -> Vec<Region> {
    let zones = &plan.sites[selection.site_index].layout.zones;
    let rectangles = selection.zone_indexes.iter().map(|&index| Region::Rectangle(zones[index].bounds));
    rectangles.chain(selection.near.map(Region::Disc)).collect()
}

/// A convex part of a selected area, in metres.
#[derive(Clone, Copy, Debug)]
pub enum Region {
    /// A zone: `[min_x, min_y, max_x, max_y]`.
    Rectangle([f64; 4]),
    /// The circle of a `near` selection.
    Disc(Circle),
}

impl Region {
    /// Returns the region without a border of `margin_m`.
    pub fn shrink(self, margin_m: f64) -> Self {
        match self {
            Self::Rectangle([x0, y0, x1, y1]) => {
                Self::Rectangle([x0 + margin_m, y0 + margin_m, x1 - margin_m, y1 - margin_m])
            }
            Self::Disc(circle) => Self::Disc(Circle { radius: circle.radius - margin_m, ..circle }),
        }
    }

    /// Returns whether a point of the line from `start` to `end` lies in the region.
    pub fn intersects_line(self, [start, end]: [[f64; 2]; 2]) -> bool {
        let [dx, dy] = [0, 1].map(|axis| end[axis] - start[axis]);
        match self {
            Self::Rectangle(bounds @ [x0, y0, x1, y1]) => {
                let line_bounds =
                    [start[0].min(end[0]), start[1].min(end[1]), start[0].max(end[0]), start[1].max(end[1])];
                let sides =
                    [[x0, y0], [x0, y1], [x1, y0], [x1, y1]].map(|[x, y]| dx * (y - start[1]) - dy * (x - start[0]));
                Self::Rectangle(bounds).intersects_rectangle(line_bounds)
                    && sides.iter().any(|&side| side <= 0.0)
                    && sides.iter().any(|&side| side >= 0.0)
            }
            Self::Disc(Circle { x, y, radius }) => {
                let projection =
                    ((x - start[0]) * dx + (y - start[1]) * dy) / (dx * dx + dy * dy).max(f64::MIN_POSITIVE);
                let progress = projection.clamp(0.0, 1.0);
                (start[0] + dx * progress - x).hypot(start[1] + dy * progress - y) <= radius
            }
        }
    }

    /// Returns whether a point of the rectangle lies in the region.
    pub fn intersects_rectangle(self, [x0, y0, x1, y1]: [f64; 4]) -> bool {
        match self {
            Self::Rectangle(own) => own[0] <= x1 && x0 <= own[2] && own[1] <= y1 && y0 <= own[3],
            Self::Disc(Circle { x, y, radius }) => (x.clamp(x0, x1) - x).hypot(y.clamp(y0, y1) - y) <= radius,
        }
    }

    /// Returns whether the whole rectangle lies in the region.
    pub fn contains_rectangle(self, [x0, y0, x1, y1]: [f64; 4]) -> bool {
        [[x0, y0], [x0, y1], [x1, y0], [x1, y1]].into_iter().all(|[x, y]| self.intersects_rectangle([x, y, x, y]))
    }
}
