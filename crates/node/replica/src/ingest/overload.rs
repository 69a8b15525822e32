//! Throttles all live connections while live segments queue in this node.
//!
//! Most of the cost of a small segment is per segment, so a longer interval between batches first
//! raises the node's capacity. Beyond that it caps the fastest robots, which buffer the rest.
//! journal/overload.md has the measurements.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_platform::EventLoopKind;
use cbb_protocol::robot::Throttle;
use tokio::time::Instant;

use super::admission::LiveProgress;
use crate::context::Context;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// Throttling starts after this many consecutive ticks with this much delay, so a stall of the disk does not start it.
const START_TICK_COUNT: u32 = 5;
const START_DELAY: Duration = Duration::from_millis(200);
const MAX_UNANSWERED_TICK_COUNT: u32 = 3;
/// Beyond this, robots take the delay of their probes for a queue on their link.
const MAX_EVENT_LOOP_LAG: Duration = Duration::from_millis(50);
/// The queueing delay that the throttle then maintains.
const TARGET_DELAY: Duration = Duration::from_millis(60);
/// While throttling, the live budget holds this much queueing delay.
const BUDGET_DELAY: Duration = Duration::from_millis(100);
const MIN_INTERVAL_SECONDS: f64 = 0.1;
const INITIAL_INTERVAL_SECONDS: f64 = 0.25;
const MAX_INTERVAL_SECONDS: f64 = 8.0;
/// A tick adds this share of the delay beyond the target to the interval, up to the limit.
const INCREASE_GAIN: f64 = 0.15;
const MAX_INCREASE_SECONDS: f64 = 0.06;
/// A longer interval saves little more CPU, and only caps rates. Robots follow it an interval late, so
/// it would overshoot and idle the node. It therefore grows only while refusals exceed the tolerated ratio.
const EFFICIENT_INTERVAL_SECONDS: f64 = 1.5;
const TOLERATED_REFUSAL_RATIO: f64 = 0.5;
/// The Nth consecutive tick within the target takes N times this off the interval.
const DECREASE_SECONDS: f64 = 0.0005;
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
    /// How late the tick was, and so how long frames wait in their sockets.
    event_loop_lag: Duration,
    backlog_bytes: u64,
}

/// What admission applies while the node is overloaded.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct OverloadLimits {
    pub throttle: Throttle,
    pub live_budget_bytes: usize,
}

#[derive(Default)]
struct Controller {
    tick_count: u64,
    /// The lowest latencies of the previous and the current period, which a slow disk or network explains.
    base_latencies: [Option<Duration>; 2],
    live_bytes_per_second: f64,
    refused_bytes_per_second: f64,
    backlog_bytes_per_second: f64,
    unanswered_tick_count: u32,
    late_tick_count: u32,
    timely_tick_count: u32,
    interval_seconds: Option<f64>,
}

impl Controller {
    fn get_base_latency(&self) -> Duration {
        self.base_latencies.into_iter().flatten().min().unwrap_or_default()
    }

    fn add_sample(&mut self, sample: Sample) {
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(BASE_PERIOD_TICK_COUNT) {
            self.base_latencies = [self.base_latencies[1], None];
        }
        self.base_latencies[1] = self.base_latencies[1].into_iter().chain(sample.live.min_latency).min();
        let seconds = (TICK_INTERVAL + sample.event_loop_lag).as_secs_f64();
        let update_rate = |rate: &mut f64, bytes: u64| *rate += (bytes as f64 / seconds - *rate) * RATE_SMOOTHING;
        update_rate(&mut self.live_bytes_per_second, sample.live.released_bytes);
        update_rate(&mut self.refused_bytes_per_second, sample.live.refused_bytes);
        update_rate(&mut self.backlog_bytes_per_second, sample.backlog_bytes);
        // If backlog is most of the load, as in a storm, live traffic must not pay for the delay.
        if self.backlog_bytes_per_second > self.live_bytes_per_second {
            return self.adjust_interval(Duration::ZERO);
        }
        let Some(latency) = sample.live.min_latency else {
            // Batches complete in bursts, so the next latency stands for these ticks too.
            self.unanswered_tick_count = (self.unanswered_tick_count + 1).min(MAX_UNANSWERED_TICK_COUNT);
            if !sample.has_queue {
                self.unanswered_tick_count = 0;
                self.adjust_interval(sample.event_loop_lag);
            }
            return;
        };
        let queueing_delay = if sample.has_queue { latency - self.get_base_latency() } else { Duration::ZERO };
        for _ in 0..=std::mem::take(&mut self.unanswered_tick_count) {
            self.adjust_interval(sample.event_loop_lag + queueing_delay);
        }
    }

