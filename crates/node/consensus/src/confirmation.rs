//! Confirms that this node's state has everything that was committed before a call.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::ControlError;
use crate::era_check::EraCheck;
use crate::liveness::Liveness;
use crate::member::Member;
use crate::messages::{ConfirmVersion, ReadLastIndex, RpcError};
use crate::peer_client::PeerClient;
use crate::raft::is_quorum;
use crate::resynchronization::Divergence;

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the leader, or a majority of the voters, for the latest version.
pub(crate) struct VersionConfirmer {
    member: Arc<Member>,
    liveness: Arc<Liveness>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
    era_check: Arc<EraCheck>,
}

impl VersionConfirmer {
    pub fn new(
        member: &Arc<Member>,
        liveness: &Arc<Liveness>,
        client: &Arc<PeerClient>,
        divergence: &Arc<Divergence>,
        era_check: &Arc<EraCheck>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            liveness: liveness.clone(),
            client: client.clone(),
            divergence: divergence.clone(),
            era_check: era_check.clone(),
        })
    }

    /// Returns a version that includes everything committed before the call, once this node has it.
    pub async fn confirm_version(&self) -> Result<u64, ControlError> {
        let confirmation = async {
            // Fail at once during an outage, so that queries do not wait.
            if self.member.get_leader().is_some_and(|leader| !self.liveness.is_node_live(leader)) {
                return Err(RpcError::new("the leader does not answer"));
            }
            let (leader, request) = (
                self.member.get_leader().unwrap_or(self.member.id),
                ConfirmVersion(self.divergence.get_applied_position()),
            );
            let version = self.client.call_leader(request, CONFIRMATION_TIMEOUT).await?;
            let version = version
                .filter(|_| !self.divergence.is_diverged())
                .ok_or_else(|| self.divergence.record_divergence(leader))?;
            self.member.store.wait_for_version(version).await;
            self.era_check.record_confirmation();
            Ok(version)
        };
        let result = tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await;
        result.unwrap_or_else(|error| Err(RpcError::new(error))).map_err(|error| self.liveness.describe_outage(error))
    }

    /// Returns whether a majority of the voters has no log entry beyond this node's state. Every committed entry is in
    /// the log of some voter of that majority, so this node's state is then the latest. If the logs of all those voters
    /// end before the state, the voters were rolled back.
    pub async fn confirm_version_without_leader(&self) -> bool {
        let (membership, version) = (self.member.get_membership(), self.member.get_state().version);
        // An unapplied membership may never commit.
        if membership.log_id().is_none_or(|log_id| log_id.index > version) || self.divergence.is_diverged() {
            return false;
        }
        // Until a leader ends it, the era of an old disk still counts as checked.
        let needs_continuity = self.era_check.needs_archive(&self.member.get_state());
        let read_index = |voter| async move {
            (voter, self.client.call(voter, ReadLastIndex { needs_continuity }, CONFIRMATION_TIMEOUT).await)
        };
        let mut replies: FuturesUnordered<_> = membership.voter_ids().map(read_index).collect();
        let (mut confirming_voters, mut is_version_stored) = (BTreeSet::new(), false);
        while let Some((voter, last_index)) = replies.next().await {
            is_version_stored |= last_index.as_ref().is_ok_and(|index| *index == version);
            confirming_voters.extend(last_index.is_ok_and(|index| index <= version).then_some(voter));
            if is_version_stored && is_quorum(&membership, &confirming_voters) {
                if needs_continuity {
                    self.era_check.record_confirmation();
                }
                return true;
            }
        }
        false
    }
}
