//! The jobs of one case. Each returns whether it has changed anything.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_api::capture::PayloadStatus;
use cbb_control_state::{BundleStore, Case, CaseChange, CaseCommand, CaseCoverage, Command, ControlState, SavedBundle};
use cbb_evidence::{Reason, Selection};
use cbb_format::NANOSECONDS_PER_SECOND;
use cbb_platform::WorkClass;
use cbb_query::{BundleSources, PayloadRanges, QueryResult, ScopedEngine};
use cbb_spill::SpillVec;
use futures::TryStreamExt;
use futures::future::{join_all, select_ok};
use serde_json::json;
use tokio::time::Instant;

use super::Components;
use super::coverage::{compute_answer_fingerprint, compute_fingerprint, list_uncovered_robots, summarize_coverage};
use super::replacement::BundleComparison;
use crate::convert_hold;
use crate::policy::{Job, JobHistory, create_gone_payload_note, format_case_prefix};

/// After the first copy of a bundle, the second one gets this long, and as long as the first has taken.
const MIN_SECOND_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// A window that ends later is captured in steps, because a capture may end at most an hour ahead.
const MAX_CAPTURE_LEAD_NS: i64 = 1800 * NANOSECONDS_PER_SECOND;

type Export = (QueryResult, BundleSources);

/// The uncovered robots of the last evaluation. A query of those alone shows whether another evaluation is needed.
#[derive(Clone, Debug)]
pub(super) struct WatchedRobots {
    names: Vec<String>,
    /// Of their spans.
    fingerprint: u64,
    /// The number of their events at the last probe, or 0 before the first. A salvage can add events inside a span.
    event_count: usize,
}

/// What this node remembers of one case.
#[derive(Clone, Debug, Default)]
pub(super) struct CaseProgress {
    pub history: JobHistory,
    /// `None` if only a whole evaluation can show an improvement.
    pub watched_robots: Option<WatchedRobots>,
    /// The fingerprint of the last comparison. An export that was not saved must not be repeated for it.
    pub compared_fingerprint: Option<u64>,
    /// The findings before this index cannot outdate the last evaluation.
    pub finding_count: usize,
    /// The deferred payloads that the last capture has reported as saved.
    pub saved_payload_count: u64,
    /// The entries of the last evaluation among which deferred payloads are absent.
    pub watched_payloads: PayloadRanges,
    /// How many of those entries the replicas had in their payload streams at the last probe.
    pub uploaded_entry_count: u64,
    /// The last evaluation that was compared with a saved bundle of another history.
    pub compared_coverage: Option<CaseCoverage>,
}

/// One job on one case.
pub(super) struct CaseJob {
    pub components: Arc<Components>,
    pub state: Arc<ControlState>,
    pub case: Arc<Case>,
    pub progress: CaseProgress,
}

impl CaseJob {
    pub async fn run(&mut self, job: Job) -> Result<bool, String> {
        match job {
            Job::RequestUploads => self.request_uploads().await,
            Job::Delete => self.delete_bundles().await,
            Job::Save | Job::Evaluate => self.evaluate().await,
            Job::Copy => self.copy_bundle().await,
            Job::ProbeRobots => self.probe_robots().await,
            Job::ProbePayloads => self.probe_payloads().await,
            Job::Compare => self.compare_answer().await,
        }
    }

    /// The cases of a trigger share one user's part of a busy node, so they cannot displace their owner's queries.
    fn open_queries(&self) -> ScopedEngine {
        let creator = self.case.trigger.as_ref().map_or(&self.case.owner, |trigger| &trigger.name);
        self.components.open_queries(&self.case.scope, &format!("cases of {creator}"))
    }

    fn get_selection(&self) -> Result<Selection, String> {
        let selection = convert_hold(&self.state, &self.case.selection);
        let is_known = !selection.site.is_empty();
        is_known.then_some(selection).ok_or_else(|| format!("site {:?} is not registered", self.case.site))
    }

    /// Captures the deferred payloads. Like each query, that also asks the incomplete robots to upload the window first.
    async fn request_uploads(&mut self) -> Result<bool, String> {
        let (selection, limit) =
            (self.get_selection()?, self.components.get_time().saturating_add(MAX_CAPTURE_LEAD_NS));
        if selection.from > limit {
            return Ok(false);
        }
        let selection = Selection { to: selection.to.min(limit), ..selection };
        let mut report = self.open_queries().capture_payloads(selection).await.map_err(|error| error.to_string())?;
        let (progress, saved_count) = (&mut self.progress, report.count_payloads(PayloadStatus::Saved));
        let has_changed = std::mem::replace(&mut progress.saved_payload_count, saved_count) != saved_count;
        progress.history.evaluated_revision.take_if(|_| has_changed);
        // While the window is open, each report can have a longer span.
        let note = create_gone_payload_note(&self.case, &report, self.components.get_time());
        if let Some(note) = note.filter(|_| !report.window_open) {
            self.components.change_case(&self.case.name, CaseChange::AddNote(note)).await?;
        }
        // A robot without a saved frame has the request, and the evaluation after its upload asks for its frames again.
        report.awaited_robots.retain(|name| report.robots.iter().any(|robot| robot.robot == *name));
        progress.history.requested_revision = report.is_settled().then_some(self.case.selection_revision);
        Ok(has_changed)
    }

