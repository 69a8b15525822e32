//! Finds revocations that this node has missed.
//!
//! A node cannot tell that its state is stale: after a pause it still believes in its leader. So a
//! revocation is acknowledged only once a majority of the voters has applied it, and each request
//! asks a majority. Neither step needs a leader.

use std::sync::Arc;
use std::time::Duration;

use cbb_api::window::format_time;
use cbb_consensus::Control;
use cbb_control_state::{ControlState, NodeStatus};
use cbb_format::{Hash, NodeId, PublicKey};
use cbb_platform::TaskGroup;
use cbb_protocol::{Mesh, Rpc, TrafficClass};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

/// How long a request waits for a majority.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(2);
/// For [`OUTAGE_PERIOD`] after that has expired, a request waits only this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_millis(200);
const OUTAGE_PERIOD: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const LEADER_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A credential that the control state can revoke.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Credential {
    /// The digest of a token.
    Token(Hash),
    NodeKey(NodeId, PublicKey),
}

impl Credential {
    /// Returns a description of the credential's revocation, if `state` has one.
    pub fn find_revocation(self, state: &ControlState) -> Option<String> {
        match self {
            Self::Token(digest) => {
                let revoked_at = state.access.tokens.get(&digest)?.revoked_at?;
                Some(format!("the token was revoked at {}", format_time(revoked_at)))
            }
            Self::NodeKey(id, public_key) => {
                let node = state.nodes.get(id)?;
                let is_replaced = node.former_keys.iter().any(|key| key.public_key == public_key);
                (is_replaced || node.status == NodeStatus::Removed)
                    .then(|| format!("node {} has been removed, or has replaced this key", node.name))
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
struct GetRevocation(Credential);

#[derive(Serialize, Deserialize)]
struct VoterAnswer {
    revocation: Option<String>,
    /// Until then the voter may have an old disk, so the lack of a revocation means nothing.
    has_caught_up: bool,
}

impl Rpc for GetRevocation {
    const METHOD: &'static str = "access.get_revocation";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Control;
    /// `None` while the voter stops.
    type Response = Option<VoterAnswer>;
}

pub struct RevocationCheck {
    control: Control,
    mesh: Mesh,
    /// When the node last had a leader, or else when it started.
    leader_seen_at: Mutex<Instant>,
    /// When [`MAJORITY_TIMEOUT`] last expired, unless a majority has answered since.
    outage_seen_at: Mutex<Option<Instant>>,
}

impl RevocationCheck {
    pub fn start(control: &Control, mesh: &Mesh, tasks: &TaskGroup) -> Arc<Self> {
        let check = Arc::new(Self {
            control: control.clone(),
            mesh: mesh.clone(),
            leader_seen_at: Instant::now().into(),
            outage_seen_at: Mutex::default(),
        });
        let weak_check = Arc::downgrade(&check);
        mesh.register(move |_, GetRevocation(credential)| {
            std::future::ready(weak_check.upgrade().map(|check| VoterAnswer {
                has_caught_up: check.control.has_caught_up(),
                revocation: credential.find_revocation(&check.control.get_state()),
            }))
        });
        tasks.spawn(check.clone().track_leader());
        check
    }

    async fn track_leader(self: Arc<Self>) {
        loop {
            if self.get_isolation_time().is_none() {
                *self.leader_seen_at.lock() = Instant::now();
            }
            sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    /// Returns for how long the node has received no changes from a leader, unless it does now.
    pub fn get_isolation_time(&self) -> Option<Duration> {
        let status = self.control.get_status();
        (status.leader.is_none() || status.stop_reason.is_some()).then(|| self.leader_seen_at.lock().elapsed())
    }

    /// Asks each voter until its answer satisfies `is_final`. Returns the number of voters in a
    /// majority, and the final answers as they arrive.
    fn ask_voters(
        &self,
        credential: Credential,
        is_final: fn(&VoterAnswer) -> bool,
    ) -> (usize, FuturesUnordered<impl Future<Output = VoterAnswer>>) {
        let ask_voter = move |voter| async move {
            loop {
                match self.mesh.call(voter, &GetRevocation(credential), MAJORITY_TIMEOUT).await {
                    Ok(Some(answer)) if is_final(&answer) => return answer,
                    _ => sleep(RETRY_INTERVAL).await,
                }
            }
        };
        let voters = self.control.get_status().voters;
        (voters.len() / 2 + 1, voters.into_iter().map(ask_voter).collect())
    }

    /// Returns the revocation of `credential`, if one was acknowledged before the call. Without a
    /// majority, it returns what the reachable voters know.
    pub async fn fetch_revocation(&self, credential: Credential) -> Option<String> {
        let is_outage = self.outage_seen_at.lock().is_some_and(|time| time.elapsed() < OUTAGE_PERIOD);
        let (majority, answers) =
            self.ask_voters(credential, |answer| answer.has_caught_up || answer.revocation.is_some());
        let mut revocations = answers.take(majority).filter_map(|answer| std::future::ready(answer.revocation));
        let result = timeout(if is_outage { OUTAGE_TIMEOUT } else { MAJORITY_TIMEOUT }, revocations.next()).await;
        if result.is_ok() || !is_outage {
            *self.outage_seen_at.lock() = result.is_err().then(Instant::now);
        }
        result.ok().flatten()
    }

    /// Returns whether a majority of the voters has applied the committed revocation of `credential` in time.
    pub async fn wait_for_majority(&self, credential: Credential) -> bool {
        let (majority, answers) = self.ask_voters(credential, |answer| answer.revocation.is_some());
        timeout(MAJORITY_TIMEOUT, answers.take(majority).count()).await.is_ok()
    }
}
