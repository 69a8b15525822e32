//! The timeouts of an overloaded node's connections to its peers.

use std::io;
use std::sync::Arc;

use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::time::Instant;

use super::*;

/// Its connection runs on the test's runtime, whose clock is paused.
#[derive(Serialize, Deserialize)]
struct Ping;

impl Rpc for Ping {
    const METHOD: &'static str = "test.ping";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// A network whose hosts accept connections, and never read them.
struct StalledNetwork {
    inner: Arc<dyn Network>,
    accepted_streams: Mutex<Vec<DuplexStream>>,
}

#[async_trait::async_trait]
impl Network for StalledNetwork {
    async fn connect(&self, _address: &str) -> io::Result<BoxedStream> {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        self.accepted_streams.lock().push(server_stream);
        Ok(Box::new(client_stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.inner.listen(address).await
    }
}

#[tokio::test]
async fn overloaded_node_waits_longer_for_the_handshake_of_a_peer() {
    for (is_overloaded, expected_seconds) in [(false, 2), (true, 10)] {
        let mut platform = Platform::system();
        platform.network = Arc::new(StalledNetwork { inner: platform.network, accepted_streams: Mutex::default() });
        let ((caller, _), (_, peer)) = (start_node_on(platform, 1).await, start_node(2).await);
        caller.set_peers([peer]);
        caller.set_overloaded(is_overloaded);

        tokio::time::pause();
        let start = Instant::now();
        let result = caller.call(NodeId(2), &Ping, TIMEOUT).await;
        assert!(matches!(result, Err(RpcError::Unreachable { .. })), "{result:?}");
        assert_eq!(start.elapsed().as_secs(), expected_seconds, "is_overloaded={is_overloaded}");
        tokio::time::resume();
    }
}
