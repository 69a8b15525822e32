//! Requests to several replicas, of which only the fastest count.

use std::collections::BTreeMap;
use std::time::Duration;

use cbb_format::NodeId;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;

/// For how long a late node is asked last. It spans the steps of a query, so that only the first step waits for a hedge.
const LATE_PERIOD: Duration = Duration::from_secs(2);

/// The nodes that a hedge has recently overtaken.
#[derive(Default)]
pub struct LateNodes(Mutex<BTreeMap<NodeId, Instant>>);

impl LateNodes {
    /// Returns whether `node` should be asked after the others.
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|time| time.elapsed() < LATE_PERIOD)
    }

    /// Records that `node` has not answered in time.
    pub fn insert(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now());
    }

    /// Like [`collect_replies`], and records each node that has not answered although one that was called later has.
    pub async fn collect_replies<T, F>(
        &self,
        nodes: &[NodeId],
        initial_count: usize,
        hedge_delay: Duration,
        call: impl Fn(NodeId) -> F,
        is_sufficient: impl Fn(&[(NodeId, T)]) -> bool,
    ) -> Vec<(NodeId, T)>
    where
        F: Future<Output = Option<T>>,
    {
        let start_times = &Mutex::new(BTreeMap::new());
        let watch_call = |node| {
            start_times.lock().insert(node, Instant::now());
            call(node).inspect(move |_| _ = start_times.lock().remove(&node))
        };
        let replies = collect_replies(nodes, initial_count, hedge_delay, watch_call, is_sufficient).await;
        let last_index = nodes.iter().rposition(|node| replies.iter().any(|(sender, _)| sender == node));
        for node in &nodes[..last_index.unwrap_or(0)] {
            if start_times.lock().get(node).is_some_and(|time| time.elapsed() >= hedge_delay) {
                self.insert(*node);
            }
        }
        replies
    }
}

/// Calls the first `initial_count` of `nodes`, and one more whenever `hedge_delay` passes without
/// a reply or too few calls remain. Returns the replies as soon as `is_sufficient` accepts them,
/// or when every node has answered or failed. `call` returns `None` for a failure.
pub async fn collect_replies<T, F>(
    nodes: &[NodeId],
    initial_count: usize,
    hedge_delay: Duration,
    call: impl Fn(NodeId) -> F,
    is_sufficient: impl Fn(&[(NodeId, T)]) -> bool,
) -> Vec<(NodeId, T)>
where
    F: Future<Output = Option<T>>,
{
    let start_call = |node: NodeId| {
        let reply = call(node);
        async move { reply.await.map(|reply| (node, reply)) }
    };
    let mut spare_nodes = nodes.iter().copied();
    let initial_nodes = spare_nodes.by_ref().take(initial_count);
    let mut calls: FuturesUnordered<_> = initial_nodes.map(start_call).collect();
    let mut replies = Vec::new();
    while !calls.is_empty() {
        let needs_spare = match tokio::time::timeout(hedge_delay, calls.next()).await {
            Ok(Some(Some(reply))) => {
                replies.push(reply);
                if is_sufficient(&replies) {
                    break;
                }
                calls.is_empty()
            }
            Ok(_) | Err(_) => true,
        };
        if needs_spare {
            calls.extend(spare_nodes.next().map(start_call));
        }
    }
    replies
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Returns the two nodes that answered and the elapsed milliseconds. `None` fails at once.
    async fn collect_two(delays_ms: [Option<u64>; 3]) -> (Vec<u32>, u128) {
        let start = Instant::now();
        let call = |node: NodeId| async move {
            sleep(Duration::from_millis(delays_ms[node.0 as usize]?)).await;
            Some(())
        };
        let nodes = [0, 1, 2].map(NodeId);
        let delay = Duration::from_millis(50);
        let replies = collect_replies(&nodes, 2, delay, call, |replies| replies.len() == 2).await;
        let nodes = replies.iter().map(|(node, ())| node.0).collect();
        (nodes, start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_overtaken_node_is_late_and_only_for_a_while() {
        let cases = [([9000, 1, 1], [true, false, false]), ([70, 9000, 9000], [false; 3]), ([1, 1, 1], [false; 3])];
        for (delays_ms, expected) in cases {
            let (late_nodes, nodes) = (LateNodes::default(), [0, 1, 2].map(NodeId));
            let call = |node: NodeId| sleep(Duration::from_millis(delays_ms[node.0 as usize])).map(Some);
            late_nodes.collect_replies(&nodes, 1, Duration::from_millis(50), call, |_| true).await;
            assert_eq!(nodes.map(|node| late_nodes.contains(node)), expected, "{delays_ms:?}");
            sleep(LATE_PERIOD).await;
            assert!(!late_nodes.contains(nodes[0]));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_spare_node_only_after_failure_or_delay() {
        assert_eq!(collect_two([Some(5), Some(9), Some(1)]).await, (vec![0, 1], 9));
        assert_eq!(collect_two([None, Some(9), Some(1)]).await, (vec![2, 1], 9));
        assert_eq!(collect_two([Some(5), Some(9000), Some(1)]).await, (vec![0, 2], 56));
        assert_eq!(collect_two([None, None, Some(1)]).await, (vec![2], 1));
    }
}
