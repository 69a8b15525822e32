use std::collections::{BTreeMap, BTreeSet};

use cbb_causality::{
    ChainEntry, Dependency, DependencySource, EdgeKind, EntryTime, Interval, NodeId, RelationKind, TimeBasis, Track,
    relate, sort_causally, visit_ancestors,
};
use rand::Rng;
use rand::rngs::StdRng;

use crate::check_seeds;

/// An event of the full history. Its index is its true time.
struct TrueEvent {
    robot: usize,
    entry: ChainEntry,
    interval: Interval,
    citations: Vec<usize>,
    ancestors: BTreeSet<usize>,
}

/// Generates events whose `hlc` lags true time by a different amount on each robot.
fn generate_history(random: &mut StdRng, unmerged_share: f64) -> Vec<TrueEvent> {
    let robot_count = random.random_range(1..7);
    let clocks: Vec<[i64; 3]> =
        (0..robot_count).map(|_| [(); 3].map(|()| [0, 3, 40, 500][random.random_range(0..4)])).collect();
    let mut events: Vec<TrueEvent> = Vec::new();
    for time in 0..random.random_range(1..80) {
        let robot = random.random_range(0..robot_count);
        let previous = events.iter().rposition(|event| event.robot == robot);
        let citation_count = if time == 0 { 0 } else { [0, 0, 1, 2][random.random_range(0..4)] };
        let citations: Vec<usize> = (0..citation_count).map(|_| random.random_range(0..time)).collect();
        let [lag, before, after] = clocks[robot];
        let merged = citations.iter().filter(|_| !random.random_bool(unmerged_share)).chain(&previous);
        let hlc = merged.map(|&parent| events[parent].entry.hlc + 1).fold((1000 + time as i64 - lag) as u64, u64::max);
        let parents = citations.iter().chain(&previous);
        let ancestors = parents.flat_map(|&parent| events[parent].ancestors.iter().copied().chain([parent])).collect();
        let entry = ChainEntry {
            sequence: previous.map_or(0, |index| events[index].entry.sequence + 1),
            hlc,
            ..ChainEntry::default()
        };
        events.push(TrueEvent {
            robot,
            entry,
            interval: Interval::new(time as i64 - before, time as i64 + after),
            citations,
            ancestors,
        });
    }
    events
}

/// The loaded subset of a history.
#[derive(Default)]
struct Graph {
    tracks: Vec<(Vec<ChainEntry>, Vec<EntryTime>, Vec<Dependency>)>,
    nodes: BTreeMap<usize, NodeId>,
}

impl Graph {
    fn new(events: &[TrueEvent], mut is_loaded: impl FnMut(&TrueEvent) -> bool) -> Self {
        let mut graph = Self { tracks: vec![Default::default(); 7], ..Self::default() };
        for (time, event) in events.iter().enumerate().filter(|(_, event)| is_loaded(event)) {
            let (entries, times, dependencies) = &mut graph.tracks[event.robot];
            let index = entries.len() as u32;
            let is_linked = entries.last().is_some_and(|previous| previous.sequence + 1 == event.entry.sequence);
            let omit = |hlc| DependencySource::Omitted { hlc, trusts_wall_clock: false };
            let hole = (!is_linked && event.entry.sequence > 0).then(|| omit(event.entry.hlc - 1));
            let cite = |target: &usize| {
                graph
                    .nodes
                    .get(target)
                    .map_or(omit(events[*target].entry.hlc), |node| DependencySource::Citation(*node))
            };
            dependencies
                .extend(event.citations.iter().map(cite).chain(hole).map(|source| Dependency { index, source }));
            entries.push(ChainEntry { is_linked, ..event.entry });
            times.push(EntryTime {
                interval: event.interval,
                proven: Interval::UNBOUNDED,
                basis: TimeBasis::Estimated,
            });
            graph.nodes.insert(time, NodeId { track: event.robot as u32, index });
        }
        graph
    }

    fn list_tracks(&self) -> Vec<Track<'_>> {
        self.tracks.iter().map(|(entries, times, dependencies)| Track { entries, times, dependencies }).collect()
    }

    fn get_time(&self, node: NodeId) -> usize {
        *self.nodes.iter().find(|(_, candidate)| **candidate == node).unwrap().0
    }

    /// Returns the true time of each event in the computed order, and whether it had conflicts.
    fn sort(&self) -> (Vec<usize>, bool) {
        let order = sort_causally(&self.list_tracks());
        let times: Vec<usize> = order.nodes.iter().map(|&node| self.get_time(node)).collect();
        assert_eq!(times.iter().collect::<BTreeSet<_>>().len(), self.nodes.len());
        assert_eq!(times.len(), self.nodes.len());
        (times, !order.conflicts.is_empty())
    }
}

