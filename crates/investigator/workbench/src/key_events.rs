//! Suggests the few events of an answer that a person should read first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use cbb_evidence::{Event, EventId};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_format::system::is_system_type;

use crate::graph::Graph;

const MAX_KEY_EVENTS: usize = 12;
/// Leaves room for the causes of urgent events when there are many of those.
const MAX_URGENT_EVENTS: usize = 8;
const MAX_CAUSES: usize = 6;
const MAX_OTHER_PARTY_EVENTS: usize = 2;
/// A type with at most this many events is a decision rather than telemetry.
const MAX_RARE_TYPE_COUNT: usize = 8;
/// A robot's own decisions are looked for in this period before an event, and among this many entries.
const LOOKBACK_NS: i64 = 30 * NANOSECONDS_PER_SECOND;
const MAX_LOOKBACK_ENTRIES: usize = 50_000;
/// An urgent event whose type contains one of these is the incident, whatever else is urgent.
const IMPACT_WORDS: [&str; 3] = ["collision", "crash", "impact"];

fn is_impact_type(event_type: &str) -> bool {
    IMPACT_WORDS.iter().any(|word| event_type.to_lowercase().contains(word))
}

/// Returns the event of `urgent` that the incident is most likely about.
pub fn choose_focus<'a>(urgent: &[Event<'a>]) -> Option<Event<'a>> {
    let (mut type_counts, mut citation_counts) = (HashMap::<&str, usize>::new(), BTreeMap::<EventId, usize>::new());
    for event in urgent {
        *type_counts.entry(event.event_type()).or_default() += 1;
        event
            .citations()
            .filter_map(|citation| citation.target)
            .for_each(|target| *citation_counts.entry(target).or_default() += 1);
    }
    let rank = |event: &&Event<'a>| {
        let is_impact = is_impact_type(event.event_type());
        let significance = (is_impact, citation_counts.get(&event.id()), list_subjects(event).next().is_some());
        (Reverse(significance), type_counts[event.event_type()])
    };
    urgent.iter().min_by_key(rank).copied()
}

/// Iterates over the other robots that `event` is about.
fn list_subjects<'a>(event: &Event<'a>) -> impl Iterator<Item = &'a str> + use<'a> {
    let actor = event.get_vehicle().unwrap_or(event.robot());
    event.subjects().filter(move |subject| *subject != actor)
}

/// Returns the latest event of each type among `last` and its predecessors, if that type is rare there or the event
/// cites another. Those that do both come first.
fn list_decisions<'a>(graph: &Graph<'a>, last: Event<'a>) -> Vec<Event<'a>> {
    let (start, mut types) = (graph.get_time(last.id()).saturating_sub(LOOKBACK_NS), BTreeMap::new());
    let entries = std::iter::successors(Some(last), Event::predecessor).take(MAX_LOOKBACK_ENTRIES);
    for (age, event) in entries.take_while(|event| graph.get_time(event.id()) >= start).enumerate() {
        if event.is_listed() && !is_system_type(event.event_type()) && event.get_vehicle() == last.get_vehicle() {
            types.entry(event.event_type()).or_insert((age, event, 0)).2 += 1;
        }
    }
    let ranks = types
        .into_values()
        .map(|(age, event, count)| ((event.citations().len() == 0, count > MAX_RARE_TYPE_COUNT, age), event));
    let mut decisions = Vec::from_iter(ranks.filter(|((is_uncited, is_routine, _), _)| !(*is_uncited && *is_routine)));
    decisions.sort_by_key(|((is_uncited, is_routine, age), _)| (*is_uncited || *is_routine, *age));
    decisions.into_iter().map(|(_, event)| event).collect()
}

