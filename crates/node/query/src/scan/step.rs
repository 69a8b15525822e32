//! A replica's side of a scan: it runs the query's evaluation on the next candidates of each task.

use std::sync::Arc;

use bytes::Bytes;
use cbb_causality::ClockPolicy;
use cbb_control_state::Site;
use cbb_evidence::{Answer, Event, Reason, Selection, SiteScope};
use cbb_format::{SequenceRange, SequenceSet, StreamClass, StreamKey};
use cbb_platform::WorkClass;
use cbb_storage::StreamIndex;
use futures::future::join_all;
use tokio::sync::Semaphore;

use super::candidates::{Candidate, CandidateSearch, Candidates, ENTRY_BYTES, advance_past};
use super::deferred::attach_needed_payloads;
use super::messages::{Reduction, ScanStep, ScanTask, TaskResult};
use super::prefilter::TaskProgress;
use super::reduction::{Evaluation, StreamSequences, list_unloaded_streams};
use crate::evaluation::loader::{EntrySet, Loader};
use crate::evaluation::session::QuerySession;
use crate::matching::count::Counter;
use crate::matching::filter::{collect_poses, find_site};
use crate::matching::pose_tracks::PoseTracks;
use crate::replica::schemas::SchemaHistory;
use crate::replica::service::{Service, get_holding_status};
use crate::rpc::service_error::ServiceError;
use crate::rpc::shard_request::CATCH_UP_TIMEOUT;
use crate::{QueryEngine, QueryError, ScopedEngine};

/// The steps that one node runs at once, for all scans. Further ones wait in the order of their arrival.
pub(super) const MAX_RUNNING_STEPS: usize = 8;
/// Without an index, a step assumes this size of a payload.
const ASSUMED_PAYLOAD_BYTES: u64 = 4096;

/// Serves [`ScanStep`]. A step takes no read permit, because the step makes reads of its own, and those reads could
/// wait for the permit that the step holds.
pub(crate) fn register_scan_handler(engine: &QueryEngine, service: Arc<Service>) {
    let (mesh, engine, permits) =
        (&engine.0.cluster.mesh, Arc::downgrade(&engine.0), Arc::new(Semaphore::new(MAX_RUNNING_STEPS)));
    mesh.register_with_attachment(move |_, step: ScanStep, _| {
        let (engine, service, permits) = (engine.upgrade(), service.clone(), permits.clone());
        async move {
            let Some(engine) = engine else { return (Err("the node is stopping".to_owned()), Vec::new()) };
            let _permit = permits.acquire().await;
            let mut engine = QueryEngine(engine)
                .with_scope(SiteScope::Sites(step.sites.iter().map(|site| site.name.clone()).collect()));
            engine.2 = step.user;
            match run_step(&engine, &service, Arc::new(step)).await {
                Ok((results, rows)) => (Ok(results), vec![Bytes::from(rows)]),
                Err(error) => (Err(error.to_string()), Vec::new()),
            }
        }
    });
}

impl QuerySession {
    /// Loads `entries`, with all that decides their intervals, and no coverage.
    pub(crate) async fn load_positions(
        &self,
        site: &Site,
        entries: &StreamSequences,
    ) -> Result<Loader<'_>, QueryError> {
        // No robot is in the site at this time.
        let (mut loader, mut set) =
            (Loader::new(self, site, Selection::new(&site.name, i64::MIN, i64::MIN)), EntrySet::default());
        for (stream, sequences) in entries {
            sequences.get_ranges().iter().for_each(|range| set.insert(stream.chain, *range, u32::MAX));
        }
        loader.load_only_entries(set).await?;
        Ok(loader)
    }
}