#[test]
fn full_history_is_sorted_by_edges_and_then_by_interval() {
    check_seeds(1500, |random| {
        let events = generate_history(random, 0.3);
        let mut expected: Vec<usize> = Vec::new();
        while expected.len() < events.len() {
            let is_ready = |time: &usize| {
                !expected.contains(time) && events[*time].ancestors.iter().all(|ancestor| expected.contains(ancestor))
            };
            let next =
                (0..events.len()).filter(is_ready).min_by_key(|&time| (events[time].interval, events[time].robot));
            expected.push(next.unwrap());
        }
        assert_eq!(Graph::new(&events, |_| true).sort(), (expected, false));
    });
}

#[test]
fn order_holds_along_paths_through_omitted_entries() {
    check_seeds(5000, |random| {
        let events = generate_history(random, 0.0);
        let shares = [(); 7].map(|()| [0.0, 0.3, 1.0][random.random_range(0..3)]);
        let (order, has_conflicts) = Graph::new(&events, |event| random.random_bool(shares[event.robot])).sort();
        assert!(!has_conflicts);
        for (position, &time) in order.iter().enumerate() {
            assert!(
                !order[position..].iter().any(|later| events[time].ancestors.contains(later)),
                "event {time} precedes an ancestor"
            );
        }
    });
}

#[test]
fn loaded_edges_override_logical_clocks_that_were_not_merged() {
    check_seeds(5000, |random| {
        let events = generate_history(random, 0.5);
        // The gatherer loads both ends of every unmerged citation.
        let mut required = BTreeSet::new();
        for event in &events {
            for target in event
                .citations
                .iter()
                .map(|&target| &events[target])
                .filter(|target| target.entry.hlc >= event.entry.hlc)
            {
                required.extend([event, target].map(|event| (event.robot, event.entry.sequence)));
            }
        }
        let graph = Graph::new(&events, |event| {
            required.contains(&(event.robot, event.entry.sequence)) || random.random_bool(0.5)
        });
        let (order, has_conflicts) = graph.sort();
        for (position, &time) in order.iter().enumerate() {
            let later = &order[position..];
            assert!(!later.iter().any(|later| events[time].citations.contains(later)));
            assert!(has_conflicts || !later.iter().any(|later| events[time].ancestors.contains(later)));
        }
    });
}

#[test]
fn relation_and_ancestors_match_the_transitive_closure() {
    check_seeds(300, |random| {
        let events = generate_history(random, 0.3);
        let graph = Graph::new(&events, |_| true);
        let tracks = graph.list_tracks();
        for _ in 0..40 {
            let [first, second] = [(); 2].map(|()| random.random_range(0..events.len()));
            let expected = match (&events[first], &events[second]) {
                (_, later) if later.ancestors.contains(&first) => RelationKind::HappenedBefore,
                (later, _) if later.ancestors.contains(&second) => RelationKind::HappenedAfter,
                (left, right) if left.interval.latest < right.interval.earliest => RelationKind::EarlierByTime,
                (left, right) if right.interval.latest < left.interval.earliest => RelationKind::LaterByTime,
                _ => RelationKind::Unknown,
            };
            let relation = relate(&tracks, graph.nodes[&first], graph.nodes[&second], |node| {
                tracks[node.track as usize].times[node.index as usize]
            });
            assert_eq!(relation.kind, expected);
            let steps: Vec<_> = relation.path.iter().map(|step| (graph.get_time(step.node), step.edge)).collect();
            if matches!(expected, RelationKind::HappenedBefore | RelationKind::HappenedAfter) {
                assert_eq!((steps[0].0, steps[steps.len() - 1].0), (first.min(second), first.max(second)));
            }
            for pair in steps.windows(2) {
                let [(earlier, _), (later, edge)] = [pair[0], pair[1]];
                let is_chain_edge = earlier < later && events[earlier].robot == events[later].robot;
                assert!(if edge == EdgeKind::Citation {
                    events[later].citations.contains(&earlier)
                } else {
                    edge == EdgeKind::Chain && is_chain_edge
                });
            }
            let mut ancestors = Vec::new();
            visit_ancestors(&tracks, graph.nodes[&first], |node| {
                ancestors.extend(Some(node).filter(|node| *node != graph.nodes[&first]));
                true
            });
            assert_eq!(
                ancestors.into_iter().map(|node| graph.get_time(node)).collect::<BTreeSet<_>>(),
                events[first].ancestors
            );
        }
    });
}
