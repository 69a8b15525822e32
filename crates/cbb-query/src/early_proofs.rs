//! Log proofs that are requested from the read plans, before any record is read.
//!
//! Each run of a bundle must end where a leaf ends. Knowing the leaves first saves a second survey,
//! a second read and a second evaluation of every robot.

use std::collections::BTreeMap;
use std::sync::Arc;

use cbb_format::{ChainId, RobotId, Seal, SequenceRange, SequenceSet};
use cbb_registry::Robot;
use cbb_tlog::{LogProofs, RangeLeaf};
use cbb_transparency::RangeRequest;

use crate::plan::RobotPlan;

/// The proofs of some ranges.
pub(crate) struct EarlyProofs {
    pub(crate) ranges: Vec<RangeRequest>,
    pub(crate) proofs: LogProofs,
    /// The seals that end the leaves of presence seals.
    pub(crate) leaf_end_seals: BTreeMap<RobotId, Vec<Seal>>,
}

/// Returns the ranges and the seals that `plans` read.
pub(crate) fn list_planned_ranges(plans: &[RobotPlan]) -> Vec<RangeRequest> {
    let mut requests = Vec::new();
    for plan in plans {
        let create_request = |chain, sequences| RangeRequest { robot: plan.robot.id, chain, sequences };
        for seal in plan.presence.iter().flat_map(|proof| proof.iter_seals()) {
            requests.push(create_request(seal.body.chain, SequenceRange::new(seal.body.sequence, seal.body.sequence)));
        }
        for (stream, portion) in &plan.portions {
            requests.extend(portion.sequences.get_ranges().iter().map(|&range| create_request(stream.chain, range)));
        }
    }
    requests
}

fn get_leaf_range(leaf: &RangeLeaf) -> (ChainId, SequenceRange) {
    (ChainId(leaf.chain), SequenceRange::new(leaf.first_sequence, leaf.last_sequence))
}

fn group_by_chain(ranges: impl Iterator<Item = (ChainId, SequenceRange)>) -> BTreeMap<ChainId, SequenceSet> {
    let mut sets: BTreeMap<ChainId, SequenceSet> = BTreeMap::new();
    ranges.for_each(|(chain, range)| sets.entry(chain).or_default().insert(range));
    sets
}

impl EarlyProofs {
    /// Extends each range of `plans` to the end of its last leaf, if its holders have that. Returns
    /// the ends of the leaves that have a presence seal inside them.
    pub(crate) fn align_plans(&self, plans: &mut [RobotPlan]) -> Vec<(Arc<Robot>, u64)> {
        let mut leaves: BTreeMap<ChainId, Vec<SequenceRange>> = BTreeMap::new();
        self.proofs
            .iter_leaves()
            .map(get_leaf_range)
            .for_each(|(chain, range)| leaves.entry(chain).or_default().push(range));
        let find_leaf_end = |chain: &ChainId, sequence: u64| {
            let covering = leaves.get(chain).into_iter().flatten().filter(|leaf| leaf.contains(sequence));
            covering.map(|leaf| leaf.last).min().filter(|&end| end > sequence)
        };
        let mut seal_requests = Vec::new();
        for plan in plans {
            let seals = plan.presence.iter().flat_map(|proof| proof.iter_seals());
            let leaf_ends = seals.filter_map(|seal| find_leaf_end(&seal.body.chain, seal.body.sequence));
            seal_requests.extend(leaf_ends.map(|end| (plan.robot.clone(), end)));
            for (stream, portion) in &mut plan.portions {
                let common = plan.common_sequences.iter().find(|(key, _)| key == stream).map(|(_, common)| common);
                for SequenceRange { last, .. } in portion.sequences.get_ranges().to_vec() {
                    if let Some(extension) = find_leaf_end(&stream.chain, last).map(|end| SequenceRange::new(last, end))
                        && common.is_some_and(|common| common.covers(extension))
                    {
                        portion.sequences.insert(extension);
                    }
                }
            }
        }
        seal_requests
    }

    /// Returns the proofs of `ranges`, unless the log may have leaves of them that were not requested.
    pub(crate) fn restrict(mut self, ranges: &[RangeRequest]) -> Option<LogProofs> {
        let get_range = |request: &RangeRequest| (request.chain, request.sequences);
        let known =
            group_by_chain(self.ranges.iter().map(get_range).chain(self.proofs.iter_leaves().map(get_leaf_range)));
        ranges.iter().all(|range| known.get(&range.chain).is_some_and(|it| it.covers(range.sequences))).then_some(())?;
        // A verifier rejects a proof of entries that the bundle lacks.
        let needed = group_by_chain(ranges.iter().map(get_range));
        let is_needed = |(chain, range)| needed.get(&chain).is_some_and(|sequences| sequences.overlaps(range));
        for checkpoint in &mut self.proofs.checkpoints {
            checkpoint.shards.retain_mut(|shard| {
                shard.leaves.retain(|proof| is_needed(get_leaf_range(&proof.leaf)));
                !shard.leaves.is_empty()
            });
        }
        Some(self.proofs)
    }
}
