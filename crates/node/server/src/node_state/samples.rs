//! Recent values of counters, from which rates are estimated.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::uploads::ProgressTable;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RATE_SAMPLE_COUNT: usize = 11;
const DISK_SAMPLE_COUNT: usize = 24 * 60;

/// The last `CAPACITY` values of one quantity.
#[derive(Default)]
pub(crate) struct Series<const CAPACITY: usize>(Mutex<VecDeque<(Instant, u64)>>);

impl<const CAPACITY: usize> Series<CAPACITY> {
    pub(crate) fn add_sample(&self, value: u64) {
        let mut samples = self.0.lock();
        if samples.len() == CAPACITY {
            samples.pop_front();
        }
        samples.push_back((Instant::now(), value));
    }

    /// Returns the growth per second from the oldest sample to `value`, the present one.
    pub(crate) fn compute_rate(&self, value: u64) -> f64 {
        self.0.lock().front().map_or(0.0, |(time, oldest)| {
            value.saturating_sub(*oldest) as f64 / time.elapsed().max(SAMPLE_INTERVAL).as_secs_f64()
        })
    }
}

#[derive(Default)]
pub(crate) struct Samples {
    pub(crate) live_events: Series<RATE_SAMPLE_COUNT>,
    pub(crate) backlog_bytes: Series<RATE_SAMPLE_COUNT>,
    pub(crate) stored_bytes: Series<DISK_SAMPLE_COUNT>,
    pub(crate) robot_progress: ProgressTable,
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
