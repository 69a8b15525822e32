//! The calling side of one connection to a peer.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::NodeId;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::{
    CANCEL_METHOD, Channel, MAX_FRAME_BYTES, MeshState, PROTOCOL, REMOVAL_CALL_ID, RequestHeader, ResponseHeader,
    RpcError, TrafficClass,
};
use crate::{FrameReader, FrameWriter, TlsIdentity};

/// Unsent bytes above which new calls fail.
const MAX_QUEUED_BYTES: usize = 48 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failure, calls fail at once for this long before the next connection attempt.
pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A connection is replaced when a call times out and no response has arrived for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// An overloaded node multiplies the timeouts of silence and of the TLS handshake by this. Its peers are slow too, and it
/// saves nothing while its replication connections are closed.
const OVERLOADED_TIMEOUT_FACTOR: u32 = 5;

fn scale_timeout(shared: &MeshState, timeout: Duration) -> Duration {
    if shared.is_overloaded.load(Ordering::Relaxed) { timeout * OVERLOADED_TIMEOUT_FACTOR } else { timeout }
}

/// An encoded response and its attachment.
pub(super) type Reply = Result<(Bytes, Bytes), RpcError>;

struct Call {
    id: u64,
    method: &'static str,
    body: Bytes,
    attachment: Vec<Bytes>,
}

#[derive(Default)]
struct LinkState {
    next_call_id: u64,
    queue: Vec<Call>,
    queued_bytes: usize,
    pending: BTreeMap<u64, oneshot::Sender<Reply>>,
    /// When the first call after the latest response was made.
    silent_since: Option<Instant>,
    failure: Option<RpcError>,
}

/// One connection attempt and the calls on it. A failed link is replaced, never reused.
#[derive(Default)]
pub(super) struct Link {
    state: Mutex<LinkState>,
    has_calls: Notify,
    is_silent: Notify,
}

/// Forgets a call when its caller stops waiting.
struct PendingCall(Arc<Link>, u64, TrafficClass);

impl Drop for PendingCall {
    fn drop(&mut self) {
        let Self(link, id, traffic_class) = self;
        let mut state = link.state.lock();
        if state.pending.remove(id).is_some() && traffic_class.is_cancellable() {
            state.queue.push(Call { id: *id, method: CANCEL_METHOD, body: Bytes::new(), attachment: Vec::new() });
            link.has_calls.notify_one();
        }
    }
}

pub(super) fn start_call(
    shared: &Arc<MeshState>,
    node: NodeId,
    channel: Channel,
    method: &'static str,
    body: Bytes,
    attachment: Vec<Bytes>,
    timeout: Duration,
) -> BoxFuture<'static, Reply> {
    let link = shared.links.lock().entry((node, channel)).or_insert_with(|| start_link(shared, node, channel)).clone();
    queue_call(shared, link, (node, channel), method, body, attachment, timeout)
}

/// Calls `method` on the link to `node`. If there is no link, the call opens one, which other calls get only after
/// its first response. They would otherwise fail with a connection attempt that began during a partition.
pub(super) async fn probe_link(
    shared: &Arc<MeshState>,
    (node, channel): (NodeId, Channel),
    method: &'static str,
    timeout: Duration,
) {
    let shared_link = shared.links.lock().get(&(node, channel)).cloned();
    let link = shared_link.unwrap_or_else(|| start_link(shared, node, channel));
    let reply = queue_call(shared, link.clone(), (node, channel), method, Bytes::new(), Vec::new(), timeout).await;
    let mut links = shared.links.lock();
    if matches!(reply, Ok(_) | Err(RpcError::Rejected { .. })) && link.state.lock().failure.is_none() {
        links.entry((node, channel)).or_insert_with(|| link.clone());
    }
    let is_shared = links.get(&(node, channel)).is_some_and(|current| Arc::ptr_eq(current, &link));
    if !is_shared && link.state.lock().pending.is_empty() {
        link.is_silent.notify_one();
    }
}

fn start_link(shared: &Arc<MeshState>, node: NodeId, channel: Channel) -> Arc<Link> {
    let link = Arc::<Link>::default();
    shared.spawn_connection(channel, run_link(shared.clone(), node, channel, link.clone()));
    link
}

