//! The coordinator's side of a scan: divides each robot's entries among its replicas, and merges their results.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::Robot;
use cbb_convert::ScanColumns;
use cbb_evidence::{Reason, RobotRecord, SiteScope, Window};
use cbb_format::{NodeId, RobotId, SequenceRange};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::Instant;

use super::best_matches::BestMatches;
use super::candidates::advance_past;
use super::coverage::{CoverageCheck, ScanCoverage};
use super::messages::{Reduction, ScanStep, ScanTask, TaskResult};
use super::ranges::{ListScanRanges, ScannedRobot, create_tasks};
use super::step::MAX_RUNNING_STEPS;
use crate::evaluation::session::QuerySession;
use crate::matching::count::{CountField, CountTable};
use crate::matching::field_statistics::FieldStatistics;
use crate::matching::filter::SiteFilter;
use crate::scan::coverage::RobotScan;
use crate::{QueryError, ScopedEngine};

/// The groups that one scan works on at once, for each node that holds some of them.
const CONCURRENT_GROUPS_PER_NODE: usize = 4;
/// The most tasks and the estimated size of one step.
const STEP_TASK_COUNT: usize = 16;
const STEP_BYTES: u64 = 8 << 20;
/// A search with a limit first reads this much of each task, which often shows that it needs no more.
const FIRST_RANKED_TASK_BYTES: u64 = 8 << 10;
const RANKED_GROWTH_FACTOR: u64 = 8;
/// The most steps of one scan that can hold rows in the coordinator's memory.
const MAX_ROW_STEPS: usize = 32;
/// How long a step is awaited before another replica runs it too: a minimum, and a part that follows its size.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
const FULL_STEP_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Overestimates the size of a usual entry. It bounds the size of a step whose tasks have few entries.
const HEDGE_ENTRY_BYTES: u64 = 1 << 10;
/// The timeout of a step, as a multiple of the timeout of one call. A step can wait in a queue and make several calls.
const STEP_TIMEOUT_FACTOR: u32 = 3;
/// A scan for rows cannot start again, so it repeats the lookups of one group this often.
const MAX_LOOKUP_ATTEMPTS: usize = 4;

/// What a scan makes of its matches.
pub(crate) enum ScanTarget<'a> {
    /// Keeps the first ones.
    Matches(BestMatches),
    Counts(&'a [CountField]),
    /// Sends the message of each record batch. `engine` provides a later control state once a shard has moved.
    Rows {
        columns: &'a ScanColumns,
        sender: mpsc::Sender<Bytes>,
        engine: &'a ScopedEngine,
    },
}

/// What a scan has found.
#[derive(Default)]
pub(crate) struct ScanOutcome {
    pub(crate) best: BestMatches,
    pub(crate) counts: CountTable,
    pub(crate) field_statistics: FieldStatistics,
    /// By robot name: why matches may be missing.
    pub(crate) reasons: BTreeMap<String, Reason>,
    /// The other robots that are not covered, because they were suspended. They are sorted.
    pub(crate) suspended_robots: Vec<String>,
    /// The robots for which a step has stated [`TaskResult::has_unlocated_event`].
    pub(crate) unlocated_robots: BTreeSet<String>,
    /// By robot name: what a table's rows lack. [`RobotScan::reason`] is not set.
    pub(super) robot_scans: BTreeMap<String, RobotScan>,
    pub(crate) is_timed_out: bool,
    /// Whether any selected robot was in a searched site during its window.
    pub(crate) has_robots: bool,
    /// The scanned part of each group, from 0 to 1.
    fractions: Vec<f64>,
}

/// The index of a searched site, and the start and the end of a stay in it.
type Period = (usize, i64, i64);

/// The robots of one shard that spent the same periods in the searched sites.
struct Group {
    index: usize,
    /// As [`ScanStep::sites`] and [`ScanStep::periods`].
    sites: Vec<SiteFilter>,
    periods: Vec<(usize, Window)>,
    robots: BTreeMap<RobotId, Arc<Robot>>,
    total_count: AtomicU64,
    scanned_count: AtomicU64,
    /// The robots whose coverage is decided again after their scan.
    changed_robots: Mutex<BTreeSet<RobotId>>,
}

