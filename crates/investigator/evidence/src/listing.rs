//! Decides which loaded entries an answer lists, as results or as context.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::Token;
use cbb_format::system::is_system_type;
use cbb_spill::SpillVec;

use crate::citation::TrackTable;
use crate::entry_table::LoadedEntry;
use crate::robot::IndexedCitation;
use crate::streamed_citation::StreamedTargets;
use crate::{CitedEntry, DecodedRobot, EventId, EvidenceError, EvidenceHeader, OmittedTargets};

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
    /// The tokens within the context depth whose target is not loaded, and whether an urgent entry holds each.
    missing_targets: SpillVec<(Token, bool)>,
    /// The tokens within the context depth that loaded entries contradict.
    contradicted_tokens: SpillVec<Token>,
    pub streamed: StreamedTargets,
}

/// Tokens whose targets are not loaded. Each list is sorted and has no duplicates.
#[derive(Clone, Debug, Default)]
pub struct MissingTargets {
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
pub fn list_missing_targets(
    header: &EvidenceHeader,
    robots: &[DecodedRobot],
    digest_secret: u64,
) -> Result<MissingTargets, EvidenceError> {
    let table = TrackTable::new(robots)?;
    let Listings { missing_targets, contradicted_tokens: mut tokens, streamed, .. } =
        Listings::new(header, robots, &table);
    for robot in robots {
        for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
            let is_needed = |citation: &&IndexedCitation| {
                citation.is_unmerged
                    && branch.timeline.times[citation.index as usize].interval.overlaps(header.selection.window())
                    && table.resolve(robots, &citation.token).target.is_none()
            };
            tokens.extend(index.citations.iter().filter(is_needed).map(|citation| citation.token));
        }
    }
    let shorten = |token: &Token| CitedEntry::new(token, digest_secret);
    let StreamedTargets { mut missing, contradicted, .. } = streamed;
    missing.extend(missing_targets.iter().map(|(token, is_urgent)| (shorten(token), *is_urgent)));
    Ok(MissingTargets {
        cited: sort_entries(missing.iter().map(|(entry, _)| *entry)),
        cited_by_urgent: sort_entries(missing.iter().filter(|(_, is_urgent)| *is_urgent).map(|(entry, _)| *entry)),
        required: sort_entries(tokens.iter().map(shorten).chain(contradicted.into_iter().map(|(_, entry)| entry))),
    })
}

fn sort_entries(entries: impl Iterator<Item = CitedEntry>) -> Vec<CitedEntry> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_unstable();
    entries.dedup();
    entries
}

impl Listings {
    pub fn new(header: &EvidenceHeader, robots: &[DecodedRobot], table: &TrackTable) -> Self {
        let mut builder = Builder { header, robots, table, listings: Self::default(), frontier: SpillVec::new() };
        builder.list_results();
        let mut citations = builder.list_result_citations();
        builder.list_retained();
        builder.listings.streamed = StreamedTargets::new(robots, table);
        builder.listings.streamed.loaded.clone().into_iter().for_each(|id| builder.add_context(id));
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

    /// Returns the number of citations within the context depth whose target is among `omitted`.
    pub fn count_omitted_targets(&self, omitted: &OmittedTargets) -> usize {
        let chains = BTreeMap::from_iter(omitted.iter().map(|(chain, it)| (CitedEntry::get_chain_prefix(chain), it)));
        let is_omitted = |cited: &CitedEntry| {
            chains.get(&cited.chain_prefix).is_some_and(|sequences| sequences.binary_search(&cited.sequence).is_ok())
        };
        self.missing_targets.iter().filter(|(token, _)| omitted.contains(token)).count()
            + self.streamed.missing.iter().filter(|(cited, _)| is_omitted(cited)).count()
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
            for position in robot.list_retained_context(self.header) {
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

    fn list_targets(&mut self, citations: &[&IndexedCitation]) {
        for citation in citations {
            let resolved = self.table.resolve(self.robots, &citation.token);
            match resolved.target {
                Some(target) => self.add_context(target),
                None if self.add_if_streamed(&citation.token) => {}
                None if resolved.status.is_target_absent() => {
                    self.listings.missing_targets.push((citation.token, citation.is_urgent))
                }
                None => self.listings.contradicted_tokens.push(citation.token),
            }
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
