//! Proofs that one event happened before another: only the entries along the hash path.

use std::collections::BTreeMap;

use crate::entry_reference::EntryReference;
use crate::{
    Answer, EdgeKind, Event, EventId, Evidence, EvidenceError, EvidenceHeader, PathStep, RelationKind, RobotEvidence,
    Selection,
};

impl From<Event<'_>> for EntryReference {
    fn from(event: Event<'_>) -> Self {
        Self { chain: event.chain(), sequence: event.sequence(), hash: event.hash() }
    }
}

impl Answer {
    /// Returns the evidence that the earlier of `first` and `second` happened before the other.
    ///
    /// It has the segments along the path. Its answer lists the steps of the path, and its bundle
    /// discloses only their payloads. Every entry between two steps of one chain must be loaded.
    pub fn extract_path(&self, first: EventId, second: EventId) -> Result<Evidence, EvidenceError> {
        let relation = self.relate(first, second);
        if !matches!(relation.kind, RelationKind::HappenedBefore | RelationKind::HappenedAfter) {
            return Err(EvidenceError::InvalidPath("no hash path connects the two events".to_owned()));
        }
        let mut segments: BTreeMap<usize, BTreeMap<u32, _>> = BTreeMap::new();
        let mut previous_step = None;
        for PathStep { node, edge } in &relation.path {
            let step = self.get_event_by_id(*node);
            if *edge == EdgeKind::ChainWithOmissions {
                return Err(EvidenceError::InvalidPath(format!("entries before {step:?} are not loaded")));
            }
            let start = previous_step.replace(*node).filter(|_| *edge == EdgeKind::Chain);
            let chain_entries = std::iter::successors(Some(step), |event| {
                event.predecessor().filter(|event| start.is_some_and(|start| start != event.id()))
            });
            for event in chain_entries {
                let (robot_index, _) = self.table.get_indexes(event.id().track);
                let robot_segments = segments.entry(robot_index).or_default();
                robot_segments.entry(event.get_segment_index()).or_insert_with(|| event.segment.to_evidence());
            }
        }
        let robots = segments.into_iter().map(|(robot_index, segments)| RobotEvidence {
            segments: segments.into_values().collect(),
            ..RobotEvidence::new(self.robots[robot_index].record.clone())
        });
        let path = relation.path.iter().map(|step| self.get_event_by_id(step.node).into()).collect();
        let header = EvidenceHeader {
            selection: Selection::default(),
            maps: Vec::new(),
            context_depth: 0,
            path,
            ..self.header.clone()
        };
        Ok(Evidence { header, robots: robots.collect() })
    }

    /// Returns the steps of the header's path, after checking that each follows from the one before.
    pub(crate) fn check_path(&self) -> Result<Vec<EventId>, EvidenceError> {
        // A path proof needs no roster, so it must not also answer a selection.
        let has_candidates = || self.robots.iter().any(|robot| robot.coverage.is_some());
        if !self.header.path.is_empty() && (!self.header.selection.site.is_empty() || has_candidates()) {
            return Err(EvidenceError::InvalidPath("a path proof cannot also select a site".to_owned()));
        }
        let mut steps: Vec<Event<'_>> = Vec::new();
        for (index, reference) in self.header.path.iter().enumerate() {
            let fail = |reason| {
                EvidenceError::InvalidPath(format!("step {index} at sequence={} {reason}", reference.sequence))
            };
            let robot =
                self.table.find_robot(&reference.chain).map(|robot_index| &*self.robots[robot_index].record.name);
            let candidates = self.find_events(robot.unwrap_or_default(), reference.sequence);
            let step = candidates.into_iter().find(|&event| EntryReference::from(event) == *reference);
            let step = step.ok_or_else(|| fail("is not in the evidence"))?;
            if let Some(previous) = steps.last() {
                let is_cited = step.citations().any(|citation| citation.target == Some(previous.id()));
                let mut predecessors = std::iter::successors(step.predecessor(), Event::predecessor);
                if !is_cited && !predecessors.any(|event| event.id() == previous.id()) {
                    return Err(fail("neither cites the step before it nor follows it in its chain"));
                }
            }
            steps.push(step);
        }
        Ok(steps.iter().map(Event::id).collect())
    }
}
