//! Bounds the memory and the share of the node that each lane, site and robot can take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use cbb_control_state::ControlState;
use cbb_format::{RobotId, SiteId};
use cbb_protocol::robot::Throttle;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::backlog_scheduler::BacklogScheduler;
use super::overload::OverloadLimits;
use crate::ReplicaOptions;

/// A frame up to this size is read without reserving memory first.
pub(super) const MAX_UNRESERVED_FRAME_BYTES: usize = 16 << 10;
/// The least that a segment counts towards a budget, which bounds the number of segments too.
const MIN_SEGMENT_COST_BYTES: usize = 2 << 10;
/// This many sites can each use their whole share of the memory for backlog frames at once.
const SITE_SHARE_COUNT: usize = 8;
/// Less than one part in this many of the live budget is not a queue.
const LIVE_QUEUE_DIVISOR: usize = 32;
/// The sustained rate of a robot whose chain is forked or whose key is revoked: ten times a typical robot's.
const SUSPECT_BYTES_PER_SECOND: u64 = 256 << 10;
const SUSPECT_BURST: Duration = Duration::from_secs(600);

/// Spaces out bytes at a given rate.
struct Pacer {
    /// When all bytes so far will have been paid for.
    paid_until: Instant,
}

impl Pacer {
    fn new() -> Self {
        Self { paid_until: Instant::now() }
    }

    fn get_debt(&self) -> Duration {
        self.paid_until.saturating_duration_since(Instant::now())
    }

    fn charge(&mut self, length: usize, bytes_per_second: u64) {
        let cost = Duration::from_secs_f64(length as f64 / bytes_per_second.max(1) as f64);
        self.paid_until = self.paid_until.max(Instant::now()) + cost;
    }
}

/// A pool of memory for frames. Waiters are served in arrival order, so connections share it equally.
#[derive(Clone)]
pub(super) struct Budget {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

impl Budget {
    fn new(capacity: usize) -> Self {
        Self { semaphore: Arc::new(Semaphore::new(capacity)), capacity }
    }

    /// Whether more than half of the budget is in use.
    fn is_busy(&self) -> bool {
        self.semaphore.available_permits() < self.capacity / 2
    }

    pub async fn reserve(&self, length: usize) -> OwnedSemaphorePermit {
        let cost = get_cost(length).min(self.capacity) as u32;
        self.semaphore.clone().acquire_many_owned(cost).await.expect("the semaphore is never closed")
    }
}

pub(super) fn get_cost(length: usize) -> usize {
    length.max(MIN_SEGMENT_COST_BYTES)
}

/// What became of live segments during some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LiveProgress {
    /// The lowest time from arrival to acknowledgement, if any segment was answered.
    pub min_latency: Option<Duration>,
    pub released_bytes: u64,
    pub refused_bytes: u64,
}

pub(super) struct Admission {
    /// Backlog that is being verified or written.
    pub backlog: Budget,
    /// Backlog frames from their first byte on. A slow link holds this, and not `backlog`.
    backlog_frames: Budget,
    /// Each site's share of `backlog_frames`. It also limits what the site can queue for `backlog`,
    /// so busy sites get equal throughput however many robots each has.
    site_shares: Mutex<BTreeMap<Option<SiteId>, Budget>>,
    /// Backlog that an investigation waits for.
    pub prioritized: Budget,
    /// Live frames above [`MAX_UNRESERVED_FRAME_BYTES`].
    pub large_live: Budget,
    pub backlog_scheduler: Mutex<BacklogScheduler>,
    live_budget_bytes: usize,
    live_bytes: AtomicUsize,
    live_progress: Mutex<LiveProgress>,
    overload_limits: Mutex<Option<OverloadLimits>>,
    site_pacers: Mutex<BTreeMap<SiteId, Pacer>>,
    suspect_pacers: Mutex<BTreeMap<RobotId, Pacer>>,
}

