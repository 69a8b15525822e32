//! Reports the free space of this node and the sizes of its shards to the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_control_state::placement::DiskUsage;
use cbb_control_state::{ControlState, Shard};
use cbb_format::{RobotId, ShardId};
use cbb_replica::Replica;
use cbb_storage::Store;
use tokio::time::Instant;

use crate::Node;

/// A measurement reads every index, so the next one waits for this multiple of its duration.
const MEASUREMENT_PAUSE_FACTOR: u32 = 20;
const MIN_MEASUREMENT_PAUSE: Duration = Duration::from_secs(10);
/// A measurement is withdrawn if the leader requests no further one within this time after the pause.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

fn sum_by_shard(state: &ControlState, robot_bytes: BTreeMap<RobotId, u64>) -> BTreeMap<ShardId, u64> {
    let mut shard_bytes = BTreeMap::<ShardId, u64>::new();
    for (robot, byte_count) in robot_bytes {
        if let Some(shard) = state.get_robot_shard(robot) {
            let sum = shard_bytes.entry(shard.id).or_default();
            *sum = sum.saturating_add(byte_count);
        }
    }
    shard_bytes
}

pub(super) fn report_estimates(node: &Node) {
    let (free_bytes, stored_bytes) = (node.store.get_free_bytes(), node.store.get_stats().stored_bytes);
    let mut shard_bytes = sum_by_shard(&node.control.get_state(), node.store.estimate_robot_bytes());
    shard_bytes.values_mut().for_each(|byte_count| *byte_count = stored_bytes.min(*byte_count));
    node.control.update_disk_usage(|usage| (usage.free_bytes, usage.shard_bytes) = (free_bytes, shard_bytes));
}

/// Measures the shards while the leader finds no room for the estimate of one of them.
pub(super) async fn report_measurements(control: Control, store: Store, replica: Replica) {
    let clear_measurement = |usage: &mut DiskUsage| usage.measured_bytes.clear();
    loop {
        if tokio::time::timeout(REQUEST_TIMEOUT, control.wait_for_measurement_request()).await.is_err() {
            control.update_disk_usage(clear_measurement);
            control.wait_for_measurement_request().await;
        }
        let (start, state) = (Instant::now(), control.get_state());
        // A shard without records needs an entry too, and one that is still being copied must have none.
        let shards = state.shards.iter_node(control.get_node_id());
        let is_complete =
            |shard: &&Arc<Shard>| shard.copied_by.contains(&control.get_node_id()) && replica.is_up_to_date(shard.id);
        let complete_shards = Vec::from_iter(shards.filter(is_complete).map(|shard| shard.id));
        if let Some(robot_bytes) = store.measure_robot_bytes().await {
            let shard_bytes = sum_by_shard(&state, robot_bytes);
            let sizes = complete_shards.into_iter().map(|id| (id, shard_bytes.get(&id).copied().unwrap_or(0)));
            control.update_disk_usage(|usage| usage.measured_bytes = sizes.collect());
        }
        tokio::time::sleep(MIN_MEASUREMENT_PAUSE.max(start.elapsed() * MEASUREMENT_PAUSE_FACTOR)).await;
    }
}
