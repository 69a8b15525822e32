//! Schedules the jobs of the cases for which this node is responsible.
//!
//! The cases of one trigger, or of one user, share one queue for each kind of job, so a trigger with a thousand cases delays
//! no other trigger's case. A queue runs one job at a time and pauses after an expensive one, except for first saves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{BundleStore, Case, CaseCommand, Command, ControlState};
use cbb_format::{FindingKind, NANOSECONDS_PER_SECOND};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use super::evaluation::{CaseJob, CaseProgress};
use super::{Components, POLL_INTERVAL};
use crate::policy::{Job, JobHistory, list_jobs};

/// The first saves of one queue that run at once. The node's admission of queries limits them further under load.
const MAX_CONCURRENT_SAVES: usize = 4;
/// After a probe, its queue starts no other probe for this many times the probe's duration.
const PROBE_PAUSE_FACTOR: i64 = 9;
/// An evaluation or a capture that takes longer makes its queue pause for the excess.
const MAX_UNTHROTTLED_NS: i64 = NANOSECONDS_PER_SECOND / 5;
/// The limits on those pauses, since a long job has usually waited for a timeout.
const MAX_EVALUATION_PAUSE_NS: i64 = 5 * NANOSECONDS_PER_SECOND;
const MAX_PROBE_PAUSE_NS: i64 = 10 * NANOSECONDS_PER_SECOND;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Creator {
    Trigger(u64),
    User(String),
}

/// Each kind of job has its own queue, so a store that hangs delays no evaluation.
type QueueKey = (Creator, Job);

fn create_queue_key(case: &Case, job: Job) -> QueueKey {
    (
        case.trigger.as_ref().map_or_else(|| Creator::User(case.owner.clone()), |trigger| Creator::Trigger(trigger.id)),
        job,
    )
}

struct FinishedJob {
    job: Job,
    case: Arc<Case>,
    progress: CaseProgress,
    duration: Duration,
    has_progressed: bool,
}

struct Worker {
    components: Arc<Components>,
    stores: Vec<BundleStore>,
    /// By the id of the case.
    progress: BTreeMap<u64, CaseProgress>,
    /// The monotonic time until which each queue starts no job.
    queue_pauses: BTreeMap<QueueKey, i64>,
    /// The queue of each running job, by the id of its case.
    busy_cases: BTreeMap<u64, QueueKey>,
    started_at: Instant,
}

/// Whether a fork of a robot of the site of `case` was reported from the finding at `first_index` on.
fn has_new_fork(state: &ControlState, case: &Case, first_index: usize) -> bool {
    let findings = (first_index..).map_while(|index| state.findings.get_by_index(index)).map(|record| &record.finding);
    let mut robots = findings
        .filter(|finding| finding.kind == FindingKind::Fork)
        .filter_map(|finding| state.robots.get(finding.robot?));
    robots.any(|robot| robot.can_have_events_in(case.selection.site, case.selection.from, case.selection.to))
}

/// Returns the history of a node that takes over `case`. A complete bundle is not final if a robot was suspended in it.
fn create_job_history(state: &ControlState, case: &Case, stores: &[BundleStore]) -> JobHistory {
    let (mut history, selection) = (JobHistory::new(case, stores), &case.selection);
    if state.robots.iter_site(selection.site).any(|robot| state.was_suspended(robot.id, selection.from, selection.to)) {
        history.evaluated_revision = None;
    }
    history
}

/// Whether the trigger of `case` has an open overflow case at the same site.
fn is_above_quota(state: &ControlState, case: &Case) -> bool {
    let trigger_id = case.trigger.as_ref().map(|trigger| trigger.id);
    let mut site_cases = state.cases.iter().filter(|other| other.is_open() && other.site == case.site);
    site_cases.any(|other| {
        other.trigger.as_ref().is_some_and(|trigger| trigger.is_overflow && Some(trigger.id) == trigger_id)
    })
}

/// Runs `job`, and records its error in the case. Only a later success of a job that writes clears that error.
async fn run_job(mut runner: CaseJob, job: Job) -> FinishedJob {
    let (components, start) = (runner.components.clone(), Instant::now());
    let result = runner.run(job).await;
    let (CaseJob { case, progress, .. }, duration, has_progressed) = (runner, start.elapsed(), result == Ok(true));
    let error = result.err();
    if let Some(error) = error.as_ref().filter(|_| case.error.is_none()) {
        tracing::warn!(case = case.name, ?job, error, "a job of a case has failed, and will be repeated");
    }
    if matches!(job, Job::Delete | Job::Save | Job::Evaluate | Job::Copy) && error != case.error {
        // The next job repeats the command.
        let _ = components.propose(Command::Case(CaseCommand::RecordError(case.name.clone(), error))).await;
    }
    FinishedJob { job, case, progress, duration, has_progressed }
}

