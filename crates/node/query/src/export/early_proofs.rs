//! Log proofs that are requested from the read plans, before any record is read.
//!
//! Each run of a bundle must end where a leaf ends. Knowing the leaves first saves a second index lookup,
//! a second read and a second evaluation of every robot.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_evidence::Roster;
use cbb_format::{ChainId, SequenceRange, SequenceSet, StreamKey};
use cbb_merkle::{LogProofs, RangeLeaf};
use cbb_platform::WorkClass;
use cbb_transparency::RangeRequest;
use futures::future::{BoxFuture, RemoteHandle};

use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;
use crate::evaluation::streaming::has_parts;
use crate::export::proof_source::ProofSource;
use crate::reading::plan::RobotPlan;
use crate::rpc::hedge::spawn_task;

/// A large export usually loads a few entries past each planned range: the rest of a record, or those up to a watermark.
/// The proofs of this many are requested too, since a second request would take two more round trips.
const TRAILING_ENTRIES: u64 = 512;

/// The proofs of some ranges.
pub(crate) struct EarlyProofs {
    ranges: Vec<RangeRequest>,
    pub(crate) proofs: LogProofs,
    /// The result of [`start_reading_clock_bound`].
    pub(crate) clock_bound: BoxFuture<'static, Option<i64>>,
}

/// Returns a future of the largest clock error bound in the rosters of `proofs`.
pub(crate) fn start_reading_clock_bound(session: &QuerySession, proofs: &LogProofs) -> BoxFuture<'static, Option<i64>> {
    let rosters = proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.rosters);
    let rosters: Vec<_> = rosters.map(|proof| proof.roster.clone()).collect();
    let find_bound =
        move || rosters.iter().filter_map(|bytes| Some(Roster::decode(bytes).ok()?.site.clock_error_bound_ns)).max();
    Box::pin(session.platform.run_blocking(WorkClass::Read, find_bound))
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
    /// Starts getting the proofs of what is logged already of the entries that `plans` read. Dropping the result cancels that.
    pub(crate) fn start(loader: &Loader<'_>, plans: &[RobotPlan], log: &ProofSource) -> RemoteHandle<Self> {
        let (mut ranges, trailing_count) = (Vec::new(), if has_parts(plans) { TRAILING_ENTRIES } else { 0 });
        for (stream, replica_range) in plans.iter().flat_map(|plan| &plan.replica_ranges) {
            let create_request = |&sequences| RangeRequest { robot: stream.robot, chain: stream.chain, sequences };
            let extend =
                |range: &SequenceRange| SequenceRange::new(range.first, range.last.saturating_add(trailing_count));
            let sequences = SequenceSet::from_iter(replica_range.sequences.get_ranges().iter().map(extend));
            ranges.extend(sequences.get_ranges().iter().map(create_request));
        }
        let request = log.create_request(loader, ranges.clone(), Duration::ZERO);
        let (session, log) = (loader.session.clone(), log.clone());
        spawn_task(async move {
            let proofs = log.request_proofs(request).await;
            Self { ranges, clock_bound: start_reading_clock_bound(&session, &proofs), proofs }
        })
    }

    /// Extends each range of `plans` to the end of its last leaf, if its holders have that.
    pub(crate) fn align_plans(&self, plans: &mut [RobotPlan]) {
        let mut leaves: BTreeMap<ChainId, Vec<SequenceRange>> = BTreeMap::new();
        self.proofs
            .iter_leaves()
            .map(get_leaf_range)
            .for_each(|(chain, range)| leaves.entry(chain).or_default().push(range));
        let find_leaf_end = |stream: &StreamKey, sequence: u64| {
            let covering = leaves.get(&stream.chain).into_iter().flatten().filter(|leaf| leaf.contains(sequence));
            covering.map(|leaf| leaf.last).min()
        };
        plans.iter_mut().for_each(|plan| plan.extend_ranges(find_leaf_end));
    }

    /// Returns the proofs of `ranges`, unless the log may have leaves of them that were not requested.
    pub(crate) fn restrict(mut self, ranges: &[RangeRequest]) -> Option<Self> {
        let get_range = |request: &RangeRequest| (request.chain, request.sequences);
        let known =
            group_by_chain(self.ranges.iter().map(get_range).chain(self.proofs.iter_leaves().map(get_leaf_range)));
        ranges
            .iter()
            .all(|range| known.get(&range.chain).is_some_and(|sequences| sequences.covers(range.sequences)))
            .then_some(())?;
        let needed = group_by_chain(ranges.iter().map(get_range));
        let is_needed = |(chain, range)| needed.get(&chain).is_some_and(|sequences| sequences.overlaps(range));
        self.proofs.retain_leaves(|leaf| is_needed(get_leaf_range(leaf)));
        Some(self)
    }
}
