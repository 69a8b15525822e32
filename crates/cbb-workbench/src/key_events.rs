//! Suggests the few events of an answer that a person should read first.

use std::collections::{BTreeSet, HashMap};

use cbb_evidence::{Answer, Event, EventId};
use cbb_format::system::is_system_type;

const MAX_KEY_EVENTS: usize = 12;
/// Leaves room for the causes of urgent events when there are many of those.
const MAX_URGENT_EVENTS: usize = 8;
/// A type with at most this many events is a decision rather than telemetry.
const MAX_RARE_TYPE_COUNT: usize = 8;

/// Returns, in causal order: the first urgent events, what they cite, and events of the rarest types.
pub fn suggest_key_events(answer: &Answer) -> Vec<Event<'_>> {
    let (mut urgent, mut by_type) = (Vec::new(), HashMap::<&str, Vec<EventId>>::new());
    for event in answer.events().filter(|event| !event.is_context()) {
        if event.is_urgent() && urgent.len() < MAX_URGENT_EVENTS {
            urgent.push(event);
        }
        let ids = by_type.entry(event.event_type()).or_default();
        if ids.len() <= MAX_RARE_TYPE_COUNT {
            ids.push(event.id());
        }
    }
    by_type.retain(|event_type, ids| ids.len() <= MAX_RARE_TYPE_COUNT && !is_system_type(event_type));
    let mut rare_types = Vec::from_iter(by_type);
    rare_types.sort_by_key(|(event_type, ids)| (ids.len(), *event_type));

    let cited = urgent.iter().flat_map(Event::citations).filter_map(|citation| citation.target);
    let candidates = urgent.iter().map(Event::id).chain(cited).chain(rare_types.into_iter().flat_map(|(_, ids)| ids));
    let mut chosen = BTreeSet::new();
    for id in candidates {
        if chosen.len() < MAX_KEY_EVENTS {
            chosen.insert(id);
        }
    }
    answer.events().filter(|event| chosen.contains(&event.id())).collect()
}
