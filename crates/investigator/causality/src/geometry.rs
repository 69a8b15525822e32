//! Polygons and discs in site coordinates.
//!
//! The polygon predicates are exact, in integer millimetres, so that zones which share an edge do
//! not overlap and every verifier gets the same result.

use std::cmp::Ordering;

use cbb_format::BoundingBox;
use serde::{Deserialize, Serialize};

/// Two polygons with more vertices than this are compared by their bounding boxes.
const MAX_COMPARED_VERTICES: usize = 2048;
/// Exceeds every pose, and keeps the products of three coordinates within an `i128`.
const MAX_COORDINATE_MM: i64 = 1 << 37;
/// A [`BoundingBox`] holds coordinates modulo this.
const BOX_PERIOD_MM: i64 = 1 << 32;

/// `x` and `y` in millimetres.
pub type Point = [i64; 2];
/// A straight line between two points, which may be equal.
pub type Line = [Point; 2];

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

impl Circle {
    /// Returns whether any point of `bounds` is inside the disc. A pose converts into `bounds`.
    pub fn intersects(&self, bounds: BoundingBox) -> bool {
        let get_distance = |centre: f64, [minimum, maximum]: [f64; 2]| centre.max(minimum).min(maximum) - centre;
        let [x_limits, y_limits] = bounds.to_metres_near([self.x, self.y]);
        self.contains_offset([get_distance(self.x, x_limits), get_distance(self.y, y_limits)])
    }

    pub(crate) fn meets_line(&self, line: Line) -> bool {
        let [start, end] = line.map(|point| self.get_offset(point));
        let [dx, dy] = [end[0] - start[0], end[1] - start[1]];
        let (projection, squared_length) = (-(start[0] * dx + start[1] * dy), dx * dx + dy * dy);
        let fraction = projection / squared_length;
        self.contains_offset(start)
            || self.contains_offset(end)
            || (0.0 < projection
                && projection < squared_length
                && self.contains_offset([start[0] + fraction * dx, start[1] + fraction * dy]))
    }

    /// Returns how much of `polygon` is in the disc.
    pub(crate) fn measure_overlap(&self, polygon: &Polygon) -> Overlap {
        let centre = [self.x, self.y].map(|metres| (metres * 1000.0).floor() as i64);
        if polygon.rings.iter().flatten().all(|&point| self.contains_offset(self.get_offset(point))) {
            Overlap::Whole
        } else if polygon.iter_edges().any(|edge| self.meets_line(edge)) || polygon.encloses(centre) {
            Overlap::Partial
        } else {
            Overlap::Disjoint
        }
    }

    fn get_offset(&self, [x, y]: Point) -> [f64; 2] {
        [x as f64 / 1000.0 - self.x, y as f64 / 1000.0 - self.y]
    }

    fn contains_offset(&self, [dx, dy]: [f64; 2]) -> bool {
        dx * dx + dy * dy <= self.radius * self.radius
    }
}

/// How much of a zone lies in a region. The maximum combines two measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Overlap {
    Disjoint,
    /// The map lacks the zone, or the robot named none.
    Unknown,
    Partial,
    Whole,
}

/// The points that an odd number of its rings enclose, and the rings themselves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Vec<Point>>", into = "Vec<Vec<Point>>")]
pub struct Polygon {
    pub(crate) rings: Vec<Vec<Point>>,
    /// The diagonal of its bounding box.
    diagonal: Line,
}

impl TryFrom<Vec<Vec<Point>>> for Polygon {
    type Error = &'static str;

    fn try_from(rings: Vec<Vec<Point>>) -> Result<Self, Self::Error> {
        if rings.is_empty() || rings.iter().any(|ring| ring.len() < 3) {
            return Err("a polygon needs rings of at least 3 points each");
        }
        let points = || rings.iter().flatten().copied();
        if points().flatten().any(|value| !(-MAX_COORDINATE_MM..=MAX_COORDINATE_MM).contains(&value)) {
            return Err("a coordinate of a polygon exceeds 2^37 mm");
        }
        let diagonal = [i64::min, i64::max]
            .map(|choose| points().fold(rings[0][0], |a, b| [choose(a[0], b[0]), choose(a[1], b[1])]));
        Ok(Self { rings, diagonal })
    }
}

impl From<Polygon> for Vec<Vec<Point>> {
    fn from(polygon: Polygon) -> Self {
        polygon.rings
    }
}

impl Polygon {
    /// Returns the longer side of its bounding box.
    pub(crate) fn get_extent_mm(&self) -> i64 {
        let [[left, bottom], [right, top]] = self.diagonal;
        (right - left).max(top - bottom)
    }

