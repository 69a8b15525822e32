//! Calls to the replicas of each shard, on one version of the control state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{ControlState, QUORUM_SIZE, ReplicaSet, Robot, Shard};
use cbb_format::{ChainId, NodeId};
use cbb_protocol::Rpc;

use crate::QueryError;
use crate::rpc::cluster::Cluster;
use crate::rpc::reconcile::has_quorum;
use crate::rpc::shard_request::{QuorumRead, ShardRequest, ShardResponse};

/// How long metadata from two replicas is awaited before the third is asked too.
const METADATA_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// How long a query waits for a shard map that a replica has reported.
const NEWER_VERSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Exceeds the error of a node's confirmed time.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);

/// A shard, and an item for each of some of its robots.
type ShardGroup<'a, T> = (&'a Shard, Vec<(Arc<Robot>, T)>);

/// The replies of a shard's replicas.
pub(crate) struct QuorumReplies<T> {
    pub(crate) replies: Vec<(NodeId, T)>,
    /// Whether an up-to-date quorum of every replica set replied.
    pub(crate) is_quorum: bool,
    /// Without such a quorum, a time since which everything that was acknowledged is in the replies.
    pub(crate) complete_since: Option<i64>,
}

pub(crate) fn list_replica_sets(shard: &Shard) -> Vec<ReplicaSet> {
    shard.previous.iter().copied().chain([shard.replicas]).collect()
}

/// Returns how long a replica has been intact that makes a quorum of `shard` with an up-to-date one.
fn find_intact_duration<T>(shard: &Shard, responses: &[(NodeId, ShardResponse<T>)]) -> Option<Duration> {
    let answers = responses.iter().filter_map(|(node, response)| match response {
        ShardResponse::Answered { is_up_to_date, intact_duration, .. } if shard.replicas.contains(node) => {
            Some((*is_up_to_date, *intact_duration))
        }
        _ => None,
    });
    let (current, others): (Vec<_>, Vec<_>) = answers.partition(|(is_up_to_date, _)| *is_up_to_date);
    let is_one_missing = shard.previous.is_empty() && current.len() + 1 == QUORUM_SIZE;
    others.into_iter().map(|(_, duration)| duration).max().filter(|_| is_one_missing)
}

/// Addresses the shards of one version of the control state.
#[derive(Clone)]
pub(crate) struct ShardClient {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) state: Arc<ControlState>,
    /// The caller's flow in the scheduler.
    pub(crate) user: u64,
    /// On the last attempt, a newer shard map does not interrupt the query.
    pub(crate) is_last_attempt: bool,
}

impl ShardClient {
    /// Groups `items` by the shard of their robot.
    pub(crate) fn group_by_shard<T>(&self, items: impl IntoIterator<Item = (Arc<Robot>, T)>) -> Vec<ShardGroup<'_, T>> {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for item in items {
            groups.entry(item.0.shard).or_default().push(item);
        }
        let get_shard = |id| &**self.state.shards.get(id).expect("every robot's shard is registered");
        groups.into_iter().map(|(id, group)| (get_shard(id), group)).collect()
    }

    /// Returns the first successful reply to `request` from `nodes`, which are tried in their order.
    pub(crate) async fn call_any_node<R, T>(&self, nodes: &[NodeId], request: &R) -> Option<T>
    where
        R: Rpc<Response = Result<T, String>> + Sync,
    {
        let call = |node| async move { self.cluster.call_replica(node, request).await.ok()?.0.ok() };
        Some(
            self.cluster
                .mesh
                .get_late_nodes()
                .collect_replies(nodes, 1, METADATA_HEDGE_DELAY, call, |_| true)
                .await
                .pop()?
                .1,
        )
    }

    /// Returns the robot that a citation of `chain` refers to.
    pub(crate) fn find_cited_robot(&self, chain: &ChainId) -> Option<&Arc<Robot>> {
        self.state.robots.get_by_chain(chain).filter(|robot| !robot.is_recorder)
    }

    pub(crate) fn address_shard<R>(&self, shard: &Shard, read: R) -> ShardRequest<R> {
        ShardRequest { shard: shard.id, epoch: shard.epoch, state_version: self.state.version, user: self.user, read }
    }

    /// Sends `read` to a quorum of the current and of every previous replica set of `shard`.
    pub(crate) async fn read_quorum<R: QuorumRead>(
        &self,
        shard: &Shard,
        read: R,
    ) -> Result<QuorumReplies<R::Reply>, QueryError> {
        let request = &self.address_shard(shard, read);
        let mut nodes: Vec<NodeId> = shard.replicas.into_iter().collect();
        nodes.extend(shard.list_nodes().into_iter().filter(|node| !shard.replicas.contains(node)));
        self.cluster.sort_by_preference(&mut nodes);
        let call = |node: NodeId| async move {
            let cause = match self.cluster.call_replica(node, request).await {
                Ok((ShardResponse::Failed(cause), _)) => cause,
                Ok((response, _)) => {
                    self.cluster.record_slowness(node, &response);
                    return Some(response);
                }
                Err(error) => error.to_string(),
            };
            tracing::debug!(%node, shard = %shard.id, method = R::METHOD, cause, "replica did not answer");
            None
        };
        let replica_sets = list_replica_sets(shard);
        let is_quorum = |responses: &[(NodeId, ShardResponse<R::Reply>)]| {
            let is_up_to_date = |node: NodeId| {
                responses.iter().any(|(sender, response)| {
                    *sender == node && matches!(response, ShardResponse::Answered { is_up_to_date: true, .. })
                })
            };
            replica_sets.iter().all(|set| has_quorum(set, is_up_to_date))
        };
        let find_newer_version = |responses: &[(NodeId, ShardResponse<R::Reply>)]| {
            responses.iter().find_map(|(_, response)| match response {
                ShardResponse::NewerEpoch { state_version } => Some(*state_version),
                _ => None,
            })
        };
        let initial_count = if shard.previous.is_empty() { QUORUM_SIZE } else { nodes.len() };
        let is_sufficient = |responses: &[_]| is_quorum(responses) || find_newer_version(responses).is_some();
        let responses = self
            .cluster
            .mesh
            .get_late_nodes()
            .collect_replies(&nodes, initial_count, METADATA_HEDGE_DELAY, call, is_sufficient)
            .await;

        for (_, response) in &responses {
            if let ShardResponse::TooLarge { entry_count } = response {
                return Err(QueryError::from_entry_count(*entry_count));
            }
        }
        if let Some(version) = find_newer_version(&responses).filter(|_| !self.is_last_attempt) {
            // If the state does not arrive, the last attempt names the shard's robots as unavailable.
            let _ = tokio::time::timeout(NEWER_VERSION_TIMEOUT, self.cluster.control.wait_for_version(version)).await;
            return Err(QueryError::Interrupted(format!("shard {} has a newer epoch", shard.id)));
        }
        let is_quorum = is_quorum(&responses);
        let complete_since = find_intact_duration(shard, &responses)
            .filter(|_| !is_quorum)
            .zip(self.cluster.platform.clock.get_upper_bound())
            .map(|(duration, now)| now.saturating_sub(duration.saturating_sub(CLOCK_MARGIN).as_nanos() as i64));
        let replies = responses.into_iter().filter_map(|(node, response)| match response {
            ShardResponse::Answered { reply, .. } => Some((node, reply)),
            _ => None,
        });
        Ok(QuorumReplies { replies: replies.collect(), is_quorum, complete_since })
    }
}
