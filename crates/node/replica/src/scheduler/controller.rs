//! Measures the delay of live segments. While they are late it shrinks the other classes, and while they
//! queue in this node it throttles all live connections.
//!
//! Most of the cost of a small segment is per segment, so a longer interval between batches first
//! raises the node's capacity. Beyond that it caps the fastest robots, which buffer the rest.
//! journal/overload.md has the measurements.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_platform::{Congestion, EventLoopKind};
use cbb_protocol::robot::Throttle;
use tokio::time::Instant;

use super::live::LiveProgress;
use crate::context::Context;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Throttling starts after this many consecutive ticks with many refusals or this much delay, which
/// together last this long. Ticks without an answer do not count, so a stall of the disk does not start it.
const START_TICK_COUNT: u32 = 2;
const START_DELAY: Duration = Duration::from_millis(200);
const START_DURATION: Duration = Duration::from_millis(300);
/// Delay without refusals must last this many times as long, since another class may be its cause and yield.
const DELAY_DURATION_FACTOR: u32 = 10;
/// The queueing delay that the throttle then maintains.
const TARGET_DELAY: Duration = Duration::from_millis(60);
/// A node admits what it saves in this time. A much longer queue outlasts the timeouts of robots and
/// replicas, which wastes all the work on it. A shorter one runs empty between waves of throttled batches.
const BUDGET_DELAY: Duration = Duration::from_millis(300);
const MIN_INTERVAL_SECONDS: f64 = 0.1;
/// The first interval is this many times the delay that starts the throttle.
const INITIAL_GAIN: f64 = 3.0;
const MAX_INTERVAL_SECONDS: f64 = 8.0;
/// A tick adds this share of the delay beyond the target to the interval, up to the limit.
const INCREASE_GAIN: f64 = 0.15;
const MAX_INCREASE_SECONDS: f64 = 0.06;
/// A longer interval saves little more CPU, and only caps rates. Robots follow it an interval late, so
/// it would overshoot and idle the node. It therefore grows only while refusals exceed the tolerated ratio.
const EFFICIENT_INTERVAL_SECONDS: f64 = 1.5;
const TOLERATED_REFUSAL_RATIO: f64 = 0.5;
/// The Nth consecutive tick within the target takes N times this off the interval.
const DECREASE_SECONDS: f64 = 0.001;
/// A batch's bytes times the interval. A robot's rate limit thus falls with the square of the interval.
const BATCH_BYTE_SECONDS: f64 = 192e3;
/// The lowest latency is remembered for one to two times this many ticks.
const BASE_PERIOD_TICK_COUNT: u64 = 100;
/// The weight of the latest tick in the smoothed rates.
const RATE_SMOOTHING: f64 = 0.1;

/// What the node did during one tick.
#[derive(Clone, Copy, Default)]
struct Sample {
    live: LiveProgress,
    /// Whether enough live segments are in progress for their number to cause that latency.
    has_queue: bool,
    can_transfers_yield: bool,
    /// Whether a segment was in progress during the whole tick, and none was answered.
    is_stalled: bool,
    /// How late the tick was, and so how long frames wait in their sockets.
    event_loop_lag: Duration,
    backlog_bytes: u64,
}

/// What the admission of live segments applies.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct LiveLimits {
    pub throttle: Option<Throttle>,
    pub budget_bytes: usize,
}

#[derive(Default)]
struct Controller {
    tick_count: u64,
    /// The lowest latencies of the previous and the current period, which a slow disk or network explains.
    base_latencies: [Option<Duration>; 2],
    live_bytes_per_second: f64,
    peak_bytes_per_second: f64,
    refused_bytes_per_second: f64,
    backlog_bytes_per_second: f64,
    mean_lag: Duration,
    late_tick_count: u32,
    late_duration: Duration,
    timely_tick_count: u32,
    interval_seconds: Option<f64>,
}

impl Controller {
    fn get_base_latency(&self) -> Duration {
        self.base_latencies.into_iter().flatten().min().unwrap_or_default()
    }