    pub(crate) fn meets_line(&self, line: Line) -> bool {
        do_boxes_meet(self.diagonal, line)
            && (self.iter_edges().any(|edge| do_lines_meet(edge, line)) || self.encloses(line[0]))
    }

    fn meets_box(&self, bounds: BoundingBox) -> bool {
        let diagonal @ [[left, bottom], [right, top]] = get_diagonal_near(bounds, self.rings[0][0]);
        let corners = [[left, bottom], [right, bottom], [right, top], [left, top]];
        do_boxes_meet(self.diagonal, diagonal)
            && (self.rings.iter().any(|ring| do_boxes_meet([ring[0]; 2], diagonal))
                || (0..4).any(|index| self.meets_line([corners[index], corners[(index + 1) % 4]])))
    }

    /// Returns how much of the interior of `other` is in this polygon.
    pub(crate) fn measure_overlap(&self, other: &Self) -> Overlap {
        if !do_boxes_meet(self.diagonal, other.diagonal) {
            return Overlap::Disjoint;
        }
        let Some(edges) = list_sorted_edges(other, &[self]) else { return Overlap::Partial };
        let mut overlaps = iter_faces(&edges, Vec::new());
        match overlaps.next() {
            // If no edges cross, one vertical line between each two vertices meets every face.
            Some(first) if overlaps.all(|overlap| overlap == first) && !has_crossing_polygons(&edges) => first,
            _ => Overlap::Partial,
        }
    }

    /// Returns whether [`Self::measure_overlap`] is [`Overlap::Whole`]. It stops at the first face outside.
    pub(crate) fn contains_polygon(&self, other: &Self) -> bool {
        do_boxes_meet(self.diagonal, other.diagonal)
            && list_sorted_edges(other, &[self])
                .is_some_and(|edges| are_faces_inside(&edges, Vec::new()) && !has_crossing_polygons(&edges))
    }

    /// Returns whether the union of `parts` has all of this polygon, apart from slivers narrower than a millimetre.
    pub(crate) fn is_covered_by(&self, parts: &[&Self]) -> bool {
        let parts = Vec::from_iter(parts.iter().copied().filter(|part| do_boxes_meet(part.diagonal, self.diagonal)));
        let Some(edges) = list_sorted_edges(self, &parts).filter(|_| !parts.is_empty()) else { return false };
        let columns = iter_crossings(&edges).flat_map(|(earlier, later)| {
            let (line, [start, end]) = (later.line, earlier.line);
            let [start_area, end_area] = [start, end].map(|point| get_signed_area(line, point));
            let x = start[0] + (i128::from(end[0] - start[0]) * start_area / (start_area - end_area)) as i64;
            [x - 1, x, x + 1]
        });
        are_faces_inside(&edges, columns.collect())
    }

    fn iter_edges(&self) -> impl Iterator<Item = Line> {
        self.rings.iter().flat_map(|ring| (0..ring.len()).map(|index| [ring[index], ring[(index + 1) % ring.len()]]))
    }

    /// The result for a point on an edge is arbitrary.
    fn encloses(&self, point: Point) -> bool {
        let is_crossed = |&edge @ [start, end]: &Line| {
            (start[1] > point[1]) != (end[1] > point[1]) && (get_side(edge, point) > 0) == (end[1] > start[1])
        };
        self.iter_edges().filter(is_crossed).count() % 2 == 1
    }
}

/// An edge of one of several compared polygons.
#[derive(Clone, Copy)]
struct Edge {
    /// The left end is first.
    line: Line,
    /// The measured polygon has index 0.
    polygon_index: usize,
}

/// Returns the edges of `measured` and `others` by their left ends, or `None` if they are too many to compare.
fn list_sorted_edges(measured: &Polygon, others: &[&Polygon]) -> Option<Vec<Edge>> {
    let polygons = || std::iter::once(measured).chain(others.iter().copied());
    if polygons().flat_map(|polygon| &polygon.rings).map(Vec::len).sum::<usize>() > MAX_COMPARED_VERTICES {
        return None;
    }
    let mut edges = Vec::from_iter(polygons().enumerate().flat_map(|(polygon_index, polygon)| {
        polygon.iter_edges().map(move |[start, end]| Edge { line: [start.min(end), start.max(end)], polygon_index })
    }));
    edges.sort_by_key(|edge| edge.line[0][0]);
    Some(edges)
}

