//! Corrects the load that placement assumes for each robot, from the growth of its chains.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::Command;
use cbb_format::RobotId;
use cbb_platform::Clock;
use cbb_replica::Replica;
use cbb_storage::Store;
use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(8);
/// A load rises to the median of this many samples, which ignores the jump after an outage, and a short burst.
const RISE_SAMPLE_COUNT: usize = 5;
/// A load falls only after this many samples, or 15 minutes, so that a break between shifts moves no data.
const FALL_SAMPLE_COUNT: usize = 113;
/// A load is corrected when it is wrong by this factor, so that shards do not follow every fluctuation.
const CORRECTION_FACTOR: f64 = 1.5;
/// A connection and its seals cost about as much as this many events per second.
const MIN_LOAD: u32 = 20;
/// A robot chooses its sequence numbers, and must not be able to claim a whole node by that.
const MAX_EVENT_RATE: f64 = 20_000.0;
/// This many stored bytes cost about as much as a typical event.
const BYTES_PER_EVENT: f64 = 256.0;

/// Counters of one robot, which grow with its data.
#[derive(Clone, Copy, Default)]
struct Progress {
    sequence_sum: u64,
    live_bytes: u64,
}

/// The recent loads of one robot.
#[derive(Default)]
struct LoadEstimator {
    last_progress: Option<Progress>,
    samples: VecDeque<u32>,
}

impl LoadEstimator {
    /// Records the robot's `progress`, `elapsed` after the previous one. Returns the load that should replace `load`,
    /// if any. An interval without events is ignored: an offline robot returns with its backlog.
    fn add_sample(&mut self, progress: Progress, elapsed: Duration, load: u32) -> Option<u32> {
        let previous = self.last_progress.replace(progress)?;
        let event_count = progress.sequence_sum.checked_sub(previous.sequence_sum).filter(|count| *count > 0)?;
        let event_rate = (event_count as f64 / elapsed.as_secs_f64()).min(MAX_EVENT_RATE);
        let byte_rate = progress.live_bytes.saturating_sub(previous.live_bytes) as f64 / elapsed.as_secs_f64();
        self.samples.truncate(FALL_SAMPLE_COUNT - 1);
        self.samples.push_front((event_rate.max(byte_rate / BYTES_PER_EVENT) as u32).max(MIN_LOAD));

        let exceeds = |high: u32, low: u32| f64::from(high) >= f64::from(low) * CORRECTION_FACTOR;
        let recent_load = self.compute_median(RISE_SAMPLE_COUNT)?;
        if exceeds(recent_load, load) {
            // The earlier samples must not lower the load again.
            self.samples.truncate(RISE_SAMPLE_COUNT);
            return Some(recent_load);
        }
        let lasting_load = exceeds(load, recent_load).then(|| self.compute_median(FALL_SAMPLE_COUNT))??;
        exceeds(load, lasting_load).then_some(lasting_load.max(recent_load))
    }

    /// Returns the median of the latest `sample_count` samples, if there are that many.
    fn compute_median(&self, sample_count: usize) -> Option<u32> {
        let mut samples = Vec::from_iter(self.samples.iter().copied().take(sample_count));
        (samples.len() == sample_count).then(|| *samples.select_nth_unstable(sample_count / 2).1)
    }
}

/// Proposes the measured loads of the robots whose primary this node is.
pub(super) async fn report_loads(clock: Arc<dyn Clock>, control: Control, store: Store, replica: Replica) {
    let (mut estimators, mut sampled_at) = (BTreeMap::<RobotId, LoadEstimator>::new(), Instant::now());
    loop {
        // All primaries report together, so that a change of the whole fleet's load does not look like an imbalance.
        tokio::time::sleep(SAMPLE_INTERVAL / 2).await;
        let phase = clock.get_wall_time().rem_euclid(SAMPLE_INTERVAL.as_nanos() as i64);
        tokio::time::sleep(SAMPLE_INTERVAL - Duration::from_nanos(phase as u64)).await;
        let elapsed = std::mem::replace(&mut sampled_at, Instant::now()).elapsed();
        let state = control.get_state();
        let shards = state.shards.iter_node(control.get_node_id()).filter(|shard| replica.is_primary(shard.id));
        let mut previous = std::mem::take(&mut estimators);
        let mut commands = Vec::new();
        for robot in shards.flat_map(|shard| state.robots.iter_shard(shard.id)).filter(|robot| !robot.is_recorder) {
            let streams = store.list_streams(robot.id);
            let heads =
                streams.iter().filter_map(|stream| stream.ranges.iter().map(|range| range.sequences.last).max());
            let progress = Progress {
                sequence_sum: heads.fold(0, u64::saturating_add),
                live_bytes: store.count_live_bytes(robot.id),
            };
            let estimator = estimators.entry(robot.id).or_insert(previous.remove(&robot.id).unwrap_or_default());
            if let Some(load) = estimator.add_sample(progress, elapsed, robot.load) {
                commands.push(Command::SetRobotLoad { robot: robot.id, load });
            }
        }
        // A correction that fails is repeated after the next sample.
        control.propose_all(commands).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the load of a robot that was enrolled with 150, after one sample for each of `event_rates`.
    fn estimate_load(event_rates: &[u64], event_bytes: u64) -> u32 {
        let (mut estimator, mut progress, mut load) = (LoadEstimator::default(), Progress::default(), 150);
        for event_rate in [&0].into_iter().chain(event_rates) {
            progress.sequence_sum += event_rate * SAMPLE_INTERVAL.as_secs();
            progress.live_bytes += event_rate * SAMPLE_INTERVAL.as_secs() * event_bytes;
            load = estimator.add_sample(progress, SAMPLE_INTERVAL, load).unwrap_or(load);
        }
        load
    }

    #[test]
    fn raises_a_load_after_three_samples_of_a_large_difference() {
        assert_eq!(estimate_load(&[150, 150, 1000, 1000, 1000], 200), 1000);
        assert_eq!(estimate_load(&[150, 150, 150, 1000, 1000], 200), 150);
        assert_eq!(estimate_load(&[200; 20], 200), 150);
    }

    #[test]
    fn large_events_count_by_their_bytes() {
        assert_eq!(estimate_load(&[100; 5], 256_000), 100_000);
    }

    #[test]
    fn sequence_numbers_alone_give_a_bounded_load() {
        assert_eq!(estimate_load(&[1 << 40; 5], 0), MAX_EVENT_RATE as u32);
    }

    #[test]
    fn lowers_a_load_only_after_a_long_time() {
        assert_eq!(estimate_load(&[1; FALL_SAMPLE_COUNT - 1], 200), 150);
        assert_eq!(estimate_load(&[1; FALL_SAMPLE_COUNT], 200), MIN_LOAD);
        assert_eq!(estimate_load(&[&[150; 200][..], &[1000; 5], &[150; 50]].concat(), 200), 1000);
    }

    #[test]
    fn ignores_an_outage_and_its_backlog() {
        assert_eq!(estimate_load(&[150, 150, 150, 0, 0, 0, 0, 0, 0, 0, 0, 1350, 150, 150, 150], 200), 150);
    }
}
