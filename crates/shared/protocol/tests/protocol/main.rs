//! The mesh and the robot protocol, over loopback sockets.

mod idle_links;
mod overload;
mod partition;

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::{FleetId, NodeId, SigningKey};
use cbb_platform::Platform;
use cbb_protocol::robot::{self, Lane, RobotMessage};
use cbb_protocol::{FrameReader, Mesh, Peer, Rpc, RpcError, TlsIdentity, TrafficClass};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Echo(u32);

impl Rpc for Echo {
    const METHOD: &'static str = "test.echo";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    type Response = (NodeId, u32);
}

async fn start_node(id: u8) -> (Mesh, Peer) {
    start_node_on(Platform::system(), id).await
}

async fn start_node_on(platform: Platform, id: u8) -> (Mesh, Peer) {
    let (node_id, key) = (NodeId(id.into()), SigningKey::from_seed([id; 32]));
    let public_keys = vec![key.get_public_key()];
    let mesh = Mesh::start(platform, node_id, key, "127.0.0.1:0").await.unwrap();
    mesh.register_with_attachment(|caller, Echo(value), attachment| async move { ((caller, value), vec![attachment]) });
    let peer = Peer { id: node_id, address: mesh.get_address().into(), public_keys };
    (mesh, peer)
}

#[tokio::test]
async fn returns_each_response_and_attachment_to_its_caller() {
    let ((first, first_peer), (second, second_peer)) = (start_node(1).await, start_node(2).await);
    first.set_peers([second_peer]);
    second.set_peers([first_peer]);
    for target in [NodeId(1), NodeId(2)] {
        let calls = (0..40).map(|index| {
            let parts = vec![Bytes::from(vec![index as u8; index * 20_011]), Bytes::new(), Bytes::from_static(b"end")];
            (index as u32, parts.concat(), first.call_with_attachment(target, &Echo(index as u32), parts, TIMEOUT))
        });
        for (index, expected, call) in calls.collect::<Vec<_>>() {
            assert_eq!(call.await.unwrap(), ((NodeId(1), index), expected.into()));
        }
    }
}

#[tokio::test]
async fn refuses_unregistered_caller_and_unpinned_server() {
    let ((first, first_peer), (second, second_peer)) = (start_node(1).await, start_node(2).await);
    first.set_peers([second_peer.clone()]);
    assert!(matches!(first.call(NodeId(2), &Echo(0), TIMEOUT).await, Err(RpcError::Unreachable { .. })));

    second.set_peers([Peer { public_keys: second_peer.public_keys, ..first_peer }]);
    let error = second.call(NodeId(1), &Echo(0), TIMEOUT).await.unwrap_err();
    assert!(error.to_string().contains("not pinned"), "{error}");
}

#[tokio::test]
async fn retries_a_call_whose_connection_has_a_retired_key() {
    let ((first, first_peer), (second, second_peer)) = (start_node(1).await, start_node(2).await);
    let new_key = SigningKey::from_seed([9; 32]);
    first.set_keys(new_key.clone(), &[first.get_key()]);
    first.set_peers([first_peer.clone(), second_peer]);
    // As after a rollback, the peer first accepts only the former key, and then only the current one.
    for public_keys in [first_peer.public_keys.clone(), vec![new_key.get_public_key()]] {
        second.set_peers([Peer { public_keys, ..first_peer.clone() }]);
        assert_eq!(first.call_with_retries(NodeId(2), &Echo(7), TIMEOUT).await, Ok((NodeId(1), 7)));
    }
    second.set_peers([]);
    let result = first.call_with_retries(NodeId(2), &Echo(7), Duration::from_millis(300)).await;
    assert!(matches!(result, Err(RpcError::Unreachable { .. } | RpcError::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn identifies_robot_by_its_tls_key() {
    let (mesh, peer) = start_node(1).await;
    let (sender, mut connections) = tokio::sync::mpsc::unbounded_channel();
    mesh.set_robot_handler(move |connection| drop(sender.send(connection)));
    let key = SigningKey::from_seed([9; 32]);
    let _halves =
        robot::connect(&Platform::system(), &TlsIdentity::new(&key), &peer, FleetId::ZERO, Lane::Live).await.unwrap();

    let connection = connections.recv().await.unwrap();
    assert_eq!(connection.public_key, key.get_public_key());
    let frame = robot::split_connection(connection.stream).0.read_frame().await.unwrap();
    assert_eq!(frame.decode::<RobotMessage>().unwrap(), RobotMessage::Hello { fleet: FleetId::ZERO, lane: Lane::Live });
}

#[tokio::test]
async fn starts_no_handshake_with_a_robot_that_has_left() {
    let (_mesh, peer) = start_node(1).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay = Peer { address: listener.local_addr().unwrap().to_string(), ..peer.clone() };
    let (platform, identity, mut hello) =
        (Platform::system(), TlsIdentity::new(&SigningKey::from_seed([9; 32])), Vec::with_capacity(4096));
    let read_hello = async { listener.accept().await.unwrap().0.read_buf(&mut hello).await };
    let (result, _) = tokio::join!(robot::connect(&platform, &identity, &relay, FleetId::ZERO, Lane::Live), read_hello);
    assert!(result.is_err());
    for has_left in [false, true] {
        // These calls block, so the node sees their effects together.
        let mut socket = std::net::TcpStream::connect(&peer.address).unwrap();
        socket.write_all(&hello).unwrap();
        if has_left {
            socket.shutdown(std::net::Shutdown::Write).unwrap();
        }
        socket.set_nonblocking(true).unwrap();
        assert_eq!(TcpStream::from_std(socket).unwrap().read_u8().await.is_err(), has_left);
    }
}

#[tokio::test]
async fn drops_the_handler_of_a_query_whose_caller_has_left() {
    let ((first, first_peer), (second, second_peer)) = (start_node(1).await, start_node(2).await);
    first.set_peers([second_peer]);
    second.set_peers([first_peer]);
    for target in [&first, &second] {
        let (sender, mut started_handlers) = tokio::sync::mpsc::unbounded_channel();
        target.register(move |_, Echo(_)| {
            let (guard, handler_end) = tokio::sync::oneshot::channel::<()>();
            sender.send(handler_end).unwrap();
            async move {
                let _guard = guard;
                std::future::pending().await
            }
        });
        let call = first.call(target.get_node_id(), &Echo(0), TIMEOUT);
        let handler_end = started_handlers.recv().await.unwrap();
        drop(call);
        assert!(tokio::time::timeout(TIMEOUT, handler_end).await.unwrap().is_err());
    }
}

#[tokio::test]
async fn refuses_oversized_frame_before_reading_it() {
    let error = FrameReader::new(&[0xff; 8][..], 1024).read_frame().await.unwrap_err();
    assert!(error.to_string().contains("above the limit of 1024"), "{error}");
}
