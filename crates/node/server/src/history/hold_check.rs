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
use serde::{Deserialize, Serialize};

use super::holds::{SlicedQuery, convert_hold, list_held_robots};
use super::replica_calls::{call_replicas, may_have_expired_entries};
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
    if !may_have_expired_entries(&state) {
        return Ok(robots);
    }
    // A robot keeps its shard when it moves to another site.
    let shard_ids = BTreeSet::from_iter(list_held_robots(&state, &hold).iter().map(|robot| robot.shard));
    let shards = Vec::from_iter(shard_ids.into_iter().filter_map(|id| state.shards.get(id)));
    for request in [CheckHold::WaitForExpiries, CheckHold::ListExpiredRobots(hold)] {
        robots.extend(call_replicas(node, &shards, &request, CALL_TIMEOUT).await?.into_iter().flatten());
    }
    Ok(robots)
}
