//! Log proofs that are requested from the read plans, before any record is read.
//!
//! Each run of a bundle must end where a leaf ends. Knowing the leaves first saves a second index lookup,
//! a second read and a second evaluation of every robot.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_evidence::Roster;
use cbb_format::{ChainId, SequenceRange, SequenceSet};
use cbb_merkle::{LogProofs, RangeLeaf};
use cbb_platform::WorkClass;
use cbb_transparency::RangeRequest;
use futures::future::BoxFuture;

use crate::loader::Loader;
use crate::plan::RobotPlan;
use crate::proof_source::ProofSource;
use crate::session::Session;

/// The proofs of some ranges.
pub(crate) struct EarlyProofs {
    ranges: Vec<RangeRequest>,
    pub(crate) proofs: LogProofs,
    /// The result of [`start_reading_clock_bound`].
    pub(crate) clock_bound: BoxFuture<'static, Option<i64>>,
}

/// Returns a future of the largest clock error bound in the rosters of `proofs`.
pub(crate) fn start_reading_clock_bound(session: &Session, proofs: &LogProofs) -> BoxFuture<'static, Option<i64>> {
    let rosters = proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.rosters);
    let rosters: Vec<_> = rosters.map(|proof| proof.roster.clone()).collect();
    let find_bound =
        move || rosters.iter().filter_map(|bytes| Some(Roster::decode(bytes).ok()?.site.clock_error_bound_ns)).max();
    Box::pin(session.platform.run_blocking(WorkClass::Query, find_bound))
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
    /// Returns the proofs of what is logged already of the entries that `plans` read.
    pub(crate) async fn request(loader: &Loader<'_>, plans: &[RobotPlan], log: &ProofSource) -> Self {
        let mut ranges = Vec::new();
        for (stream, portion) in plans.iter().flat_map(|plan| &plan.portions) {
            let create_request = |&sequences| RangeRequest { robot: stream.robot, chain: stream.chain, sequences };
            ranges.extend(portion.sequences.get_ranges().iter().map(create_request));
        }
        let proofs = log.request_proofs(log.create_request(loader, ranges.clone(), Duration::ZERO)).await;
        Self { ranges, clock_bound: start_reading_clock_bound(loader.session, &proofs), proofs }
    }

    /// Extends each range of `plans` to the end of its last leaf, if its holders have that.
    pub(crate) fn align_plans(&self, plans: &mut [RobotPlan]) {
        let mut leaves: BTreeMap<ChainId, Vec<SequenceRange>> = BTreeMap::new();
        self.proofs
            .iter_leaves()
            .map(get_leaf_range)
            .for_each(|(chain, range)| leaves.entry(chain).or_default().push(range));
        let find_leaf_end = |chain: &ChainId, sequence: u64| {
            let covering = leaves.get(chain).into_iter().flatten().filter(|leaf| leaf.contains(sequence));
            covering.map(|leaf| leaf.last).min().filter(|&end| end > sequence)
        };
        for plan in plans {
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
    }

    /// Returns the proofs of `ranges`, unless the log may have leaves of them that were not requested.
    pub(crate) fn restrict(mut self, ranges: &[RangeRequest]) -> Option<Self> {
        let get_range = |request: &RangeRequest| (request.chain, request.sequences);
        let known =
            group_by_chain(self.ranges.iter().map(get_range).chain(self.proofs.iter_leaves().map(get_leaf_range)));
        ranges.iter().all(|range| known.get(&range.chain).is_some_and(|it| it.covers(range.sequences))).then_some(())?;
        let needed = group_by_chain(ranges.iter().map(get_range));
        let is_needed = |(chain, range)| needed.get(&chain).is_some_and(|sequences| sequences.overlaps(range));
        self.proofs.retain_leaves(|leaf| is_needed(get_leaf_range(leaf)));
        Some(self)
    }
}
