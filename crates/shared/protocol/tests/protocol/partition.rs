//! Calls just after the end of a partition.

use std::io;
use std::sync::Arc;

use cbb_platform::{BoxedStream, Listener, Network};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::*;

/// Its connection runs on the test's runtime, whose clock is paused.
#[derive(Serialize, Deserialize)]
struct Ping;

impl Rpc for Ping {
    const METHOD: &'static str = "test.ping";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = ();
}

/// A network that drops the packets of the first connection attempt, and then reports the end of the partition.
struct PartitionedNetwork {
    inner: Arc<dyn Network>,
    partition_end: Mutex<Option<oneshot::Sender<()>>>,
}

#[async_trait::async_trait]
impl Network for PartitionedNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let partition_end = self.partition_end.lock().take();
        let Some(sender) = partition_end else { return self.inner.connect(address).await };
        sender.send(()).unwrap();
        std::future::pending().await
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.inner.listen(address).await
    }
}

/// A query lacks a quorum if this call fails and one more replica is down.
#[tokio::test]
#[should_panic(expected = "the call after the partition failed")]
async fn known_issue_call_after_a_partition_fails_with_an_earlier_connection_attempt() {
    let ((sender, partition_end), mut platform) = (oneshot::channel(), Platform::system());
    platform.network = Arc::new(PartitionedNetwork { inner: platform.network, partition_end: Some(sender).into() });
    let ((first, first_peer), (second, second_peer)) = (start_node_on(platform, 1).await, start_node(2).await);
    first.set_peers([second_peer]);
    second.set_peers([first_peer]);
    second.register(|_, Ping| async {});

    tokio::time::pause();
    let _earlier_call = first.call(NodeId(2), &Ping, TIMEOUT);
    partition_end.await.unwrap();
    let later_call = first.call(NodeId(2), &Ping, TIMEOUT);
    tokio::time::resume();
    later_call.await.expect("the call after the partition failed");
}