fn queue_call(
    shared: &MeshState,
    link: Arc<Link>,
    (node, channel): (NodeId, Channel),
    method: &'static str,
    body: Bytes,
    attachment: Vec<Bytes>,
    timeout: Duration,
) -> BoxFuture<'static, Reply> {
    let (sender, receiver) = oneshot::channel();
    let mut state = link.state.lock();
    let is_full = state.queued_bytes > MAX_QUEUED_BYTES;
    if let Some(error) = state.failure.clone().or(is_full.then_some(RpcError::QueueFull(node))) {
        return std::future::ready(Err(error)).boxed();
    }
    let id = state.next_call_id;
    state.next_call_id += 1;
    state.queued_bytes += size_of::<Call>() + body.len() + attachment.iter().map(Bytes::len).sum::<usize>();
    state.queue.push(Call { id, method, body, attachment });
    state.pending.insert(id, sender);
    state.silent_since.get_or_insert_with(Instant::now);
    drop(state);
    link.has_calls.notify_one();

    let pending_call = PendingCall(link, id, channel.traffic_class);
    let (receiving, silence_timeout) =
        (tokio::time::timeout(timeout, receiver), scale_timeout(shared, SILENCE_TIMEOUT));
    Box::pin(async move {
        if let Ok(Ok(reply)) = receiving.await {
            return reply;
        }
        let link = &pending_call.0;
        if link.state.lock().silent_since.is_some_and(|since| since.elapsed() >= silence_timeout) {
            link.is_silent.notify_one();
        }
        Err(RpcError::Timeout { node, timeout })
    })
}

async fn run_link(shared: Arc<MeshState>, node: NodeId, channel: Channel, link: Arc<Link>) {
    let peer = shared.peers.read().get(&node).cloned();
    let error = match peer {
        None => RpcError::UnknownPeer(node),
        Some(peer) => {
            let Err(error) = exchange_frames(&shared, &peer, channel, &link).await;
            RpcError::Unreachable { node, cause: error.to_string() }
        }
    };
    tracing::debug!(%error, ?channel, "connection to a peer ended");
    let failed_state = LinkState { failure: Some(error.clone()), ..LinkState::default() };
    let pending = std::mem::replace(&mut *link.state.lock(), failed_state).pending;
    pending.into_values().for_each(|sender| drop(sender.send(Err(error.clone()))));
    tokio::time::sleep(RECONNECT_DELAY).await;
    let mut links = shared.links.lock();
    if links.get(&(node, channel)).is_some_and(|current| Arc::ptr_eq(current, &link)) {
        links.remove(&(node, channel));
    }
}

/// Returns the identity of the key that this node's own contact lists first, unless that is the current key.
/// After a rollback of the control state, the peers accept only that one.
fn find_fallback_identity(shared: &MeshState) -> Option<TlsIdentity> {
    let public_key = *shared.peers.read().get(&shared.node_id)?.public_keys.first()?;
    shared.keys.find_other_identity(&public_key)
}

async fn exchange_frames(
    shared: &MeshState,
    peer: &super::Peer,
    channel: Channel,
    link: &Link,
) -> io::Result<std::convert::Infallible> {
    let link_id = (peer.id, channel);
    let start = Instant::now();
    let stream = tokio::time::timeout(CONNECT_TIMEOUT, shared.platform.network.connect(&peer.address)).await??;
    let handshake = async {
        let was_unanswered = !shared.unanswered_links.lock().insert(link_id);
        let fallback = was_unanswered.then(|| find_fallback_identity(shared)).flatten();
        if fallback.is_some() {
            shared.unanswered_links.lock().remove(&link_id);
        }
        fallback.unwrap_or_else(|| shared.keys.get_identity()).connect(stream, PROTOCOL, &peer.public_keys).await
    };
    let deadline = start + scale_timeout(shared, CONNECT_TIMEOUT);
    let (input, output) = tokio::io::split(tokio::time::timeout_at(deadline, handshake).await??);
    let sending = async {
        let mut writer = FrameWriter::new(output);
        writer.queue_frame(&channel, None);
        loop {
            link.has_calls.notified().await;
            let (calls, byte_count) = {
                let mut state = link.state.lock();
                (std::mem::take(&mut state.queue), state.queued_bytes)
            };
            for Call { id, method, body, attachment } in calls {
                writer.queue_frame(&RequestHeader { call_id: id, method, body: &body }, attachment);
            }
            writer.flush().await?;
            link.state.lock().queued_bytes -= byte_count;
        }
    };
    let receiving = async {
        let mut reader = FrameReader::new(input, MAX_FRAME_BYTES);
        reader.peek_length().await?;
        shared.unanswered_links.lock().remove(&link_id);
        loop {
            let frame = reader.read_frame().await?;
            let ResponseHeader { call_id, body } = frame.decode()?;
            if call_id == REMOVAL_CALL_ID {
                shared.record_removal();
                continue;
            }
            let mut state = link.state.lock();
            state.silent_since = None;
            if let Some(sender) = state.pending.remove(&call_id) {
                let reply = body.map(|body| (body, frame.attachment));
                drop(sender.send(reply.map_err(|cause| RpcError::Rejected { node: peer.id, cause })));
            }
        }
    };
    tokio::select! {
        biased;
        result = receiving => result,
        result = sending => result,
        () = link.is_silent.notified() => Err(io::ErrorKind::TimedOut.into()),
    }
}
