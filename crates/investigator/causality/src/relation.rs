//! The relation between two loaded entries, and the ancestors of one.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{Dependency, DependencySource, EntryTime, NodeId, TimeBasis, Track};

/// How a first entry relates to a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelationKind {
    /// A path of chain and citation edges leads from the first entry to the second.
    HappenedBefore,
    /// Such a path leads from the second entry to the first.
    HappenedAfter,
    /// No path is loaded, and the first entry's interval ends before the second's starts.
    EarlierByTime,
    /// No path is loaded, and the second entry's interval ends before the first's starts.
    LaterByTime,
    /// No path is loaded, and the intervals overlap.
    Unknown,
}

/// How a step of a path follows from the step before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EdgeKind {
    /// The step is the start of the path.
    Start,
    /// The step is later in the same chain, and every entry between the two is loaded.
    Chain,
    /// The step is later in the same chain, and entries between the two are not loaded.
    ChainWithOmissions,
    /// The step cites the step before it.
    Citation,
}

/// One entry on a path. Entries between two steps of one chain are not listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathStep {
    /// The entry.
    pub node: NodeId,
    /// The edge that leads to it.
    pub edge: EdgeKind,
}

/// The result of [`relate`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relation {
    /// The relation of the first entry to the second.
    pub kind: RelationKind,
    /// From the earlier entry to the later, without omissions if possible, and with the fewest citations.
    /// Empty without a path.
    pub path: Vec<PathStep>,
    /// For a relation by time, what the comparison depends on.
    pub time_basis: Option<TimeBasis>,
}

