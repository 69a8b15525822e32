//! Finds the robots that have newly declared a loss. Such a declaration precedes each late event, which can be of any window.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, RobotId, SequenceRange, Summary, Timestamp, loss};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Consecutive searches overlap by this much, since a record is stored after its receipt.
const OVERLAP_NS: i64 = 60 * NANOSECONDS_PER_SECOND;

#[derive(Serialize, Deserialize)]
struct ListDeclaringRobots {
    min_receipt: Timestamp,
}

impl Rpc for ListDeclaringRobots {
    const METHOD: &'static str = "history.list_declaring_robots";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<BTreeSet<RobotId>, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, ListDeclaringRobots { min_receipt }| async move {
        let is_new_loss = move |summary: &Summary| summary.received_at >= min_receipt && loss::is_declared(summary);
        let mut robots = BTreeSet::new();
        for stream in node.store.list_all_stored_streams().into_iter().map(|status| status.key) {
            let block = node.store.find_last_block(&stream, SequenceRange::ALL, is_new_loss).await;
            robots.extend(block.map_err(|error| error.to_string())?.map(|_| stream.robot));
        }
        Ok(robots)
    });
}

/// What one leader has found so far.
#[derive(Default)]
pub(super) struct DeclaredLosses {
    /// When the last search that each node has answered began.
    search_times: BTreeMap<NodeId, Timestamp>,
    /// The robots that some erasure has not been checked against.
    pub robots: BTreeSet<RobotId>,
}

impl DeclaredLosses {
    /// Asks the live nodes for new declarations. A node's first search starts at the receipt `start`.
    pub async fn find_new_losses(&mut self, node: &Node, start: Timestamp) {
        let (state, time) = (node.control.get_state(), node.get_wall_time());
        let ids = state.nodes.iter_members().map(|member| member.id).filter(|id| node.control.is_node_live(*id));
        let calls = Vec::from_iter(ids.map(|id| {
            let min_receipt = self.search_times.get(&id).unwrap_or(&start).saturating_sub(OVERLAP_NS);
            async move { (id, node.mesh.call(id, &ListDeclaringRobots { min_receipt }, CALL_TIMEOUT).await) }
        }));
        for (id, reply) in join_all(calls).await {
            if let Ok(Ok(robots)) = reply {
                self.search_times.insert(id, time);
                self.robots.extend(robots);
            }
        }
    }
}
