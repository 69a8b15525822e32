//! Finds what had expired before a hold was created.
//!
//! No expiry is logged after the hold. But an earlier one may not be in the catalogue yet, a node may not have
//! imported it, and without an archive only some replicas may have applied it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cbb_cases::convert_hold;
use cbb_control_state::{HoldSelection, Shard};
use cbb_evidence::{Incomplete, Reason};
use cbb_format::{NANOSECONDS_PER_SECOND, NodeId, SequenceSet};
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use super::holds::list_held_robots;
use super::replica_calls::{call_replicas, may_have_expired_entries};
use super::sliced_query::SlicedQuery;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(25);
const CATALOG_TIMEOUT: Duration = Duration::from_secs(10);
/// The uploads of an older pass are deleted as orphans.
const MAX_PENDING_AGE_NS: i64 = 86_400 * NANOSECONDS_PER_SECOND;
/// An object store can apply an upload for this long after its sender has stopped or given up.
const MAX_UPLOAD_AGE_NS: i64 = 900 * NANOSECONDS_PER_SECOND;

#[derive(Serialize, Deserialize)]
enum CheckHold {
    /// The response has the catalogue digests of the node's last committed expiries.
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
        let CheckHold::ListExpiredRobots(hold) = request else {
            return Ok(node.history.archive.list_committed_expiries().iter().map(ToString::to_string).collect());
        };
        node.history.archive.import_entries().await.map_err(|error| error.to_string())?;
        let mut slices = SlicedQuery::new(&node, convert_hold(&node.control.get_state(), &hold));
        let mut unread_robots = BTreeSet::new();
        while let Some(result) = slices.run_next().await? {
            for span in &result.get_answer().get_summary().incomplete {
                let [expired_count, missing_count] = count_expired_entries(&node, span);
                if span.reason == Reason::Expired || missing_count > 0 {
                    robots.insert(span.robot.clone());
                } else if span.reason == Reason::ReplicasUnavailable && expired_count > 0 {
                    unread_robots.insert(span.robot.clone());
                }
            }
        }
        match unread_robots.difference(&robots).next() {
            Some(robot) => Err(format!("robot {robot} has expired entries, and too few of its replicas answered")),
            None => Ok(robots),
        }
    });
}

/// Returns the number of expired entries that can be in `span`, and the number of those that this replica lacks. After a
/// restore, the expiry set can name entries that are only on a disk which is not imported yet. Both are 0 on other nodes.
fn count_expired_entries(node: &Node, span: &Incomplete) -> [u64; 2] {
    let state = node.control.get_state();
    let is_replica = |id| state.get_robot_shard(id).is_some_and(|shard| shard.replicas.contains(&node.id));
    let Some(robot) = state.robots.get_by_name(&span.robot).filter(|robot| is_replica(robot.id)) else { return [0; 2] };
    let (streams, mut expired_count, mut missing_count) = (node.store.list_streams(robot.id), 0, 0);
    for chain in &robot.chains {
        let ranges = streams.iter().filter(|stream| stream.key.chain == chain.id).flat_map(|stream| &stream.ranges);
        let held = SequenceSet::from_iter(ranges.map(|range| range.sequences));
        let expired = state.expiry_set.get_chain(&chain.id).get_ranges().iter();
        for ranges in expired.filter(|ranges| ranges.received_before > span.from) {
            expired_count += ranges.sequences.get_count();
            missing_count += ranges.sequences.subtract(&held).get_count();
        }
    }
    [expired_count, missing_count]
}

/// Returns the robots of the committed `hold` that any replica calls expired. It fails unless a majority of
/// each of their shards answers.
pub async fn list_expired_robots(node: &Node, hold: HoldSelection) -> Result<BTreeSet<String>, String> {
    let state = node.control.get_state();
    if !may_have_expired_entries(&state) {
        return Ok(BTreeSet::new());
    }
    // A robot keeps its shard when it moves to another site.
    let shard_ids = BTreeSet::from_iter(list_held_robots(&state, &hold).iter().map(|robot| robot.shard));
    let shards = Vec::from_iter(shard_ids.into_iter().filter_map(|id| state.shards.get(id)));
    let idle_nodes = call_replicas(node, &shards, &CheckHold::WaitForExpiries, CALL_TIMEOUT).await?;
    let check = tokio::time::timeout(CATALOG_TIMEOUT, check_logged_expiries(node, &shards, idle_nodes)).await;
    check.map_err(|_| format!("the archive's catalogue was not read in {CATALOG_TIMEOUT:?}"))??;
    let replies = call_replicas(node, &shards, &CheckHold::ListExpiredRobots(hold), CALL_TIMEOUT).await?;
    Ok(replies.into_values().flatten().collect())
}

/// Fails if a logged expiry of `shards` can still reach the catalogue. `idle_nodes` start no further upload of one,
/// and each has the digests that it has committed.
async fn check_logged_expiries(
    node: &Node,
    shards: &[&Arc<Shard>],
    idle_nodes: BTreeMap<NodeId, BTreeSet<String>>,
) -> Result<(), String> {
    let (state, archive) = (node.control.get_state(), &node.history.archive);
    let shard_ids = BTreeSet::from_iter(
        shards.iter().flat_map(|shard| state.list_shard_ancestors(shard.id).into_iter().chain([shard.id])),
    );
    let now = node.get_wall_time();
    // A node commits one expiry of a shard at a time.
    for expiry in
        BTreeMap::from_iter(state.retention.expiries.iter().map(|expiry| ((expiry.shard, expiry.node), expiry)))
            .into_values()
    {
        let committed_digests = idle_nodes.get(&expiry.node);
        let max_age_ns = if committed_digests.is_some() { MAX_UPLOAD_AGE_NS } else { MAX_PENDING_AGE_NS };
        if archive.is_shared()
            && shard_ids.contains(&expiry.shard)
            && !committed_digests.is_some_and(|digests| digests.contains(&expiry.catalog_digest.to_string()))
            && expiry.time >= now.saturating_sub(max_age_ns)
            && !archive
                .is_expiry_committed(expiry.shard, expiry.catalog_digest)
                .await
                .map_err(|error| error.to_string())?
        {
            return Err(format!(
                "node {} has logged an expiry that is not in the catalogue, and can still take effect",
                expiry.node
            ));
        }
    }
    Ok(())
}
