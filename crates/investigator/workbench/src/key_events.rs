//! Suggests the few events of an answer that a person should read first.

use std::collections::{BTreeSet, HashMap};

use cbb_evidence::{Event, EventId};
use cbb_format::system::is_system_type;

use crate::graph::Graph;

const MAX_KEY_EVENTS: usize = 12;
/// Leaves room for the causes of urgent events when there are many of those.
const MAX_URGENT_EVENTS: usize = 8;
/// A type with at most this many events is a decision rather than telemetry.
const MAX_RARE_TYPE_COUNT: usize = 8;

/// Returns, in causal order: the first urgent events, what they cite, and events of the rarest types.
pub fn suggest_key_events<'a>(graph: &Graph<'a>) -> Vec<Event<'a>> {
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
    urgent.truncate(MAX_URGENT_EVENTS);
    let cited = urgent.iter().flat_map(Event::citations).filter_map(|citation| citation.target);
    let candidates = urgent.iter().map(Event::id).chain(cited).chain(rare_types.into_iter().flat_map(|(_, ids)| ids));
    let mut chosen = BTreeSet::new();
    for id in candidates {
        if chosen.len() < MAX_KEY_EVENTS {
            chosen.insert(id);
        }
    }
    graph.sort_events(chosen)
}