/// Returns the relation of `first` to `second`. An entry's relation to itself is `Unknown`.
/// `get_event_time` returns the bounds on the time at which the event of an entry happened.
pub fn relate(
    tracks: &[Track<'_>],
    first: NodeId,
    second: NodeId,
    get_event_time: impl Fn(NodeId) -> EntryTime,
) -> Relation {
    let directions = [
        (first, second, RelationKind::HappenedBefore, RelationKind::EarlierByTime),
        (second, first, RelationKind::HappenedAfter, RelationKind::LaterByTime),
    ];
    for (earlier, later, kind, _) in directions {
        if let Some(path) =
            [true, false].into_iter().find_map(|needs_links| find_path(tracks, earlier, later, needs_links))
        {
            return Relation { kind, path, time_basis: None };
        }
    }
    for (earlier, later, _, kind) in directions {
        let [earlier, later] = [earlier, later].map(&get_event_time);
        if earlier.interval.latest < later.interval.earliest {
            let is_proven = earlier.proven.latest < later.proven.earliest;
            let basis = if is_proven { TimeBasis::Proven } else { earlier.basis.max(later.basis) };
            return Relation { kind, path: Vec::new(), time_basis: Some(basis) };
        }
    }
    Relation { kind: RelationKind::Unknown, path: Vec::new(), time_basis: None }
}

/// Calls `visit` with `node`, then with its ancestors, the latest first. It goes on to the entries
/// that directly precede one only if `visit` returns true for that one.
pub fn visit_ancestors(tracks: &[Track<'_>], node: NodeId, mut visit: impl FnMut(NodeId) -> bool) {
    let get_key = |node: NodeId| (tracks[node.track as usize].times[node.index as usize].interval, node);
    let mut visited = std::collections::BTreeSet::from([node]);
    let mut frontier = BinaryHeap::from([get_key(node)]);
    while let Some((_, current)) = frontier.pop() {
        if !visit(current) {
            continue;
        }
        let predecessor = current.index.checked_sub(1).map(|index| NodeId { index, ..current });
        let dependencies = get_dependencies(&tracks[current.track as usize], current.index, current.index);
        for parent in
            dependencies.iter().filter_map(|dependency| get_edge(dependency).map(|edge| edge.0)).chain(predecessor)
        {
            if visited.insert(parent) {
                frontier.push(get_key(parent));
            }
        }
    }
}

/// An entry that the backward search reached through an edge between tracks.
struct Visit {
    node: NodeId,
    /// The edge's kind and dependent entry, and the index of the visit that the edge was found from.
    successor: Option<(EdgeKind, NodeId, usize)>,
}

/// Searches backwards from `later`, breadth first. Each dependency is followed at most once.
/// With `needs_links`, it crosses no entry that is not loaded.
fn find_path(tracks: &[Track<'_>], earlier: NodeId, later: NodeId, needs_links: bool) -> Option<Vec<PathStep>> {
    if earlier == later {
        return None;
    }
    // For each run of each visited track: its first index, and the first that is not searched yet.
    let mut runs = BTreeMap::<u32, BTreeMap<u32, u32>>::new();
    let mut visits = vec![Visit { node: later, successor: None }];
    let mut queue = VecDeque::from([0]);
    while let Some(visit_index) = queue.pop_front() {
        let node = visits[visit_index].node;
        let track = &tracks[node.track as usize];
        let is_break = |index: u32| needs_links && !track.entries[index as usize].is_linked;
        let starts = (0..track.entries.len() as u32).filter(|&index| index == 0 || is_break(index));
        let track_runs = runs.entry(node.track).or_insert_with(|| starts.map(|index| (index, index)).collect());
        let (&start, searched_count) = track_runs.range_mut(..=node.index).next_back()?;
        if node.track == earlier.track && (start..=node.index).contains(&earlier.index) {
            return Some(build_path(tracks, &visits, visit_index, earlier));
        }
        if node.index < *searched_count {
            continue;
        }
        for dependency in get_dependencies(track, *searched_count, node.index) {
            if let Some((source, edge)) = get_edge(dependency)
                && (edge == EdgeKind::Citation || !is_break(dependency.index))
            {
                let dependent = NodeId { index: dependency.index, ..node };
                queue.push_back(visits.len());
                visits.push(Visit { node: source, successor: Some((edge, dependent, visit_index)) });
            }
        }
        *searched_count = node.index + 1;
    }
    None
}

fn build_path(tracks: &[Track<'_>], visits: &[Visit], mut visit_index: usize, earlier: NodeId) -> Vec<PathStep> {
    let mut path = vec![PathStep { node: earlier, edge: EdgeKind::Start }];
    let mut current = earlier;
    loop {
        let visit = &visits[visit_index];
        if visit.node != current {
            let entries =
                &tracks[current.track as usize].entries[current.index as usize + 1..=visit.node.index as usize];
            let is_linked = entries.iter().all(|entry| entry.is_linked);
            path.push(PathStep {
                node: visit.node,
                edge: if is_linked { EdgeKind::Chain } else { EdgeKind::ChainWithOmissions },
            });
        }
        let Some((edge, dependent, next_index)) = visit.successor else {
            return path;
        };
        let is_linked = tracks[dependent.track as usize].entries[dependent.index as usize].is_linked;
        let edge = if edge == EdgeKind::Chain && !is_linked { EdgeKind::ChainWithOmissions } else { edge };
        path.push(PathStep { node: dependent, edge });
        (current, visit_index) = (dependent, next_index);
    }
}

/// Returns the dependencies of the entries from `first_index` to `last_index`, inclusive.
fn get_dependencies<'a>(track: &Track<'a>, first_index: u32, last_index: u32) -> &'a [Dependency] {
    let start = track.dependencies.partition_point(|dependency| dependency.index < first_index);
    let end = track.dependencies.partition_point(|dependency| dependency.index <= last_index);
    &track.dependencies[start..end]
}

fn get_edge(dependency: &Dependency) -> Option<(NodeId, EdgeKind)> {
    match dependency.source {
        DependencySource::Citation(node) => Some((node, EdgeKind::Citation)),
        DependencySource::Predecessor(node) => Some((node, EdgeKind::Chain)),
        DependencySource::Omitted { .. } => None,
    }
}
