//! Runs a job on the stored history of all nodes.

use std::time::Duration;

use tokio::time::Instant;

use crate::history::{JOBS_PATH, JobKind, JobStatus, StartJob};
use crate::{ApiError, Client, Request};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A node that has not answered for this long is reported as failed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Runs `kind` under the random `job_id` until it has ended on every node that answers.
    pub async fn run_job(
        &self,
        job_id: u32,
        kind: JobKind,
        report_progress: impl Fn(&JobStatus),
    ) -> Result<JobStatus, ApiError> {
        let id = u64::from(job_id);
        let mut status: JobStatus = self.post_json(JOBS_PATH, &StartJob { id, kind }).await?;
        let mut last_full_answer = Instant::now();
        loop {
            let unfinished = || status.nodes.iter().filter(|node| !node.finished);
            if unfinished().all(|node| node.error.is_none()) {
                last_full_answer = Instant::now();
            }
            let is_silent_too_long = last_full_answer.elapsed() > SILENCE_TIMEOUT;
            if unfinished().all(|node| node.error.is_some() && is_silent_too_long) {
                return Ok(status);
            }
            report_progress(&status);
            tokio::time::sleep(POLL_INTERVAL).await;
            status = self.fetch_json(&Request::get(JOBS_PATH).with_parameter("id", Some(id))).await?;
        }
    }
}