/// Returns ancestors of `focus`, the most direct first: what it cites, its robot's decisions, and what those cite.
pub fn list_causes<'a>(graph: &Graph<'a>, focus: Event<'a>, limit: usize) -> Vec<Event<'a>> {
    let (mut causes, mut seen) = (Vec::new(), BTreeSet::new());
    for root in [focus].into_iter().chain(list_decisions(graph, focus)) {
        let mut queue = VecDeque::from([root]);
        // Two levels of a routine exchange must leave room for the robot's other decisions.
        let end = limit.min(causes.len() + limit.div_ceil(2));
        while let Some(event) = queue.pop_front().filter(|_| causes.len() < end) {
            if event.is_listed() && seen.insert(event.id()) {
                causes.extend((event.id() != focus.id()).then_some(event));
                queue.extend(
                    event.citations().filter_map(|citation| citation.target).map(|id| graph.answer.get_event_by_id(id)),
                );
            }
        }
    }
    causes
}

/// Returns the robot or vehicle that `focus` names as its subject.
pub fn find_named_party<'a>(focus: &Event<'a>) -> Option<&'a str> {
    list_subjects(focus).next()
}

/// Returns the decisions of the robot that `focus` names, up to the time of `focus`.
fn list_other_party_events<'a>(graph: &Graph<'a>, focus: Event<'a>) -> Vec<Event<'a>> {
    let Some(name) = find_named_party(&focus) else { return Vec::new() };
    let events = graph.iter_events().filter(|event| event.get_vehicle().unwrap_or(event.robot()) == name);
    let earlier_events = events.filter(|event| event.interval().earliest <= focus.interval().latest);
    earlier_events.max_by_key(|event| graph.get_time(event.id())).map_or(Vec::new(), |last| list_decisions(graph, last))
}

/// Returns the focus, and in causal order: that event, its causes, the other party's decisions, the first urgent
/// events, what they cite, and events of the rarest types. Without `focus`, it is an urgent event or a rare impact.
pub fn suggest_key_events<'a>(graph: &Graph<'a>, focus: Option<Event<'a>>) -> (Option<Event<'a>>, Vec<Event<'a>>) {
    let (mut urgent, mut by_type) = (Vec::new(), HashMap::<&str, Vec<EventId>>::new());
    for event in graph.iter_events().filter(|event| !event.is_context()) {
        urgent.extend(event.is_urgent().then(|| event.id()));
        let ids = by_type.entry(event.event_type()).or_default();
        if ids.len() <= MAX_RARE_TYPE_COUNT {
            ids.push(event.id());
        }
    }
    by_type.retain(|event_type, ids| ids.len() <= MAX_RARE_TYPE_COUNT && !is_system_type(event_type));
    let mut rare_types = Vec::from_iter(by_type);
    rare_types.sort_by_key(|(event_type, ids)| (ids.len(), *event_type));

    let mut urgent = graph.sort_events(urgent);
    // The ROS 2 node records no urgent events. A frequent type, such as a collision monitor's state, is no incident.
    let impacts = rare_types.iter().filter(|(event_type, _)| is_impact_type(event_type)).flat_map(|(_, ids)| ids);
    let focus = focus.or_else(|| choose_focus(&urgent)).or_else(|| choose_focus(&graph.sort_events(impacts.copied())));
    let narrative = focus.into_iter().flat_map(|focus| {
        let other_party_events = list_other_party_events(graph, focus).into_iter().take(MAX_OTHER_PARTY_EVENTS);
        [focus].into_iter().chain(list_causes(graph, focus, MAX_CAUSES)).chain(other_party_events)
    });
    urgent.truncate(MAX_URGENT_EVENTS);
    let cited = urgent.iter().flat_map(Event::citations).filter_map(|citation| citation.target);
    let rare = rare_types.into_iter().flat_map(|(_, ids)| ids);
    let mut chosen = BTreeSet::new();
    for id in narrative.chain(urgent.iter().copied()).map(|event| event.id()).chain(cited).chain(rare) {
        if chosen.len() < MAX_KEY_EVENTS {
            chosen.insert(id);
        }
    }
    (focus, graph.sort_events(chosen))
}
