//! The interface through which the control plane reaches other nodes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use cbb_protocol::{Mesh, Peer, Rpc, TrafficClass};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

/// Answers a request from an authenticated node.
pub type RequestHandler = Arc<dyn Fn(NodeId, Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// Request-response messaging between authenticated nodes. A node uses its `Mesh`; simulations of
/// many nodes pass messages in memory.
pub trait Transport: Send + Sync + 'static {
    /// Sends `request` to `node` and returns its response, or the reason for the failure.
    fn call(&self, node: NodeId, request: Bytes, timeout: Duration) -> BoxFuture<'_, Result<Bytes, String>>;

    /// Sets the function that answers the requests of other nodes.
    fn set_handler(&self, handler: RequestHandler);

    /// Replaces the addresses and keys of the nodes.
    fn set_contacts(&self, contacts: Vec<Peer>);
}

/// An encoded request of the control plane.
#[derive(Serialize, Deserialize)]
struct ControlRpc(Bytes);

impl Rpc for ControlRpc {
    const METHOD: &'static str = "control";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Bytes;
}

impl Transport for Mesh {
    fn call(&self, node: NodeId, request: Bytes, timeout: Duration) -> BoxFuture<'_, Result<Bytes, String>> {
        let response = Mesh::call(self, node, &ControlRpc(request), timeout);
        Box::pin(async move { response.await.map_err(|error| error.to_string()) })
    }

    fn set_handler(&self, handler: RequestHandler) {
        self.register(move |sender, ControlRpc(request)| handler(sender, request));
    }

    fn set_contacts(&self, contacts: Vec<Peer>) {
        self.set_peers(contacts);
    }
}
