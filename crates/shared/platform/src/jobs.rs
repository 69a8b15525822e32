//! The health of a node's background jobs, so that none fails or hangs in silence.

use std::fmt::Display;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A job may fail for this long, as during an election or a peer's restart, before it is a problem.
const DEFAULT_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// One run of a job may take this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(600);

struct JobState {
    name: &'static str,
    consequence: String,
    grace_period: Duration,
    /// The time of the first error since the last success, and the latest error.
    failure: Option<(Instant, String)>,
    running_since: Option<Instant>,
}

/// A job that keeps failing, or whose run does not end.
#[derive(Debug, PartialEq, Eq)]
pub struct JobProblem {
    /// The job's kind, which labels its metric.
    pub name: &'static str,
    /// What does not work, for how long and why.
    pub description: String,
}

/// All background jobs of one node.
#[derive(Default)]
pub struct JobMonitor(Mutex<Vec<Weak<Mutex<JobState>>>>);

impl JobMonitor {
    /// Watches a job until the handle is dropped. `consequence` starts its problem, as in "garbage collection has failed".
    pub fn register(&self, name: &'static str, consequence: impl Into<String>) -> JobHandle {
        let (consequence, grace_period) = (consequence.into(), DEFAULT_GRACE_PERIOD);
        let state =
            Arc::new(Mutex::new(JobState { name, consequence, grace_period, failure: None, running_since: None }));
        let mut jobs = self.0.lock();
        jobs.retain(|job| job.strong_count() > 0);
        jobs.push(Arc::downgrade(&state));
        JobHandle(state)
    }

    /// Returns the current problems.
    pub fn list_problems(&self) -> Vec<JobProblem> {
        let describe = |job: Arc<Mutex<JobState>>| {
            let job = job.lock();
            let failure = job.failure.as_ref().map(|(since, cause)| (since.elapsed(), cause.as_str()));
            let stall = job.running_since.map(|since| (since.elapsed(), "its latest run has not ended"));
            let (duration, cause) = (failure.filter(|(duration, _)| *duration > job.grace_period))
                .or(stall.filter(|(duration, _)| *duration > STALL_TIMEOUT))?;
            let description = format!("{} for {} s: {cause}", job.consequence, duration.as_secs());
            Some(JobProblem { name: job.name, description })
        };
        self.0.lock().iter().filter_map(Weak::upgrade).filter_map(describe).collect()
    }
}

/// Reports the runs of one job.
pub struct JobHandle(Arc<Mutex<JobState>>);

/// Records the end of a run when dropped, so also when the run is cancelled.
struct RunGuard<'a>(&'a JobHandle);

impl Drop for RunGuard<'_> {
    fn drop(&mut self) {
        self.0.0.lock().running_since = None;
    }
}

impl JobHandle {
    /// Changes how long the job may fail before that is a problem.
    pub fn with_grace_period(self, grace_period: Duration) -> Self {
        self.0.lock().grace_period = grace_period;
        self
    }

    /// Runs the job once, and records its result.
    pub async fn run<T, E: Display>(&self, run: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        self.0.lock().running_since = Some(Instant::now());
        let _guard = RunGuard(self);
        let result = run.await;
        self.record_result(&result);
        result
    }

    /// Records the result of a run that has a watchdog of its own, or may rightly take any time.
    pub fn record_result<T, E: Display>(&self, result: &Result<T, E>) {
        let Err(error) = result else { return self.clear_failure() };
        self.0.lock().failure.get_or_insert_with(|| (Instant::now(), String::new())).1 = error.to_string();
    }

    /// Forgets the failure of a job that has nothing left to do.
    pub fn clear_failure(&self) {
        self.0.lock().failure = None;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, timeout};

    use super::*;

    fn list_descriptions(monitor: &JobMonitor) -> Vec<String> {
        monitor.list_problems().into_iter().map(|problem| problem.description).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn job_is_reported_with_its_latest_cause_only_while_it_keeps_failing() {
        let monitor = JobMonitor::default();
        let [job, ended_job] = ["scrub", "ended"].map(|name| monitor.register(name, "the scrub has failed"));
        [&job, &ended_job].iter().for_each(|job| job.record_result(&Err::<(), _>("first")));
        assert_eq!(monitor.list_problems(), []);
        advance(Duration::from_secs(31)).await;
        drop(ended_job);
        job.run(async { Err::<(), _>("second") }).await.unwrap_err();
        assert_eq!(list_descriptions(&monitor), ["the scrub has failed for 31 s: second"]);
        job.run(async { Ok::<_, String>(()) }).await.unwrap();
        assert_eq!(monitor.list_problems(), []);
    }

    #[tokio::test(start_paused = true)]
    async fn run_that_does_not_end_is_reported_until_it_is_cancelled() {
        let monitor = JobMonitor::default();
        let job = monitor.register("scrub", "the scrub has failed");
        let mut run = Box::pin(job.run(std::future::pending::<Result<(), String>>()));
        timeout(Duration::from_secs(601), &mut run).await.unwrap_err();
        assert_eq!(list_descriptions(&monitor), ["the scrub has failed for 601 s: its latest run has not ended"]);
        drop(run);
        assert_eq!(monitor.list_problems(), []);
    }
}
