//! Divides a node between the classes of work by their weights, and each class equally between sites, peers or users.
//!
//! The delay of live segments is the one signal. It shrinks these pools and the [`Executor`](crate::Executor)'s.
//! journal/decisions/scheduler.md has the measurements.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{FairPool, Permit, WorkClass};

/// The bounds of `transfers` below its capacity: while live segments are late, and while it is unused.
const MIN_TRANSFER_BYTES: usize = 512 << 10;
const IDLE_TRANSFER_BYTES: usize = 4 << 20;
/// Above this size, `transfers` also shrinks while backlog takes longer than this to save. A longer queue adds
/// no throughput, and its fresh pages cost a tenth of a short storm's CPU (`journal/decisions/backlog-path.md`).
const SHORT_QUEUE_BYTES: usize = 16 << 20;
const MAX_BACKLOG_DELAY: Duration = Duration::from_millis(100);
/// The size of a query's read is known only afterwards. It counts as this, within these numbers of reads at once.
/// The number falls only while queries must yield, so a limit that a storm has lowered does not delay reads.
const READ_BYTES: usize = 512 << 10;
const MIN_CONCURRENT_READS: usize = 4;
const MAX_CONCURRENT_READS: usize = 32;
/// The most connections with credit, and the fewest to which a lack of CPU limits them.
const MAX_UPLOADER_COUNT: usize = 4096;
const MIN_UPLOADER_COUNT: usize = 16;
/// This many connections per core get credit at once. More get it only while no transfer waits. Further uploaders would
/// only lengthen the queue until robots time out and resend (`journal/decisions/credit.md`).
const BASE_UPLOADERS_PER_CORE: usize = 32;
/// The lateness at which their number doubles in about 2 s. A pacer needs about that long to deliver its first segment.
const UPLOADER_GROWTH_LATENESS: f64 = 0.8;
/// More running queries would only share the cores, so each would take longer in place of some being refused.
const MAX_QUERIES_PER_CORE: usize = 2;
/// This many flows can each use their whole share of `frames` at once.
const FRAME_SHARE_COUNT: usize = 8;
/// A node counts as slow for this long after a slowdown. A slow disk or a busy host usually lasts for seconds.
const SLOW_PERIOD: Duration = Duration::from_secs(1);

/// What the delay of live segments says about the last 100 ms.
#[derive(Clone, Copy, Debug, Default)]
pub struct Congestion {
    /// The largest delay, as a multiple of the tolerated one.
    pub lateness: f64,
    /// The part of `lateness` that a queue of transfers can explain.
    pub transfer_lateness: f64,
    /// A segment was late, and backlog is not the likely cause.
    pub must_queries_yield: bool,
    /// Live segments wait in a queue or in their sockets.
    pub is_saturated: bool,
    /// They have waited in their sockets for a while, so the CPU is the bottleneck.
    pub lacks_cpu: bool,
}

/// The pools of one node. Their owners set the capacities.
pub struct Scheduler {
    /// The bytes in transit through the network and the disks, except the bytes of live segments. The queue at the
    /// bottleneck, whether network or disk, is never longer than this pool.
    pub transfers: FairPool,
    /// The memory of robots' large frames from their first byte on. A slow link holds this, and not `transfers`.
    pub frames: FairPool,
    /// The backlog connections that have credit.
    pub uploaders: FairPool,
    /// The queries that gather evidence.
    pub queries: FairPool,
    backlog_delay: Mutex<Duration>,
    /// The number of reads that fit into `transfers`, however low its limit is.
    min_read_count: Mutex<usize>,
    last_slowdown: Mutex<Option<Instant>>,
}

impl Default for Scheduler {
    fn default() -> Self {
        let [transfers, frames, uploaders, queries] =
            [IDLE_TRANSFER_BYTES, IDLE_TRANSFER_BYTES, MAX_UPLOADER_COUNT, 1].map(FairPool::new);
        Self {
            transfers,
            frames,
            uploaders,
            queries: queries.with_guaranteed_shares(),
            backlog_delay: Mutex::default(),
            min_read_count: Mutex::new(MIN_CONCURRENT_READS),
            last_slowdown: Mutex::default(),
        }
    }
}

