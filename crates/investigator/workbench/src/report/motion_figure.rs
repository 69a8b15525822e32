//! Plots the parties' speeds and the distance between them, from their poses.

use std::collections::BTreeMap;
use std::fmt::Write;

use cbb_format::NANOSECONDS_PER_SECOND;
use maud::{Markup, html};

use super::order_figure::FIGURE_WIDTH;
use super::text::Untrusted;
use crate::graph::Graph;

/// The plotted period, in seconds from the focus, and the step between its points.
const START_S: f64 = -15.0;
const END_S: f64 = 5.0;
const STEP_S: f64 = 0.1;
/// A speed is the mean over this period, since the poses' times are uncertain by milliseconds.
const SPEED_PERIOD_NS: i64 = 400_000_000;
/// Across a longer pause, nothing shows where a robot was, unless both poses are equal.
const MAX_POSE_GAP_NS: i64 = 2 * NANOSECONDS_PER_SECOND;
/// About the distance between the centres of two robots that touch.
const STALE_POSE_PENALTY_M: f64 = 2.0;
const PLOT_HEIGHT: f64 = 110.0;
const AXIS_WIDTH: f64 = 50.0;
const MARGIN: f64 = 22.0;

type Point = [f64; 2];

fn measure_distance(first: Point, second: Point) -> f64 {
    (first[0] - second[0]).hypot(first[1] - second[1])
}

/// The signed poses of each robot or vehicle, in the order of time. A fork leaves a robot's motion in doubt.
pub struct Motions<'a> {
    poses: BTreeMap<&'a str, Vec<(i64, Point)>>,
    /// The last position of each before the window, which is all that a parked robot has.
    start_positions: BTreeMap<&'a str, Point>,
}

/// The robot that is nearest to another one.
pub struct NearestRobot<'a> {
    pub name: &'a str,
    pub distance_m: f64,
    /// Whether its position is that of a pose from over [`MAX_POSE_GAP_NS`] earlier.
    pub is_stale: bool,
}

impl<'a> Motions<'a> {
    pub fn new(graph: &Graph<'a>) -> Self {
        let mut motions = BTreeMap::<_, Vec<_>>::new();
        for event in graph.iter_events().filter(|event| event.is_listed() && !event.is_context()) {
            let is_trusted = !(event.is_forked() || event.is_unsealed() || event.is_after_revocation());
            if let Some((x, y, _)) = event.pose().filter(|_| is_trusted).map(|pose| pose.to_metres()) {
                let actor = event.get_vehicle().unwrap_or(event.robot());
                motions.entry(actor).or_default().push((graph.get_time(event.id()), [x, y]));
            }
        }
        motions.values_mut().for_each(|poses| poses.sort_by_key(|(time, _)| *time));
        let start_positions = graph.answer.get_summary().last_poses.iter().map(|last| {
            let (x, y, _) = last.pose.to_metres();
            (last.vehicle.as_deref().unwrap_or(&last.robot), [x, y])
        });
        Self { poses: motions, start_positions: start_positions.collect() }
    }

    /// Returns the position of `name` at `time`, between two of its poses.
    fn interpolate(&self, name: &str, time: i64) -> Option<Point> {
        let poses = self.poses.get(name)?;
        let index = poses.partition_point(|(pose_time, _)| *pose_time < time);
        let (end_time, end) = *poses.get(index)?;
        let (start_time, start) = *poses.get(if end_time == time { index } else { index.checked_sub(1)? })?;
        let fraction = time.abs_diff(start_time) as f64 / end_time.abs_diff(start_time).max(1) as f64;
        (end_time.saturating_sub(start_time) <= MAX_POSE_GAP_NS || start == end)
            .then(|| [0, 1].map(|axis| start[axis] + fraction * (end[axis] - start[axis])))
    }

    /// Returns the position of `name` at `time`, or its pose from just before if none follows, as after a crash.
    fn locate(&self, name: &str, time: i64) -> Option<Point> {
        let recent_pose = || {
            self.poses.get(name)?.last().filter(|(last, _)| (0..=MAX_POSE_GAP_NS).contains(&time.saturating_sub(*last)))
        };
        self.interpolate(name, time).or_else(|| recent_pose().map(|(_, point)| *point))
    }

    /// Returns the last position that `name` has reported by `time`, however old.
    fn find_last_position(&self, name: &str, time: i64) -> Option<Point> {
        let last_pose = self.poses.get(name).and_then(|poses| poses.iter().rfind(|(pose_time, _)| *pose_time <= time));
        last_pose.map(|(_, point)| *point).or_else(|| self.start_positions.get(name).copied())
    }

