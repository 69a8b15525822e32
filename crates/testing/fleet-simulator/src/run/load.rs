//! The timed part of a run. Partitions report their progress in rounds; the leader watches the
//! servers, decides when each stage ends, and measures the interval that the report describes.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;

use super::worker::Workers;
use crate::SimError;
use crate::audit::violation::Check;
use crate::load_result::{LoadResult, Sample};
use crate::measurements::Progress;
use crate::partition::{Partition, PartitionGroup};
use crate::resources::{DeferredWork, ResourceMeter};
use crate::token_board::Broadcast;
use crate::world::World;

/// Time between rounds of one process alone. It is the resolution of the drain time.
const LOCAL_ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// Time between rounds of several partitions.
const SHARED_ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// Time between requests for the nodes' status.
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
/// Time between progress lines.
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// Tokens that a partition offers to the others per round.
const MAX_SENT_BROADCASTS: usize = 64;
/// Tokens that a partition receives per round, for each that it offers.
const RECEIVED_BROADCASTS_PER_SENT: usize = 4;
/// Under live load the stitcher is never idle. It has caught up with a storm once it is behind by
/// at most this much live traffic.
const STITCHING_LAG_SECONDS: f64 = 3.0;

/// What a sequence of rounds waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Every robot with a working link is connected and has uploaded its history.
    Connect,
    /// The scenario's duration has passed and its storm is drained.
    Load,
    /// Every robot with a working link has had all its events acknowledged.
    Drain,
}

/// Fails once a value has not reached a new minimum for a while.
struct StallDetector {
    lowest: u64,
    since: Instant,
}

impl StallDetector {
    fn new() -> Self {
        Self { lowest: u64::MAX, since: Instant::now() }
    }

    fn is_stalled(&mut self, remaining: u64, world: &World) -> bool {
        if remaining < self.lowest {
            *self = Self { lowest: remaining, since: Instant::now() };
        }
        self.since.elapsed().as_secs_f64() > world.plan.scenario.run.drain_timeout_s
    }
}

/// The leader's state across rounds.
pub struct LoadMonitor<'a> {
    world: &'a World,
    meter: ResourceMeter,
    result: LoadResult,
    stall_detector: StallDetector,
    last_release_ns: i64,
    last_status: Instant,
    last_log: (Instant, u64),
}

impl<'a> LoadMonitor<'a> {
    /// Creates the monitor of the robots of `partition`.
    pub fn new(world: &'a World, partition: Partition, meter: ResourceMeter) -> Self {
        let robots = world.plan.robots.iter().enumerate().filter(|(index, _)| partition.owns(*index));
        let release_times_ns: BTreeSet<i64> = robots.filter_map(|(_, robot)| robot.get_release_time_ns()).collect();
        Self {
            world,
            meter,
            result: LoadResult { storm_start_ns: release_times_ns.first().copied(), ..LoadResult::default() },
            stall_detector: StallDetector::new(),
            last_release_ns: release_times_ns.last().copied().unwrap_or(0),
            last_status: Instant::now(),
            last_log: (Instant::now(), 0),
        }
    }

