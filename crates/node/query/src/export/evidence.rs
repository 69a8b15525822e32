//! Gathers the evidence of a bundle, together with its proofs from the transparency log.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cbb_api::parts::PartList;
use cbb_evidence::{
    Answer, DecodeOptions, EventId, Evidence, RangeStatus, Selection, StreamedEntries, VerifyError, decode_robot,
};
use cbb_merkle::{LogProofs, VerifiedLog};
use cbb_platform::WorkClass;
use cbb_transparency::{COSIGNATURE_TIMEOUT, Transparency};
use cbb_warning::Warning;
use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::evaluation::context::confirm_new_targets;
use crate::evaluation::loader::Loader;
use crate::evaluation::session::QuerySession;
use crate::evaluation::streaming::has_parts;
use crate::export::alignment::{omit_entries, prove_evidence};
use crate::export::early_proofs::EarlyProofs;
use crate::export::proof_source::ProofSource;
use crate::export::seal_proofs::SealProofs;
use crate::export::stranded_branches::{list_unlogged_ranges, report_stranded_branches, request_missing_leaves};
use crate::{PartIssuer, QueryError, QueryResult, ScopedEngine};

/// How long an export waits for the log and its witnesses, if the cluster has witnesses. It covers
/// an election, and another replica's takeover of a shard's trees.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an export reads the log without a control plane. The log's records may be on unreachable nodes.
const OUTAGE_PROOF_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the time from the date of a move to its commit, while the control plane has a leader.
const MOVE_COMMIT_NS: i64 = 2 * cbb_format::NANOSECONDS_PER_SECOND;
const MAX_EXPORT_RETRIES: u32 = 6;
/// The pause between retries while the log is behind. Those go on for [`WITNESS_TIMEOUT`].
const LOG_RETRY_DELAY: Duration = Duration::from_millis(600);

/// What a bundle needs beside its answer.
#[derive(Default)]
pub struct BundleSources {
    pub(crate) proofs: LogProofs,
    /// Whether the answer is known to agree with the rosters in `proofs`.
    pub(crate) are_rosters_checked: bool,
    pub(crate) exported_at: i64,
    /// Why the bundle will not verify with the cluster's present trust root.
    pub warning: Option<String>,
    /// Why the log did not supply the proofs of a cluster without witnesses.
    pub(crate) proof_failure: Option<String>,
    /// Whether the cause of `warning` or `proof_failure` can be that this node is cut off from the log.
    pub is_degraded: bool,
    /// Whether the cause of `warning` can be a change of the registry or the log during the export.
    pub(crate) is_retryable: bool,
    /// Whether the cause can be a new fork, which the log or the registry has yet to reach. The log tracks its
    /// progress by sequence number, so it cannot say that itself.
    pub(crate) is_log_behind: bool,
    /// The ranges that the log lacks although it is not known to be behind by their sequence numbers.
    pub(crate) unlogged_ranges: Vec<RangeStatus>,
}

impl BundleSources {
    /// Returns the warnings that the bundle has beside those of its answer.
    pub fn list_warnings(&self) -> Vec<Warning> {
        let unverifiable = self.warning.as_deref().map(Warning::from_unverifiable_bundle);
        unverifiable.into_iter().chain(self.proof_failure.as_deref().map(Warning::from_unavailable_proofs)).collect()
    }
}

/// Where an export sends the parts that its client can fetch before the result is known.
pub type Prefetch<'a> = (&'a PartIssuer, mpsc::Sender<PartList>);

impl ScopedEngine {
    /// Answers `selection` for a bundle.
    ///
    /// Without witnesses, the bundle has proofs of what is logged already, and nothing waits.
    pub async fn run_export(
        &self,
        selection: Selection,
        prefetch: Option<Prefetch<'_>>,
        log: &Transparency,
    ) -> Result<(QueryResult, BundleSources), QueryError> {
        let (selection, prefetch) = (&selection, prefetch.as_ref());
        let export = self.retry_export(log, |session, log| async move {
            let log = &log;
            let export =
                |session: QuerySession| async move { export_selection(&session, selection, prefetch, log).await };
            (session.run_with_deferred_checks(export).await, session)
        });
        // In the archive, each step through the log is a request, so they start beside the gathering.
        let read_log = async {
            log.prefetch_records(&selection.site, selection.to).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = export => result,
            result = read_log => result,
        }
    }

