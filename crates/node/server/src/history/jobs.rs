//! Long operations on stored history, which an operator starts on all nodes and then polls.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::history::{DamageInfo, JobKind, JobStatus, NodeJobStatus};
use cbb_archive::{ArchiveError, PassReport};
use cbb_control_state::NodeStatus;
use cbb_format::{NANOSECONDS_PER_SECOND, SequenceSet, ShardId};
use cbb_protocol::{Rpc, TrafficClass};
use cbb_storage::{DamageKind, DamageReport, ScrubProgress};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::decided_shards::list_decided_shards;
use super::{RuleChoice, plan_retention};
use crate::Node;
use crate::history::erasure_step::{ErasureStep, run_step};
use crate::node_state::history::{LocalJob, SharedStatus};
use crate::operations::archived_state::{archive_state, scrub_copies};

const MAX_REMEMBERED_JOBS: usize = 64;
const MAX_RUNNING_JOBS: usize = 4;
const MAX_LISTED_DAMAGE: usize = 1000;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a scrub waits for peers to refill what it found damaged.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(120);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a job does on each node.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Task {
    Operator(JobKind),
    Erasure(ErasureStep),
}

/// Returns the status of a job, after starting it if it is unknown and `kind` is given.
#[derive(Serialize, Deserialize)]
struct PollJob {
    id: u64,
    kind: Option<Task>,
}

impl Rpc for PollJob {
    const METHOD: &'static str = "history.poll_job";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<LocalJob, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, request: PollJob| async move {
        Ok(poll_local_job(&node, request).unwrap_or_else(|error| describe_failure(error, true)))
    });
}

/// Polls the job `id` on every node, and starts it there if `kind` is given.
pub async fn poll_job(node: &Node, id: u64, kind: Option<JobKind>) -> JobStatus {
    poll_task(node, id, kind.map(Task::Operator)).await
}

/// As [`poll_job`], for any task.
pub(super) async fn poll_task(node: &Node, id: u64, kind: Option<Task>) -> JobStatus {
    let (state, request) = (node.control.get_state(), PollJob { id, kind });
    let members = state.nodes.iter().filter(|member| member.status != NodeStatus::Removed);
    let polls = members.map(|member| async {
        let reply = node.mesh.call(member.id, &request, CALL_TIMEOUT).await;
        let job = reply.map_err(|error| error.to_string()).flatten();
        let mut job = job.unwrap_or_else(|error| describe_failure(error, false));
        job.status.node = member.name.clone();
        job
    });
    let polls: Vec<_> = polls.collect();
    let nodes = report_skipped_shards(join_all(polls).await, state.shards.iter().map(|shard| shard.id));
    JobStatus { shared_archive: node.history.archive.is_shared(), nodes }
}

fn describe_failure(error: String, finished: bool) -> LocalJob {
    let status = NodeJobStatus { finished, error: Some(error), ..NodeJobStatus::default() };
    LocalJob { status, decided_shards: None }
}

/// Returns the statuses of `jobs`. If all have succeeded, and none has decided for one of `shards`, the first gets an error.
fn report_skipped_shards(jobs: Vec<LocalJob>, mut shards: impl Iterator<Item = ShardId>) -> Vec<NodeJobStatus> {
    let (mut statuses, decided): (Vec<_>, Vec<_>) =
        jobs.into_iter().map(|job| (job.status, job.decided_shards)).unzip();
    if statuses.iter().all(|status| status.finished && status.error.is_none())
        && let Some(decided) = decided.into_iter().collect::<Option<Vec<_>>>()
        && let Some(shard) = shards.find(|shard| decided.iter().all(|shards| !shards.contains(shard)))
        && let Some(first) = statuses.first_mut()
    {
        first.error = Some(format!("the primary of shard {shard} has changed during the pass; repeat the command"));
    }
    statuses
}

fn poll_local_job(node: &Arc<Node>, PollJob { id, kind }: PollJob) -> Result<LocalJob, String> {
    let mut jobs = node.history.jobs.0.lock();
    if let Some((_, status)) = jobs.iter().find(|(other, _)| *other == id) {
        return Ok(status.lock().clone());
    }
    let kind = kind.ok_or("the node does not know the job; it was down, or has restarted")?;
    if jobs.iter().filter(|(_, status)| !status.lock().status.finished).count() >= MAX_RUNNING_JOBS {
        return Err(format!("{MAX_RUNNING_JOBS} other jobs are running, which is the limit"));
    }
    if jobs.len() >= MAX_REMEMBERED_JOBS
        && let Some(index) = jobs.iter().position(|(_, status)| status.lock().status.finished)
    {
        jobs.remove(index);
    }
    let (status, task_node) = (SharedStatus::default(), node.clone());
    jobs.push_back((id, status.clone()));
    node.tasks.spawn(async move {
        match kind {
            Task::Operator(kind) => finish_job(run_job(&task_node, kind, &status), &status).await,
            Task::Erasure(step) => finish_job(run_step(&task_node, step), &status).await,
        }
    });
    Ok(LocalJob::default())
}

/// Runs `job`, and marks `status` as finished, also after a panic.
async fn finish_job(job: impl Future<Output = Result<(), ArchiveError>>, status: &SharedStatus) {
    let error = match AssertUnwindSafe(job).catch_unwind().await {
        Ok(result) => result.err().map(|error| error.to_string()),
        Err(_) => Some("the job has panicked; read the node's log".into()),
    };
    let status = &mut status.lock().status;
    (status.finished, status.error) = (true, error);
}