    /// Runs rounds until `stage` is over, in every partition at once.
    pub async fn run_stage(
        &mut self,
        stage: Stage,
        group: &mut PartitionGroup,
        workers: &mut Workers,
    ) -> Result<(), SimError> {
        let world = self.world;
        self.stall_detector = StallDetector::new();
        let mut rounds =
            tokio::time::interval(if group.is_alone() { LOCAL_ROUND_INTERVAL } else { SHARED_ROUND_INTERVAL });
        rounds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            rounds.tick().await;
            if workers.has_failed() {
                return Err(workers.finish().await.expect_err("a worker ends early only on an error"));
            }
            let broadcasts = if group.is_alone() { Vec::new() } else { sample_broadcasts(world) };
            let compute_replies = async |reports: Vec<(Progress, Vec<(Broadcast, bool)>)>| {
                let is_finished =
                    self.check_progress(stage, reports.iter().map(|(progress, _)| *progress).sum()).await?;
                let all_broadcasts: Vec<_> =
                    reports.iter().flat_map(|(_, broadcasts)| broadcasts.iter().copied()).collect();
                let create_reply = |(_, sent): &(_, Vec<_>)| {
                    let received =
                        all_broadcasts.choose_multiple(&mut rand::rng(), sent.len() * RECEIVED_BROADCASTS_PER_SENT);
                    (is_finished, Vec::from_iter(received.copied()))
                };
                Ok(reports.iter().map(create_reply).collect())
            };
            let (is_finished, received) = group.exchange((workers.get_progress(), broadcasts), compute_replies).await?;
            for (broadcast, is_offline) in received {
                let robot_index = broadcast.id.robot_index as usize;
                if !world.partition.owns(robot_index) {
                    world.board.add_broadcast(broadcast);
                    world.board.set_offline(robot_index, is_offline);
                }
            }
            if is_finished {
                return Ok(());
            }
        }
    }

    /// Waits until the nodes have done all deferred work, and returns the measurements.
    pub async fn finish(mut self) -> LoadResult {
        self.stall_detector = StallDetector::new();
        loop {
            let work = DeferredWork::new(&self.meter.fetch_statuses(true).await);
            // A remote node may be down for good. Its shards then stay under-replicated for a while.
            let is_degraded = !self.meter.is_local() && work.unready_node_count > 0;
            let repair_count =
                if is_degraded { 0 } else { work.under_replicated_event_count + work.unready_node_count as u64 };
            let remaining = work.unprocessed_event_count + repair_count;
            if remaining == 0 {
                break;
            }
            if self.stall_detector.is_stalled(remaining, self.world) {
                self.result.audit.add_violation(
                    Check::Stalled,
                    format_args!("the nodes do not finish their deferred work: {work:?}"),
                );
                break;
            }
            tokio::time::sleep(STATUS_INTERVAL).await;
        }
        self.result
    }

    async fn take_sample(&self, progress: Progress) -> Sample {
        let run_time_ns = self.world.get_run_time_ns();
        Sample { run_time_ns, saved_event_count: progress.saved_event_count, usage: self.meter.measure_usage().await }
    }

    /// Returns whether `stage` is over.
    async fn check_progress(&mut self, stage: Stage, progress: Progress) -> Result<bool, SimError> {
        if self.last_log.0.elapsed() >= PROGRESS_LOG_INTERVAL {
            let rate = (progress.saved_event_count - self.last_log.1) as f64 / self.last_log.0.elapsed().as_secs_f64();
            let Progress { unsaved_event_count, storm_event_count, .. } = progress;
            let backlog_mb = progress.backlog_bytes as f64 / 1e6;
            eprintln!(
                "{stage:?}: {rate:.0} events/s acknowledged, {unsaved_event_count} unsaved, {storm_event_count} of the storm, {backlog_mb:.1} MB in backlogs"
            );
            self.last_log = (Instant::now(), progress.saved_event_count);
            // A remote node's restart is only noticed between two readings.
            self.meter.measure_usage().await;
        }
        let remaining = progress.unsaved_event_count + progress.connecting_robot_count;
        match stage {
            Stage::Load => Ok(self.check_load(progress).await),
            _ if !self.stall_detector.is_stalled(remaining, self.world) => Ok(remaining == 0),
            Stage::Connect => {
                Err(SimError::Stalled(format!("the robots cannot connect or upload their history: {progress:?}")))
            }
            Stage::Drain => {
                self.result
                    .audit
                    .add_violation(Check::Stalled, format_args!("events are never acknowledged: {progress:?}"));
                Ok(true)
            }
        }
    }

    async fn check_load(&mut self, progress: Progress) -> bool {
        let (plan, now_ns) = (&self.world.plan, self.world.get_run_time_ns());
        // The first sample is taken a round early rather than late, so that no work on the storm is left out.
        let start_ns = self
            .result
            .storm_start_ns
            .map_or(plan.warm_up_end_ns, |time_ns| time_ns - SHARED_ROUND_INTERVAL.as_nanos() as i64);
        if self.result.start.is_none() && now_ns >= start_ns {
            self.result.start = Some(self.take_sample(progress).await);
        }
        let mut is_draining = self.result.storm_start_ns.is_some() && self.result.end.is_none();
        if is_draining && now_ns >= self.last_release_ns {
            is_draining = self.check_storm(progress, now_ns).await;
        }
        let has_pending_faults = self.world.has_pending_faults.load(Ordering::Relaxed);
        if now_ns < plan.load_end_ns || has_pending_faults || is_draining && plan.scenario.run.until_drained {
            return false;
        }
        if self.result.end.is_none() {
            self.result.storm_start_ns = None;
            self.result.end = Some(self.take_sample(progress).await);
        }
        self.result.load_end_ns = now_ns;
        self.result.start_true_time_ns = self.world.get_true_time_ns(0);
        true
    }

    /// Returns whether the storm is still draining.
    async fn check_storm(&mut self, progress: Progress, now_ns: i64) -> bool {
        let remaining = if progress.storm_event_count > 0 {
            progress.storm_event_count
        } else {
            if self.result.storm_acknowledged_ns.is_none() {
                self.result.storm_acknowledged_ns = Some(now_ns);
                self.stall_detector = StallDetector::new();
            }
            if self.last_status.elapsed() < STATUS_INTERVAL {
                return true;
            }
            self.last_status = Instant::now();
            let work = DeferredWork::new(&self.meter.fetch_statuses(false).await);
            work.unprocessed_event_count
                .saturating_sub((progress.events_per_second as f64 * STITCHING_LAG_SECONDS) as u64)
        };
        if remaining == 0 {
            self.result.end = Some(self.take_sample(progress).await);
        } else if self.stall_detector.is_stalled(remaining, self.world) {
            let message =
                format_args!("the storm does not drain: {remaining} events are left to acknowledge or stitch");
            self.result.audit.add_violation(Check::Stalled, message);
            self.result.storm_start_ns = None;
        }
        remaining > 0 && self.result.storm_start_ns.is_some()
    }
}

/// Returns the latest token of some of this partition's robots, and whether each is offline.
fn sample_broadcasts(world: &World) -> Vec<(Broadcast, bool)> {
    let own_indexes: Vec<usize> =
        (world.partition.index..world.plan.robots.len()).step_by(world.partition.count).collect();
    let find_latest =
        |&index: &usize| Some((world.board.find_broadcast(index, i64::MAX)?, world.board.is_offline(index)));
    own_indexes.choose_multiple(&mut rand::rng(), MAX_SENT_BROADCASTS).filter_map(find_latest).collect()
}
