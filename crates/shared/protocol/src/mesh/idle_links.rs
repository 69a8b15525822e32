//! Keeps the connections of queries open between queries.
//!
//! An export calls most nodes, and few nodes have recently run one. In a storm, the slowest of its 28 handshakes
//! took as long as two rounds of calls (`journal/measurements/where-the-time-goes.md`).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use super::{Channel, MeshState, TrafficClass, caller};

/// Has no handler. The peer's rejection proves that the connection works.
const PROBE_METHOD: &str = "mesh.probe";
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// An open connection gets a call at this multiple of [`CHECK_INTERVAL`], so that the peer does not close it as idle.
const CHECKS_PER_PROBE: u32 = 30;
/// In a larger cluster, a node opens each connection on demand.
const MAX_PEER_COUNT: usize = 256;

pub(super) async fn keep_query_links_open(shared: Arc<MeshState>) {
    for check_index in (0..CHECKS_PER_PROBE).cycle() {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let peers = Vec::from_iter(shared.peers.read().keys().copied().filter(|node| *node != shared.node_id));
        if peers.len() > MAX_PEER_COUNT {
            continue;
        }
        let channels = [TrafficClass::Query, TrafficClass::QueryData].map(Channel::new);
        let probes = (peers.into_iter().flat_map(|node| channels.map(|channel| (node, channel))))
            .filter(|link_id| check_index == 0 || !shared.links.lock().contains_key(link_id))
            .map(|link_id| caller::probe_link(&shared, link_id, PROBE_METHOD, PROBE_TIMEOUT));
        join_all(probes).await;
    }
}
