//! Paces backlog so that the queue on a shared radio or uplink stays short, and applies the
//! upload limit. No I/O. journal/lanes-and-pacing.md explains the controller.

use std::num::NonZeroU64;
use std::time::Duration;

use tokio::time::Instant;

/// The queueing delay that backlog may cause, in seconds.
const TARGET_DELAY: f64 = 0.06;
/// The target while an investigation waits. It is higher, so the other robots' backlog yields.
const PRIORITIZED_TARGET_DELAY: f64 = 0.18;
/// The time in which the controller tries to correct the delay, in seconds.
const CORRECTION_TIME: f64 = 0.5;
/// Below this queueing delay, in seconds, the link counts as not full.
const SHORT_QUEUE_DELAY: f64 = 0.015;
/// The lowest load, as a share of the link's capacity, that the controller infers or aims for.
const MIN_LOAD: f64 = 0.25;
const INITIAL_RATE: f64 = 32e3;
const MIN_RATE: f64 = 2e3;
const MAX_RATE: f64 = 100e9;
/// The additive increase per sample, which makes competing robots converge to equal rates.
const RATE_INCREMENT: f64 = 200.0;
/// After this many samples without a queue, the link has spare capacity and the rate grows fast.
const SLOW_START_SAMPLE_COUNT: u32 = 8;
/// A node closes a connection that takes much longer for one frame, in seconds.
const MAX_SEGMENT_SEND_TIME: f64 = 60.0;
/// One write may carry the bytes of this time.
const BURST_TIME: Duration = Duration::from_millis(20);
const MIN_WRITE_BYTES: usize = 1400;
/// The lowest round-trip time is remembered for one to two of these periods.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(600);
const FAST_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// A token bucket, as the time at which everything sent so far is paid for.
#[derive(Clone, Copy)]
struct Bucket(Instant);

impl Bucket {
    fn consume(&mut self, byte_count: usize, bytes_per_second: f64, now: Instant) {
        let start = now.checked_sub(BURST_TIME).unwrap_or(now).max(self.0);
        self.0 = start + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
    }
}

pub(crate) struct Pacer {
    /// The backlog rate, in bytes per second.
    rate: f64,
    /// The rates that the last two samples set, the older first.
    probed_rates: [f64; 2],
    min_rate: f64,
    backlog_bucket: Bucket,
    is_backlog_active: bool,
    is_prioritized: bool,
    /// Whether a write has waited for `backlog_bucket` since the last sample.
    is_rate_limited: bool,
    was_rate_limited: bool,
    short_queue_sample_count: u32,
    /// When the last answered probe was sent, and its queueing delay.
    last_sample: (Instant, f64),
    /// The lowest round-trip times of the previous and the current period.
    base_round_trips: [Duration; 2],
    base_period_end: Instant,

    limit: Option<NonZeroU64>,
    /// Live segments consume both buckets of the limit, but wait only for their own.
    live_limit_bucket: Bucket,
    total_limit_bucket: Bucket,
}

impl Pacer {
    pub fn new(limit: Option<NonZeroU64>, now: Instant) -> Self {
        Self {
            rate: INITIAL_RATE,
            probed_rates: [INITIAL_RATE; 2],
            min_rate: MIN_RATE,
            backlog_bucket: Bucket(now),
            is_backlog_active: false,
            is_prioritized: false,
            is_rate_limited: false,
            was_rate_limited: true,
            short_queue_sample_count: SLOW_START_SAMPLE_COUNT,
            last_sample: (now, 0.0),
            base_round_trips: [Duration::MAX; 2],
            base_period_end: now + BASE_DELAY_PERIOD,
            limit,
            live_limit_bucket: Bucket(now),
            total_limit_bucket: Bucket(now),
        }
    }

    pub fn get_limit(&self) -> Option<NonZeroU64> {
        self.limit
    }

    pub fn set_limit(&mut self, limit: Option<NonZeroU64>, now: Instant) {
        (self.limit, self.live_limit_bucket, self.total_limit_bucket) = (limit, Bucket(now), Bucket(now));
    }

    /// Starts or ends a backlog connection. Each starts slowly, because the link may have changed.
    pub fn set_backlog_active(&mut self, is_active: bool) {
        (self.is_backlog_active, self.was_rate_limited, self.is_prioritized) = (is_active, true, false);
        (self.rate, self.short_queue_sample_count) = (INITIAL_RATE, SLOW_START_SAMPLE_COUNT);
        self.probed_rates = [INITIAL_RATE; 2];
    }

    /// Announces the backlog segment that is written next.
    pub fn start_segment(&mut self, byte_count: usize, is_prioritized: bool) {
        self.min_rate = MIN_RATE.max(byte_count as f64 / MAX_SEGMENT_SEND_TIME);
        if is_prioritized && !self.is_prioritized {
            self.short_queue_sample_count = SLOW_START_SAMPLE_COUNT;
        }
        self.is_prioritized = is_prioritized;
    }

