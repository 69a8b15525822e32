//! Paces backlog so that the queue on a shared radio or uplink stays short, and applies the
//! upload limit. No I/O. journal/decisions/backlog-pacing.md explains the controller.
//!
//! The live lane's time requests cross the same queues as the backlog, so their answers serve as
//! acknowledgements: each starts a round in which each backlog connection may write its window. The
//! window follows the ratio of the target round trip to the measured one.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::task::Waker;
use std::time::Duration;

use tokio::time::Instant;

use crate::jitter_filter::JitterFilter;

/// The queueing delay that backlog may cause.
const TARGET_DELAY: Duration = Duration::from_millis(70);
/// A new connection's target starts here, and grows by its age divided by `TARGET_GROWTH_DIVISOR`. Robots
/// return together, and each of the later ones needs several round trips before it sends at speed.
const INITIAL_TARGET_DELAY: Duration = Duration::from_millis(15);
const TARGET_GROWTH_DIVISOR: u32 = 100;
/// The target while an investigation waits. It is higher, so the other robots' backlog yields.
const PRIORITIZED_TARGET_DELAY: Duration = Duration::from_millis(165);
/// When an investigation starts waiting, the window grows at once by this multiple, up to the limit.
const PRIORITIZED_WINDOW_FACTOR: f64 = 7.0;
const MAX_PRIORITIZED_INCREASE_BYTES: f64 = 128e3;
/// Below this queueing delay the link counts as not full.
const SHORT_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// Below this queueing delay, no other robot's backlog is at its target.
const SPARE_CAPACITY_DELAY: Duration = Duration::from_millis(35);
/// The target and the short queue grow by these shares of the base round trip. A long path has more
/// jitter, and few rounds per second in which to recover from it.
const TARGET_ROUND_TRIP_SHARE: f64 = 0.25;
const SHORT_QUEUE_ROUND_TRIP_SHARE: f64 = 0.15;
/// The least growth per round on a link that is not full, which matters if its round trip is long.
const SHORT_QUEUE_GAIN: f64 = 1.25;
const MIN_GAIN: f64 = 0.5;
const MAX_GAIN: f64 = 1.5;
const MAX_PRIORITIZED_GAIN: f64 = 3.0;
const INITIAL_WINDOW_BYTES: f64 = 8e3;
const MAX_WINDOW_BYTES: f64 = 1e9;
/// Each round adds this many times the square root of the window. Small windows gain relatively
/// more, so competing robots converge to equal shares on slow and fast links alike.
const WINDOW_INCREMENT_FACTOR: f64 = 2.0;
/// In bytes per second. It applies also while no time request is answered.
const MIN_RATE: f64 = 2e3;
/// Backlog this young is sent at no less than half the rate of its recording. A busy node delays time requests as
/// a full link does, so segments that just missed the live lane would otherwise take `MAX_SEGMENT_SEND_TIME`.
pub(crate) const RECENT_BACKLOG_AGE: Duration = Duration::from_secs(20);
/// A window is written within this share of the expected round.
const PACED_ROUND_SHARE: f64 = 0.8;
/// In seconds. A node reserves memory for a frame while it arrives.
const MAX_SEGMENT_SEND_TIME: f64 = 60.0;
/// The time at the upload limit that one live segment may take.
const MAX_LIVE_SEND_SECONDS: u64 = 2;
const MAX_URGENT_SEND_SECONDS: u64 = 10;
/// One write may carry the bytes of this time.
const BURST_TIME: Duration = Duration::from_millis(20);
const MIN_WRITE_BYTES: usize = 1400;
/// The lowest round-trip time is remembered for one to two of these periods.
const BASE_DELAY_PERIOD: Duration = Duration::from_secs(600);
/// A robot that connects during a storm has not seen the empty link. Its estimate of that round
/// trip is limited to this, plus the time since its first sample divided by `BASE_GROWTH_DIVISOR`.
const INITIAL_BASE_ROUND_TRIP: Duration = Duration::from_millis(20);
const BASE_GROWTH_DIVISOR: u32 = 50;
/// Other robots' backlog explains no more than this of a round trip.
const MAX_UNSEEN_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// The interval between time requests while the window limits the upload, and so the shortest round.
pub(crate) const FAST_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PRIORITIZED_PROBE_INTERVAL: Duration = Duration::from_millis(10);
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

