//! Detects that nodes use different copies of one archive, which have the same identity marker.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_archive::{ArchiveError, EncryptedObjects};
use cbb_protocol::{Rpc, TrafficClass};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;

const PEER_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks whether a node's archive has the object at this path.
#[derive(Serialize, Deserialize)]
struct FindProbe(String);

impl Rpc for FindProbe {
    const METHOD: &'static str = "operations.find_probe";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<bool, String>;
}

pub(super) fn register_handler(node: &Arc<Node>) {
    crate::operations::register(node, |node, FindProbe(path)| async move {
        let objects = node.history.state_archiver.objects.as_ref().ok_or("the node has no archive")?;
        node.history.archive.check_identity().await.map_err(|error| error.to_string())?;
        Ok(objects.read(&path).await.map_err(|error| error.to_string())?.is_some())
    });
}

/// Fails if another replica of this node's shards sees the archive's marker, but not what this node writes.
pub(super) async fn check_same_archive(node: &Node, objects: &EncryptedObjects) -> Result<(), ArchiveError> {
    let state = node.control.get_state();
    let mut peers = BTreeSet::from_iter(state.shards.iter_node(node.id).flat_map(|shard| shard.replicas));
    peers.retain(|peer| *peer != node.id && node.control.is_node_live(*peer));
    let request = FindProbe(format!("probe/{}-{:016x}", node.id, node.platform.generate_random::<u64>()));
    if let Err(error) = objects.write(request.0.clone(), Vec::new()).await {
        // Each upload of the pass is verified by itself, and reports its own failure.
        tracing::warn!(%error, "cannot write a probe to the archive");
        peers.clear();
    }
    let replies =
        join_all(Vec::from_iter(peers.iter().map(|peer| node.mesh.call(*peer, &request, PEER_TIMEOUT)))).await;
    if let Err(error) = objects.delete(&request.0).await {
        tracing::warn!(%error, "cannot delete a probe from the archive");
    }
    let objector = peers.iter().zip(replies).find(|(_, reply)| matches!(reply, Ok(Ok(false))));
    match objector.and_then(|(peer, _)| state.nodes.get(*peer)) {
        Some(peer) => Err(ArchiveError::Config(format!(
            "{} uses another copy of the archive; check the mounts or the buckets",
            peer.name
        ))),
        None => Ok(()),
    }
}
