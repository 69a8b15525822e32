//! Sends requests to other nodes, and to this node itself.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use futures::future::BoxFuture;
use openraft::async_runtime::WatchReceiver;

use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{self, Message, Request, RpcError, decode_response};
use crate::raft::seed_random;
use crate::transport::Transport;

/// Answers the requests that a node sends to itself.
pub(crate) trait LocalHandler: Send + Sync {
    /// Returns the encoded response to the `request` of `sender`.
    fn handle_request(&self, sender: NodeId, request: Request) -> BoxFuture<'_, Bytes>;
}

/// Calls nodes, and records each answer as a contact.
pub(crate) struct PeerClient {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    transport: Arc<dyn Transport>,
    /// It is weak, because the handler owns the components that own this client.
    local_handler: OnceLock<Weak<dyn LocalHandler>>,
}

impl PeerClient {
    pub fn new(member: &Arc<Member>, liveness: &Arc<Liveness>, transport: &Arc<dyn Transport>) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            transport: transport.clone(),
            local_handler: OnceLock::new(),
        })
    }

    /// Sets the handler of this node's calls to itself. Only the first call counts.
    pub fn set_local_handler(&self, handler: Weak<dyn LocalHandler>) {
        self.local_handler.get_or_init(|| handler);
    }

    /// Sends `message` to `node`, which may be this node.
    pub async fn call<M: Message>(&self, node: NodeId, message: M, timeout: Duration) -> Result<M::Response, RpcError> {
        if node == self.member.id {
            let handler = self
                .local_handler
                .get()
                .and_then(Weak::upgrade)
                .ok_or_else(|| RpcError::new("the node is stopping"))?;
            let response = handler.handle_request(node, message.into());
            let response = tokio::time::timeout(timeout, seed_random(&self.member.platform, response)).await;
            return decode_response::<M>(&response.map_err(RpcError::new)?);
        }
        let response = messages::call(&*self.transport, node, message, timeout).await?;
        self.liveness.record_contact(node);
        Ok(response)
    }

    /// Sends `message` to the last known leader.
    pub async fn call_leader<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Response, RpcError> {
        let leader = self.member.get_leader().ok_or_else(|| RpcError::new("no leader is elected"))?;
        let leader_changed = async {
            let mut metrics = self.member.raft.server_metrics();
            while self.member.get_leader() == Some(leader) && metrics.changed().await.is_ok() {}
        };
        tokio::select! {
            biased;
            response = self.call(leader, message, timeout) => {
                response.map_err(|error| RpcError(format!("leader {leader}: {error}")))
            }
            () = leader_changed => Err(RpcError(format!("node {leader} is no longer the leader"))),
        }
    }
}
