//! Makes sure that a pass of retention has seen every saved record of every shard.
//!
//! With an archive, only a shard's primary decides what has expired. It can lack records after an outage, and a shard
//! whose primary changes during a pass can have none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_archive::ShardView;
use cbb_control_state::{ControlState, Shard};
use cbb_format::ShardId;
use tokio::time::{Instant, sleep};

use crate::Node;

/// How long a pass waits for a primary that has just started, or has just joined its shard.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// As [`cbb_archive::Cluster::prepare_decision`].
pub(super) async fn prepare_decision(node: &Node, shard: &ShardView) -> Result<(), String> {
    let started_at = Instant::now();
    while let Err(cause) = node.replica.fetch_missing_records(shard.id).await {
        node.control.get_state().check_deletion().map_err(|error| error.to_string())?;
        if started_at.elapsed() > RECOVERY_TIMEOUT {
            return Err(format!("this node can lack records of shard {}: {cause}", shard.id));
        }
        sleep(RETRY_INTERVAL).await;
    }
    node.history.decision_times.lock().extend(shard.robots.iter().map(|robot| (*robot, started_at)));
    Ok(())
}

/// Returns the shards of which this node has decided, since `started_at`, for each robot that `earlier_state` has.
pub(super) fn list_decided_shards(node: &Node, earlier_state: &ControlState, started_at: Instant) -> BTreeSet<ShardId> {
    let (state, times) = (node.control.get_state(), node.history.decision_times.lock());
    let is_decided = |shard: &&Arc<Shard>| {
        let robots = state.robots.iter_shard(shard.id).filter(|robot| !robot.is_recorder);
        let mut earlier_robots = robots.filter(|robot| earlier_state.robots.get(robot.id).is_some());
        earlier_robots.all(|robot| times.get(&robot.id).is_some_and(|time| *time >= started_at))
    };
    state.shards.iter().filter(is_decided).map(|shard| shard.id).collect()
}
