//! Finds the nodes whose queries get much less CPU time than those of the others.
//!
//! The comparison is relative, so no node is starved when all are equally busy. `journal/decisions/one-slow-node.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node is starved if its queries get less than this part of the median node's cores, and less than [`SUFFICIENT_CORES`].
const STARVED_SHARE: f32 = 1.0 / 3.0;
/// With this many, a typical export ends before its repetition on another node would.
const SUFFICIENT_CORES: f32 = 0.5;
/// A report counts until another is this much newer. A node that has been idle thus still knows its peers.
const REPORT_PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    reports: BTreeMap<NodeId, (Instant, f32)>,
    min_core_count: f32,
}

/// What each other node last reported as its [`cbb_platform::Executor::estimate_query_cores`].
#[derive(Default)]
pub(crate) struct QueryCores(Mutex<State>);

impl QueryCores {
    pub(crate) fn record_report(&self, node: NodeId, core_count: f32) {
        let mut state = self.0.lock();
        state.reports.retain(|_, (time, _)| time.elapsed() < REPORT_PERIOD);
        state.reports.insert(node, (Instant::now(), core_count));
        let mut counts = Vec::from_iter(state.reports.values().map(|(_, core_count)| *core_count));
        counts.sort_unstable_by(f32::total_cmp);
        state.min_core_count = (counts[(counts.len() - 1) / 2] * STARVED_SHARE).min(SUFFICIENT_CORES);
    }

    /// Returns whether a node with `core_count` is starved. No node is before the first report.
    pub(crate) fn is_starved(&self, core_count: f32) -> bool {
        core_count < self.0.lock().min_core_count
    }

    /// Returns whether `node` has just reported that it is starved.
    pub(crate) fn is_peer_starved(&self, node: NodeId) -> bool {
        let state = self.0.lock();
        let report = state.reports.get(&node).filter(|(time, _)| time.elapsed() < REPORT_PERIOD);
        report.is_some_and(|(_, core_count)| *core_count < state.min_core_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn node_is_starved_only_far_below_the_recent_median() {
        let cores = QueryCores::default();
        let list_starved = async |reports: &[f32]| {
            tokio::time::sleep(REPORT_PERIOD).await;
            (1..).zip(reports).for_each(|(node, &core_count)| cores.record_report(NodeId(node), core_count));
            [0.05, 0.2, 0.4, 0.6].map(|core_count| cores.is_starved(core_count))
        };
        assert_eq!(list_starved(&[]).await, [false; 4]);
        assert_eq!(list_starved(&[16.0, 0.1, 16.0, 16.0, 16.0]).await, [true, true, true, false]);
        assert_eq!([1, 2].map(|node| cores.is_peer_starved(NodeId(node))), [false, true]);
        assert_eq!(list_starved(&[0.4, 4.0]).await, [true, false, false, false]);
        assert_eq!(list_starved(&[0.1, 0.1, 4.0]).await, [false; 4]);
    }
}
