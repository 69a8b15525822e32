//! Slows bulk writes while they delay the commits of live records.
//!
//! A disk serves its queue in order, and a virtual one may stall all requests once a rate is
//! exceeded. So priorities do not help: bulk writes must stay below what the disk sustains.

use std::time::Duration;

/// Bulk writers write for at least a quarter of the time, also if another tenant delays the disk.
const MAX_PAUSE_RATIO: f64 = 3.0;
/// Each timely commit multiplies `pause_ratio` by this.
const RECOVERY_FACTOR: f64 = 0.97;
/// Each commit multiplies `best_duration` by this, so that it follows a disk that has become slower.
const AGING_FACTOR: f64 = 1.002;
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// Derives the pauses of the bulk writers from the durations of live commits.
#[derive(Debug, Default)]
pub(crate) struct BulkThrottle {
    best_duration: Option<Duration>,
    /// The pause after a bulk commit, as a multiple of that commit's duration.
    pause_ratio: f64,
}

impl BulkThrottle {
    /// Notes that writing and syncing a live frame took `duration`. That is late if it exceeds
    /// twice the disk's best time by `tolerated_delay`.
    pub fn add_live_commit(&mut self, duration: Duration, tolerated_delay: Duration) {
        let best_duration = self.best_duration.map_or(duration, |best| best.mul_f64(AGING_FACTOR).min(duration));
        self.best_duration = Some(best_duration);
        self.pause_ratio = match duration.div_duration_f64(2 * best_duration + tolerated_delay) {
            ..1.0 => self.pause_ratio * RECOVERY_FACTOR,
            lateness => (self.pause_ratio + (lateness - 1.0) / 2.0).min(MAX_PAUSE_RATIO),
        };
    }

    /// Returns the pause after a bulk commit that took `duration`. Without live commits it decays.
    pub fn add_bulk_commit(&mut self, duration: Duration) -> Duration {
        self.pause_ratio *= RECOVERY_FACTOR;
        duration.mul_f64(self.pause_ratio).min(MAX_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_pause_ms(throttle: &mut BulkThrottle, live_commit_ms: u64) -> u128 {
        (0..200)
            .for_each(|_| throttle.add_live_commit(Duration::from_millis(live_commit_ms), Duration::from_millis(25)));
        throttle.add_bulk_commit(Duration::from_millis(10)).as_millis()
    }

    #[test]
    fn pauses_only_while_live_commits_are_late() {
        let mut throttle = BulkThrottle::default();
        assert_eq!([2, 200, 5].map(|commit_ms| compute_pause_ms(&mut throttle, commit_ms)), [0, 29, 0]);
    }

    #[test]
    fn does_not_pause_on_a_disk_that_is_always_slow() {
        assert_eq!(compute_pause_ms(&mut BulkThrottle::default(), 60), 0);
    }
}