/// Returns the pairs of the sorted `edges` whose interiors cross.
fn iter_crossings(edges: &[Edge]) -> impl Iterator<Item = (Edge, Edge)> {
    let pairs = edges.iter().enumerate().flat_map(|(index, &edge)| {
        let later = edges[index + 1..].iter().take_while(move |other| other.line[0][0] < edge.line[1][0]);
        later.map(move |&other| (edge, other))
    });
    pairs.filter(|(edge, other)| {
        do_boxes_meet(edge.line, other.line) && compare_sides(edge.line, other.line) == [-1, -1]
    })
}

fn has_crossing_polygons(edges: &[Edge]) -> bool {
    iter_crossings(edges).any(|(edge, other)| edge.polygon_index != other.polygon_index)
}

/// Returns whether [`iter_faces`] finds a face, and all are inside.
fn are_faces_inside(edges: &[Edge], columns: Vec<i64>) -> bool {
    let mut overlaps = iter_faces(edges, columns).peekable();
    overlaps.peek().is_some() && overlaps.all(|overlap| overlap == Overlap::Whole)
}

/// Returns whether each face of the measured polygon is in the others, on a vertical line between each two
/// vertices of the sorted `edges` and `columns`.
fn iter_faces(edges: &[Edge], mut columns: Vec<i64>) -> impl Iterator<Item = Overlap> {
    columns.extend(edges.iter().flat_map(|edge| edge.line.map(|point| point[0])));
    columns.sort_unstable();
    columns.dedup();
    let polygon_count = edges.iter().map(|edge| edge.polygon_index + 1).max().unwrap_or(0);
    let (mut unvisited, mut spanning) = (edges.iter().peekable(), Vec::<&Edge>::new());
    (1..columns.len()).flat_map(move |index| {
        let (left, right) = (columns[index - 1], columns[index]);
        spanning.extend(std::iter::from_fn(|| unvisited.next_if(|edge| edge.line[0][0] <= left)));
        spanning.retain(|edge| edge.line[1][0] > left);
        let mut overlaps = Vec::new();
        if spanning.iter().all(|edge| edge.polygon_index != 0) {
            return overlaps;
        }
        let doubled_x = i128::from(left) + i128::from(right);
        let mut heights =
            Vec::from_iter(spanning.iter().map(|edge| (get_height(edge.line, doubled_x), edge.polygon_index)));
        heights.sort_by(|left, right| compare_fractions(left.0, right.0));
        let mut is_inside = vec![false; polygon_count];
        for level in heights.chunk_by(|left, right| compare_fractions(left.0, right.0).is_eq()) {
            level.iter().for_each(|&(_, polygon_index)| is_inside[polygon_index] ^= true);
            if let [true, others @ ..] = &is_inside[..] {
                overlaps.push(if others.contains(&true) { Overlap::Whole } else { Overlap::Disjoint });
            }
        }
        overlaps
    })
}

/// Returns whether a pose in `bounds`, or a line between two of them, can touch `circle` or one of `polygons`.
pub(crate) fn can_box_meet<'a>(
    bounds: BoundingBox,
    circle: Option<Circle>,
    mut polygons: impl Iterator<Item = &'a Polygon>,
) -> bool {
    // Poses on both sides of the point at which coordinates wrap have a box around everything but their line.
    let [low, high] = get_diagonal_near(bounds, [0, 0]);
    (0..2).any(|axis| high[axis] - low[axis] >= BOX_PERIOD_MM / 2)
        || circle.is_some_and(|circle| circle.intersects(bounds))
        || polygons.any(|polygon| polygon.meets_box(bounds))
}

/// Returns the diagonal of the alias of `bounds` that is nearest to `reference`.
fn get_diagonal_near(bounds: BoundingBox, reference: Point) -> Line {
    let [x, y] = bounds.to_metres_near(reference.map(|value| value as f64 / 1000.0));
    [0, 1].map(|end| [x[end], y[end]].map(|metres| (metres * 1000.0).round() as i64))
}

/// Returns whether the bounding boxes of two lines have a common point.
fn do_boxes_meet([a, b]: Line, [c, d]: Line) -> bool {
    (0..2).all(|axis| a[axis].min(b[axis]) <= c[axis].max(d[axis]) && c[axis].min(d[axis]) <= a[axis].max(b[axis]))
}

/// Returns 1 if `point` is to the left of the line, -1 if it is to the right, and 0 if it is collinear.
fn get_side(line: Line, point: Point) -> i128 {
    get_signed_area(line, point).signum()
}