    /// Reduces `result` to the hash path between two of its events, for a bundle.
    pub async fn export_path(
        &self,
        result: QueryResult,
        [first, second]: [EventId; 2],
        log: &Transparency,
    ) -> Result<(QueryResult, BundleSources), QueryError> {
        let extract = move || result.get_answer().extract_path(first, second);
        let evidence = self.0.cluster.platform.run_blocking(WorkClass::Query, extract).await;
        let evidence = &evidence.map_err(|error| QueryError::InvalidInput(error.to_string()))?;
        self.retry_export(log, |session, log| async move {
            let result = async {
                finish_export(load_path(&session, evidence.clone()).await?, &log, None, async { SealProofs::default() })
                    .await
            }
            .await;
            (result, session)
        })
        .await
    }

    /// Repeats `attempt` while its bundle disagrees with the log. The first retry reads a registry
    /// that is at least as new as the roster. Further retries also take a later roster, because a
    /// change can be committed after a roster that is dated later: first the latest witnessed one,
    /// which needs neither a majority nor a witness, and then new ones.
    async fn retry_export<F>(
        &self,
        transparency: &Transparency,
        attempt: impl Fn(QuerySession, ProofSource) -> F,
    ) -> Result<(QueryResult, BundleSources), QueryError>
    where
        F: Future<Output = (Result<(Answer, BundleSources), QueryError>, QuerySession)>,
    {
        let mut log = ProofSource {
            transparency: transparency.clone(),
            min_roster_time: i64::MIN,
            outage_deadline: None,
            failure: Arc::default(),
        };
        let mut retry_count = 0;
        let deadline = Instant::now() + WITNESS_TIMEOUT;
        // All attempts share it.
        let first_outage_deadline = OnceLock::new();
        // Whether the latest attempt had no control plane. An outage that has ended limits no retry.
        let was_cut_off = AtomicBool::new(false);
        loop {
            let start_attempt = |session: QuerySession| {
                let is_cut_off = !session.is_state_confirmed && self.0.cluster.control.get_status().leader.is_none();
                let outage_deadline =
                    is_cut_off.then(|| *first_outage_deadline.get_or_init(|| Instant::now() + OUTAGE_PROOF_TIMEOUT));
                was_cut_off.store(is_cut_off, Ordering::Relaxed);
                attempt(session, ProofSource { outage_deadline, failure: Arc::default(), ..log.clone() })
            };
            let (result, evidence) = self.run_attempts(start_attempt).await?;
            if evidence.warning.is_some() && !was_cut_off.load(Ordering::Relaxed) {
                Box::pin(report_stranded_branches(
                    &self.0.cluster,
                    transparency,
                    result.get_answer(),
                    &evidence.proofs,
                ))
                .await;
                Box::pin(request_missing_leaves(&self.0.cluster, transparency, &evidence.unlogged_ranges)).await;
            }
            if evidence.is_log_behind && evidence.is_retryable && Instant::now() < deadline {
                drop(result);
                tokio::time::sleep(LOG_RETRY_DELAY).await;
                continue;
            }
            if !evidence.is_retryable || retry_count == MAX_EXPORT_RETRIES {
                return Ok((result, evidence));
            }
            let outage_deadline = first_outage_deadline.get().copied().filter(|_| was_cut_off.load(Ordering::Relaxed));
            if retry_count == 1 {
                let deadline = outage_deadline.unwrap_or(log.get_deadline(Duration::ZERO));
                if let Ok(Ok(Some(time))) = timeout_at(deadline, transparency.find_witnessed_roster_time()).await {
                    log.min_roster_time = time;
                }
            } else if retry_count > 1 {
                if outage_deadline.is_some() {
                    return Ok((result, evidence));
                }
                log.min_roster_time = self.0.cluster.platform.clock.get_wall_time();
                if !transparency.wait_for_rosters(log.min_roster_time, WITNESS_TIMEOUT).await {
                    return Ok((result, evidence));
                }
            }
            retry_count += 1;
        }
    }
}