/// Estimates the round-trip time of the link without a queue.
struct BaseRoundTrip {
    /// The lowest samples of the previous and the current period.
    minimums: [Duration; 2],
    period_end: Instant,
    first_sample_at: Option<Instant>,
}

impl BaseRoundTrip {
    /// Returns the new estimate.
    fn add_sample(&mut self, round_trip: Duration, now: Instant) -> Duration {
        if now >= self.period_end {
            (self.minimums, self.period_end) = ([self.minimums[1], Duration::MAX], now + BASE_DELAY_PERIOD);
        }
        self.minimums[1] = self.minimums[1].min(round_trip);
        let minimum = self.minimums[0].min(self.minimums[1]);
        let growth = (now - *self.first_sample_at.get_or_insert(now)) / BASE_GROWTH_DIVISOR;
        minimum.min(minimum.saturating_sub(MAX_UNSEEN_QUEUE_DELAY).max(INITIAL_BASE_ROUND_TRIP) + growth)
    }
}

/// The share of one backlog connection.
struct Window {
    /// The backlog that one round may write.
    bytes: f64,
    /// The window before the latest investigation.
    ordinary_bytes: f64,
    /// What the current round has written, and what the previous one wrote beyond its window.
    written_bytes: f64,
    written_at: Instant,
    was_limited: bool,
    /// Wakes the connection when the next round starts.
    round_waker: Option<Waker>,
    /// In bytes per second.
    min_rate: f64,
    bucket: Bucket,
    opened_at: Instant,
    is_prioritized: bool,
}

impl Window {
    /// The robot's `window_count` windows share the limit on the increase.
    fn set_prioritized(&mut self, is_prioritized: bool, window_count: usize) {
        match (std::mem::replace(&mut self.is_prioritized, is_prioritized), is_prioritized) {
            (false, true) => {
                self.ordinary_bytes = self.bytes;
                self.bytes +=
                    (self.bytes * PRIORITIZED_WINDOW_FACTOR).min(MAX_PRIORITIZED_INCREASE_BYTES / window_count as f64);
            }
            // Other robots may still be sending their part of the investigation.
            (true, false) => self.bytes = self.bytes.min(self.ordinary_bytes),
            _ => {}
        }
    }

    /// Returns whether the current round has used so much of the window that it may become the limit.
    fn is_limited(&self) -> bool {
        self.written_bytes >= self.bytes / 2.0
    }

    fn get_probe_interval(&self) -> Option<Duration> {
        let is_limited = self.was_limited || self.is_limited();
        (self.written_bytes > 0.0).then_some(if is_limited { self.get_min_round_time() } else { SLOW_PROBE_INTERVAL })
    }

    fn get_min_round_time(&self) -> Duration {
        if self.is_prioritized { PRIORITIZED_PROBE_INTERVAL } else { FAST_PROBE_INTERVAL }
    }

    /// Returns the bytes per second at which the window is written.
    fn get_pacing_rate(&self, round_trip: Duration) -> f64 {
        let round_time = round_trip.max(self.get_min_round_time());
        (self.bytes / (PACED_ROUND_SHARE * round_time.as_secs_f64())).max(self.min_rate)
    }