impl Admission {
    pub fn new(options: &ReplicaOptions) -> Self {
        Self {
            backlog: Budget::new(options.backlog_budget_bytes),
            backlog_frames: Budget::new(options.backlog_budget_bytes / 2 * SITE_SHARE_COUNT),
            site_shares: Mutex::default(),
            prioritized: Budget::new(options.backlog_budget_bytes / 2),
            large_live: Budget::new(options.live_budget_bytes * 2),
            live_budget_bytes: options.live_budget_bytes,
            backlog_scheduler: Mutex::new(BacklogScheduler::new(options.backlog_budget_bytes)),
            live_bytes: AtomicUsize::new(0),
            live_progress: Mutex::default(),
            overload_limits: Mutex::default(),
            site_pacers: Mutex::default(),
            suspect_pacers: Mutex::default(),
        }
    }

    /// Admits a live segment of a connection that has `connection_bytes` in progress. Past the
    /// budget only connections within an equal share are admitted, and past twice the budget none.
    /// Overload shrinks the budget, except for a segment that `is_expedited`.
    pub fn admit_live(
        &self,
        length: usize,
        is_expedited: bool,
        connection_bytes: usize,
        connection_count: usize,
    ) -> bool {
        let (total_bytes, mut budget) = (self.live_bytes.load(Ordering::Relaxed), self.live_budget_bytes);
        if !is_expedited
            && self.has_live_queue()
            && let Some(limits) = *self.overload_limits.lock()
        {
            budget = limits.live_budget_bytes.clamp(budget / LIVE_QUEUE_DIVISOR, budget);
        }
        let is_admitted =
            total_bytes < budget || (total_bytes < 2 * budget && connection_bytes <= budget / connection_count.max(1));
        if is_admitted {
            self.live_bytes.fetch_add(get_cost(length), Ordering::Relaxed);
        } else {
            self.live_progress.lock().refused_bytes += get_cost(length) as u64;
        }
        is_admitted
    }

    /// Releases answered live segments of these `lengths`, the first of which took `latency`.
    pub fn release_live(&self, lengths: impl Iterator<Item = usize>, latency: Duration) {
        let cost = lengths.map(get_cost).sum();
        self.live_bytes.fetch_sub(cost, Ordering::Relaxed);
        let LiveProgress { min_latency, released_bytes, .. } = &mut *self.live_progress.lock();
        *min_latency = Some(min_latency.map_or(latency, |other| other.min(latency)));
        *released_bytes += cost as u64;
    }

    /// Returns the progress since the last call.
    pub fn take_live_progress(&self) -> LiveProgress {
        std::mem::take(&mut self.live_progress.lock())
    }

    pub fn has_live_queue(&self) -> bool {
        self.live_bytes.load(Ordering::Relaxed) >= self.live_budget_bytes / LIVE_QUEUE_DIVISOR
    }

    /// Returns the previous limits.
    pub fn replace_overload_limits(&self, limits: Option<OverloadLimits>) -> Option<OverloadLimits> {
        std::mem::replace(&mut self.overload_limits.lock(), limits)
    }

    pub fn get_throttle(&self) -> Option<Throttle> {
        self.overload_limits.lock().map(|limits| limits.throttle)
    }

    fn get_site_share(&self, site: Option<SiteId>) -> Budget {
        let create_share = || Budget::new(self.backlog_frames.capacity / SITE_SHARE_COUNT);
        self.site_shares.lock().entry(site).or_insert_with(create_share).clone()
    }

    /// Waits until `site` may receive a backlog frame of `length` bytes.
    pub async fn reserve_backlog_frame(&self, site: Option<SiteId>, length: usize) -> Vec<OwnedSemaphorePermit> {
        vec![self.get_site_share(site).reserve(length).await, self.backlog_frames.reserve(length).await]
    }

    /// Whether the node may be the reason that the backlog of a robot of `site` does not arrive.
    pub fn is_backlog_busy(&self, site: Option<SiteId>) -> bool {
        self.backlog.is_busy()
            || self.backlog_frames.is_busy()
            || self.get_site_share(site).is_busy()
            || self.backlog_scheduler.lock().has_waiting_session()
    }

