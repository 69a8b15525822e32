//! Groups events into the rows of a timeline.

use std::collections::BTreeMap;

use cbb_evidence::{Event, EventId};

use crate::graph::Graph;

/// One branch of one chain or, in a bridge's chain, what it observed of one vehicle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneKey<'a> {
    branch: u32,
    /// The vehicle, which signed none of the lane's events.
    pub observed_subject: Option<&'a str>,
}

impl<'a> LaneKey<'a> {
    pub fn new(event: &Event<'a>) -> Self {
        Self { branch: event.id().lane, observed_subject: event.get_vehicle() }
    }
}

/// Returns the listed events of each lane, in chain order. Lanes are sorted by robot name.
pub fn group_by_lane<'a>(graph: &Graph<'a>) -> BTreeMap<LaneKey<'a>, Vec<EventId>> {
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for event in graph.iter_events().filter(Event::is_listed) {
        lanes.entry(LaneKey::new(&event)).or_default().push(event.id());
    }
    lanes
}
