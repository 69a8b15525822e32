//! Gets the log proofs of the loaded evidence, and makes its runs end where their leaves do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_evidence::{
    DecodedRobot, DefectRecord, EvidenceError, FirstLeafEnds, LogRange, Request, align_with_log, is_incomplete_by_fork,
    list_cut_entries, list_entries_after_unlogged_seals, list_leaf_remainders, list_runs, list_unprovable_entries,
    omit_cut_entries, omit_expired_entries,
};
use cbb_expiry::Verdict;
use cbb_format::{ChainId, RobotId, SequenceSet, StreamKey, Summary};
use cbb_merkle::{LogProofs, RangeLeaf};
use cbb_platform::WorkClass;
use cbb_transparency::{ProofRequest, RangeRequest};
use futures::{StreamExt, TryStreamExt};
use tokio::time::Instant;

use crate::QueryError;
use crate::evaluation::context::confirm_new_targets;
use crate::evaluation::loader::Loader;
use crate::export::early_proofs::{EarlyProofs, start_reading_clock_bound};
use crate::export::proof_source::{ProofSource, group_leaves};
use crate::lookup::messages::ReadRequest;

const MAX_CONCURRENT_READS: usize = 32;
const MAX_ALIGNMENT_ROUNDS: usize = 32;

/// Returns the proofs of the loaded evidence, once every citation of its result has been looked up.
///
/// Alignment can add entries to the result, such as those saved since the index lookup. Their citations
/// can need more entries, which need proofs in turn.
pub(crate) async fn prove_evidence(
    loader: &mut Loader<'_>,
    log: &ProofSource,
    mut early_proofs: Option<EarlyProofs>,
    timeout: Duration,
) -> Result<LogProofs, QueryError> {
    let count_entries = |loader: &Loader<'_>| {
        (loader.count_entries(), loader.robots.values().map(DecodedRobot::count_selected_entries).sum::<usize>())
    };
    let (initial_counts, deadline) = (count_entries(loader), Instant::now() + timeout);
    for _ in 0..MAX_ALIGNMENT_ROUNDS {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let proofs = align_evidence(loader, log, early_proofs.take(), timeout).await?;
        // The added entries or a raised receipt can contradict the streamed ones.
        if loader.load_unconfirmed_streams().await? {
            confirm_new_targets(loader).await?;
            continue;
        }
        let has_same_result = !loader.header.path.is_empty() || count_entries(loader) == initial_counts;
        if has_same_result || !confirm_new_targets(loader).await? {
            return Ok(proofs);
        }
    }
    Err(QueryError::Interrupted(format!("new citations needed more entries in each of {MAX_ALIGNMENT_ROUNDS} rounds")))
}

/// Requests the proofs of the loaded ranges, and makes the evidence end where their leaves do.
async fn align_evidence(
    loader: &mut Loader<'_>,
    log: &ProofSource,
    early_proofs: Option<EarlyProofs>,
    timeout: Duration,
) -> Result<LogProofs, QueryError> {
    let (session, deadline) = (loader.session, Instant::now() + timeout);
    let ranges = list_loaded_runs(loader);
    let (mut proofs, logged_bound) = match early_proofs.and_then(|early_proofs| early_proofs.restrict(&ranges)) {
        Some(EarlyProofs { proofs, clock_bound, .. }) => (proofs, clock_bound),
        None => {
            let proofs = log.request_proofs(log.create_request(loader, ranges, timeout)).await;
            let clock_bound = start_reading_clock_bound(session, &proofs);
            (proofs, clock_bound)
        }
    };
    session.timer.end_phase("proofs");
    // A bound that was lowered after the window must not narrow the window's intervals.
    if let Some(bound) = logged_bound.await.filter(|&bound| bound > loader.header.site.clock_error_bound_ns) {
        Arc::make_mut(&mut loader.header).site.clock_error_bound_ns = bound;
    }
    let mut next_entries = align_runs(loader, log, &proofs).await?;
    while !next_entries.is_empty() {
        let request = log.create_request(loader, next_entries, deadline.saturating_duration_since(Instant::now()));
        proofs.merge(log.request_proofs(ProofRequest { site: None, ..request }).await);
        let entry_count = loader.count_entries();
        next_entries = align_runs(loader, log, &proofs).await?;
        if loader.count_entries() == entry_count {
            break;
        }
    }
    session.timer.end_phase("align");
    Ok(proofs)
}

