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
/// The approximate size of a name's text, in SVG units.
const CHARACTER_WIDTH: f64 = 6.5;
const LINE_HEIGHT: f64 = 12.0;
/// How far below its robot a name may be, in the order of preference.
const NAME_OFFSETS: [f64; 6] = [20.0, -12.0, 32.0, -24.0, 44.0, -36.0];

type Point = [f64; 2];

struct Trail {
    name: String,
    has_key_event: bool,
    points: Vec<Point>,
}

impl Trail {
    fn is_named(&self) -> bool {
        self.has_key_event || self.points.iter().all(|point| *point == self.points[0])
    }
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
    let mut starts = BTreeMap::from_iter(
        last_poses.map(|last_pose| ((&*last_pose.robot, last_pose.vehicle.as_deref()), convert_pose(last_pose.pose))),
    );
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
                .all(|(coordinate, end)| (MARKER_RADIUS..=end - MARKER_RADIUS).contains(coordinate))
        };
        let is_free =
            |point: &Point| markers.iter().all(|&(_, _, other)| measure_distance(*point, other) > 2.0 * MARKER_RADIUS);
        let candidates = Some(position).filter(is_inside).into_iter().chain(grid).filter(is_free);
        let marker = candidates.min_by_key(|point| measure_distance(*point, position) as u64);
        markers.push((index, position, marker.unwrap_or(position)));
    }
    markers
}

/// Returns the names of the robots with a key event, and then the names of the parked robots. Each name gets a position
/// at which it covers no other name. A name for which no such position exists is left out.
fn arrange_names<'a>(trails: &'a [Trail], viewport: &Viewport) -> Vec<(&'a str, Point)> {
    let get_width = |name: &str| name.chars().count() as f64 * CHARACTER_WIDTH;
    let mut names: Vec<(&str, Point)> = Vec::new();
    for trail in trails.iter().rev().filter(|trail| trail.is_named()) {
        let [x, y] = viewport.project(trail.points[0]);
        let is_free = |&[x, y]: &Point| {
            names.iter().all(|(other, [other_x, other_y])| {
                (y - other_y).abs() >= LINE_HEIGHT
                    || (x - other_x).abs() >= (get_width(&trail.name) + get_width(other)) / 2.0
            })
        };
        let offsets = &NAME_OFFSETS[..if trail.has_key_event { NAME_OFFSETS.len() } else { 2 }];
        let position = offsets.iter().map(|offset| [x, y + offset]).find(is_free);
        names.extend(position.map(|position| (&*trail.name, position)));
    }
    names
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
                    @if trail.is_named() {
                        @let [x, y] = viewport.project(trail.points[0]);
                        circle.start cx=(x) cy=(y) r="3" {}
                    }
                }
                @for (name, [x, y]) in arrange_names(&trails, &viewport) { text.name x=(x) y=(y) { (Untrusted(name)) } }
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
                "A name that would cover another is left out. The figure is "
                (format!("{:.0}", FIGURE_WIDTH / viewport.scale)) " m wide."
                @if !outlines.is_empty() { " Dashed outlines are from the site's map, which is not part of the evidence." }
            }
        }
    }
}
