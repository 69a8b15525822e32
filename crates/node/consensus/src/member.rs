//! One node's part of the control plane: its shared state and the dispatch of requests.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_control_state::ControlState;
use cbb_format::NodeId;
use cbb_platform::Platform;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ReadPolicy, ServerState};

use crate::contacts::ContactHints;
use crate::encoding::{decode, encode};
use crate::eras::EraCheck;
use crate::journal::Journal;
use crate::liveness::{LIVENESS_TIMEOUT, Liveness};
use crate::messages::{self, *};
use crate::outbox::{LossDeclaration, Outbox};
use crate::positions::PositionQueue;
use crate::proposer::ProposalQueue;
use crate::raft::log_store::Log;
use crate::raft::state_machine::StateStore;
use crate::raft::{Raft, StoredMembership, seed_random};
use crate::recovery::VotingGate;
use crate::resynchronization::Divergence;
use crate::transport::Transport;
use crate::{ControlStatus, Stats};

/// The state that the tasks and request handlers of one node share.
pub(crate) struct Member {
    pub id: NodeId,
    /// The nodes to ask while the disk is empty.
    pub seeds: Vec<NodeId>,
    /// `None` once the node has caught up.
    pub contact_hints: parking_lot::Mutex<Option<ContactHints>>,
    pub platform: Platform,
    pub transport: Arc<dyn Transport>,
    pub raft: Raft,
    pub log: Arc<Journal<Log>>,
    pub store: Arc<StateStore>,
    pub gate: Arc<VotingGate>,
    pub outbox: Arc<Journal<Outbox>>,
    pub liveness: Liveness,
    pub serving_check: std::sync::OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub store_check: std::sync::OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub era_check: EraCheck,
    pub queued_positions: PositionQueue,
    pub divergence: Divergence,
    pub proposals: ProposalQueue,
    /// Held while a peer's snapshot is downloaded and installed.
    pub snapshot_download: tokio::sync::Mutex<()>,
    pub stats: Stats,
}

impl Member {
    pub fn get_state(&self) -> Arc<ControlState> {
        self.store.get_state()
    }

    /// Whether this node would answer for a shard from the moment that it receives it.
    pub fn is_serving(&self) -> bool {
        self.serving_check.get().is_some_and(|check| check())
    }

    /// Whether this node's disk is full, has failed or hangs.
    pub fn is_unwritable(&self) -> bool {
        self.log.is_failing() || self.store_check.get().is_some_and(|check| check())
    }

    /// Returns the last known leader, which may be down.
    pub fn get_leader(&self) -> Option<NodeId> {
        let leader = self.raft.metrics().borrow_watched().current_leader;
        leader.filter(|leader| *leader != crate::bootstrap::NO_LEADER)
    }

