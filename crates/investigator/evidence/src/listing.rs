//! Decides which loaded entries an answer lists, as results or as context.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::Token;
use cbb_format::system::is_system_type;
use cbb_spill::SpillVec;

use crate::citation::TrackTable;
use crate::entry_table::LoadedEntry;
use crate::retained::list_retained_context;
use crate::robot::IndexedCitation;
use crate::streamed_citation::StreamedTargets;
use crate::{BundleVersion, CitedEntry, DecodedRobot, EventId, EvidenceError, EvidenceHeader};

/// The role of a loaded entry in an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Listing {
    /// Loaded only to link, order or bound other entries.
    Omitted,
    /// Part of the result.
    Result,
    /// Cited or retained, and within the context depth: its own targets were looked up.
    Context,
    /// Cited or retained, at the context depth.
    OuterContext,
}

/// The role of every loaded entry.
#[derive(Clone, Debug, Default)]
pub(crate) struct Listings {
    tracks: Vec<SpillVec<Listing>>,
    /// The tokens within the context depth whose target needs a read of its own, and whether an urgent entry holds each.
    /// Whether that target happens to be loaded already makes no difference.
    outside_targets: SpillVec<(Token, bool)>,
    /// The tokens within the context depth that loaded entries contradict.
    contradicted_tokens: SpillVec<Token>,
    /// The number of citations within the context depth whose target is among the omitted ones, and is not listed.
    pub omitted_count: usize,
    pub streamed: StreamedTargets,
}

/// Tokens whose targets are not among the window's entries or the retained ones. Each list is sorted and has no duplicates.
#[derive(Clone, Debug, Default)]
pub struct ContextTargets {
    /// Those cited within the context depth.
    pub cited: Vec<CitedEntry>,
    /// The part of `cited` that urgent entries hold.
    pub cited_by_urgent: Vec<CitedEntry>,
    /// Those of unmerged citations in the window, whose targets the order needs, and those that
    /// loaded entries contradict, whose targets can be on another branch of a fork.
    pub required: Vec<CitedEntry>,
}

/// Returns the tokens whose targets the evidence should also hold.
///
/// Adding their segments can make more tokens needed, so repeat until no new token is returned.
pub fn list_context_targets(
    header: &EvidenceHeader,
    robots: &[DecodedRobot],
    digest_secret: u64,
) -> Result<ContextTargets, EvidenceError> {
    let table = TrackTable::new(robots)?;
    let Listings { outside_targets, contradicted_tokens: mut tokens, streamed, .. } =
        Listings::new(header, robots, &table);
    for robot in robots {
        for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
            let is_needed = |citation: &&IndexedCitation| {
                citation.is_unmerged
                    && branch.timeline.times[citation.index as usize].interval.overlaps(header.selection.window())
                    && !(table.resolve(robots, &citation.token).target)
                        .is_some_and(|id| is_in_selected_window(header, robots, &table, id))
            };
            tokens.extend(index.citations.iter().filter(is_needed).map(|citation| citation.token));
        }
    }
    let shorten = |token: &Token| CitedEntry::new(token, digest_secret);
    let StreamedTargets { mut missing, contradicted, .. } = streamed;
    missing.extend(outside_targets.iter().map(|(token, is_urgent)| (shorten(token), *is_urgent)));
    Ok(ContextTargets {
        cited: sort_entries(missing.iter().map(|(entry, _)| *entry)),
        cited_by_urgent: sort_entries(missing.iter().filter(|(_, is_urgent)| *is_urgent).map(|(entry, _)| *entry)),
        required: sort_entries(tokens.iter().map(shorten).chain(contradicted.into_iter().map(|(_, entry)| entry))),
    })
}

fn is_in_selected_window(header: &EvidenceHeader, robots: &[DecodedRobot], table: &TrackTable, id: EventId) -> bool {
    let (robot, branch) = table.get_branch(robots, id.track);
    robot.is_in_selected_window(header, branch, id.index as usize)
}

