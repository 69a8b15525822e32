//! Resolves the citations of streamed entries, which have a digest in place of each token.

use std::collections::BTreeMap;

use cbb_format::ChainId;

use crate::citation::TrackTable;
use crate::streamed_entries::CitedEntry;
use crate::{DecodedRobot, EventId};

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
        let with_entries = robots.iter().enumerate().filter(|(_, robot)| !robot.branches.is_empty());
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
                        let next_boot =
                            branch.entries.get(branch.entries.partition_point(|entry| entry.boot <= cited.boot));
                        branch.search(cited.sequence).is_some()
                            || next_boot.is_some_and(|next_boot| next_boot.sequence <= cited.sequence)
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
        let streamed = robot
            .get_streamed()
            .filter(|streamed| streamed.stream.chain == chain && streamed.sequences.contains(sequence));
        self.unlisted
            .extend(streamed.filter(|streamed| streamed.unlisted.contains(sequence)).map(|_| (robot_index, sequence)));
        streamed.is_some()
    }
}
