//! The robots' paths during the window, on the site's zones.

use std::collections::BTreeMap;
use std::fmt::Write;

use cbb_evidence::Event;
use cbb_format::Pose;
use maud::{Markup, html};
use serde::Deserialize;
use serde_json::Value;

use super::order_figure::{FIGURE_WIDTH, MARKER_RADIUS, render_marker};
use super::text::{Untrusted, format_actor, name_actor};
use crate::graph::Graph;
use crate::tracks::{TrackKey, group_by_track};

const FIGURE_HEIGHT: f64 = 380.0;
/// The space around the paths that the figure is fitted to, in metres.
const MARGIN_M: f64 = 3.0;
/// Points of a path that are closer than this, in SVG units, are merged.
const MIN_STEP: f64 = 2.0;

type Point = [f64; 2];

struct Trail {
    name: String,
    has_key_event: bool,
    points: Vec<Point>,
}

/// Maps metres to SVG units, with y upwards.
struct Viewport {
    center: Point,
    scale: f64,
}

impl Viewport {
    fn fit(points: impl Iterator<Item = Point> + Clone) -> Self {
        let [(min_x, max_x), (min_y, max_y)] = [0, 1].map(|axis| {
            let values = points.clone().map(|point| point[axis]);
            (values.clone().fold(f64::MAX, f64::min) - MARGIN_M, values.fold(f64::MIN, f64::max) + MARGIN_M)
        });
        let scale = (FIGURE_WIDTH / (max_x - min_x)).min(FIGURE_HEIGHT / (max_y - min_y));
        Self { center: [min_x.midpoint(max_x), min_y.midpoint(max_y)], scale }
    }

    fn project(&self, [x, y]: Point) -> Point {
        let Self { center: [center_x, center_y], scale } = self;
        [FIGURE_WIDTH / 2.0 + (x - center_x) * scale, FIGURE_HEIGHT / 2.0 - (y - center_y) * scale].map(f64::round)
    }

    /// Returns the value of an SVG `points` attribute.
    fn format_points(&self, points: &[Point]) -> String {
        let mut projected: Vec<Point> = points.iter().map(|&point| self.project(point)).collect();
        projected.dedup_by(|point, previous| measure_distance(*point, *previous) < MIN_STEP);
        projected.iter().fold(String::new(), |mut text, [x, y]| {
            let _ = write!(text, "{x},{y} ");
            text
        })
    }
}

fn measure_distance(first: Point, second: Point) -> f64 {
    (first[0] - second[0]).hypot(first[1] - second[1])
}

fn get_position(event: &Event<'_>) -> Option<Point> {
    event.pose().map(convert_pose)
}

fn convert_pose(pose: Pose) -> Point {
    let (x, y, _) = pose.to_metres();
    [x, y]
}

/// Returns the path of each track. It starts at the last pose before the window, which is all that a parked robot has.
fn list_trails(graph: &Graph<'_>, key_events: &[Event<'_>]) -> Vec<Trail> {
    let last_poses = graph.answer.get_summary().last_poses.iter();
    let mut starts =
        BTreeMap::from_iter(last_poses.map(|it| ((&*it.robot, it.vehicle.as_deref()), convert_pose(it.pose))));
    let mut trails = Vec::from_iter(group_by_track(graph).into_iter().map(|(key, ids)| {
        let events = ids.iter().map(|&id| graph.answer.get_event_by_id(id)).filter(|event| !event.is_context());
        let first = graph.answer.get_event_by_id(ids[0]);
        let start = starts.remove(&(first.robot(), key.observed_subject));
        Trail {
            name: name_actor(&first),
            has_key_event: key_events.iter().any(|event| TrackKey::new(event) == key),
            points: start.into_iter().chain(events.filter_map(|event| get_position(&event))).collect(),
        }
    }));
    trails.extend(starts.into_iter().map(|((robot, vehicle), start)| Trail {
        name: format_actor(robot, vehicle),
        has_key_event: false,
        points: vec![start],
    }));
    trails.retain(|trail| !trail.points.is_empty());
    trails
}