/// Removes the entries that the bundle must not contain, and returns the removed ranges. These are the entries of other
/// sites, and the entries that a required witness cannot confirm because the end of their first leaf is lost.
pub(crate) async fn omit_entries(loader: &mut Loader<'_>, proofs: &LogProofs) -> Result<Vec<DefectRecord>, QueryError> {
    let (session, mut removed) = (loader.session, loader.omit_other_sites(proofs).await?);
    let policy = session.state.transparency.settings.build_policy();
    let mut first_leaves = BTreeMap::<RobotId, Vec<_>>::new();
    for first in proofs.iter_first_leaves().filter(|_| policy.count_required_readers() > 0) {
        if let Some(robot) = session.state.robots.get_by_chain(&ChainId(first.leaf.chain)) {
            first_leaves.entry(robot.id).or_default().push(first);
        }
    }
    if first_leaves.is_empty() || !loader.header.path.is_empty() {
        return Ok(removed);
    }
    let (header, mut leaves) = (loader.header.clone(), group_leaves(session, proofs));
    let mut jobs = Vec::from_iter(first_leaves.into_iter().filter_map(|(id, first_leaves)| {
        let ranges = list_cut_entries(loader.robots.get(&id)?, &header, &first_leaves);
        let leaves = leaves.remove(&id).filter(|_| !ranges.is_empty())?;
        Some((id, loader.robots.remove(&id)?, leaves, ranges))
    }));
    let omit = move || {
        for (_, robot, leaves, ranges) in &mut jobs {
            removed.extend(omit_cut_entries(robot, &header, leaves, ranges)?);
        }
        Ok::<_, EvidenceError>((jobs, removed))
    };
    let (jobs, removed) = session.platform.run_blocking(WorkClass::Query, omit).await?;
    loader.robots.extend(jobs.into_iter().map(|(id, robot, ..)| (id, robot)));
    Ok(removed)
}

fn list_loaded_runs(loader: &Loader<'_>) -> Vec<RangeRequest> {
    let requests = loader.robots.iter().flat_map(|(&robot, loaded)| {
        let runs = list_runs(loaded, &loader.header).into_iter();
        runs.map(move |run| create_range_request(robot, run))
    });
    requests.collect()
}

fn create_range_request(robot: RobotId, LogRange { chain, sequences, .. }: LogRange) -> RangeRequest {
    RangeRequest { robot, chain, sequences }
}