impl Worker {
    fn is_responsible(&self, state: &ControlState, case: &Case) -> bool {
        let (replica, control) = (&self.components.replica, &self.components.control);
        let mut primaries =
            state.shards.iter_site(case.selection.site).filter_map(|shard| replica.find_primary(shard.id));
        primaries.next().map_or_else(|| control.is_leader(), |primary| primary == control.get_node_id())
    }

    fn get_monotonic_time(&self) -> i64 {
        self.started_at.elapsed().as_nanos() as i64
    }

    /// Starts the job that has waited longest in each idle queue.
    fn start_jobs(&mut self) -> Vec<BoxFuture<'static, FinishedJob>> {
        let (state, wall_time) = (self.components.control.get_state(), self.components.get_time());
        let (time, mut previous_progress) = (self.get_monotonic_time(), std::mem::take(&mut self.progress));
        let (mut due_jobs, mut sites) = (Vec::new(), BTreeMap::new());
        for case in state.cases.iter().filter(|case| !case.is_deleted) {
            if !*sites.entry(case.selection.site).or_insert_with(|| self.is_responsible(&state, case)) {
                continue;
            }
            let mut progress = previous_progress.remove(&case.id).unwrap_or_else(|| CaseProgress {
                history: create_job_history(&state, case, &self.stores),
                finding_count: case.coverage.as_ref().map_or(0, |coverage| coverage.finding_count as usize),
                ..CaseProgress::default()
            });
            if has_new_fork(&state, case, std::mem::replace(&mut progress.finding_count, state.findings.len())) {
                progress.history.evaluated_revision = None;
            }
            let jobs = list_jobs(case, &progress.history, &self.stores, wall_time).into_iter();
            due_jobs.extend(jobs.filter(|(_, due_at)| *due_at <= time).map(|(job, due_at)| (job, due_at, case)));
            self.progress.insert(case.id, progress);
        }
        due_jobs.sort_by_key(|(job, due_at, case)| (*job, *due_at, case.selection.to));
        self.queue_pauses.retain(|_, end| *end > time);
        let mut jobs = Vec::new();
        for (job, _, case) in due_jobs {
            let key = create_queue_key(case, job);
            let max_count = if job == Job::Save { MAX_CONCURRENT_SAVES } else { 1 };
            if !self.queue_pauses.contains_key(&key)
                && !self.busy_cases.contains_key(&case.id)
                && self.busy_cases.values().filter(|other| **other == key).count() < max_count
            {
                self.busy_cases.insert(case.id, key);
                let (components, progress) = (self.components.clone(), self.progress[&case.id].clone());
                jobs.push(
                    run_job(CaseJob { components, state: state.clone(), case: case.clone(), progress }, job).boxed(),
                );
            }
        }
        jobs
    }

    fn finish_job(&mut self, FinishedJob { job, case, mut progress, duration, has_progressed }: FinishedJob) {
        let (time, duration_ns) = (self.get_monotonic_time(), duration.as_nanos() as i64);
        let pause_ns = match job {
            // Each query asks incomplete robots to upload its window first, and a robot remembers only a few windows.
            Job::ProbeRobots | Job::Compare | Job::RequestUploads
                if is_above_quota(&self.components.control.get_state(), &case) =>
            {
                MAX_PROBE_PAUSE_NS
            }
            Job::Evaluate | Job::RequestUploads => (duration_ns - MAX_UNTHROTTLED_NS).clamp(0, MAX_EVALUATION_PAUSE_NS),
            Job::ProbeRobots | Job::ProbePayloads | Job::Compare => {
                (PROBE_PAUSE_FACTOR * duration_ns).min(MAX_PROBE_PAUSE_NS)
            }
            Job::Delete | Job::Save | Job::Copy => 0,
        };
        self.queue_pauses.insert(create_queue_key(&case, job), time + pause_ns);
        self.busy_cases.remove(&case.id);
        progress.history.record_job(job, time - duration_ns, time, has_progressed);
        self.progress.insert(case.id, progress);
    }
}

/// Runs the jobs of this node's cases until the node stops.
pub(super) async fn run_jobs(components: Arc<Components>) {
    let (mut states, stores) = (components.control.subscribe(), components.stores.list_stores());
    let (progress, queue_pauses, busy_cases) = Default::default();
    let mut worker = Worker { components, stores, progress, queue_pauses, busy_cases, started_at: Instant::now() };
    let mut jobs = FuturesUnordered::new();
    loop {
        let has_cases = |state: &Arc<ControlState>| state.cases.iter().any(|case| !case.is_deleted);
        if jobs.is_empty() && states.wait_for(has_cases).await.is_err() {
            return;
        }
        // An outdated state would repeat exports and deletions.
        if worker.components.control.has_caught_up() {
            jobs.extend(worker.start_jobs());
        }
        tokio::select! {
            biased;
            Some(finished) = jobs.next() => worker.finish_job(finished),
            () = tokio::time::sleep(POLL_INTERVAL) => {}
        }
    }
}
