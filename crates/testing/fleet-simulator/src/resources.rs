//! CPU time, memory and outstanding work of the server processes.

use std::sync::Arc;
use std::time::Duration;

use cbb_api::history::JobKind;
use cbb_api::status::{FLUSH_PATH, NODE_STATUS_PATH, NodeState, NodeStatus};
use cbb_api::{Client, Request};
use futures::future::join_all;
use parking_lot::Mutex;
use procfs::process::Process;

use crate::audit::violation::{AuditResult, Check};

/// A node that does not answer within this time, such as a paused one, keeps its last reading.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the user and kernel CPU seconds and the peak resident bytes of the process `pid`.
pub fn read_process_usage(pid: u32) -> Option<(f64, u64)> {
    let process = Process::new(pid as i32).ok()?;
    let stat = process.stat().ok()?;
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    Some((cpu_seconds, process.status().ok()?.vmhwm? << 10))
}

/// What one node has used, over all its processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeUsage {
    /// User and kernel CPU time.
    pub cpu_seconds: f64,
    /// The highest peak resident memory of any of its processes.
    pub peak_rss_bytes: u64,
    /// The last reading of the current process.
    process_cpu_seconds: f64,
}

impl NodeUsage {
    /// Adds a reading. One below the previous reading comes from a restarted process.
    fn add_reading(&mut self, (cpu_seconds, peak_rss_bytes): (f64, u64)) {
        let previous_seconds = if cpu_seconds < self.process_cpu_seconds { 0.0 } else { self.process_cpu_seconds };
        self.cpu_seconds += cpu_seconds - previous_seconds;
        self.process_cpu_seconds = cpu_seconds;
        self.peak_rss_bytes = self.peak_rss_bytes.max(peak_rss_bytes);
    }
}

/// Returns a violation for each node whose peak in `usages` exceeds `limit_bytes`.
pub fn check_memory(usages: &[NodeUsage], limit_bytes: u64) -> AuditResult {
    let mut result = AuditResult::default();
    for (index, usage) in usages.iter().enumerate().filter(|(_, usage)| usage.peak_rss_bytes > limit_bytes) {
        let name = cbb_cluster::format_node_name(index);
        let message = format_args!("{name}: peak_rss_bytes={}, memory_limit_bytes={limit_bytes}", usage.peak_rss_bytes);
        result.add_violation(Check::NodeFailure, message);
    }
    result
}

#[derive(Default)]
struct Node {
    /// The process of a local node. It is read through /proc, not asked.
    pid: Option<u32>,
    usage: NodeUsage,
}

/// Measures every node of a cluster. Clones share the readings.
#[derive(Clone)]
pub struct ResourceMeter {
    client: Arc<Mutex<Client>>,
    nodes: Arc<Mutex<Vec<Node>>>,
    is_local: bool,
}

impl ResourceMeter {
    /// Creates a meter of the endpoints of `client`. Local nodes need [`Self::set_process`].
    pub fn new(client: Client, is_local: bool) -> Self {
        let nodes = (0..client.endpoint_count()).map(|_| Node::default()).collect();
        Self { client: Arc::new(Mutex::new(client)), nodes: Arc::new(Mutex::new(nodes)), is_local }
    }

    /// Returns whether the nodes are processes of this machine.
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// Replaces the client after a node has joined.
    pub fn set_client(&self, client: Client) {
        self.nodes.lock().resize_with(client.endpoint_count(), Node::default);
        *self.client.lock() = client;
    }

    /// Takes a last reading of a local node's process, and measures `pid` from now on.
    pub fn set_process(&self, node_index: usize, pid: Option<u32>) {
        let node = &mut self.nodes.lock()[node_index];
        node.pid.and_then(read_process_usage).into_iter().for_each(|reading| node.usage.add_reading(reading));
        (node.pid, node.usage.process_cpu_seconds) = (pid, 0.0);
    }

    /// Returns the status of each node that answers. Counting missing copies makes the nodes compare
    /// their holdings, which is too costly for the measured interval.
    pub async fn fetch_statuses(&self, counts_copies: bool) -> Vec<Option<NodeStatus>> {
        let client = self.client.lock().clone();
        let request = Request::get(NODE_STATUS_PATH).with_parameter("copies", counts_copies.then_some(true));
        let fetch_status = async |index| {
            let client = client.with_single_endpoint(index);
            tokio::time::timeout(STATUS_TIMEOUT, client.fetch_json(&request)).await.ok()?.ok()
        };
        join_all((0..client.endpoint_count()).map(fetch_status)).await
    }

    /// Has every node compact its data, and returns the bytes that they then store or have archived.
    pub async fn measure_compacted_bytes(&self) -> u64 {
        let client = self.client.lock().clone();
        let compact_node = async |index| {
            let request = Request::post(FLUSH_PATH, &());
            if let Err(error) = client.with_single_endpoint(index).fetch_bytes(&request).await {
                tracing::warn!(%error, index, "stored_bytes_per_copy includes a node that was not compacted");
            }
        };
        join_all((0..client.endpoint_count()).map(compact_node)).await;
        // A cluster that the run does not own keeps its other data hot.
        if self.is_local && self.fetch_statuses(false).await.iter().flatten().any(|status| status.is_compacting) {
            for (job_id, kind) in (0..).zip([JobKind::Archive { min_age_seconds: 0 }, JobKind::ReleaseCopies]) {
                let result = client.run_job(job_id, kind, |_| ()).await;
                if !result.as_ref().is_ok_and(|status| status.nodes.iter().all(|node| node.error.is_none())) {
                    tracing::warn!(?result, "stored_bytes_per_copy includes data that was not recompressed");
                }
            }
        }
        let statuses = self.fetch_statuses(false).await;
        statuses.iter().flatten().map(|status| status.stored_bytes + status.archived_bytes).sum()
    }

    /// Returns what each node has used up to now.
    pub async fn measure_usage(&self) -> Vec<NodeUsage> {
        let statuses = if self.is_local { Vec::new() } else { self.fetch_statuses(false).await };
        let measure_node = |(index, node): (usize, &mut Node)| {
            let reported = || statuses.get(index)?.as_ref().map(|status| (status.cpu_seconds, status.peak_rss_bytes));
            if let Some(reading) = node.pid.and_then(read_process_usage).or_else(reported) {
                node.usage.add_reading(reading);
            }
            node.usage
        };
        self.nodes.lock().iter_mut().enumerate().map(measure_node).collect()
    }
}

/// The work that the nodes have yet to do on acknowledged events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeferredWork {
    /// Events that are not yet stitched or not yet in the transparency log.
    pub unprocessed_event_count: u64,
    /// Events that some replica lacks.
    pub under_replicated_event_count: u64,
    /// Nodes that do not answer or have not caught up.
    pub unready_node_count: usize,
}

impl DeferredWork {
    /// Sums what the nodes report.
    pub fn new(statuses: &[Option<NodeStatus>]) -> Self {
        let answers = || statuses.iter().flatten();
        Self {
            unprocessed_event_count: answers().map(|status| status.unstitched_events.max(status.unlogged_events)).sum(),
            under_replicated_event_count: answers().filter_map(|status| Some(status.missing_copies?.event_count)).sum(),
            unready_node_count: statuses.len() - answers().filter(|status| status.state == NodeState::Up).count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_accumulates_across_restarts() {
        let mut usage = NodeUsage::default();
        [(2.0, 10), (5.0, 30), (1.0, 5), (4.0, 20)].into_iter().for_each(|reading| usage.add_reading(reading));
        assert_eq!((usage.cpu_seconds, usage.peak_rss_bytes), (9.0, 30));
    }
}
