//! Accepts connections, and serves the calls of peers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cbb_format::{NodeId, PublicKey};
use cbb_platform::{BoxedStream, ConnectionTable, Listener};
use futures::FutureExt;
use futures::future::{AbortHandle, abortable};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{
    CANCEL_METHOD, Channel, MAX_FRAME_BYTES, MAX_REMOVED_NODE_FRAME_BYTES, MeshState, PROTOCOL, REMOVAL_CALL_ID,
    REMOVED_NODE_METHOD_PREFIX, RequestHeader, ResponseHeader, RobotConnection, TrafficClass,
};
use crate::tls::{Acceptor, HelloRecord};
use crate::{FrameReader, FrameWriter, robot};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a robot's handshake waits for its turn. The robot gives up 3 s later.
const HANDSHAKE_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// An overloaded node pauses for this multiple of the duration of a robot's handshake, up to the maximum.
const HANDSHAKE_PAUSE_FACTOR: u32 = 8;
const MAX_HANDSHAKE_PAUSE: Duration = Duration::from_millis(250);
/// The limit of unfinished handshakes. At the limit, a new connection closes one unfinished handshake.
const MAX_CONCURRENT_HANDSHAKES: usize = 8192;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Unfinished handshakes that are closed when accepting fails, as it does without a free file descriptor.
const ACCEPT_FAILURE_EVICTION_COUNT: usize = 512;
/// Request bytes whose responses one connection has not yet sent. Reading stops at this limit.
const MAX_UNANSWERED_BYTES: usize = 64 << 20;
/// The least that one request counts towards that limit.
const MIN_REQUEST_COST_BYTES: usize = 16 << 10;
/// A connection without a request or response for this long is presumed half-open.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) async fn accept_connections(shared: Arc<MeshState>, mut listener: Box<dyn Listener>) {
    let acceptor = shared.keys.create_acceptor(&[&[PROTOCOL], &robot::ACCEPTED_PROTOCOLS[..]].concat());
    let handshakes = ConnectionTable::default();
    let turns = Arc::new(Semaphore::new(shared.platform.executor.get_parallelism()));
    loop {
        match listener.accept().await {
            Ok((stream, remote_address)) => {
                let (task_shared, acceptor, turns) = (shared.clone(), acceptor.clone(), turns.clone());
                let host = remote_address.rsplit_once(':').map_or("", |(host, _)| host);
                let Ok(handshake) = handshakes.add_connection(host, MAX_CONCURRENT_HANDSHAKES, usize::MAX) else {
                    continue;
                };
                shared.tasks.spawn(async move {
                    let result = tokio::select! {
                        biased;
                        result = route_connection(task_shared, &acceptor, &turns, stream, &remote_address) => result,
                        () = handshake.wait_for_eviction() => Err(io::Error::other("too many handshakes are unfinished")),
                    };
                    if let Err(error) = result {
                        tracing::debug!(%error, remote_address, "connection refused");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                // A connection that was reset in the listen queue is no shortage.
                if error.kind() != io::ErrorKind::ConnectionAborted {
                    handshakes.evict_connections(ACCEPT_FAILURE_EVICTION_COUNT);
                }
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Waits for the turn of a robot's handshake, and fails if the robot has left by then.
///
/// A node that starts all handshakes at once delays Raft, and finishes each after its robot has given up.
async fn acquire_handshake_turn(turns: &Arc<Semaphore>, stream: &mut BoxedStream) -> io::Result<OwnedSemaphorePermit> {
    let turn = tokio::time::timeout(HANDSHAKE_QUEUE_TIMEOUT, turns.clone().acquire_owned())
        .await?
        .map_err(io::Error::other)?;
    // A client sends nothing more before the server's answer.
    match stream.read(&mut [0]).now_or_never() {
        Some(_) => Err(io::ErrorKind::ConnectionAborted.into()),
        None => Ok(turn),
    }
}

/// Ends the `turn` that began at `start` once the runtime has run its other tasks, and on an overloaded node after a pause.
///
/// Agents of 0.1.0 reconnect whenever an answer is late, and their handshakes would leave no CPU for the answers.
async fn release_handshake_turn(shared: &MeshState, turn: OwnedSemaphorePermit, start: tokio::time::Instant) {
    tokio::task::yield_now().await;
    if shared.is_overloaded.load(Ordering::Relaxed) {
        let pause = (start.elapsed() * HANDSHAKE_PAUSE_FACTOR).min(MAX_HANDSHAKE_PAUSE);
        shared.tasks.spawn(tokio::time::sleep(pause).map(|()| drop(turn)));
    }
}

async fn route_connection(
    shared: Arc<MeshState>,
    acceptor: &Acceptor,
    turns: &Arc<Semaphore>,
    mut stream: BoxedStream,
    remote_address: &str,
) -> io::Result<()> {
    let handshake = async {
        let hello = HelloRecord::read(&mut stream).await?;
        if !robot::ACCEPTED_PROTOCOLS.iter().any(|protocol| hello.offers_protocol(protocol)) {
            return acceptor.accept(stream, hello).await;
        }
        let turn = acquire_handshake_turn(turns, &mut stream).await?;
        // The turn covers the first flight.
        let release = release_handshake_turn(&shared, turn, tokio::time::Instant::now());
        tokio::join!(biased; acceptor.accept(stream, hello), release).0
    };
    let (stream, protocol, public_key) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    if robot::ACCEPTED_PROTOCOLS.contains(&&protocol[..]) {
        let handler = shared
            .robot_handler
            .read()
            .clone()
            .ok_or_else(|| io::Error::other("the node does not accept robots now"))?;
        handler(RobotConnection { stream, public_key, remote_address: remote_address.to_owned() });
        return Ok(());
    }
    let peer = shared.peers.read().values().find(|peer| peer.public_keys.contains(&public_key)).map(|peer| peer.id);
    let removed_node = shared.removed_keys.read().get(&public_key).copied().filter(|_| peer.is_none());
    let node =
        peer.or(removed_node).ok_or_else(|| io::Error::other(format!("public_key={public_key} belongs to no node")))?;
    let caller = Caller { node, public_key, is_removed: removed_node.is_some() };
    let (input, output) = tokio::io::split(stream);
    let mut reader =
        FrameReader::new(input, if caller.is_removed { MAX_REMOVED_NODE_FRAME_BYTES } else { MAX_FRAME_BYTES });
    let channel: Channel = tokio::time::timeout(HANDSHAKE_TIMEOUT, reader.read_frame()).await??.decode()?;
    let mut writer = FrameWriter::new(output);
    if caller.is_removed {
        writer.queue_frame(&ResponseHeader { call_id: REMOVAL_CALL_ID, body: Err(String::new()) }, None);
        tokio::time::timeout(HANDSHAKE_TIMEOUT, writer.flush()).await??;
    }
    let serving = serve_calls(shared.clone(), caller, channel.traffic_class, reader, writer);
    shared.spawn_connection(channel, async move {
        let Err(error) = serving.await;
        tracing::debug!(%error, caller = %node, "connection from a peer ended");
    });
    Ok(())
}

/// The node at the other end of a connection.
struct Caller {
    node: NodeId,
    public_key: PublicKey,
    is_removed: bool,
}

impl Caller {
    /// Whether the key still has the rights with which it connected.
    fn is_key_current(&self, shared: &MeshState) -> bool {
        let is_peer =
            shared.peers.read().get(&self.node).is_some_and(|peer| peer.public_keys.contains(&self.public_key));
        is_peer != self.is_removed
    }
}

async fn serve_calls(
    shared: Arc<MeshState>,
    caller: Caller,
    traffic_class: TrafficClass,
    mut reader: robot::Reader,
    mut writer: robot::Writer,
) -> io::Result<Infallible> {
    // The permit that travels with each response bounds this channel.
    let (response_sender, mut responses) = mpsc::unbounded_channel();
    let cancellable_calls = Mutex::new(BTreeMap::<u64, AbortHandle>::new());
    let receiving = async {
        let budget = Arc::new(Semaphore::new(MAX_UNANSWERED_BYTES));
        loop {
            let length = tokio::time::timeout(IDLE_TIMEOUT, reader.peek_length()).await??;
            let cost = length.clamp(MIN_REQUEST_COST_BYTES, MAX_UNANSWERED_BYTES) as u32;
            let permit = budget.clone().acquire_many_owned(cost).await.map_err(io::Error::other)?;
            let frame = tokio::time::timeout(IDLE_TIMEOUT, reader.read_frame()).await??;
            if !caller.is_key_current(&shared) {
                return Err(io::Error::other("the peer's key was removed"));
            }
            let RequestHeader { call_id, method, body } =
                postcard::from_bytes(&frame.message).map_err(io::Error::other)?;
            if method == CANCEL_METHOD {
                cancellable_calls.lock().get(&call_id).inspect(|call| call.abort());
                continue;
            }
            let mut handling = match caller.is_removed && !method.starts_with(REMOVED_NODE_METHOD_PREFIX) {
                true => std::future::ready(Err("this node has been removed from the cluster".to_owned())).boxed(),
                false => shared.dispatch(caller.node, method, body, frame.attachment),
            };
            if traffic_class.is_cancellable() {
                let (result, call) = abortable(handling);
                cancellable_calls.lock().insert(call_id, call);
                handling = Box::pin(async { result.await.unwrap_or_else(|_| Err("the call was cancelled".into())) });
            }
            let response_sender = response_sender.clone();
            shared.tasks.spawn(async move { drop(response_sender.send((call_id, handling.await, permit))) });
        }
    };
    let sending = async {
        let mut batch = Vec::new();
        loop {
            responses.recv_many(&mut batch, usize::MAX).await;
            for (call_id, result, _) in &batch {
                cancellable_calls.lock().remove(call_id);
                let body = result.as_ref().map(|(body, _)| body.clone()).map_err(String::clone);
                let attachment = result.iter().flat_map(|(_, parts)| parts.iter().cloned());
                writer.queue_frame(&ResponseHeader { call_id: *call_id, body }, attachment);
            }
            tokio::time::timeout(IDLE_TIMEOUT, writer.flush()).await??;
            batch.clear();
        }
    };
    tokio::select! {
        biased;
        result = sending => result,
        result = receiving => result,
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pauses_between_handshakes_only_while_overloaded() {
        let (platform, key) = (cbb_platform::Platform::system(), cbb_format::SigningKey::from_seed([1; 32]));
        let mesh = crate::Mesh::start(platform, NodeId(1), key, "127.0.0.1:0").await.unwrap();
        let turns = Arc::new(Semaphore::new(1));
        for (is_overloaded, handshake_ms, expected_ms) in [(true, 10, 90), (true, 1000, 1250), (false, 10, 10)] {
            mesh.set_overloaded(is_overloaded);
            let (turn, start) = (turns.clone().acquire_owned().await.unwrap(), Instant::now());
            sleep(Duration::from_millis(handshake_ms)).await;
            release_handshake_turn(&mesh.0, turn, start).await;
            drop(turns.acquire().await);
            assert_eq!(start.elapsed().as_millis(), expected_ms, "is_overloaded={is_overloaded}");
        }
    }
}
