//! Gathers the evidence of a bundle, together with its proofs from the transparency log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_evidence::{
    Answer, DecodeOptions, DecodedRobot, EventId, Evidence, EvidenceSegment, Roster, Selection, VerifyError,
    decode_robot,
};
use cbb_format::{ChainId, RobotId, Seal, SequenceSet, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_protocol::{MeshLane, Rpc};
use cbb_registry::Robot;
use cbb_tlog::{LogProofs, RangeLeaf};
use cbb_transparency::{COSIGNATURE_TIMEOUT, ProofRequest, RangeRequest, Transparency};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::context::confirm_new_targets;
use crate::early_proofs::{EarlyProofs, list_planned_ranges};
use crate::hedge::collect_replies;
use crate::loader::Loader;
use crate::messages::{ChainNeed, Need};
use crate::session::Session;
use crate::{QueryEngine, QueryError, QueryResult};

/// How long an export waits for the log and its witnesses, if the cluster has witnesses. It covers
/// an election, and another replica's takeover of a shard's trees.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the proofs of what is already logged may take to assemble.
const ASSEMBLY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long seals are awaited from one replica before another is asked too.
const SEAL_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_READS: usize = 32;
const MAX_EXPORT_RETRIES: usize = 5;
const MAX_ALIGNMENT_ROUNDS: usize = 32;

/// Asks for the seals at the given sequences.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSeals(pub(crate) Vec<(StreamKey, u64)>);

impl Rpc for ReadSeals {
    const METHOD: &'static str = "query.read_seals";
    const LANE: MeshLane = MeshLane::Query;
    type Response = Result<Vec<Option<Seal>>, String>;
}

/// What the transparency log contributes to a bundle.
pub struct LogEvidence {
    /// The proofs.
    pub proofs: LogProofs,
    /// Why the bundle will not verify with the cluster's present trust root.
    pub warning: Option<String>,
    /// Whether the cause of `warning` can be that this node is cut off from the log.
    pub is_degraded: bool,
    /// Whether the cause of `warning` can be a change of the registry or the log during the export.
    is_retryable: bool,
}

/// Where one attempt of an export gets its proofs.
#[derive(Clone, Copy)]
struct ProofSource<'a> {
    transparency: &'a Transparency,
    /// The roster is not from before this time, even if the window ended earlier.
    min_roster_time: i64,
}

impl QueryEngine {
    /// Answers `selection` for a bundle.
    ///
    /// Without witnesses, the bundle has proofs of what is logged already, and nothing waits.
    pub async fn run_export(
        &self,
        selection: Selection,
        log: &Transparency,
    ) -> Result<(QueryResult, LogEvidence), QueryError> {
        let selection = &selection;
        let export = self.retry_export(log, |session, log| async move {
            (export_selection(&session, selection, log).await, session)
        });
        // In the archive, each step through the log is a request, so they start beside the gathering.
        let prefetch = async {
            log.prefetch_records(&selection.site, selection.to).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = export => result,
            result = prefetch => result,
        }
    }

    /// Reduces `result` to the hash path between two of its events, for a bundle.
    pub async fn export_path(
        &self,
        result: QueryResult,
        [first, second]: [EventId; 2],
        log: &Transparency,
    ) -> Result<(QueryResult, LogEvidence), QueryError> {
        let extract = move || result.get_answer().extract_path(first, second);
        let evidence = self.0.platform.run_blocking(WorkClass::Query, extract).await;
        let evidence = &evidence.map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        self.retry_export(log, |session, log| async move {
            let result = async { finish_export(load_path(&session, evidence.clone()).await?, log, None).await }.await;
            (result, session)
        })
        .await
    }

    /// Repeats `attempt` while its bundle disagrees with the log. The first retry reads a registry
    /// that is at least as new as the roster. Further retries also take a new roster, because a
    /// change can be committed after a roster that is dated later.
    async fn retry_export<'a, F>(
        &self,
        transparency: &'a Transparency,
        attempt: impl Fn(Session, ProofSource<'a>) -> F,
    ) -> Result<(QueryResult, LogEvidence), QueryError>
    where
        F: Future<Output = (Result<(Answer, LogEvidence), QueryError>, Session)>,
    {
        let (mut log, mut retry_count) = (ProofSource { transparency, min_roster_time: i64::MIN }, 0);
        loop {
            let attempt = &attempt;
            let (result, evidence) = self.run_attempts(move |session| attempt(session, log)).await?;
            if !evidence.is_retryable || retry_count == MAX_EXPORT_RETRIES {
                return Ok((result, evidence));
            }
            if retry_count > 0 {
                log.min_roster_time = self.0.platform.clock.get_wall_time();
                if !transparency.wait_for_rosters(log.min_roster_time, WITNESS_TIMEOUT).await {
                    return Ok((result, evidence));
                }
            }
            retry_count += 1;
        }
    }
}