    fn add_sample(&mut self, sample: Sample) {
        self.tick_count += 1;
        self.mean_lag = (self.mean_lag * 7 + sample.event_loop_lag.min(TICK_INTERVAL)) / 8;
        // A queue that this node causes must not become part of the base, or each period would add to it.
        if self.tick_count.is_multiple_of(BASE_PERIOD_TICK_COUNT) && !sample.can_transfers_yield {
            self.base_latencies = [self.base_latencies[1], None];
        }
        self.base_latencies[1] = self.base_latencies[1].into_iter().chain(sample.live.min_latency).min();
        let seconds = (TICK_INTERVAL + sample.event_loop_lag).as_secs_f64();
        let update_rate = |rate: &mut f64, bytes: u64| *rate += (bytes as f64 / seconds - *rate) * RATE_SMOOTHING;
        update_rate(&mut self.live_bytes_per_second, sample.live.released_bytes);
        update_rate(&mut self.refused_bytes_per_second, sample.live.refused_bytes);
        update_rate(&mut self.backlog_bytes_per_second, sample.backlog_bytes);
        // The budget follows a rise at once.
        self.peak_bytes_per_second = self.live_bytes_per_second.max(sample.live.released_bytes as f64 / seconds);
        if self.is_storm() {
            return self.adjust_interval(Duration::ZERO, 0.0, TICK_INTERVAL);
        }
        let LiveProgress { min_latency, released_bytes, refused_bytes, .. } = sample.live;
        if min_latency.is_some() || !sample.has_queue {
            let latency = min_latency.filter(|_| sample.has_queue).unwrap_or_default();
            let delay = sample.event_loop_lag + latency.saturating_sub(self.get_base_latency());
            let refusal_ratio = refused_bytes as f64 / released_bytes.max(1) as f64;
            self.adjust_interval(delay, refusal_ratio, TICK_INTERVAL + sample.event_loop_lag);
        }
    }

    /// Whether backlog is most of the load. Live traffic and queries must then not pay for the delay.
    fn is_storm(&self) -> bool {
        self.backlog_bytes_per_second > self.live_bytes_per_second
    }

    fn adjust_interval(&mut self, delay: Duration, refusal_ratio: f64, tick_duration: Duration) {
        let (next_count, duration) = (self.late_tick_count.saturating_add(1), self.late_duration);
        (self.late_tick_count, self.late_duration) = if refusal_ratio > TOLERATED_REFUSAL_RATIO {
            (next_count, duration + tick_duration)
        } else if delay > START_DELAY {
            (next_count, duration + tick_duration / DELAY_DURATION_FACTOR)
        } else {
            (0, Duration::ZERO)
        };
        self.timely_tick_count = if delay > TARGET_DELAY { 0 } else { self.timely_tick_count.saturating_add(1) };
        let seconds = self.interval_seconds.unwrap_or_default();
        let change = if refusal_ratio > 0.0
            && self.refused_bytes_per_second > self.live_bytes_per_second * TOLERATED_REFUSAL_RATIO
        {
            MAX_INCREASE_SECONDS / (seconds / EFFICIENT_INTERVAL_SECONDS).max(1.0)
        } else if delay > TARGET_DELAY && seconds < EFFICIENT_INTERVAL_SECONDS {
            ((delay - TARGET_DELAY).as_secs_f64() * INCREASE_GAIN).min(MAX_INCREASE_SECONDS)
        } else {
            -f64::from(self.timely_tick_count) * DECREASE_SECONDS
        };
        self.interval_seconds = match self.interval_seconds {
            None => (self.late_tick_count >= START_TICK_COUNT && self.late_duration >= START_DURATION).then(|| {
                (delay.as_secs_f64() * INITIAL_GAIN).clamp(2.0 * MIN_INTERVAL_SECONDS, EFFICIENT_INTERVAL_SECONDS)
            }),
            Some(seconds) if seconds + change < MIN_INTERVAL_SECONDS => None,
            Some(seconds) => Some((seconds + change).min(MAX_INTERVAL_SECONDS)),
        };
    }

