//! Bounds the use of revoked tokens on a node that has no leader, and so may have missed a revocation.

use std::sync::Arc;
use std::time::Duration;

use cbb_consensus::Control;
use cbb_format::{Hash, Timestamp};
use cbb_platform::TaskGroup;
use cbb_protocol::{Mesh, MeshLane, Rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const CALL_TIMEOUT: Duration = Duration::from_millis(200);
const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns when the token with this digest was revoked.
#[derive(Serialize, Deserialize)]
struct GetRevocation(Hash);

impl Rpc for GetRevocation {
    const METHOD: &'static str = "access.get_revocation";
    const LANE: MeshLane = MeshLane::Control;
    type Response = Option<Timestamp>;
}

pub(crate) struct RevocationCheck {
    control: Control,
    mesh: Mesh,
    /// When the node last had a leader, or else when it started.
    leader_seen_at: Mutex<Instant>,
}

impl RevocationCheck {
    pub fn start(control: &Control, mesh: &Mesh, tasks: &TaskGroup) -> Arc<Self> {
        let states = control.subscribe();
        mesh.register(move |_, GetRevocation(digest)| {
            std::future::ready(states.borrow().access.tokens.get(&digest).and_then(|token| token.revoked_at))
        });
        let check =
            Arc::new(Self { control: control.clone(), mesh: mesh.clone(), leader_seen_at: Instant::now().into() });
        tasks.spawn(check.clone().track_leader());
        check
    }

    async fn track_leader(self: Arc<Self>) {
        loop {
            if self.get_isolation_time().is_none() {
                *self.leader_seen_at.lock() = Instant::now();
            }
            tokio::time::sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    /// Returns for how long the node has received no changes from a leader, unless it does now.
    pub fn get_isolation_time(&self) -> Option<Duration> {
        let status = self.control.get_status();
        (status.leader.is_none() || status.stop_reason.is_some()).then(|| self.leader_seen_at.lock().elapsed())
    }

    /// Returns when the token with `digest` was revoked, if a reachable voter knows that.
    pub async fn fetch_revocation(&self, digest: Hash) -> Option<Timestamp> {
        let (mut peers, request) = (self.control.get_status().voters, GetRevocation(digest));
        peers.retain(|peer| *peer != self.control.get_node_id() && self.control.is_node_live(*peer));
        let calls: Vec<_> = peers.into_iter().map(|peer| self.mesh.call(peer, &request, CALL_TIMEOUT)).collect();
        join_all(calls).await.into_iter().flatten().flatten().next()
    }
}
