//! Lets a node that starts during an outage of the archive confirm its registry, if a peer has excluded a rollback.
//! Only a stopped node is rolled back, and the confirmed state of the cluster is at least as new as that peer's.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cbb_protocol::{Rpc, TrafficClass};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::catch_up::ROLLBACK_CHECK_TIMEOUT;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct HasExcludedRollback {
    /// Whether the sender's state has an archive. If so, a receiver without one is outdated.
    has_archive: bool,
}

impl Rpc for HasExcludedRollback {
    const METHOD: &'static str = "operations.has_excluded_rollback";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    type Response = Result<bool, String>;
}

fn has_evidence(node: &Node) -> bool {
    let archiver = &node.history.state_archiver;
    archiver.has_excluded_rollback() || archiver.needs_no_rollback_check.load(Ordering::Relaxed)
}

pub(super) fn start(node: &Arc<Node>) {
    // Passing on a peer's result lets it outlast a rolling restart.
    crate::operations::register(node, |node, HasExcludedRollback { has_archive }| async move {
        let state = node.control.get_state();
        Ok(has_evidence(&node) || (!has_archive && state.archive_id.is_none() && state.version > 0))
    });
    let (state, archiver) = (node.control.get_state(), &node.history.state_archiver);
    // An empty disk does not show whether the cluster has an archive.
    if archiver.objects.is_some() && (state.archive_id.is_some() || state.version == 0) {
        node.control.require_rollback_evidence(tokio::time::Instant::now() + ROLLBACK_CHECK_TIMEOUT);
        node.tasks.spawn(ask_peers(Arc::downgrade(node)));
    }
}

async fn ask_peers(node: Weak<Node>) {
    while let Some(node) = node.upgrade().filter(|node| !has_evidence(node)) {
        let mut peers = BTreeSet::from_iter(node.control.get_status().voters);
        peers.extend(node.identity.get().membership.seeds.iter().map(|seed| seed.id));
        let request = HasExcludedRollback { has_archive: node.control.get_state().archive_id.is_some() };
        let calls = FuturesUnordered::from_iter(peers.into_iter().map(|id| node.mesh.call(id, &request, CALL_TIMEOUT)));
        if calls.any(|response| std::future::ready(response == Ok(Ok(true)))).await {
            node.history.state_archiver.needs_no_rollback_check.store(true, Ordering::Relaxed);
            return node.control.note_rollback_evidence();
        }
        drop(node);
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
