//! Checks [`TlsStream`] against rustls's own record layer.

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use super::*;

async fn connect_to_rustls(pipe_bytes: usize) -> (TlsStream, tokio_rustls::server::TlsStream<DuplexStream>) {
    let (key, (client_socket, server_socket)) = (SigningKey::from_seed([1; 32]), tokio::io::duplex(pipe_bytes));
    let (identity, pinned_keys) = (TlsIdentity::new(&key), [key.get_public_key()]);
    let Acceptor(config) = Arc::new(KeyRing::new(key)).create_acceptor(&[b"test"]);
    let accepting = tokio_rustls::TlsAcceptor::from(config).accept(server_socket);
    tokio::try_join!(identity.connect(Box::new(client_socket), b"test", &pinned_keys), accepting).unwrap()
}

#[tokio::test]
async fn exchanges_bytes_with_rustls_across_key_updates_and_partial_writes() {
    for pipe_bytes in [1001, 1 << 20] {
        let (mut stream, mut reference) = connect_to_rustls(pipe_bytes).await;
        for length in [1, 8170, 16_383, 16_384, 16_385, 900_000, 7] {
            let expected: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let (mut received, mut echoed) = (vec![1; length], vec![1; length]);
            let sending = async {
                stream.write_all(&expected).await?;
                stream.flush().await?;
                stream.read_exact(&mut echoed).await
            };
            let echoing = async {
                reference.read_exact(&mut received).await?;
                reference.get_mut().1.refresh_traffic_keys().unwrap();
                reference.write_all(&received).await?;
                reference.flush().await
            };
            tokio::try_join!(sending, echoing).unwrap();
            assert!(echoed == expected, "pipe_bytes={pipe_bytes}, length={length}");
        }
    }
}

#[tokio::test]
async fn refuses_a_changed_replayed_or_reordered_record_and_all_after_it() {
    type Change = fn(&mut [Vec<u8>]);
    let cases: [(Change, &[u8]); 4] = [
        (|records| records[1][0] ^= 1, b"a"),
        (|records| records[1][5] ^= 1, b"a"),
        (|records| records[1] = records[0].clone(), b"a"),
        (|records| records.swap(0, 1), b""),
    ];
    for (change_records, expected) in cases {
        let (mut stream, reference) = connect_to_rustls(4096).await;
        let (mut socket, mut connection) = reference.into_inner();
        let mut records = [b"a", b"b", b"c"].map(|content| {
            let mut record = Vec::new();
            io::Write::write_all(&mut connection.writer(), content).unwrap();
            connection.write_tls(&mut record).unwrap();
            record
        });
        change_records(&mut records);
        socket.write_all(&records.concat()).await.unwrap();
        let mut actual = Vec::new();
        for _ in 0..3 {
            assert_eq!(stream.read_to_end(&mut actual).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        }
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
async fn node_refuses_an_unknown_protocol_version_by_name() {
    let (platform, key) = (cbb_platform::Platform::system(), SigningKey::from_seed([1; 32]));
    let mesh = crate::Mesh::start(platform.clone(), cbb_format::NodeId(1), key.clone(), "127.0.0.1:0").await.unwrap();
    let stream = platform.network.connect(mesh.get_address()).await.unwrap();
    let result = TlsIdentity::new(&key).connect(stream, b"cbb-robot/9", &[key.get_public_key()]).await;
    assert_eq!(result.err().unwrap().to_string(), "the node does not support protocol version cbb-robot/9");
}