/// Returns twice the area of the triangle of the line and `point`, with the sign of [`get_side`].
fn get_signed_area([start, end]: Line, point: Point) -> i128 {
    let subtract = |to: Point, axis: usize| i128::from(to[axis]) - i128::from(start[axis]);
    subtract(end, 0) * subtract(point, 1) - subtract(end, 1) * subtract(point, 0)
}

/// Returns, for each line, the product of the sides of the other line's ends.
fn compare_sides(first: Line, second: Line) -> [i128; 2] {
    [(first, second), (second, first)].map(|(line, [start, end])| get_side(line, start) * get_side(line, end))
}

fn do_lines_meet(first: Line, second: Line) -> bool {
    do_boxes_meet(first, second) && compare_sides(first, second).iter().all(|&product| product <= 0)
}

/// Returns twice the `y` at half of `doubled_x` of a line from left to right, as a numerator and a positive denominator.
fn get_height(line: Line, doubled_x: i128) -> [i128; 2] {
    let [[x0, y0], [x1, y1]] = line.map(|point| point.map(i128::from));
    [2 * y0 * (x1 - x0) + (y1 - y0) * (doubled_x - 2 * x0), x1 - x0]
}

fn compare_fractions(left: [i128; 2], right: [i128; 2]) -> Ordering {
    (left[0] * right[1]).cmp(&(right[0] * left[1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ring(left: i64, bottom: i64, right: i64, top: i64) -> Vec<Point> {
        vec![[left, bottom], [right, bottom], [right, top], [left, top]]
    }

    #[test]
    fn measures_the_overlap_of_interiors() {
        let frame = Polygon::try_from(vec![create_ring(0, 0, 90, 90), create_ring(30, 30, 60, 60)]).unwrap();
        for (ring, expected) in [
            (create_ring(90, 0, 99, 90), Overlap::Disjoint),
            (create_ring(30, 30, 60, 60), Overlap::Disjoint),
            (vec![[90, 45], [99, 0], [99, 90]], Overlap::Disjoint),
            (create_ring(0, 0, 30, 90), Overlap::Whole),
            (create_ring(0, 0, 90, 90), Overlap::Partial),
            (create_ring(-9, 10, 99, 20), Overlap::Partial),
            (
                create_ring(-MAX_COORDINATE_MM, -MAX_COORDINATE_MM, MAX_COORDINATE_MM, MAX_COORDINATE_MM),
                Overlap::Partial,
            ),
        ] {
            let polygon = vec![ring.clone()].try_into().unwrap();
            assert_eq!(frame.measure_overlap(&polygon), expected, "{ring:?}");
            assert_eq!(frame.contains_polygon(&polygon), expected == Overlap::Whole, "{ring:?}");
        }
        assert_eq!(frame.measure_overlap(&frame), Overlap::Whole);
    }

    #[test]
    fn lines_and_boxes_meet_a_polygon_at_its_edges_but_not_in_its_holes() {
        let frame = Polygon::try_from(vec![create_ring(0, 0, 90, 90), create_ring(30, 30, 60, 60)]).unwrap();
        for (line, meets_line, meets_box) in [
            ([[10, 10], [10, 10]], true, true),
            ([[90, 90], [90, 90]], true, true),
            ([[-9, 45], [99, 45]], true, true),
            ([[40, 40], [50, 50]], false, false),
            ([[80, 110], [110, 80]], false, true),
            ([[-500, -9], [999, 2000]], false, true),
        ] {
            assert_eq!(frame.meets_line(line), meets_line, "{line:?}");
            let [[min_x_mm, min_y_mm], [max_x_mm, max_y_mm]] =
                [i64::min, i64::max].map(|choose| [0, 1].map(|axis| choose(line[0][axis], line[1][axis]) as i32));
            assert_eq!(frame.meets_box(BoundingBox { min_x_mm, min_y_mm, max_x_mm, max_y_mm }), meets_box, "{line:?}");
        }
    }

    #[test]
    fn boxes_meet_a_polygon_in_utm_coordinates() {
        let dock =
            Polygon::try_from(vec![create_ring(500_000_000, 6_442_450_000, 500_009_000, 6_442_452_000)]).unwrap();
        let get_box = |y| BoundingBox::from(cbb_format::Pose::from_metres(500_001.0, y, 0.0).unwrap());
        let can_meet = |from, to| {
            can_box_meet(BoundingBox::union(Some(get_box(from)), Some(get_box(to))).unwrap(), None, [&dock].into_iter())
        };
        assert!(can_meet(6_442_451.5, 6_442_451.5) && can_meet(6_442_440.0, 6_442_460.0));
        assert!(!can_meet(6_442_460.0, 6_442_470.0));
    }
}