async fn export_selection(
    session: &QuerySession,
    selection: &Selection,
    prefetch: Option<&Prefetch<'_>>,
    log: &ProofSource,
) -> Result<(Answer, BundleSources), QueryError> {
    let (mut loader, mut plans) = session.look_up_selection(selection, true).await?;
    let timeout = get_log_timeout(session, log);
    let seal_proofs = SealProofs::start(&loader, &plans, log, timeout);
    let pending_proofs = EarlyProofs::start(&loader, &plans, log);
    let early_proofs = if has_parts(&plans) {
        // A node that is cut off sends no prefetch. The client needs the response headers of such an answer, in order
        // to try another node.
        let prefetch = prefetch.filter(|_| session.is_state_confirmed && loader.header.is_fork_absence_confirmed);
        let send_parts = |streams: &[(String, StreamedEntries)]| {
            let Some((issuer, sender)) = prefetch else { return };
            let listed = streams.iter().filter(|(_, entries)| entries.is_certainly_listed());
            let list = issuer.issue_parts(listed.map(|(name, entries)| (&**name, entries)), Vec::new()).list;
            // Only the first attempt's list is read.
            let _ = (!list.parts.is_empty()).then(|| sender.try_send(list));
        };
        // The replicas add the ends of the leaves themselves, so the proofs are needed only after the context.
        loader.load_with_streams(plans, send_parts).await?;
        pending_proofs.left_future()
    } else {
        let early_proofs = pending_proofs.await;
        session.timer.end_phase("proofs");
        early_proofs.align_plans(&mut plans);
        loader.load_plans(plans).await?;
        std::future::ready(early_proofs).right_future()
    };
    let loader = session.complete_evidence(loader).await?;
    // With witnesses the proofs are awaited, until the log has what this query saves.
    let early_proofs = if timeout.is_zero() { Some(early_proofs.await) } else { None };
    finish_export(loader, log, early_proofs, seal_proofs).await
}

/// Returns how long an export waits for the log, which cannot grow without the control plane.
fn get_log_timeout(session: &QuerySession, log: &ProofSource) -> Duration {
    if session.state.transparency.settings.witnesses.is_empty() || log.outage_deadline.is_some() {
        Duration::ZERO
    } else {
        WITNESS_TIMEOUT
    }
}

async fn load_path(session: &QuerySession, evidence: Evidence) -> Result<Loader<'_>, QueryError> {
    let Evidence { header, robots } = evidence;
    let first_robot = session.find_robot(robots.first().map_or("", |robot| &robot.record.name))?;
    let site = first_robot.site_history.last().and_then(|site_interval| session.state.sites.get(site_interval.site));
    let site = site.ok_or_else(|| QueryError::NotFound(format!("robot {:?} has no site", first_robot.name)))?;
    let mut loader = Loader::new(session, site, header.selection.clone());
    loader.header = Arc::new(header);
    for robot in robots {
        let (id, header) = (session.find_robot(&robot.record.name)?.id, loader.header.clone());
        let decode = move || decode_robot(&header, robot, DecodeOptions::default());
        loader.robots.insert(id, session.platform.run_blocking(WorkClass::Query, decode).await?);
    }
    // The proof holds the headers of all these entries.
    if loader.robots.values().any(|robot| session.sites.excludes_any_entry(robot)) {
        return Err(QueryError::OutsideScope);
    }
    Ok(loader)
}

/// Interrupts the export if a robot has moved inside the window since the session's registry was read. The entries that
/// were loaded while the log was awaited can then be of another site.
async fn check_moves(loader: &Loader<'_>) -> Result<(), QueryError> {
    let (session, cluster) = (loader.session, &loader.session.shards.cluster);
    // A move is dated when it is proposed, so only one that was being committed can lie in an earlier window.
    let is_recent = loader.header.selection.to.saturating_add(MOVE_COMMIT_NS)
        >= session.get_time() - session.timer.get_elapsed_ns();
    if session.is_state_confirmed && is_recent {
        cluster.confirm_state().await;
    }
    let state = cluster.control.get_state();
    for (robot, known) in loader.robots.keys().filter_map(|&id| state.robots.get(id).zip(session.state.robots.get(id)))
    {
        if robot
            .site_history
            .get(known.site_history.len())
            .is_some_and(|interval| interval.since <= loader.header.selection.to)
        {
            return Err(QueryError::Interrupted(format!("robot {:?} moved to another site", robot.name)));
        }
    }
    Ok(())
}