    /// Whether this node is the leader and a majority has acknowledged that recently.
    pub fn is_leader(&self) -> bool {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_sole_voter = metrics.membership_config.voter_ids().eq([self.id]);
        let is_acknowledged = metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < LIVENESS_TIMEOUT);
        metrics.state == ServerState::Leader && (is_sole_voter || is_acknowledged)
    }

    /// Whether a leader is known, answers, and has not reported the loss of its majority.
    pub fn has_leader(&self) -> bool {
        match self.get_leader() {
            Some(leader) if leader == self.id => self.is_leader(),
            Some(leader) => self.liveness.has_heard_recently(leader) && !self.liveness.is_deposed(leader),
            None => false,
        }
    }

    /// Returns the latest membership in the log, committed or not.
    pub fn get_membership(&self) -> Arc<StoredMembership> {
        self.raft.metrics().borrow_watched().membership_config.clone()
    }

    /// Returns the other voters, or the seeds while the disk is empty.
    pub fn list_other_voters(&self) -> Vec<NodeId> {
        let mut voters: Vec<NodeId> = self.get_membership().voter_ids().collect();
        if voters.is_empty() {
            voters.clone_from(&self.seeds);
        }
        voters.retain(|node| *node != self.id);
        voters
    }

    pub fn get_status(&self) -> ControlStatus {
        let (term, stop_reason) = {
            let metrics = self.raft.metrics();
            let metrics = metrics.borrow_watched();
            (metrics.current_term, metrics.running_state.as_ref().err().map(ToString::to_string))
        };
        ControlStatus {
            version: self.get_state().version,
            term,
            leader: self.get_leader().filter(|_| self.has_leader()),
            voters: self.get_membership().voter_ids().collect(),
            has_sole_voter: self.get_membership().get_joint_config().iter().any(|voters| voters.len() == 1),
            can_vote: self.gate.check_open().is_ok(),
            awaited_peers: self.gate.list_awaited_peers(),
            pending_finding_count: self.outbox.lock().count_findings(),
            is_disk_failing: self.log.is_failing() || self.outbox.is_failing(),
            is_diverged: self.is_diverged(),
            stop_reason,
        }
    }

    /// Sends `message` to `node`, which may be this node.
    pub async fn call<M: Message>(&self, node: NodeId, message: M, timeout: Duration) -> Result<M::Response, RpcError> {
        if node == self.id {
            let response = Box::pin(self.handle_request(node, message.into()));
            let response = tokio::time::timeout(timeout, seed_random(&self.platform, response)).await;
            return decode_response::<M>(&response.map_err(RpcError::new)?);
        }
        let response = messages::call(&*self.transport, node, message, timeout).await?;
        self.liveness.record_contact(node);
        Ok(response)
    }

    /// Sends `message` to the last known leader.
    pub async fn call_leader<M: Message>(&self, message: M, timeout: Duration) -> Result<M::Response, RpcError> {
        let leader = self.get_leader().ok_or_else(|| RpcError::new("no leader is elected"))?;
        let leader_changed = async {
            let mut metrics = self.raft.server_metrics();
            while self.get_leader() == Some(leader) && metrics.changed().await.is_ok() {}
        };
        tokio::select! {
            biased;
            response = self.call(leader, message, timeout) => {
                response.map_err(|error| RpcError(format!("leader {leader}: {error}")))
            }
            () = leader_changed => Err(RpcError(format!("node {leader} is no longer the leader"))),
        }
    }

    /// Answers the encoded request of `sender`.
    pub async fn handle_encoded_request(&self, sender: NodeId, request: Bytes) -> Bytes {
        self.liveness.record_contact(sender);
        match decode(&request) {
            Ok(request) => seed_random(&self.platform, self.handle_request(sender, request)).await,
            Err(error) => encode(&Err::<(), _>(RpcError::new(error))),
        }
    }

    fn handle_request(&self, sender: NodeId, request: Request) -> futures::future::BoxFuture<'_, Bytes> {
        fn respond<M: Message>(response: Result<M::Response, RpcError>) -> Bytes {
            encode(&response)
        }
        Box::pin(async move {
            match request {
                Request::Append(message) => respond::<Append>(self.handle_append(message).await),
                Request::RequestVote(message) => respond::<RequestVote>(self.handle_vote(message).await),
                Request::TransferLeader(TransferLeader(request)) => {
                    respond::<TransferLeader>(self.raft.handle_transfer_leader(request).await.map_err(RpcError::new))
                }
                Request::SnapshotOffer(offer) => {
                    respond::<SnapshotOffer>(self.handle_snapshot_offer(sender, offer).await)
                }
                Request::ReadSnapshot(message) => respond::<ReadSnapshot>(self.read_snapshot_chunk(message)),
                Request::FetchDelta(message) => respond::<FetchDelta>(Ok(self.wait_for_delta(message.applied).await)),
                Request::Probe(Probe { version }) => respond::<Probe>(Ok(self.get_position(version))),
                Request::Propose(Propose(proposal)) => {
                    let response = self.raft.client_write(proposal).await.map_err(RpcError::new);
                    respond::<Propose>(response.map(|response| (response.log_id.index, response.data)))
                }
                Request::ConfirmVersion(ConfirmVersion(position)) => {
                    let read_id = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.map_err(RpcError::new);
                    let is_diverged = self.contradicts_position(&position, true);
                    respond::<ConfirmVersion>(read_id.map(|read_id| (!is_diverged).then_some(read_id.index())))
                }
                Request::ReadLastIndex(ReadLastIndex { needs_continuity }) => {
                    respond::<ReadLastIndex>(match needs_continuity && !self.era_check.has_run_since_check() {
                        true => Err(RpcError::new("the node has not confirmed a checked era since its start")),
                        false => self.gate.get_last_index(),
                    })
                }
                Request::FindAnswerChange(request) => {
                    respond::<FindAnswerChange>(self.handle_answer_change_search(request))
                }
                Request::ReadContinuity(ReadContinuity) => {
                    let position = self.era_check.has_run_since_check().then(|| self.get_applied_position());
                    respond::<ReadContinuity>(Ok(position))
                }
                Request::StoreAnnouncement(StoreAnnouncement { version }) => {
                    respond::<StoreAnnouncement>(Ok(self.store_announcement(version).await))
                }
                Request::Ping(ping) => {
                    self.liveness.record_ping(sender, ping);
                    respond::<Ping>(Ok(self.is_leader()))
                }
                Request::ReadOutbox(ReadOutbox { robot }) => {
                    // A finding leaves the outbox only after the state has it, so read in this order.
                    let findings = self.outbox.lock().list_findings(robot);
                    respond::<ReadOutbox>(Ok((self.get_state().version, findings)))
                }
                Request::StoreFindings(StoreFindings(findings)) => {
                    respond::<StoreFindings>(self.store_findings(findings).await.map_err(RpcError::new))
                }
                Request::LossDeclaration(declaration) => {
                    self.save_loss_declaration(declaration).await;
                    respond::<LossDeclaration>(Ok(()))
                }
            }
        })
    }
}
