//! Admits live segments, so that busy sites get equal shares of a node that cannot serve them all.
//!
//! Past its budget the node throttles: segments wait for their turn before any work is spent on them, and a robot
//! sends its next batch only after the answer. Most of a small segment's cost is per segment, so the longer the
//! wait, the larger and cheaper the batches, and the node never idles. journal/overload.md has the measurements.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::Duration;

use cbb_format::SiteId;
use cbb_platform::{FairPool, Permit, WorkClass};
use cbb_protocol::robot::Throttle;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{get_cost, get_flow};

/// The budget never shrinks below one part in this many of its maximum, so that a burst starts no throttle.
pub(super) const MIN_BUDGET_DIVISOR: usize = 16;
/// The same while the node throttles. A slow node's work in progress must not outlast the timeouts.
const MIN_THROTTLED_BUDGET_DIVISOR: usize = 128;
/// Expedited segments may use this many budgets, and at most two of the largest.
const EXPEDITED_BUDGET_FACTOR: usize = 32;
/// A larger segment takes no more of the budget than this. The pool of frames bounds its memory.
const MAX_SEGMENT_COST_BYTES: usize = 128 << 10;
/// The throttle ends after this many ticks without a wait.
const THROTTLE_TICK_COUNT: u32 = 20;
/// The part of a site's service that is remembered from one tick to the next, which gives about 2 s.
const SERVICE_DECAY: f64 = 0.95;
/// The bounds of a throttled batch. A smaller one would cost much more per event.
const MIN_BATCH_BYTES: usize = 96 << 10;
const MAX_BATCH_BYTES: usize = 2 << 20;
/// The batches of all connections of one site. Past its memory for frames, urgent segments would wait behind them.
const MAX_SITE_BYTES: usize = 28 << 20;
const MIN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// A waiting segment is refused if its site has had no turn for this long. While the queue moves, it would only return.
const STALL_TIMEOUT: Duration = Duration::from_secs(25);
/// Periodic work waits at most this long for the end of a throttle.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(10);
const YIELD_CHECK_INTERVAL: Duration = Duration::from_millis(250);

fn get_live_cost(length: usize) -> usize {
    get_cost(length).min(MAX_SEGMENT_COST_BYTES)
}

/// What became of live segments during some time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LiveProgress {
    /// The lowest time from arrival to acknowledgement, if any segment was answered.
    pub min_latency: Option<Duration>,
    pub max_latency: Duration,
    pub released_bytes: u64,
}

#[derive(Default)]
struct Site {
    /// The bytes that recently had their turn.
    service: f64,
    last_wait: Duration,
    turn_count: u64,
    connection_count: usize,
}

impl Site {
    /// Returns an equal share of the site's service, so that a batch from each robot takes a second or two.
    fn get_batch_bytes(&self) -> usize {
        let count = self.connection_count.max(1);
        (self.service as usize / count).clamp(MIN_BATCH_BYTES.min(MAX_SITE_BYTES / count), MAX_BATCH_BYTES)
    }
}

/// Counts one live connection of a site until it is dropped.
pub(crate) struct LiveConnection(Option<SiteId>, Arc<Mutex<Site>>);

impl Drop for LiveConnection {
    fn drop(&mut self) {
        self.1.lock().connection_count -= 1;
    }
}

pub(crate) struct LiveAdmission {
    max_budget_bytes: usize,
    budget_bytes: AtomicUsize,
    admitted_bytes: AtomicUsize,
    /// The ticks for which the throttle still lasts.
    throttle_tick_count: AtomicU32,
    /// The budget while the node throttles.
    turns: FairPool,
    progress: Mutex<LiveProgress>,
    sites: Mutex<BTreeMap<Option<SiteId>, Arc<Mutex<Site>>>>,
}

impl LiveAdmission {
    pub fn new(max_budget_bytes: usize) -> Self {
        Self {
            max_budget_bytes,
            budget_bytes: max_budget_bytes.into(),
            admitted_bytes: 0.into(),
            throttle_tick_count: 0.into(),
            turns: FairPool::new(max_budget_bytes),
            progress: Mutex::default(),
            sites: Mutex::default(),
        }
    }

