//! Groups events into the rows of a timeline.

use std::collections::BTreeMap;

use cbb_evidence::{Event, EventId};
use cbb_spill::SpillVec;

use crate::graph::Graph;

/// One branch of one chain or, in a bridge's chain, what it observed of one vehicle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TrackKey<'a> {
    branch: u32,
    /// The vehicle, which signed none of the track's events.
    pub observed_subject: Option<&'a str>,
}

impl<'a> TrackKey<'a> {
    pub fn new(event: &Event<'a>) -> Self {
        Self { branch: event.id().track, observed_subject: event.get_vehicle() }
    }
}

/// Returns the listed events of each track, in chain order. Tracks are sorted by robot name.
pub fn group_by_track<'a>(graph: &Graph<'a>) -> BTreeMap<TrackKey<'a>, SpillVec<EventId>> {
    let mut tracks = BTreeMap::<_, SpillVec<_>>::new();
    for event in graph.iter_events().filter(Event::is_listed) {
        tracks.entry(TrackKey::new(&event)).or_default().push(event.id());
    }
    tracks
}