async fn export_selection(
    session: &Session,
    selection: &Selection,
    log: ProofSource<'_>,
) -> Result<(Answer, LogEvidence), QueryError> {
    let (loader, mut plans) = session.survey_selection(selection).await?;
    // With witnesses the proofs are awaited, and that must follow the saving of what only one replica has.
    if !session.state.transparency.settings.witnesses.is_empty() {
        return finish_export(session.load_evidence(loader, plans).await?, log, None).await;
    }
    let ranges = list_planned_ranges(&plans);
    let proofs = request_proofs(&loader, ranges.clone(), log, Duration::ZERO).await;
    let mut early_proofs = EarlyProofs { ranges, proofs, leaf_end_seals: BTreeMap::new() };
    let seal_requests = early_proofs.align_plans(&mut plans);
    session.timer.end_phase("proofs");
    let (loader, seals) = futures::join!(session.load_evidence(loader, plans), read_seals(session, seal_requests));
    early_proofs.leaf_end_seals = seals;
    finish_export(loader?, log, Some(early_proofs)).await
}

async fn load_path(session: &Session, evidence: Evidence) -> Result<Loader<'_>, QueryError> {
    let Evidence { header, robots } = evidence;
    let first_robot = session.find_robot(robots.first().map_or("", |robot| &robot.record.name))?;
    let site = first_robot.site_history.last().and_then(|stay| session.state.sites.get(stay.site));
    let site = site.ok_or_else(|| QueryError::NotFound(format!("robot {:?} has no site", first_robot.name)))?;
    let mut loader = Loader::new(session, site, header.selection.clone());
    loader.header = Arc::new(header);
    for robot in robots {
        let (id, header) = (session.find_robot(&robot.record.name)?.id, loader.header.clone());
        let decode = move || decode_robot(&header, robot, DecodeOptions::default());
        loader.robots.insert(id, session.engine.platform.run_blocking(WorkClass::Query, decode).await?);
    }
    Ok(loader)
}

async fn finish_export(
    mut loader: Loader<'_>,
    log: ProofSource<'_>,
    early_proofs: Option<EarlyProofs>,
) -> Result<(Answer, LogEvidence), QueryError> {
    let (session, started_at) = (loader.session, Instant::now());
    let policy = session.state.transparency.settings.build_policy();
    let timeout = if policy.witnesses.is_empty() { Duration::ZERO } else { WITNESS_TIMEOUT };
    let mut proofs = prove_evidence(&mut loader, log, early_proofs, timeout).await?;
    let answer = loader.finish(cbb_evidence::assemble_unordered).await?;
    session.prioritize_backlog(&answer);
    let (now, has_timed_out) = (session.get_time(), started_at.elapsed() >= timeout.min(COSIGNATURE_TIMEOUT));
    let is_log_unavailable = proofs.checkpoints.is_empty()
        || started_at.elapsed() >= timeout
        || session.engine.control.get_status().leader.is_none();
    let check = move || {
        if policy.witnesses.is_empty() {
            // The registry may have changed since the roster, which proves nothing without a witness.
            for checkpoint in &mut proofs.checkpoints {
                checkpoint.rosters.retain(|roster| answer.check_roster(roster).is_ok());
            }
            return (answer, LogEvidence { proofs, warning: None, is_degraded: false, is_retryable: false });
        }
        let error = answer.check_log(&proofs, &policy, now).err();
        let is_retryable = match error {
            Some(VerifyError::Unwitnessed { .. }) => !has_timed_out,
            Some(VerifyError::LogMismatch(_)) => true,
            _ => false,
        };
        let is_degraded = error.is_some() && is_log_unavailable;
        (answer, LogEvidence { proofs, warning: error.map(|error| error.to_string()), is_degraded, is_retryable })
    };
    let checked = session.engine.platform.run_blocking(WorkClass::Query, check).await;
    session.timer.end_phase("check");
    Ok(checked)
}

