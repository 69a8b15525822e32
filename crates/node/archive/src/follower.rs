//! Without a shared archive, each replica frees its own copy of what another replica has added to the expiry set.

use std::sync::Arc;
use std::time::Duration;

use cbb_expiry::ExpirySet;
use tokio::time::Instant;

use crate::local_node::LocalNode;
use crate::pass_runner::PassRunner;
use crate::{ArchiveError, ShardView};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A pass is followed by a pause of this many times its duration, because the set changes with each shard of each replica.
const PAUSE_FACTOR: u32 = 4;

/// The task that follows the expiry set.
pub(crate) struct ExpiryFollower {
    node: Arc<LocalNode>,
    runner: Arc<PassRunner>,
}

impl ExpiryFollower {
    pub fn new(node: &Arc<LocalNode>, runner: &Arc<PassRunner>) -> Arc<Self> {
        Arc::new(Self { node: node.clone(), runner: runner.clone() })
    }

    /// Rewrites this node's copy from the expiry set, by no rule. Returns false if that must wait, or nothing has expired.
    async fn rewrite_from_set(&self) -> Result<bool, ArchiveError> {
        let Some(plan) = self.node.cluster.plan_rewrite().await.map_err(ArchiveError::Retention)? else {
            return Ok(false);
        };
        self.runner.apply_retention(plan, false, |_| ()).await?;
        self.node.store.collect_garbage().await?;
        Ok(true)
    }

    /// Runs a pass after the start, after each change of the set, and after this node has been given other robots.
    pub async fn follow_expiry_set(self: Arc<Self>) {
        let (mut followed, mut delay) = (None::<(ExpirySet, Vec<ShardView>)>, POLL_INTERVAL);
        let job = self.node.platform.jobs.register("retention", "freeing the space of expired entries has failed");
        loop {
            tokio::time::sleep(delay).await;
            let (set, mut shards) = (self.node.cluster.get_expiry_set(), self.node.cluster.list_shards());
            shards.iter_mut().for_each(|shard| shard.is_primary = false);
            let is_followed =
                |(known_set, known_shards): &(ExpirySet, _)| set.is_same_version(known_set) && shards == *known_shards;
            if followed.as_ref().is_some_and(is_followed) {
                job.clear_failure();
                delay = POLL_INTERVAL;
                continue;
            }
            let started_at = Instant::now();
            let result = self.node.cancel_if_stalled(self.rewrite_from_set()).await;
            job.record_result(&result);
            match result {
                Ok(false) => delay = POLL_INTERVAL,
                Ok(true) => {
                    tracing::info!("this node has caught up with the retention passes of other replicas");
                    followed = Some((set, shards));
                    delay = (started_at.elapsed() * PAUSE_FACTOR).clamp(POLL_INTERVAL, MAX_RETRY_DELAY);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot free the space of the entries that another replica has expired");
                    delay = (2 * delay).min(MAX_RETRY_DELAY);
                }
            }
        }
    }
}
