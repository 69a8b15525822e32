//! The key events in tracks, with their citations: once in causal order and once by the signers' clocks.

use cbb_evidence::Event;
use indexmap::IndexMap;
use maud::{Markup, html};

use super::text::{SiteClock, Untrusted, name_actor};
use crate::graph::Graph;
use crate::tracks::TrackKey;

/// The width of every figure, in SVG units.
pub const FIGURE_WIDTH: f64 = 720.0;
pub const MARKER_RADIUS: f64 = 8.0;
const LABEL_WIDTH: f64 = 150.0;
const PLOT_MARGIN: f64 = 40.0;
const TRACK_HEIGHT: f64 = 36.0;
const TICK_COUNT: i32 = 4;

pub fn render_figures(events: &[Event<'_>], graph: &Graph<'_>, clock: &SiteClock) -> Markup {
    let edges = list_edges(events);
    let reversed_count = edges.iter().filter(|&&(cause, effect)| is_reversed(&events[cause], &events[effect])).count();
    html! {
        figure {
            (render_tracks(events, &edges, clock, |event| graph.get_time(event.id())))
            figcaption {
                strong { "In causal order. " }
                "A solid arrow leads from an event to the one that cites its hash. "
                @if events.iter().any(|event| event.get_vehicle().is_some()) {
                    "A dotted arrow is a bridge's match, which no vehicle signed. "
                }
                "A square is an urgent event."
            }
        }
        figure {
            (render_tracks(events, &edges, clock, Event::wall_time))
            figcaption {
                strong { "By the robots' own clocks, " } "which prove nothing. "
                "Reactions that they put before their cause, drawn dashed: " (reversed_count) "."
            }
        }
    }
}

fn is_reversed(cause: &Event<'_>, effect: &Event<'_>) -> bool {
    effect.wall_time() < cause.wall_time()
}

/// Returns the indexes of the cause and the effect of each citation within `events`.
fn list_edges(events: &[Event<'_>]) -> Vec<(usize, usize)> {
    let find_index = |target| events.iter().position(|event| Some(event.id()) == target);
    let edges = events.iter().enumerate().flat_map(|(effect, event)| {
        event.citations().filter_map(move |citation| Some((find_index(citation.target)?, effect)))
    });
    edges.collect()
}

/// Draws the event that has `index` among the key events.
pub fn render_marker(index: usize, event: &Event<'_>, [x, y]: [f64; 2]) -> Markup {
    let (size, corner_radius) = (2.0 * MARKER_RADIUS, if event.is_urgent() { 2.0 } else { MARKER_RADIUS });
    html! {
        g.marker.urgent[event.is_urgent()] transform=(format!("translate({x:.1} {y:.1})")) {
            rect x=(-MARKER_RADIUS) y=(-MARKER_RADIUS) width=(size) height=(size) rx=(corner_radius) {}
            text y="3.5" { (index + 1) }
        }
    }
}

fn render_tracks<'a>(
    events: &[Event<'a>],
    edges: &[(usize, usize)],
    clock: &SiteClock,
    get_time: impl Fn(&Event<'a>) -> i64,
) -> Markup {
    let tracks: IndexMap<_, _> = events.iter().map(|event| (TrackKey::new(event), name_actor(event))).collect();
    let start = events.iter().map(&get_time).min().unwrap_or_default();
    let get_offset = |event: &Event<'a>| get_time(event).abs_diff(start) as f64;
    let duration = events.iter().map(get_offset).fold(1e6, f64::max);
    let get_x = |offset: f64| {
        (LABEL_WIDTH + PLOT_MARGIN + offset / duration * (FIGURE_WIDTH - LABEL_WIDTH - 2.0 * PLOT_MARGIN)).round()
    };
    let get_y = |track_index: usize| (track_index as f64 + 0.5) * TRACK_HEIGHT;
    let locate = |event: &Event<'a>| {
        [get_x(get_offset(event)), get_y(tracks.get_index_of(&TrackKey::new(event)).expect("every event has a lane"))]
    };
    let points = separate_markers(events.iter().map(locate).collect());
    let width = points.iter().map(|[x, _]| x + PLOT_MARGIN).fold(FIGURE_WIDTH, f64::max);
    let height = tracks.len() as f64 * TRACK_HEIGHT;
    html! {
        svg viewBox=(format!("0 0 {width} {}", height + 20.0)) role="img" aria-label="Key events by robot and time" {
            @for offset in (0..=TICK_COUNT).map(|tick| duration * f64::from(tick) / f64::from(TICK_COUNT)) {
                line.grid x1=(get_x(offset)) x2=(get_x(offset)) y2=(height) {}
                text.tick x=(get_x(offset)) y=(height + 14.0) {
                    (clock.format_time_of_day(start.saturating_add_unsigned(offset as u64)))
                }
            }
            @for (track_index, name) in tracks.values().enumerate() {
                line.grid x1=(LABEL_WIDTH) x2=(width) y1=(get_y(track_index)) y2=(get_y(track_index)) {}
                text x="8" y=(get_y(track_index) + 4.0) { (Untrusted(name)) }
            }
            @for &(cause, effect) in edges {
                @let is_reversed = get_time(&events[effect]) < get_time(&events[cause]);
                g.edge.reversed[is_reversed].matched[events[effect].get_vehicle().is_some()] {
                    (render_arrow(points[cause], points[effect]))
                }
            }
            @for (index, event) in events.iter().enumerate() { (render_marker(index, event, points[index])) }
        }
    }
}

/// Moves `points` to the right where the markers of one track would overlap, and keeps their order.
fn separate_markers(mut points: Vec<[f64; 2]>) -> Vec<[f64; 2]> {
    let mut sorted: Vec<&mut [f64; 2]> = points.iter_mut().collect();
    sorted.sort_by(|left, right| left[0].total_cmp(&right[0]));
    for index in 1..sorted.len() {
        let [x, y] = *sorted[index];
        let get_minimum_x =
            |other: &&mut [f64; 2]| other[0] + if other[1] == y { 2.0 * MARKER_RADIUS + 1.0 } else { 0.0 };
        sorted[index][0] = sorted[..index].iter().map(get_minimum_x).fold(x, f64::max);
    }
    points
}

fn render_arrow([from_x, from_y]: [f64; 2], [to_x, to_y]: [f64; 2]) -> Markup {
    let length = (to_x - from_x).hypot(to_y - from_y) - MARKER_RADIUS - 1.0;
    let angle = (to_y - from_y).atan2(to_x - from_x).to_degrees();
    html! {
        g transform=(format!("translate({from_x} {from_y}) rotate({angle:.1})")) {
            line x2=((length - 4.0).round()) {}
            path d=(format!("M{length:.1} 0l-8 3.5v-7z")) {}
        }
    }
}
