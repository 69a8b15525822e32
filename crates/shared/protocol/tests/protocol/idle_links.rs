//! The connections that a node opens before its first query.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cbb_platform::{BoxedStream, Listener, Network};
use tokio::sync::mpsc;

use super::*;

/// The number of traffic classes whose connections stay open.
const LINK_COUNT: usize = 2;

/// Reports each connection attempt. One that starts while `is_partitioned` never ends.
struct ObservedNetwork {
    inner: Arc<dyn Network>,
    attempts: mpsc::UnboundedSender<()>,
    is_partitioned: Arc<AtomicBool>,
}

#[async_trait::async_trait]
impl Network for ObservedNetwork {
    async fn connect(&self, address: &str) -> io::Result<BoxedStream> {
        let is_partitioned = self.is_partitioned.load(Ordering::SeqCst);
        let _ = self.attempts.send(());
        if is_partitioned { std::future::pending().await } else { self.inner.connect(address).await }
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.inner.listen(address).await
    }
}

#[tokio::test]
async fn opens_query_connections_without_a_call_and_keeps_calls_off_their_stalled_attempts() {
    let (sender, mut attempts) = mpsc::unbounded_channel();
    let (is_partitioned, mut platform) = (Arc::new(AtomicBool::new(true)), Platform::system());
    platform.network =
        Arc::new(ObservedNetwork { inner: platform.network, attempts: sender, is_partitioned: is_partitioned.clone() });
    let ((first, first_peer), (second, second_peer)) = (start_node_on(platform, 1).await, start_node(2).await);
    first.set_peers([second_peer]);
    second.set_peers([first_peer]);

    for _ in 0..LINK_COUNT {
        tokio::time::timeout(TIMEOUT, attempts.recv()).await.expect("the node opened no connection");
    }
    is_partitioned.store(false, Ordering::SeqCst);
    assert_eq!(first.call(NodeId(2), &Echo(7), TIMEOUT).await, Ok((NodeId(1), 7)));
}
