//! Typed RPC between nodes, and the listener that nodes and robots share.
//!
//! There is one connection per peer and traffic class. Those of queries stay open, and the others are opened on demand.

mod caller;
mod idle_links;
mod listener;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{NodeId, PublicKey, SigningKey};
use cbb_platform::{EventLoopKind, Platform, TaskGroup, get_event_loop_index};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use self::caller::Link;
use crate::TlsStream;
use crate::hedge::LateNodes;
use crate::tls::KeyRing;

/// The ALPN name of this protocol version.
const PROTOCOL: &[u8] = b"cbb-node/7";
/// The limit on one request or response, attachment included.
const MAX_FRAME_BYTES: usize = 512 << 20;

/// The reads of queries that take this long are logged with the target `slow_reads`.
const SLOW_READ_DURATION: Duration = Duration::from_millis(30);

/// In place of a method: the caller no longer waits for the call with this id.
const CANCEL_METHOD: &str = "";
/// In place of a response's call id: the caller has been removed from the cluster.
const REMOVAL_CALL_ID: u64 = u64::MAX;
/// A removed node can call only the methods with this prefix. Their handlers must not trust the caller.
const REMOVED_NODE_METHOD_PREFIX: &str = "removed.";
/// The limit on one request of a removed node.
const MAX_REMOVED_NODE_FRAME_BYTES: usize = 64 << 20;

/// Another node.
pub type Peer = crate::robot::NodeContact;

/// Selects a connection, so that large transfers do not delay small, urgent ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TrafficClass {
    Control,
    Live,
    Backlog,
    Repair,
    Query,
    /// The records and bundle sections of queries, behind which their small calls must not wait.
    QueryData,
    Background,
}

impl TrafficClass {
    /// Whether a handler is dropped when its caller stops waiting. On other traffic classes it runs to completion.
    fn is_cancellable(self) -> bool {
        matches!(self, Self::Query | Self::QueryData)
    }
}

/// Names one of the connections to a peer, and is its first frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Channel {
    traffic_class: TrafficClass,
    /// Each live event loop has its own connections, so that its segments change threads on neither node.
    event_loop_index: usize,
}

impl Channel {
    /// Returns the calling thread's channel for `traffic_class`.
    fn new(traffic_class: TrafficClass) -> Self {
        Self {
            traffic_class,
            event_loop_index: get_event_loop_index().filter(|_| traffic_class == TrafficClass::Live).unwrap_or(0),
        }
    }
}

/// A request type.
pub trait Rpc: Serialize + DeserializeOwned + Send + 'static {
    /// Unique among all request types.
    const METHOD: &'static str;
    /// The connection that carries the request and its response.
    const TRAFFIC_CLASS: TrafficClass;
    /// The handler's result.
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Why a call returned no response. Except for `UnknownPeer` and `QueueFull`, the handler may have run.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    #[error("node {0} is not a member of the cluster")]
    UnknownPeer(NodeId),
    #[error("the send queue to node {0} is full")]
    QueueFull(NodeId),
    #[error("node {node} did not answer within {timeout:?}")]
    Timeout { node: NodeId, timeout: Duration },
    #[error("node {node} is unreachable: {cause}")]
    Unreachable { node: NodeId, cause: String },
    #[error("node {node} could not process the call: {cause}")]
    Rejected { node: NodeId, cause: String },
}

/// A connection that negotiated the robot protocol. Its key has not been looked up.
pub struct RobotConnection {
    pub stream: TlsStream,
    pub public_key: PublicKey,
    pub remote_address: String,
}

#[derive(Serialize, Deserialize)]
struct RequestHeader<'a> {
    call_id: u64,
    method: &'a str,
    body: &'a [u8],
}

#[derive(Serialize, Deserialize)]
struct ResponseHeader {
    call_id: u64,
    body: Result<Bytes, String>,
}

/// An encoded response and its attachment, or the reason that there is none.
type HandlerResult = Result<(Bytes, Vec<Bytes>), String>;
type Handler = Arc<dyn Fn(NodeId, &[u8], Bytes) -> BoxFuture<'static, HandlerResult> + Send + Sync>;
type RobotHandler = Arc<dyn Fn(RobotConnection) + Send + Sync>;

struct MeshState {
    platform: Platform,
    node_id: NodeId,
    keys: Arc<KeyRing>,
    address: String,
    peers: RwLock<BTreeMap<NodeId, Peer>>,
    /// The keys of the nodes that have been removed from the cluster.
    removed_keys: RwLock<BTreeMap<PublicKey, NodeId>>,
    is_removed: AtomicBool,
    is_overloaded: AtomicBool,
    handlers: RwLock<BTreeMap<&'static str, Handler>>,
    robot_handler: RwLock<Option<RobotHandler>>,
    links: Mutex<BTreeMap<(NodeId, Channel), Arc<Link>>>,
    /// The links whose latest connection used the current key, and has had no response.
    unanswered_links: Mutex<BTreeSet<(NodeId, Channel)>>,
    late_nodes: LateNodes,
    tasks: TaskGroup,
    /// The runtime that started the mesh.
    runtime: Handle,
}