/// Appends each list of positions in the GeoJSON `coordinates`, at any depth.
fn collect_outlines(coordinates: &Value, outlines: &mut Vec<Vec<Point>>) {
    match Vec::<Vec<f64>>::deserialize(coordinates) {
        Ok(positions) => {
            outlines.push(positions.iter().filter_map(|position| position.first_chunk().copied()).collect())
        }
        Err(_) => coordinates.as_array().into_iter().flatten().for_each(|part| collect_outlines(part, outlines)),
    }
}

/// Returns each key event's index and position, and the nearest position in the figure that no other marker has.
fn arrange_markers(key_events: &[Event<'_>], viewport: &Viewport) -> Vec<(usize, Point, Point)> {
    let mut markers: Vec<(usize, Point, Point)> = Vec::new();
    for (index, event) in key_events.iter().enumerate() {
        let Some(position) = get_position(event).map(|point| viewport.project(point)) else { continue };
        let list_steps = |length: f64| (1..(length / MARKER_RADIUS) as u32).map(|step| f64::from(step) * MARKER_RADIUS);
        let grid = list_steps(FIGURE_HEIGHT).flat_map(|y| list_steps(FIGURE_WIDTH).map(move |x| [x, y]));
        let is_inside = |[x, y]: &Point| {
            [(*x, FIGURE_WIDTH), (*y, FIGURE_HEIGHT)]
                .iter()
                .all(|(it, end)| (MARKER_RADIUS..=end - MARKER_RADIUS).contains(it))
        };
        let is_free =
            |point: &Point| markers.iter().all(|&(_, _, other)| measure_distance(*point, other) > 2.0 * MARKER_RADIUS);
        let candidates = Some(position).filter(is_inside).into_iter().chain(grid).filter(is_free);
        let marker = candidates.min_by_key(|point| measure_distance(*point, position) as u64);
        markers.push((index, position, marker.unwrap_or(position)));
    }
    markers
}

/// Returns nothing if no robot has a pose.
pub fn render_figure(graph: &Graph<'_>, key_events: &[Event<'_>], map: Option<&Value>) -> Markup {
    let mut trails = list_trails(graph, key_events);
    trails.sort_by_key(|trail| trail.has_key_event);
    let Some(&Trail { has_key_event: is_focused, .. }) = trails.last() else {
        return html! {};
    };
    let fitted = trails.iter().filter(|trail| trail.has_key_event == is_focused);
    let viewport = Viewport::fit(fitted.flat_map(|trail| trail.points.iter().copied()));
    let mut outlines = Vec::new();
    for feature in map.and_then(|map| map["features"].as_array()).into_iter().flatten() {
        collect_outlines(&feature["geometry"]["coordinates"], &mut outlines);
    }
    html! {
        figure {
            svg viewBox=(format!("0 0 {FIGURE_WIDTH} {FIGURE_HEIGHT}")) role="img" aria-label="Paths of the robots" {
                @for outline in &outlines { polyline.zone points=(viewport.format_points(outline)) {} }
                @for trail in &trails {
                    polyline.trail.key[trail.has_key_event] points=(viewport.format_points(&trail.points)) {}
                    @if trail.has_key_event || trail.points.iter().all(|point| *point == trail.points[0]) {
                        @let [x, y] = viewport.project(trail.points[0]);
                        circle.start cx=(x) cy=(y) r="3" {}
                        text.name x=(x) y=(y + 20.0) { (Untrusted(&trail.name)) }
                    }
                }
                @for (index, [x, y], marker) in arrange_markers(key_events, &viewport).into_iter().rev() {
                    line.leader x1=(x) y1=(y) x2=(marker[0]) y2=(marker[1]) {}
                    (render_marker(index, &key_events[index], marker))
                }
            }
            figcaption {
                strong { "Reported positions. " }
                "A robot with a key event is drawn bold and named where its path starts. "
                @if graph.answer.get_header().selection.types.is_empty() {
                    "One that reported no movement is named at its last pose, which can be from before the window. "
                } @else {
                    "The question omits the poses of other event types, so any robot can have moved without a path here. "
                }
                "The figure is "
                (format!("{:.0}", FIGURE_WIDTH / viewport.scale)) " m wide."
                @if !outlines.is_empty() { " Dashed outlines are from the site's map, which is not part of the evidence." }
            }
        }
    }
}