async fn finish_export(
    mut loader: Loader<'_>,
    log: &ProofSource,
    early_proofs: Option<EarlyProofs>,
    seal_proofs: impl Future<Output = SealProofs>,
) -> Result<(Answer, BundleSources), QueryError> {
    let (session, started_at) = (loader.session, Instant::now());
    let policy = session.state.transparency.settings.build_policy();
    let timeout = get_log_timeout(session, log);
    // The roster of a window that is still open must not be from before this time.
    let exported_at = session.get_time();
    let min_roster_time = log.min_roster_time.max(exported_at.min(loader.header.selection.to));
    let log = &ProofSource { min_roster_time, ..log.clone() };
    let mut proofs = prove_evidence(&mut loader, log, early_proofs, timeout).await?;
    let mut seal_proofs = seal_proofs.await;
    let unaligned_robots = seal_proofs.replace_seals(&mut loader).await;
    if !unaligned_robots.is_empty() && !policy.witnesses.is_empty() {
        // No logged seal proves the same facts as the presence seals of these robots, so the bundle needs the robots'
        // entries.
        seal_proofs.replace_with_entries(&mut loader, &unaligned_robots).await?;
        confirm_new_targets(&mut loader).await?;
        proofs = prove_evidence(&mut loader, log, None, timeout.saturating_sub(started_at.elapsed())).await?;
    }
    let removed = omit_entries(&mut loader, &proofs).await?;
    loader.forget_targets(&removed);
    // The order or a status can need a removed target, whose run may then have to be removed again.
    if !removed.is_empty() && confirm_new_targets(&mut loader).await? {
        proofs = prove_evidence(&mut loader, log, None, timeout.saturating_sub(started_at.elapsed())).await?;
        omit_entries(&mut loader, &proofs).await?;
    }
    proofs.merge(seal_proofs.proofs);
    session.timer.end_phase("seals");
    check_moves(&loader).await?;
    // A witness knows a roster that this registry contradicts, as after a restore that has lost a robot.
    if cbb_evidence::is_roster_contradicted(&proofs, &loader.header.selection) {
        Arc::make_mut(&mut loader.header).is_registry_confirmed = false;
    }
    let answer = loader.finish(cbb_evidence::assemble_unordered).await?;
    session.prioritize_backlog(&answer);
    answer.retain_needed_proofs(&mut proofs);
    let sources = BundleSources { proofs, exported_at, ..BundleSources::default() };
    if policy.witnesses.is_empty() {
        // The log can have the other branch of a fork whose finding is later than this attempt's registry.
        let warning = answer.check_leaves(&sources.proofs).err().map(|error| error.to_string());
        if let Some(mismatch) = warning.as_ref().filter(|_| log.outage_deadline.is_some()) {
            return Err(QueryError::Unavailable(format!(
                "a fork may await its finding, which needs a leader of the control plane: {mismatch}"
            )));
        }
        // The answer of a node that is cut off already has a warning, and makes the client ask another node.
        let proof_failure = log.failure.get().filter(|_| log.outage_deadline.is_none()).cloned();
        let (is_degraded, is_retryable) = (warning.is_some() || proof_failure.is_some(), warning.is_some());
        let sources = BundleSources { proof_failure, ..sources };
        return Ok((answer, BundleSources { warning, is_degraded, is_retryable, is_log_behind: true, ..sources }));
    }
    let elapsed = started_at.elapsed();
    let is_log_unavailable = sources.proofs.checkpoints.is_empty()
        || started_at.elapsed() >= timeout
        || session.shards.cluster.control.get_status().leader.is_none();
    let is_cut_off = log.outage_deadline.is_some();
    let check = move || {
        let error = answer.check_log(&sources.proofs, &policy, exported_at).err();
        let is_cosigned = |log: VerifiedLog| {
            let rosters = log.rosters.iter().map(|roster| &roster.attestation);
            let mut attestations = log.ranges.iter().map(|range| &range.attestation).chain(rosters);
            attestations.all(|attestation| attestation.witnessed_before_ns.is_some())
        };
        let is_log_behind = matches!(error, Some(VerifyError::Unwitnessed { .. } | VerifyError::NotFirst { .. }))
            && elapsed < timeout
            && sources.proofs.verify(&policy).is_ok_and(is_cosigned);
        let is_retryable = match error {
            Some(VerifyError::LogMismatch(_)) => true,
            _ if is_cut_off => false,
            Some(VerifyError::Unwitnessed { .. } | VerifyError::NotFirst { .. }) => {
                elapsed < COSIGNATURE_TIMEOUT || is_log_behind
            }
            _ => false,
        };
        // A roster that the witnesses could not read is replaced by a later one, which only a counted retry takes.
        let is_log_behind = is_log_behind && !matches!(error, Some(VerifyError::NotFirst { is_roster: true, .. }));
        let are_rosters_checked = error.is_none();
        let sources = match is_log_behind {
            true => {
                let unlogged_ranges = list_unlogged_ranges(&answer, &sources.proofs, policy, exported_at);
                BundleSources { unlogged_ranges, ..sources }
            }
            false => sources,
        };
        let (is_degraded, warning) = (error.is_some() && is_log_unavailable, error.map(|error| error.to_string()));
        (answer, BundleSources { are_rosters_checked, warning, is_degraded, is_retryable, is_log_behind, ..sources })
    };
    let checked = session.platform.run_blocking(WorkClass::Query, check).await;
    session.timer.end_phase("check");
    Ok(checked)
}
