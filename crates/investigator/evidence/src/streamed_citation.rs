//! Resolves the citations of streamed entries, which have a digest in place of each token.

use std::collections::BTreeMap;

use cbb_format::{ChainId, CitationDigest, Token};
use serde::{Deserialize, Serialize};

use crate::citation::TrackTable;
use crate::listing::{Listing, Listings};
use crate::{DecodedRobot, EventId};

/// A token in the short form that nodes compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CitedEntry {
    /// [`CitedEntry::get_chain_prefix`] of the cited chain.
    pub chain_prefix: u64,
    /// The cited sequence.
    pub sequence: u64,
    /// The cited boot.
    pub boot: u32,
    /// [`Token::compute_digest`] of the token.
    pub digest: u32,
}

impl CitedEntry {
    /// Shortens `token`.
    pub fn new(token: &Token, digest_secret: u64) -> Self {
        let Token { sequence, boot, .. } = *token;
        Self {
            chain_prefix: Self::get_chain_prefix(&token.chain),
            sequence,
            boot,
            digest: token.compute_digest(digest_secret),
        }
    }

    /// Returns the first 8 bytes of `chain`, big-endian.
    pub fn get_chain_prefix(chain: &ChainId) -> u64 {
        u64::from_be_bytes(*chain.0.first_chunk().expect("a chain id has 32 bytes"))
    }
}

impl From<CitationDigest> for CitedEntry {
    fn from(citation: CitationDigest) -> Self {
        let CitationDigest { chain_prefix, target_sequence: sequence, target_boot: boot, token_digest: digest, .. } =
            citation;
        Self { chain_prefix: u64::from_be_bytes(chain_prefix), sequence, boot, digest }
    }
}

/// What the evidence has of the entries that its streamed entries cite.
#[derive(Clone, Debug, Default)]
pub(crate) struct StreamedTargets {
    /// Those among the decoded entries, and whether an urgent entry cites each.
    pub loaded: Vec<(EventId, bool)>,
    /// The robot index and the sequence of those that are streamed and unlisted.
    pub unlisted: Vec<(usize, u64)>,
    /// Those that the decoded entries of the robot at an index contradict.
    pub contradicted: Vec<(usize, CitedEntry)>,
    /// Those that the evidence lacks, and whether an urgent entry cites each.
    pub missing: Vec<(CitedEntry, bool)>,
}

impl StreamedTargets {
    pub fn new(robots: &[DecodedRobot], table: &TrackTable) -> Self {
        let mut targets = Self::default();
        let with_entries = robots.iter().enumerate().filter(|(_, it)| !it.branches.is_empty());
        let chains: BTreeMap<u64, (usize, ChainId)> = with_entries
            .flat_map(|(index, robot)| robot.record.chains.iter().map(move |chain| (index, chain.id)))
            .map(|(index, chain)| (CitedEntry::get_chain_prefix(&chain), (index, chain)))
            .collect();
        for streamed in robots.iter().filter_map(DecodedRobot::get_streamed) {
            for run in streamed.citations.chunk_by(|left, right| left.0.chain_prefix == right.0.chain_prefix) {
                let Some(&(robot_index, chain)) = chains.get(&run[0].0.chain_prefix) else {
                    targets.missing.extend(run);
                    continue;
                };
                let robot = &robots[robot_index];
                for &(cited, is_urgent) in run {
                    let mut branches = robot.branches.iter().enumerate().filter(|(_, branch)| branch.chain == chain);
                    let target = branches.clone().find_map(|(branch_index, branch)| {
                        let index = branch.search(cited.sequence)?;
                        (CitedEntry::new(&robot.get_token(branch.locations[index]), streamed.digest_secret) == cited)
                            .then(|| EventId { track: table.get_track(robot_index, branch_index), index: index as u32 })
                    });
                    let is_contradicted = branches.any(|(_, branch)| {
                        let next_boot = branch.entries.get(branch.entries.partition_point(|it| it.boot <= cited.boot));
                        branch.search(cited.sequence).is_some()
                            || next_boot.is_some_and(|it| it.sequence <= cited.sequence)
                    });
                    match target {
                        Some(id) => targets.loaded.push((id, is_urgent)),
                        None if targets.add_if_streamed(robot_index, robot, chain, cited.sequence) => {}
                        None => {
                            targets.contradicted.extend(is_contradicted.then_some((robot_index, cited)));
                            targets.missing.push((cited, is_urgent));
                        }
                    }
                }
            }
        }
        targets
    }

    /// Returns whether the entry at `sequence` of `chain` is streamed. The verifier then
    /// decides whether the token matches, so the entry is disclosed in case it does.
    pub fn add_if_streamed(&mut self, robot_index: usize, robot: &DecodedRobot, chain: ChainId, sequence: u64) -> bool {
        let streamed = robot.get_streamed().filter(|it| it.stream.chain == chain && it.sequences.contains(sequence));
        self.unlisted.extend(streamed.filter(|it| it.unlisted.contains(sequence)).map(|_| (robot_index, sequence)));
        streamed.is_some()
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
        let branch_index = branches.iter().position(|it| it.chain == streamed.stream.chain).expect("it has neighbours");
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