    fn assess_congestion(&self, sample: Sample, tolerated_delay: Duration) -> Congestion {
        let is_lagging = sample.event_loop_lag > tolerated_delay;
        let wait = if sample.is_stalled { TICK_INTERVAL.max(tolerated_delay) } else { sample.event_loop_lag };
        let delay = sample.live.max_latency.saturating_sub(self.get_base_latency()).max(wait);
        Congestion {
            lateness: delay.div_duration_f64(tolerated_delay),
            lacks_cpu: self.mean_lag > tolerated_delay / 2,
            must_queries_yield: is_lagging || (delay >= tolerated_delay && !self.is_storm()),
            // Each backlog connection may have a slow link of its own, so a late segment is no reason to have fewer.
            is_saturated: is_lagging || (self.interval_seconds.is_some() && self.timely_tick_count == 0),
        }
    }

    fn compute_limits(&self) -> LiveLimits {
        let create_throttle = |seconds: f64| {
            let batch_bytes = NonZeroU32::new((BATCH_BYTE_SECONDS / seconds) as u32)?;
            Some(Throttle { interval_ms: (seconds * 1e3) as u16, batch_bytes })
        };
        let throttle = self.interval_seconds.and_then(create_throttle);
        let duration = self.get_base_latency() + BUDGET_DELAY;
        LiveLimits { throttle, budget_bytes: (self.peak_bytes_per_second * duration.as_secs_f64()) as usize }
    }
}

pub(crate) fn start(context: &Arc<Context>) {
    context.platform.scheduler.set_backlog_budget(context.options.backlog_budget_bytes);
    let event_loop = context.platform.executor.select_event_loop(EventLoopKind::Live);
    context.tasks.spawn_on(&event_loop, run_controller(context.clone()));
}