fn sort_entries(entries: impl Iterator<Item = CitedEntry>) -> Vec<CitedEntry> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable();
    entries.dedup();
    entries
}

impl Listings {
    pub fn new(header: &EvidenceHeader, robots: &[DecodedRobot], table: &TrackTable) -> Self {
        let (listings, frontier, retained) = Default::default();
        let mut builder = Builder { header, robots, table, listings, frontier, retained };
        builder.list_results();
        let mut citations = builder.list_result_citations();
        builder.list_retained();
        builder.retained = builder.frontier.iter().copied().collect();
        builder.list_streamed_targets();
        for depth in 1..=header.context_depth {
            builder.list_targets(&citations);
            citations.clear();
            for id in std::mem::take(&mut builder.frontier).into_iter().filter(|_| depth < header.context_depth) {
                builder.listings.set(id, Listing::Context);
                let (robot_index, branch_index) = table.get_indexes(id.track);
                citations.extend(robots[robot_index].indexes[branch_index].get_citations(id.index));
            }
        }
        builder.listings
    }

    /// Returns the number of entries that have `listing`.
    pub fn count(&self, listing: Listing) -> usize {
        self.tracks.iter().map(|track| track.iter().filter(|&&other| other == listing).count()).sum()
    }

    #[inline]
    pub fn get(&self, id: EventId) -> Listing {
        self.tracks[id.track as usize][id.index as usize]
    }

    pub fn set(&mut self, id: EventId, listing: Listing) {
        self.tracks[id.track as usize][id.index as usize] = listing;
    }
}

struct Builder<'a> {
    header: &'a EvidenceHeader,
    robots: &'a [DecodedRobot],
    table: &'a TrackTable,
    listings: Listings,
    /// The context entries that the last step added.
    frontier: SpillVec<EventId>,
    /// The retained context.
    retained: BTreeSet<EventId>,
}