impl Scheduler {
    /// Sets the capacities of `transfers` and `frames` from the bytes of backlog that may be in progress.
    pub fn set_backlog_budget(&self, budget_bytes: usize) {
        self.transfers.set_capacity(budget_bytes, usize::MAX);
        self.frames.set_capacity(budget_bytes / 2 * FRAME_SHARE_COUNT, budget_bytes / 2);
    }

    /// Waits for the turn of one read for `user`.
    pub async fn admit_read(&self, user: u64) -> Permit {
        let limit = self.transfers.get_limit();
        let cost = READ_BYTES.clamp(limit / MAX_CONCURRENT_READS, limit / *self.min_read_count.lock());
        self.transfers.acquire((WorkClass::Query, user), cost).await
    }

    /// Whether transfers are in progress that have not yet yielded all that they can.
    pub fn can_transfers_yield(&self) -> bool {
        self.transfers.get_held() > 0 && self.transfers.get_limit() > MIN_TRANSFER_BYTES
    }

    /// Notes the time from the start of the latest batch of backlog to its quorum.
    pub fn set_backlog_delay(&self, delay: Duration) {
        *self.backlog_delay.lock() = delay;
    }

    /// Records that the disk or the CPU of this node has just delayed live segments.
    pub fn record_slowdown(&self) {
        *self.last_slowdown.lock() = Some(Instant::now());
    }

    /// Returns whether another replica would probably serve a large read sooner than this node.
    pub fn is_slow(&self) -> bool {
        self.last_slowdown.lock().is_some_and(|time| time.elapsed() < SLOW_PERIOD)
    }

    /// Shrinks or grows the pools. Call it ten times a second.
    pub fn adapt_limits(&self, congestion: Congestion, core_count: Option<usize>) {
        // The threads' weights divide the CPU. Less than this would only starve the transfers while they wait for it.
        let min_bytes = if congestion.lacks_cpu { IDLE_TRANSFER_BYTES } else { MIN_TRANSFER_BYTES };
        let delay = std::mem::take(&mut *self.backlog_delay.lock());
        let is_long = self.transfers.get_limit() > SHORT_QUEUE_BYTES;
        let backlog_lateness = if is_long { delay.div_duration_f64(MAX_BACKLOG_DELAY).min(1.0) } else { 0.0 };
        // Any late segment limits a large pool, for the sake of the live p99. Jitter alone would take it to its minimum.
        let is_small = self.transfers.get_limit() <= IDLE_TRANSFER_BYTES;
        let lateness = if is_small { congestion.transfer_lateness } else { congestion.lateness };
        self.transfers.adapt_limit(lateness.max(backlog_lateness), min_bytes..=usize::MAX, IDLE_TRANSFER_BYTES);
        self.adapt_read_count(congestion);
        if congestion.must_queries_yield {
            self.record_slowdown();
        }
        let to_lateness = |must_yield| if must_yield { congestion.lateness } else { 0.5 };
        self.adapt_uploader_count(congestion, core_count);
        let max_query_count = core_count.map_or(usize::MAX, |count| count * MAX_QUERIES_PER_CORE);
        self.queries.adapt_limit(to_lateness(congestion.must_queries_yield), 1..=max_query_count, usize::MAX);
    }

    fn adapt_uploader_count(&self, congestion: Congestion, core_count: Option<usize>) {
        let base_count = core_count.map_or(MAX_UPLOADER_COUNT, |count| count * BASE_UPLOADERS_PER_CORE);
        let limit = self.uploaders.get_limit();
        let (lateness, min_count) = match () {
            () if congestion.is_saturated => (congestion.lateness, MIN_UPLOADER_COUNT),
            () if limit < base_count => (0.5, MIN_UPLOADER_COUNT),
            () if self.transfers.has_waiter() => (1.0, base_count),
            () => (UPLOADER_GROWTH_LATENESS, base_count),
        };
        // An unused limit would let all robots of the next burst start a segment.
        let max_count = base_count.max(2 * self.uploaders.get_held());
        self.uploaders.adapt_limit(lateness, min_count..=max_count, base_count);
    }

