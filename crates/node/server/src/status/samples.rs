//! Recent values of counters, from which rates are estimated.

use std::collections::VecDeque;
use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Node;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RATE_SAMPLE_COUNT: usize = 11;
/// Disk growth is sampled each minute for a day, which spans shifts and archiving.
const TICKS_PER_DISK_SAMPLE: u64 = 60;
const DISK_SAMPLE_COUNT: usize = 24 * 60;

/// The last `CAPACITY` values of one quantity.
#[derive(Default)]
pub(super) struct Series<const CAPACITY: usize>(Mutex<VecDeque<(Instant, u64)>>);

impl<const CAPACITY: usize> Series<CAPACITY> {
    fn add_sample(&self, value: u64) {
        let mut samples = self.0.lock();
        if samples.len() == CAPACITY {
            samples.pop_front();
        }
        samples.push_back((Instant::now(), value));
    }

    /// Returns the growth per second from the oldest sample to `value`, the present one.
    pub(super) fn compute_rate(&self, value: u64) -> f64 {
        self.0.lock().front().map_or(0.0, |(time, oldest)| {
            value.saturating_sub(*oldest) as f64 / time.elapsed().max(SAMPLE_INTERVAL).as_secs_f64()
        })
    }
}

#[derive(Default)]
pub(crate) struct Samples {
    pub(super) live_events: Series<RATE_SAMPLE_COUNT>,
    pub(super) backlog_bytes: Series<RATE_SAMPLE_COUNT>,
    pub(super) stored_bytes: Series<DISK_SAMPLE_COUNT>,
}

pub(super) async fn record_samples(node: Weak<Node>) {
    for tick in 0.. {
        if let Some(node) = node.upgrade() {
            let stats = node.replica.get_stats();
            node.samples.live_events.add_sample(stats.live.entries.load(Relaxed));
            node.samples.backlog_bytes.add_sample(stats.backlog.bytes.load(Relaxed));
            if tick % TICKS_PER_DISK_SAMPLE == 0 {
                node.samples.stored_bytes.add_sample(node.store.get_stats().stored_bytes);
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn rate_covers_only_the_retained_samples() {
        let series = Series::<2>::default();
        for value in [0, 1000, 1010] {
            series.add_sample(value);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(series.compute_rate(1020), 10.0);
        assert_eq!(series.compute_rate(900), 0.0);
    }
}
