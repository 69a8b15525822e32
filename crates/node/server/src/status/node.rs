//! What a node reports about itself.

use std::sync::atomic::Ordering::Relaxed;

use cbb_api::status::{MissingCopies, NodeState, NodeStatus};
use cbb_storage::DiskHealth;

use crate::{Node, process};

const SECONDS_PER_DAY: f64 = 86_400.0;

/// Compares this node's shards with their other replicas.
pub async fn count_missing_copies(node: &Node) -> MissingCopies {
    let missing = node.replica.count_missing_copies().await;
    MissingCopies { segment_count: missing.range_count, event_count: missing.entry_count }
}

/// Returns the status without `missing_copies`. It asks no other node.
pub fn collect_node_status(node: &Node) -> NodeStatus {
    let (control, replica, store) = (node.control.get_status(), node.replica.get_status(), node.store.get_stats());
    let archive = node.history.archive.get_stats();
    let archive_problem = archive.access_error.map(|error| format!("it cannot use the archive: {error}"));
    let conditions = [
        (store.health == DiskHealth::Full, "its disk is full, so it refuses ingest"),
        (store.health == DiskHealth::Failed, "a write to its disk has failed; replace the disk"),
        (control.is_disk_failing, "it cannot write the control state; its disk is full, fails or hangs"),
        (control.stop_reason.is_some(), "its control plane has stopped; read its log, and restart it"),
        (control.is_diverged, "its control state has changes that the voters lack, so they were rolled back"),
        (replica.is_clock_wrong, "its clock disagrees with the other nodes' clocks"),
        (!replica.is_time_confirmed, "no other node confirms its clock, so it issues no time"),
        (process::get_panic_count() > 0, "a task has panicked; read its log, and restart it"),
    ];
    let state_archive_error = node.history.state_archiver.get_last_error();
    let problems = (conditions.iter().filter(|(holds, _)| *holds).map(|(_, text)| (*text).to_owned()))
        .chain(archive_problem)
        .chain(state_archive_error.map(|error| format!("a restore would lose the latest changes: {error}")))
        .chain(node.transparency.list_attestation_failures())
        .chain(node.platform.jobs.list_problems().into_iter().map(|problem| problem.description));
    let (samples, stats) = (&node.samples, node.replica.get_stats());
    let growth_bytes_per_day = samples.stored_bytes.compute_rate(store.stored_bytes) * SECONDS_PER_DAY;
    let stitching = node.stitcher.get_status();
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        state: if node.is_ready() { NodeState::Up } else { NodeState::Recovering },
        is_leader: node.control.is_leader(),
        control_version: control.version,
        cpu_seconds: process::read_cpu_seconds(),
        peak_rss_bytes: process::read_memory_bytes("VmHWM"),
        stored_bytes: store.stored_bytes,
        archived_bytes: store.archived_bytes,
        is_compacting: node.history.archive.is_scheduled(),
        available_bytes: store.available_bytes,
        days_until_full: (growth_bytes_per_day > 0.0).then(|| store.available_bytes as f64 / growth_bytes_per_day),
        is_time_confirmed: replica.is_time_confirmed,
        recovering_shard_count: replica.recovering_shards.len(),
        live_events_per_second: samples.live_events.compute_rate(stats.live.entries.load(Relaxed)),
        backlog_bytes_per_second: samples.backlog_bytes.compute_rate(stats.backlog.bytes.load(Relaxed)),
        pending_citations: stitching.pending_count,
        resolved_citations: stitching.resolved_count,
        defective_citations: stitching.mismatch_count + stitching.lost_tail_count,
        unstitched_events: stitching.unstitched_entry_count,
        unlogged_events: node.transparency.count_unlogged_entries(),
        missing_copies: None,
        problems: problems.collect(),
    }
}
