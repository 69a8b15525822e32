//! The other nodes and the control plane, as one node reaches them.

use std::time::Duration;

use cbb_consensus::Control;
use cbb_format::NodeId;
use cbb_platform::Platform;
use cbb_protocol::{LateNodes, Mesh};

use crate::rpc::query_cores::QueryCores;
use crate::rpc::shard_request::ShardResponse;

/// How long a query waits for the Raft leader before it uses the cached state and says so, if no
/// majority of the voters is live.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The timeout of a call to a live node that has no queue of reads. It allows for reads from the archive.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout of a call to a node that the failure detector reports as down.
const SUSPECT_CALL_TIMEOUT: Duration = Duration::from_millis(500);

/// What a node needs to call the others.
pub(crate) struct Cluster {
    pub(crate) platform: Platform,
    pub(crate) mesh: Mesh,
    pub(crate) control: Control,
    /// The nodes that have recently reported their own disk or CPU as slow.
    pub(crate) slow_nodes: LateNodes,
    pub(crate) query_cores: QueryCores,
}

impl Cluster {
    /// Returns whether the leader or a majority of the voters confirms that this node's state is the latest, and
    /// no later one is known outside the cluster.
    pub(crate) async fn confirm_state(&self) -> bool {
        self.control.confirm_history(self.confirm_for_answers().await).await
    }

    /// Returns whether a majority of the voters is live, so that this node is not cut off.
    pub(crate) fn has_live_majority(&self) -> bool {
        let voters = self.control.get_status().voters;
        voters.iter().filter(|&&node| self.control.is_node_live(node)).count() > voters.len() / 2
    }

    /// Like [`Self::confirm_version`], except that the heads of the logs can be old.
    pub(crate) async fn confirm_for_answers(&self) -> bool {
        self.control.confirm_for_answers(self.confirm_version()).await
    }

    /// Returns whether this node's state has everything that was committed before the call.
    pub(crate) async fn confirm_version(&self) -> bool {
        let ask_voters = async {
            loop {
                tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
                let confirmation = self.control.confirm_version_without_leader();
                if tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await == Ok(true) {
                    return true;
                }
            }
        };
        tokio::select! {
            biased;
            is_confirmed = self.confirm_state_with_leader() => is_confirmed,
            is_confirmed = ask_voters => is_confirmed,
        }
    }

    async fn confirm_state_with_leader(&self) -> bool {
        let start = tokio::time::Instant::now();
        loop {
            let timeout = CONFIRMATION_TIMEOUT + start.elapsed() / 2;
            if matches!(tokio::time::timeout(timeout, self.control.confirm_version()).await, Ok(Ok(_))) {
                return true;
            }
            if !self.control.can_expect_leader(start) {
                return false;
            }
            tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
        }
    }

    /// Records what the `response` of `node` says about its speed.
    pub(crate) fn record_slowness<T>(&self, node: NodeId, response: &ShardResponse<T>) {
        let ShardResponse::Answered { is_slow, query_core_count, .. } = response else { return };
        if *is_slow {
            self.slow_nodes.insert(node);
        }
        if node != self.mesh.get_node_id() {
            self.query_cores.record_report(node, *query_core_count);
        }
    }

    /// Returns whether the queries of `node` get much less CPU time than those of most others.
    pub(crate) fn is_starved(&self, node: NodeId) -> bool {
        match node == self.mesh.get_node_id() {
            true => self.query_cores.is_starved(self.platform.executor.estimate_query_cores()),
            false => self.query_cores.is_peer_starved(node),
        }
    }

    /// Returns a key that sorts the healthy nodes first, then the slow, the starved and the late ones, and those that are down.
    pub(crate) fn rank_responsiveness(&self, node: NodeId) -> [bool; 4] {
        let is_late = self.mesh.get_late_nodes().contains(node);
        [!self.control.is_node_live(node), is_late, self.is_starved(node), self.slow_nodes.contains(node)]
    }

    /// Sorts `nodes` by their responsiveness, and this node before its equals.
    pub(crate) fn sort_by_preference(&self, nodes: &mut [NodeId]) {
        nodes.sort_by_cached_key(|&node| (self.rank_responsiveness(node), node != self.mesh.get_node_id()));
    }

    pub(crate) fn get_call_timeout(&self, node: NodeId) -> Duration {
        let is_live = node == self.mesh.get_node_id() || self.control.is_node_live(node);
        if is_live { CALL_TIMEOUT } else { SUSPECT_CALL_TIMEOUT }
    }
}