/// Extends each run to the end of its last leaf. Returns the entries whose leaves a run needs besides.
///
/// If the end of that leaf has been deleted, the run's entries in the leaf cannot be proven. Those that have expired too
/// came from a replica that has yet to delete them, and are removed. Others are logged again, for the next attempt.
async fn align_runs(
    loader: &mut Loader<'_>,
    log: &ProofSource,
    proofs: &LogProofs,
) -> Result<Vec<RangeRequest>, QueryError> {
    let (session, header) = (loader.session, &loader.header.clone());
    let mut leaves = group_leaves(session, proofs);
    let first_leaf_ends = FirstLeafEnds::new(proofs);
    let extend_leaves = |(id, leaves): (&RobotId, &Vec<RangeLeaf>)| {
        let extended = first_leaf_ends.extend_leaves(leaves);
        (extended != *leaves && !is_incomplete_by_fork(loader.robots.get(id)?)).then_some((*id, extended))
    };
    let mut extended_leaves = BTreeMap::from_iter(leaves.iter().filter_map(extend_leaves));
    let read_requests = leaves.iter().filter_map(|(id, leaves)| {
        let mut chains: BTreeMap<ChainId, SequenceSet> = BTreeMap::new();
        for range in list_leaf_remainders(loader.robots.get(id)?, header, extended_leaves.get(id).unwrap_or(leaves)) {
            chains.entry(range.chain).or_default().insert(range.sequences);
        }
        let read_requests =
            Vec::from_iter(chains.into_iter().map(|(chain, sequences)| (chain, Request::Entries(sequences))));
        (!read_requests.is_empty())
            .then_some((session.state.robots.get(*id)?.clone(), ReadRequest::Requests(read_requests)))
    });
    let plans = session.planner.plan_reads(&loader.scope, read_requests.collect()).await?;
    let mut plans: BTreeMap<RobotId, _> = plans.into_iter().map(|plan| (plan.robot.id, plan)).collect();

    let with_entries = loader.robots.extract_if(.., |_, robot| robot.get_entry_count() > 0);
    let jobs: Vec<_> = with_entries
        .map(|(id, robot)| {
            (id, robot, leaves.remove(&id).unwrap_or_default(), extended_leaves.remove(&id), plans.remove(&id))
        })
        .collect();
    let align = |(id, mut robot, leaves, extended, plan): (
        RobotId,
        DecodedRobot,
        Vec<RangeLeaf>,
        Option<Vec<_>>,
        _,
    )| async move {
        let (remainders, tombstones) = match &plan {
            Some(plan) => {
                let fetched = session.fetcher.fetch_segments(plan).await?;
                // The rest of a leaf can have events of the window that were saved after the index lookup.
                robot.add_defects(fetched.revoked);
                robot.add_preceding_ranges(fetched.preceding_ranges);
                (fetched.segments, fetched.tombstones)
            }
            None => Default::default(),
        };
        if leaves.is_empty() && robot.get_clock_error_bound() == header.site.clock_error_bound_ns {
            return Ok((id, robot, Vec::new(), Vec::new()));
        }
        let (header, expiry_set) = (header.clone(), session.state.expiry_set.clone());
        let job = move || {
            align_with_log(&mut robot, &header, extended.as_ref().unwrap_or(&leaves), remainders)?;
            if extended.is_some() {
                // The receipts must agree with the true leaves.
                align_with_log(&mut robot, &header, &leaves, Vec::new())?;
            }
            let expired = Vec::from_iter(tombstones.iter().map(|record| {
                let Summary { stream, range, .. } = record.get_summary();
                LogRange { chain: stream.chain, class: stream.class, sequences: range.sequences }
            }));
            let mut unprovable = list_unprovable_entries(&robot, &header, &leaves, &expired);
            if !unprovable.is_empty() {
                omit_expired_entries(&mut robot, &header, &leaves, &unprovable, |range, entry, received_at| {
                    expiry_set.get_chain(&range.chain).judge_header(entry, range.class, received_at)
                        != Verdict::Unexpired
                })?;
                unprovable = list_unprovable_entries(&robot, &header, &leaves, &expired);
            }
            let next_entries = list_entries_after_unlogged_seals(&robot, &header, &leaves);
            Ok::<_, EvidenceError>((id, robot, next_entries, unprovable))
        };
        Ok::<_, QueryError>(session.platform.run_blocking(WorkClass::Query, job).await?)
    };
    let aligned: Vec<_> =
        futures::stream::iter(jobs).map(align).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
    let (mut requests, mut relog_ranges) = (Vec::new(), BTreeMap::<StreamKey, SequenceSet>::new());
    for (id, robot, next_entries, unprovable) in aligned {
        for LogRange { chain, class, sequences } in unprovable {
            relog_ranges.entry(StreamKey { robot: id, chain, class }).or_default().insert(sequences);
        }
        loader.robots.insert(id, robot);
        requests.extend(next_entries.into_iter().map(|range| create_range_request(id, range)));
    }
    log.transparency.request_leaves(relog_ranges).await;
    Ok(requests)
}