impl MeshState {
    fn record_removal(&self) {
        if !self.is_removed.swap(true, Ordering::Relaxed) {
            tracing::error!("this node has been removed from the cluster, and accepts no more events");
        }
    }

    /// Starts the task of the connection of `channel`. The handlers of its calls run beside it.
    fn spawn_connection(&self, channel: Channel, task: impl Future<Output = ()> + Send + 'static) {
        let runtime = match channel.traffic_class {
            TrafficClass::Live => self.platform.executor.get_event_loop(EventLoopKind::Live, channel.event_loop_index),
            TrafficClass::Backlog => self.platform.executor.select_event_loop(EventLoopKind::BulkWrites),
            TrafficClass::Repair | TrafficClass::Query | TrafficClass::QueryData => {
                self.platform.executor.select_event_loop(EventLoopKind::Transfers)
            }
            TrafficClass::Control | TrafficClass::Background => self.runtime.clone(),
        };
        self.tasks.spawn_on(&runtime, task);
    }

    fn dispatch(
        &self,
        caller: NodeId,
        method: &str,
        body: &[u8],
        attachment: Bytes,
    ) -> BoxFuture<'static, HandlerResult> {
        let handler = self.handlers.read().get(method).cloned();
        match handler {
            Some(handler) => handler(caller, body, attachment),
            None => std::future::ready(Err(format!("it does not serve method {method} now"))).boxed(),
        }
    }
}

fn encode_body(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("serialization to a Vec cannot fail").into()
}

/// A node's endpoint. Clones share it.
#[derive(Clone)]
pub struct Mesh(Arc<MeshState>);

impl Mesh {
    /// Starts listening at `listen_address`.
    pub async fn start(platform: Platform, node_id: NodeId, key: SigningKey, listen_address: &str) -> io::Result<Self> {
        let listener = platform.network.listen(listen_address).await?;
        let shared = Arc::new(MeshState {
            platform,
            node_id,
            keys: Arc::new(KeyRing::new(key)),
            address: listener.get_address()?,
            peers: RwLock::default(),
            removed_keys: RwLock::default(),
            is_removed: false.into(),
            is_overloaded: false.into(),
            handlers: RwLock::default(),
            robot_handler: RwLock::default(),
            links: Mutex::default(),
            unanswered_links: Mutex::default(),
            late_nodes: LateNodes::default(),
            tasks: TaskGroup::default(),
            runtime: Handle::current(),
        });
        shared.tasks.spawn(listener::accept_connections(shared.clone(), listener));
        shared.tasks.spawn(idle_links::keep_query_links_open(shared.clone()));
        Ok(Self(shared))
    }