    /// Returns how often the live lane should measure the round trip for this pacer.
    pub fn get_probe_interval(&self) -> Option<Duration> {
        let is_limited = self.is_rate_limited || self.was_rate_limited;
        self.is_backlog_active.then_some(if is_limited { FAST_PROBE_INTERVAL } else { SLOW_PROBE_INTERVAL })
    }

    /// Returns the latest measurement of the queueing delay.
    pub fn get_queueing_delay(&self) -> Duration {
        Duration::from_secs_f64(self.last_sample.1)
    }

    fn get_target_delay(&self) -> f64 {
        if self.is_prioritized { PRIORITIZED_TARGET_DELAY } else { TARGET_DELAY }
    }

    fn compute_queueing_delay(&self, round_trip: Duration) -> f64 {
        round_trip.saturating_sub(self.base_round_trips[0].min(self.base_round_trips[1])).as_secs_f64()
    }

    /// Takes the time that an unanswered probe has waited, which bounds the delay from below.
    pub fn add_late_probe(&mut self, elapsed: Duration) {
        let excess = self.compute_queueing_delay(elapsed) - self.get_target_delay();
        if excess > CORRECTION_TIME / 2.0 {
            let limit = self.probed_rates[1] * (1.0 - excess / CORRECTION_TIME).max(MIN_LOAD);
            self.rate = self.rate.min(limit).max(MIN_RATE);
        }
    }

    /// Takes a round trip of the live lane, which has crossed the same queues as the backlog.
    pub fn add_round_trip(&mut self, sent_at: Instant, now: Instant) {
        if now >= self.base_period_end {
            self.base_round_trips = [self.base_round_trips[1], Duration::MAX];
            self.base_period_end = now + BASE_DELAY_PERIOD;
        }
        self.base_round_trips[1] = self.base_round_trips[1].min(now - sent_at);
        let delay = self.compute_queueing_delay(now - sent_at);
        let (last_sent_at, last_delay) = std::mem::replace(&mut self.last_sample, (sent_at, delay));
        if !self.is_backlog_active {
            return;
        }
        let target = self.get_target_delay();
        let rate = if delay < SHORT_QUEUE_DELAY {
            self.short_queue_sample_count += 1;
            self.rate * if self.short_queue_sample_count > SLOW_START_SAMPLE_COUNT { 1.5 } else { 1.05 }
        } else {
            self.short_queue_sample_count = 0;
            // Between two probes, the queue grew by the excess of the load over the link's capacity.
            let elapsed = (sent_at - last_sent_at).max(FAST_PROBE_INTERVAL).as_secs_f64();
            let load = (1.0 + (delay - last_delay) / elapsed).max(MIN_LOAD);
            let desired_load = (1.0 + (target - delay) / CORRECTION_TIME).max(MIN_LOAD);
            // That load came from the rate before the last change. Going halfway damps noise.
            let desired_rate = self.probed_rates[0] * desired_load / load;
            (self.rate * desired_rate).sqrt().clamp(self.rate * 0.5, self.rate * 1.25)
        };
        self.was_rate_limited = std::mem::take(&mut self.is_rate_limited) || self.backlog_bucket.0 > now;
        if rate < self.rate || self.was_rate_limited {
            let increment = if delay < target { RATE_INCREMENT } else { 0.0 };
            self.rate = (rate + increment).clamp(MIN_RATE, MAX_RATE);
        }
        self.probed_rates = [self.probed_rates[1], self.rate];
    }

    /// Returns how many backlog bytes may be written now, or when to ask again.
    pub fn get_backlog_allowance(&mut self, requested_bytes: usize, now: Instant) -> Result<usize, Instant> {
        let burst_bytes = |rate: f64| ((rate * BURST_TIME.as_secs_f64()) as usize).max(MIN_WRITE_BYTES);
        if self.total_limit_bucket.0 > now {
            return Err(self.total_limit_bucket.0);
        }
        self.is_rate_limited |= self.backlog_bucket.0 > now || requested_bytes > burst_bytes(self.rate);
        if self.backlog_bucket.0 > now {
            return Err(self.backlog_bucket.0);
        }
        let limit = self.limit.map_or(MAX_RATE, |limit| limit.get() as f64);
        Ok(requested_bytes.min(burst_bytes(self.rate.min(limit))))
    }

    pub fn consume_backlog_bytes(&mut self, byte_count: usize, now: Instant) {
        self.backlog_bucket.consume(byte_count, self.rate.max(self.min_rate), now);
        if let Some(limit) = self.limit {
            self.total_limit_bucket.consume(byte_count, limit.get() as f64, now);
        }
    }

    /// Returns when the upload limit allows the next live segment.
    pub fn get_live_send_time(&self) -> Instant {
        self.live_limit_bucket.0
    }

    pub fn consume_live_bytes(&mut self, byte_count: usize, now: Instant) {
        if let Some(limit) = self.limit {
            self.live_limit_bucket.consume(byte_count, limit.get() as f64, now);
            self.total_limit_bucket.consume(byte_count, limit.get() as f64, now);
        }
    }
}
