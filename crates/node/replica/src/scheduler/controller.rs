//! Measures the delay of live segments, which is the scheduler's one signal, and their throughput.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_platform::{Congestion, EventLoopKind};
use tokio::time::Instant;

use super::live::{LiveAdmission, LiveProgress, MIN_WINDOW_DIVISOR};
use crate::local_node::LocalNode;
use crate::overload::MAX_EVENT_LOOP_LAG;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A node admits what it saves in its base latency and this time. A much longer queue outlasts the timeouts of robots and
/// replicas, which wastes all the work on it.
const WINDOW_DELAY: Duration = Duration::from_millis(150);
/// The same for the least window of a node that has CPU to spare. A disk that has become slow needs large commits.
const SPARE_CPU_WINDOW_DELAY: Duration = Duration::from_secs(3);
/// A node is stalled if it answers no segment for this long, and for this multiple of its smoothed latency.
const MIN_STALL_DURATION: Duration = Duration::from_millis(400);
const STALL_LATENCY_FACTOR: u32 = 4;
/// The lowest smoothed latency is remembered for one to two times this many ticks.
const BASE_PERIOD_TICK_COUNT: u64 = 100;
/// The weight of the latest tick in the smoothed rates and latency.
const RATE_SMOOTHING: f64 = 0.1;

/// Transfers that fill a disk, a link or the cores delay every live write. So they count as the cause of a late segment
/// only if no write of this many ticks was faster than the base plus this share of the tolerated delay.
const STANDING_QUEUE_TICK_COUNT: usize = 3;
const STANDING_QUEUE_DELAY_SHARE: f64 = 0.5;
/// The bounds of the transfers' lateness while segments are late without such a queue, so that their limit grows slowly.
const JITTER_LATENESS: RangeInclusive<f64> = 0.5..=0.9;

/// What the node did during one tick.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    live: LiveProgress,
    /// The shortest time from the start of a live batch to its quorum.
    min_write_delay: Option<Duration>,
    /// Whether live segments wait for their turn.
    has_queue: bool,
    can_transfers_yield: bool,
    /// Whether a segment was in progress during the whole tick, and none was answered.
    is_stalled: bool,
    /// How late the tick was, and so how long frames wait in their sockets.
    event_loop_lag: Duration,
    /// Whether robots' connections caused that lag, and not a pause of the process.
    is_starved: bool,
    backlog_bytes: u64,
}

#[derive(Default)]
struct Controller {
    tick_count: u64,
    /// The smoothed maximum latency of a tick. A tick's maximum is compared only with other maxima, because it
    /// exceeds the fastest segment's latency on an idle cluster too.
    smoothed_latency: Option<Duration>,
    /// The lowest `smoothed_latency` of the previous and the current period, which a slow disk or network explains.
    base_latencies: [Option<Duration>; 2],
    /// The lowest `min_write_delay` of the same periods.
    base_write_delays: [Option<Duration>; 2],
    /// The delay that all live writes of a tick had, for each of the latest ticks with a write.
    common_delays: VecDeque<Duration>,
    live_bytes_per_second: f64,
    backlog_bytes_per_second: f64,
    mean_lag: Duration,
    stalled_tick_count: u32,
}