    /// Closes the listener and all connections to peers, and drops the handlers.
    pub fn shutdown(&self) {
        self.0.tasks.stop();
        self.0.handlers.write().clear();
        self.0.robot_handler.write().take();
    }

    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        self.0.node_id
    }

    /// Returns what this node's reads have learned about slow nodes.
    pub fn get_late_nodes(&self) -> &LateNodes {
        &self.0.late_nodes
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> &str {
        &self.0.address
    }

    /// Replaces the set of nodes that may be called and that may call this node.
    pub fn set_peers(&self, peers: impl IntoIterator<Item = Peer>) {
        *self.0.peers.write() = peers.into_iter().map(|peer| (peer.id, peer)).collect();
    }

    /// Replaces the keys whose holders are told, when they connect, that they have been removed from the cluster.
    pub fn set_removed_keys(&self, public_keys: impl IntoIterator<Item = (PublicKey, NodeId)>) {
        *self.0.removed_keys.write() = public_keys.into_iter().collect();
    }

    /// Notes that this node has been removed from the cluster.
    pub fn record_removal(&self) {
        self.0.record_removal();
    }

    /// Whether this node has learned, since its start, that it has been removed. Its own control state never says so.
    pub fn is_removed(&self) -> bool {
        self.0.is_removed.load(Ordering::Relaxed)
    }

    /// Makes `current` the key of all later calls. Clients that have pinned one of `others` can still connect.
    pub fn set_keys(&self, current: SigningKey, others: &[SigningKey]) {
        self.0.keys.replace(current, others);
        // Calls in progress finish on their old connections.
        self.0.links.lock().clear();
    }

    /// Returns this node's current key.
    pub fn get_key(&self) -> SigningKey {
        self.0.keys.get_key()
    }

    /// Passes each later robot connection to `handler`.
    pub fn set_robot_handler(&self, handler: impl Fn(RobotConnection) + Send + Sync + 'static) {
        *self.0.robot_handler.write() = Some(Arc::new(handler));
    }

    /// While `is_overloaded`, limits the share of the CPU that robots' handshakes get, and waits longer for peers.
    pub fn set_overloaded(&self, is_overloaded: bool) {
        self.0.is_overloaded.store(is_overloaded, Ordering::Relaxed);
    }

    /// Serves `R` with `handler`, which receives the caller's id.
    pub fn register<R: Rpc, F>(&self, handler: impl Fn(NodeId, R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Response> + Send + 'static,
    {
        self.register_with_attachment(move |caller, request, _| {
            handler(caller, request).map(|response| (response, Vec::new()))
        });
    }

    /// As [`Mesh::register`], with raw bytes beside the request and the response. `handler` is called
    /// in the order in which a connection's requests were sent; its futures run concurrently.
    pub fn register_with_attachment<R: Rpc, F>(&self, handler: impl Fn(NodeId, R, Bytes) -> F + Send + Sync + 'static)
    where
        F: Future<Output = (R::Response, Vec<Bytes>)> + Send + 'static,
    {
        let handler: Handler = Arc::new(move |caller, body, attachment| match postcard::from_bytes(body) {
            Ok(request) => handler(caller, request, attachment)
                .map(|(response, parts)| Ok((encode_body(&response), parts)))
                .boxed(),
            Err(error) => std::future::ready(Err(format!("malformed {} request: {error}", R::METHOD))).boxed(),
        });
        self.0.handlers.write().insert(R::METHOD, handler);
    }

    /// Calls `node`, which may be this node. The request is queued before this function returns.
    pub fn call<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Response, RpcError>> + Send + use<R> {
        self.call_with_attachment(node, request, Vec::new(), timeout).map(|result| result.map(|(response, _)| response))
    }

    /// As [`Mesh::call`], for an idempotent `request`. Repeats it after each failed connection until `timeout` has elapsed,
    /// since a connection to a healthy node can be stale: the node has restarted, or no longer accepts its key.
    pub async fn call_with_retries<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        timeout: Duration,
    ) -> Result<R::Response, RpcError> {
        let start = tokio::time::Instant::now();
        loop {
            match self.call(node, request, timeout).await {
                Err(RpcError::Unreachable { .. }) if start.elapsed() < timeout => {
                    tokio::time::sleep(caller::RECONNECT_DELAY).await;
                }
                result => return result,
            }
        }
    }

    /// As [`Mesh::call`]. The handler receives the concatenation of `attachment`.
    pub fn call_with_attachment<R: Rpc>(
        &self,
        node: NodeId,
        request: &R,
        attachment: Vec<Bytes>,
        timeout: Duration,
    ) -> impl Future<Output = Result<(R::Response, Bytes), RpcError>> + Send + use<R> {
        let body = encode_body(request);
        let reply = if node == self.0.node_id {
            self.call_locally(R::TRAFFIC_CLASS, R::METHOD, &body, attachment, timeout)
        } else {
            caller::start_call(&self.0, node, Channel::new(R::TRAFFIC_CLASS), R::METHOD, body, attachment, timeout)
        };
        let started_at = tokio::time::Instant::now();
        async move {
            let (body, attachment) = reply.await?;
            if R::TRAFFIC_CLASS.is_cancellable() && started_at.elapsed() >= SLOW_READ_DURATION {
                let (byte_count, elapsed) = (body.len() + attachment.len(), started_at.elapsed());
                tracing::debug!(target: "slow_reads", method = R::METHOD, %node, byte_count, ?elapsed, "a read was slow");
            }
            let response = postcard::from_bytes(&body).map_err(|error| RpcError::Rejected {
                node,
                cause: format!("malformed {} response: {error}", R::METHOD),
            })?;
            Ok((response, attachment))
        }
    }

    fn call_locally(
        &self,
        traffic_class: TrafficClass,
        method: &str,
        body: &[u8],
        attachment: Vec<Bytes>,
        timeout: Duration,
    ) -> BoxFuture<'static, caller::Reply> {
        let node = self.0.node_id;
        let (mut sender, receiver) = tokio::sync::oneshot::channel();
        let handling = self.0.dispatch(node, method, body, concatenate(attachment));
        self.0.tasks.spawn(async move {
            tokio::select! {
                biased;
                () = sender.closed(), if traffic_class.is_cancellable() => {}
                result = handling => drop(sender.send(result)),
            }
        });
        let receiving = tokio::time::timeout(timeout, receiver);
        Box::pin(async move {
            let result = receiving.await.map_err(|_| RpcError::Timeout { node, timeout })?;
            let result = result.unwrap_or_else(|_| Err("it is shutting down".into()));
            let (body, parts) = result.map_err(|cause| RpcError::Rejected { node, cause })?;
            Ok((body, concatenate(parts)))
        })
    }
}

fn concatenate(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
}