/// What the groups of one scan share.
struct Coordinator<'a> {
    session: &'a QuerySession,
    target: ScanTarget<'a>,
    /// As [`ScanStep::state_version`].
    state_version: u64,
    coverage: ScanCoverage,
    progress: &'a watch::Sender<u8>,
    /// One permit for each batch of tasks that is being scanned.
    permits: Semaphore,
    outcome: Mutex<ScanOutcome>,
}

impl QuerySession {
    /// Scans `sites` until `deadline`. `progress` receives the scanned part in percent.
    pub(crate) async fn scan_sites(
        &self,
        sites: &[SiteFilter],
        mut target: ScanTarget<'_>,
        deadline: Option<Instant>,
        progress: &watch::Sender<u8>,
    ) -> Result<ScanOutcome, QueryError> {
        let groups = self.list_groups(sites)?;
        let mut outcome =
            ScanOutcome { has_robots: !groups.is_empty(), fractions: vec![0.0; groups.len()], ..Default::default() };
        let shards = groups
            .iter()
            .flat_map(|group| group.robots.values())
            .filter_map(|robot| self.state.shards.get(robot.shard));
        let node_count = BTreeSet::from_iter(shards.flat_map(|shard| shard.list_nodes())).len().max(1);
        let mut permit_count = MAX_RUNNING_STEPS * node_count;
        match &mut target {
            ScanTarget::Matches(best) => outcome.best = BestMatches::new(best.limit, best.is_newest_first),
            ScanTarget::Rows { .. } => permit_count = permit_count.min(MAX_ROW_STEPS),
            ScanTarget::Counts(_) => {}
        }
        let (coverage, permits) = (ScanCoverage::new(deadline), Semaphore::new(permit_count));
        let state_version = self.shards.cluster.control.find_answer_version(&self.state);
        let coordinator =
            Coordinator { session: self, target, state_version, coverage, progress, permits, outcome: outcome.into() };
        progress.send_modify(|_| ());
        let scans = futures::stream::iter(Vec::from_iter(groups.iter().map(|group| coordinator.scan_group(group))));
        scans.buffer_unordered(CONCURRENT_GROUPS_PER_NODE * node_count).try_collect::<()>().await?;
        let (reasons, suspended_robots, is_timed_out) = coordinator.coverage.finish();
        Ok(ScanOutcome { reasons, suspended_robots, is_timed_out, ..coordinator.outcome.into_inner() })
    }

    fn list_groups(&self, sites: &[SiteFilter]) -> Result<Vec<Group>, QueryError> {
        let mut robots = BTreeMap::<RobotId, (Arc<Robot>, Vec<_>)>::new();
        for site in sites {
            let (id, scope) = (self.find_permitted_site(&site.name)?.id, SiteScope::Sites([site.name.clone()].into()));
            for robot in self.state.robots.iter_site(id) {
                if robot.can_have_events_in(id, site.window.from, site.window.to) && site.accepts_robot(&robot.name) {
                    for Window { from, to } in
                        scope.list_windows(&RobotRecord::from_placements(&self.state, robot), site.window)
                    {
                        robots
                            .entry(robot.id)
                            .or_insert_with(|| (robot.clone(), Vec::new()))
                            .1
                            .push((site.index, from, to));
                    }
                }
            }
        }
        let mut groups = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (id, (robot, periods)) in robots {
            groups.entry((periods, robot.shard)).or_default().insert(id, robot);
        }
        let create_group = |(index, ((periods, _), robots)): (usize, ((Vec<Period>, _), _))| {
            let mut site_indexes = Vec::from_iter(periods.iter().map(|(site_index, ..)| *site_index));
            site_indexes.dedup();
            let convert_period =
                |(site, from, to)| (site_indexes.partition_point(|other| *other < site), Window { from, to });
            let (total_count, scanned_count, changed_robots) = Default::default();
            let sites = site_indexes.iter().map(|&site_index| sites[site_index].clone()).collect();
            let periods = periods.into_iter().map(convert_period).collect();
            Group { index, sites, periods, robots, total_count, scanned_count, changed_robots }
        };
        Ok(groups.into_iter().enumerate().map(create_group).collect())
    }
}

