//! An answer's edges, and the instant at which a figure draws each entry.
//!
//! Entries are read chain by chain, which is their order in memory, and each citation is resolved
//! once. Passes in causal order touch only the compact tables. See `journal/decisions/workbench.md`.

use std::ops::{Index, IndexMut, Range};

use cbb_evidence::{Answer, CitationStatus, Event, EventId, Interval};
use cbb_spill::SpillVec;

/// One value for each loaded entry of an answer.
pub struct EntryTable<T>(Vec<SpillVec<T>>);

impl<T> Index<EventId> for EntryTable<T> {
    type Output = T;

    fn index(&self, id: EventId) -> &T {
        &self.0[id.track as usize][id.index as usize]
    }
}

impl<T> IndexMut<EventId> for EntryTable<T> {
    fn index_mut(&mut self, id: EventId) -> &mut T {
        &mut self.0[id.track as usize][id.index as usize]
    }
}

/// The values of the timeline's `edge_kind` column.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EdgeKind {
    Cited,
    MatchedByBridge,
    Branch,
    Pending,
    LostTail,
    Mismatch,
    Expired,
}

/// A citation, or the link from a fork's common prefix to a branch.
#[derive(Clone, Copy)]
pub struct Edge {
    /// `None` unless the target is loaded.
    pub cause: Option<EventId>,
    pub kind: EdgeKind,
}

struct Vertex {
    time: i64,
    latest: i64,
    edges: Range<u32>,
}

pub struct Graph<'a> {
    pub answer: &'a Answer,
    vertices: EntryTable<Vertex>,
    edges: SpillVec<Edge>,
}

impl<'a> Graph<'a> {
    pub fn new(answer: &'a Answer) -> Self {
        let causal_order: SpillVec<EventId> = answer.loaded_events().map(|event| event.id()).collect();
        let mut lengths = vec![0; causal_order.iter().map(|id| id.track as usize + 1).max().unwrap_or(0)];
        causal_order.iter().for_each(|id| lengths[id.track as usize] += 1);
        let mut edges = SpillVec::new();
        let mut create_vertex = |id| {
            let (event, first_edge) = (answer.get_event_by_id(id), edges.len() as u32);
            edges.extend(list_edges(&event));
            let time = get_midpoint(event.interval()).unwrap_or_else(|| event.wall_time());
            Vertex { time, latest: event.interval().latest, edges: first_edge..edges.len() as u32 }
        };
        let create_track = |(track, length)| (0..length).map(|index| create_vertex(EventId { track, index })).collect();
        let mut vertices = EntryTable((0..).zip(lengths).map(create_track).collect());
        order_times(&mut vertices, &edges, &causal_order);
        Self { answer, vertices, edges }
    }

    /// Returns the middle of the entry's interval, moved as far as needed to increase along every
    /// chain and citation. It is inside the interval unless the intervals contradict the edges.
    pub fn get_time(&self, id: EventId) -> i64 {
        self.vertices[id].time
    }

    /// Returns the edges that end at `id`.
    pub fn get_edges(&self, id: EventId) -> &[Edge] {
        self.vertices[id].get_edges(&self.edges)
    }

    /// Returns every loaded entry, chain by chain.
    pub fn iter_events(&self) -> impl Iterator<Item = Event<'a>> {
        let tracks = (0..).zip(&self.vertices.0);
        let ids =
            tracks.flat_map(|(track, vertices)| (0..vertices.len() as u32).map(move |index| EventId { track, index }));
        ids.map(|id| self.answer.get_event_by_id(id))
    }

    /// Returns the events of `ids` in the causal order that their times give.
    pub fn sort_events(&self, ids: impl IntoIterator<Item = EventId>) -> Vec<Event<'a>> {
        let mut events: Vec<_> = ids.into_iter().map(|id| self.answer.get_event_by_id(id)).collect();
        events.sort_by_key(|event| (self.get_time(event.id()), event.id()));
        events
    }

    pub fn create_table<T: Clone>(&self, value: T) -> EntryTable<T> {
        EntryTable(
            self.vertices.0.iter().map(|track| std::iter::repeat_n(value.clone(), track.len()).collect()).collect(),
        )
    }
}

impl Vertex {
    fn get_edges<'a>(&self, edges: &'a [Edge]) -> &'a [Edge] {
        &edges[self.edges.start as usize..self.edges.end as usize]
    }
}

fn list_edges(event: &Event<'_>) -> impl Iterator<Item = Edge> {
    let parent = (event.id().index == 0).then(|| event.predecessor()).flatten();
    let citations = event.citations().filter_map(|citation| {
        let kind = match citation.status {
            CitationStatus::Resolved if event.get_vehicle().is_some() => EdgeKind::MatchedByBridge,
            CitationStatus::Resolved => EdgeKind::Cited,
            CitationStatus::Pending => EdgeKind::Pending,
            CitationStatus::Expired => EdgeKind::Expired,
            CitationStatus::LostTail => EdgeKind::LostTail,
            CitationStatus::Mismatch => EdgeKind::Mismatch,
            CitationStatus::Unchecked => return None,
        };
        Some(Edge { cause: citation.target, kind })
    });
    parent.map(|parent| Edge { cause: Some(parent.id()), kind: EdgeKind::Branch }).into_iter().chain(citations)
}

/// Returns the middle of `interval`, or its only bound.
fn get_midpoint(interval: Interval) -> Option<i64> {
    match (interval.earliest, interval.latest) {
        (i64::MIN, i64::MAX) => None,
        (i64::MIN, bound) | (bound, i64::MAX) => Some(bound),
        (earliest, latest) => Some(earliest.midpoint(latest)),
    }
}

/// Lowers each time below the upper bounds of its descendants, and then raises it above its causes.
fn order_times(vertices: &mut EntryTable<Vertex>, edges: &[Edge], causal_order: &[EventId]) {
    let list_causes = |id: EventId, vertex: &Vertex| {
        let previous = id.index.checked_sub(1).map(|index| EventId { index, ..id });
        previous.into_iter().chain(vertex.get_edges(edges).iter().filter_map(|edge| edge.cause))
    };
    for &id in causal_order.iter().rev() {
        let bound = vertices[id].latest.saturating_sub(1);
        list_causes(id, &vertices[id]).for_each(|cause| vertices[cause].latest = vertices[cause].latest.min(bound));
    }
    for &id in causal_order {
        let after_causes = list_causes(id, &vertices[id]).map(|cause| vertices[cause].time.saturating_add(1));
        vertices[id].time = after_causes.fold(vertices[id].time.min(vertices[id].latest), i64::max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of a cause and of an effect that cites it.
    fn order_pair(cause: Interval, effect: Interval) -> [i64; 2] {
        let create_track = |interval, edges| {
            SpillVec::from_iter([Vertex { time: get_midpoint(interval).unwrap(), latest: interval.latest, edges }])
        };
        let mut vertices = EntryTable(vec![create_track(cause, 0..0), create_track(effect, 0..1)]);
        let ids = [0, 1].map(|track| EventId { track, index: 0 });
        order_times(&mut vertices, &[Edge { cause: Some(ids[0]), kind: EdgeKind::Cited }], &ids);
        ids.map(|id| vertices[id].time)
    }

    #[test]
    fn orders_a_citation_without_leaving_either_interval() {
        assert_eq!(order_pair(Interval::new(0, 10), Interval::new(20, 30)), [5, 25]);
        assert_eq!(order_pair(Interval::new(900, 910), Interval::new(0, 1000)), [905, 906]);
        assert_eq!(order_pair(Interval::new(0, 1000), Interval::new(100, 110)), [109, 110]);
    }
}