/// Returns the proofs of the loaded evidence, once every citation of its result has been looked up.
///
/// Alignment can add entries to the result, such as those saved since the survey. Their citations
/// can need more entries, which need proofs in turn.
async fn prove_evidence(
    loader: &mut Loader<'_>,
    log: ProofSource<'_>,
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
    log: ProofSource<'_>,
    mut early_proofs: Option<EarlyProofs>,
    timeout: Duration,
) -> Result<LogProofs, QueryError> {
    let session = loader.session;
    let ranges = list_loaded_ranges(loader).await;
    let seals = early_proofs.as_mut().map(|it| std::mem::take(&mut it.leaf_end_seals)).unwrap_or_default();
    let mut proofs = match early_proofs.and_then(|early_proofs| early_proofs.restrict(&ranges)) {
        Some(proofs) => proofs,
        None => request_proofs(loader, ranges, log, timeout).await,
    };
    session.timer.end_phase("proofs");
    let mut logged_bound = start_reading_clock_bound(session, &proofs);
    let unaligned = align_presence_seals(loader, &proofs, seals).await;
    session.timer.end_phase("seals");
    if !unaligned.is_empty() && !session.state.transparency.settings.witnesses.is_empty() {
        // No logged seal proves what these robots' seals do, so their entries must.
        let mut needs = Vec::new();
        for (id, robot) in loader.robots.iter_mut().filter(|(id, _)| unaligned.contains(id)) {
            robot.discard_presence_seals(&loader.header)?;
            needs.extend(
                session.state.robots.get(*id).map(|robot| (robot.clone(), Need::Window { accepts_seals: false })),
            );
        }
        loader.load_plans(session.plan_reads(&loader.scope, needs).await?).await?;
        let ranges = list_loaded_ranges(loader).await;
        proofs = request_proofs(loader, ranges, log, timeout).await;
        logged_bound = start_reading_clock_bound(session, &proofs);
    }
    // A bound that was lowered after the window must not narrow the window's intervals.
    if let Some(bound) = logged_bound.await.filter(|&bound| bound > loader.header.site.clock_error_bound_ns) {
        Arc::make_mut(&mut loader.header).site.clock_error_bound_ns = bound;
    }
    align_runs(loader, &proofs).await?;
    session.timer.end_phase("align");
    Ok(proofs)
}

impl Session {
    fn get_time(&self) -> i64 {
        self.engine.platform.clock.get_wall_time()
    }
}

async fn list_loaded_ranges(loader: &mut Loader<'_>) -> Vec<RangeRequest> {
    let ranges: Vec<_> =
        loader.inspect_robots(|header, robots| robots.iter().map(|it| it.list_log_ranges(header)).collect()).await;
    let requests = loader.robots.keys().zip(ranges).flat_map(|(&robot, ranges)| {
        ranges.into_iter().map(move |range| RangeRequest { robot, chain: range.chain, sequences: range.sequences })
    });
    requests.collect()
}

/// Returns no proofs if the log is unavailable: evidence is exported also during an outage.
async fn request_proofs(
    loader: &Loader<'_>,
    ranges: Vec<RangeRequest>,
    log: ProofSource<'_>,
    timeout: Duration,
) -> LogProofs {
    let (session, header) = (loader.session, &loader.header);
    let request = ProofRequest {
        site: session.state.sites.get_by_name(&header.selection.site).map(|site| site.id).unwrap_or_default(),
        window_end_ns: header.selection.to.min(session.get_time()).max(log.min_roster_time),
        ranges,
        timeout,
    };
    let result = tokio::time::timeout(timeout + ASSEMBLY_TIMEOUT, log.transparency.prove(&request)).await;
    let result = result.map_err(|error| error.to_string()).and_then(|result| result.map_err(|error| error.to_string()));
    let mut proofs =
        result.inspect_err(|cause| tracing::warn!(cause, "exporting without log proofs")).unwrap_or_default();
    if !header.path.is_empty() {
        proofs.checkpoints.iter_mut().for_each(|checkpoint| checkpoint.rosters.clear());
    }
    proofs
}

fn group_leaves(session: &Session, proofs: &LogProofs) -> BTreeMap<RobotId, Vec<RangeLeaf>> {
    let mut leaves: BTreeMap<RobotId, Vec<RangeLeaf>> = BTreeMap::new();
    for leaf in proofs.iter_leaves() {
        if let Some(robot) = session.state.robots.get_by_chain(&ChainId(leaf.chain)) {
            leaves.entry(robot.id).or_default().push(*leaf);
        }
    }
    leaves
}

/// Returns a future of the largest clock error bound in the rosters of `proofs`.
fn start_reading_clock_bound(session: &Session, proofs: &LogProofs) -> impl Future<Output = Option<i64>> + use<> {
    let rosters = proofs.checkpoints.iter().flat_map(|checkpoint| &checkpoint.rosters);
    let rosters: Vec<_> = rosters.map(|proof| proof.roster.clone()).collect();
    let find_bound =
        move || rosters.iter().filter_map(|bytes| Some(Roster::decode(bytes).ok()?.site.clock_error_bound_ns)).max();
    session.engine.platform.run_blocking(WorkClass::Query, find_bound)
}

