//! Samples the counters of a node periodically.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;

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
                super::disk_usage::report_estimates(&node);
            }
            if tick % TICKS_PER_DISK_SAMPLE == 0 {
                node.samples.stored_bytes.add_sample(node.store.get_stats().stored_bytes);
            }
        }
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}
