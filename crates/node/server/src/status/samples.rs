//! Samples the counters of a node periodically.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;

use cbb_control_state::placement::DiskUsage;

use crate::Node;
use crate::node_state::samples::SAMPLE_INTERVAL;

/// Disk growth is sampled each minute for a day, which spans shifts and archiving.
const TICKS_PER_DISK_SAMPLE: u64 = 60;
const TICKS_PER_PROGRESS_SAMPLE: u64 = 5;

pub(super) async fn record_samples(node: Weak<Node>) {
    for tick in 0.. {
        if let Some(node) = node.upgrade() {
            let stats = node.replica.get_stats();
            node.samples.live_events.add_sample(stats.live.entries.load(Relaxed));
            node.samples.backlog_bytes.add_sample(stats.backlog.bytes.load(Relaxed));
            if tick % TICKS_PER_PROGRESS_SAMPLE == 0 {
                node.samples.robot_progress.sample_uploads(&node.replica, &node.store);
                node.control.set_disk_usage(measure_disk_usage(&node));
            }
            if tick % TICKS_PER_DISK_SAMPLE == 0 {
                node.samples.stored_bytes.add_sample(node.store.get_stats().stored_bytes);
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

fn measure_disk_usage(node: &Node) -> DiskUsage {
    let state = node.control.get_state();
    let mut usage = DiskUsage { free_bytes: node.store.get_free_bytes(), ..DiskUsage::default() };
    let stored_bytes = node.store.get_stats().stored_bytes;
    for (robot, byte_count) in node.store.estimate_robot_bytes() {
        if let Some(shard) = state.get_robot_shard(robot) {
            let shard_bytes = usage.shard_bytes.entry(shard.id).or_default();
            *shard_bytes = stored_bytes.min(*shard_bytes + byte_count);
        }
    }
    usage
}