/// Returns the result of each task, and the message with the rows.
async fn run_step(
    engine: &ScopedEngine,
    service: &Service,
    step: Arc<ScanStep>,
) -> Result<(Vec<TaskResult>, Vec<u8>), QueryError> {
    if tokio::time::timeout(CATCH_UP_TIMEOUT, service.control.wait_for_version(step.state_version)).await.is_err() {
        return Err(QueryError::Unavailable(format!(
            "the node has not seen version {} of the registry",
            step.state_version
        )));
    }
    let session = engine.create_session(step.is_state_confirmed, false);
    let (session, step) = (&session, &step);
    let prepare_task = |(index, task): (usize, &ScanTask)| {
        let result = TaskResult { is_refused: true, remainder: Some(task.sequences), ..TaskResult::default() };
        async move {
            service.prepare_task(session, step, index).await.unwrap_or(TaskProgress { result, ..Default::default() })
        }
    };
    let mut tasks = join_all(Vec::from_iter(step.tasks.iter().enumerate().map(prepare_task))).await;
    let mut entries = StreamSequences::new();
    for (task, progress) in step.tasks.iter().zip(&tasks) {
        progress.sequences.get_ranges().iter().for_each(|range| entries.entry(task.stream).or_default().insert(*range));
    }
    if entries.is_empty() {
        return Ok((tasks.into_iter().map(|task| task.result).collect(), Vec::new()));
    }
    let mut poses = PoseTracks::default();
    tasks.iter_mut().for_each(|task| poses.add_tracks(std::mem::take(&mut task.poses)));
    let mut poses = Arc::new(poses);
    // The last attempt leaves out what no replica serves, in place of failing.
    let mut answer = match evaluate_entries(session, step, &entries, &poses).await {
        Ok(answer) => answer,
        Err(_) => {
            evaluate_entries(&engine.create_session(step.is_state_confirmed, true), step, &entries, &poses).await?
        }
    };
    if !step.uses_index {
        Arc::make_mut(&mut poses).add_tracks(collect_poses(&answer, &step.sites));
    }
    attach_needed_payloads(engine, session, step, &entries, &poses, &mut answer).await?;
    let shared_step = step.clone();
    let assign_entries = move || {
        let unloaded_streams = list_unloaded_streams(&answer, &entries);
        let has_tombstones = answer
            .get_robots()
            .iter()
            .flat_map(|robot| &robot.get_record().defects)
            .any(|defect| defect.reason == Reason::Expired);
        for (task, progress) in shared_step.tasks.iter().zip(&mut tasks) {
            progress.result.has_tombstones |= has_tombstones;
            progress.result.reason = unloaded_streams.contains(&task.stream).then_some(Reason::ReplicasUnavailable);
        }
        let evaluation = Evaluation::new(answer, &shared_step, &tasks);
        let list_types = |index| shared_step.sites[0].filter.reads_fields().then(|| evaluation.list_event_types(index));
        (Vec::from_iter((0..tasks.len()).map(list_types)), evaluation, tasks)
    };
    let (types, evaluation, mut tasks) = service.platform.run_blocking(WorkClass::Query, assign_entries).await;
    let load_schemas = step.tasks.iter().zip(&tasks).zip(types).map(|((task, progress), types)| async move {
        let retained_types = step.get_table_columns().map_or(&[][..], |columns| &columns.retained_types);
        let schemas =
            service.load_schemas(task.stream, &progress.sequences, types.unwrap_or_default(), retained_types).await;
        schemas.unwrap_or_else(|_| SchemaHistory::create_unknown())
    });
    let (schemas, step, state) = (join_all(Vec::from_iter(load_schemas)).await, step.clone(), session.state.clone());
    let reduce_matches = move || {
        let rows = evaluation.reduce_matches(&step, &state, &mut tasks, &schemas, &poses)?;
        Ok((tasks.into_iter().map(|task| task.result).collect(), rows))
    };
    service.platform.run_blocking(WorkClass::Query, reduce_matches).await
}

async fn evaluate_entries(
    session: &QuerySession,
    step: &Arc<ScanStep>,
    entries: &StreamSequences,
    poses: &Arc<PoseTracks>,
) -> Result<Answer, QueryError> {
    let site = session.find_permitted_site(&step.sites[0].name)?;
    let evaluate = async |entries: &StreamSequences| {
        session.load_positions(site, entries).await?.finish(cbb_evidence::assemble_unordered).await
    };
    let answer = evaluate(entries).await?;
    if step.get_table_columns().is_none() {
        return Ok(answer);
    }
    let (shared_step, shared_poses, mut extended_entries) = (step.clone(), poses.clone(), entries.clone());
    let list_tokens = move || {
        let citing_events = answer.loaded_events().filter(|event| is_citing_match(&shared_step, event, &shared_poses));
        (Vec::from_iter(citing_events.flat_map(|event| event.citations()).map(|citation| *citation.token)), answer)
    };
    let (tokens, answer) = session.platform.run_blocking(WorkClass::Query, list_tokens).await;
    if tokens.is_empty() {
        return Ok(answer);
    }
    drop(answer);
    for token in tokens {
        if let Some(robot) = session.shards.find_cited_robot(&token.chain) {
            let stream = StreamKey { robot: robot.id, chain: token.chain, class: StreamClass::Sealed };
            extended_entries.entry(stream).or_default().insert(SequenceRange::new(token.sequence, token.sequence));
        }
    }
    let mut answer = evaluate(&extended_entries).await?;
    let ids = Vec::from_iter(
        answer.loaded_events().filter(|event| is_citing_match(step, event, poses)).map(|event| event.id()),
    );
    answer.mark_targets_as_looked_up(&ids);
    Ok(answer)
}