    async fn delete_bundles(&self) -> Result<bool, String> {
        let (components, case) = (&*self.components, &self.case);
        components.stores.run_on_each(|store| components.delete_outdated_bundles(store, case.id)).await?;
        components.propose(Command::Case(CaseCommand::RecordDeletion(case.name.clone()))).await.map(|()| true)
    }

    /// Asks the replicas' indexes alone whether a robot has uploaded payloads, for whatever reason.
    async fn probe_payloads(&mut self) -> Result<bool, String> {
        let queries = self.open_queries();
        let count = queries.count_uploaded_entries(&self.progress.watched_payloads).await;
        let count = count.map_err(|error| error.to_string())?;
        let has_changed = std::mem::replace(&mut self.progress.uploaded_entry_count, count) != count && count > 0;
        self.progress.history.evaluated_revision.take_if(|_| has_changed);
        Ok(has_changed)
    }

    async fn run_query(&self, selection: Selection) -> Result<QueryResult, String> {
        self.open_queries().without_deferred_payloads().run_query(selection).await.map_err(|error| error.to_string())
    }

    async fn compare_answer(&mut self) -> Result<bool, String> {
        let result = self.run_query(self.get_selection()?).await?;
        let (answer, summary) = (result.get_answer(), result.get_answer().get_summary());
        let is_unavailable = summary.incomplete.iter().any(|span| span.reason == Reason::ReplicasUnavailable);
        if is_unavailable || !summary.is_registry_confirmed || !summary.is_fork_absence_confirmed {
            return Ok(false);
        }
        let fingerprint = Some(compute_answer_fingerprint(answer));
        let has_changed = std::mem::replace(&mut self.progress.compared_fingerprint, fingerprint) != fingerprint
            && self.case.coverage.as_ref().map(|coverage| coverage.fingerprint) != fingerprint;
        self.progress.history.evaluated_revision.take_if(|_| has_changed);
        Ok(has_changed)
    }

    async fn probe_robots(&mut self) -> Result<bool, String> {
        let Some(watched) = self.progress.watched_robots.clone() else { return self.evaluate().await };
        let selection = Selection { robots: watched.names.clone(), ..self.get_selection()? };
        let result = self.run_query(selection).await?;
        let summary = result.get_answer().get_summary();
        let (fingerprint, event_count) = (compute_fingerprint(summary), summary.event_count);
        let has_changed = (fingerprint, event_count) != (watched.fingerprint, watched.event_count);
        if has_changed {
            self.progress.watched_robots = Some(WatchedRobots { fingerprint, event_count, ..watched });
            self.progress.history.evaluated_revision = None;
        }
        Ok(has_changed)
    }

    /// Sets what later probes compare, after an evaluation with `coverage`.
    fn watch_gaps(&mut self, result: &QueryResult, coverage: &CaseCoverage) {
        let summary = result.get_answer().get_summary();
        let (names, previous) = (list_uncovered_robots(summary), self.progress.watched_robots.take());
        let is_confirmed = summary.is_registry_confirmed
            && summary.is_fork_absence_confirmed
            && coverage.is_verifiable
            && result.get_answer().get_header().unreadable_payload_robots.is_empty();
        if is_confirmed && (1..=Selection::MAX_NAMES).contains(&names.len()) {
            // The previous probe precedes this evaluation, so the bundle has all that the probe has seen.
            let previous = previous.filter(|previous| previous.names == names);
            let first = WatchedRobots { names, fingerprint: compute_fingerprint(summary), event_count: 0 };
            self.progress.watched_robots = Some(previous.unwrap_or(first));
        }
        self.progress.history.can_improve =
            !(coverage.is_complete && coverage.is_verifiable && summary.suspensions.is_empty());
        self.progress.history.lacks_payloads = coverage.absent_payload_count > 0;
        self.progress.watched_payloads = PayloadRanges::from_absent_payloads(&self.state, result.get_answer());
    }

