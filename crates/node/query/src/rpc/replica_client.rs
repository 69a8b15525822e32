//! Large requests to the replicas that hold some entries, hedged only when a replica is silent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{NodeId, StreamKey};
use cbb_protocol::Rpc;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::rpc::cluster::Cluster;

/// How long a replica may be silent before another is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(200);

/// Sends the large requests of one query.
pub(crate) struct ReplicaClient {
    cluster: Arc<Cluster>,
    /// When each node last served one.
    reply_times: Mutex<BTreeMap<NodeId, Instant>>,
}

impl ReplicaClient {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, reply_times: Mutex::default() }
    }

    /// Returns the `replica_nodes` of `stream` in the order in which to ask them. Unless this node is one,
    /// the robots of a shard are spread over all.
    pub(crate) fn rank_replicas(&self, stream: &StreamKey, replica_nodes: &[NodeId]) -> Vec<NodeId> {
        let mut nodes = replica_nodes.to_vec();
        nodes.sort_unstable();
        nodes.rotate_left(usize::from(stream.chain.0[0]) % replica_nodes.len().max(1));
        self.cluster.sort_by_preference(&mut nodes);
        nodes
    }

    /// Returns what `parse` makes of the first reply to `request` that it accepts, and moves the
    /// sender of that reply to the front of `replica_nodes`.
    pub(crate) async fn call<R, T, U, F>(
        &self,
        replica_nodes: &mut [NodeId],
        request: &R,
        parse: impl Fn(T, Bytes) -> F,
    ) -> Option<U>
    where
        R: Rpc<Response = Result<T, String>>,
        F: Future<Output = Result<U, String>>,
    {
        let (preferred, failure, parse) = (*replica_nodes.first()?, &Notify::new(), &parse);
        let failed = &failure.notified().shared();
        let call = |node: NodeId| async move {
            if node != preferred {
                tokio::select! {
                    biased;
                    () = failed.clone() => {}
                    () = self.wait_until_silent(preferred) => {}
                }
            }
            let result = match self.cluster.call_replica(node, request).await {
                Ok((Ok(response), attachment)) => parse(response, attachment).await,
                Ok((Err(cause), _)) => Err(cause),
                Err(error) => Err(error.to_string()),
            };
            if result.is_ok() {
                self.reply_times.lock().insert(node, Instant::now());
            } else {
                failure.notify_one();
            }
            result.inspect_err(|cause| tracing::debug!(%node, method = R::METHOD, cause, "replica did not answer")).ok()
        };
        let (node, output) = self
            .cluster
            .mesh
            .get_late_nodes()
            .collect_replies(replica_nodes, 1, HEDGE_DELAY, call, |_| true)
            .await
            .pop()?;
        replica_nodes.sort_by_key(|replica_node| *replica_node != node);
        Some(output)
    }

    /// Returns once `node` has served nothing for the hedge delay. While its replies arrive, a late one
    /// only waits for a full link, which a second copy would fill further.
    async fn wait_until_silent(&self, node: NodeId) {
        let get_deadline = || self.reply_times.lock().get(&node).map(|time| *time + HEDGE_DELAY);
        while let Some(deadline) = get_deadline().filter(|deadline| *deadline > Instant::now()) {
            tokio::time::sleep_until(deadline).await;
        }
    }
}