/// Replaces presence seals with those that end their leaves, of which `seals` may have some.
/// Returns the robots for which that failed.
async fn align_presence_seals(
    loader: &mut Loader<'_>,
    proofs: &LogProofs,
    mut seals: BTreeMap<RobotId, Vec<Seal>>,
) -> Vec<RobotId> {
    let session = loader.session;
    let (mut leaves, mut requests) = (group_leaves(session, proofs), Vec::new());
    leaves.retain(|id, leaves| {
        let sequences = loader.robots.get(id).map(|robot| robot.list_leaf_end_seals(leaves)).unwrap_or_default();
        let is_missing =
            |sequence: &&u64| !seals.get(id).into_iter().flatten().any(|seal| seal.body.sequence == **sequence);
        let create_request = |&sequence| Some((session.state.robots.get(*id)?.clone(), sequence));
        requests.extend(sequences.iter().filter(is_missing).filter_map(create_request));
        !sequences.is_empty()
    });
    read_seals(session, requests).await.into_iter().for_each(|(id, read)| seals.entry(id).or_default().extend(read));
    let mut unaligned = Vec::new();
    for (id, leaves) in leaves {
        if let Some(robot) = loader.robots.get_mut(&id)
            && !robot.replace_presence_seals(&loader.header, &leaves, &seals.remove(&id).unwrap_or_default())
        {
            unaligned.push(id);
        }
    }
    unaligned
}

/// Returns the seals that some replica has at the given sequences of the robots' first chains.
async fn read_seals(session: &Session, requests: Vec<(Arc<Robot>, u64)>) -> BTreeMap<RobotId, Vec<Seal>> {
    let requests = requests.into_iter().filter_map(|(robot, sequence)| {
        let stream = StreamKey { robot: robot.id, chain: robot.chains.first()?.id, class: StreamClass::Sealed };
        Some((robot, (stream, sequence)))
    });
    let reads = session.group_by_shard(requests).into_iter().map(|(shard, requests)| async move {
        let request = &ReadSeals(requests.into_iter().map(|(_, request)| request).collect());
        let mut nodes = Vec::from_iter(shard.list_nodes());
        session.sort_by_preference(&mut nodes);
        let call = |node| async move {
            session.engine.mesh.call(node, request, session.get_call_timeout(node)).await.ok()?.ok()
        };
        let has_all =
            |replies: &[(_, Vec<Option<Seal>>)]| replies.iter().any(|(_, seals)| seals.iter().all(Option::is_some));
        let replies = collect_replies(&nodes, 1, SEAL_HEDGE_DELAY, call, has_all).await;
        let answered = replies.into_iter().flat_map(|(_, seals)| seals.into_iter().zip(&request.0));
        let mut seals: BTreeMap<RobotId, Vec<Seal>> = BTreeMap::new();
        answered.for_each(|(seal, (stream, _))| seals.entry(stream.robot).or_default().extend(seal));
        seals
    });
    join_all(reads).await.into_iter().flatten().collect()
}

/// Extends each run to the end of its last leaf.
async fn align_runs(loader: &mut Loader<'_>, proofs: &LogProofs) -> Result<(), QueryError> {
    let (session, header) = (loader.session, &loader.header);
    let mut leaves = group_leaves(session, proofs);
    let needs = leaves.iter().filter_map(|(id, leaves)| {
        let mut chains: BTreeMap<ChainId, SequenceSet> = BTreeMap::new();
        for range in loader.robots.get(id)?.list_leaf_remainders(header, leaves) {
            chains.entry(range.chain).or_default().insert(range.sequences);
        }
        let needs: Vec<_> =
            chains.into_iter().map(|(chain, sequences)| ChainNeed { chain, sequences, min_boot: u32::MAX }).collect();
        (!needs.is_empty()).then_some((session.state.robots.get(*id)?.clone(), Need::Entries(needs)))
    });
    let plans = session.plan_reads(&loader.scope, needs.collect()).await?;
    let mut plans: BTreeMap<RobotId, _> = plans.into_iter().map(|plan| (plan.robot.id, plan)).collect();

    let with_entries = loader.robots.extract_if(.., |_, robot| robot.get_entry_count() > 0);
    let jobs: Vec<_> = with_entries
        .map(|(id, robot)| (id, robot, leaves.remove(&id).unwrap_or_default(), plans.remove(&id)))
        .collect();
    let align = |(id, mut robot, leaves, plan): (RobotId, DecodedRobot, Vec<RangeLeaf>, _)| async move {
        let remainders: Vec<EvidenceSegment> = match &plan {
            Some(plan) => session.fetch_segments(plan).await?.segments,
            None => Vec::new(),
        };
        if leaves.is_empty() && robot.get_clock_error_bound() == header.site.clock_error_bound_ns {
            return Ok((id, robot));
        }
        let header = header.clone();
        let job = move || robot.align_with_log(&header, &leaves, remainders).map(|()| (id, robot));
        Ok::<_, QueryError>(session.engine.platform.run_blocking(WorkClass::Query, job).await?)
    };
    let aligned: Vec<_> =
        futures::stream::iter(jobs).map(align).buffer_unordered(MAX_CONCURRENT_READS).try_collect().await?;
    loader.robots.extend(aligned);
    Ok(())
}
