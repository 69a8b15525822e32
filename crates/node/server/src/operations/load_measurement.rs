//! Corrects the load that placement assumes for each robot, from the growth of its chains.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::Command;
use cbb_format::RobotId;
use cbb_replica::Replica;
use cbb_storage::Store;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(120);
/// The median of this many intervals ignores the jump after an outage, and a short burst.
const SAMPLE_COUNT: usize = 7;
/// A load is corrected when it is wrong by this factor, so that shards do not follow every shift.
const CORRECTION_FACTOR: u32 = 2;
/// A connection and its seals cost about as much as this many events per second.
const MIN_LOAD: u32 = 20;
/// A robot chooses its sequence numbers, and must not be able to claim a whole node by that.
const MAX_LOAD: u32 = 20_000;

/// The recent event rates of one robot.
#[derive(Default)]
struct RateEstimator {
    last_position: Option<u64>,
    rates: VecDeque<u32>,
}

impl RateEstimator {
    /// Records the robot's `position`, and returns the load that should replace `load`, if any.
    /// An interval without events is ignored: an offline robot returns with its backlog.
    fn add_sample(&mut self, position: u64, load: u32) -> Option<u32> {
        let event_count = position.checked_sub(self.last_position.replace(position)?).filter(|count| *count > 0)?;
        self.rates.push_back((event_count / SAMPLE_INTERVAL.as_secs()).clamp(MIN_LOAD.into(), MAX_LOAD.into()) as u32);
        if self.rates.len() < SAMPLE_COUNT {
            return None;
        }
        let mut rates = Vec::from(self.rates.clone());
        self.rates.pop_front();
        let median = *rates.select_nth_unstable(SAMPLE_COUNT / 2).1;
        (median.max(load) / median.min(load).max(1) >= CORRECTION_FACTOR).then_some(median)
    }
}

/// Proposes the measured loads of the robots whose primary this node is.
pub(super) async fn report_loads(control: Control, store: Store, replica: Replica) {
    let mut estimators = BTreeMap::<RobotId, RateEstimator>::new();
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let state = control.get_state();
        let shards = state.shards.iter_node(control.get_node_id()).filter(|shard| replica.is_primary(shard.id));
        let mut previous = std::mem::take(&mut estimators);
        let mut commands = Vec::new();
        for robot in shards.flat_map(|shard| state.robots.iter_shard(shard.id)).filter(|robot| !robot.is_recorder) {
            let streams = store.list_streams(robot.id);
            let heads =
                streams.iter().filter_map(|stream| stream.ranges.iter().map(|range| range.sequences.last).max());
            let estimator = estimators.entry(robot.id).or_insert(previous.remove(&robot.id).unwrap_or_default());
            if let Some(load) = estimator.add_sample(heads.fold(0, u64::saturating_add), robot.load) {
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

    fn estimate_load(rates: &[u64]) -> Option<u32> {
        let mut estimator = RateEstimator::default();
        let mut position = 0;
        let mut estimate = estimator.add_sample(position, 150);
        for rate in rates {
            position += rate * SAMPLE_INTERVAL.as_secs();
            estimate = estimator.add_sample(position, 150);
        }
        estimate
    }

    #[test]
    fn corrects_only_a_sustained_and_large_difference() {
        assert_eq!(estimate_load(&[1000; 7]), Some(1000));
        assert_eq!(estimate_load(&[1000; 6]), None);
        assert_eq!(estimate_load(&[250; 7]), None);
        assert_eq!(estimate_load(&[1; 7]), Some(MIN_LOAD));
        assert_eq!(estimate_load(&[1 << 40; 7]), Some(MAX_LOAD));
    }

    #[test]
    fn ignores_an_outage_and_its_backlog() {
        assert_eq!(estimate_load(&[150, 150, 150, 0, 0, 0, 0, 0, 0, 0, 0, 1350, 150, 150, 150]), None);
    }
}