impl Controller {
    /// Returns the congestion that `sample` shows, and the window of live bytes.
    fn add_sample(&mut self, sample: Sample, tolerated_delay: Duration) -> (Congestion, usize) {
        self.tick_count += 1;
        self.stalled_tick_count = if sample.is_stalled { self.stalled_tick_count + 1 } else { 0 };
        // A queue that this node causes must not become part of the base, or each period would add to it.
        if self.tick_count.is_multiple_of(BASE_PERIOD_TICK_COUNT) && !sample.has_queue && !sample.can_transfers_yield {
            self.base_latencies = [self.base_latencies[1], None];
            self.base_write_delays = [self.base_write_delays[1], None];
        }
        if let Some(latency) = sample.live.max_latency {
            let previous_latency = self.smoothed_latency.unwrap_or(latency);
            let smoothed_latency = previous_latency.mul_f64(1.0 - RATE_SMOOTHING) + latency.mul_f64(RATE_SMOOTHING);
            self.smoothed_latency = Some(smoothed_latency);
            self.base_latencies[1] = self.base_latencies[1].into_iter().chain([smoothed_latency]).min();
        }
        let base_latency = self.base_latencies.into_iter().flatten().min().unwrap_or_default();
        let seconds = (TICK_INTERVAL + sample.event_loop_lag).as_secs_f64();
        // The earlier rate says nothing about a node that has lost most of its CPU.
        let weight = if sample.is_starved { 1.0 } else { RATE_SMOOTHING };
        let update_rate = |rate: &mut f64, bytes: u64| *rate += (bytes as f64 / seconds - *rate) * weight;
        update_rate(&mut self.live_bytes_per_second, sample.live.released_bytes);
        update_rate(&mut self.backlog_bytes_per_second, sample.backlog_bytes);
        let lag = sample.event_loop_lag.min(2 * tolerated_delay);
        self.mean_lag = if sample.is_starved { lag } else { (self.mean_lag * 7 + lag) / 8 };

        let lacks_cpu = self.mean_lag > tolerated_delay / 2;
        // Each backlog connection may have a slow link of its own, so a late segment is no reason to have fewer.
        let is_saturated = sample.has_queue || sample.event_loop_lag > tolerated_delay;
        let wait = if sample.has_queue || sample.is_stalled {
            TICK_INTERVAL.max(tolerated_delay)
        } else {
            sample.event_loop_lag
        };
        let queueing_delay = sample.live.max_latency.unwrap_or_default().saturating_sub(base_latency);
        let lateness = queueing_delay.max(wait).div_duration_f64(tolerated_delay);
        let is_storm = self.backlog_bytes_per_second > self.live_bytes_per_second;
        let must_queries_yield = is_saturated || (lateness >= 1.0 && !is_storm);
        let window_bytes = self.live_bytes_per_second * (base_latency + WINDOW_DELAY).as_secs_f64();
        let transfer_lateness = lateness.min(self.bound_transfer_lateness(sample, wait, tolerated_delay));
        (Congestion { lateness, transfer_lateness, must_queries_yield, is_saturated, lacks_cpu }, window_bytes as usize)
    }

    /// Returns the most lateness that transfers can have caused. `wait` is the delay of segments before their writes.
    /// A busy host stops a node or its peers for moments, which delays some segments however few transfers there are.
    fn bound_transfer_lateness(&mut self, sample: Sample, wait: Duration, tolerated_delay: Duration) -> f64 {
        self.base_write_delays[1] = self.base_write_delays[1].into_iter().chain(sample.min_write_delay).min();
        let base_delay = self.base_write_delays.into_iter().flatten().min().unwrap_or_default();
        if sample.min_write_delay.is_some() || sample.is_stalled || sample.has_queue {
            self.common_delays.truncate(STANDING_QUEUE_TICK_COUNT - 1);
            self.common_delays
                .push_front(wait.max(sample.min_write_delay.unwrap_or_default().saturating_sub(base_delay)));
        }
        let get_ratio = |delay: Option<&Duration>| {
            delay.map_or(0.0, |delay| delay.div_duration_f64(tolerated_delay) / STANDING_QUEUE_DELAY_SHARE)
        };
        match get_ratio(self.common_delays.iter().min()) {
            1.0.. => f64::INFINITY,
            _ => get_ratio(self.common_delays.front()).clamp(*JITTER_LATENESS.start(), *JITTER_LATENESS.end()),
        }
    }

    /// Whether writes are stuck, as behind a partition. Other replicas may then save what this node cannot.
    fn is_stalled(&self, congestion: Congestion) -> bool {
        let timeout = MIN_STALL_DURATION.max(self.smoothed_latency.unwrap_or_default() * STALL_LATENCY_FACTOR);
        !congestion.lacks_cpu && TICK_INTERVAL * self.stalled_tick_count >= timeout
    }

    fn get_min_window(&self, congestion: Congestion) -> usize {
        let delay = if congestion.lacks_cpu { Duration::ZERO } else { SPARE_CPU_WINDOW_DELAY };
        (self.live_bytes_per_second * delay.as_secs_f64()) as usize
    }
}

/// The ingest path, which the controller calls after it has changed the admission.
pub(crate) trait AdmissionListener: Send + Sync + 'static {
    /// The window may have grown, so that waiting uploads can start.
    fn submit_admitted_uploads(&self);
    /// The credit of every live connection has changed.
    fn announce_credit(&self);
}