impl<'a> Builder<'a> {
    fn get_entry(&self, id: EventId) -> LoadedEntry<'a> {
        let (robot, branch) = self.table.get_branch(self.robots, id.track);
        robot.get_entry(branch.locations[id.index as usize])
    }

    fn list_results(&mut self) {
        let selected: BTreeSet<&str> =
            self.robots.iter().filter(|robot| robot.is_selected()).map(|robot| &*robot.record.name).collect();
        for robot in self.robots {
            let is_selected = robot.is_selected();
            for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
                let get_listing = |&is_matching: &bool| {
                    if is_matching && is_selected { Listing::Result } else { Listing::Omitted }
                };
                let mut track: SpillVec<Listing> = index.is_matching.iter().map(get_listing).collect();
                for &entry_index in index.with_subjects.iter().filter(|_| !is_selected) {
                    let mut subjects = robot.get_entry(branch.locations[entry_index as usize]).subjects();
                    if subjects.any(|subject| selected.contains(subject)) {
                        track[entry_index as usize] = Listing::Result;
                    }
                }
                self.listings.tracks.push(track);
            }
        }
    }

    fn list_result_citations(&self) -> SpillVec<&'a IndexedCitation> {
        let tracks = self.robots.iter().flat_map(|robot| &robot.indexes).zip(&self.listings.tracks);
        let citations = tracks.flat_map(|(index, listings)| {
            index.citations.iter().filter(|citation| listings[citation.index as usize] == Listing::Result)
        });
        citations.collect()
    }

    fn list_retained(&mut self) {
        for (robot_index, robot) in self.robots.iter().enumerate() {
            for position in list_retained_context(robot, self.header, self.header.selection.window()) {
                let track = self.table.get_track(robot_index, position.branch);
                self.add_context(EventId { track, index: position.index as u32 });
            }
        }
    }

    fn add_if_streamed(&mut self, token: &Token) -> bool {
        self.table.find_robot(&token.chain).is_some_and(|index| {
            self.listings.streamed.add_if_streamed(index, &self.robots[index], token.chain, token.sequence)
        })
    }

    fn list_streamed_targets(&mut self) {
        self.listings.streamed = StreamedTargets::new(self.robots, self.table);
        let omitted = self.header.omitted_targets.iter();
        let omitted = BTreeMap::from_iter(omitted.map(|(chain, tokens)| (CitedEntry::get_chain_prefix(chain), tokens)));
        let is_omitted = |(cited, _): &&(CitedEntry, bool)| {
            omitted.get(&cited.chain_prefix).is_some_and(|sequences| sequences.binary_search(&cited.sequence).is_ok())
        };
        self.listings.omitted_count += self.listings.streamed.missing.iter().filter(is_omitted).count();
        for (id, is_urgent) in self.listings.streamed.loaded.clone() {
            let (robot, branch) = self.table.get_branch(self.robots, id.track);
            self.add_target(id, robot.get_token(branch.locations[id.index as usize]), is_urgent);
        }
    }

    fn list_targets(&mut self, citations: &[&IndexedCitation]) {
        for &&IndexedCitation { token, is_urgent, .. } in citations {
            let resolved = self.table.resolve(self.robots, &token);
            match resolved.target {
                Some(target) => self.add_target(target, token, is_urgent),
                None if self.add_if_streamed(&token) => {}
                None => {
                    self.listings.outside_targets.push((token, is_urgent));
                    match resolved.status.is_target_absent() {
                        true => {
                            self.listings.omitted_count += usize::from(self.header.omitted_targets.contains(&token))
                        }
                        false => self.listings.contradicted_tokens.push(token),
                    }
                }
            }
        }
    }

    /// Lists the loaded target `id` of `token`, unless it is omitted.
    fn add_target(&mut self, id: EventId, token: Token, is_urgent: bool) {
        let is_always_loaded = self.listings.get(id) == Listing::Result
            || self.retained.contains(&id)
            || is_in_selected_window(self.header, self.robots, self.table, id);
        self.listings.outside_targets.extend((!is_always_loaded).then_some((token, is_urgent)));
        if self.header.version >= BundleVersion::V3 && self.header.omitted_targets.contains(&token) {
            self.listings.omitted_count += usize::from(self.listings.get(id) == Listing::Omitted);
        } else {
            self.add_context(id);
        }
    }

    fn add_context(&mut self, id: EventId) {
        if self.listings.get(id) == Listing::Omitted
            && (self.header.selection.include_system || !is_system_type(self.get_entry(id).event_type()))
        {
            self.listings.set(id, Listing::OuterContext);
            self.frontier.push(id);
        }
    }
}

/// Discloses the streamed entries of `robots` that are context, and returns how many events and context entries
/// are only streamed.
pub(crate) fn list_streamed_entries(
    robots: &mut [DecodedRobot],
    table: &TrackTable,
    listings: &Listings,
) -> [usize; 2] {
    let [mut event_count, mut context_count] = [0; 2];
    for (robot_index, DecodedRobot { streamed, branches, .. }) in robots.iter_mut().enumerate() {
        let Some(streamed) = streamed else {
            continue;
        };
        event_count += streamed.event_count;
        context_count += streamed.context_count;
        let branch_index =
            branches.iter().position(|branch| branch.chain == streamed.stream.chain).expect("it has neighbours");
        for index in Vec::from_iter(streamed.iter_duplicates(&branches[branch_index])) {
            match listings.get(EventId { track: table.get_track(robot_index, branch_index), index: index as u32 }) {
                Listing::Omitted => {}
                Listing::Result => event_count = event_count.saturating_sub(1),
                _ => drop(streamed.disclose_entry(branches[branch_index].entries[index].sequence)),
            }
        }
    }
    for &(robot_index, sequence) in &listings.streamed.unlisted {
        let streamed = robots[robot_index].streamed.as_mut().expect("only streamed entries are in that list");
        context_count += usize::from(streamed.disclose_entry(sequence));
    }
    [event_count, context_count]
}
