//! Decides how many live event loops serve robots.
//!
//! Each loop has its own wake-ups, batches and messages, so a light load costs less on one loop (`journal/decisions/node-cost.md`).

use std::time::Duration;

/// A loop is added when the first one uses more than this share of a core. The first also writes the log, so it is the busiest.
const MAX_CPU_SHARE: f64 = 0.6;
/// A loop is removed when each of the others would then stay below this share.
const MAX_MERGED_CPU_SHARE: f64 = 0.45;
/// The share is measured over this time, which includes the cost of the last change.
const PERIOD: Duration = Duration::from_millis(300);
/// The consecutive periods of a low share after which a loop is removed.
const MERGE_PERIOD_COUNT: u32 = 10;

/// The measurements since the last decision.
#[derive(Default)]
pub(crate) struct LoopScaler {
    busy_duration: Duration,
    elapsed: Duration,
    low_period_count: u32,
}

impl LoopScaler {
    /// Records that the first of `loop_count` loops used `cpu_duration` in `elapsed`, and waited `wait_duration` for
    /// a core. Returns the number of loops that the load needs.
    pub fn add_sample(
        &mut self,
        loop_count: usize,
        cpu_duration: Duration,
        wait_duration: Duration,
        elapsed: Duration,
    ) -> usize {
        // A loop that shares its core is saturated when it uses half of that core. A nearly idle loop is not saturated,
        // however long it waits for the core.
        self.busy_duration += cpu_duration + wait_duration.min(cpu_duration);
        self.elapsed += elapsed;
        if self.elapsed < PERIOD {
            return loop_count;
        }
        let share = std::mem::take(&mut self.busy_duration).div_duration_f64(std::mem::take(&mut self.elapsed));
        let is_low = share * (loop_count as f64) < MAX_MERGED_CPU_SHARE * (loop_count - 1) as f64;
        self.low_period_count = if is_low { self.low_period_count + 1 } else { 0 };
        if self.low_period_count == MERGE_PERIOD_COUNT {
            self.low_period_count = 0;
            return loop_count - 1;
        }
        loop_count + usize::from(share > MAX_CPU_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of loops after each second, for live work of `core_counts` in those seconds.
    fn list_loop_counts(core_counts: &[f64]) -> Vec<usize> {
        let (mut scaler, mut loop_count, tick) = (LoopScaler::default(), 1, Duration::from_millis(100));
        let run_second = |core_count: &f64| {
            for _ in 0..10 {
                let share = (core_count / loop_count as f64).min(1.0);
                loop_count = scaler.add_sample(loop_count, tick.mul_f64(share), Duration::ZERO, tick);
            }
            loop_count
        };
        core_counts.iter().map(run_second).collect()
    }

    #[test]
    fn adds_loops_within_a_second_and_removes_them_slowly() {
        assert_eq!(list_loop_counts(&[0.5, 0.5, 2.2, 2.2]), [1, 1, 4, 4]);
        assert_eq!(list_loop_counts(&[0.8, 0.1, 0.1, 0.8, 0.1, 0.1, 0.1, 0.1]), [2, 2, 2, 2, 2, 2, 1, 1]);
    }

    #[test]
    fn waiting_for_a_core_adds_a_loop_only_to_a_busy_one() {
        let count_loops = |cpu_share: f64| {
            LoopScaler::default().add_sample(1, PERIOD.mul_f64(cpu_share), PERIOD.mul_f64(1.0 - cpu_share), PERIOD)
        };
        assert_eq!([0.5, 0.2].map(count_loops), [2, 1]);
    }

    #[test]
    fn constant_load_keeps_its_loops() {
        for core_count in [0.46, 0.59, 0.61, 0.91, 1.19, 1.21, 1.79, 1.81] {
            let loop_counts = list_loop_counts(&[core_count; 20]);
            assert!(loop_counts[1..].iter().all(|count| *count == loop_counts[1]), "{core_count}: {loop_counts:?}");
        }
    }
}