fn is_citing_match(step: &ScanStep, event: &Event<'_>, poses: &PoseTracks) -> bool {
    event.citations().len() > 0 && find_site(&step.sites, event, poses).is_some()
}

impl Service {
    /// Chooses the entries of a task that this step evaluates. It fails if this replica's index can miss a match.
    async fn prepare_task(
        &self,
        session: &QuerySession,
        step: &Arc<ScanStep>,
        task_index: usize,
    ) -> Result<TaskProgress, ServiceError> {
        let ScanTask { stream, sequences, ref heads, ref earlier_sequences, .. } = step.tasks[task_index];
        let robot = session.state.robots.get(stream.robot).ok_or(ServiceError::NotHeld);
        if !step.uses_index {
            let length = step.max_task_bytes / (ENTRY_BYTES + ASSUMED_PAYLOAD_BYTES);
            let next_sequences = match step.is_descending() {
                true => SequenceRange::new(sequences.last.saturating_sub(length).max(sequences.first), sequences.last),
                false => {
                    SequenceRange::new(sequences.first, sequences.first.saturating_add(length).min(sequences.last))
                }
            };
            let result = TaskResult {
                remainder: advance_past(sequences, next_sequences, step.is_descending()),
                ..Default::default()
            };
            let sequences = [next_sequences].into_iter().collect();
            // The evaluation has the poses among `sequences`, whichever replica holds them.
            let poses = async { self.load_poses(step, robot?, stream, &sequences).await }.await.unwrap_or_default();
            return Ok(TaskProgress { result, sequences, poses, ..Default::default() });
        }
        let mut needed_sequences =
            if step.needs_earlier_entries() { earlier_sequences.clone() } else { Default::default() };
        needed_sequences.insert(sequences);
        let get_status = || get_holding_status(&self.store, &stream, &needed_sequences);
        for (sequence, hash) in heads {
            if !self.store.contains(&stream, *sequence, hash).await? {
                return Err(ServiceError::NotHeld);
            }
        }
        let is_forked = get_status()?.is_forked;
        let robot = robot?;
        let (policy, shared_step) =
            (ClockPolicy::new(step.sites[0].clock_error_bound_ns, robot.enrolled_at), step.clone());
        let find_candidates = move |index: &StreamIndex<'_>, (): &()| {
            CandidateSearch { step: &shared_step, task: &shared_step.tasks[task_index], policy, is_forked }
                .find_candidates(index)
        };
        let found = self.store.search_streams(vec![(stream, ())], find_candidates).await?.remove(0);
        let Candidates { mut candidates, remainder, has_tombstones, min_skipped_hlc } = found;

        let sequences = SequenceSet::from_iter(candidates.iter().map(|candidate| candidate.sequences));
        let poses = Arc::new(self.load_poses(step, robot, stream, &sequences).await?);
        // The evaluation decides which copies under a revoked key are omitted.
        let is_regular =
            !is_forked && stream.class == StreamClass::Sealed && robot.keys.iter().all(|key| key.revocation.is_none());
        let can_prefilter = |candidate: &mut Candidate| {
            let has_one_location =
                |index: &usize| step.sites[*index].filter.fixed_machines.is_constant(stream.chain, candidate.bounds);
            candidate.site_index.filter(|_| is_regular).filter(has_one_location).is_some_and(|index| {
                match &step.reduction {
                    Reduction::Count(fields) => Counter::new(fields, &step.sites[index]).is_certain(candidate.bounds),
                    _ => step.sites[index].filter.has_payload_conditions(),
                }
            })
        };
        let mut prefiltered = Vec::from_iter(candidates.extract_if(.., can_prefilter));
        prefiltered.sort_by_key(|candidate| candidate.sequences);
        let mut progress = TaskProgress::default();
        if !prefiltered.is_empty() {
            let sequences = prefiltered.iter().map(|candidate| candidate.sequences).collect();
            // The evaluation reads another replica in place of a damaged one, or names the robot.
            let result = self.prefilter_records(session, step, stream, prefiltered, poses.clone()).await;
            progress = result.unwrap_or(TaskProgress { sequences, ..progress });
        }
        candidates.iter().for_each(|candidate| progress.sequences.insert(candidate.sequences));
        progress.result = TaskResult { remainder, has_tombstones, min_skipped_hlc, ..progress.result };
        progress.poses = Arc::unwrap_or_clone(poses);
        progress.is_in_time_order = !is_forked && stream.class != StreamClass::Unsealed;
        // If the store discards a damaged block or a moved shard meanwhile, the search omits it without an error.
        get_status()?;
        Ok(progress)
    }
}