    fn adapt_read_count(&self, congestion: Congestion) {
        let mut read_count = self.min_read_count.lock();
        let next_count = if congestion.must_queries_yield { *read_count / 2 } else { *read_count + 1 };
        *read_count = next_count.clamp(MIN_CONCURRENT_READS, MAX_CONCURRENT_READS);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn limits_running_queries_by_the_present_cores() {
        let scheduler = Scheduler::default();
        scheduler.queries.set_capacity(8, usize::MAX);
        let get_limit = |core_count| {
            (0..50).for_each(|_| scheduler.adapt_limits(Congestion::default(), core_count));
            scheduler.queries.get_limit()
        };
        assert_eq!([Some(1), Some(16), Some(2), None].map(get_limit), [2, 8, 4, 8]);
    }

    #[test]
    fn adds_uploaders_only_while_no_transfer_waits() {
        let (scheduler, flow, mut turns) = (Scheduler::default(), (WorkClass::Backlog, 0), Vec::new());
        let mut count_uploaders = |tick_count, is_saturated| {
            for _ in 0..tick_count {
                let lateness = if is_saturated { 2.0 } else { 0.0 };
                scheduler.adapt_limits(Congestion { lateness, is_saturated, ..Congestion::default() }, Some(2));
                turns.truncate(scheduler.uploaders.get_limit());
                let acquire_turn = || scheduler.uploaders.acquire(flow, 1).now_or_never();
                turns.extend(std::iter::from_fn(acquire_turn).take(800 - turns.len()));
            }
            turns.len()
        };
        assert_eq!(count_uploaders(1, false), 64);
        // Robots behind slow links leave `transfers` unused.
        assert_eq!(count_uploaders(70, false), 800);
        let _permit = scheduler.transfers.acquire(flow, IDLE_TRANSFER_BYTES).now_or_never().unwrap();
        let mut waiter = std::pin::pin!(scheduler.transfers.acquire(flow, 1));
        assert!((&mut waiter).now_or_never().is_none());
        assert_eq!(count_uploaders(30, false), 64);
        assert_eq!(count_uploaders(10, true), MIN_UPLOADER_COUNT);
        assert_eq!(count_uploaders(30, false), 64);
    }

    #[tokio::test(start_paused = true)]
    async fn node_is_slow_for_a_period_after_its_queries_had_to_yield() {
        let scheduler = Scheduler::default();
        let is_slow_after = |must_queries_yield| {
            scheduler.adapt_limits(Congestion { lateness: 2.0, must_queries_yield, ..Congestion::default() }, None);
            scheduler.is_slow()
        };
        assert_eq!([false, true, false].map(is_slow_after), [false, true, true]);
        tokio::time::sleep(SLOW_PERIOD).await;
        assert!(!scheduler.is_slow());
    }

    #[tokio::test]
    async fn limits_reads_only_while_queries_must_yield() {
        let scheduler = Scheduler::default();
        let count_reads = |must_queries_yield| {
            let congestion =
                Congestion { lateness: 2.0, transfer_lateness: 2.0, must_queries_yield, ..Congestion::default() };
            (0..50).for_each(|_| scheduler.adapt_limits(congestion, None));
            assert_eq!(scheduler.transfers.get_limit(), MIN_TRANSFER_BYTES);
            Vec::from_iter(std::iter::from_fn(|| scheduler.admit_read(0).now_or_never())).len()
        };
        assert_eq!([false, true].map(count_reads), [MAX_CONCURRENT_READS, MIN_CONCURRENT_READS]);
    }

    #[tokio::test]
    async fn keeps_a_long_queue_of_transfers_only_while_backlog_is_saved_promptly() {
        let scheduler = Scheduler::default();
        scheduler.set_backlog_budget(64 << 20);
        let _permit = scheduler.transfers.acquire((WorkClass::Backlog, 0), 64 << 20).await;
        for (delay_ms, expected_mib) in [(400, 14..=19), (40, 64..=64), (110, 14..=19)] {
            for _ in 0..50 {
                scheduler.set_backlog_delay(Duration::from_millis(delay_ms));
                scheduler.adapt_limits(Congestion::default(), None);
            }
            assert!(expected_mib.contains(&(scheduler.transfers.get_limit() >> 20)), "delay_ms={delay_ms}");
        }
    }
}
