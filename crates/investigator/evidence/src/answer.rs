//! The result of evaluating a selection: ordered events and coverage.

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use cbb_causality::{Dependency, Track};
use cbb_spill::SpillVec;

use crate::citation::TrackTable;
use crate::listing::{Listing, Listings, list_streamed_entries};
use crate::sources::get_origin_time;
use crate::track_payloads::TrackPayloads;
use crate::warnings::{describe_unconfirmed_order, list_answer_warnings};
use crate::{
    AnswerSummary, BundleVersion, DecodeOptions, DecodedRobot, EventId, Evidence, EvidenceError, EvidenceHeader,
    Executor, Relation, Selection,
};

/// The causally ordered events of a selection, with everything that was loaded to order them.
#[derive(Clone, Debug)]
pub struct Answer {
    pub(crate) header: EvidenceHeader,
    /// Sorted by name.
    pub(crate) robots: Vec<DecodedRobot>,
    pub(crate) table: TrackTable,
    pub(crate) listings: Listings,
    /// The edges between all loaded entries. One element per track.
    dependencies: OnceLock<Vec<SpillVec<Dependency>>>,
    /// Every loaded entry, in causal order.
    pub(crate) loaded: OnceLock<SpillVec<EventId>>,
    /// The listed entries, in causal order.
    pub(crate) listed: SpillVec<EventId>,
    pub(crate) summary: AnswerSummary,
    /// For each robot: whether a bundle holds it as excerpts. Computed at the first export.
    pub(crate) excerpted_robots: OnceLock<Vec<bool>>,
    /// One element per track.
    pub(crate) payloads: Arc<[Mutex<TrackPayloads>]>,
    /// The entries whose payload is outside the caller's [`SiteScope`](crate::SiteScope), sorted.
    pub(crate) withheld: Vec<EventId>,
    /// The entries whose header is outside it too, sorted.
    pub(crate) hidden: Vec<EventId>,
    /// The sorted names of the robots that were never in that scope, and that no entry in it cites.
    pub(crate) hidden_robots: Vec<String>,
}

/// Authenticates `evidence` and answers its selection.
pub fn evaluate(evidence: Evidence, options: DecodeOptions, executor: &impl Executor) -> Result<Answer, EvidenceError> {
    let Evidence { header, robots } = evidence;
    header.selection.validate()?;
    let robots = executor.try_map(robots, |robot| DecodedRobot::decode(&header, robot, options, executor))?;
    assemble(header, robots)
}

/// Resolves citations across `robots`, which were decoded with `header`, and orders their entries.
pub fn assemble(header: EvidenceHeader, robots: Vec<DecodedRobot>) -> Result<Answer, EvidenceError> {
    let mut answer = assemble_unordered(header, robots)?;
    let selection = &answer.header.selection;
    let is_listed = |id| answer.listings.get(id) != Listing::Omitted;
    // Without a type filter, the system entries in the window are certainly loaded, and link the events.
    let is_member = |id| {
        answer.header.version < BundleVersion::V3
            || is_listed(id)
            || (selection.types.is_empty() && answer.is_in_selected_window(id))
    };
    let order = answer.sort_members(is_member, selection.window());
    answer.listed = order.nodes.iter().copied().filter(|&id| is_listed(id)).collect();
    (answer.loaded, answer.summary.is_order_confirmed) = (OnceLock::new(), order.conflicts.is_empty());
    answer.summary.warnings.extend((!answer.summary.is_order_confirmed).then(describe_unconfirmed_order));
    Ok(answer)
}

/// Like [`assemble`], for writing a bundle, which states no order. The answer lists its events chain
/// by chain, and cannot relate them. Streamed events are only counted.
pub fn assemble_unordered(header: EvidenceHeader, mut robots: Vec<DecodedRobot>) -> Result<Answer, EvidenceError> {
    robots.sort_unstable_by(|left, right| left.record.name.cmp(&right.record.name));
    if let Some(pair) = robots.windows(2).find(|pair| pair[0].record.name == pair[1].record.name) {
        return Err(EvidenceError::Duplicate(format!("robot {:?}", pair[0].record.name)));
    }
    let table = TrackTable::new(&robots)?;
    let listings = Listings::new(&header, &robots, &table);
    let [streamed_event_count, streamed_context_count] = list_streamed_entries(&mut robots, &table, &listings);
    let summary =
        AnswerSummary { omitted_context_count: listings.omitted_count, ..AnswerSummary::new(&header, &robots) };
    let (dependencies, loaded, listed, excerpted_robots) = Default::default();
    let payloads = (0..table.get_track_count()).map(|_| Mutex::default()).collect();
    let mut answer = Answer {
        header,
        robots,
        table,
        listings,
        dependencies,
        loaded,
        listed,
        summary,
        excerpted_robots,
        payloads,
        withheld: Vec::new(),
        hidden: Vec::new(),
        hidden_robots: Vec::new(),
    };
    for step in answer.check_path()? {
        answer.listings.set(step, Listing::Result);
    }
    let loaded = SpillVec::from_iter((0..answer.robots.len()).flat_map(|index| answer.list_entry_ids(index)));
    answer.listed = loaded.iter().copied().filter(|&id| answer.listings.get(id) != Listing::Omitted).collect();
    answer.loaded = loaded.into();
    answer.summary.event_count = answer.listings.count(Listing::Result);
    answer.summary.context_count = answer.listed.len() - answer.summary.event_count;
    answer.summary.event_count += streamed_event_count;
    answer.summary.context_count += streamed_context_count;
    answer.summary.warnings = list_answer_warnings(&answer.header, &answer.summary);
    Ok(answer)
}