pub(crate) fn start_controller<U: Send + 'static>(
    node: &Arc<LocalNode>,
    live_admission: Arc<LiveAdmission<U>>,
    listener: Arc<impl AdmissionListener>,
) {
    node.platform.scheduler.set_backlog_budget(node.options.backlog_budget_bytes);
    let event_loop = node.platform.executor.select_event_loop(EventLoopKind::Live);
    node.tasks.spawn_on(&event_loop, run_controller(node.clone(), live_admission, listener));
}

async fn run_controller<U>(
    node: Arc<LocalNode>,
    live_admission: Arc<LiveAdmission<U>>,
    listener: Arc<impl AdmissionListener>,
) {
    let LocalNode { mesh, options, overload, platform, stats, .. } = &*node;
    let (mut controller, mut total_backlog_bytes, mut was_overloaded) = (Controller::default(), 0, false);
    let normal_floor_bytes = options.live_budget_bytes / MIN_WINDOW_DIVISOR;
    loop {
        let deadline = Instant::now() + TICK_INTERVAL;
        let was_busy = live_admission.has_admitted_segment();
        overload.schedule_tick(deadline);
        tokio::time::sleep_until(deadline).await;
        let is_starved = overload.is_tick_starved();
        let backlog_bytes = stats.backlog.bytes.load(Ordering::Relaxed) - total_backlog_bytes;
        total_backlog_bytes += backlog_bytes;
        let (live, has_queue) = (live_admission.take_progress(), live_admission.has_queue());
        let is_stalled = was_busy && live.max_latency.is_none();
        let (can_transfers_yield, event_loop_lag) = (platform.scheduler.can_transfers_yield(), deadline.elapsed());
        let min_write_delay = node.min_live_write_delay.lock().take();
        let sample = Sample {
            live,
            min_write_delay,
            has_queue,
            can_transfers_yield,
            is_stalled,
            event_loop_lag,
            is_starved,
            backlog_bytes,
        };
        let (congestion, window_bytes) = controller.add_sample(sample, options.tolerated_delay);
        let transfer_bytes = platform.scheduler.transfers.get_limit();
        tracing::debug!(?sample, ?congestion, transfer_bytes, window_bytes, "live load");
        let core_count = platform.executor.adapt_limits(congestion.must_queries_yield);
        platform.scheduler.adapt_limits(congestion, core_count);
        live_admission.set_window(window_bytes.max(controller.get_min_window(congestion).min(normal_floor_bytes)));
        listener.submit_admitted_uploads();
        if sample.event_loop_lag > MAX_EVENT_LOOP_LAG && congestion.lacks_cpu {
            overload.extend();
        }
        if live_admission.set_stalled(controller.is_stalled(congestion)) {
            listener.announce_credit();
        }
        mesh.set_overloaded(overload.is_overloaded() && congestion.lacks_cpu);
        match (std::mem::replace(&mut was_overloaded, overload.is_overloaded()), was_overloaded) {
            (false, true) => tracing::warn!("the node is overloaded, and limits its robots' credit"),
            (true, false) => tracing::info!("the node is no longer overloaded"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows 5 s of idle ticks with `tick_count` ticks of `sample`, and returns the last result.
    fn run_ticks(tick_count: usize, sample: Sample) -> ([bool; 3], usize) {
        let mut controller = Controller::default();
        let samples = [vec![create_sample(20); 50], vec![sample; tick_count]].concat().into_iter();
        let results = Vec::from_iter(samples.map(|sample| controller.add_sample(sample, Duration::from_millis(50))));
        let (Congestion { lateness, must_queries_yield, is_saturated, .. }, window_bytes) = results[results.len() - 1];
        ([lateness >= 1.0, must_queries_yield, is_saturated], window_bytes)
    }

    fn create_sample(latency_ms: u64) -> Sample {
        let max_latency = Some(Duration::from_millis(latency_ms));
        let live = LiveProgress { max_latency, released_bytes: 1_000_000, released_count: 100 };
        Sample { live, ..Sample::default() }
    }

    #[test]
    fn bounds_the_live_window_by_throughput() {
        let (congestion, window_bytes) = run_ticks(100, create_sample(60));
        assert_eq!((congestion, (window_bytes + 500) / 1000), ([false; 3], 1700));
    }

    #[test]
    fn ordinary_variation_of_the_latency_is_no_congestion() {
        let mut controller = Controller::default();
        let mut is_late =
            |latency_ms| controller.add_sample(create_sample(latency_ms), Duration::from_millis(50)).0.lateness >= 1.0;
        assert!(![60, 15, 80, 70, 20, 75].repeat(100).into_iter().any(&mut is_late));
        assert!(is_late(120));
    }

    /// Returns the limit on transfers in MiB, after 5 s of a storm whose ticks repeat these least and largest latencies.
    async fn run_storm(latencies_ms: &[(u64, u64)]) -> usize {
        let (mut controller, scheduler) = (Controller::default(), cbb_platform::Scheduler::default());
        scheduler.set_backlog_budget(16 << 20);
        let _permit = scheduler.transfers.acquire((cbb_platform::WorkClass::Backlog, 0), 16 << 20).await;
        for &(min_ms, max_ms) in [(5, 20); 50].iter().chain(latencies_ms.iter().cycle().take(50)) {
            let sample = Sample { min_write_delay: Some(Duration::from_millis(min_ms)), ..create_sample(max_ms) };
            scheduler.adapt_limits(controller.add_sample(sample, Duration::from_millis(50)).0, None);
        }
        scheduler.transfers.get_limit() >> 20
    }

    #[tokio::test]
    async fn transfers_yield_to_a_standing_queue_and_not_to_jitter() {
        assert!((2..=4).contains(&run_storm(&[(10, 100)]).await));
        assert!((2..=4).contains(&run_storm(&[(10, 90), (70, 200), (40, 120)]).await));
        assert_eq!(run_storm(&[(40, 90), (70, 200), (40, 120)]).await, 0);
    }

    #[test]
    fn stall_needs_spare_cpu_and_several_times_the_usual_latency() {
        let count_ticks_until_stall = |latency_ms, event_loop_lag| {
            let (mut controller, tolerated_delay) = (Controller::default(), Duration::from_millis(50));
            controller.add_sample(create_sample(latency_ms), tolerated_delay);
            (1..100).find(|_| {
                let sample = Sample { is_stalled: true, event_loop_lag, ..Sample::default() };
                let (congestion, _) = controller.add_sample(sample, tolerated_delay);
                controller.is_stalled(congestion)
            })
        };
        assert_eq!(count_ticks_until_stall(20, Duration::ZERO), Some(4));
        assert_eq!(count_ticks_until_stall(990, Duration::ZERO), Some(40));
        assert_eq!(count_ticks_until_stall(20, Duration::from_secs(1)), None);
    }

    #[test]
    fn one_starved_tick_shows_a_lack_of_cpu_and_replaces_the_rate() {
        let run_late_tick = |is_starved| {
            let (mut controller, tolerated_delay) = (Controller::default(), Duration::from_millis(50));
            (0..100).for_each(|_| _ = controller.add_sample(create_sample(50), tolerated_delay));
            let sample = Sample { event_loop_lag: Duration::from_millis(900), is_starved, ..create_sample(50) };
            let (congestion, window_bytes) = controller.add_sample(sample, tolerated_delay);
            (congestion.lacks_cpu, (window_bytes + 5000) / 10_000)
        };
        assert_eq!([false, true].map(run_late_tick), [(false, 182), (true, 20)]);
    }

    #[test]
    fn keeps_seconds_of_work_in_progress_only_with_spare_cpu() {
        let controller = Controller { live_bytes_per_second: 1e5, ..Controller::default() };
        let get_min_window = |lacks_cpu| controller.get_min_window(Congestion { lacks_cpu, ..Congestion::default() });
        assert_eq!([false, true].map(get_min_window), [300_000, 0]);
    }

    #[test]
    fn shrinks_queries_too_unless_the_delay_is_that_of_a_storm() {
        assert_eq!(run_ticks(20, create_sample(100)).0, [true, true, false]);
        assert_eq!(run_ticks(20, Sample { is_stalled: true, ..Sample::default() }).0, [true, true, false]);
        assert_eq!(run_ticks(20, Sample { backlog_bytes: 5_000_000, ..create_sample(100) }).0, [true, false, false]);
    }

    #[test]
    fn accepts_a_disk_that_stays_slow_but_not_a_lasting_queue() {
        assert_eq!(run_ticks(500, create_sample(500)).0, [false; 3]);
        assert_eq!(run_ticks(500, Sample { can_transfers_yield: true, ..create_sample(80) }).0, [true, true, false]);
        let (congestion, window_bytes) = run_ticks(500, Sample { has_queue: true, ..create_sample(500) });
        assert_eq!((congestion, (window_bytes + 500) / 1000), ([true; 3], 1700));
    }
}