impl Coordinator<'_> {
    async fn scan_group(&self, group: &Group) -> Result<(), QueryError> {
        let batches = self.retry_lookup(|session| async move { self.plan_batches(&session, group).await }).await?;
        try_join_all(Vec::from_iter(batches.into_iter().map(|(nodes, tasks)| self.scan_batch(group, nodes, tasks))))
            .await?;
        let ids = &std::mem::take(&mut *group.changed_robots.lock());
        if !ids.is_empty() {
            let check_again = |session: QuerySession| async move {
                let robots = Vec::from_iter(ids.iter().filter_map(|id| session.state.robots.get(*id).cloned()));
                for check in self.list_coverage_checks(&session, group) {
                    check.assess_robots(&robots).await?;
                    check.evaluate_end(&robots).await?;
                }
                Ok(())
            };
            self.retry_lookup(check_again).await?;
        }
        self.report_progress(group, 1.0);
        Ok(())
    }

    /// Runs `lookup`. For rows, it runs again on a later control state if it fails. The engine repeats any other scan whole.
    async fn retry_lookup<T, F>(&self, lookup: impl Fn(QuerySession) -> F) -> Result<T, QueryError>
    where
        F: Future<Output = Result<T, QueryError>>,
    {
        let ScanTarget::Rows { engine, .. } = self.target else { return lookup(self.session.clone()).await };
        for _ in 1..MAX_LOOKUP_ATTEMPTS {
            match lookup(engine.create_session(self.session.is_state_confirmed, false)).await {
                Ok(output) => return Ok(output),
                Err(error) => tracing::debug!(%error, "repeating a lookup of a scan"),
            }
        }
        lookup(engine.create_session(self.session.is_state_confirmed, true)).await
    }

    fn list_coverage_checks<'a>(&'a self, session: &'a QuerySession, group: &'a Group) -> Vec<CoverageCheck<'a>> {
        let needs_payloads = group.sites[0].filter.needs_payload()
            || matches!(self.target, ScanTarget::Rows { columns, .. } if columns.has_payload || columns.is_table);
        let create_check = |&(site_index, window): &(usize, Window)| CoverageCheck {
            session,
            coverage: &self.coverage,
            site: &group.sites[site_index],
            window,
            needs_payloads,
        };
        group.periods.iter().map(create_check).collect()
    }

    /// Decides the coverage of `group`. Returns its tasks in batches, each with the order in which to ask the replicas.
    async fn plan_batches(
        &self,
        session: &QuerySession,
        group: &Group,
    ) -> Result<Vec<(Vec<NodeId>, Vec<ScanTask>)>, QueryError> {
        let robots = Vec::from_iter(group.robots.keys().filter_map(|id| session.state.robots.get(*id).cloned()));
        // Entries that arrive between the two steps must not count as covered without being scanned.
        for check in self.list_coverage_checks(session, group) {
            check.assess_robots(&robots).await?;
        }
        let mut batches = Vec::new();
        for (shard, robots) in session.shards.group_by_shard(robots.into_iter().map(|robot| (robot, ()))) {
            let mut views = Vec::new();
            for &(site_index, window) in &group.periods {
                let clock_error_bound_ns = group.sites[site_index].clock_error_bound_ns;
                let scanned_robots = robots.iter().map(|(robot, ())| ScannedRobot::new(robot)).collect();
                let request = ListScanRanges { window, clock_error_bound_ns, robots: scanned_robots };
                let quorum = session.shards.read_quorum(shard, request).await?;
                for (robot, ()) in robots.iter().filter(|_| !quorum.is_quorum) {
                    self.coverage.add_reason(&robot.name, Reason::ReplicasUnavailable);
                }
                views.extend(quorum.replies.into_iter().flat_map(|(_, views)| views));
            }
            let (tasks, mut nodes) = (create_tasks(views), Vec::from_iter(shard.list_nodes()));
            session.shards.cluster.sort_by_preference(&mut nodes);
            let ranks = Vec::from_iter(nodes.iter().map(|node| session.shards.cluster.rank_responsiveness(*node)));
            let responsive_count = ranks.iter().take_while(|rank| **rank == ranks[0]).count();
            let batch_count = tasks.len().div_ceil(STEP_TASK_COUNT).next_multiple_of(responsive_count).min(tasks.len());
            for batch_index in 0..batch_count {
                let mut nodes = nodes.clone();
                nodes[..responsive_count].rotate_left((group.index + batch_index) % responsive_count);
                batches.push((nodes, Vec::from_iter(tasks.iter().skip(batch_index).step_by(batch_count).cloned())));
            }
        }
        group.total_count.store(batches.iter().map(|(_, tasks)| count_entries(tasks)).sum(), Ordering::Relaxed);
        Ok(batches)
    }

    /// Scans `tasks` on the first of `nodes` that answers, and what that replica refuses on the next.
    async fn scan_batch(&self, group: &Group, nodes: Vec<NodeId>, mut tasks: Vec<ScanTask>) -> Result<(), QueryError> {
        let (_permit, mut remaining_nodes) = (self.permits.acquire().await, nodes.clone());
        while !tasks.is_empty() && !remaining_nodes.is_empty() {
            tasks = self.run_steps(group, &mut remaining_nodes, tasks, true).await?;
        }
        // The replicas hold different branches of a fork, or none holds a whole task.
        group.changed_robots.lock().extend(tasks.iter().map(|task| task.stream.robot));
        for task in self.run_steps(group, &mut nodes.clone(), tasks, false).await? {
            self.coverage.add_reason(&group.robots[&task.stream.robot].name, Reason::ReplicasUnavailable);
        }
        Ok(())
    }

    /// Runs steps until `tasks` end. Returns the tasks that were not served, and removes from `nodes` a replica that did not serve them.
    async fn run_steps(
        &self,
        group: &Group,
        nodes: &mut Vec<NodeId>,
        mut tasks: Vec<ScanTask>,
        uses_index: bool,
    ) -> Result<Vec<ScanTask>, QueryError> {
        let (mut refused_tasks, mut refusing_node) = (Vec::new(), None);
        let mut max_task_bytes =
            if matches!(self.target, ScanTarget::Matches(_)) { FIRST_RANKED_TASK_BYTES } else { STEP_BYTES };
        while !tasks.is_empty() && !self.coverage.check_timeout() {
            let step = ScanStep {
                state_version: self.state_version,
                is_state_confirmed: self.session.is_state_confirmed,
                user: self.session.shards.user,
                sites: group.sites.clone(),
                periods: group.periods.clone(),
                reduction: self.get_reduction(),
                max_task_bytes: max_task_bytes.min(STEP_BYTES / tasks.len() as u64),
                tasks: std::mem::take(&mut tasks),
                uses_index,
            };
            let Some((node, (results, rows))) = self.call_replicas(nodes, &step).await else {
                nodes.clear();
                return Ok([refused_tasks, step.tasks].concat());
            };
            nodes.sort_by_key(|other| *other != node);
            if let ScanTarget::Rows { sender, .. } = &self.target
                && !rows.is_empty()
            {
                sender.send(rows).await.map_err(|_| QueryError::Unavailable("the reader has left".into()))?;
            }
            for (task, result) in step.tasks.iter().zip(results) {
                let has_unlocated_event = task.has_unlocated_event || result.has_unlocated_event;
                if result.is_refused {
                    refusing_node = Some(node);
                    refused_tasks.push(task.clone());
                } else if let Some(sequences) = self.add_result(group, &step, task, result)? {
                    tasks.push(ScanTask { sequences, has_unlocated_event, ..task.clone() });
                }
            }
            max_task_bytes = (max_task_bytes * RANKED_GROWTH_FACTOR).min(STEP_BYTES);
        }
        nodes.retain(|node| Some(*node) != refusing_node);
        Ok(refused_tasks)
    }

    fn get_reduction(&self) -> Reduction {
        match &self.target {
            ScanTarget::Matches(best) => Reduction::Rank {
                is_newest_first: best.is_newest_first,
                max_rank: self.outcome.lock().best.get_max_rank(),
            },
            ScanTarget::Counts(fields) => Reduction::Count(fields.to_vec()),
            ScanTarget::Rows { columns, .. } => Reduction::Rows((*columns).clone()),
        }
    }

    async fn call_replicas(&self, nodes: &[NodeId], step: &ScanStep) -> Option<(NodeId, (Vec<TaskResult>, Bytes))> {
        let cluster = &self.session.shards.cluster;
        let call = |node| async move {
            let timeout = STEP_TIMEOUT_FACTOR * cluster.get_call_timeout(node);
            let cause = match cluster.mesh.call_with_attachment(node, step, Vec::new(), timeout).await {
                Ok((Ok(results), rows)) if results.len() == step.tasks.len() => return Some((results, rows)),
                Ok((result, _)) => result.err().unwrap_or_default(),
                Err(error) => error.to_string(),
            };
            tracing::debug!(%node, cause, "replica did not run a step of a scan");
            None
        };
        let estimate_bytes =
            |task: &ScanTask| task.sequences.get_count().saturating_mul(HEDGE_ENTRY_BYTES).min(step.max_task_bytes);
        let byte_count: u64 = step.tasks.iter().map(estimate_bytes).sum();
        let hedge_delay = MIN_HEDGE_DELAY + FULL_STEP_HEDGE_DELAY.mul_f64(byte_count as f64 / STEP_BYTES as f64);
        cluster.mesh.get_late_nodes().collect_replies(nodes, 1, hedge_delay, call, |_| true).await.pop()
    }

    /// Adds the `result` of `task` to the outcome, and returns the sequences that are still needed.
    fn add_result(
        &self,
        group: &Group,
        step: &ScanStep,
        task: &ScanTask,
        result: TaskResult,
    ) -> Result<Option<SequenceRange>, QueryError> {
        let (robot, mut remainder) = (&group.robots[&task.stream.robot], result.remainder);
        result.reason.into_iter().for_each(|reason| self.coverage.add_reason(&robot.name, reason));
        group.changed_robots.lock().extend(result.has_tombstones.then_some(robot.id));
        // Without an index, each further step would wait for the same failure.
        remainder.take_if(|_| !step.uses_index && result.reason == Some(Reason::ReplicasUnavailable));
        let mut outcome = self.outcome.lock();
        let count_fields = if let ScanTarget::Counts(fields) = self.target { fields } else { &[] };
        for (site, statistics) in group.sites.iter().zip(result.partial_counts) {
            outcome.counts.add_counts(count_fields, &site.name, &robot.name, statistics)?;
        }
        outcome.unlocated_robots.extend(result.has_unlocated_event.then(|| robot.name.clone()));
        outcome.field_statistics.add_counts(&result.field_statistics);
        if result.is_provisional || result.field_statistics.has_unread_payloads() {
            let scan = outcome.robot_scans.entry(robot.name.clone()).or_default();
            scan.is_provisional |= result.is_provisional;
            scan.has_unread_payloads |= result.field_statistics.has_unread_payloads();
        }
        outcome.best.add_matches(result.matches, result.min_skipped_hlc);
        if let Some(end) = outcome.best.get_stream_end(&task.stream) {
            remainder =
                remainder.and_then(|rest| advance_past(rest, SequenceRange::new(end, end), !step.is_descending()));
        }
        drop(outcome);
        let count = task.sequences.get_count() - remainder.map_or(0, |range| range.get_count());
        let scanned_count = group.scanned_count.fetch_add(count, Ordering::Relaxed) + count;
        self.report_progress(group, scanned_count as f64 / group.total_count.load(Ordering::Relaxed) as f64);
        Ok(remainder)
    }

    fn report_progress(&self, group: &Group, fraction: f64) {
        let fractions = &mut self.outcome.lock().fractions;
        fractions[group.index] = fraction;
        let percent = (100.0 * fractions.iter().sum::<f64>() / fractions.len() as f64) as u8;
        self.progress.send_if_modified(|sent| std::mem::replace(sent, percent.max(*sent)) < percent);
    }
}

fn count_entries(tasks: &[ScanTask]) -> u64 {
    tasks.iter().map(|task| task.sequences.get_count()).sum()
}