    /// Returns the robot that is nearest to `name` at `time`. One with a stale pose can be parked or can have left,
    /// so it must be nearer than the others by [`STALE_POSE_PENALTY_M`].
    pub fn find_nearest(&self, name: &str, time: i64) -> Option<NearestRobot<'a>> {
        let position = self.locate(name, time)?;
        let others = self.poses.keys().chain(self.start_positions.keys()).filter(|other| **other != name);
        let candidates = others.filter_map(|other| {
            let current = self.locate(other, time);
            let distance_m = measure_distance(position, current.or_else(|| self.find_last_position(other, time))?);
            Some(NearestRobot { name: other, distance_m, is_stale: current.is_none() })
        });
        let compute_rank =
            |robot: &NearestRobot<'_>| robot.distance_m + if robot.is_stale { STALE_POSE_PENALTY_M } else { 0.0 };
        candidates.min_by(|left, right| compute_rank(left).total_cmp(&compute_rank(right)))
    }

    fn compute_speed(&self, name: &str, time: i64) -> Option<f64> {
        let start = self.interpolate(name, time.saturating_sub(SPEED_PERIOD_NS))?;
        Some(measure_distance(start, self.interpolate(name, time)?) / (SPEED_PERIOD_NS as f64 / 1e9))
    }
}

/// A label, and one value for each step, where it is known.
type Series = (String, Vec<Option<f64>>);

fn get_x(seconds: f64) -> f64 {
    (AXIS_WIDTH + (seconds - START_S) / (END_S - START_S) * (FIGURE_WIDTH - AXIS_WIDTH - MARGIN)).round()
}

/// Returns nothing if no value is known.
fn render_plot(title: &str, series: &[Series]) -> Markup {
    let Some(max) = series.iter().flat_map(|(_, values)| values).flatten().copied().reduce(f64::max) else {
        return html! {};
    };
    let (top, bottom) = (max.ceil().max(1.0), MARGIN + PLOT_HEIGHT);
    let get_y = |value: f64| bottom - value / top * PLOT_HEIGHT;
    let format_path = |values: &[Option<f64>]| {
        let (mut path, mut command) = (String::new(), 'M');
        for (step, value) in values.iter().enumerate() {
            if let Some(value) = value {
                let _ = write!(path, "{command}{},{:.1}", get_x(START_S + step as f64 * STEP_S), get_y(*value));
            }
            command = if value.is_some() { 'L' } else { 'M' };
        }
        path
    };
    html! {
        svg viewBox=(format!("0 0 {FIGURE_WIDTH} {}", bottom + MARGIN)) role="img" aria-label=(title) {
            text x="8" y="14" {
                (title)
                @for (index, (label, _)) in series.iter().enumerate() {
                    tspan.legend.second[index > 0] dx="14" { @if index > 0 { "╌ " } @else { "— " } (Untrusted(label)) }
                }
            }
            @for value in [0.0, top / 2.0, top] {
                line.grid x1=(AXIS_WIDTH) x2=(get_x(END_S)) y1=(get_y(value)) y2=(get_y(value)) {}
                text.tick x=(AXIS_WIDTH / 2.0) y=(get_y(value) + 7.0) { (value) }
            }
            @for seconds in (START_S as i32..=END_S as i32).step_by(5) {
                line.grid.focus[seconds == 0] x1=(get_x(seconds.into())) x2=(get_x(seconds.into())) y1=(MARGIN) y2=(bottom) {}
                text.tick x=(get_x(seconds.into())) y=(bottom + 14.0) { (seconds) " s" }
            }
            @for (index, (_, values)) in series.iter().enumerate() { path.series.second[index > 0] d=(format_path(values)) {} }
        }
    }
}

/// Plots `parties` around `time`. Returns nothing if they have too few poses.
pub fn render_figure(motions: &Motions<'_>, parties: &[&str], time: i64) -> Markup {
    let sample = |get_value: &dyn Fn(i64) -> Option<f64>| {
        let steps = 0..=((END_S - START_S) / STEP_S).round() as u32;
        Vec::from_iter(
            steps.map(|step| get_value(time.saturating_add(((START_S + f64::from(step) * STEP_S) * 1e9) as i64))),
        )
    };
    let speeds = parties.iter().map(|name| ((*name).to_owned(), sample(&|time| motions.compute_speed(name, time))));
    let distances = parties.first_chunk().map(|[first, second]| {
        let measure =
            |time| Some(measure_distance(motions.interpolate(first, time)?, motions.interpolate(second, time)?));
        (format!("{first} to {second}"), sample(&measure))
    });
    let plots =
        [render_plot("Speed in m/s", &Vec::from_iter(speeds)), render_plot("Distance in m", distances.as_slice())];
    html! {
        @if plots.iter().any(|plot| !plot.0.is_empty()) {
            figure {
                @for plot in plots { (plot) }
                figcaption {
                    strong { "Motion around the event, which is at 0 s. " }
                    "It is computed from reported poses, and a speed is the mean of the 0.4 s before. "
                    "A line is interrupted where poses are over 2 s apart."
                }
            }
        }
    }
}