async fn run_job(node: &Node, kind: JobKind, status: &SharedStatus) -> Result<(), ArchiveError> {
    let archive = &node.history.archive;
    let report_progress = |report: &PassReport| {
        status.lock().status = NodeJobStatus {
            written_objects: report.written_objects,
            written_bytes: report.written_bytes,
            written_entries: report.written_entries,
            deleted_objects: report.deleted_objects,
            redacted_events: report.expiry.redacted_events,
            deleted_entries: report.expiry.deleted_entries,
            expired_payload_bytes: report.expiry.payload_bytes,
            held_entries: report.expiry.held_entries,
            ..NodeJobStatus::default()
        };
    };
    let (change, is_dry_run) = match kind {
        JobKind::Scrub => return run_scrub(node, status).await,
        JobKind::ReleaseCopies => return archive.release_copies().await,
        JobKind::Archive { min_age_seconds } => {
            let min_age = min_age_seconds.saturating_mul(NANOSECONDS_PER_SECOND as u64);
            let received_before = match min_age {
                0 => i64::MAX,
                _ => node.get_wall_time().saturating_sub_unsigned(min_age),
            };
            archive.archive_records(received_before, report_progress).await?;
            if node.control.is_leader() {
                archive_state(node, node.control.get_state().state_archive.changed_version).await?;
            }
            return Ok(());
        }
        JobKind::Expire => (None, false),
        JobKind::PreviewExpiry { change } => (change, true),
    };
    let (earlier_state, started_at) = (node.control.get_state(), Instant::now());
    if let Some(plan) = plan_retention(node, RuleChoice::Latest(change)).await.map_err(ArchiveError::Retention)? {
        let (previous_set, holds) = (node.control.get_state().expiry_set.clone(), plan.list_blocking_holds());
        if archive.apply_retention(plan, is_dry_run, report_progress).await?.expiry.held_entries > 0 {
            status.lock().status.holds = holds.into_iter().map(|hold| (hold.name, hold.unknown_cause)).collect();
        }
        status.lock().decided_shards =
            (archive.is_shared() && !is_dry_run).then(|| list_decided_shards(node, &earlier_state, started_at));
        let state = node.control.get_state();
        // After a rollback, only the archive's copy of the state says which payloads have expired.
        if !is_dry_run && !state.expiry_set.is_same_version(&previous_set) {
            archive_state(node, state.state_archive.changed_version).await?;
        }
        if !is_dry_run {
            node.tables.enforce_expiry().await.map_err(|error| ArchiveError::Retention(error.to_string()))?;
        }
        let robots = archive.list_withheld_robots().into_iter().filter_map(|id| state.robots.get(id));
        status.lock().status.withheld_robots = robots.map(|robot| robot.name.clone()).collect();
    }
    Ok(())
}

fn is_repaired(node: &Node, report: &DamageReport) -> bool {
    let (state, node_id) = (node.control.get_state(), node.control.get_node_id());
    let is_held = |(stream, sequences): &_| {
        let ranges = node.store.get_ranges(stream).into_iter();
        // A node never fetches the data of a shard that it has left, which its replicas hold.
        ranges.map(|range| range.sequences).collect::<SequenceSet>().covers(*sequences)
            || state.get_robot_shard(stream.robot).is_some_and(|shard| !shard.list_nodes().contains(&node_id))
    };
    report.kind != DamageKind::Archive
        && report.ranges.iter().all(is_held)
        && node.replica.get_status().recovering_shards.is_empty()
}

async fn run_scrub(node: &Node, status: &SharedStatus) -> Result<(), ArchiveError> {
    let report_progress = |progress: &ScrubProgress| {
        let status = &mut status.lock().status;
        (status.checked_bytes, status.total_bytes) = (progress.checked_bytes, progress.total_bytes);
    };
    let mut damage = node.history.archive.scrub(report_progress).await?.damage;
    damage.extend(scrub_copies(node).await?);
    let deadline = Instant::now() + REPAIR_TIMEOUT;
    let is_settled = |report: &DamageReport| report.kind == DamageKind::Archive || is_repaired(node, report);
    while !damage.iter().all(is_settled) && Instant::now() < deadline {
        tokio::time::sleep(REPAIR_POLL_INTERVAL).await;
    }
    let describe = |report: DamageReport| DamageInfo {
        repaired: is_repaired(node, &report),
        path: report.path,
        reason: report.reason,
    };
    let mut damage = Vec::from_iter(damage.into_iter().map(describe));
    damage.extend(node.audit.scrub_local_copies().await);
    damage.sort_by_key(|report| report.repaired);
    damage.truncate(MAX_LISTED_DAMAGE);
    status.lock().status.damage = damage;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_fails_if_no_node_was_the_primary_of_a_shard() {
        let create_job = |shard| LocalJob {
            status: NodeJobStatus { finished: true, ..NodeJobStatus::default() },
            decided_shards: Some([ShardId(shard)].into()),
        };
        let has_error = |shards: [u32; 2]| {
            let statuses = report_skipped_shards(shards.map(create_job).into(), [1, 2].map(ShardId).into_iter());
            statuses.iter().any(|status| status.error.is_some())
        };
        assert_eq!([has_error([1, 2]), has_error([1, 1])], [false, true]);
    }

    #[tokio::test]
    async fn job_that_panics_is_finished_with_an_error() {
        let status = SharedStatus::default();
        finish_job(async { panic!("injected by the test") }, &status).await;
        let status = &status.lock().status;
        assert!(status.finished && status.error.as_ref().is_some_and(|error| error.contains("panicked")));
    }
}