    /// Charges backlog to the budget of the robot's site, which the site's nodes share equally.
    /// Returns how long the connection must wait before it reads these bytes.
    pub fn charge_site(&self, state: &ControlState, robot: RobotId, length: usize) -> Option<Duration> {
        let site = state.sites.get(state.robots.get(robot)?.get_site()?)?;
        let site_rate = site.backlog_bytes_per_second?;
        let nodes: std::collections::BTreeSet<_> =
            state.shards.iter_site(site.id).flat_map(|shard| shard.replicas).collect();
        let mut pacers = self.site_pacers.lock();
        let pacer = pacers.entry(site.id).or_insert_with(Pacer::new);
        let delay = pacer.get_debt();
        pacer.charge(length, site_rate / nodes.len().max(1) as u64);
        Some(delay)
    }

    /// Charges a segment to the quota of a forked or revoked robot. Returns false if it is used up.
    pub fn charge_suspect(&self, robot: RobotId, length: usize) -> bool {
        let mut pacers = self.suspect_pacers.lock();
        let pacer = pacers.entry(robot).or_insert_with(Pacer::new);
        let has_quota = pacer.get_debt() < SUSPECT_BURST;
        if has_quota {
            pacer.charge(length, SUSPECT_BYTES_PER_SECOND);
        }
        has_quota
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_connections_above_their_share_before_the_others() {
        let admission =
            Admission::new(&ReplicaOptions { live_budget_bytes: 100_000, ..ReplicaOptions::new("".into()) });
        assert!(admission.admit_live(100_000, false, 0, 10));
        assert!(!admission.admit_live(3000, false, 100_000, 10));
        assert!(admission.admit_live(100_000, false, 10_000, 10));
        assert!(!admission.admit_live(3000, true, 0, 10));
        admission.release_live([100_000].into_iter(), Duration::ZERO);
        assert!(admission.admit_live(3000, false, 0, 10));
    }

    #[test]
    fn admits_expedited_segments_beyond_the_budget_of_an_overloaded_node() {
        let admission = Admission::new(&ReplicaOptions::new("".into()));
        let throttle = Throttle { interval_ms: 1000, batch_bytes: 100_000.try_into().unwrap() };
        admission.replace_overload_limits(Some(OverloadLimits { throttle, live_budget_bytes: 1 << 20 }));
        assert!(admission.admit_live(2 << 20, false, 0, 10));
        assert_eq!([false, true].map(|is_expedited| admission.admit_live(3000, is_expedited, 0, 10)), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn busy_sites_get_equal_throughput_beside_a_stalled_one() {
        const FRAME_BYTES: usize = 100_000;
        let options = ReplicaOptions { backlog_budget_bytes: 8 * FRAME_BYTES, ..ReplicaOptions::new("".into()) };
        let (admission, disk) = (Admission::new(&options), tokio::sync::Mutex::new([0_u32; 3]));
        let upload_frames = async |(site, transfer_ms): (u32, u64)| loop {
            let _frame_permits = admission.reserve_backlog_frame(Some(SiteId(site)), FRAME_BYTES).await;
            tokio::time::sleep(Duration::from_millis(transfer_ms)).await;
            let _permit = admission.backlog.reserve(FRAME_BYTES).await;
            let mut frame_counts = disk.lock().await;
            tokio::time::sleep(Duration::from_millis(10)).await;
            frame_counts[site as usize] += 1;
        };
        let robots = [vec![(0, 60_000); 100], vec![(1, 1); 100], vec![(2, 1); 5]].concat();
        let uploads = futures::future::join_all(robots.into_iter().map(upload_frames));
        let _: Result<Vec<()>, _> = tokio::time::timeout(Duration::from_secs(10), uploads).await;
        let [_, large_site_count, small_site_count] = *disk.lock().await;
        assert!(large_site_count.min(small_site_count) >= 490, "{large_site_count} and {small_site_count} frames");
    }

    #[tokio::test(start_paused = true)]
    async fn suspect_quota_refills_with_time() {
        let admission = Admission::new(&ReplicaOptions::new("".into()));
        assert!(admission.charge_suspect(RobotId(1), 160 << 20));
        assert!(!admission.charge_suspect(RobotId(1), 1));
        assert!(admission.charge_suspect(RobotId(2), 1));
        tokio::time::advance(Duration::from_secs(41)).await;
        assert!(admission.charge_suspect(RobotId(1), 1));
    }
}