    fn start_round(&mut self, round_trip: Duration, base_round_trip: Duration, is_jitter: bool, now: Instant) {
        let (target_delay, max_gain) = match self.is_prioritized {
            true => (PRIORITIZED_TARGET_DELAY, MAX_PRIORITIZED_GAIN),
            false => {
                (TARGET_DELAY.min(INITIAL_TARGET_DELAY + (now - self.opened_at) / TARGET_GROWTH_DIVISOR), MAX_GAIN)
            }
        };
        let long_path_delay = base_round_trip.saturating_sub(FAST_PROBE_INTERVAL);
        let target = base_round_trip + target_delay + long_path_delay.mul_f64(TARGET_ROUND_TRIP_SHARE);
        let short_queue_delay = SHORT_QUEUE_DELAY + long_path_delay.mul_f64(SHORT_QUEUE_ROUND_TRIP_SHARE);
        // The sample reflects the previous round's window, so a full correction would oscillate.
        let gain = target.div_duration_f64(round_trip).sqrt();
        let min_gain = match round_trip - base_round_trip < short_queue_delay {
            true => SHORT_QUEUE_GAIN,
            false if is_jitter => 1.0,
            false => MIN_GAIN,
        };
        let bytes = self.bytes * gain.clamp(min_gain, max_gain) + WINDOW_INCREMENT_FACTOR * self.bytes.sqrt();
        self.was_limited = self.is_limited();
        self.written_bytes = (self.written_bytes - self.bytes).clamp(0.0, MIN_WRITE_BYTES as f64);
        self.bytes = bytes.min(if self.was_limited { MAX_WINDOW_BYTES } else { self.bytes });
        self.bucket.0 = self.bucket.0.min(now);
        if let Some(waker) = self.round_waker.take() {
            waker.wake();
        }
    }
}

pub(crate) struct Pacer {
    /// The windows of the open backlog connections, by their slots.
    windows: BTreeMap<usize, Window>,
    round_trip: Duration,
    base_round_trip: BaseRoundTrip,
    queueing_delay: Duration,
    /// When the latest answered probe was sent.
    probe_sent_at: Option<Instant>,
    is_probe_requested: bool,
    /// The robot's own scheduling delay during that probe.
    local_delay: Duration,
    jitter_filter: JitterFilter,

    limit: Option<NonZeroU64>,
    /// Segments consume the buckets of their own and all lower priorities, but wait only for their own.
    urgent_limit_bucket: Bucket,
    live_limit_bucket: Bucket,
    total_limit_bucket: Bucket,
}

impl Pacer {
    pub fn new(limit: Option<NonZeroU64>, now: Instant) -> Self {
        Self {
            windows: BTreeMap::new(),
            round_trip: INITIAL_BASE_ROUND_TRIP,
            base_round_trip: BaseRoundTrip { minimums: [Duration::MAX; 2], period_end: now, first_sample_at: None },
            queueing_delay: Duration::ZERO,
            probe_sent_at: None,
            is_probe_requested: false,
            local_delay: Duration::ZERO,
            jitter_filter: JitterFilter::default(),
            limit,
            urgent_limit_bucket: Bucket(now),
            live_limit_bucket: Bucket(now),
            total_limit_bucket: Bucket(now),
        }
    }

    pub fn get_limit(&self) -> Option<NonZeroU64> {
        self.limit
    }

    pub fn set_limit(&mut self, limit: Option<NonZeroU64>, now: Instant) {
        (self.limit, self.live_limit_bucket, self.total_limit_bucket) = (limit, Bucket(now), Bucket(now));
        self.urgent_limit_bucket = Bucket(now);
    }

    /// Adds the window of the connection in `slot`. The first starts slowly, because the link may have changed. A further
    /// one takes half of the largest, so the robot's rate does not jump.
    pub fn open_window(&mut self, slot: usize, now: Instant) {
        let largest = self.windows.values_mut().max_by(|left, right| left.bytes.total_cmp(&right.bytes));
        let (bytes, opened_at) = largest.map_or((INITIAL_WINDOW_BYTES, now), |largest| {
            largest.bytes /= 2.0;
            (largest.bytes, largest.opened_at)
        });
        let window = Window {
            bytes,
            ordinary_bytes: bytes,
            written_bytes: 0.0,
            written_at: now,
            was_limited: true,
            round_waker: None,
            min_rate: MIN_RATE,
            bucket: Bucket(now.checked_sub(BURST_TIME).unwrap_or(now)),
            opened_at,
            is_prioritized: false,
        };
        self.windows.insert(slot, window);
    }

