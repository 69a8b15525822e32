//! Fits the batches of a witness to its link, so that a failed request is never repeated unchanged.

use std::time::Duration;

use cbb_merkle::reading::MIN_UPLOAD_BYTES_PER_SECOND;

const MAX_BATCH_BYTES: u64 = 2 << 20;
const MIN_BATCH_BYTES: u64 = 32 << 10;
/// Two failures take a batch from the largest size to the smallest.
const REDUCTION_FACTOR: u64 = 8;
/// A batch is doubled after a reply within this time. A witness of release 0.4.1 allows 10 s for a whole body.
const GROWTH_DURATION: Duration = Duration::from_secs(4);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// The size of one witness's next batch.
pub(crate) struct BatchSizing {
    /// A batch takes no further entry once it has about this many bytes.
    pub max_bytes: u64,
}

impl Default for BatchSizing {
    fn default() -> Self {
        Self { max_bytes: MAX_BATCH_BYTES }
    }
}

impl BatchSizing {
    /// Returns the timeout of a request of `body_bytes`. One entry can have 2 MB of leaves, and cannot be divided.
    pub fn get_timeout(&self, body_bytes: u64) -> Duration {
        let upload_s = if self.max_bytes == MIN_BATCH_BYTES { body_bytes / MIN_UPLOAD_BYTES_PER_SECOND } else { 0 };
        REQUEST_TIMEOUT + Duration::from_secs(upload_s)
    }

    pub fn record_success(&mut self, body_bytes: u64, duration: Duration) {
        if duration < GROWTH_DURATION && 2 * body_bytes >= self.max_bytes {
            self.max_bytes = (2 * self.max_bytes).min(MAX_BATCH_BYTES);
        }
    }

    /// Any failure counts, because a proxy can refuse a large body at once.
    pub fn record_failure(&mut self) {
        self.max_bytes = (self.max_bytes / REDUCTION_FACTOR).max(MIN_BATCH_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds in which a link of `bytes_per_second` carries `entry_count` entries of `entry_bytes`.
    fn measure_catch_up(bytes_per_second: u64, entry_bytes: u64, mut entry_count: u64) -> u64 {
        let (mut sizing, mut elapsed) = (BatchSizing::default(), Duration::ZERO);
        while entry_count > 0 && elapsed.as_secs() < 3600 {
            let count = sizing.max_bytes.div_ceil(entry_bytes).min(entry_count);
            let body_bytes = count * entry_bytes;
            let (duration, timeout) =
                (Duration::from_millis(1000 * body_bytes / bytes_per_second), sizing.get_timeout(body_bytes));
            elapsed += duration.min(timeout);
            if duration < timeout {
                entry_count -= count;
                sizing.record_success(body_bytes, duration);
            } else {
                sizing.record_failure();
            }
        }
        elapsed.as_secs()
    }

    #[test]
    fn slow_link_loses_at_most_two_timeouts() {
        for (bytes_per_second, entry_bytes, entry_count) in
            [(125_000, 10_000, 300), (8_000, 10_000, 300), (20_000, 1_800_000, 3)]
        {
            let min_s = entry_bytes * entry_count / bytes_per_second;
            assert!(measure_catch_up(bytes_per_second, entry_bytes, entry_count) <= min_s + 30, "{bytes_per_second}");
        }
    }

    #[test]
    fn fast_link_regains_the_largest_batch_after_an_outage() {
        let mut sizing = BatchSizing::default();
        (0..9).for_each(|_| sizing.record_failure());
        (0..6).for_each(|_| sizing.record_success(sizing.max_bytes, Duration::ZERO));
        assert_eq!(sizing.max_bytes, MAX_BATCH_BYTES);
    }
}