    pub fn add_connection(&self, site_id: Option<SiteId>) -> LiveConnection {
        let site = self.sites.lock().entry(site_id).or_default().clone();
        site.lock().connection_count += 1;
        LiveConnection(site_id, site)
    }

    pub fn is_throttling(&self) -> bool {
        self.throttle_tick_count.load(Relaxed) > 0
    }

    /// Waits while the node throttles, for at most [`MAX_YIELD_DURATION`].
    pub async fn yield_to_live_segments(&self) {
        let deadline = Instant::now() + MAX_YIELD_DURATION;
        while self.is_throttling() && Instant::now() < deadline {
            tokio::time::sleep(YIELD_CHECK_INTERVAL).await;
        }
    }

    pub(super) fn extend_throttle(&self) {
        self.throttle_tick_count.store(THROTTLE_TICK_COUNT, Relaxed);
    }

    /// Returns the limit of `connection`. Its interval paces the robots that do not wait for their answers.
    pub fn get_throttle(&self, connection: &LiveConnection) -> Option<Throttle> {
        let site = self.is_throttling().then(|| connection.1.lock())?;
        let interval_ms = (site.last_wait / 2).clamp(MIN_INTERVAL, MAX_INTERVAL).as_millis() as u16;
        Some(Throttle { interval_ms, batch_bytes: NonZeroU32::new(site.get_batch_bytes() as u32)? })
    }

    /// Admits a segment that need not wait. An expedited one may exceed the budget, and passes the queue.
    pub fn admit_at_once(&self, length: usize, is_expedited: bool) -> bool {
        let budget_bytes = self.budget_bytes.load(Relaxed);
        let is_admitted = match is_expedited {
            true => self.get_admitted_bytes() < (EXPEDITED_BUDGET_FACTOR * budget_bytes).min(2 * self.max_budget_bytes),
            false => !self.is_throttling() && self.get_admitted_bytes() < budget_bytes,
        };
        if is_admitted {
            self.admitted_bytes.fetch_add(get_live_cost(length), Relaxed);
        } else if !self.is_throttling() {
            self.extend_throttle();
        }
        is_admitted
    }

    /// Admits a segment in its site's turn, unless its connection, which has `connection_bytes` in progress,
    /// ignores the throttle, or the queue has stalled.
    pub fn admit_in_turn(
        self: &Arc<Self>,
        connection: &LiveConnection,
        length: usize,
        connection_bytes: usize,
    ) -> impl Future<Output = Option<Permit>> + use<> {
        let (admission, site, start) = (self.clone(), connection.1.clone(), Instant::now());
        let (flow, cost) = (get_flow(WorkClass::Live, connection.0), get_live_cost(length));
        async move {
            (connection_bytes <= 2 * site.lock().get_batch_bytes()).then_some(())?;
            let mut turn = std::pin::pin!(admission.turns.acquire(flow, cost));
            let permit = loop {
                let turn_count = site.lock().turn_count;
                match tokio::time::timeout(STALL_TIMEOUT, &mut turn).await {
                    Ok(permit) => break permit,
                    Err(_) => (site.lock().turn_count > turn_count).then_some(())?,
                }
            };
            admission.admitted_bytes.fetch_add(cost, Relaxed);
            let mut site = site.lock();
            (site.service, site.last_wait) = (site.service + length as f64, start.elapsed());
            site.turn_count += 1;
            Some(permit)
        }
    }

    /// Releases answered segments of these `lengths`, the first of which took `latency`.
    pub fn release(&self, lengths: impl Iterator<Item = usize>, latency: Duration) {
        let cost = lengths.map(get_live_cost).sum();
        self.admitted_bytes.fetch_sub(cost, Relaxed);
        let LiveProgress { min_latency, max_latency, released_bytes } = &mut *self.progress.lock();
        *min_latency = Some(min_latency.map_or(latency, |other| other.min(latency)));
        *max_latency = latency.max(*max_latency);
        *released_bytes += cost as u64;
    }