    pub fn close_window(&mut self, slot: usize) {
        self.windows.remove(&slot);
    }

    /// Returns the backlog that all connections may write in one round.
    pub fn sum_windows(&self) -> usize {
        self.windows.values().map(|window| window.bytes as usize).sum()
    }

    /// Announces the backlog segment that `slot` writes next. `recent_span` is the time in which it was
    /// recorded, if it is younger than [`RECENT_BACKLOG_AGE`].
    pub fn start_segment(
        &mut self,
        slot: usize,
        byte_count: usize,
        recent_span: Option<Duration>,
        is_prioritized: bool,
    ) {
        let window_count = self.windows.len();
        let Some(window) = self.windows.get_mut(&slot) else { return };
        let send_time = recent_span.map_or(f64::INFINITY, |span| 2.0 * span.as_secs_f64());
        window.min_rate = MIN_RATE.max(byte_count as f64 / send_time.clamp(1.0, MAX_SEGMENT_SEND_TIME));
        window.set_prioritized(is_prioritized, window_count);
    }

    /// Notes that an investigation waits for the segments that are being written, or for one behind them.
    pub fn prioritize_windows(&mut self) {
        let window_count = self.windows.len();
        self.windows.values_mut().for_each(|window| window.set_prioritized(true, window_count));
    }

    /// Returns how often the live lane should measure the round trip for this pacer.
    pub fn get_probe_interval(&self) -> Option<Duration> {
        let requested_interval = self.is_probe_requested.then_some(FAST_PROBE_INTERVAL);
        self.windows.values().filter_map(Window::get_probe_interval).chain(requested_interval).min()
    }

    /// Returns the lowest recent round trip, or `Duration::MAX` before the first.
    pub fn get_min_round_trip(&self) -> Duration {
        self.base_round_trip.minimums[0].min(self.base_round_trip.minimums[1])
    }

