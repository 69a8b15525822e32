//! Decides which job a case needs next, and when.

use cbb_control_state::{BundleStore, Case, CaseCoverage};
use cbb_format::NANOSECONDS_PER_SECOND;

/// After this long, the connected robots have sealed the window and the transparency log has it.
const EVALUATION_DELAY_NS: i64 = 4 * NANOSECONDS_PER_SECOND;
const MIN_INTERVAL_NS: i64 = NANOSECONDS_PER_SECOND;
const MAX_INTERVAL_NS: i64 = 10 * NANOSECONDS_PER_SECOND;
/// After a poll that has changed nothing, the next poll waits at least this many times the duration of that poll.
const IDLE_FACTOR: i64 = 30;
/// A poll that has waited for a timeout must not postpone the next one beyond a robot's buffer of deferred payloads.
const MAX_IDLE_INTERVAL_NS: i64 = 60 * NANOSECONDS_PER_SECOND;
/// The interval between two comparisons of an unchanged case doubles up to this.
const MAX_COMPARISON_INTERVAL_NS: i64 = 300 * NANOSECONDS_PER_SECOND;

/// Work on one case. An earlier variant goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    /// Asks the robots to upload the window first, and to keep their deferred payloads.
    RequestUploads,
    /// Deletes the objects of a closed case.
    Delete,
    /// Exports the selection for the first time, and saves the bundle. That is due 30 s after the window's end.
    Save,
    /// Exports the selection again, and saves the bundle if it is better than the saved one.
    Evaluate,
    /// Writes the saved bundle, or the present manifest, to each store that lacks it.
    Copy,
    /// Checks whether an incomplete robot has uploaded more.
    ProbeRobots,
    /// Checks whether an absent deferred payload has arrived.
    ProbePayloads,
    /// Checks whether a query of the whole selection still matches the last evaluation. No answer is final: a cited event,
    /// an observer's event, a late event or a declaration of a loss can arrive at any time.
    Compare,
}

/// When a job may run again.
#[derive(Clone, Copy, Debug, Default)]
struct Backoff {
    not_before: i64,
    interval_ns: i64,
}

/// What one node remembers about its jobs on one case. If this history is lost, the node only repeats some work.
#[derive(Clone, Debug, Default)]
pub struct JobHistory {
    backoffs: [Backoff; 8],
    /// The [`Case::selection_revision`] for which no robot has anything left to be asked for.
    pub requested_revision: Option<u64>,
    /// The [`Case::selection_revision`] of the last evaluation, unless something has changed since.
    pub evaluated_revision: Option<u64>,
    /// Whether the last evaluation was incomplete, or did not verify.
    pub can_improve: bool,
    /// Whether the last evaluation had an event without its deferred payload.
    pub lacks_payloads: bool,
}

impl JobHistory {
    /// Returns the history of a node that takes over `case`.
    pub fn new(case: &Case, stores: &[BundleStore]) -> Self {
        let is_final = |coverage: &&CaseCoverage| {
            coverage.is_complete && coverage.is_verifiable && coverage.absent_payload_count == 0
        };
        let coverage = case.coverage.as_ref().filter(|_| stores.is_empty() || has_current_bundle(case));
        let evaluated_revision = coverage.filter(is_final).map(|coverage| coverage.selection_revision);
        Self { evaluated_revision, requested_revision: evaluated_revision, ..Self::default() }
    }

    /// Records that `job` ran between the monotonic times `start` and `end`. After a job that failed or changed nothing, the next one waits longer.
    pub fn record_job(&mut self, job: Job, start: i64, end: i64, has_progressed: bool) {
        let backoff = &mut self.backoffs[job as usize];
        let (duration_ns, doubled_ns) = ((end - start).max(0), 2 * backoff.interval_ns);
        let (max_interval_ns, max_idle_ns) = match job {
            Job::Compare => (MAX_COMPARISON_INTERVAL_NS, MAX_COMPARISON_INTERVAL_NS),
            _ => (MAX_INTERVAL_NS, MAX_IDLE_INTERVAL_NS),
        };
        backoff.interval_ns = doubled_ns.clamp(MIN_INTERVAL_NS, max_interval_ns);
        // The duration of any job other than a poll is mostly the duration of a timeout.
        let is_poll = matches!(job, Job::ProbeRobots | Job::ProbePayloads | Job::Compare | Job::RequestUploads)
            && !has_progressed;
        let idle_ns = if is_poll { IDLE_FACTOR * duration_ns } else { duration_ns };
        if has_progressed {
            backoff.interval_ns = MIN_INTERVAL_NS;
        }
        backoff.not_before = end + backoff.interval_ns.max(idle_ns.min(max_idle_ns));
    }
}

/// Whether the saved bundle of `case` is that of its best evaluation.
fn has_current_bundle(case: &Case) -> bool {
    case.bundle.as_ref().zip(case.coverage.as_ref()).is_some_and(|(bundle, coverage)| {
        bundle.coverage.selection_revision == case.selection_revision && bundle.coverage.is_equivalent(coverage)
    })
}

/// Whether there is a store, and each of `stores` has the bundle of the best evaluation of the open `case`.
pub fn is_bundle_saved(case: &Case, stores: &[BundleStore]) -> bool {
    let has_copy = |store| case.bundle.as_ref().is_some_and(|bundle| bundle.copies.contains_key(store));
    case.is_open() && !stores.is_empty() && has_current_bundle(case) && stores.iter().all(has_copy)
}

/// Returns the jobs that `case` needs at `wall_time`, each with the monotonic time from which it may run.
pub fn list_jobs(case: &Case, history: &JobHistory, stores: &[BundleStore], wall_time: i64) -> Vec<(Job, i64)> {
    let (is_open, revision) = (case.is_open(), Some(case.selection_revision));
    let lacks_copy = case.bundle.as_ref().is_some_and(|bundle| {
        stores.iter().any(|store| bundle.copies.get(store).is_none_or(|revision| *revision < case.revision))
    });
    // Without a coverage, every copy of the bundle was lost.
    let is_evaluated = history.evaluated_revision == revision && case.coverage.is_some();
    let is_first_evaluation = case.coverage.as_ref().map(|coverage| coverage.selection_revision) != revision;
    let has_ended = case.selection.to.saturating_add(EVALUATION_DELAY_NS) <= wall_time;
    // An overflow case has a whole site, which must not upload all of its cameras.
    let is_overflow = case.trigger.as_ref().is_some_and(|trigger| trigger.is_overflow);
    let jobs = [
        (Job::RequestUploads, is_open && !is_overflow && history.requested_revision != revision),
        (Job::Delete, !is_open && !case.is_deleted),
        (if is_first_evaluation { Job::Save } else { Job::Evaluate }, is_open && has_ended && !is_evaluated),
        (Job::Copy, is_open && lacks_copy),
        (Job::ProbeRobots, is_open && is_evaluated && history.can_improve),
        (Job::ProbePayloads, is_open && is_evaluated && history.lacks_payloads),
        (Job::Compare, is_open && is_evaluated),
    ];
    let needed_jobs = jobs.into_iter().filter(|(_, is_needed)| *is_needed);
    needed_jobs.map(|(job, _)| (job, history.backoffs[job as usize].not_before)).collect()
}