async fn run_controller(context: Arc<Context>) {
    let (live_admission, mut controller, mut total_backlog_bytes) = (&context.live_admission, Controller::default(), 0);
    loop {
        let deadline = Instant::now() + TICK_INTERVAL;
        let was_busy = live_admission.get_admitted_bytes() > 0;
        tokio::time::sleep_until(deadline).await;
        let backlog_bytes = context.stats.backlog.bytes.load(Ordering::Relaxed) - total_backlog_bytes;
        total_backlog_bytes += backlog_bytes;
        let (live, has_queue) = (live_admission.take_progress(), live_admission.has_queue());
        let was_throttling = controller.interval_seconds.is_some();
        let event_loop_lag = deadline.elapsed();
        let is_stalled = was_busy && live.min_latency.is_none();
        let can_transfers_yield = context.platform.scheduler.can_transfers_yield();
        let sample = Sample { live, has_queue, can_transfers_yield, is_stalled, event_loop_lag, backlog_bytes };
        controller.add_sample(sample);
        let limits = controller.compute_limits();
        let congestion = controller.assess_congestion(sample, context.options.tolerated_delay);
        let transfer_bytes = context.platform.scheduler.transfers.get_limit();
        tracing::debug!(?live, has_queue, ?event_loop_lag, backlog_bytes, transfer_bytes, ?limits, "live load");
        context.platform.executor.adapt_limits(congestion.must_queries_yield);
        context.platform.scheduler.adapt_limits(congestion);
        live_admission.apply_limits(limits);
        match (was_throttling, limits.throttle) {
            (false, Some(_)) => tracing::warn!("the node is overloaded, and throttles live segments"),
            (true, None) => tracing::info!("the node no longer throttles live segments"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds `tick_count` equal samples, and returns the throttle's interval.
    fn run_ticks(controller: &mut Controller, tick_count: u32, latency_ms: u64, backlog_bytes: u64) -> Option<u16> {
        let live = LiveProgress {
            min_latency: Some(Duration::from_millis(latency_ms)),
            released_bytes: 1_000_000,
            ..LiveProgress::default()
        };
        let sample = Sample { live, has_queue: true, backlog_bytes, ..Sample::default() };
        (0..tick_count).for_each(|_| controller.add_sample(sample));
        controller.compute_limits().throttle.map(|throttle| throttle.interval_ms)
    }

    fn create_idle_controller() -> Controller {
        let mut controller = Controller::default();
        assert_eq!(run_ticks(&mut controller, 50, 20, 0), None);
        controller
    }

    #[test]
    fn throttles_only_while_a_queue_persists() {
        let controller = &mut create_idle_controller();
        assert_eq!(run_ticks(controller, 29, 3000, 0), None);
        assert_eq!(run_ticks(controller, 1, 20, 0), None);
        assert_eq!(run_ticks(controller, 30, 270, 0), Some(750));
        assert!(matches!(run_ticks(controller, 40, 500, 0), Some(1500..1600)));
        assert_eq!(run_ticks(controller, 130, 20, 0), None);
    }

    #[test]
    fn throttles_within_three_ticks_when_the_budget_overflows() {
        let mut controller = create_idle_controller();
        let min_latency = Some(Duration::from_millis(420));
        let live =
            LiveProgress { min_latency, released_bytes: 1_000_000, refused_bytes: 2_000_000, ..Default::default() };
        (0..3).for_each(|_| controller.add_sample(Sample { live, has_queue: true, ..Sample::default() }));
        assert_eq!(controller.compute_limits().throttle.map(|throttle| throttle.interval_ms), Some(1200));
    }

    #[test]
    fn bounds_the_queue_by_throughput_before_it_throttles() {
        let LiveLimits { throttle, budget_bytes } = create_idle_controller().compute_limits();
        assert_eq!((throttle, (budget_bytes + 500) / 1000), (None, 3200));
    }

    #[test]
    fn shrinks_other_classes_but_throttles_no_robot_during_a_stall() {
        let mut controller = create_idle_controller();
        let live = LiveProgress { refused_bytes: 1_000_000, ..LiveProgress::default() };
        let stall = Sample { live, has_queue: true, is_stalled: true, ..Sample::default() };
        (0..50).for_each(|_| controller.add_sample(stall));
        assert_eq!(
            [stall, Sample::default()]
                .map(|sample| controller.assess_congestion(sample, TARGET_DELAY).must_queries_yield),
            [true, false]
        );
        assert_eq!(run_ticks(&mut controller, 1, 5000, 0), None);
    }

    #[test]
    fn shrinks_backlog_but_not_queries_for_the_delay_of_a_storm() {
        let mut controller = create_idle_controller();
        run_ticks(&mut controller, 20, 20, 5_000_000);
        let live = LiveProgress { max_latency: Duration::from_millis(100), ..LiveProgress::default() };
        let congestion = controller.assess_congestion(Sample { live, ..Sample::default() }, TARGET_DELAY);
        assert!(congestion.lateness > 1.0 && !congestion.must_queries_yield && !congestion.is_saturated);
    }

    #[test]
    fn caps_rates_only_while_many_segments_are_refused() {
        let compute_interval = |refused_bytes| {
            let mut controller = create_idle_controller();
            let live = LiveProgress {
                min_latency: Some(START_DELAY * 2),
                released_bytes: 1_000_000,
                refused_bytes,
                ..LiveProgress::default()
            };
            (0..100).for_each(|_| controller.add_sample(Sample { live, has_queue: true, ..Sample::default() }));
            controller.interval_seconds.unwrap()
        };
        assert!(compute_interval(300_000) < 1.6 && compute_interval(2_000_000) > 3.0);
    }

    #[test]
    fn does_not_throttle_for_a_storm_or_a_disk_that_stays_slow() {
        assert_eq!(run_ticks(&mut create_idle_controller(), 20, 500, 5_000_000), None);
        assert_eq!(run_ticks(&mut create_idle_controller(), 500, 500, 0), None);
    }
}