    /// Returns the latest measurement of the queueing delay.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delay
    }

    /// Returns whether the latest probe was sent at `since` or later, and met no long queue.
    /// Requests another probe if it was sent earlier.
    pub fn confirm_spare_capacity(&mut self, since: Instant) -> bool {
        self.is_probe_requested = self.probe_sent_at.is_none_or(|sent_at| sent_at < since);
        !self.is_probe_requested && self.queueing_delay < SPARE_CAPACITY_DELAY
    }

    /// Whether backlog is being sent, and the latest probe has met a longer queue than ordinary backlog causes.
    pub fn is_above_target(&self) -> bool {
        !self.windows.is_empty() && self.queueing_delay > TARGET_DELAY
    }

    /// Returns the latest round trip.
    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the longest round trip that shows no queue on the link, or `None` without a backlog connection.
    pub fn get_short_round_trip(&self) -> Option<Duration> {
        (!self.windows.is_empty()).then(|| self.round_trip - self.queueing_delay + SHORT_QUEUE_DELAY)
    }

    /// Takes a round trip of the live lane, and starts the next round. `local_delay` is the part of `round_trip` for
    /// which the robot did not run the lane.
    pub fn add_round_trip(&mut self, round_trip: Duration, local_delay: Duration, now: Instant) {
        let sent_at = now.checked_sub(round_trip).unwrap_or(now);
        (self.probe_sent_at, self.is_probe_requested, self.local_delay) = (Some(sent_at), false, local_delay);
        let base_round_trip = self.base_round_trip.add_sample(round_trip, now);
        let round_trip = round_trip.saturating_sub(local_delay).max(base_round_trip);
        (self.queueing_delay, self.round_trip) = (round_trip - base_round_trip, round_trip);
        let own_delay = self.jitter_filter.add_probe(sent_at, self.queueing_delay >= SPARE_CAPACITY_DELAY, now);
        let is_jitter = own_delay.is_some_and(|delay| delay < base_round_trip + TARGET_DELAY);
        self.windows.values_mut().for_each(|window| window.start_round(round_trip, base_round_trip, is_jitter, now));
    }

    /// Returns how many backlog bytes `slot` may write now, or when to ask again. `waker` is woken
    /// if a round starts before that.
    pub fn get_backlog_allowance(&mut self, slot: usize, waker: &Waker, now: Instant) -> Result<usize, Instant> {
        let Some(window) = self.windows.get_mut(&slot) else { return Ok(MIN_WRITE_BYTES) };
        let remaining_bytes = window.bytes - window.written_bytes;
        let mut allowed_at = self.total_limit_bucket.0.max(window.bucket.0);
        if remaining_bytes <= 0.0 {
            allowed_at =
                allowed_at.max(window.written_at + Duration::from_secs_f64(MIN_WRITE_BYTES as f64 / window.min_rate));
        }
        if allowed_at > now {
            window.round_waker = Some(waker.clone());
            return Err(allowed_at);
        }
        Ok((remaining_bytes as usize).min(self.get_burst_bytes(slot)).max(MIN_WRITE_BYTES))
    }

    /// Returns the bytes that one write of `slot` may carry.
    pub fn get_burst_bytes(&self, slot: usize) -> usize {
        let rate = self.windows.get(&slot).map_or(MIN_RATE, |window| window.get_pacing_rate(self.round_trip));
        // A connection that runs late would otherwise never use enough of its window for that to grow.
        let burst_bytes = rate * BURST_TIME.max(self.local_delay).as_secs_f64();
        burst_bytes.min(self.limit.map_or(f64::INFINITY, |limit| limit.get() as f64 * BURST_TIME.as_secs_f64()))
            as usize
    }

    pub fn consume_backlog_bytes(&mut self, slot: usize, byte_count: usize, now: Instant) {
        self.jitter_filter.add_write(byte_count, now);
        if let Some(window) = self.windows.get_mut(&slot) {
            (window.written_bytes, window.written_at) = (window.written_bytes + byte_count as f64, now);
            window.bucket.consume(byte_count, window.get_pacing_rate(self.round_trip), now);
        }
        if let Some(limit) = self.limit {
            self.total_limit_bucket.consume(byte_count, limit.get() as f64, now);
        }
    }

    /// Returns when the upload limit allows the next live segment.
    pub fn get_live_send_time(&self, is_urgent: bool) -> Instant {
        if is_urgent { self.urgent_limit_bucket.0 } else { self.live_limit_bucket.0 }
    }

    /// Returns the most that the live lane sends at once under the upload limit. A larger segment is
    /// backlog, which is paced and lets later live segments pass.
    pub fn get_max_live_bytes(&self, is_urgent: bool) -> usize {
        let seconds = if is_urgent { MAX_URGENT_SEND_SECONDS } else { MAX_LIVE_SEND_SECONDS };
        let byte_count = self.limit.map_or(u64::MAX, |limit| limit.get().saturating_mul(seconds));
        usize::try_from(byte_count).unwrap_or(usize::MAX).max(MIN_WRITE_BYTES)
    }

    pub fn consume_live_bytes(&mut self, byte_count: usize, is_urgent: bool, now: Instant) {
        if let Some(limit) = self.limit {
            if is_urgent {
                self.urgent_limit_bucket.consume(byte_count, limit.get() as f64, now);
            }
            self.live_limit_bucket.consume(byte_count, limit.get() as f64, now);
            self.total_limit_bucket.consume(byte_count, limit.get() as f64, now);
        }
    }
}