    async fn evaluate(&mut self) -> Result<bool, String> {
        let (components, case, queries) = (self.components.clone(), self.case.clone(), self.open_queries());
        self.progress.history.evaluated_revision = None;
        let export = queries.run_export(self.get_selection()?, None, &components.transparency).await;
        let (result, sources) = export.map_err(|error| error.to_string())?;
        let coverage = summarize_coverage(&self.state, &case, result.get_answer(), &sources);
        self.watch_gaps(&result, &coverage);
        // This export can have missed what the last comparison has seen.
        self.progress.compared_fingerprint.take_if(|_| coverage.unavailable_span_count > 0);
        let is_of_other_history = |bundle: &&SavedBundle| bundle.coverage.history_id != coverage.history_id;
        let has_improved = match case.bundle.as_ref().filter(is_of_other_history) {
            Some(saved) => self.improve_restored_bundle(saved, (result, sources), coverage).await?,
            None => self.improve_bundle((result, sources), coverage).await?,
        };
        self.progress.history.evaluated_revision = Some(case.selection_revision);
        self.progress.finding_count = self.state.findings.len();
        Ok(has_improved)
    }

    async fn commit_coverage(&mut self, coverage: CaseCoverage) -> Result<(), String> {
        // A late upload can have brought entries whose payloads are still on their robot.
        self.progress.history.requested_revision.take_if(|_| coverage.absent_payload_count > 0);
        self.components.change_case(&self.case.name, CaseChange::SetCoverage(coverage)).await
    }

    /// Saves `export` if it is better than the saved bundle. Returns whether `coverage` is the best so far.
    async fn improve_bundle(&mut self, export: Export, coverage: CaseCoverage) -> Result<bool, String> {
        let is_better = |known: Option<&CaseCoverage>| {
            known.is_none_or(|known| coverage.supersedes(known) && !coverage.is_equivalent(known))
        };
        let has_improved =
            is_better(self.case.coverage.as_ref().filter(|saved| saved.history_id == coverage.history_id));
        let needs_save = is_better(self.case.bundle.as_ref().map(|bundle| &bundle.coverage))
            && !self.components.stores.list_stores().is_empty();
        let encoded = if needs_save { Some(self.encode_bundle(export, coverage.clone()).await?) } else { None };
        if let Some((saved, (_, file))) = self.case.bundle.as_ref().zip(encoded.as_ref()) {
            let comparison = self.compare_with_saved_bundle(saved, file.clone()).await?;
            if comparison.has_losses {
                if comparison.has_additions {
                    self.components.open_supplement(&self.case).await?;
                }
                return Ok(false);
            }
        }
        if has_improved {
            self.commit_coverage(coverage).await?;
        }
        if let Some((bundle, file)) = encoded {
            self.save_bundle(bundle, file).await?;
        }
        Ok(has_improved)
    }

    async fn compare_with_saved_bundle(&self, saved: &SavedBundle, export: Bytes) -> Result<BundleComparison, String> {
        let saved = match self.components.stores.read_bundle(&self.case).await {
            Ok(file) => file,
            // That records each damaged copy, so a bundle without an intact copy blocks no replacement.
            Err(_) => self.read_any_copy(saved).await?,
        };
        self.components.compare_bundles(&self.open_queries(), saved, export).await
    }

    /// Replaces `saved`, which is of another history, if `export` has all of its events. Otherwise a second case saves
    /// what only `export` has. Returns whether `saved` was replaced.
    async fn improve_restored_bundle(
        &mut self,
        saved: &SavedBundle,
        export: Export,
        coverage: CaseCoverage,
    ) -> Result<bool, String> {
        let is_known = [&saved.coverage]
            .into_iter()
            .chain(&self.progress.compared_coverage)
            .any(|compared| coverage.is_equivalent(compared));
        if is_known || self.components.stores.list_stores().is_empty() {
            return Ok(false);
        }
        let (bundle, file) = self.encode_bundle(export, coverage.clone()).await?;
        let comparison = self.compare_with_saved_bundle(saved, file.clone()).await?;
        // The reconciliation of the stores would return to a bundle that it prefers.
        let is_replaced = !comparison.has_losses
            && (comparison.has_additions || coverage.supersedes(&saved.coverage))
            && (coverage.is_verifiable || !saved.coverage.is_verifiable)
            && !saved.is_preferred_to(Some(&bundle));
        if is_replaced {
            self.save_bundle(bundle, file).await?;
            self.commit_coverage(coverage.clone()).await?;
        } else if comparison.has_additions {
            self.components.open_supplement(&self.case).await?;
        }
        self.progress.compared_coverage = Some(coverage);
        Ok(is_replaced)
    }

