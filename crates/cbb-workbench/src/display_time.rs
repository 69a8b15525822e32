//! One instant per entry, at which a figure draws it.

use std::ops::{Index, IndexMut};

use cbb_evidence::{Answer, Event, EventId, Interval};

/// One value for each loaded entry of an answer.
#[derive(Clone)]
pub struct EntryTable<T>(Vec<Vec<T>>);

impl<T: Clone> EntryTable<T> {
    pub fn new(answer: &Answer, value: T) -> Self {
        let mut lengths = Vec::new();
        for EventId { lane, .. } in answer.loaded_events().map(|event| event.id()) {
            lengths.resize(lengths.len().max(lane as usize + 1), 0);
            lengths[lane as usize] += 1;
        }
        Self(lengths.into_iter().map(|length| vec![value.clone(); length]).collect())
    }
}

impl<T> Index<EventId> for EntryTable<T> {
    type Output = T;

    fn index(&self, id: EventId) -> &T {
        &self.0[id.lane as usize][id.index as usize]
    }
}

impl<T> IndexMut<EventId> for EntryTable<T> {
    fn index_mut(&mut self, id: EventId) -> &mut T {
        &mut self.0[id.lane as usize][id.index as usize]
    }
}

/// Returns the middle of each entry's interval, moved as far as needed to increase along every
/// chain and citation. It stays inside the interval unless the intervals contradict the edges.
pub fn compute_display_times(answer: &Answer) -> EntryTable<i64> {
    let mut times = EntryTable::new(answer, i64::MAX);
    // The first pass leaves the upper bound that an entry's own interval and its descendants give.
    for event in answer.loaded_events().rev() {
        let latest = times[event.id()].min(event.interval().latest);
        times[event.id()] = latest;
        list_causes(&event).for_each(|cause| times[cause] = times[cause].min(latest.saturating_sub(1)));
    }
    for event in answer.loaded_events() {
        let preferred = get_midpoint(event.interval()).unwrap_or(event.wall_time()).min(times[event.id()]);
        times[event.id()] = list_causes(&event).map(|cause| times[cause].saturating_add(1)).fold(preferred, i64::max);
    }
    times
}

/// Returns the middle of `interval`, or its only bound.
fn get_midpoint(interval: Interval) -> Option<i64> {
    match (interval.earliest, interval.latest) {
        (i64::MIN, i64::MAX) => None,
        (i64::MIN, bound) | (bound, i64::MAX) => Some(bound),
        (earliest, latest) => Some(earliest.midpoint(latest)),
    }
}

/// Returns the previous loaded entry of the chain, and the targets of the citations.
fn list_causes<'a>(event: &Event<'a>) -> impl Iterator<Item = EventId> + use<'a> {
    let previous = match event.id().index.checked_sub(1) {
        Some(index) => Some(EventId { index, ..event.id() }),
        None => event.predecessor().map(|parent| parent.id()),
    };
    previous.into_iter().chain(event.citations().filter_map(|citation| citation.target))
}
