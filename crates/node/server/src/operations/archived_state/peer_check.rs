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
use super::find_any_copy;
use crate::Node;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct HasExcludedRollback {
    /// Whether the cluster may have adopted an archive. If so, a receiver without one is outdated.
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
    // Passing on a peer's result lets it outlast a rolling restart, also the one that adds an archive.
    crate::operations::register(node, |node, HasExcludedRollback { has_archive }| async move {
        let (state, is_configured) = (node.control.get_state(), node.history.state_archiver.objects.is_some());
        let is_exempt = !has_archive && !is_configured && state.archive_id.is_none() && state.version > 0;
        // The voters can have been rolled back while this node kept running.
        Ok((has_evidence(&node) || is_exempt) && node.control.confirm_version().await.is_ok())
    });
    // An empty or old disk does not show whether the cluster has adopted the archive.
    if node.history.state_archiver.objects.is_some() {
        node.control.require_rollback_evidence(tokio::time::Instant::now() + ROLLBACK_CHECK_TIMEOUT);
        node.tasks.spawn(wait_for_evidence(Arc::downgrade(node)));
    }
}

async fn wait_for_evidence(node: Weak<Node>) {
    while let Some(node) = node.upgrade() {
        if find_evidence(&node).await {
            return;
        }
        drop(node);
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns whether a rollback behind the archive is excluded, after one attempt to find that out.
pub(super) async fn find_evidence(node: &Node) -> bool {
    let (archiver, control) = (&node.history.state_archiver, &node.control);
    let Some(objects) = archiver.objects.as_ref().filter(|_| !has_evidence(node)) else { return true };
    let has_archive = control.get_state().archive_id.is_some()
        || control.confirm_version_across_election().await.is_err()
        || control.get_state().archive_id.is_some();
    let is_new_cluster = control.get_state().robots.iter().next().is_none();
    let is_found = match has_archive {
        true => ask_peers(node, true).await,
        false => match find_any_copy(objects).await {
            Some(has_copy) => !has_copy,
            None => is_new_cluster || ask_peers(node, false).await,
        },
    };
    if is_found {
        archiver.needs_no_rollback_check.store(true, Ordering::Relaxed);
        control.note_rollback_evidence();
    }
    has_evidence(node)
}

async fn ask_peers(node: &Node, has_archive: bool) -> bool {
    let mut peers = BTreeSet::from_iter(node.control.get_status().voters);
    peers.extend(node.identity.get().membership.seeds.iter().map(|seed| seed.id));
    let request = HasExcludedRollback { has_archive };
    let calls = FuturesUnordered::from_iter(peers.into_iter().map(|id| node.mesh.call(id, &request, CALL_TIMEOUT)));
    calls.any(|response| std::future::ready(response == Ok(Ok(true)))).await
}