    async fn encode_bundle(
        &self,
        (result, sources): Export,
        coverage: CaseCoverage,
    ) -> Result<(SavedBundle, Bytes), String> {
        let (components, case, queries) = (&self.components, &self.case, self.open_queries());
        let number = case.bundle.as_ref().map_or(1, |bundle| bundle.number + 1);
        let mut warnings = result.get_answer().get_summary().warnings.clone();
        warnings.extend(sources.list_warnings());
        let warnings = serde_json::to_string(&warnings).expect("a warning has only strings");
        let append = |mut file: SpillVec<u8>, chunk: Bytes| std::future::ready(file.write_all(&chunk).map(|()| file));
        let body = result.into_bundle(&queries.create_part_issuer(&case.owner, Default::default()), sources);
        let file = Bytes::from(body.try_fold(SpillVec::new(), append).await.map_err(|error| error.to_string())?);
        let (byte_count, saved_at, shared_file) = (file.len() as u64, components.get_time(), file.clone());
        let digest =
            components.platform.run_blocking(WorkClass::Query, move || cbb_crypto::sha256(&[&shared_file])).await;
        Ok((SavedBundle { number, digest, byte_count, saved_at, coverage, warnings, copies: Default::default() }, file))
    }

    /// Writes `bundle` to `store`, and then records that copy. Of two new copies, the first replaces the earlier bundle.
    async fn write_copy(
        &self,
        store: BundleStore,
        bundle: &SavedBundle,
        file: Option<&Bytes>,
        commit_lock: &tokio::sync::Mutex<()>,
    ) -> Result<(), String> {
        let (components, case) = (&*self.components, &*self.case);
        components.stores.write_copy(store, case, bundle, file).await?;
        let guard = commit_lock.lock().await;
        let current = components.control.get_state().cases.get(&case.name).and_then(|case| case.bundle.clone());
        let (expected_digest, mut recorded) = match current.filter(|current| current.digest == bundle.digest) {
            Some(current) => (Some(current.digest), current),
            None => (case.bundle.as_ref().map(|bundle| bundle.digest), bundle.clone()),
        };
        recorded.copies.insert(store, case.revision);
        components
            .change_case(&case.name, CaseChange::SetBundle { expected_digest, bundle: Some(recorded.into()) })
            .await?;
        drop(guard);
        match file {
            Some(_) => components.delete_outdated_bundles(store, case.id).await,
            None => Ok(()),
        }
    }

    /// Fails unless a store has taken `bundle`. [`Job::Copy`] repeats a failed or slow write to the other one.
    async fn save_bundle(&self, bundle: SavedBundle, file: Bytes) -> Result<(), String> {
        let (case, details) = (&self.case, json!({"name": self.case.name, "number": bundle.number}));
        self.components.host.record_audit(&case.owner, "case.save", &case.site, details).await?;
        let (stores, commit_lock, start) = (self.components.stores.list_stores(), Default::default(), Instant::now());
        let write_copy = |store| Box::pin(self.write_copy(store, &bundle, Some(&file), &commit_lock));
        let ((), other_writes) = select_ok(Vec::from_iter(stores.into_iter().map(write_copy))).await?;
        let _ = tokio::time::timeout(MIN_SECOND_WRITE_TIMEOUT + start.elapsed(), join_all(other_writes)).await;
        Ok(())
    }

    /// Returns the file of `bundle` from a store that has it. It records each lost copy that it finds.
    async fn read_any_copy(&self, bundle: &SavedBundle) -> Result<Bytes, String> {
        let components = &self.components;
        let source = components.stores.list_stores().into_iter().find(|store| bundle.copies.contains_key(store));
        let Some(store) = source else {
            let change = CaseChange::SetBundle { expected_digest: Some(bundle.digest), bundle: None };
            components.change_case(&self.case.name, change).await?;
            return Err("no store has the saved bundle any more, so the case is exported again".into());
        };
        let Some(file) = components.stores.read_copy(store, self.case.id, bundle).await? else {
            components.remove_copy(store, &self.case, bundle).await?;
            return Err(format!("{}: its copy is missing or damaged", store.as_str()));
        };
        Ok(file)
    }

    async fn copy_bundle(&self) -> Result<bool, String> {
        let (Some(bundle), commit_lock) = (&self.case.bundle, &tokio::sync::Mutex::new(())) else { return Ok(false) };
        let update_copy = |store| async move {
            let file = match bundle.copies.get(&store) {
                Some(revision) if *revision >= self.case.revision => return Ok(()),
                Some(_) => None,
                None => {
                    // A store that is down must not cause a download with each retry.
                    self.components.stores.list_versions(store, &format_case_prefix(self.case.id)).await?;
                    Some(self.read_any_copy(bundle).await?)
                }
            };
            self.write_copy(store, bundle, file.as_ref(), commit_lock).await
        };
        self.components.stores.run_on_each(update_copy).await.map(|()| true)
    }
}