impl Answer {
    /// Returns the graph of all loaded entries.
    pub(crate) fn list_tracks(&self) -> Vec<Track<'_>> {
        let branches = self.robots.iter().flat_map(|robot| &robot.branches);
        let dependencies = self.dependencies.get_or_init(|| {
            let tracks = (0..).zip(branches.clone().map(|branch| 0..branch.entries.len() as u32));
            tracks.map(|(track, indexes)| self.list_dependencies(track, indexes, |id| Some((id, true)))).collect()
        });
        (branches.zip(dependencies))
            .map(|(branch, dependencies)| Track {
                entries: &branch.entries,
                times: &branch.timeline.times,
                dependencies,
            })
            .collect()
    }

    fn is_in_selected_window(&self, id: EventId) -> bool {
        let (robot, branch) = self.table.get_branch(&self.robots, id.track);
        robot.is_in_selected_window(&self.header, branch, id.index as usize)
    }

    /// Applies a change of context entries to [`Listing::Omitted`].
    pub(crate) fn remove_omitted_events(&mut self) {
        let listed_count = self.listed.len();
        self.listed.retain(|&id| self.listings.get(id) != Listing::Omitted);
        self.summary.context_count -= listed_count - self.listed.len();
    }

    /// Returns the number of listed events, context included.
    pub fn len(&self) -> usize {
        self.listed.len()
    }

    /// Returns whether no event is listed.
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty()
    }

    /// Returns the ids of [`Answer::events`].
    pub fn get_event_ids(&self) -> &[EventId] {
        &self.listed
    }

    /// Divides `ids` into ranges of about `part_bytes`, where each event takes `event_bytes` and its own length.
    /// An empty list has one empty range.
    pub fn split_events(&self, ids: &[EventId], event_bytes: usize, part_bytes: usize) -> Vec<Range<usize>> {
        let indexes = self.robots.iter().flat_map(|robot| &robot.indexes);
        let lengths = Vec::from_iter(indexes.map(|index| &index.lengths[..]));
        let (mut parts, mut start, mut byte_count) = (Vec::new(), 0, 0);
        for (position, id) in ids.iter().enumerate() {
            if byte_count >= part_bytes {
                parts.push(start..position);
                (start, byte_count) = (position, 0);
            }
            byte_count += event_bytes + lengths[id.track as usize][id.index as usize] as usize;
        }
        parts.push(start..ids.len());
        parts
    }

    /// Returns how `first` relates to `second`, along the loaded edges.
    pub fn relate(&self, first: EventId, second: EventId) -> Relation {
        cbb_causality::relate(&self.list_tracks(), first, second, |id| {
            let (robot, branch) = self.table.get_branch(&self.robots, id.track);
            get_origin_time(robot, branch, id.index as usize)
        })
    }

    /// Notes that the targets of the citations of `ids` were looked up, so that a missing one is
    /// pending instead of unchecked.
    pub fn mark_targets_as_looked_up(&mut self, ids: &[EventId]) {
        for &id in ids {
            if self.listings.get(id) != Listing::Result {
                self.listings.set(id, Listing::Context);
            }
        }
    }

    /// Lists `ids` as context whose targets were not looked up.
    pub fn mark_as_outer_context(&mut self, ids: &[EventId]) {
        ids.iter().for_each(|&id| self.listings.set(id, Listing::OuterContext));
    }

    /// Returns the coverage, the findings and the counts.
    pub fn get_summary(&self) -> &AnswerSummary {
        &self.summary
    }

    /// Returns whether a quorum of replicas holds every loaded entry.
    pub fn is_saved(&self) -> bool {
        self.robots.iter().flat_map(|robot| &robot.segments).all(|segment| segment.is_saved)
    }

    /// Returns the selection and the registry state that the answer was evaluated with.
    pub fn get_header(&self) -> &EvidenceHeader {
        &self.header
    }

    /// Returns all robots of the evidence, sorted by name.
    pub fn get_robots(&self) -> &[DecodedRobot] {
        &self.robots
    }

    /// Adds `warnings` that the recorder states beside the evidence. A bundle does not have them.
    pub fn add_warnings(&mut self, warnings: impl IntoIterator<Item = cbb_warning::Warning>) {
        self.summary.warnings.extend(warnings);
    }

    /// Answers a `selection` that is inside this answer's own, from the same evidence.
    pub fn reselect(self, selection: Selection) -> Result<Self, EvidenceError> {
        selection.validate()?;
        selection.check_inside(&self.header.selection)?;
        self.check_zone_names(&selection.zones)?;
        let unknown_types = selection.list_absent_types(&self.robots);
        let gathered_selection = self.header.gathered_selection.or(Some(self.header.selection));
        let header = EvidenceHeader { selection, unknown_types, gathered_selection, ..self.header };
        let mut robots = self.robots;
        robots.iter_mut().try_for_each(|robot| robot.apply_selection(&header))?;
        assemble(header, robots)
    }
}
