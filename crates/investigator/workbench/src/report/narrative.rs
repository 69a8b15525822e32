//! The report's opening: the event that it is about, what led to it, the other party, their motion and their frames.

use cbb_evidence::{Event, EvidenceError};
use maud::{Markup, html};

use super::motion_figure::{self, Motions, NearestRobot};
use super::text::{SiteClock, Untrusted, name_actor};
use super::{MAX_REPORT_EVENTS, frames};
use crate::graph::Graph;
use crate::key_events::{find_named_party, list_causes};

/// A robot that is further from the focus is not taken for the other party.
const MAX_PARTY_DISTANCE_M: f64 = 10.0;

fn get_actor<'a>(event: &Event<'a>) -> &'a str {
    event.get_vehicle().unwrap_or(event.robot())
}

/// Returns the other party of `focus`, and the reason for that choice.
fn find_other_party<'a>(
    focus: &Event<'a>,
    events: &[Event<'a>],
    motions: &Motions<'a>,
    time: i64,
) -> Option<(&'a str, String)> {
    if let Some(name) = find_named_party(focus) {
        return Some((name, "which the event names".to_owned()));
    }
    let nearest =
        motions.find_nearest(get_actor(focus), time).filter(|nearest| nearest.distance_m <= MAX_PARTY_DISTANCE_M);
    if let Some(NearestRobot { name, distance_m, is_stale }) = nearest {
        let age = if is_stale { ", in a pose from over 2 s earlier" } else { "" };
        let reason =
            format!("which reported the nearest position, {distance_m:.1} m away{age}; the event names no robot");
        return Some((name, reason));
    }
    let cites_focus = |event: &&Event<'a>| event.citations().any(|citation| citation.target == Some(focus.id()));
    let reaction =
        events.iter().filter(cites_focus).find(|event| event.is_urgent() && get_actor(event) != get_actor(focus))?;
    Some((get_actor(reaction), "whose urgent event cites this one; the event names no robot".to_owned()))
}

/// Renders the story of `focus`. It names only `events`, by their numbers.
pub fn render_narrative<'a>(
    graph: &Graph<'a>,
    focus: Event<'a>,
    events: &[Event<'a>],
    clock: &SiteClock,
) -> Result<Markup, EvidenceError> {
    let (time, motions) = (graph.get_time(focus.id()), Motions::new(graph));
    let other_party = find_other_party(&focus, events, &motions, time);
    let parties = Vec::from_iter([get_actor(&focus)].into_iter().chain(other_party.as_ref().map(|(name, _)| *name)));
    let causes = list_causes(graph, focus, MAX_REPORT_EVENTS);
    let find_number = |id| events.iter().position(|event| event.id() == id).map(|index| index + 1);
    let is_cause = |event: &Event<'_>| causes.iter().any(|cause| cause.id() == event.id());
    let format_time = |time| clock.format_near(time, graph.answer.get_summary().from);
    let render_event = |event: &Event<'_>| {
        html! {
            @if let Some(number) = find_number(event.id()) { span.number.urgent[event.is_urgent()] { (number) } " " }
            strong { (Untrusted(&name_actor(event))) } " " (Untrusted(event.event_type()))
        }
    };
    let render_list = |heading: &str, is_included: &dyn Fn(&Event<'_>) -> bool| {
        let included = Vec::from_iter(events.iter().filter(|event| event.id() != focus.id() && is_included(event)));
        html! {
            @if !included.is_empty() {
                h3 { (Untrusted(heading)) }
                ul.story {
                    @for event in included {
                        li {
                            (render_event(event))
                            @for number in event.citations().filter_map(|citation| find_number(citation.target?)) {
                                ", in reaction to " (number)
                            }
                            span.muted { " about " (format!("{:+.1} s", (graph.get_time(event.id()) as f64 - time as f64) / 1e9)) }
                        }
                    }
                }
            }
        }
    };
    Ok(html! {
        h2 { "What happened" }
        p {
            (render_event(&focus))
            @if let Some(zone) = focus.zone() { " in " (Untrusted(zone)) }
            ", between " (format_time(focus.interval().earliest)) " and " (format_time(focus.interval().latest)) ". "
            @if let Some((name, reason)) = &other_party { "The other party is " strong { (Untrusted(name)) } ", " (reason) "." }
        }
        (render_list("What led to it, by its chain and its citations", &is_cause))
        @if let Some((name, _)) = other_party {
            (render_list(&format!("Further events of {name}"), &|event| get_actor(event) == name && !is_cause(event)))
        }
        (motion_figure::render_figure(&motions, &parties, time))
        (frames::render_frames(graph, &parties, time)?)
    })
}
