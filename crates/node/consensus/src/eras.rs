//! Starts each leader's era, and checks it if the archive need not be asked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::{Command, LineageCommand};
use cbb_format::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::confirmation::VersionConfirmer;
use crate::era_check::{EraCheck, POLL_INTERVAL};
use crate::member::Member;
use crate::messages::ReadContinuity;
use crate::peer_client::PeerClient;
use crate::proposer::Proposer;
use crate::raft::is_quorum;
use crate::resynchronization::Divergence;

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The tasks that start, check and confirm eras.
pub(crate) struct EraTasks {
    member: Arc<Member>,
    client: Arc<PeerClient>,
    divergence: Arc<Divergence>,
    era_check: Arc<EraCheck>,
    proposer: Arc<Proposer>,
    confirmer: Arc<VersionConfirmer>,
}

impl EraTasks {
    pub fn new(
        member: &Arc<Member>,
        client: &Arc<PeerClient>,
        divergence: &Arc<Divergence>,
        era_check: &Arc<EraCheck>,
        proposer: &Arc<Proposer>,
        confirmer: &Arc<VersionConfirmer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            member: member.clone(),
            client: client.clone(),
            divergence: divergence.clone(),
            era_check: era_check.clone(),
            proposer: proposer.clone(),
            confirmer: confirmer.clone(),
        })
    }

    /// While this node is the leader, starts its era, and checks it unless that needs the archive.
    pub async fn run_eras(self: Arc<Self>) {
        let mut states = self.member.store.published.subscribe();
        loop {
            let state = states.borrow_and_update().clone();
            if state.lineage.is_checked() {
                self.era_check.record_era_change();
                let _ = states.wait_for(|state| !state.lineage.is_checked()).await.map(drop);
                self.era_check.record_era_change();
                continue;
            }
            let command = match (self.member.get_leader() == Some(self.member.id), state.lineage.get_current_era()) {
                (false, _) => None,
                (true, None) => Some(LineageCommand::StartEra { nonce: self.member.platform.generate_random() }),
                (true, Some(era)) => {
                    let is_inherited = self.has_continuous_majority().await;
                    let needs_archive = !is_inherited && self.era_check.needs_archive(&state);
                    (!needs_archive).then_some(LineageCommand::CheckEra { era, is_inherited })
                }
            };
            match command.filter(|_| self.member.is_leader()) {
                Some(command) => drop(self.proposer.submit(&Command::Lineage(command)).await),
                None => drop(timeout(POLL_INTERVAL, states.changed()).await),
            }
        }
    }

    /// Whether a majority of the voters has run since a checked era. One of them has each entry that was committed since.
    async fn has_continuous_majority(&self) -> bool {
        let membership = self.member.get_membership();
        let ask_voter = |voter| async move { (voter, self.client.call(voter, ReadContinuity, CALL_TIMEOUT).await) };
        let mut replies: FuturesUnordered<_> = membership.voter_ids().map(ask_voter).collect();
        let (mut continuous_voters, mut other_voters) = (BTreeSet::new(), BTreeSet::new());
        while let Some((voter, reply)) = replies.next().await {
            match reply.ok().flatten().is_some_and(|position| !self.divergence.contradicts_position(&position, true)) {
                true => continuous_voters.insert(voter),
                false => other_voters.insert(voter),
            };
            let lacks_majority = |voters: &BTreeSet<NodeId>| 2 * (voters & &other_voters).len() >= voters.len();
            if is_quorum(&membership, &continuous_voters) {
                return !continuous_voters.is_empty();
            } else if membership.get_joint_config().iter().any(lacks_majority) {
                break;
            }
        }
        false
    }

    /// Confirms each checked era while this node is a voter. That also compares its history with the leader's.
    pub async fn track_continuity(self: Arc<Self>) {
        let (mut states, mut confirmed_era) = (self.member.store.published.subscribe(), None);
        loop {
            let state = states.borrow_and_update().clone();
            let era = state.lineage.get_current_era().filter(|_| state.lineage.is_checked());
            if !self.member.is_voter() {
                self.era_check.end_continuity();
                confirmed_era = None;
            } else if era.is_some() && era != confirmed_era {
                // The state of an old disk has a checked era too, until the next leader ends it.
                if self.confirmer.confirm_version().await.is_ok()
                    && self.member.get_state().lineage.get_current_era() == era
                {
                    confirmed_era = era;
                } else {
                    sleep(POLL_INTERVAL).await;
                    continue;
                }
            }
            if states.changed().await.is_err() {
                return;
            }
        }
    }
}
