//! Log proofs that are requested from the read plans, before any record is read.
//!
//! Each run of a bundle must end where a leaf ends. Knowing the leaves first saves a second survey,
//! a second read and a second evaluation of every robot.

use std::collections::BTreeMap;

use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_tlog::{LogProofs, RangeLeaf};
use cbb_transparency::RangeRequest;

use crate::plan::RobotPlan;
use crate::reconcile::overlaps;

/// The proofs of some ranges.
pub(crate) struct EarlyProofs {
    pub(crate) ranges: Vec<RangeRequest>,
    pub(crate) proofs: LogProofs,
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
    /// Extends each range of `plans` to the end of its last leaf, if its holders have that.
    pub(crate) fn extend_plans(&self, plans: &mut [RobotPlan]) {
        let chains = plans.iter().flat_map(|plan| &plan.portions).map(|(stream, _)| (stream.chain, Vec::new()));
        let mut leaves = BTreeMap::from_iter(chains);
        for (chain, range) in self.proofs.iter_leaves().map(get_leaf_range) {
            leaves.entry(chain).and_modify(|ranges| ranges.push(range));
        }
        for plan in plans {
            for (stream, portion) in &mut plan.portions {
                let Some((_, common)) = plan.common_sequences.iter().find(|(key, _)| key == stream) else {
                    continue;
                };
                for SequenceRange { last, .. } in portion.sequences.get_ranges().to_vec() {
                    let leaf_ends =
                        leaves[&stream.chain].iter().filter(|leaf| leaf.contains(last)).map(|leaf| leaf.last);
                    let extension = SequenceRange::new(last, leaf_ends.min().unwrap_or(last));
                    if common.covers(extension) {
                        portion.sequences.insert(extension);
                    }
                }
            }
        }
    }

    /// Returns the proofs of `ranges`, unless the log may have leaves of them that were not requested.
    pub(crate) fn restrict(mut self, ranges: &[RangeRequest]) -> Option<LogProofs> {
        let get_range = |request: &RangeRequest| (request.chain, request.sequences);
        let known =
            group_by_chain(self.ranges.iter().map(get_range).chain(self.proofs.iter_leaves().map(get_leaf_range)));
        ranges.iter().all(|range| known.get(&range.chain).is_some_and(|it| it.covers(range.sequences))).then_some(())?;
        // A verifier rejects a proof of entries that the bundle lacks.
        let needed = group_by_chain(ranges.iter().map(get_range));
        let is_needed = |(chain, range)| needed.get(&chain).is_some_and(|sequences| overlaps(sequences, range));
        for checkpoint in &mut self.proofs.checkpoints {
            checkpoint.shards.retain_mut(|shard| {
                shard.leaves.retain(|proof| is_needed(get_leaf_range(&proof.leaf)));
                !shard.leaves.is_empty()
            });
        }
        Some(self.proofs)
    }
}