    /// Returns the progress since the last call.
    pub(super) fn take_progress(&self) -> LiveProgress {
        std::mem::take(&mut self.progress.lock())
    }

    pub(super) fn get_admitted_bytes(&self) -> usize {
        self.admitted_bytes.load(Relaxed)
    }

    pub(super) fn has_queue(&self) -> bool {
        self.turns.has_waiter()
    }

    /// Sets the budget, and ages the throttle. Call it once per tick.
    pub(super) fn set_budget(&self, budget_bytes: usize) {
        let divisor = if self.is_throttling() { MIN_THROTTLED_BUDGET_DIVISOR } else { MIN_BUDGET_DIVISOR };
        let budget_bytes = budget_bytes.clamp(self.max_budget_bytes / divisor, self.max_budget_bytes);
        self.budget_bytes.store(budget_bytes, Relaxed);
        self.turns.set_capacity(budget_bytes, usize::MAX);
        self.sites.lock().values().for_each(|site| site.lock().service *= SERVICE_DECAY);
        let _ = self.throttle_tick_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        if self.has_queue() {
            self.extend_throttle();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn throttles_from_an_overflow_until_nothing_waits_and_admits_expedited_segments_meanwhile() {
        let admission = Arc::new(LiveAdmission::new(32 << 20));
        let connection = &admission.add_connection(None);
        admission.set_budget(2 << 20);
        assert_eq!(admission.get_throttle(connection), None);
        assert_eq!((0..100).filter(|_| admission.admit_at_once(1 << 20, false)).count(), 16);
        assert!(admission.get_throttle(connection).is_some() && admission.admit_at_once(3000, true));
        let admit = |connection_bytes| admission.admit_in_turn(connection, 3000, connection_bytes).now_or_never();
        assert_eq!([0, 1 << 20].map(|bytes| admit(bytes).unwrap().is_some()), [true, false]);
        (0..THROTTLE_TICK_COUNT).for_each(|_| admission.set_budget(0));
        assert_eq!(admission.get_throttle(connection), None);
    }

    #[tokio::test(start_paused = true)]
    async fn refuses_a_waiting_segment_only_when_the_queue_has_stalled() {
        let admission = Arc::new(LiveAdmission::new(100_000));
        let connection = &admission.add_connection(None);
        let is_served = async |service_time| {
            let permit = admission.admit_in_turn(connection, 100_000, 0).await;
            sleep(service_time).await;
            permit.is_some()
        };
        let outcomes = futures::future::join_all([Duration::from_secs(10); 20].map(&is_served)).await;
        assert_eq!(outcomes, [true; 20]);
        assert_eq!(futures::future::join_all([Duration::from_secs(200); 2].map(&is_served)).await, [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn serves_busy_sites_equally_and_a_quiet_one_without_delay() {
        let (admission, served_bytes) = (Arc::new(LiveAdmission::new(2 << 20)), Mutex::new([0_usize; 3]));
        let run_robot = async |site: usize| {
            let connection = admission.add_connection(Some(SiteId(site as u32)));
            loop {
                let length = [connection.1.lock().get_batch_bytes(), 10_000][site / 2];
                let _permit = admission.admit_in_turn(&connection, length, 0).await.unwrap();
                sleep(Duration::from_millis(200)).await;
                served_bytes.lock()[site] += length;
            }
        };
        let robots =
            futures::future::join_all([[0; 400].as_slice(), &[1; 80], &[2]].concat().into_iter().map(run_robot));
        let ticks = async {
            for _ in 0..600 {
                sleep(Duration::from_millis(100)).await;
                admission.set_budget(2 << 20);
            }
        };
        tokio::select! { biased; () = ticks => {}, _ = robots => {} }
        let [large, small, quiet] = *served_bytes.lock();
        assert!(large.abs_diff(small) < large / 10 && quiet > 2_800_000, "{large}, {small} and {quiet} bytes");
    }
}
