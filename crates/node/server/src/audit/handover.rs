//! Tells whether other nodes have the audit chains of a node that drains or stops.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::{AuditHead, ControlState, NodeStatus};
use cbb_format::{Hash, NodeId};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::copies::{AppendToChain, Copies, list_holders};
use crate::audit::single_copies::CALL_TIMEOUT;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The progress of this node's drain. The holders fetch the chains themselves.
pub(super) struct Handover {
    copies: Arc<Copies>,
    /// The holders for which each chain was found not to need this node. Two holders have each later committed entry.
    released_chains: Mutex<BTreeMap<Hash, Vec<NodeId>>>,
}

impl Handover {
    pub(super) fn new(copies: Arc<Copies>) -> Arc<Self> {
        Arc::new(Self { copies, released_chains: Mutex::default() })
    }

    /// Returns the chains that may still need the copy on this node, if it is draining, and their holders.
    pub(super) fn list_pending_chains(&self) -> Vec<(AuditHead, Vec<NodeId>)> {
        let (state, mut released_chains) = (self.copies.control.get_state(), self.released_chains.lock());
        if state.nodes.get(self.copies.control.get_node_id()).is_none_or(|node| node.status != NodeStatus::Draining) {
            released_chains.clear();
            return Vec::new();
        }
        let chains = state.access.audit_heads.values().map(|head| (head.clone(), list_holders(&state, head)));
        chains.filter(|(head, replica_nodes)| released_chains.get(&head.chain) != Some(replica_nodes)).collect()
    }

    pub(super) async fn check_periodically(self: Arc<Self>) {
        loop {
            for (head, replica_nodes) in self.list_pending_chains() {
                if self.can_release_chain(&head, &replica_nodes).await {
                    self.released_chains.lock().insert(head.chain, replica_nodes);
                }
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns whether two other `replica_nodes` have the chain up to `head`, or this node lacks it too.
    async fn can_release_chain(&self, head: &AuditHead, replica_nodes: &[NodeId]) -> bool {
        let Copies { control, mesh, .. } = &*self.copies;
        let request = &AppendToChain { head: head.clone(), offset: 0, bytes: Bytes::new() };
        let peers = replica_nodes.iter().filter(|node| **node != control.get_node_id() && control.is_node_live(**node));
        let lengths = join_all(Vec::from_iter(peers.map(|node| mesh.call(*node, request, CALL_TIMEOUT)))).await;
        lengths.into_iter().flatten().flatten().filter(|length| *length >= head.byte_count).count() >= 2
            || (timeout(CALL_TIMEOUT, self.copies.get_local_length(head.chain)).await)
                .is_ok_and(|length| length < head.byte_count)
    }
}

/// Returns how many chains `node` keeps of which no holder is among `available_peers`.
pub(crate) fn count_sole_copies(state: &ControlState, node: NodeId, available_peers: &BTreeSet<NodeId>) -> usize {
    let replica_nodes = state.access.audit_heads.values().map(|head| list_holders(state, head));
    replica_nodes
        .filter(|nodes| nodes.contains(&node) && !nodes.iter().any(|holder| available_peers.contains(holder)))
        .count()
}
