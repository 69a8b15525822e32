//! Finds what had expired before a hold was created.
//!
//! No expiry is logged after the hold. But an earlier one may not be in the catalogue yet, a node may not have
//! imported it, and without an archive only some replicas may have applied it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::HoldSelection;
use cbb_evidence::Reason;
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::holds::{SlicedQuery, convert_hold, list_held_robots};
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Serialize, Deserialize)]
enum CheckHold {
    WaitForExpiries,
    ListExpiredRobots(HoldSelection),
}

impl Rpc for CheckHold {
    const METHOD: &'static str = "history.check_hold";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Background;
    type Response = Result<BTreeSet<String>, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, request: CheckHold| async move {
        let mut robots = BTreeSet::new();
        node.history.archive.wait_for_expiries().await;
        if let CheckHold::ListExpiredRobots(hold) = request {
            node.history.archive.import_entries().await.map_err(|error| error.to_string())?;
            let mut slices = SlicedQuery::new(&node, convert_hold(&node.control.get_state(), &hold));
            while let Some(result) = slices.run_next().await? {
                let spans = result.get_answer().get_summary().incomplete.iter();
                robots.extend(spans.filter(|span| span.reason == Reason::Expired).map(|span| span.robot.clone()));
            }
        }
        Ok(robots)
    });
}

/// Returns the robots of the committed `hold` that any replica calls expired. It fails unless a majority of
/// each of their shards answers.
pub async fn list_expired_robots(node: &Node, hold: HoldSelection) -> Result<BTreeSet<String>, String> {
    let (state, mut robots) = (node.control.get_state(), BTreeSet::new());
    if state.retention.expiries.is_empty() && state.restorations.is_empty() {
        return Ok(robots);
    }
    // A robot keeps its shard when it moves to another site.
    let shard_ids = BTreeSet::from_iter(list_held_robots(&state, &hold).iter().map(|robot| robot.shard));
    let shards = Vec::from_iter(shard_ids.into_iter().filter_map(|id| state.shards.get(id)));
    let nodes = BTreeSet::from_iter(shards.iter().flat_map(|shard| shard.list_nodes()));
    let live_nodes = Vec::from_iter(nodes.into_iter().filter(|id| node.control.is_node_live(*id)));
    for request in [CheckHold::WaitForExpiries, CheckHold::ListExpiredRobots(hold)] {
        let calls = Vec::from_iter(live_nodes.iter().map(|id| node.mesh.call(*id, &request, CALL_TIMEOUT)));
        let (mut responders, mut cause) = (BTreeSet::new(), "they are down".to_owned());
        for (id, reply) in live_nodes.iter().zip(join_all(calls).await) {
            match reply.map_err(|error| error.to_string()).flatten() {
                Ok(names) => {
                    robots.extend(names);
                    responders.insert(*id);
                }
                Err(error) => cause = error,
            }
        }
        for shard in &shards {
            let replica_count = shard.replicas.len();
            let failure_count = shard.replicas.iter().filter(|id| !responders.contains(id)).count();
            if failure_count > (replica_count - 1) / 2 {
                return Err(format!("{failure_count} of {replica_count} replicas did not answer: {cause}"));
            }
        }
    }
    Ok(robots)
}