    fn adjust_interval(&mut self, delay: Duration) {
        self.late_tick_count = if delay > START_DELAY { self.late_tick_count.saturating_add(1) } else { 0 };
        self.timely_tick_count = if delay > TARGET_DELAY { 0 } else { self.timely_tick_count.saturating_add(1) };
        let seconds = self.interval_seconds.unwrap_or_default();
        let change = if self.refused_bytes_per_second > self.live_bytes_per_second * TOLERATED_REFUSAL_RATIO {
            MAX_INCREASE_SECONDS / (seconds / EFFICIENT_INTERVAL_SECONDS).max(1.0)
        } else if delay > TARGET_DELAY && seconds < EFFICIENT_INTERVAL_SECONDS {
            ((delay - TARGET_DELAY).as_secs_f64() * INCREASE_GAIN).min(MAX_INCREASE_SECONDS)
        } else {
            -f64::from(self.timely_tick_count) * DECREASE_SECONDS
        };
        self.interval_seconds = match self.interval_seconds {
            None => (self.late_tick_count >= START_TICK_COUNT).then_some(INITIAL_INTERVAL_SECONDS),
            Some(seconds) if seconds + change < MIN_INTERVAL_SECONDS => None,
            Some(seconds) => Some((seconds + change).min(MAX_INTERVAL_SECONDS)),
        };
    }

    fn is_congested(&self) -> bool {
        self.interval_seconds.is_some() && self.timely_tick_count == 0
    }

    fn compute_limits(&self) -> Option<OverloadLimits> {
        let seconds = self.interval_seconds?;
        let batch_bytes = NonZeroU32::new((BATCH_BYTE_SECONDS / seconds) as u32)?;
        let budget_seconds = (self.get_base_latency() + BUDGET_DELAY).as_secs_f64();
        Some(OverloadLimits {
            throttle: Throttle { interval_ms: (seconds * 1e3) as u16, batch_bytes },
            live_budget_bytes: (self.live_bytes_per_second * budget_seconds) as usize,
        })
    }
}

pub(super) fn start(context: &Arc<Context>) {
    let event_loop = context.platform.executor.select_event_loop(EventLoopKind::Live);
    context.tasks.spawn_on(&event_loop, run_controller(context.clone()));
}

async fn run_controller(context: Arc<Context>) {
    let (admission, mut controller, mut total_backlog_bytes) = (&context.ingest.admission, Controller::default(), 0);
    loop {
        let deadline = Instant::now() + TICK_INTERVAL;
        tokio::time::sleep_until(deadline).await;
        let backlog_bytes = context.stats.backlog.bytes.load(Ordering::Relaxed) - total_backlog_bytes;
        total_backlog_bytes += backlog_bytes;
        let (live, has_queue) = (admission.take_live_progress(), admission.has_live_queue());
        let event_loop_lag = deadline.elapsed();
        controller.add_sample(Sample { live, has_queue, event_loop_lag, backlog_bytes });
        let limits = controller.compute_limits();
        tracing::debug!(?live, has_queue, ?event_loop_lag, backlog_bytes, ?limits, "live load");
        admission
            .backlog_scheduler
            .lock()
            .reschedule_sessions(controller.is_congested() || event_loop_lag > MAX_EVENT_LOOP_LAG);
        match (admission.replace_overload_limits(limits), limits) {
            (None, Some(_)) => tracing::warn!("the node is overloaded, and throttles live segments"),
            (Some(_), None) => tracing::info!("the node no longer throttles live segments"),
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
            refused_bytes: 0,
        };
        let sample = Sample { live, has_queue: true, backlog_bytes, ..Sample::default() };
        (0..tick_count).for_each(|_| controller.add_sample(sample));
        controller.compute_limits().map(|limits| limits.throttle.interval_ms)
    }

    fn create_idle_controller() -> Controller {
        let mut controller = Controller::default();
        assert_eq!(run_ticks(&mut controller, 50, 20, 0), None);
        controller
    }

    #[test]
    fn throttles_only_while_a_queue_persists() {
        let controller = &mut create_idle_controller();
        assert_eq!(run_ticks(controller, START_TICK_COUNT - 1, 3000, 0), None);
        assert_eq!(run_ticks(controller, 1, 20, 0), None);
        assert_eq!(run_ticks(controller, START_TICK_COUNT, 500, 0), Some(250));
        assert!(matches!(run_ticks(controller, 40, 500, 0), Some(1500..1600)));
        assert_eq!(run_ticks(controller, 130, 20, 0), None);
    }

    #[test]
    fn caps_rates_only_while_many_segments_are_refused() {
        let compute_interval = |refused_bytes| {
            let mut controller = create_idle_controller();
            let live = LiveProgress { min_latency: Some(START_DELAY * 2), released_bytes: 1_000_000, refused_bytes };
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
