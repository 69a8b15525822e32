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

use super::holds::{SlicedQuery, convert_hold};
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

/// Returns the robots of the committed `hold` that any replica calls expired. It fails unless a majority answers.
pub async fn list_expired_robots(node: &Node, hold: HoldSelection) -> Result<BTreeSet<String>, String> {
    let (state, mut robots) = (node.control.get_state(), BTreeSet::new());
    if state.retention.expiries.is_empty() && state.restorations.is_empty() {
        return Ok(robots);
    }
    let replicas = BTreeSet::from_iter(state.shards.iter_site(hold.site).flat_map(|shard| shard.replicas));
    let live_replicas = Vec::from_iter(replicas.iter().copied().filter(|id| node.control.is_node_live(*id)));
    for request in [CheckHold::WaitForExpiries, CheckHold::ListExpiredRobots(hold)] {
        let calls = Vec::from_iter(live_replicas.iter().map(|id| node.mesh.call(*id, &request, CALL_TIMEOUT)));
        let (mut failure_count, mut cause) = (replicas.len() - live_replicas.len(), "they are down".to_owned());
        for reply in join_all(calls).await {
            match reply.map_err(|error| error.to_string()).flatten() {
                Ok(names) => robots.extend(names),
                Err(error) => (failure_count, cause) = (failure_count + 1, error),
            }
        }
        if failure_count > replicas.len().saturating_sub(1) / 2 {
            return Err(format!("{failure_count} of {} replicas did not answer: {cause}", replicas.len()));
        }
    }
    Ok(robots)
}
